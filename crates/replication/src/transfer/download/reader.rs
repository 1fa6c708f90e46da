//! One consumer of a blob's download.

use super::super::TransferMeter;
use super::prediction::ReadPredictor;
use super::sources::RemoteBlob;
use super::table::{ChunkState, Urgency};
use super::tracker::{SEGMENT_CHUNK_COUNT, mix_numbers};
use crate::state::{State, log_storage_error};
use crate::{Missing, Replication};
use bytes::{Bytes, BytesMut};
use hashfold_model::{CHUNK_BYTES, Hash, Location};
use hashfold_store::is_large_blob;
use hashfold_transport::watch;
use std::{collections::BTreeMap, sync::Arc};

/// Where downloaded chunks stay after their readers have passed them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Caching {
    Never,
    /// Like `Shared`, once a chunk has to move to this node again or other nodes read the blob too.
    IfReused,
    /// In the disk cache, and like `IfReused` otherwise.
    OnDisk,
    /// In both caches, from which other nodes take them too.
    Shared,
}

/// Reads a large blob, wherever its chunks are. Dropping it withdraws the requests that have not started.
pub struct BlobReader {
    state: Arc<State>,
    pub(super) blob: Arc<RemoteBlob>,
    meter: TransferMeter,
    predictor: ReadPredictor,
    /// The chunks of which the table counts this as a reader.
    declared_chunks: BTreeMap<u64, Urgency>,
}

/// The arrival of a chunk. Its reader must exist until then.
pub struct ChunkWait(Hash, watch::Receiver<ChunkState>);

impl ChunkWait {
    pub async fn wait_for_arrival(mut self) -> Result<(), Missing> {
        let is_finished = |state: &ChunkState| {
            !matches!(state, ChunkState::Queued | ChunkState::Requested { .. })
        };
        match self.1.wait_for(is_finished).await.as_deref() {
            Ok(ChunkState::Arrived(_) | ChunkState::Stored) => Ok(()),
            _ => Err(Missing(self.0)),
        }
    }
}

enum ChunkAccess {
    Ready(Bytes),
    Stored,
    Pending(ChunkWait),
}

impl Replication {
    /// `blob` must be large. Nothing moves before the first read, and then only for `meter` if no
    /// other reader has asked for the chunk.
    pub fn open_blob(
        &self,
        blob: &Location,
        caching: Caching,
        predictor: ReadPredictor,
        meter: &TransferMeter,
    ) -> BlobReader {
        BlobReader::new(self.begin_foreground_work(), blob, caching, predictor, meter)
    }
}

impl BlobReader {
    pub(super) fn new(
        state: &Arc<State>,
        location: &Location,
        caching: Caching,
        predictor: ReadPredictor,
        meter: &TransferMeter,
    ) -> Self {
        let blob = state.transfers.blobs.table.lock().add_reader(location.handle, caching);
        blob.add_holders(&location.holders);
        let declared_chunks = BTreeMap::new();
        Self { state: state.clone(), blob, meter: meter.clone(), predictor, declared_chunks }
    }

    /// Another reader of the same download and for the same meter, which does not read ahead.
    pub fn create_sibling(&self) -> Self {
        let location = Location { handle: self.blob.handle, holders: Default::default() };
        let predictor = ReadPredictor::without_speculation(location.handle.size);
        Self::new(&self.state, &location, Caching::Never, predictor, &self.meter)
    }

