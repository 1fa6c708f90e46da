//! The simulated machines: their disks, and the node processes that run on them.

use crate::Options;
use crate::checker::Checker;
use crate::engine::FakeEngine;
use crate::random::Random;
use crate::scenario::Scenario;
use crate::stripes::draw_policy;
use hashfold_control::{
    Bootstrap, Control, ControlError, ControlOptions, MemoryPermit, NodeDescriptor, Tuning,
    hash_token,
};
use hashfold_model::{
    Hash, JobId, MemberRole, NodeIndex, REPLICA_COUNT, ScaleOptions, StoragePolicy,
};
use hashfold_node::{Node, NodeOptions, SimulatedProcessor, WallClock};
use hashfold_oracle::Bill;
use hashfold_store::SimulatedDisk;
use hashfold_transport::Tasks;
use hashfold_transport::simulated::SimulatedNetwork;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, atomic::AtomicU64};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CLOCK_ORIGIN_MS: u64 = 500_000 * CLOCK_SKEW_UNIT_MS;
/// Wall clocks differ by multiples of this, which exceeds the length of a run.
const CLOCK_SKEW_UNIT_MS: u64 = 3_600_000;

/// Settings that all nodes of a run share. Small limits make rare paths common.
#[derive(Debug)]
pub struct Settings {
    pub scenario: Scenario,
    pub founder_count: u32,
    /// Every node is configured to contact the first so many.
    pub seed_count: u32,
    /// One node that corrupts outputs, and the probability.
    pub corruption: Option<(NodeIndex, f64)>,
    memory_cache_bytes: u64,
    disk_cache_bytes: u64,
    checkpoint_interval_bytes: u64,
    scale: ScaleOptions,
    check_rate: f64,
    failure_domain_count: u32,
    pub repair_grace_period: Duration,
    ignores_syncs: bool,
    pub storage_policy: Option<StoragePolicy>,
    pub is_overloaded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopKind {
    /// Peers see resets, and the disk keeps unsynced writes.
    Kill,
    /// Peers see silence, and the disk may drop unsynced writes.
    PowerLoss,
}

pub struct Cluster {
    pub network: SimulatedNetwork,
    pub checker: Checker,
    pub settings: Settings,
    /// Has a further reference for each request that a node is handling.
    pub running_requests: Arc<()>,
    pub max_shard_count: AtomicU64,
    pub max_delayed_submission_count: AtomicU64,
    started_at: Instant,
    founding_permit: Arc<MemoryPermit>,
    machines: Mutex<BTreeMap<NodeIndex, Machine>>,
    /// The nodes that a starting node is configured to contact.
    peers: Mutex<BTreeSet<NodeIndex>>,
    random: Mutex<Random>,
    /// The times at which a ready node's log had each node among the bypassed holders.
    bypass_samples: Arc<Mutex<BTreeSet<(NodeIndex, Instant)>>>,
}

struct Machine {
    disk: SimulatedDisk,
    processor: Arc<SimulatedProcessor>,
    process: Option<Node>,
}

/// Lowers each threshold below the size of the cluster in a third of the runs, and partitions the
/// jobs in half of them.
fn draw_scale_options(seed: u64) -> ScaleOptions {
    let (mut scale, mut random) = (ScaleOptions::default(), Random::new(seed));
    for (threshold, low_value) in [
        (&mut scale.max_polling_voter_count, 3),
        (&mut scale.max_leaderless_voter_count, 3),
        (&mut scale.max_node_count_without_grid, 3),
        (&mut scale.max_node_count_with_open_connections, 3),
        (&mut scale.near_peer_count, 1),
        (&mut scale.dedicated_coordinator_worker_count, 3),
        (&mut scale.max_immediate_packing_bytes, 0),
    ] {
        *threshold = random.choose_value([low_value, *threshold, *threshold]);
    }
    scale.min_partitioned_step_count = random.choose_value([2, scale.min_partitioned_step_count]);
    scale.min_delegated_key_count = scale.min_partitioned_step_count / 2;
    // It is below many round trips, so healthy nodes count as unresponsive.
    let short_timeout = Duration::from_millis(8);
    scale.probe_timeout =
        random.choose_value([short_timeout, scale.probe_timeout / 4, scale.probe_timeout]);
    scale.workers_per_gatherer = random.choose_value([3, scale.workers_per_gatherer]);
    scale.min_starvation_check_node_count = scale.workers_per_gatherer;
    scale
}

impl Settings {
    fn draw(options: &Options, scale_seed: u64, random: &mut Random) -> Self {
        let founder_count = random.choose_value([5, 5, 5, 6, 7, 7, 7, 9]);
        let scripted_count = options.scenario.and_then(Scenario::find_founder_count);
        let founder_count = options.node_count.or(scripted_count).unwrap_or(founder_count);
        let corruption =
            (random.draw_count(0..founder_count as usize) as u32, random.choose_value([0.1, 1.0]));
        let tuning = Tuning::default();
        let drawn_scenario = Scenario::draw(random);
        let scenario = options.scenario.unwrap_or(drawn_scenario);
        let minority_size = random.draw_count(1..founder_count.div_ceil(2) as usize) as u32;
        let mut scale = draw_scale_options(scale_seed);
        if scenario == Scenario::TakeoverWithoutLayout {
            scale.min_partitioned_step_count = 2;
        }
        Self {
            scenario,
            founder_count,
            seed_count: if scenario == Scenario::EmptiedSeeds {
                minority_size
            } else {
                founder_count
            },
            corruption: (random.draw_bool(0.25) && scripted_count.is_none()).then_some(corruption),
            memory_cache_bytes: random.choose_value([16 << 10, 64 << 20]),
            disk_cache_bytes: random.choose_value([4 << 20, 1 << 30]),
            checkpoint_interval_bytes: random.choose_value([
                2 << 10,
                32 << 10,
                tuning.checkpoint_interval_bytes,
            ]),
            scale: ScaleOptions {
                max_direct_member_count: random.choose_value([3, 24, 24]),
                ..scale
            },
            check_rate: random.choose_value([0.0, 0.01, 0.5]),
            failure_domain_count: random.choose_value(match scenario {
                Scenario::LostDomain => [3, 3, 4, 5],
                _ => [0, 0, 2, 3],
            }),
            repair_grace_period: Duration::from_secs(random.choose_value([1, 5, 60])),
            ignores_syncs: options.ignores_syncs,
            is_overloaded: options.is_overloaded,
            storage_policy: options.uses_stripes.then(|| draw_policy(founder_count, random)),
        }
    }
}

impl Cluster {
    pub fn new(options: &Options, checker: Checker, mut random: Random) -> Self {
        let seed = random.draw_seed();
        let network = SimulatedNetwork::new(seed);
        let settings = Settings::draw(options, seed, &mut random);
        Self {
            peers: Mutex::new((0..settings.seed_count).collect()),
            network,
            checker,
            settings,
            running_requests: Arc::default(),
            max_shard_count: AtomicU64::new(0),
            max_delayed_submission_count: AtomicU64::new(0),
            started_at: Instant::now(),
            founding_permit: Arc::default(),
            machines: Mutex::default(),
            random: Mutex::new(random),
            bypass_samples: Arc::default(),
        }
    }

