//! Calls to many nodes, through one relay in each column of the grid.
//!
//! A pack involves every node. In a large cluster its requests travel as one message for each
//! column, to the column's node in the caller's row. That relay calls the targets and returns their
//! replies together, so each node has about 2 sqrt(N) peers. The transport's own relays would carry
//! each request separately, and repeat a slow one on a direct connection.

use crate::state::State;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use hashfold_model::NodeIndex;
use hashfold_transport::{CallError, Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// The method of a relayed batch is that of its requests plus this offset.
const METHOD_OFFSET: u16 = 50;
const BROADCAST_METHOD_OFFSET: u16 = 75;
const RELAY_ATTEMPT_COUNT: usize = 3;
/// The time that a batch may spend between the caller and the relay.
const RELAY_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
/// A relay may give up on one in this many targets.
const STRAGGLER_DIVISOR: usize = 8;
/// Below this size, a relay saves more in packets than its second hop costs.
const MIN_DIRECT_FRAGMENT_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Route {
    /// Through the relay in this node's row, which does not wait long for its last few targets.
    SkipStragglers,
    /// Through the relay in this node's row, which waits for every target.
    AwaitAll,
    /// Like `AwaitAll` through another relay, for a retry.
    Alternate,
    Direct,
}

#[derive(Clone, Serialize, Deserialize)]
struct RelayBatch<R> {
    requests: Arc<[(NodeIndex, R)]>,
    timeout: Duration,
    skips_stragglers: bool,
}

impl<R: Rpc + Sync> Rpc for RelayBatch<R> {
    const METHOD: u16 = R::METHOD + METHOD_OFFSET;
    const LANE: Lane = R::LANE;
    type Reply = Vec<Option<R::Reply>>;
}

/// One request for several nodes of a column.
#[derive(Clone, Serialize, Deserialize)]
struct RelayBroadcast<R> {
    targets: Vec<NodeIndex>,
    request: R,
    timeout: Duration,
}

impl<R: Rpc> Rpc for RelayBroadcast<R> {
    const METHOD: u16 = R::METHOD + BROADCAST_METHOD_OFFSET;
    const LANE: Lane = R::LANE;
    type Reply = Vec<Option<R::Reply>>;
}

/// Orders the available nodes of a column as relays for `caller`. The node in its row is first.
/// Without one, the callers of that row spread over the column: if all took the next row, a node
/// that follows a run of failed ones would relay for every row of the run.
fn order_relays(relays: &mut [NodeIndex], caller: NodeIndex, width: NodeIndex) {
    let in_row = relays.iter().position(|node| node / width == caller / width);
    relays.rotate_left(in_row.unwrap_or(caller as usize % relays.len().max(1)));
}

/// When to stop waiting for the remaining replies, now that enough have arrived.
pub fn compute_straggler_deadline(started_at: Instant) -> Instant {
    Instant::now() + MIN_STRAGGLER_TIMEOUT.max(started_at.elapsed())
}

impl State {
    /// Serves `R`, and relays batches of it.
    pub fn register_relayed<R, F>(self: &Arc<Self>, handler: fn(Arc<Self>, R) -> F)
    where
        R: Rpc + Clone + Sync,
        F: Future<Output = R::Reply> + Send + 'static,
    {
        self.register(handler);
        self.register(|state, batch: RelayBatch<R>| async move {
            state.call_targets(&batch.requests, batch.timeout, batch.skips_stragglers).await
        });
        self.register(|state, RelayBroadcast::<R> { targets, request, timeout }| async move {
            let requests: Vec<_> = targets.iter().map(|node| (*node, request.clone())).collect();
            state.call_targets(&requests, timeout, false).await
        });
    }

    /// Groups `items` for [`Self::call_group`], by column or else by node. The first group follows
    /// this node's, so that concurrent callers load different nodes.
    pub fn group_by_column<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        get_node: impl Fn(&T) -> NodeIndex,
    ) -> Vec<Vec<T>> {
        let width = self.transport.get_grid_width().unwrap_or(NodeIndex::MAX);
        let local_column = self.transport.get_local_index() % width;
        let mut groups = BTreeMap::<_, Vec<T>>::new();
        for item in items {
            let column = get_node(&item) % width;
            groups.entry((column <= local_column, column)).or_default().push(item);
        }
        groups.into_values().collect()
    }

    /// A relay doubles the traffic, so large fragments avoid it while all nodes can stay connected.
    pub fn select_fragment_route(&self, fragment_bytes: usize) -> Route {
        let max_node_count = self.options.scale.max_node_count_with_open_connections;
        let is_direct = self.transport.has_relays()
            && fragment_bytes >= MIN_DIRECT_FRAGMENT_BYTES
            && self.get_view().members().len() <= max_node_count;
        if is_direct { Route::Direct } else { Route::SkipStragglers }
    }

    /// Like [`Self::group_by_column`], but each item of [`Route::Direct`] is its own group.
    pub fn group_for_route<T>(
        &self,
        route: Route,
        items: impl IntoIterator<Item = T>,
        get_node: impl Fn(&T) -> NodeIndex,
    ) -> Vec<Vec<T>> {
        if route != Route::Direct {
            return self.group_by_column(items, get_node);
        }
        let mut items = Vec::from_iter(items);
        items.sort_by_key(|item| get_node(item).wrapping_sub(self.transport.get_local_index()));
        items.into_iter().map(|item| vec![item]).collect()
    }

    /// The available nodes in the column of `target`, starting in this node's row. A small cluster
    /// has none.
    pub fn list_relays(&self, target: NodeIndex) -> Vec<NodeIndex> {
        let Some(width) = self.transport.get_grid_width() else { return Vec::new() };
        let view = self.get_view();
        let mut relays: Vec<NodeIndex> = view.members().iter().map(|member| member.index).collect();
        relays.retain(|node| node % width == target % width && self.is_available(&view, *node));
        order_relays(&mut relays, self.transport.get_local_index(), width);
        relays
    }

    /// Sends the requests of one group. Returns the replies in order, with `None` for a failure.
    pub async fn call_group<R: Rpc + Clone + Sync>(
        &self,
        requests: Vec<(NodeIndex, R)>,
        route: Route,
        timeout: Duration,
    ) -> Vec<Option<R::Reply>> {
        let mut relays = match requests.first() {
            Some((target, _)) if route != Route::Direct => self.list_relays(*target),
            _ => Vec::new(),
        };
        if relays.is_empty() {
            return self.call_targets(&requests, timeout, false).await;
        }
        relays.rotate_left(usize::from(route == Route::Alternate));
        let (count, skips_stragglers) = (requests.len(), route == Route::SkipStragglers);
        let batch = RelayBatch { requests: requests.into(), timeout, skips_stragglers };
        self.call_relays(relays, batch, count, timeout).await
    }

    /// Returns the `reply_count` replies of the first of `relays` that answers.
    async fn call_relays<T, B: Rpc<Reply = Vec<Option<T>>> + Clone>(
        &self,
        relays: Vec<NodeIndex>,
        batch: B,
        reply_count: usize,
        timeout: Duration,
    ) -> Vec<Option<T>> {
        for relay in relays.into_iter().take(RELAY_ATTEMPT_COUNT) {
            match self.call_node(relay, batch.clone(), timeout + RELAY_TIMEOUT).await {
                Ok(replies) if replies.len() == reply_count => return replies,
                Err(CallError::Timeout { .. }) => break,
                _ => {}
            }
        }
        (0..reply_count).map(|_| None).collect()
    }

    /// Sends `request` to every available node, and only once for each column. Returns the replies
    /// that arrive.
    pub async fn call_available_nodes<R: Rpc + Clone + Sync>(
        &self,
        request: R,
        timeout: Duration,
    ) -> Vec<(NodeIndex, R::Reply)> {
        let mut calls = Vec::new();
        for targets in self.group_by_column(self.list_available_nodes(), |node| *node) {
            let mut relays = self.list_relays(targets[0]);
            if relays.is_empty() {
                relays.push(targets[0]);
            }
            let batch =
                RelayBroadcast { targets: targets.clone(), request: request.clone(), timeout };
            let call = self.call_relays(relays, batch, targets.len(), timeout);
            calls.push(async move { targets.into_iter().zip(call.await) });
        }
        let replies = join_all(calls).await.into_iter().flatten();
        replies.filter_map(|(node, reply)| Some((node, reply?))).collect()
    }

    /// Sends all `requests` at once, so they should be small. Returns the replies in order.
    pub async fn call_nodes<R: Rpc + Clone + Sync>(
        &self,
        requests: impl IntoIterator<Item = (NodeIndex, R)>,
        timeout: Duration,
    ) -> Vec<Option<R::Reply>> {
        let groups = self.group_by_column(requests.into_iter().enumerate(), |(_, (node, _))| *node);
        let calls = groups.into_iter().map(|group| async move {
            let (indexes, requests): (Vec<usize>, Vec<_>) = group.into_iter().unzip();
            indexes.into_iter().zip(self.call_group(requests, Route::AwaitAll, timeout).await)
        });
        let replies: BTreeMap<_, _> = join_all(calls).await.into_iter().flatten().collect();
        replies.into_values().collect()
    }

    /// A node that is marked down may still serve fragments, but is not awaited for minutes.
    pub async fn call_node<R: Rpc>(
        &self,
        node: NodeIndex,
        request: R,
        timeout: Duration,
    ) -> Result<R::Reply, CallError> {
        const MIN_WATCHED_TIMEOUT: Duration = Duration::from_secs(120);
        let call = self.transport.call(node, request, timeout);
        match timeout >= MIN_WATCHED_TIMEOUT {
            true => (self.control.run_while_up(node, call).await).unwrap_or_else(|| {
                Err(CallError::Unreachable { node, reason: "it is marked down".into() })
            }),
            false => call.await,
        }
    }

    async fn call_targets<R: Rpc + Clone + Sync>(
        &self,
        requests: &[(NodeIndex, R)],
        timeout: Duration,
        skips_stragglers: bool,
    ) -> Vec<Option<R::Reply>> {
        let mut calls = FuturesUnordered::new();
        for (index, (node, request)) in requests.iter().enumerate() {
            let call = self.call_node(*node, request.clone(), timeout);
            calls.push(async move { (index, call.await) });
        }
        let mut replies: Vec<_> = requests.iter().map(|_| None).collect();
        let started_at = Instant::now();
        let mut deadline = started_at + timeout;
        while let Ok(Some((index, reply))) = timeout_at(deadline, calls.next()).await {
            replies[index] = reply.ok();
            if skips_stragglers && calls.len() == requests.len().div_ceil(STRAGGLER_DIVISOR) {
                deadline = compute_straggler_deadline(started_at);
            }
        }
        replies
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{SeedableRng, rngs::StdRng, seq::IteratorRandom};

    #[test]
    fn the_survivors_of_1000_nodes_relay_similar_numbers_of_fragments() {
        const WIDTH: NodeIndex = 32;
        let mut survivors = (0..1000).sample(&mut StdRng::seed_from_u64(0), 501);
        survivors.sort_unstable();
        let mut fragment_counts = [0; 1000];
        for (caller, column) in survivors.iter().flat_map(|n| (0..WIDTH).map(|c| (*n, c))) {
            let mut relays = survivors.clone();
            relays.retain(|node| node % WIDTH == column);
            order_relays(&mut relays, caller, WIDTH);
            fragment_counts[relays[0] as usize] += relays.len();
        }
        let max_count = fragment_counts.into_iter().max().unwrap();
        assert!(max_count < 2 * survivors.len(), "one node relays {max_count} fragments");
    }
}
