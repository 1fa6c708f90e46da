//! Where a blob's bytes are, and how they are read from each kind of source. No source waits for a
//! download, and none is trusted: the caller verifies what it returns.

use super::super::TransferMeter;
use super::super::fetch::SearchStage;
use super::server::OpenBlob;
use crate::messages::ReadChunk;
use crate::state::{State, log_storage_error};
use crate::stripes::{StripeLocation, StripeSource};
use bytes::Bytes;
use hashfold_model::{CHUNK_BYTES, Handle, Hash, NodeIndex, NodeList};
use hashfold_store::ChunkHashes;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU32, AtomicU64, Ordering::Relaxed};
use tokio::sync::OnceCell;
use tokio::time::Instant;

const MAX_HOLDER_COUNT: usize = 8;
/// With this many other readers, a blob counts as shared whatever its local readers say.
const MIN_SHARING_READER_COUNT: u32 = 2;
const MAX_SURPLUS_CHUNK_COUNT: i64 = 16;
/// A call's timeout must cover the chunks that are queued on the link ahead of it.
const QUEUED_CHUNK_COUNT: u64 = 96;

#[derive(Clone)]
pub enum Source {
    /// This node's store, or its virtual copy.
    Local,
    /// A node with a whole or partial copy.
    Node(NodeIndex),
    Stripe(Arc<StripeSource>),
}

impl PartialEq for Source {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Local, Self::Local) => true,
            (Self::Node(node), Self::Node(other)) => node == other,
            (Self::Stripe(stripe), Self::Stripe(other)) => Arc::ptr_eq(stripe, other),
            _ => false,
        }
    }
}

impl Source {
    /// The node whose link would carry the chunk at `index`, if there is one such node.
    pub fn find_node(&self, state: &State, index: u64) -> Option<NodeIndex> {
        match self {
            Self::Local => None,
            Self::Node(node) => Some(*node),
            Self::Stripe(stripe) => stripe.find_shard_node(state, index),
        }
    }

    pub async fn read_hashes(&self, state: &Arc<State>, blob: &RemoteBlob) -> Option<ChunkHashes> {
        let Handle { hash, size, .. } = blob.handle;
        match self {
            Self::Local => {
                let _pins = state.load_virtual_copies([hash].into_iter()).await;
                let hashes = state.run_blocking(move |state| state.store.read_chunk_hashes(&hash));
                log_storage_error(hashes.await)?.filter(|hashes| hashes.handle() == blob.handle)
            }
            Self::Node(node) => {
                let (handle, size_bytes) = (blob.handle, size / CHUNK_BYTES * 32);
                let opened = state.call(*node, OpenBlob { hash }, size_bytes).await?;
                blob.other_reader_count.fetch_max(opened.other_reader_count, Relaxed);
                let bytes = opened.chunk_hashes?;
                let hashes = state.run_work(size_bytes, move |_| ChunkHashes::new(handle, bytes));
                let warn =
                    |error: &_| tracing::warn!(node, %error, "received corrupt chunk hashes");
                hashes.await.inspect_err(warn).ok()
            }
            Self::Stripe(stripe) => Box::pin(stripe.read_hashes(state)).await,
        }
    }

    pub async fn read_chunk(
        &self,
        state: &Arc<State>,
        (blob, hashes): (&RemoteBlob, &ChunkHashes),
        index: u64,
        meter: &TransferMeter,
    ) -> Option<Bytes> {
        let hash = blob.handle.hash;
        match self {
            Self::Local => {
                let _pins = state.load_virtual_copies([hash].into_iter()).await;
                state.run_blocking(move |state| state.read_local_chunk(&hash, index)).await
            }
            Self::Node(node) => state.request_chunk(*node, hash, index, meter).await,
            Self::Stripe(stripe) => {
                let has_holder = (blob.list_sources().iter())
                    .any(|source| matches!(source, Self::Node(node) if state.may_answer(*node)));
                let is_in_run = state.transfers.blobs.table.lock().is_in_run(&hash, index);
                let needs_row = is_in_run && !has_holder;
                Box::pin(stripe.read_chunk(state, hashes, (index, needs_row), meter)).await
            }
        }
    }
}

/// What this node knows of a blob's whole copies.
pub struct RemoteBlob {
    pub handle: Handle,
    pub hashes: OnceCell<ChunkHashes>,
    sources: Mutex<Vec<Source>>,
    /// The most other nodes that had recently opened the blob at one of its holders.
    other_reader_count: AtomicU32,
    /// The chunks that this node has lately sent beyond those that it has received.
    surplus: AtomicI64,
    /// Held during a search.
    search_lock: tokio::sync::Mutex<()>,
    /// The finished searches of each stage.
    search_counts: [AtomicU64; SearchStage::ALL.len()],
}