    /// The true time of a timestamp from any node's wall clock.
    pub fn convert_timestamp(&self, timestamp_ms: u64) -> Instant {
        self.started_at + Duration::from_millis(timestamp_ms % CLOCK_SKEW_UNIT_MS)
    }

    /// Returns what a finished job has waived, after checking that it was allowed to.
    pub fn check_waiver(&self, node: &Node, job: JobId) -> Result<Bill, ControlError> {
        let entry = node.control().get_job(job)?.ok_or(ControlError::Unavailable)?;
        let end = entry.end.ok_or(ControlError::Unavailable)?;
        let waived = hashfold_node::sum_payments(&node.control().list_payments(job)?).waived;
        let waived = Bill { execution_count: waived.execution_count, price: waived.price };
        let times = [entry.spec.submitted_at_ms, end.finished_at_ms];
        let view = node.control().subscribe_view().borrow().clone();
        let times = times.map(|time| self.convert_timestamp(time));
        sample_bypassed_holders(node.control(), &self.bypass_samples);
        // A holder that was bypassed only before or after the job excuses no waiver.
        let was_bypassed = |holder: NodeIndex| {
            let interval = (holder, times[0] - POLL_INTERVAL)..=(holder, times[1] + POLL_INTERVAL);
            self.bypass_samples.lock().range(interval).next().is_some()
        };
        // After a change of the members, any key may have had other holders during the job.
        let members = view.members().iter().filter(|member| member.role == MemberRole::Voter);
        let has_first_ring = members.map(|member| member.index).eq(0..self.settings.founder_count)
            && self.list_machines().len() == self.settings.founder_count as usize;
        let list_complete_holders = |key: Hash| {
            let holders = view.select_nodes(key.get_prefix(), REPLICA_COUNT, |_| true).into_iter();
            holders.filter(|holder| has_first_ring && !was_bypassed(*holder)).collect()
        };
        self.checker.check_waiver(job, waived, times, list_complete_holders);
        Ok(waived)
    }

