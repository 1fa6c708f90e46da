//! Measures and deletes what the tenant stores.

use crate::api::{DeletionRecord, StorageRecord, binary};
use crate::connection::Request;
use crate::{Client, Result};
use hashfold_model::Hash;
use hyper::Method;

impl Client {
    pub async fn get_storage(&self) -> Result<StorageRecord> {
        self.get_json("/v1/storage").await
    }

    /// Returns a record for each distinct hash, then for the entries of a recursive deletion. If
    /// a retry follows an attempt that succeeded, its objects are reported as not found.
    pub async fn delete_objects(
        &self,
        hashes: &[Hash],
        is_recursive: bool,
    ) -> Result<Vec<DeletionRecord>> {
        let path = format!("/v1/objects/delete?recursive={is_recursive}");
        let body = binary::encode_hashes(hashes);
        self.call(&Request { body, ..Request::new_json(Method::POST, path) }).await
    }
}
