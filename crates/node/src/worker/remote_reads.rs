//! Connects one execution to the downloads of the large blobs that it reads (docs/internals/downloads.md).

use super::execution::Continuation;
use super::read_ahead::{compute_reading_key, list_next_blobs, select_first_blobs};
use super::rereads::count_readers;
use super::{Task, Worker};
use hashfold_model::{CHUNK_BYTES, Handle, Hash, Kind, Map, Tree, Value};
use hashfold_replication::{BlobReader, Caching, ChunkWait, Missing, ReadPredictor, TransferMeter};
use hashfold_scheduler::ReadSite;
use hashfold_store::is_large_blob;
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// A step may read this many remote blobs in turn without losing its read-ahead.
const MAX_READER_COUNT: usize = 4096;
/// Only the readers that were used last keep their current chunks.
const ACTIVE_READER_COUNT: usize = 8;
/// One connection seldom fills a link, so a step that reads whole blobs requests several at once.
const NEXT_BLOB_COUNT: usize = 16;
const NEXT_BLOB_BYTES: u64 = 256 << 20;
/// What is requested of each of them while only one whole blob suggests that they are read too.
const TENTATIVE_BLOB_BYTES: u64 = 2 << 20;
/// The entries of this many trees are candidates for the next blobs.
const MAX_TREE_COUNT: usize = 4;
/// A step with this many large arguments is a reduce, whose inputs are seldom read again.
pub(super) const MIN_WIDE_INPUT_COUNT: usize = 4;

/// The reads of one large blob, local or remote.
struct ReadBlob {
    handle: Handle,
    site: ReadSite,
    /// Sees every read, whereas that of a [`BlobReader`] sees only the remote ones.
    predictor: ReadPredictor,
    has_prefetched_next_blobs: bool,
}

struct RemoteReader {
    handle: Handle,
    reader: BlobReader,
    meter: TransferMeter,
    is_shared: bool,
    /// The times that the step has turned to this blob from another.
    visit_count: u32,
    wait_time: Duration,
}

impl Drop for RemoteReader {
    fn drop(&mut self) {
        let (size_bytes, duration_us) = (self.meter.get_byte_count(), self.wait_time.as_micros());
        if size_bytes > 0 || duration_us > 0 {
            let is_shared = self.is_shared;
            tracing::trace!(target: "fetch", size_bytes, duration_us, is_streamed = true, is_shared);
        }
    }
}

/// A chunk for which a simulated execution has been suspended, since it cannot block.
pub(super) struct SuspendedRead {
    reader: BlobReader,
    wait: ChunkWait,
}

impl SuspendedRead {
    /// The result keeps the chunk for the replay.
    pub async fn wait_for_arrival(self) -> Result<BlobReader, Missing> {
        self.wait.wait_for_arrival().await.map(|()| self.reader)
    }
}

/// The step, with its current reduction.
#[derive(Clone, Copy)]
pub(super) struct ReadContext<'a> {
    pub worker: &'a Worker,
    pub task: &'a Task,
    pub continuation: &'a Continuation,
}

#[derive(Default)]
pub(super) struct RemoteReads {
    blobs: Map<Hash, ReadBlob>,
    /// The most recently used is last.
    readers: Vec<RemoteReader>,
    whole_blob_count: u32,
    /// The latest trees that have large entries.
    trees: VecDeque<Arc<Tree>>,
}

