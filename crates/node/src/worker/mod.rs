//! Drives the node's [`Queue`]: whoever changes it performs the effects of that change.

mod await_registry;
mod batching;
mod cancellation;
mod capacity;
mod chunk_reader;
mod compilation;
mod compilation_queue;
mod continuation;
mod costs;
mod deliveries;
mod divergence;
mod execution;
mod fetching;
mod gathering;
mod handover;
mod host;
mod limits;
mod lookups;
mod memory;
mod precompilation;
mod read_ahead;
mod read_history;
mod recording;
mod releases;
mod relocation;
mod remote_pins;
mod remote_reads;
mod reporting;
mod rereads;
mod running;
mod runs;
mod sharing;
mod single_flight;
mod slots;
mod stalls;
mod takeover;
mod tree_cache;

use crate::component::{Component, deref_to_services};
use crate::coordinator::Coordinator;
use crate::faults::FaultLog;
use crate::rpc::takeover::{AdoptRun, FindJobRuns};
use crate::rpc::{
    Assign, Compile, Deliver, DeliverBatch, DeliverBulk, EndRun, ForwardValues, ReleasePins,
    RequestSteps, SignalLoad, StopSteps,
};
use crate::services::{Hold, Release, Services};
pub(crate) use cancellation::GrantedOutput;
pub(crate) use compilation::compute_compile_timeout;
use execution::Continuation;
use hashfold_model::{JobId, Map};
use hashfold_scheduler::{self as scheduler, Queue, QueueData, QueueOptions};
use parking_lot::{Condvar, Mutex};
use recording::CompletedStep;
use runs::{WorkerJob, WorkerRun};
use stalls::STALL_CHECK_INTERVAL;
use std::sync::atomic::AtomicU32;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};

const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// About two seconds of executing, so that a short job causes no measurement.
const BUSY_TICKS_PER_SPEED_CHECK: u32 = 200;

pub(crate) struct WorkerData;

impl QueueData for WorkerData {
    type Run = Arc<WorkerRun>;
    type Continuation = Continuation;
    type Hold = Hold;
}

type Arrival = scheduler::Arrival<WorkerData>;
type Delivery = scheduler::Delivery<WorkerData>;
type Departure = scheduler::Departure<WorkerData>;
type Fetch = scheduler::Fetch<WorkerData>;
type Task = scheduler::Task<WorkerData>;

/// What must be done once the worker's lock is released.
struct Effects {
    queue: scheduler::Effects<WorkerData>,
    cancellation_groups: Vec<u64>,
}

impl Effects {
    fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.cancellation_groups.is_empty()
    }
}

struct State {
    queue: Queue<WorkerData>,
    /// Steps to record and then report.
    completed: Vec<CompletedStep>,
    unrecorded_logs: batching::UnrecordedLogs,
    /// A run may be waiting for the report of a completed step.
    is_batch_awaited: bool,
    /// No completed step may stop its run.
    may_batch_grow: bool,
    wakes_recorder: bool,
    /// When the task that polls the queue as time passes wakes next.
    next_poll_time: Option<Instant>,
    /// The times that this task has found a running step since the last check of the node's speed.
    busy_tick_count: u32,
    /// Checks have their own entry, so that they count toward no limit of the job.
    jobs: Map<(JobId, bool), Weak<WorkerJob>>,
    occupancy: Option<capacity::OccupancyCache>,
    executions: running::RunningExecutions,
    slot_shares: scheduler::SlotShares,
    /// Of the last `sample_queued_time`, while steps run.
    last_sample_time: Option<Duration>,
    slot_count: u32,
    /// The most executions of all tenants that run at once.
    max_running_count: u32,
    thread_count: usize,
    /// Threads that watch `step_signal` instead of waiting for `step_available`.
    polling_count: u32,
    /// Positive while polling has paid off.
    polling_credit: i32,
    is_closed: bool,
    execution_count: u64,
    copy_count: u64,
    executing_time: Duration,
    timeout_count: u64,
    preemption_count: u64,
    relocation_count: u64,
}

