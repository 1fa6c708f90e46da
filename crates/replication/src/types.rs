//! The options, results and errors of the public interface.

use crate::DrainMark;
use crate::objects::{Grant, GrantState, ObjectRecord};
use futures::future::BoxFuture;
use hashfold_model::{Handle, Hash, Location, StepRecord, StoragePolicy, TenantId};
use serde::{Deserialize, Serialize};
use std::{fmt, sync::Arc, time::Duration};
use tokio::time::Instant;

#[derive(Clone, Debug)]
pub struct ReplicationOptions {
    /// Must differ at every start of a node.
    pub seed: u64,
    /// The wall clock at the start, in milliseconds since the Unix epoch.
    pub start_time_ms: u64,
    /// How long a node may be down before its replicas are copied elsewhere.
    pub repair_grace_period: Duration,
    /// The rate limit of each background task on an idle node. Under load it is an eighth.
    pub repair_bytes_per_second: u64,
    /// The pause between two verifications of all local durable copies.
    pub scrub_interval: Duration,
    /// Makes every reader pull from a holder, which saves a redirect but overloads the holders of
    /// a hot object. Turn it on only to measure forwarding (`journal/transfers.md`).
    pub pulls_from_holders: bool,
    /// `None` is safe only if the node's view is never outdated.
    pub read_barrier: Option<ReadBarrier>,
    /// With `None`, the default policy applies.
    pub storage_policy: Option<Arc<dyn PolicySource>>,
    /// With `None`, no grant is ever revoked.
    pub tombstones: Option<Arc<dyn Tombstones>>,
    /// `None` is safe only if the node is never removed.
    pub drain_mark: Option<Arc<dyn DrainMark>>,
    /// With `None`, damage does not count among the failures that can lose a record.
    pub damage_log: Option<Arc<dyn DamageLog>>,
    /// With `None`, no node is an outlier.
    pub speed_monitor: Option<Arc<dyn crate::SpeedMonitor>>,
}

impl ReplicationOptions {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            start_time_ms: 0,
            repair_grace_period: Duration::from_secs(60),
            repair_bytes_per_second: 128 << 20,
            scrub_interval: Duration::from_secs(7 * 24 * 3600),
            pulls_from_holders: false,
            read_barrier: None,
            storage_policy: None,
            tombstones: None,
            drain_mark: None,
            damage_log: None,
            speed_monitor: None,
        }
    }
}

/// The read barrier that ends the write of an object's record.
#[derive(Clone, Copy, Debug)]
pub enum WriteBarrier {
    Immediate,
    /// An upload that began at this time may wait longer, to spare the leader.
    AfterUpload(Instant),
    /// The write counts only once a later log entry has checked a [`hashfold_model::WriteCondition`]
    /// that this node had reached before it. A tree's record must not follow such a write of an entry.
    Omitted,
}

/// Resolves to true once the node's view has every change that was committed before the call, and
/// to false on a timeout. Its argument is the start of the upload that it ends, if any: a slow upload
/// may wait longer, to spare the leader.
#[derive(Clone)]
pub struct ReadBarrier(
    pub(crate) Arc<dyn Fn(Option<Instant>) -> BoxFuture<'static, bool> + Send + Sync>,
);

impl ReadBarrier {
    pub fn new(
        wait: impl Fn(Option<Instant>) -> BoxFuture<'static, bool> + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(wait))
    }
}

impl fmt::Debug for ReadBarrier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ReadBarrier")
    }
}

/// What the node's copy of the control log says about removals.
pub trait Tombstones: fmt::Debug + Send + Sync {
    /// The number of the tenant's removals that have ended.
    fn get_closed_epoch(&self, tenant: TenantId) -> u64;

    /// The epoch in which `tenant` last removed the object, or 0.
    fn read_tombstone(&self, tenant: TenantId, hash: Hash) -> Result<u64, Unavailable>;

    /// Whether a revoked grant may be newer than its tombstone, so that every copy must stay.
    fn is_collection_paused(&self) -> bool {
        false
    }
}

/// The policy in the node's copy of the control log.
pub trait PolicySource: fmt::Debug + Send + Sync {
    fn get_policy(&self) -> StoragePolicy;
}

pub trait DamageLog: fmt::Debug + Send + Sync {
    /// Resolves to true once the control log counts this node's disk as lost.
    fn record_damage(&self) -> BoxFuture<'_, bool>;
}

pub trait FaultReporter: Send + Sync {
    /// Resolves once a fault for `key` is committed. `record` has two or more outcomes. The same
    /// conflict may be reported many times, by several nodes.
    fn report_conflict(&self, key: Hash, record: StepRecord) -> BoxFuture<'static, ()>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// Reads one live replica.
    Fast,
    /// Merges the replicas of the holders, their substitutes and the previous holders.
    Thorough,
}

