//! The runs in which this node takes part, from their first assignment to their end.

use super::reporting::ReportLog;
use super::takeover::Ownership;
use super::{State, Worker};
use crate::coordinator::ThunkCache;
use crate::rpc::{Assign, CALL_TIMEOUT, FindEndedRuns};
use crate::services::{AssignedMemory, QUEUED_APPLICATION_BYTES};
use hashfold_model::{DiagnosticBudget, DiskId, Hash, JobId, Set};
use hashfold_replication::TransferMeter;
use hashfold_scheduler::{
    Epoch, LazyLimits, Payer, Refusal, RunContext, RunId, RunOwner, RunStepId, WorkerStatus,
};
use hashfold_transport::watch;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;

/// A run's values are live until it ends, so a coordinator that is silent for this long is asked.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const JOB_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// What the steps of one run share on this node.
pub(crate) struct WorkerRun {
    pub(super) context: RunContext,
    /// Its owner changes only under the lock of `report_log`.
    pub(super) ownership: watch::Sender<Ownership>,
    pub(super) report_log: Mutex<ReportLog>,
    pub(super) diagnostic_budget: DiagnosticBudget,
    /// The session's claims were written under this placement of records, or a later one.
    pub(super) placement_log_index: u64,
    /// Differs from that of an earlier session of the same run.
    pub(super) serial: u64,
    pub(super) cancellation: CancellationToken,
    /// Set by the first assignment that is not provisional.
    pub(super) confirmation: SetOnce<()>,
    pub(super) meter: TransferMeter,
    /// Bytes that other nodes received for thunks that this run's steps awaited.
    pub(super) nested_bytes: AtomicU64,
    pub(super) job: Arc<WorkerJob>,
    /// A step's entry in the run's table of values, and its report, outlast it.
    queue_memory: AssignedMemory,
    /// The sizes of the values that the run's steps have yielded here.
    pub(super) result_bytes: AtomicU64,
    _packing_pause: hashfold_archive::PauseGuard,
}

/// What the runs of one job share on this node.
#[derive(Default)]
pub(crate) struct WorkerJob {
    /// The thunks that this node has evaluated at run time.
    pub(super) thunk_count: AtomicU64,
    pub(super) thunk_cache: Arc<ThunkCache>,
    pub(super) rereads: super::rereads::Rereads,
    pub(super) read_history: super::read_history::ReadHistory,
    /// Each finished step of the description has a read guard until it is reported.
    pub(super) unreported_steps: Arc<tokio::sync::RwLock<()>>,
}

impl WorkerRun {
    pub(super) fn get_owner(&self) -> RunOwner {
        self.ownership.borrow().owner
    }

    pub(super) fn get_lazy_limits(&self) -> Option<LazyLimits> {
        let limits = self.context.lazy_limits?;
        Some(LazyLimits {
            holder: self.ownership.borrow().thunk_holder.unwrap_or(limits.holder),
            ..limits
        })
    }

    pub(super) fn create_payer(&self, step_id: RunStepId, computation: Hash) -> Payer {
        Payer {
            step_id,
            owner: self.get_owner().node,
            computation_prefix: computation.get_prefix(),
        }
    }

    /// Returns false if the run ends unconfirmed, and its job may never have started.
    pub(super) async fn wait_for_confirmation(&self) -> bool {
        tokio::select! {
            biased;
            _ = self.confirmation.wait() => true,
            () = self.cancellation.cancelled() => false,
        }
    }
}

impl State {
    /// The origin stands in for the owner of a run without an assignment here.
    pub(super) fn get_owner(&self, id: RunId) -> RunOwner {
        let origin = RunOwner { node: id.origin, epoch: 0 };
        self.queue.find_attachment(id).map_or(origin, |run| run.get_owner())
    }

    fn remove_run(&mut self, id: RunId) {
        if let Some(run) = self.queue.remove_run(id) {
            run.cancellation.cancel();
            self.executions.interrupt_due_executions();
        }
    }

    pub(super) fn get_status(&mut self, id: RunId) -> Option<WorkerStatus> {
        let (mut status, run) = self.queue.get_status(id)?;
        status.transferred_bytes +=
            run.meter.get_byte_count() + run.nested_bytes.load(Ordering::Relaxed);
        self.executions.add_running_time(id, &mut status);
        Some(status)
    }
}