/// A node's current load, and its totals since it started.
#[derive(Clone, Copy, Debug)]
pub struct WorkerLoad {
    pub slot_count: u32,
    pub busy_slot_count: u32,
    /// It exceeds `slot_count` while long steps of several tenants run.
    pub running_step_count: u32,
    pub runnable_step_count: u64,
    pub execution_count: u64,
    /// The executions that repeated a stalled one of another worker.
    pub copy_count: u64,
    pub executing_time: Duration,
    pub timeout_count: u64,
    /// Executions that were cancelled to free their slot, thread or memory.
    pub preemption_count: u64,
    /// Steps that left this node for the values that they awaited.
    pub relocation_count: u64,
    /// The times that this node has read a job's table of the limits of lazy steps.
    pub limits_table_load_count: u64,
    /// The estimate for the node's descriptions, partitions and assigned steps.
    pub graph_bytes: u64,
    /// Submissions that have waited for that memory.
    pub delayed_submission_count: u64,
}

/// Executes steps.
pub type Worker = Component<WorkerParts>;

pub struct WorkerParts {
    services: Services,
    fault_log: FaultLog,
    coordinator: Coordinator,
    state: Mutex<State>,
    step_available: Condvar,
    step_signal: AtomicU32,
    slot_available: Condvar,
    memory_available: Condvar,
    /// Replaces `step_available` in the simulation, which has no threads.
    simulated_step_available: Notify,
    simulated_interruption: Notify,
    completed_available: Notify,
    timer_needed: Notify,
    compilations: compilation_queue::CompilationQueue,
    served_code: compilation::ServedCode,
    trees: tree_cache::TreeCache,
    /// Until their jobs end.
    granted_outputs: Mutex<Map<JobId, Vec<GrantedOutput>>>,
    reread_budget: Arc<Semaphore>,
    evaluations: single_flight::RunningEvaluations,
    await_registry: await_registry::AwaitRegistry,
    credits: deliveries::Credits,
    gather_queues: gathering::GatherQueues,
    report_budget: Arc<Semaphore>,
}

deref_to_services!(WorkerParts);

impl Worker {
    pub(crate) fn start(
        services: &Services,
        fault_log: &FaultLog,
        coordinator: &Coordinator,
        releases: mpsc::UnboundedReceiver<Release>,
    ) -> std::io::Result<Self> {
        let options = &services.options;
        let queue_options = QueueOptions {
            local_node: services.index,
            slot_count: options.slot_count,
            prefetch_budget_bytes: options
                .prefetch_budget_bytes
                .min(options.memory_cache_bytes / 2),
            gathering_budget_bytes: options.memory_cache_bytes / 4 * 3,
            shared_input_limit_bytes: options.disk_cache_bytes / 2,
        };
        let worker = Self::from(WorkerParts {
            services: services.clone(),
            fault_log: fault_log.clone(),
            coordinator: coordinator.clone(),
            state: Mutex::new(State {
                queue: Queue::new(queue_options, options.seed),
                completed: Vec::new(),
                unrecorded_logs: batching::UnrecordedLogs::new(options.graph_memory_bytes),
                is_batch_awaited: false,
                may_batch_grow: true,
                wakes_recorder: false,
                next_poll_time: None,
                busy_tick_count: 0,
                jobs: Map::default(),
                occupancy: None,
                slot_count: options.slot_count,
                executions: Default::default(),
                slot_shares: scheduler::SlotShares::new(options.slot_count),
                last_sample_time: None,
                max_running_count: options.count_running_threads(),
                thread_count: 0,
                polling_count: 0,
                polling_credit: 0,
                is_closed: false,
                execution_count: 0,
                copy_count: 0,
                executing_time: Duration::ZERO,
                timeout_count: 0,
                preemption_count: 0,
                relocation_count: 0,
            }),
            step_available: Condvar::new(),
            step_signal: AtomicU32::new(0),
            slot_available: Condvar::new(),
            memory_available: Condvar::new(),
            simulated_step_available: Notify::new(),
            simulated_interruption: Notify::new(),
            completed_available: Notify::new(),
            timer_needed: Notify::new(),
            compilations: Default::default(),
            served_code: Default::default(),
            trees: Default::default(),
            granted_outputs: Default::default(),
            reread_budget: rereads::create_reread_budget(options),
            evaluations: Default::default(),
            await_registry: Default::default(),
            credits: Default::default(),
            gather_queues: Default::default(),
            report_budget: reporting::create_report_budget(options.graph_memory_bytes),
        });
        worker.tasks.spawn(worker.clone().advertise_capacity());
        worker.start_tasks(releases)?;
        Ok(worker)
    }
}

