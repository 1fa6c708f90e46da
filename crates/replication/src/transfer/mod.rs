//! Moves objects into a node's cache. Every byte is verified on arrival (I9).
//!
//! Receivers pull, so they pace their senders. Large blobs move chunk by chunk through [`download`].
//! Small objects move in batches, and a source that is asked for one by many nodes arranges them in a tree.

mod broadcast;
mod closure;
mod download;
mod fetch;
mod forwarding;
mod hedging;
mod link_probes;
mod query;
mod server;
mod small;
mod streamed;
mod stripes;
mod virtual_copies;
mod window;

pub use download::{BlobReader, Caching, ChunkWait, ReadPredictor};
pub use server::register_handlers;
pub use virtual_copies::ObjectLoader;

use hashfold_model::{Handle, Hash, Kind, Map, NodeIndex, NodeList};
use hashfold_transport::watch;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::{sync::Semaphore, time::Instant};

/// The bytes of small objects that a node has requested and not yet received.
const SMALL_OBJECT_WINDOW_BYTES: usize = 32 << 20;
const CONCURRENT_BLOB_COUNT: usize = 24;
/// A handle does not give the length of a tree's or a thunk's encoding.
const ESTIMATED_ENCODING_BYTES: u64 = 1024;

/// Counts the object bytes that this node receives for a caller. Clones share the count.
#[derive(Clone, Debug, Default)]
pub struct TransferMeter {
    byte_count: Arc<AtomicU64>,
    parent: Option<Arc<Self>>,
}

impl TransferMeter {
    /// A meter that starts at 0, and whose bytes count here too.
    pub fn create_child(&self) -> Self {
        Self { byte_count: Arc::default(), parent: Some(Arc::new(self.clone())) }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count.load(Relaxed)
    }

    pub(crate) fn add_bytes(&self, byte_count: usize) {
        self.byte_count.fetch_add(byte_count as u64, Relaxed);
        self.parent.iter().for_each(|parent| parent.add_bytes(byte_count));
    }
}

pub fn estimate_length(handle: &Handle) -> u64 {
    if handle.kind == Kind::Blob { handle.size } else { ESTIMATED_ENCODING_BYTES }
}

pub struct TransferState {
    /// At most one fetch of each whole object. An entry stays until its object is in the store.
    downloads: Mutex<Map<Hash, DownloadEntry>>,
    speeds: Mutex<hedging::SourceSpeeds>,
    link: Mutex<link_probes::LinkState>,
    trees: Mutex<broadcast::BroadcastTrees>,
    blobs: download::DownloadState,
    search_queue: query::SearchQueue,
    virtual_copies: virtual_copies::VirtualCopies,
    small_object_window: Semaphore,
    blob_permits: Semaphore,
    pub sent_bytes: TransferMeter,
    pub received_bytes: TransferMeter,
}

impl Default for TransferState {
    fn default() -> Self {
        Self {
            downloads: Mutex::default(),
            speeds: Mutex::default(),
            link: Mutex::default(),
            trees: Mutex::default(),
            blobs: Default::default(),
            search_queue: Default::default(),
            virtual_copies: Default::default(),
            small_object_window: Semaphore::new(SMALL_OBJECT_WINDOW_BYTES),
            blob_permits: Semaphore::new(CONCURRENT_BLOB_COUNT),
            sent_bytes: TransferMeter::default(),
            received_bytes: TransferMeter::default(),
        }
    }
}

impl TransferState {
    pub fn count_received_bytes(&self, meter: &TransferMeter, byte_count: usize) {
        meter.add_bytes(byte_count);
        self.received_bytes.add_bytes(byte_count);
    }

    /// Counts the bytes of a reply from `node`, and measures its speed.
    pub fn record_reply(
        &self,
        node: NodeIndex,
        request_time: Instant,
        byte_count: usize,
        meter: &TransferMeter,
    ) {
        self.speeds.lock().record_reply(node, request_time, byte_count as u64);
        self.count_received_bytes(meter, byte_count);
    }
}

#[derive(Clone)]
enum Progress {
    Searching,
    Finished { is_stored: bool },
}

/// What other tasks see of a [`Download`].
struct DownloadEntry {
    progress: watch::Receiver<Progress>,
    depth: watch::Receiver<u32>,
    /// Holders that became known after the download began.
    added_sources: NodeList,
}

/// One object that this node is fetching.
struct Download {
    handle: Handle,
    /// Of a long tree or thunk, once a source has named it. Otherwise 0.
    length: u64,
    sources: hedging::Sources,
    /// Has a source once for each time that it was late.
    deferred_sources: NodeList,
    progress: watch::Sender<Progress>,
    /// Orders the waits among the readers of the object. See [`forwarding`].
    depth: watch::Sender<u32>,
}
