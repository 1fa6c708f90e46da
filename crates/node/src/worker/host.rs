//! What an execution reads and awaits: the local store first, then other nodes.

use super::chunk_reader::{ChunkReader, ChunkRequest};
use super::continuation::Suspension;
use super::execution::{Continuation, Ending};
use super::read_ahead::ArgumentReadAhead;
use super::relocation::ReplayEstimate;
use super::remote_reads::{ReadContext, RemoteReads};
use super::rereads::ReadPolicy;
use super::{Task, Worker};
use crate::types::Stop;
use bytes::Bytes;
use futures::future::FutureExt;
use hashfold_model::{Abort, Handle, Hash, Host, Kind, Map, Object, Outcome, Set, Tree, Value};
use hashfold_scheduler::AbortReason;
use hashfold_store::{CHUNK_BYTES, is_large_blob};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// An instance that awaits thunks for longer than this is discarded, and replayed later.
const INSTANCE_RETENTION: Duration = Duration::from_secs(10);

pub(super) struct NodeHost<'a> {
    worker: &'a Worker,
    task: &'a Task,
    pub continuation: &'a mut Continuation,
    pub cancellation_group: u64,
    /// Why the host aborted the execution, if the `Abort` does not say.
    pub interruption: Option<Ending>,
    pub last_stored: Option<Hash>,
    pub reserved_bytes: u64,
    pub blocked_time: Duration,
    pub data_wait_time: Duration,
    replay: ReplayEstimate,
    /// When the current reduction began, moved later by the time that it has been blocked since.
    reduction_start: Instant,
    remote_reads: RemoteReads,
    chunks: ChunkReader,
    read_policies: Map<Hash, ReadPolicy>,
    arguments: Option<ArgumentReadAhead>,
}

/// Reads only the local store, to compile a module that was just fetched.
pub(super) struct LocalHost<'a>(pub &'a Worker);

impl Host for LocalHost<'_> {
    fn read_blob(&mut self, blob: &Handle, offset: u64, length_hint: u64) -> Result<Bytes, Abort> {
        // A disk error is treated as a missing copy, which another node replaces.
        let store = &self.0.store;
        let slice_object =
            |object: Object| object.bytes().slice(object.bytes().len().min(offset as usize)..);
        let bytes = match is_large_blob(blob) {
            true => store.read_blob(&blob.hash, offset, length_hint),
            false => store.read_object(&blob.hash).map(|object| object.map(slice_object)),
        };
        bytes.ok().flatten().ok_or(Abort::MissingObject(*blob))
    }

    fn read_tree(&mut self, tree: &Handle) -> Result<Arc<Tree>, Abort> {
        let decoded = self.0.trees.get_or_load(tree.hash, || {
            Tree::decode(self.0.store.read_object(&tree.hash).ok()??.bytes()).ok()
        });
        decoded.ok_or(Abort::MissingObject(*tree))
    }

    fn store_object(&mut self, object: Object) -> Result<(), Abort> {
        self.0.store.insert_cached(object);
        Ok(())
    }

    fn await_thunks(&mut self, _: &[Hash], _: &[Handle]) -> Result<Vec<Outcome>, Abort> {
        Err(Abort::Suspended)
    }
}

impl<'a> NodeHost<'a> {
    pub fn new(
        worker: &'a Worker,
        task: &'a Task,
        continuation: &'a mut Continuation,
        cancellation_group: u64,
    ) -> Self {
        Self {
            worker,
            task,
            continuation,
            cancellation_group,
            interruption: None,
            last_stored: None,
            reserved_bytes: 0,
            blocked_time: Duration::ZERO,
            data_wait_time: Duration::ZERO,
            replay: ReplayEstimate::default(),
            reduction_start: Instant::now(),
            remote_reads: RemoteReads::default(),
            chunks: ChunkReader::default(),
            read_policies: Map::default(),
            // The simulation cannot block an execution.
            arguments: ArgumentReadAhead::new(task).filter(|_| !worker.tasks.is_simulated()),
        }
    }

    pub fn end_reduction(&mut self) {
        self.remote_reads.finish_reads(self.task);
    }

