//! Bodies of the receipt and provenance routes.

use hashfold_model::{Hash, JobId, Kind};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The Ed25519 key with which the cluster signs receipts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptKey {
    /// 64 hexadecimal digits.
    pub public_key: String,
    pub pem: String,
}

/// A stored object from which a result was computed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceRecord {
    #[schema(value_type = String)]
    pub hash: Hash,
    #[schema(value_type = String)]
    pub kind: Kind,
    pub size: u64,
    /// The name of the first step that uses it.
    pub step: String,
    /// That step's mount path for it, or `procedure`, or `source` for a selection.
    pub argument: String,
}

/// An output that depends on a stored object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UseRecord {
    #[schema(value_type = String)]
    pub job: JobId,
    pub name: String,
    #[schema(value_type = String)]
    pub computation: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UsePage {
    pub uses: Vec<UseRecord>,
    /// The jobs of this page. It is 0 after the last page.
    pub searched_job_count: u64,
    /// The released jobs of this page. Their graphs are removed, so any may depend on the object.
    #[schema(value_type = Vec<String>)]
    pub released_jobs: Vec<JobId>,
}

/// A step that differs between two jobs, and not only because a step that it uses differs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DifferenceRecord {
    pub name: String,
    #[schema(value_type = Option<String>)]
    pub first_computation: Option<Hash>,
    #[schema(value_type = Option<String>)]
    pub second_computation: Option<Hash>,
    /// `added`, `removed`, fields such as `args`, `procedure`, or mount paths.
    pub causes: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OutputChange {
    Equal,
    Changed,
    Added,
    Removed,
    /// One of the jobs has no result for the output.
    Unknown,
}

/// How an output of the second job differs from the first job's of that name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OutputComparison {
    pub name: String,
    pub change: OutputChange,
    /// Up to five of the first differing steps on which it depends, each with its causes.
    pub causes: Vec<String>,
    /// Only for a changed array whose dimensions, type and common coordinates are the same.
    pub values: Option<ValueChanges>,
}

/// The changes among the elements that both arrays have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ValueChanges {
    pub shapes: Vec<Vec<u32>>,
    pub changed_count: u64,
    /// The changed elements that are NaN in one of the arrays.
    pub nan_change_count: u64,
    /// The largest absolute difference among the others.
    pub max_difference: f64,
    /// For each dimension: its name, and the coordinates of the first and the last change.
    pub ranges: Vec<ChangedRange>,
    /// False if the request has reached its limit of bytes, so that the figures are lower bounds.
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ChangedRange {
    pub dimension: String,
    pub first: String,
    pub last: String,
}
