//! Removes the outputs that were granted for a job, and that the job has not paid for.
//!
//! A run grants an output once its ledger covers the price, but the ledger is not durable. A later run may
//! spend the budget on other steps, so it removes the earlier grants before it ends the job.
//!
//! A worker that is paused or cut off misses a cancellation, and its grants may arrive after the job's
//! last payment and after its release. Only that worker knows them. If it stops, the sweep removes them.

use super::decision::Purpose;
use super::{DeletionStatus, Retention};
use crate::billing::Payments;
use crate::logging::LogError;
use crate::types::{Answer, JobError, JobSettings};
use crate::worker::GrantedOutput;
use hashfold_control::{EndState, JobEntry};
use hashfold_model::{Hash, JobId, Set};
use hashfold_replication::Effort;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// How long a job's end waits for the removal, which then continues alone.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(30);

impl Retention {
    /// Removes the outputs of a job with a budget, apart from those that `answers` return and those that a
    /// root needs. Call it before the job's end, so that the next run repeats it after a crash. While
    /// their records are unreachable, the job ends anyway, and the sweep removes them.
    pub(crate) async fn remove_unreturned_outputs(&self, entry: &JobEntry, answers: &[Answer]) {
        let settings = JobSettings::decode(entry.id, &entry.spec);
        if !settings.is_ok_and(|settings| settings.options.budget.is_some()) {
            return;
        }
        let (retention, entry) = (self.clone(), entry.clone());
        let results =
            answers.iter().filter_map(Answer::get_result).map(|result| result.hash).collect();
        let removal = async move {
            let (tenant, reason) = (entry.spec.tenant, DeletionStatus::Result(entry.id));
            let list_candidates = |hashes: Vec<Hash>| {
                retention.list_release_candidates(
                    tenant,
                    hashes.into_iter().map(|hash| (hash, reason)).collect(),
                )
            };
            // The job keeps its results only from their publication on.
            let (_, returned_hashes) = list_candidates(results).await?;
            let (mut candidates, outputs) =
                list_candidates(retention.list_known_outputs(&entry).await?).await?;
            candidates.retain(|hash| !returned_hashes.contains(hash));
            let purpose = Purpose::Release { jobs: Set::default(), outputs };
            retention.remove_objects(tenant, &purpose, &candidates).await
        };
        if let Ok(result) = timeout(REMOVAL_TIMEOUT, self.run_detached(removal)).await {
            result.log_error("remove the unpaid outputs of a job");
        }
    }

    pub(super) async fn follow_cancelled_jobs(self) {
        loop {
            sleep(POLL_INTERVAL).await;
            let mut has_failed = false;
            for (job, outputs) in self.worker.take_outputs_of_ended_jobs() {
                if let Err(error) = self.remove_unpaid_outputs(job, &outputs).await {
                    tracing::debug!(%job, %error, "cannot remove the unpaid outputs of a job");
                    self.worker.add_granted_outputs(job, outputs);
                    has_failed = true;
                }
            }
            if has_failed {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    async fn remove_unpaid_outputs(
        &self,
        job: JobId,
        outputs: &[GrantedOutput],
    ) -> Result<(), JobError> {
        let entry = self.control.get_job(job)?;
        let Some(entry) = entry
            .filter(|entry| entry.end.as_ref().is_some_and(|end| end.state == EndState::Cancelled))
        else {
            return Ok(());
        };
        let keys = Vec::from_iter(outputs.iter().flat_map(|output| output.keys));
        let records = self.replication.read_step_records(&keys, Effort::Thorough).await;
        let mut hashes = Set::from_iter(outputs.iter().map(|output| output.hash));
        self.run_in_place(keys.len(), || {
            let mut payments = Payments::new(self, entry.spec.tenant);
            for (output, records) in outputs.iter().zip(records.chunks(2)) {
                if records.iter().flatten().any(|record| payments.is_paid(record)) {
                    hashes.remove(&output.hash);
                }
            }
        });
        if hashes.is_empty() {
            return Ok(());
        }
        let objects = hashes.into_iter().map(|hash| (hash, DeletionStatus::Result(job)));
        self.remove_unneeded_objects(entry.spec.tenant, objects.collect()).await
    }
}
