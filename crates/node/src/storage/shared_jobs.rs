//! Loads the jobs that are shared with a tenant, and caches what they contain.

use super::awaited_steps::create_unreachable_record_error;
use super::shared_job_cache::{HashFilter, JobFilter};
use super::{Description, Storage};
use crate::types::{JobError, list_outputs};
use hashfold_control::{Command, ControlError, JobEntry, Rejection, Share, ShareCommand, Shares};
use hashfold_model::{Hash, Set, StepIndex, TenantId};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Cached jobs take at most one part in this many of `graph_memory_bytes`.
const CACHE_MEMORY_DIVISOR: u64 = 8;
/// A slot of a hash table, with its control byte and its part of the empty slots.
const SLOT_BYTES: usize = 38;

/// What every share of one finished job gives access to.
pub(crate) struct SharedJob {
    pub entry: JobEntry,
    /// The outputs that have a result, and the steps that they demanded or awaited.
    pub steps: Set<Hash>,
    /// Further steps that may have been awaited, since a record was unreachable.
    undecided_steps: Set<Hash>,
    pub objects: tokio::sync::Mutex<SharedObjects>,
    /// The capacity of the sets in `objects`, which stays readable while they are locked.
    object_slot_count: AtomicUsize,
}

/// The job's inputs, the results of its steps that its owner has, and all that those reach.
#[derive(Default)]
pub(crate) struct SharedObjects {
    pub hashes: Set<Hash>,
    /// Further objects of the job, whose records were unreadable. They may be trees, or be absent.
    pub unread_hashes: Set<Hash>,
    /// `hashes` is complete while the owner has this many jobs, since only a job adds a result.
    pub job_count: Option<u64>,
}

/// Yields a recipient's shared jobs one at a time, since together they may exceed the node's memory.
/// It omits those whose descriptions or reports are lost or unreachable.
pub(crate) struct SharedJobReader<'a> {
    storage: &'a Storage,
    entries: std::vec::IntoIter<JobEntry>,
    error: Option<JobError>,
    has_undecided_steps: bool,
}

impl SharedJobReader<'_> {
    pub fn is_empty(&self) -> bool {
        self.entries.len() == 0
    }

    /// May skip jobs that have none of `steps` and none of `objects`.
    pub async fn read_next_job(
        &mut self,
        steps: &[Hash],
        objects: &[Hash],
    ) -> Option<Arc<SharedJob>> {
        for entry in &mut self.entries {
            let cached = self.storage.shared_jobs.lock().jobs.get(&entry.id).cloned();
            let result = match cached {
                Some(job) => Ok(job),
                None if !self.storage.may_match_job(&entry, steps, objects) => continue,
                None => self.storage.load_shared_job(entry).await,
            };
            match result {
                Ok(job) => {
                    self.has_undecided_steps |= !job.undecided_steps.is_empty();
                    return Some(job);
                }
                Err(JobError::Lost(_) | JobError::Released(_)) => {}
                Err(error) => self.error = Some(error),
            }
        }
        None
    }

    /// Fails if an unreachable job was omitted so far. A share needs no consent, so that must not
    /// block a request that does not depend on it.
    pub fn check_reachability(&self) -> Result<(), JobError> {
        self.error.clone().map_or(Ok(()), Err)
    }

    /// Also fails if a yielded job may share further steps, and their results.
    pub fn check_completeness(&self) -> Result<(), JobError> {
        self.check_reachability()?;
        (!self.has_undecided_steps).then_some(()).ok_or_else(create_unreachable_record_error)
    }
}

impl SharedObjects {
    pub fn names_object(&self, hash: &Hash) -> bool {
        self.hashes.contains(hash) || self.unread_hashes.contains(hash)
    }
}

impl SharedJob {
    pub fn get_owner(&self) -> TenantId {
        self.entry.spec.tenant
    }

    /// Fails if it is unknown whether the job shares one of `computations`.
    pub fn check_steps(&self, computations: &[Hash]) -> Result<(), JobError> {
        let is_decided = self.undecided_steps.is_empty()
            || !computations.iter().any(|hash| self.undecided_steps.contains(hash));
        is_decided.then_some(()).ok_or_else(create_unreachable_record_error)
    }

    /// Removes the job's steps from `computations`, and yields them. They are the one exception to
    /// "a memo hit is the tenant's own".
    pub fn extract_steps(&self, computations: &mut Vec<Hash>) -> impl Iterator<Item = Hash> {
        computations.extract_if(.., |hash| self.steps.contains(hash))
    }

    pub(super) fn measure_bytes(&self) -> u64 {
        (SLOT_BYTES * (self.steps.capacity() + self.object_slot_count.load(Relaxed))) as u64
    }
}

fn has_expiring_share(shares: &Shares, tenant: TenantId) -> bool {
    let mut shares = shares.iterate_owned(tenant).chain(shares.iterate_received(tenant));
    shares.any(|share| share.expires_at_ms.is_some())
}

impl Storage {
    /// Needs no barrier, since a new share is confirmed only once it has reached every ready node.
    pub(crate) fn has_received_shares(&self, recipient: TenantId) -> bool {
        self.control.get_shares().iterate_received(recipient).next().is_some()
    }

    /// A share that `tenant` gives or receives, and that has expired by this node's clock.
    pub(crate) fn find_expired_share(&self, shares: &Shares, tenant: TenantId) -> Option<Share> {
        let mut shares = shares.iterate_owned(tenant).chain(shares.iterate_received(tenant));
        let now_ms = self.read_clock_ms();
        shares.find(|share| !share.is_active(now_ms))
    }

