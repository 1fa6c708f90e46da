//! Measures, deletes and releases what the tenant stores.

use crate::api::{DeletionRecord, EpochRecord, ReleaseRecord, StorageRecord, binary};
use crate::connection::Request;
use crate::{Client, Result};
use hashfold_model::{Hash, JobId};
use hyper::Method;

impl Client {
    pub async fn get_storage(&self) -> Result<StorageRecord> {
        self.get_json("/v1/storage").await
    }

    /// Gives up a finished job's results and its hold on its inputs. Repeating it is safe.
    pub async fn release_job(&self, job: JobId) -> Result<ReleaseRecord> {
        self.call(&Request::new_json(Method::POST, format!("/v1/jobs/{job}/release"))).await
    }

    /// Returns a record for each distinct hash, then for the entries of a recursive deletion. If
    /// a retry follows an attempt that succeeded, its objects are reported as not found.
    pub async fn delete_objects(
        &self,
        hashes: &[Hash],
        is_recursive: bool,
    ) -> Result<Vec<DeletionRecord>> {
        let EpochRecord { epoch } = self.get_json("/v1/storage/epoch").await?;
        let path = format!("/v1/objects/delete?recursive={is_recursive}&epoch={epoch}");
        let body = binary::encode_hashes(hashes);
        self.call(&Request { body, ..Request::new_json(Method::POST, path) }).await
    }
}
