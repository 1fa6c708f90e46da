//! Stores uploaded objects that fit in memory.

use super::{Grant, GrantState, ObjectRecord, Offer};
use crate::WriteBarrier;
use crate::{LocateError, StoreError, state::State};
use hashfold_model::{
    Handle, Hash, Kind, Location, Map, NodeIndex, Object, Position, TenantId, Tree,
};
use std::sync::Arc;
use tokio::time::Instant;

/// Groups `hashes` so that the entries of each of `trees` are in earlier groups than the tree.
pub fn group_by_height(
    hashes: impl Iterator<Item = Hash>,
    trees: &Map<Hash, Tree>,
) -> Vec<Vec<usize>> {
    let mut heights = Map::<Hash, usize>::default();
    let mut groups: Vec<Vec<usize>> = Vec::new();
    for (index, hash) in hashes.enumerate() {
        let mut stack = Vec::from_iter(trees.contains_key(&hash).then_some(hash));
        while let Some(&top) = stack.last() {
            if heights.contains_key(&top) {
                stack.pop();
                continue;
            }
            let stack_length = stack.len();
            let mut height = 1;
            for entry in trees[&top].entries() {
                match heights.get(&entry.handle.hash) {
                    Some(entry_height) => height = height.max(entry_height + 1),
                    None if trees.contains_key(&entry.handle.hash) => stack.push(entry.handle.hash),
                    None => {}
                }
            }
            if stack.len() == stack_length {
                heights.insert(top, height);
            }
        }
        let height = heights.get(&hash).copied().unwrap_or(0);
        groups.resize_with(groups.len().max(height + 1), Vec::new);
        groups[height].push(index);
    }
    groups
}

impl State {
    pub async fn store_objects(
        self: &Arc<Self>,
        grant: &Grant,
        objects: Vec<(Object, Position)>,
    ) -> Result<(), StoreError> {
        let upload_start = grant.is_sent_by_client().then(Instant::now);
        let trees = objects.iter().map(|(object, _)| object);
        let trees: Vec<_> =
            trees.filter(|tree| tree.handle().kind == Kind::Tree).cloned().collect();
        let size_bytes = trees.iter().map(|tree| tree.bytes().len() as u64).sum();
        let decode_trees = move |_: &Arc<Self>| {
            let decode =
                |tree: &Object| Some((tree.handle().hash, Tree::decode(tree.bytes()).ok()?));
            trees.iter().filter_map(decode).collect()
        };
        let trees: Map<Hash, Tree> = self.run_work(size_bytes, decode_trees).await;
        if !trees.is_empty() {
            self.authorize_entries(grant.tenant, &objects, &trees).await?;
        }
        let objects = Box::pin(self.stripe_objects(grant, objects)).await?;
        let offers =
            objects.into_iter().map(|(object, position)| Offer::from_memory(object, position));
        self.store_offers(grant, offers.collect(), &trees, upload_start).await
    }

    /// Requires each entry to be in the same upload or granted, with the same kind and size.
    async fn authorize_entries(
        self: &Arc<Self>,
        tenant: TenantId,
        objects: &[(Object, Position)],
        trees: &Map<Hash, Tree>,
    ) -> Result<(), StoreError> {
        let mut handles: Map<Hash, Result<Handle, LocateError>> =
            objects.iter().map(|(object, _)| (object.handle().hash, Ok(object.handle()))).collect();
        let mut unknown_hashes = Vec::new();
        for entry in trees.values().flat_map(Tree::entries) {
            handles.entry(entry.handle.hash).or_insert_with(|| {
                unknown_hashes.push(entry.handle.hash);
                Err(LocateError::NotFound)
            });
        }
        let records =
            self.find_object_records(Some(tenant), &unknown_hashes, GrantState::HeldForRoot).await;
        for (hash, record) in unknown_hashes.into_iter().zip(records) {
            handles.insert(hash, record.map(|record| record.get_handle(hash)));
        }
        for (tree_hash, tree) in trees {
            for entry in tree.entries() {
                match handles[&entry.handle.hash] {
                    Ok(handle) if handle == entry.handle => {}
                    Err(LocateError::Unavailable) => return Err(StoreError::Unavailable),
                    _ => {
                        let (tree, name, entry) = (*tree_hash, entry.name.clone(), entry.handle);
                        return Err(StoreError::UnknownEntry { tree, name, entry });
                    }
                }
            }
        }
        Ok(())
    }

    /// Syncs the replicas, and then the records with the tenant's grant.
    pub async fn store_offers(
        self: &Arc<Self>,
        grant: &Grant,
        offers: Arc<[Offer]>,
        trees: &Map<Hash, Tree>,
        upload_start: Option<Instant>,
    ) -> Result<(), StoreError> {
        self.store_offers_bypassing(grant, offers, trees, upload_start, &[]).await
    }

    /// See [`Self::replicate_bypassing`].
    pub(super) async fn store_offers_bypassing(
        self: &Arc<Self>,
        grant: &Grant,
        offers: Arc<[Offer]>,
        trees: &Map<Hash, Tree>,
        upload_start: Option<Instant>,
        bypassed_nodes: &[NodeIndex],
    ) -> Result<(), StoreError> {
        let confirmed_at = Instant::now();
        let acknowledgements = self.replicate_bypassing(offers.clone(), bypassed_nodes).await;
        let locations = offers.iter().enumerate().map(|(index, offer)| {
            let holders = acknowledgements.get_holders(index)?.clone();
            Some(Location { handle: offer.handle, holders })
        });
        let locations: Vec<_> = locations.collect::<Option<_>>().ok_or(StoreError::Unavailable)?;
        for indexes in group_by_height(offers.iter().map(|offer| offer.handle.hash), trees) {
            let records = indexes.iter().copied().map(|index| {
                let Location { handle, holders } = locations[index].clone();
                let record = ObjectRecord::new(handle, offers[index].position, holders);
                (handle.hash, record.with_tree(trees.get(&handle.hash)).with_grant(grant))
            });
            let barrier = upload_start.map_or(WriteBarrier::Immediate, WriteBarrier::AfterUpload);
            self.write_object_records(records.collect(), confirmed_at, barrier, |offset| {
                offers[indexes[offset]].clone()
            })
            .await?;
        }
        Ok(())
    }
}
