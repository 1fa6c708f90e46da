//! Starts, stops and observes the continuous backup.

use crate::api::{BackupDestination, BackupRequest, BackupStatus, Bucket};
use crate::buckets::{is_bucket_url, split_url};
use crate::{Client, ClientError, Result};
use hyper::Method;

impl BackupDestination {
    /// Reads the endpoint and the credentials from the variables that the AWS tools read.
    pub fn from_url(url: &str) -> Result<Self> {
        let (name, key) = split_url(url.as_ref());
        if !is_bucket_url(url) || name.is_empty() {
            let message = format!("the URL is {url:?}, expected s3://BUCKET[/PREFIX]");
            return Err(ClientError::InvalidInput(message));
        }
        Ok(Self { bucket: Bucket::from_environment(name)?, prefix: key.trim_matches('/').into() })
    }
}

impl Client {
    /// With `waits`, the node waits a few seconds for the backup to become current. Otherwise, the
    /// status has only the settings and `restore`.
    pub async fn get_backup_status(&self, waits: bool) -> Result<BackupStatus> {
        self.get_json(&format!("/v1/backup?wait={waits}")).await
    }

    /// `None` stops the backup.
    pub async fn set_backup(
        &self,
        destination: Option<BackupDestination>,
        is_synchronous: bool,
    ) -> Result<BackupStatus> {
        let version = self.get_backup_status(false).await?.version;
        let request = BackupRequest { version, destination, is_synchronous };
        self.send_json(Method::PUT, "/v1/backup", &request).await
    }
}
