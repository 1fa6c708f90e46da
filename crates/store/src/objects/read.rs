//! Lookups and verified reads.

use super::blobs::OpenBlob;
use super::chunks::{count_chunks, get_chunk_range, is_large_blob};
use super::record::Extent;
use super::segments::{Change, SegmentSet};
use super::{CHUNK_BYTES, ChunkHashes, MemoryKey, MemoryValue, ObjectStore, Replica, Shared};
use crate::Result;
use bytes::Bytes;
use hashfold_model::{Handle, Hash, Object};

/// The fastest storage that has a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkTier {
    /// Verified already.
    Memory,
    PageCache,
    Device,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ChunkRead {
    /// The chunk will be read again. It enters the memory cache at once if its blob fits there, and
    /// concurrent callers share one read and one verification.
    pub is_kept: bool,
    /// The chunk comes from the device. Filling the page cache with it would cost more than the read.
    pub is_direct: bool,
}

/// An unreadable index makes an object absent, like an unreadable copy.
fn find_extent(segments: &SegmentSet, hash: &Hash) -> Option<Extent> {
    let result = segments.find_extent(hash);
    result.inspect_err(|error| tracing::warn!(%error, "object lookup failed")).ok()?
}

impl ObjectStore {
    pub fn find_handle(&self, hash: &Hash) -> Option<Handle> {
        let shared = &self.shared;
        let find_in = |segments| Some(find_extent(segments, hash)?.create_handle(*hash));
        (shared.find_in_memory(hash).map(|object| object.handle()))
            .or_else(|| find_in(&shared.durable_segments))
            .or_else(|| find_in(&shared.cache_segments))
            .or_else(|| Some(shared.blobs.find_info(hash)?.handle))
    }

    /// The length of the object's bytes, which for a tree is not the size in its handle.
    pub fn find_length(&self, hash: &Hash) -> Option<u64> {
        let shared = &self.shared;
        let find_in = |segments| Some(find_extent(segments, hash)?.length);
        (shared.find_in_memory(hash).map(|object| object.get_length()))
            .or_else(|| find_in(&shared.durable_segments))
            .or_else(|| find_in(&shared.cache_segments))
            .or_else(|| Some(shared.blobs.find_info(hash)?.handle.size))
    }

    /// Never reads the disk.
    pub fn find_in_memory(&self, hash: &Hash) -> Option<Object> {
        self.shared.find_in_memory(hash)
    }

    pub fn is_durable(&self, hash: &Hash) -> bool {
        self.find_replica(hash).is_some()
    }

    pub fn find_replica(&self, hash: &Hash) -> Option<Replica> {
        self.shared.find_replica(hash)
    }

    /// The first `limit` durable copies whose hashes are at least `start`, in hash order.
    pub fn list_replicas(&self, start: Hash, limit: usize) -> Result<Vec<Replica>> {
        let mut replicas = self.shared.blobs.list_replicas(start, limit);
        let extents = self.shared.durable_segments.list_extents(start, limit)?;
        replicas.extend(extents.iter().map(|(hash, extent)| create_replica(hash, extent)));
        replicas.sort_by_key(|replica| replica.handle.hash);
        replicas.truncate(limit);
        Ok(replicas)
    }

    /// Reads a whole object into memory, also a large blob.
    pub fn read_object(&self, hash: &Hash) -> Result<Option<Object>> {
        if let Some(object) = self.shared.read_small_object(hash)? {
            return Ok(Some(object.into_contiguous()));
        }
        self.shared.use_blob(hash, |blob| {
            let mut bytes = Vec::new();
            let length = blob.hashes.handle().size as usize;
            crate::error::ignore_corruption(blob.file.read_at(0, length, &mut bytes))?;
            Ok(Some(Object::from_blob(bytes)).filter(|object| object.handle().hash == *hash))
        })
    }

    /// Reads only `range` of a durable object of at most one chunk. The bytes may be damaged, so the
    /// caller must verify whatever it derives from them.
    pub fn read_unverified(
        &self,
        hash: &Hash,
        range: std::ops::Range<usize>,
    ) -> Result<Option<Vec<u8>>> {
        self.shared.durable_segments.read_unverified(hash, range)
    }

