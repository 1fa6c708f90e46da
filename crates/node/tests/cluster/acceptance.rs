//! Inputs are packed only for a job that outlasts their packing, and P4 holds either way.

use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::restoration::{count_readable_objects, sum_method_bytes};
use hashfold_archive::find_output_epoch;
use hashfold_control::JobEntry;
use hashfold_model::{Answer, Hash, JobId, MAX_VOTERS_WITHOUT_PACKS, NodeIndex, Object};
use hashfold_node::{JobError, JobOptions, NodeOptions};
use serde_json::Value;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const CONTROL_PACKET: u16 = 100;
const STORE_FRAGMENT: u16 = 300;
pub const READ_FRAGMENT: u16 = 302;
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

#[derive(Clone, Copy)]
enum LossOrder {
    /// The coordinator caches the report, so only its loss makes a reader decode or rebuild that.
    CoordinatorFirst,
    /// The holders of the report or description come first, and the coordinator survives if it can.
    HoldersFirst,
}

async fn check_outputs_after_minority_loss(
    cluster: &mut Cluster,
    entry: &JobEntry,
    lines: &[Value],
) {
    check_outputs_after_loss(cluster, entry, lines, LossOrder::CoordinatorFirst).await;
}

/// Destroys the largest minority in `order`, and every copy of the report or description. Then
/// reads every output.
async fn check_outputs_after_loss(
    cluster: &mut Cluster,
    entry: &JobEntry,
    lines: &[Value],
    order: LossOrder,
) {
    let attachment = entry.end.as_ref().map_or(&entry.spec.description, |end| &end.report);
    let hash = attachment.find_stored_hash().unwrap();
    let mut nodes: Vec<NodeIndex> = cluster.nodes.keys().copied().collect();
    nodes.sort_by_key(|node| {
        let is_holder = cluster.nodes[node].store().is_durable(&hash);
        match order {
            LossOrder::CoordinatorFirst => (*node != entry.coordinator, !is_holder),
            LossOrder::HoldersFirst => (!is_holder, *node == entry.coordinator),
        }
    });
    nodes[..(nodes.len() - 1) / 2].iter().for_each(|node| cluster.destroy_node(*node));
    // Without packs, a minority is two nodes, and the third replica remains.
    let has_packs = nodes.len() > MAX_VOTERS_WITHOUT_PACKS;
    for node in cluster.nodes.values().filter(|node| has_packs || !node.store().is_durable(&hash)) {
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
async fn a_job_survives_the_loss_of_the_holders_of_its_report_or_description() {
    for (node_count, command) in [(5, "sum"), (7, "sum"), (7, "spin 8000000 sum")] {
        let mut cluster = Cluster::start_with_options(node_count, lower_packing_threshold).await;
        let lines = upload_inputs(&mut cluster, command).await;
        let entry = submit_until_accepted(&mut cluster, &lines).await;
        check_outputs_after_loss(&mut cluster, &entry, &lines, LossOrder::HoldersFirst).await;
    }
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

/// The outputs of the command `sum`, with their positions.
fn list_expected_outputs() -> Vec<(Object, u64)> {
    let outputs =
        (0..INPUT_COUNT).map(|index| Object::from_blob((2 * index).to_string().into_bytes()));
    outputs.map(|output| (output.clone(), output.handle().hash.get_prefix())).collect()
}

async fn upload_expected_outputs(cluster: &Cluster) -> Vec<Hash> {
    let uploads = list_expected_outputs();
    let hashes = Vec::from_iter(uploads.iter().map(|(output, _)| output.handle().hash));
    cluster.get_gateway().retention.upload_objects(TENANT, uploads).await.unwrap();
    hashes
}

async fn check_deletion_during_packing(deletion_delay_ms: u64) {
    let mut cluster = Cluster::start_with_options(7, lower_packing_threshold).await;
    let lines = upload_inputs(&mut cluster, "sum").await;
    let hashes = upload_expected_outputs(&cluster).await;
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
    leader.retention.upload_objects(TENANT, list_expected_outputs()).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    cluster.network.heal();

    leader.jobs.wait_until_accepted(TENANT, job).await.unwrap();
    let entry = leader.control().get_job(job).unwrap().unwrap();
    assert!(has_output_coverage(&entry));
    check_outputs_after_minority_loss(&mut cluster, &entry, &lines).await;
}

#[tokio::test(start_paused = true)]
async fn a_failed_job_without_coverage_is_not_accepted_if_its_report_is_unreadable() {
    let mut cluster = Cluster::start_with_options(7, lower_packing_threshold).await;
    let lines = upload_inputs(&mut cluster, "exit 1").await;
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    cluster.wait_for_report(job).await;
    let entry = cluster.get_gateway().control().get_job(job).unwrap().unwrap();
    assert!(entry.coverage.is_none());
    let report_hash = entry.end.unwrap().report.find_stored_hash().unwrap();
    for node in cluster.nodes.values() {
        node.store().remove_objects(&[report_hash]).unwrap();
    }
    let result = cluster.get_gateway().jobs.wait_until_accepted(TENANT, job).await;
    assert!(matches!(result, Err(JobError::Lost(_) | JobError::Unavailable(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_acceptance_covers_a_job_without_requires_acceptance() {
    for (node_count, has_finished) in [(7, false), (7, true), (5, true)] {
        let mut cluster = Cluster::start_with_options(node_count, lower_packing_threshold).await;
        let lines = upload_inputs(&mut cluster, "sum").await;
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        if has_finished {
            assert!(!cluster.wait_for_report(job).await.status.is_accepted);
        }
        let gateway = cluster.get_gateway();
        gateway.jobs.wait_until_accepted(TENANT, job).await.unwrap();
        assert!(gateway.jobs.get_job_status(TENANT, job).await.unwrap().is_accepted);
        let entry = gateway.control().get_job(job).unwrap().unwrap();
        assert!(entry.end.is_some());
        check_outputs_after_minority_loss(&mut cluster, &entry, &lines).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_partitioned_job_stores_its_outputs_again_if_they_are_removed_before_their_packing() {
    let mut cluster = Cluster::start_with_options(7, |options| {
        lower_packing_threshold(options);
        crate::partitioned_jobs::partition_every_job(options);
    })
    .await;
    let lines = upload_inputs(&mut cluster, "sum").await;
    let hashes = upload_expected_outputs(&cluster).await;
    cluster.nodes.keys().for_each(|index| cluster.network.block_method(*index, PACK_OBJECTS));
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    let gateway = cluster.get_gateway();
    let get_blocker = async || gateway.jobs.get_job_status(TENANT, job).await.unwrap().waiting_for;
    while get_blocker().await.as_deref() != Some("the packs of its inputs") {
        sleep(Duration::from_millis(10)).await;
    }
    gateway.retention.delete_uploads(TENANT, hashes.clone(), false, None).await.unwrap();
    assert!(gateway.control().read_tombstone(TENANT, hashes[1]).unwrap() > 0);
    cluster.network.heal();

    let accepting = gateway.jobs.wait_until_accepted(TENANT, job);
    timeout(Duration::from_secs(300), accepting).await.expect("the job is not accepted").unwrap();
    let entry = gateway.control().get_job(job).unwrap().unwrap();
    assert!(has_output_coverage(&entry));
    check_outputs_after_minority_loss(&mut cluster, &entry, &lines).await;
}

#[tokio::test(start_paused = true)]
async fn a_job_whose_outputs_cannot_be_packed_returns_to_its_inputs() {
    let mut cluster = Cluster::start_with_options(7, lower_packing_threshold).await;
    let lines = [
        cluster.upload_module("toolbox").await,
        cluster.upload_blob("input", vec![1; INPUT_BYTES], 3).await,
        create_step("output", "toolbox", "generate 30000000 1", &["input"]),
    ];
    cluster.nodes.keys().for_each(|index| cluster.network.block_method(*index, STORE_FRAGMENT));
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    let gateway = cluster.get_gateway();
    let get_blocker = async || gateway.jobs.get_job_status(TENANT, job).await.unwrap().waiting_for;
    while get_blocker().await.as_deref() != Some("the packs of its outputs") {
        assert!(gateway.control().find_unfinished_job(job).is_some());
        sleep(Duration::from_millis(100)).await;
    }
    // A fragment of the inputs fits on each disk, but none of the output.
    for disk in &cluster.disks {
        let used_bytes = disk.get_used_bytes() + (4 << 20);
        let reserve_bytes = hashfold_store::compute_reserve_bytes(2 * used_bytes);
        disk.set_capacity(Some(used_bytes + reserve_bytes));
    }
    cluster.network.heal();
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
    assert!(!has_output_coverage(&gateway.control().get_job(job).unwrap().unwrap()));
}
