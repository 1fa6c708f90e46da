//! A worker's steps and values, from assignment to completion.
//!
//! A step waits for its arguments, fetches its inputs under a byte budget, and only then competes
//! for a slot. Until it starts, it may be handed to a worker that is idle. A value is *live* while a
//! step here or on another node may still read it, and the queue keeps its *hold* for that long.

mod balancing;
mod fairness;
mod fetching;
mod handover;
mod invariants;
mod lookups;
mod occupancy;
mod read_site;
mod steps;
mod takeover;
#[cfg(test)]
mod tests;
mod values;

use crate::{
    Assignment, Binding, ExecutionMode, JobClass, KnownValue, LoadSignal, Route, RunContext, RunId,
    ShippedOperation, StepReport, StepRequest, ValueId, WorkerStatus,
};
use balancing::Balancer;
use fairness::{Account, FairQueue};
pub use fetching::Fetch;
use fetching::Fetcher;
pub use handover::{Departure, MAX_HANDOVER_INLINE_BYTES};
use hashfold_model::{
    Hash, JobId, Limits, Map, NodeIndex, NodeList, Operation, StepIndex, TenantWeights, Value,
};
use lookups::LookupPolicy;
pub use occupancy::Occupancy;
pub use read_site::ReadSite;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, sync::Arc, time::Duration};
pub use steps::{Completion, ProducedValue};
use steps::{QueuedStep, Stage};
pub use takeover::QueueSnapshot;
pub use values::Arrival;
use values::ValueTable;

/// The data that a driver keeps in its queue.
pub trait QueueData {
    /// What the steps of one run share.
    type Run: Clone;
    /// The state of a suspended step.
    type Continuation;
    /// Keeps the bytes of a value from being evicted, here or elsewhere, while a clone exists.
    type Hold: Clone;
}

#[derive(Clone, Copy, Debug)]
pub struct QueueOptions {
    pub local_node: NodeIndex,
    pub slot_count: u32,
    /// Bounds the bytes fetched for steps that have not started. A step whose unshared inputs
    /// exceed it streams them. At 0 every input is read on demand, which gains nothing and exists
    /// to measure prefetching (journal/scheduling.md).
    pub prefetch_budget_bytes: u64,
    /// Intermediates have this larger budget, since they are live somewhere anyway.
    pub gathering_budget_bytes: u64,
    /// A shared input is requested outside the budgets unless it exceeds this.
    pub shared_input_limit_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunStepId {
    pub run: RunId,
    pub step: StepIndex,
}

/// Sorts steps in the order in which they should start. Deeper awaits come first, so that
/// recursion proceeds depth first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    depth: Reverse<u32>,
    rank: u32,
    step_id: RunStepId,
}

/// A step with its resolved arguments.
pub struct Task<D: QueueData> {
    pub step_id: RunStepId,
    pub binding: Binding,
    pub run: D::Run,
    pub operation: Arc<Operation>,
    pub values: SmallVec<[Value; 5]>,
    /// The holders of each value.
    pub holders: SmallVec<[NodeList; 5]>,
    /// The arguments that other steps would read from this node's disk too, each with
    /// its unfinished readers here and whether it has many readers in the graph.
    pub reread_blobs: Vec<(Hash, u32, bool)>,
    /// The large arguments that are stored objects, and that are not known to be here.
    pub stored_blobs: Vec<Hash>,
    /// An argument that the step may read is not known to be here.
    pub has_remote_input: bool,
    pub limits: Limits,
    pub computation: Option<Hash>,
    pub mode: ExecutionMode,
    pub is_returned: bool,
    pub requires_bytes: bool,
    pub timeout_count: u8,
    pub is_copy: bool,
    pub continuation: Option<Box<D::Continuation>>,
}

/// A value for the consumers on other nodes, and for those of other partitions on any node.
pub struct Delivery<D: QueueData> {
    pub run: RunId,
    pub attachment: D::Run,
    pub route: Route,
    pub value: KnownValue,
    pub hold: Option<D::Hold>,
}

