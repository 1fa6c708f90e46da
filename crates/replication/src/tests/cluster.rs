//! A simulated cluster whose view the test controls, and generators of test data.

use crate::messages::ReadRecords;
use crate::records::{Record, TableId};
use crate::{FaultReporter, ReadBarrier, Replication, ReplicationOptions, TransferMeter};
use bytes::Bytes;
use futures::future::BoxFuture;
use hashfold_model::{
    ClusterView, Evidence, Hash, Location, Member, NodeIndex, NodeList, Object, Outcome,
    StepRecord, TenantId, Tree, TreeEntry,
};
use hashfold_store::{ObjectStore, ObjectStoreOptions, SimulatedDisk};
use hashfold_transport::{Rpc, Tasks, simulated::SimulatedNetwork, watch};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

pub const TENANT: TenantId = TenantId(1);
pub const OTHER_TENANT: TenantId = TenantId(2);
pub const GRACE_PERIOD: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct ConflictLog(pub Mutex<BTreeSet<Hash>>);

impl FaultReporter for ConflictLog {
    fn report_conflict(&self, key: Hash, record: StepRecord) -> BoxFuture<'static, ()> {
        assert!(record.has_conflict());
        self.0.lock().insert(key);
        Box::pin(async {})
    }
}

pub struct TestNode {
    pub disk: SimulatedDisk,
    pub tasks: Tasks,
    pub store: Arc<ObjectStore>,
    pub replication: Replication,
}

pub struct TestCluster {
    pub network: SimulatedNetwork,
    pub nodes: Vec<TestNode>,
    pub conflicts: Arc<ConflictLog>,
    pub options: ReplicationOptions,
    store_options: ObjectStoreOptions,
    view: watch::Sender<Arc<ClusterView>>,
    started_at: tokio::time::Instant,
}

impl TestCluster {
    pub fn start(node_count: u32) -> Self {
        Self::start_with_options(node_count, ReplicationOptions::new(1))
    }

    pub fn start_with_options(node_count: u32, options: ReplicationOptions) -> Self {
        Self::start_with_stores(node_count, options, ObjectStoreOptions::default())
    }

    pub fn start_with_stores(
        node_count: u32,
        options: ReplicationOptions,
        store_options: ObjectStoreOptions,
    ) -> Self {
        let members = (0..node_count).map(Member::new_voter).collect();
        let mut cluster = Self {
            network: SimulatedNetwork::new(options.seed),
            nodes: Vec::new(),
            conflicts: Arc::default(),
            options,
            store_options,
            view: watch::Sender::new(Arc::new(ClusterView::new(1, members))),
            started_at: tokio::time::Instant::now(),
        };
        for index in 0..node_count {
            let node = cluster.start_node(index, SimulatedDisk::new(index.into()));
            cluster.nodes.push(node);
        }
        cluster
    }

    pub fn read_clock_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

    fn start_node(&mut self, index: NodeIndex, disk: SimulatedDisk) -> TestNode {
        self.start_node_with_view(index, disk, self.view.subscribe())
    }

    fn start_node_with_view(
        &mut self,
        index: NodeIndex,
        disk: SimulatedDisk,
        view: watch::Receiver<Arc<ClusterView>>,
    ) -> TestNode {
        self.options.seed += 1;
        self.options.start_time_ms = self.read_clock_ms();
        let tasks = Tasks::simulated();
        let store = ObjectStore::open(Arc::new(disk.clone()), self.store_options.clone(), &tasks);
        let store = Arc::new(store.unwrap());
        let replication = Replication::start(
            self.options.clone(),
            Arc::new(disk.clone()),
            store.clone(),
            self.network.attach(index, &tasks),
            tasks.clone(),
            view,
            self.conflicts.clone(),
        );
        TestNode { disk, tasks, store, replication: replication.unwrap() }
    }

    pub fn get_node(&self, index: NodeIndex) -> &TestNode {
        &self.nodes[index as usize]
    }

    pub fn get_replication(&self, index: NodeIndex) -> &Replication {
        &self.get_node(index).replication
    }

    pub fn get_view(&self) -> Arc<ClusterView> {
        self.view.borrow().clone()
    }

    /// Cuts the node's power. The view does not change.
    pub fn crash_node(&self, index: NodeIndex) {
        self.get_node(index).tasks.shut_down();
        self.get_node(index).disk.crash();
    }

    pub fn restart_node(&mut self, index: NodeIndex) {
        self.get_node(index).disk.fail_next_syncs(0);
        self.crash_node(index);
        self.nodes[index as usize] = self.start_node(index, self.get_node(index).disk.clone());
    }

