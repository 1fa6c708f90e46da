//! Keeps a local input in memory from its first reader to its last, so that it is read and
//! verified once.

use super::{Task, Worker};
use crate::options::NodeOptions;
use bytes::Bytes;
use hashfold_model::{Handle, Hash, Map};
use hashfold_store::{CacheReservation, ChunkTier};
use parking_lot::Mutex;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Beyond this, blobs would take pages that the node has never touched, which costs more than a
/// second read from the page cache (journal/data-path.md).
const PAGE_CACHE_BYTES_PER_SLOT: u64 = 128 << 20;

/// Small blobs are kept beside the memory cache, in at most this fraction of its size.
const SMALL_BLOB_CACHE_DIVISOR: u64 = 16;
const SMALL_BLOB_BYTES_PER_SLOT: u64 = 32 << 20;
const SMALL_BLOB_OVERHEAD_BYTES: u32 = 256;

/// The kept blobs of one job, each with the number of its readers that have not started.
#[derive(Default)]
pub(super) struct Rereads {
    large_blobs: Mutex<Map<Hash, (Arc<CacheReservation>, u32)>>,
    small_blobs: Mutex<Map<Hash, (Bytes, OwnedSemaphorePermit, u32)>>,
}

/// Has a permit for each byte of the small blobs that all jobs may keep.
pub(super) fn create_reread_budget(options: &NodeOptions) -> Arc<Semaphore> {
    let budget_bytes = (u64::from(options.slot_count) * SMALL_BLOB_BYTES_PER_SLOT)
        .min(options.memory_cache_bytes / SMALL_BLOB_CACHE_DIVISOR);
    Semaphore::new(budget_bytes as usize).into()
}

/// The unfinished readers of `blob` on this node, and whether it has many readers in the graph.
pub(super) fn count_readers(task: &Task, blob: &Handle) -> (u32, bool) {
    let reread = task.reread_blobs.iter().find(|(hash, ..)| *hash == blob.hash);
    reread.map_or((1, false), |entry| (entry.1, entry.2))
}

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
    /// The whole of a `blob` of one chunk. After a disk error it is `None`, and another node supplies it.
    pub(super) fn read_small_input(&self, task: &Task, blob: &Handle) -> Option<Bytes> {
        let (reader_count, rereads) = (count_readers(task, blob).0, &task.run.job.rereads);
        if let Entry::Occupied(mut entry) = rereads.small_blobs.lock().entry(blob.hash) {
            let (bytes, _, waiting_count) = entry.get_mut();
            // A reader may have moved to another node.
            *waiting_count = reader_count.min(*waiting_count) - 1;
            return Some(if *waiting_count == 0 { entry.remove().0 } else { bytes.clone() });
        }
        let bytes = self.store.read_object(&blob.hash).ok()??.bytes().clone();
        let weight = bytes.len() as u32 + SMALL_BLOB_OVERHEAD_BYTES;
        if reader_count > 1
            && let Ok(permit) = self.reread_budget.clone().try_acquire_many_owned(weight)
        {
            // Another reader may have read it at the same time.
            let mut blobs = rereads.small_blobs.lock();
            let entry = blobs.entry(blob.hash).or_insert((bytes.clone(), permit, reader_count));
            entry.2 -= 1;
            if entry.2 == 0 {
                blobs.remove(&blob.hash);
            }
        }
        Some(bytes)
    }

    /// Counts `task` as a reader of `blob`, which it first reads at `chunk_index`.
    pub(super) fn start_reading(&self, task: &Task, blob: &Handle, chunk_index: u64) -> ReadPolicy {
        let (reader_count, is_shared) = count_readers(task, blob);
        let rereads = &task.run.job.rereads.large_blobs;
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
