//! The packs of finished jobs, in a cluster whose size changes.

use crate::harness::{Cluster, wait_until};
use hashfold_control::Command;
use hashfold_model::{Coverage, Object};
use std::time::Duration;
use tokio::time::sleep;

async fn start_with_finished_job(node_count: u32) -> (Cluster, Coverage, Vec<Object>) {
    let mut cluster = Cluster::start(node_count, 0).await;
    let objects = cluster.upload_tree(&[&[1000; 600][..], &[9 << 20]].concat()).await;
    let coverage = cluster.accept_job(&objects).await;
    cluster.finish_job().await;
    (cluster, coverage, objects)
}

async fn wait_for_refills(cluster: &Cluster) {
    let is_refilled = || cluster.processes.values().all(|p| !p.archive.is_refill_pending());
    wait_until("the fragments are rebuilt", is_refilled).await;
}

/// Removes `nodes` together, as soon as no pack blocks their drains.
async fn remove_nodes(cluster: &mut Cluster, nodes: &[u32]) {
    let control = cluster.get_client().control.clone();
    let voter_count = control.get_voters().len() - nodes.len();
    for &node in nodes {
        control.propose(Command::Remove { node }).await.unwrap();
    }
    sleep(Duration::from_millis(100)).await;
    let is_blocked = || cluster.processes.values().any(|p| p.archive.is_refill_blocking_drains());
    wait_until("no pack blocks the drains", || !is_blocked()).await;
    for &node in nodes {
        cluster.crash_node(node);
    }
    for &node in nodes {
        control.propose(Command::MarkDrained { node }).await.unwrap();
    }
    wait_until("the nodes have left", || control.get_voters().len() == voter_count).await;
}

#[tokio::test(start_paused = true)]
async fn packs_survive_any_minority_once_a_removal_ends() {
    let cases: [(u32, &[&[u32]]); 3] = [
        (10, &[&[9], &[8], &[7]]),
        (10, &[&[2, 4, 8]]),
        (15, &[&[14, 13, 12], &[1, 2, 3], &[4], &[5]]),
    ];
    for (node_count, removals) in cases {
        let (mut cluster, coverage, objects) = start_with_finished_job(node_count).await;
        for nodes in removals {
            remove_nodes(&mut cluster, nodes).await;
        }
        cluster.destroy_minority();
        cluster.assert_restorable(&coverage, &objects).await;
    }
}

#[tokio::test(start_paused = true)]
async fn packs_survive_the_loss_of_all_first_nodes_after_growth() {
    let (mut cluster, coverage, objects) = start_with_finished_job(7).await;
    for node in 7..15 {
        cluster.start_node(node).await;
    }
    cluster.wait_for_voter_count(15).await;
    wait_for_refills(&cluster).await;
    let packed_bytes = cluster.get_fragment_bytes();

    // A restarted node surveys its share again, and must find the new encodings.
    for node in 0..15 {
        cluster.crash_node(node);
        cluster.start_node(node).await;
    }
    cluster.wait_for_voter_count(15).await;
    wait_for_refills(&cluster).await;
    assert_eq!(cluster.get_fragment_bytes(), packed_bytes);

    (0..7).for_each(|node| cluster.crash_node(node));
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn a_pack_whose_holders_were_all_down_is_refilled_when_they_return() {
    let mut cluster = Cluster::start(7, 0).await;
    (4..7).for_each(|node| cluster.crash_node(node));
    cluster.wait_for_voter_count(7).await;
    let objects = cluster.upload_tree(&[1000; 600]).await;
    let coverage = cluster.protect_tree(&objects).await;
    for node in 4..7 {
        cluster.start_node(node).await;
    }
    cluster.wait_for_voter_count(7).await;
    for node in 7..11 {
        cluster.start_node(node).await;
    }
    // The holders stop before any survey reaches them.
    let voters = || cluster.processes[&4].control.get_voters();
    while voters().len() < 9 {
        sleep(Duration::from_micros(100)).await;
    }
    (0..4).for_each(|node| cluster.crash_node(node));
    cluster.wait_for_voter_count(11).await;
    wait_for_refills(&cluster).await;
    for node in 0..4 {
        cluster.start_node(node).await;
    }
    cluster.wait_for_voter_count(11).await;
    wait_for_refills(&cluster).await;
    (0..5).for_each(|node| cluster.crash_node(node));
    cluster.assert_restorable(&coverage, &objects).await;
}
