//! Stores a blob of any size by passing its chunks to its three holders, or as a stripe.
//!
//! Memory is bounded by the chunks in flight. A node that fails or lags midway is left out, and a
//! substitute afterwards fetches the blob from the nodes that remain.

use super::incoming::handle_write_chunk;
use super::{Fanout, Grant, Offer, ReplacementLimit, UploadPhases};
use crate::messages::{CheckSpace, FinishUpload, Readiness, UploadId, WriteUploadChunk};
use crate::state::{State, log_storage_error};
use crate::{ExpectedBlob, StoreError};
use bytes::{Bytes, BytesMut};
use futures::stream::{self, BoxStream, Fuse, FuturesUnordered};
use futures::{StreamExt, TryStreamExt, future::join_all};
use hashfold_model::{
    Handle, Hash, Map, NodeIndex, NodeList, Object, Position, REPLICA_COUNT, TenantId,
};
use hashfold_store::{CHUNK_BYTES, Retention};
use std::sync::atomic::Ordering::Relaxed;
use std::{io, sync::Arc, time::Duration};
use tokio::time::Instant;

const CHUNKS_IN_FLIGHT: usize = 16;
/// A larger blob is passed along a chain, in which each link carries one copy.
const MAX_FANNED_OUT_BYTES: u64 = 16 << 20;
/// A chunk in flight, the next one, and the connection's buffer.
const MIN_STREAM_BYTES: u64 = 3 * CHUNK_BYTES;
/// Of a blob of unknown size, at most this much is buffered to choose its layout.
const MAX_LOOKAHEAD_BYTES: u64 = CHUNKS_IN_FLIGHT as u64 * CHUNK_BYTES;
/// No further substitute is asked for space after this long.
const HOLDER_SELECTION_TIMEOUT: Duration = Duration::from_secs(30);
/// From this size of a cluster, only the first replica enters the page cache (journal/imports.md).
const MIN_DIRECT_WRITE_NODE_COUNT: usize = 16;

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

/// Sends a blob's chunks to the holders of its replicas.
struct ReplicaSender<'a> {
    state: &'a Arc<State>,
    tenant: TenantId,
    /// The first node of each gets the chunks from this one, and passes them on to the others.
    chains: Vec<NodeList>,
    sole_reader: Option<NodeIndex>,
    fanout: Fanout,
}

impl<'a> ReplicaSender<'a> {
    /// A holder sends a small blob to both others itself, which lets it compare them. In a chain, a
    /// node that lags could not be told from its successor.
    fn new(
        state: &'a Arc<State>,
        tenant: TenantId,
        position: Position,
        mut holders: NodeList,
        is_small: bool,
    ) -> Self {
        let is_large_cluster = state.get_view().members().len() >= MIN_DIRECT_WRITE_NODE_COUNT;
        let sole_reader = holders.first().copied().filter(|_| is_large_cluster);
        holders.sort_by_key(|node| *node != state.local_index);
        let (chains, limit) = if is_small && holders.contains(&state.local_index) {
            let chains = Vec::from_iter(holders.chunks(1).map(NodeList::from_slice));
            let router = state.create_router();
            let has_substitutes = Box::new(move |_: &[NodeIndex]| {
                router.select_substitute(position, &holders).is_some_and(|n| router.is_live(n))
            });
            (chains, ReplacementLimit { max_count: 1, has_substitutes })
        } else {
            (vec![holders], ReplacementLimit::default())
        };
        Self { state, tenant, sole_reader, fanout: Fanout::new(state, &chains, limit), chains }
    }

    /// Fails if no node has stored the chunk.
    async fn send_chunk(&self, index: u64, bytes: Bytes) -> Result<(), StoreError> {
        let (state, upload, size_bytes) = (self.state, self.fanout.upload, bytes.len() as u64);
        let (mut calls, tenant, sole_reader) = (Vec::new(), self.tenant, self.sole_reader);
        let sender_speed = state.get_sending_speed();
        for (chain_index, chain) in self.chains.iter().enumerate() {
            let (head, successors, bytes) = (chain[0], chain[1..].into(), bytes.clone());
            let request = WriteUploadChunk {
                upload,
                tenant,
                successors,
                sole_reader,
                sender_speed,
                index,
                bytes,
            };
            calls.push(self.fanout.call_target(chain_index, size_bytes, async move {
                // A call to this node would copy the chunk.
                if head == state.local_index {
                    let write = handle_write_chunk(state.clone(), head, request);
                    state.tasks.spawn_with_result(write).await.flatten()
                } else {
                    state.send_upload_chunk(head, request).await.ok()
                }
            }));
        }
        join_all(calls).await.into_iter().flatten().next().ok_or(StoreError::Unavailable)
    }

    /// Returns the number of chunks.
    async fn send_chunks(
        &self,
        mut chunks: BoxStream<'_, Result<Bytes, StoreError>>,
    ) -> Result<u64, StoreError> {
        let mut writes = FuturesUnordered::new();
        let (mut chunk_count, mut permits) = (0, Vec::new());
        loop {
            permits.truncate(writes.len());
            if (permits.len() + 1..CHUNKS_IN_FLIGHT).contains(&writes.len()) {
                permits.extend(self.state.incoming_uploads.chunk_permits.try_acquire());
            }
            let has_capacity = writes.len() <= permits.len();
            tokio::select! {
                biased;
                Some(result) = writes.next() => result?,
                chunk = chunks.try_next(), if has_capacity => {
                    let Some(bytes) = chunk? else { break };
                    writes.push(self.send_chunk(chunk_count, bytes));
                    chunk_count += 1;
                }
            }
        }
        writes.try_collect::<()>().await.map(|()| chunk_count)
    }

