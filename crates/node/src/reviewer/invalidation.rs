//! Keeps doubted results from clients.
//!
//! Each fault and suspicion doubts every earlier publication, which is then returned only once the
//! control log has its confirmation. So a review that cannot happen withholds a result, and affects
//! no other. The leader has every job reviewed, and a request has its own results reviewed first.

use super::Reviewer;
use super::requests::ReviewScope;
use crate::faults::RETRY_DELAY;
use crate::types::{Answer, AnswerStatus, FAULT_MESSAGE, JobError, JobSettings};
use futures::{StreamExt, stream};
use hashfold_control::{Command, ControlError, InvalidationVersion, Lookup, ReviewCommand};
use hashfold_model::{Hash, JobId, Outcome, Set, TenantId};
use hashfold_replication::Effort;
use hashfold_scheduler::FaultVisibility;
use parking_lot::Mutex;
use std::{collections::BTreeMap, pin::pin, time::Duration};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const SWEEP_RETRY_DELAY: Duration = Duration::from_secs(2);
/// Requests wait for a sweep until it has reviewed no job for this long, which covers a restart.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a later lookup waits for a review. It is below the timeout of a lookup.
const ORIGIN_REVIEW_TIMEOUT: Duration = Duration::from_secs(5);
const PAGE_JOB_COUNT: usize = 1024;
const MIN_CONCURRENT_REVIEW_COUNT: usize = 8;
/// Successive jobs share most steps, which concurrent reviews would each execute. So the sweep reviews
/// jobs together only while they have at most this many steps on average.
const CONCURRENT_STEPS_PER_REVIEW: usize = 16;
/// A review may never end, so it delays the following ones for at most this long.
const EXCLUSIVE_REVIEW_TIMEOUT: Duration = Duration::from_secs(10);

fn is_outcome(answer: &Answer) -> bool {
    matches!(answer.status, AnswerStatus::Ok(_) | AnswerStatus::Failed(_))
}

impl Reviewer {
    /// Replaces each earlier answer that is faulted, or that no review confirms. `job` describes all
    /// of them, if it is known. An error is replaced only for a fault that is visible to `tenant`, or
    /// with `precedes_disclosures`.
    pub(crate) async fn apply_invalidations(
        &self,
        tenant: TenantId,
        job: Option<JobId>,
        answers: &mut [Answer],
        precedes_disclosures: bool,
    ) -> Result<(), ControlError> {
        if !self.reviews.has_all_suspects.initialized() {
            self.reviews.has_all_suspects.wait().await;
        }
        let faults = self.get_faults();
        if faults.count() == 0 {
            return Ok(());
        }
        let version = faults.get_invalidation_version();
        let mut keys = self.list_published_keys(tenant, answers)?;
        // An error that was not published may descend from a fault too.
        let has_errors = keys.len() < answers.iter().filter(|answer| is_outcome(answer)).count();
        if let Some(job) = job.filter(|_| has_errors && !faults.is_sweep_over(&version)) {
            self.request_review(job, version, ReviewScope::Job).await.ok();
        }
        self.retain_unconfirmed_keys(tenant, &mut keys, version)?;
        if !keys.is_empty() {
            self.wait_for_review(tenant, job, &mut keys, version).await?;
        }
        let (faults, unconfirmed_keys) = (self.get_faults(), Set::from_iter(keys));
        let mut has_fault = false;
        for answer in answers.iter_mut().filter(|answer| is_outcome(answer)) {
            let is_hidden = |visibility| {
                visibility == FaultVisibility::Hidden
                    && answer.get_result().is_none()
                    && !precedes_disclosures
            };
            let visibility = self.fault_log.find_visibility(&faults, tenant, &answer.computation);
            if visibility.is_some_and(|visibility| !is_hidden(visibility)) {
                (answer.status, has_fault) =
                    (AnswerStatus::DeterminismFault(FAULT_MESSAGE.into()), true);
            } else if unconfirmed_keys.contains(&answer.computation) {
                answer.status = AnswerStatus::Unconfirmed;
            }
        }
        if has_fault {
            self.control.wait_for_fault_propagation().await;
        }
        Ok(())
    }

