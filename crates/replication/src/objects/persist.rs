//! Makes results durable: every object that they reach is confirmed on three voters, and granted.

use super::replicas::Source;
use super::upload::group_by_height;
use super::{FencingToken, Grant, GrantState, ObjectRecord, Offer};
use crate::placement::SegmentCache;
use crate::stripes::{StripeLocation, StripeSurvey};
use crate::transfer::estimate_length;
use crate::{LocateError, PersistError, TransferMeter, WriteBarrier, state::State};
use futures::{StreamExt, stream};
use hashfold_model::{
    ClusterView, Handle, Hash, Kind, Layout, Location, Map, NodeList, Position, Stripe, TenantId,
};
use hashfold_store::is_large_blob;
use std::sync::Arc;
use tokio::time::Instant;

/// Up to this length, sending the bytes again costs less than asking for a record. Such an object
/// is placed by its hash, so that every node that persists it chooses the same holders.
const MAX_TINY_OBJECT_BYTES: u64 = 4096;
const CONCURRENT_STRIPE_COUNT: usize = 16;

fn is_tiny(handle: &Handle) -> bool {
    estimate_length(handle) <= MAX_TINY_OBJECT_BYTES
}

struct Replicas {
    position: Position,
    generation: u32,
    /// What the record granted to the tenant before.
    recorded_grant: Option<Grant>,
    holders: Result<NodeList, PersistError>,
    /// Those of `holders` whose copies this operation has created.
    new_copies: NodeList,
    /// The recorded stripe at first, and later a full one. The object then needs no replicas.
    stripe: Option<StripeLocation>,
}

impl State {
    /// With a `grant` of nothing, it only confirms the copies and the tenant's existing grants.
    pub async fn persist_objects(
        self: &Arc<Self>,
        grant: Grant,
        roots: Vec<Location>,
        may_grant: impl Future<Output = bool>,
        barrier: WriteBarrier,
    ) -> Vec<Result<(), PersistError>> {
        let root_hashes: Vec<Hash> = roots.iter().map(|root| root.handle.hash).collect();
        let closure = self.expand_closure(roots, &TransferMeter::default()).await;
        let mut errors: Map<Hash, PersistError> = closure
            .missing_trees
            .iter()
            .map(|tree| (tree.hash, PersistError::Missing(*tree)))
            .collect();
        let mut objects = closure.objects;
        objects.retain(|object| !errors.contains_key(&object.handle.hash));
        let confirmed_at = Instant::now();
        let mut replicas = self.ensure_replicas(&objects, &grant).await;
        if grant == Grant::new(grant.tenant) {
            self.recover_grants(grant.tenant, &objects, &mut replicas).await;
        }
        if !may_grant.await {
            return vec![Err(PersistError::Unavailable); root_hashes.len()];
        }

        self.commit_stripes(&objects, &mut replicas, &grant).await;
        let hashes = objects.iter().map(|object| object.handle.hash);
        for indexes in group_by_height(hashes, &closure.trees) {
            let (mut records, mut offers) = (Vec::new(), Vec::new());
            for index in indexes {
                let (handle, replicas) = (objects[index].handle, &replicas[index]);
                let mut entries =
                    closure.trees.get(&handle.hash).into_iter().flat_map(|tree| tree.entries());
                let entry_error = entries.find_map(|entry| errors.get(&entry.handle.hash).copied());
                match (entry_error.map_or_else(|| replicas.holders.clone(), Err), &replicas.stripe)
                {
                    (Ok(_), Some(_)) => {}
                    (Ok(holders), None) => {
                        offers.push(match replicas.new_copies.clone() {
                            nodes if nodes.is_empty() => {
                                Offer::from_nodes(handle, replicas.position, holders.clone())
                            }
                            nodes => Offer::from_new_copies(handle, replicas.position, nodes),
                        });
                        let mut record = ObjectRecord::new(handle, replicas.position, holders)
                            .with_tree(closure.trees.get(&handle.hash));
                        record.placement.generation = replicas.generation;
                        record.grants.extend(replicas.recorded_grant.clone());
                        records.push((handle.hash, record.with_grant(&grant)));
                    }
                    (Err(error), _) => _ = errors.insert(handle.hash, error),
                }
            }
            if self
                .write_object_records(records, confirmed_at, barrier, |offset| {
                    offers[offset].clone()
                })
                .await
                .is_err()
            {
                errors.extend(
                    offers.iter().map(|offer| (offer.handle.hash, PersistError::Unavailable)),
                );
            }
        }
        root_hashes
            .iter()
            .map(|hash| errors.get(hash).map_or(Ok(()), |error| Err(*error)))
            .collect()
    }

