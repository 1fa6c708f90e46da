//! Repeats the doubted failures among a check's thunks before any other of them.
//!
//! A check has no limits, and a thunk with a failed argument may have others that never finish. Once
//! the failure is a memo hit again, those do not start.

use super::{Coordinator, RunDriver, RunGoal};
use hashfold_model::{Set, StepIndex};
use hashfold_replication::Effort;
use hashfold_scheduler::{Progress, StepResolution};

fn list_pending_steps(progress: &Progress) -> Vec<StepIndex> {
    let is_pending =
        |step: &StepIndex| matches!(progress.get_resolution(*step), StepResolution::Pending);
    progress.demanded_steps().iter().copied().filter(is_pending).collect()
}

impl Coordinator {
    /// Call it once `progress` has its records and objects. It leaves every error to that run.
    pub(super) async fn repeat_recorded_failures(&self, progress: &mut Progress) {
        if !progress.context().is_check || progress.context().suspects.is_empty() {
            return;
        }
        let pending_steps = Set::from_iter(list_pending_steps(progress));
        let demands = pending_steps.iter().flat_map(|step| progress.graph().iterate_demands(*step));
        let mut steps = Vec::from_iter(demands.filter(|step| pending_steps.contains(step)));
        steps.sort_unstable();
        steps.dedup();
        if steps.len() < 2 {
            return;
        }
        let keys = Vec::from_iter(steps.iter().map(|step| progress.hashes()[*step as usize]));
        let mut records = self.replication.read_step_records(&keys, Effort::Fast).await.into_iter();
        steps.retain(|_| {
            let hit = records.next().flatten().and_then(|record| record.find_hit(&[]));
            hit.is_some_and(|hit| hit.outcome.get_value().is_none())
        });
        if steps.is_empty() {
            return;
        }
        let mut driver = RunDriver::new(self, progress.fork_for_checks(steps), RunGoal::Evaluate);
        driver.drive(|progress| progress.has_lost_run_time_input()).await;
        self.load_records(progress, |step| pending_steps.contains(&step)).await;
    }
}
