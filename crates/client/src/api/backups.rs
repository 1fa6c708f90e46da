//! The bodies of the backup's routes.

use super::{Bucket, BucketCredentials};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupDestination {
    /// The nodes keep its credentials until the backup is stopped or started again.
    pub bucket: Bucket,
    /// The directory in the bucket, without a final slash. It may be empty.
    pub prefix: String,
    /// The absolute path of a file on every node, which replaces the bucket's credentials. The nodes read
    /// it for each request, so that another program can renew it. It is a JSON object with `AccessKeyId`,
    /// `SecretAccessKey` and optionally `SessionToken`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credentials_file: Option<String>,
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

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupPruneRequest {
    /// Any number that identifies this prune. Repeat the request with it until `is_finished`.
    pub id: u64,
    /// A restore to any time within this duration stays possible.
    pub keep_ms: u64,
    /// For the deletions. The default is the backup's own credentials. The nodes do not store them.
    #[serde(default)]
    pub credentials: Option<BucketCredentials>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct BackupPruneStatus {
    pub is_finished: bool,
    /// 0 until `is_finished`.
    pub deleted_file_count: u64,
    /// Why the backup, and with it the prune, is delayed.
    pub error: Option<String>,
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
