//! Bodies of the object routes.

use hashfold_model::{Handle, Hash, JobId, Kind, NodeIndex, Position};
pub use hashfold_scheduler::{HomeLoad, MAX_RESERVED_HOME_COUNT};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A larger blob is streamed in a request of its own.
pub const MAX_BATCHED_BLOB_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ObjectRecord {
    /// The name of a tree's entry.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    #[schema(value_type = String)]
    pub hash: Hash,
    pub size: u64,
    /// `blob` or `tree`.
    #[schema(value_type = String)]
    pub kind: Kind,
}

impl From<Handle> for ObjectRecord {
    fn from(Handle { kind, size, hash }: Handle) -> Self {
        Self { name: None, hash, size, kind }
    }
}

/// An item of an upload frame's header. The payload holds the items' bytes in order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UploadEntry {
    pub kind: Kind,
    pub hash: Hash,
    pub length: u64,
    pub position: Position,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HomeRequest {
    /// Identifies the upload. A repeated request gets the same answer.
    pub seed: u64,
    /// The `size_bytes` and `object_count` that the upload stores on each of its consecutive homes.
    #[schema(value_type = Vec<Object>)]
    pub loads: Vec<HomeLoad>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct HomeRecord {
    /// Without it, the client chooses.
    #[schema(value_type = Option<u32>)]
    pub first_node: Option<NodeIndex>,
}

/// An item of a download frame's header, which answers a non-empty prefix of the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DownloadEntry {
    /// The object's encoding is the next `length` bytes of the payload.
    Inline {
        kind: Kind,
        length: u64,
    },
    /// A blob to stream, preferably from one of `endpoints`.
    Large {
        size: u64,
        endpoints: Vec<String>,
    },
    NotFound,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct StorageRecord {
    /// The total size of the tenant's distinct blobs: uploads, results and job descriptions.
    pub stored_bytes: u64,
    pub quota_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct EpochRecord {
    pub epoch: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReleaseRecord {
    #[schema(value_type = String)]
    pub job: JobId,
    /// The total size of the blobs that this request removed.
    pub removed_bytes: u64,
    /// The job is shared, and is released once its last share has ended.
    pub is_deferred: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DeletionState {
    Deleted,
    Kept,
    NotFound,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DeletionRecord {
    #[schema(value_type = String)]
    pub hash: Hash,
    pub status: DeletionState,
    /// Why the object is kept.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}
