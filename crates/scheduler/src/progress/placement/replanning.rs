//! Decides which steps must run, and reassigns them when workers or values are lost.

use super::partition::contains_node;
use super::value_probe::ProbedRun;
use super::{PinHolder, Placement, ValueRequests};
use crate::PlanningState;
use crate::planner::{Plan, Planner};
use crate::progress::dependencies::{Availability, Dependencies, Role};
use crate::progress::verification::Verification;
use crate::{DemandLevel, PlannedStep, ValueId, WorkerCapacity};
use hashfold_model::{Location, Map, NodeIndex, Outcome, Set, StepIndex};

/// What the run needs of a step. Each includes the previous ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Demand {
    None,
    Outcome,
    /// For readers that already keep the value live, or whose miss costs less than a probe.
    Bytes,
    /// For a reader that is about to be assigned.
    RemotePin,
    /// A remote pin of every object that the value reaches.
    Closure,
}

#[derive(Default)]
struct RemainingWork {
    /// In topological order.
    unassigned_steps: Vec<StepIndex>,
    /// The steps whose values the probe must ask for.
    unprobed_steps: Vec<StepIndex>,
}

impl Placement {
    /// `capacities` lists the nodes that can execute, sorted by node. Returns whether it changed.
    pub fn set_workers(&mut self, capacities: Vec<WorkerCapacity>) -> bool {
        let is_changed = self.dispatcher.set_workers(capacities);
        self.needs_replanning |= is_changed;
        is_changed
    }

    /// Lets the next plan look for the intermediates that unreachable nodes kept live, without first
    /// waiting for each of their consumers to fail. An output may be durable, so it is left alone.
    pub fn discard_unreachable_values(
        &mut self,
        dependencies: &mut Dependencies,
        is_reachable: impl Fn(NodeIndex) -> bool,
    ) {
        self.probe.retain_pins(|_, holder| is_reachable(holder.node));
        let mut is_reachable = super::memoize_verdicts(is_reachable);
        let is_nested = dependencies.context.depth > 0;
        let has_lost_worker = self.dispatcher.iterate_totals().any(|(node, _)| !is_reachable(node));
        for step in dependencies.topology.order() {
            // The worker that handed a consumer over may have been the one to keep the value live.
            let has_moved = |consumer: &StepIndex| self.dispatcher.is_handed_over(*consumer);
            let state = &dependencies.steps[*step];
            if let Some(holder) = state.find_value().and_then(|value| value.holders.first())
                && state.availability == Availability::Assumed
                && (is_nested || !state.is_output())
                && (!is_reachable(*holder)
                    || has_lost_worker
                        && dependencies.topology.get_consumers(*step).iter().any(has_moved))
            {
                dependencies.steps[*step].availability = Availability::Doubtful;
                self.needs_replanning = true;
            }
        }
    }

    /// The values to pin before the next plan. Pass the result to `handle_pin_holders`.
    pub fn take_value_requests(&mut self) -> Option<ValueRequests> {
        self.probe.take_requests()
    }

    /// `holders` has at most one entry for each step. Keep its remote pin while `is_pinned` holds.
    /// Workers still need the values of `awaited_steps`.
    pub fn handle_pin_holders(
        &mut self,
        holders: impl Iterator<Item = (StepIndex, PinHolder)>,
        awaited_steps: &[StepIndex],
    ) {
        self.probe.finish_round(holders, awaited_steps);
        self.needs_replanning = true;
    }

    pub fn is_pinned(&self, step: StepIndex) -> bool {
        self.probe.find_holder(step).is_some()
    }

    /// Ends the remote pins of the values that no assigned step reads. Call it periodically.
    pub fn release_dead_values(&mut self, dependencies: &Dependencies) {
        if !self.probe.is_running() && !self.needs_replanning() && !self.is_backing_off() {
            let is_assigned = |step: &StepIndex| self.dispatcher.find_worker(*step).is_some();
            self.probe.retain_pins(|step, _| {
                dependencies.topology.get_consumers(step).iter().any(is_assigned)
            });
        }
    }

    /// Starts `step` on `node` if that is usable, because it reads more there than its arguments
    /// show. It is not handed over, and is planned like any other step after a failure.
    pub fn prefer_worker(&mut self, step: StepIndex, node: NodeIndex) {
        let attempt = self.attempts.open_attempt(step);
        (attempt.history.preferred_worker, attempt.is_immovable) = (Some(node), true);
    }

