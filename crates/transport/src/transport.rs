//! Calls, dispatch and failure detection above a packet network.

use crate::handlers::{EncodedReply, Handlers, encode_message};
use crate::liveness::{Liveness, Reachability, TICK_INTERVAL, Timeouts};
use crate::packet::{CallId, Channel, Header, Network, Packet, ReplyStatus};
use crate::{CallError, Lane, Rpc, Tasks};
use bytes::Bytes;
use hashfold_model::{NodeIndex, wire};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::sync::{Notify, broadcast, oneshot};

/// A call that fails without I/O still takes this long, so that a retry loop cannot spin.
const LOCAL_FAILURE_DELAY: Duration = Duration::from_millis(1);

/// One node's RPC endpoint. Clones share it. It stops when its `Tasks` group shuts down.
#[derive(Clone)]
pub struct Transport {
    core: Arc<Core>,
}

/// Totals since the node started. Bytes are message bodies; calls to the node itself are excluded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrafficCounts {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub sent_message_count: u64,
    pub received_message_count: u64,
}

#[derive(Default)]
struct Counter {
    bytes: AtomicU64,
    message_count: AtomicU64,
}

impl Counter {
    fn add_packet(&self, packet: &Packet) {
        self.bytes.fetch_add(packet.body.len() as u64, Ordering::Relaxed);
        self.message_count.fetch_add(1, Ordering::Relaxed);
    }
}

pub(crate) struct Core {
    local_index: NodeIndex,
    network: Arc<dyn Network>,
    tasks: Tasks,
    urgent_tasks: Tasks,
    handlers: Handlers,
    state: Mutex<State>,
    next_call_id: AtomicU64,
    monitor_wakeup: Notify,
    disconnections: broadcast::Sender<NodeIndex>,
    sent: Counter,
    received: Counter,
}

#[derive(Default)]
struct State {
    members: BTreeSet<NodeIndex>,
    calls: BTreeMap<CallId, PendingCall>,
    liveness: Liveness,
    is_monitor_running: bool,
}

struct PendingCall {
    to: NodeIndex,
    completion: oneshot::Sender<Result<EncodedReply, CallError>>,
}

impl Transport {
    /// `first_call_id` must differ widely between restarts, so that no stale reply matches a call.
    pub(crate) fn start(
        local_index: NodeIndex,
        network: Arc<dyn Network>,
        tasks: Tasks,
        urgent_tasks: Tasks,
        first_call_id: CallId,
    ) -> Self {
        let core = Arc::new(Core {
            local_index,
            network,
            tasks,
            urgent_tasks,
            handlers: Handlers::default(),
            state: Mutex::default(),
            next_call_id: AtomicU64::new(first_call_id),
            monitor_wakeup: Notify::new(),
            disconnections: broadcast::channel(1024).0,
            sent: Counter::default(),
            received: Counter::default(),
        });
        let guard = HandlerGuard(core.clone());
        core.urgent_tasks.spawn(async move { guard.0.run_monitor().await });
        Self { core }
    }

    pub(crate) fn core(&self) -> &Arc<Core> {
        &self.core
    }

    pub fn get_local_index(&self) -> NodeIndex {
        self.core.local_index
    }

    /// The node's task group on the thread that serves `Lane::Urgent`, which a busy main runtime
    /// cannot delay. A task spawned here must not block or compute for long.
    pub fn get_urgent_tasks(&self) -> Tasks {
        self.core.urgent_tasks.clone()
    }

    /// Adds or replaces `host:port` addresses. Nodes that are not listed keep theirs.
    pub fn set_addresses(&self, addresses: impl IntoIterator<Item = (NodeIndex, String)>) {
        for (node, address) in addresses {
            self.core.network.set_address(node, address);
            self.core.state.lock().members.insert(node);
        }
    }

    /// Sends `request` and waits for the reply. Dropping the future does not cancel the handler.
    pub async fn call<R: Rpc>(
        &self,
        to: NodeIndex,
        request: R,
        timeout: Duration,
    ) -> Result<R::Reply, CallError> {
        let create_error =
            |reason| CallError::InvalidMessage { node: to, method: R::METHOD, reason };
        let body = encode_message(&request).map_err(create_error)?;
        drop(request);
        let exchange = self.core.exchange(to, R::LANE, R::METHOD, body);
        let Ok(reply) = tokio::time::timeout(timeout, exchange).await else {
            return Err(CallError::Timeout { node: to, timeout });
        };
        match reply? {
            (ReplyStatus::Ok, body) => {
                wire::decode(&body).map_err(|error| create_error(error.to_string()))
            }
            (ReplyStatus::UnknownMethod, _) => {
                Err(CallError::UnknownMethod { node: to, method: R::METHOD })
            }
            (ReplyStatus::InvalidMessage, reason) => {
                Err(create_error(String::from_utf8_lossy(&reason).into_owned()))
            }
        }
    }

