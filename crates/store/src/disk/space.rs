//! The part of a file system that objects never use.
//!
//! Deleting an object takes log entries, table writes and a compaction, so on a disk without such a
//! reserve nothing could free space.

use super::Disk;
use crate::{Error, Result};
use std::sync::atomic::Ordering::SeqCst;

const RESERVE_DIVISOR: u64 = 16;
const MAX_RESERVE_BYTES: u64 = 1 << 30;

/// The space for logs, tables and compaction on a file system of `total_bytes`.
pub fn compute_reserve_bytes(total_bytes: u64) -> u64 {
    (total_bytes / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES)
}

#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    pub total_bytes: u64,
    /// What the node may still use, including the reserve.
    pub free_bytes: u64,
}

impl DiskSpace {
    pub(crate) fn get_reserve_bytes(&self) -> u64 {
        compute_reserve_bytes(self.total_bytes)
    }

    /// What must be freed before `size_bytes` of objects fit.
    pub(crate) fn compute_deficit_bytes(&self, size_bytes: u64) -> u64 {
        size_bytes.saturating_add(self.get_reserve_bytes()).saturating_sub(self.free_bytes)
    }

    /// Whether a compaction or a merge can copy `size_bytes` and still leave space for the logs.
    pub(crate) fn allows_copy(&self, size_bytes: u64) -> bool {
        size_bytes <= self.free_bytes - self.free_bytes.min(self.get_reserve_bytes()) / 4
    }
}

/// How much of the reserve a write of objects may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReserveAccess {
    None,
    /// A deletion needs the other half.
    Half,
}

/// Runs `write`, which adds `size_bytes` of objects to `file`, unless it and the concurrent writes
/// would use more of the reserve than `access` allows.
pub(crate) fn write_outside_reserve(
    disk: &dyn Disk,
    file: &str,
    size_bytes: u64,
    access: ReserveAccess,
    write: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let counter = disk.get_pending_bytes_counter();
    let pending_bytes = size_bytes + counter.map_or(0, |bytes| bytes.fetch_add(size_bytes, SeqCst));
    let get_allowed_bytes = |space: DiskSpace| match access {
        ReserveAccess::None => 0,
        ReserveAccess::Half => space.get_reserve_bytes() / 2,
    };
    let result = match disk.get_space() {
        Some(space) if space.compute_deficit_bytes(pending_bytes) > get_allowed_bytes(space) => {
            Err(Error::DiskFull { file: file.to_owned() })
        }
        _ => write(),
    };
    counter.inspect(|bytes| _ = bytes.fetch_sub(size_bytes, SeqCst));
    result
}
