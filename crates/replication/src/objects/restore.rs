//! Stores lost objects and records again. A [`FencingToken`] keeps that from undoing a removal.

use super::{FencingToken, Grant, ObjectRecord, Offer};
use crate::WriteBarrier;
use crate::{Replication, StoreError, Unavailable};
use bytes::Bytes;
use futures::stream::BoxStream;
use hashfold_model::{Hash, Location, Map, Object, Position};
use std::io;
use tokio::time::Instant;

impl Replication {
    /// Drops those of `hashes` that were removed after the epoch of `token`, and that no reachable
    /// record grants again. Restoring one would only leave copies with a revoked grant.
    pub async fn omit_removed_objects(&self, token: FencingToken, hashes: &mut Vec<Hash>) {
        let has_later_tombstone = |hash: &Hash| {
            !self.state.read_tombstone(token.tenant, *hash).is_ok_and(|epoch| epoch <= token.epoch)
        };
        let candidates = Vec::from_iter(hashes.iter().copied().filter(has_later_tombstone));
        if !candidates.is_empty() {
            let removed_hashes = self.find_deleted_objects(token.tenant, &candidates).await;
            hashes.retain(|hash| !removed_hashes.contains(hash));
        }
    }

    /// The grant for each restored object: the valid one of its record, or else `default`.
    pub async fn select_restoration_grants(&self, default: &Grant, hashes: &[Hash]) -> Vec<Grant> {
        let results = self.read_grants(default.tenant, hashes, true).await;
        let grants = results.iter().map(|result| match result {
            Ok(object) if object.is_complete => object.get_grant(),
            _ => default,
        });
        grants.cloned().collect()
    }

    /// Stores objects that were decoded from a pack. A tree needs no grants for its entries.
    pub async fn restore_objects(
        &self,
        grant: &Grant,
        objects: Vec<(Object, Position)>,
    ) -> Result<(), StoreError> {
        let state = self.begin_foreground_work();
        let hashes: Vec<Hash> = objects.iter().map(|(object, _)| object.handle().hash).collect();
        let grants = self.select_restoration_grants(grant, &hashes).await;
        let mut batches: Vec<(Grant, Vec<Offer>)> = Vec::new();
        for ((object, position), grant) in objects.into_iter().zip(grants) {
            let offer = Offer::from_memory(object, position);
            match batches.iter_mut().find(|(known, _)| *known == grant) {
                Some((_, offers)) => offers.push(offer),
                None => batches.push((grant, vec![offer])),
            }
        }
        for (grant, offers) in batches {
            state.store_offers(&grant, offers.into(), &Map::default(), None).await?;
        }
        Ok(())
    }

    /// Puts the blob `hash`, which consists of `body`, into the disk cache.
    pub async fn cache_stream(
        &self,
        hash: Hash,
        body: BoxStream<'_, io::Result<Bytes>>,
    ) -> Option<()> {
        self.state.cache_stream(hash, body).await
    }

    /// Replaces the lost records of objects whose holders have confirmed durable copies. Repair adds
    /// the missing copies later.
    pub async fn restore_records(
        &self,
        objects: &[(Location, Position, Grant)],
    ) -> Result<(), Unavailable> {
        let records = objects.iter().map(|(Location { handle, holders }, position, grant)| {
            (handle.hash, ObjectRecord::new(*handle, *position, holders.clone()).with_grant(grant))
        });
        let create_offer = |offset: usize| {
            let (Location { handle, holders }, position, _) = &objects[offset];
            Offer::from_nodes(*handle, *position, holders.clone())
        };
        let state = self.begin_foreground_work();
        state
            .write_object_records(
                records.collect(),
                Instant::now(),
                WriteBarrier::Immediate,
                create_offer,
            )
            .await
    }
}
