//! The cost of searches and repair after many nodes are lost.

use super::cluster::*;
use crate::{Effort, Replication, TransferMeter};
use futures::future::join_all;
use hashfold_model::ClusterView;
use hashfold_transport::simulated::Conditions;
use std::time::Duration;
use tokio::time::sleep;

const CLUSTER_SIZE: u32 = 200;
const READ_OBJECTS: u16 = 220;
const FIND_OBJECTS: u16 = 222;
const READ_CHUNK: u16 = 271;

fn count_requests(replication: &Replication, method: u16) -> u64 {
    let counts = replication.state.transport.list_method_counts();
    counts.iter().find(|counts| counts.method == method).unwrap().request_count
}

#[tokio::test(start_paused = true)]
async fn concurrent_searches_share_queries_and_skip_nodes_that_are_down() {
    let cluster = TestCluster::start(CLUSTER_SIZE);
    (1..CLUSTER_SIZE).step_by(2).for_each(|node| cluster.network.isolate_node(node));
    cluster.update_members(|members| members.iter_mut().for_each(|m| m.is_up = m.index % 2 == 0));
    let (reader, meter) = (cluster.get_replication(0), &TransferMeter::default());
    reader.state.transport.set_addresses((0..CLUSTER_SIZE).map(|node| (node, String::new())));
    reader.state.transport.set_down_nodes((1..CLUSTER_SIZE).step_by(2));
    let delay = Duration::from_millis(100);
    let conditions = Conditions { min_delay: delay, max_delay: delay, ..Conditions::default() };
    cluster.network.set_conditions(conditions);
    let blobs: Vec<_> = (0..20).map(|seed| create_blob(seed, 100)).collect();
    cluster.get_node(100).store.insert_cached(blobs[7].clone());

    let fetch = |(index, blob): (u32, _)| async move {
        sleep(index * delay / 10).await;
        reader.fetch_objects(vec![create_location(blob, &[1, 3, 5])], meter).await
    };
    let results = join_all((0..).zip(&blobs).map(fetch)).await.concat();
    assert!(results.iter().enumerate().all(|(index, result)| result.is_ok() == (index == 7)));
    let query_count = count_requests(reader, FIND_OBJECTS).div_ceil(u64::from(CLUSTER_SIZE / 2));
    assert!(query_count <= 4, "{query_count} queries for {} searches", blobs.len());
    assert_eq!(count_requests(reader, READ_OBJECTS), 1);
}

#[tokio::test(start_paused = true)]
async fn slow_repair_takes_an_eighth_of_the_time_of_a_busy_node() {
    let copy_count = count_copies_of_busy_node(1).await;
    assert!((1..=2).contains(&copy_count), "copy_count = {copy_count}");
}

#[tokio::test(start_paused = true)]
async fn slow_repair_of_last_copies_takes_half_of_the_time_of_a_busy_node() {
    let copy_count = count_copies_of_busy_node(2).await;
    assert!((7..=8).contains(&copy_count), "copy_count = {copy_count}");
}

/// Returns how many copies a busy holder repairs in the time of 16, and then lets the repair finish.
async fn count_copies_of_busy_node(failed_holder_count: usize) -> u64 {
    const COPY_DURATION: Duration = Duration::from_millis(500);
    const BLOB_BYTES: usize = 5 << 20;
    let cluster = TestCluster::start(7);
    let position = ClusterView::find_owned_position(0, 0);
    let objects: Vec<_> = (0..8).map(|seed| (create_blob(seed, BLOB_BYTES), position)).collect();
    let holder = cluster.get_replication(0);
    holder.store_placed_objects(TENANT, objects.clone()).await.unwrap();
    let holders = cluster.list_expected_holders(position);
    let (live_holders, failed_holders) = holders.split_at(holders.len() - failed_holder_count);
    // Node 0 is the only source, since it would also count the copies that another holder makes.
    let hashes = Vec::from_iter(objects.iter().map(|(object, _)| object.handle().hash));
    for &node in &live_holders[1..] {
        cluster.get_node(node).store.remove_objects(&hashes).unwrap();
    }
    for &node in failed_holders {
        cluster.crash_node(node);
        cluster.set_up(node, false);
    }
    cluster.nodes.iter().for_each(|node| node.disk.set_sync_latency(COPY_DURATION));
    let read_repeatedly = async {
        loop {
            holder.read_step_records(&[], Effort::Fast).await;
            sleep(COPY_DURATION / 2).await;
        }
    };
    _ = tokio::time::timeout(GRACE_PERIOD + 16 * COPY_DURATION, read_repeatedly).await;
    let copy_count = holder.get_health().repair_bytes / BLOB_BYTES as u64;
    let is_repaired = |cluster: &TestCluster| objects.iter().all(|o| cluster.is_object_placed(o));
    cluster.wait_until("every object is on its holders", is_repaired).await;
    copy_count
}

#[tokio::test(start_paused = true)]
async fn a_reader_is_not_redirected_to_earlier_readers_that_are_down() {
    assert_eq!(count_requests_after_loss(100_000, READ_OBJECTS).await, 1);
    assert_eq!(count_requests_after_loss(8 << 20, READ_CHUNK).await, 8);
}

async fn count_requests_after_loss(size_bytes: usize, method: u16) -> u64 {
    let cluster = TestCluster::start(5);
    let (blob, meter) = (create_blob(0, size_bytes), TransferMeter::default());
    cluster.get_node(0).store.insert_cached(blob.clone());
    let fetch = |reader| {
        cluster.get_replication(reader).fetch_objects(vec![create_location(&blob, &[0])], &meter)
    };
    for reader in 1..=4 {
        assert_eq!(fetch(reader).await, [Ok(())]);
    }
    for node in 1..=3 {
        cluster.network.isolate_node(node);
        cluster.set_up(node, false);
    }
    cluster.get_node(4).store.remove_objects(&[blob.handle().hash]).unwrap();

    let initial_count = count_requests(cluster.get_replication(4), method);
    assert_eq!(fetch(4).await, [Ok(())]);
    count_requests(cluster.get_replication(4), method) - initial_count
}

#[tokio::test(start_paused = true)]
async fn a_large_cluster_fetches_from_a_few_nodes_that_are_marked_down() {
    let cluster = TestCluster::start(CLUSTER_SIZE);
    let (reader, blob) = (cluster.get_replication(0), create_blob(0, 100));
    reader.state.transport.set_addresses((0..CLUSTER_SIZE).map(|node| (node, String::new())));
    cluster.get_node(1).store.insert_cached(blob.clone());
    cluster.set_up(1, false);
    let locations = vec![create_location(&blob, &[1])];
    assert_eq!(reader.fetch_objects(locations, &TransferMeter::default()).await, [Ok(())]);
}
