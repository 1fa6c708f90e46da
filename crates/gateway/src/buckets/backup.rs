//! The bucket of a backup, on the same connections and allowed endpoints as a tenant's.

use super::conditional::WriteRefusal;
use super::connector::Refusal;
use super::{BucketEndpoint, BucketService, OpenBucket, find_refusal};
use crate::error::ApiError;
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use hashfold_backup::{BackupError, Bucket, BucketProvider, ListingPage, ListingRequest, Result};
use hashfold_client::api::{BackupDestination, BucketCredentials};
use object_store::{ObjectStoreExt, PutMode, path::Path};
use serde::Deserialize;
use std::sync::Arc;
use tokio::io::AsyncReadExt;

const MAX_CREDENTIALS_FILE_BYTES: u64 = 64 << 10;

/// Opens a [`BackupDestination`] from its JSON.
pub struct S3Provider(Arc<BucketService>);

struct BackupBucket {
    service: Arc<BucketService>,
    destination: BackupDestination,
    /// With the destination's own credentials.
    bucket: Arc<OpenBucket>,
}

/// The output of `aws configure export-credentials`, and of any `credential_process`.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct CredentialsFile {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

impl S3Provider {
    pub fn new(allowed_endpoints: Vec<BucketEndpoint>) -> Self {
        Self(Arc::new(BucketService::new(allowed_endpoints)))
    }
}

/// An error is transient, since the file may be in the middle of its renewal. It shows no content.
async fn read_credentials(path: &str) -> Result<BucketCredentials> {
    let create_error =
        |problem| BackupError::Unavailable(format!("the credentials file {path} {problem}"));
    let mut bytes = Vec::new();
    let read_file = async {
        let file = tokio::fs::File::open(path).await?;
        file.take(MAX_CREDENTIALS_FILE_BYTES).read_to_end(&mut bytes).await
    };
    read_file.await.map_err(|error| create_error(format!("is unreadable on a node: {error}")))?;
    let CredentialsFile { access_key_id, secret_access_key, session_token } =
        serde_json::from_slice(&bytes).map_err(|_| {
            create_error("is no JSON object with AccessKeyId and SecretAccessKey".into())
        })?;
    Ok(BucketCredentials { access_key_id, secret_access_key, session_token })
}

fn format_key(destination: &BackupDestination, name: &str) -> String {
    match destination.prefix.as_str() {
        "" => name.into(),
        prefix => format!("{prefix}/{name}"),
    }
}

fn parse_destination(description: &[u8]) -> Result<BackupDestination> {
    Ok(serde_json::from_slice(description).map_err(ApiError::from_invalid_input)?)
}

impl BucketProvider for S3Provider {
    fn format_url(&self, description: &[u8]) -> Result<String> {
        let destination = parse_destination(description)?;
        Ok(destination.bucket.format_url(&format_key(&destination, "")))
    }

    fn open_bucket(&self, description: &[u8]) -> Result<Arc<dyn Bucket>> {
        let destination = parse_destination(description)?;
        let bucket = Arc::new(self.0.open_bucket(destination.bucket.clone())?);
        if !destination.prefix.is_empty() {
            bucket.parse_key(&destination.prefix)?;
        }
        if let Some(path) = destination.credentials_file.as_ref().filter(|p| !p.starts_with('/')) {
            let message = format!("the credentials file is {path:?}, expected an absolute path");
            return Err(BackupError::Invalid(message));
        }
        Ok(Arc::new(BackupBucket { service: self.0.clone(), destination, bucket }))
    }
}

impl BackupBucket {
    /// With the present content of the credentials file, if there is one.
    async fn open_bucket(&self) -> Result<Arc<OpenBucket>> {
        let Some(path) = &self.destination.credentials_file else { return Ok(self.bucket.clone()) };
        let mut bucket = self.destination.bucket.clone();
        bucket.credentials = Some(read_credentials(path).await?);
        Ok(Arc::new(self.service.open_bucket(bucket)?))
    }

    fn parse_name(&self, name: &str) -> Result<Path> {
        Ok(self.bucket.parse_key(&format_key(&self.destination, name))?)
    }

    fn convert_error(&self, path: &Path, error: object_store::Error) -> BackupError {
        let is_renewable = self.destination.credentials_file.is_some()
            && find_refusal(&error).is_some_and(Refusal::is_expired_token);
        match self.bucket.convert_error(path.as_ref(), error).into() {
            BackupError::Invalid(message) if is_renewable => BackupError::Unavailable(message),
            error => error,
        }
    }
}

impl Bucket for BackupBucket {
    fn format_url(&self, name: &str) -> String {
        self.destination.bucket.format_url(&format_key(&self.destination, name))
    }

    fn put_file<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        async move {
            let path = self.parse_name(name)?;
            let result = self.open_bucket().await?.store.put(&path, bytes.into()).await;
            result.map(drop).map_err(|error| self.convert_error(&path, error))
        }
        .boxed()
    }

    fn create_file<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<bool>> {
        async move {
            let path = self.parse_name(name)?;
            let store = self.open_bucket().await?.build_conditional_store(&PutMode::Create);
            let store = store.map_err(|error| self.convert_error(&path, error))?;
            let Err(error) = store.put(&path, bytes.into()).await else { return Ok(true) };
            match find_refusal(&error).map(Refusal::classify_write) {
                Some(WriteRefusal::FalseCondition) => Ok(false),
                _ => Err(self.convert_error(&path, error)),
            }
        }
        .boxed()
    }

    fn read_file<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<Vec<u8>>>> {
        async move {
            let (path, bucket) = (self.parse_name(name)?, self.open_bucket().await?);
            match async { bucket.store.get(&path).await?.bytes().await }.await {
                Ok(bytes) => Ok(Some(bytes.into())),
                Err(error) if find_refusal(&error).is_some_and(Refusal::is_absence) => Ok(None),
                Err(error) => Err(self.convert_error(&path, error)),
            }
        }
        .boxed()
    }

    fn delete_file<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>> {
        async move {
            let path = self.parse_name(name)?;
            match self.open_bucket().await?.store.delete(&path).await {
                Err(error) if !find_refusal(&error).is_some_and(Refusal::is_absence) => {
                    Err(self.convert_error(&path, error))
                }
                _ => Ok(()),
            }
        }
        .boxed()
    }

    fn list_files(&self, request: ListingRequest) -> BoxFuture<'_, Result<ListingPage>> {
        async move {
            let prefix = format_key(&self.destination, &request.prefix);
            let offset = request.start_after.map(|name| format_key(&self.destination, &name));
            let bucket = self.open_bucket().await?;
            let page = bucket.list_page(&prefix, true, offset, request.page_token).await?;
            let names = page.objects.iter().filter_map(|object| object.key.strip_prefix(&prefix));
            Ok(ListingPage {
                names: names.map(String::from).collect(),
                page_token: page.page_token,
            })
        }
        .boxed()
    }
}
