//! Every message of this crate. A reply of `None` is a refusal, which the caller treats as a
//! failed call.

use crate::QuotaError;
use crate::records::{PackedEntries, PackedKeys, TableId};
use bytes::Bytes;
use hashfold_model::{Handle, Hash, HashRange, Kind, NodeIndex, NodeList, Position, TenantId};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};

/// Methods from 250 are the same requests on the bulk lane.
macro_rules! declare_rpcs {
    ($($method:literal: $request:ty => $reply:ty,)*) => {$(
        impl Rpc for $request {
            const METHOD: u16 = $method;
            const LANE: Lane = Lane::Small;
            type Reply = Option<$reply>;
        }
    )*};
}

pub(crate) use declare_rpcs;

declare_rpcs! {
    200: WriteRecords => PackedEntries,
    201: ReadRecords => FoundRecords,
    202: CompareRecords => Comparison,
    210: StoreReplicas => StoredReplicas,
    211: WriteUploadChunk => (),
    212: FinishUpload => Vec<(NodeIndex, Handle)>,
    213: AbortUpload => (),
    214: ReadInventory => Inventory,
    215: ReserveStorage => Result<(), QuotaError>,
    216: ReleaseStorage => (),
    217: CheckSpace => Readiness,
    220: ReadObjects => Vec<Content>,
    222: FindObjects => Vec<u32>,
    230: RequestRepair => (),
    231: FindCopies => Vec<crate::Availability>,
}

/// Merges and syncs records. The reply lists only those that differ from the request afterwards.
#[derive(Serialize, Deserialize)]
pub struct WriteRecords {
    pub table: TableId,
    /// The records are another replica's, so nothing in them may be dropped.
    pub is_repair: bool,
    pub keys: PackedKeys,
    pub records: PackedEntries,
}

#[derive(Serialize, Deserialize)]
pub struct ReadRecords {
    pub table: TableId,
    pub keys: PackedKeys,
}

#[derive(Serialize, Deserialize)]
pub struct FoundRecords {
    /// The records that exist.
    pub entries: PackedEntries,
    /// The replica lost data recently, so it may have acknowledged others.
    pub is_incomplete: bool,
    /// A key that was not found is in a range of a recent [`AnnounceBacklog`].
    pub has_backlog: bool,
}

/// The sender has step records in `ranges` that it has not handed off to the receiver yet.
#[derive(Serialize, Deserialize)]
pub struct AnnounceBacklog {
    pub ranges: Vec<HashRange>,
}

impl Rpc for AnnounceBacklog {
    const METHOD: u16 = 203;
    const LANE: Lane = Lane::Small;
    type Reply = ();
}

/// Compares the records whose keys are in `first_key..=last_key`.
#[derive(Serialize, Deserialize)]
pub struct CompareRecords {
    pub table: TableId,
    pub first_key: Hash,
    pub last_key: Hash,
    /// The sender's records from `first_key` to `last_key`.
    pub record_count: usize,
    /// The wrapping sum of the sender's fingerprints.
    pub digest: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    /// The fingerprints of the receiver's records.
    Different(Vec<u64>),
}

/// Makes the receiver hold synced copies.
#[derive(Serialize, Deserialize)]
pub struct StoreReplicas {
    pub replicas: Vec<ReplicaOffer>,
}

