//! Clusters of a thousand voters, or of `HASHFOLD_VOTER_COUNT`. All times are simulated.
//!
//! Run them with `--release -- --nocapture` for the figures.

use super::network::Network;
use crate::Command;
use crate::consensus::Consensus;
use rand::seq::SliceRandom;
use std::time::Duration;

fn get_voter_count() -> usize {
    std::env::var("HASHFOLD_VOTER_COUNT").map_or(1000, |text| text.parse().unwrap())
}

/// Node 0 leads term 2.
fn start_loaded_cluster() -> Network {
    let mut network = Network::new(get_voter_count() as u32);
    network.run_until(|network| network.list_running().all(Consensus::is_current));
    // The links that only the first election used become idle.
    network.links.clear();
    network.run_for(Duration::from_secs(2));
    network.connect_hubs();
    network.is_loaded = true;
    network
}

/// The standbys in order of rank, and then the leader.
fn list_hubs(network: &Network) -> Vec<usize> {
    let hubs = network.list_running().next().unwrap().list_hubs();
    hubs.into_iter().map(|hub| hub as usize).collect()
}

/// Stops `required`, and random nodes other than `excluded`, until a bare majority is left.
fn stop_minority(network: &mut Network, required: &[usize], excluded: &[usize]) {
    let mut nodes: Vec<_> = (0..network.nodes.len()).collect();
    nodes.retain(|node| !required.contains(node) && !excluded.contains(node));
    nodes.shuffle(&mut network.random);
    for node in required.iter().chain(&nodes) {
        if network.list_running().count() > network.nodes.len() / 2 + 1 {
            network.nodes[*node].is_running = false;
        }
    }
}

fn is_liveness_correct(network: &Network) -> bool {
    let members = &network.list_running().next().unwrap().get_state().membership.members;
    members.values().zip(&network.nodes).all(|(member, node)| member.is_up == node.is_running)
}

/// Checks that the survivors recover in `expected_term`, without a lapse of any lease and with few
/// new connections, while each of them waits for a read barrier.
fn check_recovery(network: &mut Network, expected_term: u64) {
    let (started_at, link_count) = (network.now, network.links.len());
    network.nodes.iter_mut().for_each(|node| node.consensus.request_barrier(1));
    let has_lapsed = std::cell::Cell::new(false);
    let mut run_phase = |phase: &str, condition: &dyn Fn(&Network) -> bool| {
        network.run_until(|network| {
            has_lapsed.set(has_lapsed.get() || !network.list_running().all(Consensus::is_current));
            condition(network)
        });
        let (elapsed, new_link_count) =
            (network.now - started_at, network.links.len() - link_count);
        println!("{phase} after {elapsed:.2?} and {new_link_count} new connections");
    };
    run_phase("a leader", &|network| network.find_leader().is_some());
    run_phase("every barrier", &|network| {
        network.list_running().all(|node| node.get_barrier_progress().applied_ticket == 1)
    });
    run_phase("the minority marked down", &is_liveness_correct);
    let survivor = network.nodes.iter().rposition(|node| node.is_running).unwrap();
    let cost = network.commit_command(survivor, "after the loss");
    network.report_cost("one entry", &cost);
    let cost = network.run_for(Duration::from_secs(10));
    network.report_cost("idle", &cost);
    assert!(is_liveness_correct(network));
    assert_eq!(network.nodes[survivor].consensus.get_term(), expected_term);
    assert!(network.links.len() - link_count < 10 * network.nodes.len());
    assert!(cost.packet_counts[network.find_leader().unwrap()] < 5 * network.nodes.len() as u64);
    assert!(!has_lapsed.get(), "a lease lapsed");
}

#[test]
fn bare_majority_replaces_its_leader_in_one_term() {
    for lost_standby_count in [0, 4] {
        let mut network = start_loaded_cluster();
        let hubs = list_hubs(&network);
        let required = [&[0], &hubs[..lost_standby_count]].concat();
        stop_minority(&mut network, &required, &hubs[lost_standby_count..]);
        check_recovery(&mut network, 3);
    }
}

#[test]
fn candidate_asks_again_a_voter_that_still_trusted_the_leader() {
    let mut network = start_loaded_cluster();
    let hubs = list_hubs(&network);
    stop_minority(&mut network, &hubs[1..], &[hubs[0], 1]);
    network.run_for(Duration::from_secs(1));
    network.nodes[1].consensus.set_time(network.now);
    network.nodes[1].consensus.record_leader_contact(0);
    check_recovery(&mut network, 3);
}

#[test]
fn rival_candidates_without_connections_do_not_split_the_vote() {
    let mut network = start_loaded_cluster();
    let hubs = list_hubs(&network);
    stop_minority(&mut network, &hubs, &[]);
    let cost = network.run_until(|network| network.find_leader().is_some());
    network.report_cost("election without hubs", &cost);
    assert!(network.list_running().all(|node| node.get_term() == 3));
}

