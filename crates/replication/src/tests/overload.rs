//! A large cluster of which many nodes seem slow or are down.

use super::cluster::*;
use crate::records::TableId;
use std::time::Duration;
use tokio::time::sleep;

const CLUSTER_SIZE: u32 = 200;
const SLOW_SYNC_LATENCY: Duration = Duration::from_secs(5);

/// A writer that stalls sees the same: some replies, and then seconds without any.
#[tokio::test(start_paused = true)]
async fn write_with_many_late_replies_neither_hedges_nor_avoids_nodes() {
    let cluster = TestCluster::start(CLUSTER_SIZE);
    for node in &cluster.nodes[CLUSTER_SIZE as usize / 4..] {
        node.disk.set_sync_latency(SLOW_SYNC_LATENCY);
    }
    for seeds in [0..2000, 2000..4000] {
        let records = create_step_records(seeds);
        cluster.get_replication(0).write_step_records(records.clone()).await.unwrap();
        let is_placed = |key| cluster.is_record_placed(TableId::Steps, key);
        assert!(list_keys(&records).iter().all(is_placed));
    }
}

#[tokio::test(start_paused = true)]
async fn writer_that_found_every_node_slow_still_prefers_most_holders() {
    let cluster = TestCluster::start(CLUSTER_SIZE);
    let state = &cluster.get_replication(0).state;
    (1..CLUSTER_SIZE).for_each(|node| state.avoid_node(node));
    let (mut router, view) = (state.create_router(), cluster.get_view());
    (1..CLUSTER_SIZE).for_each(|node| router.avoid_node(node));

    let mut unchanged_count = 0;
    for position in (0..1000).map(|seed| create_key(seed).get_prefix()) {
        let targets = router.select_write_targets(position);
        assert_eq!(targets.len(), 3, "position = {position}");
        unchanged_count += usize::from(targets == view.select_holders(position));
    }
    assert!(unchanged_count > 500, "unchanged_count = {unchanged_count}");
}

#[tokio::test(start_paused = true)]
async fn search_after_a_mass_failure_calls_no_node_that_is_marked_down() {
    let cluster = TestCluster::start(CLUSTER_SIZE);
    let down_nodes = CLUSTER_SIZE as usize / 2 + 1..;
    cluster.update_members(|members| {
        members[down_nodes.clone()].iter_mut().for_each(|member| member.is_up = false);
    });
    let hashes: Vec<_> = (0..100).map(create_key).collect();
    let results = cluster.get_replication(0).locate_objects(None, &hashes).await;
    assert!(results.contains(&Err(crate::LocateError::Unavailable)));
    for node in down_nodes.start as u32..CLUSTER_SIZE {
        assert_eq!(cluster.count_read_requests(node), 0, "node {node}");
    }
}

#[tokio::test(start_paused = true)]
async fn writes_do_not_pass_over_a_node_that_is_only_somewhat_slower_than_loaded_ones() {
    let cluster = TestCluster::start(6);
    let set_latency = |node: u32, latency_ms| {
        cluster.get_node(node).disk.set_sync_latency(Duration::from_millis(latency_ms));
    };
    (0..6).for_each(|node| set_latency(node, 800));
    for round in 0..12 {
        if round == 8 {
            set_latency(1, 2200);
        }
        let records = create_step_records(round * 200..(round + 1) * 200);
        cluster.get_replication(0).write_step_records(records.clone()).await.unwrap();
        let is_placed = |key| cluster.is_record_placed(TableId::Steps, key);
        assert!(list_keys(&records).iter().all(is_placed), "round {round}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_is_avoided_only_while_it_is_slow() {
    let cluster = TestCluster::start(6);
    let count_misplaced_records = async |seeds| {
        let records = create_step_records(seeds);
        cluster.get_replication(0).write_step_records(records.clone()).await.unwrap();
        let keys = list_keys(&records).into_iter();
        keys.filter(|key| !cluster.is_record_placed(TableId::Steps, key)).count()
    };
    cluster.get_node(1).disk.set_sync_latency(Duration::from_millis(1500));
    count_misplaced_records(0..200).await;
    sleep(Duration::from_secs(4)).await;
    assert!(count_misplaced_records(200..400).await > 0);
    cluster.get_node(1).disk.set_sync_latency(Duration::ZERO);
    sleep(Duration::from_secs(3)).await;
    assert_eq!(count_misplaced_records(400..600).await, 0);
}
