//! Finds the uploads that are *disputed* after a divergence of the control log.
//!
//! This log has removed such an object, and the lost entries may have uploaded it. No node can tell which
//! request came last (`journal/diverged-logs.md`).

use super::Storage;
use crate::types::JobError;
use hashfold_model::{Hash, Set, TenantId};
use hashfold_replication::RevokedUpload;
use std::ops::Range;

impl Storage {
    /// Those of `hashes` that one of `entries` has removed last and that may have a copy, each with
    /// whether it is disputed.
    pub(crate) async fn find_removed_objects(
        &self,
        entries: &Range<u64>,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Result<Vec<(RevokedUpload, bool)>, JobError> {
        let mut removed_hashes = Vec::new();
        for hash in hashes {
            if self.control.is_removed_in(entries, tenant, *hash)? {
                removed_hashes.push(*hash);
            }
        }
        let uploads = self.replication.find_revoked_uploads(tenant, &removed_hashes).await;
        let uploads = uploads.map_err(|_| {
            JobError::Unavailable("the record of a removed object is unreachable".into())
        })?;
        let classify_upload = |upload: RevokedUpload| {
            let is_disputed = upload.upload_epoch.map_or(Ok(false), |epoch| {
                self.control.may_be_epoch_of_lost_entries(entries.start, tenant, epoch)
            })?;
            Ok((upload, is_disputed))
        };
        uploads.into_iter().map(classify_upload).collect()
    }

    /// Those of `hashes`, which have no valid grant, that are disputed.
    pub(super) async fn find_disputed_hashes(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Result<Set<Hash>, JobError> {
        let Some(entries) = &self.control.get_divergence().open_entries else {
            return Ok(Set::default());
        };
        let objects = self.find_removed_objects(entries, tenant, hashes).await?;
        let disputed = objects.into_iter().filter(|(_, is_disputed)| *is_disputed);
        Ok(disputed.map(|(upload, _)| upload.location.handle.hash).collect())
    }
}
