//! A coordinator's knowledge of one run. It is soft state: a successor rebuilds it from records.
//!
//! A step is *reported* when a worker has recorded its outcome under its resolved key. It is
//! *settled* when all its demands are settled and it used exactly their values, or when its
//! computation hash was in the memo table. Only settled outcomes are recorded under computation
//! hashes (I7) or published (I4).

mod charges;
mod checks;
mod errors;
mod hits;
mod limits;
mod misses;
mod outcomes;
mod persistence;
mod records;
mod replanning;
mod reports;
mod restoration;
mod sampling;
mod shipping;
#[cfg(test)]
mod tests;

pub use misses::LOST_OBJECT_SUFFIX;

use crate::WorkerStatus;
use crate::dispatch::Dispatcher;
use crate::planner::PlanningState;
use crate::{Ledger, PlacementPolicy, RunContext, Spending, Topology, ValueId};
use bytes::Bytes;
pub use checks::CheckPurpose;
use hashfold_model::{
    Failure, Graph, Hash, Location, Map, NodeIndex, NodeList, Operation, Outcome, StepIndex,
    Witness,
};
pub use hits::RecordSummary;
pub use records::ComputationRecord;
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

/// Why a step has no value that may be returned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StepError {
    Failure { failure: Failure, diagnostic: String },
    Aborted(String),
    DeterminismFault,
}

pub enum StepResolution<'a> {
    Pending,
    /// The step's own outcome, which may be a failure.
    Settled(Outcome),
    /// The step has no outcome because of `cause`: itself, or a step that it depends on.
    Error {
        cause: StepIndex,
        error: &'a StepError,
    },
}

#[derive(Clone, Debug, Default)]
struct StepState {
    /// The value, once reported. Its holders are empty if they are unknown.
    value: Option<Location>,
    /// The failure, once reported.
    failure: Option<Failure>,
    key_prefix: u64,
    executor: Option<NodeIndex>,
    witness: Option<Witness>,
    /// From the first plan that had the step.
    rank: u32,
    /// The step whose entry in `Progress::errors` prevents this one from having an outcome.
    cause: Option<StepIndex>,
    unsettled_input_count: u32,
    /// How often the step's value, or a value that it awaited, was found missing.
    loss_count: u8,
    /// How often an attempt at the step missed any object.
    miss_count: u8,
    timeout_count: u8,
    /// It reads more on its first worker than its arguments show.
    is_immovable: bool,
    /// The bytes of `value` are freed once its consumer has finished.
    is_transient: bool,
    is_output: bool,
    is_settled: bool,
    is_published: bool,
    /// The bytes of `value` are believed to be gone.
    is_lost: bool,
    is_persisted: bool,
    /// The outcome comes from an execution of this run, and not from the memo table.
    was_executed: bool,
    /// The tenant has paid for it, or for a step that demands it.
    is_paid: bool,
    has_origin: bool,
    /// It, or a step that demands it, had an outcome in an earlier run.
    has_lifted_limits: bool,
    /// The outcome came from one replica, whose record may never have been acknowledged.
    is_unconfirmed: bool,
    /// This run executed the step, or an earlier run of the job may have.
    is_sampling_candidate: bool,
    check: Option<CheckPurpose>,
}

impl StepState {
    fn get_outcome(&self) -> Option<Outcome> {
        let value = self.value.as_ref().map(|location| Outcome::Value(location.handle));
        value.or(self.failure.map(Outcome::Failure))
    }

    fn find_available_value(&self) -> Option<&Location> {
        self.value.as_ref().filter(|_| !self.is_lost)
    }
}

pub struct Progress {
    graph: Arc<Graph>,
    hashes: Arc<Vec<Hash>>,
    topology: Arc<Topology>,
    context: RunContext,
    local_node: NodeIndex,
    policy: PlacementPolicy,
    seed: u64,
    sampling_threshold: u64,

    steps: Vec<StepState>,
    outputs: Vec<StepIndex>,
    /// `None` until the object is located, and again after it is found missing.
    objects: Vec<Option<Location>>,
    literals: Map<u32, Bytes>,
    /// The graph's operations that have been shipped. Assignments share them.
    operations: Vec<Option<Arc<Operation>>>,
    errors: BTreeMap<StepIndex, StepError>,
    diagnostics: Map<StepIndex, String>,
    exclusions: Map<StepIndex, NodeList>,
    /// The nodes that could not compile a module of the step.
    compiler_failures: Map<StepIndex, BTreeSet<NodeIndex>>,
    /// The node for a step's next assignment, where it has its inputs.
    preferred_workers: Map<StepIndex, NodeIndex>,
    check_outcomes: BTreeMap<StepIndex, (Option<Witness>, Outcome)>,

