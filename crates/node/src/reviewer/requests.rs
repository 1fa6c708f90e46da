//! Sends each job's reviews to one node, and orders them there.
//!
//! The leader's review uses only idle slots. A request for the whole job replaces it. Lookups have
//! their own keys reviewed beside it.

use super::{Review, Reviewer};
use crate::types::JobError;
use hashfold_control::InvalidationVersion;
use hashfold_model::{Hash, JobId, Member, Set};
use hashfold_transport::{Lane, Rpc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::sync::Notify;

/// The transport fails a call to a stopped or paused peer much sooner.
const CALL_TIMEOUT: Duration = Duration::from_secs(3600);
/// The least time between two attempts at steps that could not be executed again.
const REPETITION_INTERVAL: Duration = Duration::from_secs(10);
/// A cluster may never have idle slots, so a background review then continues like a job.
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(1800);

#[derive(Serialize, Deserialize)]
pub(super) enum ReviewScope {
    /// The whole job, in slots that no other job needs.
    Background,
    /// The whole job, for a client that waits.
    Job,
    /// The ancestry of these publications, for a lookup that waits.
    Keys(Set<Hash>),
}

/// Succeeds once the job has confirmed or faulted every publication in `scope` that it ever can.
#[derive(Serialize, Deserialize)]
pub(super) struct ReviewJob {
    job: JobId,
    version: InvalidationVersion,
    scope: ReviewScope,
}

impl Rpc for ReviewJob {
    const METHOD: u16 = 440;
    const LANE: Lane = Lane::Small;
    type Reply = Result<(), JobError>;
}

#[derive(Default)]
pub(super) struct JobReviews {
    /// The latest review of the whole job. The lock is held during the next one.
    latest: tokio::sync::Mutex<Option<Review>>,
    /// Notified while a client waits for the whole job.
    promotion: Notify,
    /// The keys for the next partial review.
    pending_keys: Mutex<Set<Hash>>,
    /// Held during a partial review.
    partial_lock: tokio::sync::Mutex<()>,
}

impl Review {
    fn is_usable(&self, version: &InvalidationVersion) -> bool {
        self.version.includes(version)
            && (self.unconfirmed_key.is_none() || self.finished_at.elapsed() < REPETITION_INTERVAL)
    }

    fn create_reply(&self) -> Result<(), JobError> {
        let create_error = |key| Err(JobError::Unavailable(format!("{key} is not confirmed")));
        self.unconfirmed_key.map_or(Ok(()), create_error)
    }
}

impl Reviewer {
    /// Returns once `scope` of the job is reviewed for at least `version`.
    pub(super) async fn request_review(
        &self,
        job: JobId,
        version: InvalidationVersion,
        scope: ReviewScope,
    ) -> Result<(), JobError> {
        let view = self.get_view();
        let is_reviewer = |member: &Member| {
            member.can_hold_replicas()
                && !member.is_suspect
                && self.is_reachable(&view, member.index)
        };
        let position = u64::from_le_bytes(*job.0.first_chunk().expect("16 bytes"));
        let reviewer = view.select_nodes(position, 1, is_reviewer).pop().unwrap_or(self.index);
        let call = self.transport.call(reviewer, ReviewJob { job, version, scope }, CALL_TIMEOUT);
        match self.control.run_while_up(reviewer, call).await {
            Some(Ok(reply)) => reply,
            Some(Err(error)) => Err(JobError::Unavailable(format!("node {reviewer}: {error}"))),
            None => Err(JobError::Unavailable(format!("node {reviewer} is marked down"))),
        }
    }

    /// The review continues if the caller stops waiting.
    pub(super) async fn serve_review(self, request: ReviewJob) -> Result<(), JobError> {
        let (reviewer, ReviewJob { job, version, scope }) = (self.clone(), request);
        let reviewing = self.tasks.spawn_with_result(async move {
            let reviews = reviewer.reviews.jobs.lock().entry(job).or_default().clone();
            if let Ok(latest) = reviews.latest.try_lock()
                && let Some(review) = latest.as_ref().filter(|review| review.is_usable(&version))
            {
                return review.create_reply();
            }
            match scope {
                ReviewScope::Keys(keys) => reviewer.review_keys(job, &reviews, keys).await,
                scope => reviewer.review_whole_job(job, &reviews, version, scope).await,
            }
        });
        reviewing.await.unwrap_or_else(|| Err(JobError::Unavailable("the node is stopping".into())))
    }

    async fn review_whole_job(
        &self,
        job: JobId,
        reviews: &JobReviews,
        version: InvalidationVersion,
        scope: ReviewScope,
    ) -> Result<(), JobError> {
        let is_background = matches!(scope, ReviewScope::Background);
        if !is_background {
            reviews.promotion.notify_one();
        }
        let mut latest = reviews.latest.lock().await;
        if !is_background {
            // No background review has taken the notification, and a later one must not.
            futures::FutureExt::now_or_never(reviews.promotion.notified());
        }
        if let Some(review) = latest.as_ref().filter(|review| review.is_usable(&version)) {
            return review.create_reply();
        }
        if is_background {
            // Its finished executions are recorded, so the next review does not repeat them.
            tokio::select! {
                biased;
                review = self.review_job(job, &scope) => return latest.insert(review?).create_reply(),
                _ = tokio::time::timeout(BACKGROUND_TIMEOUT, reviews.promotion.notified()) => {}
            }
        }
        latest.insert(self.review_job(job, &ReviewScope::Job).await?).create_reply()
    }

    /// Concurrent lookups share one review, since each loads the job's description.
    async fn review_keys(
        &self,
        job: JobId,
        reviews: &JobReviews,
        keys: Set<Hash>,
    ) -> Result<(), JobError> {
        reviews.pending_keys.lock().extend(keys);
        let _lock = reviews.partial_lock.lock().await;
        let keys = std::mem::take(&mut *reviews.pending_keys.lock());
        if keys.is_empty() {
            return Ok(());
        }
        self.review_job(job, &ReviewScope::Keys(keys)).await?.create_reply()
    }
}
