//! Reads batches of small blobs for a single use, without storing them.
//!
//! Caching a byte costs several times as much as receiving it, since it needs new memory and a disk
//! write. A read asks one holder only: after a failure the caller fetches the blob as usual.

use super::TransferMeter;
use super::hedging::run_until;
use crate::messages::{Content, ReadMode, ReadObjects};
use crate::state::{State, log_storage_error};
use bytes::Bytes;
use futures::future::join_all;
use hashfold_model::{Handle, Kind, Location, NodeIndex};
use std::{collections::BTreeMap, sync::Arc};
use tokio::time::Instant;

impl State {
    pub async fn read_small_blobs(
        self: &Arc<Self>,
        blobs: &[Location],
        meter: &TransferMeter,
    ) -> Vec<Option<Bytes>> {
        let mut groups = BTreeMap::<NodeIndex, Vec<usize>>::new();
        let seed = blobs.first().map_or(0, |blob| blob.handle.hash.get_prefix());
        for (index, Location { handle, holders }) in blobs.iter().enumerate() {
            let source = match self.store.find_handle(&handle.hash) {
                Some(_) => Some(self.local_index),
                None => self.select_source(holders, seed),
            };
            if let Some(source) = source {
                groups.entry(source).or_default().push(index);
            }
        }
        let reads = groups.iter().map(|(source, indexes)| {
            let handles = indexes.iter().map(|index| blobs[*index].handle).collect();
            let locations = || indexes.iter().map(|index| &blobs[*index]);
            let size_bytes = locations().map(|blob| blob.handle.size).sum();
            let list_holders = move |_| locations().flat_map(|blob| blob.holders.clone()).collect();
            async move {
                let read = self.read_blobs_from(*source, handles, meter);
                if *source == self.local_index {
                    return read.await;
                }
                let hedge =
                    self.wait_for_hedge((*source, ReadMode::Direct), size_bytes, list_holders);
                run_until(read, hedge).await.unwrap_or_default()
            }
        });
        let mut results = vec![None; blobs.len()];
        for (indexes, contents) in groups.values().zip(join_all(reads).await) {
            indexes.iter().zip(contents).for_each(|(index, bytes)| results[*index] = bytes);
        }
        results
    }

    /// Neighbouring blobs have the same holders, and one connection uses one core at each end. So
    /// each batch has its own `seed`, which spreads concurrent batches over the live holders.
    fn select_source(&self, holders: &[NodeIndex], seed: u64) -> Option<NodeIndex> {
        let (sources, view) = (self.rank_sources(holders), self.get_view());
        let is_slow = self.create_slowness_predicate();
        let is_live = |node: &&NodeIndex| {
            view.is_up(**node) && self.transport.is_reachable(**node) && !is_slow(**node)
        };
        let live_count = sources.iter().take_while(is_live).count().max(1);
        sources.get((seed % live_count as u64) as usize).copied()
    }

    /// Returns verified bytes in the order of `handles`, or an empty list if `source` fails.
    async fn read_blobs_from(
        self: &Arc<Self>,
        source: NodeIndex,
        handles: Vec<Handle>,
        meter: &TransferMeter,
    ) -> Vec<Option<Bytes>> {
        let size_bytes = handles.iter().map(|handle| handle.size).sum();
        if source == self.local_index {
            let read_blobs = move |state: &Arc<Self>| {
                let objects = handles.iter().map(|handle| state.store.read_object(&handle.hash));
                objects.map(|object| Some(log_storage_error(object)??.bytes().clone())).collect()
            };
            return self.run_work(size_bytes, read_blobs).await;
        }
        let hashes = handles.iter().map(|handle| handle.hash).collect();
        let (mode, depths) = (ReadMode::Direct, Vec::new());
        let request = ReadObjects { hashes, mode, depths, expected_bytes: size_bytes };
        let request_time = Instant::now();
        let Some(contents) = self.call(source, request, size_bytes).await else {
            return Vec::new();
        };
        self.transfers.speeds.lock().record_reply(source, request_time, size_bytes);
        let meter = meter.clone();
        let verify_blobs = move |state: &Arc<Self>| {
            let verify_blob = |(handle, content): (Handle, Content)| {
                let Content::Object(_, bytes) = content else { return None };
                state.transfers.count_received_bytes(&meter, bytes.len());
                (Kind::Blob.hash_bytes(&bytes) == handle.hash).then_some(bytes)
            };
            handles.into_iter().zip(contents).map(verify_blob).collect()
        };
        self.run_work(size_bytes, verify_blobs).await
    }
}
