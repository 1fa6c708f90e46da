//! Measures, deletes and releases what the tenant stores.

use crate::api::{
    DeletionRecord, DeletionState, EpochRecord, ReleaseRecord, StorageRecord, binary,
};
use crate::connection::{AttemptError, MAX_SMALL_BODY_BYTES, Request};
use crate::{Client, ClientError, Result};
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

    /// Every attempt of an upload or a deletion passes it, so that a delayed one has no effect.
    pub(crate) async fn get_removal_epoch(&self) -> Result<u64> {
        self.get_json("/v1/storage/epoch").await.map(|EpochRecord { epoch }| epoch)
    }

    /// Returns a record for each distinct hash, then for the entries of a recursive deletion. An
    /// object that is absent after a failed attempt is an error, since that attempt may have deleted it.
    pub async fn delete_objects(
        &self,
        hashes: &[Hash],
        is_recursive: bool,
    ) -> Result<Vec<DeletionRecord>> {
        let epoch = self.get_removal_epoch().await?;
        let path = format!("/v1/objects/delete?recursive={is_recursive}&epoch={epoch}");
        let body = binary::encode_hashes(hashes);
        let request = Request { body, ..Request::new_json(Method::POST, path) };
        let (mut retries, mut is_repeated) = (
            self.connection
                .start_retries(&[], hashes.len() > MAX_SMALL_BODY_BYTES / size_of::<Hash>()),
            false,
        );
        let records: Vec<DeletionRecord> = loop {
            let (endpoint, mut is_refused) = (retries.select_endpoint(), false);
            let attempt = async {
                let reply = self.connection.exchange_bodies(&endpoint, &request).await;
                is_refused = matches!(reply, Err(AttemptError::Client(_)));
                serde_json::from_slice(&reply?).map_err(AttemptError::from_cause)
            };
            if let Some(records) = retries.run_attempt(&endpoint, attempt).await? {
                break records;
            }
            is_repeated |= !is_refused;
        };
        match records.iter().find(|record| is_repeated && record.status == DeletionState::NotFound)
        {
            Some(record) => Err(ClientError::Unavailable(format!(
                "object {} is absent now, but an attempt whose reply was lost may have deleted it",
                record.hash
            ))),
            None => Ok(records),
        }
    }
}
