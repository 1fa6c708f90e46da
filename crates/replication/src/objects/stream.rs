//! Stores a blob of any size by passing its chunks along a chain of its three holders.
//!
//! Each link carries one copy, and memory is bounded by the chunks in flight. A node that fails
//! midway is left out, and a substitute afterwards fetches the blob from the nodes that remain.

use super::{Grant, Offer};
use crate::messages::{AbortUpload, CheckSpace, FinishUpload, UploadId, WriteUploadChunk};
use crate::state::{State, log_storage_error};
use crate::{ExpectedBlob, StoreError};
use bytes::{Bytes, BytesMut};
use futures::stream::{self, BoxStream, Fuse, FuturesUnordered};
use futures::{StreamExt, TryStreamExt, future::join_all};
use hashfold_model::{
    Handle, Hash, Map, NodeIndex, NodeList, Object, Position, REPLICA_COUNT, SharedLimit, TenantId,
};
use hashfold_store::{BlobWriter, CHUNK_BYTES, Error, Retention, ShardWriter};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{io, sync::Arc, time::Duration};
use tokio::sync::Semaphore;
use tokio::time::Instant;

const CHUNKS_IN_FLIGHT: usize = 16;
/// Each upload may have one chunk in flight, and all uploads of a node this many more.
const SHARED_CHUNK_COUNT: usize = 64;
/// That chunk, the next one, and the connection's buffer.
const MIN_STREAM_BYTES: u64 = 3 * CHUNK_BYTES;
/// Of a blob of unknown size, at most this much is buffered to choose its layout.
const MAX_LOOKAHEAD_BYTES: u64 = CHUNKS_IN_FLIGHT as u64 * CHUNK_BYTES;
/// A holder discards an upload that received no chunk for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// No further substitute is asked for space after this long.
const CHAIN_SELECTION_TIMEOUT: Duration = Duration::from_secs(30);
/// Each tenant has its share of it.
const MAX_INCOMING_UPLOAD_COUNT: u64 = 1024;
/// Each takes a thread. With hundreds of those, a core has no time for heartbeats.
const CONCURRENT_WRITE_COUNT: usize = 4;
/// From this size of a cluster, only the first replica enters the page cache (journal/imports.md).
const MIN_DIRECT_WRITE_NODE_COUNT: usize = 16;

pub struct IncomingUploads {
    uploads: Mutex<Map<UploadId, Arc<IncomingUpload>>>,
    started_count: AtomicU64,
    pub write_permits: Semaphore,
    chunk_permits: Semaphore,
}

impl Default for IncomingUploads {
    fn default() -> Self {
        let write_permits = Semaphore::new(CONCURRENT_WRITE_COUNT);
        let (uploads, started_count) = Default::default();
        Self {
            uploads,
            started_count,
            write_permits,
            chunk_permits: Semaphore::new(SHARED_CHUNK_COUNT),
        }
    }
}

#[derive(Clone)]
pub enum UploadWriter {
    Replica(BlobWriter),
    Shard(ShardWriter),
}

pub struct IncomingUpload {
    tenant: TenantId,
    /// `None` after a storage error. The node then only forwards.
    pub writer: Mutex<Option<UploadWriter>>,
    has_successor_failed: AtomicBool,
    is_active: AtomicBool,
}

/// Tells the chain to discard the upload, unless it finished.
pub struct AbortGuard {
    pub state: Arc<State>,
    pub upload: UploadId,
    pub chain: NodeList,
}

impl Drop for AbortGuard {
    fn drop(&mut self) {
        let (state, upload, chain) = (self.state.clone(), self.upload, self.chain.clone());
        if !chain.is_empty() {
            self.state.tasks.spawn(async move {
                join_all(chain.iter().map(|node| state.call(*node, AbortUpload { upload }, 0)))
                    .await;
            });
        }
    }
}

