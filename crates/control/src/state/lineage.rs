//! Keeps a restored cluster apart from the entries that its restore has forgotten.
//!
//! Records that are newer than the restored log can arrive at any time, on a disk that has survived.
//! They name tenants and epochs of the forgotten entries, so the restored cluster skips those.

use super::{RestorePoint, State};
use hashfold_model::TenantId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// These exceed what any cluster uses after a backup.
const SKIPPED_TENANT_COUNT: u32 = 1 << 20;
const SKIPPED_EPOCH_COUNT: u64 = 1 << 32;
/// The highest IDs are those of the cluster's own grants.
const MAX_SKIPPED_TENANT_ID: u32 = u32::MAX / 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Those before [`State::restore_point`], oldest first.
    pub(super) earlier_restore_points: Vec<RestorePoint>,
    /// The lowest ID for a new tenant.
    pub(super) min_tenant_id: u32,
    skipped_epochs: BTreeMap<TenantId, SkippedEpochs>,
}

/// The epochs of one tenant that had no removal: for each restore, those after the tenant's epoch then.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkippedEpochs(Vec<u64>);

impl SkippedEpochs {
    /// The epoch of the removal that follows `epoch`.
    pub fn find_next_epoch(&self, epoch: u64) -> u64 {
        self.0.iter().fold(epoch + 1, |next, start| {
            let last = start + SKIPPED_EPOCH_COUNT;
            if (start + 1..=last).contains(&next) { last + 1 } else { next }
        })
    }
}

impl State {
    /// Oldest first.
    pub(crate) fn list_restore_points(&self) -> Vec<RestorePoint> {
        self.lineage.earlier_restore_points.iter().copied().chain(self.restore_point).collect()
    }

    pub(crate) fn find_restore_point(&self, cluster_id: u64) -> Option<RestorePoint> {
        self.list_restore_points().into_iter().find(|point| point.cluster_id == cluster_id)
    }

    pub(super) fn get_next_tenant_id(&self) -> TenantId {
        let next_id = self.tenants.last().map_or(0, |tenant| tenant.id.0 + 1);
        let next_id = next_id.max(self.lineage.min_tenant_id);
        let skipped_count = self.generations.count_skipped_tenant_ids();
        TenantId((next_id + skipped_count).min(MAX_SKIPPED_TENANT_ID).max(next_id))
    }

    /// Whether `id` can only be that of a tenant which a restore has forgotten. That never changes.
    pub(crate) fn is_tenant_forgotten(&self, id: TenantId) -> bool {
        id.0 < self.lineage.min_tenant_id && self.get_tenant(id).is_err()
    }

    pub(crate) fn get_skipped_epochs(&self, tenant: TenantId) -> SkippedEpochs {
        self.lineage.skipped_epochs.get(&tenant).cloned().unwrap_or_default()
    }

    pub(crate) fn has_removals(&self, tenant: TenantId) -> bool {
        let restore_count = self.lineage.skipped_epochs.get(&tenant).map_or(0, |s| s.0.len());
        let skipped_count = restore_count as u64 * SKIPPED_EPOCH_COUNT
            + self.generations.count_empty_epochs(tenant);
        self.get_tenant(tenant).is_ok_and(|entry| entry.deletion_epoch > skipped_count)
    }

    /// Every kind of restore calls this. It also aborts the open removals, whose nodes have stopped.
    pub(super) fn skip_forgotten_identifiers(&mut self) {
        let next_id = self.get_next_tenant_id().0;
        let lineage = Arc::make_mut(&mut self.lineage);
        lineage.min_tenant_id = (next_id + SKIPPED_TENANT_COUNT).min(MAX_SKIPPED_TENANT_ID);
        for tenant in Arc::make_mut(&mut self.tenants).iter_mut().map(Arc::make_mut) {
            lineage.skipped_epochs.entry(tenant.id).or_default().0.push(tenant.deletion_epoch);
            tenant.deletion_epoch += SKIPPED_EPOCH_COUNT;
        }
        for retention in Arc::make_mut(&mut self.retention).tenants.values_mut() {
            Arc::make_mut(retention).open_removal = None;
        }
    }
}
