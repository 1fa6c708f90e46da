//! Writes step records.

use super::Services;
use hashfold_model::{Hash, StepRecord};
use hashfold_replication::{Unavailable, WrittenRecords};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

impl Services {
    /// Retries until three replicas have the records that `create_records` returns.
    pub(crate) async fn write_records(
        &self,
        create_records: impl Fn() -> Vec<(Hash, StepRecord)>,
    ) -> Vec<StepRecord> {
        self.write_claim_records(create_records).await.records
    }

    /// Like [`Self::write_records`], with the whole reply.
    pub(crate) async fn write_claim_records(
        &self,
        create_records: impl Fn() -> Vec<(Hash, StepRecord)>,
    ) -> WrittenRecords {
        let (start_time, mut failure_guard) = (Instant::now(), None);
        loop {
            let records = create_records();
            if records.is_empty() {
                return WrittenRecords::default();
            }
            match self.write_records_once(records).await {
                Ok(records) => return records,
                Err(error) => {
                    tracing::debug!(%error, "cannot write step records; retrying");
                    failure_guard.get_or_insert_with(|| self.failing_writes.clone());
                    self.wait_for_write_retry(start_time.elapsed()).await;
                }
            }
        }
    }

    /// Whether a write of step records has found no three replicas, and has not succeeded since.
    pub(crate) fn has_failing_writes(&self) -> bool {
        Arc::strong_count(&self.failing_writes) > 1
    }

    /// Backs off from a write that has failed for `duration`. A node without a lease repeats nothing:
    /// its requests may still arrive, and it would not learn that their job has ended.
    pub(crate) async fn wait_for_write_retry(&self, duration: Duration) {
        tokio::time::sleep((duration / 10).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
        self.control.wait_until_ready().await;
    }

    /// Every write of new evidence goes through here, so that it replaces the cache hint.
    pub(crate) async fn write_records_once(
        &self,
        mut records: Vec<(Hash, StepRecord)>,
    ) -> Result<WrittenRecords, Unavailable> {
        let now_ms = self.read_clock_ms();
        records.iter_mut().for_each(|(_, record)| record.set_recording_time(now_ms));
        self.replication.write_claim_records(records).await
    }
}
