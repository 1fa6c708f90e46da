//! A simulated cluster whose nodes run the control log, replication and the archive.

use bytes::Bytes;
use futures::future::BoxFuture;
use hashfold_archive::{Archive, ArchiveOptions, CoverJob, Priority};
use hashfold_control::{
    Attachment, Bootstrap, Command, Control, ControlOptions, EndState, JobEnd, JobSpec,
    MemoryPermit, NodeDescriptor, hash_token,
};
use hashfold_model::{
    Coverage, Hash, JobId, NodeIndex, Object, StepRecord, TenantId, Tree, TreeEntry,
};
use hashfold_replication::{
    FaultReporter, FencingToken, Replication, ReplicationOptions, TransferMeter,
};
use hashfold_store::{ObjectStore, ObjectStoreOptions, SimulatedDisk};
use hashfold_transport::{Tasks, Transport, simulated::SimulatedNetwork};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

pub const TENANT: TenantId = TenantId(0);
pub const TOKEN: FencingToken = FencingToken { tenant: TENANT, epoch: 0 };
pub const RETENTION: Duration = Duration::from_secs(800);
pub const SCRUB_INTERVAL: Duration = Duration::from_secs(100);
const JOB: JobId = JobId([1; 16]);

struct UnusedReporter;

impl FaultReporter for UnusedReporter {
    fn report_conflict(&self, key: Hash, _: StepRecord) -> BoxFuture<'static, ()> {
        panic!("no step record is written, but {key} has a conflict")
    }
}

pub struct Process {
    pub control: Control,
    pub replication: Replication,
    pub archive: Archive,
    pub transport: Transport,
    pub tasks: Tasks,
    store: Arc<ObjectStore>,
}

pub struct Cluster {
    pub disks: BTreeMap<NodeIndex, SimulatedDisk>,
    pub processes: BTreeMap<NodeIndex, Process>,
    pub random: StdRng,
    pub network: SimulatedNetwork,
    /// For the nodes that start from now on.
    pub packing_memory_bytes: u64,
    founder_count: u32,
    founding_permit: Arc<MemoryPermit>,
    started_at: Instant,
    /// A node's wall clock at the start of the cluster.
    get_clock_origin_ms: fn(NodeIndex) -> u64,
}

impl Cluster {
    pub async fn start(node_count: u32, seed: u64) -> Self {
        Self::start_with_clocks(node_count, seed, |_| 0).await
    }

    pub async fn start_with_clocks(
        node_count: u32,
        seed: u64,
        get_clock_origin_ms: fn(NodeIndex) -> u64,
    ) -> Self {
        let mut cluster = Self {
            disks: BTreeMap::new(),
            processes: BTreeMap::new(),
            random: StdRng::seed_from_u64(seed),
            network: SimulatedNetwork::new(seed),
            packing_memory_bytes: 256 << 20,
            founder_count: node_count,
            founding_permit: Arc::default(),
            started_at: Instant::now(),
            get_clock_origin_ms,
        };
        for node in 0..node_count {
            cluster.start_node(node).await;
        }
        cluster.wait_for_voter_count(node_count as usize).await;
        cluster
    }

    pub async fn start_node(&mut self, node: NodeIndex) {
        let seed = self.random.random();
        let disk =
            Arc::new(self.disks.entry(node).or_insert_with(|| SimulatedDisk::new(seed)).clone());
        let tasks = Tasks::simulated();
        let transport = self.network.attach(node, &tasks);
        let descriptor = NodeDescriptor {
            address: format!("node{node}:1"),
            endpoint: format!("http://node{node}:2"),
            slot_count: 1,
            failure_domain: String::new(),
        };
        let peers = (0..self.founder_count).map(|peer| (peer, format!("node{peer}:1"))).collect();
        let bootstrap =
            Bootstrap { tenant_name: "default".into(), admin_token_hash: hash_token("a") };
        let options = ControlOptions::new(
            descriptor,
            peers,
            Some(bootstrap),
            seed,
            self.founding_permit.clone(),
        );
        let control = Control::start(options, disk.clone(), transport.clone(), tasks.clone());
        let control = control.await.unwrap();
        let store = ObjectStore::open(disk.clone(), ObjectStoreOptions::default(), &tasks);
        let store = Arc::new(store.unwrap());
        let replication = Replication::start(
            ReplicationOptions::new(seed),
            disk.clone(),
            store.clone(),
            transport.clone(),
            tasks.clone(),
            control.subscribe_view(),
            Arc::new(UnusedReporter),
        )
        .unwrap();
        let started_at_ms =
            (self.get_clock_origin_ms)(node) + self.started_at.elapsed().as_millis() as u64;
        let archive = Archive::start(
            ArchiveOptions {
                started_at_ms,
                retention: RETENTION,
                scrub_interval: SCRUB_INTERVAL,
                packing_memory_bytes: self.packing_memory_bytes,
                scale: Default::default(),
            },
            disk,
            store.clone(),
            replication.clone(),
            control.clone(),
            transport.clone(),
            tasks.clone(),
        )
        .unwrap();
        self.processes
            .insert(node, Process { control, replication, archive, transport, tasks, store });
    }

    pub fn crash_node(&mut self, node: NodeIndex) {
        self.processes.remove(&node).expect("the node runs").tasks.shut_down();
        self.disks[&node].crash();
    }

