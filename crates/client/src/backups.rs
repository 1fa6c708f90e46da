//! Starts, stops, prunes and observes the continuous backup.

use crate::api::{BackupDestination, BackupRequest, BackupStatus, Bucket};
use crate::api::{BackupPruneRequest, BackupPruneStatus};
use crate::buckets::{is_bucket_url, split_url};
use crate::{Client, ClientError, Result};
use hyper::Method;
use std::time::Duration;

/// Sets [`BackupDestination::credentials_file`].
const CREDENTIALS_FILE_VARIABLE: &str = "HASHFOLD_BACKUP_CREDENTIALS_FILE";

impl BackupDestination {
    /// Reads the endpoint and the credentials from the variables that the AWS tools read.
    pub fn from_url(url: &str) -> Result<Self> {
        let (name, key) = split_url(url.as_ref());
        if !is_bucket_url(url) || name.is_empty() {
            let message = format!("the URL is {url:?}, expected s3://BUCKET[/PREFIX]");
            return Err(ClientError::InvalidInput(message));
        }
        let credentials_file =
            std::env::var(CREDENTIALS_FILE_VARIABLE).ok().filter(|p| !p.is_empty());
        let mut bucket = Bucket::from_environment(name)?;
        bucket.credentials.take_if(|_| credentials_file.is_some());
        Ok(Self { bucket, prefix: key.trim_matches('/').into(), credentials_file })
    }
}

impl Client {
    /// With `waits`, the node waits a few seconds for the backup to become current. Otherwise, the
    /// status has only the settings and `restore`.
    pub async fn get_backup_status(&self, waits: bool) -> Result<BackupStatus> {
        self.get_json(&format!("/v1/backup?wait={waits}")).await
    }

    /// Returns when the prune has finished, and passes each new cause of a delay to `report_delay`. It
    /// deletes with the credentials in the variables of the AWS tools, or else with the backup's own.
    pub async fn prune_backup(
        &self,
        keep: Duration,
        report_delay: impl Fn(&str),
    ) -> Result<BackupPruneStatus> {
        let keep_ms = keep.as_millis().try_into().unwrap_or(u64::MAX);
        let credentials = Bucket::from_environment("")?.credentials;
        let request = BackupPruneRequest { id: rand::random(), keep_ms, credentials };
        let mut last_error = None;
        loop {
            let status: BackupPruneStatus =
                self.send_json(Method::POST, "/v1/backup/prune", &request).await?;
            if status.is_finished {
                return Ok(status);
            }
            if status.error != last_error {
                last_error = status.error.inspect(|error| report_delay(error));
            }
        }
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
