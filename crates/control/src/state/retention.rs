//! Roots, removals, tombstones and expiry. `docs/retention.md` describes the protocol.
//!
//! No command here reads the table to decide its result, and every row that it writes only grows,
//! so a table that is ahead of the log does not affect replay.

use super::{CommandError, State, Transaction};
use crate::entry::Entry;
use crate::record::{Record, Records, RetentionKey, Value};
use crate::{Rejection, RootSet};
use hashfold_model::{Coverage, Hash, JobId, TenantId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// What one `AdvanceClock` adds. Its proposer has waited this long since the clock last changed.
pub const CLOCK_STEP_MS: u64 = 4000;
/// A deadline is rounded up by at most its duration over this, so that jobs share deadlines.
const DEADLINE_RESOLUTION: u64 = 128;
/// Bounds a pin's row. Further roots make its set less precise.
const MAX_PIN_RANGE_COUNT: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetentionCommand {
    /// Adds a root that keeps what its trees reach, each until it has a tombstone above its epoch.
    AddTrees(TreeRoot),
    /// States that every tree of a cluster that predates roots is in one.
    EndMigration,
    /// States that each object that `roots` need has one of `pins`.
    IndexRoots {
        roots: RootSet,
        pins: Vec<(u64, RootSet)>,
        /// Finished jobs, each with the milliseconds after which it is released.
        expiries: Vec<(JobId, u64)>,
    },
    /// Announces that `hashes` may be removed, in the epoch after `last_epoch`. Rejected if that is
    /// not the tenant's epoch, or while another removal is open.
    BeginRemoval { id: u64, last_epoch: u64, hashes: Vec<Hash> },
    /// Gives `hashes`, a subset of the announced ones, their tombstones, and releases `jobs`.
    /// Rejected unless the removal is open, so any node can abort one with empty lists.
    EndRemoval { id: u64, hashes: Vec<Hash>, jobs: Vec<JobId> },
    /// Forgets a deadline of jobs that were released.
    RemoveDeadline { deadline_ms: u64 },
    /// Records packs that no job names. It is no root, and does not keep them from expiring.
    AddProtection(Protection),
    /// States that these blobs are uploads until they have a tombstone above `epoch`, although the
    /// manifest of a pack may list them as inputs or results.
    AddUploads { epoch: u64, hashes: Vec<Hash> },
    /// States that these objects were granted again after their tombstones of at most `epoch`.
    AddRegrants { epoch: u64, hashes: Vec<Hash> },
    /// States that a blob that these trees reach is an upload only if `AddUploads` lists it, until it
    /// has a tombstone above `epoch`.
    ClassifyTrees { epoch: u64, trees: Vec<Hash> },
    /// States that the tenant has these objects only through a share, until it sends them itself or they
    /// have a tombstone above `epoch`.
    AddBorrowings { epoch: u64, hashes: Vec<Hash> },
    /// States that `AddRegrants` lists every object that was granted again after a tombstone above `epoch`.
    LimitUnloggedRegrants { epoch: u64 },
    /// Ends the tenant's epoch, unless it has entered the log's generation already.
    EnterGeneration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantRetention {
    /// The `id` of the removal that has begun in the tenant's current epoch, until it ends.
    pub open_removal: Option<u64>,
    pub tree_root_count: u64,
    pub indexed_roots: RootSet,
    pub has_migrated: bool,
    /// The jobs to release at each value of the expiry clock.
    pub deadlines: Arc<BTreeMap<u64, Arc<Vec<JobId>>>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// False in a cluster that predates roots.
    pub has_only_rooted_trees: bool,
    /// Never runs faster than real time, and stops while no deadline is set.
    pub clock_ms: u64,
    pub tenants: BTreeMap<TenantId, Arc<TenantRetention>>,
}

/// The trees of one upload request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeRoot {
    pub epoch: u64,
    /// The trees were sent as a job's inputs, so a release can remove them too.
    pub is_input: bool,
    pub trees: Vec<Hash>,
}

/// The packs of objects that a tenant has protected ahead of any job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protection {
    pub coverage: Coverage,
    /// The tenant had the objects after the removal of this epoch.
    pub removal_epoch: u64,
}

