//! Tells a reader which other nodes have requested a chunk before it.
//!
//! Each *segment* of a blob has its own tracker, a node that the ring selects, so the work spreads over
//! the cluster. The first reader of a chunk reads it from a source. Each later one is assigned to
//! the earlier reader that should be able to send it soonest, so every segment has its own tree, and
//! a node that falls behind becomes a leaf. A tracker keeps only hints, and its loss costs only time.

use crate::messages::declare_rpcs;
use crate::state::State;
use hashfold_model::{Hash, Map, Member, NodeIndex, NodeList};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout};

pub const SEGMENT_CHUNK_COUNT: u64 = 4;
/// A tracker serves a group of this many nodes, or the first readers of this many groups.
const GROUP_SIZE: u32 = 128;
/// The depths of one level of groups. It exceeds the length of any chain within a group.
pub const DEPTHS_PER_LEVEL: u32 = 1 << 16;
const MAX_READER_COUNT: usize = 32;
const MAX_CHILD_COUNT: u32 = 2;
const TRACKER_COUNT: usize = 2;
const MAX_PEER_COUNT: usize = 3;
/// The assumed time in which one connection carries a segment.
const TRANSFER_TIME: Duration = Duration::from_millis(50);
/// An earlier reader may have evicted the chunk, and a chunk that is read so rarely overloads no source.
const READER_LIFETIME: Duration = Duration::from_secs(10);
const CHUNKS_PER_GENERATION: usize = 8192;
/// Without a route, the reader turns to the sources, which many readers would overload.
const SHARED_TIMEOUT: Duration = Duration::from_millis(500);
const UNSHARED_TIMEOUT: Duration = Duration::from_millis(100);

declare_rpcs! {
    229: TrackChunks => Vec<Route>,
}

/// Registers the sender as a reader of chunks of one segment. The reply has a route for each.
#[derive(Serialize, Deserialize)]
pub struct TrackChunks {
    hash: Hash,
    indexes: Vec<u64>,
    /// The level and the number of the sender's group.
    group: (u32, u32),
    load: ReaderLoad,
}

/// What a reader has requested of one blob. One connection may carry only a part of its link's rate.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReaderLoad {
    /// The chunks that it expects from each peer.
    pub peer_counts: BTreeMap<NodeIndex, u32>,
    /// It has lately sent more chunks than it has received, so it should get only one child.
    pub has_surplus: bool,
}

/// Where a reader should get a chunk. The default leads to the sources.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Route {
    /// Exceeds the depth of each of `peers`.
    pub depth: u32,
    /// Best first.
    pub peers: NodeList,
    /// The first peer should have the chunk by now.
    pub is_ready: bool,
}

struct TrackedReader {
    node: NodeIndex,
    depth: u32,
    child_count: u32,
    max_child_count: u32,
    request_time: Instant,
    /// When it should have received the chunk, and sent it to its children.
    idle_time: Instant,
}

type ChunkKey = (Hash, u64, (u32, u32));

/// The recent readers of each chunk, oldest first.
#[derive(Default)]
pub struct Tracker {
    current: Map<ChunkKey, Vec<TrackedReader>>,
    previous: Map<ChunkKey, Vec<TrackedReader>>,
}