    /// Confirms the copies of objects that are already durable, and replicates the others.
    async fn ensure_replicas(
        self: &Arc<Self>,
        objects: &[Location],
        grant: &Grant,
    ) -> Vec<Replicas> {
        let mut replicas: Vec<Replicas> = objects
            .iter()
            .map(|object| Replicas {
                position: self.choose_position(&object.handle),
                generation: 0,
                recorded_grant: None,
                holders: Err(PersistError::Missing(object.handle)),
                new_copies: NodeList::new(),
                stripe: None,
            })
            .collect();
        let mut locations = objects.to_vec();
        self.confirm_recorded_replicas(&mut locations, &mut replicas, grant).await;
        self.complete_stripes(&locations, &mut replicas, grant).await;

        let indexes: Vec<usize> =
            (0..objects.len()).filter(|i| replicas[*i].holders.is_err()).collect();
        self.create_replicas(&locations, &mut replicas, indexes).await;
        replicas
    }

    /// Records each full stripe with `grant`. That needs more copies of the record than replicas do,
    /// so a blob for which it fails is replicated instead, as an upload is.
    async fn commit_stripes(
        self: &Arc<Self>,
        objects: &[Location],
        replicas: &mut [Replicas],
        grant: &Grant,
    ) {
        let mut commits = Vec::new();
        for (index, item) in replicas.iter().enumerate() {
            if let (Ok(_), Some(stripe)) = (&item.holders, &item.stripe) {
                let mut record = ObjectRecord::without_placement(objects[index].handle);
                record.grants.extend(item.recorded_grant.clone());
                let commit = self.commit_stripe(stripe.clone(), record.with_grant(grant));
                commits.push(async move { commit.await.is_err().then_some(index) });
            }
        }
        let commits = stream::iter(commits).buffer_unordered(CONCURRENT_STRIPE_COUNT);
        let failed_indexes: Vec<usize> = commits.filter_map(std::future::ready).collect().await;
        for index in &failed_indexes {
            replicas[*index].stripe = None;
            replicas[*index].holders = Err(PersistError::Unavailable);
        }
        if !failed_indexes.is_empty() {
            self.create_replicas(objects, replicas, failed_indexes).await;
        }
    }

    /// Replicates the objects at `indexes`. One that cannot be fetched keeps its error.
    async fn create_replicas(
        self: &Arc<Self>,
        objects: &[Location],
        replicas: &mut [Replicas],
        indexes: Vec<usize>,
    ) {
        let _pins: Vec<_> =
            indexes.iter().map(|i| self.store.pin(objects[*i].handle.hash)).collect();
        let downloads = indexes.iter().map(|index| objects[*index].clone()).collect();
        let fetched = self.fetch_objects(downloads, &TransferMeter::default()).await;
        let (mut offers, mut unfetched_indexes) = (Vec::new(), Vec::new());
        for (index, result) in indexes.into_iter().zip(fetched) {
            let handle = objects[index].handle;
            if result.is_ok() {
                offers.push((index, Offer::from_local_store(handle, replicas[index].position)));
            } else if is_large_blob(&handle) && !self.store.has_space_for(handle.size) {
                unfetched_indexes.push(index);
            }
        }
        // The holders fetch a blob that does not fit on this node's disk from its sources.
        if !unfetched_indexes.is_empty() {
            let hashes = Vec::from_iter(unfetched_indexes.iter().map(|i| objects[*i].handle.hash));
            let sources = self.search_every_node(&hashes).await;
            for (index, nodes) in unfetched_indexes.into_iter().zip(sources) {
                if !nodes.is_empty() {
                    let (handle, position) = (objects[index].handle, replicas[index].position);
                    offers.push((index, Offer::from_nodes(handle, position, nodes)));
                }
            }
        }
        let (indexes, offers): (Vec<usize>, Vec<Offer>) = offers.into_iter().unzip();
        let offers: Arc<[Offer]> = offers.into();
        let mut acknowledgements = self.replicate_objects(offers.clone()).await;
        for (offset, index) in indexes.into_iter().enumerate() {
            replicas[index].new_copies =
                acknowledgements.new_copies.remove(&offset).unwrap_or_default();
            // The local copy is gone if reading it revealed corruption.
            if let Some(holders) = acknowledgements.get_holders(offset) {
                replicas[index].holders = Ok(holders.clone());
            } else if matches!(offers[offset].source, Source::Nodes(_))
                || self.store.find_handle(&objects[index].handle.hash).is_some()
            {
                replicas[index].holders = Err(PersistError::Unavailable);
            }
        }
    }

