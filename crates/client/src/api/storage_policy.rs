//! The body of the storage policy's routes.

use hashfold_model::Layout;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StoragePolicyRecord {
    /// The number of changes so far. A change must name the version that it replaces, so that a delayed
    /// attempt cannot undo a later change.
    pub version: u64,
    /// `stripes` or `replicas`, for the large blobs that clients send or import.
    #[schema(value_type = String)]
    pub uploads: Layout,
    /// The same for all other large blobs.
    #[schema(value_type = String)]
    pub results: Layout,
    /// Blobs that are stored already are converted to those layouts too.
    pub converts_existing: bool,
    /// A smaller blob is not striped. At least 1 MiB.
    pub min_striped_bytes: u64,
}
