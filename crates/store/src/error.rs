//! Storage errors.

use hashfold_model::Hash;
use std::{io, path::PathBuf, sync::Arc};

pub type Result<T> = std::result::Result<T, Error>;

/// It is `Clone` because all the writers of a group commit receive the same error.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The operation can be retried when space is available.
    #[error("no disk space left to write {file}")]
    DiskFull { file: String },
    #[error("I/O error on {file}: {source}")]
    Io { file: String, source: Arc<io::Error> },
    /// Data that was synced is damaged or missing.
    #[error("{file} is corrupt: {detail}")]
    Corrupt { file: String, detail: String },
    #[error("data directory {path} is in use by another process")]
    Locked { path: PathBuf },
    #[error("data directory {path} has format {found:?}, expected {expected:?}")]
    UnsupportedFormat { path: PathBuf, found: String, expected: &'static str },
    #[error("bytes have hash {actual}, expected {expected}")]
    HashMismatch { expected: Hash, actual: Hash },
    #[error("invalid chunk: {0}")]
    InvalidChunk(String),
}

impl Error {
    pub(crate) fn from_io(file: &str, source: io::Error) -> Self {
        let file = file.to_owned();
        match source.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull { file },
            _ => Self::Io { file, source: Arc::new(source) },
        }
    }

    pub(crate) fn corrupt(file: &str, detail: impl Into<String>) -> Self {
        Self::Corrupt { file: file.to_owned(), detail: detail.into() }
    }
}

/// Turns [`Error::Corrupt`] into `None`, and keeps every other error.
pub(crate) fn ignore_corruption<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(error @ Error::Corrupt { .. }) => {
            tracing::warn!(%error, "found damaged data");
            Ok(None)
        }
        Err(error) => Err(error),
    }
}
