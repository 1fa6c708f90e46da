//! Tracks which worker has which step, and what each worker has yet to be told. It knows nothing of
//! the graph.

use crate::worker_losses::WorkerLosses;
use crate::worker_set::WorkerSet;
use crate::{Binding, Refusal, RunContext, WorkerCapacity, WorkerStatus};
use hashfold_model::{NodeIndex, StepIndex};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// The first assignments are small, so that every worker starts before the rest is built. Together
/// they have about this many steps, and each further round has twice as many.
const FIRST_ROUND_STEP_COUNT: usize = 8192;
const FIRST_ASSIGNMENT_BOUNDS: (usize, usize) = (32, 512);
const MAX_ASSIGNMENT_STEP_COUNT: usize = 8192;
/// A worker with assigned steps that is silent for this long is asked for its status.
const PROBE_INTERVAL: Duration = Duration::from_millis(150);
/// Bounds the rate of the probes of workers that are busy.
const PROBE_INTERVAL_PER_WORKER: Duration = Duration::from_millis(2);
/// An owner executes steps too, and a few hundred probes a second would take most of one core.
const PARTITION_PROBE_INTERVAL_PER_WORKER: Duration = Duration::from_millis(25);
/// An idle worker gets the values of its ready steps after one probe interval without progress, and the
/// steps after this many. A step that was sent twice makes the run repeat its block's claims at the end.
const STEP_RESEND_FACTOR: u32 = 5;
/// While steps are retried, a busy worker is sent its ready steps again at this interval.
const RESEND_INTERVAL: Duration = Duration::from_secs(2);
const RESEND_INTERVAL_PER_STEP: Duration = Duration::from_micros(100);
/// A job may have thousands of nested runs.
const NESTED_PROBE_FACTOR: u32 = 7;
/// A worker whose disk is full refuses steps for seconds.
const FULL_DISK_PROBE_FACTOR: u32 = 3;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StepAssignment {
    pub worker: Option<NodeIndex>,
    pub binding: Binding,
    /// The step's producers may not know its worker, so the coordinator forwards their values.
    pub is_replanned: bool,
    report: ReportState,
}

/// Whether a worker may have made a first execution of the step that the run has not heard of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum ReportState {
    #[default]
    Complete,
    Due,
    /// The step was sent again while a report was due, so one may never arrive.
    Uncertain,
}

/// The contents of one message to a worker.
#[derive(Default)]
pub(crate) struct Outbox {
    /// In rank order within each plan. Some have left the worker since.
    pub steps: VecDeque<StepIndex>,
    /// Steps whose values the worker needs.
    pub forwarded: Vec<StepIndex>,
    /// The worker's steps whose consumers have moved.
    pub rerouted: Vec<StepIndex>,
    pub revoked: Vec<StepIndex>,
}

#[derive(Default)]
struct WorkerState {
    /// The steps that were assigned here. Some have left since.
    steps: Vec<StepIndex>,
    assigned_count: u32,
    outbox: Outbox,
    /// The most steps that the last assignment could have, or 0 before the first.
    assignment_limit: usize,
    is_call_in_flight: bool,
    /// Its last status showed further bytes, so the values that it lacks may be on their way.
    is_receiving: bool,
    status: Option<WorkerStatus>,
    status_time: Duration,
    /// The totals of sessions that ended.
    earlier_totals: WorkerStatus,
    /// The totals under earlier owners, which are in their timelines.
    adopted_totals: WorkerStatus,
    last_contact: Duration,
    last_check: Duration,
    /// When the worker last reported a step, was given one or received bytes.
    last_progress: Duration,
    /// When the worker was last sent its steps again, or no step was being retried.
    last_resend: Duration,
    /// When it was last sent its steps again, for any reason.
    last_step_resend: Option<Duration>,
    /// Its window may be waiting for a step outside every window, so it gets another.
    is_window_stalled: bool,
}

