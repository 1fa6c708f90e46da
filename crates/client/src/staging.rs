//! Moves finished downloads to their targets. It overwrites files and never deletes other entries.

use crate::{ClientError, Result};
use hashfold_model::{Set, validate_entry_name};
use std::path::{Path, PathBuf};
use std::{fs, io};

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

/// Deletes its contents unless they are committed.
pub(crate) struct StagingDirectory {
    directory: tempfile::TempDir,
    /// The target of the entry whose name is the index.
    targets: Vec<PathBuf>,
}

impl StagingDirectory {
    /// `parent` must be on the targets' file system, and is created if necessary.
    pub fn create(parent: &Path) -> Result<Self> {
        let parent = if parent.as_os_str().is_empty() { Path::new(".") } else { parent };
        let directory = fs::create_dir_all(parent)
            .and_then(|()| tempfile::Builder::new().prefix(STAGING_PREFIX).tempdir_in(parent))
            .map_err(|error| ClientError::from_path(parent, error))?;
        Ok(Self { directory, targets: Vec::new() })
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

    /// Moves nothing if any target conflicts with what exists.
    pub fn commit(self) -> Result<()> {
        let mut moves = Vec::new();
        for (index, target) in self.targets.iter().enumerate() {
            plan_moves(self.get_staged_path(index), target, &mut moves)?;
        }
        moves.iter().try_for_each(|(source, target)| {
            let result = fs::rename(source, target).or_else(|error| match target.parent() {
                Some(parent) if error.kind() == io::ErrorKind::NotFound => {
                    fs::create_dir_all(parent).and_then(|()| fs::rename(source, target))
                }
                _ => Err(error),
            });
            result.map_err(|error| ClientError::from_path(target, error))
        })
    }
}

/// Creating a file locks its directory, so concurrent batches need different ones.
const SUBDIRECTORY_LENGTH: usize = 1024;
const STAGING_PREFIX: &str = ".hashfold-download-";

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
                let is_staging = name.as_encoded_bytes().starts_with(STAGING_PREFIX.as_bytes());
                if !is_staging && !source.join(&name).exists() {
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
