//! Verified objects: durable replicas and shards, and a bounded cache that survives a restart.
//!
//! Small objects share segment files, and a large blob has its own file. Every byte read from the
//! disk is checked against its hash; a damaged copy is dropped and reads as absent.
//!
//! A durable object survives a crash once its insertion has returned. A cached object starts in
//! memory and may move to the disk; lookups search in that order, so they cannot miss it while it
//! moves. A crash may lose cached objects, and may undo a removal.

mod blob_writer;
mod blobs;
mod cache;
mod chunks;
mod download_buffer;
mod lifetimes;
mod maintenance;
mod partial;
mod pending_replica;
mod priority;
mod read;
mod record;
mod reservation;
mod segments;
mod shards;
mod space;
mod spill_file;
mod spilling;
mod write;

pub use blob_writer::BlobWriter;
pub use chunks::{CHUNK_BYTES, ChunkHashes, is_large_blob};
pub use lifetimes::PinGuard;
pub use pending_replica::PendingReplica;
pub use read::{ChunkRead, ChunkTier};
pub use reservation::CacheReservation;
pub use shards::{Cell, Shard, ShardWriter};
pub use space::CacheSpace;

use crate::background::{Shutdown, ShutdownGuard};
use crate::{Disk, Result};
use blobs::BlobSet;
use bytes::Bytes;
use cache::{Cache, RecentReads};
use hashfold_model::{Handle, Hash, Object, Position};
use hashfold_transport::Tasks;
use lifetimes::{ENTRY_OVERHEAD_BYTES, Lifetimes};
use parking_lot::Mutex;
use segments::SegmentSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::sync::{Notify, broadcast};
use write::CommitRequest;

const LOSS_CHANNEL_CAPACITY: usize = 256;
const CHUNK_LOCK_COUNT: usize = 1024;

#[derive(Clone, Debug)]
pub struct ObjectStoreOptions {
    /// The prefix of the store's file names.
    pub name: String,
    /// Objects that are not yet written may take most of it.
    pub memory_cache_bytes: u64,
    /// Pinned objects may exceed it.
    pub disk_cache_bytes: u64,
    /// The size at which a segment file is sealed. It is the unit of space reclamation, and is
    /// limited to half of the disk's reserve.
    pub segment_bytes: u64,
    /// Durable objects leave the page cache once they are synced.
    pub is_rarely_read: bool,
}

