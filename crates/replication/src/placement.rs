//! Chooses the nodes that a write or a read contacts.
//!
//! Routing combines the control log's view with the transport's failure detector, so it never waits
//! for a node to be marked down.

use crate::slow_nodes::WriteLatencies;
pub use hashfold_model::SEARCH_WIDTH;
use hashfold_model::{
    ClusterView, MIN_PRODUCTION_NODE_COUNT, Map, Member, MemberRole, NodeIndex, NodeList, Position,
    REPLICA_COUNT,
};
use hashfold_transport::Transport;
use smallvec::SmallVec;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// A view that was replaced sooner matters only if this node has data. A starting cluster has none.
const MIN_VIEW_LIFETIME: Duration = Duration::from_secs(5);
/// How long the holders of a replaced view are still consulted.
pub const PREVIOUS_VIEW_RETENTION: Duration = Duration::from_secs(600);
const MAX_PREVIOUS_VIEW_COUNT: usize = 3;
/// The longest time for which a node is avoided after it was slow.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(10);
/// If more nodes seem slow, this node is the slow one, and avoiding them all would make every choice
/// of a substitute walk the whole ring.
const MAX_AVOIDED_COUNT: usize = 32;

/// Nodes with the times until which they are avoided, oldest first.
#[derive(Default)]
pub struct AvoidedNodes<const MAX_COUNT: usize = MAX_AVOIDED_COUNT>(
    SmallVec<[(NodeIndex, Instant); 4]>,
);

impl<const MAX_COUNT: usize> AvoidedNodes<MAX_COUNT> {
    pub fn insert(&mut self, node: NodeIndex) {
        self.remove(node);
        if self.0.len() == MAX_COUNT {
            self.0.remove(0);
        }
        self.0.push((node, Instant::now() + AVOIDANCE_DURATION));
    }

    pub fn remove(&mut self, node: NodeIndex) {
        self.0.retain(|(avoided, _)| *avoided != node);
    }

    pub fn list_current(&mut self, now: Instant) -> NodeList {
        self.0.retain(|(_, expiry)| *expiry > now);
        self.0.iter().map(|(node, _)| *node).collect()
    }
}

/// What this node remembers in addition to the current view.
pub struct PlacementHistory {
    view: Arc<ClusterView>,
    view_changed_at: Instant,
    /// Replaced views with their expiry times, oldest first.
    previous_views: SmallVec<[(Arc<ClusterView>, Instant); MAX_PREVIOUS_VIEW_COUNT]>,
    /// Writes and reads avoid these.
    pub avoided_nodes: AvoidedNodes,
    /// Reads avoid these, until they answer a read that is late.
    pub stalled_nodes: AvoidedNodes,
    /// Holders that did not acknowledge a recent write, whose reply therefore lacked their records.
    /// Billing relies on every entry, so none is evicted.
    pub bypassed_nodes: AvoidedNodes<{ usize::MAX }>,
    pub write_latencies: WriteLatencies,
}

impl PlacementHistory {
    pub fn new(view: Arc<ClusterView>) -> Self {
        Self {
            view,
            view_changed_at: Instant::now(),
            previous_views: SmallVec::new(),
            avoided_nodes: AvoidedNodes::default(),
            stalled_nodes: AvoidedNodes::default(),
            bypassed_nodes: AvoidedNodes::default(),
            write_latencies: WriteLatencies::default(),
        }
    }

    /// Makes `view` the current view, and returns a router for one batch.
    pub fn create_router(
        &mut self,
        view: &Arc<ClusterView>,
        transport: Transport,
        has_data: impl FnOnce() -> bool,
    ) -> Router {
        let now = Instant::now();
        if view.version() != self.view.version() {
            let replaced = std::mem::replace(&mut self.view, view.clone());
            // The view before this node's admission has no members, and so placed nothing.
            if !replaced.members().is_empty()
                && (now - self.view_changed_at >= MIN_VIEW_LIFETIME || has_data())
            {
                if self.previous_views.len() == MAX_PREVIOUS_VIEW_COUNT {
                    // The oldest view placed the most data, so it stays.
                    self.previous_views.remove(1);
                }
                self.previous_views.push((replaced, now + PREVIOUS_VIEW_RETENTION));
            }
            self.view_changed_at = now;
        }
        self.previous_views.retain(|(_, expiry)| *expiry > now);
        Router {
            view: view.clone(),
            previous_views: self.previous_views.iter().map(|(view, _)| view.clone()).collect(),
            avoided_nodes: self.avoided_nodes.list_current(now),
            stalled_nodes: self.stalled_nodes.list_current(now),
            transport,
            is_confined: false,
        }
    }
}

