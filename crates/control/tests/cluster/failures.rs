//! Crashes, pauses, partitions and failing disks. Durations are in simulated time.

use crate::harness::*;
use hashfold_control::{ControlError, Lookup, Tuning};
use std::time::Duration;
use tokio::time::{Instant, sleep};

fn create_small_log_tuning() -> Tuning {
    Tuning { checkpoint_interval_bytes: 16 << 10, ..Tuning::default() }
}

#[tokio::test(start_paused = true)]
async fn power_loss_on_all_nodes_keeps_everything_committed() {
    let mut cluster = Cluster::start_tuned(5, 1, create_small_log_tuning()).await;
    for number in 0..6 {
        cluster.propose(1, create_start(number, 0, None)).await.unwrap();
        cluster.publish_range(2, number * 100..(number + 1) * 100).await;
        cluster.propose(3, create_finish(number)).await.unwrap();
        let endpoint = cluster.get_view(0).members()[4].endpoint.clone();
        cluster.restart_all_nodes().await;
        cluster.assert_published(0..(number + 1) * 100).await;
        assert_eq!(cluster.get_control(4).get_tenant(TENANT).unwrap().totals.price, number + 1);
        let is_updated = || cluster.get_view(0).members()[4].endpoint != endpoint;
        wait_until("the new endpoint is in the view", is_updated).await;
    }
    assert!(cluster.get_view(0).members().iter().all(|member| member.incarnation == 0));
}

