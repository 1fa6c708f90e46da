//! The coordinator of a cluster that routes over the grid.

use crate::harness::{Cluster, TENANT, create_reduction, create_step, parse_graph};
use crate::partitioned_jobs::partition_every_job;
use hashfold_model::{Hash, StepRecord};
use hashfold_node::{JobOptions, Node};
use hashfold_replication::Effort;
use serde_json::Value;
use std::time::Duration;
use tokio::time::sleep;

const CLUSTER_SIZE: u32 = 81;
const WRITE_RECORDS: u16 = 200;
const READ_RECORDS: u16 = 201;
const REPORT_STEPS: u16 = 402;
const WRITE_FOR_GROUP: u16 = 413;
const WRITE_FOR_CLUSTER: u16 = 418;
const DELEGATE_ATTACHMENT: u16 = 411;

async fn create_lines(cluster: &mut Cluster) -> Vec<Value> {
    let mut lines = create_reduction(6000, |index| format!("spin 20000 sum {index}"));
    lines.push(cluster.upload_module("toolbox").await);
    lines
}

fn count_method_bytes(node: &Node, method: u16) -> u64 {
    let mut counts = node.transport().list_method_counts().into_iter();
    counts.find(|counts| counts.method == method).map_or(0, |counts| counts.bytes)
}

async fn assert_recorded(node: &Node, keys: &[Hash]) {
    let records = node.replication().read_step_records(keys, Effort::Thorough).await;
    let is_recorded = |record: &Option<StepRecord>| {
        record.as_ref().is_some_and(|record| record.find_hit(&[]).is_some())
    };
    assert_eq!(records.iter().filter(|record| is_recorded(record)).count(), keys.len());
}

#[tokio::test(start_paused = true)]
async fn root_of_a_partitioned_job_receives_no_reports_and_writes_few_records() {
    let mut cluster = Cluster::start_with_options(CLUSTER_SIZE, partition_every_job).await;
    let lines = create_lines(&mut cluster).await;
    cluster.run_checked(&lines).await;
    let root = cluster.get_gateway();
    assert_eq!(count_method_bytes(root, REPORT_STEPS), 0);
    for method in [WRITE_RECORDS, REPORT_STEPS] {
        let byte_counts = cluster.nodes.values().map(|node| count_method_bytes(node, method));
        let (max_bytes, total_bytes) = (byte_counts.clone().max().unwrap(), byte_counts.sum());
        assert!(4 * max_bytes < total_bytes, "method {method}: {max_bytes} of {total_bytes} bytes");
    }
    assert_recorded(root, &parse_graph(&lines).compute_hashes()).await;
}

#[tokio::test(start_paused = true)]
async fn records_are_written_although_most_neighbors_are_paused() {
    let mut cluster = Cluster::start(CLUSTER_SIZE).await;
    let lines = create_lines(&mut cluster).await;
    let graph = parse_graph(&lines);
    let job = cluster.submit_graph(&graph, JobOptions::default()).await;
    let coordinator = cluster.get_gateway();
    while count_method_bytes(coordinator, REPORT_STEPS) == 0 {
        sleep(Duration::from_millis(1)).await;
    }
    let neighbors = &coordinator.transport().list_grid_neighbors()[2..];
    neighbors.iter().for_each(|node| cluster.nodes[node].tasks().pause());
    assert!(coordinator.control().get_job(job).unwrap().unwrap().end.is_none());
    let report = coordinator.jobs.wait_for_report(TENANT, job).await.unwrap();
    cluster.assert_answers(&lines, &report);
    assert!(count_method_bytes(coordinator, WRITE_FOR_GROUP) > 0);
    neighbors.iter().for_each(|node| cluster.nodes[node].tasks().resume());
    sleep(Duration::from_secs(30)).await;
    assert_recorded(coordinator, &graph.compute_hashes()).await;
}

/// The duration is virtual. The blocked writers answer pings, so only a timeout would end their calls.
#[tokio::test(start_paused = true)]
async fn batch_that_outlasts_a_turn_also_goes_to_the_next_writer() {
    let mut cluster = Cluster::start(CLUSTER_SIZE).await;
    let lines = create_lines(&mut cluster).await;
    for node in (1..=CLUSTER_SIZE).step_by(4) {
        cluster.network.block_method(node, WRITE_FOR_GROUP);
        cluster.network.block_method(node, WRITE_FOR_CLUSTER);
    }
    let start_time = tokio::time::Instant::now();
    cluster.run_checked(&lines).await;
    assert!(start_time.elapsed() < Duration::from_secs(10), "{:?}", start_time.elapsed());
}

/// Chains of `length` steps whose long names make the description large. Each value is passed twice,
/// so that it stays cached.
fn create_chains(length: usize) -> Vec<Value> {
    let get_name = |chain, index| format!("{index}-{chain:0128}");
    let create_chain = |chain: usize| {
        let first = create_step(&get_name(chain, 0), "toolbox", &format!("sum {chain}"), &[]);
        let create_next = move |index| {
            let command = format!("sum {}", 1000 * index);
            create_step(
                &get_name(chain, index),
                "toolbox",
                &command,
                &[get_name(chain, index - 1).as_str(); 2],
            )
        };
        [first].into_iter().chain((1..length).map(create_next))
    };
    (0..600).flat_map(create_chain).collect()
}

