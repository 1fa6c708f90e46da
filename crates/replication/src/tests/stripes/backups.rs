//! Drains during a rolling backup.

use super::*;
use crate::tests::collection::TombstoneLog;
use hashfold_model::MemberRole;
use hashfold_store::DiskSnapshot;
use std::ops::Range;

impl TestCluster {
    /// Like `ok-to-stop`.
    pub(super) async fn check_stop(&self) {
        self.wait_until("all nodes are healthy", |c| c.count_unhealthy_nodes() == 0).await;
        let time_ms = self.read_clock_ms();
        join_all(self.nodes.iter().map(|node| node.replication.record_stop_check(time_ms))).await;
    }

    /// Stops `node` as the runbook does, and returns a copy of its disk.
    pub(super) async fn back_up_node(&mut self, node: NodeIndex) -> DiskSnapshot {
        self.check_stop().await;
        sleep(Duration::from_secs(1)).await;
        self.crash_node(node);
        let snapshot = self.get_node(node).disk.take_snapshot();
        self.restart_node(node);
        snapshot
    }

    pub(super) fn restore_snapshots(&mut self, snapshots: &[DiskSnapshot]) {
        (0..snapshots.len() as NodeIndex).for_each(|node| self.crash_node(node));
        for (node, snapshot) in (0..).zip(snapshots) {
            self.get_node(node).disk.roll_back(snapshot);
            crate::remove_stop_check_marker(&self.get_node(node).disk).unwrap();
            self.restart_node(node);
        }
    }

    async fn drain_nodes(&self, nodes: Range<NodeIndex>) {
        for node in nodes {
            self.update_member(node, |member| member.role = MemberRole::Draining);
            self.wait_until_empty(node).await;
        }
    }