impl WorkerState {
    fn is_idle(&self) -> bool {
        let status = self.status.unwrap_or_default();
        status.queued_count + status.suspended_count + status.active_count == 0
    }

    /// The most steps that the worker has memory for, if that is limited.
    fn find_window(&self, window_step_count: u32) -> Option<usize> {
        let status = self.status.filter(|status| status.is_full)?;
        let is_open = status.pending_count < window_step_count || self.is_window_stalled;
        Some(if is_open { window_step_count as usize } else { 0 })
    }

    fn has_message(&self, window_step_count: u32) -> bool {
        let Outbox { steps, forwarded, rerouted, revoked } = &self.outbox;
        !steps.is_empty() && self.find_window(window_step_count) != Some(0)
            || !(forwarded.is_empty() && rerouted.is_empty() && revoked.is_empty())
    }

    /// Assumes that the running steps have gone on until `now`, unless they were taken back.
    fn get_totals(&self, now: Duration) -> WorkerStatus {
        let (current, earlier) = (self.status.unwrap_or_default(), self.earlier_totals);
        let running_count = current.running_count.min(self.assigned_count);
        let unreported_us =
            (now.saturating_sub(self.status_time) * running_count).as_micros() as u64;
        let sum_sessions = |get_total: fn(&WorkerStatus) -> u64| {
            get_total(&current).saturating_sub(get_total(&self.adopted_totals))
                + get_total(&earlier)
        };
        WorkerStatus {
            execution_count: sum_sessions(|totals| totals.execution_count),
            executing_us: sum_sessions(|totals| totals.executing_us) + unreported_us,
            waiting_us: sum_sessions(|totals| totals.waiting_us),
            queued_us: sum_sessions(|totals| totals.queued_us),
            transferred_bytes: sum_sessions(|totals| totals.transferred_bytes),
            has_failing_writes: current.has_failing_writes && self.assigned_count > 0,
            ..current
        }
    }
}

pub(crate) struct Dispatcher {
    placements: Vec<StepAssignment>,
    assigned_count: u32,
    /// No worker whose replay has arrived has seen a higher binding from an earlier owner.
    max_adopted_binding: Binding,
    pub worker_set: WorkerSet,
    workers: BTreeMap<NodeIndex, WorkerState>,
    losses: WorkerLosses,
    workers_to_contact: BTreeSet<NodeIndex>,
    probe_interval: Duration,
    probe_interval_per_worker: Duration,
    window_step_count: u32,
    /// Steps were taken back from a worker, and must be planned again.
    pub has_returned_steps: bool,
    pub now: Duration,
}

impl Dispatcher {
    pub fn new(step_count: usize, context: &RunContext) -> Self {
        let is_nested = !context.is_described();
        Self {
            placements: vec![StepAssignment::default(); step_count],
            assigned_count: 0,
            max_adopted_binding: Binding::default(),
            worker_set: WorkerSet::default(),
            workers: BTreeMap::new(),
            losses: WorkerLosses::default(),
            workers_to_contact: BTreeSet::new(),
            probe_interval: PROBE_INTERVAL * if is_nested { NESTED_PROBE_FACTOR } else { 1 },
            probe_interval_per_worker: PROBE_INTERVAL_PER_WORKER,
            window_step_count: context.window_step_count,
            has_returned_steps: false,
            now: Duration::ZERO,
        }
    }

    #[inline]
    pub fn get_placement(&self, step: StepIndex) -> StepAssignment {
        self.placements[step as usize]
    }

    #[inline]
    pub fn find_worker(&self, step: StepIndex) -> Option<NodeIndex> {
        self.placements[step as usize].worker
    }

    /// Whether the step is on a worker that got it from another.
    pub fn is_handed_over(&self, step: StepIndex) -> bool {
        let StepAssignment { worker, binding, .. } = self.get_placement(step);
        worker.is_some() && binding.has_handover()
    }

