//! Keeps the memory of all running executions within `step_memory_bytes`.
//!
//! An execution reserves memory as it grows, and waits while the rest of the budget is too small.
//! Another one is preempted only to end a deadlock, or for a tenant that would otherwise wait for as
//! long as another one likes. A preempted step starts again from its beginning, so a procedure
//! observes none of this (I1, I2).

use super::Worker;
use super::execution::Ending;
use super::running::{Phase, RunningExecution, RunningExecutions};
use super::sharing::{MIN_PROTECTED_TIME, QUANTUM};
use crate::types::Stop;
use hashfold_model::{Set, TenantId, UNRESERVED_MEMORY_BYTES};
use hashfold_scheduler::RetryReason;
use std::time::Duration;
use tokio::time::Instant;

/// Reservations grow by this much, so that few allocations take the worker's lock.
const INCREMENT_BYTES: u64 = UNRESERVED_MEMORY_BYTES;
const FIRST_RESERVED_PERIOD: Duration = Duration::from_millis(500);
/// Reserved periods take at most one part in this many of a node's time.
const PERIOD_INTERVAL_FACTOR: u32 = 4;

impl RunningExecution {
    fn has_reserved_period(&self) -> bool {
        self.period_end_time.is_some_and(|time| Instant::now() < time)
    }

    fn get_demand_bytes(&self) -> u64 {
        match self.phase {
            Phase::AwaitingMemory { demand_bytes, .. } => demand_bytes,
            _ => self.reserved_bytes,
        }
    }

    fn is_awaiting_memory(&self) -> bool {
        matches!(self.phase, Phase::AwaitingMemory { .. })
    }
}

impl RunningExecutions {
    fn sum_reservations(&self, is_counted: impl Fn(&RunningExecution) -> bool) -> u64 {
        self.iter().filter(|entry| is_counted(entry)).map(|entry| entry.reserved_bytes).sum()
    }

    /// Whether `entry` is the oldest execution of its tenant that has or needs a reservation.
    fn is_first_of_tenant(&self, entry: &RunningExecution) -> bool {
        !self.iter().any(|other| {
            other.get_tenant() == entry.get_tenant()
                && other.cancellation_group < entry.cancellation_group
                && other.get_demand_bytes() > 0
        })
    }

    /// Whether `waiter` leaves the budget's free part to `other`, which waits too. Otherwise small
    /// steps would overtake a large one for ever, and a preempted one would take its memory back.
    fn yields_to(waiter: &RunningExecution, other: &RunningExecution) -> bool {
        let Phase::AwaitingMemory { has_preempted, .. } = other.phase else { return false };
        waiter.reserved_bytes == 0
            && other.cancellation_group < waiter.cancellation_group
            && (has_preempted
                || other.has_reserved_period()
                || other.get_tenant() == waiter.get_tenant())
    }

    /// Gives a step that smaller ones keep displacing or overtaking a period in which they wait for
    /// it. Its periods double, so it finishes if it is finite. The node's are far apart, so an
    /// endless step cannot stop other tenants.
    fn claim_reserved_period(&mut self, group: u64, wait: Duration) {
        let (waiter, now) = (self.get(group), Instant::now());
        let period_count = waiter.history.period_count;
        let has_precedence = |other: &RunningExecution| {
            other.history.is_displaced
                && other.history.period_count < period_count
                && self.is_first_of_tenant(other)
        };
        if (waiter.history.is_displaced || wait >= PERIOD_INTERVAL_FACTOR * FIRST_RESERVED_PERIOD)
            && self.next_period_time.is_none_or(|time| time <= now)
            && self.is_first_of_tenant(waiter)
            && !self.iter().any(has_precedence)
        {
            let period = FIRST_RESERVED_PERIOD * 2u32.saturating_pow(period_count);
            self.next_period_time = Some(now + PERIOD_INTERVAL_FACTOR * period);
            let waiter = self.get_mut(group);
            (waiter.period_end_time, waiter.history.period_count) =
                (Some(now + period), period_count + 1);
        }
    }

