//! Assembles a large blob in memory, so that a step reads it without a file or a second verification.

use super::{ChunkHashes, ObjectStore};
use bytes::Bytes;
use hashfold_model::Object;
use std::sync::{OnceLock, atomic::Ordering::Relaxed};

/// One buffer, and all buffers together, take at most these fractions of the memory cache.
const BUFFER_DIVISOR: u64 = 8;
const TOTAL_DIVISOR: u64 = 4;

pub struct DownloadBuffer {
    store: ObjectStore,
    hashes: ChunkHashes,
    /// Each stays in the allocation in which it has arrived.
    chunks: Vec<OnceLock<Bytes>>,
}

impl DownloadBuffer {
    /// Returns `None` if the blob does not fit.
    pub fn reserve(store: &ObjectStore, hashes: &ChunkHashes) -> Option<Self> {
        let (shared, size) = (&store.shared, hashes.handle().size);
        let cache_bytes = shared.options.memory_cache_bytes;
        let add_size = |bytes: u64| {
            (size <= cache_bytes / BUFFER_DIVISOR && bytes + size <= cache_bytes / TOTAL_DIVISOR)
                .then(|| bytes + size)
        };
        shared.download_bytes.fetch_update(Relaxed, Relaxed, add_size).ok()?;
        let unwritten_bytes = shared.lifetimes.table.read().unwritten_bytes();
        shared.resize_memory_cache(unwritten_bytes);
        let chunks = (0..hashes.chunk_count()).map(|_| OnceLock::new()).collect();
        Some(Self { store: store.clone(), hashes: hashes.clone(), chunks })
    }

    /// `bytes` must be verified.
    pub fn write_chunk(&self, index: u64, bytes: Bytes) {
        self.chunks[index as usize].get_or_init(|| bytes);
    }

    /// The chunk must have been written.
    pub fn read_chunk(&self, index: u64) -> Bytes {
        self.chunks[index as usize].get().expect("the writer has the chunk").clone()
    }

    /// Every chunk must have been written.
    pub fn assemble_blob(&self) -> Object {
        let chunks = (0..self.hashes.chunk_count()).map(|index| self.read_chunk(index));
        Object::from_verified_chunks(chunks.collect(), self.hashes.bytes()[..].into())
    }
}

impl Drop for DownloadBuffer {
    fn drop(&mut self) {
        let shared = &self.store.shared;
        shared.download_bytes.fetch_sub(self.hashes.handle().size, Relaxed);
        let unwritten_bytes = shared.lifetimes.table.read().unwritten_bytes();
        shared.resize_memory_cache(unwritten_bytes);
    }
}
