//! Shares: the right of another tenant to one finished job. A shared job is not released.

use super::State;
use crate::{Control, Rejection};
use hashfold_model::{JobId, TenantId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

const MAX_OWNED_SHARE_COUNT: usize = 10_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShareCommand {
    /// Adds or replaces a share. Rejected unless the owner's revision is `revision`, so that a
    /// delayed copy cannot undo a later `Remove`.
    Add { share: Share, revision: u64 },
    /// Rejected like `Add`. It raises the revision even if there is no such share.
    Remove { job: JobId, recipient: TenantId, revision: u64 },
    /// Schedules the release of `job` for when it has no share.
    DeferRelease { job: JobId },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub owner: TenantId,
    pub job: JobId,
    pub recipient: TenantId,
    /// Milliseconds since the Unix epoch.
    pub expires_at_ms: Option<u64>,
}

impl Share {
    pub fn is_active(&self, now_ms: u64) -> bool {
        self.expires_at_ms.is_none_or(|expires_at_ms| now_ms < expires_at_ms)
    }
}

/// Has expired shares too, until a node removes them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shares {
    /// A recipient's entry outlasts its shares.
    by_recipient: BTreeMap<TenantId, BTreeMap<JobId, Share>>,
    by_owner: BTreeMap<TenantId, OwnedShares>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct OwnedShares {
    revision: u64,
    jobs: BTreeMap<JobId, SharedJob>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct SharedJob {
    /// Not empty.
    recipients: Vec<TenantId>,
    is_release_deferred: bool,
}

impl Shares {
    /// Counts the changes of the shares that `tenant` gives, and the additions of those that it receives.
    pub fn get_revision(&self, tenant: TenantId) -> u64 {
        self.by_owner.get(&tenant).map_or(0, |owned| owned.revision)
    }

    pub fn has_ever_received(&self, recipient: TenantId) -> bool {
        self.by_recipient.contains_key(&recipient)
    }

    pub fn is_shared(&self, owner: TenantId, job: JobId) -> bool {
        self.by_owner.get(&owner).is_some_and(|owned| owned.jobs.contains_key(&job))
    }

    pub fn iterate_received(&self, recipient: TenantId) -> impl Iterator<Item = Share> {
        self.by_recipient.get(&recipient).into_iter().flat_map(BTreeMap::values).copied()
    }

    pub fn iterate_owned(&self, owner: TenantId) -> impl Iterator<Item = Share> {
        let jobs = self.by_owner.get(&owner).into_iter().flat_map(|owned| &owned.jobs);
        jobs.flat_map(|(job, shared)| shared.recipients.iter().map(|id| self.by_recipient[id][job]))
    }

    fn advance_revision(&mut self, owner: TenantId, revision: u64) -> Result<(), Rejection> {
        if self.get_revision(owner) != revision {
            return Err(Rejection::StaleShares);
        }
        self.by_owner.entry(owner).or_default().revision += 1;
        Ok(())
    }

    fn find_job(&mut self, owner: TenantId, job: JobId) -> Option<&mut SharedJob> {
        self.by_owner.get_mut(&owner)?.jobs.get_mut(&job)
    }

    fn add_share(&mut self, share: Share, revision: u64) -> Result<(), Rejection> {
        let Share { owner, job, recipient, .. } = share;
        let is_new = !self.by_recipient.get(&recipient).is_some_and(|s| s.contains_key(&job));
        if is_new && self.iterate_owned(owner).count() >= MAX_OWNED_SHARE_COUNT {
            return Err(Rejection::LimitReached { limit: MAX_OWNED_SHARE_COUNT, items: "shares" });
        }
        self.advance_revision(owner, revision)?;
        self.by_owner.entry(recipient).or_default().revision += 1;
        self.by_recipient.entry(recipient).or_default().insert(job, share);
        let shared = self.by_owner.entry(owner).or_default().jobs.entry(job).or_default();
        shared.recipients.extend(is_new.then_some(recipient));
        Ok(())
    }

    /// Returns whether the job's deferred release is due now.
    fn remove_share(&mut self, owner: TenantId, job: JobId, recipient: TenantId) -> bool {
        let Some(shared) = self.find_job(owner, job) else { return false };
        shared.recipients.retain(|id| *id != recipient);
        let (is_last, is_deferred) = (shared.recipients.is_empty(), shared.is_release_deferred);
        self.by_recipient.get_mut(&recipient).and_then(|shares| shares.remove(&job));
        if is_last {
            self.by_owner.entry(owner).or_default().jobs.remove(&job);
        }
        is_last && is_deferred
    }
}

impl State {
    pub(super) fn apply_share_command(
        &mut self,
        owner: TenantId,
        command: ShareCommand,
    ) -> Result<(), Rejection> {
        self.get_tenant(owner)?;
        let shares = Arc::make_mut(&mut self.shares);
        match command {
            ShareCommand::Add { share, revision } => {
                shares.add_share(Share { owner, ..share }, revision)?
            }
            ShareCommand::Remove { job, recipient, revision } => {
                shares.advance_revision(owner, revision)?;
                if shares.remove_share(owner, job, recipient) {
                    self.schedule_release(owner, job, 0);
                }
            }
            ShareCommand::DeferRelease { job } => match shares.find_job(owner, job) {
                Some(shared) => shared.is_release_deferred = true,
                None => self.schedule_release(owner, job, 0),
            },
        }
        Ok(())
    }
}

impl Control {
    /// Local, and current only after a read barrier.
    pub fn get_shares(&self) -> Arc<Shares> {
        self.shared.state.borrow().shares.clone()
    }
}
