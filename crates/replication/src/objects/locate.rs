//! Finds objects by their records.

use super::ObjectRecord;
use crate::placement::Router;
use crate::{LocateError, state::State};
use hashfold_model::{Hash, Location, NodeList, Set, TenantId};
use std::sync::Arc;

/// The recorded holders that are up or, if there are none, those that are down.
fn create_location(router: &Router, hash: Hash, record: &ObjectRecord) -> Location {
    let view = router.view();
    let mut holders: NodeList =
        record.placement.holders.iter().copied().filter(|node| view.is_up(*node)).collect();
    if holders.is_empty() {
        holders = record.placement.holders.clone();
    }
    Location { handle: record.get_handle(hash), holders }
}

impl State {
    pub async fn locate_objects(
        self: &Arc<Self>,
        tenant: Option<TenantId>,
        hashes: &[Hash],
    ) -> Vec<Result<Location, LocateError>> {
        let records = self.find_object_records(tenant, hashes).await;
        let router = self.create_router();
        let locations = hashes.iter().zip(records);
        locations.map(|(hash, record)| Ok(create_location(&router, *hash, &record?))).collect()
    }

    pub async fn find_stored_objects(
        self: &Arc<Self>,
        tenant: TenantId,
        hashes: &[Hash],
        confirms_all: bool,
    ) -> Set<Hash> {
        let mut records = self.find_object_records(Some(tenant), hashes).await;
        self.discard_records_without_copies(hashes, &mut records).await;
        let router = self.create_router();
        let (mut stored_hashes, mut unconfirmed) = (Set::default(), Vec::new());
        for (hash, record) in hashes.iter().zip(records) {
            let Ok(record) = record else { continue };
            let location = create_location(&router, *hash, &record);
            // Uploading again also restores an object whose holders are all down.
            if location.holders.iter().any(|node| router.view().is_up(*node)) {
                stored_hashes.insert(*hash);
                unconfirmed.extend((confirms_all || record.has_deletion()).then_some(location));
            }
        }
        if !unconfirmed.is_empty() {
            let results =
                self.persist_objects(tenant, unconfirmed.clone(), false, async { true }).await;
            for (location, _) in
                unconfirmed.iter().zip(results).filter(|(_, result)| result.is_err())
            {
                stored_hashes.remove(&location.handle.hash);
            }
        }
        stored_hashes
    }

    pub async fn find_deleted_objects(
        self: &Arc<Self>,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Set<Hash> {
        let is_deleted =
            |record: &ObjectRecord| record.find_grant(tenant).is_some_and(|g| !g.is_active());
        let results = hashes.iter().zip(self.search_records(hashes, is_deleted).await);
        let deleted = results.filter(|(_, (record, _))| record.as_ref().is_some_and(is_deleted));
        deleted.map(|(hash, _)| *hash).collect()
    }

    /// Reads one replica of each record, and searches further unless it shows a grant.
    pub async fn find_object_records(
        self: &Arc<Self>,
        tenant: Option<TenantId>,
        hashes: &[Hash],
    ) -> Vec<Result<ObjectRecord, LocateError>> {
        let is_granted = |record: &ObjectRecord| record.is_granted(tenant);
        let records = self.read_records(hashes).await.into_iter();
        let mut results: Vec<_> =
            records.map(|record| record.filter(is_granted).ok_or(LocateError::NotFound)).collect();
        let misses = hashes.iter().zip(&mut results).filter(|(_, result)| result.is_err());
        let (missed_hashes, misses): (Vec<Hash>, Vec<_>) = misses.unzip();
        if !misses.is_empty() {
            let searched = self.search_records(&missed_hashes, is_granted).await;
            for (result, (record, status)) in misses.into_iter().zip(searched) {
                let error = status.map_or(LocateError::Unavailable, |()| LocateError::NotFound);
                *result = record.filter(is_granted).ok_or(error);
            }
        }
        results
    }
}
