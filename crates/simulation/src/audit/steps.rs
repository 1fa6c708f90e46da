//! Executes returned steps again, and looks for the results of a suspect node.

use super::{Audit, AuditResult};
use crate::checker::{Promise, QueryKind, ReturnedResult};
use crate::faults::RECOVERY_TIMEOUT;
use hashfold_node::AnswerStatus;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const VERIFIED_RESULT_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);

impl Audit {
    /// It asks no node. It is false only once a client has requested the release of a job that keeps
    /// `result`, or that job's `expire_after_ms` has passed.
    fn is_retained(&self, result: &ReturnedResult) -> bool {
        let mut results = self.cluster.checker.list_retained_results().into_iter();
        results
            .any(|other| (other.tenant, other.computation) == (result.tenant, result.computation))
    }

    pub(super) async fn check_reruns(&mut self) -> AuditResult {
        let results = self.random.shuffle_items(self.cluster.checker.list_retained_results());
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        for result in results.into_iter().take(VERIFIED_RESULT_COUNT) {
            // A verification fails if its node does, which a lost node may yet be chosen as.
            loop {
                let answer = self
                    .client
                    .query_step(result.tenant, result.computation, QueryKind::Verify)
                    .await;
                match answer.map(|answer| answer.status) {
                    Ok(AnswerStatus::Ok(_) | AnswerStatus::DeterminismFault(_)) => break,
                    Ok(AnswerStatus::Failed(_)) if Instant::now() < deadline => {
                        sleep(RETRY_DELAY).await
                    }
                    // Its job may have expired since the list was made.
                    _ if !self.is_retained(&result) => break,
                    reply => {
                        let description = format!(
                            "returned {} cannot be verified: {reply:?}",
                            result.computation
                        );
                        return Err((Promise::Reproducibility, description));
                    }
                }
            }
        }
        Ok(())
    }

    /// While three nodes are down, an evaluation may be unavailable. The checker still rejects one
    /// that fails or is not found.
    pub(super) async fn probe_evaluations(&mut self) {
        let results = self.random.shuffle_items(self.cluster.checker.list_retained_results());
        let mut client = self.create_probe();
        for result in results.into_iter().take(VERIFIED_RESULT_COUNT) {
            client.query_step(result.tenant, result.computation, QueryKind::Evaluate).await.ok();
        }
    }

    /// Every sampled check and arbitration must end, and so must the review that follows a fault or a
    /// suspicion. After any fault, the corrupting node is then suspect or doubted.
    pub(super) async fn check_reviews(&mut self) -> AuditResult {
        let review = self.client.call(|node| async move {
            let open_keys = node.control().list_open_arbitrations();
            let faults = node.control().subscribe_faults().borrow().clone();
            let (needs_review, jobs) = (faults.needs_review(), node.control().list_sampled_jobs());
            (!needs_review && jobs.is_empty() && open_keys.is_empty()).then_some(faults).ok_or(
                format!(
                    "needs_review is {needs_review}, {jobs:?} are sampled, {open_keys:?} are open"
                ),
            )
        });
        let faults =
            review.await.map_err(|error| (Promise::Doubt, format!("checks never end: {error}")))?;
        let corrupting_node = self.cluster.settings.corruption.map(|(index, _)| index);
        match faults.entries().first() {
            Some(fault) if faults.suspects().iter().all(|(n, _)| Some(*n) != corrupting_node) => {
                let description = format!("{corrupting_node:?} is not doubted after {fault:?}");
                Err((Promise::Doubt, description))
            }
            _ => Ok(()),
        }
    }

    /// After the review, no retained result is unconfirmed. Once the corrupting node is suspect, each
    /// wrong one is a fault. The checker of answers rejects an `ok` for any other wrong result.
    pub(super) async fn check_suspect_results(&mut self) -> AuditResult {
        let checker = self.cluster.checker.clone();
        let mut results = checker.list_retained_results();
        results.retain(|_| !checker.is_hardware_sound());
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while let Some(result) = results.last() {
            let answers = self.client.lookup_results(result.tenant, vec![result.computation]).await;
            match answers.map(|mut answers| answers.remove(0).status) {
                Ok(AnswerStatus::DeterminismFault(_)) => _ = results.pop(),
                Ok(AnswerStatus::Ok(_))
                    if !checker.has_suspect() || checker.is_result_correct(result) =>
                {
                    results.pop();
                }
                // No review covers the result of a job that has expired since the list was made.
                _ if !self.is_retained(result) => _ = results.pop(),
                _ if Instant::now() < deadline => sleep(RETRY_DELAY).await,
                reply => {
                    let description = format!(
                        "result of {} is never confirmed or faulted: {reply:?}",
                        result.computation
                    );
                    return Err((Promise::Doubt, description));
                }
            }
        }
        for result in checker.list_returned_results().iter().filter(|_| checker.has_suspect()) {
            let answers = self.client.lookup_results(result.tenant, vec![result.computation]).await;
            answers.map_err(|error| (Promise::Completion, format!("a lookup fails: {error}")))?;
        }
        Ok(())
    }
}
