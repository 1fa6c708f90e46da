//! Reads byte ranges of remote blobs without storing them.
//!
//! A read moves only the chunks that cover it. Once a reader continues where its last read ended,
//! the following chunks are requested ahead of it, so that a sequential reader fills the link.

use super::TransferMeter;
use super::blob::Opening;
use super::fetch::SearchStage;
use super::forwarding::ROOT_DEPTH;
use super::hedging::run_until;
use crate::Missing;
use crate::messages::ReadMode;
use crate::state::{State, log_storage_error};
use crate::stripes::StripeReader;
use bytes::{Bytes, BytesMut};
use futures::future::Shared;
use futures::{FutureExt, channel::oneshot};
use hashfold_model::{Handle, Hash, Location, NodeIndex, NodeList};
use hashfold_store::{CHUNK_BYTES, ChunkHashes, is_large_blob};
use std::{collections::VecDeque, ops::Range, sync::Arc};

const MAX_READ_AHEAD_CHUNK_COUNT: u64 = 8;
/// Both caches are short enough for a linear search.
const MAX_CACHED_CHUNK_COUNT: usize = 64;
const MAX_OPEN_BLOB_COUNT: usize = 64;

/// Resolves to the verified chunk, or to an error if no source had it.
type PendingChunk = Shared<oneshot::Receiver<Bytes>>;

#[derive(Default)]
pub struct RangeCache {
    /// One entry for each sequential run, least recently used first.
    blobs: VecDeque<OpenBlob>,
    /// Oldest first.
    chunks: VecDeque<(Hash, u64, PendingChunk)>,
}

struct OpenBlob {
    source: Source,
    /// The bytes of the current sequential run.
    run: Range<u64>,
}

#[derive(Clone)]
enum Origin {
    Node(NodeIndex),
    Stripe(Arc<StripeReader>),
}

#[derive(Clone)]
struct Source {
    origin: Origin,
    chunk_hashes: ChunkHashes,
}

impl OpenBlob {
    fn is_blob(&self, hash: &Hash) -> bool {
        self.source.chunk_hashes.handle().hash == *hash
    }
}

impl RangeCache {
    /// Returns a known source, and the start of the run that a read at `offset` continues or begins.
    fn take_run(&mut self, hash: &Hash, offset: u64) -> Option<(Source, u64)> {
        match self.blobs.iter().position(|blob| blob.is_blob(hash) && blob.run.end == offset) {
            Some(index) => self.blobs.remove(index).map(|blob| (blob.source, blob.run.start)),
            None => self
                .blobs
                .iter()
                .rfind(|blob| blob.is_blob(hash))
                .map(|blob| (blob.source.clone(), offset)),
        }
    }

    fn insert_blob(&mut self, blob: OpenBlob) {
        if self.blobs.len() == MAX_OPEN_BLOB_COUNT {
            self.blobs.pop_front();
        }
        self.blobs.push_back(blob);
    }

    /// Forgets the blob's source, and the chunks that were requested from it.
    fn remove_blob(&mut self, hash: &Hash) {
        self.blobs.retain(|blob| !blob.is_blob(hash));
        self.remove_chunks(hash, 0..u64::MAX);
    }

    fn remove_chunks(&mut self, hash: &Hash, indexes: Range<u64>) {
        self.chunks.retain(|(other, index, _)| other != hash || !indexes.contains(index));
    }
}

/// The part of `range` that lies in the chunk at `index`.
fn slice_chunk(chunk: &Bytes, index: u64, range: &Range<u64>) -> Bytes {
    let clamp =
        |offset: u64| (offset.saturating_sub(index * CHUNK_BYTES).min(chunk.len() as u64)) as usize;
    chunk.slice(clamp(range.start)..clamp(range.end))
}

fn concatenate_parts(mut parts: Vec<Bytes>) -> Bytes {
    if parts.len() == 1 {
        return parts.remove(0);
    }
    let mut output = BytesMut::with_capacity(parts.iter().map(Bytes::len).sum());
    parts.iter().for_each(|part| output.extend_from_slice(part));
    output.freeze()
}