#[tokio::test(start_paused = true)]
async fn large_submission_sends_its_description_once_and_skips_lookups_only_above_misses() {
    let mut cluster = Cluster::start(CLUSTER_SIZE).await;
    let module = cluster.upload_module("toolbox").await;
    let [lines, prefix] =
        [16, 15].map(|length| [create_chains(length), vec![module.clone()]].concat());
    cluster.run_checked(&lines).await;
    let [read_bytes, delegated_bytes] = [READ_RECORDS, DELEGATE_ATTACHMENT]
        .map(|method| count_method_bytes(cluster.get_gateway(), method));
    assert!(read_bytes < 32 * lines.len() as u64 / 2, "{read_bytes} bytes");
    assert_eq!(delegated_bytes / parse_graph(&lines).encode().len() as u64, 1);

    // The new outputs are recorded but not published, so no worker may need to look them up.
    sleep(Duration::from_secs(30)).await;
    let report_bytes = count_method_bytes(cluster.get_gateway(), REPORT_STEPS);
    cluster.run_checked(&prefix).await;
    assert_eq!(count_method_bytes(cluster.get_gateway(), REPORT_STEPS), report_bytes);
}

#[tokio::test(start_paused = true)]
async fn worker_with_seconds_of_work_reports_in_rounds() {
    let mut cluster = Cluster::start_with_options(CLUSTER_SIZE, |options| {
        options.slot_count = u32::from(options.control.descriptor.address == "node-23:1");
        options.control.descriptor.slot_count = options.slot_count;
    })
    .await;
    let mut lines =
        vec![cluster.upload_module("toolbox").await, create_step("first", "toolbox", "sum 1", &[])];
    let create_consumer = |index| {
        create_step(
            &format!("step-{index}"),
            "toolbox",
            &format!("spin 1000000 sum {index}"),
            &["first"],
        )
    };
    lines.extend((0..300).map(create_consumer));
    cluster.run_checked(&lines).await;
    let worker = &cluster.nodes[&23];
    let executing_ms = worker.worker.get_worker_load().executing_time.as_millis() as u64;
    let mut counts = worker.transport().list_method_counts().into_iter();
    let report_count = counts.find(|counts| counts.method == REPORT_STEPS).unwrap().request_count;
    // Outside rounds, as for the last steps, it reports every 32 ms and one step.
    assert!(
        executing_ms > 2000 && report_count < executing_ms / 64,
        "{report_count} reports in {executing_ms} ms"
    );
}

/// Relayed messages count once for each hop.
#[tokio::test(start_paused = true)]
async fn messages_for_each_step_are_limited_on_100_nodes() {
    const MAX_MESSAGES_PER_STEP: f64 = 2.2;
    let mut cluster = Cluster::start_with_options(100, |options| options.check_rate = 0.0).await;
    let mut lines =
        create_reduction(7500, |index| format!("spin {} sum {index}", index % 7 * 9000));
    lines.push(cluster.upload_module("toolbox").await);
    let count_messages = |cluster: &Cluster| -> u64 {
        cluster
            .nodes
            .values()
            .map(|node| node.transport().get_traffic_counts().sent_message_count)
            .sum()
    };
    let initial_count = count_messages(&cluster);
    cluster.run_checked(&lines).await;
    let messages_per_step = (count_messages(&cluster) - initial_count) as f64 / lines.len() as f64;
    assert!(
        messages_per_step < MAX_MESSAGES_PER_STEP,
        "{messages_per_step} messages for each step"
    );
    assert!(cluster.nodes.values().any(|node| count_method_bytes(node, WRITE_FOR_CLUSTER) > 0));
}

#[tokio::test(start_paused = true)]
async fn inputs_of_a_wide_step_arrive_through_few_nodes_or_are_sent_again() {
    const DELIVER: u16 = 401;
    const FORWARD_VALUES: u16 = 466;
    const DELIVER_BATCH: u16 = 467;
    const INPUT_COUNT: u64 = 600;
    const INPUT_BYTES: u64 = 40_000;
    let mut cluster = Cluster::start_with_options(16, |options| {
        options.control.tuning.scale.max_node_count_without_grid = 3;
        options.control.tuning.scale.workers_per_gatherer = 8;
    })
    .await;
    let module = cluster.upload_module("toolbox").await;
    let create_lines = |first_seed: u64| {
        let names = Vec::from_iter((first_seed..first_seed + INPUT_COUNT).map(|n| n.to_string()));
        let create_leaf = |name: &String| {
            create_step(name, "toolbox", &format!("generate {INPUT_BYTES} {name}"), &[])
        };
        let mut lines = Vec::from_iter(names.iter().map(create_leaf));
        let inputs = Vec::from_iter(names.iter().map(String::as_str));
        lines.extend([module.clone(), create_step("total", "toolbox", "checksum", &inputs)]);
        lines
    };
    cluster.run_checked(&create_lines(0)).await;
    let count_bytes = |method| cluster.nodes.values().map(move |n| count_method_bytes(n, method));
    assert!(count_bytes(DELIVER_BATCH).max().unwrap() >= INPUT_COUNT * INPUT_BYTES);
    assert_eq!(count_bytes(FORWARD_VALUES).filter(|bytes| *bytes > 0).count(), 12);
    assert!(count_bytes(DELIVER).sum::<u64>() < INPUT_BYTES);

    (0..16).for_each(|node| cluster.network.block_method(node, FORWARD_VALUES));
    cluster.run_checked(&create_lines(INPUT_COUNT)).await;
}
