//! Shares jobs with other tenants, and stores the files that a job carries.

use crate::api::{ErrorCode, ShareList, ShareRecord, UnshareRecord};
use crate::connection::Request;
use crate::{Client, ClientError, Result, validate_tenant_name};
use hashfold_model::{Hash, JobId};
use hyper::Method;
use serde::de::DeserializeOwned;
use std::{path::PathBuf, time::Duration};

const MAX_ATTEMPT_COUNT: usize = 256;

impl Client {
    pub async fn list_shares(&self) -> Result<ShareList> {
        self.get_json("/v1/shares").await
    }

    /// Lets `recipient` read, verify and build on a finished job. Repeating it replaces the expiry.
    pub async fn share_job(
        &self,
        job: JobId,
        recipient: &str,
        expire_after: Option<Duration>,
    ) -> Result<ShareRecord> {
        let duration_ms =
            expire_after.map(|duration| u64::try_from(duration.as_millis()).unwrap_or(u64::MAX));
        let query = duration_ms.map(|duration_ms| format!("&expire_after_ms={duration_ms}"));
        self.change_share(Method::PUT, job, recipient, &query.unwrap_or_default()).await
    }

    pub async fn unshare_job(&self, job: JobId, recipient: &str) -> Result<UnshareRecord> {
        self.change_share(Method::DELETE, job, recipient, "").await
    }

    /// Each attempt names a revision, so that a delayed one cannot undo a later request.
    async fn change_share<T: DeserializeOwned>(
        &self,
        method: Method,
        job: JobId,
        recipient: &str,
        query: &str,
    ) -> Result<T> {
        validate_tenant_name(recipient)?;
        let mut revision = self.list_shares().await?.revision;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let path = format!("/v1/jobs/{job}/shares/{recipient}?revision={revision}{query}");
            let result = self.call(&Request::new_json(method.clone(), path)).await;
            let is_conflict =
                result.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::Conflict));
            if !is_conflict
                || std::mem::replace(&mut revision, self.list_shares().await?.revision) == revision
            {
                return result;
            }
        }
        Err(ClientError::Unavailable("other changes of shares overtook the request".into()))
    }

    /// Stores `paths` as a job's inputs, and returns the tree that has each under its last component.
    pub async fn store_attachments(&self, paths: &[PathBuf]) -> Result<Option<Hash>> {
        if paths.is_empty() {
            return Ok(None);
        }
        let mut names: Vec<String> = Vec::new();
        for path in paths {
            let name = path.file_name().and_then(|name| name.to_str()).map(String::from);
            names.push(name.filter(|name| !names.contains(name)).ok_or_else(|| {
                ClientError::InvalidInput(format!(
                    "attachment {path:?} must end in a UTF-8 name that no other has"
                ))
            })?);
        }
        let client = self.for_job_inputs();
        let entries = Vec::from_iter(names.into_iter().zip(client.store_paths(paths, true).await?));
        Ok(Some(client.put_tree(&entries).await?.hash))
    }
}
