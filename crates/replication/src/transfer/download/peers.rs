//! Waits until one of a chunk's earlier readers has it.
//!
//! Trackers may disagree, and their hints may be stale, so they alone do not prevent a cycle of waits.
//! Each request therefore has a *depth*. A peer lets a reader wait only while its own request for the
//! chunk has a lower depth, so every chain of waits ends at a node that reads from a source.

use super::table::ChunkState;
use super::tracker::{DEPTHS_PER_LEVEL, Route};
use crate::messages::declare_rpcs;
use crate::state::State;
use futures::future::{BoxFuture, FutureExt};
use futures::{StreamExt, stream::FuturesUnordered};
use hashfold_model::{CHUNK_BYTES, Hash, NodeIndex, NodeList};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout, timeout_at};

/// After this wait for one peer, a reader waits for the next one too. If that happens in a healthy
/// broadcast, the earliest readers of each chunk get all requests.
const NEXT_PEER_DELAY: Duration = Duration::from_millis(400);
/// A reader turns to the sources after this time for each of its ancestors. So the children of a slow
/// node bypass it first, and their descendants stay with them.
const SOURCE_DELAY: Duration = Duration::from_millis(500);
const MAX_SOURCE_DELAY: Duration = Duration::from_secs(4);
const AWAIT_TIMEOUT: Duration = Duration::from_secs(10);

declare_rpcs! {
    235: AwaitChunk => (),
}

/// Succeeds once the receiver has the chunk. It is refused unless the receiver has it, or has requested
/// it at a depth below `depth`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AwaitChunk {
    hash: Hash,
    index: u64,
    depth: u32,
}

pub async fn handle_await_chunk(
    state: Arc<State>,
    _reader: NodeIndex,
    AwaitChunk { hash, index, depth }: AwaitChunk,
) -> Option<()> {
    let (receiver, is_written) = {
        let table = state.transfers.blobs.table.lock();
        let download = table.downloads.get(&hash);
        let writer = download.and_then(|download| download.writer.as_ref());
        let chunk = download.and_then(|download| download.chunks.get(&index));
        (chunk.map(|chunk| chunk.state.subscribe()), writer.is_some_and(|w| w.has_chunk(index)))
    };
    if is_written || state.store.has_downloaded_chunk(&hash, index) {
        return Some(());
    }
    // A request without a depth waits only for the chunk hashes and a tracker, and so for no peer.
    let is_settled = |state: &ChunkState| match state {
        ChunkState::Requested { depth: own_depth } => own_depth.is_some_and(|own| own >= depth),
        _ => true,
    };
    let mut receiver = receiver?;
    let settled = timeout(AWAIT_TIMEOUT, receiver.wait_for(is_settled)).await.ok()?.ok()?;
    matches!(*settled, ChunkState::Arrived(_) | ChunkState::Stored).then_some(())
}

/// The peers of one request, which *offer* the chunk as they receive it.
#[derive(Default)]
pub struct PeerOffers {
    /// It is tried before any wait.
    ready_peer: Option<NodeIndex>,
    /// The waits that have not started, last first.
    later_waits: Vec<BoxFuture<'static, (NodeIndex, bool)>>,
    waits: FuturesUnordered<BoxFuture<'static, (NodeIndex, bool)>>,
    /// The peers of `later_waits` and `waits`.
    peers: NodeList,
    next_peer_time: Option<Instant>,
    source_time: Option<Instant>,
}

impl PeerOffers {
    pub fn new(state: &Arc<State>, (hash, index): (Hash, u64), route: Route) -> Self {
        let Route { depth, mut peers, is_ready } = route;
        let Some(first_peer) = peers.first().copied() else { return Self::default() };
        tracing::trace!(target: "mechanism", "chunk from a peer");
        let is_slow = state.create_slowness_predicate();
        peers.retain(|peer| state.may_answer(*peer) && state.transport.is_reachable(*peer));
        peers.sort_by_cached_key(|peer| is_slow(*peer));
        let create_wait = |peer: &NodeIndex| {
            let (state, peer) = (state.clone(), *peer);
            // The bulk lane needs no relay, and the chunk will use the same connection.
            let request = AwaitChunk { hash, index, depth };
            async move { (peer, state.call(peer, request, CHUNK_BYTES).await.is_some()) }.boxed()
        };
        let ancestor_count = depth % DEPTHS_PER_LEVEL + depth / DEPTHS_PER_LEVEL * 4;
        Self {
            ready_peer: peers.first().copied().filter(|peer| is_ready && *peer == first_peer),
            later_waits: peers.iter().rev().map(create_wait).collect(),
            waits: FuturesUnordered::new(),
            peers,
            next_peer_time: None,
            source_time: Some(Instant::now() + MAX_SOURCE_DELAY.min(SOURCE_DELAY * ancestor_count)),
        }
    }

    pub fn list_peers(&self) -> NodeList {
        self.peers.clone()
    }

    pub fn needs_wait(&self) -> bool {
        self.ready_peer.is_none() && !self.is_exhausted()
    }

    pub fn is_exhausted(&self) -> bool {
        self.peers.is_empty()
    }

    /// Returns a peer that should have the chunk, unless it `is_being_read` already. Returns `None` once
    /// all have refused or, with `has_source`, when the reader should turn to that. It is cancel-safe.
    pub async fn wait_for_offer(
        &mut self,
        has_source: bool,
        is_being_read: impl Fn(NodeIndex) -> bool,
    ) -> Option<NodeIndex> {
        if let Some(peer) = self.ready_peer.take() {
            return Some(peer);
        }
        while !self.is_exhausted() {
            let now = Instant::now();
            if self.waits.is_empty() || self.next_peer_time.is_some_and(|time| time <= now) {
                self.waits.extend(self.later_waits.pop());
                self.next_peer_time = (!self.later_waits.is_empty()).then(|| now + NEXT_PEER_DELAY);
            }
            let source_time = self.source_time.filter(|_| has_source);
            let deadline = self.next_peer_time.into_iter().chain(source_time).min();
            let reply =
                timeout_at(deadline.unwrap_or(now + AWAIT_TIMEOUT), self.waits.next()).await;
            match reply {
                Ok(Some((peer, has_chunk))) => {
                    self.peers.retain(|other| *other != peer);
                    if has_chunk && !is_being_read(peer) {
                        return Some(peer);
                    }
                }
                Ok(None) => self.peers.clear(),
                Err(_) if deadline.is_some() && deadline == source_time => return None,
                Err(_) => {}
            }
        }
        None
    }
}
