//! Access to tenants' S3 buckets. `docs/buckets.md` describes it.
//!
//! A node contacts only the endpoints that its operator has allowed, and only with the credentials
//! in the tenant's request, which it keeps no longer than the request.

mod backup;
mod conditional;
mod connector;
mod document;
mod endpoint;
mod ingest;
mod lease;
mod multipart;
mod pending;
mod probe;
mod socket;
mod write;

pub use backup::S3Provider;
pub use endpoint::BucketEndpoint;

use crate::error::{ApiError, Result};
use conditional::WriteRefusal;
use connector::{Connector, Refusal};
use document::{ListedKey, ListingSummary};
use hashfold_client::api::{
    Bucket, BucketObject, BucketPage, ErrorCode, MAX_KEY_BYTES, TIME_VERSION_PREFIX,
};
use hashfold_model::{Map, TenantId};
use lease::{LeaseTable, WriteDeadline};
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential, Checksum};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    BackoffConfig, GetOptions, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig,
    StaticCredentialProvider,
};
use parking_lot::Mutex;
use pending::ServerFeatures;
use std::error::Error;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A transfer request holds up to about 50 MiB, apart from the large parts of a multipart upload.
const MAX_TRANSFER_COUNT: usize = 16;
const MAX_TENANT_TRANSFER_COUNT: usize = 8;
/// The small objects of one request that are in transit at once.
pub const CONCURRENT_OBJECT_COUNT: usize = 16;
/// The retries of one request wait about 20 s in all, since another node would find the server as
/// busy as this one does.
const MAX_RETRY_COUNT: usize = 8;
const BACKOFF: BackoffConfig = BackoffConfig {
    init_backoff: Duration::from_millis(200),
    max_backoff: Duration::from_secs(10),
    base: 3.5,
};
/// A retry has the signature of the first attempt, which a server may refuse after five minutes.
const RETRY_TIMEOUT: Duration = Duration::from_secs(180);
const MAX_TOKEN_BYTES: usize = 8192;

pub struct BucketService {
    allowed_endpoints: Vec<BucketEndpoint>,
    /// Created on first use, since it loads the system's certificates.
    connector: OnceLock<Connector>,
    large_part_permits: Arc<Semaphore>,
    leases: OnceLock<Arc<LeaseTable>>,
    transfer_permits: Arc<Semaphore>,
    tenant_permits: Mutex<Map<TenantId, Arc<Semaphore>>>,
}

/// Keeps a tenant's text from altering the URL or a header. The error does not repeat the text.
fn check_text(name: &str, text: &str, max_bytes: usize, is_valid: fn(u8) -> bool) -> Result<()> {
    if (1..=max_bytes).contains(&text.len()) && text.bytes().all(is_valid) {
        return Ok(());
    }
    Err(ApiError::from_invalid_input(format!(
        "the {name} is empty, exceeds {max_bytes} bytes or has an invalid character"
    )))
}

fn check_bucket(bucket: &Bucket) -> Result<()> {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    check_text("bucket name", &bucket.name, 255, is_name_byte)?;
    if bucket.name.starts_with('.') {
        return Err(ApiError::from_invalid_input("the bucket name starts with a period"));
    }
    check_text("region", bucket.get_region(), 64, is_name_byte)?;
    let Some(credentials) = &bucket.credentials else { return Ok(()) };
    let values = [
        ("access key ID", Some(&credentials.access_key_id)),
        ("session token", credentials.session_token.as_ref()),
    ];
    values.into_iter().try_for_each(|(name, text)| {
        text.map_or(Ok(()), |text| {
            check_text(name, text, MAX_TOKEN_BYTES, |byte| byte.is_ascii_graphic())
        })
    })
}

impl BucketService {
    pub fn new(allowed_endpoints: Vec<BucketEndpoint>) -> Self {
        Self {
            allowed_endpoints,
            connector: OnceLock::new(),
            large_part_permits: Arc::new(Semaphore::new(multipart::MAX_LARGE_PART_MIB as usize)),
            leases: OnceLock::new(),
            transfer_permits: Arc::new(Semaphore::new(MAX_TRANSFER_COUNT)),
            tenant_permits: Mutex::default(),
        }
    }

    /// Makes no request.
    pub fn open_bucket(&self, bucket: Bucket) -> Result<OpenBucket> {
        self.open_bucket_until(bucket, None)
    }