    /// First removes the tenant's expired shares. The nodes' clocks differ, so only a log entry keeps
    /// another node from granting what this one has refused.
    pub async fn read_current_shares(&self, tenant: TenantId) -> Result<Arc<Shares>, JobError> {
        self.control.wait_for_read_barrier().await?;
        if has_expiring_share(&self.control.get_shares(), tenant) {
            self.synchronize_clock().await;
        }
        loop {
            let shares = self.control.get_shares();
            let Some(Share { owner, job, recipient, .. }) =
                self.find_expired_share(&shares, tenant)
            else {
                return Ok(shares);
            };
            let command =
                ShareCommand::Remove { job, recipient, revision: shares.get_revision(owner) };
            match self.control.propose(Command::Share(owner, command)).await {
                Err(ControlError::Rejected(Rejection::StaleShares)) => {}
                result => _ = result?,
            }
        }
    }

    /// The jobs that are shared with `recipient` now.
    pub async fn list_shared_entries(
        &self,
        recipient: TenantId,
    ) -> Result<Vec<JobEntry>, JobError> {
        if !self.has_received_shares(recipient) {
            return Ok(Vec::new());
        }
        let (shares, mut entries) = (self.read_current_shares(recipient).await?, Vec::new());
        for share in shares.iterate_received(recipient) {
            entries.extend(self.control.get_job(share.job)?);
        }
        Ok(entries)
    }

    /// Reads the jobs of [`Self::list_shared_entries`].
    pub(crate) async fn open_shared_jobs(&self, recipient: TenantId) -> SharedJobReader<'_> {
        let (entries, error) = match self.list_shared_entries(recipient).await {
            Ok(entries) => (entries, None),
            Err(error) => (Vec::new(), Some(error)),
        };
        SharedJobReader {
            storage: self,
            entries: entries.into_iter(),
            error,
            has_undecided_steps: false,
        }
    }

    fn may_match_job(&self, entry: &JobEntry, steps: &[Hash], objects: &[Hash]) -> bool {
        let filter = self.shared_jobs.lock().filters.get(&entry.id).cloned();
        filter.is_none_or(|filter| {
            let job_count = self.control.get_retention_status(filter.owner).job_count;
            let work_count = steps.len() + objects.len();
            self.run_in_place(work_count, || filter.may_match(steps, objects, job_count))
        })
    }

    /// A job with undecided steps is not cached.
    async fn load_shared_job(&self, entry: JobEntry) -> Result<Arc<SharedJob>, JobError> {
        self.shared_jobs.lock().load_count += 1;
        let Description { graph, hashes } = self.load_job_description(&entry).await?;
        let answers = self.load_stored_report(&entry).await?.outputs;
        let mut steps = self.run_in_place(hashes.len(), || {
            let answered = answers.iter().filter(|answer| answer.get_result().is_some());
            let mut steps: Set<Hash> = answered.map(|answer| answer.computation).collect();
            let mut is_shared = vec![false; hashes.len()];
            for output in list_outputs(&graph) {
                is_shared[output as usize] = steps.contains(&hashes[output as usize]);
            }
            for index in (0..hashes.len()).rev() {
                if is_shared[index] {
                    steps.insert(hashes[index]);
                    let inputs = graph.iterate_demands(index as StepIndex);
                    inputs.for_each(|input| is_shared[input as usize] = true);
                }
            }
            steps
        });
        let undecided_steps = self.add_awaited_steps(&graph, &hashes, &mut steps).await;
        let mut job = Arc::new(SharedJob {
            entry,
            steps,
            undecided_steps,
            objects: Default::default(),
            object_slot_count: AtomicUsize::new(0),
        });
        if job.undecided_steps.is_empty() {
            let steps = self.run_in_place(job.steps.len(), || HashFilter::new(&job.steps));
            let (id, owner, mut cache) = (job.entry.id, job.get_owner(), self.shared_jobs.lock());
            cache.filters.entry(id).or_insert(JobFilter { owner, steps, objects: None });
            job = cache.jobs.entry(id).or_insert(job).clone();
            cache.shrink_to_limit(self.get_shared_job_limit_bytes(), id);
        }
        Ok(job)
    }

    /// Call it when `objects`, which are those of `job`, have changed.
    pub(crate) fn cache_shared_objects(&self, job: &SharedJob, objects: &SharedObjects) {
        let slot_count = objects.hashes.capacity() + objects.unread_hashes.capacity();
        job.object_slot_count.store(slot_count, Relaxed);
        let create_filter = || HashFilter::new(&objects.hashes);
        let object_filter = (objects.job_count.filter(|_| job.undecided_steps.is_empty()))
            .map(|job_count| (job_count, self.run_in_place(slot_count, create_filter)));
        let mut cache = self.shared_jobs.lock();
        if let Some(filter) = cache.filters.get_mut(&job.entry.id) {
            filter.objects = object_filter;
        }
        cache.shrink_to_limit(self.get_shared_job_limit_bytes(), job.entry.id);
    }

    fn get_shared_job_limit_bytes(&self) -> u64 {
        self.options.graph_memory_bytes / CACHE_MEMORY_DIVISOR
    }

    pub fn count_shared_job_loads(&self) -> u64 {
        self.shared_jobs.lock().load_count
    }

    /// In bytes.
    pub fn measure_shared_job_cache(&self) -> u64 {
        self.shared_jobs.lock().measure_bytes()
    }

    pub(crate) fn evict_unshared_jobs(&self) {
        let shares = self.control.get_shares();
        self.shared_jobs.lock().retain_shared_jobs(&shares);
    }
}
