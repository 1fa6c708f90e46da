//! The event loop of one run.

use super::Coordinator;
use super::channels::RunChannel;
use super::partitions::{PartitionEvent, PartitionFailure, Partitions};
use super::persistence::PersistenceQueue;
use super::records::RecordQueue;
use super::remote_pins::AcquiredPins;
use super::settlement::ClaimBaseline;
use crate::rpc::partitions::LocatedInputs;
use crate::rpc::{Assign, CALL_TIMEOUT, EndRun, Persistence};
use crate::services::{Hold, Release};
use crate::storage::InputRestoration;
use hashfold_model::{Hash, Map, NodeIndex, NodeList, Resources, StepIndex};
use hashfold_scheduler::{
    Epoch, PaymentStatus, Progress, ROOT_PARTITION, RecordedCost, Refusal, Report, RunId, RunOwner,
    Spending, WaitReason, WorkerStatus,
};
use hashfold_store::PinGuard;
use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::sync::{SetOnce, mpsc};
use tokio::time::Instant;

const MINIMUM_TICK: Duration = Duration::from_millis(10);
const MAXIMUM_TICK: Duration = Duration::from_millis(100);
/// It paces steps that fail at once on every node.
const MIN_REPLANNING_INTERVAL: Duration = Duration::from_millis(3);
/// The longest time between two ticks, or two plans, that their own duration causes.
const MAXIMUM_PAUSE: Duration = Duration::from_millis(500);
/// Bounds the time for which reports delay an assignment.
const REPORTED_STEPS_PER_TURN: usize = 1024;
/// A tick visits every worker.
const TICK_PER_WORKER: Duration = Duration::from_micros(30);
/// A job may have thousands of nested runs that each wait for a few steps.
const SMALL_NESTED_RUN_TICK: Duration = Duration::from_millis(500);
const SMALL_RUN_STEP_COUNT: usize = 4;
/// Replanning visits every step.
const REPLANNING_INTERVAL_PER_STEP: Duration = Duration::from_nanos(100);
/// A debug build checks the invariants of a run of up to this size at every tick.
const MAX_CHECKED_STEP_COUNT: usize = 2000;
/// A provisional run is recorded alone. Among more runs than this, a small one waits for its `Start`
/// instead, and then shares its messages and syncs with the others.
const MAX_PROVISIONAL_RUN_COUNT: usize = 4;
const MAX_BATCHED_RUN_STEP_COUNT: usize = 64;
/// A check of `verify` or of an arbitration waits this long for another node than the step's executor.
const BLOCKED_CHECK_TIMEOUT: Duration = Duration::from_secs(20);
const STATE_LOG_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) enum Event {
    Report(NodeIndex, Arc<Report>),
    AssignmentReply { node: NodeIndex, status: Result<WorkerStatus, Refusal>, is_provisional: bool },
    Spending(StepIndex, Spending),
    RecordsWritten(Vec<(Hash, PaymentStatus)>),
    CostsRead(Vec<(Hash, RecordedCost)>),
    Persisted(NodeIndex, Vec<(StepIndex, Persistence)>),
    PinsAcquired(AcquiredPins),
    Located(LocatedInputs),
    Partition(PartitionEvent),
}

/// The state of a run after one batch of events.
#[derive(PartialEq, Eq)]
pub(super) enum Turn {
    Running,
    Complete,
    Stopped,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RunGoal {
    /// Makes the outputs durable.
    Return,
    /// Leaves the outputs where they are.
    Evaluate,
    /// Like `Evaluate`, but executes a step although it is faulted.
    Arbitrate,
}

/// Dropping it ends the run on its workers, and starts its sampled checks.
pub(crate) struct RunDriver {
    pub progress: Progress,
    pub(super) coordinator: Coordinator,
    pub(super) goal: RunGoal,
    pub(super) persistence: PersistenceQueue,
    pub(super) id: RunId,
    pub(super) epoch: Epoch,
    sender: mpsc::UnboundedSender<Event>,
    pub(super) receiver: mpsc::UnboundedReceiver<Event>,
    /// A worker knows a later owner, so the driver assigns nothing more.
    pub(super) is_superseded: bool,
    pub(super) partitions: Option<Box<Partitions>>,
    pub(super) partition_failure: Arc<SetOnce<PartitionFailure>>,
    dedication: Option<Arc<()>>,
    /// A step may fit only on this node, so it is a worker for the rest of the run.
    needs_local_worker: bool,
    /// They have answered a provisional assignment, and wait to hear that the job has started.
    unconfirmed_workers: BTreeSet<NodeIndex>,
    /// They wait while workers are sent their next steps.
    reports: VecDeque<Event>,
    pub(super) start_time: Instant,
    next_tick: Instant,
    next_replanning: Instant,
    next_state_log: Instant,
    last_report: Instant,
    /// The last tick at which every check had a worker that may execute it.
    last_unblocked_tick: Instant,
    /// The number of faults that `progress` reflects.
    fault_count: u64,
    pub(super) records: RecordQueue,
    pub(super) claim_baseline: ClaimBaseline,
    /// An assignment has failed since the last tick, so values may be lost.
    has_failed_call: bool,
    /// Objects that were found missing. A full disk would drop a literal or a thunk again.
    pub(super) pins: Map<Hash, PinGuard>,
    pub(super) remote_pin_holds: Map<StepIndex, Hold>,
    /// A hold ends the run, instead of this driver.
    is_held: bool,
    pub(super) is_locating: bool,
    pub(super) restoration: InputRestoration,
    pub(super) location_attempt_count: u32,
}

impl RunDriver {
    pub fn new(coordinator: &Coordinator, progress: Progress, goal: RunGoal) -> Self {
        let channel = coordinator.open_channel(coordinator.create_run_id(), 0);
        Self::with_channel(coordinator, progress, goal, channel)
    }

