//! Decides which tenant may start a step while every slot is taken.
//!
//! Short steps take turns in the slots, in the queue's fair order. An execution cannot be paused, so
//! while a long one runs, each tenant has `slot_count` threads of its own, and the operating system
//! divides the cores equally among them. Only when the threads run out is an execution cancelled.
//! Where weights or priorities differ, `SlotShares` gives the lighter classes of jobs fewer threads.

use super::running::{Phase, RunningExecution};
use super::{State, Task};
use hashfold_scheduler::{ClassLoad, JobClass, SlotShares};
use std::{collections::BTreeMap, time::Duration};

/// An execution is long from this age.
pub(super) const QUANTUM: Duration = Duration::from_millis(40);
/// A tenant's only execution is not preempted before this age.
pub(super) const MIN_PROTECTED_TIME: Duration = Duration::from_millis(200);

/// Whether the execution counts toward its class's limit.
fn is_limited(entry: &RunningExecution) -> bool {
    entry.phase != Phase::Blocked && !entry.is_background && !entry.is_interrupted()
}

impl State {
    pub(super) fn count_free_slots(&self) -> u32 {
        self.slot_count.saturating_sub(self.executions.count_occupied_slots())
    }

    fn is_below_limit(&self, class: JobClass) -> bool {
        self.executions.count_class_slots(class) < self.slot_shares.get_limit(class)
    }

    /// The fewest slots that a class with a runnable step has, among those below their limits.
    fn find_smallest_share(&self) -> Option<u32> {
        let classes = self.queue.iterate_waiting_classes().filter(|c| self.is_below_limit(*c));
        classes.map(|class| self.executions.count_class_slots(class)).min()
    }

    /// Whether a step may start, or cause a preemption, merely because time passes.
    pub(super) fn has_waiting_class(&self) -> bool {
        self.count_free_slots() == 0 && self.find_smallest_share().is_some()
            || self.slot_shares.is_active()
    }

    /// The share of the classes that may start a step beyond the node's slots.
    fn find_admitted_share(&self) -> Option<u32> {
        let share = self.find_smallest_share()?;
        let is_long = |entry: &RunningExecution| entry.start_time.elapsed() >= QUANTUM;
        let has_thread = self.executions.count_occupied_slots() < self.max_running_count;
        (has_thread && self.executions.iter().any(is_long)).then_some(share)
    }

    /// A class whose slots lighter ones have taken does not wait until their steps are long.
    fn find_displaced_class(&self) -> Option<JobClass> {
        if !self.slot_shares.is_active()
            || self.executions.count_occupied_slots() >= self.max_running_count
        {
            return None;
        }
        let mut classes = self.queue.iterate_waiting_classes();
        classes.find(|class| self.is_below_limit(*class) && self.slot_shares.is_displaced(*class))
    }

    pub(super) fn can_start_step(&self) -> bool {
        match self.count_free_slots() {
            _ if self.unrecorded_logs.is_full() => false,
            0 => self.find_admitted_share().is_some() || self.find_displaced_class().is_some(),
            count if self.has_limited_class() => {
                self.queue.iterate_waiting_classes().any(|class| {
                    self.is_below_limit(class) || self.slot_shares.may_take_free_slot(class, count)
                })
            }
            _ => self.queue.count_runnable_steps() > 0,
        }
    }

    fn has_limited_class(&self) -> bool {
        self.slot_shares.is_active() && self.queue.iterate_waiting_classes().next().is_some()
    }

