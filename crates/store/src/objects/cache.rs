//! Bounded in-memory caches.

use super::lifetimes::ENTRY_OVERHEAD_BYTES;
use hashfold_model::Map;
use parking_lot::RwLock;
use std::collections::VecDeque;
use std::hash::Hash;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

struct Slot<V> {
    /// `None` after a removal, until the key leaves the queue.
    value: Option<V>,
    weight: u64,
    /// Read since it last entered the queue.
    is_referenced: AtomicBool,
    is_requeued: bool,
}

struct State<K, V> {
    slots: Map<K, Slot<V>>,
    /// Each key of `slots` once, in eviction order.
    queue: VecDeque<K>,
    weight: u64,
}

/// Evicts in insertion order, but requeues an entry that was read, so a hit takes a shared lock.
pub struct Cache<K, V> {
    capacity: AtomicU64,
    /// A copy of the state's weight.
    weight: AtomicU64,
    state: RwLock<State<K, V>>,
}

impl<K: Copy + Eq + Hash, V: Clone> Cache<K, V> {
    pub fn new(capacity: u64) -> Self {
        let state = State { slots: Map::default(), queue: VecDeque::new(), weight: 0 };
        Self { capacity: capacity.into(), weight: 0.into(), state: RwLock::new(state) }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        let state = self.state.read();
        let slot = state.slots.get(key)?;
        slot.is_referenced.store(true, Relaxed);
        slot.value.clone()
    }

    /// Does not count as a read.
    pub fn contains(&self, key: &K) -> bool {
        self.state.read().slots.get(key).is_some_and(|slot| slot.value.is_some())
    }

    pub fn insert(&self, key: K, value: V, weight: u64) {
        if weight > self.capacity.load(Relaxed) {
            return;
        }
        let state = &mut *self.state.write();
        let slot =
            Slot { value: Some(value), weight, is_referenced: false.into(), is_requeued: false };
        match state.slots.insert(key, slot) {
            Some(old_slot) => state.weight -= old_slot.weight,
            None => state.queue.push_back(key),
        }
        state.weight += weight;
        self.evict_excess(state);
    }

    pub fn set_capacity(&self, capacity: u64) {
        self.capacity.store(capacity, Relaxed);
        if self.get_weight() > capacity {
            self.evict_excess(&mut self.state.write());
        }
    }

    fn evict_excess(&self, state: &mut State<K, V>) {
        while state.weight > self.capacity.load(Relaxed)
            && let Some(oldest) = state.queue.pop_front()
        {
            let slot = state.slots.get_mut(&oldest).expect("a queued key has a slot");
            if slot.is_referenced.swap(false, Relaxed) && slot.value.is_some() {
                slot.is_requeued = true;
                state.queue.push_back(oldest);
            } else {
                state.weight -= slot.weight;
                state.slots.remove(&oldest);
            }
        }
        self.weight.store(state.weight, Relaxed);
    }

    /// Whether `key` is present and was read after its insertion.
    pub fn has_hits(&self, key: &K) -> bool {
        let has_hits = |slot: &Slot<V>| slot.is_requeued || slot.is_referenced.load(Relaxed);
        self.state.read().slots.get(key).is_some_and(|slot| slot.value.is_some() && has_hits(slot))
    }

    pub fn remove(&self, key: &K) {
        let state = &mut *self.state.write();
        if let Some(slot) = state.slots.get_mut(key) {
            // The remaining weight bounds the keys that wait in the queue.
            let freed_weight = slot.weight.saturating_sub(ENTRY_OVERHEAD_BYTES);
            (slot.value, slot.weight) = (None, slot.weight - freed_weight);
            state.weight -= freed_weight;
            self.weight.store(state.weight, Relaxed);
        }
    }

    /// It may include removed keys.
    pub fn list_keys(&self) -> Vec<K> {
        self.state.read().queue.iter().copied().collect()
    }

    pub fn get_weight(&self) -> u64 {
        self.weight.load(Relaxed)
    }
}

const RECENT_READ_COUNT: usize = 4096;

/// Remembers recent disk reads, so that data read only once or twice does not enter the memory
/// cache: touching new memory costs several times as much as reading from the page cache again.
pub struct RecentReads(Vec<AtomicU64>);

impl RecentReads {
    pub fn new() -> Self {
        Self((0..RECENT_READ_COUNT).map(|_| AtomicU64::new(0)).collect())
    }

    /// Returns whether the uniformly distributed `tag` was recorded twice before, recently.
    pub fn record_read(&self, tag: u64) -> bool {
        // The lowest bit of a slot marks the second read. A lost update only delays admission.
        let slot = &self.0[tag as usize % RECENT_READ_COUNT];
        let (first_read, second_read) = (tag & !1, tag | 1);
        let previous = slot.load(Relaxed);
        slot.store(if previous & !1 == first_read { second_read } else { first_read }, Relaxed);
        previous == second_read
    }
}