    pub fn with_channel(
        coordinator: &Coordinator,
        progress: Progress,
        goal: RunGoal,
        channel: RunChannel,
    ) -> Self {
        let RunChannel { id, epoch, sender, receiver } = channel;
        let now = Instant::now();
        let mut driver = Self {
            progress,
            coordinator: coordinator.clone(),
            goal,
            persistence: PersistenceQueue::new(coordinator.get_view()),
            id,
            epoch,
            sender,
            receiver,
            is_superseded: false,
            partitions: None,
            partition_failure: Arc::default(),
            dedication: None,
            needs_local_worker: false,
            unconfirmed_workers: BTreeSet::new(),
            reports: VecDeque::new(),
            start_time: now,
            next_tick: now + MINIMUM_TICK,
            next_replanning: now,
            next_state_log: now + STATE_LOG_INTERVAL,
            last_report: now,
            last_unblocked_tick: now,
            fault_count: 0,
            records: RecordQueue::new(now),
            claim_baseline: ClaimBaseline::new(coordinator),
            has_failed_call: false,
            pins: Map::default(),
            remote_pin_holds: Map::default(),
            is_held: false,
            is_locating: false,
            restoration: InputRestoration::default(),
            location_attempt_count: 0,
        };
        driver.open_ledger();
        driver.update_workers(true);
        driver.apply_faults();
        driver
    }

    /// Runs until the outputs and checks are complete and recorded, or until `should_stop`, which
    /// is called after each batch of events. Returns whether the run is complete.
    pub async fn drive(&mut self, mut should_stop: impl FnMut(&mut Progress) -> bool) -> bool {
        self.confirm_workers();
        self.continue_partitions();
        let mut events = Vec::new();
        loop {
            match self.run_turn(&mut events, &mut should_stop) {
                Turn::Running => self.wait_for_events(&mut events).await,
                turn => return turn == Turn::Complete,
            }
        }
    }

    /// Tells the workers that have provisional assignments that the job has started.
    pub(super) fn confirm_workers(&mut self) {
        for node in std::mem::take(&mut self.unconfirmed_workers) {
            self.progress.request_contact(node);
        }
    }

    /// Handles `events`, and starts the calls that are due.
    pub(super) fn run_turn(
        &mut self,
        events: &mut Vec<Event>,
        mut should_stop: impl FnMut(&mut Progress) -> bool,
    ) -> Turn {
        loop {
            let now = Instant::now();
            self.progress.set_time(now - self.start_time);
            for event in events.drain(..) {
                match event {
                    Event::Report(..) => self.reports.push_back(event),
                    _ => self.handle_event(event, now),
                }
            }
            self.handle_reports(REPORTED_STEPS_PER_TURN, now);
            if now >= self.next_tick {
                self.tick(now);
            }
            self.post_charges();
            if should_stop(&mut self.progress) {
                return Turn::Stopped;
            }
            self.update_plan();
            self.send_assignments(false);
            self.persist_outputs();
            self.locate_objects();
            self.read_costs();
            self.write_records(now, false);
            self.send_entries();
            if !(self.progress.is_finished()
                && self.records.is_empty()
                && self.are_partitions_complete())
            {
                return Turn::Running;
            }
            if !self.reconfirm_outputs() {
                return Turn::Complete;
            }
        }
    }

