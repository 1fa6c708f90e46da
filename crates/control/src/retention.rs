//! Reads of roots, pins and tombstones. All are local, and current only after a read barrier.

use crate::record::{Records, RetentionKey, Value, derive_tenant_job_key};
use crate::state::{SkippedEpochs, State};
use crate::{Control, ControlError, JobEntry, Protection, RootSet, TenantRetention, TreeRoot};
use hashfold_model::{Hash, JobId, TenantId, WriteCondition};
use std::sync::Arc;

/// A listing ends after this many expired protections in a row. They do not expire in order, since
/// each has the time of its oldest pack.
const MAX_EXPIRED_PROTECTION_COUNT: usize = 10_000;

/// A tenant's roots and removals at one log index.
#[derive(Clone, Debug)]
pub struct RetentionStatus {
    pub tenant: TenantId,
    /// That of the last removal that has begun. A restore raises it too.
    pub epoch: u64,
    pub has_removals: bool,
    skipped_epochs: SkippedEpochs,
    pub job_count: u64,
    pub ref_root_count: u64,
    /// The tenant may have uploaded trees that are in no root.
    pub needs_migration: bool,
    /// An object with a tombstone of at most this epoch may have been granted again without a log entry.
    pub unlogged_regrant_epoch: u64,
    pub retention: Arc<TenantRetention>,
}

impl RetentionStatus {
    pub(crate) fn from_state(state: &State, tenant: TenantId) -> Self {
        let (epoch, job_count) = state
            .get_tenant(tenant)
            .map_or((0, 0), |entry| (entry.deletion_epoch, entry.job_count));
        let retention = state.retention.tenants.get(&tenant).cloned().unwrap_or_default();
        let needs_migration = !state.retention.has_only_rooted_trees && !retention.has_migrated;
        let ref_root_count = state.refs.get(&tenant).map_or(0, |refs| refs.root_count);
        let (has_removals, skipped_epochs) =
            (state.has_removals(tenant), state.get_skipped_epochs(tenant));
        Self {
            tenant,
            epoch,
            has_removals,
            skipped_epochs,
            job_count,
            ref_root_count,
            needs_migration,
            unlogged_regrant_epoch: state.get_unlogged_regrant_epoch(tenant),
            retention,
        }
    }

    /// The epochs of the removals after `epoch` that have begun.
    pub fn iterate_later_epochs(&self, epoch: u64) -> impl Iterator<Item = u64> {
        let find_next = |epoch: &u64| Some(self.skipped_epochs.find_next_epoch(*epoch));
        std::iter::successors(find_next(&epoch), find_next).take_while(|next| *next <= self.epoch)
    }

    /// The removals through this epoch have ended.
    pub fn get_closed_epoch(&self) -> u64 {
        self.epoch - u64::from(self.retention.open_removal.is_some())
    }

    pub fn list_roots(&self) -> RootSet {
        RootSet::from_counts(self.job_count, self.retention.tree_root_count)
            .with_refs(self.ref_root_count)
    }

    pub fn list_unindexed_roots(&self) -> RootSet {
        self.list_roots().subtract_roots(&self.retention.indexed_roots)
    }
}

impl State {
    pub(crate) fn compute_write_condition(&self) -> WriteCondition {
        let begun_count: u64 = self.tenants.iter().map(|tenant| tenant.deletion_epoch).sum();
        let open_removals = self.retention.tenants.values().filter_map(|entry| entry.open_removal);
        let removal_count = begun_count - open_removals.count() as u64;
        WriteCondition { view_version: self.membership.version, removal_count }
    }
}

impl Control {
    pub fn get_retention_status(&self, tenant: TenantId) -> RetentionStatus {
        RetentionStatus::from_state(&self.shared.state.borrow(), tenant)
    }

    pub fn list_retention_statuses(&self) -> Vec<RetentionStatus> {
        let state = self.shared.state.borrow();
        state.tenants.iter().map(|tenant| RetentionStatus::from_state(&state, tenant.id)).collect()
    }

    pub fn compute_write_condition(&self) -> WriteCondition {
        self.shared.state.borrow().compute_write_condition()
    }

    pub fn get_expiry_clock_ms(&self) -> u64 {
        self.shared.state.borrow().retention.clock_ms
    }

    pub(crate) fn read_row(&self, key: Hash) -> Result<Option<Value>, ControlError> {
        let record = self.shared.table.read_table(|table| table.get_record(key))?;
        Ok(record.map(|record| record.value))
    }

    fn has_removals(&self, tenant: TenantId) -> bool {
        self.shared.state.borrow().has_removals(tenant)
    }

    /// The epoch in which `tenant` last removed the object, or 0. A tenant that a restore has forgotten
    /// has removed every object in the greatest epoch.
    pub fn read_tombstone(&self, tenant: TenantId, hash: Hash) -> Result<u64, ControlError> {
        if !self.has_removals(tenant) {
            let is_forgotten = self.shared.state.borrow().is_tenant_forgotten(tenant);
            return Ok(if is_forgotten { u64::MAX } else { 0 });
        }
        Ok(match self.read_row(RetentionKey::Tombstone(hash).derive_key(tenant))? {
            Some(Value::Tombstone(epoch)) => epoch,
            _ => 0,
        })
    }

