//! Tracks which worker has which step, and builds the messages that tell them.

use super::{CheckPurpose, Progress, WorkerState};
use crate::planner::PlanningState;
use crate::{AssignedStep, Assignment, ExecutionMode, KnownValue, Report, ValueId, WorkerStatus};
use hashfold_model::{Edge, Map, NodeIndex, NodeList, Operation, Set, StepIndex};
use std::{sync::Arc, time::Duration};

/// The first assignments are small, so that every worker starts before the rest is built. Together
/// they have about this many steps, and each further round has twice as many.
const FIRST_ROUND_STEP_COUNT: usize = 32_768;
const MIN_FIRST_ASSIGNMENT_STEP_COUNT: usize = 32;
const MAX_FIRST_ASSIGNMENT_STEP_COUNT: usize = 512;
const ASSIGNMENT_STEP_COUNT: usize = 8192;
/// A worker with assigned steps that is silent for this long is asked for its status.
const PROBE_INTERVAL: Duration = Duration::from_millis(150);

impl Progress {
    pub(super) fn get_worker(&mut self, node: NodeIndex) -> &mut WorkerState {
        self.workers.entry(node).or_default()
    }

    pub(super) fn count_unknown_inputs(&self, step: StepIndex) -> u32 {
        let is_unknown = |input: &u32| self.steps[*input as usize].find_available_value().is_none();
        self.graph.iterate_demands(step).filter(is_unknown).count() as u32
    }

    pub(super) fn assign_step(&mut self, step: StepIndex, node: NodeIndex, is_correction: bool) {
        let unknown_input_count = self.count_unknown_inputs(step);
        let state = &mut self.steps[step as usize];
        state.worker = Some(node);
        state.unknown_input_count = unknown_input_count;
        state.needs_forwarding = is_correction;
        let worker = self.workers.entry(node).or_default();
        worker.steps.push(step);
        worker.class_costs[usize::from(state.cost_class)] += u64::from(state.planned_cost_kib);
        worker.assigned_count += 1;
        self.assigned_count += 1;
        if unknown_input_count == 0 {
            worker.add_ready_step(self.now);
        }
        worker.unshipped.push_back(step);
        if worker.unshipped.len() == 1 {
            self.workers_to_contact.insert(node);
        }
    }

    /// Revokes the step from its worker, unless that is `informed_node`.
    pub(super) fn unassign_step(&mut self, step: StepIndex, informed_node: Option<NodeIndex>) {
        let state = &mut self.steps[step as usize];
        let Some(node) = state.worker.take() else { return };
        let was_ready = state.unknown_input_count == 0;
        let worker = self.workers.entry(node).or_default();
        worker.class_costs[usize::from(state.cost_class)] -= u64::from(state.planned_cost_kib);
        worker.assigned_count -= 1;
        self.assigned_count -= 1;
        worker.ready_count -= u32::from(was_ready);
        if informed_node != Some(node) {
            worker.revoked.push(step);
            self.workers_to_contact.insert(node);
        }
    }

    /// Tells the step's consumers that its value is available. `assignee` is the reporter, unless
    /// the step had been taken from it. Then no consumer is sure to have the value: the reporter may
    /// have dropped their list, and the new worker forgets a value that it is told to compute.
    pub(super) fn announce_value(&mut self, step: StepIndex, assignee: Option<NodeIndex>) {
        let now = self.now;
        for consumer in self.topology.get_consumers(step) {
            let state = &mut self.steps[*consumer as usize];
            let Some(node) = state.worker else { continue };
            let worker = self.workers.entry(node).or_default();
            if state.unknown_input_count > 0 {
                state.unknown_input_count -= 1;
                if state.unknown_input_count == 0 {
                    worker.add_ready_step(now);
                }
            }
            let is_needed = assignee.is_none_or(|other| state.needs_forwarding && node != other);
            if is_needed && worker.forwarded.last() != Some(&step) {
                worker.forwarded.push(step);
                self.workers_to_contact.insert(node);
            }
        }
    }

    pub fn handle_report(&mut self, node: NodeIndex, report: Report) {
        self.get_worker(node).last_progress = self.now;
        for step_report in report.steps {
            self.handle_step_report(node, step_report);
        }
        // Reports may arrive out of order, so only a reply to a call can show a new session.
        let worker = self.get_worker(node);
        if worker.status.is_none_or(|known| known.session == report.status.session) {
            self.update_status(node, report.status);
        }
    }

    /// `status` is `None` if the call that carried an assignment failed.
    pub fn handle_assignment_reply(&mut self, node: NodeIndex, status: Option<WorkerStatus>) {
        let worker = self.get_worker(node);
        worker.is_call_in_flight = false;
        let Some(status) = status else { return self.quarantine_worker(node) };
        if worker.status.is_some_and(|known| known.session != status.session) {
            worker.earlier_totals = worker.get_totals();
            worker.status = None;
            self.reset_worker(node);
        }
        self.update_status(node, status);
        let worker = self.get_worker(node);
        if !(worker.unshipped.is_empty()
            && worker.forwarded.is_empty()
            && worker.revoked.is_empty())
        {
            self.workers_to_contact.insert(node);
        }
    }

