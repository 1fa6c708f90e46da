//! Finds objects by their records.

use super::{Grant, GrantState, ObjectRecord};
use crate::WriteBarrier;
use crate::placement::{Router, SegmentCache};
use crate::stripes::{StripeLocation, select_prompt_home};
use crate::{LocateError, Unavailable, state::State};
use hashfold_model::{Hash, Kind, Location, NodeList, Set, TenantId};
use std::sync::Arc;

/// The recorded holders that are up or, if there are none, those that are down. The only holder of a
/// striped blob is its home or, if that is among `slow_nodes`, the next node, which reads the shards.
pub fn create_location(
    router: &Router,
    slow_nodes: &NodeList,
    hash: Hash,
    record: &ObjectRecord,
) -> Location {
    let view = router.view();
    if let Some(StripeLocation { stripe, holders }) = record.locate_stripe(hash) {
        let home = select_prompt_home(view, slow_nodes, &stripe).unwrap_or(holders[0]);
        return Location { handle: stripe.handle, holders: NodeList::from_slice(&[home]) };
    }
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
        let records = self.find_object_records(tenant, hashes, GrantState::HeldForRoot).await;
        let (router, slow_nodes) = (self.create_router(), self.list_slow_nodes());
        let view = router.view();
        let mut usual_holders = SegmentCache::new(view, |position| view.select_holders(position));
        let locate_object = |(hash, record): (&Hash, Result<ObjectRecord, LocateError>)| {
            let record = record?;
            let mut location = create_location(&router, &slow_nodes, *hash, &record);
            // Uploads balance the first holders, and the planner prefers them.
            let first = usual_holders.get(record.placement.position).first();
            if let Some(index) = location.holders.iter().position(|node| Some(node) == first) {
                location.holders[..=index].rotate_right(1);
            }
            Ok(location)
        };
        hashes.iter().zip(records).map(locate_object).collect()
    }

    /// Makes the records that were found durable.
    async fn write_back(
        self: &Arc<Self>,
        hashes: &[Hash],
        records: &[Result<ObjectRecord, LocateError>],
    ) -> Result<(), Unavailable> {
        let found = hashes.iter().zip(records);
        let found = found.filter_map(|(hash, record)| Some((*hash, record.clone().ok()?)));
        self.write_records_across_views(&found.collect::<Vec<_>>(), WriteBarrier::Immediate)
            .await
            .map(drop)
    }

    pub async fn confirm_object_records(
        self: &Arc<Self>,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Vec<Result<(), LocateError>> {
        let records = self.find_object_records(Some(tenant), hashes, GrantState::HeldForRoot).await;
        let status = self.write_back(hashes, &records).await.map_err(|_| LocateError::Unavailable);
        records.into_iter().map(|record| record.and(status)).collect()
    }

    pub async fn find_stored_objects(
        self: &Arc<Self>,
        tenant: TenantId,
        hashes: &[Hash],
        minimum_state: GrantState,
        confirms_all: bool,
    ) -> Set<Hash> {
        let mut records = self.find_object_records(Some(tenant), hashes, minimum_state).await;
        self.discard_records_without_copies(hashes, &mut records).await;
        // The caller skips its upload, but a replica may show a write that was never acknowledged.
        // A replica that has the record writes nothing. A job writes its inputs' records itself.
        if minimum_state != GrantState::Input && self.write_back(hashes, &records).await.is_err() {
            return Set::default();
        }
        let (router, slow_nodes) = (self.create_router(), self.list_slow_nodes());
        let epoch = self.get_closed_epoch(tenant);
        let (mut stored_hashes, mut unconfirmed, mut renewed) =
            (Set::default(), Vec::new(), Vec::new());
        for (hash, record) in hashes.iter().zip(records) {
            let Ok(record) = record else { continue };
            let location = create_location(&router, &slow_nodes, *hash, &record);
            // Uploading again also restores an object whose holders are all down.
            if !location.holders.iter().any(|node| router.view().is_up(*node)) {
                continue;
            }
            let needs_renewal = minimum_state >= GrantState::Input
                && epoch > 0
                && record.find_grant(tenant).is_some_and(Grant::is_version_1_upload);
            match (needs_renewal, record.kind) {
                (false, _) if confirms_all || self.has_tombstone(*hash, &record) => {
                    unconfirmed.push(location)
                }
                (false, _) => {}
                (true, Kind::Blob) => renewed.push(location),
                // Only its upload makes a tree a root.
                (true, _) => continue,
            }
            stored_hashes.insert(*hash);
        }
        for (grant, locations) in
            [(Grant::new(tenant), unconfirmed), (Grant::for_upload(tenant, epoch), renewed)]
        {
            if locations.is_empty() {
                continue;
            }
            let results = self
                .persist_objects(grant, locations.clone(), async { true }, WriteBarrier::Immediate)
                .await;
            for (location, _) in locations.iter().zip(results).filter(|(_, result)| result.is_err())
            {
                stored_hashes.remove(&location.handle.hash);
            }
        }
        stored_hashes
    }

    /// Reads one replica of each record, and searches further unless it shows `minimum_state`.
    pub async fn find_object_records(
        self: &Arc<Self>,
        tenant: Option<TenantId>,
        hashes: &[Hash],
        minimum_state: GrantState,
    ) -> Vec<Result<ObjectRecord, LocateError>> {
        let check_grant = |hash: &Hash, record: Option<ObjectRecord>| {
            let record = record.ok_or(LocateError::NotFound)?;
            match self.get_grant_state(tenant, *hash, &record) {
                Ok(state) if state >= minimum_state => Ok(record),
                Ok(_) => Err(LocateError::NotFound),
                Err(Unavailable) => Err(LocateError::Unavailable),
            }
        };
        let records = hashes.iter().zip(self.read_records(hashes).await);
        let mut results: Vec<_> = records.map(|(hash, record)| check_grant(hash, record)).collect();
        let misses = hashes.iter().zip(&mut results).filter(|(_, result)| result.is_err());
        let (missed_hashes, misses): (Vec<Hash>, Vec<_>) = misses.unzip();
        if !misses.is_empty() {
            let searched =
                missed_hashes.iter().zip(self.search_records(&missed_hashes, |_| false).await);
            for (result, (hash, (record, status))) in misses.into_iter().zip(searched) {
                *result = check_grant(hash, record)
                    .map_err(|error| status.map_or(LocateError::Unavailable, |()| error));
            }
        }
        results
    }
}