/// Work for the driver.
pub struct Effects<D: QueueData> {
    pub deliveries: Vec<Delivery<D>>,
    /// Answer each with `handle_fetch`.
    pub fetches: Vec<Fetch<D>>,
    /// Further holders of values that are being fetched.
    pub added_sources: Vec<hashfold_model::Location>,
    /// Answer each with `handle_lookup`.
    pub lookups: Vec<Task<D>>,
    /// Steps that miss an object. Answer each with `report_missing_objects`.
    pub losses: Vec<(Task<D>, Hash)>,
    /// Send each to its coordinator, then call `acknowledge_reports`.
    pub reports: Vec<(RunId, StepReport)>,
    /// Each with the workers to send it to.
    pub load_signals: Vec<(Vec<NodeIndex>, LoadSignal)>,
    /// Answer it with `handle_request_reply`.
    pub step_request: Option<(NodeIndex, StepRequest)>,
    /// The holds of dead values. Dropping them may be slow, so it is left to the driver.
    pub released_holds: Vec<D::Hold>,
}

impl<D: QueueData> Default for Effects<D> {
    fn default() -> Self {
        Self {
            deliveries: Vec::new(),
            fetches: Vec::new(),
            added_sources: Vec::new(),
            lookups: Vec::new(),
            losses: Vec::new(),
            reports: Vec::new(),
            load_signals: Vec::new(),
            step_request: None,
            released_holds: Vec::new(),
        }
    }
}

impl<D: QueueData> Effects<D> {
    pub fn is_empty(&self) -> bool {
        self.deliveries.is_empty()
            && self.fetches.is_empty()
            && self.added_sources.is_empty()
            && self.lookups.is_empty()
            && self.losses.is_empty()
            && self.reports.is_empty()
            && self.load_signals.is_empty()
            && self.step_request.is_none()
            && self.released_holds.is_empty()
    }
}

struct Run<D: QueueData> {
    /// `None` while only deliveries have arrived.
    header: Option<(RunContext, D::Run)>,
    steps: Map<StepIndex, Box<QueuedStep<D>>>,
    values: ValueTable<D>,
    lazy_thunks: Map<StepIndex, Hash>,
    /// Further steps are on their way, so a value without a consumer here is still live.
    has_more_steps: bool,
    /// The job has started and no takeover is under way, so its steps may leave this node.
    is_confirmed: bool,
    status: WorkerStatus,
    fetching_count: u32,
    /// The recent mean of a step's time in a slot.
    step_time: Duration,
    lookups: LookupPolicy,
    last_contact: Duration,
}

/// The parts of a queue that all runs share.
struct Shared<D: QueueData> {
    options: QueueOptions,
    now: Duration,
    runnable: FairQueue,
    /// The steps that have their arguments and may be handed over: ready ones, and `stragglers`.
    movable: BTreeSet<Turn>,
    /// The start times of the executions that may be copied, because this node is slow.
    stragglers: BTreeMap<Turn, Duration>,
    /// The steps that have their arguments and have not started, other than sampled checks.
    ready_count: u32,
    /// When a step last started, or `ready_count` last became positive.
    last_start: Duration,
    /// The running steps that were not looked up, with their start times.
    unchecked: Vec<(RunStepId, Duration)>,
    fetcher: Fetcher,
    effects: Effects<D>,
}

/// One run together with the state that runs share.
struct RunEditor<'a, D: QueueData> {
    id: RunId,
    run: &'a mut Run<D>,
    shared: &'a mut Shared<D>,
}

pub struct Queue<D: QueueData> {
    runs: BTreeMap<RunId, Run<D>>,
    shared: Shared<D>,
    balancer: Balancer,
    /// Runs with a step that waits for data.
    fetching_runs: Vec<RunId>,
    /// Runs in which this worker is a gatherer.
    gathering_runs: BTreeSet<RunId>,
    next_session: u64,
}

impl<D: QueueData> Queue<D> {
    /// `seed` must differ between the processes of one node.
    pub fn new(options: QueueOptions, seed: u64) -> Self {
        let shared = Shared {
            options,
            now: Duration::ZERO,
            runnable: FairQueue::new(options.slot_count),
            movable: BTreeSet::new(),
            stragglers: BTreeMap::new(),
            ready_count: 0,
            last_start: Duration::ZERO,
            unchecked: Vec::new(),
            fetcher: Fetcher::default(),
            effects: Effects::default(),
        };
        let (runs, fetching_runs) = (BTreeMap::new(), Vec::new());
        Self {
            runs,
            shared,
            balancer: Balancer::default(),
            fetching_runs,
            gathering_runs: BTreeSet::new(),
            next_session: seed,
        }
    }