    /// Verifies and completes the recorded stripes, and stripes the new blobs for which the policy says so.
    /// A blob whose stripe cannot be made full is left for replication.
    async fn complete_stripes(
        self: &Arc<Self>,
        objects: &[Location],
        replicas: &mut [Replicas],
        grant: &Grant,
    ) {
        let (policy, mut completions) = (self.get_storage_policy(), Vec::new());
        for (object @ &Location { handle, .. }, item) in objects.iter().zip(replicas) {
            let is_new_stripe = item.holders.is_err()
                && handle.kind == Kind::Blob
                && grant.select_layout(&policy, handle.size) == Layout::Stripes;
            let stripe = Stripe { handle, code: policy.code, position: item.position };
            let new_location =
                is_new_stripe.then(|| StripeLocation { stripe, holders: NodeList::new() });
            let Some(location) = item.stripe.take().or(new_location) else { continue };
            completions.push(async move {
                let _pin = self.store.pin(handle.hash);
                if location.holders.is_empty() {
                    self.fetch_objects(vec![object.clone()], &TransferMeter::default()).await;
                }
                item.stripe = self.complete_stripe(StripeSurvey::new(location), true).await;
                if item.stripe.is_some() {
                    item.holders = Ok(NodeList::new());
                }
            });
        }
        stream::iter(completions).buffer_unordered(CONCURRENT_STRIPE_COUNT).collect().await
    }

    /// `objects` are reached from granted ones, so one without a grant has lost its record, which
    /// may have shown an upload. Nothing here shows that it was stored again after a removal.
    async fn recover_grants(
        self: &Arc<Self>,
        tenant: TenantId,
        objects: &[Location],
        replicas: &mut [Replicas],
    ) {
        let restored_grant = FencingToken { tenant, epoch: 0 }.create_restoration_grant(true);
        let items = objects.iter().map(|object| object.handle).zip(replicas);
        let doubtful = items.filter(|(Handle { hash, .. }, item)| {
            let state = item.recorded_grant.as_ref().zip(self.read_tombstone(tenant, *hash).ok());
            state.is_none_or(|(grant, tombstone)| grant.get_state(tombstone) == GrantState::Revoked)
        });
        let (handles, items): (Vec<Handle>, Vec<_>) = doubtful.unzip();
        let hashes = Vec::from_iter(handles.iter().map(|handle| handle.hash));
        if hashes.is_empty() {
            return;
        }
        let results =
            self.find_object_records(Some(tenant), &hashes, GrantState::HeldForRoot).await;
        for ((handle, item), result) in handles.into_iter().zip(items).zip(results) {
            item.recorded_grant = match result {
                Ok(record) => record.find_grant(tenant).cloned(),
                Err(_) if self.read_tombstone(tenant, handle.hash) == Ok(0) => {
                    Some(restored_grant.clone())
                }
                // A removal has overtaken the caller, or a later grant is lost. The tenant cannot read it.
                Err(LocateError::NotFound) => {
                    item.holders = Err(PersistError::Missing(handle));
                    None
                }
                Err(LocateError::Unavailable) => {
                    item.holders = Err(PersistError::Unavailable);
                    None
                }
            };
        }
    }

    fn choose_position(&self, handle: &Handle) -> Position {
        match self.store.find_replica(&handle.hash) {
            Some(replica) => replica.position,
            None if is_tiny(handle) => handle.hash.get_prefix(),
            None => ClusterView::find_owned_position(self.local_index, handle.hash.get_prefix()),
        }
    }

    /// Adopts the placement of each object that has a record, and adds its holders to the hints.
    async fn confirm_recorded_replicas(
        self: &Arc<Self>,
        objects: &mut [Location],
        replicas: &mut [Replicas],
        grant: &Grant,
    ) {
        let adds_grant = *grant != Grant::new(grant.tenant);
        let needs_record = |handle: &Handle| {
            !adds_grant || !is_tiny(handle) || self.store.find_handle(&handle.hash).is_none()
        };
        let indexes: Vec<usize> =
            (0..objects.len()).filter(|i| needs_record(&objects[*i].handle)).collect();
        if indexes.is_empty() {
            return;
        }
        let hashes: Vec<Hash> = indexes.iter().map(|index| objects[*index].handle.hash).collect();
        let records = self.read_records::<ObjectRecord>(&hashes).await;
        let router = self.create_router();
        let mut targets =
            SegmentCache::new(router.view(), |position| router.select_write_targets(position));
        let (mut recorded_indexes, mut queries) = (Vec::new(), Vec::new());
        for (index, record) in indexes.into_iter().zip(records) {
            let Some(record) = record.filter(|r| r.has_placement() || r.stripe.is_some()) else {
                continue;
            };
            replicas[index].recorded_grant = record.find_grant(grant.tenant).cloned();
            replicas[index].position = record.get_replica_position();
            replicas[index].stripe = record.locate_stripe(objects[index].handle.hash);
            let placement = record.placement;
            replicas[index].generation = placement.generation;
            objects[index].holders.extend(placement.holders);
            if replicas[index].stripe.is_some() {
                continue;
            }
            recorded_indexes.push(index);
            let nodes = targets.get(placement.position).clone();
            queries.push((objects[index].handle, placement.position, nodes));
        }
        let confirmations = self.confirm_replicas(&queries).await;
        for ((index, holders), (_, _, nodes)) in
            recorded_indexes.into_iter().zip(confirmations).zip(&queries)
        {
            if holders.len() >= router.get_required_count(nodes.len()) {
                replicas[index].holders = Ok(holders);
            }
        }
    }
}
