//! Finds out which of a job's objects are lost.
//!
//! Records and replicas are placed independently, so most objects without a record still have a
//! replica. Finding it costs far less than decoding a pack.

use crate::protect::{TREE_READ_CONCURRENCY, list_entries};
use crate::restore::{ReportBlobs, list_blob_hashes};
use crate::{ArchiveError, Result, state::State};
use futures::{StreamExt, stream};
use hashfold_model::{
    Coverage, Handle, Hash, Kind, Location, NodeIndex, NodeList, Position, Set, TenantId,
};
use hashfold_replication::{FencingToken, LocateError, TransferMeter};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

const QUERY_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_BROADCAST_HASH_COUNT: usize = 1 << 15;

#[derive(Clone, Serialize, Deserialize)]
struct FindReplicas(Arc<[Hash]>);

impl Rpc for FindReplicas {
    const METHOD: u16 = 322;
    const LANE: Lane = Lane::Small;
    /// The objects of which the node has a durable copy.
    type Reply = Vec<(Handle, Position)>;
}

pub fn register_handlers(state: &Arc<State>) {
    state.register_relayed(|state, FindReplicas(hashes)| async move {
        let store = state.store.clone();
        let find_replicas = move || {
            let replicas = hashes.iter().filter_map(|hash| store.find_replica(hash));
            replicas.map(|replica| (replica.handle, replica.position)).collect()
        };
        state.tasks.run_blocking(find_replicas).await
    });
}

#[derive(Default)]
struct ObjectScan {
    stored: Vec<Location>,
    /// Objects without a grant, or without a copy on any recorded holder.
    lost_hashes: Vec<Hash>,
    /// Objects whose record is unreachable.
    unrecorded_hashes: Vec<Hash>,
}

impl State {
    pub async fn list_lost_objects(
        &self,
        coverage: &Coverage,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Result<Vec<Hash>> {
        let hashes = Vec::from_iter(self.find_covered_objects(coverage, hashes).await?.into_keys());
        let scan = self.scan_objects(tenant, &hashes).await;
        Ok([scan.lost_hashes, scan.unrecorded_hashes].concat())
    }

    pub async fn restore_lost_objects(
        &self,
        coverage: &Coverage,
        token: FencingToken,
        mut level: Vec<Hash>,
        report_blobs: ReportBlobs<'_>,
    ) -> Result<()> {
        let (mut seen_hashes, meter) = (Set::default(), TransferMeter::default());
        while !level.is_empty() {
            level.retain(|hash| seen_hashes.insert(*hash));
            self.replication.omit_removed_objects(token, &mut level).await;
            let ObjectScan { mut stored, mut lost_hashes, unrecorded_hashes } =
                self.scan_objects(token.tenant, &level).await;
            let found = self.restore_records(coverage, token, &unrecorded_hashes).await?;
            let found_hashes: Set<Hash> = found.iter().map(|found| found.handle.hash).collect();
            lost_hashes.extend(unrecorded_hashes.iter().filter(|h| !found_hashes.contains(*h)));
            stored.extend(found);
            report_blobs(list_blob_hashes(stored.iter().map(|location| &location.handle)));
            let is_lost = Set::from_iter(lost_hashes);
            let lost_hashes = Vec::from_iter(level.iter().copied().filter(|h| is_lost.contains(h)));
            self.restore_objects(coverage, token, &lost_hashes, report_blobs).await?;
            for result in self.replication.locate_objects(None, &lost_hashes).await {
                stored.push(result.map_err(|_| ArchiveError::Unavailable)?);
            }

            let mut reads = Vec::new();
            for Location { handle, holders } in stored {
                if handle.kind == Kind::Tree {
                    reads.push(self.replication.fetch_by_hash(handle.hash, holders, &meter));
                }
            }
            let mut reads = stream::iter(reads).buffered(TREE_READ_CONCURRENCY);
            level.clear();
            while let Some(tree) = reads.next().await {
                level.extend(list_entries(&tree?).iter().map(|entry| entry.hash));
            }
        }
        Ok(())
    }

    /// Those of `hashes` that are granted to `tenant`, and have a reachable copy.
    pub async fn find_stored_objects(&self, tenant: TenantId, hashes: &[Hash]) -> Vec<Handle> {
        let locations = self.scan_objects(tenant, hashes).await.stored;
        locations.into_iter().map(|location| location.handle).collect()
    }

    /// Asks the holders, because one that is up may have lost its disk since it was recorded.
    async fn scan_objects(&self, tenant: TenantId, hashes: &[Hash]) -> ObjectScan {
        let results = self.replication.locate_objects(Some(tenant), hashes).await;
        let mut queries = BTreeMap::<NodeIndex, Vec<Hash>>::new();
        for Location { handle, holders } in results.iter().flatten() {
            holders.iter().for_each(|node| queries.entry(*node).or_default().push(handle.hash));
        }
        let view = self.get_view();
        queries.retain(|node, _| self.is_available(&view, *node));
        let requests = queries.into_iter().map(|(node, keys)| (node, FindReplicas(keys.into())));
        let replies = self.call_nodes(requests.collect::<Vec<_>>(), QUERY_TIMEOUT).await;
        let mut stored_hashes: Set<Hash> =
            replies.iter().flatten().flatten().map(|(handle, _)| handle.hash).collect();
        let recorded_hashes = results.iter().flatten().map(|location| location.handle.hash);
        let other_hashes = Vec::from_iter(recorded_hashes.filter(|h| !stored_hashes.contains(h)));
        stored_hashes.extend(self.replication.find_decodable_stripes(&other_hashes).await);
        let mut scan = ObjectScan::default();
        for (hash, result) in hashes.iter().zip(results) {
            match result {
                Ok(location) if stored_hashes.contains(hash) => scan.stored.push(location),
                Err(LocateError::Unavailable) => scan.unrecorded_hashes.push(*hash),
                _ => scan.lost_hashes.push(*hash),
            }
        }
        scan
    }

    /// Asks every node for replicas of `hashes`, and records and returns those that it finds. The
    /// coverage stands in for the lost grant, so other objects are not looked for.
    async fn restore_records(
        &self,
        coverage: &Coverage,
        token: FencingToken,
        hashes: &[Hash],
    ) -> Result<Vec<Location>> {
        let objects = self.find_covered_objects(coverage, hashes).await?;
        let (hashes, mut found) = (Vec::from_iter(objects.keys().copied()), BTreeMap::new());
        for hashes in hashes.chunks(MAX_BROADCAST_HASH_COUNT) {
            let request = FindReplicas(hashes.into());
            for (node, replicas) in self.call_available_nodes(request, QUERY_TIMEOUT).await {
                for (handle, position) in replicas {
                    let Some(&may_be_upload) = objects.get(&handle.hash) else { continue };
                    let grant = token.create_restoration_grant(may_be_upload);
                    let empty = (Location { handle, holders: NodeList::new() }, position, grant);
                    found.entry(handle.hash).or_insert(empty).0.holders.push(node);
                }
            }
        }
        let found: Vec<_> = found.into_values().collect();
        if !found.is_empty() {
            let result = self.replication.restore_records(&found).await;
            result.map_err(|_| ArchiveError::Unavailable)?;
            tracing::info!(record_count = found.len(), "restored records from replicas");
        }
        Ok(found.into_iter().map(|(location, ..)| location).collect())
    }
}
