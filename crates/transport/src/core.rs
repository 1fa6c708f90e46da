//! Calls and their dispatch above a packet network.
//!
//! Every pending call ends with a reply, an error or its caller's timeout. No packet is sent while
//! `state` is locked.

mod blockages;
mod detours;
mod fallback;
mod keepalive;
mod monitor;
mod relaying;

use crate::cluster_id::ClusterId;
use crate::grid::Grid;
use crate::handlers::{EncodedReply, Handlers};
use crate::liveness::{Liveness, Reachability, Timeouts};
use crate::packet::{CallId, Channel, Header, Message, Network, Packet, ReplyStatus};
use crate::traffic::Traffic;
use crate::{CallError, Lane, Tasks};
use bytes::Bytes;
use detours::DetourBudget;
use futures::FutureExt;
use hashfold_model::{Map, NodeIndex, NodeList, ScaleOptions, Set};
use parking_lot::Mutex;
use relaying::{Burst, RelayedRequest};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::sync::{Notify, broadcast, oneshot};

/// A call that fails without I/O still takes this long, so that a retry loop cannot spin.
const LOCAL_FAILURE_DELAY: Duration = Duration::from_millis(1);
/// A larger request is decoded in its own task, so that its connection keeps reading.
const MAX_INLINE_DECODE_BYTES: usize = 256 << 10;

type CallResult = Result<EncodedReply, CallError>;

pub(crate) struct Core {
    pub local_index: NodeIndex,
    pub handlers: Handlers,
    pub traffic: Traffic,
    pub disconnections: broadcast::Sender<NodeIndex>,
    /// Shared with the network.
    pub cluster_id: ClusterId,
    pub network: Arc<dyn Network>,
    tasks: Tasks,
    urgent_tasks: Tasks,
    state: Mutex<State>,
    next_call_id: AtomicU64,
    monitor_wakeup: Notify,
    hub_wakeup: Notify,
}

#[derive(Default)]
struct State {
    calls: BTreeMap<CallId, PendingCall>,
    liveness: Liveness,
    grid: Grid,
    hubs: Vec<NodeIndex>,
    /// The relay for each peer that is up, but has been unreachable for long.
    fallback_relays: Map<NodeIndex, NodeIndex>,
    /// For each target of this relay, the origins to notify if it becomes unreachable.
    relayed_origins: Map<NodeIndex, BTreeSet<NodeIndex>>,
    /// The channel of each origin's latest call through this relay. A reply on it also carries the TCP
    /// acknowledgement, which would otherwise be a packet.
    return_channels: Map<NodeIndex, Arc<dyn Channel>>,
    /// Relayed requests being handled. A repetition only redirects the reply.
    relayed_requests: Map<(NodeIndex, CallId), Option<Caller>>,
    /// What this relay forwards at the end of a burst's window, by target.
    deferred_packets: BTreeMap<NodeIndex, Vec<Packet>>,
    bursts: Map<NodeIndex, Burst>,
    detour_budget: DetourBudget,
    is_monitor_running: bool,
}

struct PendingCall {
    to: NodeIndex,
    is_urgent: bool,
    completion: oneshot::Sender<CallResult>,
    relayed: Option<RelayedRequest>,
    fallback_relay: Option<NodeIndex>,
}

impl PendingCall {
    /// The node whose loss fails the call.
    fn get_required_peer(&self) -> NodeIndex {
        self.fallback_relay.unwrap_or(self.to)
    }
}

/// Drops the handlers when the task group shuts down.
struct HandlerGuard(Arc<Core>);

impl Drop for HandlerGuard {
    fn drop(&mut self) {
        self.0.handlers.clear();
    }
}

/// Removes a call that ended without a reply.
struct CallGuard<'a>(&'a Core, CallId);

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        let call = self.0.state.lock().calls.remove(&self.1);
        drop(call);
    }
}

fn create_silence_error(node: NodeIndex) -> CallError {
    CallError::Unreachable { node, reason: "it does not answer pings".into() }
}

