//! What any node answers about any job or publication.

use super::Jobs;
use super::report::MAX_DIAGNOSTIC_COUNT;
use crate::rpc::GetLiveStatus;
use crate::types::{
    Answer, AnswerStatus, FAULT_MESSAGE, JobError, JobReport, JobStatus, LiveStatus, StoredReport,
    Timeline, append_diagnostic,
};
use hashfold_control::{Command, ControlError, EndState, JobEntry, Lookup};
use hashfold_model::{Graph, Hash, JobId, Outcome, TenantId};
use hashfold_replication::Effort;
use std::{sync::Arc, time::Duration};

/// The review continues, and the client's retry joins it.
const REVIEW_TIMEOUT: Duration = Duration::from_secs(10);
/// The dashboard takes a node that is silent for 3 s for a paused one.
const SUMMARY_REVIEW_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// A new coordinator has not heard the earlier requests.
const ACCEPTANCE_REQUEST_INTERVAL: Duration = Duration::from_millis(200);

async fn wait_for_review(
    reviewing: impl Future<Output = Result<(), ControlError>>,
    timeout: Duration,
) -> Result<(), JobError> {
    let message = "the results are being reviewed after a determinism fault";
    let result = tokio::time::timeout(timeout, reviewing).await;
    Ok(result.map_err(|_| JobError::Unavailable(message.into()))??)
}

impl Jobs {
    async fn query_coordinator(
        &self,
        entry: &JobEntry,
        request: GetLiveStatus,
    ) -> Option<LiveStatus> {
        self.transport.call(entry.coordinator, request, STATUS_TIMEOUT).await.ok().flatten()
    }

    /// Returns once the job survives the loss of any minority, or is cancelled. It fails with
    /// `Lost` if the job could never be accepted, because an input has no copy.
    pub async fn wait_until_accepted(&self, tenant: TenantId, job: JobId) -> Result<(), JobError> {
        let ends_wait = |entry: &JobEntry| entry.coverage.is_some() || entry.end.is_some();
        loop {
            let entry = self.storage.find_job(tenant, job).await?;
            match &entry.end {
                _ if entry.coverage.is_some() => return Ok(()),
                Some(end) if end.state == EndState::Cancelled => return Ok(()),
                Some(_) => return self.join_late_acceptance(entry).await,
                None => {}
            }
            let request =
                GetLiveStatus { job, includes_timeline: false, expedites_acceptance: true };
            self.query_coordinator(&entry, request).await;
            let waiting = self.storage.wait_for_job(tenant, job, ends_wait);
            tokio::time::timeout(ACCEPTANCE_REQUEST_INTERVAL, waiting).await.ok();
        }
    }

    pub async fn get_job_status(
        &self,
        tenant: TenantId,
        job: JobId,
    ) -> Result<JobStatus, JobError> {
        let entry = self.storage.find_job(tenant, job).await?;
        if entry.end.is_some() {
            // A finished job can still be accepted and released.
            self.control.wait_for_read_barrier().await?;
            return Ok(JobStatus::from_entry(&self.storage.find_job(tenant, job).await?));
        }
        let request = GetLiveStatus { job, includes_timeline: false, expedites_acceptance: false };
        // The barrier keeps the state from going back to one that another node has left.
        let barrier = self.control.wait_for_read_barrier();
        let (live, barrier) =
            tokio::join!(biased; self.query_coordinator(&entry, request), barrier);
        barrier?;
        let entry = self.storage.find_job(tenant, job).await?;
        let status = JobStatus::from_entry(&entry);
        Ok(match live {
            _ if entry.end.is_some() => status,
            Some(LiveStatus { totals, finished_step_count, waiting_for, step_failure, .. }) => {
                JobStatus { totals, finished_step_count, waiting_for, step_failure, ..status }
            }
            None => {
                let waiting_for = Some(format!("its coordinator, node {}", entry.coordinator));
                JobStatus { waiting_for, ..status }
            }
        })
    }

    /// Waits until the job has ended. If it ended before the call, this first computes its lost results
    /// again. It is safe to cancel.
    pub async fn wait_for_report(
        &self,
        tenant: TenantId,
        job: JobId,
    ) -> Result<JobReport, JobError> {
        // A stale log would show an earlier end as a new one, and an isolated node would count copies
        // that no other node can read.
        self.control.wait_for_read_barrier().await?;
        self.wait_for_submitted_job(tenant, job).await
    }

    /// [`Self::wait_for_report`] without its read barrier, for the request that has submitted the job.
    pub async fn wait_for_submitted_job(
        &self,
        tenant: TenantId,
        job: JobId,
    ) -> Result<JobReport, JobError> {
        self.load_reviewed_report(tenant, job, Duration::MAX).await
    }

    /// [`Self::wait_for_report`], but `Unavailable` while the job's results are being reviewed.
    pub async fn poll_report(&self, tenant: TenantId, job: JobId) -> Result<JobReport, JobError> {
        self.control.wait_for_read_barrier().await?;
        self.load_reviewed_report(tenant, job, SUMMARY_REVIEW_TIMEOUT).await
    }

