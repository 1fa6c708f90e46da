//! Removes the outputs that this node has granted for a cancelled job, and that the job has not paid for.
//!
//! A worker that is paused or cut off misses the cancellation, and its grants may arrive after the job's
//! last payment and after its release. Only that worker knows them. If it stops, the sweep removes them.

use super::{DeletionStatus, Retention};
use crate::billing::Payments;
use crate::types::JobError;
use crate::worker::GrantedOutput;
use hashfold_control::EndState;
use hashfold_model::{JobId, Set};
use hashfold_replication::Effort;
use std::time::Duration;
use tokio::time::sleep;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(5);

impl Retention {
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
