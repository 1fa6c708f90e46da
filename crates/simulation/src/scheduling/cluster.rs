//! A cluster with drawn sizes and thresholds, whose node 0 has no slot and coordinates every job.

use super::graphs::TimedGraph;
use super::trace::{SharedTrace, TracingEngine};
use crate::cluster::wait_until;
use crate::faults::is_ready_voter;
use crate::random::Random;
use hashfold_control::{
    Bootstrap, Command, ControlOptions, MemoryPermit, NodeDescriptor, hash_token,
};
use hashfold_model::{ClusterView, JobId, NodeIndex, TenantId};
use hashfold_node::{JobOptions, JobReport, Node, NodeOptions};
use hashfold_store::SimulatedDisk;
use hashfold_transport::Tasks;
use hashfold_transport::simulated::{Conditions, SimulatedNetwork};
use std::{sync::Arc, time::Duration};

pub const COORDINATOR: NodeIndex = 0;
const JOB_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Debug)]
pub struct Settings {
    /// Indexed by node.
    pub slot_counts: Vec<u32>,
    /// One way, on every link.
    pub latency: Duration,
    pub memory_cache_bytes: u64,
    pub disk_cache_bytes: u64,
    pub prefetch_budget_bytes: u64,
    pub check_rate: f64,
}

impl Settings {
    pub fn draw(random: &mut Random) -> Self {
        let (worker_count, max_slot_count) = (random.draw_count(4..9), random.draw_count(1..5));
        let workers = (0..worker_count).map(|_| random.draw_count(1..max_slot_count + 1) as u32);
        Self {
            slot_counts: [0].into_iter().chain(workers).collect(),
            latency: Duration::from_millis(random.choose_value([1, 1, 4])),
            memory_cache_bytes: random.choose_value([64 << 10, 2 << 20, 256 << 20]),
            disk_cache_bytes: random.choose_value([256 << 10, 1 << 30]),
            prefetch_budget_bytes: random.choose_value([128 << 10, 256 << 20]),
            check_rate: random.choose_value([0.0, 0.5]),
        }
    }

    pub fn count_slots(&self) -> usize {
        self.slot_counts.iter().sum::<u32>() as usize
    }

    /// The node of the slot at `position`, which is at least 0 and below 1.
    pub fn find_reference_node(&self, position: f64) -> NodeIndex {
        let nodes = (0..).zip(&self.slot_counts);
        let mut slots = nodes.flat_map(|(node, count)| std::iter::repeat_n(node, *count as usize));
        slots.nth((position * self.count_slots() as f64) as usize).expect("the position is below 1")
    }
}

pub struct Cluster {
    pub settings: Settings,
    pub network: SimulatedNetwork,
    pub nodes: Vec<Node>,
    pub disks: Vec<SimulatedDisk>,
    pub trace: SharedTrace,
    job_count: u128,
}

impl Cluster {
    pub async fn start(settings: Settings, trace: SharedTrace, random: &mut Random) -> Self {
        let network = SimulatedNetwork::new(random.draw_seed());
        let (min_delay, max_delay) = (settings.latency, settings.latency);
        network.set_conditions(Conditions { min_delay, max_delay, ..Conditions::default() });
        let (nodes, disks) = (Vec::new(), Vec::new());
        let mut cluster = Self { settings, network, nodes, disks, trace, job_count: 0 };
        let permit = Arc::new(MemoryPermit::default());
        for _ in 0..cluster.settings.slot_counts.len() {
            cluster.start_node(permit.clone(), random).await;
        }
        let is_formed = wait_until(JOB_TIMEOUT, || cluster.nodes.iter().all(is_ready_voter)).await;
        assert!(is_formed, "the cluster does not form");
        cluster
    }

