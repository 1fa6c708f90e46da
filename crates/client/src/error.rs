//! The client's errors.

use crate::api::{ErrorBody, ErrorCode};
use crate::graph_file::GraphFileError;
use std::{fmt, io, path::Path, path::PathBuf, time::Duration};

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The cluster refused the request. Repeating it does not help.
    #[error(transparent)]
    Rejected(ErrorBody),
    /// No node gave a valid answer within the retry timeout. The request is safe to repeat.
    #[error("the cluster is unavailable: {0}")]
    Unavailable(String),
    #[error("{message}; retry after {} s", retry_after.as_secs())]
    Overloaded { message: String, retry_after: Duration },
    /// A local file could not be read or written, or changed during its upload.
    #[error("{}: {message}", path.display())]
    File { path: PathBuf, message: String },
    /// The reader of a pipe closed it before the end of a download.
    #[error("{}: the reader closed the pipe", .0.display())]
    ClosedPipe(PathBuf),
    #[error(transparent)]
    GraphFile(#[from] GraphFileError),
    #[error("{0}")]
    InvalidInput(String),
}

impl ClientError {
    pub(crate) fn from_path(path: &Path, cause: impl fmt::Display) -> Self {
        Self::File { path: path.into(), message: cause.to_string() }
    }

    pub(crate) fn from_write_error(path: &Path, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::BrokenPipe => Self::ClosedPipe(path.into()),
            _ => Self::from_path(path, error),
        }
    }

    pub(crate) fn from_changed_file(path: &Path) -> Self {
        Self::from_path(path, "the file changed during the upload")
    }

    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::Overloaded { .. })
    }

    /// Whether a bucket's server does not allow the request with the given credentials.
    pub(crate) fn is_access_denied(&self) -> bool {
        matches!(self, Self::Rejected(body) if body.is_access_denied)
    }

    /// The cluster's reason for a refusal.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Rejected(body) => Some(body.code),
            _ => None,
        }
    }
}

impl From<crate::commit::CommitError> for ClientError {
    fn from(error: crate::commit::CommitError) -> Self {
        Self::from_path(&error.path, error.cause)
    }
}

pub type Result<T, E = ClientError> = std::result::Result<T, E>;