    async fn load_reviewed_report(
        &self,
        tenant: TenantId,
        job: JobId,
        review_timeout: Duration,
    ) -> Result<JobReport, JobError> {
        let mut had_ended = true;
        let has_ended = |entry: &JobEntry| {
            had_ended &= entry.end.is_some();
            entry.end.is_some()
        };
        let entry = self.storage.wait_for_job(tenant, job, has_ended).await?;
        let mut stored = self.storage.load_stored_report(&entry).await;
        stored.iter().try_for_each(|report| report.check_description(job))?;
        if (had_ended || self.has_lost_new_outputs(&entry, &stored).await)
            && !self.control.is_job_released(tenant, job)?
            && self.needs_recovery(tenant, &stored).await
        {
            match self.recover_report(&entry, stored.clone()).await {
                // A release ends the recovery at any point, and leaves the report.
                Err(_) if self.control.is_job_released(tenant, job)? => {}
                recovered => stored = recovered,
            }
        }
        let StoredReport {
            usage,
            timeline,
            mut outputs,
            failure_kinds,
            step_failure,
            precedes_disclosures,
            ..
        } = stored?;
        let reviewing = self.reviewer.apply_invalidations(
            tenant,
            Some(job),
            &mut outputs,
            precedes_disclosures,
        );
        wait_for_review(reviewing, review_timeout).await?;
        let usage = self.complete_usage(&entry, usage)?;
        Ok(JobReport {
            status: JobStatus::from_entry(&entry),
            outputs,
            failure_kinds,
            step_failure,
            usage,
            timeline,
        })
    }

    pub async fn get_job_timeline(
        &self,
        tenant: TenantId,
        job: JobId,
    ) -> Result<Timeline, JobError> {
        let mut entry = self.storage.find_job(tenant, job).await?;
        if entry.end.is_none() {
            let request =
                GetLiveStatus { job, includes_timeline: true, expedites_acceptance: false };
            if let Some(live) = self.query_coordinator(&entry, request).await {
                return Ok(live.timeline);
            }
            // The job may have ended in an entry that this node has not applied.
            self.control.wait_for_read_barrier().await?;
            entry = self.storage.find_job(tenant, job).await?;
        }
        Ok(self.storage.load_stored_report(&entry).await?.timeline)
    }

    /// The outputs as the job reported them when it ended, without any later doubt.
    pub async fn list_reported_outputs(
        &self,
        tenant: TenantId,
        job: JobId,
    ) -> Result<Vec<Answer>, JobError> {
        let entry = self.storage.find_job(tenant, job).await?;
        Ok(self.storage.load_stored_report(&entry).await?.outputs)
    }

    pub async fn load_description(
        &self,
        tenant: TenantId,
        job: JobId,
    ) -> Result<Arc<Graph>, JobError> {
        self.storage.load_job_graph(&self.storage.find_job(tenant, job).await?).await
    }

    /// Returns once the job has ended, which may be by finishing first.
    pub async fn cancel_job(&self, tenant: TenantId, job: JobId) -> Result<(), JobError> {
        if self.storage.find_job(tenant, job).await?.end.is_none() {
            self.control.propose(Command::Cancel { job }).await?;
        }
        self.storage.wait_for_job(tenant, job, |entry| entry.end.is_some()).await.map(drop)
    }

    /// Finds outcomes that were returned to the tenant before. It runs nothing.
    pub async fn lookup_results(
        &self,
        tenant: TenantId,
        keys: &[Hash],
    ) -> Result<Vec<Answer>, JobError> {
        let mut lookups = self.control.lookup_publications(tenant, keys).await?;
        let apply_faults = || self.control.apply_reported_faults(tenant, keys, &mut lookups);
        self.run_in_place(keys.len(), apply_faults)?;
        let is_failure = |lookup: &Lookup| matches!(lookup, Lookup::Found(Outcome::Failure(_)));
        let failed = keys.iter().zip(&lookups).filter(|(_, lookup)| is_failure(lookup));
        let mut failed: Vec<Hash> =
            failed.map(|(key, _)| *key).take(MAX_DIAGNOSTIC_COUNT).collect();
        // A record of an earlier release may have a diagnostic of any length.
        failed.sort_unstable();
        failed.dedup();
        let mut records = Vec::new();
        if !failed.is_empty() {
            records = self.replication.read_step_records(&failed, Effort::Fast).await;
        }
        let mut failure_count = 0;
        let create_answer = |(computation, lookup): (&Hash, Lookup)| {
            let status = match lookup {
                Lookup::Found(Outcome::Value(handle)) => AnswerStatus::Ok(handle),
                Lookup::Found(Outcome::Failure(failure)) => {
                    failure_count += 1;
                    let index = failed.binary_search(computation).ok();
                    let index = index.filter(|_| failure_count <= MAX_DIAGNOSTIC_COUNT);
                    let record = index.and_then(|index| records[index].as_ref());
                    let diagnostic = record.map_or("", |record| &record.diagnostic);
                    AnswerStatus::Failed(append_diagnostic(failure, diagnostic))
                }
                Lookup::Faulted => AnswerStatus::DeterminismFault(FAULT_MESSAGE.into()),
                Lookup::NotFound => AnswerStatus::NotFound,
            };
            Answer { name: None, computation: *computation, status }
        };
        let mut answers: Vec<Answer> = keys.iter().zip(lookups).map(create_answer).collect();
        let reviewing = self.reviewer.apply_invalidations(tenant, None, &mut answers, false);
        wait_for_review(reviewing, REVIEW_TIMEOUT).await?;
        Ok(answers)
    }
}