    pub fn assigned_count(&self) -> usize {
        self.assigned_count as usize
    }

    pub fn worker_count(&self) -> usize {
        self.worker_set.iterate_nodes().len()
    }

    /// Each worker's totals over all its sessions.
    pub fn iterate_totals(&self) -> impl Iterator<Item = (NodeIndex, WorkerStatus)> + '_ {
        self.workers.iter().map(|(node, worker)| (*node, worker.get_totals(self.now)))
    }

    pub fn use_partition_probe_interval(&mut self) {
        self.probe_interval_per_worker = PARTITION_PROBE_INTERVAL_PER_WORKER;
    }

    pub fn has_used_worker(&self, node: NodeIndex) -> bool {
        self.workers.contains_key(&node)
    }

    /// Returns whether `capacities` changed.
    pub fn set_workers(&mut self, capacities: Vec<WorkerCapacity>) -> bool {
        if !self.worker_set.set_workers(capacities) {
            return false;
        }
        let gone = self.workers.keys().filter(|node| !self.worker_set.contains(**node));
        gone.copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|node| self.reset_worker(node, Refusal::Unavailable));
        true
    }

    pub fn is_backing_off(&self) -> bool {
        self.now < self.losses.backoff_end_time
    }

    /// Takes back every step of a worker that has forgotten them or cannot be reached.
    fn reset_worker(&mut self, node: NodeIndex, cause: Refusal) {
        let Some(worker) = self.workers.get_mut(&node) else { return };
        worker.outbox = Outbox::default();
        let last_contact = worker.last_contact;
        for step in std::mem::take(&mut worker.steps) {
            if self.find_worker(step) == Some(node) {
                if cause == Refusal::Unavailable {
                    self.losses.record_loss(step, (node, last_contact), self.now);
                }
                self.unassign_step(step, Some(node));
                self.has_returned_steps = true;
            }
        }
    }

    /// The worker will be contacted.
    pub fn open_outbox(&mut self, node: NodeIndex) -> &mut Outbox {
        self.workers_to_contact.insert(node);
        &mut self.workers.entry(node).or_default().outbox
    }

    fn place_step(&mut self, step: StepIndex, node: NodeIndex) -> &mut WorkerState {
        self.placements[step as usize].worker = Some(node);
        self.assigned_count += 1;
        let worker = self.workers.entry(node).or_default();
        worker.steps.push(step);
        worker.assigned_count += 1;
        worker.last_progress = self.now;
        worker
    }

    /// The step has no worker.
    pub fn assign_step(&mut self, step: StepIndex, node: NodeIndex, is_replanned: bool) {
        let placement = &mut self.placements[step as usize];
        debug_assert_eq!(placement.worker, None);
        placement.binding = placement.binding.max(self.max_adopted_binding).advance_by_assignment();
        placement.is_replanned = is_replanned;
        let outbox = &mut self.place_step(step, node).outbox;
        outbox.steps.push_back(step);
        if outbox.steps.len() == 1 {
            self.workers_to_contact.insert(node);
        }
    }

    /// The step is being sent to a worker for its first execution.
    pub fn expect_report(&mut self, step: StepIndex) {
        let report = &mut self.placements[step as usize].report;
        *report = if *report == ReportState::Complete {
            ReportState::Due
        } else {
            ReportState::Uncertain
        };
    }

    pub fn record_report(&mut self, step: StepIndex) {
        let report = &mut self.placements[step as usize].report;
        if *report == ReportState::Due {
            *report = ReportState::Complete;
        }
    }

    pub fn has_unreported_execution(&self, step: StepIndex) -> bool {
        self.placements[step as usize].report != ReportState::Complete
    }

    /// Revokes the step from its worker, unless that is `informed_node`.
    pub fn unassign_step(&mut self, step: StepIndex, informed_node: Option<NodeIndex>) {
        let Some(node) = self.placements[step as usize].worker.take() else { return };
        self.workers.entry(node).or_default().assigned_count -= 1;
        self.assigned_count -= 1;
        if informed_node != Some(node) {
            self.open_outbox(node).revoked.push(step);
        }
    }

    /// Notes that the step reached `node` under `binding`, unless something later is known.
    pub fn follow_step(&mut self, step: StepIndex, node: NodeIndex, binding: Binding) {
        let placement = self.get_placement(step);
        if placement.worker.is_none() || !binding.is_handover_of(placement.binding) {
            return;
        }
        self.unassign_step(step, placement.worker);
        self.placements[step as usize].binding = binding;
        if !self.worker_set.contains(node) {
            self.has_returned_steps = true;
        } else if self.place_step(step, node).assignment_limit == 0 {
            // It keeps every value until it hears that no assignment will come.
            self.workers_to_contact.insert(node);
        }
    }

    pub fn handle_report(&mut self, node: NodeIndex, status: WorkerStatus) {
        let worker = self.workers.entry(node).or_default();
        worker.last_progress = self.now;
        // Reports may arrive out of order, so only a reply to a call can show a new session.
        if worker.status.is_none_or(|known| known.session == status.session) {
            self.update_status(node, status);
        }
    }

    pub fn handle_reply(&mut self, node: NodeIndex, reply: Result<WorkerStatus, Refusal>) {
        self.worker_set.record_reply(node, reply.err(), self.now);
        let worker = self.workers.entry(node).or_default();
        worker.is_call_in_flight = false;
        let status = match reply {
            Ok(status) => status,
            Err(refusal) => {
                worker.last_check = self.now;
                return self.reset_worker(node, refusal);
            }
        };
        if worker.status.is_some_and(|known| known.session != status.session) {
            worker.earlier_totals = worker.get_totals(worker.status_time);
            (worker.status, worker.adopted_totals) = Default::default();
            self.reset_worker(node, Refusal::Unavailable);
        }
        self.update_status(node, status);
    }

    fn update_status(&mut self, node: NodeIndex, status: WorkerStatus) {
        let worker = self.workers.entry(node).or_default();
        worker.last_contact = self.now;
        if worker.status.is_none_or(|known| known.sequence <= status.sequence) {
            worker.is_receiving = worker
                .status
                .is_some_and(|known| known.transferred_bytes < status.transferred_bytes);
            if worker.is_receiving {
                worker.last_progress = self.now;
            }
            (worker.status, worker.status_time) = (Some(status), self.now);
        }
        if worker.has_message(self.window_step_count) {
            self.workers_to_contact.insert(node);
        }
    }

    /// Asks silent workers for their status. A worker that stays idle although one of its steps
    /// `is_ready` has missed a message, so it is sent its steps again, with their values.
    /// If `has_retries`, so is a busy one: the retries may be waiting for that step, and keep it busy.
    /// Returns the ready steps of idle workers, which may lack their inputs.
    pub fn probe_workers(
        &mut self,
        has_retries: bool,
        is_ready: impl Fn(StepIndex) -> bool,
    ) -> Vec<(NodeIndex, StepIndex)> {
        let mut starved_steps = Vec::new();
        for node in self.worker_set.iterate_full_workers() {
            let worker = &self.workers[&node];
            if !worker.is_call_in_flight
                && self.now >= worker.last_check + FULL_DISK_PROBE_FACTOR * self.probe_interval
            {
                self.workers_to_contact.insert(node);
            }
        }
        let busy_interval =
            self.probe_interval + self.probe_interval_per_worker * self.workers.len() as u32;
        let resend_interval = RESEND_INTERVAL + RESEND_INTERVAL_PER_STEP * self.assigned_count;
        // Windows follow the ranks of one plan, but the steps of a later one come after them.
        let mut is_stalled = None;
        for node in Vec::from_iter(self.iterate_silent_windows()) {
            let is_idle = |worker: &WorkerState| worker.assigned_count == 0 || worker.is_idle();
            let is_stalled = *is_stalled
                .get_or_insert_with(|| has_retries || self.workers.values().all(is_idle));
            self.workers.entry(node).or_default().is_window_stalled = is_stalled;
            self.workers_to_contact.insert(node);
        }
        for (node, worker) in &mut self.workers {
            if !has_retries {
                worker.last_resend = self.now;
            }
            let is_resend_due = self.now >= worker.last_resend + resend_interval;
            let is_silent =
                self.now >= worker.last_contact.max(worker.last_check) + self.probe_interval;
            if worker.assigned_count == 0
                || worker.is_call_in_flight
                || !worker.outbox.steps.is_empty()
                || !is_silent && !is_resend_due
            {
                continue;
            }
            worker.last_check = self.now;
            let status = worker.status.unwrap_or_default();
            let is_idle = worker.is_idle();
            let is_assigned =
                |step: &StepIndex| self.placements[*step as usize].worker == Some(*node);
            let is_starved = (is_idle || is_resend_due) && {
                worker.steps.retain(is_assigned);
                worker.steps.iter().any(|step| is_ready(*step))
            };
            if is_starved || self.now >= worker.last_contact + busy_interval {
                self.workers_to_contact.insert(*node);
            }
            if is_resend_due {
                worker.last_resend = self.now;
            }
            let idle_time = self.now - worker.last_progress;
            if is_starved
                && (is_resend_due || idle_time >= self.probe_interval && !worker.is_receiving)
            {
                worker.steps.sort_unstable();
                worker.steps.dedup();
                let steps = worker.steps.iter().copied();
                // Without a lost handover, the worker lacks only values.
                let lacks_steps = status.pending_count < worker.assigned_count;
                let is_overdue = idle_time >= STEP_RESEND_FACTOR * self.probe_interval;
                if is_resend_due || is_overdue {
                    worker.outbox.steps =
                        steps.filter(|step| lacks_steps || is_ready(*step)).collect();
                    // It ignores a step that it has ended under a higher binding of an earlier owner.
                    let previous_resend = worker.last_step_resend.replace(self.now);
                    let is_ignored = is_idle
                        && is_overdue
                        && lacks_steps
                        && previous_resend > Some(worker.last_progress);
                    for step in worker.outbox.steps.iter().filter(|_| is_ignored) {
                        let binding = &mut self.placements[*step as usize].binding;
                        *binding = self.max_adopted_binding.max(*binding).advance_by_assignment();
                    }
                } else {
                    starved_steps
                        .extend(steps.filter(|step| is_ready(*step)).map(|step| (*node, step)));
                }
            }
        }
        starved_steps
    }

    /// The workers whose further steps wait for their windows, and whose status is old.
    fn iterate_silent_windows(&self) -> impl Iterator<Item = NodeIndex> + '_ {
        let is_silent = |worker: &WorkerState| {
            !worker.outbox.steps.is_empty()
                && worker.find_window(self.window_step_count) == Some(0)
                && self.now >= worker.last_contact + self.probe_interval
        };
        self.workers.iter().filter(move |(_, worker)| is_silent(worker)).map(|(node, _)| *node)
    }

    /// The next worker to contact, its message, and whether more steps will follow. Pass the
    /// call's result to `handle_reply`.
    pub fn poll_outbox(&mut self) -> Option<(NodeIndex, Outbox, bool)> {
        let (min_count, max_count) = FIRST_ASSIGNMENT_BOUNDS;
        let first_limit =
            (FIRST_ROUND_STEP_COUNT / self.workers.len().max(1)).clamp(min_count, max_count);
        let first_limit = first_limit.min(self.window_step_count as usize);
        loop {
            let node = self.workers_to_contact.pop_first()?;
            let worker = self.workers.entry(node).or_default();
            if std::mem::replace(&mut worker.is_call_in_flight, true) {
                continue;
            }
            let limit = (2 * worker.assignment_limit).clamp(first_limit, MAX_ASSIGNMENT_STEP_COUNT);
            worker.assignment_limit = limit;
            let limit = worker.find_window(self.window_step_count).unwrap_or(limit);
            worker.is_window_stalled = false;
            let pending = &mut worker.outbox;
            let is_assigned =
                |step: &StepIndex| self.placements[*step as usize].worker == Some(node);
            let steps = pending.steps.drain(..limit.min(pending.steps.len()));
            let mut outbox = Outbox {
                steps: steps.filter(is_assigned).collect(),
                forwarded: std::mem::take(&mut pending.forwarded),
                rerouted: std::mem::take(&mut pending.rerouted),
                revoked: std::mem::take(&mut pending.revoked),
            };
            outbox.revoked.retain(|step| !is_assigned(step));
            return Some((node, outbox, !pending.steps.is_empty()));
        }
    }

    /// Puts `steps` from the last `poll_outbox` back, for the worker's next message.
    pub fn defer_steps(&mut self, node: NodeIndex, mut steps: VecDeque<StepIndex>) {
        let pending = &mut self.workers.entry(node).or_default().outbox.steps;
        while let Some(step) = steps.pop_back() {
            pending.push_front(step);
        }
    }

    /// Takes over a worker of an earlier owner.
    pub fn adopt_worker(&mut self, node: NodeIndex, status: WorkerStatus, max_binding: Binding) {
        self.max_adopted_binding = self.max_adopted_binding.max(max_binding);
        self.workers.entry(node).or_default().adopted_totals = status;
        self.update_status(node, status);
    }

    /// Whether an earlier owner made the assignment.
    pub fn is_adopted(&self, binding: Binding) -> bool {
        self.max_adopted_binding != Binding::default()
            && binding < self.max_adopted_binding.advance_by_assignment()
    }

    /// Like `expect_report`, for an assignment by an earlier owner.
    pub fn expect_earlier_report(&mut self, step: StepIndex, binding: Binding) {
        let placement = &mut self.placements[step as usize];
        let is_sole = placement.binding == Binding::default() && binding.is_first_assignment();
        placement.report = if is_sole { ReportState::Due } else { ReportState::Uncertain };
        placement.binding = placement.binding.max(binding);
    }

    /// Leaves the step on `node` if it `is_needed`, and no worker has a later binding.
    pub fn adopt_step(
        &mut self,
        node: NodeIndex,
        (step, binding): (StepIndex, Binding),
        is_needed: bool,
    ) {
        let is_latest = binding > self.get_placement(step).binding;
        self.expect_earlier_report(step, binding);
        if is_needed && is_latest {
            self.unassign_step(step, None);
            self.placements[step as usize].is_replanned = !binding.is_first_assignment();
            self.place_step(step, node);
        } else {
            self.open_outbox(node).revoked.push(step);
        }
    }

    /// A worker that was not adopted may have executed any step that no other has mentioned.
    pub fn finish_adoption(&mut self) {
        let first_binding = Binding::default().advance_by_assignment();
        self.max_adopted_binding = self.max_adopted_binding.max(first_binding);
        for placement in self.placements.iter_mut().filter(|p| p.binding == Binding::default()) {
            placement.report = ReportState::Uncertain;
        }
    }

    /// # Panics
    /// If a count differs from the placements.
    pub fn check_invariants(&self) {
        let mut counts = BTreeMap::new();
        for node in self.placements.iter().filter_map(|placement| placement.worker) {
            *counts.entry(node).or_insert(0) += 1;
        }
        assert_eq!(self.assigned_count, counts.values().sum::<u32>());
        for (node, worker) in &self.workers {
            assert_eq!(
                worker.assigned_count,
                counts.get(node).copied().unwrap_or(0),
                "node {node}"
            );
        }
    }
}
