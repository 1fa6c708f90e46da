//! The locks by which writers take turns, and tell a killed writer's directory from one in use.

use super::file_system::{get_parent, remove_tree, resolve_path};
use super::inode_lock::InodeLock;
use super::{Result, WithPath};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

pub const LOCK_NAME: &str = "lock";
const OUTPUT_LOCK_PREFIX: &str = ".hashfold-lock-";
const DIGEST_LENGTH: usize = 12;

fn format_digest(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex()[..DIGEST_LENGTH].into()
}

fn get_host_digest() -> String {
    format_digest(rustix::system::uname().nodename().to_bytes())
}

/// Of the name alone, since machines may mount one directory at different paths.
fn get_name_digest(path: &Path) -> String {
    format_digest(path.file_name().unwrap_or_default().as_encoded_bytes())
}

pub fn strip_name_prefix<'a>(path: &'a Path, prefix: &str) -> Option<&'a str> {
    path.file_name()?.to_str()?.strip_prefix(prefix)
}

fn open_lock_file(path: &Path) -> io::Result<File> {
    use std::os::unix::fs::OpenOptionsExt;
    File::options().create(true).append(true).custom_flags(libc::O_NOFOLLOW).open(path)
}

fn link_open_file(file: &File, path: &Path) -> rustix::io::Result<()> {
    let source = format!("/proc/self/fd/{}", file.as_raw_fd());
    rustix::fs::linkat(CWD, source, CWD, path, AtFlags::SYMLINK_FOLLOW)
}

fn is_file_at(file: &File, path: &Path) -> bool {
    matches!((file.metadata(), path.metadata()), (Ok(own), Ok(other)) if own.ino() == other.ino())
}

