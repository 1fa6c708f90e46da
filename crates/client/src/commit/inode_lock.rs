//! Excludes the writers that reach one directory by different paths, as through a bind mount.
//!
//! A lock file inside it would be part of the output, and `flock` would wait for ever under
//! `flock DIRECTORY hashfold …`. A directory allows only shared record locks, so each writer takes
//! one and withdraws it if it finds another's.

use super::{Result, WithPath};
use rustix::fs::{Mode, OFlags, Timespec};
use rustix::thread::{NanosleepRelativeResult, nanosleep};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Of the locked byte. Other programs have no use for it.
const LOCK_OFFSET: libc::off_t = 0x6861_7368;
const MAX_RETRY_DELAY_NS: i64 = 20_000_000;

pub struct InodeLock(File);

impl InodeLock {
    /// `None` if `directory` is absent, unreadable or on a file system without record locks.
    /// A signal ends the wait with `ErrorKind::Interrupted`.
    pub fn acquire(directory: &Path) -> Result<Option<Self>> {
        loop {
            match Self::try_acquire(directory) {
                Ok(None) => {}
                result => return Ok(result.unwrap_or_default()),
            }
            let delay = Timespec { tv_sec: 0, tv_nsec: rand::random_range(0..MAX_RETRY_DELAY_NS) };
            if let NanosleepRelativeResult::Interrupted(_) = nanosleep(&delay) {
                return Err(rustix::io::Errno::INTR).with_path(directory);
            }
        }
    }

    /// `None` if another writer has the lock, or has just replaced `directory`.
    fn try_acquire(directory: &Path) -> io::Result<Option<Self>> {
        let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
        let lock = Self(rustix::fs::open(directory, flags, Mode::empty())?.into());
        lock.send_command(libc::F_OFD_SETLK, libc::F_RDLCK)?;
        let is_acquired = lock.send_command(libc::F_OFD_GETLK, libc::F_WRLCK)? == libc::F_UNLCK
            && lock.0.metadata()?.ino() == directory.metadata()?.ino();
        Ok(is_acquired.then_some(lock))
    }

    /// Returns the type of lock that the kernel reports.
    fn send_command(
        &self,
        command: libc::c_int,
        lock_type: libc::c_int,
    ) -> io::Result<libc::c_int> {
        // SAFETY: All zeros are a valid `flock`, whose offset then counts from the file's start.
        let mut record: libc::flock = unsafe { std::mem::zeroed() };
        (record.l_type, record.l_start, record.l_len) = (lock_type as _, LOCK_OFFSET, 1);
        // SAFETY: These commands take a pointer to one `flock`, and the descriptor is open.
        match unsafe { libc::fcntl(self.0.as_raw_fd(), command, &raw mut record) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(record.l_type.into()),
        }
    }
}

impl Drop for InodeLock {
    fn drop(&mut self) {
        // A forked process may share the descriptor.
        _ = self.send_command(libc::F_OFD_SETLK, libc::F_UNLCK);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commit::OutputLock;

    #[test]
    fn the_lock_of_an_output_covers_another_path_of_its_directory() {
        let parent = tempfile::tempdir().unwrap();
        let [first_path, second_path] = ["first", "second"].map(|name| parent.path().join(name));
        std::fs::create_dir(&first_path).unwrap();
        let user_lock = File::open(&first_path).unwrap();
        user_lock.lock().unwrap();
        let lock = OutputLock::acquire(&first_path).unwrap();
        std::fs::rename(&first_path, &second_path).unwrap();
        assert!(InodeLock::try_acquire(&second_path).unwrap().is_none());
        drop(lock);
        assert!(InodeLock::try_acquire(&second_path).unwrap().is_some());
    }
}
