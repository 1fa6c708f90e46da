//! Fails a commit if another program changes a file that the new output depends on.
//!
//! That program takes no lock, so each method checks after its last sync before its commit point.

use super::{CommitError, Result, WithPath};
use crate::FileVersion;
use hashfold_model::{Map, Set};
use rayon::prelude::*;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
#[error("another writer changed it during this write; repeat the write")]
struct ConcurrentChange;

impl CommitError {
    pub(super) fn from_concurrent_change(path: &Path) -> Self {
        Self { path: path.into(), cause: io::Error::other(ConcurrentChange) }
    }

    /// Whether a file did not have its version in [`super::Commit::preconditions`].
    pub fn is_concurrent_change(&self) -> bool {
        self.cause.get_ref().is_some_and(|cause| cause.is::<ConcurrentChange>())
    }
}

/// Follows symbolic links, so a link switch changes no version before its commit point.
pub(super) fn find_version(path: &Path) -> Result<Option<FileVersion>> {
    match path.metadata() {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        result => result.map(|metadata| Some((&metadata).into())).with_path(path),
    }
}

/// The expected version of each file. `None` is an absent one.
#[derive(Default)]
pub struct Preconditions(pub Map<PathBuf, Option<FileVersion>>);

impl Preconditions {
    /// Passes if `path` has no expected version.
    pub(super) fn check_file(&self, path: &Path) -> Result<()> {
        match self.0.get(path) {
            Some(expected) if find_version(path)? != *expected => {
                Err(CommitError::from_concurrent_change(path))
            }
            _ => Ok(()),
        }
    }

    /// A file may also be a link to one of `copies`, which the commit has made of checked files.
    pub(super) fn check_files(&self, copies: &Set<FileVersion>) -> Result<()> {
        self.0.par_iter().try_for_each(|(path, expected)| {
            let actual = find_version(path)?;
            let is_met = actual == *expected || actual.is_some_and(|item| copies.contains(&item));
            is_met.then_some(()).ok_or_else(|| CommitError::from_concurrent_change(path))
        })
    }
}
