//! Orders a new root, or an upload, with the removals that run beside it.
//!
//! A removal announces its objects in the log, and only then looks for roots. A root enters the log
//! only in an epoch through which it has checked the announcements. So one sees the other. Only a
//! request that names an announced object waits, and no request makes a removal fail.

use super::roots::{ReachedObjects, find_stored_hash};
use super::{Retention, create_unavailable_error};
use crate::types::{Answer, JobError};
use hashfold_archive::update_output_epoch;
use hashfold_control::{Applied, Command, ControlError, Lookup, Rejection, RetentionCommand};
use hashfold_model::{Hash, JobId, Kind, Outcome, Set, TenantId};
use hashfold_replication::{GrantState, LocateError};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A waiting request aborts a removal that stays open for this long, plus the next for each object.
const MIN_REMOVAL_TIMEOUT: Duration = Duration::from_secs(5);
const REMOVAL_TIMEOUT_PER_OBJECT: Duration = Duration::from_micros(100);
/// Each failed attempt means that a removal of the tenant began within one commit.
pub(super) const MAX_ATTEMPT_COUNT: usize = 256;
/// Bounds a log entry.
pub(super) const MAX_ENTRY_HASH_COUNT: usize = 65_536;

/// Create it before reading or writing the records of the objects that it guards. It is immutable,
/// so a check that fails leaves every removal after `epoch` to the next check.
#[derive(Clone, Copy)]
pub(crate) struct RemovalGuard {
    pub tenant: TenantId,
    /// The removals through this epoch have ended, and are accounted for.
    pub epoch: u64,
}

pub(super) struct RemovalCheck {
    /// The guarded objects that were announced. Their removals have ended, one way or the other.
    pub announced_hashes: Vec<Hash>,
    /// Valid once the caller has handled `announced_hashes`.
    pub next_guard: RemovalGuard,
    /// The number of removals that had begun.
    begun_epoch: u64,
}

impl RemovalGuard {
    pub fn new(retention: &Retention, tenant: TenantId) -> Self {
        Self { tenant, epoch: retention.get_closed_epoch(tenant) }
    }
}

pub(super) fn is_stale_epoch(error: &ControlError) -> bool {
    matches!(error, ControlError::Rejected(Rejection::StaleDeletionState(_)))
}

pub(super) fn create_contention_error() -> JobError {
    create_unavailable_error(format!("removals overtook the request {MAX_ATTEMPT_COUNT} times"))
}

/// The hashes of the stored reports in `commands`, nested batches included.
fn list_attachments(commands: &[Command]) -> Vec<Hash> {
    let list_hashes = |command: &Command| match command {
        Command::Batch(commands) => list_attachments(commands),
        Command::Finish { end, .. } => Vec::from_iter(find_stored_hash(&end.report)),
        _ => Vec::new(),
    };
    commands.iter().flat_map(list_hashes).collect()
}

/// An output may be removed and stored again after it was packed. With their earlier epoch, the
/// packs could not restore it.
fn update_output_epochs(commands: &mut [Command], epoch: u64) {
    for command in commands {
        match command {
            Command::Batch(commands) => update_output_epochs(commands, epoch),
            Command::Accept { coverage, .. } => update_output_epoch(coverage, epoch),
            _ => {}
        }
    }
}

impl Retention {
    /// Compares `hashes` with what was announced after the guard's epoch. It sends no message unless
    /// something was.
    pub(super) async fn check_removals(
        &self,
        RemovalGuard { tenant, epoch }: RemovalGuard,
        hashes: &[Hash],
    ) -> Result<RemovalCheck, JobError> {
        let status = self.control.get_retention_status(tenant);
        let mut announced = Set::default();
        for epoch in status.iterate_later_epochs(epoch) {
            announced.extend(self.control.read_removal(tenant, epoch)?);
        }
        let mut announced_hashes = Vec::new();
        if !announced.is_empty() {
            announced_hashes.extend(hashes.iter().filter(|hash| announced.contains(*hash)));
        }
        let mut next_guard = RemovalGuard { tenant, epoch: status.get_closed_epoch() };
        if !announced_hashes.is_empty() {
            self.wait_for_removal(tenant, status.epoch).await?;
            next_guard.epoch = status.epoch;
        }
        Ok(RemovalCheck { announced_hashes, next_guard, begun_epoch: status.epoch })
    }

