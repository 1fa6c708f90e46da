//! The coordinator of a cluster that routes over the grid.

use crate::harness::{Cluster, TENANT, create_reduction, parse_graph};
use hashfold_model::{Hash, StepRecord};
use hashfold_node::{JobOptions, Node};
use hashfold_replication::Effort;
use serde_json::Value;
use std::time::Duration;
use tokio::time::sleep;

const CLUSTER_SIZE: u32 = 81;
const WRITE_RECORDS: u16 = 200;
const REPORT_STEPS: u16 = 402;
const DELEGATE_RECORDS: u16 = 410;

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
        record.as_ref().is_some_and(|record| record.get_sole_evidence().is_some())
    };
    assert_eq!(records.iter().filter(|record| is_recorded(record)).count(), keys.len());
}

#[tokio::test(start_paused = true)]
async fn neighbors_write_the_records_of_the_coordinator() {
    let mut cluster = Cluster::start(CLUSTER_SIZE).await;
    let lines = create_lines(&mut cluster).await;
    cluster.run_checked(&lines).await;
    let coordinator = cluster.get_gateway();
    let [written_bytes, delegated_bytes] =
        [WRITE_RECORDS, DELEGATE_RECORDS].map(|method| count_method_bytes(coordinator, method));
    // As a worker and a replica it has its share of 6 copies of each record, not 3 whole copies.
    assert!(written_bytes < 2 * delegated_bytes, "{written_bytes} and {delegated_bytes} bytes");
    assert_recorded(coordinator, &parse_graph(&lines).compute_hashes()).await;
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
    let report = coordinator.wait_for_report(TENANT, job).await.unwrap();
    cluster.assert_answers(&lines, &report);
    assert!(count_method_bytes(coordinator, DELEGATE_RECORDS) > 0);
    neighbors.iter().for_each(|node| cluster.nodes[node].tasks().resume());
    sleep(Duration::from_secs(30)).await;
    assert_recorded(coordinator, &graph.compute_hashes()).await;
}