    /// The epoch of the blob's `AddUploads`, unless a removal has followed it.
    pub fn read_logged_upload(
        &self,
        tenant: TenantId,
        hash: Hash,
    ) -> Result<Option<u64>, ControlError> {
        Ok(match self.read_row(RetentionKey::Upload(hash).derive_key(tenant))? {
            Some(Value::Upload(epoch)) if epoch >= self.read_tombstone(tenant, hash)? => {
                Some(epoch)
            }
            _ => None,
        })
    }

    /// Whether the object has an `AddBorrowings` that no removal has followed.
    pub fn is_borrowed(&self, tenant: TenantId, hash: Hash) -> Result<bool, ControlError> {
        Ok(match self.read_row(RetentionKey::Borrowing(hash).derive_key(tenant))? {
            Some(Value::Borrowing(epoch)) => epoch >= self.read_tombstone(tenant, hash)?,
            _ => false,
        })
    }

    /// The epoch of the tree's `ClassifyTrees`, unless a removal of the tree has followed it.
    pub fn read_classification(
        &self,
        tenant: TenantId,
        tree: Hash,
    ) -> Result<Option<u64>, ControlError> {
        Ok(match self.read_row(RetentionKey::Classification(tree).derive_key(tenant))? {
            Some(Value::Classification(epoch)) if epoch >= self.read_tombstone(tenant, tree)? => {
                Some(epoch)
            }
            _ => None,
        })
    }

    /// The object's tombstone, unless it has none or an `AddRegrants` has followed it.
    pub fn read_unsuperseded_tombstone(
        &self,
        tenant: TenantId,
        hash: Hash,
    ) -> Result<Option<u64>, ControlError> {
        let tombstone = self.read_tombstone(tenant, hash)?;
        if tombstone == 0 {
            return Ok(None);
        }
        Ok(match self.read_row(RetentionKey::Regrant(hash).derive_key(tenant))? {
            Some(Value::Regrant(epoch)) if epoch >= tombstone => None,
            _ => Some(tombstone),
        })
    }

    /// Whether the log proves that the object was removed, and not granted again.
    pub fn has_final_tombstone(&self, tenant: TenantId, hash: Hash) -> bool {
        // Before the rows, so that they have every regrant after this epoch.
        let unlogged_epoch = self.shared.state.borrow().get_unlogged_regrant_epoch(tenant);
        let tombstone = self.read_unsuperseded_tombstone(tenant, hash);
        matches!(tombstone, Ok(Some(epoch)) if epoch > unlogged_epoch)
    }

    /// Whether the tenant's first removal was a deletion of store format 1, which announced nothing.
    pub fn has_version_1_deletions(&self, tenant: TenantId) -> Result<bool, ControlError> {
        let first_epoch = self.shared.state.borrow().get_skipped_epochs(tenant).find_next_epoch(0);
        let key = RetentionKey::Removal(first_epoch).derive_key(tenant);
        Ok(self.has_removals(tenant) && self.read_row(key)?.is_none())
    }

    pub fn is_job_released(&self, tenant: TenantId, job: JobId) -> Result<bool, ControlError> {
        let key = RetentionKey::Release(job).derive_key(tenant);
        Ok(self.has_removals(tenant) && self.read_row(key)?.is_some())
    }

    /// The objects that the removal of `epoch` announced.
    pub fn read_removal(&self, tenant: TenantId, epoch: u64) -> Result<Vec<Hash>, ControlError> {
        Ok(match self.read_row(RetentionKey::Removal(epoch).derive_key(tenant))? {
            Some(Value::Removal(hashes)) => hashes,
            _ => Vec::new(),
        })
    }

    /// The indexed roots that may need an object with `pin`. Empty if the pin was never committed.
    pub fn read_pin_roots(&self, tenant: TenantId, pin: u64) -> Result<RootSet, ControlError> {
        Ok(match self.read_row(RetentionKey::Pin(pin).derive_key(tenant))? {
            Some(Value::PinRoots(roots)) => roots,
            _ => RootSet::default(),
        })
    }

    pub fn read_tree_root(&self, tenant: TenantId, ordinal: u64) -> Result<TreeRoot, ControlError> {
        match self.read_row(RetentionKey::TreeRoot(ordinal).derive_key(tenant))? {
            Some(Value::TreeRoot(root)) => Ok(root),
            _ => Err(ControlError::Unavailable),
        }
    }

    /// The tenant's protections whose packs have not expired, newest first.
    pub fn list_protections(&self, tenant: TenantId) -> Result<Vec<Protection>, ControlError> {
        let count = self.shared.state.borrow().protection_counts.get(&tenant).copied();
        let (horizon_ms, mut protections) = (self.get_pack_horizon_ms(), Vec::new());
        let mut expired_count = 0;
        for ordinal in (0..count.unwrap_or(0)).rev() {
            let key = RetentionKey::Protection(ordinal).derive_key(tenant);
            let Some(Value::Protection(protection)) = self.read_row(key)? else {
                return Err(ControlError::Unavailable);
            };
            if protection.coverage.get_max_pack_horizon_ms() >= horizon_ms {
                protections.push(*protection);
                expired_count = 0;
            } else if expired_count == MAX_EXPIRED_PROTECTION_COUNT {
                break;
            } else {
                expired_count += 1;
            }
        }
        Ok(protections)
    }

    pub fn read_job_root(&self, tenant: TenantId, ordinal: u64) -> Result<JobEntry, ControlError> {
        match self.read_row(derive_tenant_job_key(tenant, ordinal))? {
            Some(Value::TenantJob(job)) => self.get_job(job)?.ok_or(ControlError::Unavailable),
            _ => Err(ControlError::Unavailable),
        }
    }
}
