//! The nodes that a run may use: their capacities, and how they have answered its calls.

use crate::placement::{Candidate, Readiness};
use crate::{Refusal, WorkerCapacity};
use hashfold_model::{NodeIndex, NodeList, Resources, SlowNodes};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// How long a worker that failed a call receives no steps.
const QUARANTINE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct WorkerSet {
    /// The nodes that can execute, sorted by node.
    workers: Vec<WorkerCapacity>,
    /// The members that will execute once they return.
    absent_nodes: NodeList,
    slow_nodes: SlowNodes,
    capacities: Arc<BTreeMap<NodeIndex, Resources>>,
    /// Workers that failed, with the time from which they may be used again.
    quarantine: BTreeMap<NodeIndex, Duration>,
    /// Each node whose last reply was a refusal, with the time since which it has given that one.
    refusals: BTreeMap<NodeIndex, (Refusal, Duration)>,
}

impl WorkerSet {
    pub fn iterate_nodes(&self) -> impl ExactSizeIterator<Item = NodeIndex> + '_ {
        self.workers.iter().map(|worker| worker.node)
    }

    pub fn contains(&self, node: NodeIndex) -> bool {
        self.workers.binary_search_by_key(&node, |worker| worker.node).is_ok()
    }

    /// Returns whether `workers` changed.
    pub fn set_workers(&mut self, workers: Vec<WorkerCapacity>) -> bool {
        std::mem::replace(&mut self.workers, workers) != self.workers
    }

    /// Returns the nodes that count as slow, which are none unless another worker remains.
    pub fn set_slow_nodes(&mut self, slow_nodes: SlowNodes) -> &SlowNodes {
        let has_other_worker = self.iterate_nodes().any(|node| !slow_nodes.contains(node));
        self.slow_nodes = if has_other_worker { slow_nodes } else { SlowNodes::default() };
        &self.slow_nodes
    }

    pub fn slow_nodes(&self) -> &SlowNodes {
        &self.slow_nodes
    }

    pub fn set_members(
        &mut self,
        absent_nodes: NodeList,
        capacities: Arc<BTreeMap<NodeIndex, Resources>>,
        now: Duration,
    ) {
        absent_nodes.iter().for_each(|node| self.set_refusal(*node, Refusal::Unavailable, now));
        (self.absent_nodes, self.capacities) = (absent_nodes, capacities);
    }

    fn set_refusal(&mut self, node: NodeIndex, refusal: Refusal, now: Duration) {
        if self.refusals.get(&node).is_none_or(|(known, _)| *known != refusal) {
            self.refusals.insert(node, (refusal, now));
        }
    }

    pub fn record_reply(&mut self, node: NodeIndex, refusal: Option<Refusal>, now: Duration) {
        match refusal {
            Some(refusal) => self.set_refusal(node, refusal, now),
            None => _ = self.refusals.remove(&node),
        }
        if refusal == Some(Refusal::Unavailable) {
            self.quarantine.insert(node, now + QUARANTINE);
        }
    }

    /// They get no steps until they have accepted an empty assignment.
    pub fn iterate_full_workers(&self) -> impl Iterator<Item = NodeIndex> + '_ {
        let refusals = self.refusals.iter();
        refusals
            .filter(|(_, (refusal, _))| matches!(refusal, Refusal::DiskFull(_)))
            .map(|(node, _)| *node)
            .filter(|node| self.contains(*node))
    }

    fn get_readiness(&self, node: NodeIndex, now: Duration) -> Readiness {
        let is_quarantined = self.quarantine.get(&node).is_some_and(|end| now < *end);
        match self.refusals.get(&node).copied() {
            Some((Refusal::DiskFull(shortage), since)) => Readiness::DiskFull { shortage, since },
            Some((_, since)) if is_quarantined => Readiness::Unavailable { since },
            None if is_quarantined => Readiness::Unavailable { since: now },
            _ => Readiness::Ready,
        }
    }

    /// Omits the slow workers, unless no other is ready.
    pub fn list_ready_workers(&self, now: Duration) -> Vec<WorkerCapacity> {
        let is_ready = |w: &&WorkerCapacity| self.get_readiness(w.node, now) == Readiness::Ready;
        let mut workers = Vec::from_iter(self.workers.iter().filter(is_ready).copied());
        let is_prompt = |worker: &WorkerCapacity| !self.slow_nodes.contains(worker.node);
        if workers.iter().any(is_prompt) {
            workers.retain(is_prompt);
        }
        workers
    }

    pub fn list_candidates(&self, now: Duration) -> Vec<Candidate> {
        let present = self.iterate_nodes().map(|node| (node, self.get_readiness(node, now)));
        let absent = self.absent_nodes.iter().map(|node| {
            let since = self.refusals.get(node).map_or(now, |(_, since)| *since);
            (*node, Readiness::Unavailable { since })
        });
        let planned_workers = self.list_ready_workers(now);
        let create_candidate = |(node, readiness)| {
            let capacity = self.capacities.get(&node).copied().unwrap_or(Resources::UNBOUNDED);
            let is_memory_stale =
                matches!(self.refusals.get(&node), Some((Refusal::Unavailable, _)));
            let is_plannable = planned_workers.binary_search_by_key(&node, |w| w.node).is_ok();
            Candidate { node, capacity, is_memory_stale, readiness, is_plannable }
        };
        present.chain(absent).map(create_candidate).collect()
    }
}
