//! Copies objects from a bucket into the cluster, by the path that uploads take.

use super::{CONCURRENT_OBJECT_COUNT, OpenBucket};
use crate::GatewayState;
use crate::error::{ApiError, Result};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use hashfold_client::api::{BucketObject, ErrorCode, MAX_BATCHED_BLOB_BYTES};
use hashfold_model::{ClusterView, Handle, Object, Position};
use hashfold_node::Uploader;
use hashfold_replication::ExpectedBlob;
use std::{io, ops::Range};

/// Small objects are stored together, up to this size.
const BATCH_BYTES: u64 = 8 << 20;
/// One connection to S3 carries about 90 MB/s, so a larger object is read in parallel ranges.
const RANGE_BYTES: u64 = 8 << 20;
const CONCURRENT_RANGE_COUNT: usize = 6;

impl GatewayState {
    /// Returns the blobs of `objects`, in order.
    pub async fn ingest_objects(
        &self,
        uploader: Uploader,
        bucket: &OpenBucket,
        mut objects: &[BucketObject],
        position: Option<Position>,
    ) -> Result<Vec<Handle>> {
        let limit = self.options.max_blob_bytes;
        if let Some(BucketObject { key, size, .. }) = objects.iter().find(|o| o.size > limit) {
            let url = bucket.bucket.format_url(key);
            let message = format!("{url} has {size} bytes, and the limit is {limit}");
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        let total_bytes = objects.iter().map(|object| object.size).fold(0, u64::saturating_add);
        let buffer_bytes = total_bytes.min(CONCURRENT_RANGE_COUNT as u64 * RANGE_BYTES);
        let _reservation = self.wait_for_buffer(uploader.tenant, buffer_bytes).await;
        let mut handles = Vec::new();
        while let Some(first) = objects.first() {
            let mut byte_count = 0;
            let small_objects = objects.iter().take_while(|object| {
                byte_count += object.size;
                object.size <= MAX_BATCHED_BLOB_BYTES && byte_count <= BATCH_BYTES
            });
            let count = small_objects.count();
            let position = position.unwrap_or_else(|| self.draw_local_position());
            handles.extend(match count {
                0 => vec![self.ingest_large_object(uploader, bucket, first, position).await?],
                _ => self.ingest_batch(uploader, bucket, &objects[..count], position).await?,
            });
            objects = &objects[count.max(1)..];
        }
        Ok(handles)
    }

    /// A position of which this node is the first holder, so that one copy crosses no link.
    fn draw_local_position(&self) -> Position {
        ClusterView::find_owned_position(self.node.transport().get_local_index(), rand::random())
    }

    async fn ingest_batch(
        &self,
        uploader: Uploader,
        bucket: &OpenBucket,
        objects: &[BucketObject],
        position: Position,
    ) -> Result<Vec<Handle>> {
        let reads: Vec<_> = objects.iter().map(|object| bucket.read_object(object, None)).collect();
        let contents: Vec<Bytes> =
            stream::iter(reads).buffered(CONCURRENT_OBJECT_COUNT).try_collect().await?;
        let hash_blob = move |bytes| (Object::from_blob(bytes), position);
        let blobs: Vec<_> =
            self.run_blocking(move || contents.into_iter().map(hash_blob).collect()).await;
        let handles = blobs.iter().map(|(blob, _)| blob.handle()).collect();
        self.upload_batch(uploader, blobs).await?;
        Ok(handles)
    }

    async fn ingest_large_object(
        &self,
        uploader: Uploader,
        bucket: &OpenBucket,
        object: &BucketObject,
        position: Position,
    ) -> Result<Handle> {
        // An upload would report the failure of its body as the client's fault.
        let mut read_error = None;
        let chunks = bucket.stream_object(object).await?.map_err(|error| {
            read_error = Some(error);
            io::Error::other("the bucket could not be read")
        });
        let expected = ExpectedBlob { hash: None, size_bytes: Some(object.size) };
        let result = self.upload_blob(uploader, position, expected, chunks).await;
        read_error.map_or(result, Err)
    }
}

impl OpenBucket {
    /// The stream ends without an error only if all its bytes are of the version `object`.
    pub(super) async fn stream_object<'a>(
        &'a self,
        object: &'a BucketObject,
    ) -> Result<BoxStream<'a, Result<Bytes>>> {
        // A refusal of the first request precedes any write.
        let first_chunks = self.stream_range(object, 0..object.size.min(RANGE_BYTES)).await?;
        let later_reads =
            (RANGE_BYTES..object.size).step_by(RANGE_BYTES as usize).map(move |start| {
                let range = start..object.size.min(start + RANGE_BYTES);
                async move { self.stream_range(object, range).await?.try_collect().await }.boxed()
            });
        let first_read = first_chunks.try_collect::<Vec<Bytes>>().boxed();
        let reads = stream::iter(std::iter::once(first_read).chain(later_reads));
        let ranges = reads.buffered(CONCURRENT_RANGE_COUNT);
        // A server of plain files does not isolate a response from a concurrent write.
        let check = stream::once(self.check_version(object)).map_ok(|()| Vec::new());
        Ok(ranges.chain(check).map_ok(|chunks| stream::iter(chunks).map(Ok)).try_flatten().boxed())
    }

    async fn stream_range(
        &self,
        object: &BucketObject,
        range: Range<u64>,
    ) -> Result<impl futures::Stream<Item = Result<Bytes>> + Send> {
        let Range { start, end } = range;
        let part = (range != (0..object.size)).then_some(range);
        let body = self.start_read(object, part).await?.into_stream();
        // `received` is the range that `body` has delivered.
        Ok(stream::try_unfold((body, start..start), move |(mut body, mut received)| async move {
            loop {
                let offset = received.end;
                match body.next().await {
                    Some(Ok(chunk)) if offset + chunk.len() as u64 <= end => {
                        received.end += chunk.len() as u64;
                        return Ok(Some((chunk, (body, received))));
                    }
                    // The library's retry timeout counts from the start of a long download.
                    Some(Err(_)) if !received.is_empty() && offset < end => {
                        let rest = self.start_read(object, Some(offset..end)).await?;
                        (body, received) = (rest.into_stream(), offset..offset);
                    }
                    Some(Err(error)) => return Err(self.explain_read_error(object, error).await),
                    None if offset == end => return Ok(None),
                    _ => return Err(self.create_change_error(object)),
                }
            }
        }))
    }
}
