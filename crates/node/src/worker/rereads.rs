//! Keeps a large local input in memory from its first reader to its last, so that it is read and
//! verified once.

use super::{Task, Worker};
use hashfold_model::{Handle, Hash, Map};
use hashfold_store::{CacheReservation, ChunkTier};
use parking_lot::Mutex;
use std::collections::hash_map::Entry;
use std::sync::Arc;

/// Beyond this, blobs would take pages that the node has never touched, which costs more than a
/// second read from the page cache (journal/data-path.md).
const PAGE_CACHE_BYTES_PER_SLOT: u64 = 128 << 20;

/// The reserved blobs of one job, each with the number of its readers that have not started.
#[derive(Default)]
pub(super) struct Rereads(Mutex<Map<Hash, (Arc<CacheReservation>, u32)>>);

/// How one execution reads a blob.
#[derive(Default)]
pub(super) struct ReadPolicy {
    /// The chunks that it reads enter the memory cache.
    pub is_kept: bool,
    /// Another reader will come, and the memory cache has no room for the blob.
    pub needs_page_cache: bool,
    _reservation: Option<Arc<CacheReservation>>,
}

impl Worker {
    /// Counts `task` as a reader of `blob`, which it first reads at `chunk_index`.
    pub(super) fn start_reading(&self, task: &Task, blob: &Handle, chunk_index: u64) -> ReadPolicy {
        let reread = task.reread_blobs.iter().find(|(hash, ..)| *hash == blob.hash);
        let (reader_count, is_shared) = reread.map_or((1, false), |entry| (entry.1, entry.2));
        let rereads = &task.run.job.rereads.0;
        if let Entry::Occupied(mut entry) = rereads.lock().entry(blob.hash) {
            let (reservation, waiting_count) = entry.get_mut();
            // A reader may have moved to another node.
            *waiting_count = reader_count.min(*waiting_count) - 1;
            let policy = ReadPolicy {
                is_kept: true,
                needs_page_cache: false,
                _reservation: Some(reservation.clone()),
            };
            if *waiting_count == 0 {
                entry.remove();
            }
            return policy;
        }
        let reserve = || self.reserve_cache(blob, chunk_index, is_shared);
        let reservation = (reader_count > 1).then(reserve).flatten().map(|reservation| {
            let mut rereads = rereads.lock();
            let (reservation, waiting_count) =
                rereads.entry(blob.hash).or_insert((Arc::new(reservation), reader_count));
            let reservation = reservation.clone();
            *waiting_count -= 1;
            if *waiting_count == 0 {
                rereads.remove(&blob.hash);
            }
            reservation
        });
        let is_kept = is_shared || reservation.is_some();
        ReadPolicy {
            is_kept,
            needs_page_cache: reader_count > 1 && !is_kept,
            _reservation: reservation,
        }
    }

    /// A shared blob stays cached after its last reader, since later steps and jobs may read it.
    fn reserve_cache(
        &self,
        blob: &Handle,
        chunk_index: u64,
        is_shared: bool,
    ) -> Option<CacheReservation> {
        if self.store.find_in_memory(&blob.hash).is_some() {
            return None;
        }
        let half_bytes = self.options.memory_cache_bytes / 2;
        let limit_bytes = match self.store.locate_chunk(&blob.hash, chunk_index)? {
            _ if is_shared => u64::MAX,
            ChunkTier::Memory => return None,
            ChunkTier::PageCache => {
                half_bytes.min(u64::from(self.options.slot_count) * PAGE_CACHE_BYTES_PER_SLOT)
            }
            ChunkTier::Device => half_bytes,
        };
        self.store.reserve_cache(*blob, limit_bytes, !is_shared)
    }
}