    /// Advances the clock. `free_slot_count` slots were unused since the previous call.
    pub fn set_time(&mut self, now: Duration, free_slot_count: u32) {
        let elapsed = now.saturating_sub(self.shared.now);
        self.shared.now += elapsed;
        self.shared.fetcher.advance_clock(elapsed);
        let mut remaining_count = free_slot_count;
        self.fetching_runs.retain(|id| {
            let Some(run) = self.runs.get_mut(id) else { return false };
            let waiting_count = run.fetching_count.min(remaining_count);
            run.status.waiting_us += elapsed.as_micros() as u64 * u64::from(waiting_count);
            remaining_count -= waiting_count;
            run.fetching_count > 0
        });
    }

    pub fn get_time(&self) -> Duration {
        self.shared.now
    }

    /// Call it after each change, and after each `get_poll_interval`.
    pub fn poll_effects(&mut self, free_slot_count: u32) -> Effects<D> {
        self.start_fetches();
        self.look_up_long_steps();
        self.balance_load(free_slot_count);
        std::mem::take(&mut self.shared.effects)
    }

    /// `None` while the passing of time alone causes no effect.
    pub fn get_poll_interval(&self, free_slot_count: u32) -> Option<Duration> {
        let times = self.find_balancing_time(free_slot_count).into_iter();
        Some(times.chain(self.find_lookup_time()).min()?.saturating_sub(self.shared.now))
    }

    fn open_run(&mut self, id: RunId) -> &mut Run<D> {
        let now = self.shared.now;
        let run = self.runs.entry(id).or_insert_with(|| {
            self.next_session = self.next_session.wrapping_add(1);
            Run {
                header: None,
                steps: Map::default(),
                values: ValueTable::default(),
                lazy_thunks: Map::default(),
                has_more_steps: true,
                is_confirmed: false,
                status: WorkerStatus { session: self.next_session, ..WorkerStatus::default() },
                fetching_count: 0,
                step_time: Duration::ZERO,
                lookups: LookupPolicy::default(),
                last_contact: now,
            }
        });
        run.last_contact = now;
        run
    }

