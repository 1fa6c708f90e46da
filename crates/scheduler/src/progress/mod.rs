//! A coordinator's knowledge of one run. It is soft state: a successor rebuilds it from records.
//!
//! A step is *reported* when a worker has recorded its outcome under its resolved key. It is
//! *settled* when all its demands are settled and it used exactly their values, or when its
//! computation hash was in the memo table. Only settled outcomes are recorded under computation
//! hashes (I7) or published (I4).

mod attempts;
mod charges;
mod checks;
mod demands;
mod errors;
mod hits;
mod limits;
mod manifest;
mod misses;
mod objects;
mod outcomes;
mod outputs;
mod records;
mod replanning;
mod reports;
mod retries;
mod sampling;
mod shipping;
mod steps;
mod survey;
#[cfg(test)]
mod tests;

use crate::WorkerStatus;
use crate::dispatch::Dispatcher;
use crate::planner::PlanningState;
use crate::{
    Ledger, PlacementPolicy, RunContext, Spending, StepAbort, Topology, ValueId, WaitReason,
};
use attempts::Attempts;
pub use checks::CheckPurpose;
use checks::Checks;
use hashfold_model::{Failure, Graph, Hash, Location, NodeIndex, Outcome, StepIndex};
pub use hits::RecordSummary;
pub use manifest::{Inheritance, Manifest};
use objects::StoredObjects;
use outputs::Outputs;
pub use records::ComputationRecord;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use steps::StepTable;
use survey::Survey;
pub use survey::{Lender, ValueRequests};

/// Why a step has no value that may be returned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StepError {
    Failure { failure: Failure, diagnostic: String },
    Aborted(StepAbort),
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

/// Each part owns its state and knows no other part, except those that its methods are given.
/// `Progress` passes each event on to the parts that it concerns.
pub struct Progress {
    graph: Arc<Graph>,
    hashes: Arc<Vec<Hash>>,
    topology: Arc<Topology>,
    context: RunContext,
    local_node: NodeIndex,
    policy: PlacementPolicy,
    seed: u64,

    steps: StepTable,
    outputs: Outputs,
    objects: StoredObjects,
    attempts: Attempts,
    checks: Checks,
    survey: Survey,
    dispatcher: Dispatcher,

    wait_reasons: BTreeMap<StepIndex, WaitReason>,
    needs_replanning: bool,
    plan_count: u32,
    new_records: Vec<ComputationRecord>,
    /// The charges that the driver has not taken yet.
    spending: Spending,
    ledger: Ledger,
    /// The settled steps with `is_paid`.
    paid_step_count: u64,
    /// This many demanded steps, from the first, are known to have an outcome or an error.
    closed_demand_count: usize,
    /// See [`Self::await_logged_inputs`].
    logged_inputs: Vec<StepIndex>,
    buffer: Vec<u8>,
}

impl Progress {
    /// Call the `apply_*` methods and `set_object` with what is known, then `update_plan`.
    pub fn new(
        graph: Arc<Graph>,
        hashes: Arc<Vec<Hash>>,
        outputs: Vec<StepIndex>,
        context: RunContext,
        planning: (NodeIndex, PlacementPolicy, u64),
    ) -> Self {
        let topology = Arc::new(Topology::new(&graph, &outputs));
        Self::with_topology(graph, hashes, outputs, topology, context, planning)
    }

    /// Like [`Self::new`], with the topology of `graph` and `outputs`.
    pub fn with_topology(
        graph: Arc<Graph>,
        hashes: Arc<Vec<Hash>>,
        outputs: Vec<StepIndex>,
        topology: Arc<Topology>,
        context: RunContext,
        (local_node, policy, seed): (NodeIndex, PlacementPolicy, u64),
    ) -> Self {
        Self {
            steps: StepTable::new(&graph, &outputs),
            outputs: Outputs::new(outputs),
            objects: StoredObjects::new(graph.objects().len()),
            attempts: Attempts::default(),
            checks: Checks::default(),
            survey: Survey::default(),
            dispatcher: Dispatcher::new(graph.step_count(), context.depth > 0),
            spending: Spending::default(),
            ledger: Ledger::default(),
            paid_step_count: 0,
            closed_demand_count: 0,
            logged_inputs: Vec::new(),
            graph,
            hashes,
            topology,
            context,
            local_node,
            policy,
            seed,
            wait_reasons: BTreeMap::new(),
            needs_replanning: true,
            plan_count: 0,
            new_records: Vec::new(),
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
        self.outputs.steps()
    }

    /// The steps that the outputs demand, in topological order.
    pub fn demanded_steps(&self) -> &[StepIndex] {
        self.topology.order()
    }

    /// `now` is the time since the run began, and never decreases.
    pub fn set_time(&mut self, now: Duration) {
        self.dispatcher.now = now;
    }

    pub fn get_resolution(&self, step: StepIndex) -> StepResolution<'_> {
        let state = &self.steps[step];
        // A published output outlives an abort of an ancestor, unless that must be checked too.
        let is_valid_alone = state.is_published && !state.is_lost() && !self.context.executes_twice;
        let is_fault = |cause| self.steps.errors[&cause] == StepError::DeterminismFault;
        match (state.cause, state.get_outcome()) {
            (Some(cause), _) if cause == step || !is_valid_alone || is_fault(cause) => {
                StepResolution::Error { cause, error: &self.steps.errors[&cause] }
            }
            (_, Some(outcome)) if state.is_settled() => StepResolution::Settled(outcome),
            _ => StepResolution::Pending,
        }
    }

