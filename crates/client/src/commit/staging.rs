//! The hidden directory in which an output is built.

use super::file_system::{
    Duplicate, get_mount_id, get_parent, is_writable, link_tree, list_entries, run_in_pool,
    sync_parents,
};
use super::journal::{Journal, is_absent_entry, is_journal, resolve_output};
use super::locks::{LOCK_NAME, LockedDirectory, is_output_lock, strip_name_prefix};
use super::permissions::copy_permissions;
use super::{Commit, MergePolicy, OutputLock, Result, WithPath};
use hashfold_model::Map;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::{fs, io};

const STAGING_PREFIX: &str = ".hashfold-download-";
/// Of the backups that earlier releases kept beside a template. Only their user deletes them.
const BACKUP_PREFIX: &str = ".hashfold-earlier-";
/// It has the target's permissions, so that new entries inherit its group and its default ACL.
const CONTENTS_NAME: &str = "0";

/// This process's staging directories, so that each new one need not test all of their locks.
/// It is only tried, because after a fork it may be held for ever. So an entry expires without it.
static OWN_DIRECTORIES: Mutex<BTreeMap<PathBuf, Weak<()>>> = Mutex::new(BTreeMap::new());

fn is_own_directory(path: &Path) -> bool {
    let directories = OWN_DIRECTORIES.try_lock();
    directories.is_some_and(|own| own.get(path).is_some_and(|owner| owner.strong_count() > 0))
}

/// It is removed when it is dropped. A later one removes that of a killed process.
pub struct StagingDirectory {
    /// `None` only while it is dropped.
    directory: Option<LockedDirectory>,
    contents: PathBuf,
    target: PathBuf,
    /// Keeps its entry in `OWN_DIRECTORIES` valid.
    _owner: Arc<()>,
}

impl StagingDirectory {
    /// Creates it on the file system of `target` if possible, and `target`'s parent if necessary.
    pub fn create(target: &Path) -> Result<Self> {
        let target = resolve_output(target)?;
        let parent = get_parent(&target);
        create_durable_directory(parent)?;
        for entry in [parent, &target].into_iter().flat_map(fs::read_dir).flatten().flatten() {
            if is_own_directory(&entry.path()) {
                continue;
            }
            remove_if_abandoned(&entry.path(), &target);
            Journal::recover_if_abandoned(&entry.path(), &target);
        }
        let mut candidates = vec![parent.to_owned()];
        if target.is_dir() {
            let is_mount_point = get_mount_id(parent)? != get_mount_id(&target)?;
            candidates.insert(usize::from(!is_mount_point), target.clone());
        }
        if target.exists() {
            candidates.push(std::env::temp_dir());
        }
        let create_in =
            |parent| LockedDirectory::create_with_shared_lock(parent, STAGING_PREFIX, &target);
        let directory = create_in(&candidates[0]).or_else(|error| {
            candidates[1..].iter().find_map(|parent| create_in(parent).ok()).ok_or(error)
        })?;
        let _owner = Arc::new(());
        if let Some(mut directories) = OWN_DIRECTORIES.try_lock() {
            directories.retain(|_, owner| owner.strong_count() > 0);
            directories.insert(directory.path.clone(), Arc::downgrade(&_owner));
        }
        let contents = directory.path.join(CONTENTS_NAME);
        let staging = Self { directory: Some(directory), contents, target, _owner };
        fs::create_dir(&staging.contents).with_path(&staging.contents)?;
        if staging.target.is_dir() && is_writable(&staging.target) {
            copy_permissions(&staging.target, &staging.contents)?;
        }
        Ok(staging)
    }

    /// Where the output is to be built. The writer may keep other entries beside it.
    pub fn get_staged_path(&self) -> PathBuf {
        self.contents.join("new")
    }

    /// Duplicates the file or directory `source` as `target`, by hard links where possible.
    pub fn link_tree(source: &Path, target: &Path) -> Result<()> {
        run_in_pool(|| link_tree(source, target, Duplicate::Backup)).map(drop)
    }

