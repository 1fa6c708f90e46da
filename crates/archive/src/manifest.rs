//! The list of a job's packs.

use hashfold_model::{Hash, wire};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 2;

/// A match grants the restored object to the job's tenant, and a pack holds other tenants' objects
/// too. So it must be infeasible to create an object with the short hash of a given one.
pub type ShortHash = [u8; 12];

pub fn shorten_hash(hash: &Hash) -> ShortHash {
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}

/// One pack with whole objects, or the packs of one blob in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub packs: Vec<Hash>,
    /// The job's objects in `packs`, which may hold others too.
    pub objects: Vec<ShortHash>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Manifest {
    Listings(Vec<Listing>),
    /// The encoded manifest is the blob `hash` in `pack`.
    Packed {
        pack: Hash,
        hash: Hash,
    },
}

impl Manifest {
    pub fn encode(&self) -> Vec<u8> {
        wire::encode_versioned(FORMAT_VERSION, self)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        wire::decode_versioned(FORMAT_VERSION, bytes).ok()
    }
}