impl Core {
    /// `first_call_id` must differ widely between restarts, so that no stale reply matches a call.
    pub fn start(
        local_index: NodeIndex,
        network: Arc<dyn Network>,
        tasks: Tasks,
        urgent_tasks: Tasks,
        first_call_id: CallId,
    ) -> Arc<Self> {
        let core = Arc::new(Self {
            local_index,
            cluster_id: network.find_cluster_id().unwrap_or_default(),
            network,
            tasks,
            urgent_tasks,
            handlers: Handlers::default(),
            state: Mutex::default(),
            next_call_id: AtomicU64::new(first_call_id),
            monitor_wakeup: Notify::new(),
            hub_wakeup: Notify::new(),
            disconnections: broadcast::channel(1024).0,
            traffic: Traffic::new(),
        });
        let guard = HandlerGuard(core.clone());
        core.urgent_tasks.spawn(async move { guard.0.run_monitor().await });
        let keepalive_core = core.clone();
        core.tasks.spawn(async move { keepalive_core.keep_grid_connected().await });
        let keepalive_core = core.clone();
        core.urgent_tasks.spawn(async move { keepalive_core.keep_hubs_connected().await });
        core
    }

    pub fn get_tasks(&self, lane: Lane) -> &Tasks {
        if lane == Lane::Urgent { &self.urgent_tasks } else { &self.tasks }
    }

    pub fn add_member(&self, node: NodeIndex, address: String) {
        self.network.set_address(node, address);
        self.state.lock().grid.add_member(node);
    }

    pub fn set_down_nodes(&self, nodes: Set<NodeIndex>) {
        let mut state = self.state.lock();
        let State { grid, liveness, .. } = &mut *state;
        grid.down_nodes.difference(&nodes).for_each(|node| liveness.restart_probes(*node));
        let new_nodes = BTreeSet::from_iter(nodes.difference(&grid.down_nodes).copied());
        grid.down_nodes = nodes;
        let timeouts = Timeouts::for_cluster(grid.get_node_count());
        for node in &new_nodes {
            state.liveness.record_down_verdict(*node, timeouts);
            self.wake_monitor(&mut state);
        }
        drop(state);
        // The log notices a paused node seconds before the silence timeout of a large cluster.
        for node in new_nodes.into_iter().filter(|node| *node != self.local_index) {
            self.abandon_down_node(node);
        }
    }

    pub fn set_slow_nodes(&self, nodes: Set<NodeIndex>) {
        self.state.lock().grid.slow_nodes = nodes;
    }

    pub fn is_reachable(&self, node: NodeIndex) -> bool {
        self.state.lock().liveness.is_reachable(node)
    }

    pub fn is_overdue(&self, node: NodeIndex) -> bool {
        let state = self.state.lock();
        state.liveness.is_overdue(node, Timeouts::for_cluster(state.grid.get_node_count()))
    }

    pub fn bypass_relays(&self, node: NodeIndex) {
        self.state.lock().grid.bypass_relays(node);
    }

    pub fn get_grid_width(&self) -> Option<NodeIndex> {
        self.state.lock().grid.get_width()
    }

    pub fn list_grid_neighbors(&self) -> Vec<NodeIndex> {
        self.state.lock().grid.list_neighbors(self.local_index)
    }

    pub fn set_scale_options(&self, scale: ScaleOptions) {
        self.state.lock().grid.scale = scale;
    }

    pub fn get_silence_timeout(&self) -> Duration {
        Timeouts::for_cluster(self.state.lock().grid.get_node_count()).get_silence_timeout()
    }

    /// The targets of pending calls.
    pub fn list_called_peers(&self) -> BTreeSet<NodeIndex> {
        self.state.lock().calls.values().map(PendingCall::get_required_peer).collect()
    }

    fn send_packet(&self, to: NodeIndex, lane: Lane, packet: Packet) -> Result<(), CallError> {
        self.send_on_channel(&*self.network.get_channel(to, lane)?, packet)
    }

    fn send_on_channel(&self, channel: &dyn Channel, packet: Packet) -> Result<(), CallError> {
        self.traffic.sent.add_message(packet.body.len());
        let stalled_peer = channel.find_stalled_peer().filter(|_| packet.can_detour());
        let repetition = stalled_peer.map(|peer| (peer, packet.clone()));
        channel.send_packet(packet)?;
        if let Some((peer, packet)) = repetition {
            self.repeat_stalled_packet(peer, packet);
        }
        Ok(())
    }

    fn send_ping(&self, node: NodeIndex) {
        let _ = self.send_packet(node, Lane::Urgent, Header::Ping.into());
    }

    /// Runs a handler in its own task, as for a remote caller.
    fn invoke_locally(
        self: &Arc<Self>,
        lane: Lane,
        method: u16,
        body: Bytes,
    ) -> impl Future<Output = Option<EncodedReply>> + use<> {
        let core = self.clone();
        let handling = async move { core.handlers.invoke(core.local_index, method, body).await };
        self.get_tasks(lane).spawn_with_result(handling)
    }

