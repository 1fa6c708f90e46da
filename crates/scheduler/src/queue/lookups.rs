//! Decides when a step's resolved key is looked up, which finds it if its inputs changed but their
//! values did not.
//!
//! A lookup that is skipped costs an execution, never an answer. So no step waits for one while
//! lookups miss: some executions are looked up while they run, ever more rarely, and a hit cancels one.

use super::steps::Stage;
use super::{Queue, QueueData, Run, RunEditor, RunStepId};
use crate::RunId;
use hashfold_model::StepIndex;
use std::collections::BTreeMap;
use std::time::Duration;

/// After a hit, steps wait for their lookups until this many in a row have missed.
const MAX_AWAITED_MISS_COUNT: u32 = 4;
/// Each further miss doubles the time between lookups, from the first bound to the second.
const INTERVAL_BOUNDS: (Duration, Duration) =
    (Duration::from_millis(2), Duration::from_millis(256));
/// Fetching this much takes many round trips.
const LONG_FETCH_BYTES: u64 = 4 << 20;

pub(super) struct LookupPolicy {
    /// Since the last hit.
    miss_count: u32,
    last_lookup: Option<Duration>,
}

impl Default for LookupPolicy {
    fn default() -> Self {
        Self { miss_count: MAX_AWAITED_MISS_COUNT, last_lookup: None }
    }
}

impl LookupPolicy {
    pub fn precedes_execution(&self, remote_bytes: u64) -> bool {
        self.miss_count < MAX_AWAITED_MISS_COUNT || remote_bytes >= LONG_FETCH_BYTES
    }

    fn get_interval(&self) -> Duration {
        let exponent = self.miss_count.saturating_sub(MAX_AWAITED_MISS_COUNT);
        INTERVAL_BOUNDS.0.saturating_mul(2u32.saturating_pow(exponent)).min(INTERVAL_BOUNDS.1)
    }
}

fn get_lookup_time<D: QueueData>(
    runs: &BTreeMap<RunId, Run<D>>,
    (step_id, start_time): &(RunStepId, Duration),
) -> Duration {
    *start_time + runs.get(&step_id.run).map_or(Duration::ZERO, |run| run.lookups.get_interval())
}

impl<D: QueueData> Queue<D> {
    /// Returns whether the step waited for the lookup. After a hit, the driver then finishes it.
    pub fn handle_lookup(&mut self, step_id: RunStepId, is_hit: bool) -> bool {
        let is_waiting = self.edit_run(step_id.run, |editor| {
            let policy = &mut editor.run.lookups;
            policy.miss_count = if is_hit { 0 } else { policy.miss_count.saturating_add(1) };
            let queued = editor.run.steps.get(&step_id.step);
            let is_waiting = queued.is_some_and(|queued| queued.stage == Stage::LookingUp);
            if is_waiting && !is_hit {
                editor.route_step(step_id.step);
            }
            is_waiting
        });
        is_waiting == Some(true)
    }

    /// When the next running step is due a lookup.
    pub(super) fn find_lookup_time(&self) -> Option<Duration> {
        self.shared.unchecked.iter().map(|entry| get_lookup_time(&self.runs, entry)).min()
    }

    pub(super) fn look_up_long_steps(&mut self) {
        let now = self.shared.now;
        let is_due = |entry: &mut (RunStepId, Duration)| now >= get_lookup_time(&self.runs, entry);
        let due: Vec<_> = self.shared.unchecked.extract_if(.., is_due).collect();
        for (step_id, _) in due {
            self.edit_run(step_id.run, |editor| editor.request_lookup(step_id.step));
        }
    }
}

impl<D: QueueData> RunEditor<'_, D> {
    /// Returns false if an argument was found missing since it arrived.
    pub fn request_lookup(&mut self, step: StepIndex) -> bool {
        let Some(task) = self.create_task(step) else { return false };
        self.shared.effects.lookups.push(task);
        self.run.lookups.last_lookup = Some(self.shared.now);
        self.run.steps.entry(step).and_modify(|queued| queued.may_hit = false);
        true
    }

    /// Looks up a step that has just started, now if the run is due a lookup, or else if it is long.
    pub fn watch_execution(&mut self, step: StepIndex) {
        let (policy, now) = (&self.run.lookups, self.shared.now);
        if policy.last_lookup.is_none_or(|time| now >= time + policy.get_interval()) {
            self.request_lookup(step);
        } else {
            self.shared.unchecked.push((RunStepId { run: self.id, step }, now));
        }
    }
}
