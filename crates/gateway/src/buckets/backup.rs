//! The bucket of a backup, on the same connections and allowed endpoints as a tenant's.

use super::conditional::WriteRefusal;
use super::connector::Refusal;
use super::{BucketEndpoint, BucketService, OpenBucket, find_refusal};
use crate::error::ApiError;
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use hashfold_backup::{BackupError, Bucket, BucketProvider, Result};
use hashfold_client::api::BackupDestination;
use object_store::{ObjectStoreExt, PutMode, path::Path};
use std::sync::Arc;

/// Opens a [`BackupDestination`] from its JSON.
pub struct S3Provider(BucketService);

struct BackupBucket {
    bucket: OpenBucket,
    /// Empty, or ends with a slash.
    prefix: String,
}

impl S3Provider {
    pub fn new(allowed_endpoints: Vec<BucketEndpoint>) -> Self {
        Self(BucketService::new(allowed_endpoints))
    }
}

fn parse_destination(description: &[u8]) -> Result<BackupDestination> {
    Ok(serde_json::from_slice(description).map_err(ApiError::from_invalid_input)?)
}

impl BucketProvider for S3Provider {
    fn format_url(&self, description: &[u8]) -> Result<String> {
        let BackupDestination { bucket, prefix } = parse_destination(description)?;
        Ok(bucket.format_url(&if prefix.is_empty() { prefix } else { prefix + "/" }))
    }

    fn open_bucket(&self, description: &[u8]) -> Result<Arc<dyn Bucket>> {
        let BackupDestination { bucket, mut prefix } = parse_destination(description)?;
        let bucket = self.0.open_bucket(bucket)?;
        if !prefix.is_empty() {
            bucket.parse_key(&prefix)?;
            prefix.push('/');
        }
        Ok(Arc::new(BackupBucket { bucket, prefix }))
    }
}

impl BackupBucket {
    fn parse_name(&self, name: &str) -> Result<Path> {
        Ok(self.bucket.parse_key(&format!("{}{name}", self.prefix))?)
    }

    fn convert_error(&self, path: &Path, error: object_store::Error) -> BackupError {
        self.bucket.convert_error(path.as_ref(), error).into()
    }
}

impl Bucket for BackupBucket {
    fn format_url(&self, name: &str) -> String {
        self.bucket.bucket.format_url(&format!("{}{name}", self.prefix))
    }

    fn put_file<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        async move {
            let path = self.parse_name(name)?;
            let result = self.bucket.store.put(&path, bytes.into()).await;
            result.map(drop).map_err(|error| self.convert_error(&path, error))
        }
        .boxed()
    }

    fn create_file<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<bool>> {
        async move {
            let path = self.parse_name(name)?;
            let store = self.bucket.build_conditional_store(&PutMode::Create);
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
            let path = self.parse_name(name)?;
            match async { self.bucket.store.get(&path).await?.bytes().await }.await {
                Ok(bytes) => Ok(Some(bytes.into())),
                Err(error) if find_refusal(&error).is_some_and(Refusal::is_absence) => Ok(None),
                Err(error) => Err(self.convert_error(&path, error)),
            }
        }
        .boxed()
    }

    fn list_files<'a>(
        &'a self,
        directory: &'a str,
        start_after: &'a str,
    ) -> BoxFuture<'a, Result<Vec<String>>> {
        async move {
            let prefix = format!("{}{directory}", self.prefix);
            let mut offset = Some(format!("{}{start_after}", self.prefix));
            let (mut names, mut page_token) = (Vec::new(), None);
            loop {
                let page = self.bucket.list_page(&prefix, true, offset.take(), page_token).await?;
                let keys =
                    page.objects.iter().filter_map(|object| object.key.strip_prefix(&prefix));
                names.extend(keys.map(String::from));
                page_token = page.page_token;
                if page_token.is_none() {
                    return Ok(names);
                }
            }
        }
        .boxed()
    }
}
