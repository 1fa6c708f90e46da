//! A tenant's right to an object, which lasts until a tombstone of a later epoch.

use hashfold_model::{Layout, StoragePolicy, TenantId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The pin of a grant that was rebuilt after its record was lost. Any root may need the object.
pub const UNKNOWN_PIN: u64 = 0;
/// No tenant has this ID. Its revoked grant marks an object whose copies had no record.
const ABANDONMENT_TENANT: TenantId = TenantId(u32::MAX);
/// No tenant has this ID, so no quota counts its objects, and no tenant can read or remove one.
const INTERNAL_TENANT: TenantId = TenantId(u32::MAX - 1);

/// The last epoch in which a writer is known to have been entitled to its objects. Any later
/// tombstone revokes what it writes, however late the write is.
///
/// Only a client's upload may take the current epoch. A job or a pack takes that of its log entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FencingToken {
    pub tenant: TenantId,
    pub epoch: u64,
}

impl FencingToken {
    /// The grant for a job's result, description or report.
    pub fn create_root_grant(self) -> Grant {
        Grant::for_root(self.tenant, self.epoch)
    }

    /// The grant for an object whose record is lost or unreachable. With `may_be_upload`, only a
    /// deletion removes the object.
    pub fn create_restoration_grant(self, may_be_upload: bool) -> Grant {
        let (grant, epoch) = (Grant::for_pin(self.tenant, UNKNOWN_PIN), Some(self.epoch));
        match may_be_upload {
            true => Grant { restoration_epoch: epoch, ..grant },
            false => Grant { root_epoch: epoch, ..grant },
        }
    }
}

/// Replicas keep the greatest of each epoch, and the union of the pins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub tenant: TenantId,
    /// When the tenant last uploaded the object. Only a deletion removes an upload.
    upload_epoch: Option<u64>,
    /// When a client last sent the object as a job's input. A release or a deletion can remove it.
    input_epoch: Option<u64>,
    /// When the object was last stored for a root. Releasing that root can remove it.
    root_epoch: Option<u64>,
    /// When the object was last stored again without its record, which may have shown an upload.
    restoration_epoch: Option<u64>,
    /// The counter of record format 1: even for an upload, and odd after its deletion.
    version_1_counter: Option<u32>,
    /// Sorted. The control log maps each pin to the roots that may need the object.
    pub pins: SmallVec<[u64; 1]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GrantState {
    Revoked,
    /// The object is a result, a description or a report, or was restored.
    HeldForRoot,
    Input,
    Uploaded,
}

/// The layout of record format 1.
#[derive(Deserialize)]
pub(super) struct GrantV1 {
    tenant: TenantId,
    counter: u32,
    is_result: bool,
}

impl From<GrantV1> for Grant {
    fn from(GrantV1 { tenant, counter, is_result }: GrantV1) -> Self {
        Self {
            root_epoch: is_result.then_some(0),
            version_1_counter: Some(counter),
            ..Self::new(tenant)
        }
    }
}

impl Grant {
    /// Grants nothing.
    pub(crate) fn new(tenant: TenantId) -> Self {
        Self {
            tenant,
            upload_epoch: None,
            input_epoch: None,
            root_epoch: None,
            restoration_epoch: None,
            version_1_counter: None,
            pins: SmallVec::new(),
        }
    }

    pub fn for_upload(tenant: TenantId, epoch: u64) -> Self {
        Self { upload_epoch: Some(epoch), ..Self::new(tenant) }
    }

    /// For the cluster's own data, which is never swept and always has replicas. It has a counter like a
    /// grant of format 1, because the control log has no tombstones for `INTERNAL_TENANT`.
    pub fn for_internal_object() -> Self {
        Self { version_1_counter: Some(0), ..Self::new(INTERNAL_TENANT) }
    }

    /// Revokes [`Self::for_internal_object`] permanently, whichever of the two is written first.
    pub(super) fn for_internal_revocation() -> Self {
        Self { version_1_counter: Some(1), ..Self::new(INTERNAL_TENANT) }
    }

    pub fn for_input(tenant: TenantId, epoch: u64) -> Self {
        Self { input_epoch: Some(epoch), ..Self::new(tenant) }
    }

