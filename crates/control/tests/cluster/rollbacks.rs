//! Disks that are restored from old copies, beyond what a new incarnation repairs.

use crate::harness::*;
use hashfold_control::{Lookup, Tuning};
use std::ops::Range;
use std::time::Duration;
use tokio::time::sleep;

const LOST_NUMBERS: Range<u64> = 1000..2000;
const LATER_NUMBERS: Range<u64> = 2000..3000;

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
            cluster.start_nodes(2..5).await;
        }
        cluster.wait_until_ready().await;
        publish_in_entries(&cluster, 2, numbers.start, entry_counts[branch]).await;
        for _ in 0..restart_counts[branch] {
            cluster.restart_all_nodes().await;
        }
    }
    cluster.start_nodes(0..2).await;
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
