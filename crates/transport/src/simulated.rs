//! A network for tests, deterministic from a seed on a single-threaded runtime with a paused clock.
//!
//! Nodes are addressed by index; addresses are ignored. `Tasks::shut_down` is a process crash:
//! peers see resets and refusals. To lose a whole machine, which is silent, isolate it first.
//! As on TCP, the caller eventually learns of a lost request or reply, and of a restart.
//! `Tasks::pause` is SIGSTOP: packets wait until the node resumes.

use crate::cluster_id::ClusterId;
use crate::core::Core;
use crate::packet::{CallId, Channel, Header, Message, Network, Packet};
use crate::{CallError, Lane, Tasks, Transport};
use hashfold_model::{Map, NodeIndex, Set};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;

const LOSS_NOTIFICATION_DELAY: Duration = Duration::from_secs(20);
/// About when TCP's first retransmission has failed.
const STALL_DELAY: Duration = Duration::from_millis(350);

/// What happens to each packet. The default is a reliable, ordered network with a delay of 1 ms.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Conditions {
    /// The one-way delay is uniform between the bounds, so unequal bounds reorder packets.
    pub min_delay: Duration,
    pub max_delay: Duration,
    pub loss_probability: f64,
    pub duplication_probability: f64,
}

impl Default for Conditions {
    fn default() -> Self {
        let delay = Duration::from_millis(1);
        Self {
            min_delay: delay,
            max_delay: delay,
            loss_probability: 0.0,
            duplication_probability: 0.0,
        }
    }
}

#[derive(Clone)]
pub struct SimulatedNetwork {
    state: Arc<Mutex<State>>,
}

struct State {
    random: Xoshiro256PlusPlus,
    conditions: Conditions,
    created_at: Instant,
    processes: Map<NodeIndex, Process>,
    blocked_links: Set<(NodeIndex, NodeIndex)>,
    isolated_nodes: Set<NodeIndex>,
    /// Each node with a method whose requests do not reach it.
    blocked_methods: Set<(NodeIndex, u16)>,
    /// The links that their senders have found blocked.
    stalled_links: Set<(NodeIndex, NodeIndex)>,
    /// For each crashed node, the clients that its reset did not reach.
    uninformed_clients: Map<NodeIndex, Vec<Address>>,
    limited_links: Map<NodeIndex, LimitedLink>,
    /// The rate of one bulk connection, and when each becomes idle.
    limited_connections: Option<(u32, Map<[NodeIndex; 2], Instant>)>,
    next_process_id: u64,
    event_count: u64,
    trace_digest: u64,
}

struct LimitedLink {
    bytes_per_second: u32,
    /// When the queued bulk packets will have been sent, and when received.
    idle_times: [Instant; 2],
}

struct Process {
    id: u64,
    cluster_id: ClusterId,
    /// Keyed by arrival time and sequence number.
    inbox: BTreeMap<(Instant, u64), (Address, Event)>,
    wakeup: Arc<Notify>,
    /// The processes that would hold a connection to this one.
    clients: BTreeSet<Address>,
}

/// One run of a node, between a start and a crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Address {
    node: NodeIndex,
    process_id: u64,
}

#[derive(Clone)]
enum Event {
    Packet(Lane, Packet),
    Reset,
    LostCall(CallId),
    /// The receiver of this event has sent the packet into a blocked link.
    Stall(Packet),
}

impl SimulatedNetwork {
    pub fn new(seed: u64) -> Self {
        let state = State {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            conditions: Conditions::default(),
            created_at: Instant::now(),
            processes: Map::default(),
            blocked_links: Set::default(),
            isolated_nodes: Set::default(),
            blocked_methods: Set::default(),
            stalled_links: Set::default(),
            uninformed_clients: Map::default(),
            limited_links: Map::default(),
            limited_connections: None,
            next_process_id: 0,
            event_count: 0,
            trace_digest: 0,
        };
        Self { state: Arc::new(Mutex::new(state)) }
    }