impl Worker {
    pub(super) fn get_run_status(&self, state: &mut State, id: RunId) -> Option<WorkerStatus> {
        let (status, run) = (state.get_status(id)?, state.queue.find_attachment(id)?);
        // Every value stays live until the run's last assignment, and must not fill the disk.
        let has_small_values =
            run.result_bytes.load(Ordering::Relaxed) < self.options.memory_cache_bytes / 4;
        let is_full = run.context.is_described() && has_small_values && self.is_graph_memory_full();
        Some(WorkerStatus { is_full, has_failing_writes: self.has_failing_writes(), ..status })
    }

    pub(super) fn handle_assignment(&self, request: Assign) -> Result<WorkerStatus, Refusal> {
        // A cut-off node stays up if others need its replicas, but cannot write step records.
        if self.options.slot_count == 0 || self.control.is_cut_off() {
            return Err(Refusal::Unavailable);
        }
        // A node with a full disk would lose its thunks and results again and again.
        if self.store.is_cache_failing() {
            return Err(Refusal::DiskFull(self.classify_refusal(request.context.job)));
        }
        // The coordinator of a nested run may not have applied the suspicion yet.
        let is_local = |(node, incarnation): &DiskId| {
            *node == self.index && *incarnation == self.control.get_status().incarnation
        };
        if request.context.suspects.iter().any(is_local) {
            return Err(Refusal::Unavailable);
        }
        let (run, epoch) = (request.run, request.owner.epoch);
        self.take_assignment(request).ok_or_else(|| {
            match self.state.lock().get_owner(run).epoch > epoch {
                true => Refusal::Superseded,
                false => Refusal::Unavailable,
            }
        })
    }

    pub(super) fn take_assignment(&self, request: Assign) -> Option<WorkerStatus> {
        let Assign { run: id, owner, ref context, mut assignment } = request;
        if !context.is_described() && !context.outlives_job() && self.has_job_ended(context.job) {
            return None;
        }
        self.connect_to_consumers(&assignment.steps, &context.gatherers);
        let (arrivals, byte_count) = self.accept_values(id, &mut assignment.values);
        let (is_provisional, is_handover) =
            (assignment.is_provisional, assignment.has_more_steps.is_none());
        let placement_log_index = self.control.get_placement_log_index();
        // The memory of awaits includes their steps.
        let step_count = if context.is_described() { assignment.steps.len() as u64 } else { 0 };
        self.update_worker(|state| {
            if let Some(known) = state.queue.find_attachment(id).map(|run| *run.ownership.borrow())
                && (known.owner != owner || known.is_orphaned && !is_handover)
            {
                // The current owner assigns the steps of such a handover again.
                if is_handover || owner.epoch < known.owner.epoch {
                    return None;
                }
                // `owner` lacks reports of this session.
                state.remove_run(id);
            }
            let State { queue, jobs, .. } = state;
            queue.handle_assignment((id, context), assignment, arrivals, || {
                let weak_job = jobs.entry((context.job, context.is_check)).or_default();
                let job = weak_job.upgrade().unwrap_or_default();
                *weak_job = Arc::downgrade(&job);
                Arc::new(WorkerRun {
                    context: context.clone(),
                    ownership: watch::Sender::new(Ownership::new(owner)),
                    report_log: Mutex::default(),
                    diagnostic_budget: DiagnosticBudget::default(),
                    placement_log_index,
                    serial: self.create_serial(),
                    cancellation: CancellationToken::new(),
                    confirmation: SetOnce::new(),
                    meter: TransferMeter::default(),
                    nested_bytes: AtomicU64::new(0),
                    job,
                    queue_memory: self.count_assigned_memory(0),
                    result_bytes: AtomicU64::new(0),
                    _packing_pause: self.archive.pause_background_packing(),
                })
            });
            queue
                .find_attachment(id)?
                .queue_memory
                .add_bytes(QUEUED_APPLICATION_BYTES * step_count);
            if is_handover {
                queue.add_transferred_bytes(id, byte_count);
            } else if context.is_resumed && context.allows_takeover() {
                // No task waits for this field.
                queue.find_attachment(id)?.ownership.send_if_modified(|ownership| {
                    ownership.thunk_holder = context.thunk_holders.first().copied();
                    false
                });
            }
            if !is_provisional {
                queue.get_status(id)?.1.confirmation.set(()).ok();
            }
            self.get_run_status(state, id)
        })
    }