/// Regroups a body into chunks of `CHUNK_BYTES`.
struct ChunkReader<'a> {
    body: Fuse<BoxStream<'a, io::Result<Bytes>>>,
    remainder: Bytes,
}

impl<'a> ChunkReader<'a> {
    fn into_stream(self) -> BoxStream<'a, Result<Bytes, StoreError>> {
        Box::pin(stream::try_unfold(self, |mut reader| async {
            let chunk = reader.read_chunk().await?;
            Ok((!chunk.is_empty()).then_some((chunk, reader)))
        }))
    }

    /// Returns non-empty chunks with at least `min_bytes` in all, unless the body ends before.
    async fn read_chunks(&mut self, min_bytes: u64) -> Result<Vec<Bytes>, StoreError> {
        let mut chunks = Vec::new();
        for _ in 0..min_bytes.div_ceil(CHUNK_BYTES).max(1) {
            chunks.extend(Some(self.read_chunk().await?).filter(|chunk| !chunk.is_empty()));
        }
        Ok(chunks)
    }

    /// A shorter chunk is the last one.
    async fn read_chunk(&mut self) -> Result<Bytes, StoreError> {
        let chunk_bytes = CHUNK_BYTES as usize;
        let mut chunk = BytesMut::new();
        while chunk.len() < chunk_bytes {
            if self.remainder.is_empty() {
                let Some(bytes) = self.body.next().await else { break };
                self.remainder = bytes.map_err(StoreError::Body)?;
            }
            if chunk.is_empty() && self.remainder.len() >= chunk_bytes {
                return Ok(self.remainder.split_to(chunk_bytes));
            }
            let length = self.remainder.len().min(chunk_bytes - chunk.len());
            if !chunk.is_empty() {
                chunk.reserve(chunk_bytes - chunk.len());
            }
            chunk.extend_from_slice(&self.remainder.split_to(length));
        }
        Ok(chunk.freeze())
    }
}

pub fn check_hash(expected: Option<Hash>, handle: Handle) -> Result<Handle, StoreError> {
    match expected {
        Some(expected) if expected != handle.hash => {
            Err(StoreError::HashMismatch { expected, actual: handle.hash })
        }
        _ => Ok(handle),
    }
}

impl State {
    /// A striped upload collects a whole row, or its lookahead.
    pub fn estimate_stream_bytes(&self, tenant: TenantId, size_bytes: Option<u64>) -> u64 {
        let size_bytes = size_bytes.unwrap_or(u64::MAX);
        let code = self.select_stripe_code(size_bytes, &Grant::for_upload(tenant, 0));
        size_bytes.min(if code.is_some() { MAX_LOOKAHEAD_BYTES } else { MIN_STREAM_BYTES })
    }

