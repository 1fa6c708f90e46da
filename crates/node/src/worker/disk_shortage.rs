//! Decides whether a job that lacks disk space waits for it, or is too large for this node.

use super::{Worker, WorkerJob};
use hashfold_store::CacheSpace;
use std::time::Duration;
use tokio::time::Instant;

/// A job that fills what other data leaves of the disk blocks other jobs, so its wait has a limit.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(300);
/// Of a longer interval between two failures only this much counts, since space may have returned.
const MAX_FAILURE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct DiskShortage {
    last_failure_time: Option<Instant>,
    duration: Duration,
}

impl Worker {
    /// Records that the disk has refused a value of `job`. Returns whether the job is the cause.
    pub(super) fn record_disk_shortage(&self, job: &WorkerJob) -> bool {
        match self.store.classify_cache_space() {
            CacheSpace::Exhausted => false,
            CacheSpace::MostOfDisk => true,
            CacheSpace::Reduced => {
                let (mut shortage, now) = (job.disk_shortage.lock(), Instant::now());
                let last_time = shortage.last_failure_time.replace(now).unwrap_or(now);
                shortage.duration += (now - last_time).min(MAX_FAILURE_INTERVAL);
                shortage.duration >= SHORTAGE_TIMEOUT
            }
        }
    }
}