    /// Connects a new process of node `index`, and disconnects the previous one.
    pub fn attach(&self, index: NodeIndex, tasks: &Tasks) -> Transport {
        let wakeup = Arc::new(Notify::new());
        let mut state = self.state.lock();
        state.remove_process(index);
        state.next_process_id += 1;
        let id = state.next_process_id;
        for client in state.uninformed_clients.remove(&index).unwrap_or_default() {
            let from = Address { node: index, process_id: id };
            state.schedule_event(from, client, Event::Reset, Duration::ZERO);
        }
        let (cluster_id, inbox, clients) = Default::default();
        state
            .processes
            .insert(index, Process { id, cluster_id, inbox, wakeup: wakeup.clone(), clients });
        drop(state);

        let port = Port { network: self.clone(), local: Address { node: index, process_id: id } };
        let network = Arc::new(port.clone());
        let core = Core::start(index, network, tasks.clone(), tasks.clone(), id << 32);
        let receiver = Receiver { port, core: core.clone(), wakeup };
        tasks.spawn(async move { receiver.deliver_events().await });
        Transport { core }
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        self.state.lock().conditions = conditions;
    }

    /// Drops what `from` sends to `to`, until `heal`. The other direction is unaffected.
    pub fn block_link(&self, from: NodeIndex, to: NodeIndex) {
        self.state.lock().blocked_links.insert((from, to));
    }

    /// Drops the direct requests with `method` to node `to`, until `heal`.
    pub fn block_method(&self, to: NodeIndex, method: u16) {
        self.state.lock().blocked_methods.insert((to, method));
    }

    /// Blocks both directions between each node in `left` and each node in `right`.
    pub fn partition(&self, left: &[NodeIndex], right: &[NodeIndex]) {
        for &from in left {
            for &to in right {
                self.block_link(from, to);
                self.block_link(to, from);
            }
        }
    }

    /// Drops everything to and from `node`, until `reconnect_node` or `heal`.
    pub fn isolate_node(&self, node: NodeIndex) {
        self.state.lock().isolated_nodes.insert(node);
    }

    pub fn reconnect_node(&self, node: NodeIndex) {
        self.state.lock().isolated_nodes.remove(&node);
    }

    /// Limits each direction of the link of `node`, until `heal`. Only bulk packets wait for others.
    pub fn limit_link(&self, node: NodeIndex, bytes_per_second: u32) {
        let link = LimitedLink { bytes_per_second, idle_times: [Instant::now(); 2] };
        self.state.lock().limited_links.insert(node, link);
    }

    /// Limits the bulk packets from each node to each other one, until `heal`. Each packet then arrives
    /// once all its limits have passed it, so that a slow sender does not occupy its receiver's link.
    pub fn limit_connections(&self, bytes_per_second: u32) {
        self.state.lock().limited_connections = Some((bytes_per_second, Map::default()));
    }

    /// Ends every partition, isolation and limit. The conditions stay.
    pub fn heal(&self) {
        let mut state = self.state.lock();
        state.blocked_links.clear();
        state.isolated_nodes.clear();
        state.blocked_methods.clear();
        state.stalled_links.clear();
        state.limited_links.clear();
        state.limited_connections = None;
    }

    /// The running nodes that `node` has connected to, or that have connected to it.
    pub fn list_peers(&self, node: NodeIndex) -> BTreeSet<NodeIndex> {
        let state = self.state.lock();
        let Some(process) = state.processes.get(&node) else { return BTreeSet::new() };
        let address = Address { node, process_id: process.id };
        let servers = state.processes.iter().filter(|(_, peer)| peer.clients.contains(&address));
        let clients = process.clients.iter().map(|client| client.node);
        let clients = clients.filter(|client| state.processes.contains_key(client));
        servers.map(|(server, _)| *server).chain(clients).collect()
    }

    pub fn get_packet_count(&self) -> u64 {
        self.state.lock().event_count
    }

    /// A digest of the time, ends and body of every packet. Equal runs have equal digests.
    pub fn get_trace_digest(&self) -> u64 {
        self.state.lock().trace_digest
    }
}

impl State {
    fn is_blocked(&self, from: NodeIndex, to: NodeIndex) -> bool {
        self.blocked_links.contains(&(from, to))
            || self.isolated_nodes.contains(&from)
            || self.isolated_nodes.contains(&to)
    }

    fn is_method_blocked(&self, to: NodeIndex, event: &Event) -> bool {
        let Event::Packet(_, Packet { header, .. }) = event else { return false };
        let Header::Direct(Message::Request { method, .. }) = header else { return false };
        self.blocked_methods.contains(&(to, *method))
    }

