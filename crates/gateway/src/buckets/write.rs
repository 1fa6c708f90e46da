//! Writes stored blobs to a bucket. An object appears whole or not at all.

use super::conditional::ObjectContents;
use super::lease::create_expiry_error;
use super::multipart::estimate_buffer_bytes;
use super::{CONCURRENT_OBJECT_COUNT, MAX_KEY_BYTES, OpenBucket, check_text};
use crate::GatewayState;
use crate::error::{ApiError, Result};
use bytes::Bytes;
use flate2::{Compression, write::GzEncoder};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use hashfold_client::api::{
    Bucket, BucketLease, BucketWrite, ErrorCode, MAX_BATCHED_BLOB_BYTES, WriteCondition,
};
use hashfold_model::{CHUNK_BYTES, Kind, Location, TenantId};
use std::sync::OnceLock;
use std::{io::Write, ops::Range, time::Duration};

const CONCURRENT_CHUNK_COUNT: usize = 4;
/// Lets a server finish the requests that it had received before a lease expired.
const EXPIRY_REPLY_DELAY: Duration = Duration::from_secs(2);

/// A write that has been checked against its blob.
struct Transfer<'a> {
    write: &'a BucketWrite,
    blob: Location,
    range: Range<u64>,
}

fn check_write(write: &BucketWrite, blob: Option<Location>) -> Result<Transfer<'_>> {
    let BucketWrite { hash, offset, length, gzip_level, .. } = *write;
    let message = || format!("blob {hash} was not found");
    let blob = blob.filter(|blob| blob.handle.kind == Kind::Blob);
    let blob = blob.ok_or_else(|| ApiError::new(ErrorCode::NotFound, message()))?;
    let size = blob.handle.size;
    let end = length.map_or(size.max(offset), |length| offset.saturating_add(length));
    if end > size {
        let message = format!("the range {offset}..{end} exceeds the {size} bytes of blob {hash}");
        return Err(ApiError::from_invalid_input(message));
    }
    if let Some(level @ 10..) = gzip_level {
        return Err(ApiError::from_invalid_input(format!("gzip_level is {level}, limit is 9")));
    }
    if let Some(WriteCondition::Version(version)) = &write.condition {
        check_text("version", version, MAX_KEY_BYTES, |byte| byte.is_ascii_graphic())?;
    }
    Ok(Transfer { write, blob, range: offset..end })
}

impl OpenBucket {
    /// Succeeds if `key` is absent, or already holds `text`.
    pub async fn create_object(&self, key: &str, text: String) -> Result<()> {
        let bytes = Bytes::from(text);
        let create_stream = &|_| stream::iter([Ok(bytes.clone())]).boxed();
        let contents = ObjectContents {
            length: bytes.len() as u64,
            gzip_level: None,
            is_immutable: true,
            create_stream,
        };
        let condition = Some(WriteCondition::Absent);
        self.write_conditionally(&self.parse_key(key)?, condition, &contents).await.map(drop)
    }
}

impl GatewayState {
    /// Sends nothing after the expiry of `lease`, or after it has returned.
    pub async fn write_objects(
        &self,
        tenant: TenantId,
        bucket: Bucket,
        writes: &[BucketWrite],
        lease: Option<BucketLease>,
    ) -> Result<Vec<u64>> {
        let Some(lease) = lease else {
            return self.write_batch(tenant, &self.buckets.open_bucket(bucket)?, writes).await;
        };
        let deadline = self.create_write_deadline(lease).await?;
        let bucket = self.buckets.open_bucket_until(bucket, Some(deadline.clone()))?;
        tokio::select! {
            result = self.write_batch(tenant, &bucket, writes) => return result,
            () = self.wait_for_expiry(lease, &deadline) => {}
        }
        tokio::time::sleep(EXPIRY_REPLY_DELAY).await;
        Err(create_expiry_error())
    }

