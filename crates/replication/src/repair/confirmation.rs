//! Establishes, for each open change, the ranges in which its repair is complete.
//!
//! A node has *repaired* a change in a range once it has stored all its records there on a full set of
//! replicas, in a pass that began after the change. The range is confirmed once the candidates that
//! have not done so, or have lost data, cannot be all the replicas of one record. That evidence stays
//! valid whatever changes later, and involves only the range's candidates.
//! `tests/confirmation_model.rs` checks the protocol.

use crate::Replication;
use crate::placement::{is_development_cluster, is_voting};
use crate::records::{Redundancy, may_overlook_record};
use crate::state::State;
use futures::future::join_all;
use hashfold_model::{
    Candidates, ChangeId, ClusterView, HashRange, HashRangeSet, Map, NodeIndex, OpenChange,
    Position, REPLICA_COUNT, RepairConfirmation, Set,
};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

/// A node that takes longer counts as silent in that round.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Refused until the node has scheduled the repairs of that view.
#[derive(Serialize, Deserialize)]
pub struct GetRepairProgress {
    view_version: u64,
    changes: Vec<ChangeId>,
}

#[derive(Serialize, Deserialize)]
pub struct RepairProgress {
    /// For each change, the ranges in which the node has not repaired it.
    pending_ranges: Vec<HashRangeSet>,
    /// Where its repair may never end: it has failed there, or has restarted and may do so again.
    stalled_ranges: HashRangeSet,
    has_damaged_table: bool,
}

impl Rpc for GetRepairProgress {
    const METHOD: u16 = 237;
    const LANE: Lane = Lane::Small;
    type Reply = Option<RepairProgress>;
}

pub async fn handle_progress_request(
    state: Arc<State>,
    _sender: NodeIndex,
    request: GetRepairProgress,
) -> Option<RepairProgress> {
    // A confirmation would forget another lost disk before the damage counts together with it.
    if state.repair.get_watched_view_version() < request.view_version || state.has_unlogged_damage()
    {
        return None;
    }
    // First, since the node clears this only after its records are back.
    let has_damaged_table = state.has_damaged_table();
    let changes = state.repair.changes.lock();
    let get_ranges = |id| changes.get_pending_ranges(id, state.local_index);
    let own_ranges = get_ranges(ChangeId::Placement(state.local_index));
    Some(RepairProgress {
        pending_ranges: request.changes.into_iter().map(get_ranges).collect(),
        stalled_ranges: own_ranges.union(&state.repair.failed_ranges.lock()),
        has_damaged_table,
    })
}

/// What the nodes have reported about one occurrence of a change.
#[derive(Default)]
struct ChangeProgress {
    /// The ranges in which each node may have records, and has not reported their repair.
    pending_ranges: BTreeMap<NodeIndex, HashRangeSet>,
    /// They may have lacked records when they repaired the change.
    damaged_nodes: Set<NodeIndex>,
    /// The open ranges that the last round found.
    last_open_ranges: Option<HashRangeSet>,
}

/// The reports that a caller of [`Replication::collect_confirmations`] has received so far, so that
/// it asks no node again that has finished. It may be discarded at any time.
#[derive(Default)]
pub struct RepairTracker {
    changes: BTreeMap<(ChangeId, u64), ChangeProgress>,
    /// Caches [`ClusterView::list_candidates`] of `cached_view`. While few members are stable, that walks
    /// the whole ring, and every change needs it for each of its segments in each round.
    candidates: Map<Position, Candidates>,
    cached_view: Option<Arc<ClusterView>>,
}

impl ChangeProgress {
    /// `reaches` caches [`ClusterView::compute_reach`].
    fn new(view: &ClusterView, id: ChangeId, reaches: &mut Map<NodeIndex, HashRangeSet>) -> Self {
        let ranges =
            id.find_node().map_or_else(HashRangeSet::create_full, |n| view.compute_reach(n));
        let nodes = view.members().iter().map(|member| member.index);
        let pending_ranges = nodes.map(|node| {
            let reach = reaches.entry(node).or_insert_with(|| view.compute_reach(node));
            (node, reach.intersection(&ranges))
        });
        Self { pending_ranges: pending_ranges.collect(), ..Self::default() }
    }

