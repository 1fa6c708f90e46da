//! A successor continues the steps that healthy workers have, at the same price.

use crate::harness::{Cluster, ENGINE, TENANT, create_reduction, parse_graph};
use hashfold_control::Command;
use hashfold_model::{Abort, Engine, Execution, Handle, Hash, Host, JobId, NodeIndex, Request};
use hashfold_node::{JobOptions, Node, NodeOptions};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::sleep;

const ROOT: NodeIndex = 0;
/// Makes a unit of fuel take a microsecond of virtual time, so that long steps cost no CPU time.
const FUEL_FACTOR: u64 = 1000;
const LONG_FUEL: u64 = 4_000_000;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    Restart,
    /// The node returns once it is marked down, and still has its runs.
    Isolation,
}

/// The root executes nothing, so no execution may be repeated after its failure.
fn configure_idle_root(options: &mut NodeOptions) {
    options.check_rate = 0.0;
    if options.control.descriptor.address.starts_with("node-0:") {
        (options.slot_count, options.control.descriptor.slot_count) = (0, 0);
    }
}

fn count_executions(cluster: &Cluster) -> u64 {
    cluster.sum_loads(|load| load.execution_count)
}

/// Four leaves outlast every takeover.
async fn create_workload(cluster: &mut Cluster) -> Vec<Value> {
    let get_fuel = |index| if index % 64 == 0 { LONG_FUEL } else { 2000 };
    let mut lines = create_reduction(256, |index| format!("spin {} sum {index}", get_fuel(index)));
    lines.push(cluster.upload_module("toolbox").await);
    lines
}

async fn run_until_execution_count(cluster: &mut Cluster, lines: &[Value], count: u64) -> JobId {
    let job = cluster.submit_graph(&parse_graph(lines), JobOptions::default()).await;
    while count_executions(cluster) < count {
        sleep(Duration::from_millis(5)).await;
    }
    job
}

async fn inject_fault(cluster: &mut Cluster, node: NodeIndex, fault: Fault) {
    match fault {
        Fault::Crash => cluster.crash_node(node),
        Fault::Restart => {
            cluster.crash_node(node);
            cluster.start_node(node).await;
        }
        Fault::Isolation => {
            cluster.network.isolate_node(node);
            let (_, observer) = cluster.nodes.iter().find(|(index, _)| **index != node).unwrap();
            drop(observer.control().subscribe_view().wait_for(|view| !view.is_up(node)).await);
            cluster.network.reconnect_node(node);
        }
    }
    cluster.wait_until_ready().await;
}

/// Returns the executions until the job's end. Also asserts that a second job pays for none of the steps again.
async fn check_report(cluster: &mut Cluster, lines: &[Value], job: JobId) -> u64 {
    let report = cluster.wait_for_report(job).await;
    let execution_count = count_executions(cluster);
    cluster.assert_answers(lines, &report);
    assert_eq!(
        report.status.totals.price,
        cluster.compute_price_with_engine(lines, Arc::<LeafRecorder>::default())
    );
    let mut all_outputs = lines.to_vec();
    for line in all_outputs.iter_mut().filter(|line| line.get("procedure").is_some()) {
        line["output"] = json!(true);
    }
    assert_eq!(cluster.run_lines(&all_outputs).await.status.totals.price, 0);
    execution_count
}

#[tokio::test(start_paused = true)]
async fn successor_of_a_root_repeats_no_execution() {
    for fault in [Fault::Crash, Fault::Restart, Fault::Isolation] {
        let (mut cluster, _) = start_recorded_cluster(configure_idle_root).await;
        let lines = create_workload(&mut cluster).await;
        let job = run_until_execution_count(&mut cluster, &lines, 170).await;
        inject_fault(&mut cluster, ROOT, fault).await;
        let execution_count = check_report(&mut cluster, &lines, job).await;
        assert_eq!(get_job_epoch(&cluster, job), 1);
        assert_eq!(execution_count, lines.len() as u64 - 1, "{fault:?}");
    }
}

fn configure_partitions(options: &mut NodeOptions) {
    configure_idle_root(options);
    options.control.tuning.scale.min_partitioned_step_count = 2;
}

const ASSIGN: u16 = 400;
const START_PARTITION: u16 = 480;
const ADOPT_RUN: u16 = 473;
const ADOPT_OWNERS: u16 = 475;

/// Counts the requests that `node` has sent or served.
fn count_requests(node: &Node, method: u16) -> u64 {
    let counts = node.transport().list_method_counts();
    counts.iter().find(|counts| counts.method == method).map_or(0, |counts| counts.request_count)
}

