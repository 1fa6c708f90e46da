//! A discrete-event simulation that is light enough for thousands of voters.
//!
//! Messages take 1 ms, and disks no time. `HASHFOLD_VOTER_COUNT` sets the size. Run it with
//! `--release -- --nocapture` for the figures.

use crate::consensus::{Consensus, ConsensusOptions, Packet, SavedState, StateTask};
use crate::entry::Applicant;
use crate::record::MemoryRecords;
use crate::state::State;
use crate::{Bootstrap, Command, NodeDescriptor, Tuning};
use hashfold_model::{NodeIndex, wire};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

const NETWORK_DELAY: Duration = Duration::from_millis(1);

struct Node {
    consensus: Consensus,
    is_running: bool,
    timer: Option<Instant>,
    /// Packets sent or received.
    packet_count: u64,
    /// Real time spent in the protocol logic.
    busy_time: Duration,
}

struct Network {
    now: Instant,
    nodes: Vec<Node>,
    /// The packets that wake each node at each time. A timer has none.
    events: BTreeMap<(Instant, NodeIndex), Vec<(NodeIndex, Packet)>>,
    /// Each entry is applied once, and its state is shared to save memory.
    states: BTreeMap<u64, State>,
}

/// The cost of one phase.
struct Cost {
    elapsed: Duration,
    packet_counts: Vec<u64>,
    busy_times: Vec<Duration>,
}

fn create_node(now: Instant, state: &State, local_index: NodeIndex) -> Node {
    let tuning = Tuning::default();
    let (address, seed_peers, seed) = (String::new(), Vec::new(), local_index.into());
    let options = ConsensusOptions { local_index, address, seed_peers, seed, tuning };
    let saved = SavedState::new(0, state.clone(), true);
    let mut consensus = Consensus::new(now, options, saved).unwrap();
    consensus.set_table_complete(true);
    Node { consensus, is_running: true, timer: None, packet_count: 0, busy_time: Duration::ZERO }
}

impl Network {
    fn new(voter_count: u32) -> Self {
        let (address, endpoint, failure_domain) = Default::default();
        let descriptor = NodeDescriptor { address, endpoint, slot_count: 1, failure_domain };
        let create_founder =
            |index| Applicant { index, disk_nonce: 0, descriptor: descriptor.clone() };
        let bootstrap =
            Bootstrap { tenant_name: "default".into(), admin_token_hash: <_>::default() };
        let state =
            State::create_initial(1, (0..voter_count).map(create_founder).collect(), &bootstrap);
        let now = Instant::now();
        let nodes = (0..voter_count).map(|index| create_node(now, &state, index)).collect();
        let events = (0..voter_count).map(|index| ((now, index), Vec::new())).collect();
        Self { now, nodes, events, states: BTreeMap::new() }
    }

    fn handle_next_event(&mut self) {
        let ((now, index), packets) = self.events.pop_first().expect("a timer is always set");
        self.now = now;
        let node = &mut self.nodes[index as usize];
        if !node.is_running {
            return;
        }
        let (consensus, started_at) = (&mut node.consensus, std::time::Instant::now());
        node.packet_count += packets.len() as u64;
        consensus.set_time(now);
        packets.into_iter().for_each(|(from, packet)| consensus.handle_packet(from, packet));
        loop {
            consensus.advance();
            if consensus.take_write().is_some() {
                consensus.handle_synced();
            } else if let Some(StateTask::Apply(entries)) = consensus.take_state_task() {
                let mut state = consensus.get_state().clone();
                for entry in entries {
                    let next = self.states.entry(entry.position.index).or_insert_with(|| {
                        state.apply_entry(&entry, &MemoryRecords::default()).unwrap();
                        state.clone()
                    });
                    state = next.clone();
                }
                consensus.handle_applied(state);
            } else {
                break;
            }
        }
        let packets = consensus.take_packets();
        node.busy_time += started_at.elapsed();
        for (targets, packet) in packets {
            node.packet_count += targets.len() as u64;
            for to in targets {
                self.events
                    .entry((now + NETWORK_DELAY, to))
                    .or_default()
                    .push((index, packet.clone()));
            }
        }
        node.timer.take_if(|timer| *timer <= now);
        if let Some(deadline) = consensus.get_deadline()
            && node.timer.is_none_or(|timer| deadline < timer)
        {
            node.timer = Some(deadline);
            self.events.entry((deadline.max(now), index)).or_default();
        }
    }

