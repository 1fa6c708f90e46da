//! Keeps a run open for the demands of steps that have an error, where the bill depends on them.
//!
//! A nested run evaluates every demand of a thunk that has a failed one, as the evaluator does. The
//! awaiting procedure can handle the failure, so its job may succeed. Neither its price nor its
//! outcome may then depend on which demand ended first.

use super::{Dependencies, StepError};
use hashfold_model::StepIndex;

/// Each aborted step may have used all its fuel without a charge, so one more ends the run. Whether
/// a run has that many does not depend on the order of its steps.
const MAX_OVERRIDABLE_ABORT_COUNT: usize = 2;

impl Dependencies {
    /// A run without limits repeats a step that has an outcome, and its other demands may never end.
    pub fn evaluates_all_demands(&self) -> bool {
        self.context.depth > 0
            && !self.context.is_check
            && !self.steps.errors.is_empty()
            && self.has_bounded_output
    }

    /// The log of a step that exceeded a limit may show its inputs, whose reports may come later.
    /// A job with a budget waits for those, to learn whether it pays for them.
    pub fn await_logged_inputs(&mut self, step: StepIndex) {
        if self.context.depth == 0 && self.context.budget.is_some() {
            let inputs = self.graph.iterate_demands(step);
            self.logged_inputs.extend(inputs.filter(|input| !self.steps[*input].is_closed()));
        }
    }

    /// Whether a demanded step that the run must evaluate has neither an outcome nor an error.
    pub fn has_open_demand(&mut self) -> bool {
        self.logged_inputs.retain(|step| !self.steps[*step].is_closed());
        if !self.evaluates_all_demands() {
            return !self.logged_inputs.is_empty();
        }
        let remaining_steps = self.topology.order()[self.closed_demand_count..].iter();
        self.closed_demand_count +=
            remaining_steps.take_while(|step| self.steps[**step].is_closed()).count();
        self.closed_demand_count < self.topology.order().len()
    }

    /// Whether a failure has hidden a demand that was aborted or is unfinished. Other limits could
    /// then answer more steps, so the run's price is not that of its thunks for every tenant.
    pub fn has_partial_cost(&self) -> bool {
        !self.steps.errors.is_empty()
            && (self.count_aborts() > 0
                || self.topology.order().iter().any(|step| !self.steps[*step].is_closed()))
    }

    /// Whether the thunk whose demands are the outputs has failed.
    pub fn has_failed_argument(&self) -> bool {
        self.has_argument_outputs
            && self.steps.errors.values().any(|error| matches!(error, StepError::Failure { .. }))
            && self.outputs.steps().iter().any(|step| {
                let cause = self.steps[*step].cause.map(|cause| &self.steps.errors[&cause]);
                matches!(cause, Some(StepError::Failure { .. }))
                    || self.steps[*step].find_settled_failure().is_some()
            })
    }

    fn count_aborts(&self) -> usize {
        self.steps.errors.values().filter(|error| matches!(error, StepError::Aborted(_))).count()
    }

    /// Like [`Self::find_abort`], without the aborts that the failure of another demand may override.
    pub fn find_final_abort(&self) -> Option<&StepError> {
        let is_overridable =
            self.evaluates_all_demands() && self.count_aborts() <= MAX_OVERRIDABLE_ABORT_COUNT;
        let is_argument = |step| self.has_argument_outputs || !self.steps[step].is_output();
        self.steps.errors.iter().find_map(|(step, error)| match error {
            StepError::Failure { .. } => None,
            StepError::Aborted(_) if is_overridable && is_argument(*step) => None,
            _ => Some(error),
        })
    }
}
