//! The bodies of the backup's routes.

use super::Bucket;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupDestination {
    /// The nodes keep its credentials until the backup is stopped or started again.
    pub bucket: Bucket,
    /// The directory in the bucket, without a final slash. It may be empty.
    pub prefix: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupRequest {
    /// From the status, so that a delayed attempt cannot undo a later change.
    pub version: u64,
    /// `null` stops the backup, and leaves its files.
    pub destination: Option<BackupDestination>,
    /// No result is returned before its publication is in the bucket.
    #[serde(default)]
    pub is_synchronous: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct BackupStatus {
    /// The number of changes of the settings so far.
    pub version: u64,
    /// `null` if no backup runs.
    pub url: Option<String>,
    pub is_synchronous: bool,
    /// The bucket has everything that was confirmed before the request.
    pub is_current: bool,
    /// The bucket has everything that was confirmed before this time, apart from lost objects.
    pub complete_through_ms: Option<u64>,
    /// The objects that neither a node nor the bucket has.
    pub lost_object_count: u64,
    /// Why the backup is delayed.
    pub error: Option<String>,
    /// Present in a cluster that was founded from a backup.
    pub restore: Option<RestoreRecord>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RestoreRecord {
    /// The cluster has everything that its predecessor confirmed before this time.
    pub complete_through_ms: u64,
    /// The objects whose bytes the backup lacked.
    pub lost_object_count: u64,
    /// This cluster or a predecessor has lost all replicas of some records, which no count includes.
    pub has_lost_segments: bool,
}
