//! Uses the packs of finished jobs after three or more nodes are lost.
//!
//! Recovery is on demand: in a large cluster three nodes are often down, and usually return.
//! It never restores an object whose record says that it is absent, since that may be deleted.

use super::attachments::Description;
use crate::Node;
use hashfold_control::JobEntry;
use hashfold_model::{Coverage, Graph, Hash, Location, REPLICA_COUNT, StepIndex, TenantId};
use hashfold_replication::LocateError;
use std::sync::Arc;

/// The number of a tenant's newest jobs that are searched.
const MAX_SEARCHED_JOB_COUNT: usize = 10_000;

impl Node {
    pub(super) fn may_have_lost_replicas(&self) -> bool {
        let view = self.get_view();
        let members = view.members().iter();
        members.filter(|member| !self.is_reachable(&view, member.index)).count() >= REPLICA_COUNT
    }

    /// The tenant's jobs whose packs have not expired, newest first.
    async fn list_packed_jobs(&self, tenant: TenantId) -> Vec<JobEntry> {
        let (control, horizon_ms) = (self.control.clone(), self.control.get_pack_horizon_ms());
        let list_jobs = move || control.list_jobs(tenant, 0, MAX_SEARCHED_JOB_COUNT);
        let mut jobs = self.tasks.run_blocking(list_jobs).await.unwrap_or_default();
        jobs.retain(|entry| {
            matches!(entry.coverage, Some(Coverage::Packs { renewed_at_ms, .. }) if renewed_at_ms >= horizon_ms)
        });
        jobs
    }

    /// Stores those of `hashes` again that any recent job of `tenant` packed. Returns whether there
    /// were any.
    pub(super) async fn restore_from_recent_jobs(&self, tenant: TenantId, hashes: &[Hash]) -> bool {
        if hashes.is_empty() || !self.may_have_lost_replicas() {
            return false;
        }
        let mut lost_hashes = hashes.to_vec();
        for coverage in self.list_packed_jobs(tenant).await.into_iter().filter_map(|e| e.coverage) {
            match self.archive.restore_covered_objects(&coverage, tenant, &lost_hashes).await {
                Ok(restored) => lost_hashes.retain(|hash| !restored.contains(hash)),
                Err(error) => tracing::debug!(%error, "cannot read the packs of a recent job"),
            }
            if lost_hashes.is_empty() {
                break;
            }
        }
        lost_hashes.len() < hashes.len()
    }

    /// Locates objects of `tenant`, first restoring those whose record or replicas are unreachable.
    pub async fn locate_or_restore_objects(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Vec<Result<Location, LocateError>> {
        let results = self.locate_in_parts(Some(tenant), hashes).await;
        if !self.may_have_lost_replicas() {
            return results;
        }
        let view = self.get_view();
        let is_lost = |result: &Result<Location, LocateError>| match result {
            Ok(location) => !location.holders.iter().any(|node| self.is_reachable(&view, *node)),
            Err(error) => *error == LocateError::Unavailable,
        };
        let lost = hashes.iter().zip(&results).filter(|(_, result)| is_lost(result));
        let lost_hashes: Vec<Hash> = lost.map(|(hash, _)| *hash).collect();
        match self.restore_from_recent_jobs(tenant, &lost_hashes).await {
            true => self.replication.locate_objects(Some(tenant), hashes).await,
            false => results,
        }
    }

    /// Finds a step whose record is unreachable in the descriptions of recent jobs.
    pub(super) async fn search_recent_jobs(
        &self,
        tenant: TenantId,
        computation: Hash,
    ) -> Option<(Arc<Graph>, StepIndex)> {
        for entry in self.list_packed_jobs(tenant).await {
            let Ok(graph) = self.load_job_graph(&entry).await else { continue };
            let Description { graph, hashes } = self.hash_description(graph).await;
            if let Some(step) = hashes.iter().position(|hash| *hash == computation) {
                return Some((graph, step as StepIndex));
            }
        }
        None
    }
}
