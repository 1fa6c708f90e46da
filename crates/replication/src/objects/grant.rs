//! A tenant's right to an object, which lasts until a tombstone of a later epoch.

use hashfold_model::TenantId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The pin of a grant that was rebuilt after its record was lost. Any root may need the object.
pub const UNKNOWN_PIN: u64 = 0;

/// Replicas keep the greatest of each epoch, and the union of the pins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub tenant: TenantId,
    /// When the tenant last uploaded the object. Only a deletion removes an upload.
    upload_epoch: Option<u64>,
    /// When the object was last stored for a root. Releasing that root can remove it.
    root_epoch: Option<u64>,
    /// The counter of record format 1: even for an upload, and odd after its deletion.
    version_1_counter: Option<u32>,
    /// Sorted. The control log maps each pin to the roots that may need the object.
    pub pins: SmallVec<[u64; 1]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GrantState {
    Revoked,
    /// The object is a result or a description.
    HeldForRoot,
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
        let pins = SmallVec::new();
        Self { tenant, upload_epoch: None, root_epoch: None, version_1_counter: None, pins }
    }

    pub fn for_upload(tenant: TenantId, epoch: u64) -> Self {
        Self { upload_epoch: Some(epoch), ..Self::new(tenant) }
    }

    pub fn for_root(tenant: TenantId, epoch: u64) -> Self {
        Self { root_epoch: Some(epoch), ..Self::new(tenant) }
    }

    /// Adds `pin` to an existing grant.
    pub fn for_pin(tenant: TenantId, pin: u64) -> Self {
        Self { pins: [pin].into(), ..Self::new(tenant) }
    }

    /// Assumes the most about an object whose record may have been lost.
    pub(crate) fn for_restoration(tenant: TenantId, epoch: u64) -> Self {
        Self { upload_epoch: Some(epoch), ..Self::for_pin(tenant, UNKNOWN_PIN) }
    }

    pub(crate) fn for_restored_description(tenant: TenantId, epoch: u64) -> Self {
        Self { root_epoch: Some(epoch), ..Self::for_pin(tenant, UNKNOWN_PIN) }
    }

    pub fn get_upload_epoch(&self) -> Option<u64> {
        self.upload_epoch.or(self.version_1_counter.filter(|counter| counter % 2 == 0).map(|_| 0))
    }

    pub(super) fn get_state(&self, tombstone: u64) -> GrantState {
        if self.get_upload_epoch() >= Some(tombstone) {
            GrantState::Uploaded
        } else if self.root_epoch >= Some(tombstone) {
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
        self.root_epoch = self.root_epoch.max(other.root_epoch);
        self.version_1_counter = self.version_1_counter.max(other.version_1_counter);
        self.pins.extend_from_slice(&other.pins);
        self.pins.sort_unstable();
        self.pins.dedup();
        *self != known
    }
}
