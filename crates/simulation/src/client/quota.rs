//! A tenant with a storage quota, which uploads new files and directories through random nodes.

use super::{Client, Result, describe_error};
use crate::checker::Promise;
use crate::dataset::Upload;
use crate::engine::generate_blob;
use hashfold_model::{Hash, Object, TenantId};
use hashfold_replication::QuotaError;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use tokio::time::sleep;

/// It runs no jobs, since results are never refused.
pub const QUOTA_TENANT: TenantId = TenantId(3);
const LIMIT_BYTES: u64 = 1500;
const OPERATION_COUNT: usize = 10;

/// The size of each upload, by the hash of its root. Uploads share no objects.
#[derive(Default)]
pub struct UploadHistory {
    /// Confirmed, and no deletion has begun.
    kept: BTreeMap<Hash, u64>,
    /// Any attempt may have stored them, so only the audit's deletion ends this.
    sent: BTreeMap<Hash, u64>,
}

impl Client {
    fn draw_file(&mut self, size_bytes: u64) -> Upload {
        Upload::from_blob(generate_blob(
            &self.random.draw_seed().to_le_bytes(),
            size_bytes as usize,
        ))
    }

    /// Returns whether the quota admitted `upload`.
    async fn upload_within_quota(&mut self, upload: &Upload) -> Result<bool> {
        let (objects, size_bytes) = (&upload.0, upload.count_bytes());
        self.call(|node| {
            let place = |object: &Object| (object.clone(), object.handle().hash.get_prefix());
            let objects = objects.iter().map(place).collect();
            async move {
                let storing = node.retention.upload_objects(QUOTA_TENANT, objects);
                let replication = node.replication();
                match replication
                    .run_within_quota(QUOTA_TENANT, LIMIT_BYTES, size_bytes, storing)
                    .await
                {
                    Err(QuotaError::Exceeded { .. } | QuotaError::Reserved { .. }) => Ok(false),
                    result => {
                        result.map_err(describe_error)?.map(|()| true).map_err(describe_error)
                    }
                }
            }
        })
        .await
    }

    async fn delete_quota_uploads(&mut self, hashes: Vec<Hash>) -> Result<()> {
        self.call(|node| {
            let hashes = hashes.clone();
            async move {
                let deletion = node.retention.delete_uploads(QUOTA_TENANT, hashes, true, None);
                deletion.await.map(drop).map_err(describe_error)
            }
        })
        .await
    }

    pub async fn run_quota_load(
        mut self,
        history: Arc<Mutex<UploadHistory>>,
        max_interval_ms: u64,
    ) {
        for _ in 0..OPERATION_COUNT {
            sleep(self.random.draw_duration(max_interval_ms)).await;
            let deleted = self.random.draw_bool(0.25).then(|| history.lock().kept.pop_first());
            if let Some((hash, _)) = deleted.flatten() {
                self.delete_quota_uploads(vec![hash]).await.ok();
                continue;
            }
            let size_bytes = 24 + self.random.draw_magnitude(LIMIT_BYTES / 2);
            let mut upload = self.draw_file(size_bytes);
            if self.random.draw_bool(0.5) {
                upload = Upload::from_entries(&[upload]);
            }
            let entries = upload.0.iter().map(|o| (o.handle().hash, o.bytes().len() as u64));
            history.lock().sent.extend(entries);
            let earlier_uploads = history.lock().kept.clone();
            if self.upload_within_quota(&upload).await == Ok(true) {
                let mut history = history.lock();
                let concurrent_uploads =
                    history.kept.iter().filter(|(hash, _)| !earlier_uploads.contains_key(hash));
                let concurrent_bytes = concurrent_uploads.map(|(_, size_bytes)| size_bytes).sum();
                history.kept.insert(upload.get_handle().hash, upload.count_bytes());
                self.cluster.checker.check_quota(
                    history.kept.values().sum(),
                    concurrent_bytes,
                    LIMIT_BYTES,
                );
            }
        }
    }

    async fn wait_for_stored_bytes(&mut self, expected: RangeInclusive<u64>) -> Result<()> {
        self.call(|node| {
            let expected = expected.clone();
            async move {
                let measuring = node.replication().measure_stored_bytes(QUOTA_TENANT);
                let stored_bytes = measuring.await.map_err(describe_error)?;
                (expected.contains(&stored_bytes).then_some(()))
                    .ok_or(format!("{stored_bytes} bytes are counted, expected {expected:?}"))
            }
        })
        .await
    }

    /// The count must cover the tenant's uploads, and their deletion must free the whole quota.
    pub async fn audit_quota(&mut self, history: UploadHistory) -> Result<(), (Promise, String)> {
        let UploadHistory { kept, sent } = history;
        let auditing = async {
            self.wait_for_stored_bytes(kept.values().sum()..=sent.values().sum()).await?;
            self.delete_quota_uploads(sent.into_keys().collect()).await?;
            self.wait_for_stored_bytes(0..=0).await?;
            // The reservation of a node that has stopped takes a while to expire.
            let deadline = tokio::time::Instant::now() + self.retry_timeout;
            let upload = self.draw_file(LIMIT_BYTES);
            while !self.upload_within_quota(&upload).await? {
                if tokio::time::Instant::now() > deadline {
                    return Err("an upload that fits is refused".to_owned());
                }
                self.delete_quota_uploads(vec![upload.get_handle().hash]).await?;
                sleep(self.random.draw_duration(super::MAX_RETRY_DELAY_MS)).await;
            }
            self.wait_for_stored_bytes(LIMIT_BYTES..=LIMIT_BYTES).await?;
            self.delete_quota_uploads(vec![upload.get_handle().hash]).await
        };
        auditing.await.map_err(|error| (Promise::Quota, error))
    }
}
