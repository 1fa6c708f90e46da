//! Bodies of the routes that transfer objects between the nodes and S3 buckets.

use hashfold_model::{Hash, NodeIndex};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use utoipa::ToSchema;

/// The most objects in one request.
pub const MAX_BUCKET_BATCH_LENGTH: usize = 1024;
/// Starts a version that is a time in seconds. An object can change again within that second.
pub const TIME_VERSION_PREFIX: &str = "time:";
/// The limit of S3.
pub const MAX_KEY_BYTES: usize = 1024;
/// Starts the name of a temporary object, which a node creates beside a key that it replaces.
pub const PENDING_NAME_PREFIX: &str = ".hashfold-pending-";
/// How long a lease lasts after the issue of the last token that its client has sent back.
pub const BUCKET_LEASE_DURATION: Duration = Duration::from_secs(8);
/// How long a node's kernel retransmits the bytes of a write that has a lease.
pub const BUCKET_SEND_TIMEOUT: Duration = Duration::from_secs(7);

/// A bucket, and the credentials for one request. It has no `Debug`, so that no log can show them.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Bucket {
    pub name: String,
    /// Such as `https://HOST:PORT`. The default is Amazon's endpoint for the region.
    pub endpoint: Option<String>,
    /// The default is `us-east-1`.
    pub region: Option<String>,
    /// Without them, requests are anonymous.
    pub credentials: Option<BucketCredentials>,
}

impl Bucket {
    pub fn get_region(&self) -> &str {
        self.region.as_deref().unwrap_or("us-east-1")
    }

    pub fn get_endpoint(&self) -> String {
        let format_default = || format!("https://s3.{}.amazonaws.com", self.get_region());
        self.endpoint.clone().unwrap_or_else(format_default)
    }

    pub fn format_url(&self, key: &str) -> String {
        format!("s3://{}/{key}", self.name)
    }
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BucketCredentials {
    pub access_key_id: String,
    pub secret_access_key: String,
    pub session_token: Option<String>,
}

/// One version of an object in a bucket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BucketObject {
    pub key: String,
    pub size: u64,
    /// The ETag without quotes, or the modification time if the server gives no ETag.
    pub version: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BucketListRequest {
    pub bucket: Bucket,
    /// The start of the keys, which need not end at a slash.
    #[serde(default)]
    pub prefix: String,
    /// Otherwise, keys with a slash after `prefix` are summarized in `directories`.
    #[serde(default)]
    pub is_recursive: bool,
    /// From the previous page.
    pub page_token: Option<String>,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct BucketPage {
    pub objects: Vec<BucketObject>,
    /// Without the final slash. A recursive listing has those that an empty object represents.
    pub directories: Vec<String>,
    /// Absent on the last page.
    pub page_token: Option<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BucketDescribeRequest {
    pub bucket: Bucket,
    pub keys: Vec<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BucketReadRequest {
    pub bucket: Bucket,
    pub object: BucketObject,
    pub offset: u64,
    pub length: u64,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BucketIngestRequest {
    pub bucket: Bucket,
    /// The request fails if one of them has another version by now.
    pub objects: Vec<BucketObject>,
    /// Stores a job's inputs, which the release of their last job removes, rather than uploads.
    #[serde(default)]
    pub is_input: bool,
    /// As for `PUT /v1/objects`.
    pub epoch: Option<u64>,
    /// The placement key of all `objects`. By default the receiving node is their first holder.
    pub position: Option<u64>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BucketWriteRequest {
    pub bucket: Bucket,
    pub writes: Vec<BucketWrite>,
    /// Asks for the size of each written object, which compression determines.
    #[serde(default)]
    pub returns_sizes: bool,
    /// The node stops when it expires. Without one, the node stops when the connection closes.
    pub lease: Option<BucketLease>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BucketLeaseRequest {
    /// The latest token of the lease to renew. Without it, the node issues a new lease.
    pub lease: Option<BucketLease>,
}

/// A token of a lease, which the client sends back unchanged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BucketLease {
    #[schema(value_type = u32)]
    pub node: NodeIndex,
    #[schema(value_type = String)]
    pub id: Hash,
    /// On the monotonic clock of `node`.
    pub issued_at_ms: u64,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BucketCreateRequest {
    pub bucket: Bucket,
    pub key: String,
    pub text: String,
}

/// The state in which a write expects its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WriteCondition {
    Absent,
    /// The `version` of the object to replace.
    Version(String),
}

impl WriteCondition {
    pub fn from_object(object: Option<&BucketObject>) -> Self {
        object.map_or(Self::Absent, |object| Self::Version(object.version.clone()))
    }
}

/// Creates or replaces the object `key` with the bytes of a stored blob.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BucketWrite {
    pub key: String,
    #[schema(value_type = String)]
    pub hash: Hash,
    /// The first byte of the blob to write.
    #[serde(default)]
    pub offset: u64,
    /// The default is the rest of the blob.
    pub length: Option<u64>,
    /// Compresses the bytes with gzip, at a level from 0 to 9.
    pub gzip_level: Option<u32>,
    /// Unless the key meets it or already has these bytes, the write is a conflict. The default is
    /// the state that the node finds first.
    pub condition: Option<WriteCondition>,
    /// Every write of this key has the same contents, so the node need not cancel delayed ones.
    #[serde(default)]
    pub is_immutable: bool,
}