    /// Destroys a random largest minority of the running nodes at one instant.
    pub fn destroy_minority(&mut self) {
        let count = (self.processes.len() - 1) / 2;
        for node in self.processes.keys().copied().sample(&mut self.random, count) {
            self.crash_node(node);
            self.disks.remove(&node);
        }
    }

    pub fn get_client(&self) -> &Process {
        self.processes.values().next().expect("a node runs")
    }

    /// Waits until every running node is ready, and sees `count` voters and no pending change.
    pub async fn wait_for_voter_count(&self, count: usize) {
        wait_until("the membership is stable", || {
            self.processes.values().all(|Process { control, .. }| {
                let (voters, view) =
                    (control.get_voters(), control.subscribe_view().borrow().clone());
                let is_current = |(node, incarnation): &(u32, u32)| {
                    let status =
                        self.processes.get(node).map(|process| process.control.get_status());
                    view.is_up(*node) == status.is_some()
                        && status.is_none_or(|status| status.incarnation == *incarnation)
                };
                control.is_ready()
                    && voters.len() == count
                    && voters == control.get_pending_voters()
                    && voters.iter().all(is_current)
            })
        })
        .await;
    }

    /// Uploads blobs of `sizes` and a tree of them, each at a random position. The tree is first.
    pub async fn upload_tree(&mut self, sizes: &[usize]) -> Vec<Object> {
        let mut objects = Vec::new();
        for size in sizes {
            let mut bytes = vec![0; *size];
            self.random.fill(&mut bytes[..]);
            objects.push(Object::from_blob(bytes));
        }
        let entries = objects.iter().enumerate();
        let entries =
            entries.map(|(n, blob)| TreeEntry { name: n.to_string(), handle: blob.handle() });
        objects.insert(0, Object::from_tree(&Tree::new(entries.collect()).unwrap()));
        let placed = objects.iter().map(|object| (object.clone(), self.random.random())).collect();
        self.get_client().replication.store_placed_objects(TENANT, placed).await.unwrap();
        objects
    }

    pub async fn protect_tree(&self, objects: &[Object]) -> Coverage {
        let Process { archive, control, .. } = self.get_client();
        let request = create_cover_request(objects, Priority::Awaited);
        let coverage = archive.cover_job(request).await.unwrap();
        assert!(coverage.is_valid_for(&control.get_voters()));
        coverage
    }

    /// Starts the cluster's only job, or replaces its coverage.
    pub async fn accept_job(&self, objects: &[Object]) -> Coverage {
        let coverage = self.protect_tree(objects).await;
        let description = Attachment::Inline(Bytes::new());
        let spec =
            JobSpec { tenant: TENANT, description, options: Bytes::new(), submitted_at_ms: 0 };
        let start = Command::Start { job: JOB, spec, coordinator: 0, coverage: None };
        let accept = Command::Accept { job: JOB, coverage: coverage.clone() };
        self.get_client().control.propose(Command::Batch(vec![start, accept])).await.unwrap();
        coverage
    }

    pub async fn finish_job(&self) {
        let (report, totals) = (Attachment::Inline(Bytes::new()), Default::default());
        let end = JobEnd { state: EndState::Succeeded, totals, report, finished_at_ms: 0 };
        self.get_client().control.propose(Command::Finish { job: JOB, end }).await.unwrap();
    }

    pub fn get_fragment_bytes(&self) -> u64 {
        self.processes.values().map(|process| process.archive.get_fragment_bytes()).sum()
    }

    /// The objects that the tenant cannot locate or fetch.
    pub async fn list_lost_hashes(&self, objects: &[Object]) -> Vec<Hash> {
        let Process { replication, store, .. } = self.get_client();
        let hashes: Vec<Hash> = objects.iter().map(|object| object.handle().hash).collect();
        let locations = replication.locate_objects(Some(TENANT), &hashes).await;
        let found = locations.iter().flatten().cloned().collect();
        replication.fetch_objects(found, &TransferMeter::default()).await;
        let is_lost = |index: &usize| {
            let object = store.read_object(&hashes[*index]).unwrap();
            locations[*index].is_err() || object.as_ref() != Some(&objects[*index])
        };
        (0..objects.len()).filter(is_lost).map(|index| hashes[index]).collect()
    }

    pub fn has_replica(&self, object: &Object) -> bool {
        self.processes.values().any(|process| process.store.is_durable(&object.handle().hash))
    }

    pub fn remove_replicas(&self, hashes: &[Hash]) {
        self.processes.values().for_each(|process| process.store.remove_objects(hashes).unwrap());
    }

    /// Removes every copy of `objects`, so that all their packs must decode, and restores them.
    pub async fn assert_restorable(&self, coverage: &Coverage, objects: &[Object]) {
        let hashes: Vec<Hash> = objects.iter().map(|object| object.handle().hash).collect();
        self.remove_replicas(&hashes);
        self.get_client().archive.restore_objects(coverage, TOKEN, &hashes).await.unwrap();
        assert_eq!(self.list_lost_hashes(objects).await, []);
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.processes.values().for_each(|process| process.tasks.shut_down());
    }
}

/// The request for a job that names the first of `objects`.
pub fn create_cover_request(objects: &[Object], priority: Priority) -> CoverJob {
    let hashes = vec![objects[0].handle().hash];
    CoverJob { token: TOKEN, hashes, previous_coverage: None, options: priority.into() }
}

pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < 2 * RETENTION, "timed out waiting until {description}");
        sleep(Duration::from_millis(100)).await;
    }
}
