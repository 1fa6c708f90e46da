//! Takes the records of resolved keys as the reports that a lost worker or owner would have replayed.
//!
//! Such a step settles once its demands have. So a lost record repeats its own step, and not the
//! steps that depend on it (journal/large-packs.md).

use super::Progress;
use crate::FinishedStep;
use hashfold_model::{Argument, Edge, Hash, Map, StepIndex, rules};
use smallvec::SmallVec;

impl Progress {
    /// The unpaid steps without an outcome whose resolved keys differ from their computation hashes.
    pub fn list_unpriced_consumers(&self) -> Vec<StepIndex> {
        let dependencies = &self.dependencies;
        let is_unpriced = |step: &StepIndex| {
            let state = &dependencies.steps[*step];
            state.is_pending()
                && !state.is_paid()
                && !state.is_import()
                && dependencies.graph.iterate_demands(*step).next().is_some()
        };
        dependencies.topology.order().iter().copied().filter(is_unpriced).collect()
    }

    /// The resolved key of `step`, if each demand without a value has an entry in `expected_values`.
    pub fn predict_resolved_key(
        &self,
        step: StepIndex,
        expected_values: &Map<StepIndex, Hash>,
    ) -> Option<Hash> {
        let graph = &self.dependencies.graph;
        let resolve_edge = |edge: &Edge| {
            let find_expected = || expected_values.get(&edge.get_demand()?).copied();
            let hash = self.dependencies.find_hash(*edge).or_else(find_expected)?;
            Some(rules::resolve_argument(*edge, hash))
        };
        let arguments: SmallVec<[Argument; 8]> =
            graph.get_edges(step).iter().map(resolve_edge).collect::<Option<_>>()?;
        Some(graph.get_operation(step).compute_hash(arguments.into_iter(), &mut Default::default()))
    }

    /// Like a worker's report of a memo hit. The outcome is discarded if the step's demands settle on
    /// other values than were predicted. Call it before `apply_record`.
    pub fn apply_recovered_report(&mut self, step: StepIndex, finished: FinishedStep) {
        self.handle_finished_step((finished.executor, false), step, finished);
        self.dispatch_events();
    }
}