/// The clock may be one step behind when the time starts to count.
fn compute_deadline_ms(clock_ms: u64, duration_ms: u64) -> u64 {
    let deadline_ms = (clock_ms + CLOCK_STEP_MS).saturating_add(duration_ms);
    let resolution_ms = (duration_ms / DEADLINE_RESOLUTION).max(1);
    deadline_ms.checked_next_multiple_of(resolution_ms).unwrap_or(u64::MAX)
}

impl State {
    pub(super) fn edit_retention(&mut self, tenant: TenantId) -> &mut TenantRetention {
        Arc::make_mut(Arc::make_mut(&mut self.retention).tenants.entry(tenant).or_default())
    }

    /// Precedes `entry`. An empty entry has no format.
    pub(super) fn record_unlogged_regrant_epochs(&mut self, entry: &Entry) {
        if self.unlogged_regrant_epochs.is_none()
            && entry.get_format_version() >= 7
            && !entry.data.is_empty()
        {
            let epochs = self.tenants.iter().map(|tenant| (tenant.id, tenant.deletion_epoch));
            self.unlogged_regrant_epochs = Some(Arc::new(epochs.collect()));
        }
    }

    pub(crate) fn get_unlogged_regrant_epoch(&self, tenant: TenantId) -> u64 {
        match &self.unlogged_regrant_epochs {
            Some(epochs) => epochs.get(&tenant).copied().unwrap_or(0),
            None => self.get_tenant(tenant).map_or(0, |entry| entry.deletion_epoch),
        }
    }

    pub(super) fn schedule_release(&mut self, tenant: TenantId, job: JobId, duration_ms: u64) {
        let deadline_ms = compute_deadline_ms(self.retention.clock_ms, duration_ms);
        let deadlines = Arc::make_mut(&mut self.edit_retention(tenant).deadlines);
        Arc::make_mut(deadlines.entry(deadline_ms).or_default()).push(job);
    }

    pub(super) fn advance_clock(&mut self, from_ms: u64) {
        if self.retention.clock_ms == from_ms {
            Arc::make_mut(&mut self.retention).clock_ms += CLOCK_STEP_MS;
        }
    }
}

