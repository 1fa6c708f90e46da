//! The operator's decision after the control log has lost entries.

use hashfold_model::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DivergenceStatus {
    /// Nodes have returned with lost entries, and the operator has not acknowledged that.
    pub is_open: bool,
    /// How often a node has ever returned with lost entries.
    pub report_count: u64,
    pub disputed_uploads: Vec<DisputedUpload>,
}

/// An object that the surviving entries have removed, and that the lost ones may have uploaded later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DisputedUpload {
    pub tenant: String,
    #[schema(value_type = String)]
    pub hash: Hash,
    pub size: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DivergenceResolution {
    /// The disputed uploads become readable.
    Uploads,
    /// The disputed uploads are removed permanently.
    Removals,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DivergenceAcknowledgement {
    /// That of the status, so that a delayed attempt does not cover a node that returns later.
    pub report_count: u64,
    pub keep: DivergenceResolution,
}
