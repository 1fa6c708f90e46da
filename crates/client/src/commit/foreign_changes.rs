//! Keeps what another program writes to an entry while a commit replaces that entry.
//!
//! No rename is conditional, but an exchange returns the entry that it replaces. So each function
//! here exchanges first, compares afterwards, and puts back what it did not expect.

use super::file_system::{
    exchange_entries, find_metadata, get_parent, join_path, list_entries, rename_if_absent,
    sync_parents,
};
use super::{CommitError, Result, WithPath, is_internal_entry};
use crate::FileVersion;
use hashfold_model::Set;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// Each further attempt needs another write of the same path between two system calls.
const MAX_ATTEMPT_COUNT: usize = 64;

/// Does not follow a symbolic link.
pub fn find_entry_version(path: &Path) -> Result<Option<FileVersion>> {
    Ok(find_metadata(path)?.as_ref().map(Into::into))
}

/// An exchange in which either entry may be absent.
pub fn swap_entries(source: &Path, target: &Path) -> Result<()> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let result = match (find_metadata(source)?, find_metadata(target)?) {
            (None, None) => Ok(()),
            (Some(_), None) => rename_if_absent(source, target),
            (None, Some(_)) => rename_if_absent(target, source),
            (Some(_), Some(_)) => exchange_entries(source, target),
        };
        let is_outdated = |error: &CommitError| {
            error.is_concurrent_change() || error.cause.kind() == ErrorKind::NotFound
        };
        if !result.as_ref().is_err_and(is_outdated) {
            return result;
        }
    }
    Err(CommitError::from_concurrent_change(target))
}

/// Swaps the entries. If `target` did not have the `expected` version, its newest one returns.
pub fn swap_if_unchanged(
    source: &Path,
    target: &Path,
    mut expected: Option<FileVersion>,
) -> Result<()> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let published = find_entry_version(source)?;
        swap_entries(source, target)?;
        if find_entry_version(source)? == expected {
            return Ok(());
        }
        expected = published;
    }
    Err(CommitError::from_concurrent_change(target))
}

/// The versions of the files and symbolic links at or below a path, by their relative paths.
#[derive(Default)]
pub struct Snapshot(pub BTreeMap<PathBuf, FileVersion>);

impl Snapshot {
    pub fn read(root: &Path) -> Result<Self> {
        let names = list_versions(root)?.into_iter().filter_map(|(path, version)| {
            Some((path.strip_prefix(root).ok()?.to_owned(), version))
        });
        Ok(Self(names.collect()))
    }

    /// `target` has replaced `retired`, which was equal to this snapshot before it was published.
    /// Moves the changes since then to `target`, unless that has later ones than its `own` snapshot.
    pub fn move_changes(&self, retired: &Path, target: &Path, own: &Self) -> Result<()> {
        let current = Self::read(retired)?;
        let names: Set<_> = self.0.keys().chain(current.0.keys()).collect();
        let mut changed_paths = Vec::new();
        for name in names.into_iter().filter(|name| self.0.get(*name) != current.0.get(*name)) {
            let (source, path) = (join_path(retired, name), join_path(target, name));
            for parent in [&source, &path].map(|path| get_parent(path)) {
                fs::create_dir_all(parent).with_path(parent)?;
            }
            swap_if_unchanged(&source, &path, own.0.get(name).copied())?;
            changed_paths.push(path);
        }
        sync_parents(&changed_paths)
    }
}

/// Omits the entries that another program removes meanwhile.
fn list_versions(path: &Path) -> Result<Vec<(PathBuf, FileVersion)>> {
    let entries = match find_metadata(path)? {
        None => return Ok(Vec::new()),
        Some(metadata) if !metadata.is_dir() => return Ok(vec![(path.into(), (&metadata).into())]),
        Some(_) => match list_entries(path) {
            Err(error) if error.cause.kind() == ErrorKind::NotFound => Vec::new(),
            result => result?,
        },
    };
    let entries = entries.par_iter().filter(|(path, _)| !is_internal_entry(path));
    Ok(entries.map(|(path, _)| list_versions(path)).collect::<Result<Vec<_>>>()?.concat())
}
