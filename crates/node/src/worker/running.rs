//! The executions that have a thread. It interrupts those whose run has ended, that a lookup has
//! answered, that are preempted, or that outlast their wall-time timeout.
//!
//! Fuel bounds a correct execution, so the timeout only guards against a faulty engine or machine.
//! It cannot tell those from a slow or paused node, so it never fails a step (I2, P4): the step is
//! retried with a longer timeout, and finishes once that exceeds the time that it needs.

use super::lookups::Hit;
use super::sharing::MIN_PROTECTED_TIME;
use super::stalls::Stalls;
use super::{Task, Worker, WorkerRun};
use hashfold_model::{JobId, Limits, Map, TenantId};
use hashfold_scheduler::{Binding, JobClass, RunId, RunStepId, WorkerStatus};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Timed-out or preempted attempts then take at most 4/3 of the time that the step needs.
const GROWTH_FACTOR: u32 = 4;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum Interruption {
    TimedOut,
    /// The step must be executed again later.
    Preempted,
    Hit(Hit),
}

/// An execution occupies a slot in every phase but `Blocked`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Running,
    /// It waits for data or for awaited thunks.
    Blocked,
    /// It can continue, and does so before a new step of its tenant starts.
    Resuming,
    AwaitingMemory {
        demand_bytes: u64,
        has_preempted: bool,
    },
}

/// What a step's preempted attempts have shown.
#[derive(Clone, Copy, Default)]
pub(super) struct History {
    /// The executions that outlasted their protection, and were then preempted.
    pub expiry_count: u32,
    pub memory_bytes: u64,
    /// A step within its tenant's share of the memory has preempted it.
    pub is_displaced: bool,
    /// The reserved periods that it has had. See `claim_reserved_period`.
    pub period_count: u32,
}

impl History {
    /// It grows, so that every finite step finishes.
    pub fn compute_protected_time(&self) -> Duration {
        MIN_PROTECTED_TIME.saturating_mul(GROWTH_FACTOR.saturating_pow(self.expiry_count))
    }
}

pub(super) struct RunningExecution {
    /// A later execution has a higher one.
    pub cancellation_group: u64,
    step_id: RunStepId,
    binding: Binding,
    run: Arc<WorkerRun>,
    /// A sampled check that has awaited nothing. Repeating awaits would create steps that preempt
    /// other checks in turn, without end.
    pub is_expendable: bool,
    /// No client waits for it.
    pub is_background: bool,
    /// Moved later by each wait for memory.
    pub start_time: Instant,
    /// The time for which it has waited for data or thunks, apart from a current wait of any kind.
    blocked_time: Duration,
    blocked_since: Option<Instant>,
    pub stalls: Stalls,
    timeout: Duration,
    pub phase: Phase,
    pub reserved_bytes: u64,
    pub history: History,
    /// The end of its reserved period.
    pub period_end_time: Option<Instant>,
    interruption: Option<Interruption>,
    /// Ends the current wait for thunks.
    await_cancellation: Option<CancellationToken>,
}

impl RunningExecution {
    pub fn get_tenant(&self) -> TenantId {
        self.run.context.tenant
    }

    pub fn get_class(&self) -> JobClass {
        self.run.context.get_class()
    }

    pub fn get_job(&self) -> JobId {
        self.run.context.job
    }

    pub fn is_interrupted(&self) -> bool {
        self.interruption.is_some() || self.run.cancellation.is_cancelled()
    }

    pub fn is_preempted(&self) -> bool {
        matches!(self.interruption, Some(Interruption::Preempted))
    }

    pub fn is_protected(&self) -> bool {
        self.start_time.elapsed() < self.history.compute_protected_time()
    }
}

/// At most one entry for each execution thread.
#[derive(Default)]
pub(super) struct RunningExecutions {
    entries: Vec<RunningExecution>,
    blocked_count: u32,
    resuming_count: u32,
    /// The slots of each class that occupies any.
    slot_counts: Map<JobClass, u32>,
    next_cancellation_group: u64,
    /// The groups that the engine has yet to be told to cancel.
    cancellations: Vec<u64>,
    /// No reserved period starts before this.
    pub next_period_time: Option<Instant>,
}

