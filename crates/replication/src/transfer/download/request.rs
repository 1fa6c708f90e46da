//! Obtains one chunk, or a blob's chunk hashes: from peers, then from the least busy source, and from
//! another if that fails or is late. Only when all have failed does it search for further sources.

use super::super::TransferMeter;
use super::super::fetch::SearchStage;
use super::peers::PeerOffers;
use super::reader::Caching;
use super::sources::{RemoteBlob, Source};
use super::table::{ChunkState, RequestBatch};
use super::tracker::{Route, mix_numbers};
use crate::messages::ReadMode;
use crate::state::{State, log_storage_error};
use bytes::Bytes;
use futures::future::{OptionFuture, join_all};
use futures::{StreamExt, stream::FuturesUnordered};
use hashfold_model::{CHUNK_BYTES, NodeIndex, NodeList};
use hashfold_store::ChunkHashes;
use std::{future::pending, sync::Arc, time::Duration};
use tokio::time::timeout;

/// The first chunks wait this long for the record that may name the blob's shards.
const RECORD_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Hashes,
    Chunk(u64),
}

impl Part {
    fn get_index(self) -> u64 {
        match self {
            Self::Hashes => 0,
            Self::Chunk(index) => index,
        }
    }
}

/// Counts as an unanswered read at a node until it is dropped.
struct ReadGuard<'a>(&'a State, NodeIndex);

impl<'a> ReadGuard<'a> {
    fn new(state: &'a State, node: NodeIndex) -> Self {
        *state.transfers.blobs.table.lock().read_counts.entry(node).or_default() += 1;
        Self(state, node)
    }
}

impl Drop for ReadGuard<'_> {
    fn drop(&mut self) {
        let counts = &mut self.0.transfers.blobs.table.lock().read_counts;
        if let Some(count @ 2..) = counts.remove(&self.1) {
            counts.insert(self.1, count - 1);
        }
    }
}

/// Counts as a wait for a peer until it is dropped.
struct PeerWaitGuard<'a>(&'a State);

impl<'a> PeerWaitGuard<'a> {
    fn new(state: &'a Arc<State>) -> Self {
        state.update_downloads(|table| table.peer_wait_count += 1);
        Self(state)
    }
}

impl Drop for PeerWaitGuard<'_> {
    fn drop(&mut self) {
        self.0.transfers.blobs.table.lock().peer_wait_count -= 1;
    }
}

impl State {
    pub(super) async fn request_batch(
        self: Arc<Self>,
        RequestBatch { blob, chunks }: RequestBatch,
    ) {
        let (hash, hashes) = (&blob.handle.hash, self.load_chunk_hashes(&blob).await);
        let (uses_peers, is_shared, load) = {
            let mut table = self.transfers.blobs.table.lock();
            let download = table.get_download(hash);
            (download.uses_peers(), download.caching == Caching::Shared, download.measure_load())
        };
        let indexes = Vec::from_iter(chunks.iter().map(|(index, _)| *index));
        let routes = match uses_peers && hashes.is_some() && !self.options.pulls_from_holders {
            true => {
                self.find_routes(*hash, &indexes, load, is_shared || blob.count_other_readers() > 0)
                    .await
            }
            false => vec![Route::default(); indexes.len()],
        };
        let request_chunk = async |((index, meter), route): (&(u64, TransferMeter), Route)| {
            let state = ChunkState::Requested { depth: Some(route.depth) };
            self.update_downloads(|table| {
                table.set_state(hash, *index, state);
                table.get_download(hash).first_peers.insert(*index, route.peers.first().copied());
            });
            let bytes = match &hashes {
                Some(hashes) => self.obtain_chunk((&blob, hashes), *index, route, meter).await,
                None => None,
            };
            blob.add_surplus(-1);
            self.update_downloads(|table| table.finish_request(hash, *index, bytes));
        };
        let mut requests = Vec::new();
        for (chunk, route) in chunks.iter().zip(routes) {
            requests.push(request_chunk((chunk, route)));
        }
        join_all(requests).await;
    }

