//! Disks that are restored from old copies, beyond what a new incarnation repairs.

use crate::harness::*;
use hashfold_control::{Lookup, Tuning};
use std::ops::Range;
use std::time::Duration;
use tokio::time::sleep;

const LOST_NUMBERS: Range<u64> = 1000..2000;
const LATER_NUMBERS: Range<u64> = 2000..3000;

async fn start_nodes(cluster: &mut Cluster, nodes: Range<u32>) {
    for node in nodes {
        cluster.start_node(node).await;
    }
}

async fn publish_in_entries(cluster: &Cluster, node: u32, first_number: u64, entry_count: u64) {
    for number in (first_number..).step_by(10).take(entry_count as usize) {
        cluster.publish_range(node, number..number + 10).await;
    }
}

/// How many of `numbers` each running node finds.
async fn count_published(cluster: &Cluster, numbers: Range<u64>) -> Vec<usize> {
    let (keys, mut counts) = (Vec::from_iter(numbers.map(derive_key)), Vec::new());
    for process in cluster.processes.values() {
        let lookups = process.control.lookup_publications(TENANT, &keys).await.unwrap();
        counts.push(lookups.iter().filter(|lookup| **lookup != Lookup::NotFound).count());
    }
    counts
}

/// Nodes 0 to 2 commit entries, and then nodes 2 to 4 commit others, with an old copy of disk 2.
/// Returns how many publications are lost.
async fn check_divergence(seed: u64, entry_counts: [u64; 2], restart_counts: [u32; 2]) -> usize {
    let case = format!("seed {seed}, entries {entry_counts:?}, restarts {restart_counts:?}");
    let checkpoint_interval_bytes = if seed.is_multiple_of(2) { 8 << 10 } else { 16 << 20 };
    let tuning = Tuning { checkpoint_interval_bytes, ..Tuning::default() };
    let mut cluster = Cluster::start_tuned(5, seed, tuning).await;
    cluster.publish_range(0, 0..10).await;
    cluster.wait_until_settled().await;
    (2..5).for_each(|node| cluster.crash_node(node));
    let snapshot = cluster.disks[&2].take_snapshot();
    cluster.start_node(2).await;
    for (branch, numbers) in [LOST_NUMBERS, LATER_NUMBERS].into_iter().enumerate() {
        if branch == 1 {
            (0..3).for_each(|node| cluster.crash_node(node));
            cluster.disks[&2].roll_back(&snapshot);
            start_nodes(&mut cluster, 2..5).await;
        }
        cluster.wait_until_ready().await;
        publish_in_entries(&cluster, 2, numbers.start, entry_counts[branch]).await;
        for _ in 0..restart_counts[branch] {
            cluster.restart_all_nodes().await;
        }
    }
    start_nodes(&mut cluster, 0..2).await;
    sleep(Duration::from_secs(10)).await;
    cluster.wait_until_settled().await;
    cluster.publish_range(0, 10..20).await;

    let [earlier_count, later_count] = entry_counts.map(|count| 10 * count as usize);
    let read_counts = async |cluster: &Cluster| {
        cluster.assert_published(0..20).await;
        [
            count_published(cluster, LOST_NUMBERS).await,
            count_published(cluster, LATER_NUMBERS).await,
        ]
    };
    let counts = read_counts(&cluster).await;
    let outcomes = [[[0; 5], [later_count; 5]], [[earlier_count; 5], [0; 5]]];
    assert!(outcomes.iter().any(|outcome| counts == *outcome), "{case}: {counts:?}");
    cluster.restart_all_nodes().await;
    assert_eq!(read_counts(&cluster).await, counts, "{case}");
    earlier_count + later_count - counts[0][0] - counts[1][0]
}

/// An expected failure: see "Old copies" in `docs/control-log.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "committed entries are lost")]
async fn committed_entries_survive_an_unnoticed_rollback() {
    assert_eq!(check_divergence(0, [2, 2], [0, 0]).await, 0, "committed entries are lost");
}

#[tokio::test(start_paused = true)]
async fn nodes_agree_on_one_log_after_an_unnoticed_rollback() {
    for seed in 0..4 {
        for entry_counts in [[2, 60], [60, 2], [30, 30]] {
            for restart_counts in [[0, 0], [0, 1], [1, 1], [3, 0]] {
                check_divergence(seed, entry_counts, restart_counts).await;
            }
        }
    }
}

