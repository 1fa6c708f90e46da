//! Moves finished downloads to their targets. It overwrites files and never deletes other entries.

use crate::replacement::{Replacement, apply_replacements};
use crate::{ClientError, Result};
use hashfold_model::{Map, Set, validate_entry_name};
use std::collections::hash_map::Entry;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{io, os::unix::fs as unix_fs, os::unix::fs::MetadataExt, os::unix::fs::PermissionsExt};

/// Checks that each of `names` is a relative path below the output directory, and that none is
/// inside another.
pub fn validate_output_names<'a>(names: impl Iterator<Item = &'a str> + Clone) -> Result<()> {
    let create_error = |name: &str, cause: String| {
        ClientError::InvalidInput(format!("output {name:?} cannot be written as a file: {cause}"))
    };
    let mut parents = Set::default();
    for name in names.clone() {
        let result = name.split('/').try_for_each(validate_entry_name);
        result.map_err(|error| create_error(name, error.to_string()))?;
        parents.extend(name.match_indices('/').map(|(index, _)| &name[..index]));
    }
    match names.into_iter().find(|name| parents.contains(name)) {
        Some(name) => Err(create_error(name, "another output's path is inside it".into())),
        None => Ok(()),
    }
}

/// Deletes its contents unless they are committed. A later one removes that of a killed process.
pub struct StagingDirectory {
    /// It is closed first, since NFS cannot remove the directory of an open file.
    _lock: File,
    directory: tempfile::TempDir,
    /// The target of the entry whose name is the index.
    targets: Vec<PathBuf>,
}

impl StagingDirectory {
    /// `parent` should be on the targets' file system, and is created if necessary.
    pub fn create(parent: &Path) -> Result<Self> {
        let parent = if parent.as_os_str().is_empty() { Path::new(".") } else { parent };
        Self::create_locked(parent).map_err(|error| ClientError::from_path(parent, error))
    }

    fn create_locked(parent: &Path) -> io::Result<Self> {
        fs::create_dir_all(parent)?;
        for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
            if is_staging_directory(&entry.path()) {
                remove_if_abandoned(&entry.path());
            }
        }
        // Until it is locked, another process can take the directory for an abandoned one.
        loop {
            let directory = tempfile::Builder::new().prefix(STAGING_PREFIX).tempdir_in(parent)?;
            let lock = match open_lock(directory.path()) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => result?,
            };
            // On a file system without locks, no process removes another's directory.
            _ = lock.lock();
            if directory.path().join(LOCK_NAME).exists() {
                return Ok(Self { directory, _lock: lock, targets: Vec::new() });
            }
        }
    }

    /// Returns the path at which to write the contents of `target`.
    pub fn add_target(&mut self, target: PathBuf) -> Result<PathBuf> {
        let path = self.get_staged_path(self.targets.len());
        if self.targets.len().is_multiple_of(SUBDIRECTORY_LENGTH) {
            let parent = path.parent().expect("it is in a subdirectory");
            fs::create_dir(parent).map_err(|error| ClientError::from_path(parent, error))?;
        }
        self.targets.push(target);
        Ok(path)
    }

    fn get_staged_path(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("{}/{index}", index / SUBDIRECTORY_LENGTH))
    }

    /// Replaces every target, or after an error none.
    pub fn commit(self) -> Result<()> {
        let mut moves = Vec::new();
        for (index, target) in self.targets.iter().enumerate() {
            plan_moves(self.get_staged_path(index), target, &mut moves)?;
        }
        let own_device = find_existing_ancestor(self.directory.path())?.1;
        // A rename cannot cross file systems, so each further one gets a staging directory.
        let mut others: Map<u64, Self> = Map::default();
        let mut replacements = Vec::with_capacity(moves.len());
        for (index, (mut source, target)) in moves.into_iter().enumerate() {
            let (parent, device) = find_existing_ancestor(target.parent().unwrap_or(&target))?;
            let mut directory = self.directory.path();
            if device != own_device {
                let other = match others.entry(device) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => entry.insert(Self::create(parent)?),
                };
                let copy = other.add_target(target.clone())?;
                copy_entry(&source, &copy)
                    .map_err(|error| ClientError::from_path(&target, error))?;
                (source, directory) = (copy, other.directory.path());
            }
            copy_permissions(&target, &source)
                .map_err(|error| ClientError::from_path(&target, error))?;
            let backup = directory.join(format!("{BACKUP_PREFIX}{index}"));
            replacements.push(Replacement { source, target, backup });
        }
        apply_replacements(&replacements)
    }
}