    /// Publishes the staged path. See [`Commit::policies`].
    pub fn commit(self, policies: Map<PathBuf, MergePolicy>) -> Result<()> {
        let source = self.get_staged_path();
        if !self.directory.as_ref().is_some_and(LockedDirectory::is_intact) {
            return Err(io::Error::other("it was deleted during the write")).with_path(&source);
        }
        let lock = source.is_dir().then(|| OutputLock::acquire(&self.target)).transpose()?;
        let outputs = vec![(source, self.target.clone())];
        let retired = Commit { outputs, policies, ..Commit::default() }.publish();
        drop(lock);
        retired.map(drop)
    }
}

impl Drop for StagingDirectory {
    fn drop(&mut self) {
        if let Some(directory) = self.directory.take() {
            directory.remove_directory();
        }
    }
}

fn create_durable_directory(path: &Path) -> Result<()> {
    let new_paths: Vec<_> =
        path.ancestors().take_while(|ancestor| !ancestor.exists()).map(PathBuf::from).collect();
    if new_paths.is_empty() {
        return Ok(());
    }
    fs::create_dir_all(path).with_path(path)?;
    run_in_pool(|| sync_parents(&new_paths))
}

/// The sorted names in `directory` as every reader must see them, during a commit or after a killed
/// one: without the commit's own entries, and without the links that stand for absent entries.
pub fn list_output_names(directory: &Path) -> Result<Vec<OsString>> {
    let entries = list_entries(directory)?.into_iter().filter(|(path, file_type)| {
        !(is_internal_entry(path) || file_type.is_symlink() && is_absent_entry(path))
    });
    let mut names: Vec<_> =
        entries.filter_map(|(path, _)| path.file_name().map(Into::into)).collect();
    names.sort_unstable();
    Ok(names)
}

/// Whether `path` belongs to a commit, and so is no part of an output or of an upload.
pub fn is_internal_entry(path: &Path) -> bool {
    [STAGING_PREFIX, BACKUP_PREFIX].iter().any(|prefix| is_staging_directory(path, prefix))
        || is_journal(path)
        || is_output_lock(path)
}

fn is_staging_directory(path: &Path, prefix: &str) -> bool {
    // Earlier releases kept replaced files as `backup-INDEX`.
    let is_own_name = |name: &str| {
        name == LOCK_NAME || name.trim_start_matches("backup-").parse::<usize>().is_ok()
    };
    is_directory_of(path, prefix, is_own_name)
}

/// Checks the entries too, so that a user's file or directory with such a name is kept.
pub(super) fn is_directory_of(path: &Path, prefix: &str, is_own_name: fn(&str) -> bool) -> bool {
    if strip_name_prefix(path, prefix).is_none() || path.is_symlink() {
        return false;
    }
    match fs::read_dir(path) {
        Ok(entries) => {
            entries.flatten().all(|entry| entry.file_name().to_str().is_some_and(is_own_name))
        }
        // It may be another user's, or its write may have just ended.
        Err(_) => !path.is_file(),
    }
}

/// Removes `path` if it is a killed writer's staging directory, as far as this user may.
pub(super) fn remove_if_abandoned(path: &Path, output: &Path) {
    if is_staging_directory(path, STAGING_PREFIX)
        && let Some(directory) = LockedDirectory::open_if_abandoned(path, STAGING_PREFIX, output)
    {
        directory.remove_directory();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_abandoned_directory_is_removed_after_a_drop_during_contention() {
        let parent = tempfile::tempdir().unwrap();
        let target = parent.path().join("output");
        // Another test can hold the mutex during a creation.
        let staging = std::iter::repeat_with(|| StagingDirectory::create(&target).unwrap())
            .find(|staging| is_own_directory(get_parent(&staging.contents)))
            .unwrap();
        let path = get_parent(&staging.contents).to_owned();
        let guard = OWN_DIRECTORIES.lock();
        drop(staging);
        drop(guard);
        fs::create_dir(&path).unwrap();
        drop(StagingDirectory::create(&target).unwrap());
        assert!(!path.exists(), "{path:?} remains");
    }
}