    /// The keys of the answers that show a publication. A `Failed` one may show an abort instead.
    fn list_published_keys(
        &self,
        tenant: TenantId,
        answers: &[Answer],
    ) -> Result<Vec<Hash>, ControlError> {
        let outcomes = answers.iter().filter(|answer| is_outcome(answer));
        let (values, failures): (Vec<_>, Vec<_>) = outcomes.partition(|a| a.get_result().is_some());
        let failed_keys: Vec<Hash> = failures.iter().map(|answer| answer.computation).collect();
        let lookups = self.control.read_local_publications(tenant, &failed_keys)?;
        let published = (failed_keys.into_iter().zip(lookups))
            .filter(|(_, lookup)| matches!(lookup, Lookup::Found(Outcome::Failure(_))));
        Ok(values.iter().map(|a| a.computation).chain(published.map(|(key, _)| key)).collect())
    }

    /// Removes the keys that are faulted, or confirmed for `version`.
    fn retain_unconfirmed_keys(
        &self,
        tenant: TenantId,
        keys: &mut Vec<Hash>,
        version: InvalidationVersion,
    ) -> Result<(), ControlError> {
        let read = || self.control.read_confirmations(tenant, keys);
        let mut confirmations = self.run_in_place(keys.len(), read)?.into_iter();
        let faults = self.get_faults();
        keys.retain(|key| {
            confirmations.next().is_some_and(|known| !known.includes(&version))
                && !faults.contains(key)
        });
        Ok(())
    }