    dispatcher: Dispatcher,
    needs_replanning: bool,
    plan_count: u32,

    /// Outputs before this position in `outputs` are complete.
    output_cursor: usize,
    pending_check_count: usize,
    settled_count: u64,
    new_records: Vec<ComputationRecord>,
    unpersisted_outputs: Vec<StepIndex>,
    unlocated_objects: BTreeSet<u32>,
    missing_objects: BTreeSet<Hash>,
    misses: misses::Misses,
    restoration: restoration::Restoration,
    /// The charges that the driver has not taken yet.
    spending: Spending,
    ledger: Ledger,
    /// The settled steps with `is_paid`.
    paid_step_count: u64,
    buffer: Vec<u8>,
}

impl Progress {
    /// Call the `apply_*` methods and `set_object` with what is known, then `update_plan`.
    pub fn new(
        graph: Arc<Graph>,
        hashes: Arc<Vec<Hash>>,
        outputs: Vec<StepIndex>,
        context: RunContext,
        (local_node, policy, seed): (NodeIndex, PlacementPolicy, u64),
    ) -> Self {
        let topology = Arc::new(Topology::new(&graph, &outputs));
        let mut steps: Vec<StepState> = (0..graph.step_count() as StepIndex)
            .map(|step| StepState {
                unsettled_input_count: graph.iterate_demands(step).count() as u32,
                ..StepState::default()
            })
            .collect();
        outputs.iter().for_each(|output| steps[*output as usize].is_output = true);
        Self {
            objects: vec![None; graph.objects().len()],
            operations: vec![None; graph.operations().len()],
            dispatcher: Dispatcher::new(graph.step_count(), context.depth > 0),
            spending: Spending::default(),
            ledger: Ledger::default(),
            paid_step_count: 0,
            graph,
            hashes,
            topology,
            context,
            local_node,
            policy,
            seed,
            sampling_threshold: 0,
            steps,
            outputs,
            literals: Map::default(),
            errors: BTreeMap::new(),
            diagnostics: Map::default(),
            exclusions: Map::default(),
            compiler_failures: Map::default(),
            preferred_workers: Map::default(),
            check_outcomes: BTreeMap::new(),
            needs_replanning: true,
            plan_count: 0,
            output_cursor: 0,
            pending_check_count: 0,
            settled_count: 0,
            new_records: Vec::new(),
            unpersisted_outputs: Vec::new(),
            unlocated_objects: BTreeSet::new(),
            missing_objects: BTreeSet::new(),
            misses: misses::Misses::default(),
            restoration: restoration::Restoration::None,
            buffer: Vec::new(),
        }
    }

    pub fn graph(&self) -> &Arc<Graph> {
        &self.graph
    }

    pub fn hashes(&self) -> &Arc<Vec<Hash>> {
        &self.hashes
    }

    pub fn context(&self) -> &RunContext {
        &self.context
    }

    pub fn outputs(&self) -> &[StepIndex] {
        &self.outputs
    }

    /// The steps that the outputs demand, in topological order.
    pub fn demanded_steps(&self) -> &[StepIndex] {
        self.topology.order()
    }

    /// `now` is the time since the run began, and never decreases.
    pub fn set_time(&mut self, now: Duration) {
        self.dispatcher.now = now;
    }

    pub fn set_object(&mut self, index: u32, location: Location) {
        self.objects[index as usize] = Some(location);
        self.needs_replanning |= self.unlocated_objects.remove(&index);
    }

    /// Sends a small object with every assignment that names it.
    pub fn set_literal(&mut self, index: u32, bytes: Bytes) {
        self.literals.insert(index, bytes);
    }

    /// Objects that steps wait for. Pass each to `set_object` once it is available.
    pub fn unlocated_objects(&self) -> &BTreeSet<u32> {
        &self.unlocated_objects
    }

    /// The hashes that workers could not fetch. Some are intermediates, which are recomputed.
    pub fn take_missing_objects(&mut self) -> BTreeSet<Hash> {
        std::mem::take(&mut self.missing_objects)
    }