    /// Checks all of `writes` before it starts the first. Returns the size of each object.
    async fn write_batch(
        &self,
        tenant: TenantId,
        bucket: &OpenBucket,
        writes: &[BucketWrite],
    ) -> Result<Vec<u64>> {
        let _permits = self.buckets.acquire_permits(tenant).await;
        // After an error, the started writes are awaited, since the server may still execute them.
        let error_cell = OnceLock::new();
        let first_error = &error_cell;
        let hashes: Vec<_> = writes.iter().map(|write| write.hash).collect();
        let blobs = self.locate_downloads(tenant, &hashes).await?;
        let mut sizes = vec![0; writes.len()];
        let (mut small_writes, mut large_writes) = (Vec::new(), Vec::new());
        let (mut small_bytes, mut large_bytes) = (0, 0);
        for ((write, blob), size) in writes.iter().zip(blobs).zip(&mut sizes) {
            bucket.parse_key(&write.key)?;
            let transfer = check_write(write, blob)?;
            let length = transfer.range.end - transfer.range.start;
            let queue = if length <= MAX_BATCHED_BLOB_BYTES {
                small_bytes += length;
                &mut small_writes
            } else {
                let chunk_bytes = CONCURRENT_CHUNK_COUNT as u64 * CHUNK_BYTES;
                large_bytes = large_bytes.max(estimate_buffer_bytes(length) + chunk_bytes);
                &mut large_writes
            };
            queue.push(async move {
                if first_error.get().is_none() {
                    match Box::pin(self.write_object(tenant, bucket, transfer)).await {
                        Ok(written_size) => *size = written_size,
                        Err(error) => _ = first_error.set(error),
                    }
                }
            });
        }
        // The large writes follow the small ones, one at a time.
        let small_bytes = small_bytes.min(CONCURRENT_OBJECT_COUNT as u64 * MAX_BATCHED_BLOB_BYTES);
        let _reservation = self.wait_for_buffer(tenant, small_bytes.max(large_bytes)).await;
        let small_writes = stream::iter(small_writes).buffer_unordered(CONCURRENT_OBJECT_COUNT);
        small_writes.chain(stream::iter(large_writes).buffered(1)).collect::<()>().await;
        error_cell.into_inner().map_or(Ok(sizes), Err)
    }

    async fn write_object(
        &self,
        tenant: TenantId,
        bucket: &OpenBucket,
        transfer: Transfer<'_>,
    ) -> Result<u64> {
        let BucketWrite { key, gzip_level, condition, .. } = transfer.write;
        let contents = ObjectContents {
            length: transfer.range.end - transfer.range.start,
            gzip_level: *gzip_level,
            is_immutable: transfer.write.is_immutable,
            create_stream: &|gzip_level| self.encode_range(tenant, &transfer, gzip_level),
        };
        bucket.write_conditionally(&bucket.parse_key(key)?, condition.clone(), &contents).await
    }

    /// The verified bytes of the transfer.
    fn encode_range<'a>(
        &'a self,
        tenant: TenantId,
        Transfer { blob, range, .. }: &'a Transfer<'_>,
        gzip_level: Option<u32>,
    ) -> BoxStream<'a, Result<Bytes>> {
        let (start, end) = (range.start, range.end);
        let indexes =
            if start < end { start / CHUNK_BYTES..end.div_ceil(CHUNK_BYTES) } else { 0..0 };
        let read_chunk = move |index: u64| async move {
            let offset = start.max(index * CHUNK_BYTES);
            let length = end.min((index + 1) * CHUNK_BYTES) - offset;
            match self.node.storage.read_or_restore_range(tenant, blob, offset, length).await {
                Ok(chunk) => Ok(chunk),
                Err(missing) => Err(self.explain_missing_object(missing).await),
            }
        };
        let chunks = stream::iter(indexes).map(read_chunk).buffered(CONCURRENT_CHUNK_COUNT).boxed();
        let Some(level) = gzip_level else { return chunks };
        let encoder = GzEncoder::new(Vec::new(), Compression::new(level));
        stream::try_unfold(Some((chunks, encoder)), move |state| async move {
            let Some((mut chunks, mut encoder)) = state else { return Ok(None) };
            let Some(chunk) = chunks.try_next().await? else {
                return Ok(Some((encoder.finish()?.into(), None)));
            };
            let compress = move || encoder.write_all(&chunk).map(|()| encoder);
            let mut encoder = self.run_blocking(compress).await?;
            Ok(Some((std::mem::take(encoder.get_mut()).into(), Some((chunks, encoder)))))
        })
        .boxed()
    }
}