    /// Forgets the ranges that are confirmed, and the nodes that are no candidates any more.
    fn trim_ranges(&mut self, view: &ClusterView, change: &OpenChange) {
        self.pending_ranges.retain(|node, ranges| {
            *ranges = ranges.intersection(&change.ranges);
            view.find_member(*node).is_some_and(|member| {
                ranges.iter().any(|range| view.stability().may_have_records_in(member, range))
            })
        });
    }

    /// The ranges in which a record may be only on nodes that have not repaired the change.
    /// `awaited_ranges` stay open in any case. `cache` has only candidates of `view`.
    fn find_open_ranges(
        &self,
        view: &ClusterView,
        awaited_ranges: HashRangeSet,
        cache: &mut Map<Position, Candidates>,
    ) -> HashRangeSet {
        let ranges: HashRangeSet = self.pending_ranges.values().flat_map(|r| r.iter()).collect();
        // A write may have made only one copy.
        if is_development_cluster(view) {
            return ranges;
        }
        let doubtful_nodes: BTreeSet<_> = (self.pending_ranges.keys().chain(&self.damaged_nodes))
            .copied()
            .chain(view.stability().iterate_lost_nodes())
            .collect();
        if doubtful_nodes.len() < REPLICA_COUNT {
            return awaited_ranges;
        }
        let fallback =
            Candidates { nodes: doubtful_nodes.into_iter().collect(), ..Candidates::default() };
        let is_open = |segment: &HashRange| {
            let is_pending =
                |node| self.pending_ranges.get(&node).is_some_and(|r| r.overlaps(*segment));
            let listed =
                &*cache.entry(segment.0).or_insert_with(|| view.list_candidates(segment.0));
            let candidates = if listed.is_truncated { &fallback } else { listed };
            let (damaged_nodes, redundancy) = (&self.damaged_nodes, Redundancy::Full);
            may_overlook_record(view, segment.0, candidates, is_pending, damaged_nodes, redundancy)
        };
        let ranges = ranges.difference(&awaited_ranges);
        let segments = ranges.iter().flat_map(|range| view.iterate_segments(range));
        segments.filter(is_open).chain(awaited_ranges.iter()).collect()
    }
}

impl RepairTracker {
    /// The nodes that have yet to report the end of some repair.
    pub fn count_pending_nodes(&self) -> usize {
        let nodes = self.changes.values().flat_map(|progress| progress.pending_ranges.keys());
        Set::from_iter(nodes).len()
    }

    /// Follows the open changes of `view`, and returns those about which to ask each live node.
    fn list_queries(&mut self, view: &ClusterView) -> BTreeMap<NodeIndex, Vec<(ChangeId, u64)>> {
        let (mut known_changes, mut reaches) = (std::mem::take(&mut self.changes), Map::default());
        let mut queries = BTreeMap::<NodeIndex, Vec<_>>::new();
        for (id, change) in view.stability().iterate_changes() {
            let key = (id, change.view_version);
            let known = known_changes.remove(&key);
            let mut progress = known.unwrap_or_else(|| ChangeProgress::new(view, id, &mut reaches));
            progress.trim_ranges(view, change);
            for node in progress.pending_ranges.keys() {
                if view.find_member(*node).is_some_and(|member| member.is_up && is_voting(member)) {
                    queries.entry(*node).or_default().push(key);
                }
            }
            self.changes.insert(key, progress);
        }
        queries
    }