    pub async fn store_stream(
        self: &Arc<Self>,
        grant: &Grant,
        position: Position,
        expected: ExpectedBlob,
        body: BoxStream<'_, io::Result<Bytes>>,
    ) -> Result<Handle, StoreError> {
        let (expected_hash, upload_start) =
            (expected.hash, grant.is_sent_by_client().then(Instant::now));
        let mut reader = ChunkReader { body: body.fuse(), remainder: Bytes::new() };
        let policy = self.get_storage_policy();
        let may_be_striped = expected.size_bytes.is_none()
            && self.select_stripe_code(MAX_LOOKAHEAD_BYTES, grant).is_some();
        let first_chunks =
            reader.read_chunks(if may_be_striped { policy.min_striped_bytes } else { 1 }).await?;
        let read_bytes = first_chunks.iter().map(|chunk| chunk.len() as u64).sum();
        let mut chunks = stream::iter(first_chunks).map(Ok).chain(reader.into_stream()).boxed();
        let size_bytes = expected.size_bytes.unwrap_or(read_bytes);
        if read_bytes > 0
            && let Some(location) = self.plan_stripe(grant, position, size_bytes).await
        {
            return self.store_stripe(grant, location, expected_hash, chunks).await;
        }
        let first_chunk = chunks.try_next().await?.unwrap_or_default();
        if (first_chunk.len() as u64) < CHUNK_BYTES {
            let size_bytes = first_chunk.len() as u64;
            let object = self.run_work(size_bytes, |_| Object::from_blob(first_chunk)).await;
            let handle = check_hash(expected_hash, object.handle())?;
            return self.store_objects(grant, vec![(object, position)]).await.map(|()| handle);
        }

        let mut chain = self.select_chain(position, size_bytes).await?;
        let is_large_cluster = self.get_view().members().len() >= MIN_DIRECT_WRITE_NODE_COUNT;
        let sole_reader = chain.first().copied().filter(|_| is_large_cluster);
        chain.sort_by_key(|node| *node != self.local_index);
        let (&head, successors) = chain.split_first().ok_or(StoreError::Unavailable)?;
        let successors = NodeList::from_slice(successors);
        let upload = self.create_upload_id();
        let mut guard = AbortGuard { state: self.clone(), upload, chain };

        let mut next_chunk = Some(first_chunk);
        let mut writes = FuturesUnordered::new();
        let (mut chunk_count, mut permits) = (0, Vec::new());
        while let Some(bytes) = next_chunk {
            let successors = successors.clone();
            let (tenant, index) = (grant.tenant, chunk_count);
            let request =
                WriteUploadChunk { upload, tenant, successors, sole_reader, index, bytes };
            writes.push(async move {
                // A call to this node would copy the chunk.
                if head == self.local_index {
                    let write = handle_write_chunk(self.clone(), head, request);
                    self.tasks
                        .spawn_with_result(write)
                        .await
                        .flatten()
                        .ok_or(StoreError::Unavailable)
                } else {
                    self.send_upload_chunk(head, request).await
                }
            });
            chunk_count += 1;
            next_chunk = loop {
                permits.truncate(writes.len());
                if (permits.len() + 1..CHUNKS_IN_FLIGHT).contains(&writes.len()) {
                    permits.extend(self.incoming_uploads.chunk_permits.try_acquire());
                }
                let has_capacity = writes.len() <= permits.len();
                tokio::select! {
                    biased;
                    Some(result) = writes.next() => result?,
                    chunk = chunks.try_next(), if has_capacity => break chunk?,
                }
            };
        }
        writes.try_collect::<()>().await?;
        drop(permits);

        let request = FinishUpload { upload, successors, chunk_count, expected_hash, position };
        let replies = self.call(head, request, chunk_count * CHUNK_BYTES).await.unwrap_or_default();
        guard.chain.retain(|node| replies.iter().all(|(finished, _)| finished != node));
        let &(_, handle) = replies.first().ok_or(StoreError::Unavailable)?;
        // Each node hashed what it received, so a difference means damage on the way.
        if replies.iter().any(|(_, other)| *other != handle) {
            return Err(StoreError::Unavailable);
        }
        check_hash(expected_hash, handle)?;
        let holders = replies.iter().map(|(node, _)| *node).collect();
        let offers = Arc::new([Offer::from_new_copies(handle, position, holders)]);
        self.store_offers(grant, offers, &Map::default(), upload_start).await.map(|()| handle)
    }

