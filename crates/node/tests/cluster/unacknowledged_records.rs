//! A record that an interrupted write left on one node is not taken as durable.

use crate::deletion::is_readable;
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_model::{Hash, NodeIndex, Object};
use hashfold_node::{JobOptions, Uploader};
use serde_json::json;
use std::time::Duration;
use tokio::time::{sleep, timeout};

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

#[tokio::test(start_paused = true)]
async fn the_inputs_of_a_job_survive_a_second_failure() {
    for holder_index in 0..3 {
        let mut cluster = Cluster::start_with_options(5, |options| options.check_rate = 0.0).await;
        let module = cluster.upload_module("toolbox").await;
        let (hashes, holders) = interrupt_upload(&mut cluster).await;
        let names = Vec::from_iter(hashes.iter().map(Hash::to_string));
        let mut lines =
            Vec::from_iter(names.iter().map(|name| json!({"name": name, "hash": name})));
        let inputs = Vec::from_iter(names.iter().map(String::as_str));
        lines.extend([module, create_step("total", "toolbox", "checksum", &inputs)]);
        cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        assert_readable_without(&mut cluster, holders[holder_index], &hashes).await;
    }
}
