use super::cluster::*;
use crate::messages::CompareRecords;
use crate::objects::{ObjectRecord, Offer};
use crate::records::{Record, TableId};
use crate::{Grant, Health, LocateError, ReplicationOptions};
use hashfold_model::{Hash, MemberRole, NodeIndex, Object};
use hashfold_store::Disk;
use hashfold_transport::Rpc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

struct TestData {
    keys: Vec<Hash>,
    objects: Vec<(Object, u64)>,
}

impl TestData {
    async fn store(cluster: &TestCluster, first_seed: u64) -> Self {
        let records = create_step_records(first_seed..first_seed + 500);
        let mut objects = create_placed_blobs(first_seed..first_seed + 100);
        objects.push((create_blob(first_seed, 2 << 20), first_seed));
        let keys = list_keys(&records);
        cluster.get_replication(0).write_step_records(records).await.unwrap();
        cluster.get_replication(0).store_placed_objects(TENANT, objects.clone()).await.unwrap();
        Self { keys, objects }
    }

    fn is_placed(&self, cluster: &TestCluster) -> bool {
        self.keys.iter().all(|key| cluster.is_record_placed(TableId::Steps, key))
            && self.objects.iter().all(|object| cluster.is_object_placed(object))
    }

    /// Also requires the records to name the new holders.
    async fn wait_until_placed(&self, cluster: &TestCluster) {
        cluster.wait_until("all data is on its holders", |cluster| self.is_placed(cluster)).await;
        sleep(Duration::from_secs(5)).await;
        let locations = cluster
            .get_replication(0)
            .locate_objects(Some(TENANT), &list_hashes(&self.objects))
            .await;
        for (location, (_, position)) in locations.into_iter().zip(&self.objects) {
            assert_eq!(location.unwrap().holders, cluster.list_located_holders(*position));
        }
    }
}

fn sum_health(cluster: &TestCluster, get_count: fn(Health) -> u64) -> u64 {
    let running_nodes = cluster.nodes.iter().filter(|node| !node.tasks.is_shut_down());
    running_nodes.map(|node| get_count(node.replication.get_health())).sum()
}

#[tokio::test(start_paused = true)]
async fn lost_nodes_are_replaced_after_the_grace_period() {
    let cluster = TestCluster::start(7);
    let data = TestData::store(&cluster, 0).await;
    for index in [2, 5] {
        cluster.crash_node(index);
        cluster.set_up(index, false);
    }
    sleep(GRACE_PERIOD / 2).await;
    assert_eq!(sum_health(&cluster, |health| health.repair_bytes), 0);
    assert!(sum_health(&cluster, |health| health.under_replicated_object_count) > 0);
    assert!(sum_health(&cluster, |health| health.under_replicated_record_segment_count) > 0);

    data.wait_until_placed(&cluster).await;
    assert_eq!(sum_health(&cluster, |health| health.under_replicated_object_count), 0);
    assert_eq!(sum_health(&cluster, |health| health.under_replicated_record_segment_count), 0);
    assert_eq!(sum_health(&cluster, |health| health.pending_repair_count), 0);
}

#[tokio::test(start_paused = true)]
async fn a_restart_copies_nothing_and_an_idle_cluster_is_silent() {
    let mut cluster = TestCluster::start(6);
    let data = TestData::store(&cluster, 0).await;
    cluster.crash_node(1);
    cluster.set_up(1, false);
    sleep(GRACE_PERIOD / 2).await;
    cluster.restart_node(1);
    cluster.set_up(1, true);
    sleep(5 * GRACE_PERIOD).await;
    assert!(data.is_placed(&cluster));
    assert_eq!(sum_health(&cluster, |health| health.repair_bytes), 0);

    let packet_count = cluster.network.get_packet_count();
    sleep(Duration::from_secs(3600)).await;
    assert_eq!(cluster.network.get_packet_count(), packet_count);
}

