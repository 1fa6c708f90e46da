//! Replicated records and objects, transfers between nodes, and repair.
//!
//! This crate does not depend on the control log: it follows a [`ClusterView`] and reports
//! conflicts to a [`FaultReporter`]. `docs/replication.md` describes the protocols.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod export;
mod messages;
mod objects;
mod placement;
mod quorum;
mod records;
mod repair;
mod retired_parts;
mod slow_nodes;
mod state;
mod stripes;
#[cfg(test)]
mod tests;
mod transfer;
mod types;
mod write_gate;

pub use export::{ExportCursor, ExportPage, ExportedObject, ExportedRecord, FeedMark};
pub use objects::RevokedUpload;
pub use objects::{FencingToken, Grant, GrantState, UNKNOWN_PIN};
pub use placement::{PREVIOUS_VIEW_RETENTION, is_development_cluster};
pub use quorum::split_by_size;
pub use records::{TableId, count_object_records};
pub use repair::{Availability, RepairTracker};
pub use slow_nodes::SpeedMonitor;
pub use stripes::remove_stop_check_marker;
pub use transfer::{BlobReader, Caching, ChunkWait, ObjectLoader, ReadPredictor, TransferMeter};
pub use types::{
    DamageLog, Effort, ExpectedBlob, FaultReporter, GrantedObject, Health, LocateError, Missing,
    PersistError, PolicySource, QuotaError, ReadBarrier, ReplicationOptions, StoreError,
    Tombstones, Unavailable, UploadContents, WriteBarrier,
};
pub use write_gate::DrainMark;

use bytes::Bytes;
use futures::Stream;
use hashfold_model::{
    ClusterView, Handle, Hash, Location, NodeIndex, NodeList, Object, Position, Set, StepRecord,
    TenantId, Tree,
};
use hashfold_store::{Disk, ObjectStore};
use hashfold_transport::{Tasks, Transport, watch};
use parking_lot::Mutex;
use placement::PlacementHistory;
use records::{OBJECT_TABLE_NAME, RecordTable};
use state::State;
use std::collections::BTreeSet;
use std::sync::Arc;

/// One node's access to the cluster's records and objects. Every method is cancel-safe, and
/// methods that take a list return one result for each item, in the same order.
#[derive(Clone)]
pub struct Replication {
    state: Arc<State>,
}

/// The reply to a write of step records.
#[derive(Default)]
pub struct WrittenRecords {
    /// Each is merged with the sets of its replicas.
    pub records: Vec<StepRecord>,
    /// The records that reached only substitutes, although the view has their first three voters
    /// as holders. Another writer may ask only those three.
    pub stray_indexes: Vec<usize>,
    /// The view's holders that have not acknowledged one of their records.
    pub bypassed_holders: BTreeSet<NodeIndex>,
}

impl Replication {
    pub fn start(
        options: ReplicationOptions,
        disk: Arc<dyn Disk>,
        store: Arc<ObjectStore>,
        transport: Transport,
        tasks: Tasks,
        view: watch::Receiver<Arc<ClusterView>>,
        reporter: Arc<dyn FaultReporter>,
    ) -> hashfold_store::Result<Self> {
        let placement_history = Mutex::new(PlacementHistory::new(view.borrow().clone()));
        let stop_check_marker =
            stripes::StopCheckMarker::open(disk.clone(), options.start_time_ms)?;
        let state = Arc::new(State {
            options,
            local_index: transport.get_local_index(),
            stop_check_marker,
            step_table: RecordTable::open(disk.clone(), "step_records", &tasks)?,
            object_table: RecordTable::open(disk, OBJECT_TABLE_NAME, &tasks)?,
            transport,
            tasks,
            store,
            view,
            placement_history,
            hedge_policy: Mutex::default(),
            reporter,
            reported_keys: Mutex::default(),
            incoming_uploads: Default::default(),
            accounts: Default::default(),
            collector: Default::default(),
            transfers: Default::default(),
            repair: Default::default(),
            retired_parts: Default::default(),
            stripes: Default::default(),
            write_gate: Default::default(),
            feed: Default::default(),
        });
        records::register_handlers(&state);
        objects::register_handlers(&state);
        transfer::register_handlers(&state);
        slow_nodes::register_handlers(&state);
        records::start_announcements(&state);
        repair::start_tasks(&state);
        stripes::start_tasks(&state);
        Ok(Self { state })
    }

