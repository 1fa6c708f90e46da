//! Decides which steps must run, and reassigns them when workers or values are lost.

use super::Progress;
use super::stealing::MAX_MOVE_COUNT;
use crate::planner::{Choice, Planner};
use crate::{ValueId, WorkerCapacity};
use hashfold_model::{NodeIndex, StepIndex};
use std::{collections::BTreeMap, time::Duration};

/// How long a worker that failed a call receives no steps, if there are others.
const QUARANTINE: Duration = Duration::from_secs(2);
/// Bounds the intermediates that exist earlier than depth-first order needs them.
const RANK_LEAD_PER_SLOT: u32 = 32;
const WORKERS_PER_RESERVATION: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Demand {
    None,
    Outcome,
    Bytes,
}

impl Progress {
    /// `capacities` lists the nodes that can execute, sorted by node. Returns whether it changed.
    pub fn set_workers(&mut self, capacities: Vec<WorkerCapacity>) -> bool {
        if capacities == self.capacities {
            return false;
        }
        self.capacities = capacities;
        self.needs_replanning = true;
        let nodes: Vec<NodeIndex> = self.workers.keys().copied().collect();
        for node in nodes {
            if self.find_capacity(node).is_none() {
                self.reset_worker(node);
            }
        }
        true
    }

    pub(super) fn find_capacity(&self, node: NodeIndex) -> Option<WorkerCapacity> {
        let position = self.capacities.binary_search_by_key(&node, |worker| worker.node).ok()?;
        Some(self.capacities[position])
    }

    /// Recomputes the intermediates that only unreachable nodes hold, without first waiting for
    /// each of their consumers to fail. An output may be durable, so its loss is not assumed.
    pub fn discard_unreachable_values(&mut self, is_reachable: impl Fn(NodeIndex) -> bool) {
        let is_nested = self.context.depth > 0;
        for state in &mut self.steps {
            if let Some(value) = state.find_available_value()
                && (is_nested || !state.is_output)
                && !value.holders.is_empty()
                && !value.holders.iter().any(|node| is_reachable(*node))
            {
                state.is_lost = true;
                self.needs_replanning = true;
            }
        }
    }

    pub(super) fn quarantine_worker(&mut self, node: NodeIndex) {
        self.quarantine.insert(node, self.now + QUARANTINE);
        self.reset_worker(node);
    }

    pub(super) fn list_usable_workers(&self) -> Vec<WorkerCapacity> {
        let is_usable = |worker: &&WorkerCapacity| {
            let is_elsewhere = |step: &u32| self.steps[*step as usize].worker != Some(worker.node);
            self.quarantine.get(&worker.node).is_none_or(|end| *end <= self.now)
                && self.reservations.get(&worker.node).is_none_or(is_elsewhere)
        };
        self.capacities.iter().filter(is_usable).copied().collect()
    }

    /// Takes back every step of a worker that has forgotten them or cannot be reached.
    pub(super) fn reset_worker(&mut self, node: NodeIndex) {
        let Some(worker) = self.workers.get_mut(&node) else { return };
        worker.unshipped.clear();
        worker.forwarded.clear();
        for step in std::mem::take(&mut worker.steps) {
            if self.steps[step as usize].worker == Some(node) {
                self.unassign_step(step, Some(node));
                self.needs_replanning = true;
            }
        }
    }

    /// Starts `step` on `node` if that is usable, because it reads more there than its arguments
    /// show. It is not stolen, and is planned like any other step after a failure.
    pub fn prefer_worker(&mut self, step: StepIndex, node: NodeIndex) {
        self.preferred_worker = Some((step, node));
        self.steps[step as usize].move_count = MAX_MOVE_COUNT;
    }

    pub fn needs_replanning(&self) -> bool {
        self.needs_replanning
    }

    /// Assigns every step that must run and has no worker. It takes time linear in the graph.
    pub fn update_plan(&mut self) {
        let mut workers = self.list_usable_workers();
        let unassigned = self.find_unassigned_steps();
        self.count_ready_steps();
        self.needs_replanning = workers.is_empty() && !unassigned.is_empty();
        if self.update_restoration() || workers.is_empty() || unassigned.is_empty() {
            return;
        }
        if self.plan_count == 0 {
            let slot_count: u32 = workers.iter().map(|worker| worker.slot_count).sum();
            self.rank_lead = slot_count.saturating_mul(RANK_LEAD_PER_SLOT);
        }
        let reserved_nodes = self.reserve_workers(&unassigned, &mut workers);
        let planner = Planner {
            graph: &self.graph,
            topology: &self.topology,
            state: &*self,
            workers: &workers,
            local_node: self.local_node,
            policy: self.policy,
            seed: self.seed.wrapping_add(u64::from(self.plan_count)),
        };
        let choices = planner.place_steps(&unassigned);
        for (step, choice) in unassigned.into_iter().zip(choices) {
            self.apply_choice(step, &choice);
            let preferred = self.preferred_worker.take_if(|(preferred, _)| *preferred == step);
            let node = (preferred.map(|(_, node)| node))
                .filter(|node| workers.iter().any(|worker| worker.node == *node))
                .or_else(|| reserved_nodes.get(&step).copied());
            self.assign_step(step, node.unwrap_or(choice.node), self.plan_count > 0);
        }
        self.plan_count += 1;
    }

