//! The pages of one linear memory, and their views.

use super::mapping::Mapping;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The start of a linear memory that stays resident between executions.
const FILE_BYTES: usize = 8 << 20;
/// Bounds the page tables of a region, and how often its pages count toward the process's RSS.
const MAX_VIEW_BYTES: usize = 48 << 20;
/// Allocated pages are zeroed after every use, even if no procedure touches them any more, and
/// views are never evicted. Replacing the region from time to time resets both.
const MAX_USE_COUNT: u32 = 4096;
const STAT_BLOCK_BYTES: u64 = 512;

/// Invariant: between uses, every byte of `file` is zero.
pub struct Region {
    file: File,
    /// View 0 has any size, by changes of protection. Each other view has one fixed size.
    views: Vec<Mapping>,
    view_bytes: usize,
    current_index: usize,
    /// The allocated parts of `file` at the last scan. Each has been written, so the kernel may
    /// swap it out but never drops it.
    allocated_ranges: Vec<Range<usize>>,
    allocated_bytes: u64,
    use_count: u32,
    /// The bytes after `FILE_BYTES` that may stay resident, which were taken from `budget_bytes`.
    resident_bytes: usize,
    /// What all regions together may still keep resident.
    budget_bytes: Arc<AtomicUsize>,
}

impl Drop for Region {
    fn drop(&mut self) {
        self.budget_bytes.fetch_add(self.resident_bytes, Relaxed);
    }
}

impl Region {
    pub fn new(budget_bytes: Arc<AtomicUsize>) -> io::Result<Self> {
        // SAFETY: the name is a C string.
        let fd = unsafe { libc::memfd_create(c"linear-memory".as_ptr(), libc::MFD_CLOEXEC) };
        if fd < 0 {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the descriptor is new, and nothing else owns it.
        let file = unsafe { File::from_raw_fd(fd) };
        file.set_len(FILE_BYTES as u64)?;
        let views = vec![Mapping::new(&file, FILE_BYTES)?];
        let (view_bytes, current_index, allocated_ranges, allocated_bytes, use_count) =
            Default::default();
        Ok(Self {
            file,
            views,
            view_bytes,
            current_index,
            allocated_ranges,
            allocated_bytes,
            use_count,
            resident_bytes: 0,
            budget_bytes,
        })
    }

    pub fn get_view(&self) -> &Mapping {
        &self.views[self.current_index]
    }

    /// Makes the current view one in which exactly `size_bytes` are accessible. Without
    /// `may_move`, it is always the same one. Within one use, `size_bytes` must not decrease.
    pub fn select_view(&mut self, size_bytes: usize, may_move: bool) -> io::Result<()> {
        let mut index = 0;
        if may_move && size_bytes <= FILE_BYTES {
            let mut fixed_views = self.views[1..].iter();
            if let Some(position) =
                fixed_views.position(|view| view.accessible_bytes() == size_bytes)
            {
                index = 1 + position;
            } else if self.view_bytes + size_bytes <= MAX_VIEW_BYTES {
                index = self.views.len();
                self.views.push(Mapping::new(&self.file, size_bytes)?);
                self.view_bytes += size_bytes;
            }
        }
        self.views[index].resize(size_bytes)?;
        self.current_index = index;
        Ok(())
    }

    /// Prevents reuse. After a failed system call, the pages' protection is unknown.
    pub fn retire(&mut self) {
        self.use_count = MAX_USE_COUNT;
    }

    /// Zeroes the memory, and returns whether the region may be used again.
    pub fn reset(&mut self) -> io::Result<bool> {
        self.use_count += 1;
        if self.use_count >= MAX_USE_COUNT {
            return Ok(false);
        }
        // Pages are only added, so an equal total means the same pages.
        if self.count_allocated_bytes()? != self.allocated_bytes {
            self.scan_allocated_ranges()?;
        }
        let view = &mut self.views[self.current_index];
        let missing_bytes =
            view.accessible_bytes().saturating_sub(FILE_BYTES + self.resident_bytes);
        let take_bytes = |budget: usize| budget.checked_sub(missing_bytes);
        if missing_bytes > 0 && self.budget_bytes.fetch_update(Relaxed, Relaxed, take_bytes).is_ok()
        {
            self.resident_bytes += missing_bytes;
        }
        view.reset_anonymous_pages(FILE_BYTES + self.resident_bytes)?;
        self.allocated_ranges.iter().for_each(|range| view.zero_range(range));
        Ok(true)
    }

    /// The current view is zero outside these ranges. `None` if it has anonymous pages.
    pub fn list_written_ranges(&mut self) -> Option<Vec<Range<usize>>> {
        let size_bytes =
            Some(self.get_view().accessible_bytes()).filter(|size| *size <= FILE_BYTES)?;
        self.scan_allocated_ranges().inspect_err(|_| self.retire()).ok()?;
        let ranges = self.allocated_ranges.iter().filter(|range| range.start < size_bytes);
        Some(ranges.map(|range| range.start..range.end.min(size_bytes)).collect())
    }

    /// `File::metadata` uses `statx`, which resolves a path and takes several times as long.
    fn count_allocated_bytes(&self) -> io::Result<u64> {
        Ok(rustix::fs::fstat(&self.file)?.st_blocks as u64 * STAT_BLOCK_BYTES)
    }

    /// Unlike `mincore`, seeking also finds pages that are swapped out.
    fn scan_allocated_ranges(&mut self) -> io::Result<()> {
        self.allocated_ranges.clear();
        let mut offset = 0;
        while let Some(start) = self.seek_file(offset, libc::SEEK_DATA)? {
            offset = self.seek_file(start, libc::SEEK_HOLE)?.unwrap_or(FILE_BYTES);
            self.allocated_ranges.push(start..offset);
        }
        self.allocated_bytes = self.allocated_ranges.iter().map(|range| range.len() as u64).sum();
        Ok(())
    }

    /// Returns `None` at the end of the file.
    fn seek_file(&self, offset: usize, whence: i32) -> io::Result<Option<usize>> {
        // SAFETY: the descriptor is open.
        match usize::try_from(unsafe { libc::lseek(self.file.as_raw_fd(), offset as _, whence) }) {
            Ok(offset) => Ok(Some(offset)),
            Err(_) => match io::Error::last_os_error() {
                error if error.raw_os_error() == Some(libc::ENXIO) => Ok(None),
                error => Err(error),
            },
        }
    }
}
