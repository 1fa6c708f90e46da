//! Accepts a job that has finished without coverage, when a request waits for its acceptance.

use super::Jobs;
use super::acceptance::create_precondition;
use crate::types::{Answer, JobError};
use futures::future::{BoxFuture, FutureExt, Shared};
use hashfold_archive::mark_output_coverage;
use hashfold_control::{Command, JobEntry};

pub(super) type LateAcceptance = Shared<BoxFuture<'static, Result<(), JobError>>>;

impl Jobs {
    /// All requests share one attempt, which continues after their timeouts.
    pub(super) async fn join_late_acceptance(&self, entry: JobEntry) -> Result<(), JobError> {
        let (jobs, job) = (self.clone(), entry.id);
        let accepting = async move {
            let result = jobs.accept_finished_job(&entry).await;
            jobs.late_acceptances.lock().remove(&job);
            result
        };
        let start_attempt = || self.run_detached(accepting).boxed().shared();
        let attempt = self.late_acceptances.lock().entry(job).or_insert_with(start_attempt).clone();
        attempt.await
    }

    async fn accept_finished_job(&self, entry: &JobEntry) -> Result<(), JobError> {
        let (tenant, job) = (entry.spec.tenant, entry.id);
        self.control.wait_for_read_barrier().await?;
        // It is read before the release, so that the packs cannot restore what a release removes.
        let removal_epoch = self.get_closed_epoch(tenant);
        if self.control.is_job_released(tenant, job)? {
            return Err(JobError::Released(job));
        }
        self.storage.check_lost_inputs(entry).await?;
        // This recomputes the outputs that were lost since the job's end.
        let report = self.wait_for_submitted_job(tenant, job).await?;
        // A lost report is rebuilt from the description.
        let attachment = match (&entry.end, self.storage.load_stored_report(entry).await) {
            (Some(end), Ok(_)) => &end.report,
            _ => &entry.spec.description,
        };
        let results = report.outputs.iter().filter_map(Answer::get_result);
        let hashes = Vec::from_iter(results.map(|r| r.hash).chain(attachment.find_stored_hash()));
        let (mut coverage, log_index) = self.cover_results(entry, &hashes).await?;
        mark_output_coverage(&mut coverage, removal_epoch);
        let precondition = create_precondition(&coverage, log_index);
        let commands = precondition.into_iter().chain([Command::AcceptFinished { job, coverage }]);
        self.control.propose(Command::Batch(commands.collect())).await?;
        Ok(())
    }
}
