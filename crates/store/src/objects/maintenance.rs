//! Background work: spilling, cache eviction, compaction, erasure and index syncs.

use super::record::Extent;
use super::segments::{Change, SegmentSet};
use super::{Retention, Shared};
use crate::{Error, Result};
use hashfold_model::{Handle, Hash};
use std::sync::Arc;
use std::time::Duration;

/// The node is quiet when it has cached no object for between one and two of these.
const QUIET_DELAY: Duration = Duration::from_millis(250);
/// Nothing waits for maintenance, so it collects changes for a while.
const MAINTENANCE_DELAY: Duration = Duration::from_secs(1);
/// Bounds the memory of a compaction, and the time for which it delays a commit.
const MOVE_BATCH_BYTES: u64 = 2 << 20;
/// A smaller active segment is not worth replacing.
const MIN_ACTIVE_COMPACTION_BYTES: u64 = 2 << 20;

enum EvictionUnit {
    Segment { number: u64, length: u64 },
    Blob(Handle),
    PartialCopy(Hash),
}

impl Shared {
    pub(super) fn spawn_workers(self: &Arc<Self>) {
        let (shared, trigger) = (self.clone(), self.spill_trigger.clone());
        let spill = move || shared.spill_in_background();
        self.shutdown.spawn_worker(&self.tasks, trigger, Duration::ZERO, spill);
        let (shared, trigger) = (self.clone(), self.lifetimes.idle_trigger.clone());
        self.shutdown
            .spawn_worker(&self.tasks, trigger, QUIET_DELAY, move || shared.write_if_quiet());
        let (shared, trigger) = (self.clone(), self.maintenance_trigger.clone());
        let maintain = move || shared.run_maintenance();
        self.shutdown.spawn_worker(&self.tasks, trigger, MAINTENANCE_DELAY, maintain);
        self.spawn_space_monitor();
        self.request_maintenance();
    }

    pub(super) fn request_maintenance(&self) {
        self.maintenance_trigger.notify_one();
    }

    fn run_maintenance(&self) -> Result<()> {
        // Each part can free the space that another needs, so an error skips none of them.
        let results = [
            self.evict_to(self.options.disk_cache_bytes),
            self.evict_bytes(self.compute_shortage_bytes()),
            self.compact_durable_segments(),
            self.durable_segments.erase_dead_records(|| self.shutdown.is_requested()),
            self.durable_segments.index.sync_blocking(),
            self.cache_segments.index.sync_blocking(),
        ];
        results.into_iter().collect()
    }