impl RunningExecutions {
    /// Returns the execution's own cancellation group.
    pub fn insert(&mut self, task: &Task, timeout: Duration) -> u64 {
        self.next_cancellation_group += 1;
        self.entries.push(RunningExecution {
            cancellation_group: self.next_cancellation_group,
            step_id: task.step_id,
            binding: task.binding,
            run: task.run.clone(),
            is_expendable: task.mode.is_background() && task.continuation.is_none(),
            is_background: task.mode.is_background() || task.run.context.is_background,
            start_time: Instant::now(),
            blocked_time: Duration::ZERO,
            blocked_since: None,
            stalls: Stalls::default(),
            timeout,
            phase: Phase::Running,
            reserved_bytes: 0,
            history: task.continuation.as_ref().map(|known| known.history).unwrap_or_default(),
            period_end_time: None,
            interruption: None,
            await_cancellation: None,
        });
        self.count_phase(task.run.context.get_class(), Phase::Running, 1);
        self.next_cancellation_group
    }

    pub fn remove(&mut self, cancellation_group: u64) -> (Option<Interruption>, History) {
        let entry = self.entries.swap_remove(self.find_index(cancellation_group));
        self.count_phase(entry.get_class(), entry.phase, -1);
        (entry.interruption, entry.history)
    }

    pub fn set_phase(&mut self, cancellation_group: u64, phase: Phase) {
        let entry = self.get_mut(cancellation_group);
        let (class, previous) = (entry.get_class(), std::mem::replace(&mut entry.phase, phase));
        self.count_phase(class, phase, 1);
        self.count_phase(class, previous, -1);
    }

    fn count_phase(&mut self, class: JobClass, phase: Phase, change: i32) {
        let add = |count: &mut u32| *count = count.strict_add_signed(change);
        match phase {
            Phase::Blocked => return add(&mut self.blocked_count),
            Phase::Resuming => add(&mut self.resuming_count),
            Phase::Running | Phase::AwaitingMemory { .. } => {}
        }
        let slot_count = self.slot_counts.entry(class).or_default();
        add(slot_count);
        if *slot_count == 0 {
            self.slot_counts.remove(&class);
        }
    }

    fn find_index(&self, cancellation_group: u64) -> usize {
        let index = self.entries.iter().position(|e| e.cancellation_group == cancellation_group);
        index.expect("the execution is running")
    }

    pub fn get(&self, cancellation_group: u64) -> &RunningExecution {
        &self.entries[self.find_index(cancellation_group)]
    }

    pub fn get_mut(&mut self, cancellation_group: u64) -> &mut RunningExecution {
        let index = self.find_index(cancellation_group);
        &mut self.entries[index]
    }

