//! The commands of the control log, and the values that they store.
//!
//! A command can be applied more than once, so each is idempotent.

use crate::{NodeDescriptor, Refund, RetentionCommand, ReviewCommand, Settlement};
use bytes::Bytes;
use hashfold_model::{Coverage, Evidence, Handle, Hash, JobId, NodeIndex, Outcome, TenantId};
use serde::{Deserialize, Serialize};

/// The size up to which callers put an attachment in the log instead of storing it as an object.
pub const MAX_INLINE_BYTES: usize = 4096;
/// The tenant that founded the cluster. Its admins are the operators.
pub const OPERATOR_TENANT: TenantId = TenantId(0);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// A `coordinator` that is down is replaced. With an invalid `coverage`, the job starts
    /// unaccepted.
    Start {
        job: JobId,
        spec: JobSpec,
        coordinator: NodeIndex,
        coverage: Option<Coverage>,
    },
    /// Sets or replaces the coverage. Ignored after `Finish`.
    Accept {
        job: JobId,
        coverage: Coverage,
    },
    /// The first outcome of a key is final, an equal one adds `tenant`, and a different one is a
    /// fault. Rejected unless `last_fault_count` equals [`crate::Faults::count`], so it also
    /// confirms the keys for the current invalidation version.
    Publish {
        tenant: TenantId,
        last_fault_count: u64,
        entries: Vec<(Hash, Outcome)>,
    },
    /// The first `Finish` of a job is final.
    Finish {
        job: JobId,
        end: JobEnd,
    },
    Cancel {
        job: JobId,
    },
    /// Stops at the first rejection, and after a `Publish` with faulted keys.
    Batch(Vec<Command>),
    /// Merges with an earlier fault of the same key.
    Fault(Fault),
    /// Only in stored entries. Nodes follow it with [`ReviewCommand::AddSuspect`].
    MarkSuspect {
        node: NodeIndex,
        is_suspect: bool,
    },
    CreateTenant {
        name: String,
    },
    SetQuotas {
        tenant: TenantId,
        quotas: Quotas,
    },
    CreateToken {
        hash: Hash,
        principal: Principal,
        created_at_ms: u64,
    },
    /// Rejected for the last operator token.
    RevokeToken {
        hash: Hash,
    },
    Drain {
        node: NodeIndex,
    },
    /// States that nothing depends on the disk of a draining node.
    MarkDrained {
        node: NodeIndex,
    },
    /// Drains `node`, and removes it once it is marked as drained, and every accepted job's coverage
    /// is valid without it.
    Remove {
        node: NodeIndex,
    },
    /// Raises the pack horizon as far toward `before_ms` as unfinished jobs allow.
    ExpirePacks {
        before_ms: u64,
    },
    /// Only in stored entries, where it decides which `Start` was rejected.
    BeginDeletion {
        tenant: TenantId,
        job_count: u64,
        items: Bytes,
    },
    /// Only in stored entries.
    EndDeletion {
        tenant: TenantId,
        deletion_epoch: u64,
    },
    /// Rejected unless the tenant has `deletion_epoch`. Guards the rest of its batch.
    ExpectDeletionEpoch {
        tenant: TenantId,
        deletion_epoch: u64,
    },
    /// Only in entries before format 6.
    UpdateMember {
        node: NodeIndex,
        incarnation: u32,
        descriptor: NodeDescriptor,
    },
    Review(ReviewCommand),
    UpdateLossRegistry(crate::LossRegistryUpdate),
    /// Records the payment, settles the statements and voids the conflicting claims. Rejected if
    /// the job has ended or has another number of payments, a statement is not open, or a
    /// conflicting claim is settled. Without statements it changes nothing, and guards a `Finish`
    /// in the same batch.
    Settle(Settlement),
    Retention(TenantId, RetentionCommand),
    /// Adds one step to the expiry clock if it reads `from_ms`.
    AdvanceClock {
        from_ms: u64,
    },
    /// Rejected unless its payment is the first of the tenant's queue, and its job has ended.
    Refund(Refund),
    /// Only in stored entries. Makes all members stable, unless they have changed since that view.
    ConfirmPlacement {
        view_version: u64,
    },
    /// Rejected if the token is unknown or revoked. Guards the rest of its batch.
    ExpectToken {
        hash: Hash,
    },
    /// Rejected if the tenant has `limit` active tokens other than `hash`, and otherwise drops all but
    /// its `limit` newest revoked ones. Guards the rest of its batch.
    ExpectTokenCapacity {
        tenant: TenantId,
        hash: Hash,
        limit: u32,
    },
    Membership(crate::MembershipCommand),
    /// Only in stored entries. States that the lost disks of `repaired_nodes` are repaired, unless the
    /// members have changed since that view.
    InitializeStability {
        view_version: u64,
        repaired_nodes: Vec<NodeIndex>,
    },
    /// Precedes the `Finish` of a job that did not succeed. Ignored if the job has ended.
    RecordProgress {
        job: JobId,
        finished_step_count: u64,
    },
    /// The job's coordinator has restarted before it was marked down. Increments the job's epoch if
    /// that is `epoch`.
    RestartJob {
        job: JobId,
        epoch: u32,
    },
    /// A node proposes this for itself.
    AdvertiseCapacity {
        node: NodeIndex,
        capacity: hashfold_model::Resources,
    },
    /// Rejected unless the member has this fencing token. A new address raises its `move_count`.
    UpdateDescriptor {
        disk: hashfold_model::DiskId,
        move_count: u32,
        descriptor: NodeDescriptor,
    },
    /// These nodes have not acknowledged a claim of which they are holders.
    RecordBypassedHolders(Vec<NodeIndex>),
    /// Closes open changes of the members in the ranges in which they are repaired.
    ConfirmRepairs(Vec<crate::ConfirmedRepair>),
    /// A node proposes this for itself. Empty `resources` mean that it has recovered.
    SetSlowResources {
        node: NodeIndex,
        resources: std::collections::BTreeSet<hashfold_model::SlowResource>,
    },
    /// Ignored unless the current policy has `replaced_version`.
    SetStoragePolicy {
        replaced_version: u64,
        policy: hashfold_model::StoragePolicy,
    },
    SetWeight {
        tenant: TenantId,
        weight: std::num::NonZeroU32,
    },
    /// Records the coverage of the outputs of a job that finished without any. Ignored for other jobs.
    AcceptFinished {
        job: JobId,
        coverage: Coverage,
    },
    Ref(TenantId, crate::RefCommand),
    /// The tenant owns the shared job.
    Share(TenantId, crate::ShareCommand),
    /// Ignored unless the backup's settings have `replaced_version`. `None` stops the backup.
    SetBackup {
        replaced_version: u64,
        settings: Option<crate::BackupSettings>,
    },
    /// States that the records and objects of the backup from which the cluster was founded are loaded.
    EndBackupRestore {
        lost_object_count: u64,
    },
    /// In credits. `None` removes the limit.
    SetMonthlyLimit {
        tenant: TenantId,
        limit: Option<u64>,
    },
    /// Rejected unless the state still has this condition. Guards the rest of its batch.
    ExpectWriteCondition(hashfold_model::WriteCondition),
    /// The coordinator of the job's `epoch` was shut down, so that epoch counts as no failure.
    RecordCleanStop {
        job: JobId,
        epoch: u32,
    },
    /// The coordinator of the job's `epoch` gives it to `coordinator`, which counts as no failure.
    MoveJob {
        job: JobId,
        epoch: u32,
        coordinator: NodeIndex,
    },
    /// A node of a large cluster proposes this for itself.
    RecordRestart {
        disk: hashfold_model::DiskId,
        stamp: crate::Stamp,
    },
    /// Rejected unless the tenant's quotas have `version`, which it increments. Guards the rest of its batch.
    ReplaceQuotaVersion {
        tenant: TenantId,
        version: u64,
    },
    /// A survey that began after the entry `log_index` has found no record that awaits its handoff
    /// to these bypassed holders.
    ConfirmHandoffs {
        log_index: u64,
        nodes: Vec<NodeIndex>,
    },
    /// A node proposes this for itself. A damaged table counts as a lost disk until it is repaired.
    RecordDamage(hashfold_model::DiskId),
    /// The first command of a leader whose election may have lost committed entries.
    BeginGeneration {
        nonce: u32,
    },
    SetKeySummary(TenantId, crate::KeySummary),
    /// A node proposes this for itself, before it serves again.
    ReportDivergence(crate::DivergenceReport),
    /// Rejected unless the log has `report_count` reports.
    AcknowledgeDivergence {
        report_count: u64,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    /// The keys of a `Publish` whose outcomes must not be returned.
    pub faulted_keys: Vec<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attachment {
    Inline(Bytes),
    Stored(Handle),
}

impl Attachment {
    pub fn find_stored_hash(&self) -> Option<Hash> {
        match self {
            Self::Stored(handle) => Some(handle.hash),
            Self::Inline(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSpec {
    pub tenant: TenantId,
    pub description: Attachment,
    /// See [`crate::SpecOptions`].
    pub options: Bytes,
    pub submitted_at_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobEntry {
    pub id: JobId,
    pub spec: JobSpec,
    pub coordinator: NodeIndex,
    /// Increases with each change or restart of `coordinator`.
    pub epoch: u32,
    /// `Some` once the job is accepted. A finished job's coverage lists no disks.
    pub coverage: Option<Coverage>,
    pub is_cancel_requested: bool,
    pub end: Option<JobEnd>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobEnd {
    pub state: EndState,
    pub totals: JobTotals,
    pub report: Attachment,
    pub finished_at_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EndState {
    Succeeded,
    Failed,
    Cancelled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobTotals {
    pub step_count: u64,
    pub execution_count: u64,
    pub memo_hit_count: u64,
    pub transferred_bytes: u64,
    pub price: u64,
}

impl JobTotals {
    pub fn add_totals(&mut self, other: &Self) {
        self.step_count = self.step_count.saturating_add(other.step_count);
        self.execution_count = self.execution_count.saturating_add(other.execution_count);
        self.memo_hit_count = self.memo_hit_count.saturating_add(other.memo_hit_count);
        self.transferred_bytes = self.transferred_bytes.saturating_add(other.transferred_bytes);
        self.price = self.price.saturating_add(other.price);
    }
}

/// Executions of one memo key that disagree.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    pub key: Hash,
    /// Keys that are faulted with `key`, such as its run-time parents.
    pub related_keys: Vec<Hash>,
    pub evidence: Vec<Evidence>,
    pub engines: Vec<String>,
    /// The tenants that may see the fault.
    pub tenants: Vec<TenantId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Admin,
    Submitter,
    Auditor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Principal {
    pub tenant: TenantId,
    pub role: Role,
}

impl Principal {
    pub fn is_operator(self) -> bool {
        self.tenant == OPERATOR_TENANT && self.role == Role::Admin
    }
}

/// `None` is unlimited. `Start` enforces them, apart from `storage_bytes`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quotas {
    pub storage_bytes: Option<u64>,
    pub unfinished_job_count: Option<u32>,
    pub queued_step_count: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenant {
    pub id: TenantId,
    pub name: String,
    pub quotas: Quotas,
    /// Finished or not.
    pub job_count: u64,
    /// The sum over finished jobs.
    pub totals: JobTotals,
    /// The epoch of the last removal that has begun. A restore raises it too.
    pub deletion_epoch: u64,
    /// Set only by the replay of `BeginDeletion`. Nothing completes such a deletion.
    pub pending_deletion: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub hash: Hash,
    pub principal: Principal,
    pub created_at_ms: u64,
    /// A revoked token is kept, so that a repeated `CreateToken` cannot restore it.
    pub is_revoked: bool,
}

/// The log stores this hash in place of the secret.
pub fn hash_token(secret: &str) -> Hash {
    blake3::hash(secret.as_bytes()).into()
}