    fn is_stalled(&self, from: NodeIndex, to: NodeIndex) -> bool {
        self.stalled_links.contains(&(from, to)) && self.is_blocked(from, to)
    }

    fn find_process(&mut self, address: Address) -> Option<&mut Process> {
        self.processes.get_mut(&address.node).filter(|process| process.id == address.process_id)
    }

    fn remove_process(&mut self, node: NodeIndex) {
        let Some(process) = self.processes.remove(&node) else { return };
        for client in process.clients {
            if !self.transmit(Address { node, process_id: process.id }, client, Event::Reset) {
                self.uninformed_clients.entry(node).or_default().push(client);
            }
        }
    }

    /// Returns false if `event` is lost.
    fn transmit(&mut self, from: Address, to: Address, event: Event) -> bool {
        let conditions = self.conditions;
        if self.is_blocked(from.node, to.node)
            || self.is_method_blocked(to.node, &event)
            || self.random.random_bool(conditions.loss_probability)
        {
            self.notify_caller_of_loss(from, to, &event);
            return false;
        }
        let is_duplicated = self.random.random_bool(conditions.duplication_probability);
        for event in std::iter::repeat_n(event, 1 + usize::from(is_duplicated)) {
            let delay = self.random.random_range(conditions.min_delay..=conditions.max_delay);
            let delay = delay + self.occupy_links([from.node, to.node], &event);
            self.schedule_event(from, to, event, delay);
        }
        true
    }

    /// Returns the time that `event` takes on the limited links of its sender and its receiver.
    fn occupy_links(&mut self, nodes: [NodeIndex; 2], event: &Event) -> Duration {
        let (mut time, now) = (Instant::now(), Instant::now());
        if let (Event::Packet(Lane::Bulk, packet), Some((connection_rate, idle_times))) =
            (event, &mut self.limited_connections)
        {
            let mut occupy = |idle_time: &mut Instant, bytes_per_second: u32| {
                let duration = Duration::from_secs(packet.body.len() as u64) / bytes_per_second;
                *idle_time = now.max(*idle_time) + duration;
                time = time.max(*idle_time);
            };
            // Small packets overtake large ones.
            if packet.body.len() > 1024 {
                occupy(idle_times.entry(nodes).or_insert(now), *connection_rate);
                for (direction, node) in nodes.iter().enumerate() {
                    if let Some(link) = self.limited_links.get_mut(node) {
                        occupy(&mut link.idle_times[direction], link.bytes_per_second);
                    }
                }
            }
            return time - now;
        }
        for (direction, node) in nodes.iter().enumerate() {
            if let (Event::Packet(lane, packet), Some(link)) =
                (event, self.limited_links.get_mut(node))
            {
                let duration =
                    Duration::from_secs(packet.body.len() as u64) / link.bytes_per_second;
                time += duration;
                if *lane == Lane::Bulk {
                    time = time.max(link.idle_times[direction] + duration);
                    link.idle_times[direction] = time;
                }
            }
        }
        time.saturating_duration_since(now)
    }

    fn notify_caller_of_loss(&mut self, from: Address, to: Address, event: &Event) {
        let Event::Packet(_, Packet { header: Header::Direct(message), .. }) = event else {
            return;
        };
        let (caller, callee, call_id) = match *message {
            Message::Request { call_id: Some(call_id), .. } => (from, to, call_id),
            Message::Reply { call_id, .. } => (to, from, call_id),
            Message::Request { .. } => return,
        };
        self.schedule_event(callee, caller, Event::LostCall(call_id), LOSS_NOTIFICATION_DELAY);
    }

    fn schedule_event(&mut self, from: Address, to: Address, event: Event, delay: Duration) {
        self.event_count += 1;
        let key = (Instant::now() + delay, self.event_count);
        let body = if let Event::Packet(_, packet) = &event { &packet.body[..] } else { &[] };
        let trace = (self.trace_digest, key.0 - self.created_at, from.node, to.node, body);
        self.trace_digest = self.processes.hasher().hash_one(trace);
        let Some(process) = self.find_process(to) else { return };
        if process.inbox.first_key_value().is_none_or(|(first, _)| key < *first) {
            process.wakeup.notify_one();
        }
        process.inbox.insert(key, (from, event));
    }
}

/// A process's side of the network.
#[derive(Clone)]
struct Port {
    network: SimulatedNetwork,
    local: Address,
}

