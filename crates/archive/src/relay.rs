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
const RELAY_ATTEMPT_COUNT: usize = 3;
/// The time that a batch may spend between the caller and the relay.
const RELAY_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
/// A relay may give up on one in this many targets.
const STRAGGLER_DIVISOR: usize = 8;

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

#[derive(Serialize, Deserialize)]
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

    /// The available nodes in the column of `target`, starting in this node's row. A small cluster
    /// has none.
    pub fn list_relays(&self, target: NodeIndex) -> Vec<NodeIndex> {
        let Some(width) = self.transport.get_grid_width() else { return Vec::new() };
        let view = self.get_view();
        let mut relays: Vec<NodeIndex> = view.members().iter().map(|member| member.index).collect();
        relays.retain(|node| node % width == target % width && self.is_available(&view, *node));
        let local_row = self.transport.get_local_index() / width;
        relays.sort_by_key(|node| (node / width < local_row, *node));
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
        let requests: Arc<[_]> = requests.into();
        let skips_stragglers = route == Route::SkipStragglers;
        for relay in relays.into_iter().take(RELAY_ATTEMPT_COUNT) {
            let batch = RelayBatch { requests: requests.clone(), timeout, skips_stragglers };
            match self.transport.call(relay, batch, timeout + RELAY_TIMEOUT).await {
                Ok(replies) if replies.len() == requests.len() => return replies,
                Err(CallError::Timeout { .. }) => break,
                _ => {}
            }
        }
        requests.iter().map(|_| None).collect()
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

    async fn call_targets<R: Rpc + Clone + Sync>(
        &self,
        requests: &[(NodeIndex, R)],
        timeout: Duration,
        skips_stragglers: bool,
    ) -> Vec<Option<R::Reply>> {
        let mut calls = FuturesUnordered::new();
        for (index, (node, request)) in requests.iter().enumerate() {
            let call = self.transport.call(*node, request.clone(), timeout);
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
