//! Verification of a blob's chunks against its hash.
//!
//! A chunk is a subtree of the blob's BLAKE3 tree, so hashing the chunks is the same work as
//! hashing the blob, and the list of their hashes proves itself against the blob's hash.

use crate::{Error, Result};
use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root,
};
use bytes::Bytes;
use hashfold_model::{Handle, Hash, Kind};
use std::ops::Range;

pub use hashfold_model::CHUNK_BYTES;

pub(super) fn count_chunks(size: u64) -> u64 {
    size.div_ceil(CHUNK_BYTES).max(1)
}

pub fn is_large_blob(handle: &Handle) -> bool {
    handle.kind == Kind::Blob && handle.size > CHUNK_BYTES
}

/// The hash of a non-empty chunk of a blob that has several.
pub(super) fn hash_subtree(index: u64, bytes: &[u8]) -> Hash {
    let mut hasher = blake3::Hasher::new();
    Hash(hasher.set_input_offset(index * CHUNK_BYTES).update(bytes).finalize_non_root())
}

fn combine_children(hashes: &[ChainingValue]) -> (ChainingValue, ChainingValue) {
    let combine = |hashes: &[ChainingValue]| match hashes {
        [hash] => *hash,
        _ => {
            let (left, right) = combine_children(hashes);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    };
    let (left, right) = hashes.split_at(hashes.len().next_power_of_two() / 2);
    (combine(left), combine(right))
}

/// The blob's hash, from the concatenated hashes of at least one chunk.
pub(super) fn combine_hashes(hashes: &[u8]) -> Hash {
    match hashes.as_chunks().0 {
        [hash] => Hash(*hash),
        hashes => {
            let (left, right) = combine_children(hashes);
            merge_subtrees_root(&left, &right, Mode::Hash).into()
        }
    }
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

    pub(super) fn from_blob(handle: Handle, blob: &[u8]) -> Result<Self> {
        if !is_large_blob(&handle) {
            return Self::new(handle, Bytes::copy_from_slice(&handle.hash.0));
        }
        let chunks = (0..).zip(blob.chunks(CHUNK_BYTES as usize));
        Self::new(handle, chunks.flat_map(|(index, chunk)| hash_subtree(index, chunk).0).collect())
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

    pub(super) fn get_chunk_hash(&self, index: u64) -> Hash {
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
