//! Decides whether a job that lacks disk space waits for it, or is too large for this node.

use super::{Worker, WorkerJob};
use hashfold_model::{Hash, JobId, Set};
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
    /// Whether other jobs' live values take a quarter of the cache's space, and `job` does not have
    /// the most.
    pub(super) fn is_disk_held_by_other_jobs(&self, job: JobId) -> bool {
        let hashes: Set<Hash> = self.store.list_pinned_objects().into_iter().collect();
        let size_bytes = self.state.lock().queue.sum_other_jobs_bytes(job, |h| hashes.contains(h));
        size_bytes > self.store.compute_cache_capacity_bytes() / 4
    }

    /// Records that the disk has refused a value of `job`. Returns whether the job is the cause.
    /// A wait for other jobs has a limit too, since they may wait for this one on other workers.
    pub(super) fn record_disk_shortage(&self, job: &WorkerJob, is_held_by_others: bool) -> bool {
        match self.store.classify_cache_space() {
            CacheSpace::Exhausted => false,
            CacheSpace::MostOfDisk if !is_held_by_others => true,
            CacheSpace::MostOfDisk | CacheSpace::Reduced => {
                let (mut shortage, now) = (job.disk_shortage.lock(), Instant::now());
                let last_time = shortage.last_failure_time.replace(now).unwrap_or(now);
                // Jobs that wait for each other return to a worker only every few minutes.
                let max_interval =
                    if is_held_by_others { SHORTAGE_TIMEOUT } else { MAX_FAILURE_INTERVAL };
                shortage.duration += (now - last_time).min(max_interval);
                shortage.duration >= SHORTAGE_TIMEOUT
            }
        }
    }
}