    /// The node misses all later views. Its read barrier delivers the current one, or fails unless
    /// `is_leader_reachable`.
    pub fn restart_with_stale_view(&mut self, index: NodeIndex, is_leader_reachable: bool) {
        let (stale_view, current_view) =
            (watch::Sender::new(self.get_view()), self.view.subscribe());
        let receiver = stale_view.subscribe();
        self.options.read_barrier = Some(ReadBarrier::new(move |_| {
            if is_leader_reachable {
                stale_view.send_replace(current_view.borrow().clone());
            }
            Box::pin(async move { is_leader_reachable })
        }));
        self.crash_node(index);
        let disk = self.get_node(index).disk.clone();
        self.nodes[index as usize] = self.start_node_with_view(index, disk, receiver);
        self.options.read_barrier = None;
    }

    /// The node learns views only from its read barriers, whose replies arrive after `delay`.
    pub fn restart_with_delayed_barriers(&mut self, index: NodeIndex, delay: Duration) {
        let (local_view, current_view) =
            (Arc::new(watch::Sender::new(self.get_view())), self.view.subscribe());
        let receiver = local_view.subscribe();
        self.options.read_barrier = Some(ReadBarrier::new(move |_| {
            let (local_view, view) = (local_view.clone(), current_view.borrow().clone());
            Box::pin(async move {
                sleep(delay).await;
                local_view.send_replace(view);
                true
            })
        }));
        self.crash_node(index);
        let disk = self.get_node(index).disk.clone();
        self.nodes[index as usize] = self.start_node_with_view(index, disk, receiver);
        self.options.read_barrier = None;
    }

    pub fn wipe_node(&mut self, index: NodeIndex) {
        self.crash_node(index);
        self.get_node(index).disk.wipe();
        self.update_member(index, |member| member.incarnation += 1);
        self.restart_node(index);
    }

    pub fn add_node(&mut self) -> NodeIndex {
        let index = self.nodes.len() as NodeIndex;
        let node = self.start_node(index, SimulatedDisk::new(index.into()));
        self.nodes.push(node);
        self.update_members(|members| members.push(Member::new_voter(index)));
        index
    }

    pub fn update_members(&self, update: impl FnOnce(&mut Vec<Member>)) {
        let view = self.get_view();
        let mut members = view.members().to_vec();
        update(&mut members);
        let mut stability = view.stability().clone();
        let is_drained = |node| {
            view.find_member(node).is_some_and(|m| m.role == hashfold_model::MemberRole::Draining)
        };
        stability.record_changes(view.version() + 1, view.members(), &members, is_drained);
        let view = ClusterView::new(view.version() + 1, members).with_stability(stability);
        self.view.send_replace(Arc::new(view));
    }

    /// Records the repairs that `node` finds complete, as the leader does. Returns whether all are.
    pub async fn confirm_placement(&self, node: NodeIndex) -> bool {
        let (replication, tracker) = (self.get_replication(node), &mut Default::default());
        // A change is confirmed in part only after two rounds.
        replication.collect_confirmations(tracker).await;
        let (confirmations, _) = replication.collect_confirmations(tracker).await;
        self.update_stability(|stability| {
            confirmations.iter().for_each(|confirmation| _ = stability.confirm_repair(confirmation))
        });
        self.get_view().stability().is_confirmed()
    }

    pub fn update_stability(&self, update: impl FnOnce(&mut hashfold_model::Stability)) {
        let view = ClusterView::clone(&self.get_view());
        let mut stability = view.stability().clone();
        update(&mut stability);
        self.view.send_replace(Arc::new(view.with_stability(stability)));
    }

    pub async fn wait_until_confirmed(&self, node: NodeIndex) {
        let deadline = Instant::now() + Duration::from_secs(600);
        while !self.confirm_placement(node).await {
            assert!(Instant::now() < deadline, "timeout with {:?}", self.get_view().stability());
            sleep(Duration::from_secs(1)).await;
        }
    }

    pub fn update_member(&self, index: NodeIndex, update: impl FnOnce(&mut Member)) {
        self.update_members(|members| {
            update(members.iter_mut().find(|member| member.index == index).unwrap())
        });
    }

    pub fn set_up(&self, index: NodeIndex, is_up: bool) {
        self.update_member(index, |member| member.is_up = is_up);
    }

    fn list_running_nodes(&self, predicate: impl Fn(&TestNode) -> bool) -> NodeList {
        let nodes = (0..)
            .zip(&self.nodes)
            .filter(|(_, node)| !node.tasks.is_shut_down() && predicate(node));
        nodes.map(|(index, _)| index).collect()
    }

