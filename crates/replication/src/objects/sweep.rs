//! Lists this node's copies and grants, for the sweep that compares them with the roots.

use super::{Grant, GrantState, ObjectRecord};
use crate::records::{Record, Redundancy};
use crate::state::{State, log_storage_error};
use crate::{GrantedObject, LocateError, Replication, Unavailable};
use hashfold_model::{Handle, Hash};
use std::sync::Arc;

const PAGE_LENGTH: usize = 4096;

/// What one page of a scan found, and where the next page starts.
pub type Page<T> = (Vec<T>, Option<Hash>);

impl Replication {
    /// The local copies and shards from `start` on that are granted to no tenant. Their records may be absent.
    pub async fn scan_ungranted_copies(&self, start: Hash) -> Result<Page<Handle>, Unavailable> {
        let list = move |state: &Arc<State>| state.store.list_replicas(start, PAGE_LENGTH);
        let copies = log_storage_error(self.state.run_blocking(list).await).ok_or(Unavailable)?;
        let shards = self.state.store.list_shards(start, PAGE_LENGTH);
        let mut handles = Vec::from_iter(copies.iter().map(|copy| copy.handle));
        handles.extend(shards.iter().map(|shard| shard.stripe.handle));
        handles.sort_by_key(|handle| handle.hash);
        handles.truncate(PAGE_LENGTH);
        let next_hash = handles.get(PAGE_LENGTH - 1).and_then(|last| last.hash.get_successor());
        handles.dedup();
        let hashes = Vec::from_iter(handles.iter().map(|handle| handle.hash));
        let records = self.state.find_object_records(None, &hashes, GrantState::HeldForRoot).await;
        let results = handles.into_iter().zip(records);
        let ungranted = results.filter(|(_, record)| *record == Err(LocateError::NotFound));
        Ok((ungranted.map(|(handle, _)| handle).collect(), next_hash))
    }

    /// Gives each of `objects` that has no record one with a revoked grant, so that its copies can be
    /// collected. A writer that records one later sees that grant, and confirms its copies again.
    pub async fn abandon_objects(&self, objects: &[Handle]) -> Result<(), Unavailable> {
        let hashes = Vec::from_iter(objects.iter().map(|handle| handle.hash));
        // Nobody has asked to remove these, so the proof must also survive undetected damage.
        let search = self.state.search_with_redundancy::<ObjectRecord>(
            &hashes,
            |_| false,
            Redundancy::Degraded,
        );
        let unrecorded = objects.iter().zip(search.await).filter(|(_, (record, status))| {
            status.is_ok() && record.as_ref().is_none_or(|record| record.grants.is_empty())
        });
        let records =
            unrecorded.map(|(handle, _)| (handle.hash, ObjectRecord::for_abandonment(*handle)));
        self.state.write_records(records.collect()).await.map(drop)
    }

    /// Lets the sweep collect internal `objects`. Their hashes can never be stored as internal again.
    pub async fn revoke_internal_objects(&self, objects: &[Handle]) -> Result<(), Unavailable> {
        let grant = Grant::for_internal_revocation();
        let create_record = |handle: &Handle| {
            (handle.hash, ObjectRecord::without_placement(*handle).with_grant(&grant))
        };
        self.state.write_records(objects.iter().map(create_record).collect()).await.map(drop)
    }

    /// The grants in the local records from `start` on that are valid, and are no uploads.
    pub async fn scan_held_objects(&self, start: Hash) -> Result<Page<GrantedObject>, Unavailable> {
        let scan = move |state: &Arc<State>| {
            let page = state.object_table.table.scan(start, PAGE_LENGTH);
            let (page, mut objects) = (log_storage_error(page).ok_or(Unavailable)?, Vec::new());
            for (hash, bytes) in &page {
                let Some(record) = ObjectRecord::decode(bytes) else { continue };
                for grant in &record.grants {
                    let object = state.find_granted_object(grant.tenant, *hash, record.clone())?;
                    objects.extend(object.filter(|object| object.state != GrantState::Uploaded));
                }
            }
            Ok((objects, page.get(PAGE_LENGTH - 1).and_then(|(key, _)| key.get_successor())))
        };
        self.state.run_blocking(scan).await
    }
}