    /// The steps that `node` has and has not reported.
    pub fn iterate_assigned_steps(
        &self,
        dependencies: &Dependencies,
        node: NodeIndex,
    ) -> impl Iterator<Item = StepIndex> {
        let steps = dependencies.topology.order().iter().copied();
        steps.filter(move |step| self.dispatcher.find_worker(*step) == Some(node))
    }

    pub fn needs_replanning(&self) -> bool {
        (self.needs_replanning || self.dispatcher.has_returned_steps)
            && !self.probe.is_running()
            && !self.is_backing_off()
    }

    /// Whether planning is suspended, because one step has been lost with several workers.
    pub fn is_backing_off(&self) -> bool {
        self.dispatcher.is_backing_off()
    }

    /// Assigns every step that must run and has no worker, unless a probe or a restoration must end
    /// first. It takes time linear in the graph.
    pub fn update_plan(&mut self, dependencies: &mut Dependencies, verification: &Verification) {
        if self.probe.is_running() || self.is_backing_off() {
            return;
        }
        let workers = self.dispatcher.worker_set.list_ready_workers(self.dispatcher.now);
        let RemainingWork { unassigned_steps: mut steps, unprobed_steps } =
            self.find_remaining_work(dependencies, verification);
        self.omit_blocked_consumers(dependencies, &mut steps);
        self.dispatcher.has_returned_steps = false;
        self.needs_replanning = false;
        let fixed_nodes =
            self.place_steps(dependencies, verification, &mut steps, !workers.is_empty());
        let is_restoring = self.objects.update_restoration();
        let (Dependencies { graph, topology, steps: table, .. }, dispatcher) =
            (&*dependencies, &self.dispatcher);
        let used_workers = &self.list_possible_holders(&workers);
        let run = ProbedRun { graph, topology, steps: table, dispatcher, workers: used_workers };
        if is_restoring || workers.is_empty() || self.probe.start_round(unprobed_steps, &run) {
            return;
        }
        self.probe.finish_plan();
        if steps.is_empty() {
            return;
        }
        let root_plan = self.partition.take_root_plan(dependencies.steps.len(), &steps, &workers);
        let is_first_plan =
            root_plan.is_none() && !self.has_ranks && self.partition.home_range.is_empty();
        // Workers learn the gatherers from their first assignment.
        let max_gatherer_count = if is_first_plan { self.max_gatherer_count } else { 0 };
        let Plan { nodes, ranks, gatherers } = match root_plan {
            Some(plan) => self.replace_unready_homes(dependencies, &steps, &workers, plan),
            None => self.run_planner(
                dependencies,
                &steps,
                &workers,
                &Map::default(),
                max_gatherer_count,
            ),
        };
        if is_first_plan {
            dependencies.context.gatherers = gatherers;
        }
        if self.partition.min_held_step_count.is_some_and(|count| steps.len() >= count) {
            let planned = steps.into_iter().zip(nodes).zip(ranks);
            let planned = planned.map(|((step, home), rank)| PlannedStep { step, home, rank });
            return self.partition.root_plan = planned.collect();
        }
        self.partition.min_held_step_count = None;
        let is_replanned = self.plan_count > 0;
        self.plan_count += 1;
        let has_ranks = std::mem::replace(&mut self.has_ranks, true);
        if is_replanned {
            self.reroute_producers(dependencies, &steps);
        }
        let mut choices: Vec<(u32, StepIndex, NodeIndex)> = Vec::with_capacity(steps.len());
        for ((step, node), rank) in steps.into_iter().zip(nodes).zip(ranks) {
            // A later plan ranks only its own steps. One that had no rank is needed now, and has 0.
            if !has_ranks {
                dependencies.steps[step].rank = rank;
            }
            let node = fixed_nodes.get(&step).copied().unwrap_or(node);
            // The worker that missed an input has kept the step.
            if let Some(earlier_node) = self.attempts.take_preferred_worker(step)
                && earlier_node != node
                && workers.iter().any(|worker| worker.node == earlier_node)
            {
                self.dispatcher.open_outbox(earlier_node).revoked.push(step);
            }
            choices.push((dependencies.steps[step].rank, step, node));
        }
        choices.sort_by_key(|(rank, ..)| *rank);
        for (_, step, node) in choices {
            self.dispatcher.assign_step(step, node, is_replanned);
        }
    }

