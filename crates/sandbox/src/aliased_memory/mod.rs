//! Linear memories that grow and are reused without a change to the page tables.
//!
//! An access beyond a memory's size must fault. So Wasmtime's pool calls `mprotect` at every
//! `memory.grow`, and again when it reuses the memory. That takes the process's address-space lock
//! and interrupts every core that runs one of its threads, which costs more than a small procedure.
//!
//! Here a memory's pages belong to a memory file, which is mapped once for each size that has
//! occurred. Growing switches to the view of the new size: the base address changes, the bytes stay,
//! and the bound is exact. `journal/sandbox.md` has the measurements.

mod mapping;
mod region;

use mapping::{GUARD_BYTES, Mapping};
use parking_lot::Mutex;
use region::Region;
use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak, atomic::AtomicUsize};
use wasmtime::{Config, LinearMemory, MemoryCreator, MemoryType};

const PAGE_BYTES: u64 = 1 << 16;
/// Compiled code reloads the base address after calls only if the memory can outgrow its
/// reservation. With the guard this still covers 4 GiB, so bounds checks stay elided.
const RESERVATION_BYTES: u64 = (1 << 32) - PAGE_BYTES;
/// The regions that are kept for reuse.
const CELL_COUNT: usize = 64;

thread_local! {
    /// A thread reuses its own region, which is in its core's cache.
    static LAST_CELL_INDEX: Cell<usize> = const { Cell::new(0) };
    /// Wasmtime does not return the `LinearMemory` of an instance.
    static LAST_MEMORY: Cell<Weak<MemoryParts>> = const { Cell::new(Weak::new()) };
}

pub fn configure_memories(config: &mut Config, resident_bytes: usize) {
    let cells =
        (0..CELL_COUNT).map(|_| Arc::new(RegionCell(Mutex::new(CellState::Idle(None))))).collect();
    config
        .with_host_memory(Arc::new(RegionPool {
            cells,
            budget_bytes: Arc::new(resident_bytes.into()),
        }))
        .memory_reservation(RESERVATION_BYTES)
        .memory_guard_size(GUARD_BYTES as u64)
        .memory_may_move(true)
        // Wasmtime maps data segments only into its own memories. It copies them into these.
        .memory_init_cow(false);
}

enum CellState {
    /// The region is created at the cell's first use.
    Idle(Option<Region>),
    InUse,
}

#[repr(align(128))]
struct RegionCell(Mutex<CellState>);

#[derive(Clone)]
struct RegionPool {
    cells: Arc<[Arc<RegionCell>]>,
    budget_bytes: Arc<AtomicUsize>,
}

impl RegionPool {
    /// Returns no cell if all are in use.
    fn acquire_cell(&self) -> (Option<Arc<RegionCell>>, Option<Region>) {
        for index in std::iter::once(LAST_CELL_INDEX.get()).chain(0..CELL_COUNT) {
            let cell = &self.cells[index];
            if let CellState::Idle(region) =
                std::mem::replace(&mut *cell.0.lock(), CellState::InUse)
            {
                LAST_CELL_INDEX.set(index);
                return (Some(cell.clone()), region);
            }
        }
        (None, None)
    }
}

// SAFETY: a memory starts zeroed, belongs to one instance, and is followed by inaccessible pages up
// to 4 GiB plus the guard. It moves only if compiled code expects that.
unsafe impl MemoryCreator for RegionPool {
    fn new_memory(
        &self,
        memory_type: MemoryType,
        minimum_bytes: usize,
        _maximum_bytes: Option<usize>,
        reserved_bytes: Option<usize>,
        guard_bytes: usize,
    ) -> Result<Box<dyn LinearMemory>, String> {
        assert_eq!((reserved_bytes, guard_bytes), (Some(RESERVATION_BYTES as usize), GUARD_BYTES));
        // A memory that cannot grow is never moved, so any view suits it.
        let may_move = memory_type.maximum().is_none_or(|page_count| {
            page_count * PAGE_BYTES > RESERVATION_BYTES || page_count == memory_type.minimum()
        });
        let state = MemoryState { region: None, cell: None, may_move };
        let memory = AliasedMemory(Arc::new((self.clone(), Mutex::new(state))));
        memory
            .attach_region(minimum_bytes)
            .map_err(|e| format!("cannot map a linear memory: {e}"))?;
        LAST_MEMORY.set(Arc::downgrade(&memory.0));
        Ok(Box::new(memory))
    }
}

struct MemoryState {
    /// `None` while no execution uses the memory.
    region: Option<Region>,
    cell: Option<Arc<RegionCell>>,
    may_move: bool,
}

type MemoryParts = (RegionPool, Mutex<MemoryState>);

/// Wasmtime owns one handle of a memory, and a reusable instance another.
pub struct AliasedMemory(Arc<MemoryParts>);

impl MemoryState {
    fn select_view(&mut self, size_bytes: usize) -> io::Result<()> {
        let region = self.region.as_mut().expect("the memory has a region");
        region.select_view(size_bytes, self.may_move).inspect_err(|_| region.retire())
    }

    fn release_region(&mut self) {
        let mut region = self.region.take();
        if let Some(cell) = self.cell.take() {
            let region = region.take_if(|region| region.reset().unwrap_or(false));
            *cell.0.lock() = CellState::Idle(region);
        }
    }
}

impl Drop for MemoryState {
    fn drop(&mut self) {
        self.release_region();
    }
}

impl AliasedMemory {
    /// The memory that this thread created last, if it starts at `base`.
    pub fn find_last_created(base: *mut u8) -> Option<Self> {
        LAST_MEMORY.take().upgrade().map(Self).filter(|memory| memory.as_ptr() == base)
    }

    /// Gives a memory without a region `size_bytes` of zeros.
    pub fn attach_region(&self, size_bytes: usize) -> io::Result<()> {
        let (pool, state) = (&self.0.0, &mut *self.0.1.lock());
        assert!(state.region.is_none(), "the memory has a region");
        (state.cell, state.region) = pool.acquire_cell();
        if state.region.is_none() {
            state.region = Some(Region::new(pool.budget_bytes.clone())?);
        }
        state.select_view(size_bytes)
    }

    /// Zeroes the pages and returns them to the pool.
    ///
    /// # Safety
    ///
    /// Wasmtime keeps the old base address and size, and must not use them.
    pub unsafe fn release_region(&self) {
        self.0.1.lock().release_region();
    }

    /// Ranges outside which the memory is zero. `None` if they are not known.
    pub fn list_written_ranges(&self) -> Option<Vec<Range<usize>>> {
        self.0.1.lock().region.as_mut()?.list_written_ranges()
    }

    fn read_view<T>(&self, read: impl FnOnce(&Mapping) -> T) -> T {
        read(self.0.1.lock().region.as_ref().expect("the memory has a region").get_view())
    }
}

// SAFETY: as for `RegionPool`.
unsafe impl LinearMemory for AliasedMemory {
    fn byte_size(&self) -> usize {
        self.read_view(Mapping::accessible_bytes)
    }

    /// Wasmtime asserts that growth within this capacity keeps the base address.
    fn byte_capacity(&self) -> usize {
        let may_move = self.0.1.lock().may_move;
        if may_move { self.byte_size() } else { RESERVATION_BYTES as usize }
    }

    fn grow_to(&mut self, size_bytes: usize) -> wasmtime::Result<()> {
        Ok(self.0.1.lock().select_view(size_bytes)?)
    }

    fn as_ptr(&self) -> *mut u8 {
        self.read_view(Mapping::as_ptr)
    }
}
