//! Builds the messages that tell workers their steps, and takes their replies.

use super::Placement;
use crate::dispatch::Outbox;
use crate::messages::EDGE_BYTES;
use crate::progress::dependencies::Dependencies;
use crate::progress::verification::{CheckPurpose, Verification};
use crate::{
    AbortReason, AssignedStep, Assignment, Consumers, ExecutionMode, KnownValue, Refusal, Route,
    ShippedOperation, ValueId, WorkerStatus,
};
use hashfold_model::{Edge, NodeIndex, Operation, Set, StepIndex};

/// With its literals and routes, an assignment must fit in one message of the transport.
const MAX_ASSIGNMENT_BYTES: u64 = 1000 << 20;
/// The steps after an assignment's first one add at most this much.
const FURTHER_STEP_BYTES: u64 = 64 << 20;
/// The worker fetches an assignment's further literals from the coordinator.
const MAX_INLINED_BYTES: usize = 16 << 20;

impl Placement {
    /// Forwards the value of `step` to the consumers that its producer may not have told. Unless
    /// `is_assignee`, the step had been taken from its reporter. Then no consumer is sure to have the
    /// value: the reporter may have dropped their list.
    #[inline]
    pub fn announce_value(
        &mut self,
        dependencies: &Dependencies,
        step: StepIndex,
        is_assignee: bool,
    ) {
        if let Some(route) = self.partition.export_routes.get_mut(&step) {
            route.was_delivered = is_assignee;
        }
        if is_assignee && self.plan_count <= 1 {
            return;
        }
        for consumer in dependencies.topology.get_consumers(step) {
            let placement = self.dispatcher.get_placement(*consumer);
            // The consumer's node may have received the value, and forgotten it, before the consumer.
            if let Some(node) = placement.worker
                && (!is_assignee || placement.is_replanned)
            {
                let forwarded = &mut self.dispatcher.open_outbox(node).forwarded;
                if forwarded.last() != Some(&step) {
                    forwarded.push(step);
                }
            }
        }
    }

    pub fn handle_assignment_reply(
        &mut self,
        node: NodeIndex,
        reply: Result<WorkerStatus, Refusal>,
    ) {
        self.dispatcher.handle_reply(node, reply);
    }

    /// Finds the workers that have missed a message. Call it periodically.
    pub fn probe_workers(&mut self, dependencies: &Dependencies) {
        let is_known =
            |input: StepIndex| dependencies.steps[input].find_available_value().is_some();
        let has_retries = self.is_waiting_for_objects();
        let starved_steps = self.dispatcher.probe_workers(has_retries, |step| {
            dependencies.graph.iterate_demands(step).all(is_known)
        });
        for (node, step) in starved_steps {
            self.dispatcher
                .open_outbox(node)
                .forwarded
                .extend(dependencies.graph.iterate_demands(step));
        }
    }

    /// Makes `poll_assignment` return a message for `node`, even an empty one.
    pub fn request_contact(&mut self, node: NodeIndex) {
        self.dispatcher.open_outbox(node);
    }

    /// The next message for a worker. Pass the call's result to `handle_assignment_reply`.
    pub fn poll_assignment(
        &mut self,
        dependencies: &mut Dependencies,
        verification: &Verification,
    ) -> Option<(NodeIndex, Assignment)> {
        self.build_assignment(dependencies, verification, MAX_ASSIGNMENT_BYTES)
    }