/// Copies each disk during a rolling restart, and then restores all of them.
async fn restore_rolling_backups(node_count: u32, seed: u64) -> Cluster {
    let mut cluster = Cluster::start_tuned(node_count, seed, Tuning::default()).await;
    let mut snapshots = Vec::new();
    for node in 0..node_count {
        cluster.publish_range(node, u64::from(node)..u64::from(node) + 1).await;
        cluster.crash_node(node);
        snapshots.push(cluster.disks[&node].take_snapshot());
        cluster.start_node(node).await;
        // Followers learn each other's sync counts only from the polls after a start.
        for _ in 0..2 {
            cluster.wait_until_settled().await;
            cluster.restart_all_nodes().await;
        }
        cluster.wait_until_settled().await;
    }
    for (node, snapshot) in (0..).zip(&snapshots) {
        cluster.crash_node(node);
        cluster.disks[&node].roll_back(snapshot);
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn cluster_that_is_restored_from_rolling_backups_serves_the_newest_log() {
    for (node_count, seed) in [2, 3, 5, 8].into_iter().flat_map(|n| (0..3).map(move |s| (n, s))) {
        let mut cluster = restore_rolling_backups(node_count, seed).await;
        start_nodes(&mut cluster, 0..node_count).await;
        cluster.wait_until_settled().await;
        cluster.assert_published(0..node_count.into()).await;
        cluster.restart_all_nodes().await;
        cluster.assert_published(0..node_count.into()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restored_majority_waits_for_the_voter_with_the_newest_log() {
    let mut cluster = restore_rolling_backups(5, 1).await;
    start_nodes(&mut cluster, 0..4).await;
    sleep(Duration::from_secs(100)).await;
    assert!(cluster.processes.values().all(|process| !process.control.is_ready()));
    cluster.start_node(4).await;
    cluster.wait_until_settled().await;
    cluster.assert_published(0..5).await;
}

/// Each node restarts only once, and the leader last, so no election spreads the sync counts.
#[tokio::test(start_paused = true)]
async fn restored_followers_wait_for_the_newer_copy_of_the_leader() {
    for (node_count, early_count) in [(3, 2), (5, 3), (5, 4), (8, 7), (25, 13), (26, 25)] {
        for seed in 0..3 {
            let mut cluster = Cluster::start_tuned(node_count, seed, Tuning::default()).await;
            cluster.wait_until_settled().await;
            let leader = cluster.find_leader().unwrap();
            let nodes = Vec::from_iter((0..node_count).filter(|n| *n != leader).chain([leader]));
            let mut snapshots = Vec::new();
            for &node in &nodes {
                if node == leader {
                    cluster.publish_range(leader, 0..10).await;
                }
                cluster.crash_node(node);
                snapshots.push(cluster.disks[&node].take_snapshot());
                // With seed 0, the restart is too short to add a log entry.
                sleep(Duration::from_secs(5 * seed)).await;
                cluster.start_node(node).await;
                cluster.wait_until_settled().await;
            }
            for (&node, snapshot) in nodes.iter().zip(&snapshots) {
                cluster.crash_node(node);
                cluster.disks[&node].roll_back(snapshot);
            }
            for (started_count, &node) in nodes.iter().enumerate() {
                if started_count == early_count {
                    sleep(Duration::from_secs(30)).await;
                }
                cluster.start_node(node).await;
            }
            cluster.wait_until_settled().await;
            cluster.assert_published(0..10).await;
        }
    }
}

/// Copies the disks of `copied_count` founders, grows the cluster, stops it, and restores the copies.
async fn restore_founders_after_growth(copied_count: u32, node_count: u32, seed: u64) -> Cluster {
    let mut cluster = Cluster::start_tuned(copied_count, seed, Tuning::default()).await;
    cluster.publish_range(0, 0..10).await;
    (0..copied_count).for_each(|node| cluster.crash_node(node));
    let snapshots = Vec::from_iter(cluster.disks.values().map(|disk| disk.take_snapshot()));
    start_nodes(&mut cluster, 0..node_count).await;
    cluster.wait_until_settled().await;
    cluster.publish_range(0, 10..20).await;
    for _ in 0..2 {
        cluster.restart_all_nodes().await;
        cluster.wait_until_settled().await;
    }
    (0..node_count).for_each(|node| cluster.crash_node(node));
    for (node, snapshot) in (0..).zip(&snapshots) {
        cluster.disks[&node].roll_back(snapshot);
    }
    cluster.founder_count = node_count;
    cluster
}

/// The nodes from `early_count` on start late. In the last two cases the current disks are no majority.
#[tokio::test(start_paused = true)]
async fn old_copies_of_a_smaller_cluster_wait_for_the_later_voters() {
    for (copied_count, early_count, node_count) in [(1, 3, 5), (2, 3, 5), (3, 4, 5), (2, 3, 4)] {
        for seed in 0..4 {
            let mut cluster = restore_founders_after_growth(copied_count, node_count, seed).await;
            start_nodes(&mut cluster, copied_count..early_count).await;
            sleep(Duration::from_secs(2)).await;
            start_nodes(&mut cluster, 0..copied_count).await;
            for _ in 0..3000 {
                let is_ready = cluster.processes.values().any(|process| process.control.is_ready());
                assert!(!is_ready, "copied_count {copied_count} of {node_count}, seed {seed}");
                sleep(Duration::from_millis(10)).await;
            }
            start_nodes(&mut cluster, early_count..node_count).await;
            cluster.wait_until_settled().await;
            cluster.assert_published(0..20).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn old_copy_of_the_only_voter_follows_the_second_voter() {
    for seed in 0..4 {
        let mut cluster = restore_founders_after_growth(1, 2, seed).await;
        start_nodes(&mut cluster, 0..2).await;
        cluster.wait_until_settled().await;
        cluster.assert_published(0..20).await;
    }
}