    /// The first nodes in the order of `position` that have space for `size_bytes`. The body is read
    /// once, so no substitute can step in after every node of the chain has run out of space.
    async fn select_chain(
        &self,
        position: Position,
        size_bytes: u64,
    ) -> Result<NodeList, StoreError> {
        let router = self.create_router();
        let mut candidates = router.select_write_targets(position);
        if candidates.is_empty() {
            candidates.extend(router.select_substitute(position, &[]));
        }
        let (mut chain, mut tried_nodes) = (NodeList::new(), candidates.clone());
        let deadline = Instant::now() + CHAIN_SELECTION_TIMEOUT;
        while !candidates.is_empty() && Instant::now() < deadline {
            let check_space = async |node: NodeIndex| match node == self.local_index {
                true => (node, Some(self.can_store_blob(size_bytes))),
                false => (node, self.call(node, CheckSpace { size_bytes }, 0).await),
            };
            for (node, has_space) in join_all(candidates.drain(..).map(check_space)).await {
                if has_space == Some(true) {
                    chain.push(node);
                }
            }
            while chain.len() + candidates.len() < REPLICA_COUNT
                && let Some(node) = router.select_substitute(position, &tried_nodes)
            {
                tried_nodes.push(node);
                candidates.push(node);
            }
        }
        // Fewer copies would take space and never be acknowledged.
        let is_sufficient = chain.len() >= router.get_required_count(chain.len());
        is_sufficient.then_some(chain).ok_or(StoreError::Unavailable)
    }

    /// Puts the blob `hash`, which consists of `body`, into the disk cache.
    pub async fn cache_stream(
        &self,
        hash: Hash,
        body: BoxStream<'_, io::Result<Bytes>>,
    ) -> Option<()> {
        let mut chunks =
            ChunkReader { body: body.fuse(), remainder: Bytes::new() }.into_stream().enumerate();
        let writer = log_storage_error(self.store.create_blob_writer(None))?;
        while let Some((index, chunk)) = chunks.next().await {
            let (writer, chunk) = (writer.clone(), chunk.ok()?);
            log_storage_error(
                self.tasks.run_blocking(move || writer.write_chunk(index as u64, chunk)).await,
            )?;
        }
        log_storage_error(writer.finish(Some(hash), Retention::Cached).await).map(drop)
    }

    pub fn can_store_blob(&self, size_bytes: u64) -> bool {
        self.is_voter() && self.store.has_space_for(size_bytes)
    }

    async fn send_upload_chunk(
        &self,
        node: NodeIndex,
        request: WriteUploadChunk,
    ) -> Result<(), StoreError> {
        let size_bytes = CHUNKS_IN_FLIGHT as u64 * CHUNK_BYTES;
        self.call(node, request, size_bytes).await.ok_or(StoreError::Unavailable)
    }

    pub fn create_upload_id(&self) -> UploadId {
        let ordinal = self.incoming_uploads.started_count.fetch_add(1, Relaxed);
        let mut hasher = blake3::Hasher::new();
        for value in [self.options.seed, self.local_index.into(), ordinal] {
            hasher.update(&value.to_le_bytes());
        }
        let mut bytes = [0; 16];
        hasher.finalize_xof().fill(&mut bytes);
        UploadId::from_le_bytes(bytes)
    }

    pub fn open_upload(
        self: &Arc<Self>,
        id: UploadId,
        tenant: TenantId,
        create_writer: impl FnOnce() -> hashfold_store::Result<UploadWriter>,
    ) -> Option<Arc<IncomingUpload>> {
        let mut uploads = self.incoming_uploads.uploads.lock();
        if let Some(upload) = uploads.get(&id) {
            upload.is_active.store(true, Relaxed);
            return Some(upload.clone());
        }
        let mut counts = Map::from_iter([(tenant, 0)]);
        uploads.values().for_each(|upload| *counts.entry(upload.tenant).or_default() += 1);
        let limit =
            SharedLimit { capacity: MAX_INCOMING_UPLOAD_COUNT, tenant_count: counts.len() as u64 };
        if !limit.admits(&counts, tenant, 1) {
            return None;
        }
        let writer = self.is_voter().then(create_writer);
        let upload = Arc::new(IncomingUpload {
            tenant,
            writer: Mutex::new(writer.and_then(log_storage_error)),
            has_successor_failed: AtomicBool::new(false),
            is_active: AtomicBool::new(true),
        });
        uploads.insert(id, upload.clone());
        let (state, weak_upload) = (self.clone(), Arc::downgrade(&upload));
        self.tasks.spawn(async move {
            while weak_upload.upgrade().is_some_and(|upload| upload.is_active.swap(false, Relaxed))
            {
                tokio::time::sleep(IDLE_TIMEOUT).await;
            }
            state.close_upload(id);
        });
        Some(upload)
    }

