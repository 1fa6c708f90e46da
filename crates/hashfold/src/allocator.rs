//! The global allocator: mimalloc, and the system's for huge blocks.
//!
//! mimalloc copies a block that grows and keeps the old one for a while, so a growing buffer would take
//! up to three times its size. The system remaps such a block instead.

use hashfold_sandbox::HUGE_BUFFER_BYTES;
use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_long;

pub struct Allocator;

fn is_huge(size_bytes: usize) -> bool {
    size_bytes as u64 > HUGE_BUFFER_BYTES
}

/// mimalloc does the same for its own memory. It saves 511 of 512 page faults.
///
/// # Safety
/// `block` is null, or is from the system's allocator.
unsafe fn advise_huge_pages(block: *mut u8) -> *mut u8 {
    #[cfg(target_os = "linux")]
    if !block.is_null() {
        // SAFETY: the range is the block's mapping, which must stay whole to be remapped, and the
        // advice changes no byte.
        unsafe {
            let offset = block.addr() % libc::sysconf(libc::_SC_PAGESIZE) as usize;
            let length = offset + libc::malloc_usable_size(block.cast());
            libc::madvise(block.sub(offset).cast(), length, libc::MADV_HUGEPAGE);
        }
    }
    block
}

/// Keeps mimalloc from creating an arena until `allow_arenas`, so that a node's resident heap is the
/// oldest one. It must precede the first allocation.
pub extern "C" fn defer_arenas() {
    // SAFETY: the process has one thread.
    unsafe { libmimalloc_sys::mi_option_enable(libmimalloc_sys::mi_option_disallow_arena_alloc) }
}

/// It must precede the start of a second thread.
pub fn allow_arenas() {
    // SAFETY: the process has one thread.
    unsafe { libmimalloc_sys::mi_option_disable(libmimalloc_sys::mi_option_disallow_arena_alloc) }
}

/// By default mimalloc purges only whole huge pages, so a fragmented heap never shrinks. It must
/// precede the start of a second thread.
pub fn allow_small_purges() {
    const MIN_PURGE_KIB: c_long = 64;
    // SAFETY: the process has one thread.
    unsafe {
        libmimalloc_sys::mi_option_set(
            libmimalloc_sys::mi_option_arena_purge_min_size,
            MIN_PURGE_KIB,
        )
    }
}

/// Sets how long mimalloc keeps freed pages, and returns the earlier delay.
pub fn replace_purge_delay(delay_ms: c_long) -> c_long {
    // SAFETY: mimalloc 3 reads and writes the value of an option atomically.
    unsafe {
        let earlier_ms = libmimalloc_sys::mi_option_get(libmimalloc_sys::mi_option_purge_delay);
        libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, delay_ms);
        earlier_ms
    }
}

/// Returns mimalloc's free memory to the kernel at once.
pub fn release_freed_memory() {
    // SAFETY: the call has no preconditions.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

#[expect(clippy::undocumented_unsafe_blocks, reason = "the comment below covers them all")]
// SAFETY: a block's size selects its allocator, which gets the caller's guarantees.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if is_huge(layout.size()) {
                advise_huge_pages(System.alloc(layout))
            } else {
                MiMalloc.alloc(layout)
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_huge(layout.size()) {
            true => unsafe { advise_huge_pages(System.alloc_zeroed(layout)) },
            false => unsafe { MiMalloc.alloc_zeroed(layout) },
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match is_huge(layout.size()) {
            true => unsafe { System.dealloc(block, layout) },
            false => unsafe { MiMalloc.dealloc(block, layout) },
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        match (is_huge(layout.size()), is_huge(new_size)) {
            (false, false) => unsafe { MiMalloc.realloc(block, layout, new_size) },
            (true, true) => unsafe { System.realloc(block, layout, new_size) },
            _ => unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}