    /// Returns the ranges that each change's responsive nodes are still repairing. Waiting for those
    /// is not necessary, but covers records that have fewer replicas than they should.
    fn record_replies(
        &mut self,
        replies: impl Iterator<Item = (NodeIndex, Vec<(ChangeId, u64)>, RepairProgress)>,
    ) -> BTreeMap<ChangeId, Vec<HashRange>> {
        let mut awaited_ranges = BTreeMap::<ChangeId, Vec<HashRange>>::new();
        for (node, keys, reply) in replies {
            for (key, ranges) in keys.into_iter().zip(&reply.pending_ranges) {
                let progress = self.changes.entry(key).or_default();
                let pending = progress.pending_ranges.entry(node).or_default();
                *pending = pending.intersection(ranges);
                progress.damaged_nodes.extend(reply.has_damaged_table.then_some(node));
                let active_ranges = pending.difference(&reply.stalled_ranges);
                awaited_ranges.entry(key.0).or_default().extend(active_ranges.iter());
            }
        }
        awaited_ranges
    }

    /// `view` must include every loss of a disk that preceded the replies.
    fn list_confirmations(
        &mut self,
        view: &Arc<ClusterView>,
        mut awaited_ranges: BTreeMap<ChangeId, Vec<HashRange>>,
    ) -> Vec<RepairConfirmation> {
        if !self.cached_view.replace(view.clone()).is_some_and(|old| Arc::ptr_eq(&old, view)) {
            self.candidates.clear();
        }
        let confirmations = view.stability().iterate_changes().filter_map(|(id, change)| {
            let view_version = change.view_version;
            let progress = self.changes.get_mut(&(id, view_version))?;
            let awaited_ranges = awaited_ranges.remove(&id).into_iter().flatten().collect();
            let open_ranges = progress
                .find_open_ranges(view, awaited_ranges, &mut self.candidates)
                .intersection(&change.ranges);
            // A repair that is still advancing gets one entry at its end.
            let previous_ranges = progress.last_open_ranges.replace(open_ranges.clone());
            let is_final = open_ranges.is_empty() || previous_ranges.as_ref() == Some(&open_ranges);
            // A damaged node is asked again, since it counts once it is refilled.
            for node in progress.damaged_nodes.drain() {
                progress.pending_ranges.insert(node, change.ranges.clone());
            }
            (is_final && open_ranges != change.ranges).then_some(RepairConfirmation {
                change: id,
                view_version,
                open_ranges,
            })
        });
        confirmations.collect()
    }
}

impl Replication {
    /// Asks the live nodes that have yet to repair an open change. Returns what the control log may
    /// record as repaired, and the view in which that was decided.
    pub async fn collect_confirmations(
        &self,
        tracker: &mut RepairTracker,
    ) -> (Vec<RepairConfirmation>, Arc<ClusterView>) {
        let (state, view, mut owned) =
            (&self.state, self.state.get_view(), std::mem::take(tracker));
        if view.stability().is_confirmed() {
            return (Vec::new(), view);
        }
        let view_version = view.version();
        let (queries, mut owned) =
            state.tasks.run_blocking(move || (owned.list_queries(&view), owned)).await;
        let calls = queries.iter().map(async |(node, keys)| {
            let changes = keys.iter().map(|(id, _)| *id).collect();
            let call = state.call(*node, GetRepairProgress { view_version, changes }, 0);
            timeout(CALL_TIMEOUT, call).await.ok().flatten()
        });
        let replies = join_all(calls.collect::<Vec<_>>()).await;
        // A reply may come from a new disk, which has nothing to repair.
        if !state.wait_for_read_barrier().await {
            *tracker = owned;
            return (Vec::new(), state.get_view());
        }
        let view = state.get_view();
        let evaluate_replies = move || {
            let replies = queries.into_iter().zip(replies);
            let replies = replies.filter_map(|((node, keys), reply)| Some((node, keys, reply?)));
            let awaited_ranges = owned.record_replies(replies);
            ((owned.list_confirmations(&view, awaited_ranges), view), owned)
        };
        let result;
        (result, *tracker) = state.tasks.run_blocking(evaluate_replies).await;
        result
    }
}
