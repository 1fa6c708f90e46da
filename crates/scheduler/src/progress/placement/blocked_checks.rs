//! Finds the checks that no worker is allowed to execute.

use super::Placement;
use crate::AbortReason;
use crate::progress::dependencies::Dependencies;
use crate::progress::verification::Verification;
use hashfold_model::{NodeIndex, StepIndex};

impl Placement {
    /// Whether a check waits for a node other than the step's executor.
    pub fn has_blocked_checks(&self, verification: &Verification) -> bool {
        self.blocked_checks.iter().any(|step| verification.is_pending(*step))
    }

    /// Aborts each blocked check that none of `candidates` is allowed to execute either.
    pub fn abort_blocked_checks(
        &mut self,
        dependencies: &mut Dependencies,
        verification: &Verification,
        candidates: &[NodeIndex],
    ) {
        for step in self.blocked_checks.clone() {
            if !candidates.iter().any(|node| verification.allows_node(step, *node))
                && self.is_check_blocked(verification, step)
                && dependencies.steps[step].cause.is_none()
            {
                dependencies.abort_step(step, AbortReason::NoOtherExecutor);
            }
        }
    }

    pub fn is_check_blocked(&self, verification: &Verification, step: StepIndex) -> bool {
        let mut workers = self.dispatcher.worker_set.iterate_nodes();
        verification.is_pending(step) && !workers.any(|node| verification.allows_node(step, node))
    }
}