    pub fn close_upload(&self, id: UploadId) -> Option<Arc<IncomingUpload>> {
        self.incoming_uploads.uploads.lock().remove(&id)
    }
}

impl IncomingUpload {
    /// The next node of the chain and its own successors, unless it has failed.
    fn find_successor(&self, successors: &[NodeIndex]) -> Option<(NodeIndex, NodeList)> {
        let (next, rest) = successors.split_first()?;
        (!self.has_successor_failed.load(Relaxed)).then(|| (*next, rest.into()))
    }
}

pub async fn handle_check_space(
    state: Arc<State>,
    _sender: NodeIndex,
    request: CheckSpace,
) -> Option<bool> {
    Some(state.can_store_blob(request.size_bytes))
}

pub async fn handle_write_chunk(
    state: Arc<State>,
    _sender: NodeIndex,
    request: WriteUploadChunk,
) -> Option<()> {
    let create_writer = || {
        let writer = match request.sole_reader.is_some_and(|node| node != state.local_index) {
            true => state.store.create_direct_blob_writer(),
            false => state.store.create_blob_writer(None),
        };
        writer.map(UploadWriter::Replica)
    };
    let upload = state.open_upload(request.upload, request.tenant, create_writer)?;
    let forward_chunk = async {
        let (next, successors) = upload.find_successor(&request.successors)?;
        let request = WriteUploadChunk { successors, bytes: request.bytes.clone(), ..request };
        let result = state.send_upload_chunk(next, request).await;
        upload.has_successor_failed.fetch_or(result.is_err(), Relaxed);
        result.ok()
    };
    let write_chunk = async {
        let _permit = state.incoming_uploads.write_permits.acquire().await;
        let UploadWriter::Replica(writer) = upload.writer.lock().clone()? else { return None };
        let (index, bytes) = (request.index, request.bytes.clone());
        let result = state.tasks.run_blocking(move || writer.write_chunk(index, bytes)).await;
        if result.is_err() {
            *upload.writer.lock() = None;
        }
        log_storage_error(result)
    };
    let (forwarded, written) = futures::join!(forward_chunk, write_chunk);
    forwarded.or(written)
}

pub async fn handle_finish(
    state: Arc<State>,
    _sender: NodeIndex,
    request: FinishUpload,
) -> Option<Vec<(NodeIndex, Handle)>> {
    let upload = state.close_upload(request.upload)?;
    let size_bytes = request.chunk_count.checked_mul(CHUNK_BYTES)?;
    let finish_successors = async {
        let (next, successors) = upload.find_successor(&request.successors)?;
        state.call(next, FinishUpload { successors, ..request.clone() }, size_bytes).await
    };
    let finish_locally = async {
        let UploadWriter::Replica(writer) = upload.writer.lock().take()? else { return None };
        // The writer detects a gap, but not a missing tail.
        writer.has_chunk(request.chunk_count.checked_sub(1)?).then_some(())?;
        match writer.finish(request.expected_hash, Retention::Durable(request.position)).await {
            // Nothing was stored. The uploading node reports the mismatch.
            Err(Error::HashMismatch { actual, .. }) => {
                Some(Handle { kind: hashfold_model::Kind::Blob, size: 0, hash: actual })
            }
            result => log_storage_error(result),
        }
    };
    let (replies, handle) = futures::join!(finish_successors, finish_locally);
    let reply = handle.map(|handle| (state.local_index, handle));
    Some(reply.into_iter().chain(replies.into_iter().flatten()).collect())
}

pub async fn handle_abort(
    state: Arc<State>,
    _sender: NodeIndex,
    request: AbortUpload,
) -> Option<()> {
    state.close_upload(request.upload).map(drop)
}
