//! Searches for objects in three stages: the caller's hints, the object records, and every node.

use super::forwarding::{BLOCKED_DEPTH, ROOT_DEPTH};
use super::{Download, DownloadEntry, Progress, TransferMeter};
use crate::messages::ReadMode;
use crate::objects::ObjectRecord;
use crate::placement::may_query_down_nodes;
use crate::state::{State, log_storage_error};
use crate::stripes::StripeLocation;
use crate::{Missing, Replication};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use hashfold_model::{Handle, Hash, Kind, Layout, Location, Map, NodeIndex, NodeList};
use hashfold_store::is_large_blob;
use hashfold_transport::watch;
use std::{collections::hash_map::Entry, sync::Arc};

#[derive(Clone, Copy)]
pub enum SearchStage {
    Records,
    Everyone,
}

impl SearchStage {
    pub const ALL: [Self; 2] = [Self::Records, Self::Everyone];
}

/// The handle of a download that learns the object's kind and size from its source.
pub(super) fn create_placeholder(hash: Hash) -> Handle {
    Handle { kind: Kind::Thunk, size: 0, hash }
}

fn get_hash(location: &Location) -> Hash {
    location.handle.hash
}

impl Replication {
    /// Lets a running fetch of the object turn to its `holders` if the present source is late.
    pub fn add_sources(&self, Location { handle, holders }: Location) {
        self.state.add_sources(handle.hash, holders);
    }

    /// Fetches an object of any kind and size into the cache by its hash alone.
    pub async fn fetch_and_identify(
        &self,
        hash: Hash,
        hints: NodeList,
        meter: &TransferMeter,
    ) -> Result<Handle, Missing> {
        let state = self.begin_foreground_work();
        let _pin = state.store.pin(hash);
        let location = Location { handle: create_placeholder(hash), holders: hints };
        state.fetch_objects(vec![location], meter).await;
        state.store.find_handle(&hash).ok_or(Missing(hash))
    }
}

impl State {
    pub async fn fetch_objects(
        self: &Arc<Self>,
        objects: Vec<Location>,
        meter: &TransferMeter,
    ) -> Vec<Result<(), Missing>> {
        let _pins = self.load_virtual_copies(objects.iter().map(get_hash)).await;
        let mut results = vec![Ok(()); objects.len()];
        let mut waits = Vec::new();
        let mut downloads = Vec::new();
        for (index, Location { handle, holders }) in objects.into_iter().enumerate() {
            if self.store.find_handle(&handle.hash).is_some() {
                continue;
            }
            let receiver = match self.transfers.downloads.lock().entry(handle.hash) {
                Entry::Occupied(mut entry) => {
                    if !holders.is_empty() {
                        self.add_blob_holders(&handle.hash, &holders);
                        entry.get_mut().added_sources = holders;
                    }
                    entry.get().progress.clone()
                }
                // A download may have finished since the first check.
                Entry::Vacant(_) if self.store.find_handle(&handle.hash).is_some() => continue,
                Entry::Vacant(entry) => {
                    let (progress, receiver) = watch::channel(Progress::Searching);
                    let (depth, sources) = (watch::Sender::new(ROOT_DEPTH), Default::default());
                    let deferred_sources = NodeList::new();
                    let mut download =
                        Download { handle, length: 0, sources, deferred_sources, progress, depth };
                    self.set_sources(&mut download, &holders);
                    let (depth, added_sources) = (download.depth.subscribe(), NodeList::new());
                    downloads.push(download);
                    entry
                        .insert(DownloadEntry { progress: receiver, depth, added_sources })
                        .progress
                        .clone()
                }
            };
            waits.push((index, handle, receiver));
        }
        if !downloads.is_empty() {
            // A task, since other callers and nodes depend on it if this caller is cancelled.
            self.tasks.spawn(self.clone().run_downloads(downloads, meter.clone()));
        }
        for (index, handle, mut receiver) in waits {
            let progress =
                receiver.wait_for(|progress| matches!(progress, Progress::Finished { .. }));
            if !matches!(progress.await.as_deref(), Ok(Progress::Finished { is_stored: true })) {
                results[index] = Err(Missing(handle.hash));
            }
        }
        results
    }

    pub async fn fetch_by_hash(
        self: &Arc<Self>,
        hash: Hash,
        holders: NodeList,
        meter: &TransferMeter,
    ) -> Result<hashfold_model::Object, Missing> {
        let handle = create_placeholder(hash);
        self.fetch_and_read(Location { handle, holders }, meter).await
    }

    /// Returns a small object. A local copy that proves corrupt is fetched again.
    pub async fn fetch_and_read(
        self: &Arc<Self>,
        location: Location,
        meter: &TransferMeter,
    ) -> Result<hashfold_model::Object, Missing> {
        let hash = location.handle.hash;
        let _pin = self.store.pin(hash);
        for _ in 0..2 {
            self.fetch_objects(vec![location.clone()], meter)
                .await
                .into_iter()
                .collect::<Result<(), _>>()?;
            let size_bytes = super::estimate_length(&location.handle);
            let object =
                self.run_work(size_bytes, move |state| state.store.read_object(&hash)).await;
            if let Some(object) = log_storage_error(object).flatten() {
                return Ok(object);
            }
        }
        Err(Missing(hash))
    }

    /// A call to a peer that is known to be unreachable fails quickly, so either source suffices.
    pub fn may_answer(&self, node: NodeIndex) -> bool {
        let view = self.get_view();
        let may_be_running = || may_query_down_nodes(&view) && self.transport.is_reachable(node);
        node != self.local_index && (view.is_up(node) || may_be_running())
    }

