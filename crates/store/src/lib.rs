//! One node's disk: an append-only [`Log`], a key-value [`Table`] and an [`ObjectStore`].
//!
//! All three reach the file system only through [`Disk`], so the same code runs on a
//! [`SimulatedDisk`]. `docs/storage.md` describes the formats and the order of syncs.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod background;
mod disk;
mod error;
mod log;
mod objects;
mod table;

pub use disk::{
    Delays, Disk, DiskFile, DiskSnapshot, DiskSpace, MIN_SLOW_DISK_DELAY, MeteredDisk, RealDisk,
    SimulatedDisk, compute_reserve_bytes, is_metadata_error, remove_files,
};
pub use error::{Error, Result};
pub use log::{Log, LogRecovery};
pub use objects::{
    BlobWriter, CHUNK_BYTES, CacheReservation, CacheSpace, Cell, ChunkHashes, ChunkRead, ChunkTier,
    ObjectStore, ObjectStoreOptions, PendingReplica, PinGuard, Replica, Retention, Shard,
    ShardWriter, StoreUsage, is_large_blob,
};
pub use table::{Table, TableOptions, Update};
