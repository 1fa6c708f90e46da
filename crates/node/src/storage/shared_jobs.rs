//! Loads the jobs that are shared with a tenant, and caches what they contain.

use super::awaited_steps::create_unreachable_record_error;
use super::{Description, Storage};
use crate::types::{JobError, list_outputs};
use hashfold_control::{Command, ControlError, JobEntry, Rejection, Share, ShareCommand, Shares};
use hashfold_model::{Hash, JobId, Map, Set, StepIndex, TenantId};
use parking_lot::Mutex;
use std::sync::Arc;

/// What every share of one finished job gives access to.
pub(crate) struct SharedJob {
    pub entry: JobEntry,
    /// The outputs that have a result, and the steps that they demanded or awaited.
    pub steps: Set<Hash>,
    /// Further steps that may have been awaited, since a record was unreachable.
    undecided_steps: Set<Hash>,
    pub objects: tokio::sync::Mutex<SharedObjects>,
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

pub(crate) type SharedJobCache = Mutex<Map<JobId, Arc<SharedJob>>>;

impl SharedObjects {
    pub fn names_object(&self, hash: &Hash) -> bool {
        self.hashes.contains(hash) || self.unread_hashes.contains(hash)
    }
}

impl SharedJob {
    pub fn get_owner(&self) -> TenantId {
        self.entry.spec.tenant
    }

    /// Fails if the job may share further steps, and their results.
    pub fn check_completeness(&self) -> Result<(), JobError> {
        self.undecided_steps.is_empty().then_some(()).ok_or_else(create_unreachable_record_error)
    }

    /// Fails if it is unknown whether the job shares one of `computations`.
    pub fn check_steps(&self, computations: &[Hash]) -> Result<(), JobError> {
        self.check_completeness().or_else(|error| {
            let is_undecided = computations.iter().any(|hash| self.undecided_steps.contains(hash));
            if is_undecided { Err(error) } else { Ok(()) }
        })
    }
}

/// The one exception to "a memo hit is the tenant's own".
pub(crate) fn is_shared_step(jobs: &[Arc<SharedJob>], computation: &Hash) -> bool {
    jobs.iter().any(|job| job.steps.contains(computation))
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

    /// Like [`Self::list_shared_entries`], without the jobs whose descriptions or reports are lost.
    pub(crate) async fn load_shared_jobs(
        &self,
        recipient: TenantId,
    ) -> Result<Vec<Arc<SharedJob>>, JobError> {
        let (jobs, result) = self.try_load_shared_jobs(recipient).await;
        result.map(|()| jobs)
    }

    /// The jobs of [`Self::load_shared_jobs`] that can be loaded now, and an error if more may be shared.
    /// A share needs no consent, so it must not block a request that does not depend on it.
    pub(crate) async fn load_reachable_shared_jobs(
        &self,
        recipient: TenantId,
    ) -> (Vec<Arc<SharedJob>>, Result<(), JobError>) {
        let (jobs, result) = self.try_load_shared_jobs(recipient).await;
        let result = result.and(jobs.iter().try_for_each(|job| job.check_completeness()));
        (jobs, result)
    }

    async fn try_load_shared_jobs(
        &self,
        recipient: TenantId,
    ) -> (Vec<Arc<SharedJob>>, Result<(), JobError>) {
        let (mut jobs, mut result) = (Vec::new(), Ok(()));
        let entries = match self.list_shared_entries(recipient).await {
            Ok(entries) => entries,
            Err(error) => return (jobs, Err(error)),
        };
        for entry in entries {
            let cached = self.shared_jobs.lock().get(&entry.id).cloned();
            match cached {
                Some(job) => jobs.push(job),
                None => match self.load_shared_job(entry).await {
                    Ok(job) => jobs.push(job),
                    Err(JobError::Lost(_) | JobError::Released(_)) => {}
                    Err(error) => result = Err(error),
                },
            }
        }
        (jobs, result)
    }

    /// A job with undecided steps is not cached.
    async fn load_shared_job(&self, entry: JobEntry) -> Result<Arc<SharedJob>, JobError> {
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
        let mut job =
            Arc::new(SharedJob { entry, steps, undecided_steps, objects: Default::default() });
        if job.undecided_steps.is_empty() {
            job = self.shared_jobs.lock().entry(job.entry.id).or_insert(job).clone();
        }
        Ok(job)
    }

    pub(crate) fn evict_unshared_jobs(&self) {
        let shares = self.control.get_shares();
        self.shared_jobs.lock().retain(|id, job| shares.is_shared(job.get_owner(), *id));
    }
}
