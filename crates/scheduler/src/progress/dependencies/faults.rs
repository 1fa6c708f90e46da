//! Compares a run's keys with the logged determinism faults.
//!
//! A fault's related keys are the dependants that any tenant has computed. A run that failed a step for
//! such a key alone would reveal that (journal/bugs/job-reveals-faulted-dependant.md).

use super::{Dependencies, StepError};
use hashfold_model::{Hash, StepIndex};

/// Whether the run's tenant may learn that a key is faulted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FaultVisibility {
    /// The fault applies only once the run would use an outcome of the step, and only if no input has
    /// a fault.
    Hidden,
    Visible,
}

/// The state of a step with a hidden fault that has not applied yet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DeferredFault {
    Unreported,
    /// A worker has reported the fault, before the step's inputs settled.
    Reported,
}

impl Dependencies {
    /// Fails the steps for one of whose two keys `find_fault` has a result, or defers their faults.
    pub fn apply_faults(&mut self, find_fault: impl Fn(&Hash) -> Option<FaultVisibility>) {
        let mut used_steps = None;
        for step in self.topology.clone().order().iter().copied() {
            if self.steps[step].is_import() {
                continue;
            }
            let computation = self.hashes[step as usize];
            let resolved_key = self.compute_resolved_key(step).filter(|key| *key != computation);
            match find_fault(&computation).max(resolved_key.as_ref().and_then(&find_fault)) {
                None => {}
                Some(FaultVisibility::Visible) => self.fail_step(step, StepError::DeterminismFault),
                Some(FaultVisibility::Hidden) => {
                    self.deferred_faults.entry(step).or_insert(DeferredFault::Unreported);
                    // A check repeats only steps that its tenant has computed.
                    if self.context.is_check
                        || used_steps.get_or_insert_with(|| self.mark_used_steps())[step as usize]
                    {
                        self.apply_deferred_fault(step);
                    }
                }
            }
        }
    }

    /// The settled steps and their ancestors.
    fn mark_used_steps(&self) -> Vec<bool> {
        let mut is_used = vec![false; self.steps.len()];
        for step in self.topology.order().iter().rev().copied() {
            if is_used[step as usize] || self.steps[step].is_settled() {
                is_used[step as usize] = true;
                self.graph.iterate_demands(step).for_each(|input| is_used[input as usize] = true);
            }
        }
        is_used
    }

    /// A worker may have executed `step` on a value whose own fault is reported later.
    pub fn handle_faulted_report(&mut self, step: StepIndex) {
        let has_unsettled_input = self.steps[step].unsettled_input_count > 0;
        match self.deferred_faults.get_mut(&step) {
            Some(fault) if has_unsettled_input => *fault = DeferredFault::Reported,
            Some(_) => self.apply_deferred_fault(step),
            None => self.fail_step(step, StepError::DeterminismFault),
        }
    }

    #[cold]
    pub(super) fn apply_deferred_fault(&mut self, step: StepIndex) {
        let state = &self.steps[step];
        let is_fault = |cause| self.steps.errors[&cause] == StepError::DeterminismFault;
        if !state.is_import() && !state.cause.is_some_and(is_fault) {
            self.fail_step(step, StepError::DeterminismFault);
        }
    }
}
