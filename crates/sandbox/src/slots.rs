//! The registry of running executions, through which they are cancelled.
//!
//! Instrumented code compares its fuel counter with a word in a control memory, and a cancellation
//! lowers the word. Each slot owns one such memory for each runtime whose modules import it. A thread
//! returns to the slot that it used last, so threads do not contend.

use crate::runtime::{RUNTIME_COUNT, Runtime};
use hashfold_instrument::CANCELLED_LIMIT;
use hashfold_model::Abort;
use parking_lot::Mutex;
use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use wasmtime::{MemoryType, SharedMemory};

thread_local! {
    static LAST_SLOT_INDEX: Cell<usize> = const { Cell::new(0) };
}

struct Occupant {
    cancellation_group: u64,
    is_cancelled: bool,
    /// Set while a `LimitGuard` exists.
    limit_word: Option<&'static AtomicI64>,
}

#[derive(Default)]
#[repr(align(128))]
struct Slot {
    occupant: Mutex<Option<Occupant>>,
    control_memories: [OnceLock<SharedMemory>; RUNTIME_COUNT],
}

pub struct Slots(Box<[Slot]>);

impl Slots {
    pub fn new(count: u32) -> Self {
        Self((0..count).map(|_| Slot::default()).collect())
    }

    pub fn acquire_slot(&self, cancellation_group: u64) -> Result<SlotGuard<'_>, Abort> {
        for index in std::iter::once(LAST_SLOT_INDEX.get()).chain(0..self.0.len()) {
            let Some(slot) = self.0.get(index) else { continue };
            let mut occupant = slot.occupant.lock();
            if occupant.is_none() {
                *occupant =
                    Some(Occupant { cancellation_group, is_cancelled: false, limit_word: None });
                LAST_SLOT_INDEX.set(index);
                return Ok(SlotGuard { slot, index });
            }
        }
        Err(Abort::Transient(format!(
            "all instances are in use: instance_count = {}",
            self.0.len()
        )))
    }

    pub fn cancel_group(&self, cancellation_group: u64) {
        for slot in &self.0 {
            if let Some(occupant) = &mut *slot.occupant.lock()
                && occupant.cancellation_group == cancellation_group
            {
                occupant.is_cancelled = true;
                if let Some(limit_word) = occupant.limit_word {
                    limit_word.store(CANCELLED_LIMIT, Relaxed);
                }
            }
        }
    }
}

pub struct SlotGuard<'a> {
    slot: &'a Slot,
    pub index: usize,
}

impl SlotGuard<'_> {
    /// The memory that the modules of `runtime` import in this slot.
    pub fn get_control_memory(&self, runtime: &Runtime) -> wasmtime::Result<&SharedMemory> {
        let cell = &self.slot.control_memories[runtime.kind.get_index()];
        if let Some(memory) = cell.get() {
            return Ok(memory);
        }
        let memory = SharedMemory::new(&runtime.engine, MemoryType::shared(1, 1))?;
        Ok(cell.get_or_init(|| memory))
    }

    /// Stops the procedure at `fuel_limit`, or at a cancellation while the returned guard exists.
    ///
    /// # Safety
    ///
    /// `control_memory` is the base of a control memory that outlives the guard.
    pub unsafe fn set_fuel_limit(
        &self,
        control_memory: *mut u8,
        fuel_limit: u64,
    ) -> wasmtime::Result<LimitGuard<'_>> {
        // The lock orders this store before that of a concurrent cancellation.
        let mut occupant = self.slot.occupant.lock();
        let occupant = occupant.as_mut().expect("the slot is acquired");
        if occupant.is_cancelled {
            return Err(wasmtime::Error::new(Abort::Cancelled));
        }
        // SAFETY: the memory is page-aligned, never moves, and is accessed only atomically. The guard
        // removes the reference.
        let limit_word = unsafe { AtomicI64::from_ptr(control_memory.cast()) };
        limit_word.store(fuel_limit.min(i64::MAX as u64 / 2) as i64, Relaxed);
        occupant.limit_word = Some(limit_word);
        Ok(LimitGuard(self.slot))
    }

    pub fn is_cancelled(&self) -> bool {
        self.slot.occupant.lock().as_ref().is_some_and(|occupant| occupant.is_cancelled)
    }
}

impl Drop for SlotGuard<'_> {
    fn drop(&mut self) {
        *self.slot.occupant.lock() = None;
    }
}

pub struct LimitGuard<'a>(&'a Slot);

impl Drop for LimitGuard<'_> {
    fn drop(&mut self) {
        self.0.occupant.lock().as_mut().expect("the slot is acquired").limit_word = None;
    }
}