    /// Waits until the next turn is due. Dropping the future loses no event.
    pub(super) async fn wait_for_events(&mut self, events: &mut Vec<Event>) {
        if self.reports.is_empty() {
            let receiving = self.receiver.recv_many(events, usize::MAX);
            tokio::time::timeout_at(self.next_tick, receiving).await.ok();
        } else {
            tokio::task::yield_now().await;
            events.extend(std::iter::from_fn(|| self.receiver.try_recv().ok()));
        }
    }

    /// Handles the oldest reports, until they have had `step_count` steps.
    pub(super) fn handle_reports(&mut self, mut step_count: usize, now: Instant) {
        while step_count > 0
            && !self.is_stopped()
            && let Some(event) = self.reports.pop_front()
        {
            if let Event::Report(_, report) = &event {
                step_count = step_count.saturating_sub(report.steps.len());
            }
            self.handle_event(event, now);
        }
    }

    /// Keeps the outputs of a finished run live until the hold ends.
    pub fn into_hold(mut self) -> Hold {
        self.is_held = true;
        self.coordinator.remote_pins.create_hold(Release::Run(self.id, self.list_workers()))
    }

    fn list_workers(&self) -> NodeList {
        self.progress.iterate_worker_totals().map(|(node, _)| node).collect()
    }

    /// Waits until every settled outcome is acknowledged under its computation hash (I4), and the
    /// ledger has claimed it.
    pub async fn flush_records(&mut self) {
        self.handle_reports(usize::MAX, Instant::now());
        self.post_charges();
        self.renew_statements();
        self.progress.withdraw_incomplete_blocks();
        self.wait_for_records().await;
        if self.goal == RunGoal::Return {
            self.repeat_moved_claims().await;
            self.wait_for_records().await;
            self.waive_lost_claims().await;
        }
    }

    async fn wait_for_records(&mut self) {
        loop {
            self.read_costs();
            self.write_records(Instant::now(), true);
            self.send_entries();
            if self.records.is_empty() && self.records.pending_read_count == 0 {
                return;
            }
            let event = self.receiver.recv().await.expect("the driver holds a sender");
            self.handle_event(event, Instant::now());
            // A later job takes every settled step as paid.
            self.post_charges();
        }
    }

    /// Makes the outputs durable that a stopped job pays for. Call it after `flush_records`. The job
    /// obtains no further answer meanwhile.
    pub async fn flush_outputs(&mut self) {
        self.persist_outputs();
        while self.is_persisting() {
            match self.receiver.recv().await.expect("the driver holds a sender") {
                event @ Event::Report(..) => self.reports.push_back(event),
                event => self.handle_event(event, Instant::now()),
            }
            self.persist_outputs();
        }
    }

    /// Compares the run with the faults that this node knows, and returns their count.
    pub fn apply_faults(&mut self) -> u64 {
        let faults = self.coordinator.get_faults();
        if faults.count() != self.fault_count && self.goal != RunGoal::Arbitrate {
            self.fault_count = faults.count();
            let step_count = self.progress.graph().step_count();
            let apply = || self.coordinator.fault_log.apply_faults(&faults, &mut self.progress);
            self.coordinator.run_in_place(step_count, apply);
        }
        self.fault_count
    }

    /// Runs `future` until it yields an event or the run ends.
    pub(super) fn spawn_event(&self, future: impl Future<Output = Event> + Send + 'static) {
        let sender = self.sender.clone();
        self.coordinator.tasks.spawn(async move {
            tokio::select! {
                biased;
                event = future => drop(sender.send(event)),
                () = sender.closed() => {}
            }
        });
    }

    pub(super) fn handle_event(&mut self, event: Event, now: Instant) {
        match event {
            Event::Report(..) | Event::Spending(..) if self.is_stopped() => {
                self.reports.push_back(event)
            }
            Event::Partition(event) => self.handle_partition_event(event),
            Event::Report(node, report) => {
                self.last_report = now;
                self.progress.handle_report(node, Arc::unwrap_or_clone(report));
            }
            Event::AssignmentReply { status: Err(Refusal::Superseded), .. } => {
                self.is_superseded = true
            }
            Event::AssignmentReply { node, status, is_provisional } => {
                self.progress.handle_assignment_reply(node, status);
                // Events are handled only after `Start`, so the next assignment confirms the run.
                if is_provisional {
                    self.progress.request_contact(node);
                }
                self.has_failed_call |= matches!(status, Err(Refusal::Unavailable));
            }
            Event::Spending(step, spending) => self.progress.add_spending(step, spending),
            Event::RecordsWritten(statuses) => {
                self.records.pending_write_count -= 1;
                self.progress.ledger_mut().handle_statuses(statuses);
            }
            Event::CostsRead(costs) => {
                self.records.pending_read_count -= 1;
                self.progress.ledger_mut().handle_reads(costs);
            }
            Event::Persisted(node, results) => self.handle_persistence(node, results),
            Event::PinsAcquired(values) => {
                self.handle_acquired_pins(values);
                // Workers may be idle until the plan that this probe belongs to.
                self.next_replanning = now;
            }
            Event::Located(LocatedInputs { locations, lost_hashes, is_restoring }) => {
                self.is_locating = false;
                self.progress.finish_locating(is_restoring);
                locations
                    .into_iter()
                    .for_each(|(i, location)| self.progress.set_object(i, location));
                self.progress.fail_readers(&lost_hashes.into_iter().collect());
            }
        }
    }

