//! Writes stored blobs to a bucket. An object appears whole or not at all.

use super::{CONCURRENT_OBJECT_COUNT, OpenBucket};
use crate::GatewayState;
use crate::error::{ApiError, Result};
use bytes::Bytes;
use flate2::{Compression, write::GzEncoder};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use hashfold_client::api::{BucketWrite, ErrorCode, MAX_BATCHED_BLOB_BYTES};
use hashfold_model::{CHUNK_BYTES, Kind, Location, TenantId};
use object_store::{ObjectStoreExt, WriteMultipart};
use std::{io::Write, ops::Range};

const MIN_PART_BYTES: u64 = 8 << 20;
/// S3 allows 10,000, and gzip can enlarge its input slightly.
const MAX_PART_COUNT: u64 = 9000;
const CONCURRENT_PART_COUNT: usize = 3;
const CONCURRENT_CHUNK_COUNT: usize = 4;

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

impl GatewayState {
    /// Checks all of `writes` before it starts the first.
    pub async fn write_objects(
        &self,
        tenant: TenantId,
        bucket: &OpenBucket,
        writes: &[BucketWrite],
    ) -> Result<()> {
        let hashes: Vec<_> = writes.iter().map(|write| write.hash).collect();
        let (mut small_writes, mut large_writes) = (Vec::new(), Vec::new());
        for (write, blob) in writes.iter().zip(self.locate_downloads(tenant, &hashes).await?) {
            bucket.parse_key(&write.key)?;
            let transfer = check_write(write, blob)?;
            let is_small = transfer.range.end - transfer.range.start <= MAX_BATCHED_BLOB_BYTES;
            let queue = if is_small { &mut small_writes } else { &mut large_writes };
            queue.push(self.write_object(tenant, bucket, transfer));
        }
        let small_writes = stream::iter(small_writes).buffer_unordered(CONCURRENT_OBJECT_COUNT);
        small_writes.chain(stream::iter(large_writes).buffered(1)).try_collect().await
    }

    async fn write_object(
        &self,
        tenant: TenantId,
        bucket: &OpenBucket,
        transfer: Transfer<'_>,
    ) -> Result<()> {
        let (key, length) = (&transfer.write.key, transfer.range.end - transfer.range.start);
        let path = bucket.parse_key(key)?;
        let convert_error = |error| bucket.convert_error(key, error);
        let mut chunks = self.encode_range(tenant, &transfer);
        if length <= MIN_PART_BYTES {
            let chunks: Vec<Bytes> = chunks.try_collect().await?;
            let payload = chunks.into_iter().collect();
            return bucket.store.put(&path, payload).await.map(drop).map_err(convert_error);
        }
        let upload = bucket.store.put_multipart(&path).await.map_err(convert_error)?;
        let part_bytes = MIN_PART_BYTES.max(length.div_ceil(MAX_PART_COUNT));
        let mut upload = WriteMultipart::new_with_chunk_size(upload, part_bytes as usize);
        let send_parts = async {
            while let Some(chunk) = chunks.try_next().await? {
                upload.wait_for_capacity(CONCURRENT_PART_COUNT).await.map_err(convert_error)?;
                upload.put(chunk);
            }
            Ok(())
        };
        if let Err(error) = send_parts.await {
            // The first failure is the one to report.
            _ = upload.abort().await;
            return Err(error);
        }
        upload.finish().await.map(drop).map_err(convert_error)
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