    pub async fn exchange(
        self: &Arc<Self>,
        to: NodeIndex,
        lane: Lane,
        method: u16,
        body: Bytes,
    ) -> CallResult {
        let result = if to == self.local_index {
            let reply = self.invoke_locally(lane, method, body).await;
            reply.ok_or_else(|| CallError::Unreachable { node: to, reason: "it shut down".into() })
        } else {
            let call_id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
            let _guard = CallGuard(self, call_id);
            self.traffic.add_request(method, body.len());
            match self.start_call(to, lane, method, call_id, body) {
                Ok(completion) => {
                    let reply = completion.await.expect("a removed call is completed");
                    return reply.inspect(|(_, body)| self.traffic.add_reply(method, body.len()));
                }
                Err(error) => Err(error),
            }
        };
        if !matches!(result, Ok((ReplyStatus::Ok | ReplyStatus::Raw, _))) {
            tokio::time::sleep(LOCAL_FAILURE_DELAY).await;
        }
        result
    }

    fn start_call(
        &self,
        to: NodeIndex,
        lane: Lane,
        method: u16,
        call_id: CallId,
        body: Bytes,
    ) -> Result<oneshot::Receiver<CallResult>, CallError> {
        let message = Message::Request { method, call_id: Some(call_id) };
        let (completion, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        let fallback_relay = state.find_fallback_relay(to, lane);
        if fallback_relay.is_none() {
            if state.liveness.get_reachability(to) == Reachability::Silent {
                return Err(create_silence_error(to));
            } else if lane != Lane::Urgent && state.liveness.is_blocked(to) {
                return Err(blockages::create_blockage_error(to));
            }
        }
        let relay = self.select_relay(&mut state, to, lane, &body);
        let relayed = relay.map(|relay| RelayedRequest {
            relay,
            message,
            body: body.clone(),
            tick_count: 0,
            is_repeated: false,
        });
        state.calls.insert(
            call_id,
            PendingCall {
                to,
                is_urgent: lane == Lane::Urgent,
                completion,
                relayed,
                fallback_relay,
            },
        );
        self.wake_monitor(&mut state);
        drop(state);
        let relay = relay.or(fallback_relay);
        let header = match relay {
            Some(_) => Header::new_forward(to, message),
            None => Header::Direct(message),
        };
        self.send_packet(relay.unwrap_or(to), lane, Packet { header, body })?;
        Ok(receiver)
    }

    pub fn multicast(self: &Arc<Self>, to: &[NodeIndex], lane: Lane, method: u16, body: Bytes) {
        let message = Message::Request { method, call_id: None };
        let mut relayed_targets = BTreeMap::<NodeIndex, NodeList>::new();
        for &node in to {
            if node == self.local_index {
                drop(self.invoke_locally(lane, method, body.clone()));
                continue;
            }
            self.traffic.add_request(method, body.len());
            let relay = self.select_relay(&mut self.state.lock(), node, lane, &body);
            if let Some(relay) = relay {
                relayed_targets.entry(relay).or_default().push(node);
            } else {
                let packet = Packet { header: Header::Direct(message), body: body.clone() };
                let shares_connection = lane == Lane::Urgent && self.prefers_accepted_channel(node);
                let accepted = shares_connection.then(|| self.network.find_accepted_channel(node));
                let _ = match accepted.flatten() {
                    Some(channel) => self.send_on_channel(&*channel, packet),
                    None => self.send_packet(node, lane, packet),
                };
            }
        }
        for (relay, targets) in relayed_targets {
            let header = Header::Forward { targets, message };
            let _ = self.send_packet(relay, lane, Packet { header, body: body.clone() });
        }
    }

    /// Both directions use one connection, so that messages carry each other's TCP acknowledgements.
    /// It is the one that a node keeps open to a hub, or else that of the higher index.
    fn prefers_accepted_channel(&self, peer: NodeIndex) -> bool {
        let state = self.state.lock();
        let [is_local_hub, is_peer_hub] = [self.local_index, peer].map(|n| state.hubs.contains(&n));
        let has_hubs = !state.hubs.is_empty();
        drop(state);
        let is_own_preferred = || self.local_index > peer && self.network.has_urgent_channel(peer);
        is_local_hub || has_hubs && !is_peer_hub && !is_own_preferred()
    }

    /// Handles a packet that arrived from `from`. Responses return on `channel`.
    pub fn handle_packet(
        self: &Arc<Self>,
        from: NodeIndex,
        lane: Lane,
        packet: Packet,
        channel: &Arc<dyn Channel>,
    ) {
        self.traffic.received.add_message(packet.body.len());
        let (origin, message) = match packet.header {
            Header::Direct(message) => (from, message),
            Header::Forwarded { origin, message } => (origin, message),
            Header::Forward { targets, message } => {
                if matches!(message, Message::Reply { .. }) && !channel.is_detour() {
                    self.record_round_trip(from);
                }
                if matches!(message, Message::Request { call_id: Some(_), .. })
                    && !channel.is_detour()
                {
                    self.state.lock().return_channels.insert(from, channel.clone());
                }
                return self.forward_message(from, &targets, message, &packet.body);
            }
            Header::RouteFailed { target } => {
                self.state.lock().grid.bypass_relays(target);
                self.fail_fallback_calls(|to, relay| (to, relay) == (target, from));
                return self.repeat_relayed_calls(|to, _| to == target);
            }
            Header::Ping => {
                let pong = Packet { header: Header::Pong, ..packet };
                return drop(self.send_on_channel(&**channel, pong));
            }
            Header::Pong => return self.handle_pong(from, &packet.body),
            Header::Blocked => return self.handle_blockage(from),
            Header::ClusterId(_) => return,
            Header::Detour(_) => return self.handle_detour(from, packet),
        };
        match message {
            Message::Request { method, call_id } => {
                let (is_relayed, channel) = (origin != from, channel.clone());
                let caller = Caller { origin, call_id, is_relayed, channel };
                self.handle_request(caller, lane, method, packet.body);
            }
            Message::Reply { call_id, status } => {
                let mut state = self.state.lock();
                if !channel.is_detour() {
                    state.liveness.record_round_trip(from);
                }
                if let Some(call) = state.calls.remove(&call_id) {
                    drop(state);
                    let _ = call.completion.send(Ok((status, packet.body)));
                }
            }
        }
    }

    fn handle_request(self: &Arc<Self>, caller: Caller, lane: Lane, method: u16, body: Bytes) {
        let origin = caller.origin;
        let mut state = self.state.lock();
        if let Some(call_id) = caller.call_id {
            if let Some(repetition) = state.relayed_requests.get_mut(&(origin, call_id)) {
                // The direct repetition is the last one, whenever it arrives.
                if repetition.as_ref().is_none_or(|previous| previous.is_relayed) {
                    *repetition = Some(caller);
                }
                return;
            }
            if caller.is_relayed {
                state.relayed_requests.insert((origin, call_id), None);
            }
        }
        // Each request over a fallback relay would otherwise restart the detection of silence.
        let is_probe_due = !(caller.is_relayed && state.fallback_relays.contains_key(&origin))
            && state.liveness.record_request(origin);
        drop(state);
        if is_probe_due {
            self.send_ping(origin);
        }
        self.traffic.add_request(method, body.len());
        tracing::trace!(target: "rpc", origin, method, size_bytes = body.len());
        let core = self.clone();
        let handling = if lane == Lane::Urgent || body.len() <= MAX_INLINE_DECODE_BYTES {
            self.handlers.invoke(origin, method, body)
        } else {
            let core = self.clone();
            async move { core.handlers.invoke(origin, method, body).await }.boxed()
        };
        self.get_tasks(lane).spawn(async move {
            let reply = handling.await;
            core.traffic.add_reply(method, reply.1.len());
            core.send_reply(caller, reply);
        });
    }

    fn send_reply(&self, caller: Caller, (status, body): EncodedReply) {
        let Some(call_id) = caller.call_id else { return };
        let take_repetition =
            || self.state.lock().relayed_requests.remove(&(caller.origin, call_id)).flatten();
        let repetition = caller.is_relayed.then(take_repetition).flatten();
        let Caller { origin, is_relayed, channel, .. } = repetition.unwrap_or(caller);
        let message = Message::Reply { call_id, status };
        let header = match is_relayed {
            true => Header::new_forward(origin, message),
            false => Header::Direct(message),
        };
        let _ = self.send_on_channel(&*channel, Packet { header, body });
    }
}

/// Where the reply to a request goes.
struct Caller {
    origin: NodeIndex,
    call_id: Option<CallId>,
    is_relayed: bool,
    channel: Arc<dyn Channel>,
}