    pub fn find_value(&self, step: StepIndex) -> Option<&Location> {
        self.steps[step].find_value()
    }

    pub fn get_diagnostic(&self, step: StepIndex) -> &str {
        self.steps.get_diagnostic(step)
    }

    pub fn is_published(&self, step: StepIndex) -> bool {
        self.steps[step].is_published
    }

    /// Whether the output has an error, a settled failure, or a settled value that is ready.
    fn is_output_complete(&self, step: StepIndex) -> bool {
        match self.get_resolution(step) {
            StepResolution::Pending => false,
            StepResolution::Settled(Outcome::Value(_)) => self.steps[step].is_persisted,
            StepResolution::Settled(Outcome::Failure(_)) | StepResolution::Error { .. } => true,
        }
    }

    /// Whether the output is complete, and was executed twice if the job asks for that.
    pub fn is_output_returnable(&self, step: StepIndex) -> bool {
        self.is_output_complete(step) && self.has_required_check(step)
    }

    pub fn list_faulted_steps(&self) -> Vec<StepIndex> {
        let faults =
            self.steps.errors.iter().filter(|(_, error)| **error == StepError::DeterminismFault);
        faults.map(|(step, _)| *step).collect()
    }

    /// Whether every output is complete and every check has finished.
    pub fn is_finished(&mut self) -> bool {
        while self.outputs.find_first_open().is_some_and(|step| self.is_output_complete(step)) {
            self.outputs.close_first();
        }
        self.outputs.find_first_open().is_none()
            && self.checks.is_empty()
            && !self.has_open_demand()
    }

    /// An error other than a deterministic failure, if any step has one.
    pub fn find_abort(&self) -> Option<&StepError> {
        self.steps.errors.values().find(|error| !matches!(error, StepError::Failure { .. }))
    }

    /// Each worker's totals over all its sessions.
    pub fn iterate_worker_totals(&self) -> impl Iterator<Item = (NodeIndex, WorkerStatus)> + '_ {
        self.dispatcher.iterate_totals()
    }

    /// The states of up to `limit` steps that keep the run from finishing, for a debug log.
    pub fn describe_open_steps(&self, limit: usize) -> Vec<String> {
        let is_open = |step: &&StepIndex| {
            let state = &self.steps[**step];
            self.dispatcher.find_worker(**step).is_some()
                || state.is_lost()
                || state.is_reported()
                || state.is_output && !self.is_output_complete(**step)
        };
        let describe = |step: &StepIndex| {
            let (operation, edges) = (self.graph.get_operation(*step), self.graph.get_edges(*step));
            let (state, placement) = (&self.steps[*step], self.dispatcher.get_placement(*step));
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
        self.steps.check_invariants(&self.graph, self.topology.order());
        self.checks.check_invariants(&self.steps);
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
            ValueId::Object(index) => self.objects.locations[index as usize].as_ref(),
            // The planner's order would otherwise miss the cache for every input of a new graph.
            ValueId::Step(_) if self.plan_count == 0 && self.steps.settled_count() == 0 => None,
            ValueId::Step(step) => self.steps[step].find_available_value(),
        }
    }

    fn find_producer(&self, step: StepIndex) -> Option<NodeIndex> {
        self.dispatcher.find_worker(step)
    }

    #[inline]
    fn list_excluded_nodes(&self, step: StepIndex) -> &[NodeIndex] {
        self.attempts.list_excluded_nodes(step)
    }
}
