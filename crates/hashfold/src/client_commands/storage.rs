//! `storage`, `delete` and `release`.

use super::Context;
use crate::ExitStatus;
use hashfold_client::api::DeletionState;
use hashfold_model::{Hash, JobId, Set};
use indicatif::HumanBytes;

impl Context {
    pub(super) async fn print_storage(&mut self) -> anyhow::Result<()> {
        let record = self.client.get_storage().await?;
        let format_text = || match record.quota_bytes {
            Some(quota_bytes) => {
                format!("{} of {}", HumanBytes(record.stored_bytes), HumanBytes(quota_bytes))
            }
            None => format!("{}, with no quota", HumanBytes(record.stored_bytes)),
        };
        Ok(self.output.write_record(&record, format_text)?)
    }

    pub(super) async fn release_job(&mut self, job: JobId) -> anyhow::Result<()> {
        let record = self.client.release_job(job).await?;
        let format_text = || match record.is_deferred {
            true => format!("{job}  is shared, and is released when its last share ends"),
            false => format!("{job}  released, {} removed", HumanBytes(record.removed_bytes)),
        };
        Ok(self.output.write_record(&record, format_text)?)
    }

    /// Fails if one of `hashes` is not deleted. Entries that are kept are no failure.
    pub(super) async fn delete_objects(
        &mut self,
        hashes: &[Hash],
        is_recursive: bool,
    ) -> anyhow::Result<ExitStatus> {
        let requested_hashes: Set<&Hash> = hashes.iter().collect();
        let mut status = ExitStatus::Success;
        for record in self.client.delete_objects(hashes, is_recursive).await? {
            if record.status != DeletionState::Deleted && requested_hashes.contains(&record.hash) {
                status = ExitStatus::InvalidInput;
            }
            self.output.write_record(&record, || match record.status {
                DeletionState::Deleted => format!("{}  deleted", record.hash),
                DeletionState::NotFound => format!("{}  not found", record.hash),
                DeletionState::Kept => format!(
                    "{}  kept: {}",
                    record.hash,
                    record.reason.as_deref().unwrap_or_default()
                ),
            })?;
        }
        Ok(status)
    }
}
