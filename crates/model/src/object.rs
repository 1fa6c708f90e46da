//! Stored objects and the handles that name them.

use crate::chunks::{combine_hashes, hash_subtree};
use crate::{EncodingError, Hash, NodeList, Thunk, Tree};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A blob larger than this has its own file, and is verified and transferred by chunk.
pub const CHUNK_BYTES: u64 = 1 << 20;

const TREE_DOMAIN: &[u8; 32] = b"hashfold/tree/1.................";
const THUNK_DOMAIN: &[u8; 32] = b"hashfold/thunk/1................";

/// Each kind has its own hash domain, so a hash alone determines the kind and the size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Blob,
    Tree,
    /// The description of a computation. Its hash is the computation hash.
    Thunk,
}

impl Kind {
    pub fn hash_bytes(self, bytes: &[u8]) -> Hash {
        match self {
            Self::Blob => blake3::hash(bytes),
            Self::Tree => blake3::keyed_hash(TREE_DOMAIN, bytes),
            Self::Thunk => blake3::keyed_hash(THUNK_DOMAIN, bytes),
        }
        .into()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Handle {
    pub kind: Kind,
    /// The length of a blob, the total of a tree's blobs, or 0 for a thunk.
    pub size: u64,
    pub hash: Hash,
}

/// An object with the nodes that probably hold its bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub handle: Handle,
    /// Hints, which may be stale or empty.
    pub holders: NodeList,
}

/// Bytes with their handle. The constructors hash the bytes, so the two always match.
///
/// There is deliberately no `Deserialize`: bytes from a peer pass through [`Object::new`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    handle: Handle,
    bytes: Bytes,
    /// Of a blob of several chunks, so that sending or writing it does not hash it again.
    chunk_hashes: Option<Arc<[u8]>>,
    is_mapped: bool,
}

impl Object {
    /// Hashes `bytes`, and checks the encoding of a tree or thunk.
    pub fn new(kind: Kind, bytes: Bytes) -> Result<Self, EncodingError> {
        let size = match kind {
            Kind::Blob => bytes.len() as u64,
            Kind::Tree => Tree::decode(&bytes)?.get_size(),
            Kind::Thunk => Thunk::decode(&bytes).map(|_| 0)?,
        };
        Ok(Self::from_valid_bytes(kind, size, bytes))
    }

    pub fn from_blob(bytes: impl Into<Bytes>) -> Self {
        let bytes = bytes.into();
        Self::from_valid_bytes(Kind::Blob, bytes.len() as u64, bytes)
    }

    /// A blob whose `bytes` are a mapping of a file. Any access may read the disk again, so a reader
    /// must verify a copy of what it uses (I9).
    pub fn from_mapped_blob(bytes: Bytes) -> Self {
        match bytes.len() as u64 {
            ..=CHUNK_BYTES => Self::from_blob(bytes.to_vec()),
            _ => Self { is_mapped: true, ..Self::from_blob(bytes) },
        }
    }

    pub fn from_tree(tree: &Tree) -> Self {
        Self::from_valid_bytes(Kind::Tree, tree.get_size(), tree.encode().into())
    }

    pub fn from_thunk(thunk: &Thunk) -> Self {
        Self::from_valid_bytes(Kind::Thunk, 0, thunk.encode().into())
    }

    /// A blob of several chunks, each of which the caller has verified against its entry in the
    /// concatenated `chunk_hashes`.
    pub fn from_verified_chunks(bytes: Bytes, chunk_hashes: Arc<[u8]>) -> Self {
        let size = bytes.len() as u64;
        assert!(size > CHUNK_BYTES && chunk_hashes.len() as u64 == 32 * size.div_ceil(CHUNK_BYTES));
        let handle = Handle { kind: Kind::Blob, size, hash: combine_hashes(&chunk_hashes) };
        Self { handle, bytes, chunk_hashes: Some(chunk_hashes), is_mapped: false }
    }

    fn from_valid_bytes(kind: Kind, size: u64, bytes: Bytes) -> Self {
        if kind == Kind::Blob && size > CHUNK_BYTES {
            let chunks = (0..).zip(bytes.chunks(CHUNK_BYTES as usize));
            let hashes = chunks.flat_map(|(index, chunk)| hash_subtree(index, chunk).0).collect();
            return Self::from_verified_chunks(bytes, hashes);
        }
        let handle = Handle { kind, size, hash: kind.hash_bytes(&bytes) };
        Self { handle, bytes, chunk_hashes: None, is_mapped: false }
    }

    pub fn chunk_hashes(&self) -> Option<&Arc<[u8]>> {
        self.chunk_hashes.as_ref()
    }

    pub fn is_mapped(&self) -> bool {
        self.is_mapped
    }

    pub fn handle(&self) -> Handle {
        self.handle
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}
