//! Reads located objects for a tenant, and restores them from packs if no node supplies them.
//!
//! A holder list is a hint, so only a failed read shows that all replicas are lost.

use super::Storage;
use bytes::Bytes;
use hashfold_model::{Hash, Location, TenantId};
use hashfold_replication::{Missing, TransferMeter};
use std::time::Duration;

/// A silent holder rules out a proof of loss, and must not delay a download for long.
const LOSS_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

impl Storage {
    /// A lost stripe may still supply its first chunks, so one that is proven lost is fetched whole.
    pub async fn fetch_blob_if_lost(
        &self,
        tenant: TenantId,
        blob: &Location,
    ) -> Result<(), Missing> {
        let hashes = [blob.handle.hash];
        let probe = self.replication.find_lost_objects(&hashes);
        match tokio::time::timeout(LOSS_PROBE_TIMEOUT, probe).await {
            Ok(lost_hashes) if !lost_hashes.is_empty() => {
                self.fetch_or_restore_objects(tenant, std::slice::from_ref(blob)).await
            }
            _ => Ok(()),
        }
    }

    /// Brings the objects into the local store. An error names one that stays missing.
    pub async fn fetch_or_restore_objects(
        &self,
        tenant: TenantId,
        locations: &[Location],
    ) -> Result<(), Missing> {
        let fetch_objects = || async {
            let meter = TransferMeter::default();
            let results = self.replication.fetch_objects(locations.to_vec(), &meter).await;
            let missing: Vec<Missing> = results.into_iter().filter_map(Result::err).collect();
            if missing.is_empty() { Ok(()) } else { Err(missing) }
        };
        self.retry_after_restore(tenant, fetch_objects).await
    }

    pub async fn read_or_restore_range(
        &self,
        tenant: TenantId,
        blob: &Location,
        offset: u64,
        length: u64,
    ) -> Result<Bytes, Missing> {
        let read_range = || async {
            let meter = TransferMeter::default();
            let result = self.replication.read_range(blob, offset, length, &meter).await;
            result.map_err(|missing| vec![missing])
        };
        self.retry_after_restore(tenant, read_range).await
    }

    /// An error of `read` lists at least one object.
    async fn retry_after_restore<T, F: Future<Output = Result<T, Vec<Missing>>>>(
        &self,
        tenant: TenantId,
        read: impl Fn() -> F,
    ) -> Result<T, Missing> {
        let mut result = read().await;
        if let Err(missing) = &result {
            let hashes: Vec<Hash> = missing.iter().map(|Missing(hash)| *hash).collect();
            if self.restore_from_recent_jobs(tenant, &hashes).await {
                result = read().await;
            }
        }
        result.map_err(|missing| missing[0])
    }
}
