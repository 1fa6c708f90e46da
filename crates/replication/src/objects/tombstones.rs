//! Judges grants by the tombstones in this node's copy of the control log.
//!
//! A replica that is out of date can only show an older epoch, so it never shows a revoked grant as
//! valid. A control log that is out of date never shows a valid grant as revoked.

use super::{Grant, GrantState, ObjectRecord};
use crate::{GrantedObject, LocateError, Unavailable, state::State};
use hashfold_model::{Hash, Set, TenantId};
use std::sync::Arc;

impl State {
    pub fn get_closed_epoch(&self, tenant: TenantId) -> u64 {
        self.options.tombstones.as_ref().map_or(0, |source| source.get_closed_epoch(tenant))
    }

    fn read_tombstone(&self, tenant: TenantId, hash: Hash) -> Result<u64, Unavailable> {
        self.options.tombstones.as_ref().map_or(Ok(0), |source| source.read_tombstone(tenant, hash))
    }

    /// With no `tenant`, the best state of any tenant's grant.
    pub fn get_grant_state(
        &self,
        tenant: Option<TenantId>,
        hash: Hash,
        record: &ObjectRecord,
    ) -> Result<GrantState, Unavailable> {
        let mut grants =
            record.grants.iter().filter(|grant| tenant.is_none_or(|t| t == grant.tenant));
        grants.try_fold(GrantState::Revoked, |best, grant| {
            Ok(best.max(grant.get_state(self.read_tombstone(grant.tenant, hash)?)))
        })
    }

    /// Whether the record has grants, and all of them are known to be revoked.
    pub fn is_revoked(&self, hash: Hash, record: &ObjectRecord) -> bool {
        !record.grants.is_empty()
            && self.get_grant_state(None, hash, record) == Ok(GrantState::Revoked)
    }

    /// Whether a tenant may ever have removed the object, so that its holders may lack the bytes.
    pub fn has_tombstone(&self, hash: Hash, record: &ObjectRecord) -> bool {
        record.grants.iter().any(|grant| {
            grant.has_version_1_deletion() || self.read_tombstone(grant.tenant, hash) != Ok(0)
        })
    }

    pub async fn find_deleted_objects(
        self: &Arc<Self>,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Set<Hash> {
        let results =
            hashes.iter().zip(self.search_records::<ObjectRecord>(hashes, |_| true).await);
        let deleted = results.filter(|(hash, (record, _))| {
            match record.as_ref().filter(|record| record.find_grant(tenant).is_some()) {
                Some(record) => self
                    .get_grant_state(Some(tenant), **hash, record)
                    .is_ok_and(|state| state == GrantState::Revoked),
                None => self.read_tombstone(tenant, **hash) != Ok(0),
            }
        });
        deleted.map(|(hash, _)| *hash).collect()
    }

    pub async fn read_grants(
        self: &Arc<Self>,
        tenant: TenantId,
        hashes: &[Hash],
        merges_replicas: bool,
    ) -> Vec<Result<GrantedObject, LocateError>> {
        let (view, minimum_state) = (self.get_view(), GrantState::HeldForRoot);
        let mut records = match merges_replicas {
            false => self.find_object_records(Some(tenant), hashes, minimum_state).await,
            true => {
                let results =
                    self.search_records::<ObjectRecord>(hashes, |_| false).await.into_iter();
                // Silent replicas may have further pins.
                let convert = |(record, status): (Option<_>, Result<_, _>)| {
                    status.map_err(|Unavailable| LocateError::Unavailable)?;
                    record.ok_or(LocateError::NotFound)
                };
                results.map(convert).collect()
            }
        };
        let relies_on_view = merges_replicas || records.iter().any(Result::is_err);
        if !hashes.is_empty() && relies_on_view && !self.is_view_current(&view).await {
            records.fill(Err(LocateError::Unavailable));
        }
        let create_object = |(hash, record): (&Hash, Result<ObjectRecord, _>)| {
            let record = record?;
            match self.get_grant_state(Some(tenant), *hash, &record) {
                Ok(GrantState::Revoked) => Err(LocateError::NotFound),
                Ok(state) => Ok(GrantedObject { hash: *hash, tenant, state, record }),
                Err(Unavailable) => Err(LocateError::Unavailable),
            }
        };
        hashes.iter().zip(records).map(create_object).collect()
    }

    pub async fn extend_grants(
        self: &Arc<Self>,
        objects: Vec<GrantedObject>,
        grant: &Grant,
    ) -> Result<(), Unavailable> {
        let records =
            objects.into_iter().map(|object| (object.hash, object.record.with_grant(grant)));
        self.write_records(records.collect()).await.map(drop)
    }
}
