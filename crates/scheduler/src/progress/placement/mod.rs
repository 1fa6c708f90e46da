//! Decides which steps must run and where, and tells the workers.

mod attempts;
mod blocked_checks;
mod misses;
mod objects;
mod partition;
mod replanning;
mod retries;
mod shipping;
mod slow_workers;
mod takeover;
mod value_probe;

pub use value_probe::{PinHolder, ValueRequests};

use crate::dispatch::Dispatcher;
use crate::progress::dependencies::{Dependencies, ReportEffect};
use crate::progress::verification::Verification;
use crate::{PlacementPolicy, ValueId, WaitReason};
use attempts::Attempts;
use hashfold_model::{Graph, Location, NodeIndex, NodeList, StepIndex};
use objects::StoredObjects;
use partition::PartitionPlacement;
use std::collections::BTreeMap;
use std::time::Duration;
use value_probe::ValueProbe;

/// A run asks about the holder of each value, and each answer takes locks.
fn memoize_verdicts(is_reachable: impl Fn(NodeIndex) -> bool) -> impl FnMut(NodeIndex) -> bool {
    let mut verdicts = hashfold_model::Map::default();
    move |node| *verdicts.entry(node).or_insert_with(|| is_reachable(node))
}

pub(super) struct Placement {
    pub policy: PlacementPolicy,
    pub seed: u64,
    pub max_gatherer_count: usize,
    pub fast_nodes: Vec<NodeIndex>,
    pub objects: StoredObjects,
    pub attempts: Attempts,
    pub dispatcher: Dispatcher,
    pub partition: PartitionPlacement,
    probe: ValueProbe,
    evictions: BTreeMap<NodeIndex, slow_workers::Eviction>,
    /// The pending checks that no worker was allowed to execute at the last plan.
    blocked_checks: Vec<StepIndex>,
    wait_reasons: BTreeMap<StepIndex, WaitReason>,
    needs_replanning: bool,
    plan_count: u32,
    /// A plan of this owner has ranked its steps.
    has_ranks: bool,
}

impl Placement {
    pub fn new(
        graph: &Graph,
        context: &crate::RunContext,
        policy: PlacementPolicy,
        seed: u64,
    ) -> Self {
        Self {
            policy,
            seed,
            max_gatherer_count: 0,
            fast_nodes: Vec::new(),
            objects: StoredObjects::new(graph.objects().len()),
            attempts: Attempts::default(),
            dispatcher: Dispatcher::new(graph.step_count(), context),
            partition: PartitionPlacement::default(),
            probe: ValueProbe::default(),
            evictions: BTreeMap::new(),
            blocked_checks: Vec::new(),
            wait_reasons: BTreeMap::new(),
            needs_replanning: true,
            plan_count: 0,
            has_ranks: false,
        }
    }

    /// The next plan is assigned. After a split, it ranks no step.
    pub fn end_holding(&mut self, is_split: bool) {
        self.partition.min_held_step_count = None;
        self.has_ranks |= is_split;
        self.needs_replanning = true;
    }

    pub fn request_plan(&mut self) {
        self.needs_replanning = true;
    }

    /// `node` has reported an outcome of `step`. It `was_assignee` when the report arrived.
    #[inline]
    pub fn handle_outcome(
        &mut self,
        dependencies: &Dependencies,
        verification: &Verification,
        (node, was_assignee): (NodeIndex, bool),
        step: StepIndex,
        effect: ReportEffect,
    ) {
        self.dispatcher.record_report(step);
        self.attempts.record_success(step);
        match effect {
            ReportEffect::FirstOutcome | ReportEffect::Recomputation => {
                if effect == ReportEffect::FirstOutcome || !verification.is_pending(step) {
                    self.dispatcher.unassign_step(step, Some(node));
                }
                self.probe.discard_answer(step);
                if dependencies.steps[step].find_value().is_some() {
                    self.announce_value(dependencies, step, was_assignee);
                }
            }
            ReportEffect::Duplicate | ReportEffect::Conflict if was_assignee => {
                self.dispatcher.unassign_step(step, Some(node));
                self.needs_replanning |= effect == ReportEffect::Conflict;
            }
            ReportEffect::Duplicate | ReportEffect::Conflict => {}
        }
    }

    pub fn handle_new_check(&mut self, step: StepIndex, avoided_nodes: NodeList) {
        self.attempts.open_attempt(step).history.avoided_nodes = avoided_nodes;
        self.dispatcher.unassign_step(step, None);
        self.needs_replanning = true;
    }

    /// `node` gets `step` only if no other worker can execute it.
    pub fn avoid_worker(&mut self, step: StepIndex, node: NodeIndex) {
        self.attempts.open_attempt(step).history.avoid_node(node);
    }

    pub fn handle_ended_check(&mut self, step: StepIndex) {
        self.attempts.open_attempt(step).history.avoided_nodes.clear();
    }

    /// `now` is the time since the run began, and never decreases.
    pub fn set_time(&mut self, now: Duration) {
        self.dispatcher.now = now;
    }

    pub fn count_assigned_steps(&self) -> usize {
        self.dispatcher.assigned_count()
    }

    pub fn has_workers(&self) -> bool {
        self.dispatcher.worker_count() > 0
    }

    #[inline]
    pub fn find_location<'a>(
        &'a self,
        dependencies: &'a Dependencies,
        value: ValueId,
    ) -> Option<&'a Location> {
        match value {
            ValueId::Object(index) => self.objects.locations[index as usize].as_ref(),
            // The planner's order would otherwise miss the cache for every input of a new graph.
            ValueId::Step(_) if self.plan_count == 0 && dependencies.steps.settled_count() == 0 => {
                None
            }
            ValueId::Step(step) => dependencies.steps[step].find_available_value(),
        }
    }
}
