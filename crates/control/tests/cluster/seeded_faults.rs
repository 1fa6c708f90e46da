//! Random faults under load, with every reply checked.
//!
//! `HASHFOLD_SEEDS=START..END` selects the seeds.

use crate::harness::*;
use hashfold_control::{Command, Control, ControlError, Lookup, Rejection, Tuning};
use hashfold_model::{NodeIndex, ScaleOptions};
use hashfold_store::DiskSnapshot;
use hashfold_transport::simulated::Conditions;
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const STEP_COUNT: usize = 40;

/// What clients have been told. Number n is one job and one key.
#[derive(Default)]
struct History {
    next_number: u64,
    /// In the order in which they were acknowledged or first seen.
    published: Vec<u64>,
    finished: BTreeSet<u64>,
    /// Keys for which a client has been told of a fault.
    faulted: BTreeSet<u64>,
    /// Keys for which a second outcome was proposed.
    contested: BTreeSet<u64>,
    violations: Vec<String>,
}

type SharedHistory = Arc<Mutex<History>>;

async fn run_writer(control: Control, node: NodeIndex, history: SharedHistory, seed: u64) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    loop {
        sleep(Duration::from_millis(random.random_range(1..300))).await;
        let last_fault_count = control.subscribe_faults().borrow().count();
        let create_publish = |number, outcome| Command::Publish {
            tenant: TENANT,
            last_fault_count,
            entries: vec![(derive_key(number), derive_outcome(outcome))],
        };
        let latest = history.lock().published.last().copied();
        if let Some(number) = latest.filter(|_| random.random_bool(0.02)) {
            history.lock().contested.insert(number);
            let result = control.propose(create_publish(number, u64::MAX)).await;
            if result.is_ok_and(|applied| applied.faulted_keys.is_empty()) {
                history.lock().violations.push(format!("key {number} has two outcomes"));
            }
            continue;
        }
        history.lock().next_number += 1;
        let number = history.lock().next_number;
        let commands = vec![
            create_start(number, node, None),
            create_publish(number, number),
            create_finish(number),
        ];
        let result = control.propose(Command::Batch(commands)).await;
        let mut history = history.lock();
        match result {
            Ok(applied) if applied.faulted_keys.is_empty() => {
                history.published.push(number);
                history.finished.insert(number);
            }
            Ok(_) | Err(ControlError::Unavailable) => {}
            Err(ControlError::Rejected(Rejection::StaleFaultCount { .. })) => {}
            Err(error) => history.violations.push(format!("job {number}: {error}")),
        }
    }
}

/// Looks up `number`, and checks the answer against what was known before the request.
async fn check_lookup(control: &Control, history: &SharedHistory, number: u64) -> bool {
    let was_published = history.lock().published.contains(&number);
    let was_faulted = history.lock().faulted.contains(&number);
    let Ok(lookups) = control.lookup_publications(TENANT, &[derive_key(number)]).await else {
        return false;
    };
    let mut history = history.lock();
    let is_valid = match lookups[0] {
        Lookup::Found(outcome) => outcome == derive_outcome(number) && !was_faulted,
        Lookup::NotFound => !was_published,
        Lookup::Faulted => history.contested.contains(&number),
    };
    if !is_valid {
        history.violations.push(format!("key {number}: {lookups:?}, was_faulted {was_faulted}"));
    } else if lookups[0] == Lookup::Faulted {
        history.faulted.insert(number);
    } else if lookups[0] != Lookup::NotFound && !was_published {
        history.published.push(number);
    }
    true
}

async fn run_reader(control: Control, history: SharedHistory, seed: u64) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    loop {
        sleep(Duration::from_millis(random.random_range(1..60))).await;
        let (number, finished) = {
            let history = history.lock();
            let number = match random.random_range(0..4) {
                0 => history.published.last().copied(),
                1 => history.faulted.last().copied(),
                2 => history.contested.last().copied(),
                _ => None,
            };
            (number.unwrap_or(history.next_number), history.finished.last().copied())
        };
        check_lookup(&control, &history, number).await;
        if let Some(number) = finished.filter(|_| random.random_bool(0.1))
            && control.wait_for_read_barrier().await.is_ok()
            && let Ok(job) = control.get_job(derive_job(number))
            && job.is_none_or(|job| job.end.is_none())
        {
            history.lock().violations.push(format!("job {number} is unfinished after a barrier"));
        }
    }
}

