//! Tracks which outputs are complete, and which must still become durable.

use super::{Durability, StepTable};
use hashfold_model::StepIndex;

pub(crate) struct Outputs {
    steps: Vec<StepIndex>,
    /// This many of `steps`, from the first, are known to be complete.
    complete_count: usize,
    unpersisted: Vec<StepIndex>,
    /// No output may become durable yet.
    is_deferred: bool,
    /// Set while an output is durable only if this holds.
    pub write_condition: Option<hashfold_model::WriteCondition>,
}

impl Outputs {
    pub fn new(steps: Vec<StepIndex>) -> Self {
        Self {
            steps,
            complete_count: 0,
            unpersisted: Vec::new(),
            is_deferred: false,
            write_condition: None,
        }
    }

    pub fn steps(&self) -> &[StepIndex] {
        &self.steps
    }

    pub fn find_first_open(&self) -> Option<StepIndex> {
        self.steps.get(self.complete_count).copied()
    }

    pub fn is_deferred(&self) -> bool {
        self.is_deferred
    }

    pub fn set_deferred(&mut self, is_deferred: bool) {
        (self.is_deferred, self.complete_count) = (is_deferred, 0);
    }

    pub fn close_first(&mut self) {
        self.complete_count += 1;
    }

    /// Does nothing unless `step` is an output with a value that is not durable.
    pub fn queue_persistence(&mut self, step: StepIndex, table: &StepTable) {
        let state = &table[step];
        if state.is_output() && !state.is_persisted() && state.find_value().is_some() {
            // A published output counted as failed while it was lost and an ancestor had an error.
            if state.cause.is_some() {
                self.complete_count = 0;
            }
            self.unpersisted.push(step);
        }
    }

    pub fn discard_persisted(&mut self, table: &StepTable) {
        self.unpersisted.retain(|step| !table[*step].is_persisted());
    }

    pub fn postpone_persistence(&mut self, steps: Vec<StepIndex>) {
        self.unpersisted.extend(steps);
    }

    pub fn take_unpersisted(&mut self, table: &StepTable) -> Vec<StepIndex> {
        if self.is_deferred {
            return Vec::new();
        }
        // A lost value is queued again when it has been recomputed.
        self.unpersisted.retain(|step| !table[*step].is_lost());
        std::mem::take(&mut self.unpersisted)
    }

    /// Queues every durable output again. Returns whether one of them is lost.
    pub fn requeue_persisted(&mut self, table: &mut StepTable) -> bool {
        (self.complete_count, self.write_condition) = (0, None);
        let mut has_lost_output = false;
        for step in &self.steps {
            if !table[*step].is_import()
                && std::mem::take(&mut table[*step].durability) == Durability::Durable
            {
                self.unpersisted.push(*step);
                has_lost_output |= table[*step].is_lost();
            }
        }
        has_lost_output
    }
}