    /// Applies `action` to the run if it exists.
    fn edit_run<T>(
        &mut self,
        id: RunId,
        action: impl FnOnce(&mut RunEditor<'_, D>) -> T,
    ) -> Option<T> {
        let run = self.runs.get_mut(&id)?;
        let was_fetching = run.fetching_count > 0;
        let result = action(&mut RunEditor { id, run, shared: &mut self.shared });
        if !was_fetching && run.fetching_count > 0 && !self.fetching_runs.contains(&id) {
            self.fetching_runs.push(id);
        }
        Some(result)
    }

    /// Takes steps from their coordinator or from another worker. `arrivals` has an entry for each
    /// of the assignment's values.
    pub fn handle_assignment(
        &mut self,
        (id, context): (RunId, &RunContext),
        assignment: Assignment,
        arrivals: Vec<Arrival<D>>,
        create_attachment: impl FnOnce() -> D::Run,
    ) {
        let Assignment { revoked, operations, limits, values, lazy_thunks, steps, .. } = assignment;
        let operations: Vec<_> = operations.into_iter().map(ShippedOperation::into_owned).collect();
        if let Some(has_more_steps) = assignment.has_more_steps {
            self.balancer.record_assignment(self.shared.now, has_more_steps);
        }
        if context.gatherers.contains(&self.shared.options.local_node) {
            self.gathering_runs.insert(id);
        }
        let run = self.open_run(id);
        run.header.get_or_insert_with(|| (context.clone(), create_attachment()));
        run.is_confirmed |= !assignment.is_provisional;
        run.lazy_thunks.extend(lazy_thunks);
        run.steps.reserve(steps.len());
        run.values.reserve(steps.len() + values.len());
        self.edit_run(id, |editor| {
            revoked.into_iter().for_each(|step| editor.revoke_step(step));
            // The steps take their references first, or the values would be dead on arrival.
            let added_steps: Vec<StepIndex> = (steps.into_iter())
                .filter_map(|assigned| {
                    let operation = operations.get(assigned.operation as usize)?;
                    let limits = *limits.get(assigned.limits as usize)?;
                    editor.add_step(assigned, operation, limits)
                })
                .collect();
            if assignment.has_more_steps == Some(true) {
                editor.run.has_more_steps = true;
            }
            values.into_iter().zip(arrivals).for_each(|(v, arrival)| editor.set_value(v, arrival));
            added_steps.into_iter().for_each(|step| editor.admit_step(step));
            assignment.routes.into_iter().for_each(|route| editor.add_route(route));
            if assignment.has_more_steps == Some(false) {
                editor.close_assignments();
            }
        });
    }

    /// Takes values that their producers sent.
    pub fn handle_deliveries(
        &mut self,
        id: RunId,
        values: impl Iterator<Item = (KnownValue, Arrival<D>)>,
    ) {
        self.open_run(id);
        self.edit_run(id, |editor| {
            values.for_each(|(v, arrival)| editor.take_delivery(v, arrival))
        });
    }

    /// Those of `steps` whose values a step here may still read. It opens the run, so that its end is
    /// noticed.
    pub fn list_awaited_steps(&mut self, id: RunId, mut steps: Vec<StepIndex>) -> Vec<StepIndex> {
        let run = self.open_run(id);
        let expects_steps = run.has_more_steps && run.header.is_some();
        steps.retain(|step| {
            let slot = run.values.find_slot(ValueId::Step(*step));
            expects_steps || slot.is_some_and(|index| run.values[index].reference_count > 0)
        });
        steps
    }

    /// Removes the run, and returns its attachment so that the driver can cancel its work.
    pub fn remove_run(&mut self, id: RunId) -> Option<D::Run> {
        self.edit_run(id, |editor| editor.clear());
        self.gathering_runs.remove(&id);
        self.runs.remove(&id)?.header.map(|(_, attachment)| attachment)
    }

    /// The runs whose coordinator has not been heard for `timeout`. Each starts a new timeout.
    pub fn take_silent_runs(&mut self, timeout: Duration) -> Vec<RunId> {
        let now = self.shared.now;
        let silent = self.runs.iter_mut().filter(|(_, run)| run.last_contact + timeout <= now);
        let restart_timeout = |(id, run): (&RunId, &mut Run<D>)| {
            run.last_contact = now;
            *id
        };
        silent.map(restart_timeout).collect()
    }

    pub fn list_runs(&self) -> impl Iterator<Item = RunId> + '_ {
        self.runs.keys().copied()
    }

    /// `None` until the run has had an assignment.
    pub fn find_attachment(&self, id: RunId) -> Option<&D::Run> {
        Some(&self.runs.get(&id)?.header.as_ref()?.1)
    }

    pub fn get_status(&mut self, id: RunId) -> Option<(WorkerStatus, &D::Run)> {
        let run = self.runs.get_mut(&id)?;
        run.status.sequence += 1;
        Some((run.status, &run.header.as_ref()?.1))
    }

    /// Notes that the coordinator has received `count` reports.
    pub fn acknowledge_reports(&mut self, id: RunId, count: u32) {
        if let Some(run) = self.runs.get_mut(&id) {
            run.status.active_count = run.status.active_count.saturating_sub(count);
            run.last_contact = self.shared.now;
        }
    }

    /// An upper bound on the steps that wait for a slot.
    pub fn count_runnable_steps(&self) -> usize {
        self.shared.runnable.len()
    }

    pub fn get_weights(&self) -> &TenantWeights {
        &self.shared.runnable.weights
    }

    pub fn set_weights(&mut self, weights: Arc<TenantWeights>) {
        self.shared.runnable.weights = weights;
    }

    /// Adds `elapsed` to the runs with runnable steps, for each slot that `count_taken_slots` says other
    /// jobs keep from them.
    pub fn add_queued_time(&mut self, elapsed: Duration, count_taken_slots: impl Fn(JobId) -> u32) {
        for (account, step_id, step_count) in self.shared.runnable.iterate_first_steps() {
            if let Some(run) = self.runs.get_mut(&step_id.run).filter(|_| !account.is_background) {
                let slot_count = u64::from(count_taken_slots(account.job)).min(step_count as u64);
                run.status.queued_us += elapsed.as_micros() as u64 * slot_count;
            }
        }
    }

