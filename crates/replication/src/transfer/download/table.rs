//! The chunks that this node's readers need, and the order in which they are requested.
//!
//! A chunk for which a reader waits is requested at once, so that no download can block another.
//! Any other needs room in the link's window, in the memory for read-ahead, and at its sources.

use super::super::TransferMeter;
use super::super::window::ChunkWindow;
use super::reader::Caching;
use super::sources::RemoteBlob;
use super::tracker::{ReaderLoad, SEGMENT_CHUNK_COUNT};
use crate::state::State;
use bytes::Bytes;
use hashfold_model::{CHUNK_BYTES, Handle, Hash, Map, NodeIndex, Set};
use hashfold_store::BlobWriter;
use hashfold_transport::watch;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// More requests on one connection would only wait for each other.
const REQUESTS_PER_CONNECTION: usize = 6;
/// A node with very little memory can still fill its link.
const MIN_BUFFERED_CHUNK_COUNT: u64 = 8;
/// With more, the order of the requests would no longer differ between the readers of a blob.
const MAX_EXEMPT_WAIT_COUNT: usize = 24;
const MIN_RUN_LENGTH: u64 = 4;
/// Downloads without a reader keep their chunk hashes and sources, within these bounds.
const MAX_IDLE_COUNT: usize = 1024;
const MAX_IDLE_CHUNK_COUNT: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A reader waits for the chunk.
    Awaited,
    ReadAhead,
    /// For a copy of the whole blob.
    Copy,
    /// For a blob that a running step has not reached.
    LaterInput,
}

/// The number is the count of started requests at which the chunk is due.
pub type Priority = (Urgency, u64);

#[derive(Clone)]
pub enum ChunkState {
    Queued,
    /// See [`super::peers`] for `depth`, which is `None` until a tracker has answered.
    Requested {
        depth: Option<u32>,
    },
    Arrived(Bytes),
    /// The store or the download's writer had the chunk. It may have been evicted since.
    Stored,
    Failed,
}

impl ChunkState {
    fn is_buffered(&self) -> bool {
        matches!(self, Self::Requested { .. } | Self::Arrived(_))
    }
}

pub struct Chunk {
    pub state: watch::Sender<ChunkState>,
    reader_count: u32,
    priority: Priority,
    /// That of the first reader, which pays for the transfer.
    meter: TransferMeter,
}

pub struct Download {
    pub blob: Arc<RemoteBlob>,
    reader_count: u32,
    /// The most that a reader has asked for since the download was last idle.
    pub caching: Caching,
    /// A write has failed since then. Each further attempt would evict more of the cache.
    pub has_disk_error: bool,
    /// Receives every chunk while a whole copy is being made.
    pub writer: Option<BlobWriter>,
    /// Those that have a reader or a request.
    pub chunks: BTreeMap<u64, Chunk>,
    queue: BTreeSet<(Priority, u64)>,
    request_count: usize,
    /// The first peer of each request that has a route, or `None` if that leads to the sources.
    pub first_peers: BTreeMap<u64, Option<NodeIndex>>,
    received_indexes: Set<u64>,
}

impl Download {
    /// Whether other nodes may need the chunks too, and this one can supply them later.
    pub fn uses_peers(&self) -> bool {
        self.caching == Caching::Shared || self.writer.is_some()
    }

    /// Whether more nodes read the blob than its replicas account for.
    pub fn is_broadcast(&self) -> bool {
        self.caching == Caching::Shared || self.writer.is_some() && self.blob.has_many_readers()
    }

    /// Notes evidence that the blob has further readers.
    pub fn record_reuse(&mut self) {
        if self.caching != Caching::Never {
            self.caching = Caching::Shared;
        }
    }

    fn count_source_requests(&self) -> usize {
        self.first_peers.values().filter(|peer| peer.is_none()).count()
    }

    /// A node that reads the sources of a shared blob thus leaves the next segments to other nodes,
    /// which have their own connections.
    fn has_room(&self) -> bool {
        let has_peers = self.is_broadcast() && self.blob.is_open();
        let count = if has_peers { self.count_source_requests() } else { self.request_count };
        count < REQUESTS_PER_CONNECTION * self.blob.count_connections().max(1)
    }

    pub fn measure_load(&self) -> ReaderLoad {
        let mut peer_counts = BTreeMap::<NodeIndex, u32>::new();
        for peer in self.first_peers.values().flatten() {
            *peer_counts.entry(*peer).or_default() += 1;
        }
        ReaderLoad { peer_counts, has_surplus: self.blob.has_surplus() }
    }
}

#[derive(Default)]
pub struct DownloadTable {
    pub downloads: Map<Hash, Download>,
    /// The downloads with queued chunks.
    queued_hashes: BTreeSet<Hash>,
    /// The downloads without a reader or a request, oldest first, each with its chunk count.
    idle_hashes: VecDeque<(Hash, u64)>,
    idle_chunk_count: u64,
    window: ChunkWindow,
    buffered_chunk_count: u64,
    started_count: u64,
    /// The requests that wait for a peer's offer.
    pub peer_wait_count: usize,
    /// The unanswered reads at each node that has some.
    pub read_counts: Map<NodeIndex, u32>,
}

