//! Inserts cached objects, and writes them to the disk when that is due.

use super::chunks::is_large_blob;
use super::lifetimes::Unwritten;
use super::write::WriteMode;
use super::{MemoryValue, ObjectStore, PinGuard, Retention, Shared};
use crate::{Result, disk::ReserveAccess};
use hashfold_model::{Hash, Object, Set};
use parking_lot::MutexGuard;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::Instant;

const FAILURE_RETENTION: Duration = Duration::from_secs(2);
/// Bounds the buffer of one write, and the time for which an inserting thread waits.
const MAX_BATCH_BYTES: u64 = 32 << 20;
/// An object of up to this size may exceed a full memory cache by a sixteenth. The step that
/// frees large values often has a small result.
const SMALL_OBJECT_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub struct SpillState {
    /// The insertion count at the last check for quiet.
    insertion_count: u64,
    /// Since the node was last quiet.
    written_bytes: u64,
    /// The objects that threads are writing.
    claimed_hashes: Set<Hash>,
}

impl ObjectStore {
    /// Blocks only if the memory for unwritten objects is full. If the disk is full too, an object
    /// that is not pinned is kept only in the memory cache.
    pub fn insert_cached(&self, object: Object) {
        self.shared.insert_object(object, false);
    }

    /// Like pinning the object and then inserting it.
    pub fn insert_pinned(&self, object: Object) -> PinGuard {
        let hash = object.handle().hash;
        self.shared.insert_object(object, true);
        PinGuard::from_counted_pin(&self.shared.lifetimes, hash)
    }

    /// Like [`Self::insert_pinned`], but returns `None` if the disk refuses the pinned objects, and
    /// they exceed the memory cache with this one.
    pub fn try_insert_pinned(&self, object: Object) -> Option<PinGuard> {
        let size_bytes = object.get_length();
        let pin = self.insert_pinned(object);
        let cache_bytes = self.shared.options.memory_cache_bytes;
        let margin_bytes = if size_bytes <= SMALL_OBJECT_BYTES { cache_bytes / 16 } else { 0 };
        if !self.shared.has_unwritable_bytes(cache_bytes + margin_bytes) {
            return Some(pin);
        }
        pin.allow_discarding();
        None
    }

    /// Whether the cache keeps failing until the disk has space or some pins end.
    pub fn has_unwritable_pins(&self) -> bool {
        self.shared.has_unwritable_bytes(self.shared.get_spill_thresholds().0)
    }

    /// Whether the disk has just refused cached objects, so that new ones may be dropped too.
    pub fn is_cache_failing(&self) -> bool {
        self.shared.is_cache_failing()
    }
}

impl Shared {
    fn is_cache_failing(&self) -> bool {
        self.spill_failed_at.lock().is_some_and(|time| time.elapsed() < FAILURE_RETENTION)
    }

    fn has_unwritable_bytes(&self, limit_bytes: u64) -> bool {
        self.is_cache_failing() && self.lifetimes.table.read().unwritten_bytes() > limit_bytes
    }

    /// Above the first size of unwritten objects, a background task writes some. Above the second,
    /// an inserting thread does.
    fn get_spill_thresholds(&self) -> (u64, u64) {
        let eighth = (self.options.memory_cache_bytes - self.reserved_bytes.load(Relaxed)) / 8;
        (5 * eighth, 7 * eighth)
    }

    pub(super) fn request_spill_if_due(&self, unwritten_bytes: u64) {
        if unwritten_bytes > self.get_spill_thresholds().0 {
            self.spill_trigger.notify_one();
        }
    }

    fn insert_object(&self, object: Object, adds_pin: bool) {
        tracing::trace!(target: "mechanism", hash = %object.handle().hash, "insertion");
        let mut table = self.lifetimes.table.write();
        let is_pinned = table.insert_object(object, adds_pin);
        let unwritten_bytes = table.unwritten_bytes();
        drop(table);
        if !is_pinned {
            self.lifetimes.idle_trigger.notify_one();
        }
        self.resize_memory_cache(unwritten_bytes);
        self.request_spill_if_due(unwritten_bytes);
        let blocking_bytes = self.get_spill_thresholds().1;
        if unwritten_bytes <= blocking_bytes {
            return;
        }
        if self.is_cache_failing() {
            // Only the background task retries.
            let _spilling = self.spill_lock.write();
            let objects =
                self.lifetimes.table.read().list_unwritten(u64::MAX, false, &Set::default());
            self.forget_unpinned_objects(objects, true);
        } else if let Err(error) = self.spill_objects(blocking_bytes) {
            tracing::debug!(%error, "cached objects were not written to disk");
        }
    }

    pub(super) fn spill_in_background(&self) -> Result<()> {
        self.spill_objects(self.get_spill_thresholds().0)
    }

