//! Keeps doubted results from clients until they are reviewed.
//!
//! The leader has every job reviewed after each fault and suspicion, and then says so in the control
//! log. Until then, a request for a published result has that result's job reviewed first.

use super::RETRY_DELAY;
use crate::Node;
use crate::jobs::{Answer, AnswerStatus, FAULT_MESSAGE, JobError};
use futures::{StreamExt, TryStreamExt, stream};
use hashfold_control::{Command, ControlError, Doubts, Faults, Lookup, ReviewCommand};
use hashfold_model::{Hash, JobId, Set, StepRecord, TenantId};
use hashfold_replication::Effort;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const SWEEP_RETRY_DELAY: Duration = Duration::from_secs(2);
const PAGE_JOB_COUNT: usize = 1024;
const MIN_CONCURRENT_REVIEW_COUNT: usize = 8;

fn is_outcome(answer: &Answer) -> bool {
    matches!(answer.status, AnswerStatus::Ok(_) | AnswerStatus::Failed(_))
}

impl Node {
    pub(crate) fn get_faults(&self) -> Arc<Faults> {
        self.control.subscribe_faults().borrow().clone()
    }

    /// Returns once the cluster has more than `suspect_count` suspects.
    pub(crate) async fn wait_for_new_suspect(&self, suspect_count: usize) {
        let mut faults = self.control.subscribe_faults();
        if faults.wait_for(|faults| faults.suspects().len() > suspect_count).await.is_err() {
            std::future::pending().await
        }
    }

    /// The publications that a new run may take as settled. There are none once a node is suspect:
    /// a result whose jobs were released is never reviewed, so only the records can vouch for it.
    pub(crate) fn read_trusted_publications(
        &self,
        tenant: TenantId,
        keys: &[Hash],
    ) -> Result<Vec<Lookup>, ControlError> {
        match self.get_faults().suspects().is_empty() {
            true => self.control.read_local_publications(tenant, keys),
            false => Ok(vec![Lookup::NotFound; keys.len()]),
        }
    }

    /// Replaces each earlier answer that the cluster has reason to doubt. `job` describes all of
    /// them, if it is known. It waits as long as their review takes.
    pub(crate) async fn apply_doubts(
        &self,
        tenant: TenantId,
        job: Option<JobId>,
        answers: &mut [Answer],
    ) {
        if !self.reviews.has_all_suspects.initialized() {
            self.reviews.has_all_suspects.wait().await;
        }
        let faults = self.get_faults();
        if faults.count() == 0 {
            return;
        }
        if faults.needs_review() {
            let keys = answers.iter().filter(|answer| is_outcome(answer)).map(|a| a.computation);
            let keys: Vec<Hash> = keys.filter(|key| !faults.contains(key)).collect();
            self.wait_for_review(tenant, job, &keys, faults.get_doubts()).await;
        }
        let (faults, mut has_fault) = (self.get_faults(), false);
        for answer in answers.iter_mut().filter(|answer| is_outcome(answer)) {
            if faults.contains(&answer.computation) {
                (answer.status, has_fault) =
                    (AnswerStatus::DeterminismFault(FAULT_MESSAGE.into()), true);
            }
        }
        if has_fault {
            self.control.wait_for_fault_propagation().await;
        }
    }

