//! Deleting data, adding nodes and finishing accepted jobs on full disks.

use crate::deletion::{count_copies, delete_object, is_readable, wait_until};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_model::{Hash, JobId, Kind, NodeIndex, Object};
use hashfold_node::{DeletionStatus, JobOptions, JobState};
use hashfold_store::{Disk, compute_reserve_bytes};
use serde_json::Value;
use std::time::Duration;
use tokio::time::sleep;

const CAPACITY_BYTES: u64 = 32 << 20;
const MIB: usize = 1 << 20;

/// Leaves `spare_bytes` beside the reserve of each running node.
fn fill_disks(cluster: &Cluster, spare_bytes: u64) {
    for disk in cluster.nodes.keys().map(|node| cluster.get_disk(*node)) {
        disk.set_capacity(Some(CAPACITY_BYTES));
        let free_bytes = compute_reserve_bytes(CAPACITY_BYTES) + spare_bytes;
        let filler = vec![0; (CAPACITY_BYTES - free_bytes - disk.get_used_bytes()) as usize];
        disk.create_file("filler").unwrap().write_at(0, &filler).unwrap();
    }
}

/// Uploads `input_count` inputs, and submits a job that reads each of them after a long step.
async fn submit_waiting_job(
    cluster: &mut Cluster,
    input_count: u8,
    input_bytes: usize,
    holder: NodeIndex,
) -> (JobId, Vec<Value>) {
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.push(create_step("delay", "toolbox", "spin 200000000 sum 1", &[]));
    for index in 0..input_count {
        let input = format!("input-{index}");
        lines.push(cluster.upload_blob(&input, vec![index; input_bytes], holder).await);
        let output = format!("output-{index}");
        lines.push(create_step(&output, "toolbox", "checksum", &[&input, "delay"]));
    }
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    cluster.get_gateway().jobs.wait_until_accepted(TENANT, job).await.unwrap();
    let status = cluster.get_gateway().jobs.get_job_status(TENANT, job).await.unwrap();
    assert_eq!(status.state, JobState::Running);
    (job, lines)
}

#[tokio::test(start_paused = true)]
async fn deletions_of_unknown_hashes_leave_space_for_the_deletion_of_uploads() {
    let mut cluster = Cluster::start(5).await;
    let blob = Object::from_blob(vec![1; 2 * MIB]);
    let hash = blob.handle().hash;
    cluster.upload_object("blob", blob, 0).await;
    fill_disks(&cluster, 0);
    sleep(Duration::from_secs(2)).await;
    let node = cluster.get_gateway();
    let create_hash = |index: u64| Kind::Blob.hash_bytes(&index.to_le_bytes());
    for request_index in 0.. {
        let hashes = (0..1000).map(|index| create_hash(1000 * request_index + index)).collect();
        if let Err(error) = node.retention.delete_uploads(TENANT, hashes, false, None).await {
            assert!(error.to_string().contains("the disks are full"), "{error}");
            break;
        }
    }
    assert!(is_readable(node, hash).await);
    assert_eq!(delete_object(node, hash).await, DeletionStatus::Deleted);
}

#[tokio::test(start_paused = true)]
async fn new_nodes_join_full_disks_while_an_accepted_job_is_unfinished() {
    // The packs of seven voters allow three more, and the replicas of six allow none.
    for (node_count, added_count, input_bytes) in [(6, 3, MIB), (7, 5, 6 * MIB)] {
        let mut cluster = Cluster::start(node_count).await;
        let (job, lines) = submit_waiting_job(&mut cluster, 1, input_bytes, 1).await;
        fill_disks(&cluster, 0);
        let control = cluster.get_gateway().control().clone();
        cluster.add_nodes(added_count).await;
        let voter_count = (node_count + added_count) as usize;
        cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
        wait_until("all nodes vote", || control.get_voters().len() == voter_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn steps_read_lost_inputs_from_packs_if_their_replicas_do_not_fit() {
    // Only the larger inputs span several packs.
    for (input_count, input_bytes) in [(20, 300_000), (4, 3 * MIB)] {
        let mut cluster = Cluster::start(7).await;
        let (job, lines) = submit_waiting_job(&mut cluster, input_count, input_bytes, 6).await;
        let get_hash = |index| Object::from_blob(vec![index; input_bytes]).handle().hash;
        let hashes: Vec<Hash> = (0..input_count).map(get_hash).collect();
        let mut holders = Vec::from_iter(cluster.nodes.keys().copied());
        holders.retain(|node| cluster.nodes[node].store().is_durable(&hashes[0]));
        holders.into_iter().for_each(|node| cluster.crash_node(node));
        for node in cluster.nodes.values() {
            node.store().remove_copies(&hashes).unwrap();
        }
        fill_disks(&cluster, 3 * MIB as u64);
        cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);

        cluster.disks.iter().for_each(|disk| disk.set_capacity(None));
        assert!(cluster.get_gateway().storage.restore_from_recent_jobs(TENANT, &hashes).await);
        assert!(hashes.iter().all(|hash| count_copies(&cluster, hash) >= 3));
    }
}