    /// Replaces the chunks that this reader expects to need, which `indexes` lists in their order.
    pub(super) fn declare_chunks(&mut self, indexes: &[u64], urgency: Urgency) {
        let (state, hash) = (&self.state, &self.blob.handle.hash);
        let mut previous_chunks = std::mem::take(&mut self.declared_chunks);
        state.update_downloads(|table| {
            let is_broadcast = table.get_download(hash).is_broadcast();
            for (distance, &index) in (0u64..).zip(indexes) {
                // In one common order, one node would be the first to request every segment, and
                // its links would bound all others. So each defers its own selection of segments.
                let seed = [state.local_index.into(), index / SEGMENT_CHUNK_COUNT];
                let length = indexes.len() as u64;
                let deferral = mix_numbers(seed) % 1024 * length / 1024 * 5 / 8;
                let segment_distance = distance.saturating_sub(index % SEGMENT_CHUNK_COUNT);
                let is_deferred = is_broadcast
                    && urgency == Urgency::ReadAhead
                    && segment_distance > 0
                    && segment_distance + deferral >= length
                    && !previous_chunks.contains_key(&index);
                if is_deferred || self.declared_chunks.insert(index, urgency).is_some() {
                    continue;
                }
                let delay = if is_broadcast { deferral } else { 0 };
                let priority = table.compute_priority(urgency, distance + delay);
                match previous_chunks.remove(&index) {
                    Some(previous) if previous <= urgency => {}
                    Some(_) => table.raise_priority(hash, index, priority),
                    None => table.add_chunk_reader((hash, index), priority, &self.meter, || {
                        state.store.has_downloaded_chunk(hash, index)
                    }),
                }
            }
            previous_chunks.keys().for_each(|index| table.remove_chunk_reader(hash, *index));
        });
    }

    /// Requests the start of the blob, after all chunks that readers need sooner.
    pub fn prefetch_start(&mut self, size_bytes: u64) {
        self.predictor.expect_first_run(size_bytes);
        let chunk_count = size_bytes.div_ceil(CHUNK_BYTES).min(self.blob.count_chunks());
        self.declare_chunks(&Vec::from_iter(0..chunk_count), Urgency::LaterInput);
    }

    /// Frees the chunk of the latest read, and unless it `keeps_read_ahead` all others too.
    pub fn release_chunks(&mut self, keeps_read_ahead: bool) {
        let mut indexes = self.predictor.list_chunks();
        indexes.retain(|index| keeps_read_ahead && self.declared_chunks.contains_key(index));
        self.declare_chunks(indexes.get(1..).unwrap_or_default(), Urgency::ReadAhead);
    }

    fn record_read(&mut self, offset: u64, length_hint: u64) -> u64 {
        let is_declared = self.declared_chunks.contains_key(&(offset / CHUNK_BYTES));
        if self.predictor.record_read(offset, length_hint) || !is_declared {
            self.state.repair.record_foreground_work();
            let mut indexes = self.predictor.list_chunks();
            let later_chunks = self.declared_chunks.range(offset / CHUNK_BYTES..);
            // What was prefetched for a sequential reader stays until it has passed.
            if self.predictor.is_reading_from_start() {
                indexes.extend(later_chunks.map(|(index, _)| *index));
            }
            self.declare_chunks(&indexes, Urgency::ReadAhead);
        }
        offset / CHUNK_BYTES
    }

    /// The chunk at `index` must be declared. With `is_evicted`, a stored chunk is requested again.
    fn access_chunk(&mut self, index: u64, is_evicted: bool) -> ChunkAccess {
        let hash = &self.blob.handle.hash;
        self.state.update_downloads(|table| {
            let receiver = table.get_download(hash).chunks[&index].state.subscribe();
            let state = receiver.borrow().clone();
            match state {
                ChunkState::Arrived(bytes) => return ChunkAccess::Ready(bytes),
                ChunkState::Stored if !is_evicted => return ChunkAccess::Stored,
                ChunkState::Stored | ChunkState::Failed => {
                    table.set_state(hash, index, ChunkState::Queued)
                }
                ChunkState::Queued | ChunkState::Requested { .. } => {}
            }
            table.raise_priority(hash, index, (Urgency::Awaited, 0));
            self.predictor.record_wait();
            ChunkAccess::Pending(ChunkWait(*hash, receiver))
        })
    }

