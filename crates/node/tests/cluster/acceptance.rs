//! Inputs are packed only for a job that outlasts their packing, and P4 holds either way.

use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::restoration::{count_readable_objects, sum_method_bytes};
use hashfold_archive::find_output_epoch;
use hashfold_control::JobEntry;
use hashfold_model::{Answer, Hash, JobId, NodeIndex, Object};
use hashfold_node::{JobOptions, NodeOptions};
use serde_json::Value;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const CONTROL_PACKET: u16 = 100;
const READ_FRAGMENT: u16 = 302;
const PACK_OBJECTS: u16 = 310;
const INPUT_COUNT: usize = 300;
const INPUT_BYTES: usize = 32 << 10;
const TOTAL_INPUT_BYTES: u64 = (INPUT_COUNT * INPUT_BYTES) as u64;

fn lower_packing_threshold(options: &mut NodeOptions) {
    options.control.tuning.scale.max_immediate_packing_bytes = 0;
}

/// Uploads the inputs, and returns a graph with one output for each.
async fn upload_inputs(cluster: &mut Cluster, command: &str) -> Vec<Value> {
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for index in 0..INPUT_COUNT {
        let (input, bytes) = (format!("input-{index}"), format!("{index:0INPUT_BYTES$}"));
        lines.push(cluster.upload_scattered_blob(&input, bytes.into()).await);
        lines.push(create_step(&format!("output-{index}"), "toolbox", command, &[&input, &input]));
    }
    lines
}

/// Returns the job's entry at the instant at which `submit` would return.
async fn submit_until_accepted(cluster: &mut Cluster, lines: &[Value]) -> JobEntry {
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(lines), options).await;
    cluster.get_gateway().jobs.wait_until_accepted(TENANT, job).await.unwrap();
    cluster.get_gateway().control().get_job(job).unwrap().unwrap()
}

fn sum_fragment_bytes(cluster: &Cluster) -> u64 {
    cluster.nodes.values().map(|node| node.archive().get_fragment_bytes()).sum()
}

fn has_output_coverage(entry: &JobEntry) -> bool {
    find_output_epoch(entry.coverage.as_ref().unwrap()).is_some()
}

/// Destroys the largest minority, beginning with the holders of the report and the coordinator, and
/// then reads every output.
async fn check_outputs_after_minority_loss(
    cluster: &mut Cluster,
    entry: &JobEntry,
    lines: &[Value],
) {
    let attachment = entry.end.as_ref().map_or(&entry.spec.description, |end| &end.report);
    let hash = attachment.find_stored_hash().unwrap();
    let mut nodes: Vec<NodeIndex> = cluster.nodes.keys().copied().collect();
    nodes.sort_by_key(|n| (!cluster.nodes[n].store().is_durable(&hash), *n != entry.coordinator));
    nodes[..(nodes.len() - 1) / 2].iter().for_each(|node| cluster.destroy_node(*node));
    for node in cluster.nodes.values().filter(|node| !node.store().is_durable(&hash)) {
        node.store().remove_objects(&[hash]).unwrap();
    }
    let waiting = async {
        loop {
            match cluster.get_gateway().jobs.wait_for_report(TENANT, entry.id).await {
                Ok(report) => return report,
                Err(_) => sleep(Duration::from_secs(1)).await,
            }
        }
    };
    let report = timeout(Duration::from_secs(600), waiting).await.unwrap();
    cluster.assert_answers(lines, &report);
    let hashes: Vec<Hash> =
        report.outputs.iter().filter_map(Answer::get_result).map(|result| result.hash).collect();
    assert_eq!(count_readable_objects(cluster, &hashes).await, INPUT_COUNT);
}