struct Simulation {
    cluster: Cluster,
    history: SharedHistory,
    random: Xoshiro256PlusPlus,
    snapshots: BTreeMap<NodeIndex, DiskSnapshot>,
}

impl Simulation {
    fn start_clients(&mut self, node: NodeIndex) {
        let Process { control, tasks, .. } = &self.cluster.processes[&node];
        tasks.spawn(run_writer(control.clone(), node, self.history.clone(), self.random.random()));
        tasks.spawn(run_reader(control.clone(), self.history.clone(), self.random.random()));
    }

    async fn start_node(&mut self, node: NodeIndex) {
        // A node whose disk fails while it opens exits, and is started again.
        self.cluster.disks.get(&node).inspect(|disk| disk.fail_next_syncs(0));
        self.cluster.start_node(node).await;
        self.start_clients(node);
    }

    async fn end_faults(&mut self) {
        self.cluster.network.heal();
        self.cluster.network.set_conditions(Conditions::default());
        for (node, disk) in self.cluster.disks.clone() {
            disk.set_sync_latency(Duration::from_millis(1));
            disk.fail_next_syncs(0);
            match self.cluster.processes.get(&node) {
                Some(process) => process.tasks.resume(),
                None => self.start_node(node).await,
            }
        }
        // Lets any rollback come to light.
        sleep(Duration::from_secs(2)).await;
        self.cluster.wait_until_settled().await;
    }

    /// At most one disk is lost at a time, and every peer is reachable when it returns.
    async fn damage_disk(&mut self, node: NodeIndex) {
        self.end_faults().await;
        self.cluster.crash_node(node);
        let disk = &self.cluster.disks[&node];
        match (self.random.random_range(0..4), self.snapshots.get(&node)) {
            (0, Some(snapshot)) => disk.roll_back(snapshot),
            (1, _) => drop(disk.flip_random_bit("control")),
            (2, _) => drop(disk.truncate_random_file("control")),
            _ => disk.wipe(),
        }
        self.end_faults().await;
    }

    async fn inject_fault(&mut self) {
        let (cluster, random) = (&mut self.cluster, &mut self.random);
        let mut nodes: Vec<_> = cluster.disks.keys().copied().collect();
        nodes.shuffle(random);
        let node = cluster.find_leader().filter(|_| random.random_bool(0.4)).unwrap_or(nodes[0]);
        let stopped = nodes.iter().filter(|node| !cluster.processes.contains_key(node));
        let stopped = stopped.copied().choose(random);
        let is_running = cluster.processes.contains_key(&node);
        match random.random_range(0..18) {
            0 | 1 if is_running => cluster.crash_node(node),
            2..=4 => {
                if let Some(node) = stopped {
                    self.start_node(node).await;
                }
            }
            5 if is_running => cluster.processes[&node].tasks.pause(),
            6 => cluster.processes.values().for_each(|process| process.tasks.resume()),
            7 => {
                let (left, right) = nodes.split_at(random.random_range(1..nodes.len()));
                cluster.network.partition(left, right);
            }
            8 => nodes[1..].iter().for_each(|from| cluster.network.block_link(*from, node)),
            9 | 10 => cluster.network.heal(),
            11 => cluster.network.set_conditions(Conditions {
                min_delay: Duration::from_millis(1),
                max_delay: Duration::from_millis(random.random_range(1..150)),
                loss_probability: random.random_range(0.0..0.2),
                duplication_probability: random.random_range(0.0..0.1),
            }),
            12 => {
                let latency = Duration::from_millis(random.random_range(0..300));
                cluster.disks[&node].set_sync_latency(latency);
                cluster.disks[&node].fail_next_syncs(random.random_range(0..5));
            }
            13 => drop(self.snapshots.insert(node, cluster.disks[&node].take_snapshot())),
            14 => self.damage_disk(node).await,
            15 if nodes.len() < 12 => self.start_node(nodes.len() as NodeIndex).await,
            16 => {
                for node in cluster.processes.keys().copied().collect::<Vec<_>>() {
                    self.cluster.crash_node(node);
                    self.start_node(node).await;
                }
            }
            _ => {}
        }
    }

