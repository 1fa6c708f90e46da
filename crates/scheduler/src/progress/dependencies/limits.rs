//! Chooses the limits of each execution.
//!
//! Limits stop a step that may never finish. A step that has an outcome is known to finish, and so
//! is everything that it demands or creates, so executing it again needs none. The graph's limits
//! would not do: the outcome may come from another job, or from memo hits on its thunks.

use super::{Dependencies, Precedent};
use hashfold_model::{Limits, StepIndex};

impl Dependencies {
    pub fn get_limits(&self, step: StepIndex) -> Limits {
        let (state, limits) = (&self.steps[step], self.graph.get_limits(step));
        if state.is_settled() || state.precedent >= Precedent::Finished {
            Limits::UNBOUNDED
        } else if self.context.depth == 0 {
            limits.to_bounded()
        } else {
            limits
        }
    }

    /// Notes that `step` had an outcome once, even if the run cannot use it.
    pub fn lift_limits(&mut self, step: StepIndex) {
        self.raise_precedent(step, Precedent::Finished);
    }

    /// Notes that the tenant has paid for `step`, and therefore for the steps that it demands.
    /// Call it before `apply_record`.
    pub fn apply_payment(&mut self, step: StepIndex) {
        self.raise_precedent(step, Precedent::Implied);
        self.steps[step].precedent = Precedent::Paid;
    }

    /// Makes each step unpaid that has only an implied payment, and is an output or has an unpaid
    /// consumer. A share may have made it free when its paid consumer ran. Call it before `apply_record`.
    pub fn revoke_implied_payments(&mut self) {
        // A partition lacks the consumers of its exports, so its root has decided.
        if self.context.is_partitioned {
            return;
        }
        for step in self.topology.clone().order().iter().rev().copied() {
            let (state, consumers) = (&self.steps[step], self.topology.get_consumers(step));
            if state.precedent == Precedent::Implied
                && !state.is_settled()
                && (state.is_output() || consumers.iter().any(|step| !self.steps[*step].is_paid()))
            {
                self.steps[step].precedent = Precedent::Finished;
            }
        }
    }

    fn raise_precedent(&mut self, step: StepIndex, precedent: Precedent) {
        let (mut next, mut stack) = (Some(step), Vec::new());
        while let Some(step) = next {
            if self.steps[step].precedent < precedent {
                self.steps[step].precedent = precedent;
                let is_lower = |demand: &StepIndex| self.steps[*demand].precedent < precedent;
                stack.extend(self.graph.iterate_demands(step).filter(is_lower));
            }
            next = stack.pop();
        }
    }
}
