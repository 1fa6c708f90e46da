//! The chunks of large blobs that this node has downloaded only in part.
//!
//! A *partial copy* is a sparse temporary file. It counts toward the disk cache, is evicted as a whole,
//! and does not survive a restart. With its last chunk it becomes an ordinary cached blob.

use super::cache::Cache;
use super::chunks::get_chunk_range;
use super::{CHUNK_BYTES, ChunkHashes, MemoryValue, ObjectStore, Retention, Shared};
use crate::Result;
use crate::disk::{ReserveAccess, TemporaryFile};
use bytes::Bytes;
use hashfold_model::{Handle, Hash, Set};
use parking_lot::{Mutex, RwLock};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Each partial copy has an open file.
const MAX_COPY_COUNT: usize = 256;
const MAX_RECENT_BYTES: u64 = 32 << 20;
/// The recent chunks take at most this fraction of the memory cache's size.
const RECENT_DIVISOR: u64 = 16;

struct PartialCopy {
    hashes: ChunkHashes,
    temporary: TemporaryFile,
    written_indexes: Mutex<Set<u64>>,
    last_access: AtomicU64,
}

impl PartialCopy {
    fn count_bytes(&self) -> u64 {
        (self.written_indexes.lock().len() as u64 * CHUNK_BYTES).min(self.hashes.handle().size)
    }
}

pub(super) struct PartialCopies {
    copies: RwLock<BTreeMap<Hash, Arc<PartialCopy>>>,
    /// The chunks that were downloaded last. Consecutive selections often share one.
    recent_chunks: Cache<(Hash, u64), Bytes>,
    access_counter: Arc<AtomicU64>,
}

impl PartialCopies {
    pub fn new(memory_cache_bytes: u64, access_counter: Arc<AtomicU64>) -> Self {
        let recent_chunks = Cache::new(MAX_RECENT_BYTES.min(memory_cache_bytes / RECENT_DIVISOR));
        Self { copies: RwLock::default(), recent_chunks, access_counter }
    }

    fn find_copy(&self, hash: &Hash) -> Option<Arc<PartialCopy>> {
        let copy = self.copies.read().get(hash)?.clone();
        copy.last_access.store(self.access_counter.load(Relaxed), Relaxed);
        Some(copy)
    }

    pub fn count_bytes(&self) -> u64 {
        self.copies.read().values().map(|copy| copy.count_bytes()).sum()
    }

    /// Each copy with its last access.
    pub fn list_copies(&self) -> Vec<(Hash, u64)> {
        let copies = self.copies.read();
        copies.iter().map(|(hash, copy)| (*hash, copy.last_access.load(Relaxed))).collect()
    }
}

impl ObjectStore {
    /// Keeps a verified chunk until a few others have arrived.
    pub fn keep_recent_chunk(&self, hash: Hash, index: u64, bytes: Bytes) {
        self.shared.partial_copies.recent_chunks.insert((hash, index), bytes, CHUNK_BYTES);
    }

    /// Adds a verified chunk to the memory cache, unless its blob could flush that.
    pub fn cache_chunk_in_memory(&self, blob: &Handle, index: u64, bytes: Bytes) {
        if self.shared.fits_memory_cache(blob) {
            self.shared.keep_in_memory((blob.hash, Some(index)), MemoryValue::Chunk(bytes));
        }
    }

    /// Blocks. Adds a verified chunk to the blob's partial copy, unless that has half of the disk cache.
    pub fn cache_chunk_on_disk(
        &self,
        hashes: &ChunkHashes,
        index: u64,
        bytes: &[u8],
    ) -> Result<()> {
        let (shared, hash) = (&self.shared, hashes.handle().hash);
        if shared.blobs.find_info(&hash).is_some() {
            return Ok(());
        }
        let copy = shared.open_partial_copy(hashes)?;
        if copy.count_bytes() >= shared.options.disk_cache_bytes / 2 {
            return Ok(());
        }
        let write = || copy.temporary.file.write_at(index * CHUNK_BYTES, bytes);
        shared.retry_if_full(bytes.len() as u64, ReserveAccess::None, write)?;
        shared.request_maintenance();
        let mut indexes = copy.written_indexes.lock();
        let is_last_chunk = indexes.insert(index) && indexes.len() as u64 == hashes.chunk_count();
        drop(indexes);
        let is_current = |current: Arc<PartialCopy>| Arc::ptr_eq(&current, &copy);
        if is_last_chunk && shared.partial_copies.find_copy(&hash).is_some_and(is_current) {
            let result = shared.blobs.install_file(&copy.temporary, hashes, Retention::Cached);
            shared.partial_copies.copies.write().remove(&hash);
            result?;
        }
        Ok(())
    }