    pub fn list_machines(&self) -> Vec<NodeIndex> {
        self.machines.lock().keys().copied().collect()
    }

    pub fn list_running_nodes(&self) -> Vec<Node> {
        self.machines.lock().values().filter_map(|machine| machine.process.clone()).collect()
    }

    pub fn find_node(&self, index: NodeIndex) -> Option<Node> {
        self.machines.lock().get(&index)?.process.clone()
    }

    /// The running node that has applied the most of the control log.
    pub fn find_most_current_node(&self) -> Option<Node> {
        let nodes = self.list_running_nodes().into_iter();
        nodes.max_by_key(|node| node.control().get_status().applied_index)
    }

    pub fn get_disk(&self, index: NodeIndex) -> SimulatedDisk {
        self.machines.lock()[&index].disk.clone()
    }

    pub fn get_processor(&self, index: NodeIndex) -> Arc<SimulatedProcessor> {
        self.machines.lock()[&index].processor.clone()
    }

    pub fn add_machine(&self, index: NodeIndex) {
        let disk = SimulatedDisk::new(self.random.lock().draw_seed());
        disk.set_ignores_syncs(self.settings.ignores_syncs);
        disk.set_sync_latency(self.random.lock().draw_duration(4));
        self.machines
            .lock()
            .insert(index, Machine { disk, processor: Arc::default(), process: None });
    }

    /// A new or wiped node can join only through another member, so an operator who removes nearly
    /// all configured peers must configure others.
    pub fn update_peers(&self, remaining_nodes: BTreeSet<NodeIndex>) {
        let mut peers = self.peers.lock();
        if peers.intersection(&remaining_nodes).count() < 2 {
            peers.extend(remaining_nodes);
        }
    }

    fn create_options(&self, index: NodeIndex) -> NodeOptions {
        let (settings, mut random) = (&self.settings, self.random.lock());
        let descriptor = NodeDescriptor {
            address: format!("host-{index}:1"),
            endpoint: format!("http://host-{index}:2"),
            slot_count: 1 + index % 3,
            failure_domain: (index.checked_rem(settings.failure_domain_count))
                .map_or_else(String::new, |rack| format!("rack-{rack}")),
        };
        let peers =
            self.peers.lock().clone().into_iter().map(|peer| (peer, format!("host-{peer}:1")));
        let bootstrap = Bootstrap { tenant_name: "first".into(), admin_token_hash: hash_token("") };
        let mut control = ControlOptions::new(
            descriptor,
            peers.collect(),
            Some(bootstrap),
            random.draw_seed(),
            self.founding_permit.clone(),
        );
        control.tuning.checkpoint_interval_bytes = settings.checkpoint_interval_bytes;
        control.tuning.scale = ScaleOptions {
            // Not drawn, so that every seed keeps its other settings.
            max_record_peer_count: if index.is_multiple_of(3) { 24 } else { 3 },
            ..settings.scale
        };
        let elapsed_ms = self.started_at.elapsed().as_millis() as u64;
        if settings.is_overloaded {
            let scale = &mut control.tuning.scale;
            // New jobs then wait from 1 KiB or 32 KiB.
            scale.admission_memory_divisor = random.choose_value([1 << 24, 1 << 19]);
            scale.window_step_count = random.choose_value([1, 2, 8]);
        }
        let mut options = NodeOptions {
            memory_cache_bytes: settings.memory_cache_bytes,
            disk_cache_bytes: settings.disk_cache_bytes,
            // Both follow the cache size, because another draw would change every seed's faults.
            relocation_threshold_bytes: settings.memory_cache_bytes / 64,
            execution_timeout: Duration::from_micros(4 * settings.memory_cache_bytes),
            check_rate: settings.check_rate,
            // Shorter than many pauses and partitions, so that sweeps race with unfinished writes.
            sweep_interval: Duration::from_millis(random.choose_value([300, 2000, 10_000])),
            min_base_step_count: 0,
            processor: self.get_processor(index),
            clock: WallClock::from_unix_ms(
                CLOCK_ORIGIN_MS + elapsed_ms + random.draw_magnitude(8) * CLOCK_SKEW_UNIT_MS,
            ),
            ..NodeOptions::new(control)
        };
        options.replication.repair_grace_period = settings.repair_grace_period;
        options
    }