    fn update_status(&mut self, node: NodeIndex, mut status: WorkerStatus) {
        status.running_step.take_if(|step| *step as usize >= self.steps.len());
        let now = self.now;
        let worker = self.get_worker(node);
        worker.last_contact = now;
        if worker.status.is_none_or(|known| known.sequence <= status.sequence) {
            worker.status = Some(status);
        }
    }

    /// Asks silent workers for their status. A worker that is idle although its steps are ready
    /// has missed a message, so it is sent those steps again with their values.
    pub fn probe_workers(&mut self) {
        // Large runs have many workers to ask, and a job may have thousands of nested runs.
        let short_interval = PROBE_INTERVAL * (1 + 6 * u32::from(self.context.depth > 0));
        let scale = if self.workers.len() < 64 { 0 } else { self.get_lag_scale() as u32 / 64 };
        let interval = short_interval + PROBE_INTERVAL * scale;
        for (node, worker) in &mut self.workers {
            let is_idle = worker.status.is_some_and(|status| {
                status.queued_count + status.suspended_count == 0 && status.running_step.is_none()
            });
            let is_starved = is_idle
                && worker.ready_count > 0
                && worker.unshipped.is_empty()
                && self.now >= worker.last_progress + short_interval;
            let is_silent = self.now
                >= worker.last_contact + if is_starved { short_interval } else { interval };
            if worker.assigned_count == 0 || worker.is_call_in_flight || !is_silent {
                continue;
            }
            self.workers_to_contact.insert(*node);
            // An older status does not show that the worker is still idle.
            let is_confirmed = worker.last_contact >= worker.last_progress + short_interval;
            // Its last report may have been sent before an earlier one was acknowledged.
            let is_reporting = worker.status.is_some_and(|status| status.active_count > 0);
            if is_starved
                && !is_reporting
                && (is_confirmed || self.now >= worker.last_progress + interval)
            {
                worker.steps.retain(|step| self.steps[*step as usize].worker == Some(*node));
                let steps = worker.steps.iter().copied();
                let is_ready = |step: &u32| self.steps[*step as usize].unknown_input_count == 0;
                worker.unshipped.extend(steps.filter(is_ready));
            }
        }
    }

    /// Makes `poll_assignment` return a message for `node`, even an empty one.
    pub fn request_contact(&mut self, node: NodeIndex) {
        self.workers_to_contact.insert(node);
    }

    /// The next message for a worker. Pass the call's result to `handle_assignment_reply`.
    pub fn poll_assignment(&mut self) -> Option<(NodeIndex, Assignment)> {
        loop {
            let node = self.workers_to_contact.pop_first()?;
            if !std::mem::replace(&mut self.get_worker(node).is_call_in_flight, true) {
                return Some((node, self.build_assignment(node)));
            }
        }
    }

    fn build_assignment(&mut self, node: NodeIndex) -> Assignment {
        let first_limit = (FIRST_ROUND_STEP_COUNT / self.workers.len())
            .clamp(MIN_FIRST_ASSIGNMENT_STEP_COUNT, MAX_FIRST_ASSIGNMENT_STEP_COUNT);
        let worker = self.get_worker(node);
        let limit = (2 * worker.assignment_limit).clamp(first_limit, ASSIGNMENT_STEP_COUNT);
        worker.assignment_limit = limit;
        let steps: Vec<_> = worker.unshipped.drain(..limit.min(worker.unshipped.len())).collect();
        let (forwarded, mut revoked) =
            (std::mem::take(&mut worker.forwarded), std::mem::take(&mut worker.revoked));
        revoked.retain(|step| self.steps[*step as usize].worker != Some(node));

        let mut builder = AssignmentBuilder::default();
        builder.assignment.revoked = revoked;
        builder.assignment.steps.reserve(steps.len());
        builder.assignment.values.reserve(steps.len() / 2);
        builder.listed_values.reserve(steps.len() / 2);
        for step in forwarded {
            builder.add_value(self, ValueId::Step(step));
        }
        for step in steps {
            if self.steps[step as usize].worker != Some(node) {
                continue;
            }
            let is_unlocated = |edge: &Edge| {
                matches!(ValueId::from_edge(*edge), Some(ValueId::Object(index))
                    if self.objects[index as usize].is_none())
            };
            if self.graph.get_edges(step).iter().any(is_unlocated) {
                self.unassign_step(step, Some(node));
                self.needs_replanning = true;
                continue;
            }
            self.steps[step as usize].is_shipped = true;
            let operation = self.operations[self.graph.get_operation_index(step) as usize]
                .get_or_insert_with(|| Arc::new(self.graph.get_operation(step).clone()));
            let operation = builder.add_operation(self.graph.get_operation_index(step), operation);
            builder.add_step(self, step, operation, node);
        }
        builder.assignment
    }

