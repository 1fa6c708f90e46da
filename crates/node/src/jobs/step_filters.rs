//! Remembers which steps a job's description may have, so that a search for a hash decodes it once.

use hashfold_model::{Hash, JobId, Map, TenantId};
use std::sync::Arc;

const ENTRY_BYTES: u64 = 64;

/// The sorted fingerprints of a job's computation hashes.
pub(super) struct StepFilter(Box<[u32]>);

fn compute_fingerprint(computation: &Hash) -> u32 {
    computation.get_prefix() as u32
}

impl StepFilter {
    pub fn new(computations: &[Hash]) -> Self {
        let mut fingerprints: Box<[u32]> = computations.iter().map(compute_fingerprint).collect();
        fingerprints.sort_unstable();
        Self(fingerprints)
    }

    fn measure_bytes(&self) -> u64 {
        ENTRY_BYTES + size_of_val(&*self.0) as u64
    }
}

#[derive(Default)]
pub(super) struct StepFilters {
    filters: Map<JobId, StepFilter>,
    size_bytes: u64,
    build_locks: Map<TenantId, Arc<tokio::sync::Mutex<()>>>,
}

impl StepFilters {
    pub fn has_filter(&self, job: JobId) -> bool {
        self.filters.contains_key(&job)
    }

    pub fn may_have_step(&self, job: JobId, computation: &Hash) -> bool {
        let fingerprint = compute_fingerprint(computation);
        self.filters.get(&job).is_none_or(|filter| filter.0.binary_search(&fingerprint).is_ok())
    }

    /// A search holds it while it builds filters, so that concurrent ones use those.
    pub fn get_build_lock(&mut self, tenant: TenantId) -> Arc<tokio::sync::Mutex<()>> {
        self.build_locks.entry(tenant).or_default().clone()
    }

    /// Drops `filter` if it exceeds `max_bytes` together with those of the jobs that are `is_needed`.
    /// Every search visits all jobs in one order, so evicting by age would leave no hit.
    pub fn insert_filter(
        &mut self,
        job: JobId,
        filter: StepFilter,
        max_bytes: u64,
        is_needed: impl Fn(JobId) -> bool,
    ) {
        if self.size_bytes + filter.measure_bytes() > max_bytes {
            self.filters.retain(|job, _| is_needed(*job));
            self.size_bytes = self.filters.values().map(StepFilter::measure_bytes).sum();
        }
        if self.size_bytes + filter.measure_bytes() <= max_bytes && !self.has_filter(job) {
            self.size_bytes += filter.measure_bytes();
            self.filters.insert(job, filter);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hashfold_model::Kind;

    #[test]
    fn full_cache_evicts_only_the_filters_that_are_not_needed() {
        let (known, unknown) = (Kind::Blob.hash_bytes(b"known"), Kind::Blob.hash_bytes(b"unknown"));
        let (first, second) = (JobId([1; 16]), JobId([2; 16]));
        let (mut filters, max_bytes) = (StepFilters::default(), ENTRY_BYTES + 4);
        filters.insert_filter(first, StepFilter::new(&[known]), max_bytes, |_| true);
        filters.insert_filter(second, StepFilter::new(&[known]), max_bytes, |_| true);
        assert!(filters.may_have_step(first, &known) && !filters.may_have_step(first, &unknown));
        assert!(filters.may_have_step(second, &unknown));
        filters.insert_filter(second, StepFilter::new(&[known]), max_bytes, |job| job != first);
        assert!(!filters.has_filter(first) && !filters.may_have_step(second, &unknown));
    }
}