    /// The caller is a reader or a request of the blob's download.
    pub(super) async fn load_chunk_hashes(
        self: &Arc<Self>,
        blob: &Arc<RemoteBlob>,
    ) -> Option<ChunkHashes> {
        if let Some(hashes) = blob.hashes.get() {
            return Some(hashes.clone());
        }
        // Concurrent callers retry in turn after a failure, but do not repeat its searches.
        let search_counts = blob.count_searches();
        let open_blob = async || {
            // The only holder of a striped blob is its home, whose one link would carry everything.
            let may_have_shards = blob.count_connections() == 1
                && blob.handle.size >= self.get_storage_policy().min_striped_bytes;
            let search = may_have_shards.then(|| {
                let (state, blob) = (self.clone(), blob.clone());
                self.tasks.spawn_with_result(async move {
                    state.search_sources(&blob, SearchStage::Records, search_counts).await
                })
            });
            let read_hashes = |source: Source| async move { source.read_hashes(self, blob).await };
            let offers = PeerOffers::default();
            let hashes = self.read_part(blob, Part::Hashes, offers, search_counts, read_hashes);
            let hashes = hashes.await.ok_or(())?;
            _ = timeout(RECORD_TIMEOUT, OptionFuture::from(search)).await;
            if blob.has_many_readers() {
                self.transfers.blobs.table.lock().get_download(&blob.handle.hash).record_reuse();
            }
            Ok::<_, ()>(hashes)
        };
        let hashes = blob.hashes.get_or_try_init(|| Box::pin(open_blob())).await.ok()?;
        // The download may have more sources now.
        self.update_downloads(|_| {});
        Some(hashes.clone())
    }

    async fn obtain_chunk(
        self: &Arc<Self>,
        (blob, hashes): (&RemoteBlob, &ChunkHashes),
        index: u64,
        route: Route,
        meter: &TransferMeter,
    ) -> Option<Bytes> {
        let read_chunk = |source: Source| async move {
            let bytes = source.read_chunk(self, (blob, hashes), index, meter).await?;
            let (node, hashes) = (source.find_node(self, index), hashes.clone());
            let accept_chunk = move |state: &Arc<Self>| {
                if let Err(error) = hashes.verify_chunk(index, &bytes) {
                    let hash = hashes.handle().hash;
                    tracing::warn!(node, %hash, index, %error, "received a corrupt chunk");
                    return None;
                }
                state.keep_chunk(&hashes, index, &bytes);
                Some(bytes)
            };
            self.run_blocking(accept_chunk).await
        };
        let offers = PeerOffers::new(self, (blob.handle.hash, index), route);
        self.read_part(blob, Part::Chunk(index), offers, blob.count_searches(), read_chunk).await
    }

    /// Blocks. Puts a verified chunk where the download's readers have asked for it.
    fn keep_chunk(&self, hashes: &ChunkHashes, index: u64, bytes: &Bytes) {
        let (table, handle) = (&self.transfers.blobs.table, hashes.handle());
        let (caching, has_disk_error, writer) = match table.lock().downloads.get(&handle.hash) {
            Some(download) => (download.caching, download.has_disk_error, download.writer.clone()),
            None => return,
        };
        self.store.keep_recent_chunk(handle.hash, index, bytes.clone());
        if let Some(writer) = writer {
            // The writer's owner repeats a write that has failed, and reports its error.
            _ = writer.write_hashed_chunk(index, hashes.get_chunk_hash(index), bytes.clone());
            return;
        }
        if caching == Caching::Shared {
            self.store.cache_chunk_in_memory(&handle, index, bytes.clone());
        }
        if caching >= Caching::OnDisk
            && !has_disk_error
            && log_storage_error(self.store.cache_chunk_on_disk(hashes, index, bytes)).is_none()
            && let Some(download) = table.lock().downloads.get_mut(&handle.hash)
        {
            download.has_disk_error = true;
        }
    }

    /// Returns the first result of `read`. `search_counts` are the blob's from before the request.
    async fn read_part<T, F: Future<Output = Option<T>>>(
        self: &Arc<Self>,
        blob: &RemoteBlob,
        part: Part,
        mut offers: PeerOffers,
        search_counts: [u64; SearchStage::ALL.len()],
        read: impl Fn(Source) -> F,
    ) -> Option<T> {
        let mut stages = SearchStage::ALL.into_iter();
        loop {
            if let Some(result) = self.try_known_sources(blob, part, &mut offers, &read).await {
                return Some(result);
            }
            let Some(stage) = stages.next() else {
                // The node may have produced or received the blob meanwhile.
                return read(Source::Local).await;
            };
            Box::pin(self.search_sources(blob, stage, search_counts)).await;
        }
    }

