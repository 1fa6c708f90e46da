//! Nodes that join, leave, or return with an empty or an old disk.

use crate::harness::*;
use hashfold_control::{
    Command, ControlError, Coverage, MembershipCommand, Principal, Rejection, Role, hash_token,
};
use hashfold_model::{MemberRole, NodeIndex};
use std::time::Duration;
use tokio::time::sleep;

async fn wait_for_swap(cluster: &Cluster, node: NodeIndex) {
    let is_swapped = || cluster.get_control(node).get_voters().contains(&(node, 1));
    wait_until("the new incarnation votes", is_swapped).await;
    cluster.wait_until_settled().await;
}

#[tokio::test(start_paused = true)]
async fn single_node_grows_and_then_leaves() {
    let mut cluster = Cluster::start(1).await;
    cluster.publish_range(0, 0..5000).await;
    let refusal = cluster.propose(0, Command::Remove { node: 0 }).await;
    assert!(matches!(refusal, Err(ControlError::Rejected(Rejection::InvalidCommand(_)))));
    for node in 1..5 {
        cluster.start_node(node).await;
    }
    cluster.wait_until_settled().await;
    cluster.propose(1, create_start(1, 0, None)).await.unwrap();
    cluster.propose(1, Command::Drain { node: 0 }).await.unwrap();
    assert_eq!(cluster.get_view(1).members()[0].role, MemberRole::Draining);
    cluster.propose(1, Command::Remove { node: 0 }).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.get_view(1).members().len(), 5, "a live node hands off its replicas first");
    cluster.propose(0, Command::MarkDrained { node: 0 }).await.unwrap();
    wait_until("node 0 is removed", || cluster.get_view(1).members().len() == 4).await;
    assert_ne!(cluster.get_control(1).list_unfinished_jobs()[0].coordinator, 0);

    cluster.crash_node(0);
    cluster.start_node(0).await;
    sleep(Duration::from_secs(20)).await;
    assert!(!cluster.get_control(0).is_ready(), "a removed node stays out");
    cluster.crash_node(0);
    cluster.publish_range(2, 5000..5001).await;
    cluster.assert_published(0..5001).await;
}

#[tokio::test(start_paused = true)]
async fn wiped_nodes_are_swapped_one_after_another() {
    let mut cluster = Cluster::start(3).await;
    cluster.publish_range(0, 0..5000).await;
    // Node 0 still has the options that founded the cluster.
    for node in 0..3 {
        cluster.crash_node(node);
        cluster.disks[&node].wipe();
        cluster.start_node(node).await;
        wait_for_swap(&cluster, node).await;
    }
    cluster.assert_published(0..5000).await;
    assert_eq!(cluster.get_control(0).get_voters(), [(0, 1), (1, 1), (2, 1)]);
}

