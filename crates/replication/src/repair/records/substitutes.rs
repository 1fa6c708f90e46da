//! Chooses the nodes to which a repair or a handoff sends data.
//!
//! A holder that refuses is replaced by the next node in the order, as in a write. One that does not
//! answer is not replaced: it may only be restarting, and is marked down otherwise.

use crate::placement::{Router, SEARCH_WIDTH};
use crate::state::CallFailure;
use futures::future::join_all;
use hashfold_model::{ClusterView, Map, Member, NodeIndex, NodeList, Position, REPLICA_COUNT};

/// The holders of `position` and then their substitutes, `max_count` in all, and only those
/// ahead of `last_node`. A handoff passes its own node, so that data only moves toward its holders.
pub fn list_candidates(
    view: &ClusterView,
    position: Position,
    max_count: usize,
    last_node: Option<NodeIndex>,
) -> NodeList {
    let nodes = view.select_nodes(position, max_count, Member::can_hold_replicas);
    nodes.into_iter().take_while(|node| Some(*node) != last_node).collect()
}

/// The nodes to which a pass sends nothing more.
#[derive(Default)]
pub struct Failures(Map<NodeIndex, CallFailure>);

impl Failures {
    pub fn insert(&mut self, node: NodeIndex, failure: CallFailure) {
        self.0.insert(node, failure);
    }

    pub fn extend(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub fn contains(&self, node: NodeIndex) -> bool {
        self.0.contains_key(&node)
    }

    /// Whether each of `nodes` is live, and has answered all its calls.
    pub fn have_answered(&self, router: &Router, nodes: &[NodeIndex]) -> bool {
        let has_answered = |node: &NodeIndex| self.0.get(node) != Some(&CallFailure::Unanswered);
        nodes.iter().all(|node| router.is_live(*node) && has_answered(node))
    }
}

/// The destinations of the records of one ring segment.
pub struct Targets<'a> {
    router: &'a Router,
    position: Position,
    /// Starts with the holders.
    candidates: NodeList,
    copy_count: usize,
}

impl<'a> Targets<'a> {
    /// `last_node` must not be a holder.
    pub fn new(router: &'a Router, position: Position, last_node: Option<NodeIndex>) -> Self {
        let candidates = list_candidates(router.view(), position, SEARCH_WIDTH, last_node);
        Self { router, position, candidates, copy_count: REPLICA_COUNT }
    }

    /// The destinations of the segment's records that need `copy_count` copies.
    pub fn with_copy_count(&self, copy_count: usize) -> Self {
        Self { candidates: self.candidates.clone(), copy_count, ..*self }
    }

    pub fn get_holders(&self) -> &[NodeIndex] {
        &self.candidates[..self.copy_count.min(self.candidates.len())]
    }

    pub fn may_accept(&self, failures: &Failures) -> bool {
        let usable_nodes = self.candidates.iter().filter(|node| !failures.contains(**node));
        failures.have_answered(self.router, self.get_holders())
            && usable_nodes.count() >= self.get_holders().len()
    }

    /// Calls `send` until as many nodes as there are holders have accepted, and span failure domains.
    /// Returns those nodes if they have, and the new failures.
    pub async fn send_page<F: Future<Output = Result<(), CallFailure>>>(
        &self,
        known_failures: &Failures,
        send: impl Fn(NodeIndex) -> F,
    ) -> (Option<NodeList>, Failures) {
        let (view, holders) = (self.router.view(), self.get_holders());
        let (mut replicas, mut failures) = (NodeList::new(), Failures::default());
        let mut untried_nodes =
            self.candidates.iter().copied().filter(|node| !known_failures.contains(*node));
        loop {
            let nodes: NodeList = if replicas.len() < holders.len() {
                untried_nodes.by_ref().take(holders.len() - replicas.len()).collect()
            } else if view.lacks_domain_spread(self.position, &replicas) {
                let domain = view.find_domain(replicas[0]);
                untried_nodes.find(|node| view.find_domain(*node) != domain).into_iter().collect()
            } else {
                return (Some(replicas), failures);
            };
            let replies = join_all(nodes.iter().map(|node| send(*node))).await;
            for (node, reply) in nodes.iter().zip(replies) {
                match reply {
                    Ok(()) => replicas.push(*node),
                    Err(failure) => failures.insert(*node, failure),
                }
            }
            let have_answered = |failures: &Failures| failures.have_answered(self.router, holders);
            let may_substitute = have_answered(known_failures) && have_answered(&failures);
            if nodes.is_empty() || replicas.len() < holders.len() && !may_substitute {
                return (None, failures);
            }
        }
    }
}