impl State {
    /// `None` while the passing of time alone causes no effect.
    fn get_poll_interval(&self) -> Option<Duration> {
        let tenant_interval = self.has_waiting_class().then_some(sharing::QUANTUM / 2);
        let queue_interval = self.queue.get_poll_interval(self.count_free_slots());
        let stall_interval = (self.executions.iter().len() > 0).then_some(STALL_CHECK_INTERVAL);
        let intervals = [tenant_interval, queue_interval, stall_interval].into_iter().flatten();
        Some(intervals.min()?.max(TIMER_RESOLUTION))
    }
}

impl Worker {
    fn handle_timer(&self) {
        let is_outlier = self.control.get_slow_nodes().contains(self.index);
        let weights = self.control.get_tenant_weights();
        self.update_worker(|state| {
            state.queue.set_weights(weights);
            state.sample_queued_time();
            state.executions.interrupt_due_executions();
            let lateness =
                state.next_poll_time.take().map_or(Duration::ZERO, |time| time.elapsed());
            for (step_id, elapsed) in state.executions.find_stragglers(lateness, is_outlier) {
                state.queue.offer_copy(step_id, elapsed);
            }
            if state.executions.iter().len() > 0 {
                state.busy_tick_count += 1;
                self.speed.request_host_check();
            }
            if state.busy_tick_count == BUSY_TICKS_PER_SPEED_CHECK {
                state.busy_tick_count = 0;
                self.speed.request_cpu_check();
            }
        });
    }

    pub fn get_worker_load(&self) -> WorkerLoad {
        let state = self.state.lock();
        WorkerLoad {
            slot_count: self.options.slot_count,
            busy_slot_count: state.slot_count - state.count_free_slots(),
            running_step_count: state.executions.count_occupied_slots(),
            runnable_step_count: state.queue.count_runnable_steps() as u64,
            execution_count: state.execution_count,
            copy_count: state.copy_count,
            executing_time: state.executing_time,
            timeout_count: state.timeout_count,
            preemption_count: state.preemption_count,
            relocation_count: state.relocation_count,
            limits_table_load_count: self.coordinator.count_limits_table_loads(),
            graph_bytes: self.get_graph_bytes(),
            delayed_submission_count: self.get_delayed_submission_count(),
        }
    }

