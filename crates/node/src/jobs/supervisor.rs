//! Coordinates exactly the jobs that the control log assigns to this node.

use super::Timeline;
use super::submission::PreparedJob;
use super::timeline::History;
use crate::Node;
use crate::rpc::GetLiveStatus;
use hashfold_control::{JobSpec, JobTotals};
use hashfold_model::{JobId, Map, TenantId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LiveStatus {
    pub totals: JobTotals,
    pub finished_step_count: u64,
    pub waiting_for: Option<String>,
    pub timeline: Timeline,
}

#[derive(Default)]
pub(super) struct LiveJob {
    epoch: u32,
    /// The job has ended, or has another coordinator.
    superseded: CancellationToken,
    pub cancel_requested: CancellationToken,
    pub acceptance_requested: Notify,
    /// Separate from the run's state, so that asking never waits for the coordinator.
    pub status: Mutex<LiveStatus>,
    /// `status` has only the current run's timeline. Lock this first.
    pub history: Mutex<History>,
}

#[derive(Default)]
pub(crate) struct JobRegistry {
    live: Mutex<BTreeMap<JobId, Arc<LiveJob>>>,
    /// Jobs whose `Start` this node has proposed.
    pub(super) prepared: Mutex<Map<JobId, (JobSpec, PreparedJob)>>,
    pub(super) admitted_step_counts: Mutex<Map<TenantId, u64>>,
    /// Of unfinished jobs, for their next coordinators.
    pub(super) timeline_copies: Mutex<Map<JobId, Timeline>>,
    pub(super) index_locks: super::retention::IndexLocks,
}

/// A prepared job refers to its node, so it must not outlive the node's tasks.
struct PreparedJobGuard(Node);

impl Drop for PreparedJobGuard {
    fn drop(&mut self) {
        self.0.jobs.prepared.lock().clear();
    }
}

impl Node {
    pub(crate) fn start_job_supervisor(&self) {
        self.register(|node, _, request: GetLiveStatus| async move {
            node.reconcile_jobs();
            let live = node.jobs.live.lock().get(&request.job)?.clone();
            if request.expedites_acceptance {
                live.acceptance_requested.notify_one();
            }
            let timeline =
                if request.includes_timeline { live.build_timeline() } else { Timeline::default() };
            let status = live.status.lock();
            Some(LiveStatus { waiting_for: status.waiting_for.clone(), timeline, ..*status })
        });
        self.register(|node, _, request| node.store_delegated_attachment(request));
        self.register_timeline_handlers();
        let guard = PreparedJobGuard(self.clone());
        self.tasks.spawn(async move {
            let node = &{ guard }.0;
            let mut changes = node.control.subscribe_jobs();
            node.control.wait_until_ready().await;
            loop {
                node.reconcile_jobs();
                node.discard_timeline_copies();
                if changes.changed().await.is_err() {
                    return;
                }
            }
        });
    }

    fn reconcile_jobs(&self) {
        let mut live_jobs = self.jobs.live.lock();
        let entries = self.control.list_unfinished_jobs().into_iter();
        let entries: BTreeMap<_, _> =
            entries.filter(|entry| entry.coordinator == self.index).map(|e| (e.id, e)).collect();
        live_jobs.retain(|job, live| {
            let is_current = entries.get(job).is_some_and(|entry| entry.epoch == live.epoch);
            if !is_current {
                live.superseded.cancel();
                self.jobs.prepared.lock().remove(job);
            }
            is_current
        });
        for (job, entry) in entries {
            let is_cancel_requested = entry.is_cancel_requested;
            let live = live_jobs.entry(job).or_insert_with(|| {
                let live = Arc::new(LiveJob { epoch: entry.epoch, ..LiveJob::default() });
                let (node, task_live) = (self.clone(), live.clone());
                let entry = Arc::unwrap_or_clone(entry);
                self.tasks.spawn(async move { node.coordinate_job(entry, &task_live).await });
                live
            });
            if is_cancel_requested {
                live.cancel_requested.cancel();
            }
        }
    }
}

impl LiveJob {
    /// Runs `future` unless the job stops being this node's first.
    pub async fn run_while_current<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        self.superseded.run_until_cancelled(future).await
    }
}
