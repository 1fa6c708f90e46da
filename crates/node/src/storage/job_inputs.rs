//! Restores the description and the inputs of one job from its packs.

use super::Storage;
use crate::logging::LogError;
use crate::types::list_stored_objects;
use hashfold_control::JobEntry;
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
        let kept_hashes = self.omit_version_1_deletions(job, hashes.to_vec()).await;
        self.restore_packed_objects(&entry, &kept_hashes).await;
        !hashes.is_empty()
    }

    /// Restores those of `hashes` that are in the job's packs.
    pub(super) async fn restore_packed_objects(&self, entry: &JobEntry, hashes: &[Hash]) {
        let Some(coverage) = &entry.coverage else { return };
        let token = self.read_fencing_token(entry.spec.tenant, entry.id);
        let result = self.archive.restore_covered_objects(coverage, token, hashes).await;
        result.log_error("restore from packs");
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
            let roots = self.omit_version_1_deletions(job, roots).await;
            let token = self.read_fencing_token(tenant, job);
            self.archive.restore_lost_objects(&coverage, token, roots).await
        };
        if let Err(error) = restoring.await {
            tracing::debug!(%job, %error, "not every lost input was restored from packs");
        }
        !hashes.is_empty()
    }
}