fn list_covering_chunks(range: &Range<u64>) -> Range<u64> {
    range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES)
}

impl State {
    pub async fn read_range(
        self: &Arc<Self>,
        blob: &Location,
        offset: u64,
        length: u64,
        meter: &TransferMeter,
    ) -> Result<Bytes, Missing> {
        let Handle { size, hash, .. } = blob.handle;
        let range = offset.min(size)..offset.saturating_add(length).min(size);
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        if !is_large_blob(&blob.handle) {
            let object = self.fetch_and_read(blob.clone(), meter).await?;
            let bytes = object.bytes().get(range.start as usize..range.end as usize);
            return bytes.map(|bytes| object.bytes().slice_ref(bytes)).ok_or(Missing(hash));
        }
        let _pins = self.load_virtual_copies([hash].into_iter()).await;
        if let Some(bytes) = self.read_local_range(hash, range.clone()).await {
            return Ok(bytes);
        }

        let run = self.transfers.ranges.lock().take_run(&hash, range.start);
        if let Some((source, run_start)) = run {
            let origin = source.origin.clone();
            let hedge = async {
                // The reader of a stripe hedges among its shards.
                let Origin::Node(node) = origin else { return std::future::pending().await };
                self.wait_for_hedge((node, ReadMode::Direct), CHUNK_BYTES, |_| blob.holders.clone())
                    .await
            };
            match run_until(self.read_remote_range(source, run_start, &range, meter), hedge)
                .await
                .flatten()
            {
                Some(bytes) => return Ok(bytes),
                None => self.transfers.ranges.lock().remove_blob(&hash),
            }
        }
        let mut nodes: NodeList = blob.holders.clone();
        let mut stages = SearchStage::ALL.into_iter();
        loop {
            let mut sources = self.rank_sources(&nodes);
            // The sources that were late follow these, and no hedge returns to them.
            let mut untried_count = sources.len();
            while !sources.is_empty() {
                let node = sources.remove(0);
                untried_count = untried_count.saturating_sub(1);
                let read = async {
                    let opening =
                        self.open_blob(node, blob.handle, ReadMode::Direct, ROOT_DEPTH).await?;
                    let Opening::ChunkHashes(chunk_hashes) = opening else { return None };
                    self.read_remote_range(
                        Source { origin: Origin::Node(node), chunk_hashes },
                        range.start,
                        &range,
                        meter,
                    )
                    .await
                };
                let list_untried = |_| sources[..untried_count].into();
                let hedge =
                    self.wait_for_hedge((node, ReadMode::Direct), CHUNK_BYTES, list_untried);
                match run_until(read, hedge).await {
                    Some(Some(bytes)) => return Ok(bytes),
                    Some(None) => {}
                    None => sources.push(node),
                }
                self.transfers.ranges.lock().remove_blob(&hash);
            }
            let stage = stages.next().ok_or(Missing(hash))?;
            let (mut sources, stripes) = self.find_sources(stage, &[blob.handle]).await;
            nodes = sources.pop().unwrap_or_default();
            if let Some(location) = stripes.get(&hash)
                && let Some(reader) = Box::pin(self.open_stripe(location)).await
            {
                let chunk_hashes = reader.chunk_hashes.clone();
                let source = Source { origin: Origin::Stripe(Arc::new(reader)), chunk_hashes };
                match self.read_remote_range(source, range.start, &range, meter).await {
                    Some(bytes) => return Ok(bytes),
                    None => self.transfers.ranges.lock().remove_blob(&hash),
                }
            }
        }
    }

    async fn read_local_range(self: &Arc<Self>, hash: Hash, range: Range<u64>) -> Option<Bytes> {
        self.store.find_handle(&hash)?;
        let read_chunks = move |state: &Arc<Self>| {
            let read_part = |index| {
                let chunk = log_storage_error(state.store.read_blob(
                    &hash,
                    index * CHUNK_BYTES,
                    CHUNK_BYTES,
                ))??;
                Some(slice_chunk(&chunk, index, &range))
            };
            list_covering_chunks(&range)
                .map(read_part)
                .collect::<Option<_>>()
                .map(concatenate_parts)
        };
        self.run_blocking(read_chunks).await
    }