    /// Returns once the removal of `epoch` has ended, and aborts it if its node is down or stalls.
    pub(super) async fn wait_for_removal(
        &self,
        tenant: TenantId,
        epoch: u64,
    ) -> Result<(), JobError> {
        let (started_at, mut timeout) = (Instant::now(), MIN_REMOVAL_TIMEOUT);
        if self.get_closed_epoch(tenant) < epoch {
            timeout +=
                REMOVAL_TIMEOUT_PER_OBJECT * self.control.read_removal(tenant, epoch)?.len() as u32;
        }
        loop {
            let status = self.control.get_retention_status(tenant);
            let Some(id) = status.retention.open_removal.filter(|_| status.epoch == epoch) else {
                return Ok(());
            };
            if started_at.elapsed() > timeout || !self.get_view().is_up(id as u32) {
                self.abort_removal(tenant, id).await?;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(super) async fn abort_removal(&self, tenant: TenantId, id: u64) -> Result<(), JobError> {
        let command = RetentionCommand::EndRemoval { id, hashes: Vec::new(), jobs: Vec::new() };
        match self.control.propose(Command::Retention(tenant, command)).await {
            Err(error) if !is_stale_epoch(&error) => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Fails with `UnknownObjects` for those of `hashes` that the tenant has removed and not stored
    /// again. It reads only the records of objects that have a tombstone.
    pub(crate) async fn check_tombstones(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Result<(), JobError> {
        let mut suspects = Vec::new();
        self.run_in_place(hashes.len(), || {
            hashes.iter().try_for_each(|hash| {
                suspects.extend((self.control.read_tombstone(tenant, *hash)? > 0).then_some(*hash));
                Ok::<_, ControlError>(())
            })
        })?;
        if suspects.is_empty() {
            return Ok(());
        }
        let mut removed_hashes = Vec::new();
        for (hash, result) in
            suspects.iter().zip(self.storage.locate_or_restore_objects(tenant, &suspects).await)
        {
            match result {
                Ok(_) => {}
                Err(LocateError::Unavailable) => {
                    return Err(create_unavailable_error(format!(
                        "the record of object {hash} is unreachable"
                    )));
                }
                Err(_) => removed_hashes.push(*hash),
            }
        }
        if removed_hashes.is_empty() {
            Ok(())
        } else {
            Err(JobError::UnknownObjects(removed_hashes))
        }
    }

    /// Logs which of `hashes` were stored again after a removal, so that the loss of their records is
    /// not mistaken for that removal. Each must have been granted since `guard` was created.
    pub(super) async fn log_regrants(
        &self,
        RemovalGuard { tenant, epoch }: RemovalGuard,
        hashes: &[Hash],
    ) -> Result<(), JobError> {
        if epoch == 0 || !self.control.get_retention_status(tenant).has_removals {
            return Ok(());
        }
        let mut regranted_hashes = Vec::new();
        self.run_in_place(hashes.len(), || {
            hashes.iter().try_for_each(|hash| {
                let tombstone = self.control.read_unsuperseded_tombstone(tenant, *hash)?;
                regranted_hashes.extend(tombstone.is_some_and(|t| t <= epoch).then_some(*hash));
                Ok::<_, ControlError>(())
            })
        })?;
        for hashes in regranted_hashes.chunks(MAX_ENTRY_HASH_COUNT) {
            let command = RetentionCommand::AddRegrants { epoch, hashes: hashes.to_vec() };
            self.control.propose(Command::Retention(tenant, command)).await?;
        }
        Ok(())
    }

    /// The entries that a job must guard besides its input `trees`. The root of an uploaded tree keeps
    /// them, but the tree of an upload that failed has no root, and may have lost entries already.
    pub(crate) async fn list_checked_entries(
        &self,
        tenant: TenantId,
        trees: &[Hash],
    ) -> Result<Vec<Hash>, JobError> {
        if trees.is_empty() {
            return Ok(Vec::new());
        }
        let objects = self.read_granted_objects(tenant, trees).await?.into_iter();
        let held = objects.filter(|object| object.state == GrantState::HeldForRoot);
        let mut reached = ReachedObjects::new(tenant);
        reached.add_hashes(self, &Vec::from_iter(held.map(|object| object.hash))).await?;
        self.check_tombstones(tenant, &reached.hashes).await.map(|()| reached.hashes)
    }

    /// Proposes `commands`, which make a root of `hashes`, unless one of them was removed since
    /// `guard` was created. Then it fails with `UnknownObjects`. The inner result is the log's.
    ///
    /// An evaluation needs its `parent` too, or it would store again what that job's release removed.
    /// Before each attempt, `update_commands` gets the last epoch whose removal has left all `hashes` granted.
    pub(crate) async fn propose_root(
        &self,
        mut guard: RemovalGuard,
        hashes: &[Hash],
        parent: Option<JobId>,
        mut commands: Vec<Command>,
        update_commands: impl Fn(&mut [Command], u64),
    ) -> Result<Result<Applied, ControlError>, JobError> {
        self.log_regrants(guard, hashes).await?;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let RemovalCheck { announced_hashes, next_guard, begun_epoch } =
                self.check_removals(guard, hashes).await?;
            self.check_tombstones(guard.tenant, &announced_hashes).await?;
            guard = next_guard;
            self.log_regrants(guard, &announced_hashes).await?;
            if let Some(parent) = parent {
                self.wait_for_removal(guard.tenant, begun_epoch).await?;
                if self.control.is_job_released(guard.tenant, parent)? {
                    // The retry may find another job with the step.
                    let message = format!("job {parent} was released during the request");
                    return Err(create_unavailable_error(message));
                }
            }
            update_commands(&mut commands, guard.epoch);
            match self.propose_in_epoch(guard.tenant, begun_epoch, &commands).await {
                Err(error) if is_stale_epoch(&error) => {
                    self.drop_applied_publications(&mut commands)?
                }
                result => return Ok(result),
            }
        }
        Err(create_contention_error())
    }

    /// The log rejects each of `commands` once a removal after `deletion_epoch` has begun.
    async fn propose_in_epoch(
        &self,
        tenant: TenantId,
        deletion_epoch: u64,
        commands: &[Command],
    ) -> Result<Applied, ControlError> {
        let precondition = Command::ExpectDeletionEpoch { tenant, deletion_epoch };
        // A large `Publish` takes entries of its own, so each command has its precondition.
        let batch = commands.iter().flat_map(|command| [precondition.clone(), command.clone()]);
        self.control.propose(Command::Batch(batch.collect())).await
    }

    /// [`Self::propose_root`] for everything that the results among `answers` reach, the report of a
    /// `Finish` and the provisional charges of a `Settle`. It does not depend on when they were
    /// stored, or by which job. After an outer error, the caller must store them again.
    pub(crate) async fn propose_results(
        &self,
        tenant: TenantId,
        answers: &[Answer],
        mut commands: Vec<Command>,
    ) -> Result<Result<Applied, ControlError>, JobError> {
        // A tenant without removals has no tombstone, so no tree needs to be read.
        let status = self.control.get_retention_status(tenant);
        if !status.has_removals {
            match self.propose_in_epoch(tenant, status.epoch, &commands).await {
                Err(error) if is_stale_epoch(&error) => {
                    self.drop_applied_publications(&mut commands)?
                }
                result => return Ok(result),
            }
        }
        let guard = RemovalGuard::new(self, tenant);
        let (trees, blobs): (Vec<_>, Vec<_>) = (answers.iter().filter_map(Answer::get_result))
            .partition(|result| result.kind == Kind::Tree);
        let mut reached = ReachedObjects::new(tenant);
        reached.add_hashes(self, &Vec::from_iter(trees.iter().map(|tree| tree.hash))).await?;
        // The entries of a tree that is not granted are unknown.
        if !reached.unread_hashes.is_empty() {
            return Err(JobError::UnknownObjects(Vec::from_iter(reached.unread_hashes)));
        }
        let mut hashes = reached.hashes;
        hashes.extend(blobs.iter().map(|blob| blob.hash).chain(list_attachments(&commands)));
        self.check_tombstones(tenant, &hashes).await?;
        self.propose_root(guard, &hashes, None, commands, update_output_epochs).await
    }

    /// Keeps a retry short, so that frequent removals cannot starve a job with many outputs.
    fn drop_applied_publications(&self, commands: &mut [Command]) -> Result<(), ControlError> {
        for command in commands {
            if let Command::Publish { tenant, entries, .. } = command {
                let keys: Vec<Hash> = entries.iter().map(|(key, _)| *key).collect();
                let mut lookups =
                    self.fault_log.read_trusted_publications(*tenant, &keys)?.into_iter();
                entries.retain(|(_, outcome): &(Hash, Outcome)| {
                    lookups.next() != Some(Lookup::Found(*outcome))
                });
            }
        }
        Ok(())
    }
}
