//! Asks the nodes to read and write S3 buckets. The objects' bytes do not pass through the client.

pub mod export;
mod hash_cache;
mod lease;
mod paths;
mod write;
mod write_marker;

pub(crate) use lease::WriteFence;
pub use paths::is_bucket_url;
pub(crate) use paths::resolve_path;

use crate::api::{
    Bucket, BucketDescribeRequest, BucketIngestRequest, BucketListRequest, BucketObject,
    BucketPage, BucketReadRequest, ErrorCode, ObjectRecord,
};
use crate::connection::{AttemptError, Request};
use crate::upload::MAX_UPLOAD_ATTEMPT_COUNT;
use crate::{Client, ClientError, Progress, Result};
use bytes::Bytes;
use futures::{StreamExt, stream};
use hashfold_model::Hash;
use hyper::Method;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use std::ops::Range;

const BATCH_BYTES: u64 = 8 << 20;
const BATCH_LENGTH: usize = 256;
/// As many as a node runs for one tenant.
const REQUESTS_PER_NODE: usize = 8;
/// Each request needs a socket, and a process often may open only 1,024.
const MAX_REQUEST_COUNT: usize = 384;
const READ_BYTES: u64 = 8 << 20;

fn decode_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    serde_json::from_slice(body).map_err(|error| error.to_string())
}

fn create_request(route: &str, body: impl Serialize) -> Request {
    let body = serde_json::to_vec(&body).expect("the request has string keys").into();
    Request { body, ..Request::new_json(Method::POST, format!("/v1/buckets/{route}")) }
}

/// Divides items of the given `sizes` into consecutive batches, of which each lane gets some.
fn split_batches(sizes: &[u64], lane_count: usize) -> Vec<Range<usize>> {
    let max_length = sizes.len().div_ceil(lane_count).min(BATCH_LENGTH);
    let (mut batches, mut byte_count) = (Vec::<Range<usize>>::new(), 0u64);
    for (index, &size) in sizes.iter().enumerate() {
        byte_count = byte_count.saturating_add(size);
        match batches.last_mut() {
            Some(batch) if batch.len() < max_length && byte_count <= BATCH_BYTES => batch.end += 1,
            _ => {
                batches.push(index..index + 1);
                byte_count = size;
            }
        }
    }
    batches
}

impl Client {
    /// Sends the request to the first available of `node_urls`, or else to any node.
    async fn call_bucket_route<T>(
        &self,
        route: &str,
        body: impl Serialize,
        node_urls: &[String],
        decode: impl Fn(Bytes) -> Result<T, String>,
    ) -> Result<T> {
        let request = create_request(route, body);
        let mut retries = self.connection.start_retries(node_urls, true);
        loop {
            let endpoint = retries.select_endpoint();
            let attempt = async {
                decode(self.connection.exchange_bodies(&endpoint, &request).await?)
                    .map_err(AttemptError::from_invalid_reply)
            };
            if let Some(value) = retries.run_attempt(&endpoint, attempt).await? {
                return Ok(value);
            }
        }
    }

    /// Calls `send_batch` with consecutive ranges of items, and the node that should handle each.
    ///
    /// A *lane* belongs to one node, and takes the next batch when its last one is done, so a slow
    /// node gets fewer. After an error, the lanes start no more batches.
    async fn spread_batches<F: Future<Output = Result<()>>>(
        &self,
        sizes: &[u64],
        send_batch: impl Fn(Range<usize>, Vec<String>) -> F,
    ) -> Result<()> {
        if sizes.is_empty() {
            return Ok(());
        }
        let members = self.get_cluster_status().await?.members;
        // Behind a proxy or tunnel, the members' own URLs name other machines or none.
        let reaches_members =
            members.iter().any(|node| self.connection.is_configured(&node.endpoint));
        let nodes = members.iter().filter(|node| node.is_up && node.can_hold_replicas());
        let mut lanes: Vec<Vec<String>> = nodes
            .map(|node| Vec::from_iter(reaches_members.then(|| node.endpoint.clone())))
            .collect();
        lanes.resize(lanes.len().max(1), Vec::new());
        rand::seq::SliceRandom::shuffle(&mut lanes[..], &mut rand::rng());
        let lane_count = MAX_REQUEST_COUNT.min(lanes.len() * REQUESTS_PER_NODE);
        let batches = Mutex::new(split_batches(sizes, lane_count).into_iter());
        let (batches, lanes, send_batch) = (&batches, &lanes, &send_batch);
        let run_lane = |mut lane_index: usize| async move {
            loop {
                let Some(batch) = batches.lock().next() else { return Ok(()) };
                if let Err(error) = send_batch(batch, lanes[lane_index % lanes.len()].clone()).await
                {
                    *batches.lock() = Vec::new().into_iter();
                    return Err(error);
                }
                // With more nodes than lanes, each lane serves several in turn.
                lane_index += if lanes.len() > lane_count { lane_count } else { 0 };
            }
        };
        let results = stream::iter(0..lane_count).map(run_lane).buffer_unordered(lane_count);
        results.collect::<Vec<_>>().await.into_iter().collect()
    }