    /// `run_start` is where the sequential run that includes `range` began.
    async fn read_remote_range(
        self: &Arc<Self>,
        source: Source,
        run_start: u64,
        range: &Range<u64>,
        meter: &TransferMeter,
    ) -> Option<Bytes> {
        let hash = source.chunk_hashes.handle().hash;
        let indexes = list_covering_chunks(range);
        // Doubling with the run bounds the wasted bytes by those that were read.
        let read_ahead_count =
            (2 * (range.start - run_start) / CHUNK_BYTES).min(MAX_READ_AHEAD_CHUNK_COUNT);
        let read_ahead_end =
            (indexes.end + read_ahead_count).min(source.chunk_hashes.chunk_count());
        {
            let mut cache = self.transfers.ranges.lock();
            cache.insert_blob(OpenBlob { source: source.clone(), run: run_start..range.end });
        }
        let (mut chunks, mut parts, mut next_index) = (VecDeque::new(), Vec::new(), indexes.start);
        for index in indexes.clone() {
            let end = match index + MAX_READ_AHEAD_CHUNK_COUNT {
                end if end < indexes.end => end,
                _ => read_ahead_end,
            };
            while chunks.is_empty() || next_index < end && self.transfers.chunk_window.has_room() {
                chunks.push_back(self.start_chunk(&source, next_index, meter));
                next_index += 1;
            }
            let chunk = chunks.pop_front()?.await.ok()?;
            parts.push(slice_chunk(&chunk, index, range));
        }
        // Only a chunk that was read in part is likely to be read again.
        let is_at_end = range.end == source.chunk_hashes.handle().size;
        let consumed_end = if is_at_end { indexes.end } else { range.end / CHUNK_BYTES };
        self.transfers
            .ranges
            .lock()
            .remove_chunks(&hash, run_start.div_ceil(CHUNK_BYTES).max(indexes.start)..consumed_end);
        let copied_bytes = if parts.len() > 1 { (range.end - range.start) / 16 } else { 0 };
        Some(self.run_work(copied_bytes, |_| concatenate_parts(parts)).await)
    }

    /// Requests the chunk unless it is cached or already requested.
    fn start_chunk(
        self: &Arc<Self>,
        source: &Source,
        index: u64,
        meter: &TransferMeter,
    ) -> PendingChunk {
        let hash = source.chunk_hashes.handle().hash;
        let mut cache = self.transfers.ranges.lock();
        if let Some((_, _, chunk)) =
            cache.chunks.iter().find(|entry| (entry.0, entry.1) == (hash, index))
        {
            return chunk.clone();
        }
        let (sender, receiver) = oneshot::channel();
        let chunk = receiver.shared();
        if cache.chunks.len() == MAX_CACHED_CHUNK_COUNT {
            cache.chunks.pop_front();
        }
        cache.chunks.push_back((hash, index, chunk.clone()));
        drop(cache);
        let (state, Source { origin, chunk_hashes }, meter) =
            (self.clone(), source.clone(), meter.clone());
        let permit = self.transfers.chunk_window.add_request();
        self.tasks.spawn(async move {
            let (node, bytes) = match &origin {
                Origin::Node(node) => {
                    (Some(*node), state.request_chunk(*node, hash, index, ROOT_DEPTH, &meter).await)
                }
                Origin::Stripe(reader) => {
                    (None, Box::pin(state.read_striped_chunk(reader, index, &meter)).await)
                }
            };
            let Some(bytes) = bytes else { return };
            permit.record_arrival();
            let verify = move || chunk_hashes.verify_chunk(index, &bytes).map(|()| bytes);
            match state.tasks.run_blocking(verify).await {
                Ok(bytes) => _ = sender.send(bytes),
                Err(error) => {
                    tracing::warn!(node, %hash, index, %error, "received a corrupt chunk")
                }
            }
        });
        chunk
    }
}
