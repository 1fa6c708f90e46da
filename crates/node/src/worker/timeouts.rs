//! Cancels executions whose run has ended, or that outlast their wall-time timeout.
//!
//! Fuel bounds a correct execution, so the timeout only guards against a faulty engine or machine.
//! It cannot tell those from a slow or paused node, so it never fails a step (I2, P4): the step is
//! retried with a longer timeout, and finishes once that exceeds the time that it needs.

use super::{Task, WorkerRun};
use crate::Node;
use hashfold_model::Limits;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// Timed-out attempts then take at most 4/3 of the time that the step needs.
const GROWTH_FACTOR: u32 = 4;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

struct RunningExecution {
    cancellation_group: u64,
    run: Arc<WorkerRun>,
    start_time: Instant,
    timeout: Duration,
    is_timed_out: bool,
}

/// At most one entry for each execution thread.
#[derive(Default)]
pub(super) struct RunningExecutions {
    entries: Vec<RunningExecution>,
    next_cancellation_group: u64,
}

impl RunningExecutions {
    /// Returns the execution's own cancellation group.
    pub fn insert(&mut self, task: &Task, timeout: Duration) -> u64 {
        self.next_cancellation_group += 1;
        self.entries.push(RunningExecution {
            cancellation_group: self.next_cancellation_group,
            run: task.run.clone(),
            start_time: Instant::now(),
            timeout,
            is_timed_out: false,
        });
        self.next_cancellation_group
    }

    fn find_index(&self, cancellation_group: u64) -> usize {
        let index = self.entries.iter().position(|e| e.cancellation_group == cancellation_group);
        index.expect("the execution is running")
    }

    /// Excludes `duration`, in which other steps ran on the execution's behalf.
    pub fn extend_timeout(&mut self, cancellation_group: u64, duration: Duration) {
        let index = self.find_index(cancellation_group);
        self.entries[index].timeout = self.entries[index].timeout.saturating_add(duration);
    }

    /// Returns whether the execution timed out.
    pub fn remove(&mut self, cancellation_group: u64) -> bool {
        self.entries.swap_remove(self.find_index(cancellation_group)).is_timed_out
    }
}

/// The timeouts of `task` and of the steps that await it.
pub(super) fn count_timeouts(task: &Task) -> u8 {
    task.timeout_count.saturating_add(task.run.context.timeout_count)
}

impl Node {
    pub(super) fn compute_timeout(&self, task: &Task) -> Duration {
        // Without a fuel limit, only the timeout stops a miscompiled loop.
        let fuel = if task.limits.is_unbounded() { 0 } else { task.limits.fuel };
        let fuel_factor = fuel.div_ceil(Limits::default().fuel).max(1);
        (self.options.execution_timeout)
            .saturating_mul(fuel_factor.try_into().unwrap_or(u32::MAX))
            .saturating_mul(GROWTH_FACTOR.saturating_pow(count_timeouts(task).into()))
    }

    pub(super) fn cancel_due_executions(&self) {
        let (now, mut groups) = (Instant::now(), Vec::new());
        for entry in &mut self.worker.state.lock().executions.entries {
            entry.is_timed_out |= now.saturating_duration_since(entry.start_time) > entry.timeout;
            if entry.is_timed_out || entry.run.cancellation.is_cancelled() {
                groups.push(entry.cancellation_group);
            }
        }
        groups.into_iter().for_each(|group| self.engine.cancel(group));
    }

    /// Repeats each cancellation, because the engine misses one that precedes its execution.
    pub(super) async fn enforce_timeouts(self) {
        let interval = self.options.execution_timeout.clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
        loop {
            tokio::time::sleep(interval).await;
            self.cancel_due_executions();
        }
    }
}