    fn can_reserve(&self, waiter: &RunningExecution, budget_bytes: u64) -> bool {
        let count_bytes = |other: &RunningExecution| {
            let is_waiter = other.cancellation_group == waiter.cancellation_group;
            match is_waiter || Self::yields_to(waiter, other) {
                true => other.get_demand_bytes(),
                false => other.reserved_bytes,
            }
        };
        self.iter().map(count_bytes).sum::<u64>() <= budget_bytes
    }

    /// Whether `waiter` is a new step that keeps its tenant within an equal share. Only a reserved
    /// period holds against it, or an endless step would make all such steps wait ever longer.
    fn is_entitled(&self, waiter: &RunningExecution, budget_bytes: u64) -> bool {
        let users = self.iter().filter(|entry| entry.get_demand_bytes() > 0);
        let tenants: Set<TenantId> = users.map(RunningExecution::get_tenant).collect();
        let held_bytes = self.sum_reservations(|entry| entry.get_tenant() == waiter.get_tenant());
        let total_bytes = held_bytes - waiter.reserved_bytes + waiter.get_demand_bytes();
        waiter.history.expiry_count == 0 && total_bytes <= budget_bytes / tenants.len() as u64
    }

    /// Whether `waiter` is within its share, and another tenant's reserved period would delay it for
    /// longer than it takes to repeat its execution.
    fn is_delayed_by_period(&self, waiter: &RunningExecution, budget_bytes: u64) -> bool {
        let restart_end_time = Instant::now() + waiter.start_time.elapsed();
        self.iter().any(|other| {
            other.get_tenant() != waiter.get_tenant()
                && other.period_end_time.is_some_and(|time| time > restart_end_time)
        }) && self.is_entitled(waiter, budget_bytes)
    }

    /// The executions to preempt for `waiter`: none, unless that frees enough.
    fn choose_memory_victims(
        &self,
        waiter: &RunningExecution,
        wait: Duration,
        budget_bytes: u64,
    ) -> Vec<u64> {
        let remains = |entry: &RunningExecution| {
            entry.cancellation_group != waiter.cancellation_group && !entry.is_interrupted()
        };
        let sum_tenant = |tenant: TenantId| {
            self.sum_reservations(|entry| remains(entry) && entry.get_tenant() == tenant)
        };
        let demand_bytes = waiter.get_demand_bytes();
        let share_bytes = sum_tenant(waiter.get_tenant()) + demand_bytes;
        let stalled_bytes = self.sum_reservations(|e| remains(e) && e.is_awaiting_memory());
        let is_deadlocked = stalled_bytes + demand_bytes > budget_bytes;
        let takes_turn = wait >= MIN_PROTECTED_TIME && self.is_first_of_tenant(waiter);
        let is_entitled = self.is_entitled(waiter, budget_bytes);
        // Lower ranks are preempted first.
        let find_rank = |holder: &RunningExecution| {
            let is_younger = holder.cancellation_group > waiter.cancellation_group;
            if holder.is_expendable || is_deadlocked && is_younger && holder.is_awaiting_memory() {
                Some(0)
            } else if holder.get_tenant() == waiter.get_tenant()
                || wait < QUANTUM
                || holder.has_reserved_period()
            {
                None
            } else if !self.is_first_of_tenant(holder) {
                (takes_turn || sum_tenant(holder.get_tenant()) > share_bytes).then_some(1)
            } else {
                // The holder's turn is at least as long as the waiter's will be.
                let has_had_turn = !holder.is_protected()
                    && holder.start_time.elapsed() >= waiter.history.compute_protected_time();
                let exceeds_share = is_entitled && sum_tenant(holder.get_tenant()) > share_bytes;
                (takes_turn && (has_had_turn || exceeds_share)).then_some(2)
            }
        };
        let holders = self.iter().filter(|entry| remains(entry) && entry.reserved_bytes > 0);
        let mut candidates: Vec<_> = holders.filter_map(|e| Some((find_rank(e)?, e))).collect();
        candidates.sort_by_key(|(rank, e)| (*rank, std::cmp::Reverse(e.cancellation_group)));
        let mut excess_bytes =
            (self.sum_reservations(remains) + demand_bytes).saturating_sub(budget_bytes);
        let mut victims = Vec::new();
        for (_, holder) in candidates {
            if excess_bytes > 0 {
                excess_bytes = excess_bytes.saturating_sub(holder.reserved_bytes);
                victims.push(holder.cancellation_group);
            }
        }
        if excess_bytes == 0 { victims } else { Vec::new() }
    }
}

