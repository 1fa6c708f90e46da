//! Chooses the limits of each execution.
//!
//! Limits stop a step that may never finish. A step that has an outcome is known to finish, and so
//! is everything that it demands or creates, so executing it again needs none. The graph's limits
//! would not do: the outcome may come from another job, or from memo hits on its thunks.

use super::Progress;
use hashfold_model::{Limits, StepIndex};

impl Progress {
    pub fn get_limits(&self, step: StepIndex) -> Limits {
        let (state, limits) = (&self.steps[step], self.graph.get_limits(step));
        if state.is_settled() || state.has_lifted_limits {
            Limits::UNBOUNDED
        } else if self.context.depth == 0 {
            limits.to_bounded()
        } else {
            limits
        }
    }

    /// Notes that `step` had an outcome once, even if the run cannot use it.
    pub fn lift_limits(&mut self, step: StepIndex) {
        let (mut next, mut stack) = (Some(step), Vec::new());
        while let Some(step) = next {
            self.steps[step].has_lifted_limits = true;
            for demand in self.graph.iterate_demands(step) {
                if !std::mem::replace(&mut self.steps[demand].has_lifted_limits, true) {
                    stack.push(demand);
                }
            }
            next = stack.pop();
        }
    }
}
