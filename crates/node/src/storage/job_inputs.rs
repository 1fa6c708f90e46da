//! Restores the description and the inputs of one job from its packs.

use super::Storage;
use super::restore::Restoration;
use crate::types::{JobSettings, list_stored_objects};
use hashfold_control::{Attachment, JobEntry};
use hashfold_model::{Coverage, Graph, Hash, JobId, TenantId};

impl Storage {
    pub(crate) fn find_coverage(&self, job: JobId) -> Option<(TenantId, Coverage)> {
        let entry = self.control.get_job(job).ok()??;
        Some((entry.spec.tenant, entry.coverage?))
    }

    /// Stores `hashes` again from the job's packs or, before its acceptance, from those of other
    /// jobs. It ignores hashes that are in none.
    /// Returns whether any may have been restored.
    pub(crate) async fn restore_job_objects(&self, job: JobId, hashes: &[Hash]) -> bool {
        let Ok(Some(entry)) = self.control.get_job(job) else { return false };
        if !matches!(entry.coverage, Some(Coverage::Packs { .. })) {
            return self.restore_from_recent_jobs(entry.spec.tenant, hashes).await;
        }
        let kept_hashes = self.omit_removed_objects(job, hashes.to_vec()).await;
        self.restore_packed_objects(&entry, &kept_hashes).await;
        !hashes.is_empty()
    }

    /// The packs of an ended job also have the objects that its tenant has removed since. A check
    /// or a review of the job must not bring those back.
    async fn omit_removed_objects(&self, job: JobId, mut hashes: Vec<Hash>) -> Vec<Hash> {
        let Ok(Some(entry @ JobEntry { end: Some(_), .. })) = self.control.get_job(job) else {
            return hashes;
        };
        let (tenant, epoch) =
            (entry.spec.tenant, JobSettings::from_entry(&entry).options.removal_epoch);
        let has_later_tombstone =
            |hash: &Hash| self.control.read_tombstone(tenant, *hash).map_or(true, |e| e > epoch);
        let candidates = Vec::from_iter(hashes.iter().copied().filter(has_later_tombstone));
        if !candidates.is_empty() {
            let removed_hashes = self.replication.find_deleted_objects(tenant, &candidates).await;
            hashes.retain(|hash| !removed_hashes.contains(hash));
        }
        hashes
    }

    /// Restores those of `hashes` that are in the job's packs.
    pub(crate) async fn restore_packed_objects(
        &self,
        entry: &JobEntry,
        hashes: &[Hash],
    ) -> Restoration {
        let is_description = |hash: &Hash| matches!(entry.spec.description, Attachment::Stored(d) if d.hash == *hash);
        let (descriptions, inputs): (Vec<Hash>, Vec<Hash>) =
            hashes.iter().copied().partition(is_description);
        let mut restoration = self.restore_with_grant(entry, &descriptions, true).await;
        let inputs = self.omit_version_1_deletions(entry, inputs).await;
        restoration.merge_from(self.restore_with_grant(entry, &inputs, false).await);
        restoration
    }

    /// Restores `hashes` from the job's packs as descriptions or as inputs, without any check.
    pub(crate) async fn restore_with_grant(
        &self,
        entry: &JobEntry,
        hashes: &[Hash],
        is_description: bool,
    ) -> Restoration {
        let Some(coverage) = &entry.coverage else { return Restoration::default() };
        let grant = self.replication.create_restoration_grant(entry.spec.tenant, is_description);
        let restoring = self.archive.restore_covered_objects(coverage, grant, hashes);
        Restoration::from_result(restoring.await)
    }

    /// Like [`Self::restore_job_objects`], but only if one of `hashes` is still lost, and then also
    /// restores every other lost input of `graph`. Inputs are lost together, and a step reports
    /// only one at a time.
    pub(crate) async fn restore_job_inputs(
        &self,
        job: JobId,
        graph: &Graph,
        hashes: &[Hash],
    ) -> bool {
        let Some((tenant, coverage @ Coverage::Packs { .. })) = self.find_coverage(job) else {
            return self.restore_job_objects(job, hashes).await;
        };
        let restoring = async {
            let mut roots = self.archive.list_lost_objects(&coverage, tenant, hashes).await?;
            if roots.is_empty() {
                return Ok(());
            }
            tracing::info!(%job, lost_count = roots.len(), "restoring the job's inputs");
            roots.extend(list_stored_objects(graph).map(|(_, hash)| hash));
            let mut roots = self.omit_removed_objects(job, roots).await;
            if let Ok(Some(entry)) = self.control.get_job(job) {
                roots = self.omit_version_1_deletions(&entry, roots).await;
            }
            self.archive.restore_lost_objects(&coverage, tenant, roots).await
        };
        if let Err(error) = restoring.await {
            tracing::debug!(%job, %error, "not every lost input was restored from packs");
        }
        !hashes.is_empty()
    }
}
