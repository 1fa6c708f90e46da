//! Caches shared jobs within a limit, and filters that let a search skip those that do not fit.

use super::shared_jobs::SharedJob;
use hashfold_control::Shares;
use hashfold_model::{Hash, JobId, Map, Set, TenantId};
use std::sync::Arc;

/// The sorted prefixes of a set of hashes, which take a tenth of its memory or less.
#[derive(Clone)]
pub(super) struct HashFilter(Arc<[u32]>);

impl HashFilter {
    pub fn new(hashes: &Set<Hash>) -> Self {
        let mut prefixes = Vec::from_iter(hashes.iter().map(|hash| hash.get_prefix() as u32));
        prefixes.sort_unstable();
        Self(prefixes.into())
    }

    fn may_contain_any(&self, hashes: &[Hash]) -> bool {
        hashes.iter().any(|hash| self.0.binary_search(&(hash.get_prefix() as u32)).is_ok())
    }

    fn measure_bytes(&self) -> u64 {
        size_of_val(&*self.0) as u64
    }
}

#[derive(Clone)]
pub(super) struct JobFilter {
    pub owner: TenantId,
    pub steps: HashFilter,
    /// With the owner's number of jobs for which it is complete.
    pub objects: Option<(u64, HashFilter)>,
}

impl JobFilter {
    /// `job_count` is the owner's current number of jobs.
    pub fn may_match(&self, steps: &[Hash], objects: &[Hash], job_count: u64) -> bool {
        let complete = self.objects.as_ref().filter(|(count, _)| *count == job_count);
        self.steps.may_contain_any(steps)
            || !objects.is_empty()
                && complete.is_none_or(|(_, filter)| filter.may_contain_any(objects))
    }

    fn measure_bytes(&self) -> u64 {
        let object_bytes = self.objects.as_ref().map_or(0, |(_, filter)| filter.measure_bytes());
        self.steps.measure_bytes() + object_bytes
    }
}

/// It has no job with undecided steps, and no filter of one.
#[derive(Default)]
pub(super) struct SharedJobCache {
    pub jobs: Map<JobId, Arc<SharedJob>>,
    pub filters: Map<JobId, JobFilter>,
    pub load_count: u64,
}

impl SharedJobCache {
    pub fn measure_bytes(&self) -> u64 {
        let job_bytes = self.jobs.values().map(|job| job.measure_bytes());
        job_bytes.chain(self.filters.values().map(JobFilter::measure_bytes)).sum()
    }

    /// Evicts other jobs, then the job `grown_id`, and last its filter. The others leave in order of
    /// their IDs, since evicting the oldest would leave a scan of all jobs no hit.
    pub fn shrink_to_limit(&mut self, limit_bytes: u64, grown_id: JobId) {
        let mut size_bytes = self.measure_bytes();
        if size_bytes <= limit_bytes {
            return;
        }
        let grown_bytes = self.jobs.get(&grown_id).map_or(0, |job| job.measure_bytes());
        let filter_bytes: u64 = self.filters.values().map(JobFilter::measure_bytes).sum();
        let can_fit = filter_bytes + grown_bytes <= limit_bytes;
        let mut ids = Vec::from_iter(self.jobs.keys().copied());
        ids.sort_unstable_by_key(|id| ((*id == grown_id) == can_fit, id.0));
        for id in ids {
            let job = self.jobs.remove(&id).expect("the ID is a key");
            size_bytes = size_bytes.saturating_sub(job.measure_bytes());
            if size_bytes <= limit_bytes {
                return;
            }
        }
        self.filters.remove(&grown_id);
    }

    pub fn retain_shared_jobs(&mut self, shares: &Shares) {
        self.jobs.retain(|id, job| shares.is_shared(job.get_owner(), *id));
        self.filters.retain(|id, filter| shares.is_shared(filter.owner, *id));
    }
}