    fn start_tasks(&self, releases: mpsc::UnboundedReceiver<Release>) -> std::io::Result<()> {
        self.register(
            |worker, _, request: Assign| async move { worker.handle_assignment(request) },
        );
        self.register(|worker, _, message: Deliver| async move { worker.handle_delivery(message) });
        self.register(
            |worker, _, DeliverBulk(message)| async move { worker.handle_delivery(message) },
        );
        self.register(|worker, _, DeliverBatch(messages)| async move {
            messages.into_iter().for_each(|message| worker.handle_delivery(message))
        });
        self.register(|worker, _, ForwardValues { gatherer, message }| async move {
            worker.forward_values(gatherer, message).await
        });
        self.register(
            |worker, _, ReleasePins(ids)| async move { worker.remote_pins.end_pins(&ids) },
        );
        self.register(|worker, from, SignalLoad(signal)| async move {
            worker.update_worker(|state| state.queue.handle_load_signal(from, signal));
        });
        self.register(|worker, from, RequestSteps(request)| async move {
            worker.hand_over_steps(from, &request)
        });
        self.register(|worker, _, request| worker.pin_values(request));
        self.register(|worker, _, EndRun { run, epoch }| async move { worker.end_run(run, epoch) });
        self.register(|worker, _, FindJobRuns(job)| async move { worker.find_job_runs(job) });
        self.register(|worker, _, request: AdoptRun| async move { worker.replay_run(request) });
        self.register(|worker, _, StopSteps(run)| async move { worker.cancel_steps(run) });
        self.register(|worker, _, request: Compile| worker.serve_code(request));
        self.register(|worker, _, request| worker.serve_precompilation(request));
        self.register(|worker, _, request| worker.serve_module_loading(request));
        self.register_await_handlers();
        self.register_cancellation_handlers();
        self.tasks.spawn(self.clone().poll_periodically());
        self.tasks.spawn(self.clone().record_completed_steps());
        self.tasks.spawn(self.clone().send_releases(releases));
        self.tasks.spawn(self.clone().remove_abandoned_runs());
        self.tasks.spawn(self.clone().remove_runs_of_ended_jobs());
        self.start_slots()
    }

    /// Changes the worker's state, and performs the effects.
    fn update_worker<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        self.advance_clock(&mut state);
        let result = update(&mut state);
        let effects = self.poll_worker(&mut state);
        drop(state);
        self.perform_effects(effects);
        result
    }

    fn advance_clock(&self, state: &mut State) {
        state.queue.set_time(self.start_time.elapsed(), state.count_free_slots());
    }

    /// Wakes whoever has work after a change.
    fn poll_worker(&self, state: &mut State) -> Effects {
        state.update_slot_shares();
        state.preempt_for_waiting_step();
        state.preempt_for_heavier_class();
        state.stream_inputs_if_idle(self.options.count_spare_threads());
        let queue = state.queue.poll_effects(state.count_free_slots());
        self.wake_slot(state);
        if std::mem::take(&mut state.wakes_recorder) {
            self.completed_available.notify_one();
        }
        if let Some(time) = state.get_poll_interval().map(|interval| Instant::now() + interval)
            && state.next_poll_time.is_none_or(|next_time| time + TIMER_RESOLUTION < next_time)
        {
            state.next_poll_time = Some(time);
            self.timer_needed.notify_one();
        }
        Effects { queue, cancellation_groups: state.executions.take_cancellations() }
    }

    fn perform_effects(&self, Effects { queue: effects, cancellation_groups }: Effects) {
        self.send_deliveries(effects.deliveries);
        if let Some(request) = effects.step_request {
            self.tasks.spawn(self.clone().request_steps(request));
        }
        for (nodes, signal) in effects.load_signals {
            self.transport.multicast(&nodes, SignalLoad(signal));
        }
        self.start_fetches(effects.fetches);
        effects.added_sources.into_iter().for_each(|value| self.replication.add_sources(value));
        if !effects.lookups.is_empty() {
            self.tasks.spawn(self.clone().look_up_steps(effects.lookups));
        }
        for (task, object) in effects.losses {
            self.tasks.spawn(self.clone().diagnose_loss(task, object));
        }
        self.start_reports(effects.reports, Default::default());
        for group in cancellation_groups {
            self.engine.cancel(group);
            self.simulated_interruption.notify_waiters();
        }
    }

    /// Notices the steps that wait or run for long.
    async fn poll_periodically(self) {
        loop {
            let next_time = self.state.lock().next_poll_time;
            let change = self.timer_needed.notified();
            match next_time {
                Some(time) if time <= Instant::now() => self.handle_timer(),
                Some(time) => drop(timeout_at(time, change).await),
                None => change.await,
            }
        }
    }
}
