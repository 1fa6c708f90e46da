//! Lets a cancelled job pay for every output that this node has granted to its tenant.

use super::Worker;
use crate::rpc::{ApplyCancellations, FlushReports};
use hashfold_model::{Hash, JobId};
use hashfold_scheduler::RunId;

/// See `WorkerJob::unreported_steps`.
pub(super) type ReportGuard = tokio::sync::OwnedRwLockReadGuard<()>;

/// A value that this node has granted to a job's tenant before it reported the step.
pub(crate) struct GrantedOutput {
    /// The step's computation hash and the key of its last reduction. A selection has no price, so
    /// only the first shows that it was paid for.
    pub keys: [Hash; 2],
    pub hash: Hash,
}

impl Worker {
    pub(super) fn register_cancellation_handlers(&self) {
        self.register(|worker, _, ApplyCancellations| async move {
            worker.control.wait_for_read_barrier().await.ok();
        });
        self.register(|worker, _, request| worker.flush_reports(request));
    }

    /// Otherwise the job may end without the report of the output's step.
    pub(super) fn may_grant_outputs(&self, job: JobId) -> bool {
        match self.control.find_unfinished_job(job) {
            Some(entry) => !entry.is_cancel_requested,
            None => !self.has_job_ended(job),
        }
    }

    /// Call it once the writes of the grants have ended, also if they have failed.
    pub(crate) fn add_granted_outputs(
        &self,
        job: JobId,
        outputs: impl IntoIterator<Item = GrantedOutput>,
    ) {
        self.granted_outputs.lock().entry(job).or_default().extend(outputs);
    }

    pub(crate) fn take_outputs_of_ended_jobs(&self) -> Vec<(JobId, Vec<GrantedOutput>)> {
        let mut jobs = Vec::from_iter(self.granted_outputs.lock().keys().copied());
        jobs.retain(|job| self.has_job_ended(*job));
        let mut outputs = self.granted_outputs.lock();
        jobs.iter().filter_map(|job| outputs.remove_entry(job)).collect()
    }

    async fn flush_reports(self, FlushReports { job, run }: FlushReports) {
        let job = self.update_worker(|state| {
            let job = state.jobs.get(&(job, false))?.upgrade()?;
            let is_partition = |id: &RunId| id.with_partition(run.partition) == run;
            for id in state.queue.list_runs().filter(is_partition) {
                state.queue.find_attachment(id)?.confirmation.set(()).ok();
            }
            if !state.completed.is_empty() {
                (state.is_batch_awaited, state.wakes_recorder) = (true, true);
            }
            Some(job)
        });
        if let Some(job) = job {
            drop(job.unreported_steps.write().await);
        }
    }
}
