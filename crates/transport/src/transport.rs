//! The public RPC interface: typed calls above the untyped [`Core`].

use crate::core::Core;
use crate::handlers::encode_message;
use crate::packet::ReplyStatus;
use crate::{CallError, Lane, MethodCounts, Rpc, Tasks, TrafficCounts};
use hashfold_model::{Map, NodeIndex, ScaleOptions, Set, wire};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use tokio::{sync::broadcast, time::Instant};

/// Orders the data directories that have had one index. Only the highest may act as that node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FencingToken {
    pub incarnation: u32,
    pub move_count: u32,
}

/// Logs a call when it ends or is dropped.
struct CallTrace {
    to: NodeIndex,
    method: u16,
    size_bytes: usize,
    start_time: Instant,
}

impl Drop for CallTrace {
    fn drop(&mut self) {
        let Self { to, method, size_bytes, start_time } = *self;
        tracing::trace!(target: "rpc", to, method, size_bytes, duration_ms = start_time.elapsed().as_millis());
    }
}

/// One node's RPC endpoint. Clones share it. It stops when its `Tasks` group shuts down.
#[derive(Clone)]
pub struct Transport {
    pub(crate) core: Arc<Core>,
}

impl Transport {
    pub fn get_local_index(&self) -> NodeIndex {
        self.core.local_index
    }

    /// The node's task group on the thread that serves `Lane::Urgent`, which a busy main runtime
    /// cannot delay. A task spawned here must not block or compute for long.
    pub fn get_urgent_tasks(&self) -> Tasks {
        self.core.get_tasks(Lane::Urgent).clone()
    }

    /// From now on, no packet passes between this node and a member of another cluster, also on
    /// connections that are already open.
    pub fn set_cluster_id(&self, cluster_id: u64) {
        self.core.cluster_id.set(cluster_id);
    }

    /// Refuses the members of that cluster while this node has no cluster ID of its own.
    pub fn exclude_cluster(&self, cluster_id: u64) {
        self.core.cluster_id.exclude_cluster(cluster_id);
    }

    /// Names the local disk in new connections.
    pub fn set_fencing_token(&self, token: FencingToken) {
        self.core.network.set_fencing_token(token);
    }

    /// Names no disk from now on, and closes the connections whose handshakes named one.
    pub fn retire_disk(&self) {
        self.core.network.retire_disk();
    }

    /// From now on, no lower token at `node` receives packets at another address. Attempts to
    /// connect alternate between `address` and the one from [`Self::set_addresses`].
    pub fn set_member(&self, node: NodeIndex, token: FencingToken, address: String) {
        self.core.network.set_member(node, token, address);
    }

    /// The addresses from [`Self::set_addresses`], or those that the peers have named since.
    pub fn list_announced_addresses(&self) -> Vec<(NodeIndex, String)> {
        self.core.network.list_announced_addresses()
    }

