//! Moves queued steps from busy workers to idle ones, and copies stragglers.

use super::Progress;
use crate::planner::PlanningState;
use crate::{ValueId, WorkerCapacity};
use hashfold_model::{NodeIndex, StepIndex};
use std::collections::BTreeMap;
use std::time::Duration;

/// A move costs about two messages, so a shorter wait is left alone.
const MINIMUM_WAIT_US: u64 = 4_000;
/// A cautious estimate of a link, in bytes a microsecond.
const LINK_BYTES_PER_US: u64 = 40;
const MINIMUM_STRAGGLER_TIME: Duration = Duration::from_millis(400);
/// A worker straggles when it finishes nothing for this many mean step times.
const STRAGGLER_FACTOR: u64 = 3;
/// A thief may itself be busy with another job, so steps could otherwise move forever.
const MAX_MOVE_COUNT: u8 = 3;

struct Thief {
    slot_count: u64,
    step_us: u64,
    /// The time until the work that it has taken is finished.
    backlog_us: u64,
}

struct Victim {
    node: NodeIndex,
    /// The time that one more queued step adds to `wait_us`.
    interval_us: u64,
    wait_us: u64,
    movable_count: u32,
    is_straggler: bool,
}

impl Progress {
    /// Corrects the plan with what the workers have measured.
    pub fn rebalance(&mut self) {
        let (execution_count, executing_us) = (self.iterate_worker_totals())
            .fold((0, 0), |sum, (_, t)| (sum.0 + t.execution_count, sum.1 + t.executing_us));
        let mean_step_us = executing_us / execution_count.max(1);
        let capacities = self.list_usable_workers();
        let mut victims: Vec<Victim> = capacities
            .iter()
            .filter_map(|worker| self.find_victim(*worker, mean_step_us))
            .collect();
        if victims.is_empty() {
            return;
        }
        let mut thieves: BTreeMap<NodeIndex, Thief> = (capacities.iter())
            .filter_map(|worker| Some((worker.node, self.find_thief(*worker, mean_step_us)?)))
            .collect();
        victims.sort_by_key(|victim| std::cmp::Reverse(victim.wait_us));
        // Steps whose data a thief holds move first, since they cause no transfer.
        for allows_transfer in [false, true] {
            for victim in &mut victims {
                if !thieves.is_empty() {
                    self.steal_steps(victim, &mut thieves, allows_transfer);
                }
            }
        }
    }

    fn estimate_step_us(&self, node: NodeIndex, mean_step_us: u64) -> u64 {
        let totals = self.workers.get(&node).map(|worker| worker.get_totals()).unwrap_or_default();
        ((totals.executing_us + mean_step_us) / (totals.execution_count + 1)).max(10)
    }

    fn find_thief(&self, capacity: WorkerCapacity, mean_step_us: u64) -> Option<Thief> {
        let ready_count = self.workers.get(&capacity.node).map_or(0, |worker| worker.ready_count);
        let slot_count = u64::from(capacity.slot_count);
        let step_us = self.estimate_step_us(capacity.node, mean_step_us);
        let backlog_us = u64::from(ready_count) * step_us / slot_count;
        let is_idle =
            ready_count < capacity.slot_count || mean_step_us > 0 && backlog_us < MINIMUM_WAIT_US;
        is_idle.then_some(Thief { slot_count, step_us, backlog_us })
    }

    fn find_victim(&self, capacity: WorkerCapacity, mean_step_us: u64) -> Option<Victim> {
        let WorkerCapacity { node, slot_count } = capacity;
        let worker = self.workers.get(&node).filter(|worker| worker.ready_count > 0)?;
        let status = worker.status.unwrap_or_default();
        let stalled_time = self.now.saturating_sub(worker.last_progress);
        let stalled_us = stalled_time.as_micros() as u64;
        // Until a step has finished, a stall is the start-up cost that every worker pays.
        let is_starting = mean_step_us == 0 && stalled_time < MINIMUM_STRAGGLER_TIME;
        let is_straggler = self.context.depth == 0
            && mean_step_us > 0
            && status.suspended_count == 0
            && stalled_time >= MINIMUM_STRAGGLER_TIME
            && stalled_us >= STRAGGLER_FACTOR * mean_step_us;
        let step_us = self.estimate_step_us(node, mean_step_us);
        let queued_count = match status.suspended_count {
            0 if status.queued_count > 0 && status.active_count == 0 => worker.ready_count,
            0 => worker.ready_count.saturating_sub(slot_count),
            _ => status.queued_count.min(worker.ready_count),
        };
        let movable_count = if is_straggler { worker.ready_count } else { queued_count };
        let is_slow_step = is_straggler || mean_step_us == 0;
        let interval_us = if is_slow_step { stalled_us } else { step_us } / u64::from(slot_count);
        let wait_us = interval_us * u64::from(movable_count) + stalled_us.min(step_us);
        let wait_us = if is_straggler { wait_us.max(stalled_us) } else { wait_us };
        (movable_count > 0 && wait_us > MINIMUM_WAIT_US && !is_starting).then_some(Victim {
            node,
            interval_us,
            wait_us,
            movable_count,
            is_straggler,
        })
    }