    /// Returns once each of `keys` is confirmed, or this node has applied its fault.
    async fn wait_for_review(
        &self,
        tenant: TenantId,
        job: Option<JobId>,
        keys: &[Hash],
        doubts: Doubts,
    ) {
        while !keys.is_empty() && !self.get_faults().is_reviewed_for(&doubts) {
            let reviewing = async {
                let jobs = match job {
                    Some(job) => [job].into(),
                    None => self.find_origin_jobs(tenant, keys).await?,
                };
                let reviews = stream::iter(jobs).map(|job| self.request_review(job, doubts));
                let unconfirmed_keys: Vec<Hash> =
                    reviews.buffer_unordered(MIN_CONCURRENT_REVIEW_COUNT).try_concat().await?;
                self.control.wait_for_read_barrier().await?;
                Ok::<_, JobError>(Set::from_iter(unconfirmed_keys))
            };
            match reviewing.await {
                Ok(unconfirmed) if !keys.iter().any(|key| unconfirmed.contains(key)) => return,
                Ok(_) => {}
                Err(error) => tracing::debug!(%error, "cannot review a result yet"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn find_origin_jobs(
        &self,
        tenant: TenantId,
        keys: &[Hash],
    ) -> Result<BTreeSet<JobId>, JobError> {
        let records = self.replication.read_step_records(keys, Effort::Thorough).await;
        let find_job = |(key, record): (&Hash, Option<StepRecord>)| {
            let origin = record.and_then(|record| record.find_origin(tenant));
            let describe_error =
                || JobError::Unavailable(format!("no record of {key} is reachable"));
            origin.map(|origin| origin.job).ok_or_else(describe_error)
        };
        keys.iter().zip(records).map(find_job).collect()
    }

    /// A new leader starts again, and the reviewers answer at once for the jobs that they know.
    pub(crate) async fn sweep_jobs(self) {
        self.control.wait_until_ready().await;
        self.list_marked_suspects().await;
        self.reviews.has_all_suspects.set(()).ok();
        // The jobs whose review for these doubts has failed or left keys unconfirmed.
        let mut remainder: Option<(Doubts, Vec<JobId>)> = None;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let faults = self.get_faults();
            if !faults.needs_review() {
                self.reviews.clear();
                continue;
            }
            if self.control.get_status().leader != Some(self.index) {
                continue;
            }
            let doubts = faults.get_doubts();
            let jobs = match remainder.take() {
                Some((swept_doubts, jobs)) if swept_doubts == doubts => {
                    self.review_jobs(jobs, doubts).await
                }
                _ => match self.review_all_jobs(doubts).await {
                    Ok(jobs) => jobs,
                    Err(error) => {
                        tracing::warn!(%error, "cannot list the jobs to review");
                        continue;
                    }
                },
            };
            if jobs.is_empty() {
                self.control.propose(Command::Review(ReviewCommand::EndReview(doubts))).await.ok();
            } else {
                tracing::warn!(job_count = jobs.len(), job = %jobs[0], "jobs remain to be reviewed");
                tokio::time::sleep(SWEEP_RETRY_DELAY).await;
            }
            remainder = Some((doubts, jobs));
        }
    }

    /// Adds the suspects that a stored `Command::MarkSuspect` marked only among the members.
    async fn list_marked_suspects(&self) {
        for member in self.get_view().members().iter().filter(|member| member.is_suspect) {
            let suspect = (member.index, member.incarnation);
            while !self.get_faults().suspects().contains(&suspect)
                && self.get_view().find_member(member.index).is_some()
                && self.add_suspect(suspect).await.is_err()
            {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Returns the jobs that must be reviewed again.
    async fn review_all_jobs(&self, doubts: Doubts) -> Result<Vec<JobId>, ControlError> {
        let mut remainder = Vec::new();
        for tenant in self.control.list_tenants().into_iter().map(|tenant| tenant.id) {
            // A new job shifts the pages, which repeats entries but omits none.
            for skip_count in (0..).step_by(PAGE_JOB_COUNT) {
                let control = self.control.clone();
                let list_jobs = move || control.list_jobs(tenant, skip_count, PAGE_JOB_COUNT);
                let entries = self.tasks.run_blocking(list_jobs).await?;
                if entries.is_empty() {
                    break;
                }
                let jobs = entries.iter().map(|entry| entry.id).collect();
                remainder.extend(self.review_jobs(jobs, doubts).await);
            }
        }
        Ok(remainder)
    }

    async fn review_jobs(&self, jobs: Vec<JobId>, doubts: Doubts) -> Vec<JobId> {
        let review = |job| async move {
            match self.request_review(job, doubts).await {
                Ok(unconfirmed_keys) if unconfirmed_keys.is_empty() => None,
                Err(JobError::NotFound) => None,
                Ok(_) | Err(_) => Some(job),
            }
        };
        let concurrency = self.get_view().members().len().max(MIN_CONCURRENT_REVIEW_COUNT);
        let results = stream::iter(jobs).map(review).buffer_unordered(concurrency);
        results.filter_map(std::future::ready).collect().await
    }
}