    /// The classes of which a step other than a sampled check waits for a slot, with repetitions.
    pub fn iterate_waiting_classes(&self) -> impl Iterator<Item = JobClass> + '_ {
        let accounts = self.shared.runnable.iterate_waiting_accounts();
        accounts.filter(|account| !account.is_background).map(|account| account.class)
    }

    /// The run's steps that can finish here without its coordinator. With none, the run may be
    /// waiting for this worker's reports.
    pub fn count_pending_steps(&self, id: RunId) -> usize {
        self.runs.get(&id).map_or(0, |run| run.status.pending_count as usize)
    }

    /// Whether a short step may become runnable at any moment.
    pub fn expects_short_step(&self) -> bool {
        const MAX_RUN_COUNT: usize = 4;
        const MAX_STEP_TIME: Duration = Duration::from_millis(2);
        self.runs.values().take(MAX_RUN_COUNT).any(|run| {
            let status = &run.status;
            status.pending_count > status.suspended_count + status.active_count.min(1)
                && status.execution_count > 0
                && run.step_time < MAX_STEP_TIME
        })
    }

    /// Counts bytes that arrived inside a message.
    pub fn add_transferred_bytes(&mut self, id: RunId, byte_count: u64) {
        self.runs.entry(id).and_modify(|run| run.status.transferred_bytes += byte_count);
    }

    /// The next step to execute. End it with `finish_step`, `fail_step`, `block_step`,
    /// `requeue_step` or `suspend_step`.
    pub fn start_step(&mut self) -> Option<Task<D>> {
        self.start_eligible_step(|_| true)
    }

    /// Like `start_step`, for a step of an eligible class that is no sampled check.
    pub fn start_class_step(&mut self, is_eligible: impl Fn(JobClass) -> bool) -> Option<Task<D>> {
        self.start_eligible_step(|account| !account.is_background && is_eligible(account.class))
    }

    fn start_eligible_step(&mut self, is_eligible: impl Fn(Account) -> bool) -> Option<Task<D>> {
        loop {
            let RunStepId { run, step } = self.shared.runnable.pop(&is_eligible)?;
            if let Some(task) = self.edit_run(run, |editor| editor.start_step(step)).flatten() {
                return Some(task);
            }
        }
    }

    /// Accounts for an execution that held a slot for `executing` and streamed for `waiting`.
    pub fn add_execution_time(&mut self, task: &Task<D>, executing: Duration, waiting: Duration) {
        const RECENT_STEP_COUNT: u64 = 16;
        let Some(run) = self.runs.get_mut(&task.step_id.run) else { return };
        let executing_us = executing.as_micros() as u64;
        run.status.execution_count += 1;
        run.status.executing_us += executing_us;
        run.status.waiting_us += waiting.as_micros() as u64;
        let sample_count = run.status.execution_count.min(RECENT_STEP_COUNT) as u32;
        run.step_time = (run.step_time * (sample_count - 1) + executing) / sample_count;
        if let Some((context, _)) = &run.header {
            self.shared.runnable.add_usage(Account::new(context, task.mode), executing_us);
        }
    }
}

impl<D: QueueData> RunEditor<'_, D> {
    fn get_turn(&self, step: StepIndex, rank: u32) -> Turn {
        let depth = self.run.header.as_ref().map_or(0, |(context, _)| context.depth);
        Turn { depth: Reverse(depth), rank, step_id: RunStepId { run: self.id, step } }
    }

    /// Takes the run out of the shared state.
    fn clear(&mut self) {
        let steps = self.run.steps.iter().filter(|(_, queued)| queued.stage != Stage::Waiting);
        for step in steps.map(|(step, _)| *step).collect::<Vec<_>>() {
            self.set_stage(step, Stage::Waiting);
        }
        for slot in self.run.values.iter_mut() {
            self.shared.fetcher.release_reservation(&mut slot.reservation);
            self.shared.effects.released_holds.extend(slot.hold.take());
        }
    }
}