    /// Large steps come first, and otherwise the order is depth first, except for a bounded lead.
    pub(super) fn get_priority_rank(&self, step: StepIndex) -> u32 {
        let delay = if self.steps[step as usize].starts_early { 0 } else { self.rank_lead };
        let rank = self.topology.get_rank(step).saturating_add(delay).min(u32::MAX >> 1);
        rank | u32::from(!self.steps[step as usize].is_large) << 31
    }

    /// Sorts a worker's steps in the order in which they will probably finish.
    pub(super) fn get_execution_order(
        &self,
        step: StepIndex,
        running_step: Option<StepIndex>,
    ) -> (bool, u32, StepIndex) {
        (Some(step) != running_step, self.get_priority_rank(step), step)
    }

    fn choose_mode(&self, step: StepIndex) -> ExecutionMode {
        let state = &self.steps[step as usize];
        match state.check {
            Some(purpose) if !state.is_lost => {
                let is_background = purpose == CheckPurpose::Sampled;
                let code = purpose.select_code(&self.hashes[step as usize]);
                let is_deep = state.loss_count > 1;
                ExecutionMode::Check { is_background, code, is_deep }
            }
            _ if state.is_lost || state.loss_count > 1 => {
                ExecutionMode::Recompute { is_deep: state.loss_count > 1 }
            }
            _ => ExecutionMode::First,
        }
    }
}

impl WorkerState {
    fn add_ready_step(&mut self, now: Duration) {
        if self.ready_count == 0 {
            self.last_progress = now;
        }
        self.ready_count += 1;
    }
}

/// Makes each assignment self-contained, with every operation and value listed once.
#[derive(Default)]
struct AssignmentBuilder {
    assignment: Assignment,
    operation_indexes: Map<u32, u32>,
    listed_values: Set<ValueId>,
}

impl AssignmentBuilder {
    fn add_value(&mut self, progress: &Progress, id: ValueId) {
        let Some(location) = progress.find_location(id) else { return };
        if progress.topology.count_consumers(id) > 1 && !self.listed_values.insert(id) {
            return;
        }
        let bytes = match id {
            ValueId::Object(index) => progress.literals.get(&index).cloned(),
            ValueId::Step(_) => None,
        };
        let (location, is_shared) = (location.clone(), progress.topology.is_shared(id));
        self.assignment.values.push(KnownValue {
            id,
            location,
            is_shared,
            key_prefix: None,
            bytes,
        });
    }

    fn add_operation(&mut self, graph_index: u32, operation: &Arc<Operation>) -> u32 {
        *self.operation_indexes.entry(graph_index).or_insert_with(|| {
            self.assignment.operations.push(operation.clone());
            self.assignment.operations.len() as u32 - 1
        })
    }

    fn add_step(&mut self, progress: &Progress, step: StepIndex, operation: u32, node: NodeIndex) {
        let graph = &progress.graph;
        let edges = graph.get_edges(step);
        for edge in edges {
            match ValueId::from_edge(*edge) {
                Some(value) => self.add_value(progress, value),
                None => {
                    let target = edge.get_target();
                    self.assignment.lazy_thunks.push((target, progress.hashes[target as usize]));
                }
            }
        }
        let Assignment { limits, steps, .. } = &mut self.assignment;
        if limits.last() != Some(&progress.get_limits(step)) {
            limits.push(progress.get_limits(step));
        }
        let (consumers, pushes_bytes) = list_remote_consumers(progress, step, node);
        let state = &progress.steps[step as usize];
        let has_demands = graph.iterate_demands(step).next().is_some();
        steps.push(AssignedStep {
            step,
            rank: progress.get_priority_rank(step),
            operation,
            limits: limits.len() as u32 - 1,
            edges: edges.into(),
            computation: has_demands.then(|| progress.hashes[step as usize]),
            consumers,
            pushes_bytes,
            is_returned: progress.context.depth == 0
                && !progress.context.is_check
                && state.is_output
                && !state.is_settled,
            timeout_count: state.timeout_count,
            mode: progress.choose_mode(step),
        });
    }
}

fn list_remote_consumers(
    progress: &Progress,
    step: StepIndex,
    node: NodeIndex,
) -> (NodeList, bool) {
    let mut nodes = NodeList::new();
    let mut pushes_bytes = false;
    if progress.steps[step as usize].find_available_value().is_some() {
        return (nodes, pushes_bytes);
    }
    for consumer in progress.topology.get_consumers(step) {
        if let Some(worker) = progress.steps[*consumer as usize].worker.filter(|n| *n != node) {
            nodes.push(worker);
            // Only an application reads bytes, and its procedure is its one certainly readable edge.
            pushes_bytes |= progress.graph.get_edges(*consumer)[0].is_readable();
        }
    }
    nodes.sort_unstable();
    nodes.dedup();
    (nodes, pushes_bytes)
}
