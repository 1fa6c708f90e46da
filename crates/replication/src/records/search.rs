//! Decides which nodes a thorough read asks, and when their answers prove that a key is absent.
//!
//! An acknowledged record is on three of the `candidates`. It can be overlooked only if each of
//! the three is silent or has lost data, and it can return only from a silent one.

use crate::placement::{Router, SEARCH_WIDTH, has_voted, is_development_cluster, is_voting};
use hashfold_model::{NodeIndex, NodeList, Position, REPLICA_COUNT, Set};
use smallvec::SmallVec;
use std::cell::RefCell;

/// The nodes whose lack of a record says nothing about the past.
#[derive(Default)]
pub struct InconclusiveNodes {
    pub failed_nodes: Set<NodeIndex>,
    /// They answered, but repair may not have restored their lost records yet.
    pub incomplete_nodes: Set<NodeIndex>,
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
    /// The members, up or down, of which a writer may have used any three.
    candidates: NodeList,
}

impl Search {
    pub fn new(router: &Router, position: Position) -> Self {
        let view = router.view();
        let mut replica_sets: SmallVec<[NodeList; 2]> = SmallVec::new();
        if is_development_cluster(view) {
            replica_sets.push(view.select_nodes(position, REPLICA_COUNT, has_voted));
        }
        let visited_nodes = RefCell::new(NodeList::new());
        for view in router.iterate_views() {
            let holders = view.select_holders(position);
            if is_development_cluster(view) && !replica_sets.contains(&holders) {
                replica_sets.push(holders);
            }
            // The members that a write passes over now were its targets in an earlier view.
            view.select_nodes(position, SEARCH_WIDTH, |member| {
                visited_nodes.borrow_mut().push(member.index);
                member.can_hold_replicas()
            });
        }
        let mut candidates = visited_nodes.into_inner();
        candidates.sort_unstable();
        candidates.dedup();
        candidates.retain(|node| view.find_member(*node).is_some_and(has_voted));

        let mut nodes = view.select_nodes(position, SEARCH_WIDTH, |member| {
            is_voting(member) && router.is_live(member.index)
        });
        for node in &candidates {
            // The failure detector may be stale, and a call to an unreachable node fails quickly.
            if !nodes.contains(node) && view.is_up(*node) {
                nodes.push(*node);
            }
        }
        // A node that left handed over its records first, unless the disk ledger lists it as lost.
        replica_sets.retain(|set| {
            !set.is_empty() && set.iter().all(|node| view.find_member(*node).is_some())
        });
        let mut holders = view.select_holders(position);
        holders.retain(|node| nodes.contains(node));
        nodes.retain(|node| !holders.contains(node));
        let mut down_nodes = candidates.clone();
        down_nodes.retain(|node| !view.is_up(*node) && router.is_reachable(*node));
        Self { holders, other_nodes: nodes, down_nodes, replica_sets, candidates }
    }

    /// Whether a key that none of the answering nodes has is on no other node either.
    pub fn proves_absence(&self, inconclusive: &InconclusiveNodes) -> bool {
        let has_answered = |node: &NodeIndex| {
            (self.holders.contains(node) || self.other_nodes.contains(node))
                && !inconclusive.failed_nodes.contains(node)
        };
        let is_doubtful = |node: &&NodeIndex| {
            !has_answered(node) || inconclusive.incomplete_nodes.contains(*node)
        };
        let may_be_overlooked = !self.candidates.iter().all(has_answered)
            && self.candidates.iter().filter(is_doubtful).count() >= REPLICA_COUNT;
        // The view of a starting node has no candidates.
        !may_be_overlooked
            && self.candidates.iter().any(has_answered)
            && self.replica_sets.iter().all(|set| set.iter().any(has_answered))
    }
}
