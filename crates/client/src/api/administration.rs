//! Bodies of the cluster, tenant and token routes.

use hashfold_model::{Hash, Member, NodeIndex};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The node that answered.
    #[schema(value_type = u32)]
    pub node: NodeIndex,
    #[schema(value_type = Option<u32>)]
    pub leader: Option<NodeIndex>,
    #[schema(value_type = Vec<Object>)]
    pub members: Vec<Member>,
    /// The indexes whose members were removed, and that no node has taken since.
    #[serde(default)]
    #[schema(value_type = Vec<u32>)]
    pub removed_nodes: Vec<NodeIndex>,
    /// The nodes that are much slower than their peers, each with `cpu`, `disk` or `link`.
    #[serde(default)]
    #[schema(value_type = BTreeMap<u32, Vec<String>>)]
    pub slow_nodes: hashfold_model::SlowNodes,
    /// The answering node's counters. Empty unless the token is of the cluster's first tenant.
    pub health: BTreeMap<String, u64>,
    /// The same for each node that was asked and has answered. The others' health is unknown.
    pub reports: Vec<NodeCounters>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeCounters {
    #[schema(value_type = u32)]
    pub node: NodeIndex,
    pub is_ready: bool,
    /// No data awaits repair, and none is missing.
    pub is_healthy: bool,
    pub counters: BTreeMap<String, u64>,
    /// For the operator: up to 10 of the objects that `missing_object_count` counts.
    #[schema(value_type = Vec<String>)]
    pub missing_objects: Vec<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StopVerdict {
    pub is_ok: bool,
    /// Empty if `is_ok`.
    pub reasons: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A submitter that also manages its tenant's tokens.
    Admin,
    Submitter,
    /// Reads and verifies, and changes nothing.
    Auditor,
}

impl Role {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Admin => "admin",
            Self::Submitter => "submitter",
            Self::Auditor => "auditor",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    /// The caller's tenant by default. The operator may name any, which is created if necessary.
    pub tenant: Option<String>,
    pub role: Role,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenRecord {
    /// The secret. It is returned only once, by the request that creates it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
    /// The BLAKE3 hash of the secret.
    #[schema(value_type = String)]
    pub id: Hash,
    pub tenant: String,
    pub role: Role,
    pub created_at_ms: u64,
    pub is_revoked: bool,
}

/// An absent quota is unlimited. Only requests have `weight` and `monthly_credits`, because released
/// clients refuse a reply with an unknown quota.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Quotas {
    pub storage_bytes: Option<u64>,
    pub unfinished_job_count: Option<u32>,
    pub queued_step_count: Option<u64>,
    /// The tenant's share of the cluster relative to other tenants, from 1 to 1000. The default is 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub weight: Option<u32>,
    /// The most that the jobs which are submitted in one calendar month, in UTC, pay together.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub monthly_credits: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantRecord {
    pub name: String,
    pub quotas: Quotas,
    /// Counts the changes of the quotas, the weight and the monthly credits.
    pub quota_version: u64,
    /// The tenant's share of the cluster relative to other tenants.
    pub weight: u32,
    pub monthly_credits: Option<u64>,
    pub job_count: u64,
    /// The total over finished jobs, in credits.
    pub price: u64,
    /// The total over the finished jobs that were submitted in this calendar month, in UTC.
    pub current_month_price: u64,
}

/// Selects jobs by their time of submission, in milliseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct UsagePeriod {
    pub since_ms: Option<u64>,
    /// The first time that is excluded.
    pub until_ms: Option<u64>,
}

/// A tenant's finished jobs in a [`UsagePeriod`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantUsage {
    pub tenant: String,
    pub job_count: u64,
    pub execution_count: u64,
    pub price: u64,
    /// At the time of the request.
    pub stored_bytes: u64,
}

/// Changes when a disk is added or replaced, or when another draining member is down. It does not
/// change when such a member then leaves.
pub fn compute_members_digest(members: &[Member]) -> u64 {
    let kept = members.iter().filter(|m| m.is_up || m.role != hashfold_model::MemberRole::Draining);
    let numbers = kept.flat_map(|member| [member.index, member.incarnation]);
    let bytes = Vec::from_iter(numbers.flat_map(u32::to_le_bytes));
    hashfold_model::Kind::Blob.hash_bytes(&bytes).get_prefix()
}