impl ReadContext<'_> {
    fn find_argument(&self, blob: &Handle) -> Option<usize> {
        self.continuation.values.iter().position(|value| *value == Value::Object(*blob))
    }

    fn get_site(&self, blob: &Handle) -> ReadSite {
        let module = self.continuation.find_procedure().unwrap_or_default();
        let site = ReadSite::new(&module, self.continuation.values.len());
        self.find_argument(blob).map_or(site, |index| site.with_argument(index))
    }

    fn open_reader(&self, blob: &Handle, expected_run_bytes: u64) -> RemoteReader {
        tracing::trace!(target: "mechanism", "streamed read");
        let Self { worker, task, continuation } = *self;
        let predictor = match continuation.find_procedure() {
            Some(_) => ReadPredictor::new(blob.size, expected_run_bytes),
            None => ReadPredictor::without_speculation(blob.size),
        };
        let (caching, meter) = (self.select_caching(blob), task.run.meter.create_child());
        let location = continuation.locate_object(task, *blob);
        let reader = worker.replication.open_blob(&location, caching, predictor, &meter);
        let (is_shared, wait_time) = (caching == Caching::Shared, Duration::ZERO);
        RemoteReader { handle: *blob, reader, meter, is_shared, visit_count: 0, wait_time }
    }

    fn select_caching(&self, blob: &Handle) -> Caching {
        let Self { worker, task, continuation } = *self;
        if continuation.find_procedure().is_none() {
            return Caching::Never;
        }
        let arguments = continuation.values.iter().skip(1).filter_map(Value::get_handle);
        let large_arguments = arguments.filter(|handle| handle.size > CHUNK_BYTES);
        let is_argument = self.find_argument(blob).is_some();
        // Any other blob is probably an entry of a tree.
        let has_other_readers = large_arguments.clone().any(|argument| {
            (argument == *blob || !is_argument && argument.kind == Kind::Tree)
                && matches!(count_readers(task, &argument), (2.., _) | (_, true))
        });
        let is_wide = large_arguments.clone().count() >= MIN_WIDE_INPUT_COUNT;
        let total_bytes = large_arguments.map(|handle| handle.size).fold(0, u64::saturating_add);
        let fits_cache = total_bytes <= worker.options.disk_cache_bytes / 2;
        // The only holder of a striped blob is its home, where the planner expects a copy.
        let is_home = continuation.locate_object(task, *blob).holders[..] == [worker.index];
        let is_stored = task.stored_blobs.contains(&blob.hash);
        if has_other_readers && (fits_cache || !is_wide) {
            Caching::Shared
        } else if is_home || is_stored && fits_cache && !is_wide {
            Caching::OnDisk
        } else if fits_cache || !is_wide && is_argument {
            Caching::IfReused
        } else {
            Caching::Never
        }
    }
}

impl RemoteReads {
    pub fn record_tree(&mut self, tree: &Arc<Tree>, handle: &Handle) {
        if handle.size > CHUNK_BYTES && !self.trees.iter().any(|other| Arc::ptr_eq(other, tree)) {
            self.trees.truncate(MAX_TREE_COUNT - 1);
            self.trees.push_front(tree.clone());
        }
    }

    /// Notes any read of a large blob. Returns whether it is in another chunk than the previous one.
    pub fn record_read(
        &mut self,
        context: ReadContext,
        blob: &Handle,
        offset: u64,
        length_hint: u64,
    ) -> bool {
        let history = &context.task.run.job.read_history;
        let read = self.blobs.entry(blob.hash).or_insert_with(|| {
            let site = context.get_site(blob);
            let predictor = ReadPredictor::new(blob.size, history.predict_run_bytes(site, blob));
            ReadBlob { handle: *blob, site, predictor, has_prefetched_next_blobs: false }
        });
        let is_new_chunk = read.predictor.record_read(offset, length_hint);
        if offset / CHUNK_BYTES == (blob.size - 1) / CHUNK_BYTES {
            // The step may run much longer, and its next blob probably has the same site.
            history.record_reads(read.site, blob, read.predictor.get_longest_run_bytes());
        }
        if context.task.has_remote_input
            && read.predictor.is_reading_whole_blob()
            && offset >= CHUNK_BYTES
            && !std::mem::replace(&mut read.has_prefetched_next_blobs, true)
        {
            self.whole_blob_count += 1;
            self.prefetch_next_blobs(context, blob);
        }
        is_new_chunk
    }

