//! Keeps cached objects that are costly to recompute in segments of their own, which are evicted last.

use super::chunks::is_large_blob;
use super::record::HEADER_BYTES;
use super::{ObjectStore, Shared};
use crate::Result;
use crate::disk::{ReserveAccess, write_outside_reserve};
use hashfold_model::{Hash, Set};
use std::cmp::Reverse;

/// Prioritized segments beyond this fraction of the disk cache are evicted like any other.
const CACHE_FRACTION_DIVISOR: u64 = 4;
/// Bounds the memory and the writes of one call.
const MAX_BATCH_BYTES: u64 = 32 << 20;

impl ObjectStore {
    /// Has cached objects evicted last, also after a restart. It skips absent objects, large blobs, and
    /// the last of `hashes` if they exceed one batch.
    pub fn prioritize_objects(&self, hashes: &[Hash]) -> Result<()> {
        let (shared, segments) = (&self.shared, &self.shared.cache_segments);
        let max_bytes = MAX_BATCH_BYTES.min(segments.segment_bytes);
        let (mut objects, mut size_bytes, mut visited) = (Vec::new(), 0, Set::default());
        // A concurrent removal must not be undone.
        let _spilling = shared.spill_lock.write();
        for hash in hashes.iter().filter(|hash| visited.insert(**hash)) {
            if self
                .find_handle(hash)
                .is_some_and(|h| !is_large_blob(&h) && size_bytes + h.size < max_bytes)
                && !self.is_durable(hash)
                && segments
                    .find_extent(hash)?
                    .is_none_or(|extent| !segments.is_prioritized(extent.segment))
                && let Some(object) = self.read_object(hash)?
            {
                size_bytes += HEADER_BYTES + object.bytes().len() as u64;
                objects.push(object);
            }
        }
        if objects.is_empty() {
            return Ok(());
        }
        shared.request_maintenance();
        let write = || segments.append_prioritized_objects(objects);
        write_outside_reserve(
            &*shared.disk,
            &shared.options.name,
            size_bytes,
            ReserveAccess::None,
            write,
        )
    }
}

impl Shared {
    /// The most recently used prioritized segments that fit their part of the cache.
    pub(super) fn list_protected_segments(&self) -> Set<u64> {
        let mut segments = self.cache_segments.list_sealed_segments();
        segments.retain(|(number, ..)| self.cache_segments.is_prioritized(*number));
        segments.sort_by_key(|(number, _, last_access)| Reverse((*last_access, *number)));
        let mut total_bytes = 0;
        let protected = segments.into_iter().take_while(|(_, summary, _)| {
            total_bytes += summary.indexed_length;
            total_bytes <= self.options.disk_cache_bytes / CACHE_FRACTION_DIVISOR
        });
        protected.map(|(number, ..)| number).collect()
    }
}