    /// Whether [`Self::read_downloaded_chunk`] would find the chunk. It never reads the disk.
    pub fn has_downloaded_chunk(&self, hash: &Hash, index: u64) -> bool {
        let (shared, partial) = (&self.shared, &self.shared.partial_copies);
        shared.memory.contains(&(*hash, Some(index)))
            || partial.recent_chunks.contains(&(*hash, index))
            || partial.find_copy(hash).is_some_and(|c| c.written_indexes.lock().contains(&index))
            || shared.blobs.find_info(hash).is_some()
            || shared.find_in_memory(hash).is_some()
    }

    /// Blocks. Like [`Self::read_chunk`], but the large blob `hash` may be here only in part.
    pub fn read_downloaded_chunk(&self, hash: &Hash, index: u64) -> Result<Option<Bytes>> {
        let (shared, partial) = (&self.shared, &self.shared.partial_copies);
        let copy = partial.find_copy(hash);
        let in_memory = (shared.find_chunk_in_memory(hash, index))
            .or_else(|| partial.recent_chunks.get(&(*hash, index)));
        if in_memory.is_some() {
            return Ok(in_memory);
        }
        let Some(copy) = copy.filter(|copy| copy.written_indexes.lock().contains(&index)) else {
            return self.read_chunk(hash, index);
        };
        let range = get_chunk_range(&copy.hashes.handle(), index)?;
        let bytes = copy.temporary.file.read_range(range.start as u64, range.len()).ok();
        let Some(bytes) = bytes.filter(|bytes| copy.hashes.verify_chunk(index, bytes).is_ok())
        else {
            tracing::warn!(%hash, index, "dropped a damaged partial copy of a blob");
            partial.copies.write().remove(hash);
            return Ok(None);
        };
        let bytes = Bytes::from(bytes);
        shared.keep_if_repeated((*hash, Some(index)), || MemoryValue::Chunk(bytes.clone()));
        Ok(Some(bytes))
    }

    /// For a blob that the store now has in whole.
    pub fn remove_partial_copy(&self, hash: &Hash) {
        let _copy = self.shared.partial_copies.copies.write().remove(hash);
    }

    /// The memory that downloads may use for the chunks that their readers have not reached.
    pub fn get_read_ahead_limit_bytes(&self) -> u64 {
        self.shared.options.memory_cache_bytes / 8
    }

    /// The memory cache shrinks by `size_bytes`.
    pub fn set_read_ahead_bytes(&self, size_bytes: u64) {
        let shared = &self.shared;
        if shared.read_ahead_bytes.swap(size_bytes, Relaxed) < size_bytes {
            let unwritten_bytes = shared.lifetimes.table.read().unwritten_bytes();
            shared.resize_memory_cache(unwritten_bytes);
        }
    }
}

impl Shared {
    fn open_partial_copy(&self, hashes: &ChunkHashes) -> Result<Arc<PartialCopy>> {
        let (partial, hash) = (&self.partial_copies, hashes.handle().hash);
        if let Some(copy) = partial.find_copy(&hash) {
            return Ok(copy);
        }
        let copies = partial.list_copies();
        if copies.len() >= MAX_COPY_COUNT
            && let Some((oldest, _)) = copies.iter().min_by_key(|(_, last_access)| *last_access)
        {
            self.evict_partial_copy(oldest);
        }
        let copy = Arc::new(PartialCopy {
            hashes: hashes.clone(),
            temporary: self.blobs.create_temporary_file()?,
            written_indexes: Mutex::default(),
            last_access: (partial.access_counter.fetch_add(1, Relaxed) + 1).into(),
        });
        Ok(partial.copies.write().entry(hash).or_insert_with(|| copy.clone()).clone())
    }

    /// Also drops the recent chunks of the blob. Returns the number of bytes freed on the disk.
    pub(super) fn evict_partial_copy(&self, hash: &Hash) -> u64 {
        let recent_chunks = &self.partial_copies.recent_chunks;
        let keys = recent_chunks.list_keys();
        keys.iter().filter(|key| key.0 == *hash).for_each(|key| recent_chunks.remove(key));
        let Some(copy) = self.partial_copies.copies.write().remove(hash) else { return 0 };
        self.remove_chunks_from_memory(&copy.hashes.handle());
        copy.count_bytes()
    }
}
