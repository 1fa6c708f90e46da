//! Fails a commit if another program changes a file that the new output depends on.
//!
//! That program takes no lock, so a check before the commit point only avoids a needless change.
//! The decisive one follows it, and examines the entries that the commit has replaced.

use super::plan::Change;
use super::{CommitError, Result, WithPath};
use crate::FileVersion;
use hashfold_model::{Map, Set};
use rayon::prelude::*;
use std::fs::Metadata;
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

fn omit_absent_file(path: &Path, result: io::Result<Metadata>) -> Result<Option<Metadata>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        result => result.map(Some).with_path(path),
    }
}

/// Follows symbolic links, so a link switch changes no version before its commit point.
pub(super) fn find_version(path: &Path) -> Result<Option<FileVersion>> {
    Ok(omit_absent_file(path, path.metadata())?.as_ref().map(Into::into))
}

#[derive(Default)]
pub struct Preconditions {
    /// The expected version of each file. `None` is an absent one.
    pub versions: Map<PathBuf, Option<FileVersion>>,
}

impl Preconditions {
    pub(super) fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }

    /// A file may also be one of `copies`, which the commit has made of checked files.
    fn check_version(
        &self,
        path: &Path,
        actual: Option<FileVersion>,
        copies: &Set<FileVersion>,
    ) -> Result<()> {
        let is_met = self.versions.get(path).is_none_or(|expected| actual == *expected)
            || actual.is_some_and(|version| copies.contains(&version));
        is_met.then_some(()).ok_or_else(|| CommitError::from_concurrent_change(path))
    }

    /// Passes if `path` has no expected version.
    pub(super) fn check_file(&self, path: &Path) -> Result<()> {
        match self.versions.contains_key(path) {
            true => self.check_version(path, find_version(path)?, &Set::default()),
            false => Ok(()),
        }
    }

    pub(super) fn check_files(&self, copies: &Set<FileVersion>) -> Result<()> {
        (self.versions.par_iter())
            .try_for_each(|(path, _)| self.check_version(path, find_version(path)?, copies))
    }

    /// An operation also fails if another program has just added or removed its file.
    pub(super) fn explain_error(&self, error: CommitError) -> CommitError {
        match error.cause.kind() {
            ErrorKind::AlreadyExists | ErrorKind::NotFound => {
                self.check_file(&error.path).err().unwrap_or(error)
            }
            _ => error,
        }
    }

    /// Call it after the commit point, with the present path of each change's earlier entry.
    pub(super) fn check_replaced_entries(
        &self,
        replaced: &[(&Change, PathBuf)],
        copies: &Set<FileVersion>,
    ) -> Result<()> {
        let earlier_paths: Map<&Path, &Path> =
            replaced.iter().map(|(change, path)| (&*change.unresolved_target, &**path)).collect();
        self.versions.par_iter().try_for_each(|(path, _)| {
            let mut earlier = path.clone();
            if let Some(target) = path.ancestors().find(|item| earlier_paths.contains_key(item)) {
                earlier = earlier_paths[target].into();
                for name in path.iter().skip(target.iter().count()) {
                    // A moved link may dangle, and the commit has not replaced what it led to.
                    if earlier.is_symlink() {
                        return Ok(());
                    }
                    earlier.push(name);
                }
            }
            match omit_absent_file(path, earlier.symlink_metadata())? {
                Some(metadata) if metadata.is_symlink() => Ok(()),
                metadata => self.check_version(path, metadata.as_ref().map(Into::into), copies),
            }
        })
    }
}
