//! The directory that holds both versions of each entry while several entries are replaced.
//!
//! `paths.json` lists the targets. `old/INDEX` and `new/INDEX` are the versions of each, and
//! `spare/INDEX` is its temporary path.

use super::file_system::{STICKY_BIT, get_parent, get_relative_path, resolve_path, run_in_pool};
use super::locks::{LOCK_NAME, LockedDirectory, strip_name_prefix};
use super::permissions::{copy_permissions, find_blocked_bits};
use super::staging::is_directory_of;
use super::{Result, RetiredEntries, WithPath, link_switch, sequential};
use hashfold_model::Set;
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

/// It is not hidden, because after a crash it holds the output's data.
const JOURNAL_PREFIX: &str = "hashfold-commit-";
const TARGETS_NAME: &str = "paths.json";
pub const OLD: &str = "old";
pub const NEW: &str = "new";
pub const SPARE: &str = "spare";

#[derive(Deserialize, Serialize)]
#[serde(untagged)]
enum StoredPath {
    Text(String),
    Bytes(OsString),
}

pub struct Journal {
    directory: LockedDirectory,
    pub targets: Vec<PathBuf>,
}

impl Journal {
    pub fn create(parent: &Path, output: &Path, targets: Vec<PathBuf>) -> Result<Self> {
        let directory = LockedDirectory::create(parent, JOURNAL_PREFIX, output)?;
        let journal = Self { directory, targets };
        match journal.create_entries() {
            Ok(()) => Ok(journal),
            Err(error) => {
                journal.remove_directory();
                Err(error)
            }
        }
    }

    fn create_entries(&self) -> Result<()> {
        let directory = self.get_directory();
        for path in [OLD, NEW, SPARE].map(|name| directory.join(name)) {
            fs::create_dir(&path).with_path(&path)?;
        }
        let encode_target = |target: &PathBuf| {
            let path = get_relative_path(directory, target).into_os_string();
            path.into_string().map_or_else(StoredPath::Bytes, StoredPath::Text)
        };
        let paths: Vec<_> = self.targets.iter().map(encode_target).collect();
        let contents = serde_json::to_vec(&paths).with_path(directory)?;
        fs::write(directory.join(TARGETS_NAME), contents).with_path(directory)
    }

    /// Lets the targets' readers follow links into the journal, and their other writers recover it.
    pub fn grant_access(&self) -> Result<()> {
        let directory = self.get_directory();
        for path in [OLD, NEW, SPARE, ""].map(|name| directory.join(name)) {
            // There, other users must not be able to change this user's files.
            if get_parent(directory).metadata().with_path(directory)?.mode() & STICKY_BIT != 0 {
                fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).with_path(&path)?;
            } else {
                copy_permissions(get_parent(directory), &path)?;
            }
        }
        // A target's own directories may be all that keeps other users from it.
        let parents: Set<_> = self.targets.iter().map(|target| get_parent(target)).collect();
        let bypassed_paths: Set<_> = (parents.into_iter().flat_map(Path::ancestors))
            .filter(|path| !directory.starts_with(path))
            .collect();
        let mode = directory.metadata().with_path(directory)?.mode() & 0o7777;
        let mut blocked_bits = 0;
        for path in bypassed_paths {
            blocked_bits |= find_blocked_bits(path, directory)?;
        }
        if mode & blocked_bits != 0 {
            let permissions = fs::Permissions::from_mode(mode & !blocked_bits);
            fs::set_permissions(directory, permissions).with_path(directory)?;
        }
        Ok(())
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory.path
    }

    pub fn get_entry(&self, version: &str, index: usize) -> PathBuf {
        self.get_directory().join(format!("{version}/{index}"))
    }

    /// The paths to sync before the first target changes.
    pub fn list_own_paths(&self) -> Vec<PathBuf> {
        let directory = self.get_directory();
        let entries = [OLD, NEW, TARGETS_NAME].map(|name| directory.join(name));
        entries.into_iter().chain([directory.into(), get_parent(directory).into()]).collect()
    }

    pub fn remove_directory(self) {
        self.directory.remove_directory();
    }

    /// Recovers `path` if it is a killed writer's journal, as far as this user may.
    pub fn recover_if_abandoned(path: &Path, output: &Path) {
        if is_journal(path)
            && let Some(directory) =
                LockedDirectory::open_if_abandoned(path, JOURNAL_PREFIX, output)
        {
            _ = Self::recover_directory(directory);
        }
    }

    /// Waits for the writer of the journal `path`, and recovers what it leaves.
    pub fn wait_and_recover(path: &Path) -> Result<()> {
        match LockedDirectory::open(path) {
            Err(error) if error.cause.kind() == ErrorKind::NotFound => Ok(()),
            result => Self::recover_directory(result?),
        }
    }

    /// Makes the targets ordinary entries of one version, and removes the journal.
    fn recover_directory(directory: LockedDirectory) -> Result<()> {
        let contents = match fs::read(directory.path.join(TARGETS_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.with_path(&directory.path)?,
        };
        // No target changes before the list is complete.
        let paths: Vec<StoredPath> = serde_json::from_slice(&contents).unwrap_or_default();
        let decode_target = |path| {
            let path = match path {
                StoredPath::Text(text) => PathBuf::from(text),
                StoredPath::Bytes(bytes) => PathBuf::from(bytes),
            };
            path.iter().fold(directory.path.clone(), |target, name| match name == ".." {
                true => get_parent(&target).into(),
                false => target.join(name),
            })
        };
        let targets = paths.into_iter().map(decode_target).collect();
        let journal = Self { directory, targets };
        // The journals of earlier releases lack it.
        _ = fs::create_dir(journal.get_directory().join(SPARE));
        run_in_pool(|| {
            link_switch::remove_links(&journal)?;
            sequential::recover_journal(&journal)
        })?;
        drop(RetiredEntries { needs_grace_period: true, journals: vec![journal] });
        Ok(())
    }
}

/// The absolute path without symbolic links. A killed commit's link is first made an entry again.
pub fn resolve_output(path: &Path) -> Result<PathBuf> {
    let resolved = resolve_path(path)?;
    match resolved.ancestors().find(|ancestor| is_journal(ancestor) && ancestor.is_dir()) {
        Some(journal) if journal != resolved => {
            Journal::wait_and_recover(journal).and_then(|()| resolve_path(path))
        }
        _ => Ok(resolved),
    }
}

pub fn is_journal(path: &Path) -> bool {
    is_directory_of(path, JOURNAL_PREFIX, |name| {
        // Earlier releases had one `temporary` path.
        [LOCK_NAME, TARGETS_NAME, OLD, NEW, SPARE, "temporary"].contains(&name)
            || [link_switch::CURRENT, sequential::MARKER_NAME].contains(&name)
            || name.ends_with(link_switch::LINK_SUFFIX)
    }) && (LockedDirectory::has_generated_name(path, JOURNAL_PREFIX)
        || path.join(TARGETS_NAME).exists())
}

/// Whether `path` is a commit's broken link, which stands for an absent entry and not a lost one.
pub fn is_absent_entry(path: &Path) -> bool {
    find_journal_of_link(path).is_some() && path.try_exists().is_ok_and(|exists| !exists)
}

/// The journal to which `path` is a symbolic link.
pub fn find_journal_of_link(path: &Path) -> Option<PathBuf> {
    let link_target = fs::read_link(path).ok()?;
    let directory = link_target.parent()?.parent()?;
    strip_name_prefix(directory, JOURNAL_PREFIX)?;
    get_parent(path).join(directory).canonicalize().ok().filter(|directory| is_journal(directory))
}
