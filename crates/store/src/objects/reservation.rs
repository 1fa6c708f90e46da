//! Room in the memory cache for a large blob that steps will read again.

use super::ObjectStore;
use hashfold_model::Handle;
use std::sync::atomic::Ordering::Relaxed;

/// While it exists, unwritten objects are spilled before they displace the blob's chunks.
pub struct CacheReservation {
    store: ObjectStore,
    blob: Handle,
    frees_chunks: bool,
}

impl ObjectStore {
    /// Returns `None` if all reservations would exceed `limit_bytes`, or the room for large blobs.
    /// With `frees_chunks`, the chunks leave the cache with the reservation, and their pages are reused.
    pub fn reserve_cache(
        &self,
        blob: Handle,
        limit_bytes: u64,
        frees_chunks: bool,
    ) -> Option<CacheReservation> {
        let limit_bytes = limit_bytes.min(self.shared.get_chunk_capacity());
        let add_size = |bytes: u64| bytes.checked_add(blob.size).filter(|sum| *sum <= limit_bytes);
        self.shared.reserved_bytes.fetch_update(Relaxed, Relaxed, add_size).ok()?;
        let unwritten_bytes = self.shared.lifetimes.table.read().unwritten_bytes();
        self.shared.request_spill_if_due(unwritten_bytes);
        Some(CacheReservation { store: self.clone(), blob, frees_chunks })
    }
}

impl Drop for CacheReservation {
    fn drop(&mut self) {
        if self.frees_chunks {
            self.store.shared.remove_chunks_from_memory(&self.blob);
        }
        self.store.shared.reserved_bytes.fetch_sub(self.blob.size, Relaxed);
    }
}