    /// Adds or replaces `host:port` addresses. Nodes that are not listed keep theirs.
    pub fn set_addresses(&self, addresses: impl IntoIterator<Item = (NodeIndex, String)>) {
        for (node, address) in addresses {
            self.core.add_member(node, address);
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
        let body = encode_message(&request, R::LANE).map_err(create_error)?;
        drop(request);
        let _trace =
            CallTrace { to, method: R::METHOD, size_bytes: body.len(), start_time: Instant::now() };
        let exchange = self.core.exchange(to, R::LANE, R::METHOD, body);
        let Ok(reply) = tokio::time::timeout(timeout, exchange).await else {
            return Err(CallError::Timeout { node: to, timeout });
        };
        match reply? {
            (ReplyStatus::Ok, body) => {
                wire::decode_shared(&body).map_err(|error| create_error(error.to_string()))
            }
            (ReplyStatus::Raw, body) => R::from_raw_reply(body)
                .ok_or_else(|| create_error("the method has no raw reply".into())),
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
        match encode_message(&message, R::LANE) {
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

    /// Like [`Self::register`], for a `state` that owns this transport and so must be held weakly.
    /// Once it is dropped, calls get no reply.
    pub fn register_weakly<S, R, F>(
        &self,
        state: &Arc<S>,
        handler: impl Fn(Arc<S>, NodeIndex, R) -> F + Send + Sync + 'static,
    ) where
        S: Send + Sync + 'static,
        R: Rpc,
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let state = Arc::downgrade(state);
        self.register(move |from, request| {
            let reply = state.upgrade().map(|state| handler(state, from, request));
            async move {
                match reply {
                    Some(reply) => reply.await,
                    None => std::future::pending().await,
                }
            }
        });
    }

    /// The failure detector: false after a refusal, reset, silence or blockage, until `node` answers a probe.
    pub fn is_reachable(&self, node: NodeIndex) -> bool {
        self.core.is_reachable(node)
    }

    /// Makes [`Self::is_reachable`] notice a failure of the link to `node` although no call is pending.
    pub fn probe_peer(&self, node: NodeIndex) {
        self.core.probe_peer(node);
    }

    /// True for a called node about halfway to its silence timeout. It may only be starved of CPU,
    /// so this justifies asking another node as well, but not marking this one down.
    pub fn is_overdue(&self, node: NodeIndex) -> bool {
        self.core.is_overdue(node)
    }

    /// In a large cluster, node `index` is in column `index % width` of a grid, and should contact
    /// only its row and its column.
    pub fn get_grid_width(&self) -> Option<NodeIndex> {
        self.core.get_grid_width()
    }

    /// Sends the small messages of the next 30 s straight to `node`, which needs a connection.
    pub fn bypass_relays(&self, node: NodeIndex) {
        self.core.bypass_relays(node);
    }

    /// `relays` maps a peer to the node that passes calls on while the peer is unreachable. Urgent
    /// calls and one-way messages do not use it. A pending call fails if its entry is removed.
    pub fn set_fallback_relays(&self, relays: Map<NodeIndex, NodeIndex>) {
        self.core.set_fallback_relays(relays);
    }

    /// Repeats the calls to `late_targets` through their other relay if several share a relay, and
    /// avoids that one for a while. Returns the targets of those calls.
    pub fn avoid_late_relays(&self, late_targets: &Set<NodeIndex>) -> Set<NodeIndex> {
        self.core.avoid_late_relays(late_targets)
    }

    pub fn has_relays(&self) -> bool {
        self.get_grid_width().is_some()
    }

    /// The nodes to which this one stays connected: its row and its column, if there is a grid.
    pub fn list_grid_neighbors(&self) -> Vec<NodeIndex> {
        self.core.list_grid_neighbors()
    }

    /// Keeps an urgent connection open to each of `hubs`, which may have to contact every node at
    /// once. While there are hubs, one-way urgent messages also use connections that peers opened.
    pub fn set_hubs(&self, hubs: Vec<NodeIndex>) {
        self.core.set_hubs(hubs);
    }

    /// The nodes that the control log marks down. They relay nothing, and a large cluster probes
    /// them rarely. Pending calls to a newly marked node fail, but later ones are still attempted.
    pub fn set_down_nodes(&self, nodes: impl IntoIterator<Item = NodeIndex>) {
        self.core.set_down_nodes(nodes.into_iter().collect());
    }

    /// These nodes relay a message only if the other relay for it is unusable or slow too.
    pub fn set_slow_nodes(&self, nodes: impl IntoIterator<Item = NodeIndex>) {
        self.core.set_slow_nodes(nodes.into_iter().collect());
    }

    pub fn set_scale_options(&self, scale: ScaleOptions) {
        self.core.set_scale_options(scale);
    }

    /// Yields a node each time that it becomes unreachable.
    pub fn subscribe_disconnections(&self) -> broadcast::Receiver<NodeIndex> {
        self.core.disconnections.subscribe()
    }

    pub fn get_traffic_counts(&self) -> TrafficCounts {
        self.core.traffic.get_totals()
    }

    /// The methods that this node has called or served, in ascending order.
    pub fn list_method_counts(&self) -> Vec<MethodCounts> {
        self.core.traffic.list_method_counts()
    }
}
