//! No write that arrives after a deletion or a release makes its objects readable again.

use crate::deletion::{delete_object, is_readable, wait_until};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::restoration::count_readable_objects;
use hashfold_model::Object;
use hashfold_node::{DeletionStatus, JobOptions};
use hashfold_replication::Grant;
use std::time::Duration;
use tokio::time::sleep;

const WRITE_RECORDS: u16 = 200;
/// Longer than any retry of a write.
const SETTLING_TIME: Duration = Duration::from_secs(60);

#[tokio::test(start_paused = true)]
async fn results_that_an_earlier_coordinator_stores_after_the_release_stay_removed() {
    let mut cluster = Cluster::start(5).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.extend((0..60).map(|index| {
        create_step(&index.to_string(), "toolbox", &format!("spin 20000000 sum {index}"), &[])
    }));
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    let count_executions = || cluster.nodes[&0].worker.get_worker_load().execution_count;
    // Two batches of its steps retry their records, and the others wait behind them.
    (1..5).for_each(|node| cluster.network.block_method(node, WRITE_RECORDS));
    wait_until("the coordinator executes steps", || count_executions() >= 8).await;
    cluster.network.heal();
    cluster.network.isolate_node(0);
    let node = &cluster.nodes[&1];
    let outputs = node.jobs.wait_for_report(TENANT, job).await.unwrap().outputs;
    let hashes = Vec::from_iter(outputs.iter().map(|answer| answer.get_result().unwrap().hash));
    node.retention.release_job(TENANT, job).await.unwrap();

    (1..5).for_each(|node| cluster.network.block_method(node, WRITE_RECORDS));
    cluster.network.reconnect_node(0);
    let control = cluster.nodes[&0].control();
    wait_until("it applies the release", || control.is_job_released(TENANT, job).unwrap()).await;
    cluster.network.heal();
    sleep(SETTLING_TIME).await;
    assert_eq!(count_readable_objects(&cluster, &hashes).await, 0);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_arrives_after_its_deletion_stays_removed() {
    let cluster = Cluster::start(5).await;
    let (node, blob) = (cluster.get_gateway(), Object::from_blob("late"));
    let (hash, grant) = (blob.handle().hash, Grant::for_upload(TENANT, 0));
    assert_eq!(delete_object(node, hash).await, DeletionStatus::NotFound);
    node.replication().store_granted_objects(&grant, vec![(blob, 0)]).await.unwrap();
    assert!(!is_readable(node, hash).await);
}

#[tokio::test(start_paused = true)]
async fn a_release_during_the_recovery_of_a_result_leaves_the_report_but_not_the_result() {
    let mut cluster = Cluster::start(5).await;
    let module = cluster.upload_module("toolbox").await;
    for offset_ms in 0..80u64 {
        let step = create_step("output", "toolbox", &format!("sum {offset_ms}"), &[]);
        let report = cluster.run_lines(&[module.clone(), step]).await;
        let (job, hash) = (report.status.job, super::get_result(&report));
        cluster.nodes.values().for_each(|node| node.store().remove_objects(&[hash]).unwrap());
        let node = cluster.get_gateway();
        let reading = async {
            sleep(Duration::from_millis(offset_ms)).await;
            node.jobs.wait_for_report(TENANT, job).await
        };
        let releasing = async {
            sleep(Duration::from_millis(40)).await;
            node.retention.release_job(TENANT, job).await.unwrap()
        };
        let (result, removed_bytes) = tokio::join!(reading, releasing);
        assert_eq!(result.unwrap().outputs, report.outputs, "offset_ms = {offset_ms}");
        assert!(removed_bytes == 0 || !is_readable(node, hash).await, "offset_ms = {offset_ms}");
    }
}
