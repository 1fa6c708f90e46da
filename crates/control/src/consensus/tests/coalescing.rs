//! Differential test: two Raft groups get the same schedule, and only one coalesces.

use crate::consensus::raft_adapter::*;
use crate::entry::{Entry, Position};
use crate::state::Configuration;
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

struct Group {
    nodes: Vec<Raft>,
    in_flight: Vec<Message>,
    coalesces: bool,
    coalesced_count: usize,
}

#[derive(Clone)]
enum Action {
    Campaign(usize),
    Propose(usize),
    Retransmit(usize),
    /// Indexes into `in_flight`, all for one node.
    Deliver(Vec<usize>),
    Lose(usize),
}

impl Group {
    fn new(node_count: u32, coalesces: bool) -> Self {
        let voters: Vec<_> = (0..node_count).map(|node| (node, 0)).collect();
        let configuration = Configuration { voters: voters.clone(), ..Configuration::default() };
        let log = LogTail::new(Position { term: 1, index: 1 });
        let nodes =
            voters.iter().map(|disk| create_raft(*disk, log.clone(), (1, 0), 1, &configuration));
        Self { nodes: nodes.collect(), in_flight: Vec::new(), coalesces, coalesced_count: 0 }
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Campaign(node) => {
                let message = create_message(MessageType::MsgHup, (node as u32, 0), 0);
                self.nodes[node].step(message).unwrap();
            }
            Action::Propose(node) | Action::Retransmit(node)
                if self.nodes[node].state != StateRole::Leader => {}
            Action::Propose(node) => {
                let entry =
                    Entry { position: <_>::default(), is_configuration: false, data: "x".into() };
                assert!(self.nodes[node].append_entry(&mut [export_entry(entry)]));
                self.nodes[node].bcast_append();
            }
            Action::Retransmit(node) => {
                let (term, node_count) = (self.nodes[node].term, self.nodes.len());
                for peer in (0..node_count).filter(|peer| *peer != node) {
                    let reply =
                        create_message(MessageType::MsgHeartbeatResponse, (peer as u32, 0), term);
                    self.nodes[node].step(reply).unwrap();
                }
            }
            Action::Deliver(indexes) => self.deliver_messages(&indexes),
            Action::Lose(index) => drop(self.in_flight.remove(index)),
        }
        for raft in &mut self.nodes {
            store_new_entries(raft);
            let last = raft.store().get_last_position();
            raft.on_persist_entries(last.index, last.term);
            raft.commit_apply(raft.raft_log.committed);
            self.in_flight.append(&mut raft.msgs);
        }
    }

    fn deliver_messages(&mut self, indexes: &[usize]) {
        let raft = &mut self.nodes[self.in_flight[indexes[0]].to as u32 as usize];
        let mut may_commit = false;
        for (removed_count, index) in indexes.iter().enumerate() {
            let message = self.in_flight.remove(index - removed_count);
            if self.coalesces {
                let is_coalesced = step_coalescing(raft, message);
                self.coalesced_count += usize::from(is_coalesced);
                may_commit |= is_coalesced;
            } else {
                raft.step(message).unwrap();
            }
        }
        if may_commit {
            raft.maybe_commit();
        }
    }

    fn select_action(&self, random: &mut Xoshiro256PlusPlus) -> Action {
        let node = random.random_range(0..self.nodes.len());
        let choice = random.random_range(0..100);
        if choice < 2 {
            return Action::Campaign(node);
        } else if choice < 10 {
            return Action::Retransmit(node);
        } else if choice < 35 || self.in_flight.is_empty() {
            return Action::Propose(node);
        }
        let first = random.random_range(0..self.in_flight.len().min(4));
        if choice < 40 {
            return Action::Lose(first);
        }
        // Plain `step` commits in the middle of a batch, which later messages of it could show.
        let is_acknowledgement = |message: &Message| {
            let raft = &self.nodes[message.to as u32 as usize];
            message.msg_type == MessageType::MsgAppendResponse
                && !message.reject
                && message.term == raft.term
                && raft.prs().get(message.from).is_some_and(|progress| {
                    !progress.is_paused() && progress.next_idx > raft.raft_log.last_index()
                })
        };
        let head = &self.in_flight[first];
        let others = (first + 1..self.in_flight.len()).filter(|index| {
            let message = &self.in_flight[*index];
            message.to == head.to && is_acknowledgement(head) && is_acknowledgement(message)
        });
        Action::Deliver([first].into_iter().chain(others).collect())
    }
}

#[test]
fn coalescing_matches_plain_steps_under_loss_and_leader_changes() {
    let (mut coalesced_count, mut max_term) = (0, 0);
    for seed in 0..40 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let node_count = random.random_range(2..8);
        let (mut plain, mut coalescing) =
            (Group::new(node_count, false), Group::new(node_count, true));
        for step in 0..3000 {
            let action = plain.select_action(&mut random);
            plain.perform_action(action.clone());
            coalescing.perform_action(action);
            assert_eq!(plain.in_flight, coalescing.in_flight, "seed {seed}, step {step}");
            for (expected, actual) in plain.nodes.iter().zip(&coalescing.nodes) {
                assert_eq!(expected.hard_state(), actual.hard_state(), "seed {seed}, step {step}");
                assert!(expected.prs().iter().eq(actual.prs().iter()), "seed {seed}, step {step}");
            }
        }
        coalesced_count += coalescing.coalesced_count;
        max_term = max_term.max(plain.nodes[0].term);
    }
    assert!(coalesced_count > 1000 && max_term > 5, "{coalesced_count} coalesced, term {max_term}");
}