    pub fn get_resolution(&self, step: StepIndex) -> StepResolution<'_> {
        let state = &self.steps[step as usize];
        // A published output outlives an abort of an ancestor, unless that must be checked too.
        let is_valid_alone = state.is_published && !state.is_lost && !self.context.executes_twice;
        let is_fault = |cause| self.errors[&cause] == StepError::DeterminismFault;
        match (state.cause, state.get_outcome()) {
            (Some(cause), _) if cause == step || !is_valid_alone || is_fault(cause) => {
                StepResolution::Error { cause, error: &self.errors[&cause] }
            }
            (_, Some(outcome)) if state.is_settled => StepResolution::Settled(outcome),
            _ => StepResolution::Pending,
        }
    }

    pub fn find_value(&self, step: StepIndex) -> Option<&Location> {
        self.steps[step as usize].value.as_ref()
    }

    pub fn get_diagnostic(&self, step: StepIndex) -> &str {
        self.diagnostics.get(&step).map_or("", String::as_str)
    }

    pub fn is_published(&self, step: StepIndex) -> bool {
        self.steps[step as usize].is_published
    }

    /// Whether the output has an error, a settled failure, or a settled value that is ready.
    fn is_output_complete(&self, step: StepIndex) -> bool {
        match self.get_resolution(step) {
            StepResolution::Pending => false,
            StepResolution::Settled(Outcome::Value(_)) => self.steps[step as usize].is_persisted,
            StepResolution::Settled(Outcome::Failure(_)) | StepResolution::Error { .. } => true,
        }
    }

    /// Whether the output is complete, and was executed twice if the job asks for that.
    pub fn is_output_returnable(&self, step: StepIndex) -> bool {
        let is_checked = self.pending_check_count == 0 && self.check_outcomes.contains_key(&step);
        self.is_output_complete(step) && (is_checked || !self.context.executes_twice)
    }

    pub fn list_faulted_steps(&self) -> Vec<StepIndex> {
        let faults = self.errors.iter().filter(|(_, error)| **error == StepError::DeterminismFault);
        faults.map(|(step, _)| *step).collect()
    }

    /// Whether every output is complete and every check has finished.
    pub fn is_finished(&mut self) -> bool {
        while self.outputs.get(self.output_cursor).is_some_and(|s| self.is_output_complete(*s)) {
            self.output_cursor += 1;
        }
        self.output_cursor == self.outputs.len() && self.pending_check_count == 0
    }

    /// An error other than a deterministic failure, if any step has one.
    pub fn find_abort(&self) -> Option<&StepError> {
        self.errors.values().find(|error| !matches!(error, StepError::Failure { .. }))
    }

    /// Each worker's totals over all its sessions.
    pub fn iterate_worker_totals(&self) -> impl Iterator<Item = (NodeIndex, WorkerStatus)> + '_ {
        self.dispatcher.iterate_totals()
    }

    /// The states of up to `limit` steps that keep the run from finishing, for a debug log.
    pub fn describe_open_steps(&self, limit: usize) -> Vec<String> {
        let is_open = |step: &&StepIndex| {
            let state = &self.steps[**step as usize];
            self.dispatcher.find_worker(**step).is_some()
                || state.is_lost
                || !state.is_settled && state.get_outcome().is_some()
                || state.is_output && !self.is_output_complete(**step)
        };
        let describe = |step: &StepIndex| {
            let (operation, edges) = (self.graph.get_operation(*step), self.graph.get_edges(*step));
            let (state, placement) =
                (&self.steps[*step as usize], self.dispatcher.get_placement(*step));
            format!("{step}: {operation:?} {edges:?} {state:?} {placement:?}")
        };
        self.topology.order().iter().filter(is_open).take(limit).map(describe).collect()
    }

    /// Takes time linear in the graph.
    ///
    /// # Panics
    /// If a count that is kept incrementally is wrong.
    pub fn check_invariants(&self) {
        self.dispatcher.check_invariants();
        let check_count = self.steps.iter().filter(|state| state.check.is_some()).count();
        assert_eq!(self.pending_check_count, check_count);
        for step in self.topology.order() {
            let is_unsettled = |input: &StepIndex| {
                let state = &self.steps[*input as usize];
                !state.is_settled || state.failure.is_some()
            };
            let expected_count = self.graph.iterate_demands(*step).filter(is_unsettled).count();
            let state = &self.steps[*step as usize];
            assert_eq!(state.unsettled_input_count as usize, expected_count, "step {step}");
            assert!(!state.is_settled || state.get_outcome().is_some(), "step {step}");
        }
    }

    pub fn count_assigned_steps(&self) -> usize {
        self.dispatcher.assigned_count()
    }

    pub fn has_workers(&self) -> bool {
        self.dispatcher.worker_count() > 0
    }
}

impl PlanningState for Progress {
    #[inline]
    fn find_location(&self, value: ValueId) -> Option<&Location> {
        match value {
            ValueId::Object(index) => self.objects[index as usize].as_ref(),
            ValueId::Step(step) => self.steps[step as usize].find_available_value(),
        }
    }

    fn find_producer(&self, step: StepIndex) -> Option<NodeIndex> {
        self.dispatcher.find_worker(step)
    }

    #[inline]
    fn list_excluded_nodes(&self, step: StepIndex) -> &[NodeIndex] {
        self.exclusions.get(&step).map_or(&[], |nodes| nodes)
    }
}