pub struct Router {
    view: Arc<ClusterView>,
    previous_views: SmallVec<[Arc<ClusterView>; MAX_PREVIOUS_VIEW_COUNT]>,
    avoided_nodes: NodeList,
    stalled_nodes: NodeList,
    transport: Transport,
    /// Writes use only the nodes that a search asks.
    is_confined: bool,
}

/// The live holders of a position, in the order in which a fast read asks them.
pub struct Readers {
    pub nodes: NodeList,
    /// The nodes after this many became holders later, so they may lack older records.
    pub established_count: usize,
}

/// Orders holders. Earlier fields weigh more, and the least value is best.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct ReaderCost {
    /// The recent views in which the node, with its present disk, was not among the first three
    /// voters. It has joined, replaces a node that is down, or may not be repaired yet.
    foreign_view_count: u8,
    is_slow: bool,
    /// The recent views in which writes passed over the node.
    down_view_count: u8,
    is_remote: bool,
    /// A small request needs a relay, and a large one a new connection.
    is_distant: bool,
}

pub fn is_voting(member: &Member) -> bool {
    member.role != MemberRole::Learner
}

/// A node that is joining for the first time has acknowledged nothing.
pub fn has_voted(member: &Member) -> bool {
    is_voting(member) || member.incarnation > 0
}

pub fn is_development_cluster(view: &ClusterView) -> bool {
    view.members().len() < MIN_PRODUCTION_NODE_COUNT
}

/// Whether a search leaves out some members, so that confined writes cannot use all of them.
pub fn exceeds_search_width(view: &ClusterView) -> bool {
    view.members().len() > SEARCH_WIDTH
}

/// A node that was never called counts as reachable. After a mass failure, every reader would
/// therefore try to connect to hundreds of dead nodes.
pub fn may_query_down_nodes(view: &ClusterView) -> bool {
    const MAX_DOWN_NODE_COUNT: usize = 32;
    view.members().iter().filter(|member| !member.is_up).count() <= MAX_DOWN_NODE_COUNT
}

/// Whether `node` is one of the `copy_count` holders of a record at `position` that has more than three.
pub fn is_extra_holder(
    view: &ClusterView,
    node: NodeIndex,
    position: Position,
    copy_count: usize,
) -> bool {
    copy_count > REPLICA_COUNT
        && view.select_nodes(position, copy_count, Member::can_hold_replicas).contains(&node)
}

/// Whether `replicas`, which have synced a record in `written_view`, are a full set in `view`: disks
/// that searches ask in it and in all later views, until a repair has stored the record again.
/// `candidates` are the confirmed candidates of `position` in `view`.
///
/// Writes, handoffs and repairs check this after a read barrier. A later change then follows the
/// sync, so that the replicas' own repair of that change includes the record.
pub fn is_full_replica_set(
    (written_view, view): (&ClusterView, &ClusterView),
    (position, candidates): (Position, &[NodeIndex]),
    replicas: &[NodeIndex],
    required_count: usize,
) -> bool {
    let is_counted = |node: &NodeIndex| {
        let find_incarnation = |view: &ClusterView| Some(view.find_member(*node)?.incarnation);
        candidates.contains(node) && find_incarnation(view) == find_incarnation(written_view)
    };
    let counted_nodes: NodeList = replicas.iter().copied().filter(is_counted).collect();
    counted_nodes.len() >= required_count
        && (is_development_cluster(view) || !view.lacks_domain_spread(position, &counted_nodes))
}

impl Router {
    /// [`is_full_replica_set`] for the `replicas` that a handoff or a repair with this router chose.
    pub fn are_replicas_current(
        &self,
        view: &ClusterView,
        position: Position,
        replicas: &[NodeIndex],
    ) -> bool {
        let required_count = self.get_required_count(replicas.len());
        // A member that has joined since may have split the segment.
        view.iterate_segments(self.view.get_segment_bounds(position)).all(|(first, _)| {
            let candidates = view.list_confirmed_candidates(first);
            is_full_replica_set((&self.view, view), (first, &candidates), replicas, required_count)
        })
    }

    pub fn view(&self) -> &Arc<ClusterView> {
        &self.view
    }