    /// All pages of a listing, as one.
    pub async fn list_bucket(
        &self,
        bucket: &Bucket,
        prefix: &str,
        is_recursive: bool,
    ) -> Result<BucketPage> {
        let (mut listing, mut page_token) = (BucketPage::default(), None);
        loop {
            let (bucket, prefix) = (bucket.clone(), prefix.into());
            let request = BucketListRequest { bucket, prefix, is_recursive, page_token };
            let page: BucketPage =
                self.call_bucket_route("list", request, &[], |body| decode_json(&body)).await?;
            listing.objects.extend(page.objects);
            listing.directories.extend(page.directories);
            page_token = page.page_token;
            if page_token.is_none() {
                return Ok(listing);
            }
        }
    }

    /// `None` is a key that the bucket lacks.
    pub async fn describe_bucket_objects(
        &self,
        bucket: &Bucket,
        keys: &[String],
    ) -> Result<Vec<Option<BucketObject>>> {
        let objects = &Mutex::new(vec![None; keys.len()]);
        let send_batch = |batch: Range<usize>, node_urls: Vec<String>| async move {
            let request =
                BucketDescribeRequest { bucket: bucket.clone(), keys: keys[batch.clone()].into() };
            let decode = |body: Bytes| decode_list(&body, batch.len());
            let found = self.call_bucket_route("describe", request, &node_urls, decode).await?;
            objects.lock()[batch].clone_from_slice(&found);
            Ok(())
        };
        self.spread_batches(&vec![0; keys.len()], send_batch).await?;
        Ok(std::mem::take(&mut objects.lock()))
    }

    /// Reads `range` of `object` through a node, which stores nothing.
    pub async fn read_bucket_range(
        &self,
        bucket: &Bucket,
        object: &BucketObject,
        range: Range<u64>,
    ) -> Result<Vec<u8>> {
        let (mut bytes, end) = (Vec::new(), range.end.min(object.size));
        for offset in (range.start..end).step_by(READ_BYTES as usize) {
            let length = READ_BYTES.min(end - offset);
            let request = BucketReadRequest {
                bucket: bucket.clone(),
                object: object.clone(),
                offset,
                length,
            };
            bytes.extend_from_slice(&self.call_bucket_route("read", request, &[], Ok).await?);
        }
        Ok(bytes)
    }

    /// Stores `objects` durably, and calls `on_stored` with the index and hash of each. It does so
    /// for some of them even if it fails, so that the caller can continue later.
    pub async fn ingest_bucket_objects(
        &self,
        bucket: &Bucket,
        objects: &[BucketObject],
        on_stored: &(dyn Fn(usize, Hash) + Sync),
    ) -> Result<()> {
        let sizes: &Vec<_> = &objects.iter().map(|object| object.size).collect();
        self.report_progress(Progress::UploadStarted { total_bytes: sizes.iter().sum() });
        let send_batch = |batch: Range<usize>, node_urls: Vec<String>| async move {
            let records = self.ingest_batch(bucket, &objects[batch.clone()], &node_urls).await?;
            batch.clone().zip(records).for_each(|(index, record)| on_stored(index, record.hash));
            self.report_progress(Progress::Uploaded { byte_count: sizes[batch].iter().sum() });
            Ok(())
        };
        self.spread_batches(sizes, send_batch).await
    }

    async fn ingest_batch(
        &self,
        bucket: &Bucket,
        objects: &[BucketObject],
        node_urls: &[String],
    ) -> Result<Vec<ObjectRecord>> {
        let mut attempt_count = 0;
        loop {
            let request = BucketIngestRequest {
                bucket: bucket.clone(),
                objects: objects.into(),
                is_input: self.sends_inputs,
                epoch: Some(self.get_removal_epoch().await?),
            };
            let decode = |body: Bytes| decode_list(&body, objects.len());
            attempt_count += 1;
            match self.call_bucket_route("ingest", request, node_urls, decode).await {
                // A removal took one of the blobs during the attempt.
                Err(ClientError::Rejected(body))
                    if body.code == ErrorCode::Conflict
                        && !body.hashes.is_empty()
                        && attempt_count < MAX_UPLOAD_ATTEMPT_COUNT => {}
                result => return result,
            }
        }
    }
}

fn decode_list<T: DeserializeOwned>(body: &[u8], expected_length: usize) -> Result<Vec<T>, String> {
    let items: Vec<T> = decode_json(body)?;
    match items.len() {
        length if length == expected_length => Ok(items),
        length => Err(format!("{length} items, expected {expected_length}")),
    }
}
