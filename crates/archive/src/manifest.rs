//! The list of a job's packs.

use crate::coding::Extent;
use hashfold_model::{Coverage, Hash, Set, wire};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 3;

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
    /// The job's objects in `packs`, which may hold others too. One in an interleaved pack has an extent.
    pub objects: Vec<(ShortHash, Option<Extent>)>,
    /// So many of the first `objects` were no uploads when the manifest was written.
    pub non_upload_count: usize,
}

impl Listing {
    pub fn mark_non_uploads(&mut self, non_uploads: &Set<ShortHash>) {
        self.objects.sort_by_cached_key(|(object, _)| !non_uploads.contains(object));
        self.non_upload_count =
            self.objects.partition_point(|(object, _)| non_uploads.contains(object));
    }
}

/// The layout of format 2, in which any object may be an upload.
#[derive(Deserialize)]
enum ManifestV2 {
    Listings(Vec<(Vec<Hash>, Vec<ShortHash>)>),
    Packed { pack: Hash, hash: Hash },
}

impl From<ManifestV2> for Manifest {
    fn from(manifest: ManifestV2) -> Self {
        let convert_listing = |(packs, objects): (_, Vec<_>)| {
            let objects = objects.into_iter().map(|object| (object, None)).collect();
            Listing { packs, objects, non_upload_count: 0 }
        };
        match manifest {
            ManifestV2::Listings(listings) => {
                Self::Listings(listings.into_iter().map(convert_listing).collect())
            }
            ManifestV2::Packed { pack, hash } => Self::Packed { pack, hash },
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Manifest {
    Listings(Vec<Listing>),
    /// The encoded manifest is the blob `hash` in `pack`.
    Packed {
        pack: Hash,
        hash: Hash,
    },
    /// The encoded `manifest` lists a finished job's outputs and report instead of its inputs.
    Outputs {
        removal_epoch: u64,
        manifest: Vec<u8>,
    },
}

/// Records that `coverage` has a job's outputs, which were granted in `removal_epoch`.
pub fn mark_output_coverage(coverage: &mut Coverage, removal_epoch: u64) {
    if let Coverage::Packs { manifest, .. } = coverage {
        *manifest =
            Manifest::Outputs { removal_epoch, manifest: manifest.to_vec() }.encode().into();
    }
}

/// Replaces the epoch of [`mark_output_coverage`]. Any other `coverage` stays unchanged.
pub fn update_output_epoch(coverage: &mut Coverage, removal_epoch: u64) {
    if let Coverage::Packs { manifest: encoded, .. } = coverage
        && let Some(Manifest::Outputs { manifest, .. }) = Manifest::decode(encoded)
    {
        *encoded = Manifest::Outputs { removal_epoch, manifest }.encode().into();
    }
}

/// The epoch of [`mark_output_coverage`], or `None` if `coverage` has no packs of outputs.
pub fn find_output_epoch(coverage: &Coverage) -> Option<u64> {
    let Coverage::Packs { manifest, .. } = coverage else { return None };
    match Manifest::decode(manifest)? {
        Manifest::Outputs { removal_epoch, .. } => Some(removal_epoch),
        _ => None,
    }
}

impl Manifest {
    pub fn encode(&self) -> Vec<u8> {
        wire::encode_versioned(FORMAT_VERSION, self)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match bytes.split_first()? {
            (2, body) => wire::decode::<ManifestV2>(body).ok().map(Self::from),
            _ => wire::decode_versioned(FORMAT_VERSION, bytes).ok(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_object_of_a_version_2_manifest_may_be_an_upload() {
        let bytes = [&[2, 0, 1, 1, 32][..], &[7; 32], &[1], &[9; 12]].concat();
        let Some(Manifest::Listings(listings)) = Manifest::decode(&bytes) else {
            panic!("the manifest has no listings")
        };
        let (packs, objects) = (vec![Hash([7; 32])], vec![([9; 12], None)]);
        assert_eq!(listings, [Listing { packs, objects, non_upload_count: 0 }]);
    }
}
