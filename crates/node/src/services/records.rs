//! Writes step records.

use super::Services;
use hashfold_model::{Hash, StepRecord};
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Services {
    /// Retries until three replicas have the records that `create_records` returns.
    pub(crate) async fn write_records(
        &self,
        create_records: impl Fn() -> Vec<(Hash, StepRecord)>,
    ) -> Vec<StepRecord> {
        loop {
            let records = create_records();
            if records.is_empty() {
                return Vec::new();
            }
            match self.write_records_once(records).await {
                Ok(records) => return records,
                Err(error) => {
                    tracing::debug!(%error, "cannot write step records; retrying");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    /// Every write of new evidence goes through here, so that it replaces the cache hint.
    pub(crate) async fn write_records_once(
        &self,
        mut records: Vec<(Hash, StepRecord)>,
    ) -> Result<Vec<StepRecord>, hashfold_replication::Unavailable> {
        let now_ms = self.read_clock_ms();
        records.iter_mut().for_each(|(_, record)| record.set_recording_time(now_ms));
        self.replication.write_step_records(records).await
    }
}