    pub fn begin_reduction(&mut self) {
        (self.replay, self.reduction_start) = (ReplayEstimate::default(), Instant::now());
    }

    /// Suspends the execution if it should move instead of reading `length` remote bytes of `blob`.
    fn check_relocation(&mut self, blob: &Handle, length: u64) -> Result<(), Abort> {
        let (step, elapsed) = ((self.task, &*self.continuation), self.reduction_start.elapsed());
        let request =
            self.worker.consider_relocation(step, &mut self.replay, (blob, length), elapsed);
        let Some(request) = request else { return Ok(()) };
        self.interruption = Some(Ending::Suspended(Suspension::Relocation(request)));
        Err(Abort::Suspended)
    }

    /// A tree may name objects that the step received by reference or awaited, or that it streamed.
    pub fn may_reach_remote_objects(&self, result: &Handle) -> bool {
        let has_references = || self.task.values.iter().any(|v| !matches!(v, Value::Object(_)));
        result.kind == Kind::Tree
            && (has_references()
                || !self.continuation.locations.is_empty()
                || self.task.has_remote_input && !self.is_closure_local(result))
    }

    fn is_closure_local(&self, tree: &Handle) -> bool {
        let (mut trees, mut visited_hashes) = (vec![*tree], Set::default());
        while let Some(tree) = trees.pop() {
            let Ok(tree) = LocalHost(self.worker).read_tree(&tree) else { return false };
            let handles = tree.entries().iter().map(|entry| entry.handle);
            for handle in handles.filter(|handle| visited_hashes.insert(handle.hash)) {
                if handle.kind == Kind::Tree {
                    trees.push(handle);
                } else if self.worker.store.find_handle(&handle.hash).is_none() {
                    return false;
                }
            }
        }
        true
    }

