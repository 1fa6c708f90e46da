//! A discrete-event simulation that is light enough for thousands of voters.
//!
//! Messages take 1 ms, and disks no time. With `is_loaded`, packets and connections also cost what
//! they do on saturated one-core machines behind tunnels.

use crate::consensus::{Consensus, ConsensusOptions, Packet, SavedState, StateTask};
use crate::entry::Applicant;
use crate::record::MemoryRecords;
use crate::state::State;
use crate::{Bootstrap, Command, NodeDescriptor, Tuning};
use hashfold_model::{Map, NodeIndex, wire};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

const NETWORK_DELAY: Duration = Duration::from_millis(1);
/// Each end of a link spends these times, which assume a third of a core.
const PACKET_TIME: Duration = Duration::from_micros(400);
const CONNECTION_TIME: Duration = Duration::from_millis(5);
/// The longest extra delay of a link's first packet, and of any other.
const MAX_CONNECTION_DELAY: Duration = Duration::from_secs(2);
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(30);

pub struct Node {
    pub consensus: Consensus,
    pub is_running: bool,
    pub drops_packets: bool,
    /// Added to each packet to or from this node.
    pub link_delay: Duration,
    /// The node handles no event before this time.
    pub busy_until: Instant,
    timer: Option<Instant>,
    /// Packets sent or received.
    packet_count: u64,
    /// Real time spent in the protocol logic.
    busy_time: Duration,
}

pub struct Network {
    pub now: Instant,
    pub nodes: Vec<Node>,
    pub is_loaded: bool,
    pub random: Xoshiro256PlusPlus,
    /// The arrival time of the latest packet, by sender and receiver.
    pub links: Map<(NodeIndex, NodeIndex), Instant>,
    /// The packets that wake each node at each time. A timer has none.
    events: BTreeMap<(Instant, NodeIndex), Vec<(NodeIndex, Packet)>>,
    /// Each entry is applied once, and its state is shared to save memory.
    states: BTreeMap<u64, State>,
}

/// The cost of one phase.
pub struct Cost {
    pub elapsed: Duration,
    pub packet_counts: Vec<u64>,
    busy_times: Vec<Duration>,
}

fn create_node(now: Instant, state: &State, local_index: NodeIndex) -> Node {
    let tuning = Tuning::default();
    let (seed_peers, seed) = (Vec::new(), local_index.into());
    let options = ConsensusOptions { local_index, seed_peers, seed, tuning };
    let saved = SavedState::new((local_index, 0), state.clone(), true);
    let mut consensus = Consensus::new(now, options, saved).unwrap();
    consensus.set_table_complete(true);
    Node {
        consensus,
        is_running: true,
        drops_packets: false,
        link_delay: Duration::ZERO,
        busy_until: now,
        timer: None,
        packet_count: 0,
        busy_time: Duration::ZERO,
    }
}

impl Network {
    pub fn new(voter_count: u32) -> Self {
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
        let random = Xoshiro256PlusPlus::seed_from_u64(0);
        Self {
            now,
            nodes,
            is_loaded: false,
            random,
            links: Map::default(),
            events,
            states: BTreeMap::new(),
        }
    }

