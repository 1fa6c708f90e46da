//! Restores a tenant's objects from the packs of its jobs after three or more nodes are lost.

use super::Storage;
use crate::logging::LogError;
use crate::types::JobSettings;
use hashfold_archive::ArchiveError;
use hashfold_control::JobEntry;
use hashfold_model::{Coverage, Hash, Location, Member, REPLICA_COUNT, Set, TenantId};
use hashfold_replication::LocateError;

const PAGE_JOB_COUNT: usize = 10_000;

/// The outcome of an attempt to restore objects from packs.
#[derive(Default)]
pub(crate) struct Restoration {
    pub restored_hashes: Set<Hash>,
    /// A read or a write failed, so a pack may still have the other objects.
    pub has_failed: bool,
}

impl Restoration {
    pub fn from_result(result: Result<Set<Hash>, ArchiveError>) -> Self {
        let hashes = result.log_error("restore from packs");
        Self { has_failed: hashes.is_none(), restored_hashes: hashes.unwrap_or_default() }
    }

    pub fn merge_from(&mut self, other: Self) {
        self.restored_hashes.extend(other.restored_hashes);
        self.has_failed |= other.has_failed;
    }
}

impl Storage {
    pub(crate) fn may_have_lost_replicas(&self) -> bool {
        self.has_three_nodes_down() || self.has_losses()
    }

    pub(crate) fn has_losses(&self) -> bool {
        self.maintenance.find_losses().is_some_and(|losses| losses.has_any())
    }

    /// Whether each usual holder of the record of `key` is down, or lost and not yet repaired.
    pub(crate) fn is_segment_unreachable(&self, key: &Hash) -> bool {
        self.maintenance.find_losses().is_some_and(|losses| losses.is_unreachable(key.get_prefix()))
    }

    /// A node whose data is repaired does not count.
    pub(crate) fn has_three_nodes_down(&self) -> bool {
        let view = self.get_view();
        // This node counts too if it is marked down, since others then pass over its replicas.
        let is_lost = |member: &&Member| !member.is_up || !self.is_reachable(&view, member.index);
        let members =
            view.members().iter().filter(|member| member.is_up || !view.is_stable(member.index));
        members.filter(is_lost).count() >= REPLICA_COUNT
    }

    pub(crate) fn has_live_packs(&self, entry: &JobEntry) -> bool {
        let horizon_ms = self.control.get_pack_horizon_ms();
        matches!(entry.coverage, Some(Coverage::Packs { renewed_at_ms, .. }) if renewed_at_ms >= horizon_ms)
    }

    /// The tenant's jobs whose packs have not expired, newest first.
    async fn list_packed_jobs(&self, tenant: TenantId) -> Vec<JobEntry> {
        let (horizon_ms, mut jobs) = (self.control.get_pack_horizon_ms(), Vec::new());
        // A new job shifts the pages, which repeats entries but omits none.
        for skip_count in (0..).step_by(PAGE_JOB_COUNT) {
            let control = self.control.clone();
            let list_jobs = move || control.list_jobs(tenant, skip_count, PAGE_JOB_COUNT);
            let page = self.tasks.run_blocking(list_jobs).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot list the jobs whose packs may have lost objects");
                Vec::new()
            });
            let has_expired = |entry: &JobEntry| {
                entry.end.as_ref().is_some_and(|end| end.finished_at_ms < horizon_ms)
            };
            let is_last_page = page.iter().all(has_expired);
            jobs.extend(page.into_iter().filter(|entry| self.has_live_packs(entry)));
            if is_last_page {
                break;
            }
        }
        jobs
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
        let deleted_hashes = self.replication.find_deleted_objects(tenant, &lost_hashes).await;
        let mut restoration = Restoration::default();
        // A job or a protection that follows an object's last removal proves that it was uploaded again.
        let list_granted = |hashes: &[Hash], removal_epoch: u64| {
            let is_granted = |hash: &Hash| {
                let tombstone = || self.control.read_tombstone(tenant, *hash);
                !deleted_hashes.contains(hash)
                    || tombstone().is_ok_and(|epoch| (1..=removal_epoch).contains(&epoch))
            };
            Vec::from_iter(hashes.iter().copied().filter(is_granted))
        };
        for entry in self.list_packed_jobs(tenant).await {
            let epoch = JobSettings::from_entry(&entry).options.removal_epoch;
            let hashes = list_granted(&lost_hashes, epoch);
            restoration.merge_from(self.restore_packed_objects(&entry, &hashes).await);
            lost_hashes.retain(|hash| !restoration.restored_hashes.contains(hash));
            if lost_hashes.is_empty() {
                return restoration;
            }
        }
        let control = self.control.clone();
        let listing = self.tasks.run_blocking(move || control.list_protections(tenant)).await;
        restoration.has_failed |= listing.is_err();
        for protection in listing.log_error("list the protections").unwrap_or_default() {
            let hashes = list_granted(&lost_hashes, protection.removal_epoch);
            let grant = self.replication.create_restoration_grant(tenant, false);
            let restoring =
                self.archive.restore_covered_objects(&protection.coverage, grant, &hashes);
            restoration.merge_from(Restoration::from_result(restoring.await));
            lost_hashes.retain(|hash| !restoration.restored_hashes.contains(hash));
        }
        restoration
    }

    /// Locates objects of `tenant`, first restoring those whose record or replicas are unreachable.
    pub async fn locate_or_restore_objects(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Vec<Result<Location, LocateError>> {
        let mut results = self.locate_in_parts(Some(tenant), hashes).await;
        if !self.may_have_lost_replicas() {
            return results;
        }
        let (view, losses) = (self.get_view(), self.maintenance.find_losses());
        let may_lack_record = |hash: &Hash| {
            let position = hash.get_prefix();
            losses.as_ref().is_some_and(|l| l.was_lost(position) || l.is_unreachable(position))
        };
        let is_lost = |(hash, result): &(&Hash, &Result<Location, LocateError>)| match result {
            Ok(location) => !location.holders.iter().any(|node| self.is_reachable(&view, *node)),
            Err(error) => *error == LocateError::Unavailable || may_lack_record(hash),
        };
        let lost = hashes.iter().zip(&results).filter(is_lost);
        let lost_hashes: Vec<Hash> = lost.map(|(hash, _)| *hash).collect();
        if self.restore_from_recent_jobs(tenant, &lost_hashes).await {
            results = self.locate_in_parts(Some(tenant), hashes).await;
        }
        // The empty disks of two holders do not show what the third has.
        for (hash, result) in hashes.iter().zip(&mut results) {
            let is_unreachable =
                losses.as_ref().is_some_and(|l| l.is_unreachable(hash.get_prefix()));
            if result.is_err() && is_unreachable {
                *result = Err(LocateError::Unavailable);
            }
        }
        results
    }
}
