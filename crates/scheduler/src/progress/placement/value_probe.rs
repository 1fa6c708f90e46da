//! Finds out which values still exist before steps are planned again, and keeps those live.
//!
//! A value whose consumers have ended or left their worker may have been evicted. So the coordinator
//! acquires a remote pin of each value that a replanned step reads, and the step of one without a
//! holder is planned too. Ancestors are requested in advance, or each level of the graph would take
//! a round trip.

use crate::dispatch::Dispatcher;
use crate::progress::dependencies::{Availability, StepTable};
use crate::{Topology, WorkerCapacity};
use hashfold_model::{Graph, Handle, Location, Map, NodeIndex, Set, StepIndex};
use std::collections::BTreeMap;

/// The levels of ancestors that each round requests. Values that are still unknown after the last
/// round have been produced since the first, and are assumed to exist.
const ROUND_LEVEL_COUNTS: [u32; 4] = [4, 32, 256, u32::MAX];

/// A handover leaves copies that the coordinator does not know of, so after a failure every worker is
/// asked, as long as the requests of a round list at most this many values together.
const MAX_BROADCAST_VALUE_COUNT: usize = 1 << 16;

/// The values to pin on each node.
pub type ValueRequests = BTreeMap<NodeIndex, Vec<(StepIndex, Handle)>>;

#[derive(Clone, Copy, Debug)]
pub struct PinHolder {
    pub node: NodeIndex,
    /// The node also has every object that the value reaches.
    pub has_closure: bool,
}

/// What a probe reads of its run.
pub(crate) struct ProbedRun<'a> {
    pub graph: &'a Graph,
    pub topology: &'a Topology,
    pub steps: &'a StepTable,
    pub dispatcher: &'a Dispatcher,
    /// The workers that may have any value, in a run that has executed steps.
    pub workers: &'a [WorkerCapacity],
}

impl ProbedRun<'_> {
    fn create_requests(&self, values: &[(StepIndex, &Location)]) -> ValueRequests {
        let is_broadcast = values.len() * self.workers.len() <= MAX_BROADCAST_VALUE_COUNT;
        let workers = if is_broadcast { self.workers } else { &[] };
        let mut requests = ValueRequests::new();
        for (step, Location { handle, holders }) in values {
            let others = workers.iter().map(|worker| worker.node);
            let mut nodes: Vec<NodeIndex> =
                holders.iter().copied().chain(self.iterate_readers(*step)).chain(others).collect();
            // A value that was recomputed on a slow node is not doubtful, and so is not recomputed again.
            // Otherwise the probe waits for no slow node.
            let is_doubtful = self.steps[*step].availability == Availability::Doubtful;
            let slow_nodes = self.dispatcher.worker_set.slow_nodes();
            nodes.retain(|node| {
                !slow_nodes.has_slow_io(*node) || !is_doubtful && holders.contains(node)
            });
            nodes.sort_unstable();
            nodes.dedup();
            nodes.into_iter().for_each(|n| requests.entry(n).or_default().push((*step, *handle)));
        }
        requests
    }

    fn iterate_readers(&self, step: StepIndex) -> impl Iterator<Item = NodeIndex> {
        let consumers = self.topology.sample_consumers(step);
        consumers
            .filter_map(|step| self.dispatcher.find_worker(*step).or(self.steps[*step].executor))
    }
}

#[derive(Default)]
pub(crate) struct ValueProbe {
    holders: Map<StepIndex, PinHolder>,
    /// The values that were requested for the next plan.
    requested_steps: Set<StepIndex>,
    /// Those of them that an unfinished step on some worker refers to.
    awaited_steps: Set<StepIndex>,
    unsent_requests: Option<ValueRequests>,
    is_running: bool,
    round_count: usize,
}

impl ValueProbe {
    pub fn is_running(&self) -> bool {
        self.is_running
    }

    pub fn find_holder(&self, step: StepIndex) -> Option<PinHolder> {
        self.holders.get(&step).copied()
    }

    /// Whether `find_holder` is the nodes' answer.
    pub fn has_answer(&self, step: StepIndex) -> bool {
        self.holders.contains_key(&step) || self.requested_steps.contains(&step)
    }

    pub fn is_awaited(&self, step: StepIndex) -> bool {
        self.awaited_steps.contains(&step)
    }

    /// Requests the values of `steps` and of their ancestors. Returns false if the plan must not wait.
    pub fn start_round(&mut self, steps: Vec<StepIndex>, run: &ProbedRun) -> bool {
        let level_count = ROUND_LEVEL_COUNTS.get(self.round_count);
        let Some(level_count) = level_count.filter(|_| !steps.is_empty()) else { return false };
        let mut visited: Set<StepIndex> = steps.iter().copied().collect();
        let (mut values, mut level) = (Vec::new(), steps);
        for _ in 0..*level_count {
            if level.is_empty() {
                break;
            }
            for step in std::mem::take(&mut level) {
                let state = &run.steps[step];
                if let Some(value) = state.find_available_value().filter(|_| !self.has_answer(step))
                {
                    self.requested_steps.insert(step);
                    values.push((step, value));
                }
                let is_new = |input: &StepIndex| {
                    run.steps[*input].find_value().is_some() && visited.insert(*input)
                };
                level.extend(run.graph.iterate_demands(step).filter(is_new));
            }
        }
        (self.unsent_requests, self.is_running) = (Some(run.create_requests(&values)), true);
        self.round_count += 1;
        true
    }

    pub fn take_requests(&mut self) -> Option<ValueRequests> {
        self.unsent_requests.take()
    }

    pub fn finish_round(
        &mut self,
        holders: impl Iterator<Item = (StepIndex, PinHolder)>,
        awaited_steps: &[StepIndex],
    ) {
        self.holders.extend(holders);
        self.awaited_steps.extend(awaited_steps);
        self.is_running = false;
    }

    /// The next plan asks again for each value that is not pinned.
    pub fn finish_plan(&mut self) {
        (self.requested_steps, self.awaited_steps, self.round_count) = Default::default();
    }

    /// Discards the answer for a value that has been missed or produced since.
    pub fn discard_answer(&mut self, step: StepIndex) {
        self.holders.remove(&step);
        self.requested_steps.remove(&step);
    }

    /// Ends the remote pins for which `is_needed` is false.
    pub fn retain_pins(&mut self, is_needed: impl Fn(StepIndex, PinHolder) -> bool) {
        self.holders.retain(|step, holder| is_needed(*step, *holder));
    }
}