    fn handle_next_event(&mut self) {
        let ((now, index), packets) = self.events.pop_first().expect("a timer is always set");
        self.now = now;
        let node = &mut self.nodes[index as usize];
        if !node.is_running {
            return;
        }
        if now < node.busy_until {
            return self.events.entry((node.busy_until, index)).or_default().extend(packets);
        }
        node.busy_until = now + PACKET_TIME * packets.len() as u32 * u32::from(self.is_loaded);
        let (consensus, started_at) = (&mut node.consensus, std::time::Instant::now());
        node.packet_count += packets.len() as u64;
        consensus.set_time(now);
        packets.into_iter().for_each(|(from, packet)| consensus.handle_packet(from, packet));
        loop {
            consensus.advance();
            let task = consensus.take_state_task();
            if consensus.take_write().is_some() {
                consensus.handle_synced();
            } else if let Some(StateTask::Apply(entries)) = task {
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
        node.timer.take_if(|timer| *timer <= now);
        if let Some(deadline) = consensus.get_deadline()
            && node.timer.is_none_or(|timer| deadline < timer)
        {
            node.timer = Some(deadline);
            self.events.entry((deadline.max(now), index)).or_default();
        }
        for (targets, packet) in packets {
            targets.into_iter().for_each(|to| self.send_packet(index, to, packet.clone()));
        }
    }

    fn send_packet(&mut self, from: NodeIndex, to: NodeIndex, packet: Packet) {
        let [sender, receiver] = self.nodes.get_disjoint_mut([from as usize, to as usize]).unwrap();
        sender.packet_count += 1;
        let mut delay = NETWORK_DELAY + sender.link_delay + receiver.link_delay;
        if self.is_loaded {
            sender.busy_until += PACKET_TIME;
            delay += MAX_SCHEDULING_DELAY.mul_f64(self.random.random());
            if !self.links.contains_key(&(from, to)) {
                sender.busy_until += CONNECTION_TIME;
                receiver.busy_until = receiver.busy_until.max(self.now) + CONNECTION_TIME;
                if !self.links.contains_key(&(to, from)) && !self.are_grid_neighbors(from, to) {
                    delay += MAX_CONNECTION_DELAY.mul_f64(self.random.random());
                }
            }
        }
        if self.nodes[to as usize].drops_packets {
            return;
        }
        let arrival = self.links.entry((from, to)).or_insert(self.now);
        *arrival = (*arrival).max(self.nodes[from as usize].busy_until + delay);
        self.events.entry((*arrival, to)).or_default().push((from, packet));
    }

    /// The transport keeps the tunnel between such nodes open, for another lane.
    fn are_grid_neighbors(&self, left: NodeIndex, right: NodeIndex) -> bool {
        let width = self.nodes.len().isqrt() as u32 + 1;
        left / width == right / width || left % width == right % width
    }

    /// Does what the transport does in the background.
    pub fn connect_hubs(&mut self) {
        for (index, node) in (0..).zip(&self.nodes) {
            for hub in node.consensus.list_hubs() {
                self.links.entry((index, hub)).or_insert(self.now);
                self.links.entry((hub, index)).or_insert(self.now);
            }
        }
    }

    /// Also drops the node's packets in flight.
    pub fn destroy_node(&mut self, node: usize) {
        self.nodes[node].is_running = false;
        for packets in self.events.values_mut() {
            packets.retain(|(from, _)| *from as usize != node);
        }
    }

    pub fn run_for(&mut self, duration: Duration) -> Cost {
        let until = self.now + duration;
        self.run_until(|network| network.now >= until)
    }

    /// Runs until `condition` holds, which is checked every 1 ms, or 20 ms under load.
    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) -> Cost {
        let started_at = self.now;
        while !condition(self) {
            assert!(self.now < started_at + Duration::from_secs(60), "the phase does not end");
            let until = self.now + NETWORK_DELAY * if self.is_loaded { 20 } else { 1 };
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

    pub fn list_running(&self) -> impl Iterator<Item = &Consensus> {
        self.nodes.iter().filter(|node| node.is_running).map(|node| &node.consensus)
    }

    pub fn find_leader(&self) -> Option<usize> {
        let leader = self.list_running().find(|consensus| consensus.leadership.is_some());
        leader.map(|consensus| consensus.disk.0 as usize)
    }

    /// Returns the proposal's ID.
    pub fn propose_command(&mut self, node: usize, command: Command) -> u64 {
        let command = wire::encode(&command);
        self.events.entry((self.now, node as NodeIndex)).or_default();
        self.nodes[node].consensus.set_time(self.now);
        self.nodes[node].consensus.propose_command(command.into())
    }

    /// Proposes a 256-byte command on `node`, and runs until every running node has applied it.
    pub fn commit_command(&mut self, node: usize, name: &str) -> Cost {
        let name = format!("{name:256}");
        let id = self.propose_command(node, Command::CreateTenant { name: name.clone() });
        let is_applied = |consensus: &Consensus| consensus.get_state().find_tenant(&name).is_some();
        let cost = self.run_until(|network| network.list_running().all(is_applied));
        self.nodes[node].consensus.complete_proposal(id);
        cost
    }

    pub fn report_cost(&self, phase: &str, cost: &Cost) {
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
