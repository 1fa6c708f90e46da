//! Pins, and the cached objects that are only in memory.
//!
//! A pinned object is *live*: it may be spilled to the disk, but is never evicted. Writing an object
//! costs more than most steps that produce one, so it is written only when memory runs short, or
//! when it is unpinned and the node has gone quiet. One that nobody wants to keep is never written.

use hashfold_model::{Hash, Map, Object, Set};
use parking_lot::RwLock;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::sync::Notify;

/// The memory that a cache entry uses besides its bytes.
pub const ENTRY_OVERHEAD_BYTES: u64 = 256;

fn get_weight(object: &Object) -> u64 {
    object.get_length() + ENTRY_OVERHEAD_BYTES
}

/// An entry has a pin, an object, or both.
#[derive(Default)]
struct Lifetime {
    pin_count: u32,
    /// The object with its insertion count, until it is written.
    unwritten: Option<(Object, u64)>,
    /// Someone expects the object to stay cached after its last pin.
    is_kept: bool,
    was_pinned: bool,
}

#[derive(Default)]
pub struct LifetimeTable {
    entries: Map<Hash, Lifetime>,
    unwritten_bytes: u64,
    insertion_count: u64,
}

/// An object that is not written yet.
pub struct Unwritten {
    pub object: Object,
    pub is_pinned: bool,
    /// Its last pin is gone, so whoever inserted it has used it.
    pub is_dead: bool,
}

#[derive(Default)]
pub struct Lifetimes {
    pub table: RwLock<LifetimeTable>,
    /// Notified when an unwritten object has no pin.
    pub idle_trigger: Arc<Notify>,
}

impl LifetimeTable {
    pub fn is_pinned(&self, hash: &Hash) -> bool {
        self.entries.get(hash).is_some_and(|entry| entry.pin_count > 0)
    }

    pub fn list_pinned_objects(&self) -> Vec<Hash> {
        self.entries
            .iter()
            .filter(|(_, entry)| entry.pin_count > 0)
            .map(|(hash, _)| *hash)
            .collect()
    }

    pub fn find_object(&self, hash: &Hash) -> Option<Object> {
        self.entries.get(hash)?.unwritten.as_ref().map(|(object, _)| object.clone())
    }

    pub fn unwritten_bytes(&self) -> u64 {
        self.unwritten_bytes
    }

    pub fn insertion_count(&self) -> u64 {
        self.insertion_count
    }

    /// Returns whether the object is pinned.
    pub fn insert_object(&mut self, object: Object, adds_pin: bool) -> bool {
        let entry = self.entries.entry(object.handle().hash).or_default();
        entry.pin_count += u32::from(adds_pin);
        entry.was_pinned |= adds_pin;
        entry.is_kept |= entry.pin_count == 0;
        if entry.unwritten.is_none() {
            self.unwritten_bytes += get_weight(&object);
            self.insertion_count += 1;
            entry.unwritten = Some((object, self.insertion_count));
        }
        entry.pin_count > 0
    }

    pub fn remove_object(&mut self, hash: &Hash) -> Option<Object> {
        let Entry::Occupied(mut entry) = self.entries.entry(*hash) else { return None };
        let (object, _) = entry.get_mut().unwritten.take()?;
        self.unwritten_bytes -= get_weight(&object);
        if entry.get().pin_count == 0 {
            entry.remove();
        }
        Some(object)
    }

    /// Unwritten objects of about `size_bytes` in all: unpinned ones, and with `includes_pinned` then
    /// pinned ones. The oldest come first, since in depth-first order they are needed last.
    pub fn list_unwritten(
        &self,
        size_bytes: u64,
        includes_pinned: bool,
        excluded_hashes: &Set<Hash>,
    ) -> Vec<Unwritten> {
        let entries = self.entries.iter().filter(|(hash, _)| !excluded_hashes.contains(hash));
        let entries =
            entries.map(|(_, entry)| entry).filter(|entry| includes_pinned || entry.pin_count == 0);
        let mut candidates: Vec<_> =
            entries.filter_map(|entry| Some((entry, entry.unwritten.as_ref()?))).collect();
        candidates.sort_unstable_by_key(|(entry, (_, serial))| (entry.pin_count > 0, *serial));
        let mut total_bytes = 0;
        let is_needed = |(_, (object, _)): &(_, &(Object, u64))| {
            let is_needed = total_bytes < size_bytes;
            total_bytes += get_weight(object);
            is_needed
        };
        let describe = |(entry, (object, _)): (&Lifetime, &(Object, u64))| Unwritten {
            object: object.clone(),
            is_pinned: entry.pin_count > 0,
            is_dead: entry.pin_count == 0 && entry.was_pinned,
        };
        candidates.into_iter().take_while(is_needed).map(describe).collect()
    }
}

/// Keeps a cached object from being evicted.
pub struct PinGuard {
    lifetimes: Arc<Lifetimes>,
    hash: Hash,
    allows_discarding: AtomicBool,
}

impl PinGuard {
    pub(super) fn new(lifetimes: &Arc<Lifetimes>, hash: Hash) -> Self {
        let mut table = lifetimes.table.write();
        let entry = table.entries.entry(hash).or_default();
        (entry.pin_count, entry.was_pinned) = (entry.pin_count + 1, true);
        Self::from_counted_pin(lifetimes, hash)
    }

    pub(super) fn from_counted_pin(lifetimes: &Arc<Lifetimes>, hash: Hash) -> Self {
        Self { lifetimes: lifetimes.clone(), hash, allows_discarding: false.into() }
    }

    /// If every pin of an unwritten object allows it, the last one frees the object.
    pub fn allow_discarding(&self) {
        self.allows_discarding.store(true, Relaxed);
    }
}

impl Drop for PinGuard {
    fn drop(&mut self) {
        let mut table = self.lifetimes.table.write();
        let Entry::Occupied(mut entry) = table.entries.entry(self.hash) else { return };
        let lifetime = entry.get_mut();
        lifetime.pin_count -= 1;
        lifetime.is_kept |= !*self.allows_discarding.get_mut();
        match lifetime {
            Lifetime { pin_count: 1.., .. } => {}
            Lifetime { unwritten: None, .. } => drop(entry.remove()),
            Lifetime { is_kept: true, .. } => self.lifetimes.idle_trigger.notify_one(),
            Lifetime { is_kept: false, .. } => {
                tracing::trace!(target: "mechanism", "discard");
                let object = table.remove_object(&self.hash);
                drop(table);
                drop(object);
            }
        }
    }
}
