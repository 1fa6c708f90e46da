//! A record that an interrupted write left on one node is not taken as durable.

use crate::deletion::{get_hash, is_readable, wait_until};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_model::{Graph, Hash, NodeIndex, Object, REPLICA_COUNT};
use hashfold_node::{JobOptions, Uploader};
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const WRITE_RECORDS: u16 = 200;
const INPUT_UPLOADER: Uploader = Uploader { tenant: TENANT, is_input: true, client_epoch: None };

/// Kills the uploader of 60 inputs while it cannot reach one other node. Returns the inputs'
/// hashes, and the three nodes that have their bytes.
async fn interrupt_upload(cluster: &mut Cluster) -> (Vec<Hash>, Vec<NodeIndex>) {
    let control = cluster.get_gateway().control().clone();
    control.wait_for_read_barrier().await.unwrap();
    let (view, leader) = (control.subscribe_view().borrow().clone(), control.get_status().leader);
    let mut positions = (0..64).map(|index| index << 58);
    let position = positions.find(|p| view.select_holders(*p).contains(&leader.unwrap())).unwrap();
    let holders = view.select_holders(position).to_vec();
    let others = Vec::from_iter((0..5).filter(|node| !holders.contains(node)));
    cluster.network.partition(&others[..1], &others[1..]);
    let blobs = Vec::from_iter((0..60).map(|index| Object::from_blob(format!("input {index}"))));
    let hashes = blobs.iter().map(|blob| blob.handle().hash).collect();
    let objects = blobs.into_iter().map(|blob| (blob, position)).collect();
    let uploading = cluster.nodes[&others[0]].retention.upload_objects(INPUT_UPLOADER, objects);
    timeout(Duration::from_millis(50), uploading).await.expect_err("the upload is interrupted");
    cluster.crash_node(others[0]);
    sleep(Duration::from_secs(5)).await;
    (hashes, holders)
}

async fn assert_readable_without(cluster: &mut Cluster, node: NodeIndex, hashes: &[Hash]) {
    cluster.crash_node(node);
    sleep(Duration::from_secs(5)).await;
    for hash in hashes {
        assert!(is_readable(cluster.get_gateway(), *hash).await, "{hash} without node {node}");
    }
}

fn create_graph(module: Value, hashes: &[Hash]) -> Graph {
    let names = Vec::from_iter((0..hashes.len()).map(|index| index.to_string()));
    let mut lines = Vec::from_iter(
        names
            .iter()
            .zip(hashes)
            .map(|(name, hash)| json!({"name": name, "hash": hash.to_string()})),
    );
    let inputs = Vec::from_iter(names.iter().map(String::as_str));
    lines.extend([module, create_step("total", "toolbox", "checksum", &inputs)]);
    parse_graph(&lines)
}

#[tokio::test(start_paused = true)]
async fn the_inputs_of_a_job_survive_a_second_failure() {
    for holder_index in 0..3 {
        let mut cluster = Cluster::start_with_options(5, |options| options.check_rate = 0.0).await;
        let module = cluster.upload_module("toolbox").await;
        let (hashes, holders) = interrupt_upload(&mut cluster).await;
        cluster.submit_graph(&create_graph(module, &hashes), JobOptions::default()).await;
        assert_readable_without(&mut cluster, holders[holder_index], &hashes).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_that_starts_without_confirming_its_inputs_confirms_them_for_its_acceptance() {
    for holder_index in 0..3 {
        let mut cluster = Cluster::start_with_options(5, |options| options.check_rate = 0.0).await;
        let module = cluster.upload_module("toolbox").await;
        let (hashes, holders) = interrupt_upload(&mut cluster).await;
        (0..5).for_each(|node| cluster.network.block_method(node, WRITE_RECORDS));
        let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
        let job = cluster.submit_graph(&create_graph(module, &hashes), options).await;
        let entry = cluster.get_gateway().control().get_job(job).unwrap().unwrap();
        assert!(entry.coverage.is_none(), "the records of the inputs are not durable yet");
        cluster.network.heal();
        cluster.wait_for_report(job).await;
        assert_readable_without(&mut cluster, holders[holder_index], &hashes).await;
    }
}

async fn upload_inputs(cluster: &mut Cluster, input_count: u8) -> Vec<Hash> {
    let mut hashes = Vec::new();
    for index in 0..input_count {
        hashes.push(get_hash(&cluster.upload_scattered_blob("input", vec![index]).await));
    }
    hashes
}

/// A smaller cluster covers the inputs with their replicas, which writes their records in any case.
#[tokio::test(start_paused = true)]
async fn a_job_with_packed_inputs_is_not_accepted_until_their_records_are_confirmed() {
    let mut cluster = Cluster::start_with_options(7, |options| options.check_rate = 0.0).await;
    let module = cluster.upload_module("toolbox").await;
    let hashes = upload_inputs(&mut cluster, 20).await;
    (0..7).for_each(|node| cluster.network.block_method(node, WRITE_RECORDS));
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&create_graph(module, &hashes), options).await;
    let is_accepted =
        || cluster.get_gateway().control().get_job(job).unwrap().unwrap().coverage.is_some();
    sleep(Duration::from_secs(30)).await;
    assert!(!is_accepted());
    cluster.network.heal();
    wait_until("the job is accepted", is_accepted).await;
}

fn count_written_bytes(cluster: &Cluster) -> u64 {
    let counts = cluster.nodes.values().flat_map(|node| node.transport().list_method_counts());
    counts.filter(|counts| counts.method == WRITE_RECORDS).map(|counts| counts.bytes).sum()
}

#[tokio::test(start_paused = true)]
async fn a_small_job_confirms_its_inputs_before_its_end_if_its_submission_could_not() {
    let mut written_bytes = Vec::new();
    for input_count in [0, 15] {
        let mut cluster = Cluster::start_with_options(5, |options| options.check_rate = 0.0).await;
        let module = cluster.upload_module("toolbox").await;
        let hashes = upload_inputs(&mut cluster, input_count).await;
        (0..5).for_each(|node| cluster.network.block_method(node, WRITE_RECORDS));
        let job = cluster.submit_graph(&create_graph(module, &hashes), JobOptions::default()).await;
        let initial_bytes = count_written_bytes(&cluster);
        cluster.network.heal();
        cluster.wait_for_report(job).await;
        written_bytes.push(count_written_bytes(&cluster) - initial_bytes);
    }
    let key_bytes = (15 * REPLICA_COUNT * size_of::<Hash>()) as u64;
    assert!(written_bytes[1] >= written_bytes[0] + key_bytes, "{written_bytes:?}");
}