/// Offsets into the request's offers.
#[derive(Serialize, Deserialize)]
pub struct StoredReplicas {
    /// The receiver has no synced copy of these.
    pub rejected_offsets: Vec<u32>,
    /// The large blobs of which it had no durable copy, and has hashed and synced one for this request.
    pub new_offsets: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct ReplicaOffer {
    pub handle: Handle,
    pub position: Position,
    pub source: ReplicaSource,
}

#[derive(Serialize, Deserialize)]
pub enum ReplicaSource {
    Inline(#[serde(deserialize_with = "hashfold_model::wire::deserialize_transient")] Bytes),
    /// Nodes to fetch from if the receiver has no intact copy. With none, the offer only confirms a
    /// copy.
    Nodes(NodeList),
    /// Only confirms a copy, and does not read one that the receiver's index lists.
    Index,
}

/// Chosen at random by the node that receives the upload from a client.
pub type UploadId = u128;

/// Asks whether the receiver can store a durable blob of `size_bytes`. It reserves nothing.
#[derive(Serialize, Deserialize)]
pub struct CheckSpace {
    pub size_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Readiness {
    Ready,
    /// It has space, but uploads have just given it up.
    Lagging,
    NoSpace,
}

/// Stores a chunk and passes it along `successors`. It is refused if no node stored it.
#[derive(Serialize, Deserialize)]
pub struct WriteUploadChunk {
    pub upload: UploadId,
    pub tenant: TenantId,
    pub successors: NodeList,
    /// The holder on which steps are expected to read the blob. The others bypass the page cache.
    pub sole_reader: Option<NodeIndex>,
    /// That of the uploading node.
    pub sender_speed: crate::objects::SendingSpeed,
    pub index: u64,
    #[serde(deserialize_with = "hashfold_model::wire::deserialize_transient")]
    pub bytes: Bytes,
}

/// The reply lists the nodes of the chain that synced the blob, with the handle that each computed.
#[derive(Clone, Serialize, Deserialize)]
pub struct FinishUpload {
    pub upload: UploadId,
    pub successors: NodeList,
    pub chunk_count: u64,
    pub expected_hash: Option<Hash>,
    pub position: Position,
}

#[derive(Serialize, Deserialize)]
pub struct AbortUpload {
    pub upload: UploadId,
    /// How long the upload has waited for the receiver, if that is the cause.
    pub lag: Option<std::time::Duration>,
}

/// The reply has one entry for each hash.
#[derive(Serialize, Deserialize)]
pub struct ReadObjects {
    pub hashes: Vec<Hash>,
    pub mode: ReadMode,
    /// In [`ReadMode::Forwarded`], the reader's [`TreePosition::depth`] for each hash.
    pub depths: Vec<u32>,
    /// The length of the reply for which the reader has chosen its lane and its timeout.
    pub expected_bytes: u64,
}

/// A reader's position in an object's broadcast tree.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TreePosition {
    /// The number of forwarders between the source and the reader.
    pub depth: u32,
    /// The nearest live ones, parent first.
    pub ancestors: NodeList,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReadMode {
    /// The receiver serves the object, or redirects to an earlier reader.
    Redirectable,
    /// The reader was redirected here, so the receiver waits for its own download.
    Forwarded,
    /// The receiver serves the object if it has all of it.
    Direct,
}

#[derive(Serialize, Deserialize)]
pub enum Content {
    Absent,
    Object(Kind, #[serde(deserialize_with = "hashfold_model::wire::deserialize_payload")] Bytes),
    /// The chunk hashes of a large blob, whose chunks are read with [`ReadChunk`].
    ChunkHashes(Bytes),
    Redirect(TreePosition),
    /// The reply was full or the object is still arriving. The reader asks again.
    Deferred,
    /// The length of a tree or a thunk that far exceeds `expected_bytes`. The reader asks again.
    Length(u64),
}

/// Refused unless the receiver has the chunk now, in a whole or a partial copy.
#[derive(Serialize, Deserialize)]
pub struct ReadChunk {
    pub hash: Hash,
    pub index: u64,
}

impl Rpc for ReadChunk {
    const METHOD: u16 = 221;
    const LANE: Lane = Lane::Small;
    type Reply = Option<Bytes>;

    fn into_raw_reply(reply: Self::Reply) -> Result<Bytes, Self::Reply> {
        reply.ok_or(None)
    }

    fn from_raw_reply(bytes: Bytes) -> Option<Self::Reply> {
        Some(Some(bytes))
    }
}

/// The reply lists the offsets of the objects that the receiver has, cached or durable.
#[derive(Serialize, Deserialize)]
pub struct FindObjects {
    pub hashes: PackedKeys,
}

/// The reply tells for each object whether the receiver has a durable copy.
#[derive(Serialize, Deserialize)]
pub struct FindCopies {
    pub hashes: Vec<Hash>,
}

/// The sender may lack records or replicas that it shares with the receiver.
#[derive(Serialize, Deserialize)]
pub struct RequestRepair {
    /// The sender knows that it lost data, so the repair starts without a grace period.
    pub has_lost_data: bool,
}

/// Sums the segments of which the receiver is the first stable holder outside `excluded_nodes`, and
/// lists its objects in those that have none. Refused unless the receiver has that view.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadInventory {
    pub tenant: TenantId,
    pub lists_trees: bool,
    pub excluded_nodes: Vec<NodeIndex>,
    /// The hash prefixes, sorted, of objects that must be listed and not summed.
    pub listed_prefixes: Vec<u64>,
    pub view_version: u64,
    /// Sorted. The sender lists them, since a confirmation changes them within one version.
    pub unstable_nodes: Vec<NodeIndex>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Inventory {
    /// The tenant's total, once the replies are merged.
    #[serde(skip)]
    pub stored_bytes: u64,
    /// The first position and the stored bytes of each segment that the receiver holds.
    pub segment_sums: Vec<(Position, u64)>,
    /// The hash's prefix and the size of each object that `segment_sums` of no node includes.
    pub unsummed_objects: Vec<(u64, u64)>,
    /// The same for the records that the receiver has as a substitute, and that their holders may
    /// or may not have.
    pub stray_objects: Vec<(u64, u64)>,
    /// Every tree that the receiver's records show as the tenant's upload.
    pub trees: Vec<Hash>,
    /// As in [`FoundRecords`].
    pub is_incomplete: bool,
}

#[derive(Serialize, Deserialize)]
pub struct ReserveStorage {
    pub tenant: TenantId,
    pub id: UploadId,
    /// `None` renews a reservation.
    pub limit_bytes: Option<u64>,
    pub contents: crate::UploadContents,
}

#[derive(Serialize, Deserialize)]
pub struct ReleaseStorage {
    pub tenant: TenantId,
    pub id: UploadId,
}
