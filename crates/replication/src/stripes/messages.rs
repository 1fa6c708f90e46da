//! The messages about shards.

use crate::messages::{UploadId, declare_rpcs};
use bytes::Bytes;
use hashfold_model::{Handle, Hash, ShardId, Stripe, StripeCode, TenantId};
use hashfold_store::Cell;
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::ops::Range;

declare_rpcs! {
    223: WriteCell => (),
    224: FinishShard => (),
    225: ConfirmShard => (),
    226: FindParts => Vec<Parts>,
    227: ReadShardHashes => Bytes,
    228: ReadCell => Cell,
    232: CacheBlob => (),
    233: RequestReconciliation => (),
}

#[derive(Serialize, Deserialize)]
pub struct WriteCell {
    pub upload: UploadId,
    pub tenant: TenantId,
    pub shard_index: u8,
    pub row: u64,
    /// That of the uploading node.
    pub sender_speed: crate::objects::SendingSpeed,
    pub cell: Cell,
}

/// Syncs the shard whose cells the receiver has verified and written.
#[derive(Serialize, Deserialize)]
pub struct FinishShard {
    pub upload: UploadId,
    pub stripe: Stripe,
    pub chunk_hashes: Bytes,
}

/// Refused unless the receiver has the synced shard, and is not about to drop it.
#[derive(Serialize, Deserialize)]
pub struct ConfirmShard {
    pub id: ShardId,
    pub reads_shard: bool,
}

/// The reply has an entry for each stripe. It promises nothing, since the receiver may drop a part next.
#[derive(Serialize, Deserialize)]
pub struct FindParts {
    pub stripes: Vec<Stripe>,
}

/// What one node stores durably of one blob.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parts {
    pub has_replica: bool,
    pub has_virtual_copy: bool,
    /// The code and the index of each.
    pub shards: SmallVec<[(StripeCode, u8); 1]>,
    pub has_space_for_shard: bool,
    /// See [`crate::state::State::is_lagging`].
    pub is_lagging: bool,
}

#[derive(Serialize, Deserialize)]
pub struct ReadShardHashes {
    pub id: ShardId,
}

#[derive(Serialize, Deserialize)]
pub struct ReadCell {
    pub id: ShardId,
    pub row: u64,
    /// The reply has these bytes of the cell, and the checksum of all.
    pub range: Range<u64>,
}

/// Makes the receiver fetch the blob into its cache, in the background.
#[derive(Serialize, Deserialize)]
pub struct CacheBlob {
    pub handle: Handle,
}

/// The receiver may have to complete the blobs' layouts, or to drop its parts of them.
#[derive(Serialize, Deserialize)]
pub struct RequestReconciliation {
    /// Each with whether the sender has just changed its layout.
    pub blobs: Vec<(Hash, bool)>,
}