/// Chunks of one segment that start together.
pub struct RequestBatch {
    pub blob: Arc<RemoteBlob>,
    pub chunks: Vec<(u64, TransferMeter)>,
}

impl DownloadTable {
    pub fn add_reader(&mut self, handle: Handle, caching: Caching) -> Arc<RemoteBlob> {
        let download = self.downloads.entry(handle.hash).or_insert_with(|| Download {
            blob: Arc::new(RemoteBlob::new(handle)),
            reader_count: 0,
            caching,
            has_disk_error: false,
            writer: None,
            chunks: BTreeMap::new(),
            queue: BTreeSet::new(),
            request_count: 0,
            first_peers: BTreeMap::new(),
            received_indexes: Set::default(),
        });
        if download.reader_count == 0
            && let Some(index) = self.idle_hashes.iter().rposition(|(hash, _)| *hash == handle.hash)
        {
            self.idle_chunk_count -= self.idle_hashes.remove(index).map_or(0, |entry| entry.1);
        }
        download.reader_count += 1;
        download.caching = download.caching.max(caching);
        download.blob.clone()
    }

    pub fn remove_reader(&mut self, hash: &Hash) {
        self.get_download(hash).reader_count -= 1;
        self.retire_if_idle(hash);
    }

    /// The caller is a reader or a request of the download.
    pub fn get_download(&mut self, hash: &Hash) -> &mut Download {
        self.downloads.get_mut(hash).expect("only an idle download is removed")
    }

    fn retire_if_idle(&mut self, hash: &Hash) {
        let download = self.get_download(hash);
        if download.reader_count > 0 || download.request_count > 0 {
            return;
        }
        (download.caching, download.has_disk_error) = (Caching::Never, false);
        download.blob.release_rows();
        let chunk_count = download.blob.count_chunks();
        while (self.idle_hashes.len() >= MAX_IDLE_COUNT
            || self.idle_chunk_count > MAX_IDLE_CHUNK_COUNT)
            && let Some((oldest, chunk_count)) = self.idle_hashes.pop_front()
        {
            self.idle_chunk_count -= chunk_count;
            self.downloads.remove(&oldest);
        }
        self.idle_hashes.push_back((*hash, chunk_count));
        self.idle_chunk_count += chunk_count;
    }

    /// Whether the chunk at `index` is among several consecutive ones that readers need.
    pub fn is_in_run(&mut self, hash: &Hash, index: u64) -> bool {
        let neighbors = index.saturating_sub(MIN_RUN_LENGTH - 1)..index + MIN_RUN_LENGTH;
        self.get_download(hash).chunks.range(neighbors).count() as u64 >= MIN_RUN_LENGTH
    }

    /// The priority of a chunk that its reader needs after `distance` others.
    pub fn compute_priority(&self, urgency: Urgency, distance: u64) -> Priority {
        (urgency, self.started_count + distance)
    }

    /// `is_stored` is called only if the chunk has no other reader.
    pub fn add_chunk_reader(
        &mut self,
        (hash, index): (&Hash, u64),
        priority: Priority,
        meter: &TransferMeter,
        is_stored: impl FnOnce() -> bool,
    ) {
        let download = self.get_download(hash);
        if let Some(chunk) = download.chunks.get_mut(&index) {
            chunk.reader_count += 1;
            return self.raise_priority(hash, index, priority);
        }
        let state = watch::Sender::new(ChunkState::Stored);
        let chunk = Chunk { state, reader_count: 1, priority, meter: meter.clone() };
        download.chunks.insert(index, chunk);
        if !download.writer.as_ref().is_some_and(|writer| writer.has_chunk(index)) && !is_stored() {
            self.set_state(hash, index, ChunkState::Queued);
        }
    }

    pub fn raise_priority(&mut self, hash: &Hash, index: u64, priority: Priority) {
        let Download { chunks, queue, .. } = self.get_download(hash);
        if let Some(chunk) = chunks.get_mut(&index).filter(|chunk| priority < chunk.priority) {
            if queue.remove(&(chunk.priority, index)) {
                queue.insert((priority, index));
            }
            chunk.priority = priority;
        }
    }

    pub fn remove_chunk_reader(&mut self, hash: &Hash, index: u64) {
        if let Some(chunk) = self.get_download(hash).chunks.get_mut(&index) {
            chunk.reader_count -= 1;
        }
        self.remove_chunk_if_unused(hash, index);
    }

    fn remove_chunk_if_unused(&mut self, hash: &Hash, index: u64) {
        let is_unused = |chunk: &Chunk| {
            chunk.reader_count == 0
                && !matches!(*chunk.state.borrow(), ChunkState::Requested { .. })
        };
        if self.get_download(hash).chunks.get(&index).is_some_and(is_unused) {
            self.set_state(hash, index, ChunkState::Stored);
            self.get_download(hash).chunks.remove(&index);
        }
    }