impl Default for ObjectStoreOptions {
    fn default() -> Self {
        Self {
            name: "objects".into(),
            memory_cache_bytes: 256 << 20,
            disk_cache_bytes: 8 << 30,
            segment_bytes: 128 << 20,
            is_rarely_read: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retention {
    Cached,
    /// Kept until it is removed, with its placement key.
    Durable(Position),
}

impl Retention {
    fn get_position(self) -> Option<Position> {
        match self {
            Self::Cached => None,
            Self::Durable(position) => Some(position),
        }
    }
}

/// A durable copy of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replica {
    pub handle: Handle,
    pub position: Position,
}

impl Replica {
    fn new(handle: Handle, retention: Retention) -> Option<Self> {
        retention.get_position().map(|position| Self { handle, position })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreUsage {
    pub durable_bytes: u64,
    pub durable_count: u64,
    /// `durable_bytes` and `durable_count` include the shards.
    pub shard_count: u64,
    pub disk_cache_bytes: u64,
    pub memory_cache_bytes: u64,
}

/// A whole object, or with an index one chunk of a large blob.
type MemoryKey = (Hash, Option<u64>);

#[derive(Clone)]
enum MemoryValue {
    Object(Object),
    Chunk(Bytes),
}

struct Shared {
    disk: Arc<dyn Disk>,
    tasks: Tasks,
    options: ObjectStoreOptions,
    durable_segments: SegmentSet,
    cache_segments: SegmentSet,
    blobs: BlobSet,
    shards: shards::ShardSet,
    memory: Cache<MemoryKey, MemoryValue>,
    recent_reads: RecentReads,
    partial_copies: partial::PartialCopies,
    /// Selected by hash and index, and held while a chunk is read into `memory`.
    chunk_locks: Box<[Mutex<()>]>,
    /// The total size of the download buffers.
    download_bytes: AtomicU64,
    /// The total size of the chunks that downloads hold for their readers.
    read_ahead_bytes: AtomicU64,
    /// The total size of the blobs that have a [`CacheReservation`].
    reserved_bytes: AtomicU64,
    lifetimes: Arc<Lifetimes>,
    /// Shared while unwritten objects are written, and exclusive while they are removed.
    spill_lock: parking_lot::RwLock<()>,
    spill_state: Mutex<spilling::SpillState>,
    spill_trigger: Arc<Notify>,
    spill_failed_at: Mutex<Option<tokio::time::Instant>>,
    pending_replicas: pending_replica::PendingReplicas,
    commit_queue: Mutex<Vec<CommitRequest>>,
    /// Makes concurrent commits wait without occupying a thread each.
    commit_turn: tokio::sync::Mutex<()>,
    /// Held during an eviction. It has the size that the last one could not get below.
    eviction_floor_bytes: Mutex<u64>,
    maintenance_trigger: Arc<Notify>,
    losses: broadcast::Sender<Replica>,
    shutdown: Arc<Shutdown>,
}

/// Methods that read object bytes or remove objects block the calling thread.
#[derive(Clone)]
pub struct ObjectStore {
    // Declared first so that background work stops before the indexes close.
    _shutdown: Arc<ShutdownGuard>,
    shared: Arc<Shared>,
}

impl ObjectStore {
    pub fn open(disk: Arc<dyn Disk>, options: ObjectStoreOptions, tasks: &Tasks) -> Result<Self> {
        let access_counter = Arc::new(AtomicU64::new(1));
        let open_segments = |is_durable| {
            SegmentSet::open(&disk, &options, is_durable, access_counter.clone(), tasks)
        };
        let shared = Arc::new(Shared {
            blobs: BlobSet::open(&disk, &options.name, access_counter.clone())?,
            shards: shards::ShardSet::open(&disk, &options.name)?,
            durable_segments: open_segments(true)?,
            cache_segments: open_segments(false)?,
            memory: Cache::new(options.memory_cache_bytes),
            recent_reads: RecentReads::new(),
            chunk_locks: (0..CHUNK_LOCK_COUNT).map(|_| Mutex::new(())).collect(),
            partial_copies: partial::PartialCopies::new(
                options.memory_cache_bytes,
                access_counter.clone(),
            ),
            download_bytes: AtomicU64::new(0),
            read_ahead_bytes: AtomicU64::new(0),
            reserved_bytes: AtomicU64::new(0),
            lifetimes: Arc::default(),
            spill_lock: Default::default(),
            spill_state: Mutex::default(),
            spill_trigger: Arc::default(),
            pending_replicas: Mutex::default(),
            commit_queue: Mutex::default(),
            commit_turn: tokio::sync::Mutex::default(),
            eviction_floor_bytes: Mutex::default(),
            maintenance_trigger: Arc::default(),
            losses: broadcast::Sender::new(LOSS_CHANNEL_CAPACITY),
            spill_failed_at: Mutex::default(),
            shutdown: Arc::default(),
            tasks: tasks.clone(),
            disk,
            options,
        });
        shared.spawn_workers();
        Ok(Self { _shutdown: Arc::new(ShutdownGuard(shared.shutdown.clone())), shared })
    }

    /// Receives each durable copy that is dropped as damaged.
    pub fn subscribe_losses(&self) -> broadcast::Receiver<Replica> {
        self.shared.losses.subscribe()
    }

    /// Whether this process found damage that may have removed durable copies unreported.
    pub fn has_lost_data(&self) -> bool {
        self.shared.durable_segments.has_lost_data() || self.shared.blobs.has_lost_data
    }

    /// Whether [`Self::mark_verified`] was called with `incarnation`, also before a restart.
    pub fn is_verified(&self, incarnation: u32) -> Result<bool> {
        Ok(self.read_marker("verified")?.contains(&incarnation))
    }

    /// Records that every durable copy was verified after the disk received `incarnation`.
    pub fn mark_verified(&self, incarnation: u32) -> Result<()> {
        self.write_marker("verified", incarnation)
    }

    /// The part of the objects that the scrub verifies next, if it has saved one.
    pub fn find_scrub_cursor(&self) -> Option<u32> {
        self.read_marker("scrub").ok()?.pop()
    }

    pub fn save_scrub_cursor(&self, cursor: u32) -> Result<()> {
        self.write_marker("scrub", cursor)
    }

    /// A marker is an empty file whose name holds a number. A crash may leave none, or two.
    fn read_marker(&self, kind: &str) -> Result<Vec<u32>> {
        let suffixes = self.shared.disk.list_files(&self.format_marker_prefix(kind))?;
        Ok(suffixes.iter().filter_map(|suffix| suffix.parse().ok()).collect())
    }

    fn write_marker(&self, kind: &str, value: u32) -> Result<()> {
        let (disk, prefix) = (&self.shared.disk, self.format_marker_prefix(kind));
        for suffix in disk.list_files(&prefix)? {
            disk.remove_file(&format!("{prefix}{suffix}"))?;
        }
        disk.create_file(&format!("{prefix}{value}")).map(drop)
    }

    fn format_marker_prefix(&self, kind: &str) -> String {
        format!("{}.{kind}.", self.shared.options.name)
    }

    /// May precede the insertion of the object.
    pub fn pin(&self, hash: Hash) -> PinGuard {
        PinGuard::new(&self.shared.lifetimes, hash)
    }

    pub fn list_pinned_objects(&self) -> Vec<Hash> {
        self.shared.lifetimes.table.read().list_pinned_objects()
    }

    pub fn get_usage(&self) -> StoreUsage {
        self.shared.get_usage()
    }

    /// Whether `size_bytes` of objects would fit on the disk after evicting the whole cache.
    pub fn has_space_for(&self, size_bytes: u64) -> bool {
        let deficit_bytes = self.shared.compute_deficit_bytes(size_bytes);
        deficit_bytes == 0 || deficit_bytes <= self.get_usage().disk_cache_bytes
    }

    /// With `expected`, each chunk is verified on arrival. Without it, the size and the hash may
    /// be unknown until the end. An expected blob that is pinned stays in memory if it fits.
    pub fn create_blob_writer(&self, expected: Option<ChunkHashes>) -> Result<BlobWriter> {
        BlobWriter::create(self, expected, false)
    }

    /// For a blob that this node will rarely read. Filling the page cache costs more than the write.
    pub fn create_direct_blob_writer(&self) -> Result<BlobWriter> {
        BlobWriter::create(self, None, true)
    }
}

impl Shared {
    fn get_usage(&self) -> StoreUsage {
        let (blobs, durable) = (self.blobs.get_usage(), self.durable_segments.get_totals());
        let cache = self.cache_segments.get_totals();
        let (shard_count, shard_bytes) = self.shards.get_totals();
        StoreUsage {
            durable_bytes: blobs.durable_bytes + durable.live_bytes + shard_bytes,
            durable_count: blobs.durable_count + durable.live_count + shard_count,
            shard_count,
            disk_cache_bytes: blobs.disk_cache_bytes
                + cache.indexed_length
                + self.partial_copies.count_bytes(),
            memory_cache_bytes: self.memory.get_weight()
                + self.lifetimes.table.read().unwritten_bytes(),
        }
    }

    /// Leaves the memory cache what unwritten objects and downloads do not use.
    fn resize_memory_cache(&self, unwritten_bytes: u64) {
        let used_bytes = unwritten_bytes
            + self.download_bytes.load(Relaxed)
            + self.read_ahead_bytes.load(Relaxed);
        self.memory.set_capacity(self.options.memory_cache_bytes.saturating_sub(used_bytes));
    }

    fn get_chunk_capacity(&self) -> u64 {
        self.options.memory_cache_bytes / 4 * 3
    }

    /// In a sequential read of a larger blob, the end would evict the start.
    fn fits_memory_cache(&self, blob: &Handle) -> bool {
        blob.size <= self.get_chunk_capacity()
    }

    fn keep_in_memory(&self, key: MemoryKey, value: MemoryValue) {
        let length = match &value {
            MemoryValue::Object(object) => object.get_length(),
            MemoryValue::Chunk(bytes) => bytes.len() as u64,
        };
        self.memory.insert(key, value, length + ENTRY_OVERHEAD_BYTES);
    }
}