impl<R: Records> Transaction<'_, R> {
    pub(super) fn apply_retention_command(
        &mut self,
        tenant: TenantId,
        command: RetentionCommand,
    ) -> Result<(), CommandError> {
        let epoch = self.state.get_tenant(tenant)?.deletion_epoch;
        let retention = self.state.edit_retention(tenant);
        match command {
            RetentionCommand::AddTrees(root) => {
                let key = RetentionKey::TreeRoot(retention.tree_root_count);
                retention.tree_root_count += 1;
                self.merge_rows(tenant, [(key, Value::TreeRoot(root))])
            }
            RetentionCommand::EnterGeneration => self.enter_generation(tenant),
            RetentionCommand::EndMigration => {
                retention.has_migrated = true;
                Ok(())
            }
            RetentionCommand::IndexRoots { roots, pins, expiries } => {
                retention.indexed_roots.add_roots(&roots);
                for (job, duration_ms) in expiries {
                    self.state.schedule_release(tenant, job, duration_ms);
                }
                let create_row = |(pin, roots)| (RetentionKey::Pin(pin), Value::PinRoots(roots));
                self.merge_rows(tenant, pins.into_iter().map(create_row))
            }
            RetentionCommand::BeginRemoval { id, .. } if retention.open_removal == Some(id) => {
                Ok(())
            }
            RetentionCommand::BeginRemoval { id, last_epoch, hashes }
                if retention.open_removal.is_none() && last_epoch == epoch =>
            {
                retention.open_removal = Some(id);
                let entry = self.state.edit_tenant(tenant)?;
                (entry.deletion_epoch, entry.pending_deletion) = (epoch + 1, None);
                self.merge_rows(
                    tenant,
                    [(RetentionKey::Removal(epoch + 1), Value::Removal(hashes))],
                )
            }
            RetentionCommand::EndRemoval { id, hashes, jobs }
                if retention.open_removal == Some(id) =>
            {
                retention.open_removal = None;
                let tombstones = hashes
                    .into_iter()
                    .map(|hash| (RetentionKey::Tombstone(hash), Value::Tombstone(epoch)));
                let releases =
                    jobs.into_iter().map(|job| (RetentionKey::Release(job), Value::Release));
                self.merge_rows(tenant, tombstones.chain(releases))
            }
            RetentionCommand::BeginRemoval { .. } | RetentionCommand::EndRemoval { .. } => {
                Err(Rejection::StaleDeletionState(tenant).into())
            }
            RetentionCommand::AddProtection(protection) => {
                let count =
                    Arc::make_mut(&mut self.state.protection_counts).entry(tenant).or_default();
                let key = RetentionKey::Protection(*count);
                *count += 1;
                self.merge_rows(tenant, [(key, Value::Protection(Box::new(protection)))])
            }
            RetentionCommand::AddUploads { epoch, hashes } => {
                let create_row = |hash| (RetentionKey::Upload(hash), Value::Upload(epoch));
                self.merge_rows(tenant, hashes.into_iter().map(create_row))
            }
            RetentionCommand::AddRegrants { epoch, hashes } => {
                let create_row = |hash| (RetentionKey::Regrant(hash), Value::Regrant(epoch));
                self.merge_rows(tenant, hashes.into_iter().map(create_row))
            }
            RetentionCommand::AddBorrowings { epoch, hashes } => {
                let create_row = |hash| (RetentionKey::Borrowing(hash), Value::Borrowing(epoch));
                self.merge_rows(tenant, hashes.into_iter().map(create_row))
            }
            RetentionCommand::ClassifyTrees { epoch, trees } => {
                let create_row =
                    |tree| (RetentionKey::Classification(tree), Value::Classification(epoch));
                self.merge_rows(tenant, trees.into_iter().map(create_row))
            }
            RetentionCommand::LimitUnloggedRegrants { epoch } => {
                let epochs = self.state.unlogged_regrant_epochs.as_mut().map(Arc::make_mut);
                if let Some(known) = epochs.and_then(|epochs| epochs.get_mut(&tenant)) {
                    *known = epoch.min(*known);
                }
                Ok(())
            }
            RetentionCommand::RemoveDeadline { deadline_ms } => {
                Arc::make_mut(&mut retention.deadlines).remove(&deadline_ms);
                Ok(())
            }
        }
    }

    pub(super) fn merge_rows(
        &mut self,
        tenant: TenantId,
        rows: impl IntoIterator<Item = (RetentionKey, Value)>,
    ) -> Result<(), CommandError> {
        let rows = rows.into_iter().map(|(key, value)| (key.derive_key(tenant), value));
        let (keys, values): (Vec<Hash>, Vec<Value>) = rows.unzip();
        let (mut values, log_index) = (values.into_iter(), self.log_index);
        self.state.table_index = log_index;
        Ok(self.records.update_records(&keys, |_, stored| {
            let mut record = Record { log_index, value: values.next()? };
            let Some(stored) = stored else { return Some(record) };
            record.log_index = log_index.max(stored.log_index);
            match (&mut record.value, stored.value) {
                (Value::Tombstone(epoch), Value::Tombstone(known))
                | (Value::Borrowing(epoch), Value::Borrowing(known))
                | (Value::Regrant(epoch), Value::Regrant(known))
                | (Value::Classification(epoch), Value::Classification(known))
                | (Value::Upload(epoch), Value::Upload(known)) => *epoch = known.max(*epoch),
                (Value::PinRoots(roots), Value::PinRoots(known)) => {
                    roots.add_roots(&known);
                    roots.limit_ranges(MAX_PIN_RANGE_COUNT);
                }
                _ => {}
            }
            Some(record)
        })?)
    }
}