    fn block_on<T: Send + 'static>(
        &mut self,
        is_optional: bool,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let (start_time, cancellation) = (Instant::now(), self.task.run.cancellation.clone());
        let future = cancellation.run_until_cancelled_owned(future);
        let result =
            self.worker.block_without_slot(self.cancellation_group, is_optional, future).flatten();
        let blocked_time = start_time.elapsed();
        self.blocked_time += blocked_time;
        self.reduction_start += blocked_time;
        result
    }

    /// `future` yields `None` if no node supplies `object`.
    fn wait_for_data<T: Send + 'static>(
        &mut self,
        object: &Handle,
        future: impl Future<Output = Option<T>> + Send + 'static,
    ) -> Result<T, Abort> {
        let earlier_time = self.blocked_time;
        let result = self.block_on(false, future);
        self.data_wait_time += self.blocked_time - earlier_time;
        if matches!(result, Some(None)) {
            self.interruption = Some(Ending::Stopped(Stop::Missing(object.hash)));
        }
        result.flatten().ok_or(Abort::MissingObject(*object))
    }

    /// The bytes of `blob` from `offset`, if it is a small argument that was read ahead.
    fn read_small_argument(&mut self, blob: &Handle, offset: u64) -> Option<Bytes> {
        let arguments = self.arguments.as_mut()?;
        if offset == 0 && arguments.record_read(blob) {
            let batch = match arguments.take_next_batch(self.worker, self.task) {
                Some(mut pending) => (&mut pending)
                    .now_or_never()
                    .or_else(|| self.wait_for_data(blob, pending.map(Some)).ok()),
                None => None,
            };
            self.arguments.as_mut()?.advance_argument(batch.unwrap_or_default());
        }
        let bytes = self.arguments.as_ref()?.find_bytes(blob)?;
        Some(bytes.slice(bytes.len().min(offset as usize)..))
    }

    fn read_local_chunk(
        &mut self,
        blob: &Handle,
        offset: u64,
        length_hint: u64,
    ) -> Result<Option<Bytes>, Abort> {
        // Selections that share a blob usually read different parts of it.
        let is_application = self.continuation.find_procedure().is_some();
        let start_reading = || match is_application {
            true => self.worker.start_reading(self.task, blob, offset / CHUNK_BYTES),
            false => ReadPolicy::default(),
        };
        let ReadPolicy { is_kept, needs_page_cache, .. } =
            *self.read_policies.entry(blob.hash).or_insert_with(start_reading);
        let request = ChunkRequest { blob, offset, length_hint, is_kept, needs_page_cache };
        let awaited = match self.chunks.start_read(self.worker, &request) {
            Some(pending) => (self.wait_for_data(blob, pending.map(Some)))
                .inspect_err(|_| self.chunks = ChunkReader::default())?,
            None => Vec::new(),
        };
        Ok(self.chunks.finish_read(self.worker, &request, awaited))
    }

    fn set_awaiting_chunk(&self, is_awaiting: bool) {
        let mut state = self.worker.state.lock();
        state.executions.get_mut(self.cancellation_group).stalls.set_awaiting_chunk(is_awaiting);
    }

    fn split_reads(&mut self) -> (&mut RemoteReads, ReadContext<'_>) {
        let (worker, task, continuation) = (self.worker, self.task, &*self.continuation);
        (&mut self.remote_reads, ReadContext { worker, task, continuation })
    }

    fn read_large_blob(
        &mut self,
        blob: &Handle,
        offset: u64,
        length_hint: u64,
    ) -> Result<Bytes, Abort> {
        let (reads, context) = self.split_reads();
        let is_new_chunk = reads.record_read(context, blob, offset, length_hint);
        let has_reader = reads.has_reader(blob);
        if !has_reader && let Some(bytes) = self.read_local_chunk(blob, offset, length_hint)? {
            return Ok(bytes);
        }
        let is_simulated = self.worker.tasks.is_simulated();
        if is_new_chunk {
            let length = match has_reader {
                // A replay forgets how much the execution has read.
                _ if is_simulated => blob.size,
                true => CHUNK_BYTES,
                false => length_hint,
            };
            self.check_relocation(blob, length.min(blob.size - offset))?;
        }
        loop {
            let (reads, context) = self.split_reads();
            let wait = match reads.get_reader(context, blob).try_read(offset, length_hint) {
                Ok(bytes) => {
                    if offset + bytes.len() as u64 == blob.size && reads.has_read_whole(blob) {
                        reads.close_reader(blob);
                    }
                    return Ok(bytes);
                }
                Err(wait) => wait,
            };
            if is_simulated {
                let read = reads.suspend_read(context, blob, offset);
                self.interruption = read.map(|read| Ending::Suspended(Suspension::Read(read)));
                return Err(Abort::MissingObject(*blob));
            }
            let earlier_time = self.data_wait_time;
            self.set_awaiting_chunk(true);
            let result = self.wait_for_data(blob, wait.wait_for_arrival().map(Result::ok));
            self.set_awaiting_chunk(false);
            self.remote_reads.add_wait_time(self.data_wait_time - earlier_time);
            result?;
        }
    }

    /// The whole of a `blob` of one chunk that is not in the store.
    fn fetch_small_blob(&mut self, blob: &Handle) -> Result<Bytes, Abort> {
        self.check_relocation(blob, blob.size)?;
        if self.worker.tasks.is_simulated() {
            return Err(Abort::MissingObject(*blob));
        }
        let location = self.continuation.locate_object(self.task, *blob);
        let (replication, meter) = (self.worker.replication.clone(), self.task.run.meter.clone());
        self.wait_for_data(blob, async move {
            replication.read_range(&location, 0, CHUNK_BYTES, &meter).await.ok()
        })
    }
}

