//! Asks the nodes to read and write S3 buckets. The objects' bytes do not pass through the client.

mod dispatch;
pub mod export;
mod hash_cache;
mod ingest;
mod lease;
mod paths;
mod write;
mod write_marker;

pub use dispatch::raise_file_limit;
pub(crate) use lease::WriteFence;
pub use paths::is_bucket_url;
pub(crate) use paths::{resolve_path, split_url};

use crate::api::{
    Bucket, BucketDescribeRequest, BucketListRequest, BucketObject, BucketPage, BucketReadRequest,
};
use crate::connection::{AttemptError, Request};
use crate::{Client, Result};
use bytes::Bytes;
use hyper::Method;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use std::ops::Range;

const READ_BYTES: u64 = 8 << 20;

fn decode_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    serde_json::from_slice(body).map_err(|error| error.to_string())
}

fn create_request(route: &str, body: impl Serialize) -> Request {
    let body = serde_json::to_vec(&body).expect("the request has string keys").into();
    Request { body, ..Request::new_json(Method::POST, format!("/v1/buckets/{route}")) }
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
}

fn decode_list<T: DeserializeOwned>(body: &[u8], expected_length: usize) -> Result<Vec<T>, String> {
    let items: Vec<T> = decode_json(body)?;
    match items.len() {
        length if length == expected_length => Ok(items),
        length => Err(format!("{length} items, expected {expected_length}")),
    }
}
