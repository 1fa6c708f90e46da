//! Restores a tenant's objects from the packs of its jobs, once no replica or stripe supplies them.

use super::Storage;
use crate::logging::LogError;
use crate::types::JobError;
use hashfold_archive::CoveredObjects;
use hashfold_control::{ControlError, JobEntry, Protection};
use hashfold_model::{Coverage, Hash, JobId, Set, TenantId};
use hashfold_replication::{Availability, FencingToken, LocateError};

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

    /// Those of `hashes`, whose reads have failed, that a pack may supply. The holders' answers decide,
    /// since no count of failed nodes shows whether replicas or shards are left.
    async fn list_unreadable_objects(&self, hashes: &[Hash]) -> Vec<Hash> {
        // A probe would only delay the restoration.
        if hashes.is_empty() || self.has_three_nodes_down() {
            return hashes.to_vec();
        }
        let results = hashes.iter().zip(self.replication.probe_objects(hashes).await);
        let unreadable = results.filter(|(hash, result)| match result {
            Ok(Availability::Unreachable | Availability::Lost) | Err(LocateError::Unavailable) => {
                true
            }
            // An intermediate has no record. Another tenant may have written a lost record again,
            // without this tenant's grant.
            Ok(Availability::Stored) | Err(LocateError::NotFound) => {
                self.is_segment_unreachable(hash) || self.was_record_lost(hash)
            }
        });
        unreadable.map(|(hash, _)| *hash).collect()
    }

    /// Stores those of `hashes` again that are unreadable, and that any recent job or protection of
    /// `tenant` packed. Returns whether there were any.
    pub async fn restore_from_recent_jobs(&self, tenant: TenantId, hashes: &[Hash]) -> bool {
        let hashes = self.list_unreadable_objects(hashes).await;
        !hashes.is_empty()
            && !self.restore_from_packs(tenant, hashes).await.restored_hashes.is_empty()
    }

    /// Restores every packed object whose record was lost. Nothing else names such an object, so a backup
    /// would omit it, and it would vanish with its pack. It continues if the caller stops waiting.
    pub async fn restore_unrecorded_objects(&self) -> Result<(), JobError> {
        let storage = self.clone();
        let restoring = async move {
            let mut restored_index = storage.restored_loss_index.lock().await;
            let create_error = |cause: &dyn std::fmt::Display| {
                JobError::Unavailable(format!("cannot restore objects from packs: {cause}"))
            };
            let losses = storage.maintenance.find_losses().ok_or(ControlError::Unavailable)?;
            if losses.list_lost_ranges().is_empty()
                || losses.get_loss_log_index() <= *restored_index
            {
                return Ok(());
            }
            for tenant in storage.control.list_tenants() {
                let sources = storage.list_pack_sources(tenant.id).await?;
                let coverages = Vec::from_iter(sources.into_iter().map(|source| source.coverage));
                let is_lost = |position| losses.is_lost(position);
                let listing = storage.archive.list_covered_objects(&coverages, &is_lost).await;
                let hashes = listing.map_err(|error| create_error(&error))?;
                let results = storage.locate_in_parts(Some(tenant.id), &hashes).await;
                let unrecorded = hashes.iter().zip(results).filter(|(_, result)| result.is_err());
                let hashes = Vec::from_iter(unrecorded.map(|(hash, _)| *hash));
                if !hashes.is_empty()
                    && storage.restore_from_packs(tenant.id, hashes).await.has_failed
                {
                    return Err(create_error(&"too few nodes are reachable or have free space"));
                }
            }
            *restored_index = losses.get_loss_log_index();
            Ok(())
        };
        let result = self.tasks.spawn_with_result(restoring).await;
        result.unwrap_or_else(|| Err(JobError::Unavailable("the node is stopping".into())))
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