    /// The peers among `nodes` that may answer, best first. Each reader ranks sources differently, which
    /// spreads the load, but ranks them the same for all objects, which keeps its batches large.
    pub fn rank_sources(&self, nodes: &[NodeIndex]) -> NodeList {
        let mut nodes: NodeList =
            nodes.iter().copied().filter(|node| self.may_answer(*node)).collect();
        let (is_slow, view) = (self.create_slowness_predicate(), self.get_view());
        nodes.sort_by_cached_key(|node| {
            let pair = u64::from(*node) << 32 | u64::from(self.local_index);
            let mixed = pair.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let is_live = view.is_up(*node) && self.transport.is_reachable(*node);
            (!is_live, is_slow(*node), (mixed ^ mixed >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9))
        });
        nodes.dedup();
        nodes
    }

    fn set_sources(&self, download: &mut Download, nodes: &[NodeIndex]) {
        let mode =
            if self.options.pulls_from_holders { ReadMode::Direct } else { ReadMode::Redirectable };
        download.set_depth(ROOT_DEPTH);
        download.sources =
            self.rank_sources(nodes).iter().rev().map(|node| (*node, mode)).collect();
    }

    async fn run_downloads(self: Arc<Self>, downloads: Vec<Download>, meter: TransferMeter) {
        let mut downloads = self.try_sources(downloads, &meter).await;
        for stage in SearchStage::ALL {
            if downloads.is_empty() {
                return;
            }
            let handles = Vec::from_iter(downloads.iter().map(|download| download.handle));
            let (sources, stripes) = self.find_sources(stage, &handles).await;
            for (download, nodes) in downloads.iter_mut().zip(sources) {
                self.set_sources(download, &nodes);
            }
            let mut decodings = Vec::new();
            for download in self.try_sources(downloads, &meter).await {
                let location = stripes.get(&download.handle.hash);
                decodings.push(self.download_stripe(download, location, &meter));
            }
            downloads = join_all(decodings).await.into_iter().flatten().collect();
        }
        for download in downloads {
            // The node may have produced or received the object meanwhile.
            let is_stored = self.store.find_handle(&download.handle.hash).is_some();
            self.finish_download(&download, is_stored);
        }
    }

    /// Returns the downloads that none of their sources could serve.
    async fn try_sources(
        self: &Arc<Self>,
        downloads: Vec<Download>,
        meter: &TransferMeter,
    ) -> Vec<Download> {
        let (blobs, small_objects): (Vec<_>, Vec<_>) =
            downloads.into_iter().partition(|download| is_large_blob(&download.handle));
        let download_blobs = |blobs: Vec<Download>| {
            let finish = |blob| self.finish_large_download(blob, None, meter);
            blobs.into_iter().map(finish).collect::<FuturesUnordered<_>>().count()
        };
        let download_others = async {
            let mut failed = self.download_small_objects(small_objects, meter).await;
            download_blobs(failed.extract_if(.., |d| is_large_blob(&d.handle)).collect()).await;
            failed
        };
        futures::join!(download_blobs(blobs), download_others).1
    }

    /// The download of a large blob searches for further sources by itself.
    pub(super) async fn finish_large_download(
        self: &Arc<Self>,
        download: Download,
        stripe: Option<&StripeLocation>,
        meter: &TransferMeter,
    ) {
        download.set_depth(BLOCKED_DEPTH);
        let holders = download.sources.iter().map(|(node, _)| *node).collect();
        let location = Location { handle: download.handle, holders };
        let is_stored = Box::pin(self.download_blob(&location, stripe, meter)).await.is_some()
            || self.store.find_handle(&location.handle.hash).is_some();
        self.finish_download(&download, is_stored);
    }

    pub(super) fn finish_download(&self, download: &Download, is_stored: bool) {
        self.transfers.downloads.lock().remove(&download.handle.hash);
        download.progress.send_replace(Progress::Finished { is_stored });
    }

    /// Returns the nodes that may have a plain copy of each object, and the stripes that it has found.
    pub(super) async fn find_sources(
        self: &Arc<Self>,
        stage: SearchStage,
        handles: &[Handle],
    ) -> (Vec<NodeList>, Map<Hash, StripeLocation>) {
        let locate_stripes = |hashes: &[Hash], records: &[Option<ObjectRecord>]| {
            let records = hashes.iter().zip(records);
            records
                .filter_map(|(hash, record)| Some((*hash, record.as_ref()?.locate_stripe(*hash)?)))
                .collect()
        };
        let hashes = Vec::from_iter(handles.iter().map(|handle| handle.hash));
        if matches!(stage, SearchStage::Everyone) {
            // The fast read of the previous stage may have missed a stripe.
            let blobs = handles.iter().filter(|handle| self.may_be_striped(handle));
            let blob_hashes = Vec::from_iter(blobs.map(|handle| handle.hash));
            let reading = self.read_all_replicas(&blob_hashes, |_| true);
            let (sources, records) = futures::join!(self.search_every_node(&hashes), reading);
            return (sources, locate_stripes(&blob_hashes, &records));
        }
        let records = self.read_records::<ObjectRecord>(&hashes).await;
        let (view, stripes) = (self.get_view(), locate_stripes(&hashes, &records));
        let list_nodes = |record: ObjectRecord| match (record.get_layout(), record.placement) {
            (Layout::Stripes, placement) => placement.holders,
            (Layout::Replicas, placement) => placement
                .holders
                .into_iter()
                .chain(view.select_holders(placement.position))
                .collect(),
        };
        let sources = records.into_iter().map(|record| record.map(list_nodes).unwrap_or_default());
        (sources.collect(), stripes)
    }
}
