//! Paths that name an open descriptor of this process, such as `/dev/stderr` or `/dev/fd/3`.
//!
//! Opening such a path loses the descriptor's offset and append mode, and fails for a socket. A
//! rename over it replaces the descriptor's file. So the descriptor is duplicated instead.

use std::os::fd::{BorrowedFd, RawFd};
use std::{fs, fs::File, io, path::Path};

/// The limit of Linux.
const MAX_LINK_COUNT: usize = 40;
const DESCRIPTOR_DIRECTORIES: [&str; 3] = ["/dev/fd", "/proc/self/fd", "/proc/thread-self/fd"];

/// Follows the symbolic links of `path` up to an open descriptor. `-` is `default`.
pub fn find_descriptor(path: &Path, default: RawFd) -> Option<RawFd> {
    if path == "-" {
        return Some(default);
    }
    let mut path = std::path::absolute(path).ok()?;
    for _ in 0..MAX_LINK_COUNT {
        let parent = path.parent()?.canonicalize().ok()?;
        let is_parent = |directory: &&str| fs::canonicalize(directory).is_ok_and(|d| d == parent);
        if DESCRIPTOR_DIRECTORIES.iter().any(is_parent) {
            return path.file_name()?.to_str()?.parse().ok().filter(|_| path.exists());
        }
        path = parent.join(path.read_link().ok()?);
    }
    None
}

/// Duplicates the descriptor that [`find_descriptor`] finds.
pub fn duplicate_descriptor(path: &Path, default: RawFd) -> io::Result<Option<File>> {
    let Some(descriptor) = find_descriptor(path, default) else { return Ok(None) };
    // SAFETY: The descriptor is open, and this process closes none that it has inherited.
    let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
    Ok(Some(descriptor.try_clone_to_owned()?.into()))
}
