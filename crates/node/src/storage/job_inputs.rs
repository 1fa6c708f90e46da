//! Restores the description and the inputs of one job from its packs.

use super::Storage;
use crate::logging::LogError;
use hashfold_archive::find_output_epoch;
use hashfold_control::JobEntry;
use hashfold_model::{Coverage, Hash, JobId, TenantId};
use hashfold_replication::FencingToken;

pub(super) fn find_input_packs(entry: &JobEntry) -> Option<&Coverage> {
    let packs =
        entry.coverage.as_ref().filter(|coverage| matches!(coverage, Coverage::Packs { .. }));
    packs.filter(|coverage| find_output_epoch(coverage).is_none())
}

impl Storage {
    /// The coverage of a job that finished before its inputs were packed, until it expires.
    pub(crate) fn find_output_packs<'a>(&self, entry: &'a JobEntry) -> Option<&'a Coverage> {
        let coverage = entry.coverage.as_ref().filter(|_| self.has_live_packs(entry));
        coverage.filter(|coverage| find_output_epoch(coverage).is_some())
    }

    /// The packs of a job's outputs lack a description that was lost before it ended.
    pub(crate) async fn may_have_packed_description(&self, entry: &JobEntry) -> bool {
        let Some(coverage) = entry.coverage.as_ref().filter(|_| self.has_live_packs(entry)) else {
            return false;
        };
        let hashes = Vec::from_iter(entry.spec.description.find_stored_hash());
        let is_omitted = find_output_epoch(coverage).is_some()
            && self
                .archive
                .find_covered_objects(coverage, &hashes)
                .await
                .is_ok_and(|o| o.is_empty());
        !is_omitted
            && Box::pin(self.archive.find_undecodable_objects(coverage, &hashes)).await.is_empty()
    }

    pub(crate) fn find_coverage(&self, job: JobId) -> Option<(TenantId, Coverage)> {
        let entry = self.control.get_job(job).ok()??;
        Some((entry.spec.tenant, entry.coverage?))
    }

    /// Stores `hashes` again from the job's packs or, if its inputs are in none, from those of other
    /// jobs. It ignores hashes that are in none.
    /// Returns whether any may have been restored.
    pub(crate) async fn restore_job_objects(&self, job: JobId, hashes: &[Hash]) -> bool {
        let Ok(Some(entry)) = self.control.get_job(job) else { return false };
        if find_input_packs(&entry).is_none() {
            return self.restore_from_recent_jobs(entry.spec.tenant, hashes).await
                || self.restore_packed_objects(&entry, hashes).await;
        }
        let kept_hashes = self.omit_version_1_deletions(job, hashes.to_vec()).await;
        self.restore_packed_objects(&entry, &kept_hashes).await;
        !hashes.is_empty()
    }

    /// A job's outputs may have been removed and stored again since its submission.
    pub(crate) fn read_pack_token(&self, entry: &JobEntry) -> FencingToken {
        let tenant = entry.spec.tenant;
        match entry.coverage.as_ref().and_then(find_output_epoch) {
            Some(epoch) => FencingToken { tenant, epoch },
            None => self.read_fencing_token(tenant, entry.id),
        }
    }

    /// Restores those of `hashes` that are in the job's packs. Returns whether there were any.
    pub(super) async fn restore_packed_objects(&self, entry: &JobEntry, hashes: &[Hash]) -> bool {
        let Some(coverage) = &entry.coverage else { return false };
        let token = self.read_pack_token(entry);
        let result = self.archive.restore_covered_objects(coverage, token, hashes).await;
        result.log_error("restore from packs").is_some_and(|hashes| !hashes.is_empty())
    }
}