    async fn wait_until_empty(&self, node: NodeIndex) {
        let replication = self.get_replication(node);
        let result =
            tokio::time::timeout(10 * GRACE_PERIOD, replication.wait_until_drained()).await;
        assert!(
            result.is_ok(),
            "node {node} of {}: {:?}",
            self.nodes.len(),
            replication.get_health()
        );
        assert!(replication.close_if_empty());
        assert_eq!(replication.get_health().durable_object_count, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rolling_backup_has_the_data_of_nodes_that_drain_before_their_copy() {
    // With 17 nodes, the stripes become replicas.
    for (node_count, first_drained_node) in [(7, 3), (17, 9), (26, 18)] {
        let mut cluster = start_cluster(node_count);
        let (blobs, records) =
            (cluster.upload_scattered_blobs(60).await, create_step_records(0..200));
        cluster.get_replication(0).write_step_records(records.clone()).await.unwrap();
        let mut snapshots = Vec::new();
        for node in 0..node_count {
            if node == first_drained_node {
                cluster.drain_nodes(node..node_count).await;
            }
            snapshots.push(cluster.back_up_node(node).await);
        }

        cluster.restore_snapshots(&snapshots);
        for (blob, _) in &blobs {
            let hash = blob.handle().hash;
            let mut shards = cluster.list_shards(&hash);
            shards.dedup_by_key(|(index, _)| *index);
            let replica_count = cluster.list_object_holders(&hash).len();
            assert!(shards.len() >= 12 || replica_count > 0, "{node_count} copies lack a blob");
            assert!(cluster.list_record_holders(TableId::Objects, &hash).len() >= 3);
        }
        for (key, _) in &records {
            assert!(cluster.list_record_holders(TableId::Steps, key).len() >= 3);
        }
        // No backup is in progress in the restored cluster.
        for node in first_drained_node..node_count {
            cluster.wait_until_empty(node).await;
            assert_eq!(cluster.get_node(node).store.get_usage().durable_count, 0);
        }
        cluster.wait_until("all nodes are healthy", |c| c.count_unhealthy_nodes() == 0).await;
        assert!(records.iter().all(|(key, _)| cluster.is_record_placed(TableId::Steps, key)));
        cluster.assert_fetchable_without_caches(&blobs).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_rolling_restart_and_a_stop_check_each_expire_after_a_week() {
    const DAY: Duration = Duration::from_secs(24 * 3600);
    let is_node_1_copied = async |cluster: &TestCluster| {
        sleep(Duration::from_secs(10)).await;
        cluster.get_replication(0).state.may_backup_need_parts(&[1]).await
    };
    let mut cluster = start_cluster(5);
    cluster.back_up_node(2).await;
    assert!(!is_node_1_copied(&cluster).await);
    for (day_count, is_expected_copied) in [(3, true), (3, true), (2, false)] {
        (0..5).for_each(|node| cluster.crash_node(node));
        sleep(day_count * DAY).await;
        (0..5).for_each(|node| cluster.restart_node(node));
        assert_eq!(is_node_1_copied(&cluster).await, is_expected_copied);
    }

    cluster.check_stop().await;
    tokio::time::advance(8 * DAY).await;
    cluster.restart_node(1);
    assert!(!is_node_1_copied(&cluster).await);
    cluster.back_up_node(1).await;
    assert!(is_node_1_copied(&cluster).await);
}

/// Counts the `blobs` that have a replica on one of `nodes`.
fn count_stored_blobs(
    cluster: &TestCluster,
    blobs: &[(Object, Position)],
    nodes: Range<NodeIndex>,
) -> usize {
    let is_stored =
        |hash: &&Hash| nodes.clone().any(|n| cluster.get_node(n).store.is_durable(hash));
    list_hashes(blobs).iter().filter(is_stored).count()
}

/// Uploads blobs while nodes 0 to 2 of six are full, and frees each of those disks after its copy.
async fn retire_replicas_on_substitutes(cluster: &mut TestCluster) -> Vec<(Object, Position)> {
    let blobs = create_placed_blobs(0..200);
    (0..3).for_each(|node| cluster.get_node(node).disk.set_capacity(Some(0)));
    cluster.get_replication(3).store_placed_objects(TENANT, blobs.clone()).await.unwrap();
    // The copies of nodes 0 to 2 have no blob.
    assert_eq!(count_stored_blobs(cluster, &blobs, 0..3), 0);
    for node in 0..3 {
        let time_ms = cluster.read_clock_ms();
        join_all(cluster.nodes.iter().map(|n| n.replication.record_stop_check(time_ms))).await;
        cluster.get_node(node).disk.set_capacity(None);
        cluster.restart_node(node);
        sleep(3 * GRACE_PERIOD).await;
    }
    cluster.check_stop().await;
    blobs
}

#[tokio::test(start_paused = true)]
async fn substitutes_collect_the_retired_replicas_of_deleted_objects() {
    let log = Arc::new(TombstoneLog::default());
    let options = ReplicationOptions { tombstones: Some(log.clone()), ..create_options().0 };
    let mut cluster = TestCluster::start_with_options(6, options);
    let blobs = retire_replicas_on_substitutes(&mut cluster).await;
    let (deleted_blobs, kept_blobs) = blobs.split_at(100);
    assert!(!deleted_blobs.iter().all(|blob| cluster.is_object_placed(blob)));

    let hashes = list_hashes(deleted_blobs);
    log.add_tombstones(TENANT, &hashes);
    // A deletion reaches only the nodes that have an active replica.
    join_all(cluster.nodes.iter().map(|node| {
        let is_active = |hash: &Hash| node.replication.state.has_active_replica(hash);
        node.replication.collect_objects(hashes.iter().copied().filter(is_active).collect())
    }))
    .await;
    sleep(Duration::from_secs(120)).await;
    assert_eq!(count_stored_blobs(&cluster, deleted_blobs, 0..6), 0);
    assert_eq!(count_stored_blobs(&cluster, kept_blobs, 3..6), kept_blobs.len());
}

#[tokio::test(start_paused = true)]
async fn substitutes_keep_their_replicas_for_a_rolling_backup_until_they_lack_space() {
    let mut cluster = start_cluster(6);
    let blobs = retire_replicas_on_substitutes(&mut cluster).await;
    for node in 3..6 {
        assert_eq!(count_stored_blobs(&cluster, &blobs, node..node + 1), blobs.len(), "{node}");
    }

    let are_placed = |c: &TestCluster| blobs.iter().all(|blob| c.is_object_placed(blob));
    assert!(!are_placed(&cluster));
    // Only the reserve is left, even after a drop, since a node that has space keeps the rest.
    // Nodes 0 and 1 have been substitutes for the disks that were freed after theirs.
    let fill_disks_and_check = |cluster: &TestCluster| {
        for TestNode { disk, .. } in &cluster.nodes {
            disk.set_capacity(Some(disk.get_used_bytes() * 16 / 15));
        }
        are_placed(cluster)
    };
    cluster.wait_until("the substitutes have dropped their replicas", fill_disks_and_check).await;
}

#[tokio::test(start_paused = true)]
async fn a_drained_node_hands_off_a_retired_replica_again_once_it_has_confirmed_it() {
    let mut cluster = start_cluster(5);
    let blobs = cluster.upload_scattered_blobs(20).await;
    for node in 0..4 {
        cluster.back_up_node(node).await;
    }
    cluster.drain_nodes(4..5).await;
    let has_replica =
        |(blob, _): &&(Object, _)| cluster.get_node(4).store.is_durable(&blob.handle().hash);
    let (blob, position) = blobs.iter().find(has_replica).unwrap();
    let query = [(blob.handle(), *position, NodeList::from_slice(&[4]))];
    assert_eq!(cluster.get_replication(0).state.confirm_replicas(&query).await[0][..], [4]);
    cluster.get_replication(4).state.update_retirement_status().await;
    assert!(!cluster.get_replication(4).close_if_empty());
    cluster.wait_until_empty(4).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_finds_the_shards_of_a_blob_that_a_second_upload_has_moved_far_away() {
    let (mut cluster, mut snapshots) = (start_cluster(40), Vec::new());
    let blobs = cluster.upload_scattered_blobs(10).await;
    for node in 0..40 {
        if node == 20 {
            let moved_blobs = blobs.iter().map(|(blob, position)| (blob.clone(), !position));
            let replication = cluster.get_replication(HOME);
            replication.store_placed_objects(OTHER_TENANT, moved_blobs.collect()).await.unwrap();
            sleep(GRACE_PERIOD).await;
        }
        snapshots.push(cluster.back_up_node(node).await);
    }
    cluster.restore_snapshots(&snapshots);
    sleep(3 * GRACE_PERIOD).await;
    cluster.wait_until("all nodes are healthy", |c| c.count_unhealthy_nodes() == 0).await;
    cluster.assert_fetchable_without_caches(&blobs).await;
}