/// Returns it with its device. It may be `path` itself.
fn find_existing_ancestor(path: &Path) -> Result<(&Path, u64)> {
    let mut ancestors = path.ancestors().chain([Path::new(".")]);
    let ancestor = ancestors.find_map(|path| Some((path, path.metadata().ok()?.dev())));
    ancestor.ok_or_else(|| ClientError::from_path(path, "no parent directory is accessible"))
}

fn copy_entry(source: &Path, target: &Path) -> io::Result<()> {
    if !source.is_dir() {
        return fs::copy(source, target).map(drop);
    }
    fs::create_dir(target)?;
    fs::read_dir(source)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy_entry(&source.join(&name), &target.join(name))
    })
}

/// If `earlier` is a file, copies its mode and, as far as this user may, its owner and group.
fn copy_permissions(earlier: &Path, replacement: &Path) -> io::Result<()> {
    let Some(metadata) = earlier.symlink_metadata().ok().filter(fs::Metadata::is_file) else {
        return Ok(());
    };
    let mode = metadata.mode() & 0o777;
    // A file system without modes gives all files the same one, and may refuse to set it.
    if replacement.metadata()?.mode() & 0o777 != mode {
        fs::set_permissions(replacement, fs::Permissions::from_mode(mode))?;
    }
    _ = unix_fs::chown(replacement, None, Some(metadata.gid()));
    _ = unix_fs::chown(replacement, Some(metadata.uid()), None);
    Ok(())
}

/// Checks the entries too, so that a user's file or directory with such a name is kept.
pub(crate) fn is_staging_directory(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default();
    if !name.as_encoded_bytes().starts_with(STAGING_PREFIX.as_bytes()) || path.is_symlink() {
        return false;
    }
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().all(|entry| {
            entry.file_name().to_str().is_some_and(|name| {
                let index = name.strip_prefix(BACKUP_PREFIX).unwrap_or(name);
                name == LOCK_NAME || index.parse::<usize>().is_ok()
            })
        }),
        // It may be another user's, or its download may have just ended.
        Err(_) => !path.is_file(),
    }
}

fn open_lock(directory: &Path) -> io::Result<File> {
    File::options().create(true).append(true).open(directory.join(LOCK_NAME))
}

/// A failure is ignored, since the directory may be another user's, and uploads skip it.
fn remove_if_abandoned(directory: &Path) {
    if let Ok(lock) = open_lock(directory)
        && lock.try_lock().is_ok()
    {
        _ = fs::remove_dir_all(directory);
    }
}

/// Creating a file locks its directory, so concurrent batches need different ones.
const SUBDIRECTORY_LENGTH: usize = 1024;
const STAGING_PREFIX: &str = ".hashfold-download-";
const BACKUP_PREFIX: &str = "backup-";
const LOCK_NAME: &str = "lock";

/// Appends the renames that turn `target` into a copy of `source`.
fn plan_moves(source: PathBuf, target: &Path, moves: &mut Vec<(PathBuf, PathBuf)>) -> Result<()> {
    let create_error = |error| ClientError::from_path(target, error);
    let is_directory = match fs::symlink_metadata(target) {
        Ok(metadata) => Some(metadata.is_dir()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        Err(error) => return Err(create_error(error)),
    };
    match is_directory.map(|is_directory| (is_directory, source.is_dir())) {
        None | Some((false, false)) => moves.push((source, target.into())),
        Some((true, false)) => {
            return Err(ClientError::from_path(target, "is a directory, but the object is a blob"));
        }
        Some((false, true)) => {
            return Err(ClientError::from_path(target, "is a file, but the object is a tree"));
        }
        Some((true, true)) => {
            for entry in fs::read_dir(target).map_err(create_error)? {
                let name = entry.map_err(create_error)?.file_name();
                if source.join(&name).exists() {
                    continue;
                }
                if is_staging_directory(&target.join(&name)) {
                    remove_if_abandoned(&target.join(name));
                } else {
                    let message = format!(
                        "the directory contains {name:?}, which the tree does not; \
                         remove it or choose another directory"
                    );
                    return Err(ClientError::from_path(target, message));
                }
            }
            for entry in fs::read_dir(&source).map_err(create_error)? {
                let entry = entry.map_err(create_error)?;
                plan_moves(entry.path(), &target.join(entry.file_name()), moves)?;
            }
        }
    }
    Ok(())
}
