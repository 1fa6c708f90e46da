//! Clusters that are restored from copies of their disks.

use crate::harness::*;
use hashfold_control::{Command, Coverage, Principal, Role, Tuning, hash_token};
use std::time::Duration;
use tokio::time::sleep;

/// Copies each disk during a rolling restart, and then replaces all of them with their copies.
async fn roll_back_to_rolling_backups(node_count: u32, seed: u64) -> Cluster {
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
        let mut cluster = roll_back_to_rolling_backups(node_count, seed).await;
        cluster.mark_for_restore(&[]).await;
        cluster.start_nodes(0..node_count).await;
        cluster.wait_until_settled().await;
        cluster.assert_published(0..node_count.into()).await;
        cluster.restart_all_nodes().await;
        cluster.assert_published(0..node_count.into()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restored_majority_waits_for_the_voter_with_the_newest_log() {
    let mut cluster = roll_back_to_rolling_backups(5, 1).await;
    cluster.mark_for_restore(&[]).await;
    cluster.start_nodes(0..4).await;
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
            cluster.mark_for_restore(&[]).await;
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
    cluster.start_nodes(0..node_count).await;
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
            cluster.start_nodes(copied_count..early_count).await;
            sleep(Duration::from_secs(2)).await;
            cluster.start_nodes(0..copied_count).await;
            cluster.assert_no_node_serves().await;
            cluster.start_nodes(early_count..node_count).await;
            if 2 * copied_count >= node_count {
                cluster.assert_no_node_serves().await;
                cluster.mark_for_restore(&[]).await;
                cluster.start_nodes(0..early_count).await;
                cluster.assert_no_node_serves().await;
                cluster.start_nodes(early_count..node_count).await;
            }
            cluster.wait_until_settled().await;
            cluster.assert_published(0..20).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn old_copy_of_the_only_voter_follows_the_second_voter() {
    for seed in 0..4 {
        let mut cluster = restore_founders_after_growth(1, 2, seed).await;
        cluster.start_nodes(0..2).await;
        cluster.assert_no_node_serves().await;
        cluster.mark_for_restore(&[]).await;
        cluster.start_nodes(0..2).await;
        cluster.wait_until_settled().await;
        cluster.assert_published(0..20).await;
    }
}

#[tokio::test(start_paused = true)]
async fn old_copies_serve_only_after_the_command() {
    let mut cluster = roll_back_to_rolling_backups(5, 0).await;
    cluster.start_nodes(0..5).await;
    cluster.assert_no_node_serves().await;
    cluster.mark_for_restore(&[]).await;
    cluster.start_nodes(0..5).await;
    cluster.wait_until_settled().await;
    cluster.assert_published(0..5).await;
    assert_eq!(cluster.get_control(0).get_voters(), [(0, 1), (1, 1), (2, 1), (3, 1), (4, 0)]);
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_stopped_cluster_keep_their_incarnations_at_new_addresses() {
    for node_count in [1, 2, 5, 30] {
        let mut cluster = Cluster::start(node_count).await;
        cluster.publish_range(0, 0..10).await;
        (0..node_count).for_each(|node| cluster.crash_node(node));
        cluster.ports = (0..node_count).map(|node| (node, 2)).collect();
        cluster.start_nodes(0..node_count).await;
        cluster.assert_no_node_serves().await;
        cluster.mark_for_restore(&[]).await;
        cluster.start_nodes(0..node_count).await;
        cluster.wait_until_settled().await;
        cluster.assert_published(0..10).await;
        assert!(
            cluster.get_control(0).get_voters().into_iter().eq((0..node_count).map(|n| (n, 0)))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn any_subset_of_a_rolling_backup_is_restored() {
    for (subset, is_absent) in (1u32..32).flat_map(|subset| [(subset, false), (subset, true)]) {
        let mut cluster = roll_back_to_rolling_backups(5, subset.into()).await;
        let (copied, missing): (Vec<_>, Vec<_>) = (0..5).partition(|node| subset >> node & 1 == 1);
        missing.iter().for_each(|node| cluster.disks[node].wipe());
        cluster.mark_for_restore(if is_absent { &missing } else { &[] }).await;
        cluster.start_nodes(copied.clone()).await;
        if is_absent {
            cluster.wait_until_settled().await;
        }
        cluster.start_nodes(missing).await;
        cluster.wait_until_settled().await;
        cluster.assert_published(0..u64::from(*copied.last().unwrap()) + 1).await;
    }
}

/// The job cannot renew its coverage, or even fail, until there are enough replica holders.
#[tokio::test(start_paused = true)]
async fn a_coverage_that_a_restore_invalidated_blocks_removals_but_not_promotions() {
    let mut cluster = Cluster::start(5).await;
    let replicas = Coverage::Replicas { disks: cluster.get_control(0).get_voters() };
    cluster.propose(0, create_start(1, 0, Some(replicas))).await.unwrap();
    cluster.restart_all_nodes().await;
    cluster.mark_for_restore(&[2, 3, 4]).await;
    cluster.start_nodes(0..2).await;
    cluster.wait_until_settled().await;
    (2..4).for_each(|node| cluster.disks[&node].wipe());
    cluster.start_nodes(2..4).await;
    cluster.wait_until_settled().await;
    assert_eq!(cluster.get_control(0).get_voters().len(), 4);

    cluster.propose(0, Command::Remove { node: 4 }).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert!(cluster.get_view(0).find_member(4).is_some());
    assert_eq!(cluster.get_control(0).list_blocking_jobs(), [derive_job(1)]);
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_joins_as_a_new_disk_without_its_newer_entries() {
    let mut cluster = roll_back_to_rolling_backups(5, 0).await;
    cluster.mark_for_restore(&[4]).await;
    cluster.start_nodes(0..5).await;
    cluster.wait_until_settled().await;
    cluster.assert_published(0..4).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_survives_power_losses_at_any_time() {
    for seed in 0..60 {
        let mut cluster = roll_back_to_rolling_backups(3, seed).await;
        cluster.mark_for_restore(&[]).await;
        cluster.start_nodes(0..3).await;
        for nodes in [seed as u32 % 3..3, 0..3] {
            sleep(Duration::from_millis(seed)).await;
            nodes.clone().for_each(|node| cluster.crash_node(node));
            cluster.start_nodes(nodes).await;
        }
        cluster.wait_until_settled().await;
        cluster.assert_published(0..3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_with_a_lost_table_or_a_damaged_log_is_not_the_source() {
    let tuning = Tuning { checkpoint_interval_bytes: 8 << 10, ..Tuning::default() };
    let mut cluster = Cluster::start_tuned(5, 0, tuning).await;
    cluster.publish_range(0, 0..5000).await;
    sleep(Duration::from_secs(1)).await;
    cluster.mark_for_restore(&[]).await;
    hashfold_store::remove_files(&cluster.disks[&4], "control-table").unwrap();
    (0..200).for_each(|_| _ = cluster.disks[&3].flip_random_bit("control-log").unwrap());
    cluster.start_nodes(0..5).await;
    cluster.wait_until_settled().await;
    cluster.assert_published(0..5000).await;
}

#[tokio::test(start_paused = true)]
async fn a_newer_log_without_its_table_is_given_up_only_by_the_operator() {
    let tuning = Tuning { checkpoint_interval_bytes: 8 << 10, ..Tuning::default() };
    let mut cluster = Cluster::start_tuned(3, 0, tuning).await;
    cluster.publish_range(0, 0..10).await;
    cluster.crash_node(0);
    cluster.publish_range(2, 10..5000).await;
    sleep(Duration::from_secs(1)).await;
    cluster.mark_for_restore(&[]).await;
    cluster.disks[&1].wipe();
    hashfold_store::remove_files(&cluster.disks[&2], "control-table").unwrap();
    cluster.start_nodes(0..3).await;
    cluster.assert_no_node_serves().await;
    cluster.mark_for_restore(&[2]).await;
    cluster.start_nodes(0..3).await;
    cluster.wait_until_settled().await;
    cluster.assert_published(0..10).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_does_not_wait_for_a_removed_member() {
    let mut cluster = Cluster::start(6).await;
    cluster.crash_node(5);
    cluster.propose(0, Command::Remove { node: 5 }).await.unwrap();
    cluster.propose(0, Command::MarkDrained { node: 5 }).await.unwrap();
    wait_until("node 5 is removed", || cluster.get_view(0).members().len() == 5).await;
    cluster.founder_count = 5;
    cluster.mark_for_restore(&[]).await;
    cluster.start_nodes(0..5).await;
    cluster.wait_until_settled().await;
    // Its marked copy may have data that a rolling backup lacks, but needs an operator's consent.
    let operator_token = cluster.operator_token.take();
    cluster.start_node(5).await;
    sleep(Duration::from_secs(60)).await;
    assert!(cluster.get_view(0).find_member(5).is_none() && !cluster.get_control(5).is_ready());
    cluster.crash_node(5);
    cluster.operator_token = operator_token;
    cluster.start_node(5).await;
    wait_until("node 5 serves", || cluster.get_control(5).is_ready()).await;
}

/// Copies nodes 0 to 4, publishes 0..10, and then removes and stops node 5, which has the newest log.
async fn roll_back_to_copies_before_removal(seed: u64) -> Cluster {
    let mut cluster = Cluster::start_tuned(6, seed, Tuning::default()).await;
    (0..6).for_each(|node| cluster.crash_node(node));
    let snapshots = Vec::from_iter((0..5).map(|node| cluster.disks[&node].take_snapshot()));
    cluster.start_nodes(0..6).await;
    cluster.wait_until_settled().await;
    cluster.publish_range(0, 0..10).await;
    cluster.propose(0, Command::Remove { node: 5 }).await.unwrap();
    cluster.propose(0, Command::MarkDrained { node: 5 }).await.unwrap();
    wait_until("node 5 is removed", || cluster.get_view(0).members().len() == 5).await;
    sleep(Duration::from_secs(5)).await;
    (0..6).for_each(|node| cluster.crash_node(node));
    (0..).zip(&snapshots).for_each(|(node, snapshot)| cluster.disks[&node].roll_back(snapshot));
    cluster.mark_for_restore(&[]).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_removed_node_with_the_newest_log_is_the_source_and_stays_a_member() {
    for seed in 0..12 {
        let mut cluster = roll_back_to_copies_before_removal(seed).await;
        cluster.start_nodes(0..6).await;
        cluster.wait_until_settled().await;
        sleep(Duration::from_secs(30)).await;
        cluster.restart_all_nodes().await;
        cluster.assert_published(0..10).await;
        assert_eq!(cluster.get_control(0).get_voters().len(), 6, "seed = {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_removed_node_is_the_source_only_with_an_operator_token() {
    let mut cluster = roll_back_to_copies_before_removal(0).await;
    let operator_token = cluster.operator_token.replace("unknown");
    cluster.start_nodes(0..6).await;
    cluster.assert_no_node_serves().await;
    cluster.crash_node(5);
    cluster.operator_token = operator_token;
    cluster.start_node(5).await;
    cluster.wait_until_settled().await;
    cluster.assert_published(0..10).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_clears_the_mark_of_a_drained_member() {
    let mut cluster = Cluster::start(6).await;
    cluster.propose(0, Command::Drain { node: 5 }).await.unwrap();
    cluster.propose(0, Command::MarkDrained { node: 5 }).await.unwrap();
    assert!(cluster.get_control(0).find_drain_state((5, 0)).unwrap().is_marked);
    cluster.mark_for_restore(&[]).await;
    cluster.start_nodes(0..6).await;
    cluster.wait_until_ready().await;
    assert!(!cluster.get_control(0).find_drain_state((5, 0)).unwrap().is_marked);
}

/// The simulated network gives both clusters the same addresses, so only the ID separates them.
#[tokio::test(start_paused = true)]
async fn a_restored_minority_and_the_original_majority_ignore_each_other() {
    let mut cluster = Cluster::start(5).await;
    cluster.publish_range(0, 0..10).await;
    sleep(Duration::from_secs(1)).await;
    (0..5).for_each(|node| cluster.crash_node(node));
    let original_disks =
        Vec::from_iter((0..3).map(|node| cluster.disks.remove_entry(&node).unwrap()));
    cluster.mark_for_restore(&[0, 1, 2]).await;
    cluster.disks.extend(original_disks);
    cluster.start_nodes(0..5).await;
    cluster.wait_until_ready().await;
    cluster.publish_range(0, 10..11).await;
    cluster.publish_range(4, 10..1000).await;
    cluster.restart_all_nodes().await;
    sleep(Duration::from_secs(30)).await;
    let restored_processes = cluster.processes.split_off(&3);
    cluster.assert_published(0..11).await;
    assert!(cluster.get_control(0).get_voters().into_iter().eq((0..5).map(|node| (node, 0))));
    (0..3).for_each(|node| cluster.crash_node(node));
    cluster.processes = restored_processes;
    cluster.assert_published(0..1000).await;
}

/// Marks all disks, and crashes all nodes once two have joined the restored cluster.
async fn interrupt_restore(cluster: &mut Cluster, late_node: u32) {
    cluster.mark_for_restore(&[]).await;
    cluster.start_nodes((0..5).filter(|node| *node != late_node)).await;
    // The others then retry less often than the late node.
    sleep(Duration::from_secs(8)).await;
    cluster.start_node(late_node).await;
    let count_members = |cluster: &Cluster| {
        cluster.processes.values().filter(|process| process.control.get_cluster_id() != 0).count()
    };
    wait_until("two nodes have joined", || count_members(cluster) >= 2).await;
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_restore_can_be_repeated_and_keeps_every_disk() {
    for seed in 0..12 {
        let mut cluster = Cluster::start_tuned(5, seed, Tuning::default()).await;
        cluster.publish_range(0, 0..10).await;
        for attempt in 0..=seed as u32 % 3 {
            interrupt_restore(&mut cluster, (seed as u32 + attempt) % 5).await;
        }
        cluster.mark_for_restore(&[]).await;
        cluster.start_nodes(0..5).await;
        cluster.wait_until_settled().await;
        cluster.assert_published(0..10).await;
        assert!(cluster.get_control(0).get_voters().into_iter().eq((0..5).map(|n| (n, 0))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_from_before_an_earlier_restore_counts_as_a_lost_disk() {
    for (was_marked, is_late) in [(false, false), (true, false), (false, true)] {
        let mut cluster = Cluster::start(5).await;
        cluster.publish_range(0, 0..10).await;
        cluster.crash_node(4);
        let unmarked_copy = cluster.disks[&4].take_snapshot();
        cluster.mark_for_restore(&[]).await;
        let marked_copy = cluster.disks[&4].take_snapshot();
        for first_number in [10, 20] {
            cluster.start_nodes(0..5).await;
            cluster.wait_until_settled().await;
            cluster.publish_range(0, first_number..first_number + 10).await;
            cluster.mark_for_restore(&[]).await;
        }
        cluster.disks[&4].roll_back(if was_marked { &marked_copy } else { &unmarked_copy });
        cluster.mark_for_restore(if is_late { &[4] } else { &[] }).await;
        cluster.start_nodes(0..5).await;
        cluster.wait_until_settled().await;
        cluster.assert_published(0..30).await;
        assert!(!cluster.get_control(0).get_voters().contains(&(4, 0)));
    }
}

/// Above 24 members, a restart is announced only to two peers.
async fn copy_and_restart_nodes(seed: u64, nodes: &[u32]) -> Cluster {
    let mut cluster = Cluster::start_tuned(28, seed, Tuning::default()).await;
    cluster.publish_range(0, 0..10).await;
    nodes.iter().for_each(|node| cluster.crash_node(*node));
    let snapshots = Vec::from_iter(nodes.iter().map(|node| cluster.disks[node].take_snapshot()));
    cluster.start_nodes(nodes.iter().copied()).await;
    cluster.wait_until_settled().await;
    sleep(Duration::from_secs(5)).await;
    cluster.publish_range(0, 10..20).await;
    sleep(Duration::from_secs(5)).await;
    (0..28).for_each(|node| cluster.crash_node(node));
    nodes.iter().zip(&snapshots).for_each(|(node, copy)| cluster.disks[node].roll_back(copy));
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_large_cluster_restores_exactly_its_outdated_copies_as_lost_disks() {
    for outdated_nodes in [vec![27], Vec::from_iter(0..19)] {
        let mut cluster = copy_and_restart_nodes(1, &outdated_nodes).await;
        cluster.mark_for_restore(&[]).await;
        cluster.start_nodes(0..28).await;
        cluster.wait_until_settled().await;
        let expected = (0..28).map(|node| (node, u32::from(outdated_nodes.contains(&node))));
        assert_eq!(cluster.get_control(0).get_voters(), Vec::from_iter(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn a_majority_of_old_copies_does_not_serve_in_a_large_cluster() {
    for seed in 0..4 {
        let mut cluster = copy_and_restart_nodes(seed, &Vec::from_iter(0..19)).await;
        cluster.start_nodes((0..28).rev()).await;
        cluster.assert_no_node_serves().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_waits_for_its_move_or_its_restore_knows_its_tokens() {
    for is_restored in [false, true] {
        let mut cluster = Cluster::start(3).await;
        let principal = Principal { tenant: TENANT, role: Role::Auditor };
        let create_token =
            |secret| Command::CreateToken { hash: hash_token(secret), principal, created_at_ms: 0 };
        let revocation = Command::RevokeToken { hash: hash_token("revoked") };
        let commands = vec![create_token("active"), create_token("revoked"), revocation];
        cluster.propose(0, Command::Batch(commands)).await.unwrap();
        (0..3).for_each(|node| cluster.crash_node(node));
        if is_restored {
            cluster.mark_for_restore(&[]).await;
        }
        cluster.ports.insert(0, 2);
        cluster.start_node(0).await;
        cluster.assert_no_node_serves().await;
        let control = cluster.get_control(0);
        let principals = ["active", "revoked"].map(|secret| control.authenticate_locally(secret));
        assert_eq!(principals, [Some(principal), None]);
        assert_eq!(control.authenticate("active"), None);
    }
}