fn list_owners(cluster: &Cluster) -> Vec<NodeIndex> {
    let nodes = cluster.nodes.iter().filter(|(_, node)| count_requests(node, START_PARTITION) > 0);
    nodes.map(|(index, _)| *index).filter(|index| *index != ROOT).collect()
}

/// Each takeover asks every worker once, and few workers are successors themselves.
fn count_takeovers(cluster: &Cluster) -> usize {
    let mut counts =
        Vec::from_iter(cluster.nodes.values().map(|node| count_requests(node, ADOPT_RUN)));
    counts.sort_unstable();
    counts[counts.len() / 2] as usize
}

fn get_job_epoch(cluster: &Cluster, job: JobId) -> u32 {
    cluster.get_gateway().control().get_job(job).unwrap().unwrap().epoch
}

#[tokio::test(start_paused = true)]
async fn successor_of_a_root_keeps_the_owners() {
    for fault in [Fault::Crash, Fault::Restart, Fault::Isolation] {
        let (mut cluster, _) = start_recorded_cluster(configure_partitions).await;
        let lines = create_workload(&mut cluster).await;
        let job = run_until_execution_count(&mut cluster, &lines, 170).await;
        assert_eq!(list_owners(&cluster).len(), 3);
        inject_fault(&mut cluster, ROOT, fault).await;
        let execution_count = check_report(&mut cluster, &lines, job).await;
        assert_eq!(execution_count, lines.len() as u64 - 1, "{fault:?}");
        assert_eq!((get_job_epoch(&cluster, job), count_takeovers(&cluster)), (1, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn successor_of_a_root_keeps_drained_owners() {
    let (mut cluster, _) = start_recorded_cluster(configure_partitions).await;
    let lines = create_workload(&mut cluster).await;
    let job = run_until_execution_count(&mut cluster, &lines, 50).await;
    let owners = list_owners(&cluster);
    for node in owners.iter().copied() {
        cluster.get_gateway().control().propose(Command::Drain { node }).await.unwrap();
    }
    inject_fault(&mut cluster, ROOT, Fault::Restart).await;
    cluster.wait_for_report(job).await;
    assert!(owners.iter().all(|node| count_requests(&cluster.nodes[node], ADOPT_OWNERS) == 1));
    assert_eq!(count_requests(&cluster.nodes[&ROOT], START_PARTITION), 0);
    check_report(&mut cluster, &lines, job).await;
}

/// Records the commands of the leaves that one node starts, and applies `FUEL_FACTOR`.
#[derive(Default)]
struct LeafRecorder(Mutex<Vec<String>>);

impl Engine for LeafRecorder {
    fn is_prepared(&self, module: &Hash) -> bool {
        ENGINE.is_prepared(module)
    }

    fn prepare(&self, module: &Handle, host: &mut dyn Host) -> Result<(), Abort> {
        ENGINE.prepare(module, host)
    }

    fn execute(&self, request: &Request<'_>, host: &mut dyn Host) -> Execution {
        let command = request.application.args.join(" ");
        self.0.lock().unwrap().extend(command.starts_with("spin").then_some(command));
        let mut execution = ENGINE.execute(request, host);
        execution.usage.fuel *= FUEL_FACTOR;
        execution
    }

    fn cancel(&self, _: u64) {}

    fn get_description(&self) -> String {
        ENGINE.get_description()
    }
}

async fn start_recorded_cluster(
    configure: fn(&mut NodeOptions),
) -> (Cluster, Vec<Arc<LeafRecorder>>) {
    let recorders = Vec::from_iter((0..7).map(|_| Arc::<LeafRecorder>::default()));
    let engines = recorders.iter().map(|recorder| recorder.clone() as Arc<dyn Engine>);
    (Cluster::start_nodes(engines.collect(), configure).await, recorders)
}

/// The leaves that nodes other than `failed_nodes` have started more than once.
fn list_repeated_leaves(
    recorders: &[Arc<LeafRecorder>],
    failed_nodes: &[NodeIndex],
) -> Vec<String> {
    let healthy = (0..).zip(recorders).filter(|(node, _)| !failed_nodes.contains(node));
    let commands = healthy.flat_map(|(_, recorder)| recorder.0.lock().unwrap().clone());
    let mut seen_commands = BTreeSet::new();
    commands.filter(|command| !seen_commands.insert(command.clone())).collect()
}

#[tokio::test(start_paused = true)]
async fn successor_of_an_owner_restarts_no_healthy_step() {
    for (fault, crashes_root) in [
        (Fault::Crash, false),
        (Fault::Restart, false),
        (Fault::Isolation, false),
        (Fault::Crash, true),
    ] {
        let (mut cluster, recorders) = start_recorded_cluster(configure_partitions).await;
        let lines = create_workload(&mut cluster).await;
        let job = run_until_execution_count(&mut cluster, &lines, 170).await;
        let owner = list_owners(&cluster)[0];
        if crashes_root {
            cluster.crash_node(ROOT);
        }
        inject_fault(&mut cluster, owner, fault).await;
        cluster.wait_for_report(job).await;
        assert_eq!(list_repeated_leaves(&recorders, &[owner]), [""; 0], "{fault:?}");
        assert_eq!(get_job_epoch(&cluster, job) > 0, crashes_root, "{fault:?}");
        assert_eq!(count_takeovers(&cluster), 1 + usize::from(crashes_root));
        check_report(&mut cluster, &lines, job).await;
    }
}

/// The job may be what stops its owners, so their failures must lead to its backoff.
#[tokio::test(start_paused = true)]
async fn owners_that_keep_failing_advance_the_epoch_of_their_job() {
    let (mut cluster, _) = start_recorded_cluster(configure_partitions).await;
    let lines = create_workload(&mut cluster).await;
    let job = run_until_execution_count(&mut cluster, &lines, 50).await;
    let mut failure_count = 0;
    while get_job_epoch(&cluster, job) == 0 {
        let entry = cluster.get_gateway().control().find_unfinished_job(job);
        assert!(entry.is_some(), "the job has ended after {failure_count} failures");
        if let Some(owner) = list_owners(&cluster).first().copied() {
            cluster.crash_node(owner);
            cluster.start_node(owner).await;
            failure_count += 1;
        }
        sleep(Duration::from_millis(50)).await;
    }
    assert!(failure_count > 3, "a root replaces three of three owners");
    assert_eq!(cluster.get_gateway().control().get_job(job).unwrap().unwrap().coordinator, ROOT);
    check_report(&mut cluster, &lines, job).await;
}

const POLL_PARTITION: u16 = 481;
const PROBE: u16 = 474;

/// The node receives every other message, so the log never marks it down.
#[tokio::test(start_paused = true)]
async fn live_node_that_answers_no_probe_loses_its_partition_or_steps() {
    for is_owner in [true, false] {
        let (mut cluster, recorders) = start_recorded_cluster(configure_partitions).await;
        let lines = create_workload(&mut cluster).await;
        let job = run_until_execution_count(&mut cluster, &lines, 50).await;
        let owners = list_owners(&cluster);
        let has_long_leaf = |node: &NodeIndex| {
            let commands = recorders[*node as usize].0.lock().unwrap();
            commands.iter().any(|command| command.contains(&LONG_FUEL.to_string()))
        };
        sleep(Duration::from_millis(200)).await;
        let worker = (1..7).filter(has_long_leaf).find(|node| !owners.contains(node));
        let node = if is_owner { owners[0] } else { worker.unwrap() };
        cluster.network.block_method(node, if is_owner { POLL_PARTITION } else { ASSIGN });
        cluster.network.block_method(node, PROBE);
        let view_version = cluster.get_gateway().control().subscribe_view().borrow().version();
        cluster.wait_for_report(job).await;
        assert_eq!(list_repeated_leaves(&recorders, &[node]), [""; 0]);
        assert!(is_owner || !list_repeated_leaves(&recorders, &[]).is_empty());
        assert_eq!(count_takeovers(&cluster), usize::from(is_owner));
        check_report(&mut cluster, &lines, job).await;
        let view = cluster.get_gateway().control().subscribe_view();
        assert_eq!((get_job_epoch(&cluster, job), view.borrow().version()), (0, view_version));
    }
}

const SEAL_PARTITION: u16 = 482;

#[tokio::test(start_paused = true)]
async fn owner_that_answers_probes_but_no_seal_is_named_and_replaced() {
    let (mut cluster, _) = start_recorded_cluster(configure_partitions).await;
    let lines = create_workload(&mut cluster).await;
    let job = run_until_execution_count(&mut cluster, &lines, 50).await;
    cluster.network.block_method(list_owners(&cluster)[0], SEAL_PARTITION);
    sleep(Duration::from_secs(60)).await;
    let status = cluster.get_gateway().jobs.get_job_status(TENANT, job).await.unwrap();
    assert!(status.waiting_for.is_some_and(|reason| reason.starts_with("the owners")));
    cluster.wait_for_report(job).await;
    cluster.network.heal();
    check_report(&mut cluster, &lines, job).await;
}