    /// Does nothing if the run has an owner with a higher epoch than `max_epoch`.
    pub(super) fn end_run(&self, id: RunId, max_epoch: Epoch) {
        let remove_run = |state: &mut State| {
            (state.get_owner(id).epoch <= max_epoch).then(|| state.remove_run(id))
        };
        if self.update_worker(remove_run).is_some() {
            self.remote_pins.end_run(id);
        }
    }

    pub(super) fn has_job_ended(&self, job: JobId) -> bool {
        self.control.find_unfinished_job(job).is_none()
            && self.control.get_job(job).is_ok_and(|entry| entry.is_some_and(|e| e.end.is_some()))
    }

    /// An `EndRun` misses a worker that its owner does not know yet, and descends a recursion one
    /// level at a time.
    pub(super) async fn remove_runs_of_ended_jobs(self) {
        loop {
            tokio::time::sleep(JOB_CHECK_INTERVAL).await;
            let mut jobs: Set<JobId> = (self.state.lock().jobs.iter())
                .filter(|((_, is_check), job)| !is_check && job.strong_count() > 0)
                .map(|((job, _), _)| *job)
                .collect();
            jobs.retain(|job| self.has_job_ended(*job));
            if jobs.is_empty() {
                continue;
            }
            let runs: Vec<RunId> = {
                let queue = &self.state.lock().queue;
                let has_ended = |run: &Arc<WorkerRun>| {
                    jobs.contains(&run.context.job) && !run.context.outlives_job()
                };
                let runs = queue.list_runs();
                runs.filter(|id| queue.find_attachment(*id).is_some_and(has_ended)).collect()
            };
            runs.into_iter().for_each(|run| self.end_run(run, Epoch::MAX));
        }
    }

    /// Follows the view, and finds the runs that have lost their owner, or that this node cannot serve.
    pub(super) async fn remove_abandoned_runs(self) {
        let mut views = self.view.clone();
        loop {
            let view = self.get_view();
            let (runs, silent) = self.update_worker(|state| {
                state
                    .queue
                    .set_peers(self.list_peers(&view), self.transport.get_grid_width().is_some());
                state.jobs.retain(|_, job| job.strong_count() > 0);
                if cfg!(debug_assertions) {
                    state.queue.check_invariants();
                }
                tracing::trace!("steps:\n{}", state.queue.describe_steps(20).join("\n"));
                let add_owner = |state: &State, run| (run, state.get_owner(run));
                let runs = Vec::from_iter(state.queue.list_runs().map(|run| add_owner(state, run)));
                let silent = state.queue.take_silent_runs(SILENCE_TIMEOUT).into_iter();
                (runs, Vec::from_iter(silent.map(|run| add_owner(state, run))))
            });
            let is_cut_off = self.control.is_cut_off();
            for (run, owner) in runs {
                if is_cut_off {
                    self.end_run(run, owner.epoch);
                } else if !view.is_up(owner.node) {
                    self.orphan_run(run, owner);
                }
            }
            let mut queries: BTreeMap<RunOwner, Vec<RunId>> = BTreeMap::new();
            silent.into_iter().for_each(|(run, owner)| queries.entry(owner).or_default().push(run));
            for (owner, runs) in queries {
                self.tasks.spawn(self.clone().remove_ended_runs(owner, runs));
            }
            self.remove_ended_awaits();
            tokio::time::timeout(SILENCE_CHECK_INTERVAL, views.changed()).await.ok();
        }
    }

    /// An owner that cannot be reached takes its steps back too.
    pub(super) async fn remove_ended_runs(self, owner: RunOwner, runs: Vec<RunId>) {
        let reply =
            self.transport.call(owner.node, FindEndedRuns(runs.clone()), CALL_TIMEOUT).await;
        reply.unwrap_or(runs).into_iter().for_each(|run| self.orphan_run(run, owner));
    }
}