    /// A late read continues beside the one that repeats it.
    async fn try_known_sources<T, F: Future<Output = Option<T>>>(
        self: &Arc<Self>,
        blob: &RemoteBlob,
        part: Part,
        offers: &mut PeerOffers,
        read: &impl Fn(Source) -> F,
    ) -> Option<T> {
        let (mut reads, mut tried_sources) = (FuturesUnordered::new(), Vec::new());
        let mut running_sources = Vec::new();
        // The source of the last read, while that has neither failed nor been late.
        let mut awaited_source: Option<Source> = None;
        loop {
            let is_reading = !running_sources.is_empty();
            let select_source = async {
                if let Some(source) = &awaited_source {
                    let peers = offers.list_peers();
                    self.wait_until_late(blob, part, source, (&peers, &tried_sources)).await;
                }
                let is_being_read = |node| running_sources.contains(&Source::Node(node));
                loop {
                    let source = self.select_blob_source(blob, part, &tried_sources);
                    let _wait =
                        (offers.needs_wait() && !is_reading).then(|| PeerWaitGuard::new(self));
                    if let Some(peer) = offers.wait_for_offer(source.is_some(), is_being_read).await
                    {
                        return Some(Source::Node(peer));
                    }
                    match self.select_blob_source(blob, part, &tried_sources) {
                        None if is_reading && offers.is_exhausted() => pending().await,
                        None if !offers.is_exhausted() => {}
                        source => return source,
                    }
                }
            };
            tokio::select! {
                biased;
                Some((source, result)) = reads.next() => {
                    if let Some(result) = result {
                        return Some(result);
                    }
                    blob.remove_source(&source);
                    running_sources.retain(|other| *other != source);
                    awaited_source.take_if(|awaited| *awaited == source);
                }
                source = select_source => {
                    let source: Source = source?;
                    let node = source.find_node(self, part.get_index());
                    let guard = node.map(|node| ReadGuard::new(self, node));
                    tried_sources.push(source.clone());
                    running_sources.push(source.clone());
                    awaited_source = Some(source.clone());
                    reads.push(async move {
                        let _guard = guard;
                        (source.clone(), read(source).await)
                    });
                }
            }
        }
    }

    /// Returns once `source` is late, and one of `peers` or an untried source is better.
    async fn wait_until_late(
        &self,
        blob: &RemoteBlob,
        part: Part,
        source: &Source,
        (peers, tried_sources): (&NodeList, &[Source]),
    ) {
        let index = part.get_index();
        let Some(node) = source.find_node(self, index).filter(|node| *node != self.local_index)
        else {
            return pending().await;
        };
        let list_alternatives = |_| {
            let untried = blob.list_sources().into_iter().filter(|s| !tried_sources.contains(s));
            // Without its usual shard, a chunk is decoded from the others.
            let find_node = |source: Source| {
                source.find_node(self, index).or_else(|| source.find_node(self, index + 1))
            };
            untried.filter_map(find_node).chain(peers.iter().copied()).collect()
        };
        self.wait_for_hedge((node, ReadMode::Direct), CHUNK_BYTES, list_alternatives).await
    }

    /// The best source that may answer and is not among `tried_sources`.
    fn select_blob_source(
        &self,
        blob: &RemoteBlob,
        part: Part,
        tried_sources: &[Source],
    ) -> Option<Source> {
        if self.has_virtual_copy(&blob.handle.hash) && !tried_sources.contains(&Source::Local) {
            return Some(Source::Local);
        }
        let (is_slow, view) = (self.create_slowness_predicate(), self.get_view());
        let is_usable = |source: &Source| {
            !tried_sources.contains(source)
                && !matches!(source, Source::Node(node) if !self.may_answer(*node))
        };
        let compute_rank = |source: &Source| {
            let is_stripe = matches!(source, Source::Stripe(_));
            let Some(node) = source.find_node(self, part.get_index()) else {
                return (false, false, u32::MAX, false, 0);
            };
            let is_live =
                node == self.local_index || view.is_up(node) && self.transport.is_reachable(node);
            let read_count = self.transfers.blobs.table.lock().read_counts.get(&node).copied();
            // A holder counts the blob's readers. The chunks of a stripe spread over more links.
            let (read_count, is_second) = match part {
                Part::Hashes => (0, is_stripe),
                Part::Chunk(_) => (read_count.unwrap_or(0), !is_stripe),
            };
            let order = mix_numbers([self.local_index.into(), node.into(), part.get_index()]);
            (!is_live, is_slow(node), read_count, is_second, order)
        };
        blob.list_sources().into_iter().filter(is_usable).min_by_key(compute_rank)
    }
}
