//! Describes a run's steps to its new owner.

use super::steps::Stage;
use super::{Queue, QueueData};
use crate::{Binding, ExecutionMode, RunId, ValueId};
use hashfold_model::StepIndex;
use serde::{Deserialize, Serialize};

/// What a worker still has of a run when its owner changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QueueSnapshot {
    /// The first executions that the worker will report to the new owner.
    pub unreported_steps: Vec<(StepIndex, Binding)>,
    /// The steps whose values a step here waits for.
    pub awaited_steps: Vec<StepIndex>,
    /// The worker may ignore an assignment unless its binding is higher.
    pub max_binding: Binding,
}

impl<D: QueueData> Queue<D> {
    /// Drops the steps whose purpose or reported miss only the previous owner knew. No step leaves until
    /// the next assignment, so that none appears in two snapshots.
    pub fn prepare_takeover(&mut self, id: RunId) {
        self.edit_run(id, |editor| {
            editor.run.is_confirmed = false;
            let obsolete = editor.run.steps.values().filter(|queued| {
                queued.stage == Stage::Blocked || queued.assigned.mode != ExecutionMode::First
            });
            for step in Vec::from_iter(obsolete.map(|queued| queued.assigned.step)) {
                editor.revoke_step(step);
            }
        });
    }

    pub fn create_snapshot(&self, id: RunId) -> QueueSnapshot {
        let mut snapshot = QueueSnapshot::default();
        let Some(run) = self.runs.get(&id) else { return snapshot };
        for assigned in run.steps.values().map(|queued| &queued.assigned) {
            snapshot.max_binding = snapshot.max_binding.max(assigned.binding);
            if assigned.mode == ExecutionMode::First {
                snapshot.unreported_steps.push((assigned.step, assigned.binding));
            }
        }
        for slot in run.values.iter() {
            snapshot.max_binding = snapshot.max_binding.max(slot.ended_binding);
            if let ValueId::Step(step) = slot.id
                && slot.reference_count > 0
                && slot.location.is_none()
            {
                snapshot.awaited_steps.push(step);
            }
        }
        snapshot
    }
}
