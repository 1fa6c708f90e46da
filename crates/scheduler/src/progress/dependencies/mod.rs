//! The outcomes and errors of a run's steps. It knows no other part, and emits [`StepEvent`]s.
//!
//! A step is *reported* when a worker has recorded its outcome under its resolved key. It is
//! *settled* when all its demands are settled and it used exactly their values, or when its
//! computation hash was in the memo table. Only settled outcomes are recorded under computation
//! hashes (I7) or published (I4).

mod attributes;
mod demands;
mod errors;
mod faults;
mod hits;
mod imports;
mod limits;
mod manifest;
mod outcomes;
mod outputs;
mod records;
mod steps;

pub(super) use attributes::*;
pub use faults::FaultVisibility;
pub use hits::RecordSummary;
pub use manifest::{Inheritance, Manifest};
pub(super) use outcomes::ReportEffect;
pub use records::ComputationRecord;
pub(super) use steps::StepTable;

use crate::{RunContext, StepAbort, Topology};
use faults::DeferredFault;
use hashfold_model::{Failure, Graph, Hash, Location, Map, NodeIndex, Outcome, StepIndex};
use outputs::Outputs;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;

/// Why a step has no value that may be returned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

#[derive(Clone, Copy)]
pub(super) enum StepEvent {
    Settled(StepIndex),
    /// A reported step used other values than its demands settled on, and must run again.
    OutcomeDiscarded,
    /// The step will have no value. Its consumers are blocked next.
    Failed(StepIndex),
    /// The step must not run, because it or an ancestor has an error.
    Blocked(StepIndex),
    /// The step keeps its settled outcome, but cannot run again because of `cause`.
    InputFailed {
        step: StepIndex,
        cause: StepIndex,
    },
}

pub(super) struct Dependencies {
    pub graph: Arc<Graph>,
    pub hashes: Arc<Vec<Hash>>,
    pub topology: Arc<Topology>,
    pub context: RunContext,
    pub local_node: NodeIndex,
    pub steps: StepTable,
    pub outputs: Outputs,
    /// The run is a partition of a job with a budget.
    pub has_shared_budget: bool,
    /// The outputs are the demands of one thunk, so the failure of any decides the run's result.
    pub has_argument_outputs: bool,
    /// See [`Self::await_logged_inputs`].
    pub logged_inputs: Vec<StepIndex>,
    /// Cleared when the run is split, or expects the report of a settled step.
    pub inherited: Option<manifest::InheritedSteps>,
    /// Some output has limits.
    has_bounded_output: bool,
    /// This many demanded steps, from the first, are known to have an outcome or an error.
    closed_demand_count: usize,
    deferred_faults: Map<StepIndex, DeferredFault>,
    new_records: Vec<ComputationRecord>,
    events: VecDeque<StepEvent>,
    buffer: Vec<u8>,
}

impl Dependencies {
    pub fn new(
        graph: Arc<Graph>,
        hashes: Arc<Vec<Hash>>,
        outputs: Vec<StepIndex>,
        topology: Arc<Topology>,
        context: RunContext,
        local_node: NodeIndex,
    ) -> Self {
        Self {
            steps: StepTable::new(graph.clone(), &outputs),
            has_bounded_output: outputs.iter().any(|step| !graph.get_limits(*step).is_unbounded()),
            outputs: Outputs::new(outputs),
            graph,
            hashes,
            topology,
            context,
            local_node,
            has_shared_budget: false,
            has_argument_outputs: false,
            logged_inputs: Vec::new(),
            inherited: None,
            closed_demand_count: 0,
            deferred_faults: Map::default(),
            new_records: Vec::new(),
            events: VecDeque::new(),
            buffer: Vec::new(),
        }
    }

    #[inline]
    pub fn poll_event(&mut self) -> Option<StepEvent> {
        self.events.pop_front()
    }

    pub fn get_resolution(&self, step: StepIndex) -> StepResolution<'_> {
        let state = &self.steps[step];
        // A published output outlives an abort of an ancestor, unless that must be checked too.
        let is_valid_alone =
            state.is_published() && !state.is_lost() && !self.context.executes_twice;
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
        self.steps[step].is_published()
    }

    /// Whether the output has an error, a settled failure, or a settled value that is ready.
    pub fn is_output_complete(&self, step: StepIndex) -> bool {
        match self.get_resolution(step) {
            StepResolution::Pending => false,
            StepResolution::Settled(Outcome::Value(_)) => self.steps[step].is_persisted(),
            StepResolution::Settled(Outcome::Failure(_)) | StepResolution::Error { .. } => true,
        }
    }

    pub fn list_faulted_steps(&self) -> Vec<StepIndex> {
        let faults =
            self.steps.errors.iter().filter(|(_, error)| **error == StepError::DeterminismFault);
        faults.map(|(step, _)| *step).collect()
    }

    /// An error other than a deterministic failure, if any step has one.
    pub fn find_abort(&self) -> Option<&StepError> {
        self.steps.errors.values().find(|error| !matches!(error, StepError::Failure { .. }))
    }

    pub fn are_outputs_complete(&mut self) -> bool {
        while let Some(step) = self.outputs.find_first_open()
            && let state = &self.steps[step]
            && (state.is_import()
                || self.is_output_complete(step)
                || self.outputs.is_deferred() && state.is_settled() && !state.is_lost())
        {
            self.outputs.close_first();
        }
        self.outputs.find_first_open().is_none() || self.has_failed_argument()
    }

    pub fn check_invariants(&self) {
        assert!(self.events.is_empty(), "{} events were not dispatched", self.events.len());
        self.steps.check_invariants(&self.graph, self.topology.order());
    }
}