#[tokio::test(start_paused = true)]
async fn job_of_a_failed_node_moves_within_a_second() {
    for (is_leader, is_paused) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::start(8).await;
        let followers = cluster.list_followers();
        let failed_node = if is_leader { cluster.find_leader().unwrap() } else { followers[0] };
        let observer = cluster.get_control(followers[5]).clone();
        observer.propose(create_start(1, failed_node, None)).await.unwrap();
        if is_paused {
            cluster.processes[&failed_node].tasks.pause();
        } else {
            cluster.crash_node(failed_node);
        }
        let is_moved = || observer.list_unfinished_jobs()[0].coordinator != failed_node;
        let elapsed = wait_until("the job moves", is_moved).await;
        let limit = Duration::from_millis(if is_paused { 1000 } else { 300 });
        assert!(elapsed < limit, "{elapsed:?}, is_leader {is_leader}, is_paused {is_paused}");
        assert_eq!(observer.list_unfinished_jobs()[0].epoch, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn job_in_a_large_cluster_does_not_move_to_the_founding_leader() {
    let mut cluster = Cluster::start(70).await;
    let observer = cluster.get_control(2).clone();
    observer.propose(create_start(1, 1, None)).await.unwrap();
    cluster.crash_node(1);
    wait_until("the job moves", || observer.list_unfinished_jobs()[0].epoch == 1).await;
    assert_ne!(observer.list_unfinished_jobs()[0].coordinator, 0);
}

#[tokio::test(start_paused = true)]
async fn resumed_leader_marks_nobody_down() {
    for pause_ms in [300, 5000] {
        let cluster = Cluster::start(5).await;
        let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
        for &node in &followers {
            cluster.propose(node, create_start(node.into(), node, None)).await.unwrap();
        }
        cluster.processes[&leader].tasks.pause();
        sleep(Duration::from_millis(pause_ms)).await;
        cluster.processes[&leader].tasks.resume();
        sleep(Duration::from_secs(3)).await;
        cluster.wait_until_settled().await;
        assert!(
            cluster.get_control(leader).list_unfinished_jobs().iter().all(|job| job.epoch == 0)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn lookups_do_not_wait_for_an_election() {
    let cluster = Cluster::start(5).await;
    let leader = cluster.find_leader().unwrap();
    cluster.publish_range(leader, 0..1).await;
    cluster.assert_published(0..1).await;
    // The followers receive this entry, and never learn from the leader that it is committed.
    let proposer = cluster.get_control(leader).clone();
    tokio::spawn(async move { proposer.propose(create_publish(1..2)).await });
    sleep(Duration::from_millis(1)).await;
    cluster.processes[&leader].tasks.pause();
    sleep(Duration::from_millis(5)).await;

    let (control, started_at) = (cluster.get_control(cluster.list_followers()[2]), Instant::now());
    let lookups = control.lookup_publications(TENANT, &[derive_key(0), derive_key(2)]).await;
    assert_eq!(lookups, Ok(vec![Lookup::Found(derive_outcome(0)), Lookup::NotFound]));
    assert!(started_at.elapsed() < Duration::from_millis(10));
    let keys = [derive_key(1)];
    assert_eq!(control.read_local_publications(TENANT, &keys), Ok(vec![Lookup::NotFound]));
    let lookups = control.lookup_publications(TENANT, &keys).await;
    assert_eq!(lookups, Ok(vec![Lookup::Found(derive_outcome(1))]));
}

#[tokio::test(start_paused = true)]
async fn minority_neither_commits_nor_answers_misses() {
    let cluster = Cluster::start(5).await;
    let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
    cluster.network.partition(&[leader, followers[0]], &followers[1..]);
    cluster.publish_range(followers[1], 0..1).await;
    let (control, keys) = (cluster.get_control(leader), [derive_key(0)]);
    assert_eq!(control.lookup_publications(TENANT, &keys).await, Err(ControlError::Unavailable));
    assert_eq!(control.propose(create_publish(1..2)).await, Err(ControlError::Unavailable));
    assert!(!control.is_ready());
    cluster.network.heal();
    cluster.wait_until_settled().await;
    cluster.assert_published(0..1).await;
}

#[tokio::test(start_paused = true)]
async fn any_majority_of_a_relayed_cluster_continues() {
    let mut cluster = Cluster::start(99).await;
    cluster.publish_range(7, 0..10).await;
    let version = cluster.get_view(1).version();
    // These include the leader and most relays.
    for node in (0..98).step_by(2) {
        cluster.network.isolate_node(node);
        cluster.crash_node(node);
    }
    cluster.publish_range(7, 10..20).await;
    cluster.assert_published(0..20).await;
    let count_live = || cluster.get_view(1).members().iter().filter(|member| member.is_up).count();
    wait_until("49 nodes are down", || count_live() == 50).await;
    assert!(cluster.get_view(1).version() < version + 10, "failures are batched");
}

#[tokio::test(start_paused = true)]
async fn leader_of_a_large_cluster_contacts_few_peers() {
    let cluster = Cluster::start(144).await;
    cluster.wait_until_settled().await;
    let leader = cluster.find_leader().unwrap();
    let count_messages = || {
        let counts = cluster.processes[&leader].transport.get_traffic_counts();
        counts.sent_message_count + counts.received_message_count
    };
    let initial_count = count_messages();
    for number in 0..100 {
        cluster.publish_range(leader, number..number + 1).await;
    }
    let message_count = (count_messages() - initial_count) / 100;
    assert!(message_count < 50, "{message_count} messages for each entry");
}

#[tokio::test(start_paused = true)]
async fn lagging_node_catches_up_from_a_snapshot() {
    let mut cluster = Cluster::start_tuned(3, 1, create_small_log_tuning()).await;
    cluster.publish_range(0, 0..1000).await;
    cluster.crash_node(2);
    for number in 1..20 {
        cluster.propose(0, create_start(number, 0, None)).await.unwrap();
        cluster.publish_range(0, number * 1000..(number + 1) * 1000).await;
        cluster.propose(0, create_finish(number)).await.unwrap();
    }
    cluster.start_node(2).await;
    cluster.wait_until_settled().await;
    cluster.crash_node(0);
    cluster.publish_range(2, 20_000..20_001).await;
    cluster.assert_published(0..20_001).await;
    assert_eq!(cluster.get_control(2).list_jobs(TENANT, 0, 100).unwrap().len(), 19);
    assert_eq!(cluster.get_control(2).get_status().incarnation, 0);
}

#[tokio::test(start_paused = true)]
async fn damaged_table_is_copied_again_under_the_same_identity() {
    let mut cluster = Cluster::start_tuned(3, 1, create_small_log_tuning()).await;
    cluster.publish_range(0, 0..2000).await;
    cluster.publish_range(1, 2000..4000).await;
    cluster.assert_published(0..4000).await;
    cluster.crash_node(1);
    for _ in 0..20 {
        cluster.disks[&1].flip_random_bit("control-table").unwrap();
    }
    cluster.start_node(1).await;
    cluster.wait_until_settled().await;
    cluster.assert_published(0..4000).await;
    assert_eq!(cluster.get_control(1).get_status().incarnation, 0);
}

#[tokio::test(start_paused = true)]
async fn leader_with_a_failing_disk_is_replaced_and_recovers() {
    let cluster = Cluster::start(3).await;
    let (leader, follower) = (cluster.find_leader().unwrap(), cluster.list_followers()[0]);
    cluster.disks[&leader].fail_next_syncs(u32::MAX);
    cluster.publish_range(follower, 0..100).await;
    wait_until("the leader is down", || !cluster.get_view(follower).is_up(leader)).await;
    cluster.disks[&leader].fail_next_syncs(0);
    cluster.wait_until_settled().await;
    cluster.assert_published(0..100).await;
}

#[tokio::test(start_paused = true)]
async fn retry_of_a_slow_proposal_adds_no_entry() {
    let cluster = Cluster::start(3).await;
    let follower = cluster.list_followers()[0];
    cluster.publish_range(follower, 0..1).await;
    let initial_index = cluster.get_control(follower).get_status().applied_index;
    cluster.disks.values().for_each(|disk| disk.set_sync_latency(Duration::from_secs(2)));
    cluster.publish_range(follower, 1..2).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.get_control(follower).get_status().applied_index, initial_index + 1);
}

#[tokio::test(start_paused = true)]
async fn majority_elects_a_leader_although_all_but_one_of_it_are_marked_down() {
    for delay_ms in (0..200).step_by(10) {
        let mut cluster = Cluster::start(5).await;
        let leader = cluster.find_leader().unwrap();
        let [second, third, last] = [1, 2, 4].map(|offset| (leader + offset) % 5);
        [second, third].into_iter().for_each(|node| cluster.crash_node(node));
        let is_down = |node| !cluster.get_view(leader).is_up(node);
        wait_until("two nodes are down", || is_down(second) && is_down(third)).await;
        for node in [second, third] {
            cluster.start_node(node).await;
        }
        sleep(Duration::from_millis(delay_ms)).await;
        [leader, last].into_iter().for_each(|node| cluster.network.isolate_node(node));
        sleep(Duration::from_secs(5)).await;
        cluster.publish_range(second, 0..1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn busy_log_combines_proposals_and_loses_none_with_a_relay() {
    const ROUND_COUNT: u64 = 20;
    let mut cluster = Cluster::start(36).await;
    cluster.disks.values().for_each(|disk| disk.set_sync_latency(Duration::from_millis(1)));
    let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
    // The first member of a group is its relay.
    let (relay, proposers) = (followers[0], &followers[1..]);
    let start_proposals = |cluster: &Cluster, first_number: u64| {
        let propose_repeatedly = |(index, node): (u64, &u32)| {
            let control = cluster.get_control(*node).clone();
            tokio::spawn(async move {
                for number in (first_number + index * ROUND_COUNT..).take(ROUND_COUNT as usize) {
                    sleep(Duration::from_millis(1 + number * 7 % 11)).await;
                    control.propose(create_publish(number..number + 1)).await.unwrap();
                }
            })
        };
        let clients = (0..).zip(proposers.iter().cycle().take(4 * proposers.len()));
        futures::future::try_join_all(Vec::from_iter(clients.map(propose_repeatedly)))
    };
    let proposal_count = 4 * proposers.len() as u64 * ROUND_COUNT;
    let transport = cluster.processes[&leader].transport.clone();
    let earlier_count = transport.get_traffic_counts().received_message_count;
    start_proposals(&cluster, 0).await.unwrap();
    let message_count = transport.get_traffic_counts().received_message_count - earlier_count;
    assert!(message_count < proposal_count / 2, "{message_count} of {proposal_count}");

    let proposing = start_proposals(&cluster, proposal_count);
    sleep(Duration::from_millis(50)).await;
    cluster.crash_node(relay);
    proposing.await.unwrap();
    cluster.assert_published(0..2 * proposal_count).await;
}

/// Other traffic leaves `bytes_per_second` of a follower's link to its heartbeats. No packet is lost.
async fn assert_saturated_follower_stays_up(bytes_per_second: u32) {
    let cluster = Cluster::start(5).await;
    let (leader, follower) = (cluster.find_leader().unwrap(), cluster.list_followers()[0]);
    cluster.network.limit_link(follower, bytes_per_second);
    for _ in 0..500 {
        sleep(Duration::from_millis(10)).await;
        assert!(cluster.get_view(leader).is_up(follower), "node {follower} is marked down");
    }
}

#[tokio::test(start_paused = true)]
async fn follower_whose_heartbeats_are_slightly_delayed_stays_up() {
    assert_saturated_follower_stays_up(1000).await;
}

/// An open bug: see `journal/open-bugs/kb56-saturated-nodes-marked-down.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "is marked down")]
async fn follower_whose_heartbeats_wait_on_a_saturated_link_stays_up() {
    assert_saturated_follower_stays_up(20).await;
}
