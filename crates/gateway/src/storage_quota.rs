//! Runs uploads within their tenant's storage quota.

use crate::GatewayState;
use crate::error::{ApiError, Result};
use crate::stalled_body::StallMonitor;
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use hashfold_model::{Handle, Object, Position, TenantId};
use hashfold_node::Uploader;
use hashfold_replication::{ExpectedBlob, QuotaError, UploadContents};
use std::{io, pin::pin};

fn convert_quota_error(error: QuotaError) -> ApiError {
    ApiError::from_job_error(error.into(), "the upload")
}

impl GatewayState {
    fn find_storage_quota(&self, tenant: TenantId) -> Option<u64> {
        self.node.control().get_tenant(tenant)?.quotas.storage_bytes
    }

    pub(crate) async fn upload_batch(
        &self,
        uploader @ Uploader { tenant, .. }: Uploader,
        objects: Vec<(Object, Position)>,
    ) -> Result<()> {
        let Some(limit_bytes) = self.find_storage_quota(tenant) else {
            return Ok(self.node.retention.upload_objects(uploader, objects).await?);
        };
        let contents: UploadContents = (objects.iter())
            .map(|(object, _)| (object.handle().hash, object.bytes().len() as u64))
            .collect();
        let upload = self.node.retention.upload_objects(uploader, objects);
        let running =
            self.node.replication().run_within_quota(tenant, limit_bytes, contents, upload);
        Ok(running.await.map_err(convert_quota_error)??)
    }

    pub(crate) async fn upload_blob(
        &self,
        uploader @ Uploader { tenant, .. }: Uploader,
        position: Position,
        expected: ExpectedBlob,
        chunks: impl Stream<Item = io::Result<Bytes>> + Send,
    ) -> Result<Handle> {
        let (mut chunks, retention) = (pin!(chunks), &self.node.retention);
        let ExpectedBlob { hash, size_bytes } = expected;
        let Some(limit_bytes) = self.find_storage_quota(tenant) else {
            return Ok(retention.upload_stream(uploader, position, expected, chunks).await?);
        };
        let size_bytes = size_bytes.ok_or_else(|| {
            ApiError::from_invalid_input("under a storage quota, a chunked body needs ?size=BYTES")
        })?;
        let describe_blob = |hash| UploadContents::from_iter([(hash, size_bytes)]);
        let contents = hash.map_or(size_bytes.into(), describe_blob);
        let (replication, monitor) = (self.node.replication(), StallMonitor::default());
        let body = monitor.monitor_body(chunks.as_mut());
        let upload = retention.upload_stream(uploader, position, expected, body);
        let refusal = match monitor
            .run_within_quota(replication, tenant, limit_bytes, contents, upload)
            .await
        {
            Err(
                refusal @ (QuotaError::Exceeded { stored_bytes, .. }
                | QuotaError::Reserved { stored_bytes, .. }),
            ) if hash.is_none() && size_bytes <= stored_bytes => convert_quota_error(refusal),
            result => return Ok(result.map_err(convert_quota_error)??),
        };

        // Only the hash of the unread body shows whether the tenant has the blob already.
        let mut hasher = blake3::Hasher::new();
        while let Some(chunk) = chunks.try_next().await? {
            hasher.update(&chunk);
        }
        let hash = hasher.finalize().into();
        let Some(location) = self.locate_objects(tenant, &[hash]).await?.remove(0) else {
            return Err(refusal);
        };
        let upload = retention.upload_stored_blob(uploader, location);
        let running =
            replication.run_within_quota(tenant, limit_bytes, describe_blob(hash), upload);
        Ok(running.await.map_err(convert_quota_error)??)
    }
}