fn is_digest(text: &str) -> bool {
    text.len() == DIGEST_LENGTH && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

pub fn is_output_lock(path: &Path) -> bool {
    strip_name_prefix(path, OUTPUT_LOCK_PREFIX).is_some_and(is_digest)
}

/// Excludes Hashfold's other writers of one output, if the permissions and the file system allow.
pub struct OutputLock {
    /// Beside the output, so it also covers an absent one, and is seen by other machines.
    lock_file: Option<(File, PathBuf)>,
    inode_lock: Option<InodeLock>,
}

impl OutputLock {
    /// Waits for the lock. A signal ends the wait with `ErrorKind::Interrupted`.
    pub fn acquire(output: &Path) -> Result<Self> {
        let output = resolve_path(output)?;
        let mut lock = Self { lock_file: Self::acquire_file(&output)?, inode_lock: None };
        lock.inode_lock = InodeLock::acquire(&output)?;
        Ok(lock)
    }

    fn acquire_file(output: &Path) -> Result<Option<(File, PathBuf)>> {
        let name = format!("{OUTPUT_LOCK_PREFIX}{}", get_name_digest(output));
        let open_in = |directory: &Path| {
            let path = directory.join(&name);
            // NFS locks only a writable file, and another user's is not.
            Some((open_lock_file(&path).or_else(|_| File::open(&path)).ok()?, path))
        };
        while let Some((file, path)) = open_in(get_parent(output)).or_else(|| open_in(output)) {
            match file.lock() {
                Err(error) if error.kind() == ErrorKind::Interrupted => {
                    return Err(error).with_path(&path);
                }
                // The previous holder has deleted the file that it locked.
                Ok(()) if !is_file_at(&file, &path) => {}
                _ => return Ok(Some((file, path))),
            }
        }
        Ok(None)
    }
}

impl Drop for OutputLock {
    fn drop(&mut self) {
        self.inode_lock = None;
        if let Some((file, path)) = &self.lock_file {
            _ = fs::remove_file(path);
            // A forked process may share the descriptor.
            _ = file.unlock();
        }
    }
}

/// A directory with a lock file that is held while it is in use.
pub struct LockedDirectory {
    pub path: PathBuf,
    lock: Arc<File>,
}

impl LockedDirectory {
    pub fn create(parent: &Path, prefix: &str, output: &Path) -> Result<Self> {
        Self::create_with_locks(parent, prefix, output, &[])
    }

    /// Its lock file is a hard link to that of another such directory of this process, if possible.
    /// So thousands of pending writes need only one descriptor.
    pub fn create_with_shared_lock(parent: &Path, prefix: &str, output: &Path) -> Result<Self> {
        /// With the ID of the process that opened each, since a forked one may end sooner.
        static SHARED_LOCKS: Mutex<Vec<(u32, Weak<File>)>> = Mutex::new(Vec::new());
        // After a fork, the mutex may be held for ever.
        let Some(mut entries) = SHARED_LOCKS.try_lock() else {
            return Self::create(parent, prefix, output);
        };
        entries.retain(|(id, lock)| *id == std::process::id() && lock.strong_count() > 0);
        let locks: Vec<_> = entries.iter().filter_map(|(_, lock)| lock.upgrade()).collect();
        let directory = Self::create_with_locks(parent, prefix, output, &locks)?;
        if Arc::weak_count(&directory.lock) == 0 {
            entries.push((std::process::id(), Arc::downgrade(&directory.lock)));
        }
        Ok(directory)
    }

    fn create_with_locks(
        parent: &Path,
        prefix: &str,
        output: &Path,
        held_locks: &[Arc<File>],
    ) -> Result<Self> {
        let prefix = format!("{prefix}{}-{}-", get_host_digest(), get_name_digest(output));
        let mut builder = tempfile::Builder::new();
        builder.prefix(&prefix).permissions(fs::Permissions::from_mode(0o700));
        // Until it is locked, another process can take the directory for an abandoned one.
        loop {
            let path = match builder.tempdir_in(parent) {
                Ok(directory) => directory.keep(),
                // `tempfile` drops the error number.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    return Err(rustix::io::Errno::ACCESS).with_path(parent);
                }
                Err(error) => return Err(error).with_path(parent),
            };
            if let Some(lock) =
                held_locks.iter().find(|lock| link_open_file(lock, &path.join(LOCK_NAME)).is_ok())
            {
                return Ok(Self { path, lock: lock.clone() });
            }
            let lock = match open_lock_file(&path.join(LOCK_NAME)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                result => result.with_path(parent)?,
            };
            // On a file system without locks, no process removes another's directory.
            wait_for_lock(&lock);
            let directory = Self { path, lock: lock.into() };
            if directory.is_intact() {
                return Ok(directory);
            }
        }
    }

    pub fn has_generated_name(path: &Path, prefix: &str) -> bool {
        strip_name_prefix(path, prefix)
            .is_some_and(|name| name.split('-').filter(|field| is_digest(field)).count() == 2)
    }

    /// Locks the directory of a writer that has ended. Some shared file systems have only local
    /// locks, so that of another machine must also have been made for `output`.
    pub fn open_if_abandoned(path: &Path, prefix: &str, output: &Path) -> Option<Self> {
        let fields: Vec<_> = strip_name_prefix(path, prefix)?.split('-').collect();
        if let [host, name, _] = fields[..]
            && host != get_host_digest()
            && name != get_name_digest(output)
        {
            return None;
        }
        // The writer of an empty directory may be about to create its lock file. It would not notice an
        // earlier file that this process has locked and unlinked, but it does notice this removal.
        if fs::remove_dir(path).is_ok() {
            return None;
        }
        let lock = open_lock_file(&path.join(LOCK_NAME)).ok()?;
        lock.try_lock().ok()?;
        Some(Self { path: path.into(), lock: lock.into() })
    }

    /// Waits until the directory's writer has ended.
    pub fn open(path: &Path) -> Result<Self> {
        let lock = open_lock_file(&path.join(LOCK_NAME));
        let lock = lock.or_else(|_| File::open(path.join(LOCK_NAME))).with_path(path)?;
        wait_for_lock(&lock);
        Ok(Self { path: path.into(), lock: lock.into() })
    }

    pub fn is_intact(&self) -> bool {
        is_file_at(&self.lock, &self.path.join(LOCK_NAME))
    }

    pub fn remove_directory(self) {
        remove_tree(&self.path);
        // NFS cannot remove the directory of an open file.
        drop(self.lock);
        _ = fs::remove_dir(&self.path);
    }
}

fn wait_for_lock(file: &File) {
    while file.lock().is_err_and(|error| error.kind() == ErrorKind::Interrupted) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_whose_writer_has_yet_to_create_its_lock_is_never_locked_by_another() {
        let parent = tempfile::tempdir().unwrap();
        let output = parent.path().join("output");
        let path = LockedDirectory::create(parent.path(), "staging-", &output).unwrap().path;
        fs::remove_file(path.join(LOCK_NAME)).unwrap();
        assert!(LockedDirectory::open_if_abandoned(&path, "staging-", &output).is_none());
        // The writer then creates another directory.
        assert_eq!(open_lock_file(&path.join(LOCK_NAME)).unwrap_err().kind(), ErrorKind::NotFound);
    }
}
