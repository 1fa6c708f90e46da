//! Starts and ends shares. A shared job is a root that no release takes.

use super::guard::{MAX_ATTEMPT_COUNT, RemovalGuard};
use super::roots::{InputScope, ReachedObjects};
use super::{Retention, create_unavailable_error};
use crate::types::{JobError, JobSettings};
use hashfold_control::{Command, ControlError, JobEntry, Rejection, Share, ShareCommand};
use hashfold_model::{JobId, TenantId};

impl Retention {
    /// Adds `share`, or replaces its expiry. With `revision`, it fails once the owner's shares have
    /// changed since, so that a delayed attempt cannot undo a later request.
    pub async fn share_job(&self, share: Share, revision: Option<u64>) -> Result<(), JobError> {
        let Share { owner, job, .. } = share;
        self.control.wait_for_read_barrier().await?;
        let guard = RemovalGuard::new(self, owner);
        self.check_shareable(&self.storage.find_job(owner, job).await?).await?;
        let propose = |revision| {
            let commands = vec![Command::Share(owner, ShareCommand::Add { share, revision })];
            self.propose_root(guard, &[], Some(job), commands, |_, _| {})
        };
        self.change_shares(owner, revision.map(|revision| (owner, revision)), propose).await?;
        self.control.wait_for_propagation().await;
        Ok(())
    }

    async fn check_shareable(&self, entry: &JobEntry) -> Result<(), JobError> {
        let (owner, job) = (entry.spec.tenant, entry.id);
        if entry.end.is_none() {
            return Err(JobError::Unfinished(job));
        } else if self.control.is_job_released(owner, job)? {
            return Err(JobError::Released(job));
        } else if JobSettings::from_entry(entry).options.is_evaluation {
            let message =
                format!("job {job} only evaluates a step; share the job that has the step");
            return Err(JobError::Refused(message));
        }
        let mut reached = ReachedObjects::new(owner);
        reached.add_objects(self, self.list_job_objects(entry, InputScope::All).await?).await?;
        self.refuse_borrowed_objects(owner, &reached.hashes).await
    }

    /// Ends the recipient's access. Returns whether it had any. `revision` is as in [`Self::share_job`],
    /// and is that of the caller, which is the owner or the recipient.
    pub async fn unshare_job(
        &self,
        Share { owner, job, recipient, .. }: Share,
        revision: Option<(TenantId, u64)>,
    ) -> Result<bool, JobError> {
        let shares = self.storage.read_current_shares(owner).await?;
        let was_shared = shares.iterate_received(recipient).any(|share| share.job == job);
        let propose = |revision| async move {
            let command = ShareCommand::Remove { job, recipient, revision };
            Ok(self.control.propose(Command::Share(owner, command)).await)
        };
        self.change_shares(owner, revision, propose).await.map(|()| was_shared)
    }

    async fn change_shares<T, F: Future<Output = Result<Result<T, ControlError>, JobError>>>(
        &self,
        owner: TenantId,
        expected_revision: Option<(TenantId, u64)>,
        propose: impl Fn(u64) -> F,
    ) -> Result<(), JobError> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            // The log checks the owner's revision, which every later share of its job changes.
            let shares = self.control.get_shares();
            if let Some((tenant, expected)) = expected_revision
                && let revision = shares.get_revision(tenant)
                && revision != expected
            {
                let message =
                    format!("the tenant's shares have revision {revision}, expected {expected}");
                return Err(JobError::Refused(message));
            }
            match propose(shares.get_revision(owner)).await? {
                Err(ControlError::Rejected(Rejection::StaleShares)) => {}
                result => return Ok(result.map(drop)?),
            }
        }
        Err(create_unavailable_error("other changes of shares overtook the request"))
    }

    /// Defers the release of the shared ones among `jobs`, and returns the others.
    pub(super) async fn defer_shared_jobs(
        &self,
        owner: TenantId,
        jobs: &[JobId],
    ) -> Result<Vec<JobId>, JobError> {
        let shares = self.control.get_shares();
        let (shared_jobs, other_jobs): (Vec<JobId>, _) =
            jobs.iter().partition(|job| shares.is_shared(owner, **job));
        for job in shared_jobs {
            self.control.propose(Command::Share(owner, ShareCommand::DeferRelease { job })).await?;
        }
        Ok(other_jobs)
    }

    /// Call it after `BeginRemoval`: a later share waits for that removal, and then sees the release.
    pub(super) fn check_unshared(&self, owner: TenantId, jobs: &[JobId]) -> Result<(), JobError> {
        let shares = self.control.get_shares();
        match jobs.iter().find(|job| shares.is_shared(owner, **job)) {
            Some(job) => {
                Err(create_unavailable_error(format!("job {job} was shared during its release")))
            }
            None => Ok(()),
        }
    }
}
