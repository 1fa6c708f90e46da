//! Logs the objects that were granted again after their removal, under a release that did not log that.
//!
//! Until then their tombstones prove no absence, so without a record they count as lost.

use super::guard::{MAX_ENTRY_HASH_COUNT, RemovalGuard};
use super::{Retention, create_unavailable_error};
use crate::storage::ObjectStatus;
use crate::types::JobError;
use hashfold_control::{Command, RetentionCommand};
use hashfold_model::{Hash, TenantId};

/// Bounds the rows that are read between two log entries.
const MAX_BATCH_EPOCH_COUNT: u64 = 1024;

impl Retention {
    /// The removals of the earlier release must have ended.
    pub(super) async fn log_earlier_regrants(&self, tenant: TenantId) -> Result<(), JobError> {
        let mut epoch = self.control.get_retention_status(tenant).unlogged_regrant_epoch;
        while epoch > 0 {
            let (min_epoch, mut hashes) = (epoch.saturating_sub(MAX_BATCH_EPOCH_COUNT), Vec::new());
            while epoch > min_epoch && hashes.len() < MAX_ENTRY_HASH_COUNT {
                hashes.extend(self.control.read_removal(tenant, epoch)?);
                epoch -= 1;
            }
            for hashes in hashes.chunks(MAX_ENTRY_HASH_COUNT) {
                let guard = RemovalGuard::new(self, tenant);
                self.log_regrants(guard, &self.list_possible_grants(tenant, hashes).await?).await?;
            }
            let command = RetentionCommand::LimitUnloggedRegrants { epoch };
            self.control.propose(Command::Retention(tenant, command)).await?;
        }
        Ok(())
    }

    /// Those of `hashes` that are granted, or may have been before an unacknowledged loss.
    async fn list_possible_grants(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Result<Vec<Hash>, JobError> {
        let statuses = self.storage.read_grant_statuses(tenant, hashes, true).await;
        let (losses, mut granted_hashes) = (self.maintenance.find_losses(), Vec::new());
        for (hash, status) in hashes.iter().zip(statuses) {
            let may_be_granted = match status {
                ObjectStatus::Readable(_) => true,
                ObjectStatus::Lost => {
                    losses.as_ref().is_none_or(|losses| losses.is_unacknowledged(hash.get_prefix()))
                }
                ObjectStatus::Absent(_) => false,
                ObjectStatus::Unreachable => {
                    return Err(create_unavailable_error(format!("object {hash} is unreachable")));
                }
            };
            granted_hashes.extend(may_be_granted.then_some(*hash));
        }
        Ok(granted_hashes)
    }
}
