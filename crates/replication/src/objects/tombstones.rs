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

    pub fn read_tombstone(&self, tenant: TenantId, hash: Hash) -> Result<u64, Unavailable> {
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

    /// `None` unless `record` has a valid grant for `tenant`.
    pub(super) fn find_granted_object(
        &self,
        tenant: TenantId,
        hash: Hash,
        record: ObjectRecord,
    ) -> Result<Option<GrantedObject>, Unavailable> {
        let Some(grant) = record.find_grant(tenant) else { return Ok(None) };
        let tombstone = self.read_tombstone(tenant, hash)?;
        let state = grant.get_state(tombstone);
        let object = GrantedObject { hash, state, is_complete: false, tenant, tombstone, record };
        Ok((state != GrantState::Revoked).then_some(object))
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
            hashes.iter().zip(self.read_all_replicas::<ObjectRecord>(hashes, |_| true).await);
        let deleted = results.filter(|(hash, record)| {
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
        let records = if merges_replicas {
            self.search_records::<ObjectRecord>(hashes, |_| false).await
        } else {
            let results =
                self.find_object_records(Some(tenant), hashes, GrantState::HeldForRoot).await;
            let convert_result = |result| match result {
                Err(LocateError::Unavailable) => (None, Err(Unavailable)),
                result => (result.ok(), Ok(())),
            };
            results.into_iter().map(convert_result).collect()
        };
        let create_object =
            |(hash, (record, status)): (&Hash, (Option<ObjectRecord>, Result<_, _>))| {
                let absence = status.map_or(LocateError::Unavailable, |()| LocateError::NotFound);
                let (record, is_complete) =
                    (record.ok_or(absence)?, merges_replicas && status.is_ok());
                match self.find_granted_object(tenant, *hash, record) {
                    Ok(Some(object)) => Ok(GrantedObject { is_complete, ..object }),
                    Ok(None) => Err(absence),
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