    /// Rewrites the segments that are less than half live, emptiest first. While the disk is short
    /// of space, it also rewrites those that are one eighth dead.
    fn compact_durable_segments(&self) -> Result<()> {
        let segments = &self.durable_segments;
        let is_short = self.compute_shortage_bytes() > 0;
        segments.seal_active_segment_if(|summary| {
            summary.is_mostly_dead() && summary.indexed_length >= MIN_ACTIVE_COMPACTION_BYTES
                || is_short && summary.is_partly_dead()
        });
        let mut candidates = segments.list_sealed_segments();
        candidates.retain(|(_, summary, _)| summary.is_mostly_dead() || summary.is_partly_dead());
        candidates.sort_by_key(|(_, summary, _)| summary.live_bytes);
        for (segment, summary, _) in candidates {
            if self.shutdown.is_requested() {
                break;
            }
            let is_due = summary.is_mostly_dead() || is_short && self.compute_shortage_bytes() > 0;
            if !is_due {
                continue;
            }
            // A copy that cannot finish would use up the reserve and free nothing.
            match self.disk.get_space().filter(|space| !space.allows_copy(summary.live_bytes)) {
                None => {
                    self.move_records(segments, segments.list_live_records(segment)?)?;
                    segments.delete_segment(segment)?;
                }
                Some(space) if summary.live_bytes > space.get_reserve_bytes() / 2 => {
                    self.compact_segment_from_end(segment)?
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    /// Compacts a durable segment that the reserve cannot hold, as earlier releases wrote them. Each
    /// round moves the last live records, and truncates the file.
    fn compact_segment_from_end(&self, segment: u64) -> Result<()> {
        let segments = &self.durable_segments;
        let mut records = segments.list_live_records(segment)?;
        records.sort_unstable_by_key(|(_, extent)| extent.offset);
        while let Some(space) = self.disk.get_space().filter(|_| !self.shutdown.is_requested()) {
            let (mut moved_records, mut moved_bytes) = (Vec::new(), 0);
            // Half of the space stays for the index, which is synced before the truncation.
            while let Some(record) = records
                .pop_if(|(_, last)| space.allows_copy(2 * (moved_bytes + last.get_record_bytes())))
            {
                moved_bytes += record.1.get_record_bytes();
                moved_records.push(record);
            }
            self.move_records(segments, moved_records)?;
            let Some((_, last)) = records.last() else { return segments.delete_segment(segment) };
            if !segments.truncate_segment(segment, last.offset + last.get_record_bytes())? {
                break;
            }
        }
        Ok(())
    }

    /// If one of the durable `segments` has lost its file, moves the records of all such segments.
    /// Those that no open descriptor reads are reported as lost.
    pub(super) fn replace_lost_segments(&self, segments: &[u64]) -> Result<()> {
        let (set, mut has_lost_file) = (&self.durable_segments, false);
        for segment in segments {
            has_lost_file |= set.is_file_lost(*segment)?;
        }
        if !has_lost_file {
            return Ok(());
        }
        for segment in set.list_live_segments(usize::MAX) {
            if set.is_file_lost(segment)? {
                tracing::warn!(segment, store = self.options.name, "a segment file was deleted");
                set.seal_segment(segment);
                self.move_records(set, set.list_live_records(segment)?)?;
                self.request_maintenance();
            }
        }
        Ok(())
    }

    /// Copies `records` to the active segment.
    fn move_records(&self, segments: &SegmentSet, records: Vec<(Hash, Extent)>) -> Result<()> {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for (hash, extent) in records {
            match segments.read_extent(&hash, &extent)? {
                Some(object) => {
                    batch.push((object, Retention::Durable(extent.position), Some(extent)))
                }
                None => self.drop_damaged_extent(segments, &hash, extent)?,
            }
            batch_bytes += extent.get_record_bytes();
            if batch_bytes >= MOVE_BATCH_BYTES {
                segments.append_objects(&std::mem::take(&mut batch))?;
                batch_bytes = 0;
            }
        }
        segments.append_objects(&batch)
    }

    /// An eviction visits every pinned object, so while those exceed the limit, the cache must grow
    /// by a part of them before the next one.
    pub(super) fn evict_if_due(&self) -> Result<()> {
        let floor_bytes = *self.eviction_floor_bytes.lock();
        if self.get_usage().disk_cache_bytes <= floor_bytes + floor_bytes / 2 {
            return Ok(());
        }
        self.evict_to(self.options.disk_cache_bytes)
    }

    /// Frees `size_bytes` of the cache, or as much as is not pinned.
    pub(super) fn evict_bytes(&self, size_bytes: u64) -> Result<()> {
        if size_bytes == 0 {
            return Ok(());
        }
        self.cache_segments.seal_active_segment_if(|_| true);
        self.evict_to(self.get_usage().disk_cache_bytes.saturating_sub(size_bytes))
    }

    /// Evicts the least recently used cache segments and blobs until `limit_bytes` remain.
    fn evict_to(&self, limit_bytes: u64) -> Result<()> {
        let mut floor_bytes = self.eviction_floor_bytes.lock();
        *floor_bytes = 0;
        let mut used_bytes = self.get_usage().disk_cache_bytes;
        if used_bytes <= limit_bytes {
            return Ok(());
        }
        let (mut units, protected_segments) = (Vec::new(), self.list_protected_segments());
        for (number, summary, last_access) in self.cache_segments.list_sealed_segments() {
            units.push((
                if protected_segments.contains(&number) { u64::MAX } else { last_access },
                EvictionUnit::Segment { number, length: summary.indexed_length },
            ));
        }
        for (info, last_access) in self.blobs.list_cached_blobs() {
            units.push((last_access, EvictionUnit::Blob(info.handle)));
        }
        for (hash, last_access) in self.partial_copies.list_copies() {
            units.push((last_access, EvictionUnit::PartialCopy(hash)));
        }
        units.sort_by_key(|(last_access, _)| *last_access);
        for (_, unit) in units {
            if used_bytes <= limit_bytes {
                break;
            }
            used_bytes = used_bytes.saturating_sub(match unit {
                EvictionUnit::Segment { number, length } => self.evict_segment(number, length)?,
                EvictionUnit::Blob(handle) => self.evict_blob(&handle)?,
                EvictionUnit::PartialCopy(hash) => self.evict_partial_copy(&hash),
            });
        }
        if used_bytes > limit_bytes {
            *floor_bytes = used_bytes;
            // Nothing else would free the space once the pins are gone.
            self.request_maintenance();
        }
        Ok(())
    }

    /// Returns the number of bytes freed.
    fn evict_blob(&self, handle: &Handle) -> Result<u64> {
        let removed = self.blobs.remove_blob(&handle.hash, |info, _| {
            let lifetimes = self.lifetimes.table.read();
            let is_evictable =
                info.retention == Retention::Cached && !lifetimes.is_pinned(&handle.hash);
            if is_evictable {
                self.remove_from_memory(handle);
            }
            is_evictable
        })?;
        Ok(removed.map_or(0, |info| info.handle.size))
    }

    /// Drops the records that are neither pinned nor hot, and deletes the segment unless most remain.
    /// Returns the number of bytes freed.
    fn evict_segment(&self, segment: u64, length: u64) -> Result<u64> {
        let (mut kept_records, mut kept_bytes) = (Vec::new(), 0);
        for records in self.cache_segments.list_live_records(segment)?.chunks(256) {
            // An object that is found after it was pinned must stay, so the lock covers the removal.
            let lifetimes = self.lifetimes.table.read();
            let mut changes = Vec::new();
            for (hash, extent) in records {
                // Reads from memory do not count as accesses to the segment.
                let is_hot = kept_bytes + extent.get_record_bytes() <= length / 4
                    && self.memory.has_hits(&(*hash, None));
                if is_hot || lifetimes.is_pinned(hash) {
                    kept_bytes += extent.get_record_bytes();
                    kept_records.push((*hash, *extent));
                } else {
                    self.memory.remove(&(*hash, None));
                    changes.push(Change { hash: *hash, expected: Some(*extent), new: None });
                }
            }
            // An index that cannot grow must not prevent freeing space. Entries that point into a
            // deleted segment read as absent.
            match self.cache_segments.apply_changes(&changes, None) {
                Ok(_) | Err(Error::DiskFull { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        if 2 * kept_bytes > length {
            return Ok(0);
        }
        match self.move_records(&self.cache_segments, kept_records) {
            Err(Error::DiskFull { .. }) => return Ok(0),
            result => result?,
        }
        self.cache_segments.delete_segment(segment).map(|()| length - kept_bytes)
    }
}
