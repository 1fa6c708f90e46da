//! Stored objects and the handles that name them.

use crate::chunks::{combine_hashes, hash_subtree};
use crate::{EncodingError, Hash, NodeList, Thunk, Tree};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::{Arc, OnceLock};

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
#[derive(Clone, Debug)]
pub struct Object {
    handle: Handle,
    body: Body,
    /// Of a blob of several chunks, so that sending or writing it does not hash it again.
    chunk_hashes: Option<Arc<[u8]>>,
}

#[derive(Clone, Debug)]
enum Body {
    Contiguous(Bytes),
    Chunked(Box<ChunkedBody>),
}

#[derive(Clone, Debug)]
struct ChunkedBody {
    chunks: Arc<[Bytes]>,
    /// Clones do not share it, so a reader never doubles the memory of a cache's copy.
    concatenation: OnceLock<Bytes>,
}

impl PartialEq for Object {
    fn eq(&self, other: &Self) -> bool {
        self.handle == other.handle
    }
}

impl Eq for Object {}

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

    /// A blob of several `chunks` in separate allocations. Each but the last has [`CHUNK_BYTES`].
    pub fn from_chunks(chunks: Arc<[Bytes]>) -> Self {
        let hashes = (0..).zip(&*chunks).flat_map(|(index, chunk)| hash_subtree(index, chunk).0);
        Self::from_verified_chunks(chunks.clone(), hashes.collect())
    }

    /// Like [`Self::from_chunks`], if the caller has verified each chunk against its entry in the
    /// concatenated `hashes`.
    pub fn from_verified_chunks(chunks: Arc<[Bytes]>, hashes: Arc<[u8]>) -> Self {
        let size: u64 = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        assert!(size > CHUNK_BYTES && chunks.len() as u64 == size.div_ceil(CHUNK_BYTES));
        assert!(chunks[..chunks.len() - 1].iter().all(|chunk| chunk.len() as u64 == CHUNK_BYTES));
        assert!(hashes.len() == 32 * chunks.len());
        let handle = Handle { kind: Kind::Blob, size, hash: combine_hashes(&hashes) };
        let body = Body::Chunked(Box::new(ChunkedBody { chunks, concatenation: OnceLock::new() }));
        Self { handle, body, chunk_hashes: Some(hashes) }
    }

    pub fn from_tree(tree: &Tree) -> Self {
        Self::from_valid_bytes(Kind::Tree, tree.get_size(), tree.encode().into())
    }

    pub fn from_thunk(thunk: &Thunk) -> Self {
        Self::from_valid_bytes(Kind::Thunk, 0, thunk.encode().into())
    }

    fn from_hashed_bytes(bytes: Bytes, chunk_hashes: Arc<[u8]>) -> Self {
        let size = bytes.len() as u64;
        assert!(size > CHUNK_BYTES && chunk_hashes.len() as u64 == 32 * size.div_ceil(CHUNK_BYTES));
        let handle = Handle { kind: Kind::Blob, size, hash: combine_hashes(&chunk_hashes) };
        Self { handle, body: Body::Contiguous(bytes), chunk_hashes: Some(chunk_hashes) }
    }

    fn from_valid_bytes(kind: Kind, size: u64, bytes: Bytes) -> Self {
        if kind == Kind::Blob && size > CHUNK_BYTES {
            let chunks = (0..).zip(bytes.chunks(CHUNK_BYTES as usize));
            let hashes = chunks.flat_map(|(index, chunk)| hash_subtree(index, chunk).0).collect();
            return Self::from_hashed_bytes(bytes, hashes);
        }
        let handle = Handle { kind, size, hash: kind.hash_bytes(&bytes) };
        Self { handle, body: Body::Contiguous(bytes), chunk_hashes: None }
    }

    pub fn chunk_hashes(&self) -> Option<&Arc<[u8]>> {
        self.chunk_hashes.as_ref()
    }

    pub fn handle(&self) -> Handle {
        self.handle
    }

    /// The first call on an object from [`Self::from_chunks`] copies all of it.
    pub fn bytes(&self) -> &Bytes {
        match &self.body {
            Body::Contiguous(bytes) => bytes,
            Body::Chunked(body) => body.concatenation.get_or_init(|| body.chunks.concat().into()),
        }
    }

    /// For a holder that calls [`Self::bytes`] on many clones.
    pub fn into_contiguous(self) -> Self {
        match self.body {
            Body::Contiguous(_) => self,
            Body::Chunked(_) => Self { body: Body::Contiguous(self.bytes().clone()), ..self },
        }
    }

    /// The length of [`Self::bytes`].
    pub fn get_length(&self) -> u64 {
        match &self.body {
            Body::Contiguous(bytes) => bytes.len() as u64,
            Body::Chunked(_) => self.handle.size,
        }
    }

    /// Copies nothing. The bytes are empty beyond the last chunk.
    pub fn get_chunk(&self, index: u64) -> Bytes {
        match &self.body {
            Body::Contiguous(bytes) => {
                let start = index.saturating_mul(CHUNK_BYTES).min(bytes.len() as u64) as usize;
                bytes.slice(start..bytes.len().min(start + CHUNK_BYTES as usize))
            }
            Body::Chunked(body) => body.chunks.get(index as usize).cloned().unwrap_or_default(),
        }
    }
}