impl Host for NodeHost<'_> {
    fn read_blob(&mut self, blob: &Handle, offset: u64, length_hint: u64) -> Result<Bytes, Abort> {
        if let Some(bytes) = self.read_small_argument(blob, offset) {
            return Ok(bytes);
        }
        if is_large_blob(blob) {
            return self.read_large_blob(blob, offset, length_hint);
        }
        let bytes = match self.worker.read_small_input(self.task, blob) {
            Some(bytes) => bytes,
            None => self.fetch_small_blob(blob)?,
        };
        Ok(bytes.slice(bytes.len().min(offset as usize)..))
    }

    fn read_tree(&mut self, tree: &Handle) -> Result<Arc<Tree>, Abort> {
        let decoded = LocalHost(self.worker).read_tree(tree).or_else(|_| {
            self.continuation.holds.push((tree.hash, self.worker.store.pin(tree.hash).into()));
            let location = self.continuation.locate_object(self.task, *tree);
            let (replication, meter) =
                (self.worker.replication.clone(), self.task.run.meter.clone());
            self.wait_for_data(tree, async move {
                replication.fetch_objects(vec![location], &meter).await.pop()?.ok()
            })?;
            LocalHost(self.worker).read_tree(tree)
        });
        decoded.inspect(|decoded| self.remote_reads.record_tree(decoded, tree))
    }

    fn store_object(&mut self, object: Object) -> Result<(), Abort> {
        let (size_bytes, limit_bytes) =
            (object.get_length(), self.worker.options.max_encoding_bytes);
        if object.handle().kind != Kind::Blob && size_bytes > limit_bytes {
            let reason = AbortReason::OversizedEncoding { size_bytes, limit_bytes };
            self.interruption = Some(Ending::Stopped(reason.into()));
            return Err(Abort::Cancelled);
        }
        let hash = *self.last_stored.insert(object.handle().hash);
        if object.handle().kind == Kind::Thunk {
            self.continuation.record_created_thunk(self.task, hash);
        }
        let pin =
            self.worker.store.try_insert_pinned(object).ok_or(Abort::DiskFull { size_bytes })?;
        self.continuation.holds.push((hash, pin.into()));
        Ok(())
    }

    fn create_spill_file(&mut self) -> std::io::Result<Box<dyn hashfold_model::SpillFile>> {
        self.worker.store.create_spill_file()
    }

    fn retain_spilled_blob(&mut self, blob: &Handle) {
        self.last_stored = Some(blob.hash);
        self.continuation.holds.push((blob.hash, self.worker.store.pin(blob.hash).into()));
    }

    fn reserve_memory(&mut self, size_bytes: u64) -> Result<u64, Abort> {
        let start_time = Instant::now();
        let is_restartable = self.continuation.is_restartable() && !self.task.mode.is_background();
        let result =
            self.worker.reserve_memory(self.cancellation_group, size_bytes, is_restartable);
        self.blocked_time += start_time.elapsed();
        result.inspect(|size_bytes| self.reserved_bytes = *size_bytes).map_err(|ending| {
            self.interruption = Some(*ending);
            Abort::Cancelled
        })
    }

    fn await_thunks(
        &mut self,
        thunks: &[Hash],
        references: &[Handle],
    ) -> Result<Vec<Outcome>, Abort> {
        if self.continuation.is_speculative {
            return Err(Abort::Suspended);
        }
        self.replay.await_count = self.replay.await_count.saturating_add(1);
        let awaited = &self.continuation.awaited;
        let unknown: Vec<Hash> =
            thunks.iter().filter(|t| !awaited.contains_key(t)).copied().collect();
        if !unknown.is_empty() {
            self.continuation.record_handles(references);
            let evaluation =
                self.worker.start_evaluation(self.task, self.continuation, (unknown, false), None);
            let retained = evaluation.clone();
            let (step_id, start_time) = (self.task.step_id, Instant::now());
            let preemption = self.worker.update_worker(|state| {
                state.queue.set_awaiting(step_id, true);
                state.executions.begin_await(self.cancellation_group)
            });
            let retention = async { tokio::time::timeout(INSTANCE_RETENTION, retained).await };
            let result =
                self.block_on(true, preemption.run_until_cancelled_owned(retention)).flatten();
            self.worker.update_worker(|state| {
                state.queue.set_awaiting(step_id, false);
                state.executions.end_await(self.cancellation_group, start_time.elapsed());
            });
            let result = match result {
                Some(Ok(evaluated)) => {
                    self.continuation.add_evaluation(&evaluated).map_err(Ending::Stopped)
                }
                _ => Err(Ending::Suspended(Suspension::Await(evaluation))),
            };
            if let Err(ending) = result {
                self.interruption = Some(ending);
                return Err(Abort::Suspended);
            }
        }
        Ok(thunks.iter().map(|thunk| self.continuation.awaited[thunk]).collect())
    }
}