    /// Sends a one-way message, which may be lost.
    pub fn send<R: Rpc<Reply = ()>>(&self, to: NodeIndex, message: R) {
        self.multicast(&[to], message);
    }

    /// Sends a one-way message to each node in `to`, encoding it once.
    pub fn multicast<R: Rpc<Reply = ()>>(&self, to: &[NodeIndex], message: R) {
        match encode_message(&message) {
            Ok(body) => self.core.multicast(to, R::LANE, R::METHOD, body),
            Err(reason) => tracing::error!(method = R::METHOD, reason, "dropped a message"),
        }
    }

    /// Serves method `R::METHOD`. `handler` receives the caller's index and must not block; its
    /// future runs in a new task. Panics if the method already has a handler.
    pub fn register<R: Rpc, F: Future<Output = R::Reply> + Send + 'static>(
        &self,
        handler: impl Fn(NodeIndex, R) -> F + Send + Sync + 'static,
    ) {
        self.core.handlers.insert(handler);
    }

    /// The local opinion: false after a refusal, reset or silence, until `node` answers a probe.
    pub fn is_reachable(&self, node: NodeIndex) -> bool {
        self.core.state.lock().liveness.get_reachability(node) == Reachability::Reachable
    }

    /// Yields a node each time that it becomes unreachable.
    pub fn subscribe_disconnections(&self) -> broadcast::Receiver<NodeIndex> {
        self.core.disconnections.subscribe()
    }

    pub fn get_traffic_counts(&self) -> TrafficCounts {
        let Core { sent, received, .. } = &*self.core;
        TrafficCounts {
            sent_bytes: sent.bytes.load(Ordering::Relaxed),
            received_bytes: received.bytes.load(Ordering::Relaxed),
            sent_message_count: sent.message_count.load(Ordering::Relaxed),
            received_message_count: received.message_count.load(Ordering::Relaxed),
        }
    }
}

/// Drops the handlers when the task group shuts down.
struct HandlerGuard(Arc<Core>);

impl Drop for HandlerGuard {
    fn drop(&mut self) {
        self.0.handlers.clear();
    }
}