    /// Defers the steps that do not fit in `max_bytes`, and aborts one that does not fit alone.
    pub fn build_assignment(
        &mut self,
        dependencies: &mut Dependencies,
        verification: &Verification,
        max_bytes: u64,
    ) -> Option<(NodeIndex, Assignment)> {
        let (node, outbox, has_more_steps) = self.dispatcher.poll_outbox()?;
        let Outbox { mut steps, forwarded, rerouted, revoked } = outbox;
        let mut builder = AssignmentBuilder::default();
        builder.assignment.revoked = revoked;
        builder.assignment.has_more_steps = Some(has_more_steps);
        builder.assignment.steps.reserve(steps.len());
        builder.assignment.values.reserve(steps.len() / 2);
        forwarded
            .into_iter()
            .for_each(|step| builder.add_value(self, dependencies, ValueId::Step(step)));
        builder.assignment.routes =
            rerouted.into_iter().map(|step| self.find_route(dependencies, step)).collect();
        let mut remaining_bytes = None;
        while let Some(step) = steps.pop_front() {
            let is_unlocated = |edge: &Edge| {
                matches!(ValueId::from_edge(*edge), Some(ValueId::Object(index))
                    if self.objects.locations[index as usize].is_none())
            };
            if dependencies.graph.get_edges(step).iter().any(is_unlocated) {
                self.dispatcher.unassign_step(step, Some(node));
                self.needs_replanning = true;
                continue;
            }
            let operation = ShippedOperation::InGraph(
                dependencies.graph.clone(),
                dependencies.graph.get_operation_index(step),
            );
            let step_bytes = builder.measure_step(&operation, dependencies.graph.get_edges(step));
            remaining_bytes = Some(match remaining_bytes {
                None if step_bytes > max_bytes => {
                    let reason = AbortReason::OversizedStep {
                        size_bytes: step_bytes,
                        limit_bytes: max_bytes,
                    };
                    self.dispatcher.unassign_step(step, Some(node));
                    dependencies.abort_step(step, reason);
                    steps.retain(|step| dependencies.steps[*step].cause.is_none());
                    continue;
                }
                None => FURTHER_STEP_BYTES.min(max_bytes - step_bytes),
                Some(remaining_bytes) if step_bytes <= remaining_bytes => {
                    remaining_bytes - step_bytes
                }
                Some(_) => {
                    steps.push_front(step);
                    self.dispatcher.defer_steps(node, steps);
                    builder.assignment.has_more_steps = Some(true);
                    break;
                }
            });
            builder.add_inputs(self, dependencies, step);
            let (assigned, limits) = (
                self.describe_step(dependencies, verification, step),
                dependencies.get_limits(step),
            );
            if assigned.mode == ExecutionMode::First {
                self.dispatcher.expect_report(step);
                // A lost value may have been found since its step was assigned.
                dependencies.inherited.take_if(|_| dependencies.steps[step].is_settled());
            }
            builder.assignment.add_step(assigned, operation, limits);
        }
        Some((node, builder.assignment))
    }

    fn describe_step(
        &self,
        dependencies: &Dependencies,
        verification: &Verification,
        step: StepIndex,
    ) -> AssignedStep {
        let (state, mode) =
            (&dependencies.steps[step], self.choose_mode(dependencies, verification, step));
        let Route { destinations, exports, pushes_bytes, .. } = self.find_route(dependencies, step);
        let attempt = self.attempts.get(step);
        let has_demands = dependencies.graph.iterate_demands(step).next().is_some();
        AssignedStep {
            step,
            binding: self.dispatcher.get_placement(step).binding,
            rank: state.rank,
            operation: 0,
            limits: 0,
            edges: smallvec::SmallVec::from_slice(dependencies.graph.get_edges(step)),
            computation: has_demands.then(|| dependencies.hashes[step as usize]),
            destinations,
            exports,
            pushes_bytes,
            is_shared: self.is_shared(dependencies, ValueId::Step(step)),
            is_output: state.is_output(),
            is_returned: dependencies.context.is_described()
                && !dependencies.context.is_check
                && state.is_output()
                && !state.is_settled()
                && (dependencies.context.budget.is_none() || state.is_paid()),
            is_transient: mode == ExecutionMode::First
                && self.is_transient(dependencies, verification, step),
            is_movable: !verification.is_pending(step)
                && attempt.is_none_or(|a| !a.is_immovable && !a.history.is_constrained()),
            is_copy: false,
            requires_bytes: attempt.is_some_and(|attempt| attempt.requires_bytes),
            timeout_count: attempt.map_or(0, |attempt| attempt.timeout_count),
            mode,
        }
    }

