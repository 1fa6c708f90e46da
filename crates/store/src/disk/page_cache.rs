//! Inspects and bypasses Linux's page cache.

#![allow(clippy::disallowed_types, reason = "only the real disk uses it")]

use bytes::Bytes;
use rustix::fs::{Mode, OFlags};
use std::fs::File;
use std::os::fd::AsRawFd;

/// Direct reads and writes need this alignment of their offset, length and buffer.
const ALIGNMENT_BYTES: usize = 4096;

/// Whether the page at the aligned `offset` is cached. A read with `RWF_NOWAIT` would start to load it.
pub fn is_page_cached(file: &File, offset: u64) -> bool {
    let (hint, fd, mut status) = (std::ptr::null_mut(), file.as_raw_fd(), 1u8);
    // SAFETY: the kernel chooses an unused range, which is never accessed. One page has one status.
    unsafe {
        let page = libc::mmap(hint, 1, libc::PROT_NONE, libc::MAP_SHARED, fd, offset as _);
        if page != libc::MAP_FAILED {
            libc::mincore(page, 1, &mut status);
            libc::munmap(page, 1);
        }
    }
    status & 1 == 1
}

/// Opens `file` again for direct reads and writes, if its file system has them.
pub fn reopen_directly(file: &File) -> Option<File> {
    let flags = OFlags::RDWR | OFlags::DIRECT | OFlags::CLOEXEC;
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    rustix::fs::open(path, flags, Mode::empty()).ok().map(File::from)
}

/// Returns `None` after any error or short read, which an ordinary read then classifies.
pub fn read_directly(file: &File, offset: u64, length: usize) -> Option<Bytes> {
    let aligned_length = length.next_multiple_of(ALIGNMENT_BYTES);
    // Allocators usually align a large block, and one of the exact size is reused best.
    let mut buffer = Vec::<u8>::with_capacity(aligned_length);
    if !buffer.as_ptr().addr().is_multiple_of(ALIGNMENT_BYTES) {
        buffer = Vec::with_capacity(aligned_length + ALIGNMENT_BYTES);
    }
    let start = buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT_BYTES;
    buffer.resize(start, 0);
    let target = &mut buffer.spare_capacity_mut()[..aligned_length];
    let read_length = rustix::io::pread(file, target, offset).ok()?.0.len();
    (read_length >= length).then(|| {
        // SAFETY: the read has initialized `length` bytes from `start`.
        unsafe { buffer.set_len(start + length) };
        Bytes::from(buffer).slice(start..)
    })
}

/// Writes the whole pages of `bytes`, and returns their length. Returns 0 after any error or short
/// write, which an ordinary write then classifies.
pub fn write_directly(file: &File, offset: u64, bytes: &[u8]) -> usize {
    let length = bytes.len() - bytes.len() % ALIGNMENT_BYTES;
    let (mut pages, mut buffer) = (&bytes[..length], Vec::<u8>::new());
    if !pages.as_ptr().addr().is_multiple_of(ALIGNMENT_BYTES) {
        buffer.reserve_exact(length + ALIGNMENT_BYTES);
        let start = buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT_BYTES;
        buffer.resize(start, 0);
        buffer.extend_from_slice(pages);
        pages = &buffer[start..];
    }
    if rustix::io::pwrite(file, pages, offset) == Ok(length) { length } else { 0 }
}