    /// Returns the verified bytes from `offset`, which is within the blob, to the end of their chunk.
    /// It may block on the local disk. After an error, wait for the chunk and call it again.
    pub fn try_read(&mut self, offset: u64, length_hint: u64) -> Result<Bytes, ChunkWait> {
        let (index, mut is_evicted) = (self.record_read(offset, length_hint), false);
        loop {
            let chunk = match self.access_chunk(index, is_evicted) {
                ChunkAccess::Ready(chunk) => Some(chunk),
                ChunkAccess::Stored => self.state.read_local_chunk(&self.blob.handle.hash, index),
                ChunkAccess::Pending(wait) => return Err(wait),
            };
            match chunk {
                Some(chunk) => return Ok(slice_chunk(&chunk, offset)),
                None => is_evicted = true,
            }
        }
    }

    /// Like [`Self::try_read`], but waits for the chunk.
    pub async fn read(&mut self, offset: u64, length_hint: u64) -> Result<Bytes, Missing> {
        let index = self.record_read(offset, length_hint);
        self.read_declared_chunk(index).await.map(|chunk| slice_chunk(&chunk, offset))
    }

    pub(super) async fn read_declared_chunk(&mut self, index: u64) -> Result<Bytes, Missing> {
        let (hash, mut is_evicted) = (self.blob.handle.hash, false);
        loop {
            match self.access_chunk(index, is_evicted) {
                ChunkAccess::Ready(chunk) => return Ok(chunk),
                ChunkAccess::Pending(wait) => wait.wait_for_arrival().await?,
                ChunkAccess::Stored => {
                    let read = move |state: &Arc<State>| state.read_local_chunk(&hash, index);
                    match self.state.run_blocking(read).await {
                        Some(chunk) => return Ok(chunk),
                        None => is_evicted = true,
                    }
                }
            }
        }
    }
}

impl Drop for BlobReader {
    fn drop(&mut self) {
        let hash = &self.blob.handle.hash;
        self.state.update_downloads(|table| {
            self.declared_chunks.keys().for_each(|index| table.remove_chunk_reader(hash, *index));
            table.remove_reader(hash);
        });
    }
}

fn slice_chunk(chunk: &Bytes, offset: u64) -> Bytes {
    chunk.slice(chunk.len().min((offset % CHUNK_BYTES) as usize)..)
}

impl State {
    /// Blocks. Returns a verified chunk from a running download, or from a partial or whole copy.
    pub(super) fn read_local_chunk(&self, hash: &Hash, index: u64) -> Option<Bytes> {
        let table = self.transfers.blobs.table.lock();
        let download = table.downloads.get(hash);
        if let Some(chunk) = download.and_then(|download| download.chunks.get(&index))
            && let ChunkState::Arrived(bytes) = &*chunk.state.borrow()
        {
            return Some(bytes.clone());
        }
        let writer = download.and_then(|download| download.writer.clone());
        drop(table);
        let stored = log_storage_error(self.store.read_downloaded_chunk(hash, index)).flatten();
        stored.or_else(|| log_storage_error(writer?.read_chunk(index))?)
    }

    pub async fn read_range(
        self: &Arc<Self>,
        blob: &Location,
        offset: u64,
        length: u64,
        meter: &TransferMeter,
    ) -> Result<Bytes, Missing> {
        let size = blob.handle.size;
        let (mut position, end) = (offset.min(size), offset.saturating_add(length).min(size));
        if position == end {
            return Ok(Bytes::new());
        }
        if !is_large_blob(&blob.handle) {
            let object = self.fetch_and_read(blob.clone(), meter).await?;
            let bytes = object.bytes().get(position as usize..end as usize);
            let bytes = bytes.map(|bytes| object.bytes().slice_ref(bytes));
            return bytes.ok_or(Missing(blob.handle.hash));
        }
        let predictor = ReadPredictor::without_speculation(size);
        let mut reader = BlobReader::new(self, blob, Caching::Never, predictor, meter);
        let mut output = BytesMut::new();
        while position < end {
            let mut part = reader.read(position, end - position).await?;
            part.truncate((end - position) as usize);
            if part.is_empty() {
                return Err(Missing(blob.handle.hash));
            } else if output.is_empty() && position + part.len() as u64 == end {
                return Ok(part);
            }
            output.reserve((end - position) as usize);
            output.extend_from_slice(&part);
            position += part.len() as u64;
        }
        Ok(output.freeze())
    }
}