    /// Requests the blobs after `blob`, which a reduce reads next.
    fn prefetch_next_blobs(&mut self, context: ReadContext, blob: &Handle) {
        let ReadContext { worker, task, continuation } = context;
        let mut blobs = match context.find_argument(blob) {
            Some(_) => list_next_blobs(
                &continuation.operation,
                &continuation.values,
                blob,
                NEXT_BLOB_COUNT,
            ),
            None => self.list_next_entries(blob),
        };
        // A shared blob beside the others is usually a reference, of which a step reads a range.
        blobs.retain(|next| {
            is_large_blob(next)
                && !self.blobs.contains_key(&next.hash)
                && !count_readers(task, next).1
                && worker.store.find_handle(&next.hash).is_none()
        });
        let mut remaining_bytes = NEXT_BLOB_BYTES.min(worker.options.prefetch_budget_bytes);
        for next in blobs {
            let size_bytes = match task.run.job.read_history.is_read_whole(context.get_site(&next))
            {
                Some(false) => 0,
                None if self.whole_blob_count == 1 => TENTATIVE_BLOB_BYTES.min(remaining_bytes),
                _ => next.size.min(remaining_bytes),
            };
            if size_bytes > 0 && self.readers.len() < MAX_READER_COUNT {
                let open = self.take_reader(&next);
                let mut open = open.unwrap_or_else(|| context.open_reader(&next, size_bytes));
                open.reader.prefetch_start(size_bytes);
                self.readers.insert(0, open);
            }
            remaining_bytes -= size_bytes;
        }
    }

    fn list_next_entries(&self, blob: &Handle) -> Vec<Handle> {
        let list_entries = |tree: &Arc<Tree>| {
            let entries = tree.entries().iter().map(|e| (compute_reading_key(&e.name), e.handle));
            let (key, _) = entries.clone().find(|(_, handle)| handle == blob)?;
            Some(select_first_blobs(entries.filter(|(other, _)| *other > key), NEXT_BLOB_COUNT))
        };
        self.trees.iter().find_map(list_entries).unwrap_or_default()
    }

    pub fn has_read_whole(&self, blob: &Handle) -> bool {
        self.blobs.get(&blob.hash).is_some_and(|read| read.predictor.is_reading_whole_blob())
    }

    pub fn has_reader(&self, blob: &Handle) -> bool {
        self.readers.iter().rev().any(|open| open.handle == *blob)
    }

    /// Makes the blob's reader the most recently used.
    pub fn get_reader(&mut self, context: ReadContext, blob: &Handle) -> &mut BlobReader {
        let is_latest = |open: &RemoteReader| open.handle == *blob && open.visit_count > 0;
        if !self.readers.last().is_some_and(is_latest) {
            let mut open = self.take_reader(blob).unwrap_or_else(|| {
                let history = &context.task.run.job.read_history;
                context.open_reader(blob, history.predict_run_bytes(context.get_site(blob), blob))
            });
            open.visit_count += 1;
            if let Some(inactive) = self.readers.iter_mut().nth_back(ACTIVE_READER_COUNT - 1)
                && inactive.visit_count > 0
            {
                // A step that has returned to a blob before reads its blobs in turn.
                inactive.reader.release_chunks(inactive.visit_count > 1);
            }
            if self.readers.len() == MAX_READER_COUNT {
                self.readers.remove(0);
            }
            self.readers.push(open);
        }
        &mut self.readers.last_mut().expect("the reader is last").reader
    }

    fn take_reader(&mut self, blob: &Handle) -> Option<RemoteReader> {
        let index = self.readers.iter().rposition(|open| open.handle == *blob)?;
        Some(self.readers.remove(index))
    }

    /// Frees the chunks that the reader of `blob` holds.
    pub fn close_reader(&mut self, blob: &Handle) {
        self.take_reader(blob);
    }

    /// Notes that the latest read has waited for its chunk.
    pub fn add_wait_time(&mut self, wait_time: Duration) {
        self.readers.last_mut().into_iter().for_each(|open| open.wait_time += wait_time);
    }

    /// Takes over the chunk at `offset`, which the reader of `blob` has requested.
    pub fn suspend_read(
        &mut self,
        context: ReadContext,
        blob: &Handle,
        offset: u64,
    ) -> Option<SuspendedRead> {
        let mut reader = self.get_reader(context, blob).create_sibling();
        // Each replay repeats the earlier reads, so it should get twice as far.
        let wait = reader.try_read(offset, offset.max(1)).err()?;
        Some(SuspendedRead { reader, wait })
    }

    /// Ends the reads of a reduction.
    pub fn finish_reads(&mut self, task: &Task) {
        self.readers.clear();
        for ReadBlob { handle, site, predictor, .. } in std::mem::take(&mut self.blobs).values() {
            task.run.job.read_history.record_reads(
                *site,
                handle,
                predictor.get_longest_run_bytes(),
            );
        }
    }
}
