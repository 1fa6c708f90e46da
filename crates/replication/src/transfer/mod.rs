//! Moves objects into a node's cache. Every byte is verified on arrival (I9).
//!
//! Receivers pull, so they pace their senders. A source that is asked for one object by many nodes
//! arranges them in a tree, in which each node forwards chunks as they arrive.

mod blob;
mod broadcast;
mod closure;
mod fetch;
mod forwarding;
mod hedging;
mod link_probes;
mod query;
mod range;
mod server;
mod small;
mod streamed;
mod stripes;
mod virtual_copies;
mod window;

pub use server::register_handlers;
pub use virtual_copies::ObjectLoader;

use hashfold_model::{Handle, Hash, Kind, Map, NodeList};
use hashfold_store::{BlobWriter, ChunkHashes};
use hashfold_transport::watch;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::sync::Semaphore;

/// The bytes of small objects that a node has requested and not yet received.
const SMALL_OBJECT_WINDOW_BYTES: usize = 32 << 20;
const CONCURRENT_BLOB_COUNT: usize = 24;
/// A handle does not give the length of a tree's or a thunk's encoding.
const ESTIMATED_ENCODING_BYTES: u64 = 1024;

/// Counts the object bytes that this node receives for a caller. Clones share the count.
#[derive(Clone, Debug, Default)]
pub struct TransferMeter(Arc<AtomicU64>);

impl TransferMeter {
    pub fn get_byte_count(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub(crate) fn add_bytes(&self, byte_count: usize) {
        self.0.fetch_add(byte_count as u64, Relaxed);
    }
}

pub fn estimate_length(handle: &Handle) -> u64 {
    if handle.kind == Kind::Blob { handle.size } else { ESTIMATED_ENCODING_BYTES }
}

pub struct TransferState {
    /// At most one download for each object. An entry stays until its object is in the store.
    downloads: Mutex<Map<Hash, DownloadEntry>>,
    speeds: Mutex<hedging::SourceSpeeds>,
    link: Mutex<link_probes::LinkState>,
    trees: Mutex<broadcast::BroadcastTrees>,
    ranges: Mutex<range::RangeCache>,
    search_queue: query::SearchQueue,
    virtual_copies: virtual_copies::VirtualCopies,
    small_object_window: Semaphore,
    blob_permits: Semaphore,
    chunk_window: window::ChunkWindow,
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
            ranges: Mutex::default(),
            search_queue: Default::default(),
            virtual_copies: Default::default(),
            small_object_window: Semaphore::new(SMALL_OBJECT_WINDOW_BYTES),
            blob_permits: Semaphore::new(CONCURRENT_BLOB_COUNT),
            chunk_window: Default::default(),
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
}

#[derive(Clone)]
enum Progress {
    Searching,
    /// The chunks of a large blob are arriving, and can be forwarded.
    Receiving(ChunkHashes, BlobWriter),
    Finished {
        is_stored: bool,
    },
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