    /// Returns the bytes from `offset` to the end of its chunk, which is the unit of verification,
    /// whatever `_length_hint` is. They are empty if `offset` is the blob's size.
    pub fn read_blob(&self, hash: &Hash, offset: u64, _length_hint: u64) -> Result<Option<Bytes>> {
        let (index, chunk_offset) = (offset / CHUNK_BYTES, (offset % CHUNK_BYTES) as usize);
        if chunk_offset == 0
            && index > 0
            && self.find_handle(hash).is_some_and(|h| h.size == offset)
        {
            return Ok(Some(Bytes::new()));
        }
        Ok(self.read_chunk(hash, index)?.map(|chunk| chunk.slice(chunk_offset.min(chunk.len())..)))
    }

    pub fn read_chunk(&self, hash: &Hash, index: u64) -> Result<Option<Bytes>> {
        self.shared.read_chunk(hash, index, ChunkRead::default())
    }

    pub fn read_chunk_with(
        &self,
        hash: &Hash,
        index: u64,
        read: ChunkRead,
    ) -> Result<Option<Bytes>> {
        let locks = &self.shared.chunk_locks;
        let _loading = (read.is_kept && !self.shared.memory.contains(&(*hash, Some(index))))
            .then(|| locks[hash.get_prefix().wrapping_add(index) as usize % locks.len()].lock());
        self.shared.read_chunk(hash, index, read)
    }

    /// `None` if the store lacks the large blob `hash`.
    pub fn locate_chunk(&self, hash: &Hash, index: u64) -> Option<ChunkTier> {
        let shared = &self.shared;
        if shared.memory.contains(&(*hash, Some(index))) || shared.find_in_memory(hash).is_some() {
            return Some(ChunkTier::Memory);
        }
        let is_cached = shared.blobs.open_blob(hash).ok()??.file.is_cached(index * CHUNK_BYTES);
        Some(if is_cached { ChunkTier::PageCache } else { ChunkTier::Device })
    }

    pub fn read_chunk_hashes(&self, hash: &Hash) -> Result<Option<ChunkHashes>> {
        let Some(handle) = self.find_handle(hash) else { return Ok(None) };
        if !is_large_blob(&handle) {
            return ChunkHashes::from_small_blob(handle).map(Some);
        }
        match self.shared.find_in_memory(hash) {
            Some(object) => ChunkHashes::from_object(&object).map(Some),
            None => self.shared.use_blob(hash, |blob| Ok(Some(blob.hashes.clone()))),
        }
    }

    /// Verifies the copy on disk, the durable one if there is one. Returns false if there is none,
    /// or it was damaged and has been dropped.
    pub fn verify_object(&self, hash: &Hash) -> Result<bool> {
        let shared = &self.shared;
        if let Some(extent) = shared.durable_segments.find_extent(hash)? {
            shared.replace_lost_segments(&[extent.segment])?;
        }
        for segments in [&shared.durable_segments, &shared.cache_segments] {
            if segments.find_extent(hash)?.is_some() {
                return Ok(shared.read_from_segments(segments, hash)?.is_some());
            }
        }
        shared.blobs.close_blob(hash);
        Ok(shared.use_blob(hash, verify_chunks)?.is_some())
    }
}

pub(super) fn verify_chunks(blob: &OpenBlob) -> Result<Option<()>> {
    for index in 0..blob.hashes.chunk_count() {
        if blob.read_chunk(index, false)?.is_none() {
            return Ok(None);
        }
    }
    Ok(Some(()))
}

fn create_replica(hash: &Hash, extent: &Extent) -> Replica {
    Replica { handle: extent.create_handle(*hash), position: extent.position }
}

impl Shared {
    pub(super) fn find_replica(&self, hash: &Hash) -> Option<Replica> {
        match find_extent(&self.durable_segments, hash) {
            Some(extent) => Some(create_replica(hash, &extent)),
            None => self.blobs.find_info(hash).and_then(|b| Replica::new(b.handle, b.retention)),
        }
    }

    pub(super) fn find_in_memory(&self, hash: &Hash) -> Option<Object> {
        let unwritten = self.lifetimes.table.read().find_object(hash);
        unwritten.or_else(|| match self.memory.get(&(*hash, None))? {
            MemoryValue::Object(object) => Some(object),
            MemoryValue::Chunk(_) => None,
        })
    }

    pub(super) fn find_chunk_in_memory(&self, hash: &Hash, index: u64) -> Option<Bytes> {
        match self.memory.get(&(*hash, Some(index)))? {
            MemoryValue::Chunk(bytes) => Some(bytes),
            MemoryValue::Object(_) => None,
        }
    }