/// One node's view of replication. Each holder of an object counts it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    pub durable_object_count: u64,
    pub durable_bytes: u64,
    /// The two counts above include the shards.
    pub shard_count: u64,
    /// Blobs that this node has yet to see converted to the layout of the storage policy.
    pub unconverted_object_count: u64,
    /// Local objects of which another holder is down or lost its disk, and is not replaced yet.
    pub under_replicated_object_count: u64,
    /// The same for the ring segments in which this node has records.
    pub under_replicated_record_segment_count: u64,
    /// Local objects that belong on other nodes, and could not be handed off yet.
    pub misplaced_object_count: u64,
    pub misplaced_record_segment_count: u64,
    /// Changed nodes for which a comparison is scheduled or running. It is also positive while the
    /// other counts do not reflect the current view yet.
    pub pending_repair_count: u64,
    /// Objects without a reachable copy whose records this node holds.
    pub missing_object_count: u64,
    /// This and the following counts are totals since the node started.
    pub corrupt_copy_count: u64,
    pub repair_bytes: u64,
    /// Object bytes that other nodes fetched from this one.
    pub sent_bytes: u64,
    /// Object bytes that this node fetched.
    pub received_bytes: u64,
}

/// The operation may have taken effect in part, and is safe to repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("too few replicas are reachable")]
pub struct Unavailable;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LocateError {
    #[error("the object is not stored, or not granted to the tenant")]
    NotFound,
    /// The object may exist. An uploader can treat it as missing.
    #[error("no replica of the object's record is reachable")]
    Unavailable,
}

/// No reachable node supplied the object. It may still exist on an unreachable one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no reachable node has object {0}")]
pub struct Missing(pub Hash);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PersistError {
    /// The object, or this one that it reaches, must be recomputed.
    #[error("no reachable node has object {}", .0.hash)]
    Missing(Handle),
    #[error("too few replicas are reachable")]
    Unavailable,
}

/// What is known of a streamed blob before its bytes arrive.
#[derive(Clone, Copy, Debug)]
pub struct ExpectedBlob {
    /// Nothing is stored if the blob has another hash.
    pub hash: Option<Hash>,
    /// Only selects nodes that have enough space.
    pub size_bytes: Option<u64>,
}

impl From<Option<Hash>> for ExpectedBlob {
    fn from(hash: Option<Hash>) -> Self {
        Self { hash, size_bytes: None }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("too few replicas are reachable or have free space")]
    Unavailable,
    #[error("entry {name:?} of tree {tree} names {} with size {}, which is not stored", .entry.hash, .entry.size)]
    UnknownEntry { tree: Hash, name: String, entry: Handle },
    #[error("the bytes have hash {actual}, expected {expected}")]
    HashMismatch { expected: Hash, actual: Hash },
    #[error(
        "object {0} was deleted or released after the upload's epoch; repeat it with the current one"
    )]
    Removed(Hash),
    #[error("{0}")]
    Refused(String),
    #[error("cannot read the upload: {0}")]
    Body(std::io::Error),
}

impl From<Unavailable> for StoreError {
    fn from(_: Unavailable) -> Self {
        Self::Unavailable
    }
}

/// What an upload stores. Of its objects, a quota counts only those that the tenant lacks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UploadContents {
    /// The size of the objects whose hashes are not known yet.
    pub(crate) unhashed_bytes: u64,
    /// The hash and the size of each other object.
    pub(crate) objects: Vec<(Hash, u64)>,
}

impl From<u64> for UploadContents {
    fn from(unhashed_bytes: u64) -> Self {
        Self { unhashed_bytes, objects: Vec::new() }
    }
}

impl FromIterator<(Hash, u64)> for UploadContents {
    fn from_iter<I: IntoIterator<Item = (Hash, u64)>>(objects: I) -> Self {
        Self { unhashed_bytes: 0, objects: objects.into_iter().collect() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum QuotaError {
    #[error(
        "storing {size_bytes} bytes besides the tenant's {stored_bytes} exceeds the quota \
         storage_bytes = {limit_bytes}"
    )]
    Exceeded { limit_bytes: u64, stored_bytes: u64, size_bytes: u64 },
    /// The upload fits beside the stored bytes. A reservation may be that of its own failed attempt.
    #[error(
        "the tenant's uploads in progress reserve {reserved_bytes} bytes, so {size_bytes} more \
         besides its {stored_bytes} do not fit the quota storage_bytes = {limit_bytes} until they end"
    )]
    Reserved { limit_bytes: u64, stored_bytes: u64, reserved_bytes: u64, size_bytes: u64 },
    #[error("the tenant's stored bytes cannot be measured now")]
    Unavailable,
}

/// An object that is granted to a tenant.
#[derive(Clone, Debug)]
pub struct GrantedObject {
    pub hash: Hash,
    pub state: GrantState,
    /// The grant has every acknowledged epoch and pin.
    pub is_complete: bool,
    pub(crate) tenant: TenantId,
    pub(crate) tombstone: u64,
    pub(crate) record: ObjectRecord,
}

impl GrantedObject {
    pub fn get_grant(&self) -> &Grant {
        self.record.find_grant(self.tenant).expect("the state was derived from this grant")
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.record.get_stored_bytes()
    }

    pub fn has_tombstone(&self) -> bool {
        self.tombstone > 0
    }

    /// Whether only a deletion may remove the object. `was_record_lost` tells whether all replicas
    /// of its record were ever lost.
    pub fn may_be_upload(&self, was_record_lost: bool) -> bool {
        self.state == GrantState::Uploaded
            || self.get_grant().may_be_restored_upload(self.tombstone, was_record_lost)
    }

    /// Whether a job has stored the object too, so that its packs may list it as no upload.
    pub fn is_held_for_job(&self) -> bool {
        self.get_grant().is_held_for_job(self.tombstone)
    }

    pub fn get_location(&self) -> Location {
        let holders = self.record.placement.holders.clone();
        Location { handle: self.record.get_handle(self.hash), holders }
    }
}
