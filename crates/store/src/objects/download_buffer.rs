//! Assembles a large blob in memory, so that a step reads it without a file or a second verification.

use super::{CHUNK_BYTES, ChunkHashes, ObjectStore};
use bytes::{Bytes, BytesMut};
use hashfold_model::Object;
use parking_lot::Mutex;
use std::sync::{OnceLock, atomic::Ordering::Relaxed};

/// One buffer, and all buffers together, take at most these fractions of the memory cache.
const BUFFER_DIVISOR: u64 = 8;
const TOTAL_DIVISOR: u64 = 4;

pub struct DownloadBuffer {
    store: ObjectStore,
    hashes: ChunkHashes,
    /// Adjacent parts of one allocation. Each is empty or has its verified chunk.
    chunks: Vec<Mutex<BytesMut>>,
    /// Replaces `chunks`.
    blob: OnceLock<Object>,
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
        let mut rest = BytesMut::with_capacity(size as usize);
        let split_chunk = |_| {
            let tail = rest.split_off(rest.capacity().min(CHUNK_BYTES as usize));
            Mutex::new(std::mem::replace(&mut rest, tail))
        };
        let chunks = (0..hashes.chunk_count()).map(split_chunk).collect();
        Some(Self { store: store.clone(), hashes: hashes.clone(), chunks, blob: OnceLock::new() })
    }

    /// `bytes` must be verified.
    pub fn write_chunk(&self, index: u64, bytes: &[u8]) {
        let mut chunk = self.chunks[index as usize].lock();
        // A part that `assemble_blob` has taken has no capacity.
        if chunk.is_empty() && chunk.capacity() > 0 {
            chunk.extend_from_slice(bytes);
        }
    }

    /// The chunk must have been written.
    pub fn read_chunk(&self, index: u64) -> Bytes {
        let bytes = Bytes::copy_from_slice(&self.chunks[index as usize].lock());
        if !bytes.is_empty() {
            return bytes;
        }
        let (blob, start) = (self.assemble_blob().bytes(), (index * CHUNK_BYTES) as usize);
        blob.slice(start..blob.len().min(start + CHUNK_BYTES as usize))
    }

    /// Every chunk must have been written. Joining adjacent parts copies nothing.
    pub fn assemble_blob(&self) -> &Object {
        self.blob.get_or_init(|| {
            let mut bytes = BytesMut::new();
            self.chunks.iter().for_each(|chunk| bytes.unsplit(std::mem::take(&mut chunk.lock())));
            Object::from_verified_chunks(bytes.freeze(), self.hashes.bytes()[..].into())
        })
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