    fn read_chunk(&self, hash: &Hash, index: u64, read: ChunkRead) -> Result<Option<Bytes>> {
        // Counts as an access to a large blob's file also if the chunk is in memory.
        let has_file = self.blobs.find_version(hash).is_some();
        if let Some(bytes) = self.find_chunk_in_memory(hash, index) {
            return Ok(Some(bytes));
        }
        let object =
            if has_file { self.find_in_memory(hash) } else { self.read_small_object(hash)? };
        if let Some(object) = object {
            return get_chunk_range(&object.handle(), index).map(|_| Some(object.get_chunk(index)));
        }
        self.use_blob(hash, |blob| {
            // The page cache may hold a blob that the memory cache cannot.
            let is_kept = read.is_kept && self.fits_memory_cache(&blob.hashes.handle());
            let is_direct = read.is_direct && is_kept == read.is_kept;
            let Some(chunk) = blob.read_chunk(index, is_direct)? else { return Ok(None) };
            let (key, create_value) = ((*hash, Some(index)), || MemoryValue::Chunk(chunk.clone()));
            match is_kept {
                true => self.keep_in_memory(key, create_value()),
                false => self.keep_if_repeated(key, create_value),
            }
            Ok(Some(chunk))
        })
    }

    pub(super) fn keep_if_repeated(
        &self,
        key: MemoryKey,
        create_value: impl FnOnce() -> MemoryValue,
    ) {
        if self.recent_reads.record_read(key.0.get_prefix().wrapping_add(key.1.unwrap_or(0))) {
            self.keep_in_memory(key, create_value());
        }
    }

    /// Reads an object from memory or from a segment.
    pub(super) fn read_small_object(&self, hash: &Hash) -> Result<Option<Object>> {
        if let Some(object) = self.find_in_memory(hash) {
            return Ok(Some(object));
        }
        for segments in [&self.durable_segments, &self.cache_segments] {
            if let Some(object) = self.read_from_segments(segments, hash)? {
                self.keep_if_repeated((*hash, None), || MemoryValue::Object(object.clone()));
                return Ok(Some(object));
            }
        }
        Ok(None)
    }

    fn read_from_segments(&self, segments: &SegmentSet, hash: &Hash) -> Result<Option<Object>> {
        // The second iteration finds an object that a compaction moved during the first.
        while let Some(extent) = segments.find_extent(hash)? {
            match segments.read_extent(hash, &extent)? {
                Some(object) => return Ok(Some(object)),
                None => self.drop_damaged_extent(segments, hash, extent)?,
            }
        }
        Ok(None)
    }

    pub(super) fn drop_damaged_extent(
        &self,
        segments: &SegmentSet,
        hash: &Hash,
        extent: Extent,
    ) -> Result<()> {
        let change = Change { hash: *hash, expected: Some(extent), new: None };
        if segments.apply_changes(&[change], None)? > 0 {
            let is_durable = std::ptr::eq(segments, &self.durable_segments);
            self.report_loss(hash, is_durable.then(|| create_replica(hash, &extent)));
        }
        Ok(())
    }

    fn report_loss(&self, hash: &Hash, replica: Option<Replica>) {
        tracing::warn!(%hash, is_durable = replica.is_some(), "dropped a damaged copy of an object");
        if let Some(replica) = replica {
            _ = self.losses.send(replica);
        }
        self.request_maintenance();
    }

    /// Calls `read` on a large blob's file. If it returns `None`, the file is dropped as damaged.
    pub(super) fn use_blob<T>(
        &self,
        hash: &Hash,
        read: impl Fn(&OpenBlob) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        while let Some(version) = self.blobs.find_version(hash) {
            if let Some(blob) = self.blobs.open_blob(hash)?
                && let Some(value) = read(&blob)?
            {
                return Ok(Some(value));
            }
            // A file that replaced the damaged one meanwhile has another version, and is read next.
            if let Some(info) = self.blobs.remove_blob(hash, |_, current| current == version)? {
                self.report_loss(hash, Replica::new(info.handle, info.retention));
            }
        }
        Ok(None)
    }

    pub(super) fn remove_from_memory(&self, handle: &Handle) {
        self.memory.remove(&(handle.hash, None));
        if is_large_blob(handle) {
            self.remove_chunks_from_memory(handle);
        }
    }

    pub(super) fn remove_chunks_from_memory(&self, blob: &Handle) {
        (0..count_chunks(blob.size)).for_each(|i| self.memory.remove(&(blob.hash, Some(i))));
    }
}
