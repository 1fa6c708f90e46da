//! Continues the plan of an earlier owner.

use super::Placement;
use crate::AdoptedWorker;
use crate::progress::dependencies::Dependencies;

impl Placement {
    pub fn adopt_steps(&mut self, dependencies: &Dependencies, workers: &[AdoptedWorker]) {
        if workers.is_empty() {
            return;
        }
        self.partition.root_plan.clear();
        // Producers do not know the workers that the next plan gives their consumers.
        self.plan_count = 1;
        for AdoptedWorker { node, status, snapshot } in workers {
            self.dispatcher.adopt_worker(*node, *status, snapshot.max_binding);
            for (step, binding) in snapshot.unreported_steps.iter().copied() {
                let state = &dependencies.steps[step];
                let is_needed = state.is_pending() && state.cause.is_none();
                self.dispatcher.adopt_step(*node, (step, binding), is_needed);
            }
            // The earlier owner, or a producer that failed with it, may not have sent these.
            let known_steps = (snapshot.awaited_steps.iter())
                .filter(|step| dependencies.steps[**step].find_available_value().is_some());
            self.dispatcher.open_outbox(*node).forwarded.extend(known_steps);
        }
        self.dispatcher.finish_adoption();
    }
}
