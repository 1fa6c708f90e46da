//! Tracks which outputs are complete, and which must still become durable.

use super::Progress;
use super::steps::StepTable;
use hashfold_model::{Hash, StepIndex};

pub(super) struct Outputs {
    steps: Vec<StepIndex>,
    /// This many of `steps`, from the first, are known to be complete.
    complete_count: usize,
    unpersisted: Vec<StepIndex>,
}

impl Outputs {
    pub fn new(steps: Vec<StepIndex>) -> Self {
        Self { steps, complete_count: 0, unpersisted: Vec::new() }
    }

    pub fn steps(&self) -> &[StepIndex] {
        &self.steps
    }

    pub fn find_first_open(&self) -> Option<StepIndex> {
        self.steps.get(self.complete_count).copied()
    }

    pub fn close_first(&mut self) {
        self.complete_count += 1;
    }

    /// Does nothing unless `step` is an output with a value that is not durable.
    pub fn queue_persistence(&mut self, step: StepIndex, table: &StepTable) {
        let state = &table[step];
        if state.is_output && !state.is_persisted && state.find_value().is_some() {
            // A published output counted as failed while it was lost and an ancestor had an error.
            if state.cause.is_some() {
                self.complete_count = 0;
            }
            self.unpersisted.push(step);
        }
    }

    pub fn discard_persisted(&mut self, table: &StepTable) {
        self.unpersisted.retain(|step| !table[*step].is_persisted);
    }

    fn take_unpersisted(&mut self, table: &StepTable) -> Vec<StepIndex> {
        // A lost value is queued again when it has been recomputed.
        self.unpersisted.retain(|step| !table[*step].is_lost());
        std::mem::take(&mut self.unpersisted)
    }

    /// Queues every durable output again. Returns whether one of them is lost.
    fn requeue_persisted(&mut self, table: &mut StepTable) -> bool {
        self.complete_count = 0;
        let mut has_lost_output = false;
        for step in &self.steps {
            if std::mem::take(&mut table[*step].is_persisted) {
                self.unpersisted.push(*step);
                has_lost_output |= table[*step].is_lost();
            }
        }
        has_lost_output
    }
}

impl Progress {
    /// Settled outputs to make durable. Pass each to `handle_persistence` afterwards. A durable
    /// output is granted to the tenant, so a job's stays queued until its budget pays for it.
    pub fn take_unpersisted_outputs(&mut self) -> Vec<StepIndex> {
        let mut steps = self.outputs.take_unpersisted(&self.steps);
        if self.context.depth == 0 && self.context.budget.is_some() {
            let withheld = steps.extract_if(.., |step| self.is_beyond_budget(*step)).collect();
            self.outputs.unpersisted = withheld;
        }
        steps
    }

    /// Queues every durable output again, after some of its holders may have failed.
    pub fn reconfirm_outputs(&mut self) {
        self.needs_replanning |= self.outputs.requeue_persisted(&mut self.steps);
    }

    /// `missing` is the object that could not be found, if any.
    pub fn handle_persistence(&mut self, step: StepIndex, missing: Option<Hash>) {
        match missing {
            None => self.steps[step].is_persisted = true,
            Some(object) => self.handle_missing_output(step, object),
        }
    }
}