    /// For an input whose earlier record is lost or unreachable. Unless that record returns, the object
    /// may be an upload, which only a deletion removes.
    pub fn for_possible_upload(tenant: TenantId, epoch: u64) -> Self {
        Self { restoration_epoch: Some(epoch), ..Self::for_input(tenant, epoch) }
    }

    pub fn for_root(tenant: TenantId, epoch: u64) -> Self {
        Self { root_epoch: Some(epoch), ..Self::new(tenant) }
    }

    /// Adds `pin` to an existing grant.
    pub fn for_pin(tenant: TenantId, pin: u64) -> Self {
        Self { pins: [pin].into(), ..Self::new(tenant) }
    }

    /// Revoked from the start, like a deletion of format 1, so it needs no tombstone.
    pub(crate) fn for_abandonment() -> Self {
        Self { version_1_counter: Some(1), ..Self::new(ABANDONMENT_TENANT) }
    }

    /// When a client last sent the object, as an upload or as an input.
    pub fn get_sending_epoch(&self) -> Option<u64> {
        self.get_upload_epoch().max(self.input_epoch)
    }

    pub(super) fn is_sent_by_client(&self) -> bool {
        self.get_sending_epoch().is_some()
    }

    /// The layout of a blob of `size_bytes` that is stored with this grant.
    pub fn select_layout(&self, policy: &StoragePolicy, size_bytes: u64) -> Layout {
        match self.tenant {
            INTERNAL_TENANT => Layout::Replicas,
            _ => policy.select_layout(size_bytes, self.is_sent_by_client()),
        }
    }

    /// Of a blob's grants, the one with the highest priority selects its layout.
    pub(crate) fn get_layout_priority(&self) -> (bool, bool) {
        (self.tenant == INTERNAL_TENANT, self.is_sent_by_client())
    }

    /// Only a tombstone of a later epoch revokes the grant.
    pub fn get_latest_epoch(&self) -> Option<u64> {
        self.get_sending_epoch().max(self.root_epoch).max(self.restoration_epoch)
    }

    pub(super) fn get_upload_epoch(&self) -> Option<u64> {
        self.upload_epoch.or(self.version_1_counter.filter(|counter| counter % 2 == 0).map(|_| 0))
    }

    /// Whether the object was restored, and this grant cannot show that it was no upload before.
    /// It can if the original record has been merged in. With `was_record_lost`, its other epochs
    /// were written after the loss.
    pub(crate) fn may_be_restored_upload(&self, tombstone: u64, was_record_lost: bool) -> bool {
        let has_other_epoch = self.get_sending_epoch().or(self.root_epoch).is_some()
            || self.version_1_counter.is_some();
        self.restoration_epoch >= Some(tombstone) && (was_record_lost || !has_other_epoch)
    }

    /// Whether the object is an input or is held for a root, besides any upload.
    pub(crate) fn is_held_for_job(&self, tombstone: u64) -> bool {
        self.input_epoch.max(self.root_epoch) >= Some(tombstone)
    }

    pub(crate) fn get_state(&self, tombstone: u64) -> GrantState {
        if self.get_upload_epoch() >= Some(tombstone) {
            GrantState::Uploaded
        } else if self.input_epoch >= Some(tombstone) {
            GrantState::Input
        } else if self.root_epoch.max(self.restoration_epoch) >= Some(tombstone) {
            GrantState::HeldForRoot
        } else {
            GrantState::Revoked
        }
    }

    /// A deletion in format 1 has no tombstone, so a replica that missed it shows such a grant.
    pub(super) fn is_version_1_upload(&self) -> bool {
        self.upload_epoch.is_none() && self.get_upload_epoch().is_some()
    }

    pub(super) fn has_version_1_deletion(&self) -> bool {
        self.version_1_counter > Some(0)
    }

    /// Returns whether `self` changed.
    pub(super) fn merge_from(&mut self, other: &Self) -> bool {
        let known = self.clone();
        self.upload_epoch = self.upload_epoch.max(other.upload_epoch);
        self.input_epoch = self.input_epoch.max(other.input_epoch);
        self.root_epoch = self.root_epoch.max(other.root_epoch);
        self.restoration_epoch = self.restoration_epoch.max(other.restoration_epoch);
        self.version_1_counter = self.version_1_counter.max(other.version_1_counter);
        self.pins.extend_from_slice(&other.pins);
        self.pins.sort_unstable();
        self.pins.dedup();
        *self != known
    }
}