    /// `kept_homes` has the steps that are assigned together with `steps`.
    fn run_planner(
        &self,
        dependencies: &Dependencies,
        steps: &[StepIndex],
        workers: &[WorkerCapacity],
        kept_homes: &Map<StepIndex, NodeIndex>,
        max_gatherer_count: usize,
    ) -> Plan {
        let nearby_workers = self.select_nearby_workers(dependencies, steps, workers);
        let planner = Planner {
            graph: &dependencies.graph,
            topology: &dependencies.topology,
            state: &PlannedRun { placement: self, dependencies, kept_homes },
            workers: nearby_workers.as_deref().unwrap_or(workers),
            first_node: dependencies.local_node,
            policy: self.policy,
            fast_nodes: &self.fast_nodes,
            max_gatherer_count,
        };
        planner.plan_steps(steps)
    }

    /// The other steps keep their homes, since only the root has balanced those across partitions.
    fn replace_unready_homes(
        &self,
        dependencies: &Dependencies,
        steps: &[StepIndex],
        workers: &[WorkerCapacity],
        mut plan: Plan,
    ) -> Plan {
        let is_kept = |index: &usize| contains_node(workers, plan.nodes[*index]);
        let (kept_indexes, indexes): (Vec<_>, Vec<_>) = (0..steps.len()).partition(is_kept);
        if indexes.is_empty() {
            return plan;
        }
        let kept_homes =
            kept_indexes.iter().map(|index| (steps[*index], plan.nodes[*index])).collect();
        let steps = Vec::from_iter(indexes.iter().map(|index| steps[*index]));
        let nodes = self.run_planner(dependencies, &steps, workers, &kept_homes, 0).nodes;
        indexes.into_iter().zip(nodes).for_each(|(index, node)| plan.nodes[index] = node);
        plan
    }

    /// Tells the workers that will produce the inputs of `steps` where those are going.
    fn reroute_producers(&mut self, dependencies: &Dependencies, steps: &[StepIndex]) {
        let mut rerouted = Set::default();
        for input in steps.iter().flat_map(|step| dependencies.graph.iterate_demands(*step)) {
            if let Some(node) = self.dispatcher.find_worker(input)
                && rerouted.insert(input)
            {
                self.dispatcher.open_outbox(node).rerouted.push(input);
            }
        }
    }

    /// Marks the value of `step` lost or pinned, as the probe found it. Returns false if the probe
    /// must ask for it.
    fn apply_probe(
        &mut self,
        dependencies: &mut Dependencies,
        step: StepIndex,
        demand: Demand,
    ) -> bool {
        let state = &dependencies.steps[step];
        let Some(value) = state.find_available_value() else { return true };
        let is_durable =
            state.is_persisted() && dependencies.context.depth == 0 || value.holders.is_empty();
        let is_due = match state.availability {
            Availability::Doubtful => demand >= Demand::Bytes,
            _ => demand >= Demand::RemotePin && !is_durable,
        };
        if !is_due || !self.probe.has_answer(step) {
            return !is_due;
        }
        let holder = self.probe.find_holder(step);
        match holder.filter(|holder| holder.has_closure || demand < Demand::Closure) {
            Some(PinHolder { node, .. }) => {
                let others = value.holders.iter().copied().filter(|holder| *holder != node);
                let holders = [node].into_iter().chain(others).collect();
                let outcome = Outcome::Value(value.handle);
                dependencies.steps[step].set_outcome(outcome, holders);
            }
            // Its readers have finished, and their records were waiting for the lost node.
            None if demand == Demand::Bytes
                && !state.is_output()
                && !self.probe.is_awaited(step) => {}
            None => dependencies.steps[step].availability = Availability::Lost,
        }
        true
    }

    /// What a step that must run needs of its inputs.
    fn choose_input_demand(&self, dependencies: &Dependencies, step: StepIndex) -> Demand {
        // The inputs of a new job are memo hits, whose readers may hit too.
        let is_new = self.plan_count == 0
            && !dependencies.context.is_check
            && !dependencies.context.is_resumed;
        if is_new && dependencies.steps[step].is_pending()
            || self.dispatcher.find_worker(step).is_some()
        {
            Demand::Bytes
        } else if self.attempts.is_delayed(step) {
            // Nothing would keep them live.
            Demand::Outcome
        } else if self.attempts.requires_bytes(step) {
            Demand::Closure
        } else {
            Demand::RemotePin
        }
    }

