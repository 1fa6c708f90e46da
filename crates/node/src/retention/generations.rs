//! Gives clients their epoch tokens, and ends an epoch whose deletions the log may have lost.

use super::Retention;
use crate::types::JobError;
use hashfold_control::{Command, EpochToken, RetentionCommand};
use hashfold_model::TenantId;

impl Retention {
    /// The epoch for an upload that starts now. It follows every confirmed deletion, even one that a
    /// rollback has taken from the log.
    pub(super) async fn read_upload_epoch(&self, tenant: TenantId) -> Result<u64, JobError> {
        self.control.wait_for_read_barrier().await?;
        self.enter_generation(tenant).await?;
        Ok(self.get_closed_epoch(tenant))
    }

    /// Precedes each upload and removal, whose epoch a token of lost entries would otherwise cover.
    pub(super) async fn enter_generation(&self, tenant: TenantId) -> Result<(), JobError> {
        if !self.control.is_in_generation(tenant) {
            let command = Command::Retention(tenant, RetentionCommand::EnterGeneration);
            self.control.propose(command).await?;
        }
        Ok(())
    }

    /// The token for every attempt of an upload or a deletion that starts now.
    pub async fn issue_epoch_token(&self, tenant: TenantId) -> Result<EpochToken, JobError> {
        self.read_upload_epoch(tenant).await?;
        Ok(self.control.create_epoch_token(tenant))
    }

    /// The `max_epoch` for a deletion with `token`.
    pub async fn resolve_epoch_token(
        &self,
        tenant: TenantId,
        token: EpochToken,
    ) -> Result<u64, JobError> {
        // A concurrent upload must not get an epoch that a token of lost entries covers.
        self.read_upload_epoch(tenant).await?;
        self.control.resolve_epoch_token(tenant, token).ok_or_else(|| {
            JobError::Refused(format!(
                "epoch {} is unknown, or too many restarts old; repeat the deletion with a new epoch",
                token.0
            ))
        })
    }
}
