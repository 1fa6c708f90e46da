//! Drives the node's [`Queue`]: takes assignments, and performs the queue's effects in batches.

mod batching;
mod compilation;
mod compilation_queue;
mod continuation;
mod costs;
mod effects;
mod execution;
mod host;
mod read_ahead;
mod recording;
mod relocation;
mod single_flight;
mod slots;
mod timeouts;
mod tree_cache;

use crate::rpc::{Assign, Compile, Deliver, EndRun};
use crate::{Node, NodeOptions};
use execution::Continuation;
pub(crate) use execution::Stop;
use hashfold_model::{DiskId, Hash, JobId, Map, NodeIndex, Object, Outcome};
use hashfold_replication::TransferMeter;
use hashfold_scheduler::{KnownValue, Queue, QueueOptions, RunContext, RunId, WorkerStatus};
use hashfold_store::PinGuard;
use parking_lot::{Condvar, Mutex};
use recording::CompletedStep;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{Notify, SetOnce};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// A coordinator probes every worker that has its steps far more often than this.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(60);
const ABANDONMENT_CHECK_INTERVAL: Duration = Duration::from_secs(5);

type Task = hashfold_scheduler::Task<Arc<WorkerRun>, Continuation>;

/// What the steps of one run share on this node.
pub(crate) struct WorkerRun {
    context: RunContext,
    /// Differs from that of an earlier session of the same run.
    serial: u64,
    cancellation: CancellationToken,
    /// Set by the first assignment that is not provisional.
    confirmation: SetOnce<()>,
    meter: TransferMeter,
    /// Bytes that other nodes received for thunks that this run's steps awaited.
    nested_bytes: AtomicU64,
    job: Arc<WorkerJob>,
    _packing_pause: hashfold_archive::PauseGuard,
}

/// What the runs of one job share on this node.
#[derive(Default)]
pub(crate) struct WorkerJob {
    /// The thunks that this node has evaluated at run time.
    thunk_count: AtomicU64,
    /// The awaited thunks that a second execution has confirmed. Checking one again for each path of
    /// awaits that leads to it would take exponential time.
    pub checked_outcomes: Mutex<Map<Hash, Outcome>>,
}

struct State {
    queue: Queue<Arc<WorkerRun>, Continuation>,
    /// Steps to record and then report.
    completed: Vec<CompletedStep>,
    /// Checks have their own entry, so that they count toward no limit of the job.
    jobs: Map<(JobId, bool), Weak<WorkerJob>>,
    executions: timeouts::RunningExecutions,
    busy_slot_count: u32,
    /// Threads whose execution has given up its slot.
    blocked_count: u32,
    /// Blocked threads that can continue. They take slots before new steps do.
    resuming_count: u32,
    is_closed: bool,
    execution_count: u64,
    executing_time: Duration,
    timeout_count: u64,
    relocation_count: u64,
}

/// A node's current load, and its totals since it started.
#[derive(Clone, Copy, Debug)]
pub struct WorkerLoad {
    pub slot_count: u32,
    pub busy_slot_count: u32,
    pub runnable_step_count: u64,
    pub execution_count: u64,
    pub executing_time: Duration,
    pub timeout_count: u64,
    /// Steps that left this node for the values that they awaited.
    pub relocation_count: u64,
}

pub(crate) struct Worker {
    state: Mutex<State>,
    step_available: Condvar,
    slot_available: Condvar,
    /// Replaces `step_available` in the simulation, which has no threads.
    simulated_step_available: Notify,
    effects_available: Notify,
    completed_available: Notify,
    slot_became_idle: Notify,
    compilations: compilation_queue::CompilationQueue,
    served_code: compilation::ServedCode,
    trees: tree_cache::TreeCache,
    evaluations: single_flight::RunningEvaluations,
    /// The pins of `retain_value`, with their expiry times.
    retained_values: Mutex<Map<Hash, (Instant, PinGuard)>>,
}

impl Worker {
    pub fn new(options: &NodeOptions, local_node: NodeIndex) -> Self {
        let queue_options = QueueOptions {
            local_node,

            prefetch_budget_bytes: options.prefetch_budget_bytes.min(options.disk_cache_bytes / 4),
            shared_input_limit_bytes: options.disk_cache_bytes / 2,
        };
        Self {
            state: Mutex::new(State {
                queue: Queue::new(queue_options, options.seed),
                completed: Vec::new(),
                jobs: Map::default(),
                executions: Default::default(),
                busy_slot_count: 0,
                blocked_count: 0,
                resuming_count: 0,
                is_closed: false,
                execution_count: 0,
                executing_time: Duration::ZERO,
                timeout_count: 0,
                relocation_count: 0,
            }),
            step_available: Condvar::new(),
            slot_available: Condvar::new(),
            simulated_step_available: Notify::new(),
            effects_available: Notify::new(),
            completed_available: Notify::new(),
            slot_became_idle: Notify::new(),
            compilations: Default::default(),
            served_code: Default::default(),
            trees: Default::default(),
            evaluations: Default::default(),
            retained_values: Default::default(),
        }
    }
}

impl WorkerRun {
    /// Returns false if the run ends unconfirmed, and its job may never have started.
    async fn wait_for_confirmation(&self) -> bool {
        tokio::select! {
            biased;
            _ = self.confirmation.wait() => true,
            () = self.cancellation.cancelled() => false,
        }
    }
}

impl State {
    fn get_status(&mut self, id: RunId) -> Option<WorkerStatus> {
        let (mut status, run) = self.queue.get_status(id)?;
        status.transferred_bytes +=
            run.meter.get_byte_count() + run.nested_bytes.load(Ordering::Relaxed);
        Some(status)
    }
}

