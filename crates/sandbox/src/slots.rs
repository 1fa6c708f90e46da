//! The registry of running executions, through which they are cancelled.
//!
//! Instrumented code compares its fuel counter with a word in a shared control memory. Each slot
//! owns one such memory for each runtime, and a cancellation lowers the word. A thread returns to
//! the slot that it used last, so threads do not contend.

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
}

#[derive(Default)]
#[repr(align(128))]
struct Slot {
    occupant: Mutex<Option<Occupant>>,
    control_memories: [OnceLock<SharedMemory>; RUNTIME_COUNT],
}

fn set_limit_word(memory: &SharedMemory, value: i64) {
    // SAFETY: the memory is page-aligned, 64 KiB long, and accessed only atomically.
    unsafe { AtomicI64::from_ptr(memory.data().as_ptr().cast_mut().cast()) }.store(value, Relaxed);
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
                *occupant = Some(Occupant { cancellation_group, is_cancelled: false });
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
                for memory in slot.control_memories.iter().filter_map(OnceLock::get) {
                    set_limit_word(memory, CANCELLED_LIMIT);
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
    /// Returns the slot's control memory for `runtime`, set to stop the procedure at `fuel_limit`.
    pub fn prepare_control_memory(
        &self,
        runtime: &Runtime,
        fuel_limit: u64,
    ) -> wasmtime::Result<&SharedMemory> {
        let cell = &self.slot.control_memories[runtime.kind.get_index()];
        let memory = match cell.get() {
            Some(memory) => memory,
            None => {
                let memory = SharedMemory::new(&runtime.engine, MemoryType::shared(1, 1))?;
                cell.get_or_init(|| memory)
            }
        };
        // The lock orders this store before that of a concurrent cancellation.
        let occupant = self.slot.occupant.lock();
        if occupant.as_ref().is_some_and(|occupant| occupant.is_cancelled) {
            return Err(wasmtime::Error::new(Abort::Cancelled));
        }
        set_limit_word(memory, fuel_limit.min(i64::MAX as u64 / 2) as i64);
        Ok(memory)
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
