//! Decides which tenant may start a step while every slot is taken.
//!
//! Short steps take turns in the slots, in the queue's fair order. An execution cannot be paused, so
//! while a long one runs, each tenant has `slot_count` threads of its own, and the operating system
//! divides the cores equally among them. Only when the threads run out is an execution cancelled.

use super::running::{Phase, RunningExecution};
use super::{State, Task};
use hashfold_model::TenantId;
use std::time::Duration;

/// An execution is long from this age.
pub(super) const QUANTUM: Duration = Duration::from_millis(40);
/// A tenant's only execution is not preempted before this age.
pub(super) const MIN_PROTECTED_TIME: Duration = Duration::from_millis(200);

impl State {
    pub(super) fn count_free_slots(&self) -> u32 {
        self.slot_count.saturating_sub(self.executions.count_occupied_slots())
    }

    /// The fewest slots that a tenant with a runnable step has, if that is below `slot_count`.
    fn find_smallest_share(&self) -> Option<u32> {
        let tenants = self.queue.iterate_waiting_tenants();
        let counts = tenants.map(|tenant| self.executions.count_tenant_slots(tenant));
        counts.min().filter(|count| *count < self.slot_count)
    }

    /// Whether a step may start, or cause a preemption, merely because time passes.
    pub(super) fn has_waiting_tenant(&self) -> bool {
        self.count_free_slots() == 0 && self.find_smallest_share().is_some()
    }

    /// The share of the tenants that may start a step beyond the node's slots.
    fn find_admitted_share(&self) -> Option<u32> {
        let share = self.find_smallest_share()?;
        let is_long = |entry: &RunningExecution| entry.start_time.elapsed() >= QUANTUM;
        let has_thread = self.executions.count_occupied_slots() < self.max_running_count;
        (has_thread && self.executions.iter().any(is_long)).then_some(share)
    }

    pub(super) fn can_start_step(&self) -> bool {
        match self.count_free_slots() {
            0 => self.find_admitted_share().is_some(),
            _ => self.queue.count_runnable_steps() > 0,
        }
    }

    pub(super) fn start_step(&mut self) -> Option<Task> {
        if self.count_free_slots() > 0 {
            return self.queue.start_step();
        }
        let (share, executions) = (self.find_admitted_share()?, &self.executions);
        self.queue.start_tenant_step(|tenant| executions.count_tenant_slots(tenant) == share)
    }

    /// Whether an execution of `tenant` that was blocked may continue.
    pub(super) fn can_resume(&self, tenant: TenantId) -> bool {
        let running = self.executions.iter().filter(|entry| entry.phase == Phase::Running);
        running.filter(|entry| entry.get_tenant() == tenant).count() < self.slot_count as usize
    }

    /// Frees one slot of a sampled check, or else one thread for a tenant below its share.
    pub(super) fn preempt_for_waiting_step(&mut self) {
        if self.count_free_slots() > 0 || self.queue.iterate_waiting_tenants().next().is_none() {
            return;
        }
        let check = self.executions.iter().find(|entry| entry.is_expendable);
        let victim = check.or_else(|| self.choose_thread_victim());
        if let Some(group) = victim.map(|entry| entry.cancellation_group)
            && !self.executions.iter().any(RunningExecution::is_preempted)
        {
            self.executions.preempt(group, true);
        }
    }

    /// The execution that loses the least work, of the tenant with the most threads.
    fn choose_thread_victim(&self) -> Option<&RunningExecution> {
        if self.executions.count_occupied_slots() < self.max_running_count {
            return None;
        }
        let share = self.find_smallest_share()?;
        let count_slots = |e: &RunningExecution| self.executions.count_tenant_slots(e.get_tenant());
        let candidates = self.executions.iter().filter(|entry| entry.phase != Phase::Blocked);
        let surplus = candidates.clone().filter(|entry| count_slots(entry) > share + 1);
        if let Some(entry) = surplus.max_by_key(|e| (count_slots(e), e.cancellation_group)) {
            return (entry.start_time.elapsed() >= QUANTUM).then_some(entry);
        }
        // There are more tenants than threads. If all executions are protected, one of the longest
        // steps yields anyway, so that shorter ones do not wait for its whole turn.
        let entry = candidates.filter(|_| share == 0).max_by_key(|entry| {
            (!entry.is_protected(), entry.history.expiry_count, entry.cancellation_group)
        })?;
        (entry.start_time.elapsed() >= MIN_PROTECTED_TIME).then_some(entry)
    }
}