    fn open_bucket_until(
        &self,
        bucket: Bucket,
        deadline: Option<WriteDeadline>,
    ) -> Result<OpenBucket> {
        check_bucket(&bucket)?;
        let endpoint: BucketEndpoint =
            bucket.get_endpoint().parse().map_err(ApiError::from_invalid_input)?;
        if !self.allowed_endpoints.contains(&endpoint) {
            let message = format!(
                "the bucket endpoint {endpoint} is not allowed; the operator allows it with the \
                 nodes' option --bucket-endpoints, or HASHFOLD_BUCKET_ENDPOINTS"
            );
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        let is_anonymous = bucket.credentials.is_none();
        // Without a provider, even for anonymous access, the library would use a metadata service.
        let credential = match bucket.credentials {
            Some(given) => AwsCredential {
                key_id: given.access_key_id,
                secret_key: given.secret_access_key,
                token: given.session_token,
            },
            None => AwsCredential { key_id: String::new(), secret_key: String::new(), token: None },
        };
        let bucket = Bucket { credentials: None, ..bucket };
        let retries = RetryConfig {
            backoff: BACKOFF,
            max_retries: MAX_RETRY_COUNT,
            retry_timeout: RETRY_TIMEOUT,
        };
        let connector = self.connector.get_or_init(|| Connector::new(&self.allowed_endpoints));
        let builder = AmazonS3Builder::new()
            .with_endpoint(endpoint.to_string())
            .with_bucket_name(&bucket.name)
            .with_region(bucket.get_region())
            .with_credentials(Arc::new(StaticCredentialProvider::new(credential)))
            .with_skip_signature(is_anonymous)
            .with_disable_bulk_delete(true)
            // A bucket with Object Lock refuses a write without a checksum. The signature needs this one.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_http_connector(connector.clone())
            .with_retry(RetryConfig { max_retries: 0, ..retries.clone() });
        let build_store =
            |builder: AmazonS3Builder| builder.build().map_err(ApiError::from_invalid_input);
        let cleanup_store = build_store(builder.clone().with_retry(retries.clone()))?;
        let connector =
            deadline.map_or_else(|| connector.clone(), |end| connector.with_deadline(end));
        let builder = builder.with_http_connector(connector.clone());
        Ok(OpenBucket {
            cleanup_store,
            store: build_store(builder.clone().with_retry(retries))?,
            single_attempt_store: build_store(builder.clone())?,
            builder,
            connector,
            features: ServerFeatures::default(),
            large_part_permits: self.large_part_permits.clone(),
            bucket,
        })
    }

    /// Waits instead of refusing, since a transfer can outlast a client's retries.
    pub async fn acquire_permits(&self, tenant: TenantId) -> [OwnedSemaphorePermit; 2] {
        let create_permits = || Arc::new(Semaphore::new(MAX_TENANT_TRANSFER_COUNT));
        let own = self.tenant_permits.lock().entry(tenant).or_insert_with(create_permits).clone();
        [own.acquire_owned().await, self.transfer_permits.clone().acquire_owned().await]
            .map(|permit| permit.expect("the semaphore is never closed"))
    }
}

pub struct OpenBucket {
    store: AmazonS3,
    /// For a request that changes an object, whose condition is checked before each retry.
    single_attempt_store: AmazonS3,
    /// For the cancellation of a write, which continues after the expiry of its lease.
    cleanup_store: AmazonS3,
    /// Of `single_attempt_store`.
    builder: AmazonS3Builder,
    connector: Connector,
    features: ServerFeatures,
    large_part_permits: Arc<Semaphore>,
    /// Without its credentials.
    bucket: Bucket,
}

fn convert_metadata(metadata: ObjectMeta) -> BucketObject {
    // Servers differ in whether a listing quotes the ETag.
    let tag = metadata.e_tag.map(|tag| tag.replace('"', "")).filter(|tag| !tag.is_empty());
    let version = tag
        .unwrap_or_else(|| format!("{TIME_VERSION_PREFIX}{}", metadata.last_modified.timestamp()));
    BucketObject { key: metadata.location.into(), size: metadata.size, version }
}

fn iterate_causes<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
}

fn find_refusal(error: &object_store::Error) -> Option<&Refusal> {
    iterate_causes(error).find_map(|cause| cause.downcast_ref())
}

impl OpenBucket {
    fn parse_key(&self, key: &str) -> Result<Path> {
        let path = Path::parse(key).ok().filter(|path| path.as_ref() == key);
        path.filter(|_| (1..=MAX_KEY_BYTES).contains(&key.len())).ok_or_else(|| {
            ApiError::from_invalid_input(format!(
                "invalid key {:?}: expected 1 to {MAX_KEY_BYTES} bytes without a control \
                 character, or a segment that is empty, \".\" or \"..\"",
                format!("{key:.200}")
            ))
        })
    }

    fn convert_error(&self, key: &str, error: object_store::Error) -> ApiError {
        let url = self.bucket.format_url(key);
        let (code, cause) = match (find_refusal(&error), &error) {
            (Some(refusal), _)
                if refusal.classify_write() == WriteRefusal::Conflict
                    || refusal.is_clock_error() =>
            {
                (ErrorCode::Unavailable, refusal.to_string())
            }
            (Some(refusal), _) if refusal.is_absence() => {
                (ErrorCode::NotFound, refusal.to_string())
            }
            (Some(refusal), _) => (ErrorCode::InvalidInput, refusal.to_string()),
            (None, object_store::Error::InvalidPath { source }) => {
                (ErrorCode::InvalidInput, source.to_string())
            }
            (None, _) => {
                let cause = iterate_causes(&error).last().unwrap_or(&error);
                (ErrorCode::Unavailable, format!("the bucket's server failed: {cause}"))
            }
        };
        let is_access_denied = find_refusal(&error).is_some_and(Refusal::is_denial);
        ApiError::new(code, format!("{url}: {cause}")).with_access_denied(is_access_denied)
    }