#[tokio::test(start_paused = true)]
async fn a_short_job_packs_only_its_outputs_which_survive_a_minority() {
    for node_count in [7, 11] {
        let mut cluster = Cluster::start_with_options(node_count, lower_packing_threshold).await;
        let lines = upload_inputs(&mut cluster, "sum").await;
        let entry = submit_until_accepted(&mut cluster, &lines).await;
        assert!(entry.end.is_some() && has_output_coverage(&entry));
        assert!(sum_fragment_bytes(&cluster) < TOTAL_INPUT_BYTES / 20);
        // Both ends count about 55 bytes for each output. A survey of the inputs would double that.
        let request_bytes = sum_method_bytes(&cluster, PACK_OBJECTS);
        assert!(request_bytes < INPUT_COUNT as u64 * 150, "request_bytes = {request_bytes}");
        check_outputs_after_minority_loss(&mut cluster, &entry, &lines).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_job_on_five_nodes_survives_a_minority() {
    let mut cluster = Cluster::start_with_options(5, lower_packing_threshold).await;
    let lines = upload_inputs(&mut cluster, "sum").await;
    let entry = submit_until_accepted(&mut cluster, &lines).await;
    assert!(entry.end.is_some() && entry.coverage.is_some());
    check_outputs_after_minority_loss(&mut cluster, &entry, &lines).await;
}

#[tokio::test(start_paused = true)]
async fn a_long_job_packs_its_inputs_and_finishes_after_the_loss_of_a_minority() {
    let mut cluster = Cluster::start_with_options(7, lower_packing_threshold).await;
    let lines = upload_inputs(&mut cluster, "spin 8000000 sum").await;
    let entry = submit_until_accepted(&mut cluster, &lines).await;
    assert!(entry.end.is_none() && !has_output_coverage(&entry));
    assert!(sum_fragment_bytes(&cluster) > 2 * TOTAL_INPUT_BYTES);
    check_outputs_after_minority_loss(&mut cluster, &entry, &lines).await;
}

#[tokio::test(start_paused = true)]
async fn a_short_job_packs_its_inputs_if_its_outputs_are_larger() {
    check_job_with_large_outputs(lower_packing_threshold).await;
}

#[tokio::test(start_paused = true)]
async fn a_partitioned_job_packs_its_inputs_if_its_outputs_are_larger() {
    check_job_with_large_outputs(|options| {
        lower_packing_threshold(options);
        crate::partitioned_jobs::partition_every_job(options);
    })
    .await;
}

async fn check_job_with_large_outputs(configure: fn(&mut NodeOptions)) {
    let mut cluster = Cluster::start_with_options(7, configure).await;
    let lines = upload_inputs(&mut cluster, "concatenate").await;
    let entry = submit_until_accepted(&mut cluster, &lines).await;
    assert!(!has_output_coverage(&entry));
    assert!(sum_fragment_bytes(&cluster) < 3 * TOTAL_INPUT_BYTES);
    check_outputs_after_minority_loss(&mut cluster, &entry, &lines).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_output_is_recomputed_if_its_pack_does_not_decode() {
    let mut cluster = Cluster::start_with_options(7, lower_packing_threshold).await;
    let lines = upload_inputs(&mut cluster, "sum").await;
    let entry = submit_until_accepted(&mut cluster, &lines).await;
    assert!(has_output_coverage(&entry));
    let hash = cluster.wait_for_report(entry.id).await.outputs[1].get_result().unwrap().hash;
    for (index, node) in &cluster.nodes {
        node.store().remove_objects(&[hash]).unwrap();
        cluster.network.block_method(*index, READ_FRAGMENT);
    }
    let report = cluster.get_gateway().jobs.wait_for_report(TENANT, entry.id).await.unwrap();
    cluster.assert_answers(&lines, &report);
    assert!(cluster.nodes.values().any(|node| node.store().is_durable(&hash)));
}

#[tokio::test(start_paused = true)]
async fn packs_restore_outputs_that_were_removed_and_stored_again_before_their_acceptance() {
    for deletion_delay_ms in [0, 4] {
        check_deletion_during_packing(deletion_delay_ms).await;
    }
}

async fn check_deletion_during_packing(deletion_delay_ms: u64) {
    let mut cluster = Cluster::start_with_options(7, lower_packing_threshold).await;
    let lines = upload_inputs(&mut cluster, "sum").await;
    let outputs =
        (0..INPUT_COUNT).map(|index| Object::from_blob((2 * index).to_string().into_bytes()));
    let hashes = Vec::from_iter(outputs.clone().map(|output| output.handle().hash));
    let uploads = Vec::from_iter(outputs.zip(hashes.iter().map(|hash| hash.get_prefix())));
    cluster.get_gateway().retention.upload_objects(TENANT, uploads.clone()).await.unwrap();
    let leader_index = cluster.get_gateway().control().get_status().leader.unwrap();
    let coordinator_index = (leader_index + 1) % 7;
    let (leader, coordinator) = (&cluster.nodes[&leader_index], &cluster.nodes[&coordinator_index]);
    let (job, graph) = (JobId([7; 16]), parse_graph(&lines));
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    coordinator.jobs.submit_job(TENANT, job, graph.encode().into(), options).await.unwrap();

    // The coordinator learns of the deletion only after the second upload.
    while sum_fragment_bytes(&cluster) == 0 {
        sleep(Duration::from_millis(1)).await;
    }
    sleep(Duration::from_millis(deletion_delay_ms)).await;
    cluster.network.block_method(coordinator_index, CONTROL_PACKET);
    leader.retention.delete_uploads(TENANT, hashes.clone(), false, None).await.unwrap();
    assert!(leader.control().read_tombstone(TENANT, hashes[1]).unwrap() > 0);
    leader.retention.upload_objects(TENANT, uploads).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    cluster.network.heal();

    leader.jobs.wait_until_accepted(TENANT, job).await.unwrap();
    let entry = leader.control().get_job(job).unwrap().unwrap();
    assert!(has_output_coverage(&entry));
    check_outputs_after_minority_loss(&mut cluster, &entry, &lines).await;
}