    pub(super) fn start_step(&mut self) -> Option<Task> {
        if self.unrecorded_logs.is_full() {
            return None;
        }
        self.update_slot_shares();
        let (free_count, executions, shares) =
            (self.count_free_slots(), &self.executions, &self.slot_shares);
        let is_below_limit = |class| executions.count_class_slots(class) < shares.get_limit(class);
        if free_count == 0 {
            if let Some(displaced) = self.find_displaced_class() {
                return self.queue.start_class_step(|class| class == displaced);
            }
            let share = self.find_admitted_share()?;
            let has_share = |class| executions.count_class_slots(class) == share;
            self.queue.start_class_step(|class| has_share(class) && is_below_limit(class))
        } else if self.has_limited_class() {
            let may_take_slot = |class| shares.may_take_free_slot(class, free_count);
            (self.queue.start_class_step(is_below_limit))
                .or_else(|| self.queue.start_class_step(may_take_slot))
        } else {
            self.queue.start_step()
        }
    }

    /// Whether an execution of `class` that was blocked may continue.
    pub(super) fn can_resume(&self, class: JobClass) -> bool {
        let running = self.executions.iter().filter(|entry| entry.phase == Phase::Running);
        running.filter(|entry| entry.get_class() == class).count() < self.slot_count as usize
    }

    /// Costs one pass over the classes while they have equal weights.
    pub(super) fn update_slot_shares(&mut self) {
        let (weights, waiting) =
            (self.queue.get_weights(), || self.queue.iterate_waiting_classes());
        let classes = self.executions.iterate_classes().chain(waiting());
        if !self.slot_shares.is_active() && !SlotShares::are_unequal(weights, classes) {
            return;
        }
        let mut loads = BTreeMap::<JobClass, ClassLoad>::new();
        waiting().for_each(|class| loads.entry(class).or_default().has_runnable_step = true);
        for entry in self.executions.iter().filter(|entry| is_limited(entry)) {
            loads.entry(entry.get_class()).or_default().running_count += 1;
        }
        self.slot_shares.update(self.queue.get_time(), weights, &loads);
    }

    /// Preempts the execution over its class's limit that loses the least weighted work, once heavier
    /// classes have lost as much to such executions.
    pub(super) fn preempt_for_heavier_class(&mut self) {
        if !self.slot_shares.is_active()
            || self.executions.count_occupied_slots() <= self.slot_count
        {
            return;
        }
        let find_cost = |entry: &RunningExecution| {
            let (class, elapsed) = (entry.get_class(), entry.start_time.elapsed());
            let progress = entry.stalls.compute_progress(elapsed);
            (is_limited(entry) && elapsed >= QUANTUM && self.slot_shares.is_over_limit(class)).then(
                || {
                    let cost = self.slot_shares.compute_preemption_cost(class, progress);
                    (cost, entry.cancellation_group, class)
                },
            )
        };
        if let Some((cost, group, class)) = self.executions.iter().filter_map(find_cost).min()
            && !self.executions.iter().any(RunningExecution::is_preempted)
            && self.slot_shares.claim_preemption(class, cost)
        {
            self.executions.preempt(group, false);
        }
    }

    /// Samples the slot time that jobs with runnable steps lose to other jobs.
    pub(super) fn sample_queued_time(&mut self) {
        let previous_time = self.last_sample_time.replace(self.queue.get_time());
        let elapsed = previous_time.map_or(Duration::ZERO, |time| self.queue.get_time() - time);
        let (executions, slot_count) = (&self.executions, self.slot_count);
        self.queue.add_queued_time(elapsed, |job| {
            let is_own = |e: &&RunningExecution| e.phase != Phase::Blocked && e.get_job() == job;
            let own_count = executions.iter().filter(is_own).count() as u32;
            executions.count_occupied_slots().min(slot_count).saturating_sub(own_count)
        });
        self.last_sample_time.take_if(|_| self.executions.iter().len() == 0);
    }

    /// Frees one slot of a sampled check, or else one thread for a tenant below its share.
    pub(super) fn preempt_for_waiting_step(&mut self) {
        if self.count_free_slots() > 0 || self.queue.iterate_waiting_classes().next().is_none() {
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
        let count_slots = |e: &RunningExecution| self.executions.count_class_slots(e.get_class());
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