#[tokio::test(start_paused = true)]
async fn emptied_seeds_found_no_second_cluster_and_join_the_first() {
    for (node_count, seed_count) in [(11, 5), (5, 1), (31, 3)] {
        let mut cluster = Cluster::start(node_count).await;
        cluster.publish_range(0, 0..10).await;
        cluster.founder_count = seed_count;
        let (seeds, others): (Vec<_>, Vec<_>) = (0..node_count).partition(|n| *n < seed_count);
        cluster.network.partition(&seeds, &others);
        for &seed in &seeds {
            cluster.crash_node(seed);
            cluster.disks[&seed].wipe();
            cluster.start_node(seed).await;
        }
        sleep(Duration::from_secs(60)).await;
        assert!(seeds.iter().all(|seed| cluster.get_view(*seed).members().is_empty()));
        cluster.network.heal();
        for seed in seeds {
            wait_for_swap(&cluster, seed).await;
        }
        cluster.assert_published(0..10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rolled_back_disk_is_detected_even_after_every_node_restarts() {
    for restarts_all in [false, true] {
        let mut cluster = Cluster::start(5).await;
        let node = cluster.list_followers()[0];
        let snapshot = cluster.disks[&node].take_snapshot();
        for number in 0..5 {
            cluster.publish_range(node, number..number + 1).await;
        }
        let stopped = if restarts_all { (0..5).collect() } else { vec![node] };
        stopped.iter().for_each(|node| cluster.crash_node(*node));
        cluster.disks[&node].roll_back(&snapshot);
        for node in stopped {
            cluster.start_node(node).await;
        }
        wait_for_swap(&cluster, node).await;
        cluster.assert_published(0..5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rolled_back_disk_never_shows_its_old_view() {
    let mut cluster = Cluster::start(5).await;
    let node = cluster.list_followers()[0];
    cluster.publish_range(node, 0..2).await;
    let snapshot = cluster.disks[&node].take_snapshot();
    for number in 2..7 {
        cluster.publish_range(node, number..number + 1).await;
    }
    cluster.crash_node(node);
    cluster.disks[&node].roll_back(&snapshot);
    cluster.start_node(node).await;
    while cluster.get_view(node).members().is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(cluster.get_view(node).find_member(node).unwrap().incarnation, 1);
}

#[tokio::test(start_paused = true)]
async fn wiped_node_does_not_complete_a_majority_that_lacks_an_entry() {
    let mut cluster = Cluster::start(3).await;
    cluster.crash_node(2);
    cluster.publish_range(0, 0..1).await;
    cluster.crash_node(0);
    cluster.crash_node(1);
    cluster.disks[&0].wipe();
    cluster.start_node(0).await;
    cluster.start_node(2).await;
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.find_leader(), None);
    assert!(!cluster.get_control(0).is_ready() && !cluster.get_control(2).is_ready());
    cluster.start_node(1).await;
    wait_for_swap(&cluster, 0).await;
    cluster.assert_published(0..1).await;
}

#[tokio::test(start_paused = true)]
async fn single_node_that_lost_its_log_does_not_found_a_new_cluster() {
    let mut cluster = Cluster::start(1).await;
    cluster.publish_range(0, 0..1000).await;
    cluster.crash_node(0);
    for _ in 0..200 {
        cluster.disks[&0].flip_random_bit("control-log").unwrap();
    }
    cluster.start_node(0).await;
    sleep(Duration::from_secs(30)).await;
    assert!(!cluster.get_control(0).is_ready());
}

#[tokio::test(start_paused = true)]
async fn seventh_voter_waits_until_accepted_jobs_are_packed() {
    let mut cluster = Cluster::start(6).await;
    let control = cluster.get_control(0).clone();
    let replicas = Coverage::Replicas { disks: control.get_voters() };
    control.propose(create_start(1, 0, Some(replicas))).await.unwrap();
    cluster.start_node(6).await;
    wait_until("the job blocks", || control.list_blocking_jobs() == [derive_job(1)]).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.get_view(0).members()[6].role, MemberRole::Learner);
    assert!(cluster.get_control(6).is_ready());

    let (holders, manifest) = (control.get_pending_voters(), Default::default());
    let coverage = Coverage::Packs { holders, required_count: 4, renewed_at_ms: 0, manifest };
    control.propose(Command::Accept { job: derive_job(1), coverage }).await.unwrap();
    cluster.wait_until_settled().await;
    assert_eq!(control.get_voters().len(), 7);
}

#[tokio::test(start_paused = true)]
async fn learner_with_the_longest_log_does_not_block_an_election() {
    let mut cluster = Cluster::start(6).await;
    let replicas = Coverage::Replicas { disks: cluster.get_control(0).get_voters() };
    cluster.propose(0, create_start(1, 0, Some(replicas))).await.unwrap();
    cluster.start_node(6).await;
    wait_until("the learner is up", || cluster.get_view(0).is_up(6)).await;
    let leader = cluster.find_leader().unwrap();
    let voters: Vec<_> = (0..6).filter(|node| *node != leader).collect();
    cluster.network.partition(&[leader], &voters);
    let proposer = cluster.get_control(leader).clone();
    tokio::spawn(async move { proposer.propose(create_publish(0..1)).await });
    sleep(Duration::from_millis(10)).await;
    cluster.crash_node(leader);
    cluster.restart_all_nodes().await;
    cluster.assert_published(0..0).await;
}

#[tokio::test(start_paused = true)]
async fn node_that_missed_a_change_of_the_voters_completes_a_majority() {
    let mut cluster = Cluster::start(3).await;
    cluster.crash_node(2);
    for node in 3..5 {
        cluster.start_node(node).await;
    }
    cluster.wait_until_settled().await;
    cluster.publish_range(3, 0..1).await;
    // Node 2 knows neither of its future peers, which find it by their own polls.
    for node in [0, 1, 3, 4] {
        cluster.crash_node(node);
    }
    for node in 2..5 {
        cluster.start_node(node).await;
    }
    cluster.wait_until_settled().await;
    cluster.assert_published(0..1).await;
}

#[tokio::test(start_paused = true)]
async fn leaving_node_that_is_down_is_removed_only_once_it_is_marked() {
    let mut cluster = Cluster::start(5).await;
    cluster.crash_node(4);
    cluster.propose(0, Command::Remove { node: 4 }).await.unwrap();
    sleep(Duration::from_secs(600)).await;
    assert_eq!(cluster.get_view(0).members().len(), 5);
    cluster.propose(0, Command::MarkDrained { node: 4 }).await.unwrap();
    wait_until("node 4 is removed", || cluster.get_view(0).members().len() == 4).await;
}

#[tokio::test(start_paused = true)]
async fn clearing_a_drain_mark_also_voids_a_delayed_one() {
    let cluster = Cluster::start(6).await;
    let control = cluster.get_control(0);
    let create_mark = |generation| {
        let precondition = MembershipCommand::ExpectDrainGeneration { node: 5, generation };
        Command::Batch(vec![Command::Membership(precondition), Command::MarkDrained { node: 5 }])
    };
    let get_generation = || control.find_drain_state((5, 0)).unwrap().generation;
    control.propose(Command::Drain { node: 5 }).await.unwrap();
    let delayed_mark = create_mark(get_generation());
    control.propose(delayed_mark.clone()).await.unwrap();
    let clearing = Command::Membership(MembershipCommand::ClearDrained { disk: (5, 0) });
    control.propose(clearing.clone()).await.unwrap();
    assert_eq!(control.propose(delayed_mark).await, Err(Rejection::StaleMembership.into()));
    control.propose(Command::Remove { node: 5 }).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    assert_eq!(control.get_voters().len(), 6);

    control.propose(create_mark(get_generation())).await.unwrap();
    wait_until("node 5 is removed", || control.get_voters().len() == 5).await;
    assert_eq!(control.propose(clearing).await, Err(Rejection::StaleMembership.into()));
}

#[tokio::test(start_paused = true)]
async fn a_drain_that_would_leave_two_holders_is_rejected() {
    let cluster = Cluster::start(5).await;
    for node in [4, 3, 3] {
        cluster.propose(0, Command::Remove { node }).await.unwrap();
    }
    for command in [Command::Drain { node: 2 }, Command::Remove { node: 2 }] {
        let refusal = cluster.propose(0, command).await;
        assert!(matches!(refusal, Err(ControlError::Rejected(Rejection::InvalidCommand(_)))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_majority_can_be_removed_but_not_only_drained() {
    let cluster = Cluster::start(7).await;
    for node in 4..7 {
        cluster.propose(0, Command::Drain { node }).await.unwrap();
    }
    let refusal = cluster.propose(0, Command::Drain { node: 3 }).await;
    assert!(matches!(refusal, Err(ControlError::Rejected(Rejection::InvalidCommand(_)))));
    cluster.propose(0, Command::Remove { node: 3 }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_removal_that_would_leave_a_drained_majority_is_rejected() {
    let cluster = Cluster::start(8).await;
    for node in 4..8 {
        cluster.propose(0, Command::Drain { node }).await.unwrap();
    }
    let refusal = cluster.propose(0, Command::Remove { node: 3 }).await;
    assert!(matches!(refusal, Err(ControlError::Rejected(Rejection::InvalidCommand(_)))));
    for node in [7, 3] {
        cluster.propose(0, Command::Remove { node }).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn disks_that_are_down_or_new_before_the_first_repair_count_as_holders() {
    let mut cluster = Cluster::start(7).await;
    (4..7).for_each(|node| cluster.crash_node(node));
    wait_until("node 6 is down", || !cluster.get_view(0).is_up(6)).await;
    cluster.start_node(7).await;
    wait_until("node 7 votes", || cluster.get_control(0).get_voters().len() == 8).await;
    let view = cluster.get_view(0);
    let holders = view.stability().iterate_changes().filter(|(_, c)| c.history.was_holder);
    assert!(holders.filter_map(|(id, _)| id.find_node()).eq(4..8), "{:?}", view.stability());
}

#[tokio::test(start_paused = true)]
async fn replacement_of_a_promoted_disk_waits_for_a_job_without_packs() {
    let mut cluster = Cluster::start(5).await;
    let control = cluster.get_control(0).clone();
    let coverage = Coverage::Replicas { disks: control.get_voters() };
    let precondition =
        MembershipCommand::ExpectPlacement { log_index: control.get_placement_log_index() };
    control.propose(create_start(1, 0, Some(coverage.clone()))).await.unwrap();
    cluster.start_node(5).await;
    wait_until("node 5 votes", || control.get_voters().len() == 6).await;
    let acceptance = Command::Accept { job: derive_job(1), coverage };
    let delayed_acceptance = Command::Batch(vec![Command::Membership(precondition), acceptance]);
    assert_eq!(control.propose(delayed_acceptance).await, Err(Rejection::StaleMembership.into()));

    cluster.crash_node(5);
    cluster.disks[&5].wipe();
    cluster.start_node(5).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(control.list_blocking_jobs(), [derive_job(1)]);
    assert_eq!(control.get_voters()[5], (5, 0));
}

#[tokio::test(start_paused = true)]
async fn only_survivor_that_knows_of_a_removal_polls_the_new_voters() {
    let mut cluster = Cluster::start(4).await;
    cluster.crash_node(3);
    cluster.propose(1, Command::Remove { node: 0 }).await.unwrap();
    cluster.propose(1, Command::MarkDrained { node: 0 }).await.unwrap();
    wait_until("node 0 is removed", || cluster.get_view(2).members().len() == 3).await;
    (0..3).for_each(|node| cluster.crash_node(node));
    // Node 2 starts from a checkpoint with four voters.
    cluster.start_node(2).await;
    cluster.start_node(3).await;
    cluster.wait_until_settled().await;
}

#[tokio::test(start_paused = true)]
async fn only_a_join_at_a_removed_index_needs_an_active_operator_token() {
    let mut cluster = Cluster::start(6).await;
    let create_token = |secret, role| Command::CreateToken {
        hash: hash_token(secret),
        principal: Principal { tenant: TENANT, role },
        created_at_ms: 0,
    };
    let commands = vec![
        Command::Remove { node: 5 },
        Command::MarkDrained { node: 5 },
        create_token("operator", Role::Admin),
        create_token("submitter", Role::Submitter),
        Command::RevokeToken { hash: hash_token(ADMIN_TOKEN) },
    ];
    cluster.propose(1, Command::Batch(commands)).await.unwrap();
    wait_until("node 5 is removed", || cluster.get_view(1).members().len() == 5).await;
    for token in [Some(ADMIN_TOKEN), Some("submitter"), Some("unknown"), None] {
        cluster.crash_node(5);
        cluster.disks[&5].wipe();
        cluster.operator_token = token;
        cluster.start_node(5).await;
        sleep(Duration::from_secs(30)).await;
        assert!(cluster.get_view(1).find_member(5).is_none(), "token = {token:?}");
        assert!(cluster.get_control(5).list_tokens().is_empty(), "token = {token:?}");
    }

    cluster.crash_node(5);
    cluster.crash_node(4);
    cluster.disks[&4].wipe();
    cluster.start_nodes([4, 6]).await;
    cluster.wait_until_settled().await;
    cluster.operator_token = Some("operator");
    cluster.start_node(5).await;
    cluster.wait_until_settled().await;
}

#[tokio::test(start_paused = true)]
async fn as_many_learners_are_promoted_as_the_packs_of_accepted_jobs_allow() {
    let mut cluster = Cluster::start(7).await;
    let control = cluster.get_control(0).clone();
    let create_coverage = |required_count| {
        let (holders, manifest) = (control.get_voters(), Default::default());
        Coverage::Packs { holders, required_count, renewed_at_ms: 0, manifest }
    };
    control.propose(create_start(1, 0, Some(create_coverage(4)))).await.unwrap();
    for node in 7..12 {
        cluster.start_node(node).await;
    }
    wait_until("all learners are up", || control.get_pending_voters().len() == 12).await;
    let holders = control.get_voters()[..7].to_vec();
    let manifest = Default::default();
    let coverage = Coverage::Packs { holders, required_count: 3, renewed_at_ms: 0, manifest };
    control.propose(Command::Accept { job: derive_job(1), coverage }).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(control.get_voters().len(), 10);
}
