//! Keeps replaced entries until no `open` call is passing through them.
//!
//! Such a call would fail with `ENOENT`, and Zarr reads an absent chunk as the fill value.

use super::journal::{Journal, SPARE};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;
use rustix::thread::{MembarrierCommand, membarrier};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

/// For the lookups that the kernel does not report: those that block inside a replaced directory,
/// and those of other machines.
const GRACE_PERIOD: Duration = Duration::from_millis(100);
/// A descriptor can keep a link for ever.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);
/// Linux allows each user at least 8,192 watches.
const MAX_WATCH_COUNT: usize = 1024;

/// Dropping it waits for overlapping readers, so drop it after any lock and before the staging
/// directory, which may hold the earlier output.
#[derive(Default)]
pub struct RetiredEntries {
    pub(super) needs_grace_period: bool,
    pub(super) journals: Vec<Journal>,
}

impl Drop for RetiredEntries {
    fn drop(&mut self) {
        if !self.needs_grace_period && self.journals.is_empty() {
            return;
        }
        let start = Instant::now();
        // A lookup in the kernel's cache holds no reference, but this waits for its RCU section.
        let are_lookups_finished = membarrier(MembarrierCommand::Global).is_ok()
            & (self.journals.iter())
                .all(|journal| release_links(&journal.get_directory().join(SPARE)).is_ok());
        if self.needs_grace_period || !are_lookups_finished {
            thread::sleep(GRACE_PERIOD.saturating_sub(start.elapsed()));
        }
        self.journals.drain(..).for_each(Journal::remove_directory);
    }
}

/// Removes the links in `directory`, and waits until no lookup follows them.
fn release_links(directory: &Path) -> io::Result<()> {
    let entries = fs::read_dir(directory)?.flatten();
    let links = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_symlink()));
    let links: Vec<_> = links.map(|entry| entry.path()).collect();
    let watcher = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
    // No lookup follows this link, so it shows at once whether the file system reports deletions.
    let probe = directory.join("probe");
    std::os::unix::fs::symlink(".", &probe)?;
    remove_and_wait(&watcher, &[probe], Duration::ZERO)?;
    links
        .chunks(MAX_WATCH_COUNT)
        .try_for_each(|batch| remove_and_wait(&watcher, batch, LOOKUP_TIMEOUT))
}

/// A blocked lookup holds a reference to the link that it follows, and that delays `DELETE_SELF`.
fn remove_and_wait(watcher: &OwnedFd, links: &[PathBuf], timeout: Duration) -> io::Result<()> {
    for link in links {
        inotify::add_watch(watcher, link, WatchFlags::DELETE_SELF | WatchFlags::DONT_FOLLOW)?;
        fs::remove_file(link)?;
    }
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let mut events = inotify::Reader::new(watcher, &mut buffer);
    let (mut pending_count, deadline) = (links.len(), Instant::now() + timeout);
    while pending_count > 0 {
        match events.next() {
            Ok(event) => {
                pending_count -= usize::from(event.events().contains(ReadFlags::DELETE_SELF))
            }
            Err(Errno::AGAIN) if Instant::now() < deadline => {
                thread::sleep(Duration::from_millis(1))
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::fs::{Mode, OFlags};

    #[test]
    fn a_link_is_released_only_if_nothing_refers_to_it() {
        let directory = tempfile::tempdir().unwrap();
        let links = [directory.path().join("link")];
        for is_referenced in [false, true] {
            let watcher = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).unwrap();
            std::os::unix::fs::symlink(".", &links[0]).unwrap();
            let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let _reference =
                is_referenced.then(|| rustix::fs::open(&links[0], flags, Mode::empty()).unwrap());
            assert_eq!(remove_and_wait(&watcher, &links, Duration::ZERO).is_err(), is_referenced);
        }
    }
}