    /// Writes batches until at most `limit_bytes` are unwritten. Concurrent callers write different
    /// batches.
    fn spill_objects(&self, limit_bytes: u64) -> Result<()> {
        let batch_bytes = (self.options.memory_cache_bytes / 4).clamp(1, MAX_BATCH_BYTES);
        loop {
            let spilling = self.spill_lock.read();
            let mut state = self.spill_state.lock();
            let table = self.lifetimes.table.read();
            if table.unwritten_bytes() <= limit_bytes || self.shutdown.is_requested() {
                return Ok(());
            }
            let mut objects = table.list_unwritten(batch_bytes, true, &state.claimed_hashes);
            drop(table);
            if objects.is_empty() {
                // Waits for the threads that have claimed the rest.
                drop((state, spilling));
                drop(self.spill_lock.write());
                continue;
            }
            // Once this burst has filled the disk cache, a dead value would only evict another.
            if state.written_bytes > self.options.disk_cache_bytes {
                let dead = objects.extract_if(.., |unwritten| unwritten.is_dead).collect();
                self.forget_unpinned_objects(dead, false);
            }
            if objects.iter().any(|unwritten| unwritten.is_pinned) {
                tracing::trace!(target: "mechanism", "spill");
            }
            state.written_bytes += objects.iter().map(|u| u.object.get_length()).sum::<u64>();
            self.write_objects(state, objects, false)?;
        }
    }

    /// Writes the unpinned objects, unless another was inserted since the last call.
    pub(super) fn write_if_quiet(&self) -> Result<()> {
        loop {
            let _spilling = self.spill_lock.read();
            let mut state = self.spill_state.lock();
            let table = self.lifetimes.table.read();
            let insertion_count = table.insertion_count();
            if std::mem::replace(&mut state.insertion_count, insertion_count) != insertion_count {
                self.lifetimes.idle_trigger.notify_one();
                return Ok(());
            }
            state.written_bytes = 0;
            let objects = table.list_unwritten(MAX_BATCH_BYTES, false, &state.claimed_hashes);
            drop(table);
            if objects.is_empty() || self.shutdown.is_requested() {
                return Ok(());
            }
            self.write_objects(state, objects, true)?;
        }
    }

    /// Claims `objects`, and writes them without the lock of `state`. With `stays_in_memory`, they move
    /// to the memory cache.
    fn write_objects(
        &self,
        mut state: MutexGuard<'_, SpillState>,
        objects: Vec<Unwritten>,
        stays_in_memory: bool,
    ) -> Result<()> {
        let hashes = Vec::from_iter(objects.iter().map(|listed| listed.object.handle().hash));
        state.claimed_hashes.extend(&hashes);
        drop(state);
        let mode = if stays_in_memory { WriteMode::Direct } else { WriteMode::Buffered };
        let result = self.write_cached_objects(objects.iter().map(|listed| &listed.object), mode);
        if result.is_ok() {
            self.forget_objects(objects, stays_in_memory);
        } else {
            *self.spill_failed_at.lock() = Some(Instant::now());
            self.forget_unpinned_objects(objects, true);
        }
        let mut state = self.spill_state.lock();
        hashes.iter().for_each(|hash| _ = state.claimed_hashes.remove(hash));
        drop(state);
        self.request_maintenance();
        result.and_then(|()| self.evict_if_due())
    }

    /// For objects that are not on the disk. One may have been pinned since it was listed.
    fn forget_unpinned_objects(&self, objects: Vec<Unwritten>, stays_in_memory: bool) {
        for Unwritten { object, .. } in objects.into_iter().filter(|listed| !listed.is_pinned) {
            let hash = object.handle().hash;
            if stays_in_memory {
                self.keep_in_memory((hash, None), MemoryValue::Object(object.clone()));
            }
            let mut table = self.lifetimes.table.write();
            if !table.is_pinned(&hash) {
                table.remove_object(&hash);
            }
        }
    }

    fn forget_objects(&self, objects: Vec<Unwritten>, stays_in_memory: bool) {
        for group in objects.chunks(64) {
            let mut table = self.lifetimes.table.write();
            group.iter().for_each(|listed| _ = table.remove_object(&listed.object.handle().hash));
            let unwritten_bytes = table.unwritten_bytes();
            drop(table);
            self.resize_memory_cache(unwritten_bytes);
            for Unwritten { object, .. } in group.iter().filter(|_| stays_in_memory) {
                self.keep_in_memory(
                    (object.handle().hash, None),
                    MemoryValue::Object(object.clone()),
                );
            }
        }
    }

    fn write_cached_objects<'a>(
        &self,
        objects: impl Iterator<Item = &'a Object>,
        mode: WriteMode,
    ) -> Result<()> {
        let mut small_objects = Vec::new();
        for object in objects {
            let hash = &object.handle().hash;
            if is_large_blob(&object.handle()) {
                if self.blobs.find_version(hash).is_none() {
                    self.write_large_blob(object, Retention::Cached, ReserveAccess::None, mode)?;
                }
            } else if self.cache_segments.find_extent(hash)?.is_none()
                && self.durable_segments.find_extent(hash)?.is_none()
            {
                small_objects.push((object.clone(), Retention::Cached));
            }
        }
        self.append_new_objects(&self.cache_segments, small_objects, ReserveAccess::None)
    }
}
