//! An address range for one linear memory, with guards on both sides.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

/// The largest linear memory.
const MEMORY_BYTES: usize = 1 << 32;
/// Compiled code has no bounds checks, and relies on a fault anywhere in the guard.
pub const GUARD_BYTES: usize = 32 << 20;
const RESERVED_BYTES: usize = GUARD_BYTES + MEMORY_BYTES + GUARD_BYTES;
/// Anonymous pages are kept or freed in blocks of one huge page.
const BLOCK_BYTES: usize = 2 << 20;
const SAMPLES_PER_BLOCK: usize = 8;
const SAMPLE_BYTES: usize = 256;
const ANONYMOUS_FLAGS: i32 = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;

/// Its first bytes are those of a file, and the others are anonymous. Only a prefix is accessible.
pub struct Mapping {
    /// The address of the memory's first byte.
    base: usize,
    file_bytes: usize,
    accessible_bytes: usize,
}

fn check_status(status: i32) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn check_address(address: *mut libc::c_void) -> io::Result<usize> {
    if address == libc::MAP_FAILED {
        Err(io::Error::last_os_error())
    } else {
        Ok(address.expose_provenance())
    }
}

impl Mapping {
    /// Nothing is accessible yet.
    pub fn new(file: &File, file_bytes: usize) -> io::Result<Self> {
        // SAFETY: the kernel chooses an unused range.
        let start = check_address(unsafe {
            libc::mmap(
                std::ptr::null_mut(),
                RESERVED_BYTES,
                libc::PROT_NONE,
                ANONYMOUS_FLAGS,
                -1,
                0,
            )
        })?;
        let mapping = Self { base: start + GUARD_BYTES, file_bytes, accessible_bytes: 0 };
        if file_bytes > 0 {
            mapping.replace_pages(0..file_bytes, libc::MAP_SHARED, file.as_raw_fd())?;
            // A huge page would allocate parts of the file that are outside the memory.
            mapping.advise_pages(0..file_bytes, libc::MADV_NOHUGEPAGE);
        }
        Ok(mapping)
    }

    pub fn as_ptr(&self) -> *mut u8 {
        std::ptr::with_exposed_provenance_mut(self.base)
    }

    pub fn accessible_bytes(&self) -> usize {
        self.accessible_bytes
    }

    fn get_address(&self, range: &Range<usize>) -> *mut libc::c_void {
        assert!(range.start <= range.end && range.end <= MEMORY_BYTES, "invalid range {range:?}");
        self.as_ptr().wrapping_add(range.start).cast()
    }

    fn replace_pages(&self, range: Range<usize>, flags: i32, fd: i32) -> io::Result<()> {
        let (address, flags) = (self.get_address(&range), flags | libc::MAP_FIXED);
        // SAFETY: the range lies in this mapping, and no reference to it exists.
        check_address(unsafe { libc::mmap(address, range.len(), libc::PROT_NONE, flags, fd, 0) })
            .map(drop)
    }

    /// Advice fails on a kernel that lacks the feature, which is harmless.
    fn advise_pages(&self, range: Range<usize>, advice: i32) {
        // SAFETY: the range lies in this mapping, and the advice changes no byte. `MADV_FREE` may
        // replace pages with zeros, and is given only for those that are zero.
        unsafe { libc::madvise(self.get_address(&range), range.len(), advice) };
    }

    /// Makes exactly `size_bytes` accessible.
    pub fn resize(&mut self, size_bytes: usize) -> io::Result<()> {
        let (range, protection) = if size_bytes >= self.accessible_bytes {
            (self.accessible_bytes..size_bytes, libc::PROT_READ | libc::PROT_WRITE)
        } else {
            (size_bytes..self.accessible_bytes, libc::PROT_NONE)
        };
        if range.is_empty() {
            return Ok(());
        }
        if (self.accessible_bytes..size_bytes).contains(&self.file_bytes) {
            self.advise_pages(self.file_bytes..MEMORY_BYTES, libc::MADV_HUGEPAGE);
        }
        // SAFETY: the range lies in this mapping, and no reference to it exists.
        check_status(unsafe { libc::mprotect(self.get_address(&range), range.len(), protection) })?;
        self.accessible_bytes = size_bytes;
        Ok(())
    }

    /// Zeroes the anonymous pages, and makes them inaccessible. The blocks below `resident_end` that
    /// are in use keep their pages until the kernel needs them, and the others are freed.
    pub fn reset_anonymous_pages(&mut self, resident_end: usize) -> io::Result<()> {
        if self.accessible_bytes <= self.file_bytes {
            return Ok(());
        }
        let resident_end = resident_end.clamp(self.file_bytes, self.accessible_bytes);
        if resident_end < self.accessible_bytes {
            self.replace_pages(resident_end..self.accessible_bytes, ANONYMOUS_FLAGS, -1)?;
            self.accessible_bytes = resident_end;
        }
        let blocks: Vec<_> = (self.file_bytes..resident_end)
            .step_by(BLOCK_BYTES)
            .map(|start| start..resident_end.min(start + BLOCK_BYTES))
            .map(|block| (self.is_block_in_use(&block), block))
            .collect();
        for run in blocks.chunk_by(|left, right| left.0 == right.0) {
            let (is_in_use, range) = (run[0].0, run[0].1.start..run[run.len() - 1].1.end);
            if is_in_use {
                self.zero_range(&range);
                self.advise_pages(range, libc::MADV_FREE);
            } else {
                // SAFETY: the range lies in this mapping, and no reference to it exists.
                check_status(unsafe {
                    libc::madvise(self.get_address(&range), range.len(), libc::MADV_DONTNEED)
                })?;
            }
        }
        self.resize(self.file_bytes)
    }

    /// Guesses whether the last execution wrote most of the accessible `block`. Otherwise a sparse
    /// memory would pay to zero the pages that an earlier, dense one left.
    fn is_block_in_use(&self, block: &Range<usize>) -> bool {
        let is_written = |start: &usize| {
            let (address, mut status) = (self.get_address(&(*start..*start + SAMPLE_BYTES)), 0u8);
            // SAFETY: the sample is accessible, lies in one page, and nothing writes to it. Asking
            // `mincore` first avoids a page fault.
            unsafe {
                libc::mincore(address, SAMPLE_BYTES, &mut status) == 0
                    && status & 1 == 1
                    && *address.cast::<[u8; SAMPLE_BYTES]>() != [0; SAMPLE_BYTES]
            }
        };
        let samples = block.clone().step_by(BLOCK_BYTES / SAMPLES_PER_BLOCK);
        let required_count = samples.len().div_ceil(2);
        samples.filter(is_written).nth(required_count - 1).is_some()
    }

    /// Zeroes the accessible part of `range`.
    pub fn zero_range(&mut self, range: &Range<usize>) {
        let length = range.end.min(self.accessible_bytes).saturating_sub(range.start);
        // SAFETY: the bytes are accessible, and no reference to them exists.
        unsafe { self.get_address(range).write_bytes(0, length) };
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the range that `new` reserved, and no reference to it exists.
        unsafe { libc::munmap(self.as_ptr().wrapping_sub(GUARD_BYTES).cast(), RESERVED_BYTES) };
    }
}