    pub fn list_object_holders(&self, hash: &Hash) -> NodeList {
        self.list_running_nodes(|node| node.store.is_durable(hash))
    }

    pub fn list_record_holders(&self, table: TableId, key: &Hash) -> NodeList {
        self.list_running_nodes(|node| {
            node.replication.state.get_table(table).table.get(key).unwrap().is_some()
        })
    }

    pub fn read_local_record<R: Record>(&self, index: NodeIndex, key: &Hash) -> Option<R> {
        R::decode(&self.get_replication(index).state.get_table(R::TABLE).table.get(key).unwrap()?)
    }

    /// The `ReadRecords` requests that `node` has sent or served.
    pub fn count_read_requests(&self, node: NodeIndex) -> u64 {
        let counts = self.get_replication(node).state.transport.list_method_counts();
        let counts = counts.iter().find(|counts| counts.method == ReadRecords::METHOD);
        counts.map_or(0, |counts| counts.request_count)
    }

    /// The holders that the view prescribes, in ascending order.
    pub fn list_expected_holders(&self, position: u64) -> NodeList {
        let mut holders = self.get_view().select_holders(position);
        holders.sort_unstable();
        holders
    }

    /// As `locate_objects` lists them: the first of the ring, then the others.
    pub fn list_located_holders(&self, position: u64) -> NodeList {
        let mut holders = self.get_view().select_holders(position);
        holders[1..].sort_unstable();
        holders
    }

    pub fn is_record_placed(&self, table: TableId, key: &Hash) -> bool {
        self.list_record_holders(table, key) == self.list_expected_holders(key.get_prefix())
    }

    /// Whether the object and its record are on exactly their holders.
    pub fn is_object_placed(&self, (object, position): &(Object, u64)) -> bool {
        let hash = object.handle().hash;
        self.list_object_holders(&hash) == self.list_expected_holders(*position)
            && self.is_record_placed(TableId::Objects, &hash)
    }

    /// Polls `condition` for ten simulated minutes.
    pub async fn wait_until(&self, description: &str, condition: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(600);
        while !condition(self) {
            assert!(Instant::now() < deadline, "timeout while waiting until {description}");
            sleep(Duration::from_millis(500)).await;
        }
    }

    /// Fetches `object` to a node with no hints, and compares its bytes.
    pub async fn assert_fetchable(&self, index: NodeIndex, object: &Object) {
        let location = create_location(object, &[]);
        let results = self
            .get_replication(index)
            .fetch_objects(vec![location], &TransferMeter::default())
            .await;
        assert_eq!(results, [Ok(())]);
        let stored = self.get_node(index).store.read_object(&object.handle().hash).unwrap();
        assert!(
            stored.as_ref() == Some(object),
            "node {index} has other bytes for {:?}",
            object.handle()
        );
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        self.nodes.iter().for_each(|node| node.tasks.shut_down());
    }
}

pub fn create_key(seed: u64) -> Hash {
    blake3::hash(&seed.to_le_bytes()).into()
}

pub fn create_blob(seed: u64, size_bytes: usize) -> Object {
    let mut bytes = vec![0; size_bytes];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    Object::from_blob(Bytes::from(bytes))
}

/// Small blobs at scattered positions.
pub fn create_placed_blobs(seeds: std::ops::Range<u64>) -> Vec<(Object, u64)> {
    seeds.map(|seed| (create_blob(seed, 100), create_key(seed).get_prefix())).collect()
}

pub fn create_tree(entries: &[&Object]) -> Object {
    let create_entry = |(index, entry): (usize, &&Object)| TreeEntry {
        name: index.to_string(),
        handle: entry.handle(),
    };
    Object::from_tree(&Tree::new(entries.iter().enumerate().map(create_entry).collect()).unwrap())
}

pub fn create_location(object: &Object, holders: &[NodeIndex]) -> Location {
    Location { handle: object.handle(), holders: holders.into() }
}

pub fn create_step_record(outcome_seed: u64) -> StepRecord {
    let outcome = Outcome::Value(create_blob(outcome_seed, 8).handle());
    StepRecord { evidence: [Evidence { outcome, node: 0 }].into(), ..Default::default() }
}

pub fn create_step_records(seeds: std::ops::Range<u64>) -> Vec<(Hash, StepRecord)> {
    seeds.map(|seed| (create_key(seed), create_step_record(seed))).collect()
}

pub fn list_keys<T>(records: &[(Hash, T)]) -> Vec<Hash> {
    records.iter().map(|(key, _)| *key).collect()
}

pub fn list_hashes(objects: &[(Object, u64)]) -> Vec<Hash> {
    objects.iter().map(|(object, _)| object.handle().hash).collect()
}
