//! Data directories that start at another address.

use crate::harness::*;
use hashfold_control::Tuning;
use hashfold_store::DiskSnapshot;
use std::time::Duration;
use tokio::time::sleep;

const NODE: u32 = 2;

/// Returns the disk as it was at the earlier address.
async fn restart_at_port(cluster: &mut Cluster, port: u16) -> DiskSnapshot {
    cluster.crash_node(NODE);
    let snapshot = cluster.disks[&NODE].take_snapshot();
    start_copy(cluster, &snapshot, port).await;
    snapshot
}

async fn start_copy(cluster: &mut Cluster, snapshot: &DiskSnapshot, port: u16) {
    cluster.disks[&NODE].roll_back(snapshot);
    cluster.ports.insert(NODE, port);
    cluster.start_node(NODE).await;
}

fn get_member(cluster: &Cluster) -> (u32, String) {
    let view = cluster.get_view(0);
    let member = view.find_member(NODE).unwrap();
    (member.incarnation, member.address.clone())
}

#[tokio::test(start_paused = true)]
async fn every_earlier_directory_of_a_moved_node_is_fenced_at_every_other_address() {
    for checkpoint_interval_bytes in [1 << 10, 16 << 20] {
        let tuning = Tuning { checkpoint_interval_bytes, ..Tuning::default() };
        let mut cluster = Cluster::start_tuned(5, 0, tuning).await;
        let mut snapshots = Vec::new();
        for (number, port) in (0..).step_by(100).zip([2, 1, 2]) {
            snapshots.push(restart_at_port(&mut cluster, port).await);
            cluster.wait_until_settled().await;
            cluster.publish_range(NODE, number..number + 100).await;
        }
        cluster.crash_node(NODE);
        let latest = cluster.disks[&NODE].take_snapshot();
        for (snapshot, port) in snapshots.iter().flat_map(|snapshot| [(snapshot, 1), (snapshot, 3)])
        {
            cluster.restart_all_nodes().await;
            start_copy(&mut cluster, snapshot, port).await;
            wait_until("the copy is refused", || cluster.get_control(NODE).is_removed()).await;
            cluster.crash_node(NODE);
        }
        start_copy(&mut cluster, &latest, 2).await;
        cluster.restart_all_nodes().await;
        assert_eq!(get_member(&cluster), (0, "node2:2".into()));

        // At the member's own address, an earlier directory is a stale disk.
        for (incarnation, snapshot) in (1..).zip(&snapshots) {
            cluster.crash_node(NODE);
            start_copy(&mut cluster, snapshot, 2).await;
            cluster.wait_until_settled().await;
            assert_eq!(get_member(&cluster), (incarnation, "node2:2".into()));
        }
        cluster.assert_published(0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_copy_at_another_address_does_not_replace_its_stopped_original() {
    for node_count in [5, 30] {
        let mut cluster = Cluster::start(node_count).await;
        let backup = restart_at_port(&mut cluster, 1).await;
        cluster.wait_until_settled().await;
        cluster.crash_node(NODE);
        start_copy(&mut cluster, &backup, 2).await;
        wait_until("the copy is refused", || cluster.get_control(NODE).is_removed()).await;
        assert_eq!(get_member(&cluster), (0, "node2:1".into()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_directory_has_no_vote_until_its_move_is_committed() {
    let mut cluster = Cluster::start(5).await;
    (3..5).for_each(|node| cluster.crash_node(node));
    restart_at_port(&mut cluster, 2).await;
    sleep(Tuning::default().lease_duration).await;
    cluster.assert_no_node_serves().await;
    cluster.start_node(3).await;
    cluster.wait_until_settled().await;
    assert_eq!(get_member(&cluster), (0, "node2:2".into()));
}

#[tokio::test(start_paused = true)]
async fn a_move_survives_a_power_loss_at_any_time() {
    for delay_ms in (0..500).step_by(2) {
        let mut cluster = Cluster::start(3).await;
        restart_at_port(&mut cluster, 2).await;
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.restart_all_nodes().await;
        cluster.wait_until_settled().await;
        assert_eq!(get_member(&cluster), (0, "node2:2".into()), "delay_ms = {delay_ms}");
    }
}