    /// The current view, and then the recently replaced ones.
    pub fn iterate_views(&self) -> impl Iterator<Item = &Arc<ClusterView>> {
        std::iter::once(&self.view).chain(&self.previous_views)
    }

    /// Keeps writes within the first [`SEARCH_WIDTH`] nodes that the view calls up, which a search asks.
    pub fn confine_writes(mut self) -> Self {
        self.is_confined = exceeds_search_width(&self.view);
        self
    }

    /// The only nodes that a write to `position` may use, or `None` for all.
    fn select_write_window(&self, position: Position) -> Option<NodeList> {
        let select = || self.view.select_nodes(position, SEARCH_WIDTH, Member::can_hold_replicas);
        self.is_confined.then(select).filter(|window| window.len() == SEARCH_WIDTH)
    }

    pub fn is_development_cluster(&self) -> bool {
        is_development_cluster(&self.view)
    }

    /// The confirmations that make an item durable when `candidate_count` nodes could hold it.
    pub fn get_required_count(&self, candidate_count: usize) -> usize {
        if self.is_development_cluster() { candidate_count.max(1) } else { REPLICA_COUNT }
    }

    pub fn is_reachable(&self, node: NodeIndex) -> bool {
        self.transport.is_reachable(node)
    }

    pub fn is_live(&self, node: NodeIndex) -> bool {
        self.view.is_up(node) && self.is_reachable(node)
    }

    /// Whether each of the first three voters is reachable and not bypassed, and is stable, and was
    /// a live voter with its present disk in every recent view.
    pub fn has_stable_holders(&self, position: Position, bypassed_nodes: &[NodeIndex]) -> bool {
        let is_stable = |node: NodeIndex| {
            let incarnation = self.view.find_member(node).map(|member| member.incarnation);
            let was_holder = |member: &Member| {
                member.can_hold_replicas() && Some(member.incarnation) == incarnation
            };
            self.is_live(node)
                && self.view.stability().is_stable_in(node, self.view.get_segment_bounds(position))
                && !bypassed_nodes.contains(&node)
                && self.iterate_views().all(|view| view.find_member(node).is_some_and(was_holder))
        };
        self.view.select_nodes(position, REPLICA_COUNT, is_voting).into_iter().all(is_stable)
    }

    /// Makes this router pass over `node` while other nodes remain.
    pub fn avoid_node(&mut self, node: NodeIndex) {
        if self.avoided_nodes.len() < MAX_AVOIDED_COUNT && !self.avoided_nodes.contains(&node) {
            self.avoided_nodes.push(node);
        }
    }

    fn is_preferred(&self, member: &Member) -> bool {
        member.can_hold_replicas()
            && !self.avoided_nodes.contains(&member.index)
            && self.transport.is_reachable(member.index)
    }

    /// The first nodes in the order that are expected to acknowledge promptly. May be fewer than 3.
    pub fn select_write_targets(&self, position: Position) -> NodeList {
        let mut targets =
            self.view.select_nodes(position, REPLICA_COUNT, |member| self.is_preferred(member));
        if self.is_confined
            && targets != self.view.select_holders(position)
            && let Some(window) = self.select_write_window(position)
        {
            targets.retain(|node| window.contains(node));
        }
        targets
    }

    /// Adds a holder of each recent view of which no target is one, even a slow one, so that two
    /// writes of a record meet. Otherwise two jobs could each be its sole claimant, and pay.
    pub fn add_recent_holders(&self, position: Position, targets: &mut NodeList) {
        for view in self.iterate_views().skip(usize::from(self.avoided_nodes.is_empty())) {
            let holders = view.select_holders(position);
            if !holders.iter().any(|holder| targets.contains(holder)) {
                targets.extend(holders.into_iter().find(|holder| self.is_live(*holder)));
            }
        }
    }