    /// Does nothing if the node runs. A node may fail to start while its disk is faulty.
    pub async fn start_node(&self, index: NodeIndex) {
        if self.find_node(index).is_some() {
            return;
        }
        tracing::info!(index, "starting a node");
        // The runbook says to replace the hardware of a suspect node.
        let is_faulty =
            |(node, _): &(NodeIndex, f64)| *node == index && !self.checker.has_suspect();
        let corruption = self.settings.corruption.filter(is_faulty);
        let probability = corruption.map_or(0.0, |(_, probability)| probability);
        let engine =
            FakeEngine::new(self.checker.clone(), probability, self.random.lock().draw_seed());
        let tasks = Tasks::simulated_with_span(tracing::error_span!(parent: None, "node", index));
        self.network.reconnect_node(index);
        let transport = self.network.attach(index, &tasks);
        let (options, disk) = (self.create_options(index), self.get_disk(index));
        let shared_disk = Arc::new(disk.clone());
        match Node::start(options, shared_disk, transport, tasks.clone(), Arc::new(engine)).await {
            Ok(node) => {
                let (control, samples) = (node.control().clone(), self.bypass_samples.clone());
                tasks.spawn(async move {
                    loop {
                        sample_bypassed_holders(&control, &samples);
                        sleep(POLL_INTERVAL).await;
                    }
                });
                self.machines.lock().entry(index).and_modify(|m| m.process = Some(node));
            }
            Err(error) => {
                tracing::warn!(index, %error, "the node cannot start");
                stop_processes(&[(tasks, disk)], StopKind::Kill).await;
            }
        }
    }

    /// Stops the nodes at one instant.
    pub async fn stop_nodes(&self, indexes: &[NodeIndex], kind: StopKind) {
        self.checker.record_impaired_nodes(indexes);
        tracing::info!(?indexes, ?kind, "stopping nodes");
        let mut processes = Vec::new();
        for index in indexes {
            let mut machines = self.machines.lock();
            let machine = machines.get_mut(index).expect("the machine exists");
            let tasks =
                machine.process.take().map_or_else(Tasks::simulated, |node| node.tasks().clone());
            processes.push((tasks, machine.disk.clone()));
            if kind == StopKind::PowerLoss {
                self.network.isolate_node(*index);
            }
        }
        stop_processes(&processes, kind).await;
    }

    pub async fn destroy_machines(&self, indexes: &[NodeIndex], kind: StopKind) {
        self.stop_nodes(indexes, kind).await;
        self.machines.lock().retain(|index, _| !indexes.contains(index));
    }
}

fn sample_bypassed_holders(control: &Control, samples: &Mutex<BTreeSet<(NodeIndex, Instant)>>) {
    // The list of a node that is cut off may be stale.
    if control.get_status().is_ready {
        samples.lock().extend(control.get_bypassed_holders().iter().map(|n| (*n, Instant::now())));
    }
}

async fn stop_processes(processes: &[(Tasks, SimulatedDisk)], kind: StopKind) {
    for (tasks, disk) in processes {
        // A real crash runs no destructor, so the ones that run here must not reach the disk.
        disk.halt_after_operations(0);
        tasks.shut_down();
    }
    sleep(Duration::from_millis(1)).await;
    for (_, disk) in processes {
        if kind == StopKind::Kill { disk.kill() } else { disk.crash() }
    }
}

/// Returns whether `condition` came to hold within `timeout`.
pub async fn wait_until(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() {
        if Instant::now() >= deadline {
            return false;
        }
        sleep(POLL_INTERVAL).await;
    }
    true
}