    async fn start_node(&mut self, permit: Arc<MemoryPermit>, random: &mut Random) {
        let (index, settings) = (self.nodes.len() as NodeIndex, &self.settings);
        let descriptor = NodeDescriptor {
            address: format!("host-{index}:1"),
            endpoint: format!("http://host-{index}:2"),
            slot_count: settings.slot_counts[index as usize],
            failure_domain: String::new(),
        };
        let seeds = (0..settings.slot_counts.len() as u32).map(|n| (n, format!("host-{n}:1")));
        let bootstrap = Bootstrap { tenant_name: "first".into(), admin_token_hash: hash_token("") };
        let seed = random.draw_seed();
        let mut control =
            ControlOptions::new(descriptor, seeds.collect(), Some(bootstrap), seed, permit);
        control.tuning.scale.max_record_peer_count = if seed.is_multiple_of(2) { 3 } else { 24 };
        let options = NodeOptions {
            memory_cache_bytes: settings.memory_cache_bytes,
            disk_cache_bytes: settings.disk_cache_bytes,
            prefetch_budget_bytes: settings.prefetch_budget_bytes,
            check_rate: settings.check_rate,
            ..NodeOptions::new(control)
        };
        let tasks = Tasks::simulated_with_span(tracing::error_span!(parent: None, "node", index));
        let (disk, transport) = (SimulatedDisk::new(seed), self.network.attach(index, &tasks));
        let engine = Arc::new(TracingEngine { node: index, trace: self.trace.clone() });
        let node = Node::start(options, Arc::new(disk.clone()), transport, tasks, engine).await;
        let node = node.expect("a node starts on an empty disk");
        self.trace.lock().nodes.insert(index, node.clone());
        self.nodes.push(node);
        self.disks.push(disk);
    }

    fn get_coordinator(&self) -> &Node {
        &self.nodes[COORDINATOR as usize]
    }

    pub async fn create_tenant(&self, TenantId(id): TenantId) {
        let command = Command::CreateTenant { name: format!("tenant-{id}") };
        self.get_coordinator().control().propose(command).await.expect("the cluster is healthy");
    }

    /// Places each blob on the node of its reader in the reference placement. The coordinator gets
    /// no replica, so that pausing it pauses no transfer.
    pub async fn upload_inputs(&self, tenant: TenantId, graph: &TimedGraph) {
        let uploads = graph.steps.iter().filter_map(|s| Some((s.upload.clone()?, s.position)));
        let view = self.get_coordinator().control().subscribe_view().borrow().clone();
        let place_object = |(object, position)| {
            let node = self.settings.find_reference_node(position);
            let mut positions =
                (0..1024).map(|index| ClusterView::find_owned_position(node, index));
            let avoids_coordinator = |at: &u64| !view.select_holders(*at).contains(&COORDINATOR);
            (object, positions.find(avoids_coordinator).expect("a cluster has four workers"))
        };
        let objects = uploads.chain([(graph.module.clone(), 0.0)]).map(place_object).collect();
        let result = self.get_coordinator().retention.upload_objects(tenant, objects).await;
        result.expect("the cluster is healthy");
    }

    pub async fn submit_job(&mut self, tenant: TenantId, graph: &TimedGraph, salt: &str) -> JobId {
        self.job_count += 1;
        let (job, description) = (JobId(self.job_count.to_le_bytes()), graph.build_graph(salt));
        let (node, options) = (self.get_coordinator(), JobOptions::default());
        let result = node.jobs.submit_job(tenant, job, description.encode().into(), options).await;
        result.map(|()| job).expect("the cluster is healthy")
    }

    pub async fn wait_for_report(&self, tenant: TenantId, job: JobId) -> Option<JobReport> {
        let waiting = async {
            loop {
                match self.get_coordinator().jobs.wait_for_report(tenant, job).await {
                    Ok(report) => return report,
                    Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
                }
            }
        };
        tokio::time::timeout(JOB_TIMEOUT, waiting).await.ok()
    }

    /// The node's machine disappears without a reset.
    pub fn destroy_node(&self, index: NodeIndex) {
        self.trace.lock().nodes.remove(&index);
        self.network.isolate_node(index);
        self.disks[index as usize].halt_after_operations(0);
        self.nodes[index as usize].tasks().shut_down();
    }
}

impl Drop for Cluster {
    /// Each node's engine refers to the trace.
    fn drop(&mut self) {
        let nodes = std::mem::take(&mut self.trace.lock().nodes);
        drop(nodes);
    }
}