    /// Takes ready steps from the end of the victim's order, which it would reach last.
    fn steal_steps(
        &mut self,
        victim: &mut Victim,
        thieves: &mut BTreeMap<NodeIndex, Thief>,
        allows_transfer: bool,
    ) {
        let node = victim.node;
        let mut steps = std::mem::take(&mut self.get_worker(node).steps);
        steps.retain(|step| self.steps[*step as usize].worker == Some(node));
        let mut previous_thief = None;
        for step in steps.iter().rev().copied() {
            let state = &self.steps[step as usize];
            if victim.movable_count == 0 || victim.wait_us <= MINIMUM_WAIT_US {
                break;
            }
            // A straggling step may just be long, so it gets one copy.
            let move_limit = if victim.is_straggler { 1 } else { MAX_MOVE_COUNT };
            if state.worker != Some(node)
                || state.unknown_input_count > 0
                || state.move_count >= move_limit
            {
                continue;
            }
            let anchor = state.anchor.and_then(|value| self.find_placement(value));
            let transfer_us = state.anchor_bytes / LINK_BYTES_PER_US;
            let is_faster = |candidate: &NodeIndex, transfer_us: u64| {
                let Some(thief) = thieves.get(candidate) else { return false };
                let cost_us = thief.step_us.max(transfer_us) / thief.slot_count;
                *candidate != node
                    && !self.is_excluded(step, *candidate)
                    && thief.backlog_us + cost_us + transfer_us < victim.wait_us
            };
            let holders = anchor.map_or(&[][..], |placement| &placement.holders);
            let get_backlog = |candidate: &NodeIndex| thieves[candidate].backlog_us;
            let choice = if allows_transfer {
                let candidates = thieves.keys().copied().filter(|n| is_faster(n, transfer_us));
                let previous = previous_thief.filter(|n| is_faster(n, transfer_us * 2));
                let is_small = transfer_us < MINIMUM_WAIT_US;
                previous.filter(|_| is_small).or_else(|| candidates.min_by_key(get_backlog))
            } else {
                let mut candidates = holders.iter().copied().filter(|n| is_faster(n, 0));
                let previous = previous_thief.filter(|n| holders.contains(n) && is_faster(n, 0));
                previous.or_else(|| candidates.next())
            };
            let Some(thief_node) = choice else {
                if allows_transfer {
                    break;
                }
                continue;
            };
            let thief = thieves.get_mut(&thief_node).expect("the choice is a thief");
            let paid_transfer_us = if allows_transfer { transfer_us } else { 0 };
            thief.backlog_us += (thief.step_us / thief.slot_count).max(paid_transfer_us);
            victim.wait_us = victim.wait_us.saturating_sub(victim.interval_us);
            victim.movable_count -= 1;
            previous_thief = Some(thief_node);
            self.move_with_dependents(step, node, thief_node);
        }
        self.get_worker(node).steps = steps;
    }

    /// Moves `first`, and the steps on `from` that were placed there because of it.
    fn move_with_dependents(&mut self, first: StepIndex, from: NodeIndex, to: NodeIndex) {
        let topology = self.topology.clone();
        let mut stack = vec![first];
        while let Some(step) = stack.pop() {
            if self.steps[step as usize].worker != Some(from) || self.is_excluded(step, to) {
                continue;
            }
            self.unassign_step(step, None);
            self.assign_step(step, to, true);
            self.steps[step as usize].move_count += u8::from(step == first);
            let is_anchored =
                |c: &&u32| self.steps[**c as usize].anchor == Some(ValueId::Step(step));
            stack.extend(topology.get_consumers(step).iter().filter(is_anchored));
        }
    }
}