    /// Returns the nodes that have synced the blob, with the handle that each has computed.
    async fn finish_copies(
        &self,
        chunk_count: u64,
        expected_hash: Option<Hash>,
        position: Position,
    ) -> Vec<(NodeIndex, Handle)> {
        let finish_chain = |(index, chain): (usize, &NodeList)| {
            let (upload, successors) = (self.fanout.upload, chain[1..].into());
            let request = FinishUpload { upload, successors, chunk_count, expected_hash, position };
            let call = self.state.call(chain[0], request, chunk_count * CHUNK_BYTES);
            self.fanout.call_target(index, 0, call)
        };
        let replies = join_all(self.chains.iter().enumerate().map(finish_chain)).await;
        let replies = Vec::from_iter(replies.into_iter().flatten().flatten());
        self.fanout.record_finished_nodes(&Vec::from_iter(replies.iter().map(|(node, _)| *node)));
        replies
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
            && let Some(plan) = self.plan_stripe(grant, position, size_bytes).await
        {
            return self.store_stripe(grant, plan, expected_hash, chunks).await;
        }
        let first_chunk = chunks.try_next().await?.unwrap_or_default();
        if (first_chunk.len() as u64) < CHUNK_BYTES {
            let size_bytes = first_chunk.len() as u64;
            let object = self.run_work(size_bytes, |_| Object::from_blob(first_chunk)).await;
            let handle = check_hash(expected_hash, object.handle())?;
            return self.store_objects(grant, vec![(object, position)]).await.map(|()| handle);
        }

        let mut phases = UploadPhases::new(size_bytes);
        let (holders, mut bypassed_nodes) =
            self.select_replica_holders(position, size_bytes).await?;
        let is_small = expected.size_bytes.is_some_and(|size| size <= MAX_FANNED_OUT_BYTES);
        let sender = ReplicaSender::new(self, grant.tenant, position, holders, is_small);
        phases.bypassed_count = bypassed_nodes.len();
        phases.end_phase("plan");
        let chunks = stream::iter([Ok(first_chunk)]).chain(chunks).boxed();
        let chunk_count = sender.send_chunks(chunks).await?;
        phases.end_phase("send");
        let replies = sender.finish_copies(chunk_count, expected_hash, position).await;
        let lagging_nodes = sender.fanout.list_lagging_nodes();
        drop(sender);
        phases.replaced_count = lagging_nodes.len();
        phases.end_phase("sync");

        let &(_, handle) = replies.first().ok_or(StoreError::Unavailable)?;
        // Each node hashed what it received, so a difference means damage on the way.
        if replies.iter().any(|(_, other)| *other != handle) {
            return Err(StoreError::Unavailable);
        }
        check_hash(expected_hash, handle)?;
        let holders = replies.iter().map(|(node, _)| *node).collect();
        let offers = Arc::new([Offer::from_new_copies(handle, position, holders)]);
        bypassed_nodes.extend(lagging_nodes);
        self.store_offers_bypassing(grant, offers, &Map::default(), upload_start, &bypassed_nodes)
            .await?;
        phases.end_phase("record");
        Ok(handle)
    }

    /// Returns the holders for a blob of `size_bytes`, and the lagging nodes that were passed over.
    async fn select_replica_holders(
        &self,
        position: Position,
        size_bytes: u64,
    ) -> Result<(NodeList, NodeList), StoreError> {
        let (mut holders, mut bypassed_nodes) =
            self.survey_holders(position, size_bytes, true).await;
        if holders.len() < REPLICA_COUNT && !bypassed_nodes.is_empty() {
            (holders, bypassed_nodes) = self.survey_holders(position, size_bytes, false).await;
        }
        // Fewer copies would take space and never be acknowledged.
        let is_sufficient = holders.len() >= self.create_router().get_required_count(holders.len());
        is_sufficient.then_some((holders, bypassed_nodes)).ok_or(StoreError::Unavailable)
    }

    /// The first nodes in the order of `position` that have space for `size_bytes`. The body is read
    /// once, so no substitute can step in after all of them have run out of space.
    async fn survey_holders(
        &self,
        position: Position,
        size_bytes: u64,
        may_bypass: bool,
    ) -> (NodeList, NodeList) {
        let router = self.create_router();
        let mut candidates = router.select_write_targets(position);
        if candidates.is_empty() {
            candidates.extend(router.select_substitute(position, &[]));
        }
        let (mut holders, mut tried_nodes) = (NodeList::new(), candidates.clone());
        let mut bypassed_nodes = NodeList::new();
        let deadline = Instant::now() + HOLDER_SELECTION_TIMEOUT;
        while !candidates.is_empty() && Instant::now() < deadline {
            let check_space = async |node: NodeIndex| match node == self.local_index {
                true => self.can_store_blob(size_bytes).then_some(Readiness::Ready),
                false => self.call(node, CheckSpace { size_bytes }, 0).await,
            };
            let replies = join_all(candidates.iter().copied().map(check_space)).await;
            let may_bypass = may_bypass && bypassed_nodes.len() < REPLICA_COUNT - 1;
            for (node, reply) in candidates.drain(..).zip(replies) {
                match reply {
                    Some(Readiness::Lagging) if may_bypass => bypassed_nodes.push(node),
                    Some(Readiness::Ready | Readiness::Lagging) => holders.push(node),
                    Some(Readiness::NoSpace) | None => {}
                }
            }
            while holders.len() + candidates.len() < REPLICA_COUNT
                && let Some(node) = router.select_substitute(position, &tried_nodes)
            {
                tried_nodes.push(node);
                candidates.push(node);
            }
        }
        (holders, bypassed_nodes)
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

    pub(super) async fn send_upload_chunk(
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
}
