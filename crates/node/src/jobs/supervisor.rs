//! Coordinates exactly the jobs that the control log assigns to this node.

use super::bases::Bases;
use super::late_acceptance::LateAcceptance;
use super::step_filters::StepFilters;
use super::submission::Preparation;
use super::timeline::History;
use crate::component::{Component, deref_to_services};
use crate::coordinator::Coordinator;
use crate::faults::FaultLog;
use crate::retention::Retention;
use crate::reviewer::Reviewer;
use crate::rpc::GetLiveStatus;
use crate::services::Services;
use crate::storage::Storage;
use crate::types::{LiveStatus, Timeline};
use hashfold_control::JobSpec;
use hashfold_model::{JobId, Map, Set, TenantId};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::{sync::Notify, time::Instant};
use tokio_util::sync::CancellationToken;

const MIN_DESCRIBED_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LiveJob {
    epoch: u32,
    /// The job was this node's already when it started.
    pub is_from_earlier_process: bool,
    /// A run of this epoch has asked for the steps of earlier ones.
    pub has_taken_over: AtomicBool,
    /// A partitioned run has, so the next runs are not partitioned.
    pub has_exceeded_budget: AtomicBool,
    /// The job is cancelled, and a run has ended without the reports of some workers.
    pub lacks_reports: AtomicBool,
    pub backoff_end_time: OnceLock<Instant>,
    /// The job has ended, or has another coordinator.
    superseded: CancellationToken,
    pub cancel_requested: CancellationToken,
    pub acceptance_requested: Notify,
    /// Separate from the run's state, so that asking never waits for the coordinator.
    pub status: Mutex<LiveStatus>,
    /// `status` has only the current run's timeline. Lock this first.
    pub history: Mutex<History>,
}

/// Accepts, runs and reports jobs.
pub type Jobs = Component<JobsParts>;

pub struct JobsParts {
    services: Services,
    pub(super) storage: Storage,
    pub(super) fault_log: FaultLog,
    pub(super) coordinator: Coordinator,
    pub(super) reviewer: Reviewer,
    pub(super) retention: Retention,
    live: Mutex<BTreeMap<JobId, Arc<LiveJob>>>,
    /// `live` has had every job that the log assigned to this node before it became ready.
    has_caught_up: AtomicBool,
    /// Jobs whose `Start` this node has proposed.
    pub(super) prepared: Mutex<Map<JobId, (JobSpec, Preparation)>>,
    pub(super) admitted_step_counts: Mutex<Map<TenantId, u64>>,
    pub(super) bases: Mutex<Bases>,
    pub(super) step_filters: Mutex<StepFilters>,
    pub(super) late_acceptances: Mutex<Map<JobId, LateAcceptance>>,
    /// The tenants for which this node runs a prefix.
    pub(crate) prefix_tenants: Mutex<Set<TenantId>>,
    /// Of unfinished jobs, for their next coordinators.
    pub(super) timeline_copies: Mutex<Map<JobId, Timeline>>,
}

deref_to_services!(JobsParts);

/// A prepared job has a run, which must end with the node's tasks.
struct PreparedJobGuard(Jobs);

impl Drop for PreparedJobGuard {
    fn drop(&mut self) {
        self.0.prepared.lock().clear();
    }
}

impl Jobs {
    pub(crate) fn start(
        services: &Services,
        storage: &Storage,
        fault_log: &FaultLog,
        coordinator: &Coordinator,
        reviewer: &Reviewer,
        retention: &Retention,
    ) -> Self {
        let jobs = Self::from(JobsParts {
            services: services.clone(),
            storage: storage.clone(),
            fault_log: fault_log.clone(),
            coordinator: coordinator.clone(),
            reviewer: reviewer.clone(),
            retention: retention.clone(),
            live: Mutex::default(),
            has_caught_up: AtomicBool::new(false),
            prepared: Mutex::default(),
            admitted_step_counts: Mutex::default(),
            bases: Mutex::default(),
            step_filters: Mutex::default(),
            late_acceptances: Mutex::default(),
            prefix_tenants: Mutex::default(),
            timeline_copies: Mutex::default(),
        });
        jobs.report_clean_stops();
        jobs.start_supervisor();
        jobs.tasks.spawn(jobs.clone().refund_provisional_payments());
        jobs
    }

    fn start_supervisor(&self) {
        self.register(|jobs, _, request: GetLiveStatus| async move {
            jobs.reconcile_jobs();
            let live = jobs.live.lock().get(&request.job)?.clone();
            if request.expedites_acceptance {
                live.acceptance_requested.notify_one();
            }
            let timeline =
                if request.includes_timeline { live.build_timeline() } else { Timeline::default() };
            let status = live.status.lock();
            let (waiting_for, step_failure) =
                (status.waiting_for.clone(), status.step_failure.clone());
            Some(LiveStatus { waiting_for, step_failure, timeline, ..*status })
        });
        self.register(|jobs, _, request| async move { jobs.start_from_base(request).await });
        self.register_timeline_handlers();
        self.register_move_handler();
        let guard = PreparedJobGuard(self.clone());
        self.tasks.spawn(async move {
            let jobs = &{ guard }.0;
            let mut changes = jobs.control.subscribe_jobs();
            jobs.control.wait_until_ready().await;
            loop {
                jobs.reconcile_jobs();
                jobs.has_caught_up.store(true, Ordering::Relaxed);
                jobs.discard_timeline_copies();
                if changes.changed().await.is_err() {
                    return;
                }
            }
        });
    }

    fn reconcile_jobs(&self) {
        let mut live_jobs = self.live.lock();
        // A removed node may never apply the entries that gave its jobs to others.
        let is_member = !self.control.is_removed();
        let entries = self.control.list_unfinished_jobs().into_iter().filter(|_| is_member);
        let entries: BTreeMap<_, _> =
            entries.filter(|entry| entry.coordinator == self.index).map(|e| (e.id, e)).collect();
        live_jobs.retain(|job, live| {
            let is_current = entries.get(job).is_some_and(|entry| entry.epoch == live.epoch);
            if !is_current {
                live.superseded.cancel();
                self.prepared.lock().remove(job);
            }
            is_current
        });
        for (job, entry) in entries {
            let is_cancel_requested = entry.is_cancel_requested;
            let live = live_jobs.entry(job).or_insert_with(|| {
                let live = Arc::new(LiveJob {
                    epoch: entry.epoch,
                    is_from_earlier_process: !self.has_caught_up.load(Ordering::Relaxed),
                    ..LiveJob::default()
                });
                let (jobs, task_live) = (self.clone(), live.clone());
                let entry = Arc::unwrap_or_clone(entry);
                self.tasks.spawn(async move { jobs.coordinate_job(entry, &task_live).await });
                live
            });
            if is_cancel_requested {
                live.cancel_requested.cancel();
            }
        }
    }
}

impl LiveJob {
    /// Runs `future`, and shows `description` in `waiting_for` once that has taken a while.
    pub async fn describe_wait<T>(&self, description: &str, future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        if let Ok(output) = tokio::time::timeout(MIN_DESCRIBED_WAIT, &mut future).await {
            return output;
        }
        let previous = self.status.lock().waiting_for.replace(description.into());
        let output = future.await;
        self.status.lock().waiting_for = previous;
        output
    }

    /// Runs `future` unless the job stops being this node's first.
    pub async fn run_while_current<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        self.superseded.run_until_cancelled(future).await
    }
}
