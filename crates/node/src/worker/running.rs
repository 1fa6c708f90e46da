//! Interrupts executions: those whose run has ended, that a lookup has answered, that keep a sampled
//! check in a slot that another step needs, or that outlast their wall-time timeout.
//!
//! Fuel bounds a correct execution, so the timeout only guards against a faulty engine or machine.
//! It cannot tell those from a slow or paused node, so it never fails a step (I2, P4): the step is
//! retried with a longer timeout, and finishes once that exceeds the time that it needs.

use super::lookups::Hit;
use super::{Task, WorkerRun};
use crate::Node;
use hashfold_model::Limits;
use hashfold_scheduler::{Binding, RunId, Ticket, WorkerStatus};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// Timed-out attempts then take at most 4/3 of the time that the step needs.
const GROWTH_FACTOR: u32 = 4;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum Interruption {
    TimedOut,
    /// The step must be executed again later.
    Preempted,
    Hit(Hit),
}

struct RunningExecution {
    cancellation_group: u64,
    ticket: Ticket,
    binding: Binding,
    run: Arc<WorkerRun>,
    /// A sampled check that has awaited nothing. Repeating awaits would create steps that preempt
    /// other checks in turn, without end.
    is_preemptible: bool,
    start_time: Instant,
    /// The time for which the execution has waited for data or thunks, apart from a current wait.
    blocked_time: Duration,
    blocked_since: Option<Instant>,
    timeout: Duration,
    interruption: Option<Interruption>,
}

/// At most one entry for each execution thread.
#[derive(Default)]
pub(super) struct RunningExecutions {
    entries: Vec<RunningExecution>,
    next_cancellation_group: u64,
    /// The groups that the engine has yet to be told to cancel.
    cancellations: Vec<u64>,
}

impl RunningExecutions {
    /// Returns the execution's own cancellation group.
    pub fn insert(&mut self, task: &Task, timeout: Duration) -> u64 {
        self.next_cancellation_group += 1;
        self.entries.push(RunningExecution {
            cancellation_group: self.next_cancellation_group,
            ticket: task.ticket,
            binding: task.binding,
            run: task.run.clone(),
            is_preemptible: task.mode.is_background() && task.continuation.is_none(),
            start_time: Instant::now(),
            blocked_time: Duration::ZERO,
            blocked_since: None,
            timeout,
            interruption: None,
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

    pub fn record_await(&mut self, cancellation_group: u64) {
        let index = self.find_index(cancellation_group);
        self.entries[index].is_preemptible = false;
    }

    pub fn set_blocked(&mut self, cancellation_group: u64, is_blocked: bool) {
        let (index, now) = (self.find_index(cancellation_group), Instant::now());
        let entry = &mut self.entries[index];
        if let Some(start_time) =
            std::mem::replace(&mut entry.blocked_since, is_blocked.then_some(now))
        {
            entry.blocked_time += now - start_time;
        }
    }

    /// Adds the run's executions that have not ended to its `status`.
    pub fn add_running_time(&self, run: RunId, status: &mut WorkerStatus) {
        for entry in self.entries.iter().filter(|entry| entry.ticket.run == run) {
            let elapsed = entry.blocked_since.unwrap_or_else(Instant::now) - entry.start_time;
            status.executing_us += elapsed.saturating_sub(entry.blocked_time).as_micros() as u64;
            status.running_count += u32::from(entry.blocked_since.is_none());
        }
    }

    pub fn remove(&mut self, cancellation_group: u64) -> Option<Interruption> {
        self.entries.swap_remove(self.find_index(cancellation_group)).interruption
    }

    pub fn is_interrupted(&self, cancellation_group: u64) -> bool {
        self.entries[self.find_index(cancellation_group)].interruption.is_some()
    }

    fn interrupt_first(
        &mut self,
        is_chosen: impl Fn(&RunningExecution) -> bool,
        interruption: Interruption,
    ) {
        let mut entries = self.entries.iter_mut().filter(|entry| entry.interruption.is_none());
        if let Some(entry) = entries.find(|entry| is_chosen(entry)) {
            entry.interruption = Some(interruption);
            self.cancellations.push(entry.cancellation_group);
        }
    }

    /// Does nothing if `task` is not executing.
    pub fn interrupt_step(&mut self, task: &Task, interruption: Interruption) {
        let is_task = |e: &RunningExecution| e.ticket == task.ticket && e.binding == task.binding;
        self.interrupt_first(is_task, interruption);
    }

    /// Frees one slot of a sampled check, unless one is being freed.
    pub fn preempt_check(&mut self) {
        let is_preempted =
            |e: &RunningExecution| matches!(e.interruption, Some(Interruption::Preempted));
        if !self.entries.iter().any(is_preempted) {
            self.interrupt_first(|entry| entry.is_preemptible, Interruption::Preempted);
        }
    }

    pub fn has_checks(&self) -> bool {
        self.entries.iter().any(|entry| entry.is_preemptible)
    }

    /// Repeats every cancellation, because the engine misses one that precedes its execution.
    pub fn interrupt_due_executions(&mut self) {
        let now = Instant::now();
        for entry in &mut self.entries {
            if now.saturating_duration_since(entry.start_time) > entry.timeout {
                entry.interruption.get_or_insert(Interruption::TimedOut);
            }
            if entry.interruption.is_some() || entry.run.cancellation.is_cancelled() {
                self.cancellations.push(entry.cancellation_group);
            }
        }
    }

    pub fn take_cancellations(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.cancellations)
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

    pub(super) async fn enforce_timeouts(self) {
        let interval = self.options.execution_timeout.clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
        loop {
            tokio::time::sleep(interval).await;
            self.update_worker(|state| state.executions.interrupt_due_executions());
        }
    }
}