    /// The state, for a call that background work should yield to.
    fn begin_foreground_work(&self) -> &Arc<State> {
        self.state.repair.record_foreground_work();
        &self.state
    }

    /// Whether no later view than `view` was committed before the call.
    pub async fn is_view_current(&self, view: &ClusterView) -> bool {
        self.state.is_view_current(view).await
    }

    /// An unreachable record is a miss. A record that is read may not be acknowledged yet.
    pub async fn read_step_records(
        &self,
        keys: &[Hash],
        effort: Effort,
    ) -> Vec<Option<StepRecord>> {
        let state = self.begin_foreground_work();
        match effort {
            Effort::Fast => state.read_records(keys).await,
            Effort::Thorough => {
                let has_outcome = |record: &StepRecord| !record.evidence.is_empty();
                state.read_all_replicas(keys, has_outcome).await
            }
        }
    }

    /// Like a thorough read of one record, but silence is an error unless the record satisfies
    /// `is_sufficient`.
    pub async fn search_step_record(
        &self,
        key: Hash,
        is_sufficient: impl Fn(&StepRecord) -> bool,
    ) -> Result<Option<StepRecord>, Unavailable> {
        let state = self.begin_foreground_work();
        let (record, conclusion) = state.search_records(&[key], is_sufficient).await.remove(0);
        conclusion.map(|()| record)
    }

    /// Syncs each record on three replicas (I6, I8), and returns the union of their sets. A
    /// conflict is reported before it returns. A record that is only a claim is returned unchanged,
    /// unless a replica has another payment or a conflict.
    pub async fn write_step_records(
        &self,
        records: Vec<(Hash, StepRecord)>,
    ) -> Result<Vec<StepRecord>, Unavailable> {
        Ok(self.write_claim_records(records).await?.records)
    }

    /// Like [`Self::write_step_records`], for records that every later writer must find.
    pub async fn write_claim_records(
        &self,
        records: Vec<(Hash, StepRecord)>,
    ) -> Result<WrittenRecords, Unavailable> {
        self.begin_foreground_work().write_step_records(records).await
    }

    /// Like a thorough read, with an error for each record of which silent nodes may have a part.
    pub async fn search_step_records(
        &self,
        keys: &[Hash],
    ) -> Vec<(Option<StepRecord>, Result<(), Unavailable>)> {
        self.begin_foreground_work().search_records(keys, |_| false).await
    }

