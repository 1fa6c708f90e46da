//! Settles the steps that other partitions own.

use super::Dependencies;
use hashfold_model::{Evidence, NodeIndex, NodeList, Outcome, StepIndex};

impl Dependencies {
    /// Settles the import `step`, or gives its value new holders. If it has settled on another
    /// outcome, that one stays and is returned.
    pub fn apply_import(
        &mut self,
        step: StepIndex,
        (outcome, holders): (Outcome, NodeList),
        executor: Option<NodeIndex>,
        diagnostic: &str,
    ) -> Result<(), Evidence> {
        let state = &mut self.steps[step];
        match state.get_outcome() {
            Some(known) if known != outcome => {
                let node = state.executor.unwrap_or(self.local_node);
                return Err(Evidence { outcome: known, node });
            }
            Some(_) => {}
            None => {
                state.executor = executor;
                self.steps.set_diagnostic(step, diagnostic);
            }
        }
        self.steps[step].set_outcome(outcome, holders);
        self.settle_step(step, false);
        Ok(())
    }
}