    /// Takes a worker out of `workers` for each step that gathers from more steps than there are
    /// workers, if such steps are few. Receiving those values outweighs a worker's whole share.
    fn reserve_workers(
        &mut self,
        steps: &[StepIndex],
        workers: &mut Vec<WorkerCapacity>,
    ) -> BTreeMap<StepIndex, NodeIndex> {
        let is_gathering = |step: &&StepIndex| {
            self.is_wide(**step) && self.count_unknown_inputs(**step) as usize >= workers.len()
        };
        let gathering: Vec<StepIndex> = steps.iter().filter(is_gathering).copied().collect();
        if self.plan_count > 0 || gathering.len() > workers.len() / WORKERS_PER_RESERVATION {
            return BTreeMap::new();
        }
        let reserve_worker = |step: StepIndex| {
            let node = workers.remove((self.seed % workers.len() as u64) as usize).node;
            self.reservations.insert(node, step);
            (step, node)
        };
        gathering.into_iter().map(reserve_worker).collect()
    }

    /// A step inherits the priority of its anchor. Its input is smaller, but it may take longer.
    fn apply_choice(&mut self, step: StepIndex, choice: &Choice) {
        let (mut is_large, mut starts_early) = (choice.is_large, choice.starts_early);
        if let Some(ValueId::Step(anchor)) = choice.anchor {
            let anchor = &self.steps[anchor as usize];
            is_large |= anchor.is_large;
            starts_early |= anchor.starts_early && self.topology.leads_to_shared_value(step);
        }
        let cost_class = self.costs.classify_procedure(self.identify_procedure(step));
        let state = &mut self.steps[step as usize];
        state.cost_class = cost_class;
        state.planned_cost_kib = (choice.cost >> 10).try_into().unwrap_or(u32::MAX);
        (state.anchor, state.is_large, state.starts_early) =
            (choice.anchor, is_large, starts_early);
    }

    /// Walks from the outputs to the steps whose outcomes or bytes they still need.
    fn find_unassigned_steps(&mut self) -> Vec<StepIndex> {
        let mut demands = vec![Demand::None; self.steps.len()];
        let (mut unassigned, mut impossible) = (Vec::new(), Vec::new());
        self.unlocated_objects.clear();
        for step in self.topology.clone().order().iter().rev().copied() {
            let state = &self.steps[step as usize];
            let own_demand = match state.is_output {
                true if !state.is_persisted => Demand::Bytes,
                // Its worker made it durable, but it is not returned until its ancestors settle.
                true if !state.is_settled => Demand::Outcome,
                _ => Demand::None,
            };
            let demand = own_demand.max(demands[step as usize]);
            // A published output stays valid after an abort of an ancestor, but cannot be recomputed.
            if state.cause.is_some() || demand == Demand::None && state.check.is_none() {
                continue;
            }
            let must_run = state.check.is_some()
                || state.get_outcome().is_none()
                || state.is_lost && demand == Demand::Bytes;
            let (is_settled, is_assigned) = (state.is_settled, state.worker.is_some());
            if state.is_unconfirmed {
                self.queue_computation_record(step);
            }
            if !must_run && is_settled {
                continue;
            }
            let input_demand = if must_run { Demand::Bytes } else { Demand::Outcome };
            let mut is_blocked = false;
            for edge in self.graph.get_edges(step) {
                match ValueId::from_edge(*edge) {
                    Some(ValueId::Step(input)) => {
                        demands[input as usize] = demands[input as usize].max(input_demand);
                        let input_state = &self.steps[input as usize];
                        let has_failed = input_state.is_settled && input_state.failure.is_some();
                        if let Some(cause) = input_state.cause.or(has_failed.then_some(input)) {
                            impossible.push((step, cause));
                        }
                    }
                    Some(ValueId::Object(index))
                        if must_run && self.objects[index as usize].is_none() =>
                    {
                        self.unlocated_objects.insert(index);
                        is_blocked = true;
                    }
                    _ => {}
                }
            }
            if must_run && !is_blocked && !is_assigned && !self.is_delayed(step) {
                unassigned.push(step);
            }
        }
        // These had a settled outcome when their input failed, and were found lost only later.
        for (step, cause) in impossible {
            self.block_step(step, cause);
            self.block_consumers(step, cause);
        }
        unassigned.retain(|step| self.steps[*step as usize].cause.is_none());
        unassigned.reverse();
        unassigned
    }

    /// Recounts after values were lost, which the incremental counts do not follow.
    fn count_ready_steps(&mut self) {
        self.workers.values_mut().for_each(|worker| worker.ready_count = 0);
        if self.workers.is_empty() {
            return;
        }
        for step in 0..self.steps.len() as StepIndex {
            let Some(node) = self.steps[step as usize].worker else { continue };
            let count = self.count_unknown_inputs(step);
            self.steps[step as usize].unknown_input_count = count;
            self.get_worker(node).ready_count += u32::from(count == 0);
        }
    }
}