    /// The indexes of the `keys` of which a usual holder has failed or joined recently. The union
    /// that a write of such a key returns may lack a write that went to substitutes.
    pub fn list_displaced_records<'a>(&self, keys: impl Iterator<Item = &'a Hash>) -> Vec<usize> {
        let router = self.state.create_router();
        let now = tokio::time::Instant::now();
        let bypassed_nodes = self.state.placement_history.lock().bypassed_nodes.list_current(now);
        let mut segments = placement::SegmentCache::new(router.view(), |position| {
            !router.has_stable_holders(position, &bypassed_nodes)
        });
        let displaced = keys.enumerate().filter(|(_, key)| *segments.get(key.get_prefix()));
        displaced.map(|(index, _)| index).collect()
    }

    /// Finds durable objects. With a `tenant`, only those that are granted to it.
    pub async fn locate_objects(
        &self,
        tenant: Option<TenantId>,
        hashes: &[Hash],
    ) -> Vec<Result<Location, LocateError>> {
        self.begin_foreground_work().locate_objects(tenant, hashes).await
    }

    /// Makes the records of the tenant's objects durable. A lookup may have read the only replica of
    /// a write that was never acknowledged.
    pub async fn confirm_object_records(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Vec<Result<(), LocateError>> {
        self.begin_foreground_work().confirm_object_records(tenant, hashes).await
    }

    /// Stores an upload at one position. See [`Self::store_placed_objects`].
    pub async fn store_objects(
        &self,
        tenant: TenantId,
        position: Position,
        objects: Vec<Object>,
    ) -> Result<(), StoreError> {
        let objects = objects.into_iter().map(|object| (object, position));
        self.store_placed_objects(tenant, objects.collect()).await
    }

    /// [`Self::store_granted_objects`] as an upload, which is not ordered with removals.
    pub async fn store_placed_objects(
        &self,
        tenant: TenantId,
        objects: Vec<(Object, Position)>,
    ) -> Result<(), StoreError> {
        let grant = Grant::for_upload(tenant, self.state.get_closed_epoch(tenant));
        self.store_granted_objects(&grant, objects).await
    }

    /// Stores objects on three nodes, and records `grant` (I8). Each entry of a tree must be
    /// granted already or be among `objects`, in any order.
    pub async fn store_granted_objects(
        &self,
        grant: &Grant,
        objects: Vec<(Object, Position)>,
    ) -> Result<(), StoreError> {
        self.begin_foreground_work().store_objects(grant, objects).await
    }

    /// The memory of one [`Self::store_stream`], besides the chunks that all streams share.
    pub fn estimate_stream_bytes(&self, tenant: TenantId, size_bytes: Option<u64>) -> u64 {
        self.state.estimate_stream_bytes(tenant, size_bytes)
    }

    /// Stores a blob of any size with bounded memory.
    pub async fn store_stream(
        &self,
        grant: &Grant,
        position: Position,
        expected: impl Into<ExpectedBlob>,
        body: impl Stream<Item = std::io::Result<Bytes>> + Send,
    ) -> Result<Handle, StoreError> {
        self.begin_foreground_work()
            .store_stream(grant, position, expected.into(), Box::pin(body))
            .await
    }

    /// Confirms each result, with everything that it reaches, on three voters, and records
    /// `grant`. An object that is not durable yet is fetched to this node first.
    pub async fn persist_objects(
        &self,
        grant: Grant,
        objects: Vec<Location>,
    ) -> Vec<Result<(), PersistError>> {
        self.begin_foreground_work()
            .persist_objects(grant, objects, async { true }, WriteBarrier::Immediate)
            .await
    }

    /// Like [`Self::persist_objects`], but awaits `may_grant` between the copies and their records.
    /// If it is false, nothing is granted and every result is `Unavailable`.
    pub async fn persist_objects_if(
        &self,
        grant: Grant,
        objects: Vec<Location>,
        may_grant: impl Future<Output = bool>,
        barrier: WriteBarrier,
    ) -> Vec<Result<(), PersistError>> {
        self.begin_foreground_work().persist_objects(grant, objects, may_grant, barrier).await
    }

    /// Those of `hashes` that are granted to `tenant`. Their copies are confirmed with
    /// `confirms_all`, and also if a deletion may have removed them during an unfinished upload.
    pub async fn find_stored_objects(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
        confirms_all: bool,
    ) -> Set<Hash> {
        self.state.find_stored_objects(tenant, hashes, GrantState::HeldForRoot, confirms_all).await
    }

    /// Like [`Self::find_stored_objects`], for the objects whose grants have `minimum_state`.
    pub async fn find_uploaded_objects(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
        minimum_state: GrantState,
        confirms_all: bool,
    ) -> Set<Hash> {
        self.state.find_stored_objects(tenant, hashes, minimum_state, confirms_all).await
    }

    /// Those of `hashes` that `tenant` has removed, and that no reachable record grants again.
    pub async fn find_deleted_objects(&self, tenant: TenantId, hashes: &[Hash]) -> Set<Hash> {
        self.state.find_deleted_objects(tenant, hashes).await
    }

    /// Like [`Self::persist_objects`] for objects that are already granted to `tenant`.
    /// It restores three copies at once, without waiting for repair.
    pub async fn confirm_objects(
        &self,
        tenant: TenantId,
        objects: Vec<Location>,
    ) -> Vec<Result<(), PersistError>> {
        self.state
            .persist_objects(Grant::new(tenant), objects, async { true }, WriteBarrier::Immediate)
            .await
    }

    /// Brings objects into the local cache, each once however many callers ask. Pin an object
    /// first if it must not be evicted before it is read.
    pub async fn fetch_objects(
        &self,
        objects: Vec<Location>,
        meter: &TransferMeter,
    ) -> Vec<Result<(), Missing>> {
        self.begin_foreground_work().fetch_objects(objects, meter).await
    }

    /// Like [`Self::fetch_objects`], with everything that a tree reaches. An error names one
    /// missing object.
    pub async fn fetch_closures(
        &self,
        objects: Vec<Location>,
        meter: &TransferMeter,
    ) -> Vec<Result<(), Missing>> {
        self.begin_foreground_work().fetch_closures(objects, meter).await
    }

    /// `tree` and what it reaches through the trees that can be fetched.
    pub async fn list_closure(&self, tree: Location, meter: &TransferMeter) -> Vec<Location> {
        self.begin_foreground_work().expand_closure(vec![tree], meter).await.objects
    }

    /// Those of `hashes` that no other node admits to having, and that no stripe decodes.
    pub async fn find_missing_objects(&self, hashes: Vec<Hash>) -> Vec<Hash> {
        if hashes.is_empty() {
            return hashes;
        }
        let sources = self.begin_foreground_work().search_every_node(&hashes).await;
        let missing = hashes.into_iter().zip(sources).filter(|(_, nodes)| nodes.is_empty());
        let mut hashes = Vec::from_iter(missing.map(|(hash, _)| hash));
        let striped_hashes = self.find_decodable_stripes(&hashes).await;
        hashes.retain(|hash| !striped_hashes.contains(hash));
        hashes
    }

    /// Those of `hashes` that are striped, and of which enough shards are reachable now.
    pub async fn find_decodable_stripes(&self, hashes: &[Hash]) -> Set<Hash> {
        self.state.find_decodable_stripes(hashes).await
    }

    /// Returns a tree, a thunk or a blob of at most one chunk, by its hash alone.
    pub async fn fetch_by_hash(
        &self,
        hash: Hash,
        hints: NodeList,
        meter: &TransferMeter,
    ) -> Result<Object, Missing> {
        self.begin_foreground_work().fetch_by_hash(hash, hints, meter).await
    }

    /// Returns verified bytes of `blob`, cut at its end. Only the covering chunks move, and a range
    /// within one chunk is not copied. [`Self::open_blob`] also reads ahead.
    pub async fn read_range(
        &self,
        blob: &Location,
        offset: u64,
        length: u64,
        meter: &TransferMeter,
    ) -> Result<Bytes, Missing> {
        self.begin_foreground_work().read_range(blob, offset, length, meter).await
    }

    /// Returns the verified bytes of blobs of at most one chunk, and does not cache them. A blob is
    /// `None` if the first source that is tried does not supply it.
    pub async fn read_small_blobs(
        &self,
        blobs: &[Location],
        meter: &TransferMeter,
    ) -> Vec<Option<Bytes>> {
        self.begin_foreground_work().read_small_blobs(blobs, meter).await
    }

    /// The total size of the distinct objects that are granted to `tenant`, uploads and results.
    /// It asks every node.
    pub async fn measure_stored_bytes(&self, tenant: TenantId) -> Result<u64, Unavailable> {
        Ok(self.state.read_inventory(tenant, false).await?.stored_bytes)
    }

    /// Every tree that `tenant` has uploaded. It asks every node.
    pub async fn list_uploaded_trees(&self, tenant: TenantId) -> Result<Set<Hash>, Unavailable> {
        Ok(self.state.read_inventory(tenant, true).await?.trees.into_iter().collect())
    }

    /// Runs `upload`, which stores at most `contents`, unless the tenant's stored bytes and its
    /// uploads in progress on all nodes would then exceed `limit_bytes`.
    pub async fn run_within_quota<T>(
        &self,
        tenant: TenantId,
        limit_bytes: u64,
        contents: impl Into<UploadContents>,
        upload: impl Future<Output = T>,
    ) -> Result<T, QuotaError> {
        self.state.run_within_quota(tenant, limit_bytes, contents.into(), upload).await
    }

    /// Only with `merges_replicas` can a grant be complete.
    pub async fn read_grants(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
        merges_replicas: bool,
    ) -> Vec<Result<GrantedObject, LocateError>> {
        self.state.read_grants(tenant, hashes, merges_replicas).await
    }

    /// Merges `grant` into the records of `objects`, whose copies a root or a grant must be keeping.
    pub async fn extend_grants(
        &self,
        objects: Vec<GrantedObject>,
        grant: &Grant,
    ) -> Result<(), Unavailable> {
        self.state.extend_grants(objects, grant).await
    }

    /// Decodes `trees`. One that no reachable node has is `None`.
    pub async fn fetch_trees(&self, trees: &[Location]) -> Vec<Option<Tree>> {
        self.state.fetch_trees(trees, &TransferMeter::default()).await
    }

    /// Removes the local copies of those of `hashes` whose grants are all revoked. Returns false if
    /// that could not be decided for one.
    pub async fn collect_objects(&self, hashes: Vec<Hash>) -> bool {
        self.state.collect_objects(hashes).await
    }

    pub fn get_health(&self) -> Health {
        self.state.get_health()
    }

    /// Resolves once this node is draining and has handed off every record and durable object.
    pub async fn wait_until_drained(&self) {
        self.state.wait_until_drained().await;
    }
}
