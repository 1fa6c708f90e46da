//! Sends writes to the nodes. Each attempt holds a lease, and a call outlasts those that it abandons.
//!
//! A condition alone would be met again once the key is deleted, or returns to its earlier contents.

use super::write_marker::{
    UPDATE_INTERVAL, WriteMarker, find_marker_directory, wait_for_interrupted_writes,
};
use super::{create_request, decode_json, decode_list};
use crate::api::{
    BUCKET_LEASE_DURATION, BUCKET_SEND_TIMEOUT, Bucket, BucketLease, BucketLeaseRequest,
    BucketWrite, BucketWriteRequest,
};
use crate::connection::{AttemptError, Endpoint};
use crate::{Client, ClientError, Progress, Result};
use parking_lot::Mutex;
use std::{convert::Infallible, ops::Range, time::Duration};
use tokio::time::{Instant, sleep, sleep_until, timeout};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(3);

/// How long after a token's receipt its write can reach a bucket. A node's clock may be 10% slower.
fn compute_fence_duration() -> Duration {
    (BUCKET_LEASE_DURATION + BUCKET_SEND_TIMEOUT).div_f64(0.9)
}

/// The time at which the last abandoned attempt of a client can no longer reach a bucket.
#[derive(Default)]
pub(crate) struct WriteFence(Mutex<Option<Instant>>);

impl WriteFence {
    async fn wait_for_abandoned_attempts(&self) {
        let deadline = *self.0.lock();
        if let Some(deadline) = deadline {
            sleep_until(deadline).await;
        }
    }
}

/// An attempt that the node has not answered. Dropping it abandons the attempt.
struct PendingAttempt<'a> {
    fence: Option<&'a WriteFence>,
    token_received_at: Instant,
}

impl Drop for PendingAttempt<'_> {
    fn drop(&mut self) {
        let Some(WriteFence(deadline)) = self.fence else { return };
        let mut deadline = deadline.lock();
        *deadline = deadline.max(Some(self.token_received_at + compute_fence_duration()));
    }
}

impl Client {
    /// Returns once no node continues a write to `bucket` that was interrupted on this machine.
    pub async fn wait_for_interrupted_writes(bucket: &Bucket) {
        if let Some(directory) = find_marker_directory(bucket) {
            wait_for_interrupted_writes(&directory, compute_fence_duration() + UPDATE_INTERVAL)
                .await;
        }
    }

    /// Must precede a read of the keys to write. An earlier call may have been cancelled or killed.
    pub(super) async fn wait_for_earlier_writes(&self, bucket: &Bucket) {
        self.write_fence.wait_for_abandoned_attempts().await;
        Self::wait_for_interrupted_writes(bucket).await;
    }

    /// Each of `writes` has a `length`. No node continues them after the call has returned the size
    /// of each object.
    pub async fn write_bucket_objects(
        &self,
        bucket: &Bucket,
        writes: &[BucketWrite],
    ) -> Result<Vec<u64>> {
        let lengths: Option<Vec<_>> = writes.iter().map(|write| write.length).collect();
        let lengths =
            &lengths.ok_or_else(|| ClientError::InvalidInput("length is absent".into()))?;
        let sizes = &Mutex::new(vec![0; writes.len()]);
        let send_batch = |batch: Range<usize>, node_urls: Vec<String>| async move {
            let mut retries = self.connection.start_retries(&node_urls, true);
            loop {
                let endpoint = retries.select_endpoint();
                let attempt = self.attempt_writes(&endpoint, bucket, &writes[batch.clone()]);
                if let Some(written) = retries.run_attempt(&endpoint, attempt).await? {
                    sizes.lock()[batch.clone()].copy_from_slice(&written);
                    break;
                }
            }
            self.report_progress(Progress::Downloaded { byte_count: lengths[batch].iter().sum() });
            Ok(())
        };
        self.wait_for_earlier_writes(bucket).await;
        let directory = find_marker_directory(bucket);
        let writing = async {
            let result = self.spread_batches(lengths, send_batch).await;
            self.write_fence.wait_for_abandoned_attempts().await;
            result.map(|()| std::mem::take(&mut *sizes.lock()))
        };
        match directory.as_deref().and_then(WriteMarker::create) {
            Some(marker) => marker.cover_work(writing).await,
            None => writing.await,
        }
    }

    async fn attempt_writes(
        &self,
        endpoint: &Endpoint,
        bucket: &Bucket,
        writes: &[BucketWrite],
    ) -> Result<Vec<u64>, AttemptError> {
        let lease = self.request_lease(endpoint, None).await?;
        let mut attempt =
            PendingAttempt { fence: Some(&self.write_fence), token_received_at: Instant::now() };
        let body = BucketWriteRequest {
            bucket: bucket.clone(),
            writes: writes.into(),
            returns_sizes: true,
            lease: Some(lease),
        };
        let request = create_request("write", body);
        let result = tokio::select! {
            result = self.connection.exchange_bodies(endpoint, &request) => result,
            never = self.keep_lease(endpoint, lease, &mut attempt) => match never {},
        };
        if !matches!(result, Err(AttemptError::Node { is_answered: false, .. })) {
            attempt.fence = None;
        }
        decode_list(&result?, writes.len()).map_err(AttemptError::from_invalid_reply)
    }

    /// A lease that expires fails its write, so a failed renewal is only repeated.
    async fn keep_lease(
        &self,
        endpoint: &Endpoint,
        mut lease: BucketLease,
        attempt: &mut PendingAttempt<'_>,
    ) -> Infallible {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let renewal = timeout(RENEWAL_TIMEOUT, self.request_lease(endpoint, Some(lease)));
            if let Ok(Ok(renewed)) = renewal.await {
                (lease, attempt.token_received_at) = (renewed, Instant::now());
            }
        }
    }

    async fn request_lease(
        &self,
        endpoint: &Endpoint,
        lease: Option<BucketLease>,
    ) -> Result<BucketLease, AttemptError> {
        let request = create_request("lease", BucketLeaseRequest { lease });
        decode_json(&self.connection.exchange_bodies(endpoint, &request).await?)
            .map_err(AttemptError::from_invalid_reply)
    }
}
