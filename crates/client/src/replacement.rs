//! Renames staged entries to their targets: all of them, or none.

use crate::signals::defer_signals;
use crate::{ClientError, Result};
use std::path::{Path, PathBuf};
use std::{fs, io};

pub struct Replacement {
    pub source: PathBuf,
    pub target: PathBuf,
    /// An unused path on the target's file system, which keeps the earlier file.
    pub backup: PathBuf,
}

impl Replacement {
    fn apply(&self, keeps_backup: bool) -> io::Result<()> {
        let Self { source, target, backup } = self;
        if keeps_backup && target.symlink_metadata().is_ok() {
            // A link keeps the target readable throughout. Some file systems have none.
            fs::hard_link(target, backup).or_else(|_| fs::rename(target, backup))?;
        }
        fs::rename(source, target).or_else(|error| match target.parent() {
            Some(parent) if error.kind() == io::ErrorKind::NotFound => {
                fs::create_dir_all(parent).and_then(|()| fs::rename(source, target))
            }
            _ => Err(error),
        })
    }

    fn revert(&self, is_applied: bool) -> io::Result<()> {
        match self.backup.symlink_metadata() {
            Ok(backup) if is_applied || !is_same_file(&backup, &self.target) => {
                fs::rename(&self.backup, &self.target)
            }
            Err(_) if is_applied => fs::rename(&self.target, &self.source),
            _ => Ok(()),
        }
    }
}

fn is_same_file(file: &fs::Metadata, path: &Path) -> bool {
    use std::os::unix::fs::MetadataExt;
    path.symlink_metadata().is_ok_and(|other| other.ino() == file.ino())
}

pub fn apply_replacements(replacements: &[Replacement]) -> Result<()> {
    if let [only] = replacements {
        return only.apply(false).map_err(|error| ClientError::from_path(&only.target, error));
    }
    defer_signals(|| {
        for (index, replacement) in replacements.iter().enumerate() {
            let Err(error) = replacement.apply(true) else { continue };
            let started = replacements[..=index].iter().enumerate().rev();
            let unrestored = started.filter(|(other, item)| item.revert(*other < index).is_err());
            let message = match unrestored.count() {
                0 => error.to_string(),
                count => format!("{error}; {count} other entries could not be restored"),
            };
            return Err(ClientError::from_path(&replacement.target, message));
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_rename_restores_the_earlier_targets() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name: &str| directory.path().join(name);
        let replacements = ["replaced", "added", "failed"].map(|name| Replacement {
            source: get_path(&format!("{name}.source")),
            target: get_path(name),
            backup: get_path(&format!("{name}.backup")),
        });
        for name in ["replaced", "failed", "replaced.source", "added.source"] {
            fs::write(get_path(name), name).unwrap();
        }
        assert!(apply_replacements(&replacements).unwrap_err().to_string().contains("failed: "));
        for name in ["replaced", "failed"] {
            assert_eq!(fs::read_to_string(get_path(name)).unwrap(), name);
        }
        assert!(!get_path("added").exists());
    }
}
