//! Elections during a change of the voters.

use super::network::Network;
use crate::Command;
use crate::consensus::Consensus;
use crate::consensus::message::{Body, Packet, RaftKind};
use crate::consensus::raft_adapter::{create_message, create_vote_request, import_message};
use raft::eraftpb::MessageType;

/// Node 0 leads, and is about to remove itself.
fn start_removal(voter_count: u32) -> Network {
    let mut network = Network::new(voter_count);
    network.run_until(|network| network.list_running().all(Consensus::is_current));
    network.propose_command(0, Command::Remove { node: 0 });
    network.commit_command(0, "before the removal");
    network.propose_command(0, Command::MarkDrained { node: 0 });
    network
}

fn is_joint(network: &Network, node: usize) -> bool {
    network.nodes[node].consensus.state.membership.transition.is_some()
}

/// Nodes 1 and 2.
fn get_pair(network: &mut Network) -> [&mut Consensus; 2] {
    network.nodes.get_disjoint_mut([1, 2]).unwrap().map(|node| &mut node.consensus)
}

fn run_until_removed(network: &mut Network) {
    network.run_until(|network| network.nodes[0].consensus.get_termination().is_some());
    network.destroy_node(0);
}

#[test]
fn majority_of_the_new_voters_elects_a_leader_without_the_commit_of_a_removal() {
    let mut network = start_removal(4);
    run_until_removed(&mut network);
    network.destroy_node(1);
    assert!(is_joint(&network, 2) && is_joint(&network, 3));
    network.commit_command(2, "after the removal");
}

#[test]
fn candidate_that_copies_a_transition_commits_its_beginning() {
    let mut network = start_removal(4);
    network.nodes[1].drops_packets = true;
    run_until_removed(&mut network);
    let [candidate, voter] = get_pair(&mut network);
    candidate.step_raft(create_message(MessageType::MsgHup, candidate.disk, 0));
    voter.send_entries(1, candidate.get_last_position());
    voter.take_packets().into_iter().for_each(|(_, packet)| candidate.handle_packet(2, packet));
    let changes: Vec<_> = candidate.list_unapplied_changes().collect();
    assert_eq!(changes.len(), 2);
    assert_eq!(candidate.get_commit_position().index, changes[0]);
}

#[test]
fn candidate_that_counts_only_the_old_voters_gets_no_vote_and_withdraws() {
    let mut network = start_removal(4);
    network.run_until(|network| is_joint(network, 0));
    network.nodes[1].is_running = false;
    network.nodes[0].is_running = false;
    network.run_until(|network| is_joint(network, 2));
    assert!(!is_joint(&network, 1) && is_joint(&network, 2));
    let [candidate, voter] = get_pair(&mut network);
    assert_eq!(candidate.get_last_position(), voter.get_last_position());

    voter.handle_disconnection(0);
    candidate.step_raft(create_message(MessageType::MsgHup, candidate.disk, 0));
    let request = import_message(&create_vote_request(&candidate.raft, voter.disk), false).unwrap();
    assert_eq!(request.kind, RaftKind::PreVote);
    voter.handle_packet(1, Packet::Direct(candidate.create_envelope(Body::Raft(request))));
    assert!(voter.raft.msgs.is_empty());
    voter.take_packets().into_iter().for_each(|(_, packet)| candidate.handle_packet(2, packet));
    assert!(!candidate.is_candidate());
}