#[tokio::test(start_paused = true)]
async fn a_failed_repair_is_repeated_soon_while_an_operator_waits() {
    let mut cluster = TestCluster::start(5);
    TestData::store(&cluster, 0).await;
    cluster.wipe_node(1);
    cluster.network.block_method(1, CompareRecords::METHOD);
    sleep(10 * GRACE_PERIOD).await;
    assert!(sum_health(&cluster, |health| health.pending_repair_count) > 0);
    cluster.network.heal();
    let deadline = Instant::now() + GRACE_PERIOD / 2;
    while sum_health(&cluster, |health| health.pending_repair_count) > 0 {
        assert!(Instant::now() < deadline, "a repair still waits for its backoff");
        cluster.nodes.iter().for_each(|node| node.replication.expedite_repairs());
        sleep(Duration::from_millis(250)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_returning_node_receives_what_it_missed() {
    for node_count in [3, 6] {
        let mut cluster = TestCluster::start(node_count);
        cluster.crash_node(1);
        let data = TestData::store(&cluster, 0).await;
        cluster.restart_node(1);
        data.wait_until_placed(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn data_rebalances_on_join_drain_and_removal() {
    let mut cluster = TestCluster::start(5);
    let data = TestData::store(&cluster, 0).await;
    cluster.add_node();
    cluster.add_node();
    data.wait_until_placed(&cluster).await;

    cluster.update_member(1, |member| member.role = MemberRole::Draining);
    timeout(GRACE_PERIOD, cluster.get_replication(1).wait_until_drained()).await.unwrap();
    assert!(data.is_placed(&cluster));

    cluster.crash_node(2);
    cluster.update_members(|members| members.retain(|member| ![1, 2].contains(&member.index)));
    data.wait_until_placed(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_draining_node_keeps_its_copies_until_three_others_confirm() {
    let cluster = TestCluster::start(5);
    let data = TestData::store(&cluster, 0).await;
    [3, 4].iter().for_each(|index| cluster.get_node(*index).disk.set_capacity(Some(0)));
    cluster.update_member(1, |member| member.role = MemberRole::Draining);
    assert!(
        timeout(5 * GRACE_PERIOD, cluster.get_replication(1).wait_until_drained()).await.is_err()
    );
    assert!(
        list_hashes(&data.objects).iter().all(|hash| cluster.list_object_holders(hash).len() >= 3)
    );
    assert!(cluster.get_replication(1).get_health().misplaced_object_count > 0);

    [3, 4].iter().for_each(|index| cluster.get_node(*index).disk.set_capacity(None));
    data.wait_until_placed(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_wiped_node_regains_its_data_without_a_grace_period() {
    let mut cluster = TestCluster::start(5);
    let data = TestData::store(&cluster, 0).await;
    let started_at = Instant::now();
    cluster.wipe_node(1);
    data.wait_until_placed(&cluster).await;
    assert!(started_at.elapsed() < GRACE_PERIOD / 2);
}

#[tokio::test(start_paused = true)]
async fn a_repair_ends_although_some_objects_fail_at_any_time() {
    let mut cluster = TestCluster::start(5);
    let data = TestData::store(&cluster, 0).await;
    cluster.wipe_node(1);
    // As under load: the new disk always refuses some objects, and each of them only briefly.
    let (state, hashes) = (&cluster.get_replication(1).state, list_hashes(&data.objects));
    let refuse_objects = async {
        for hashes in hashes.chunks(10).cycle() {
            let _marks = state.mark_objects(hashes.to_vec());
            sleep(Duration::from_millis(300)).await;
        }
    };
    let is_repaired = |cluster: &TestCluster| {
        data.is_placed(cluster) && sum_health(cluster, |health| health.pending_repair_count) == 0
    };
    tokio::select! {
        biased;
        () = refuse_objects => unreachable!(),
        () = cluster.wait_until("no repair is pending", is_repaired) => {}
    }
}

/// Returns a key whose only copy is on a draining node, whose next handoff is not due.
async fn wipe_holders_beside_draining_node(cluster: &mut TestCluster) -> (Hash, NodeIndex) {
    let key = create_key(0);
    cluster.get_replication(0).write_step_records(create_step_records(0..1)).await.unwrap();
    let holders = cluster.list_expected_holders(key.get_prefix());
    cluster.network.isolate_node(holders[0]);
    holders[1..].iter().for_each(|node| cluster.crash_node(*node));
    cluster.update_member(holders[0], |member| member.role = MemberRole::Draining);
    sleep(2 * GRACE_PERIOD).await;
    holders[1..].iter().for_each(|node| cluster.wipe_node(*node));
    sleep(Duration::from_secs(2)).await;
    (key, holders[0])
}

#[tokio::test(start_paused = true)]
async fn a_last_copy_on_a_draining_node_is_reported_and_repaired_promptly() {
    let mut cluster = TestCluster::start(6);
    let (key, draining_node) = wipe_holders_beside_draining_node(&mut cluster).await;
    let health = cluster.get_replication(draining_node).get_health();
    assert_eq!(health.under_replicated_record_segment_count, 1);
    assert!(health.pending_repair_count > 0);

    cluster.network.reconnect_node(draining_node);
    sleep(Duration::from_secs(5)).await;
    let nodes = cluster.list_record_holders(TableId::Steps, &key);
    let holders = cluster.list_expected_holders(key.get_prefix());
    assert!(holders.iter().all(|holder| nodes.contains(holder)), "nodes = {nodes:?}");
    let is_placed = |cluster: &TestCluster| cluster.is_record_placed(TableId::Steps, &key);
    cluster.wait_until("the draining node has dropped its copy", is_placed).await;
}

#[tokio::test(start_paused = true)]
async fn a_wiped_node_does_not_wait_for_routine_comparisons() {
    let options =
        ReplicationOptions { repair_bytes_per_second: 1 << 20, ..ReplicationOptions::new(1) };
    let mut cluster = TestCluster::start_with_options(5, options);
    let records = create_step_records(0..80_000);
    let keys: Vec<Hash> = list_keys(&records).into_iter().step_by(100).collect();
    cluster.get_replication(0).write_step_records(records).await.unwrap();
    (0..5).for_each(|index| cluster.restart_node(index));
    sleep(GRACE_PERIOD + Duration::from_secs(1)).await;
    cluster.crash_node(1);
    sleep(Duration::from_secs(4)).await;
    cluster.wipe_node(1);
    // At this rate one pass takes 17 virtual seconds, and the routine pass has 10 s left.
    sleep(Duration::from_secs(20)).await;
    assert!(keys.iter().all(|key| cluster.is_record_placed(TableId::Steps, key)));
}

#[tokio::test(start_paused = true)]
async fn a_rolled_back_node_regains_its_data_even_if_the_view_never_changes() {
    let mut cluster = TestCluster::start(5);
    TestData::store(&cluster, 0).await;
    let snapshot = cluster.get_node(1).disk.take_snapshot();
    let data = TestData::store(&cluster, 1000).await;
    sleep(5 * GRACE_PERIOD).await;
    cluster.crash_node(1);
    cluster.get_node(1).disk.roll_back(&snapshot);
    cluster.restart_node(1);
    assert!(!data.is_placed(&cluster));
    data.wait_until_placed(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn the_scrub_replaces_corrupt_copies_and_records() {
    let scrub_interval = Duration::from_secs(100);
    let mut cluster = TestCluster::start_with_options(
        5,
        ReplicationOptions { scrub_interval, ..ReplicationOptions::new(1) },
    );
    let data = TestData::store(&cluster, 0).await;
    let index = cluster.list_expected_holders(0)[0];
    cluster.crash_node(index);
    for prefix in ["objects", "step_records", "object_records"] {
        (0..20).for_each(|_| _ = cluster.get_node(index).disk.flip_random_bit(prefix).unwrap());
    }
    cluster.restart_node(index);
    sleep(3 * scrub_interval).await;
    data.wait_until_placed(&cluster).await;
    assert!(cluster.get_replication(index).get_health().corrupt_copy_count > 0);
    let store = &cluster.get_node(index).store;
    for hash in list_hashes(&data.objects).iter().filter(|hash| store.is_durable(hash)) {
        assert!(store.verify_object(hash).unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn the_scrub_of_a_node_that_restarts_often_verifies_every_copy() {
    let scrub_interval = Duration::from_secs(1000);
    let mut cluster = TestCluster::start_with_options(
        5,
        ReplicationOptions { scrub_interval, ..ReplicationOptions::new(1) },
    );
    let data = TestData::store(&cluster, 0).await;
    let index = cluster.list_expected_holders(0)[0];
    sleep(Duration::from_secs(5)).await;
    let disk = cluster.get_node(index).disk.clone();
    (0..20).for_each(|_| _ = disk.flip_random_bit("objects.durable.0").unwrap());
    for _ in 0..40 {
        hashfold_store::Disk::sync_directory(&disk).unwrap();
        cluster.crash_node(index);
        cluster.restart_node(index);
        sleep(scrub_interval / 30).await;
    }
    let store = &cluster.get_node(index).store;
    for hash in list_hashes(&data.objects).iter().filter(|hash| store.is_durable(hash)) {
        assert!(store.verify_object(hash).unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_table_proves_no_absence_until_its_records_are_replaced() {
    let mut cluster = TestCluster::start(5);
    let hashes = list_hashes(&TestData::store(&cluster, 0).await.objects);
    (0..3).for_each(|index| cluster.crash_node(index));
    [1, 2].into_iter().for_each(|index| cluster.set_up(index, false));
    (0..20).for_each(|_| _ = cluster.get_node(0).disk.flip_random_bit("object_records").unwrap());
    // Neither a restart nor time makes up for the lost records.
    for delay in [Duration::from_secs(1), Duration::from_secs(3600)] {
        cluster.restart_node(0);
        sleep(delay).await;
        let results = cluster.get_replication(3).locate_objects(Some(TENANT), &hashes).await;
        assert!(!results.contains(&Err(LocateError::NotFound)));
        assert!(results.contains(&Err(LocateError::Unavailable)));
    }

    cluster.restart_node(1);
    cluster.set_up(1, true);
    let table = &cluster.get_replication(0).state.object_table.table;
    cluster.wait_until("the damage is repaired", |_| !table.has_lost_data()).await;
    cluster.crash_node(1);
    let hashes = [hashes, vec![create_key(u64::MAX)]].concat();
    let mut results = cluster.get_replication(3).locate_objects(Some(TENANT), &hashes).await;
    assert_eq!(results.pop(), Some(Err(LocateError::NotFound)));
    assert!(results.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn repair_respects_its_rate_and_restores_the_last_copies_first() {
    let options =
        ReplicationOptions { repair_bytes_per_second: 1 << 20, ..ReplicationOptions::new(1) };
    let cluster = TestCluster::start_with_options(6, options);
    let objects: Vec<_> =
        (0..400).map(|seed| (create_blob(seed, 200_000), create_key(seed).get_prefix())).collect();
    cluster.get_replication(0).store_placed_objects(TENANT, objects.clone()).await.unwrap();
    [1, 2].iter().for_each(|index| cluster.crash_node(*index));
    cluster.update_members(|members| {
        members[1..=2].iter_mut().for_each(|member| member.is_up = false)
    });
    sleep(GRACE_PERIOD).await;

    let started_at = Instant::now();
    let count_objects = |cluster: &TestCluster, copy_count| {
        list_hashes(&objects)
            .iter()
            .filter(|hash| cluster.list_object_holders(hash).len() == copy_count)
            .count()
    };
    cluster.wait_until("no object has one copy", |cluster| count_objects(cluster, 1) == 0).await;
    assert!(count_objects(&cluster, 2) > 100);
    cluster
        .wait_until("every object has three copies", |cluster| count_objects(cluster, 3) == 400)
        .await;
    assert!(started_at.elapsed() > Duration::from_secs(10));
}

/// Stores copies without a record, as an upload's first round does, and drains one of their nodes.
async fn drain_node_with_unrecorded_copy(cluster: &TestCluster) -> (Hash, ObjectRecord, NodeIndex) {
    let (object, position) = create_placed_blobs(0..1).remove(0);
    let (handle, holders) = (object.handle(), cluster.list_expected_holders(position));
    let offers = [Offer::from_memory(object, position)].into();
    assert!(cluster.get_replication(0).state.replicate_objects(offers).await.is_complete());
    let draining_node = holders[0];
    cluster.update_member(draining_node, |member| member.role = MemberRole::Draining);
    let record =
        ObjectRecord::new(handle, position, holders).with_grant(&Grant::for_upload(TENANT, 0));
    (handle.hash, record, draining_node)
}

/// Waits for the drain, and requires every replica of the record to name the true holders.
async fn assert_holders_after_drain(cluster: &TestCluster, hash: Hash, draining_node: NodeIndex) {
    let draining = cluster.get_replication(draining_node).wait_until_drained();
    timeout(2 * GRACE_PERIOD, draining).await.unwrap();
    for node in cluster.list_record_holders(TableId::Objects, &hash) {
        let record: ObjectRecord = cluster.read_local_record(node, &hash).unwrap();
        assert_eq!(record.placement.holders, cluster.list_object_holders(&hash), "node {node}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_handoff_waits_for_a_record_that_is_written_late() {
    let cluster = TestCluster::start(8);
    let (hash, record, draining_node) = drain_node_with_unrecorded_copy(&cluster).await;
    sleep(Duration::from_secs(10)).await;
    cluster.get_replication(0).state.write_records(vec![(hash, record)]).await.unwrap();
    assert_holders_after_drain(&cluster, hash, draining_node).await;
}

#[tokio::test(start_paused = true)]
async fn a_handoff_updates_a_record_that_its_first_replica_lacks() {
    let cluster = TestCluster::start(8);
    let (hash, record, draining_node) = drain_node_with_unrecorded_copy(&cluster).await;
    // After the comparison that the drain starts, which would spread the record.
    sleep(Duration::from_millis(1500)).await;
    let router = cluster.get_replication(draining_node).state.create_router();
    let last_reader = router.rank_readers(hash.get_prefix()).nodes[2];
    let mut bytes = Vec::new();
    record.encode_into(&mut bytes);
    let table = &cluster.get_replication(last_reader).state.object_table.table;
    table.write_batch(&[(hash, Some(&bytes))]).unwrap();
    assert_holders_after_drain(&cluster, hash, draining_node).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_never_gets_a_record_is_handed_off() {
    let cluster = TestCluster::start(8);
    let (hash, _, draining_node) = drain_node_with_unrecorded_copy(&cluster).await;
    assert_holders_after_drain(&cluster, hash, draining_node).await;
    assert_eq!(cluster.list_object_holders(&hash).len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_repair_is_confirmed_while_the_handoff_of_records_that_a_search_reaches_is_blocked() {
    let cluster = TestCluster::start(5);
    cluster.set_up(4, false);
    cluster.get_replication(0).write_step_records(create_step_records(0..200)).await.unwrap();
    // The node counts as up, but stores nothing.
    cluster.get_node(4).disk.set_capacity(Some(0));
    cluster.set_up(4, true);
    assert!(!cluster.confirm_placement(0).await);
    cluster.wait_until_confirmed(0).await;
    let get_health = |node| cluster.get_replication(node).get_health();
    assert!((0..4).any(|node| get_health(node).misplaced_record_segment_count > 0));
}

#[tokio::test(start_paused = true)]
async fn a_replaced_disk_is_filled_while_another_node_is_in_a_crash_loop() {
    let options =
        ReplicationOptions { repair_bytes_per_second: 1 << 20, ..ReplicationOptions::new(1) };
    let mut cluster = TestCluster::start_with_options(6, options);
    let objects = create_placed_blobs(0..12_000);
    cluster.get_replication(0).store_placed_objects(TENANT, objects.clone()).await.unwrap();
    let mut hashes = list_hashes(&objects);
    hashes.retain(|hash| cluster.list_object_holders(hash).contains(&4));
    cluster.wipe_node(4);
    for _ in 0..120 {
        cluster.crash_node(5);
        cluster.set_up(5, false);
        sleep(Duration::from_secs(1)).await;
        cluster.restart_node(5);
        cluster.set_up(5, true);
        sleep(Duration::from_millis(500)).await;
    }
    hashes.retain(|hash| !cluster.list_object_holders(hash).contains(&4));
    assert_eq!(hashes.len(), 0);
}

/// Leaves only the reserve, so that the node takes records but no object.
fn fill_disk(cluster: &TestCluster, node: NodeIndex) {
    const CAPACITY_BYTES: u64 = 16 << 20;
    let disk = &cluster.get_node(node).disk;
    disk.set_capacity(Some(CAPACITY_BYTES));
    let size_bytes = CAPACITY_BYTES - CAPACITY_BYTES / 16 - disk.get_used_bytes();
    disk.create_file("filler").unwrap().write_at(0, &vec![0; size_bytes as usize]).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_repair_and_a_drain_use_every_node_that_a_write_would() {
    // The ranks of the nodes that have space. The one at `leaving_rank` has a replica.
    for (ranks, leaving_rank) in [([9, 11, 12, 14], 9), ([0, 1, 12, 14], 12), ([0, 1, 2, 14], 1)] {
        for is_drained in [false, true] {
            let cluster = TestCluster::start(16);
            let objects = create_placed_blobs(0..1);
            let (hash, position) = (objects[0].0.handle().hash, objects[0].1);
            let nodes = cluster.get_view().select_nodes(position, 16, |_| true);
            let full_ranks = (0..16).filter(|rank| !ranks.contains(rank));
            full_ranks.for_each(|rank| fill_disk(&cluster, nodes[rank]));
            cluster.get_replication(0).store_placed_objects(TENANT, objects).await.unwrap();
            sleep(3 * GRACE_PERIOD).await;
            assert_eq!(sum_health(&cluster, |health| health.misplaced_object_count), 0);

            let leaving_node = nodes[leaving_rank];
            if is_drained {
                cluster.update_member(leaving_node, |member| member.role = MemberRole::Draining);
            } else {
                cluster.crash_node(leaving_node);
                cluster.set_up(leaving_node, false);
            }
            let is_repaired = |cluster: &TestCluster| {
                let holders = cluster.list_object_holders(&hash);
                holders.len() == 3 && !holders.contains(&leaving_node)
            };
            cluster.wait_until(&format!("{ranks:?} have three replicas"), is_repaired).await;
        }
    }
}
