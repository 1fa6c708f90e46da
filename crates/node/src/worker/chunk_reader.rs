//! Reads the chunks of large local blobs for one execution.
//!
//! An execution's own thread reads a chunk most cheaply, since the bytes stay in its core's cache.
//! Other threads read and verify ahead of it only if the node has a free slot, or if the bytes must
//! come from the device. In that case the execution gives up its slot until they have arrived.

use super::Worker;
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, join_all};
use hashfold_model::{Handle, Hash};
use hashfold_store::{CHUNK_BYTES, ChunkRead, ChunkTier, ObjectStore};
use std::collections::VecDeque;
use std::ops::Range;

/// The chunks that one thread reads in sequence.
const BATCH_CHUNK_COUNT: u64 = 4;
/// Sequential reads double their window up to this size.
const MAX_WINDOW_CHUNK_COUNT: u64 = 16;
/// From the device, one read call of the procedure loads up to this many.
const MAX_DEVICE_CHUNK_COUNT: u64 = 64;
/// A step may read several blobs in turn.
const MAX_STREAM_COUNT: usize = 4;

/// A chunk is `None` if it is damaged or the blob is gone.
pub(super) type PendingChunks = BoxFuture<'static, Vec<Option<Bytes>>>;

/// One sequential run through a blob.
struct Stream {
    blob: Hash,
    /// From the first chunk of the run to the next one.
    run: Range<u64>,
    /// The chunks from `run.end` on: first those that have arrived, then the requested batches.
    loaded: VecDeque<Option<Bytes>>,
    pending: VecDeque<PendingChunks>,
    requested_end: u64,
    /// The chunks enter the memory cache.
    is_kept: bool,
}

/// A read of the bytes `offset..offset + length_hint`.
pub(super) struct ChunkRequest<'a> {
    pub blob: &'a Handle,
    pub offset: u64,
    pub length_hint: u64,
    /// The chunks enter the memory cache.
    pub is_kept: bool,
    pub needs_page_cache: bool,
}

/// The most recently used stream is last.
#[derive(Default)]
pub(super) struct ChunkReader(Vec<Stream>);

fn read_chunk(store: &ObjectStore, blob: &Hash, index: u64, read: ChunkRead) -> Option<Bytes> {
    // A disk error is treated as a missing copy, which another node replaces.
    store.read_chunk_with(blob, index, read).ok().flatten()
}

impl Stream {
    fn request_chunks(&mut self, worker: &Worker, end: u64, is_direct: bool) {
        let options = ChunkRead { is_kept: self.is_kept, is_direct };
        while self.requested_end < end {
            let indexes = self.requested_end..end.min(self.requested_end + BATCH_CHUNK_COUNT);
            let chunk_count = (indexes.end - indexes.start) as usize;
            self.requested_end = indexes.end;
            let (tasks, store, blob) = (worker.tasks.clone(), worker.store.clone(), self.blob);
            let read = move || indexes.map(|i| read_chunk(&store, &blob, i, options)).collect();
            let reading =
                worker.tasks.spawn_with_result(async move { tasks.run_blocking(read).await });
            // A chunk's index is its position in the queue, so a cancelled batch keeps its length.
            let pad_batch =
                move |chunks: Option<_>| chunks.unwrap_or_else(|| vec![None; chunk_count]);
            self.pending.push_back(reading.map(pad_batch).boxed());
        }
    }
}

impl ChunkReader {
    /// Makes the stream of `request` current, and requests chunks ahead of it. Returns those that
    /// the execution should await without its slot, and then pass to [`Self::finish_read`].
    pub fn start_read(&mut self, worker: &Worker, request: &ChunkRequest) -> Option<PendingChunks> {
        let ChunkRequest { blob, offset, length_hint, is_kept, needs_page_cache } = *request;
        let index = offset / CHUNK_BYTES;
        let position = self.0.iter().position(|stream| stream.blob == blob.hash);
        let previous = position.map(|position| self.0.remove(position));
        if self.0.len() == MAX_STREAM_COUNT {
            self.0.remove(0);
        }
        self.0.push(previous.filter(|stream| stream.run.end == index).unwrap_or_else(|| Stream {
            blob: blob.hash,
            run: index..index,
            loaded: VecDeque::new(),
            pending: VecDeque::new(),
            requested_end: index,
            is_kept,
        }));
        let stream = self.0.last_mut()?;

        // Growing with the run bounds the wasted bytes by those that were read.
        let window_end = index + (2 * (index - stream.run.start)).clamp(1, MAX_WINDOW_CHUNK_COUNT);
        let expected_end = window_end.max(offset.saturating_add(length_hint).div_ceil(CHUNK_BYTES));
        let limit_end =
            |count| expected_end.min(index + count).min(blob.size.div_ceil(CHUNK_BYTES));
        let end = limit_end(MAX_WINDOW_CHUNK_COUNT);
        let is_idle = stream.requested_end == index;
        let is_due = end >= stream.requested_end + if is_idle { 2 } else { BATCH_CHUNK_COUNT };
        // A buffered read of the first chunk would make the kernel load the next ones too.
        let is_start = is_idle && offset == 0;
        // The simulation cannot block an execution.
        if worker.tasks.is_simulated() || !(is_due || is_start) {
            return None;
        }
        match worker.store.locate_chunk(&blob.hash, end - 1)? {
            ChunkTier::Device if is_idle => {
                stream.request_chunks(worker, limit_end(MAX_DEVICE_CHUNK_COUNT), !needs_page_cache);
                return Some(
                    join_all(stream.pending.drain(..)).map(|batches| batches.concat()).boxed(),
                );
            }
            ChunkTier::Device => stream.request_chunks(worker, end, !needs_page_cache),
            ChunkTier::PageCache if is_due && worker.state.lock().count_free_slots() > 0 => {
                stream.request_chunks(worker, end, false)
            }
            ChunkTier::PageCache | ChunkTier::Memory => {}
        }
        None
    }

    /// Returns the bytes from the request's offset to the end of their chunk, if the store has them.
    pub fn finish_read(
        &mut self,
        worker: &Worker,
        request: &ChunkRequest,
        awaited: Vec<Option<Bytes>>,
    ) -> Option<Bytes> {
        let stream = self.0.last_mut()?;
        stream.loaded.extend(awaited);
        if stream.loaded.is_empty() {
            stream.loaded.extend(
                stream.pending.pop_front().into_iter().flat_map(futures::executor::block_on),
            );
        }
        let index = stream.run.end;
        stream.run.end += 1;
        stream.requested_end = stream.requested_end.max(stream.run.end);
        let chunk = stream.loaded.pop_front().flatten();
        let options = ChunkRead { is_kept: stream.is_kept, is_direct: false };
        let chunk = chunk.or_else(|| read_chunk(&worker.store, &stream.blob, index, options))?;
        Some(chunk.slice(chunk.len().min((request.offset % CHUNK_BYTES) as usize)..))
    }
}