    /// Runs until `condition` holds, which is checked once for each distinct time.
    fn run_until(&mut self, condition: impl Fn(&Self) -> bool) -> Cost {
        let started_at = self.now;
        while !condition(self) {
            assert!(self.now < started_at + Duration::from_secs(60), "the phase does not end");
            let until = self.now + NETWORK_DELAY;
            self.handle_next_event();
            while self.events.first_key_value().is_some_and(|((time, _), _)| *time < until) {
                self.handle_next_event();
            }
        }
        let counts = self.nodes.iter_mut().map(|node| {
            (std::mem::take(&mut node.packet_count), std::mem::take(&mut node.busy_time))
        });
        let (packet_counts, busy_times) = counts.unzip();
        Cost { elapsed: self.now - started_at, packet_counts, busy_times }
    }

    fn list_running(&self) -> impl Iterator<Item = &Consensus> {
        self.nodes.iter().filter(|node| node.is_running).map(|node| &node.consensus)
    }

    fn find_leader(&self) -> Option<usize> {
        let leader = self.list_running().find(|consensus| consensus.leadership.is_some());
        leader.map(|consensus| consensus.disk.0 as usize)
    }

    /// Proposes a 256-byte command on `node`, and runs until every running node has applied it.
    fn commit_command(&mut self, node: usize, name: &str) -> Cost {
        let name = format!("{name:256}");
        let command = wire::encode(&Command::CreateTenant { name: name.clone() });
        self.nodes[node].consensus.set_time(self.now);
        let id = self.nodes[node].consensus.propose_command(command.into());
        self.events.entry((self.now, node as NodeIndex)).or_default();
        let is_applied = |consensus: &Consensus| consensus.get_state().find_tenant(&name).is_some();
        let cost = self.run_until(|network| network.list_running().all(is_applied));
        self.nodes[node].consensus.complete_proposal(id);
        cost
    }

    fn report_cost(&self, phase: &str, cost: &Cost) {
        let leader = self.find_leader().unwrap();
        let followers = cost.packet_counts.iter().enumerate().filter(|(node, _)| *node != leader);
        println!(
            "{phase}: {:.3?}, {} packets; leader {} packets and {:.2?}; busiest follower {} packets",
            cost.elapsed,
            cost.packet_counts.iter().sum::<u64>() / 2,
            cost.packet_counts[leader],
            cost.busy_times[leader],
            followers.map(|(_, count)| count).max().unwrap(),
        );
    }
}

#[test]
fn large_cluster_commits_and_survives_the_loss_of_a_minority() {
    let voter_count =
        std::env::var("HASHFOLD_VOTER_COUNT").map_or(301, |text| text.parse().unwrap());
    let mut network = Network::new(voter_count as u32);
    let cost = network.run_until(|network| network.list_running().all(Consensus::is_current));
    network.report_cost("formation", &cost);
    let until = network.now + Duration::from_secs(10);
    let cost = network.run_until(|network| network.now >= until);
    network.report_cost("idle", &cost);
    let cost = network.commit_command(voter_count - 2, "first");
    network.report_cost("one entry", &cost);
    assert_eq!(network.nodes[0].consensus.get_term(), 2);

    network.nodes[0].is_running = false;
    let cost = network.commit_command(voter_count - 2, "second");
    network.report_cost("silent loss of the leader, and one entry", &cost);
    assert_eq!(network.nodes[1].consensus.get_term(), 3, "the vote was not split");

    // The leader and its successors by rank go first, and the rest is spread over the groups.
    let stopped = (1..8).chain((8..voter_count).step_by(2)).take((voter_count - 1) / 2 - 1);
    stopped.for_each(|node| network.nodes[node].is_running = false);
    let survivor = network.nodes.iter().rposition(|node| node.is_running).unwrap();
    let cost = network.commit_command(survivor, "third");
    network.report_cost("silent loss of a minority, and one entry", &cost);
    let cost = network.run_until(|network| {
        let members = &network.nodes[survivor].consensus.get_state().membership.members;
        members.values().zip(&network.nodes).all(|(member, node)| member.is_up == node.is_running)
    });
    network.report_cost("until the minority is marked down", &cost);
}