    /// Whether a later job needs the step's value only if its consumer's procedure or a shared
    /// input changes. Any other input of the consumer may change, so its siblings are worth caching.
    fn is_transient(
        &self,
        dependencies: &Dependencies,
        verification: &Verification,
        step: StepIndex,
    ) -> bool {
        let [consumer] = dependencies.topology.get_consumers(step) else { return false };
        let is_stable = |edge: &Edge| match ValueId::from_edge(*edge) {
            Some(ValueId::Step(input)) if input == step => edge.is_readable(),
            Some(value) => self.is_shared(dependencies, value),
            None => false,
        };
        !dependencies.steps[step].is_output()
            && !self.partition.is_boundary_value(ValueId::Step(step))
            && dependencies.context.depth == 0
            && !dependencies.context.executes_twice
            && !verification.is_sampled(dependencies, *consumer)
            && matches!(dependencies.graph.get_operation(*consumer), Operation::Apply(_))
            && (dependencies.graph.get_operation(step).get_selector().is_some()
                || dependencies.graph.get_edges(*consumer)[1..].iter().all(is_stable))
    }

    #[inline]
    fn is_shared(&self, dependencies: &Dependencies, value: ValueId) -> bool {
        dependencies.topology.is_shared(value) || self.partition.is_shared_value(value)
    }

    fn find_route(&self, dependencies: &Dependencies, step: StepIndex) -> Route {
        let mut route = Route { step, ..Route::default() };
        if dependencies.steps[step].find_available_value().is_some() {
            return route;
        }
        let find_home = |consumer: &_| Some((*consumer, self.dispatcher.find_worker(*consumer)?));
        let consumers = dependencies.topology.get_consumers(step).iter().filter_map(find_home);
        Consumers { homes: route.destinations, reads_bytes: route.pushes_bytes } =
            Consumers::new(&dependencies.graph, consumers);
        self.partition.add_exports(&mut route);
        route
    }

    fn choose_mode(
        &self,
        dependencies: &Dependencies,
        verification: &Verification,
        step: StepIndex,
    ) -> ExecutionMode {
        match verification.find_purpose(step) {
            _ if dependencies.steps[step].is_lost() => ExecutionMode::Recompute,
            Some(purpose) => ExecutionMode::Check {
                is_background: purpose == CheckPurpose::Sampled,
                code: purpose.select_code(&dependencies.hashes[step as usize]),
            },
            None => ExecutionMode::First,
        }
    }
}

/// Makes each assignment self-contained, with every value listed once.
#[derive(Default)]
struct AssignmentBuilder {
    assignment: Assignment,
    listed_values: Set<ValueId>,
    inlined_bytes: usize,
}

impl AssignmentBuilder {
    /// What a step would add to the message, without its literals.
    fn measure_step(&self, operation: &Operation, edges: &[Edge]) -> u64 {
        let is_listed = self.assignment.has_operation(operation);
        EDGE_BYTES * edges.len() as u64 + if is_listed { 0 } else { operation.measure_encoding() }
    }

    fn add_value(&mut self, placement: &Placement, dependencies: &Dependencies, id: ValueId) {
        let Some(location) = placement.find_location(dependencies, id) else { return };
        if dependencies.topology.count_consumers(id) > 1 && !self.listed_values.insert(id) {
            return;
        }
        let bytes = match id {
            ValueId::Object(index) if self.inlined_bytes < MAX_INLINED_BYTES => {
                placement.objects.literals.get(&index).cloned()
            }
            ValueId::Object(_) | ValueId::Step(_) => None,
        };
        self.inlined_bytes += bytes.as_ref().map_or(0, |bytes| bytes.len());
        let (location, is_shared) = (location.clone(), placement.is_shared(dependencies, id));
        let is_exclusive = dependencies.topology.count_consumers(id) == 1
            && !placement.partition.is_boundary_value(id);
        let value = KnownValue {
            id,
            location,
            is_shared,
            is_exclusive,
            key_prefix: None,
            bytes,
            remote_pin: None,
        };
        self.assignment.values.push(value);
    }

    fn add_inputs(&mut self, placement: &Placement, dependencies: &Dependencies, step: StepIndex) {
        for edge in dependencies.graph.get_edges(step) {
            match ValueId::from_edge(*edge) {
                Some(value) => self.add_value(placement, dependencies, value),
                None => {
                    let target = edge.get_target();
                    self.assignment
                        .lazy_thunks
                        .push((target, dependencies.hashes[target as usize]));
                }
            }
        }
    }
}
