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
use std::sync::{Arc, atomic::AtomicUsize};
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

struct RegionPool {
    cells: Box<[Arc<RegionCell>]>,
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
        let (cell, region) = self.acquire_cell();
        let mut memory = AliasedMemory { region: None, cell, may_move };
        (region.map_or_else(|| Region::new(self.budget_bytes.clone()), Ok))
            .and_then(|region| {
                memory.region = Some(region);
                memory.select_view(minimum_bytes)
            })
            .map_err(|error| format!("cannot map a linear memory: {error}"))?;
        Ok(Box::new(memory))
    }
}

struct AliasedMemory {
    /// `None` only if the creation of the memory failed.
    region: Option<Region>,
    cell: Option<Arc<RegionCell>>,
    may_move: bool,
}

impl AliasedMemory {
    fn select_view(&mut self, size_bytes: usize) -> std::io::Result<()> {
        let region = self.region.as_mut().expect("the memory was created");
        region.select_view(size_bytes, self.may_move).inspect_err(|_| region.retire())
    }

    fn get_view(&self) -> &Mapping {
        self.region.as_ref().expect("the memory was created").get_view()
    }
}

// SAFETY: as for `RegionPool`.
unsafe impl LinearMemory for AliasedMemory {
    fn byte_size(&self) -> usize {
        self.get_view().accessible_bytes()
    }

    /// Wasmtime asserts that growth within this capacity keeps the base address.
    fn byte_capacity(&self) -> usize {
        if self.may_move { self.byte_size() } else { RESERVATION_BYTES as usize }
    }

    fn grow_to(&mut self, size_bytes: usize) -> wasmtime::Result<()> {
        Ok(self.select_view(size_bytes)?)
    }

    fn as_ptr(&self) -> *mut u8 {
        self.get_view().as_ptr()
    }
}

impl Drop for AliasedMemory {
    fn drop(&mut self) {
        if let Some(cell) = &self.cell {
            let region = self.region.take_if(|region| region.reset().unwrap_or(false));
            *cell.0.lock() = CellState::Idle(region);
        }
    }
}