    /// Walks from the outputs to the steps whose outcomes or bytes they still need.
    fn find_remaining_work(
        &mut self,
        dependencies: &mut Dependencies,
        verification: &Verification,
    ) -> RemainingWork {
        let mut demands = vec![Demand::None; dependencies.steps.len()];
        let (mut work, mut impossible) = (RemainingWork::default(), Vec::new());
        self.objects.unlocated.clear();
        self.blocked_checks.clear();
        dependencies
            .logged_inputs
            .iter()
            .for_each(|step| demands[*step as usize] = Demand::Outcome);
        self.partition.import_demands.clear();
        for (step, level) in &self.partition.export_demands {
            demands[*step as usize] = match level {
                DemandLevel::Outcome => Demand::Outcome,
                DemandLevel::Bytes => Demand::Bytes,
                DemandLevel::Closure => Demand::Closure,
            };
        }
        let evaluates_all_demands = dependencies.evaluates_all_demands();
        for step in dependencies.topology.clone().order().iter().rev().copied() {
            let is_blocked_check = self.is_check_blocked(verification, step);
            self.blocked_checks.extend(is_blocked_check.then_some(step));
            let is_checked = verification.is_pending(step) && !is_blocked_check;
            let state = &dependencies.steps[step];
            let own_demand = match state.role {
                Role::Output if !state.is_persisted() => Demand::Bytes,
                // Its worker made it durable, but it is not returned until its ancestors settle.
                Role::Output if !state.is_settled() => Demand::Outcome,
                Role::Intermediate if evaluates_all_demands && !state.is_settled() => {
                    Demand::Outcome
                }
                Role::Output | Role::Intermediate | Role::Import => Demand::None,
            };
            let demand = own_demand.max(demands[step as usize]);
            // A published output stays valid after an abort of an ancestor, but cannot be recomputed.
            if state.cause.is_some() || demand == Demand::None && !is_checked {
                continue;
            }
            if !self.apply_probe(dependencies, step, demand) {
                work.unprobed_steps.push(step);
            }
            if dependencies.steps[step].record.is_unconfirmed() {
                dependencies.queue_computation_record(step);
            }
            let state = &dependencies.steps[step];
            if state.is_import() {
                let level = match demand {
                    Demand::Closure if state.is_lost() => DemandLevel::Closure,
                    Demand::Bytes | Demand::RemotePin if state.is_lost() => DemandLevel::Bytes,
                    _ if state.is_pending() => DemandLevel::Outcome,
                    _ => continue,
                };
                self.partition.import_demands.push((step, level));
                continue;
            }
            if state.is_lost() && demand == Demand::Closure {
                self.attempts.open_attempt(step).requires_bytes = true;
            }
            let must_run =
                is_checked || state.is_pending() || state.is_lost() && demand >= Demand::Bytes;
            if !must_run && state.is_settled() {
                continue;
            }
            let input_demand = if must_run {
                self.choose_input_demand(dependencies, step)
            } else {
                Demand::Outcome
            };
            let mut is_blocked = false;
            for edge in dependencies.graph.get_edges(step) {
                match ValueId::from_edge(*edge) {
                    Some(ValueId::Step(input)) => {
                        demands[input as usize] = demands[input as usize].max(input_demand);
                        let input_state = &dependencies.steps[input];
                        let failed_input = input_state.find_settled_failure().map(|_| input);
                        impossible.extend(input_state.cause.or(failed_input).map(|c| (step, c)));
                    }
                    Some(ValueId::Object(index))
                        if must_run && self.objects.locations[index as usize].is_none() =>
                    {
                        self.objects.unlocated.insert(index);
                        is_blocked = true;
                    }
                    _ => {}
                }
            }
            let is_assigned = self.dispatcher.find_worker(step).is_some();
            if input_demand >= Demand::Bytes && !is_blocked && !is_assigned {
                work.unassigned_steps.push(step);
            }
        }
        // These had a settled outcome when their input failed, and were found lost only later.
        for (step, cause) in impossible {
            dependencies.block_step(step, cause);
            dependencies.block_consumers(step, cause);
        }
        work.unassigned_steps.retain(|step| dependencies.steps[*step].cause.is_none());
        work.unassigned_steps.reverse();
        work
    }
}

struct PlannedRun<'a> {
    placement: &'a Placement,
    dependencies: &'a Dependencies,
    kept_homes: &'a Map<StepIndex, NodeIndex>,
}

impl PlanningState for PlannedRun<'_> {
    #[inline]
    fn find_location(&self, value: ValueId) -> Option<&Location> {
        self.placement.find_location(self.dependencies, value)
    }

    fn find_producer(&self, step: StepIndex) -> Option<NodeIndex> {
        self.placement.dispatcher.find_worker(step).or_else(|| self.kept_homes.get(&step).copied())
    }

    #[inline]
    fn list_excluded_nodes(&self, step: StepIndex) -> &[NodeIndex] {
        self.placement.attempts.list_excluded_nodes(step)
    }
}
