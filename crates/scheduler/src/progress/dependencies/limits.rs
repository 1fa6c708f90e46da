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
        self.raise_precedent(step, Precedent::Paid);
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
