//! The part of a node's heap that is never returned to the kernel.
//!
//! The first touch of a page costs more than most steps that fill it, above all in a virtual machine.
//! A node whose cache is full reuses its pages. A new node would pay for each during its first job, so
//! it touches them beforehand, as it receives data (journal/resident-heap.md).

use hashfold_store::{ObjectStore, StoreUsage};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{io, thread};

/// mimalloc needs this alignment of an arena.
const ARENA_ALIGNMENT_BYTES: usize = 256 << 20;
/// One system call populates this much.
const BLOCK_BYTES: usize = 2 << 20;
/// The memory that the steps of one stored object need, besides their results.
const BYTES_PER_OBJECT: u64 = 4 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

static HEAP_ADDRESSES: OnceLock<Range<usize>> = OnceLock::new();
static POPULATING_THREAD: OnceLock<thread::Thread> = OnceLock::new();
/// What an announced graph is expected to need.
static GRAPH_BYTES: AtomicU64 = AtomicU64::new(0);

/// Gives mimalloc an arena that it never purges. It prefers its oldest arena, and fills it from the start.
pub fn reserve_heap(size_bytes: u64) -> io::Result<()> {
    let length = size_bytes as usize / BLOCK_BYTES * BLOCK_BYTES;
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    let (hint, mapped_length) = (std::ptr::null_mut(), length + ARENA_ALIGNMENT_BYTES);
    // SAFETY: the kernel chooses an unused range.
    let start = unsafe { libc::mmap(hint, mapped_length, protection, flags, -1, 0) };
    if start == libc::MAP_FAILED {
        return Err(io::Error::last_os_error());
    }
    let start = start.map_addr(|address| address.next_multiple_of(ARENA_ALIGNMENT_BYTES));
    let (is_committed, is_pinned, is_zero, numa_node) = (true, true, true, -1);
    // SAFETY: the range is mapped for good, is zero, and has no other user.
    let is_managed = unsafe {
        libc::madvise(start, length, libc::MADV_HUGEPAGE);
        libmimalloc_sys::mi_manage_os_memory(
            start,
            length,
            is_committed,
            is_pinned,
            is_zero,
            numa_node,
        )
    };
    if !is_managed {
        return Err(io::Error::other(format!("mimalloc refuses an arena of {length} bytes")));
    }
    // Otherwise a result that grows beyond 32 MiB would move to new pages.
    // SAFETY: the call is not thread-safe, and the node has not started a thread yet.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_remap_threshold, 0) };
    HEAP_ADDRESSES.get_or_init(|| start.expose_provenance()..start.addr() + length);
    Ok(())
}

/// Starts a thread that ends once it has populated the whole heap. Does nothing without a resident heap.
pub fn start_populating(store: ObjectStore) -> io::Result<()> {
    let Some(heap) = HEAP_ADDRESSES.get() else { return Ok(()) };
    debug_assert!(
        heap.contains(&std::hint::black_box(Vec::<u8>::with_capacity(BLOCK_BYTES)).as_ptr().addr()),
        "mimalloc prefers another arena to the resident heap"
    );
    let populate = move || {
        if let Err(error) = populate_on_demand(&store, heap.clone()) {
            tracing::debug!(%error, "cannot populate the resident heap");
        }
    };
    let handle = thread::Builder::new().name("heap".into()).spawn(populate)?;
    POPULATING_THREAD.get_or_init(|| handle.thread().clone());
    Ok(())
}

/// Populates `size_bytes` more of the heap than the stored objects need.
pub fn prepare_heap(size_bytes: u64) {
    GRAPH_BYTES.store(size_bytes, Ordering::Relaxed);
    POPULATING_THREAD.get().inspect(|thread| thread.unpark());
}

/// The heap that a job over the stored objects is expected to touch.
fn estimate_heap_bytes(usage: &StoreUsage) -> u64 {
    usage.durable_bytes / 2 + usage.durable_count * BYTES_PER_OBJECT
}

/// It has the normal priority, since it holds the address-space lock, for which other threads may wait.
fn populate_on_demand(store: &ObjectStore, addresses: Range<usize>) -> io::Result<()> {
    let mut object_bytes = 0;
    for address in addresses.clone().step_by(BLOCK_BYTES) {
        let size_bytes = (address + BLOCK_BYTES - addresses.start) as u64;
        while size_bytes > GRAPH_BYTES.load(Ordering::Relaxed).saturating_add(object_bytes) {
            thread::park_timeout(POLL_INTERVAL);
            object_bytes = estimate_heap_bytes(&store.get_usage());
        }
        let block = std::ptr::with_exposed_provenance_mut(address);
        // SAFETY: the block lies in the mapping, and the advice changes no byte.
        if unsafe { libc::madvise(block, BLOCK_BYTES, libc::MADV_POPULATE_WRITE) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}