impl Network for Port {
    fn get_channel(&self, to: NodeIndex, lane: Lane) -> Result<Arc<dyn Channel>, CallError> {
        let mut state = self.network.state.lock();
        let process_id = state.processes.get_mut(&to).map_or(0, |process| {
            process.clients.insert(self.local);
            process.id
        });
        Ok(Arc::new(Link { port: self.clone(), remote: Address { node: to, process_id }, lane }))
    }

    fn find_cluster_id(&self) -> Option<ClusterId> {
        Some(self.network.state.lock().find_process(self.local)?.cluster_id.clone())
    }

    fn set_address(&self, _node: NodeIndex, _address: String) {}

    fn close_channels(&self, _node: NodeIndex) {}
}

struct Link {
    port: Port,
    remote: Address,
    lane: Lane,
}

impl Channel for Link {
    fn send_packet(&self, packet: Packet) -> Result<(), CallError> {
        let (local, remote) = (self.port.local, self.remote);
        let mut state = self.port.network.state.lock();
        let Some(cluster_id) = state.find_process(local).map(|process| process.cluster_id.get())
        else {
            let reason = "the local node has shut down".into();
            return Err(CallError::Unreachable { node: remote.node, reason });
        };
        if self.lane != Lane::Urgent
            && packet.can_detour()
            && state.is_blocked(local.node, remote.node)
            && !state.is_stalled(local.node, remote.node)
        {
            state.schedule_event(remote, local, Event::Stall(packet.clone()), STALL_DELAY);
        }
        let event = Event::Packet(self.lane, packet);
        let admission =
            state.find_process(remote).map(|peer| peer.cluster_id.check_peer(cluster_id));
        if let Some(Err(mismatch)) = admission {
            return Err(CallError::Unreachable { node: remote.node, reason: mismatch.to_string() });
        } else if admission.is_some() {
            state.transmit(local, remote, event);
        } else if remote.process_id != 0
            || state.is_blocked(local.node, remote.node)
            || !state.transmit(remote, local, Event::Reset)
        {
            // A connection attempt that gets no answer times out.
            state.notify_caller_of_loss(local, remote, &event);
        }
        Ok(())
    }

    fn find_stalled_peer(&self) -> Option<NodeIndex> {
        let is_stalled =
            self.port.network.state.lock().is_stalled(self.port.local.node, self.remote.node);
        (self.lane != Lane::Urgent && is_stalled).then_some(self.remote.node)
    }
}

/// Delivers one process's inbox. Dropping it, as a shutdown does, disconnects the process.
struct Receiver {
    port: Port,
    core: Arc<Core>,
    wakeup: Arc<Notify>,
}

impl Receiver {
    async fn deliver_events(&self) {
        loop {
            match self.take_due_event() {
                Ok((remote, Event::Packet(lane, packet))) => {
                    let link = Link { port: self.port.clone(), remote, lane };
                    self.core.handle_packet(remote.node, lane, packet, &(Arc::new(link) as _));
                }
                Ok((remote, Event::Reset)) => {
                    self.core.handle_disconnection(remote.node, "connection refused or reset");
                }
                Ok((_, Event::LostCall(call_id))) => self.core.handle_lost_call(call_id),
                Ok((remote, Event::Stall(packet))) => {
                    let link = (self.port.local.node, remote.node);
                    self.port.network.state.lock().stalled_links.insert(link);
                    self.core.repeat_stalled_packet(remote.node, packet);
                }
                Err(Some(arrival)) => {
                    let _ = tokio::time::timeout_at(arrival, self.wakeup.notified()).await;
                }
                Err(None) => self.wakeup.notified().await,
            }
        }
    }

    /// The error is the arrival time of the next event, if there is one.
    fn take_due_event(&self) -> Result<(Address, Event), Option<Instant>> {
        let mut state = self.port.network.state.lock();
        let process = state.find_process(self.port.local).ok_or(None)?;
        let entry = process.inbox.first_entry().ok_or(None)?;
        let arrival = entry.key().0;
        if arrival <= Instant::now() { Ok(entry.remove()) } else { Err(Some(arrival)) }
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        let mut state = self.port.network.state.lock();
        if state.find_process(self.port.local).is_some() {
            state.remove_process(self.port.local.node);
        }
    }
}
