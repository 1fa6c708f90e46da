//! The file in a credentials directory that lets the first seed found a cluster once.
//!
//! Credentials are copied to replacement machines, from backups that may predate the founding. So
//! the file names its own inode and the machine's boot, and no copy of it is valid.

use anyhow::Context;
use hashfold_client::CredentialsDirectory;
use hashfold_control::FoundingPermit;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

const FILE_NAME: &str = "founding-permit";

#[derive(Debug)]
pub struct PermitFile(PathBuf);

/// An inode number is reused, so the creation time is needed too. A machine image keeps both.
fn describe_identity(file: &File) -> io::Result<String> {
    let metadata = file.metadata()?;
    let creation_time = metadata.created().ok();
    let creation_ns =
        creation_time.and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let (inode, creation_ns) = (metadata.ino(), creation_ns.unwrap_or_default().as_nanos());
    Ok(format!("inode {inode}, created {creation_ns}, boot {}\n", boot_id.trim()))
}

impl PermitFile {
    pub fn new(credentials: &CredentialsDirectory) -> Self {
        Self(credentials.0.join(FILE_NAME))
    }

    pub fn create(&self) -> anyhow::Result<()> {
        let write = || {
            let mut options = File::options();
            let mut file =
                options.write(true).create(true).truncate(true).mode(0o600).open(&self.0)?;
            // The node may run as the directory's owner, and this command as root.
            let directory = self.0.with_file_name(".").metadata()?;
            if file.metadata()?.uid() != directory.uid() && rustix::process::geteuid().is_root() {
                std::os::unix::fs::fchown(&file, Some(directory.uid()), Some(directory.gid()))?;
            }
            file.write_all(describe_identity(&file)?.as_bytes())?;
            file.sync_all()
        };
        write().with_context(|| format!("cannot write {}", self.0.display()))
    }

    /// Whether no node has revoked the file, which may be invalid.
    pub fn is_unused(&self) -> bool {
        self.0.metadata().is_ok_and(|metadata| metadata.len() > 0)
    }

    /// A permit that cannot be written cannot be revoked, and so is invalid.
    fn open_if_valid(&self) -> Option<File> {
        let file = File::options().read(true).write(true).open(&self.0).ok()?;
        (io::read_to_string(&file).ok()? == describe_identity(&file).ok()?).then_some(file)
    }
}

impl FoundingPermit for PermitFile {
    fn is_valid(&self) -> bool {
        self.open_if_valid().is_some()
    }

    fn revoke(&self) -> io::Result<()> {
        let file = match File::options().write(true).open(&self.0) {
            Ok(file) => file,
            Err(error) => match error.kind() {
                io::ErrorKind::NotFound
                | io::ErrorKind::PermissionDenied
                | io::ErrorKind::ReadOnlyFilesystem => return Ok(()),
                _ => return Err(error),
            },
        };
        // Truncation also reaches hard links. The removal only tidies up.
        file.set_len(0)?;
        file.sync_all()?;
        std::fs::remove_file(&self.0).ok();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_copy_nor_a_link_outlives_the_revocation() {
        let directory = tempfile::tempdir().unwrap();
        let [permit, copy, link] =
            ["permit", "copy", "link"].map(|name| PermitFile(directory.path().join(name)));
        permit.create().unwrap();
        std::fs::copy(&permit.0, &copy.0).unwrap();
        std::fs::hard_link(&permit.0, &link.0).unwrap();
        assert!(permit.is_valid() && !copy.is_valid());
        permit.revoke().unwrap();
        assert!(!permit.is_valid() && !link.is_valid());
        permit.revoke().unwrap();
    }
}
