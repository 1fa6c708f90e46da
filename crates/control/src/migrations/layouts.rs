//! The frozen layouts of checkpoints 1 to 6.
//!
//! Postcard concatenates fields, so a version that only appends fields embeds its predecessor.
//! Golden bytes pin the layouts of the imported types. Copy such a type here before changing it.

use crate::entry::{Position, Transition};
use crate::state::retention::Retention;
use crate::state::{
    Faults, Generations, History, Lineage, Membership, MonthlyCredits, RestorePoint,
};
use crate::{Coverage, Fault, JobEnd, JobSpec, JobTotals, NodeDescriptor, Quotas, Token};
use crate::{Shares, Stamp, TenantRefs};
use bytes::Bytes;
use hashfold_model::{
    Hash, JobId, NodeIndex, Resources, SlowNodes, Stability, StoragePolicy, TenantId, TenantWeights,
};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Deserialize)]
pub struct StateV1 {
    pub(super) prefix: StatePrefix,
    pub(super) faults: FaultsV1,
    pub(super) pack_horizon_ms: u64,
}

#[derive(Deserialize)]
pub struct StateV2 {
    pub(super) prefix: StatePrefix,
    pub(super) faults: Faults,
    pub(super) pack_horizon_ms: u64,
    pub(super) sampled_jobs: BTreeSet<JobId>,
    pub(super) retention: Retention,
    pub(super) settlement_count: u64,
    pub(super) placement_log_index: u64,
    pub(super) provisional_queues: BTreeMap<TenantId, ProvisionalQueueV2>,
}

#[derive(Deserialize)]
pub struct StateV3 {
    pub(super) version_2: StateV2,
    pub(super) stability: Option<StabilityV3>,
    pub(super) drains: BTreeMap<NodeIndex, DrainStateV3>,
    pub(super) protection_counts: BTreeMap<TenantId, u64>,
}

#[derive(Deserialize)]
pub struct StateV4 {
    pub(super) version_3: StateV3,
    pub(super) history: History,
    pub(super) machine_suspect_counts: BTreeMap<NodeIndex, u32>,
}

#[derive(Deserialize)]
pub struct StateV5 {
    pub(super) cluster_id: u64,
    pub(super) restore_point: Option<RestorePoint>,
    pub(super) position: Position,
    pub(super) table_index: u64,
    pub(super) membership: Membership,
    pub(super) unfinished_jobs: BTreeMap<JobId, JobEntryV1>,
    pub(super) tenants: Vec<TenantV1>,
    pub(super) tokens: BTreeMap<Hash, Token>,
    pub(super) faults: Faults,
    pub(super) pack_horizon_ms: u64,
    pub(super) sampled_jobs: BTreeSet<JobId>,
    pub(super) retention: Retention,
    pub(super) settlement_count: u64,
    pub(super) placement_log_index: u64,
    pub(super) provisional_queues: BTreeMap<TenantId, ProvisionalQueueV2>,
    pub(super) earlier_stability: Option<StabilityV3>,
    pub(super) stability: Option<Stability>,
    pub(super) drains: BTreeMap<NodeIndex, DrainStateV3>,
    pub(super) protection_counts: BTreeMap<TenantId, u64>,
    pub(super) history: History,
    pub(super) machine_suspect_counts: BTreeMap<NodeIndex, u32>,
    pub(super) capacities: BTreeMap<NodeIndex, Resources>,
    pub(super) slow_nodes: SlowNodes,
    pub(super) refunded_price: u64,
    pub(super) bypassed_holders: BTreeSet<NodeIndex>,
    pub(super) storage_policy: Option<(u64, StoragePolicy)>,
}

