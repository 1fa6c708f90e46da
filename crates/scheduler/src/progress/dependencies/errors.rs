//! Passes aborts and determinism faults on to the steps that depend on them.

use super::{Dependencies, StepError, StepEvent};
use crate::{AbortReason, StepAbort};
use hashfold_model::StepIndex;

impl Dependencies {
    pub fn abort_step(&mut self, step: StepIndex, abort: impl Into<StepAbort>) {
        let StepAbort { reason, diagnostic } = abort.into();
        if let AbortReason::Limit(_) = reason {
            self.await_logged_inputs(step);
        }
        let diagnostic = self.steps.diagnostic_budget.copy_diagnostic(&diagnostic);
        self.fail_step(step, StepError::Aborted(StepAbort { reason, diagnostic }));
    }

    pub fn fail_step(&mut self, step: StepIndex, error: StepError) {
        if self.steps.errors.get(&step) == Some(&StepError::DeterminismFault) {
            return;
        }
        self.steps.errors.insert(step, error);
        self.block_step(step, step);
        self.block_consumers(step, step);
    }

    pub fn block_step(&mut self, step: StepIndex, cause: StepIndex) {
        self.steps[step].cause = Some(cause);
        self.events.push_back(StepEvent::Blocked(step));
    }

    /// A fault also overrides settled outcomes and other errors.
    pub fn block_consumers(&mut self, first: StepIndex, cause: StepIndex) {
        let topology = self.topology.clone();
        let is_fault = self.steps.errors[&cause] == StepError::DeterminismFault;
        let is_failure = matches!(self.steps.errors[&cause], StepError::Failure { .. });
        let overrides_abort = is_failure && self.evaluates_all_demands();
        self.events.push_back(StepEvent::Failed(first));
        let mut stack = topology.get_consumers(first).to_vec();
        while let Some(step) = stack.pop() {
            let state = &self.steps[step];
            let is_unaffected = match state.cause {
                Some(known) => match self.steps.errors[&known] {
                    StepError::DeterminismFault => true,
                    StepError::Aborted(_) => !is_fault && !overrides_abort,
                    StepError::Failure { .. } => !is_fault,
                },
                // A result must not count as executed twice if one of its ancestors was not.
                None if !is_fault && !self.context.executes_twice && state.is_settled() => {
                    self.events.push_back(StepEvent::InputFailed { step, cause });
                    true
                }
                None => false,
            };
            if !is_unaffected {
                self.block_step(step, cause);
                stack.extend_from_slice(topology.get_consumers(step));
            }
        }
    }
}