    /// Leaves a random majority, which must commit and know everything that clients were told.
    async fn check_majority(&mut self) {
        self.end_faults().await;
        let mut nodes: Vec<_> = self.cluster.disks.keys().copied().collect();
        nodes.shuffle(&mut self.random);
        for node in nodes.split_off(nodes.len() / 2 + 1) {
            self.cluster.network.isolate_node(node);
            self.cluster.crash_node(node);
        }
        let finished_count = self.history.lock().finished.len();
        let has_progress = || self.history.lock().finished.len() > finished_count + 20;
        wait_until("the majority commits", has_progress).await;
        // Without clients, the replicas converge.
        nodes.iter().for_each(|node| self.cluster.crash_node(*node));
        for &node in &nodes {
            self.cluster.start_node(node).await;
        }
        self.cluster.wait_until_settled().await;
        let published = self.history.lock().published.clone();
        let mut replicas = Vec::new();
        for node in nodes {
            let control = self.cluster.get_control(node);
            for &number in &published {
                assert!(check_lookup(control, &self.history, number).await);
            }
            control.wait_for_read_barrier().await.unwrap();
            let jobs = control.list_jobs(TENANT, 0, usize::MAX).unwrap();
            let tenant = control.get_tenant(TENANT).unwrap();
            let finished: Vec<_> = jobs.iter().filter(|job| job.end.is_some()).cloned().collect();
            assert_eq!(tenant.job_count, jobs.len() as u64);
            assert_eq!(tenant.totals.price, finished.len() as u64, "each job is billed once");
            let publications = control.scan_publications(Default::default(), 1 << 20).unwrap();
            replicas.push((finished, publications, control.subscribe_faults().borrow().clone()));
        }
        assert!(replicas.iter().all(|replica| *replica == replicas[0]), "the replicas differ");
    }
}

/// Returns a digest of all traffic.
fn run_seed(seed: u64) -> u64 {
    println!("seed {seed}");
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(async {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let node_count = random.random_range(3..=11);
        let tuning = Tuning {
            checkpoint_interval_bytes: 1 << random.random_range(11..18),
            scale: ScaleOptions {
                max_direct_member_count: if random.random_bool(0.4) { 2 } else { 24 },
                ..ScaleOptions::default()
            },
            ..Tuning::default()
        };
        let cluster = Cluster::start_tuned(node_count, seed, tuning).await;
        let (history, snapshots) = Default::default();
        let mut simulation = Simulation { cluster, history, random, snapshots };
        (0..node_count).for_each(|node| simulation.start_clients(node));
        for _ in 0..STEP_COUNT {
            simulation.inject_fault().await;
            sleep(Duration::from_millis(1 << simulation.random.random_range(0..13))).await;
        }
        simulation.check_majority().await;
        assert_eq!(simulation.history.lock().violations, [""; 0], "seed {seed}");
        simulation.cluster.network.get_trace_digest()
    })
}

#[test]
fn replies_are_consistent_under_random_faults() {
    let seeds = std::env::var("HASHFOLD_SEEDS").unwrap_or_else(|_| "0..24".into());
    let (start, end) = seeds.split_once("..").expect("HASHFOLD_SEEDS is START..END");
    for seed in start.parse().unwrap()..end.parse().unwrap() {
        run_seed(seed);
    }
}

#[test]
fn equal_seeds_give_equal_runs() {
    assert_eq!(run_seed(1000), run_seed(1000));
}