    pub fn set_state(&mut self, hash: &Hash, index: u64, state: ChunkState) {
        let Download { chunks, queue, .. } = self.get_download(hash);
        let Some(chunk) = chunks.get(&index) else { return };
        match state {
            ChunkState::Queued => queue.insert((chunk.priority, index)),
            _ => queue.remove(&(chunk.priority, index)),
        };
        let (has_queue, is_buffered) = (!queue.is_empty(), state.is_buffered());
        let was_buffered = chunk.state.send_replace(state).is_buffered();
        self.buffered_chunk_count += u64::from(is_buffered);
        self.buffered_chunk_count -= u64::from(was_buffered);
        match has_queue {
            true => self.queued_hashes.insert(*hash),
            false => self.queued_hashes.remove(hash),
        };
    }

    /// Ends the request for a chunk, with its verified `bytes` if any source had them.
    pub fn finish_request(&mut self, hash: &Hash, index: u64, bytes: Option<Bytes>) {
        self.window.remove_request(bytes.is_some());
        let download = self.get_download(hash);
        download.request_count -= 1;
        download.first_peers.remove(&index);
        if let Some(bytes) = bytes {
            download.received_indexes.insert(index);
            let is_copied = download.chunks[&index].priority.0 == Urgency::Copy
                && download.writer.as_ref().is_some_and(|writer| writer.has_chunk(index));
            let state = if is_copied { ChunkState::Stored } else { ChunkState::Arrived(bytes) };
            self.set_state(hash, index, state);
        } else {
            // Each of the queued chunks would repeat the search. A reader that reaches one retries it.
            let queued = download.queue.iter().map(|(_, index)| *index);
            for index in Vec::from_iter(queued.chain([index])) {
                self.set_state(hash, index, ChunkState::Failed);
            }
        }
        self.remove_chunk_if_unused(hash, index);
        self.retire_if_idle(hash);
    }

    /// A request that waits for a peer to receive its chunk does not load the link yet.
    fn has_window(&mut self) -> bool {
        self.window.has_room(self.peer_wait_count.min(MAX_EXEMPT_WAIT_COUNT))
    }

    /// The download with the most urgent chunk that may be requested now.
    fn select_download(&mut self, buffer_chunk_count: u64) -> Option<Hash> {
        let (has_window, buffered_count) = (self.has_window(), self.buffered_chunk_count);
        let find_priority = |hash: &Hash| {
            let download = &self.downloads[hash];
            let (priority, _) = *download.queue.first()?;
            let has_room = || has_window && download.has_room();
            let may_start = match priority.0 {
                Urgency::Awaited => true,
                Urgency::ReadAhead | Urgency::Copy => {
                    buffered_count < buffer_chunk_count && has_room()
                }
                Urgency::LaterInput => buffered_count < buffer_chunk_count / 4 * 3 && has_room(),
            };
            may_start.then_some((priority, *hash))
        };
        self.queued_hashes.iter().filter_map(find_priority).min().map(|(_, hash)| hash)
    }

    fn take_batch(&mut self, buffer_chunk_count: u64) -> Option<RequestBatch> {
        let hash = self.select_download(buffer_chunk_count)?;
        let has_room = self.has_window()
            && self.buffered_chunk_count + SEGMENT_CHUNK_COUNT <= buffer_chunk_count;
        let download = self.get_download(&hash);
        let (_, first_index) = *download.queue.first()?;
        if download.received_indexes.contains(&first_index) {
            download.record_reuse();
        }
        // One message to the tracker covers a segment.
        let length = if download.uses_peers() && has_room { SEGMENT_CHUNK_COUNT } else { 1 };
        let start = first_index - first_index % length;
        let chunks: Vec<_> = (download.chunks.range(start..start + length))
            .filter(|(_, chunk)| matches!(*chunk.state.borrow(), ChunkState::Queued))
            .map(|(index, chunk)| (*index, chunk.meter.clone()))
            .collect();
        download.request_count += chunks.len();
        let blob = download.blob.clone();
        for (index, _) in &chunks {
            self.set_state(&hash, *index, ChunkState::Requested { depth: None });
            self.window.add_request();
            self.started_count += 1;
        }
        Some(RequestBatch { blob, chunks })
    }
}

impl State {
    /// Changes the table, and starts the requests that it then allows.
    pub(super) fn update_downloads<T>(
        self: &Arc<Self>,
        update: impl FnOnce(&mut DownloadTable) -> T,
    ) -> T {
        let buffer_chunk_count =
            MIN_BUFFERED_CHUNK_COUNT.max(self.store.get_read_ahead_limit_bytes() / CHUNK_BYTES);
        let mut table = self.transfers.blobs.table.lock();
        let result = update(&mut table);
        let batches = Vec::from_iter(std::iter::from_fn(|| table.take_batch(buffer_chunk_count)));
        let buffered_bytes = table.buffered_chunk_count * CHUNK_BYTES;
        drop(table);
        self.store.set_read_ahead_bytes(buffered_bytes);
        for batch in batches {
            // A task, since other readers and nodes depend on it if its first reader is cancelled.
            self.tasks.spawn(self.clone().request_batch(batch));
        }
        result
    }
}
