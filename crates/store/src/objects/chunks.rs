//! Verification of a blob's chunks against its hash.

use crate::{Error, Result};
use bytes::Bytes;
use hashfold_model::chunks::{combine_hashes, hash_subtree};
use hashfold_model::{Handle, Hash, Kind, Object};
use std::ops::Range;

pub use hashfold_model::CHUNK_BYTES;

pub(super) fn count_chunks(size: u64) -> u64 {
    size.div_ceil(CHUNK_BYTES).max(1)
}

pub fn is_large_blob(handle: &Handle) -> bool {
    handle.kind == Kind::Blob && handle.size > CHUNK_BYTES
}

pub(super) fn check_hash(expected: Hash, actual: Hash) -> Result<()> {
    if expected == actual { Ok(()) } else { Err(Error::HashMismatch { expected, actual }) }
}

/// The hashes of a blob's chunks, proven to combine to the blob's hash. For a blob of one chunk,
/// the list is the blob's hash.
#[derive(Clone, Debug)]
pub struct ChunkHashes {
    handle: Handle,
    bytes: Bytes,
}

impl ChunkHashes {
    /// Verifies a list that came from a peer or from the disk.
    pub fn new(handle: Handle, bytes: Bytes) -> Result<Self> {
        let expected_length = 32 * count_chunks(handle.size);
        if handle.kind != Kind::Blob || bytes.len() as u64 != expected_length {
            return Err(Error::InvalidChunk(format!(
                "the hash list of {handle:?} has {} bytes, expected a blob and {expected_length}",
                bytes.len()
            )));
        }
        check_hash(handle.hash, combine_hashes(&bytes))?;
        Ok(Self { handle, bytes })
    }

    /// The list of a blob of one chunk.
    pub(super) fn from_small_blob(handle: Handle) -> Result<Self> {
        Self::new(handle, Bytes::copy_from_slice(&handle.hash.0))
    }

    pub(super) fn from_object(blob: &Object) -> Result<Self> {
        match blob.chunk_hashes() {
            Some(hashes) => Self::new(blob.handle(), Bytes::from_owner(hashes.clone())),
            None => Self::from_small_blob(blob.handle()),
        }
    }

    pub fn handle(&self) -> Handle {
        self.handle
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn chunk_count(&self) -> u64 {
        count_chunks(self.handle.size)
    }

    pub fn verify_chunk(&self, index: u64, bytes: &[u8]) -> Result<()> {
        let range = get_chunk_range(&self.handle, index)?;
        if bytes.len() != range.len() {
            return Err(Error::InvalidChunk(format!(
                "chunk {index} of blob {} has {} bytes, expected {}",
                self.handle.hash,
                bytes.len(),
                range.len()
            )));
        }
        let actual = match self.chunk_count() {
            1 => Kind::Blob.hash_bytes(bytes),
            _ => hash_subtree(index, bytes),
        };
        check_hash(self.get_chunk_hash(index), actual)
    }

    pub fn get_chunk_hash(&self, index: u64) -> Hash {
        Hash(self.bytes.as_chunks().0[index as usize])
    }
}

pub(super) fn get_chunk_range(blob: &Handle, index: u64) -> Result<Range<usize>> {
    let chunk_count = count_chunks(blob.size);
    if blob.kind != Kind::Blob || index >= chunk_count {
        let message = format!("index is {index}, but {blob:?} is not a blob with that many chunks");
        return Err(Error::InvalidChunk(message));
    }
    let start = index * CHUNK_BYTES;
    Ok(start as usize..blob.size.min(start.saturating_add(CHUNK_BYTES)) as usize)
}