    fn update_workers(&mut self, is_loss_likely: bool) {
        let view = self.coordinator.get_view();
        let mut workers = self.coordinator.list_workers(&view);
        let step_count = self.progress.graph().step_count();
        let lacks_time = workers.len()
            >= self.coordinator.options.scale().dedicated_coordinator_worker_count
            && step_count >= 16 * workers.len();
        // Two other workers remain, so that one can check the other.
        let lacks_memory = workers.len() >= 3 && self.coordinator.lacks_queue_memory(step_count);
        let prefers_dedication = (lacks_time && self.id.partition == ROOT_PARTITION
            || lacks_memory)
            && !self.progress.context().is_check;
        let (local_node, capacities) =
            (self.coordinator.index, self.coordinator.control.get_capacities());
        let get_capacity = |node| capacities.get(&node).copied().unwrap_or(Resources::UNBOUNDED);
        let mut substitutes = workers.iter().filter(|worker| {
            worker.node != local_node && get_capacity(worker.node).covers(get_capacity(local_node))
        });
        // A step's check needs a second one.
        let has_substitute = prefers_dedication
            && substitutes.nth(usize::from(self.progress.context().executes_twice)).is_some();
        self.needs_local_worker |= prefers_dedication
            && !has_substitute
            && self.progress.find_wait_reason() == Some(WaitReason::LargerWorker);
        let is_dedicated = prefers_dedication && !self.needs_local_worker;
        self.dedication = is_dedicated.then(|| self.coordinator.dedication.clone());
        if is_dedicated {
            workers.retain(|worker| worker.node != local_node);
        }
        self.progress.set_single_node(view.members().len() == 1);
        let workers_per_gatherer = self.coordinator.options.scale().workers_per_gatherer;
        self.progress.set_max_gatherer_count(workers.len() / workers_per_gatherer);
        let is_changed = self.progress.set_workers(workers);
        let members = view.members().iter().filter(|m| m.is_executor()).map(|m| m.index);
        let members = members.filter(|node| !(has_substitute && *node == local_node));
        self.progress.set_members(members, capacities);
        self.progress.set_slow_nodes(self.coordinator.control.get_slow_nodes());
        if is_changed {
            self.progress
                .discard_unreachable_objects(|node| self.coordinator.is_reachable(&view, node));
        }
        if is_changed || is_loss_likely {
            self.progress
                .discard_unreachable_values(|node| self.coordinator.is_responsive(&view, node));
        }
    }

    /// A job's check waits for as long as a member could execute it by returning.
    fn abort_blocked_checks(&mut self, now: Instant) {
        if !self.progress.has_blocked_checks() {
            self.last_unblocked_tick = now;
            return;
        }
        let context = self.progress.context();
        let is_overdue = (context.is_check && context.executes_twice
            || self.goal == RunGoal::Arbitrate)
            && now >= self.last_unblocked_tick + BLOCKED_CHECK_TIMEOUT;
        let view = self.coordinator.get_view();
        let candidates = view.members().iter().filter(|member| member.is_executor() && !is_overdue);
        self.progress.abort_blocked_checks(&Vec::from_iter(candidates.map(|member| member.index)));
    }

    fn tick(&mut self, now: Instant) {
        let has_failed_call = std::mem::take(&mut self.has_failed_call);
        self.update_workers(has_failed_call);
        self.abort_blocked_checks(now);
        self.apply_faults();
        if self.reports.is_empty() {
            self.progress.probe_workers();
        }
        self.progress.release_delayed_steps();
        self.release_remote_pins();
        self.record_lost_holders();
        if cfg!(debug_assertions) && self.progress.graph().step_count() <= MAX_CHECKED_STEP_COUNT {
            self.progress.check_invariants();
        }
        if now >= self.next_state_log {
            self.next_state_log = now + STATE_LOG_INTERVAL;
            let job = self.progress.context().job;
            tracing::debug!(%job, "open steps:\n{}", self.progress.describe_open_steps(20).join("\n"));
        }
        let is_small = self.progress.context().depth > 0
            && self.progress.graph().step_count() <= SMALL_RUN_STEP_COUNT;
        let node_count = self.coordinator.view.borrow().members().len() as u32;
        let interval = ((now - self.last_report) / 4).clamp(MINIMUM_TICK, MAXIMUM_TICK);
        self.next_tick = match is_small {
            true => now + SMALL_NESTED_RUN_TICK,
            false => now + extend_interval(interval + TICK_PER_WORKER * node_count, now.elapsed()),
        };
    }

