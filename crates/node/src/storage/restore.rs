//! Restores a tenant's objects from the packs of its jobs after three or more nodes are lost.

use super::Storage;
use crate::logging::LogError;
use crate::types::JobError;
use hashfold_archive::CoveredObjects;
use hashfold_control::{ControlError, JobEntry, Protection};
use hashfold_model::{Coverage, Hash, JobId, Set, TenantId};
use hashfold_replication::FencingToken;

const PAGE_JOB_COUNT: usize = 10_000;

/// The outcome of an attempt to restore objects from packs.
#[derive(Default)]
pub(crate) struct Restoration {
    pub restored_hashes: Set<Hash>,
    /// A read or a write failed, so a pack may still have the other objects.
    pub has_failed: bool,
}

/// The packs of one job or protection.
struct PackSource {
    coverage: Coverage,
    token: FencingToken,
    job: Option<JobId>,
}

impl Storage {
    pub(crate) fn has_live_packs(&self, entry: &JobEntry) -> bool {
        let horizon_ms = self.control.get_pack_horizon_ms();
        matches!(entry.coverage, Some(Coverage::Packs { renewed_at_ms, .. }) if renewed_at_ms >= horizon_ms)
    }

    /// Blocks. The tenant's jobs and then its protections whose packs have not expired, newest first.
    fn read_pack_sources(&self, tenant: TenantId) -> Result<Vec<PackSource>, ControlError> {
        let (horizon_ms, mut sources) = (self.control.get_pack_horizon_ms(), Vec::new());
        // A new job shifts the pages, which repeats entries but omits none.
        for skip_count in (0..).step_by(PAGE_JOB_COUNT) {
            let page = self.control.list_jobs(tenant, skip_count, PAGE_JOB_COUNT)?;
            let has_expired = |entry: &JobEntry| {
                entry.end.as_ref().is_some_and(|end| end.finished_at_ms < horizon_ms)
            };
            let is_last_page = page.iter().all(has_expired);
            for entry in page.into_iter().filter(|entry| self.has_live_packs(entry)) {
                let token = self.read_pack_token(&entry);
                let Some(coverage) = entry.coverage else { continue };
                sources.push(PackSource { coverage, token, job: Some(entry.id) });
            }
            if is_last_page {
                break;
            }
        }
        for Protection { coverage, removal_epoch } in self.control.list_protections(tenant)? {
            let token = FencingToken { tenant, epoch: removal_epoch };
            sources.push(PackSource { coverage, token, job: None });
        }
        Ok(sources)
    }

    async fn list_pack_sources(&self, tenant: TenantId) -> Result<Vec<PackSource>, ControlError> {
        let storage = self.clone();
        self.tasks.run_blocking(move || storage.read_pack_sources(tenant)).await
    }

    /// Those of `hashes` whose record may have been lost, and that a pack may restore for `tenant`.
    /// It reads only manifests.
    pub(crate) async fn find_packed_objects(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Result<CoveredObjects, JobError> {
        let (mut objects, mut hashes) = (CoveredObjects::new(), hashes.to_vec());
        hashes.retain(|hash| self.may_have_lost_record(hash));
        if hashes.is_empty() {
            return Ok(objects);
        }
        for PackSource { coverage, token, .. } in self.list_pack_sources(tenant).await? {
            let result = self.archive.find_covered_objects(&coverage, &hashes).await;
            let convert_error =
                |error| JobError::Unavailable(format!("cannot read a manifest of packs: {error}"));
            for (hash, may_be_upload) in result.map_err(convert_error)? {
                if self.control.read_tombstone(tenant, hash)? <= token.epoch {
                    *objects.entry(hash).or_default() |= may_be_upload;
                }
            }
        }
        Ok(objects)
    }

    /// Stores those of `hashes` again that any recent job or protection of `tenant` packed. Returns
    /// whether there were any.
    pub async fn restore_from_recent_jobs(&self, tenant: TenantId, hashes: &[Hash]) -> bool {
        if hashes.is_empty() || !self.may_have_lost_replicas() {
            return false;
        }
        let mut hashes = hashes.to_vec();
        // Long after a loss, most objects that are missed are intermediates, which no pack has.
        if !self.has_three_nodes_down() {
            let lost_hashes = self.find_lost_objects(&hashes).await;
            // Another tenant may have written a lost record again, without this tenant's grant.
            hashes.retain(|hash| {
                lost_hashes.contains(hash)
                    || self.is_segment_unreachable(hash)
                    || self.was_record_lost(hash)
            });
        }
        !hashes.is_empty()
            && !self.restore_from_packs(tenant, hashes).await.restored_hashes.is_empty()
    }

    pub(crate) async fn restore_from_packs(
        &self,
        tenant: TenantId,
        mut lost_hashes: Vec<Hash>,
    ) -> Restoration {
        let sources = self.list_pack_sources(tenant).await.log_error("list the packs of a tenant");
        let mut restoration = Restoration { has_failed: sources.is_none(), ..Default::default() };
        for PackSource { coverage, token, job } in sources.into_iter().flatten() {
            let mut hashes = lost_hashes.clone();
            if let Some(job) = job {
                hashes = self.omit_version_1_deletions(job, hashes).await;
            }
            let restoring = self.archive.restore_covered_objects(&coverage, token, &hashes);
            match restoring.await.log_error("restore from packs") {
                Some(hashes) => restoration.restored_hashes.extend(hashes),
                None => restoration.has_failed = true,
            }
            lost_hashes.retain(|hash| !restoration.restored_hashes.contains(hash));
            if lost_hashes.is_empty() {
                break;
            }
        }
        restoration
    }
}