impl Node {
    pub fn get_worker_load(&self) -> WorkerLoad {
        let state = self.worker.state.lock();
        WorkerLoad {
            slot_count: self.options.slot_count,
            busy_slot_count: state.busy_slot_count,
            runnable_step_count: state.queue.count_runnable_steps() as u64,
            execution_count: state.execution_count,
            executing_time: state.executing_time,
            timeout_count: state.timeout_count,
            relocation_count: state.relocation_count,
        }
    }

    pub(crate) fn start_worker(&self) -> std::io::Result<()> {
        self.register(|node, _, request: Assign| async move { node.handle_assignment(request) });
        self.register(|node, _, Deliver { run, mut values }| async move {
            node.cache_inline_values(&mut values);
            node.update_worker(|state| state.queue.handle_deliveries(run, values));
        });
        self.register(|node, _, EndRun(run)| async move { node.end_run(run) });
        self.register(|node, _, request: Compile| node.serve_code(request));
        self.tasks.spawn(self.clone().perform_effects());
        self.tasks.spawn(self.clone().record_completed_steps());
        self.tasks.spawn(self.clone().remove_abandoned_runs());
        self.start_slots()
    }

    /// Changes the worker's state, and wakes whoever has work as a result.
    fn update_worker<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.worker.state.lock();
        self.advance_clock(&mut state);
        let result = update(&mut state);
        self.wake_consumers(&state);
        result
    }

    fn advance_clock(&self, state: &mut State) {
        let idle_slot_count = self.options.slot_count.saturating_sub(state.busy_slot_count);
        state.queue.set_time(self.start_time.elapsed(), idle_slot_count);
    }

    fn wake_consumers(&self, state: &State) {
        let worker = &self.worker;
        if state.busy_slot_count < self.options.slot_count {
            if state.resuming_count > 0 {
                worker.slot_available.notify_one();
            } else if state.queue.count_runnable_steps() == 0 {
                worker.slot_became_idle.notify_waiters();
            } else if self.tasks.is_simulated() {
                worker.simulated_step_available.notify_one();
            } else {
                worker.step_available.notify_one();
            }
        }
        if state.queue.has_effects() {
            worker.effects_available.notify_one();
        }
        if !state.completed.is_empty() {
            worker.completed_available.notify_one();
        }
    }

    /// Lets a batch grow for up to `delay` while every slot has work, when waiting is free.
    async fn wait_while_saturated(&self, delay: Duration) {
        let became_idle = self.worker.slot_became_idle.notified();
        if self.worker.state.lock().queue.count_runnable_steps() > 0 {
            tokio::time::timeout(delay, became_idle).await.ok();
        }
    }

    /// Verifies bytes that came with a message (I9). Bytes that do not match are discarded.
    fn cache_inline_values(&self, values: &mut [KnownValue]) {
        for value in values {
            let Some(bytes) = &value.bytes else { continue };
            // A copy, because a slice would keep the whole message in the cache.
            let object = Object::from_blob(bytes.to_vec());
            if object.handle() == value.location.handle {
                self.store.insert_cached(object);
            } else {
                value.bytes = None;
            }
        }
    }

    fn handle_assignment(&self, request: Assign) -> Option<WorkerStatus> {
        let Assign { run, context, mut assignment, is_provisional } = request;
        // A node with a full disk would lose its thunks and results again and again.
        if self.options.slot_count == 0 || self.store.is_cache_failing() {
            return None;
        }
        // The coordinator of a nested run may not have applied the suspicion yet.
        let is_local = |(node, incarnation): &DiskId| {
            *node == self.index && *incarnation == self.control.get_status().incarnation
        };
        if context.suspects.iter().any(is_local) {
            return None;
        }
        self.cache_inline_values(&mut assignment.values);
        let has_relays = self.transport.has_relays();
        self.update_worker(|state| {
            let State { queue, jobs, .. } = state;
            queue.allow_extended_speculation(has_relays);
            queue.handle_assignment(run, &context, assignment, || {
                let weak_job = jobs.entry((context.job, context.is_check)).or_default();
                let job = weak_job.upgrade().unwrap_or_default();
                *weak_job = Arc::downgrade(&job);
                Arc::new(WorkerRun {
                    context: context.clone(),
                    serial: self.runs.create_serial(),
                    cancellation: CancellationToken::new(),
                    confirmation: SetOnce::new(),
                    meter: TransferMeter::default(),
                    nested_bytes: AtomicU64::new(0),
                    job,
                    _packing_pause: self.archive.pause_background_packing(),
                })
            });
            if !is_provisional {
                queue.get_status(run)?.1.confirmation.set(()).ok();
            }
            state.get_status(run)
        })
    }

    fn end_run(&self, id: RunId) {
        if let Some(run) = self.update_worker(|state| state.queue.remove_run(id)) {
            run.cancellation.cancel();
            self.cancel_due_executions();
        }
    }

    /// Drops the runs of coordinators that are down or silent, and the pins that have expired.
    async fn remove_abandoned_runs(self) {
        let mut views = self.view.clone();
        loop {
            tokio::time::timeout(ABANDONMENT_CHECK_INTERVAL, views.changed()).await.ok();
            let view = self.get_view();
            let runs = self.update_worker(|state| {
                state.jobs.retain(|_, job| job.strong_count() > 0);
                let mut runs = state.queue.list_abandoned_runs(ABANDONMENT_TIMEOUT);
                runs.extend(state.queue.list_runs().filter(|run| !view.is_up(run.coordinator)));
                runs
            });
            runs.into_iter().for_each(|run| self.end_run(run));
            let now = Instant::now();
            self.worker.retained_values.lock().retain(|_, (expiry, _)| *expiry > now);
        }
    }
}