    /// The best node for a replica among those not in `tried_nodes`.
    pub fn select_substitute(
        &self,
        position: Position,
        tried_nodes: &[NodeIndex],
    ) -> Option<NodeIndex> {
        if let Some(window) = self.select_write_window(position) {
            let untried = window.into_iter().filter(|node| !tried_nodes.contains(node));
            return untried
                .min_by_key(|node| (!self.is_live(*node), self.avoided_nodes.contains(node)));
        }
        let select = |predicate: &dyn Fn(&Member) -> bool| {
            // Selecting past the tried nodes keeps their failure domains out of the choice.
            let nodes = self.view.select_nodes(position, tried_nodes.len() + 1, predicate);
            nodes.into_iter().find(|node| !tried_nodes.contains(node))
        };
        // The view and the failure detector may be stale, so neither excludes a voter that a search counts.
        let segment = self.view.get_segment_bounds(position);
        let is_searched = |member: &Member| {
            is_voting(member) && self.view.stability().may_have_records_in(member, segment)
        };
        select(&|member| self.is_preferred(member))
            .or_else(|| select(&|member| is_voting(member) && self.is_live(member.index)))
            .or_else(|| {
                let is_required = !self.is_development_cluster() || tried_nodes.is_empty();
                is_required.then(|| {
                    select(&|member| {
                        is_searched(member) && self.transport.is_reachable(member.index)
                    })
                    .or_else(|| select(&is_searched))
                })?
            })
    }

    /// The best node outside the failure domain of `replica` among those not in `tried_nodes`.
    pub fn select_other_domain(
        &self,
        position: Position,
        replica: NodeIndex,
        tried_nodes: &[NodeIndex],
    ) -> Option<NodeIndex> {
        let view = &self.view;
        let is_suitable = |node: &NodeIndex| {
            !tried_nodes.contains(node) && view.find_domain(*node) != view.find_domain(replica)
        };
        let nodes = self.select_write_window(position).unwrap_or_else(|| {
            let predicate = |m: &Member| m.can_hold_replicas() && is_suitable(&m.index);
            view.select_nodes(position, SEARCH_WIDTH, predicate)
        });
        let untried = nodes.into_iter().filter(is_suitable);
        untried.min_by_key(|node| (!self.is_live(*node), self.avoided_nodes.contains(node)))
    }

    /// Puts first the holder that most likely has a record and answers promptly.
    pub fn rank_readers(&self, position: Position) -> Readers {
        let local_index = self.transport.get_local_index();
        let nodes = self.view.select_nodes(position, REPLICA_COUNT, |member| {
            member.can_hold_replicas() && self.is_reachable(member.index)
        });
        let width = self.transport.get_grid_width();
        let create_reader = |node: NodeIndex| {
            let is_slow = self.avoided_nodes.contains(&node) || self.stalled_nodes.contains(&node);
            let is_distant = width.is_some_and(|width| {
                node / width != local_index / width && node % width != local_index % width
            });
            let is_remote = node != local_index;
            (ReaderCost { is_slow, is_remote, is_distant, ..Default::default() }, node)
        };
        let mut readers: SmallVec<[_; REPLICA_COUNT]> =
            nodes.into_iter().map(create_reader).collect();
        for view in self.iterate_views() {
            let voters =
                view.select_nodes(position, REPLICA_COUNT, |m| m.role == MemberRole::Voter);
            for (cost, node) in &mut readers {
                let find_incarnation =
                    |view: &ClusterView| Some(view.find_member(*node)?.incarnation);
                let has_same_disk = find_incarnation(view) == find_incarnation(&self.view);
                cost.foreign_view_count += u8::from(!voters.contains(node) || !has_same_disk);
                cost.down_view_count += u8::from(!view.is_up(*node));
            }
        }
        readers.sort_by_key(|(cost, _)| *cost);
        let best = readers.first().map(|(cost, _)| *cost).unwrap_or_default();
        // Spreads different nodes' reads over equally good holders.
        let best_count = readers.partition_point(|(cost, _)| *cost == best);
        readers[..best_count].rotate_left(local_index as usize % best_count.max(1));
        let established_count =
            readers.partition_point(|(cost, _)| cost.foreign_view_count == best.foreign_view_count);
        Readers { nodes: readers.iter().map(|(_, node)| *node).collect(), established_count }
    }
}

/// Computes a routing decision once for each ring segment that a batch touches.
pub struct SegmentCache<'a, T, F> {
    view: &'a ClusterView,
    compute: F,
    values: Map<Position, T>,
}

impl<'a, T, F: FnMut(Position) -> T> SegmentCache<'a, T, F> {
    pub fn new(view: &'a ClusterView, compute: F) -> Self {
        Self { view, compute, values: Map::default() }
    }

    pub fn get(&mut self, position: Position) -> &T {
        let (_, segment_end) = self.view.get_segment_bounds(position);
        self.values.entry(segment_end).or_insert_with(|| (self.compute)(position))
    }
}
