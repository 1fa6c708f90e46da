//! Keeps objects out of the disk's reserve, and frees the reserve when something else has used it.

use super::record::HEADER_BYTES;
use super::segments::SegmentSet;
use super::{ObjectStore, Retention, Shared};
use crate::disk::{ReserveAccess, write_outside_reserve};
use crate::{Error, Result};
use hashfold_model::Object;
use std::sync::Arc;
use std::time::Duration;

const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How much of the disk is left for cached objects by durable objects and all other files.
pub enum CacheSpace {
    /// The disk would be full even with an empty cache.
    Exhausted,
    /// Less than half of the disk, or an unknown part.
    Reduced,
    MostOfDisk,
}

impl ObjectStore {
    pub fn classify_cache_space(&self) -> CacheSpace {
        let Some(space) = self.shared.disk.get_space() else { return CacheSpace::Reduced };
        let cache_bytes = self.get_usage().disk_cache_bytes;
        match space.free_bytes.saturating_add(cache_bytes) {
            bytes if bytes < space.get_reserve_bytes() / 2 * 3 => CacheSpace::Exhausted,
            bytes if bytes < space.total_bytes / 2 => CacheSpace::Reduced,
            _ => CacheSpace::MostOfDisk,
        }
    }

    pub fn get_reserve_bytes(&self) -> u64 {
        self.shared.disk.get_space().map_or(0, |space| space.get_reserve_bytes())
    }

    /// Whether less than half of the disk's reserve is free. A deletion needs that half.
    pub fn is_reserve_low(&self) -> bool {
        let space = self.shared.disk.get_space();
        space.is_some_and(|space| space.free_bytes < space.get_reserve_bytes() / 2)
    }
}

impl Shared {
    /// Logs, tables and other programs use space, or delete files, without calling this store, so it
    /// polls.
    pub(super) fn spawn_space_monitor(self: &Arc<Self>) {
        let weak_shared = Arc::downgrade(self);
        self.tasks.spawn(async move {
            loop {
                tokio::time::sleep(SPACE_CHECK_INTERVAL).await;
                let Some(shared) = weak_shared.upgrade() else { return };
                // The query can block on a network file system.
                let tasks = shared.tasks.clone();
                let check_space = move || {
                    if shared.compute_shortage_bytes() > 0 {
                        shared.request_maintenance();
                    }
                    // A write may have replaced a deleted active segment since the last check.
                    let newest_segments = shared.durable_segments.list_live_segments(2);
                    if let Err(error) = shared.replace_lost_segments(&newest_segments) {
                        tracing::debug!(%error, "cannot replace a lost segment");
                    }
                };
                tasks.run_blocking(check_space).await;
            }
        });
    }

    pub(super) fn compute_deficit_bytes(&self, size_bytes: u64) -> u64 {
        self.disk.get_space().map_or(0, |space| space.compute_deficit_bytes(size_bytes))
    }

    /// What maintenance should free. The margin above the reserve is for the disk's other object
    /// stores, which cannot evict this one's cache.
    pub(super) fn compute_shortage_bytes(&self) -> u64 {
        let space = self.disk.get_space();
        space.map_or(0, |space| space.compute_deficit_bytes(space.get_reserve_bytes() / 2))
    }

    /// Runs `write`, which adds `size_bytes`. If they do not fit outside the reserve, it evicts at
    /// least half of the cache and tries once more. Every write of a new object passes through here.
    pub(super) fn retry_if_full(
        &self,
        size_bytes: u64,
        access: ReserveAccess,
        write: impl Fn() -> Result<()>,
    ) -> Result<()> {
        let write =
            || write_outside_reserve(&*self.disk, &self.options.name, size_bytes, access, &write);
        match write() {
            Err(Error::DiskFull { .. }) => {
                let half_bytes = self.get_usage().disk_cache_bytes.div_ceil(2);
                self.evict_bytes(half_bytes.max(self.compute_deficit_bytes(size_bytes)))?;
                write()
            }
            result => result,
        }
    }

    pub(super) fn append_new_objects(
        &self,
        segments: &SegmentSet,
        objects: impl IntoIterator<Item = (Object, Retention)>,
        access: ReserveAccess,
    ) -> Result<()> {
        let records =
            Vec::from_iter(objects.into_iter().map(|(o, retention)| (o, retention, None)));
        if records.is_empty() {
            return Ok(());
        }
        let sizes = records.iter().map(|(object, ..)| HEADER_BYTES + object.bytes().len() as u64);
        self.retry_if_full(sizes.sum(), access, || segments.append_objects(&records))
    }
}