    pub fn iter(&self) -> std::slice::Iter<'_, RunningExecution> {
        self.entries.iter()
    }

    pub fn blocked_count(&self) -> u32 {
        self.blocked_count
    }

    pub fn resuming_count(&self) -> u32 {
        self.resuming_count
    }

    pub fn count_occupied_slots(&self) -> u32 {
        self.entries.len() as u32 - self.blocked_count
    }

    pub fn count_class_slots(&self, class: JobClass) -> u32 {
        self.slot_counts.get(&class).copied().unwrap_or(0)
    }

    /// The classes that occupy a slot.
    pub fn iterate_classes(&self) -> impl Iterator<Item = JobClass> + '_ {
        self.slot_counts.keys().copied()
    }

    pub fn set_blocked(&mut self, cancellation_group: u64, is_blocked: bool) {
        let (entry, now) = (self.get_mut(cancellation_group), Instant::now());
        if let Some(start_time) =
            std::mem::replace(&mut entry.blocked_since, is_blocked.then_some(now))
        {
            entry.blocked_time += now - start_time;
        }
    }

    /// Adds the run's executions that have not ended to its `status`.
    pub fn add_running_time(&self, run: RunId, status: &mut WorkerStatus) {
        for entry in self.entries.iter().filter(|entry| entry.step_id.run == run) {
            let elapsed = entry.blocked_since.unwrap_or_else(Instant::now) - entry.start_time;
            status.executing_us += elapsed.saturating_sub(entry.blocked_time).as_micros() as u64;
            status.running_count += u32::from(entry.blocked_since.is_none());
        }
    }

    pub fn grant_memory(&mut self, cancellation_group: u64, size_bytes: u64, wait: Duration) {
        let entry = self.get_mut(cancellation_group);
        entry.reserved_bytes = size_bytes;
        (entry.start_time, entry.blocked_since) = (entry.start_time + wait, None);
    }

    /// The returned token is cancelled if the execution is preempted.
    pub fn begin_await(&mut self, cancellation_group: u64) -> CancellationToken {
        let entry = self.get_mut(cancellation_group);
        entry.is_expendable = false;
        entry.await_cancellation.insert(CancellationToken::new()).clone()
    }

    /// Excludes `duration`, in which other steps ran on the execution's behalf, from its timeout.
    pub fn end_await(&mut self, cancellation_group: u64, duration: Duration) {
        let entry = self.get_mut(cancellation_group);
        (entry.timeout, entry.await_cancellation) = (entry.timeout.saturating_add(duration), None);
    }

    fn interrupt(&mut self, index: usize, interruption: Interruption) {
        let entry = &mut self.entries[index];
        if entry.interruption.is_none() {
            entry.interruption = Some(interruption);
            self.cancellations.push(entry.cancellation_group);
        }
    }

    /// Does nothing if `task` is not executing.
    pub fn interrupt_step(&mut self, task: &Task, interruption: Interruption) {
        let is_task = |e: &RunningExecution| e.step_id == task.step_id && e.binding == task.binding;
        if let Some(index) = self.entries.iter().position(is_task) {
            self.interrupt(index, interruption);
        }
    }

    pub fn preempt(&mut self, cancellation_group: u64, may_extend_protection: bool) {
        let index = self.find_index(cancellation_group);
        let entry = &mut self.entries[index];
        entry.history.expiry_count += u32::from(may_extend_protection && !entry.is_protected());
        entry.await_cancellation.iter().for_each(CancellationToken::cancel);
        self.interrupt(index, Interruption::Preempted);
    }

    /// Repeats every cancellation, because the engine misses one that precedes its execution.
    pub fn interrupt_due_executions(&mut self) {
        let now = Instant::now();
        for entry in &mut self.entries {
            let is_waiting = matches!(entry.phase, Phase::AwaitingMemory { .. });
            if now.saturating_duration_since(entry.start_time) > entry.timeout && !is_waiting {
                entry.interruption.get_or_insert(Interruption::TimedOut);
            }
            if entry.is_interrupted() {
                self.cancellations.push(entry.cancellation_group);
            }
        }
    }

    /// Returns the stragglers, with their times so far. `lateness` is that of the node's timer.
    pub fn find_stragglers(
        &mut self,
        lateness: Duration,
        is_outlier: bool,
    ) -> Vec<(RunStepId, Duration)> {
        let find_straggler = |entry: &mut RunningExecution| {
            if entry.await_cancellation.is_some()
                || matches!(entry.phase, Phase::AwaitingMemory { .. })
            {
                entry.stalls.skip_interval();
                return None;
            }
            entry.stalls.measure_stall(lateness);
            let elapsed = entry.start_time.elapsed();
            entry.stalls.is_straggler(elapsed, is_outlier).then_some((entry.step_id, elapsed))
        };
        self.entries.iter_mut().filter_map(find_straggler).collect()
    }

    pub fn take_cancellations(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.cancellations)
    }
}

/// The timeouts of `task` and of the steps that await it.
pub(super) fn count_timeouts(task: &Task) -> u8 {
    task.timeout_count.saturating_add(task.run.context.timeout_count)
}

impl Worker {
    pub(super) fn compute_timeout(&self, task: &Task) -> Duration {
        // Without a fuel limit, only the timeout stops a miscompiled loop.
        let limits = task.continuation.as_ref().map_or(task.limits, |known| known.limits);
        let fuel = if limits.is_unbounded() { 0 } else { limits.fuel };
        let fuel_factor = fuel.div_ceil(Limits::default().fuel).max(1);
        (self.options.execution_timeout)
            .saturating_mul(fuel_factor.try_into().unwrap_or(u32::MAX))
            .saturating_mul(GROWTH_FACTOR.saturating_pow(count_timeouts(task).into()))
    }

    pub(super) fn cancel_steps(&self, id: RunId) {
        self.update_worker(|state| {
            if let Some((_, run)) = state.queue.get_status(id) {
                run.cancellation.cancel();
                state.executions.interrupt_due_executions();
            }
        });
    }

    pub(super) async fn enforce_timeouts(self) {
        let interval = self.options.execution_timeout.clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
        loop {
            tokio::time::sleep(interval).await;
            self.update_worker(|state| state.executions.interrupt_due_executions());
        }
    }
}