    fn create_change_error(&self, object: &BucketObject) -> ApiError {
        let url = self.bucket.format_url(&object.key);
        let message = format!("{url} changed after it was opened or listed; open it again");
        ApiError::new(ErrorCode::Conflict, message)
    }

    pub async fn list_page(
        &self,
        prefix: &str,
        is_recursive: bool,
        start_after: Option<String>,
        page_token: Option<String>,
    ) -> Result<BucketPage> {
        if prefix.len() > MAX_KEY_BYTES || page_token.iter().any(|t| t.len() > MAX_TOKEN_BYTES) {
            return Err(ApiError::from_invalid_input(format!(
                "prefix exceeds {MAX_KEY_BYTES} bytes, or page_token exceeds {MAX_TOKEN_BYTES}"
            )));
        }
        let delimiter = (!is_recursive).then_some("/".into());
        let options = PaginatedListOptions {
            delimiter,
            offset: start_after,
            page_token: page_token.clone(),
            ..Default::default()
        };
        let page = self.store.list_paginated(Some(prefix), options).await;
        let mut page = page.map_err(|error| self.convert_error(prefix, error))?;
        let create_error = |cause: String| {
            ApiError::from_invalid_input(format!("{}: {cause}", self.bucket.format_url(prefix)))
        };
        let summary: ListingSummary =
            page.result.extensions.remove().expect("the connector summarizes every listing");
        let next_token = page.page_token.filter(|token| !token.is_empty());
        if summary.is_truncated && (next_token.is_none() || next_token == page_token) {
            return Err(create_error(
                "the listing is truncated and has no new continuation token; the bucket's server \
                 must implement ListObjectsV2"
                    .into(),
            ));
        }
        let strip_slash = |ListedKey { key }| key.strip_suffix('/').unwrap_or(&key).to_owned();
        let mut directories = Vec::from_iter(summary.common_prefixes.into_iter().map(strip_slash));
        let mut objects = Vec::new();
        // A key that `parse_key` refuses is listed too, so that only its reader fails.
        for (metadata, ListedKey { key }) in page.result.objects.into_iter().zip(summary.contents) {
            match key.strip_suffix('/') {
                _ if !key.starts_with(prefix) => {
                    return Err(create_error(format!("the key {key:?} has another prefix")));
                }
                None => objects.push(BucketObject { key, ..convert_metadata(metadata) }),
                // The marker of the listed directory itself.
                Some(_) if key == prefix => {}
                Some(directory) => directories.push(directory.into()),
            }
        }
        Ok(BucketPage { objects, directories, page_token: next_token })
    }

    /// `None` is a key that the bucket lacks.
    pub async fn describe_object(&self, key: &str) -> Result<Option<BucketObject>> {
        match self.store.head(&self.parse_key(key)?).await {
            Ok(metadata) => Ok(Some(convert_metadata(metadata))),
            Err(error) if find_refusal(&error).is_some_and(Refusal::is_absence) => Ok(None),
            Err(error) => Err(self.convert_error(key, error)),
        }
    }

    async fn check_version(&self, object: &BucketObject) -> Result<()> {
        let is_current = self.describe_object(&object.key).await?.as_ref() == Some(object);
        is_current.then_some(()).ok_or_else(|| self.create_change_error(object))
    }

    /// A read also fails when the object is replaced or deleted, which no retry can help.
    async fn explain_read_error(
        &self,
        object: &BucketObject,
        error: object_store::Error,
    ) -> ApiError {
        match self.describe_object(&object.key).await {
            Ok(current) if current.as_ref() != Some(object) => self.create_change_error(object),
            _ => self.convert_error(&object.key, error),
        }
    }

    /// The library resumes an interrupted body, unless the ETag has changed.
    async fn start_read(
        &self,
        object: &BucketObject,
        range: Option<Range<u64>>,
    ) -> Result<GetResult> {
        let options = GetOptions { range: range.map(Into::into), ..Default::default() };
        match self.store.get_opts(&self.parse_key(&object.key)?, options).await {
            Ok(result) if convert_metadata(result.meta.clone()) == *object => Ok(result),
            Ok(_) => Err(self.create_change_error(object)),
            Err(error) => Err(self.explain_read_error(object, error).await),
        }
    }

    /// Reads `range`, or the whole object, into memory.
    pub async fn read_object(
        &self,
        object: &BucketObject,
        range: Option<Range<u64>>,
    ) -> Result<bytes::Bytes> {
        let length = range.as_ref().map_or(object.size, |range| range.end - range.start);
        match self.start_read(object, range).await?.bytes().await {
            // A server of plain files does not isolate a response from a concurrent write.
            Ok(bytes) if bytes.len() as u64 == length => {
                self.check_version(object).await.map(|()| bytes)
            }
            Ok(_) => Err(self.create_change_error(object)),
            Err(error) => Err(self.explain_read_error(object, error).await),
        }
    }
}