    pub fn update_plan(&mut self) {
        if self.progress.needs_replanning() && Instant::now() >= self.next_replanning {
            let step_count = self.progress.graph().step_count();
            let start_time = Instant::now();
            self.coordinator.run_in_place(step_count, || self.progress.update_plan());
            self.acquire_remote_pins();
            let interval =
                MIN_REPLANNING_INTERVAL.max(REPLANNING_INTERVAL_PER_STEP * step_count as u32);
            self.next_replanning = start_time + extend_interval(interval, start_time.elapsed());
        }
        if self.progress.needs_replanning() {
            self.next_tick = self.next_tick.min(self.next_replanning);
        }
    }

    /// Sends provisional assignments until `future` is ready, so that no worker waits for it.
    pub async fn assign_during<T>(&mut self, future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        loop {
            self.send_assignments(true);
            let event = tokio::select! {
                biased;
                output = &mut future => return output,
                Some(event) = self.receiver.recv() => event,
            };
            match event {
                Event::AssignmentReply { node, status: Ok(status), .. } => {
                    self.progress.handle_assignment_reply(node, Ok(status));
                    self.unconfirmed_workers.insert(node);
                }
                _ => self.reports.push_back(event),
            }
        }
    }

    /// With `is_provisional`, workers execute and replicate, but record nothing until `drive`.
    pub fn send_assignments(&mut self, is_provisional: bool) {
        if is_provisional
            && self.progress.graph().step_count() <= MAX_BATCHED_RUN_STEP_COUNT
            && self.coordinator.channels.count_runs() > MAX_PROVISIONAL_RUN_COUNT
        {
            return;
        }
        self.split_run(is_provisional);
        while !self.is_superseded
            && let Some((worker, mut assignment)) = self.progress.poll_assignment()
        {
            assignment.is_provisional = is_provisional;
            let context = self.progress.context().clone();
            let owner = RunOwner { node: self.coordinator.index, epoch: self.epoch };
            let request = Assign { run: self.id, owner, context, assignment };
            let coordinator = self.coordinator.clone();
            self.spawn_event(async move {
                let call = coordinator.transport.call(worker, request, CALL_TIMEOUT);
                let reply =
                    coordinator.run_while_responsive(worker, call).await.and_then(Result::ok);
                Event::AssignmentReply {
                    node: worker,
                    status: reply.unwrap_or(Err(Refusal::Unavailable)),
                    is_provisional,
                }
            });
        }
    }
}

/// Lets periodic work take at most a quarter of the time. The pause has a limit: work that took
/// seconds was descheduled, and a run's last steps may be waiting for its next turn.
fn extend_interval(interval: Duration, duration: Duration) -> Duration {
    interval.max(duration + MAXIMUM_PAUSE.min(3 * duration))
}

impl Drop for RunDriver {
    fn drop(&mut self) {
        if self.coordinator.tasks.is_shut_down() {
            return;
        }
        let (run, epoch) = (self.id, self.epoch);
        // The successor adopts the other workers. It has taken this node for lost.
        if self.has_later_root() {
            self.coordinator.close_channel(run, epoch);
            return self.coordinator.transport.send(self.coordinator.index, EndRun { run, epoch });
        }
        if !self.is_held {
            self.coordinator.close_channel(run, epoch);
            self.coordinator.transport.multicast(&self.list_workers(), EndRun { run, epoch });
        }
        match self.id.partition {
            _ if std::thread::panicking() => {}
            ROOT_PARTITION if self.is_root() => self.end_partitions(),
            ROOT_PARTITION => self.coordinator.start_sample(&self.progress, self.start_time),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_tick_delays_the_next_one_by_a_bounded_time() {
        for (duration_ms, expected_ms) in [(1, 30), (100, 400), (2000, 2500)] {
            let [interval, duration] = [30, duration_ms].map(Duration::from_millis);
            assert_eq!(extend_interval(interval, duration).as_millis(), expected_ms);
        }
    }
}