#[test]
fn bare_majority_keeps_its_leader() {
    let mut network = start_loaded_cluster();
    stop_minority(&mut network, &[], &[0]);
    check_recovery(&mut network, 2);
}

#[test]
fn bare_majority_elects_a_leader_although_few_have_the_last_entry() {
    let mut network = start_loaded_cluster();
    let position = network.nodes[0].consensus.get_last_position();
    // Only the group of nodes 32 to 63 receives the entry.
    for (index, node) in network.nodes.iter_mut().enumerate().skip(1) {
        node.drops_packets = !(32..64).contains(&index);
    }
    network.propose_command(0, Command::CreateTenant { name: "in flight".into() });
    network.run_for(Duration::from_millis(100));
    assert!(network.nodes[32].consensus.get_last_position() > position);
    network.nodes.iter_mut().for_each(|node| node.drops_packets = false);
    stop_minority(&mut network, &[0], &[32]);
    check_recovery(&mut network, 3);
}

#[test]
fn nodes_with_saturated_links_stay_up_and_keep_their_leases() {
    let mut network = start_loaded_cluster();
    // Some of them are relays.
    for node in network.nodes.iter_mut().step_by(24).skip(1) {
        node.link_delay = Duration::from_millis(700);
    }
    let until = network.now + Duration::from_secs(30);
    network.run_until(|network| {
        assert!(network.list_running().all(Consensus::is_current), "a lease lapsed");
        network.now >= until
    });
    assert_eq!(network.nodes[0].consensus.get_state().membership.version, 1);
}

#[test]
fn continuous_read_barriers_cost_few_packets_and_spare_slow_nodes() {
    let mut network = start_loaded_cluster();
    let slow_node = 45;
    network.nodes[slow_node].link_delay = Duration::from_millis(100);
    let ticket_count = 200;
    let mut packet_counts = vec![0; network.nodes.len()];
    for ticket in 1..=ticket_count {
        let readers = network.nodes.iter_mut().skip(100).step_by(20);
        readers.for_each(|node| node.consensus.request_barrier(ticket));
        let cost = network.run_for(Duration::from_millis(20));
        if ticket > ticket_count / 4 {
            packet_counts.iter_mut().zip(cost.packet_counts).for_each(|(sum, count)| *sum += count);
        }
    }
    let interval = network.nodes[0].consensus.timeouts.heartbeat_interval;
    let started_at = network.now;
    network.run_until(|network| {
        network.nodes[100].consensus.get_barrier_progress().applied_ticket == ticket_count
    });
    assert!(network.now - started_at <= 2 * interval);
    // The counts cover at most 6 s, and a round costs a follower two packets.
    let period_count = Duration::from_secs(6).div_duration_f64(interval) as u64;
    assert!(packet_counts[slow_node] <= 2 * period_count, "{}", packet_counts[slow_node]);
    packet_counts.sort_unstable();
    let median_count = packet_counts[packet_counts.len() / 2];
    assert!(median_count <= 2 * 3 * period_count, "{median_count}");
}

#[test]
fn founders_that_start_late_are_not_marked_down() {
    let mut network = Network::new(get_voter_count() as u32);
    network.is_loaded = true;
    // The founder sends the first state to one node after another.
    for (index, node) in (0..).zip(&mut network.nodes) {
        node.busy_until += Duration::from_millis(20) * index;
    }
    network.run_until(|network| network.list_running().all(Consensus::is_current));
    assert_eq!(network.nodes[0].consensus.get_state().membership.version, 1);
}

#[test]
fn large_cluster_commits_and_survives_the_loss_of_a_minority() {
    let voter_count = get_voter_count();
    let mut network = Network::new(voter_count as u32);
    let cost = network.run_until(|network| network.list_running().all(Consensus::is_current));
    network.report_cost("formation", &cost);
    let cost = network.run_for(Duration::from_secs(10));
    network.report_cost("idle", &cost);
    let cost = network.commit_command(voter_count - 2, "first");
    network.report_cost("one entry", &cost);
    assert_eq!(network.nodes[0].consensus.get_term(), 2);

    let successor = list_hubs(&network)[0];
    network.nodes[0].is_running = false;
    let cost = network.commit_command(voter_count - 2, "second");
    network.report_cost("silent loss of the leader, and one entry", &cost);
    assert_eq!(network.nodes[successor].consensus.get_term(), 3, "the vote was not split");

    let hubs = list_hubs(&network);
    stop_minority(&mut network, &hubs, &[]);
    let survivor = network.nodes.iter().rposition(|node| node.is_running).unwrap();
    let cost = network.commit_command(survivor, "third");
    network.report_cost("silent loss of a minority with every hub, and one entry", &cost);
    let cost = network.run_until(|network| {
        let members = &network.nodes[survivor].consensus.get_state().membership.members;
        members.values().zip(&network.nodes).all(|(member, node)| member.is_up == node.is_running)
    });
    network.report_cost("until the minority is marked down", &cost);
}