    /// Leaves those of `keys` that stay unconfirmed. Any job may contain them, so it waits until
    /// the sweep has ended or stalled. After that, it repeats only the reviews of their own jobs.
    async fn wait_for_review(
        &self,
        tenant: TenantId,
        job: Option<JobId>,
        keys: &mut Vec<Hash>,
        version: InvalidationVersion,
    ) -> Result<(), ControlError> {
        loop {
            let is_sweep_over = self.get_faults().is_sweep_over(&version);
            if let Some(job) = job {
                self.request_review(job, version, ReviewScope::Job).await.ok();
            } else {
                timeout(ORIGIN_REVIEW_TIMEOUT, self.review_origins(tenant, keys, version))
                    .await
                    .ok();
            }
            self.control.wait_for_read_barrier().await?;
            self.retain_unconfirmed_keys(tenant, keys, version)?;
            if keys.is_empty() || is_sweep_over {
                return Ok(());
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Has each of `keys` reviewed in the job that its record names.
    async fn review_origins(&self, tenant: TenantId, keys: &[Hash], version: InvalidationVersion) {
        let records = self.replication.read_step_records(keys, Effort::Thorough).await;
        let mut keys_by_job = BTreeMap::<JobId, Set<Hash>>::new();
        for (key, record) in keys.iter().zip(records) {
            if let Some(origin) = record.and_then(|record| record.find_origin(tenant)) {
                keys_by_job.entry(origin.job).or_default().insert(*key);
            }
        }
        let review = |(job, keys)| async move {
            self.request_review(job, version, ReviewScope::Keys(keys)).await.ok();
        };
        stream::iter(keys_by_job).for_each_concurrent(self.compute_concurrency(), review).await;
    }

    fn compute_concurrency(&self) -> usize {
        self.get_view().members().len().max(MIN_CONCURRENT_REVIEW_COUNT)
    }

    /// A new leader starts again, and the reviews skip the publications that are confirmed.
    pub(crate) async fn sweep_jobs(self) {
        self.control.wait_until_ready().await;
        self.list_marked_suspects().await;
        self.reviews.has_all_suspects.set(()).ok();
        loop {
            sleep(POLL_INTERVAL).await;
            let faults = self.get_faults();
            if !faults.needs_review() {
                self.reviews.remove_idle_jobs();
            } else if self.control.get_status().leader == Some(self.index)
                && let Err(error) = self.run_sweep(faults.get_invalidation_version()).await
            {
                tracing::warn!(%error, "cannot review the jobs");
            }
        }
    }

    /// Repeats the reviews that fail, until the invalidation version or the leader changes.
    async fn run_sweep(&self, version: InvalidationVersion) -> Result<(), ControlError> {
        let propose = |command| self.control.propose(Command::Review(command));
        let progress_at = Mutex::new(Instant::now());
        let record_progress = || *progress_at.lock() = Instant::now();
        let reviewing = async {
            let mut jobs = self.review_all_jobs(version, &record_progress).await?;
            while let Some(job) = jobs.first() {
                tracing::warn!(job_count = jobs.len(), %job, "jobs remain to be reviewed");
                sleep(SWEEP_RETRY_DELAY).await;
                if self.get_faults().get_invalidation_version() != version {
                    return Ok(());
                }
                jobs = self.review_jobs(jobs, version, &record_progress).await;
            }
            propose(ReviewCommand::EndReview(version)).await.map(drop)
        };
        let watching = async {
            while self.control.get_status().leader == Some(self.index) {
                if progress_at.lock().elapsed() >= PROGRESS_TIMEOUT {
                    let faults = self.get_faults();
                    if !faults.is_sweep_over(&version) {
                        propose(ReviewCommand::StallSweep(version)).await?;
                    } else if faults.get_invalidation_version() != version {
                        break;
                    }
                }
                sleep(POLL_INTERVAL).await;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            result = reviewing => result,
            result = watching => result,
        }
    }

    /// Adds the suspects that a stored `Command::MarkSuspect` marked only among the members.
    async fn list_marked_suspects(&self) {
        for member in self.get_view().members().iter().filter(|member| member.is_suspect) {
            let suspect = (member.index, member.incarnation);
            while !self.get_faults().suspects().contains(&suspect)
                && self.get_view().find_member(member.index).is_some()
                && self.fault_log.add_suspect(suspect).await.is_err()
            {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Returns the jobs that must be reviewed again.
    async fn review_all_jobs(
        &self,
        version: InvalidationVersion,
        on_success: &impl Fn(),
    ) -> Result<Vec<JobId>, ControlError> {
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
                remainder.extend(self.review_jobs(jobs, version, on_success).await);
            }
        }
        Ok(remainder)
    }

    async fn review_jobs(
        &self,
        jobs: Vec<JobId>,
        version: InvalidationVersion,
        on_success: &impl Fn(),
    ) -> Vec<JobId> {
        let concurrency = self.compute_concurrency();
        let permit_count = CONCURRENT_STEPS_PER_REVIEW * concurrency;
        let step_permits = &Semaphore::new(permit_count);
        let review = |job| async move {
            let entry = self.control.get_job(job).ok().flatten();
            let step_count = entry.map_or(0, |entry| JobSettings::from_entry(&entry).step_count);
            let permits =
                step_permits.acquire_many(step_count.min(permit_count as u64) as u32).await;
            let mut reviewing = pin!(self.request_review(job, version, ReviewScope::Background));
            let result = match timeout(EXCLUSIVE_REVIEW_TIMEOUT, &mut reviewing).await {
                Ok(result) => result,
                Err(_) => {
                    drop(permits);
                    reviewing.await
                }
            };
            match result {
                Ok(()) | Err(JobError::NotFound) => {
                    on_success();
                    None
                }
                Err(error) => {
                    tracing::debug!(%job, %error, "cannot review a job yet");
                    Some(job)
                }
            }
        };
        let results = stream::iter(jobs).map(review).buffer_unordered(concurrency);
        results.filter_map(std::future::ready).collect().await
    }
}