#[derive(Deserialize)]
pub struct StateV6 {
    pub(super) version_5: StateV5,
    pub(super) tenant_weights: TenantWeights,
    pub(super) refs: BTreeMap<TenantId, Arc<TenantRefs>>,
    pub(super) shares: Shares,
    pub(super) backup: BackupStateV6,
    pub(super) monthly_credits: BTreeMap<TenantId, Arc<MonthlyCredits>>,
    pub(super) clean_job_epochs: BTreeMap<JobId, BTreeSet<u32>>,
    pub(super) lineage: Lineage,
    pub(super) quota_versions: BTreeMap<TenantId, u64>,
    pub(super) restart_stamps: BTreeMap<NodeIndex, (u32, Stamp)>,
    pub(super) arbitrated_faults: BTreeSet<Hash>,
    pub(super) unlogged_regrant_epochs: Option<BTreeMap<TenantId, u64>>,
    pub(super) recovering_holders: BTreeMap<NodeIndex, u64>,
    pub(super) generations: Generations,
}

/// The first fields of versions 1 to 4.
#[derive(Deserialize)]
pub struct StatePrefix {
    pub cluster_id: u64,
    pub position: Position,
    pub table_index: u64,
    pub membership: MembershipV1,
    pub unfinished_jobs: BTreeMap<JobId, JobEntryV1>,
    pub tenants: Vec<TenantV1>,
    pub tokens: BTreeMap<Hash, Token>,
}

#[derive(Deserialize)]
pub struct MembershipV1 {
    pub version: u64,
    pub members: BTreeMap<NodeIndex, MemberStateV1>,
    pub removed: BTreeMap<NodeIndex, (u32, u64)>,
    pub transition: Option<Transition>,
}

#[derive(Deserialize)]
pub struct MemberStateV1 {
    pub incarnation: u32,
    pub disk_nonce: u64,
    pub voting_incarnation: Option<u32>,
    pub descriptor: NodeDescriptor,
    pub is_up: bool,
    pub is_suspect: bool,
    pub is_draining: bool,
    pub is_drained: bool,
    pub is_leaving: bool,
}

#[derive(Deserialize)]
pub struct JobEntryV1 {
    pub id: JobId,
    pub spec: JobSpec,
    pub coordinator: NodeIndex,
    pub epoch: u32,
    pub coverage: Option<Coverage>,
    pub is_cancel_requested: bool,
    pub end: Option<JobEnd>,
}

#[derive(Deserialize)]
pub struct TenantV1 {
    pub id: TenantId,
    pub name: String,
    pub quotas: Quotas,
    pub job_count: u64,
    pub totals: JobTotals,
    pub deletion_epoch: u64,
    pub pending_deletion: Option<Bytes>,
}

#[derive(Deserialize)]
pub struct FaultsV1 {
    pub entries: Vec<Fault>,
    pub indexes: BTreeMap<Hash, usize>,
    pub log_index: u64,
}

#[derive(Deserialize)]
pub struct ProvisionalQueueV2 {
    pub inconclusive_log_index: u64,
    pub added_count: u64,
    pub verified_count: u64,
}

#[derive(Deserialize)]
pub struct StabilityV3 {
    pub changed_nodes: BTreeSet<NodeIndex>,
    pub lost_nodes: BTreeSet<NodeIndex>,
}

#[derive(Deserialize)]
pub struct DrainStateV3 {
    pub generation: u64,
    pub is_marked: bool,
    pub has_handed_off: bool,
}

#[derive(Deserialize)]
pub struct BackupStateV6 {
    pub version: u64,
    pub settings: Option<BackupSettingsV6>,
    pub origin: Option<BackupOriginV6>,
}

#[derive(Deserialize)]
pub struct BackupSettingsV6 {
    pub destination: Bytes,
    pub is_synchronous: bool,
}

#[derive(Deserialize)]
pub struct BackupOriginV6 {
    pub url: String,
    pub is_take_over: bool,
    pub sequence_number: u64,
    pub manifest_hash: Hash,
    pub complete_through_ms: u64,
    pub lost_object_count: Option<u64>,
}