impl RemoteBlob {
    pub fn new(handle: Handle) -> Self {
        Self {
            handle,
            hashes: OnceCell::new(),
            sources: Mutex::default(),
            other_reader_count: 0.into(),
            surplus: 0.into(),
            search_lock: Default::default(),
            search_counts: Default::default(),
        }
    }

    pub fn count_chunks(&self) -> u64 {
        self.handle.size.div_ceil(CHUNK_BYTES)
    }

    pub fn is_open(&self) -> bool {
        self.hashes.initialized()
    }

    pub fn has_many_readers(&self) -> bool {
        self.count_other_readers() >= MIN_SHARING_READER_COUNT
    }

    pub fn count_other_readers(&self) -> u32 {
        self.other_reader_count.load(Relaxed)
    }

    pub fn has_surplus(&self) -> bool {
        self.surplus.load(Relaxed) > MAX_SURPLUS_CHUNK_COUNT / 2
    }

    pub fn add_surplus(&self, chunk_count: i64) {
        let add = |surplus: i64| Some((surplus + chunk_count).clamp(0, MAX_SURPLUS_CHUNK_COUNT));
        _ = self.surplus.fetch_update(Relaxed, Relaxed, add);
    }

    pub fn list_sources(&self) -> Vec<Source> {
        self.sources.lock().clone()
    }

    pub fn count_connections(&self) -> usize {
        let count_connections = |source: &Source| match source {
            Source::Stripe(stripe) => stripe.location.stripe.code.data_count.into(),
            Source::Local | Source::Node(_) => 1,
        };
        self.sources.lock().iter().map(count_connections).sum()
    }

    pub fn add_holders(&self, nodes: &[NodeIndex]) {
        let mut sources = self.sources.lock();
        for source in nodes.iter().map(|node| Source::Node(*node)) {
            if !sources.contains(&source) {
                sources.push(source);
            }
        }
        while sources.len() > MAX_HOLDER_COUNT
            && let Some(oldest) = sources.iter().position(|s| matches!(s, Source::Node(_)))
        {
            sources.remove(oldest);
        }
    }

    /// Replaces a stripe with another location.
    pub fn add_stripe(&self, location: &StripeLocation) {
        let mut sources = self.sources.lock();
        sources.retain(|source| !matches!(source, Source::Stripe(s) if s.location != *location));
        if !sources.iter().any(|source| matches!(source, Source::Stripe(_))) {
            sources.push(Source::Stripe(Arc::new(StripeSource::new(location.clone()))));
        }
    }

    /// A later search may add it again.
    pub fn remove_source(&self, source: &Source) {
        self.sources.lock().retain(|other| other != source);
    }

    pub fn release_rows(&self) {
        for source in self.sources.lock().iter() {
            if let Source::Stripe(stripe) = source {
                stripe.release_rows();
            }
        }
    }

    pub fn count_searches(&self) -> [u64; SearchStage::ALL.len()] {
        self.search_counts.each_ref().map(|count| count.load(Relaxed))
    }
}

impl State {
    /// Adds the sources that `stage` finds, unless such a search has ended since `earlier_counts`.
    pub(super) async fn search_sources(
        self: &Arc<Self>,
        blob: &RemoteBlob,
        stage: SearchStage,
        earlier_counts: [u64; SearchStage::ALL.len()],
    ) {
        let (_search, count) = (blob.search_lock.lock().await, &blob.search_counts[stage as usize]);
        if count.load(Relaxed) == earlier_counts[stage as usize] {
            let (holders, stripes) = self.find_sources(stage, &[blob.handle]).await;
            holders.iter().for_each(|nodes| blob.add_holders(nodes));
            stripes.values().for_each(|location| blob.add_stripe(location));
            count.fetch_add(1, Relaxed);
        }
    }

    pub fn add_blob_holders(&self, hash: &Hash, nodes: &NodeList) {
        if let Some(download) = self.transfers.blobs.table.lock().downloads.get(hash) {
            download.blob.add_holders(nodes);
        }
    }

    /// The bytes are not verified yet.
    pub(in crate::transfer) async fn request_chunk(
        &self,
        node: NodeIndex,
        hash: Hash,
        index: u64,
        meter: &TransferMeter,
    ) -> Option<Bytes> {
        let (request, request_time) = (ReadChunk { hash, index }, Instant::now());
        let bytes = self.call(node, request, QUEUED_CHUNK_COUNT * CHUNK_BYTES).await?;
        self.transfers.record_reply(node, request_time, bytes.len(), meter);
        Some(bytes)
    }
}