/// Removes a call that ended by timeout or cancellation.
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
    fn get_tasks(&self, lane: Lane) -> &Tasks {
        if lane == Lane::Urgent { &self.urgent_tasks } else { &self.tasks }
    }

    fn send_packet(&self, to: NodeIndex, lane: Lane, packet: Packet) -> Result<(), CallError> {
        self.send_on_channel(&*self.network.get_channel(to, lane)?, packet)
    }

    fn send_on_channel(&self, channel: &dyn Channel, packet: Packet) -> Result<(), CallError> {
        self.sent.add_packet(&packet);
        channel.send_packet(packet)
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

    async fn exchange(
        self: &Arc<Self>,
        to: NodeIndex,
        lane: Lane,
        method: u16,
        body: Bytes,
    ) -> Result<EncodedReply, CallError> {
        let reply = if to == self.local_index {
            self.invoke_locally(lane, method, body).await.map(Ok)
        } else {
            let call_id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
            let _guard = CallGuard(self, call_id);
            let header = Header::Request { method, call_id: Some(call_id) };
            match self.start_call(to, lane, call_id, Packet { header, body }) {
                Ok(completion) => return completion.await.expect("a removed call is completed"),
                Err(error) => Some(Err(error)),
            }
        };
        if !matches!(reply, Some(Ok((ReplyStatus::Ok, _)))) {
            tokio::time::sleep(LOCAL_FAILURE_DELAY).await;
        }
        reply.unwrap_or_else(|| {
            Err(CallError::Unreachable { node: to, reason: "it has shut down".into() })
        })
    }

    fn start_call(
        &self,
        to: NodeIndex,
        lane: Lane,
        call_id: CallId,
        request: Packet,
    ) -> Result<oneshot::Receiver<Result<EncodedReply, CallError>>, CallError> {
        let (completion, receiver) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if state.liveness.get_reachability(to) == Reachability::Silent {
                return Err(create_silence_error(to));
            }
            state.calls.insert(call_id, PendingCall { to, completion });
            self.wake_monitor(&mut state);
        }
        self.send_packet(to, lane, request)?;
        Ok(receiver)
    }

    fn multicast(self: &Arc<Self>, to: &[NodeIndex], lane: Lane, method: u16, body: Bytes) {
        let packet = Packet { header: Header::Request { method, call_id: None }, body };
        for &node in to {
            if node == self.local_index {
                drop(self.invoke_locally(lane, method, packet.body.clone()));
            } else {
                let _ = self.send_packet(node, lane, packet.clone());
            }
        }
    }

    /// Handles a packet that arrived from `from`. Responses return on `channel`.
    pub fn handle_packet(
        self: &Arc<Self>,
        from: NodeIndex,
        lane: Lane,
        packet: Packet,
        channel: &Arc<dyn Channel>,
    ) {
        self.received.add_packet(&packet);
        match packet.header {
            Header::Request { method, call_id } => {
                if self.state.lock().liveness.record_request(from) {
                    self.send_ping(from);
                }
                let handling = self.handlers.invoke(from, method, packet.body);
                let (core, channel) = (self.clone(), channel.clone());
                self.get_tasks(lane).spawn(async move {
                    let (status, body) = handling.await;
                    if let Some(call_id) = call_id {
                        let reply = Packet { header: Header::Reply { call_id, status }, body };
                        let _ = core.send_on_channel(&*channel, reply);
                    }
                });
            }
            Header::Reply { call_id, status } => {
                let mut state = self.state.lock();
                state.liveness.record_round_trip(from);
                if let Some(call) = state.calls.remove(&call_id) {
                    drop(state);
                    let _ = call.completion.send(Ok((status, packet.body)));
                }
            }
            Header::Ping => drop(self.send_on_channel(&**channel, Header::Pong.into())),
            Header::Pong => self.record_round_trip(from),
        }
    }

    pub fn record_round_trip(&self, node: NodeIndex) {
        self.state.lock().liveness.record_round_trip(node);
    }

    /// Fails every call to `node`, after a connection to it was refused or reset.
    pub fn handle_disconnection(&self, node: NodeIndex, reason: &str) {
        let mut state = self.state.lock();
        let was_reachable = state.liveness.record_disconnection(node);
        self.wake_monitor(&mut state);
        drop(state);
        self.fail_calls(node, &CallError::Unreachable { node, reason: reason.into() });
        if was_reachable {
            tracing::debug!(node, reason, "peer is unreachable");
            let _ = self.disconnections.send(node);
        }
    }

    fn fail_calls(&self, node: NodeIndex, error: &CallError) {
        let calls: Vec<_> =
            self.state.lock().calls.extract_if(.., |_, call| call.to == node).collect();
        for (_, call) in calls {
            let _ = call.completion.send(Err(error.clone()));
        }
    }

    fn send_ping(&self, node: NodeIndex) {
        let _ = self.send_packet(node, Lane::Urgent, Header::Ping.into());
    }

    fn wake_monitor(&self, state: &mut State) {
        if !std::mem::replace(&mut state.is_monitor_running, true) {
            self.monitor_wakeup.notify_one();
        }
    }

    /// Ticks only while a call is pending or a peer is unreachable.
    async fn run_monitor(&self) {
        loop {
            self.monitor_wakeup.notified().await;
            loop {
                tokio::time::sleep(TICK_INTERVAL).await;
                if !self.handle_tick() {
                    break;
                }
            }
        }
    }

    /// Returns whether another tick is needed.
    fn handle_tick(&self) -> bool {
        let mut state = self.state.lock();
        let State { calls, liveness, members, is_monitor_running } = &mut *state;
        for call in calls.values() {
            liveness.expect_response(call.to);
        }
        if liveness.is_idle() {
            *is_monitor_running = false;
            return false;
        }
        let effects = liveness.handle_tick(Timeouts::for_cluster(members.len()));
        drop(state);
        for node in effects.silent_peers {
            tracing::debug!(node, "peer does not answer pings");
            self.network.close_channels(node);
            self.fail_calls(node, &create_silence_error(node));
            let _ = self.disconnections.send(node);
        }
        for node in effects.peers_to_ping {
            self.send_ping(node);
        }
        true
    }
}
