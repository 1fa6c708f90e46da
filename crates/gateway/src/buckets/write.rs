//! Writes stored blobs to a bucket. An object appears whole or not at all.

use super::lease::create_expiry_error;
use super::{CONCURRENT_OBJECT_COUNT, MAX_RETRY_COUNT, OpenBucket, Refusal, find_refusal};
use crate::GatewayState;
use crate::error::{ApiError, Result};
use bytes::Bytes;
use flate2::{Compression, write::GzEncoder};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use hashfold_client::api::{Bucket, BucketLease, BucketWrite, ErrorCode, MAX_BATCHED_BLOB_BYTES};
use hashfold_model::{CHUNK_BYTES, Kind, Location, TenantId};
use object_store::{
    ObjectStore, ObjectStoreExt, PutMode, PutPayload, PutResult, UpdateVersion, path::Path,
};
use std::sync::OnceLock;
use std::{io::Write, ops::Range, time::Duration};

const MIN_PART_BYTES: u64 = 8 << 20;
/// S3 allows 10,000, and gzip can enlarge its input slightly.
const MAX_PART_COUNT: u64 = 9000;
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
    Ok(Transfer { write, blob, range: offset..end })
}

impl OpenBucket {
    /// The condition that only the current version of `path` meets, if the credentials can read it.
    async fn read_condition(&self, path: &Path) -> Result<PutMode> {
        match self.store.head(path).await {
            Ok(metadata) if metadata.e_tag.is_none() => Ok(PutMode::Overwrite),
            Ok(metadata) => {
                Ok(PutMode::Update(UpdateVersion { e_tag: metadata.e_tag, version: None }))
            }
            Err(error) => match find_refusal(&error) {
                Some(refusal) if refusal.is_absence() => Ok(PutMode::Create),
                Some(_) => Ok(PutMode::Overwrite),
                None => Err(self.convert_error(path.as_ref(), error)),
            },
        }
    }

    /// No lease recalls a request that a proxy or the server has delayed. The condition makes the
    /// server refuse it once another write has replaced the object.
    pub(super) async fn write_conditionally<F: Future<Output = object_store::Result<PutResult>>>(
        &self,
        path: &Path,
        send_request: impl Fn(PutMode) -> F,
    ) -> Result<()> {
        let mut mode = self.read_condition(path).await?;
        for _ in 0..=MAX_RETRY_COUNT {
            let Err(error) = send_request(mode.clone()).await else { return Ok(()) };
            if mode == PutMode::Overwrite
                || !find_refusal(&error).is_some_and(Refusal::may_concern_condition)
            {
                return Err(self.convert_error(path.as_ref(), error));
            }
            // A server that refuses a true condition does not support it.
            let current = self.read_condition(path).await?;
            mode = if current == mode { PutMode::Overwrite } else { current };
        }
        let url = self.bucket.format_url(path.as_ref());
        Err(ApiError::from_unavailability(format!("{url}: another writer keeps replacing it")))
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
    ) -> Result<()> {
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

    /// Checks all of `writes` before it starts the first.
    async fn write_batch(
        &self,
        tenant: TenantId,
        bucket: &OpenBucket,
        writes: &[BucketWrite],
    ) -> Result<()> {
        let _permits = self.buckets.acquire_permits(tenant).await;
        // After an error, the started writes are awaited, since the server may still execute them.
        let error_cell = OnceLock::new();
        let first_error = &error_cell;
        let hashes: Vec<_> = writes.iter().map(|write| write.hash).collect();
        let (mut small_writes, mut large_writes) = (Vec::new(), Vec::new());
        for (write, blob) in writes.iter().zip(self.locate_downloads(tenant, &hashes).await?) {
            bucket.parse_key(&write.key)?;
            let transfer = check_write(write, blob)?;
            let is_small = transfer.range.end - transfer.range.start <= MAX_BATCHED_BLOB_BYTES;
            let queue = if is_small { &mut small_writes } else { &mut large_writes };
            queue.push(async move {
                if first_error.get().is_none()
                    && let Err(error) = self.write_object(tenant, bucket, transfer).await
                {
                    first_error.get_or_init(|| error);
                }
            });
        }
        let small_writes = stream::iter(small_writes).buffer_unordered(CONCURRENT_OBJECT_COUNT);
        small_writes.chain(stream::iter(large_writes).buffered(1)).collect::<()>().await;
        error_cell.into_inner().map_or(Ok(()), Err)
    }

    async fn write_object(
        &self,
        tenant: TenantId,
        bucket: &OpenBucket,
        transfer: Transfer<'_>,
    ) -> Result<()> {
        let (key, length) = (&transfer.write.key, transfer.range.end - transfer.range.start);
        let path = bucket.parse_key(key)?;
        let chunks = self.encode_range(tenant, &transfer);
        if length <= MIN_PART_BYTES {
            let chunks: Vec<Bytes> = chunks.try_collect().await?;
            let payload = PutPayload::from_iter(chunks);
            let put = |mode: PutMode| bucket.store.put_opts(&path, payload.clone(), mode.into());
            return bucket.write_conditionally(&path, put).await;
        }
        let part_bytes = MIN_PART_BYTES.max(length.div_ceil(MAX_PART_COUNT));
        bucket.put_parts(&path, chunks, part_bytes as usize).await
    }

    /// The verified bytes of the transfer, compressed if it asks for that.
    fn encode_range<'a>(
        &'a self,
        tenant: TenantId,
        Transfer { write, blob, range }: &'a Transfer<'_>,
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
        let Some(level) = write.gzip_level else { return chunks };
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
