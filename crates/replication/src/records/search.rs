//! Decides which nodes a thorough read asks, and when their answers prove that a key is absent.
//!
//! An acknowledged record has a full set of replicas among the `candidates`. It can be overlooked
//! only if each of them is silent or has lost data, and it can return only from a silent one.

use crate::placement::{Router, has_voted, is_development_cluster, is_voting};
use hashfold_model::{
    Candidates, ClusterView, Member, NodeIndex, NodeList, Position, REPLICA_COUNT, SEARCH_WIDTH,
    Set,
};
use smallvec::SmallVec;
use std::collections::BTreeSet;

/// The copies that an acknowledged record is assumed to have, besides those known to be lost.
#[derive(Clone, Copy)]
pub enum Redundancy<'a> {
    Full,
    /// One replica may have lost it without noticing.
    Degraded,
    /// Like `Full`, and every holder of its write's view has it, unless that is one of these nodes.
    AllHoldersExcept(&'a BTreeSet<NodeIndex>),
}

/// The nodes whose lack of a record says nothing about the past.
#[derive(Default)]
pub struct InconclusiveNodes {
    pub failed_nodes: Set<NodeIndex>,
    /// They answered, but repair may not have restored their lost records yet.
    pub incomplete_nodes: Set<NodeIndex>,
}

impl InconclusiveNodes {
    pub fn contains_node(&self, node: NodeIndex) -> bool {
        self.failed_nodes.contains(&node) || self.incomplete_nodes.contains(&node)
    }
}

pub struct Search {
    pub holders: NodeList,
    /// The live nodes that may have the record as substitutes or previous holders.
    pub other_nodes: NodeList,
    /// The candidates that are marked down but may still serve reads, as with a full disk. Their
    /// lack of a record proves nothing, since they may not know that their disk is outdated.
    pub down_nodes: NodeList,
    /// The holders of recent views of a development cluster, in which fewer than three nodes
    /// acknowledge a write. Absence needs an answer from one node of each set.
    replica_sets: SmallVec<[NodeList; 2]>,
    position: Position,
    candidates: Candidates,
}

/// Whether a record that no answering node has may be on a silent one.
pub fn may_overlook_record(
    view: &ClusterView,
    position: Position,
    candidates: &Candidates,
    is_silent: impl Fn(NodeIndex) -> bool,
    incomplete_nodes: &Set<NodeIndex>,
    redundancy: Redundancy,
) -> bool {
    if candidates.is_truncated || !candidates.nodes.iter().any(|node| is_silent(*node)) {
        return candidates.is_truncated;
    }
    let segment = view.get_segment_bounds(position);
    let is_doubtful = |node: &&NodeIndex| {
        is_silent(**node)
            || view.stability().has_lost_disk_in(**node, segment)
            || incomplete_nodes.contains(*node)
    };
    let doubtful = candidates.nodes.iter().filter(is_doubtful).chain(&candidates.removed_nodes);
    let doubtful_nodes: NodeList = doubtful.copied().collect();
    match redundancy {
        Redundancy::Full | Redundancy::AllHoldersExcept(_) => {
            doubtful_nodes.len() >= REPLICA_COUNT
                && !view.has_always_lacked_domain_spread(position, &doubtful_nodes)
        }
        Redundancy::Degraded => doubtful_nodes.len() >= REPLICA_COUNT - 1,
    }
}

/// Whether the nodes that `view` marks as down may have the only replicas at `position`.
pub fn is_unreachable(view: &ClusterView, position: Position) -> bool {
    let (candidates, is_down) = (view.list_candidates(position), |node| !view.is_up(node));
    may_overlook_record(view, position, &candidates, is_down, &Set::default(), Redundancy::Full)
}

impl Search {
    pub fn new(router: &Router, position: Position) -> Self {
        let view = router.view();
        let mut replica_sets: SmallVec<[NodeList; 2]> = SmallVec::new();
        if is_development_cluster(view) {
            replica_sets.push(view.select_nodes(position, REPLICA_COUNT, has_voted));
        }
        for view in router.iterate_views().filter(|view| is_development_cluster(view)) {
            let holders = view.select_holders(position);
            if !replica_sets.contains(&holders) {
                replica_sets.push(holders);
            }
        }
        // A node that left handed over its records first, unless the loss registry lists it as lost.
        replica_sets.retain(|set| {
            !set.is_empty() && set.iter().all(|node| view.find_member(*node).is_some())
        });

        let candidates = view.list_candidates(position);
        let mut likely_nodes = candidates.nodes.clone();
        if candidates.is_truncated {
            let segment = view.get_segment_bounds(position);
            let is_stable_holder = |member: &_| view.is_stable_holder(member, segment);
            likely_nodes.extend(view.select_nodes(position, SEARCH_WIDTH, is_stable_holder));
        }
        let mut nodes = view.select_nodes(position, SEARCH_WIDTH, |member| {
            is_voting(member) && router.is_live(member.index)
        });
        for node in likely_nodes {
            // The failure detector may be stale, and a call to an unreachable node fails quickly.
            if !nodes.contains(&node) && view.is_up(node) {
                nodes.push(node);
            }
        }
        let mut holders = view.select_holders(position);
        holders.retain(|node| nodes.contains(node));
        nodes.retain(|node| !holders.contains(node));
        let mut down_nodes = candidates.nodes.clone();
        down_nodes.retain(|node| !view.is_up(*node) && router.is_reachable(*node));
        Self { holders, other_nodes: nodes, down_nodes, replica_sets, position, candidates }
    }

    /// The nodes that have been holders in every view since the last confirmed repair.
    pub fn list_continuous_holders(&self, view: &ClusterView) -> NodeList {
        let count = REPLICA_COUNT.saturating_sub(self.candidates.removed_nodes.len());
        let is_candidate = |member: &Member| self.candidates.nodes.contains(&member.index);
        let mut nodes = view.select_nodes(self.position, count, is_candidate);
        let (stability, segment) = (view.stability(), view.get_segment_bounds(self.position));
        nodes.retain(|node| self.holders.contains(node) && stability.is_stable_in(*node, segment));
        nodes
    }

    /// Whether a key that none of the answering nodes has is on no other node either. It holds only
    /// if `view` is still current after the answers.
    pub fn proves_absence(
        &self,
        view: &ClusterView,
        inconclusive: &InconclusiveNodes,
        redundancy: Redundancy,
    ) -> bool {
        let has_answered = |node: &NodeIndex| {
            (self.holders.contains(node) || self.other_nodes.contains(node))
                && !inconclusive.failed_nodes.contains(node)
        };
        let incomplete_nodes = &inconclusive.incomplete_nodes;
        if let Redundancy::AllHoldersExcept(bypassed_nodes) = redundancy
            && self.list_continuous_holders(view).iter().any(|node| {
                has_answered(node)
                    && !incomplete_nodes.contains(node)
                    && !bypassed_nodes.contains(node)
            })
        {
            return true;
        }
        // Only once the log has a node's damage can the caller tell that a claim may be lost.
        let segment = view.get_segment_bounds(self.position);
        let is_silent = |node| {
            !has_answered(&node)
                || matches!(redundancy, Redundancy::AllHoldersExcept(_))
                    && incomplete_nodes.contains(&node)
                    && !view.stability().has_lost_disk_in(node, segment)
        };
        // The view of a starting node has no candidates.
        !may_overlook_record(
            view,
            self.position,
            &self.candidates,
            is_silent,
            incomplete_nodes,
            redundancy,
        ) && self.candidates.nodes.iter().any(has_answered)
            && self.replica_sets.iter().all(|set| set.iter().any(has_answered))
    }
}
