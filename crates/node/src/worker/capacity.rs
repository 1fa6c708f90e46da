//! Tells coordinators what this worker has for a step, and what fills its disk.

use super::Worker;
use crate::logging::LogError;
use hashfold_control::Command;
use hashfold_model::{Hash, JobId, Resources, Set};
use hashfold_scheduler::{DiskShortage, Occupancy};
use hashfold_store::CacheSpace;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// A file system can be resized while the node runs.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);
/// Each of many runs may be refused, and a measurement of the occupancy visits them all.
const OCCUPANCY_LIFETIME: Duration = Duration::from_secs(1);
/// Other jobs' live values are negligible below one part in this many of the disk.
const NEGLIGIBLE_SHARE_DIVISOR: u64 = 16;

pub(super) struct OccupancyCache {
    time: Instant,
    jobs: BTreeMap<JobId, Occupancy>,
}

/// One job's part of the live values on this worker.
struct JobShare {
    is_largest: bool,
    is_active: bool,
    other_jobs_bytes: u64,
}

impl Worker {
    /// Keeps this node's capacity in the control log. The disk's is an upper bound with a margin,
    /// since the size of some file systems varies with their use.
    pub(super) async fn advertise_capacity(self) {
        loop {
            self.control.wait_until_ready().await;
            let disk = self.disk.clone();
            // The query can block on a network file system.
            let space = self.tasks.run_blocking(move || disk.get_space()).await;
            let memory_bytes = self.options.step_memory_bytes;
            // A result may stay in the memory cache instead.
            let disk_bytes = space
                .map_or(u64::MAX, |space| space.total_bytes.max(self.options.memory_cache_bytes));
            let margin_bytes = disk_bytes / 16;
            let is_current = self.control.get_capacities().get(&self.index).is_some_and(|known| {
                known.memory_bytes == memory_bytes
                    && (disk_bytes..=disk_bytes.saturating_add(2 * margin_bytes))
                        .contains(&known.disk_bytes)
            });
            if !is_current {
                let capacity =
                    Resources { memory_bytes, disk_bytes: disk_bytes.saturating_add(margin_bytes) };
                let command = Command::AdvertiseCapacity { node: self.index, capacity };
                self.control.propose(command).await.log_error("advertise the node's capacity");
            }
            tokio::time::sleep(MEASUREMENT_INTERVAL).await;
        }
    }

    fn measure_share(&self, job: JobId) -> JobShare {
        let state = &mut *self.state.lock();
        state.occupancy.take_if(|cache| cache.time.elapsed() >= OCCUPANCY_LIFETIME);
        let OccupancyCache { jobs, .. } = state.occupancy.get_or_insert_with(|| {
            let hashes: Set<Hash> = self.store.list_pinned_objects().into_iter().collect();
            let jobs = state.queue.measure_occupancy(|hash| hashes.contains(hash));
            OccupancyCache { time: Instant::now(), jobs }
        });
        let own = jobs.get(&job).copied().unwrap_or_default();
        let largest_job = jobs.iter().max_by_key(|(_, occupancy)| **occupancy).map(|(id, _)| *id);
        let others = jobs.iter().filter(|(id, _)| **id != job);
        JobShare {
            is_largest: own.live_bytes > 0 && largest_job == Some(job),
            is_active: own.is_active,
            other_jobs_bytes: others
                .map(|(_, other)| other.live_bytes)
                .fold(0, u64::saturating_add),
        }
    }

    /// `shortage`, unless stored objects and other files leave too little for any job.
    fn apply_cache_space(&self, shortage: DiskShortage) -> DiskShortage {
        match self.store.classify_cache_space() {
            CacheSpace::Exhausted => DiskShortage::OtherData,
            CacheSpace::Reduced => DiskShortage::SharedDisk,
            CacheSpace::MostOfDisk => shortage,
        }
    }

    /// Why this worker, whose cache is failing, takes no steps of `job`.
    pub(super) fn classify_refusal(&self, job: JobId) -> DiskShortage {
        match self.store.has_unwritable_pins().then(|| self.measure_share(job)) {
            Some(JobShare { is_largest: true, is_active: false, .. }) => {
                self.apply_cache_space(DiskShortage::LiveValues)
            }
            _ => DiskShortage::OtherData,
        }
    }

    /// Why the disk has refused a result of `job`. Among jobs that wait for one another's space, the
    /// largest is the cause.
    pub(super) fn classify_failed_write(&self, job: JobId) -> DiskShortage {
        let share = self.measure_share(job);
        let total_bytes = self.disk.get_space().map_or(0, |space| space.total_bytes);
        self.apply_cache_space(
            if share.other_jobs_bytes <= total_bytes / NEGLIGIBLE_SHARE_DIVISOR {
                DiskShortage::LargeResult
            } else if share.is_largest {
                DiskShortage::LiveValues
            } else {
                DiskShortage::SharedDisk
            },
        )
    }
}