pub fn mix_numbers<const N: usize>(numbers: [u64; N]) -> u64 {
    numbers.into_iter().fold(0, |state, number| {
        let mixed = (state ^ number).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mixed = (mixed ^ mixed >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        mixed ^ mixed >> 29
    })
}

impl Tracker {
    fn add_reader(
        &mut self,
        key: ChunkKey,
        (node, load): (NodeIndex, &ReaderLoad),
        can_forward: impl Fn(NodeIndex) -> bool,
    ) -> Route {
        if self.current.len() >= CHUNKS_PER_GENERATION {
            self.previous = std::mem::take(&mut self.current);
        }
        let readers = (self.current.entry(key))
            .or_insert_with(|| self.previous.remove(&key).unwrap_or_default());
        let now = Instant::now();
        readers.retain(|reader| {
            reader.node != node
                && now - reader.request_time < READER_LIFETIME
                && can_forward(reader.node)
        });
        let count_chunks = |peer| load.peer_counts.get(&peer).copied().unwrap_or(0).min(1 << 10);
        let compute_rank = |(index, reader): &(usize, &mut TrackedReader)| {
            let queue_time = TRANSFER_TIME * count_chunks(reader.node) / SEGMENT_CHUNK_COUNT as u32;
            let (start_time, child_count) =
                (reader.idle_time.max(now + queue_time), reader.child_count);
            (child_count >= reader.max_child_count, start_time, child_count, Reverse(*index))
        };
        let parent = readers.iter_mut().enumerate().min_by_key(compute_rank);
        let (mut route, mut idle_time) = (Route::default(), now + TRANSFER_TIME);
        if let Some((_, parent)) = parent {
            (route.depth, route.is_ready) = (parent.depth + 1, parent.idle_time <= now);
            route.peers.push(parent.node);
            idle_time = parent.idle_time.max(now) + TRANSFER_TIME;
            (parent.idle_time, parent.child_count) = (idle_time, parent.child_count + 1);
            // A reader that is no deeper than the parent does not depend on it.
            let parent_node = parent.node;
            let mut others = Vec::from_iter(readers.iter().filter(|r| r.depth < route.depth));
            others.retain(|reader| reader.node != parent_node);
            others.sort_by_key(|reader| mix_numbers([node.into(), reader.node.into()]));
            route.peers.extend(others.iter().take(MAX_PEER_COUNT - 1).map(|reader| reader.node));
        }
        if readers.len() == MAX_READER_COUNT {
            let busiest = (0..readers.len()).max_by_key(|i| (readers[*i].child_count, Reverse(*i)));
            readers.remove(busiest.unwrap_or(0));
        }
        let depth = route.depth;
        if can_forward(node) {
            readers.push(TrackedReader {
                node,
                depth,
                child_count: 0,
                max_child_count: if load.has_surplus { 1 } else { MAX_CHILD_COUNT },
                request_time: now,
                idle_time,
            });
        }
        route
    }
}

pub async fn handle_track_chunks(
    state: Arc<State>,
    reader: NodeIndex,
    TrackChunks { hash, indexes, group, load }: TrackChunks,
) -> Option<Vec<Route>> {
    let (view, slow_nodes) = (state.get_view(), state.list_slow_nodes());
    let can_forward = |node| view.is_up(node) && !slow_nodes.contains(&node);
    let mut tracker = state.transfers.blobs.tracker.lock();
    let add_reader = |index| tracker.add_reader((hash, index, group), (reader, &load), can_forward);
    Some(indexes.into_iter().take(SEGMENT_CHUNK_COUNT as usize).map(add_reader).collect())
}

impl State {
    /// Returns a route for each of `indexes`, which are in one segment. The first reader of a chunk in
    /// its group asks the tracker of the next level, so no tracker hears from the whole cluster.
    pub(super) async fn find_routes(
        &self,
        hash: Hash,
        indexes: &[u64],
        load: ReaderLoad,
        is_shared: bool,
    ) -> Vec<Route> {
        let call_timeout = if is_shared { SHARED_TIMEOUT } else { UNSHARED_TIMEOUT };
        let (view, slow_nodes) = (self.get_view(), self.list_slow_nodes());
        let max_index = view.members().last().map_or(0, |member| member.index);
        let level_count = max_index.max(self.local_index).max(1).ilog(GROUP_SIZE) + 1;
        let is_prompt = |member: &Member| {
            member.can_hold_replicas()
                && !slow_nodes.contains(&member.index)
                && self.transport.is_reachable(member.index)
        };
        let mut routes = vec![Route::default(); indexes.len()];
        let (mut unrouted, mut group) = (Vec::from_iter(0..indexes.len()), self.local_index);
        for level in (0..level_count).rev() {
            let Some(first) = unrouted.first() else { break };
            group /= GROUP_SIZE;
            let segment = indexes[*first] / SEGMENT_CHUNK_COUNT;
            let position = mix_numbers([hash.get_prefix(), segment, level.into(), group.into()]);
            let mut replies = None;
            // The readers that miss the first tracker meet at the second.
            for tracker in view.select_nodes(position, TRACKER_COUNT, is_prompt) {
                let indexes = unrouted.iter().map(|offset| indexes[*offset]).collect();
                let request =
                    TrackChunks { hash, indexes, group: (level, group), load: load.clone() };
                replies =
                    timeout(call_timeout, self.call(tracker, request, 0)).await.ok().flatten();
                if replies.is_some() || !is_shared {
                    break;
                }
            }
            for (offset, route) in unrouted.iter().zip(replies.unwrap_or_default()) {
                if !route.peers.is_empty() {
                    let depth = level * DEPTHS_PER_LEVEL + route.depth.min(DEPTHS_PER_LEVEL - 1);
                    routes[*offset] = Route { depth, ..route };
                }
            }
            unrouted.retain(|offset| routes[*offset].peers.is_empty());
        }
        routes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the route of each reader, if one arrives every `interval`.
    async fn plan_routes(reader_count: u32, interval: Duration) -> Vec<Route> {
        let (mut tracker, mut routes) = (Tracker::default(), Vec::new());
        for node in 0..reader_count {
            routes.push(tracker.add_reader(
                Default::default(),
                (node, &ReaderLoad::default()),
                |node| node != 5,
            ));
            tokio::time::advance(interval).await;
        }
        routes
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_first_reader_uses_the_sources_and_none_has_many_children() {
        for interval_ms in [0, 10, 100] {
            let routes = plan_routes(GROUP_SIZE, Duration::from_millis(interval_ms)).await;
            assert_eq!(routes.iter().filter(|route| route.peers.is_empty()).count(), 1);
            for (node, route) in (0..).zip(&routes) {
                let children = routes.iter().filter(|other| other.peers.first() == Some(&node));
                assert!(children.count() <= 2, "node {node}, {interval_ms} ms");
                assert!(!route.peers.contains(&5));
                assert!(route.peers.iter().all(|peer| routes[*peer as usize].depth < route.depth));
            }
        }
    }
}
