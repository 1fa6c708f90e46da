//! Decides when finished steps are recorded and reported.
//!
//! A batch costs a message and a sync on most nodes, whatever its size. So it grows for as long as steps
//! keep finishing, up to `MAX_DELAY`. Toward the end of a run batches shrink, and the last one is written
//! at once. Workers write at the same instants of their clocks, which lets replicas share syncs, and
//! owners combine their groups' batches. Clocks that disagree only cost messages.
//!
//! Only logs can make a step's record large. While too many are unrecorded, no further step starts.

use super::cancellation::ReportGuard;
use super::recording::CompletedStep;
use super::{State, Worker, WorkerRun};
use crate::services::WritePacer;
use hashfold_scheduler::{RunId, StepReport};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::timeout;

const INTERVAL_MS_PER_NODE: u64 = 2;
const INTERVAL_BOUNDS_MS: (u64, u64) = (25, 400);
const MAX_DELAY_MS: u64 = 800;
const MAX_BATCH_STEP_COUNT: usize = 8192;
/// The end of a run is near when a batch has this many steps for each step that is left.
const NEAR_END_FACTOR: usize = 8;
const MIN_NEAR_END_STEP_COUNT: usize = 256;
const CONCURRENT_BATCH_COUNT: usize = 2;
/// Unrecorded logs may take one part in this many of the memory for graphs. Each has about ten
/// copies in records, messages and replies.
const LOG_MEMORY_DIVISOR: u64 = 128;

/// The logs of the steps that have finished, and whose records are not acknowledged.
pub(super) struct UnrecordedLogs {
    size_bytes: u64,
    limit_bytes: u64,
}

impl UnrecordedLogs {
    pub fn new(graph_memory_bytes: u64) -> Self {
        Self { size_bytes: 0, limit_bytes: graph_memory_bytes / LOG_MEMORY_DIVISOR }
    }

    pub fn is_full(&self) -> bool {
        self.size_bytes > self.limit_bytes
    }
}

impl State {
    pub(super) fn add_to_batch(&mut self, step: CompletedStep) {
        let (logs, log_bytes) = (&mut self.unrecorded_logs, step.measure_logs());
        logs.size_bytes += log_bytes;
        let has_many_logs = log_bytes > 0 && logs.size_bytes > logs.limit_bytes / 2;
        let (pending_count, batch_count) =
            (self.queue.count_pending_steps(step.step_id.run), self.completed.len() + 1);
        let near_end_count = (NEAR_END_FACTOR * pending_count).max(MIN_NEAR_END_STEP_COUNT);
        let is_awaited = pending_count == 0
            || has_many_logs
            || batch_count >= near_end_count.min(MAX_BATCH_STEP_COUNT);
        self.wakes_recorder |= is_awaited && !self.is_batch_awaited || batch_count == 1;
        self.is_batch_awaited |= is_awaited;
        self.may_batch_grow = !step.may_stop_run && (self.may_batch_grow || batch_count == 1);
        self.completed.push(step);
    }

    /// Ends the batch if a handover has left `run` only running steps, which may be long.
    pub(super) fn end_batch_after_handover(&mut self, run: RunId) {
        let running_count = self.executions.iter().len();
        if !self.completed.is_empty() && self.queue.count_pending_steps(run) <= running_count {
            (self.is_batch_awaited, self.wakes_recorder) = (true, true);
        }
    }
}

impl Worker {
    pub(super) async fn record_completed_steps(self) {
        let pacer = WritePacer::new(CONCURRENT_BATCH_COUNT);
        loop {
            self.completed_available.notified().await;
            self.wait_for_batch().await;
            let permit = pacer.acquire_permit(self.get_view().members().len()).await;
            let mut completed = {
                let mut state = self.state.lock();
                state.is_batch_awaited = false;
                std::mem::take(&mut state.completed)
            };
            self.start_provisional_batches(&mut completed);
            if completed.is_empty() {
                continue;
            }
            let worker = self.clone();
            self.tasks.spawn(async move {
                let (reports, guards) = worker.record_and_release_logs(completed, None).await;
                drop(permit);
                worker.start_reports(reports, guards);
            });
        }
    }

    async fn record_and_release_logs(
        &self,
        mut steps: Vec<CompletedStep>,
        provisional_run: Option<&WorkerRun>,
    ) -> (Vec<(RunId, StepReport)>, BTreeMap<RunId, ReportGuard>) {
        let mut guards = BTreeMap::new();
        guards
            .extend(steps.iter_mut().filter_map(|s| Some((s.step_id.run, s.report_guard.take()?))));
        let log_bytes: u64 = steps.iter().map(CompletedStep::measure_logs).sum();
        let reports = self.record_batch(steps, provisional_run).await;
        if log_bytes > 0 {
            self.update_worker(|state| state.unrecorded_logs.size_bytes -= log_bytes);
        }
        (reports, guards)
    }

    async fn wait_for_batch(&self) {
        let node_count = self.view.borrow().members().len() as u64;
        let (min_ms, max_ms) = INTERVAL_BOUNDS_MS;
        let interval_ms = (INTERVAL_MS_PER_NODE * node_count).clamp(min_ms, max_ms);
        let period_ms = MAX_DELAY_MS / interval_ms * interval_ms;
        let mut previous_count = 0;
        loop {
            let now_ms = self.read_clock_ms();
            let delay_ms = interval_ms - now_ms % interval_ms;
            let wait_until_awaited = async {
                while !self.state.lock().is_batch_awaited {
                    self.completed_available.notified().await;
                }
            };
            if timeout(Duration::from_millis(delay_ms), wait_until_awaited).await.is_ok() {
                return;
            }
            let state = self.state.lock();
            let count = state.completed.len();
            let is_growing = std::mem::replace(&mut previous_count, count) < count;
            if !is_growing || !state.may_batch_grow || (now_ms + delay_ms).is_multiple_of(period_ms)
            {
                return;
            }
        }
    }

    /// Moves the steps of each provisional run to a batch of their own, whose wait delays no other job.
    fn start_provisional_batches(&self, completed: &mut Vec<CompletedStep>) {
        let mut batches: BTreeMap<u64, (Arc<WorkerRun>, Vec<CompletedStep>)> = BTreeMap::new();
        for mut step in completed.extract_if(.., |step| step.provisional_run.is_some()) {
            let run = step.provisional_run.take().expect("the filter checked it");
            batches.entry(run.serial).or_insert((run, Vec::new())).1.push(step);
        }
        for (run, steps) in batches.into_values() {
            let worker = self.clone();
            self.tasks.spawn(async move {
                let (reports, guards) = worker.record_and_release_logs(steps, Some(&run)).await;
                worker.start_reports(reports, guards);
            });
        }
    }
}