impl Worker {
    fn has_other_worker(&self) -> bool {
        let view = self.get_view();
        let mut workers = view.members().iter().filter(|member| member.can_execute());
        workers.any(|worker| worker.index != self.index && self.is_reachable(&view, worker.index))
    }

    /// Blocks until the execution may use `size_bytes` in all, and returns how much it may use. With
    /// `is_restartable`, the step may instead return to its coordinator, to run on another node.
    pub(super) fn reserve_memory(
        &self,
        group: u64,
        size_bytes: u64,
        is_restartable: bool,
    ) -> Result<u64, Box<Ending>> {
        let budget_bytes = self.options.step_memory_bytes;
        if size_bytes > budget_bytes {
            let reason = RetryReason::Memory { required_bytes: size_bytes };
            return Err(Ending::Stopped(Stop::Unable(reason)).into());
        }
        let (start_time, mut has_preempted) = (Instant::now(), false);
        let mut state = self.state.lock();
        // An earlier tail call may have reserved more.
        let reserved_bytes = state.executions.get(group).reserved_bytes;
        if size_bytes <= reserved_bytes {
            return Ok(reserved_bytes);
        }
        // A step that starts again waits for what it needed before, while it holds nothing.
        let demand_bytes = (size_bytes.next_multiple_of(INCREMENT_BYTES).min(budget_bytes))
            .max(state.executions.get(group).history.memory_bytes);
        state.executions.set_blocked(group, true);
        let result = loop {
            // One step can always run, or a large graph would wait for its own memory.
            let budget_bytes = self.compute_free_step_bytes().max(demand_bytes);
            let executions = &mut state.executions;
            executions.set_phase(group, Phase::AwaitingMemory { demand_bytes, has_preempted });
            executions.get_mut(group).history.memory_bytes = demand_bytes;
            executions.claim_reserved_period(group, start_time.elapsed());
            let waiter = executions.get(group);
            if waiter.is_interrupted() {
                break Err(Ending::Stopped(Stop::Unable(RetryReason::Cancelled)).into());
            }
            // The simulation cannot block an execution.
            if executions.can_reserve(waiter, budget_bytes) || self.tasks.is_simulated() {
                executions.grant_memory(group, demand_bytes, start_time.elapsed());
                break Ok(demand_bytes);
            }
            let victims =
                executions.choose_memory_victims(waiter, start_time.elapsed(), budget_bytes);
            if victims.is_empty() {
                // The minimum wait paces a step that its coordinator assigns here again.
                if is_restartable
                    && start_time.elapsed() >= MIN_PROTECTED_TIME
                    && executions.is_delayed_by_period(waiter, budget_bytes)
                    && self.has_other_worker()
                {
                    break Err(Ending::Stopped(Stop::Unable(RetryReason::MemoryContention)).into());
                }
                // A resuming execution may take the slot, and may be the one that frees memory.
                self.wake_slot(&mut state);
                self.memory_available.wait_for(&mut state, QUANTUM);
                continue;
            }
            has_preempted = true;
            let is_entitled = executions.is_entitled(waiter, budget_bytes);
            for victim in victims {
                executions.get_mut(victim).history.is_displaced |= is_entitled;
                executions.preempt(victim, !is_entitled);
            }
            executions.take_cancellations().into_iter().for_each(|g| self.engine.cancel(g));
            self.memory_available.notify_all();
        };
        state.executions.set_blocked(group, false);
        state.executions.set_phase(group, Phase::Running);
        result
    }
}
