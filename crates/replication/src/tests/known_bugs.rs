//! Expected failures for the bugs in `journal/open-bugs`: `kb16-step-record-is-missed.md` and
//! `restart-compares-all-records.md`.

use super::cluster::*;
use crate::Effort;
use hashfold_model::{NodeIndex, SEARCH_WIDTH};
use std::sync::atomic::Ordering::SeqCst;

/// Writes a step record while its writer cannot reach the first `skipped_count` candidates, which
/// stay marked up. The first candidate then reads it before any handoff.
async fn assert_record_is_found(skipped_count: usize, effort: Effort) {
    const NODE_COUNT: usize = 2 * SEARCH_WIDTH;
    let cluster = TestCluster::start(NODE_COUNT as NodeIndex);
    let records = create_step_records(0..1);
    let keys = list_keys(&records);
    let nodes = cluster.get_view().select_nodes(keys[0].get_prefix(), NODE_COUNT, |_| true);
    let (skipped_nodes, other_nodes) = nodes.split_at(skipped_count);
    cluster.network.partition(skipped_nodes, other_nodes);
    cluster.get_replication(nodes[NODE_COUNT - 1]).write_step_records(records).await.unwrap();
    cluster.network.heal();
    let records = cluster.get_replication(nodes[0]).read_step_records(&keys, effort).await;
    assert!(records[0].is_some(), "the record is missed");
}

#[tokio::test(start_paused = true)]
async fn both_reads_find_a_record_on_its_holders() {
    assert_record_is_found(0, Effort::Fast).await;
    assert_record_is_found(0, Effort::Thorough).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the record is missed")]
async fn fast_read_finds_a_record_that_passed_over_its_first_holder() {
    assert_record_is_found(1, Effort::Fast).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the record is missed")]
async fn thorough_read_finds_a_record_that_passed_over_every_searched_node() {
    assert_record_is_found(SEARCH_WIDTH, Effort::Thorough).await;
}

/// The records that all nodes compare after the restart of one that has missed no write.
async fn count_compared_records(record_count: u64) -> u64 {
    let mut cluster = TestCluster::start(5);
    let records = create_step_records(0..record_count);
    cluster.get_replication(0).write_step_records(records).await.unwrap();
    tokio::time::sleep(5 * GRACE_PERIOD).await;
    let take_count = |cluster: &TestCluster| {
        let states = cluster.nodes.iter().map(|node| &node.replication.state);
        states.map(|state| state.repair.compared_record_count.swap(0, SeqCst)).sum::<u64>()
    };
    take_count(&cluster);
    cluster.restart_node(1);
    tokio::time::sleep(5 * GRACE_PERIOD).await;
    take_count(&cluster)
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the work grows with the history")]
async fn the_work_of_a_restart_does_not_grow_with_the_history() {
    let counts = [count_compared_records(1000).await, count_compared_records(10_000).await];
    assert!(counts[1] <= 2 * counts[0], "the work grows with the history: {counts:?}");
}
