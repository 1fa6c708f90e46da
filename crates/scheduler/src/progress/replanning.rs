//! Decides which steps must run, and reassigns them when workers or values are lost.

use super::Progress;
use crate::planner::{Plan, Planner, PlanningState};
use crate::{ValueId, WorkerCapacity};
use hashfold_model::{NodeIndex, Set, StepIndex};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Demand {
    None,
    Outcome,
    Bytes,
}

impl Progress {
    /// `capacities` lists the nodes that can execute, sorted by node. Returns whether it changed.
    pub fn set_workers(&mut self, capacities: Vec<WorkerCapacity>) -> bool {
        let is_changed = self.dispatcher.set_workers(capacities);
        self.needs_replanning |= is_changed;
        is_changed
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

    /// Starts `step` on `node` if that is usable, because it reads more there than its arguments
    /// show. It is not handed over, and is planned like any other step after a failure.
    pub fn prefer_worker(&mut self, step: StepIndex, node: NodeIndex) {
        self.preferred_workers.insert(step, node);
        self.steps[step as usize].is_immovable = true;
    }

    pub fn needs_replanning(&self) -> bool {
        self.needs_replanning || self.dispatcher.has_returned_steps
    }

    /// Assigns every step that must run and has no worker. It takes time linear in the graph.
    pub fn update_plan(&mut self) {
        let workers = self.dispatcher.list_usable_workers();
        let steps = self.find_unassigned_steps();
        self.dispatcher.has_returned_steps = false;
        self.needs_replanning = workers.is_empty() && !steps.is_empty();
        if self.update_restoration() || workers.is_empty() || steps.is_empty() {
            return;
        }
        let planner = Planner {
            graph: &self.graph,
            topology: &self.topology,
            state: &*self,
            workers: &workers,
            first_node: self.local_node,
            policy: self.policy,
        };
        let Plan { nodes, ranks } = planner.plan_steps(&steps);
        let is_replanned = self.plan_count > 0;
        self.plan_count += 1;
        if is_replanned {
            self.reroute_producers(&steps);
        }
        let mut choices: Vec<(u32, StepIndex, NodeIndex)> = Vec::with_capacity(steps.len());
        for ((step, node), rank) in steps.into_iter().zip(nodes).zip(ranks) {
            // A later plan ranks only its own steps. One that had no rank is needed now, and has 0.
            if !is_replanned {
                self.steps[step as usize].rank = rank;
            }
            let node = self.take_preferred_worker(step, &workers).unwrap_or(node);
            choices.push((self.steps[step as usize].rank, step, node));
        }
        choices.sort_by_key(|(rank, ..)| *rank);
        for (_, step, node) in choices {
            self.dispatcher.assign_step(step, node, is_replanned);
        }
    }

    fn take_preferred_worker(
        &mut self,
        step: StepIndex,
        workers: &[WorkerCapacity],
    ) -> Option<NodeIndex> {
        if self.preferred_workers.is_empty() {
            return None;
        }
        let node = self.preferred_workers.remove(&step)?;
        let is_usable = workers.iter().any(|worker| worker.node == node);
        if is_usable && self.list_excluded_nodes(step).contains(&node) {
            self.dispatcher.open_outbox(node).revoked.push(step);
            return None;
        }
        is_usable.then_some(node)
    }

    /// Tells the workers that will produce the inputs of `steps` where those are going.
    fn reroute_producers(&mut self, steps: &[StepIndex]) {
        let mut rerouted = Set::default();
        for input in steps.iter().flat_map(|step| self.graph.iterate_demands(*step)) {
            if let Some(node) = self.dispatcher.find_worker(input)
                && rerouted.insert(input)
            {
                self.dispatcher.open_outbox(node).rerouted.push(input);
            }
        }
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
            let (is_settled, is_assigned) =
                (state.is_settled, self.dispatcher.find_worker(step).is_some());
            // Nothing would keep the inputs of a delayed step live.
            let reads_inputs = must_run && (is_assigned || !self.is_delayed(step));
            let is_repeated = reads_inputs && !is_assigned && state.get_outcome().is_some();
            let needs_ancestry = self.misses.distrusts_caches
                && (is_repeated || reads_inputs && !is_assigned && state.miss_count > 0);
            if state.is_unconfirmed {
                self.queue_computation_record(step);
            }
            if !must_run && is_settled {
                continue;
            }
            let input_demand = if reads_inputs { Demand::Bytes } else { Demand::Outcome };
            let mut is_blocked = false;
            for edge in self.graph.get_edges(step) {
                match ValueId::from_edge(*edge) {
                    Some(ValueId::Step(input)) => {
                        demands[input as usize] = demands[input as usize].max(input_demand);
                        let input_state = &mut self.steps[input as usize];
                        // The first execution was the value's last reader.
                        input_state.is_lost |=
                            is_repeated && std::mem::take(&mut input_state.is_transient);
                        input_state.is_lost |= needs_ancestry
                            && !input_state.is_persisted
                            && input_state.value.is_some();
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
            if reads_inputs && !is_blocked && !is_assigned {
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
}
