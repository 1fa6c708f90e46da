//! How a durable blob is laid out on disks, and the policy that chooses that.

use crate::{CHUNK_BYTES, Handle, Hash, Position, REPLICA_COUNT};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A cell's length is a multiple of this, as the coding library and direct writes require.
const CELL_ALIGNMENT_BYTES: u64 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Layout {
    /// Three whole copies.
    Replicas,
    /// The shards of a [`StripeCode`], on distinct disks.
    Stripes,
}

/// A systematic Reed-Solomon code: any `data_count` shards decode the blob.
///
/// A *row* is `data_count` chunks of the blob, and each shard has one *cell* of each row. The bytes of
/// a shorter last row are divided evenly among its data cells, and padded with zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StripeCode {
    pub data_count: u8,
    /// Also the most shards that one failure domain may have.
    pub parity_count: u8,
}

impl StripeCode {
    pub const DEFAULT: Self = Self { data_count: 12, parity_count: 4 };

    pub fn get_shard_count(self) -> usize {
        usize::from(self.data_count) + usize::from(self.parity_count)
    }

    /// The copies with which a record survives as many failures as the shards.
    pub fn get_record_copy_count(self) -> usize {
        REPLICA_COUNT.max(usize::from(self.parity_count) + 1)
    }

    /// The length of each cell of a row that has `row_bytes` of the blob.
    pub fn compute_cell_bytes(self, row_bytes: u64) -> u64 {
        row_bytes.div_ceil(self.data_count.into()).next_multiple_of(CELL_ALIGNMENT_BYTES)
    }

    /// The total length of one shard's cells for a blob of `size_bytes`.
    pub fn compute_shard_bytes(self, size_bytes: u64) -> u64 {
        let row_bytes = self.get_row_bytes();
        size_bytes / row_bytes * CHUNK_BYTES + self.compute_cell_bytes(size_bytes % row_bytes)
    }

    pub fn get_row_bytes(self) -> u64 {
        u64::from(self.data_count) * CHUNK_BYTES
    }
}

/// The shards of one blob. Their contents depend only on `handle` and `code`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripe {
    pub handle: Handle,
    pub code: StripeCode,
    pub position: Position,
}

impl Stripe {
    pub fn count_rows(&self) -> u64 {
        self.handle.size.div_ceil(self.code.get_row_bytes())
    }

    /// The blob's bytes that `row` has.
    pub fn get_row_range(&self, row: u64) -> Range<u64> {
        let get_offset = |row: u64| self.handle.size.min(row * self.code.get_row_bytes());
        get_offset(row)..get_offset(row + 1)
    }

    /// The indexes of the blob's chunks that `row` has.
    pub fn list_row_chunks(&self, row: u64) -> Range<u64> {
        let range = self.get_row_range(row);
        range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES)
    }

    pub fn get_cell_bytes(&self, row: u64) -> u64 {
        let range = self.get_row_range(row);
        self.code.compute_cell_bytes(range.end - range.start)
    }

    pub fn get_shard_bytes(&self) -> u64 {
        self.code.compute_shard_bytes(self.handle.size)
    }

    pub fn get_shard_id(&self, index: u8) -> ShardId {
        ShardId { hash: self.handle.hash, code: self.code, index }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId {
    /// The blob's hash.
    pub hash: Hash,
    pub code: StripeCode,
    /// The data shards come first.
    pub index: u8,
}

/// The cluster's choice of layouts. The control log holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoragePolicy {
    /// For the large blobs that clients send or import.
    pub uploads: Layout,
    /// For all other large blobs. Stripes would save 56% of their space, but the default is replicas:
    /// fewer of those are lost with many nodes. Choose stripes if results fill the disks
    /// (`journal/stripes.md`).
    pub results: Layout,
    /// Blobs that are stored already are converted to those layouts too. It is off by default, because
    /// it rewrites all large blobs and changes what they survive (`journal/stripes.md`).
    pub converts_existing: bool,
    /// A smaller blob is never striped.
    pub min_striped_bytes: u64,
    /// Only tests use another than [`StripeCode::DEFAULT`], so that small clusters stripe.
    pub code: StripeCode,
}

impl Default for StoragePolicy {
    fn default() -> Self {
        Self {
            uploads: Layout::Stripes,
            results: Layout::Replicas,
            converts_existing: false,
            min_striped_bytes: StripeCode::DEFAULT.get_row_bytes(),
            code: StripeCode::DEFAULT,
        }
    }
}

impl StoragePolicy {
    /// The least `min_striped_bytes` that an operator may set. Each shard is a file of its own.
    pub const MIN_THRESHOLD_BYTES: u64 = CHUNK_BYTES;

    pub fn select_layout(&self, size_bytes: u64, is_upload: bool) -> Layout {
        match is_upload {
            _ if size_bytes < self.min_striped_bytes.max(1) => Layout::Replicas,
            true => self.uploads,
            false => self.results,
        }
    }
}
