//! Routes that make this node read or write an S3 bucket. Each is safe to repeat.

use crate::Gateway;
use crate::authentication::Caller;
use crate::buckets::CONCURRENT_OBJECT_COUNT;
use crate::error::{ApiError, Result};
use axum::response::{IntoResponse, Response};
use axum::{Json, body::Body, extract::State, http::StatusCode};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hashfold_client::api::{
    BucketCreateRequest, BucketDescribeRequest, BucketIngestRequest, BucketLease,
    BucketLeaseRequest, BucketListRequest, BucketObject, BucketPage, BucketReadRequest,
    BucketWriteRequest, ErrorCode, MAX_BUCKET_BATCH_LENGTH, ObjectRecord,
};
use utoipa_axum::{router::OpenApiRouter, routes};

const MAX_READ_BYTES: u64 = 16 << 20;
const MAX_TEXT_BYTES: u64 = 4096;

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(list_bucket))
        .routes(routes!(describe_bucket_objects))
        .routes(routes!(read_bucket_range))
        .routes(routes!(ingest_bucket_objects))
        .routes(routes!(create_bucket_object))
        .routes(routes!(renew_bucket_lease))
        .routes(routes!(write_bucket_objects))
}

fn check_limit(name: &str, value: u64, limit: u64) -> Result<()> {
    (value <= limit).then_some(()).ok_or_else(|| {
        ApiError::new(ErrorCode::TooLarge, format!("{name} is {value}, limit is {limit}"))
    })
}

fn check_batch<T>(items: &[T]) -> Result<()> {
    check_limit("the number of objects", items.len() as u64, MAX_BUCKET_BATCH_LENGTH as u64)
}

/// List one page of a bucket's objects
#[utoipa::path(
    post, path = "/v1/buckets/list", request_body = BucketListRequest,
    responses((status = 200, body = BucketPage))
)]
async fn list_bucket(
    State(gateway): State<Gateway>,
    caller: Caller,
    body: Body,
) -> Result<Json<BucketPage>> {
    caller.require_submitter()?;
    let BucketListRequest { bucket, prefix, is_recursive, page_token } =
        gateway.read_json(caller.tenant, body).await?;
    let bucket = gateway.buckets.open_bucket(bucket)?;
    Ok(Json(bucket.list_page(&prefix, is_recursive, None, page_token).await?))
}

/// Get the size and version of each of a list of keys, or null for an absent one
#[utoipa::path(
    post, path = "/v1/buckets/describe", request_body = BucketDescribeRequest,
    responses((status = 200, body = Vec<Option<BucketObject>>))
)]
async fn describe_bucket_objects(
    State(gateway): State<Gateway>,
    caller: Caller,
    body: Body,
) -> Result<Json<Vec<Option<BucketObject>>>> {
    caller.require_submitter()?;
    let BucketDescribeRequest { bucket, keys } = gateway.read_json(caller.tenant, body).await?;
    check_batch(&keys)?;
    let bucket = gateway.buckets.open_bucket(bucket)?;
    let requests: Vec<_> = keys.iter().map(|key| bucket.describe_object(key)).collect();
    Ok(Json(stream::iter(requests).buffered(CONCURRENT_OBJECT_COUNT).try_collect().await?))
}

/// Get a byte range of an object in a bucket, without storing it
#[utoipa::path(
    post, path = "/v1/buckets/read", request_body = BucketReadRequest,
    responses((status = 200, body = String, content_type = "application/octet-stream"))
)]
async fn read_bucket_range(
    State(gateway): State<Gateway>,
    caller: Caller,
    body: Body,
) -> Result<Bytes> {
    caller.require_submitter()?;
    let BucketReadRequest { bucket, object, offset, length } =
        gateway.read_json(caller.tenant, body).await?;
    let bucket = gateway.buckets.open_bucket(bucket)?;
    let length = length.min(object.size.saturating_sub(offset));
    check_limit("length", length, MAX_READ_BYTES)?;
    if length == 0 {
        return Ok(Bytes::new());
    }
    let _reservation = gateway.reserve_buffer(caller.tenant, length).await?;
    bucket.read_object(&object, Some(offset..offset + length)).await
}

/// Store objects of a bucket durably as blobs
#[utoipa::path(
    post, path = "/v1/buckets/ingest", request_body = BucketIngestRequest,
    responses((status = 200, body = Vec<ObjectRecord>))
)]
async fn ingest_bucket_objects(
    State(gateway): State<Gateway>,
    caller: Caller,
    body: Body,
) -> Result<Json<Vec<ObjectRecord>>> {
    caller.require_submitter()?;
    let BucketIngestRequest { bucket, objects, is_input, epoch, position } =
        gateway.read_json(caller.tenant, body).await?;
    check_batch(&objects)?;
    let bucket = gateway.buckets.open_bucket(bucket)?;
    let _permits = gateway.buckets.acquire_permits(caller.tenant).await;
    let uploader = super::uploads::create_uploader(caller.tenant, Some(is_input), epoch);
    let handles = gateway.ingest_objects(uploader, &bucket, &objects, position).await?;
    Ok(Json(handles.into_iter().map(Into::into).collect()))
}

/// Create a small object in a bucket, unless its key has other contents
#[utoipa::path(
    post, path = "/v1/buckets/create", request_body = BucketCreateRequest,
    responses((status = 204, description = "The object holds the text"))
)]
async fn create_bucket_object(
    State(gateway): State<Gateway>,
    caller: Caller,
    body: Body,
) -> Result<StatusCode> {
    caller.require_submitter()?;
    let BucketCreateRequest { bucket, key, text } = gateway.read_json(caller.tenant, body).await?;
    check_limit("the length of text", text.len() as u64, MAX_TEXT_BYTES)?;
    gateway.buckets.open_bucket(bucket)?.create_object(&key, text).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Get or renew a lease for writes to a bucket
#[utoipa::path(
    post, path = "/v1/buckets/lease", request_body = BucketLeaseRequest,
    responses((status = 200, body = BucketLease))
)]
async fn renew_bucket_lease(
    State(gateway): State<Gateway>,
    caller: Caller,
    body: Body,
) -> Result<Json<BucketLease>> {
    caller.require_submitter()?;
    let BucketLeaseRequest { lease } = gateway.read_json(caller.tenant, body).await?;
    Ok(Json(match lease {
        Some(lease) => gateway.renew_lease(lease).await?.0,
        None => gateway.issue_lease(),
    }))
}

/// Write stored blobs to a bucket
#[utoipa::path(
    post, path = "/v1/buckets/write", request_body = BucketWriteRequest,
    responses(
        (status = 200, body = Vec<u64>, description = "With `returns_sizes`: each object's size"),
        (status = 204, description = "Every object is written")
    )
)]
async fn write_bucket_objects(
    State(gateway): State<Gateway>,
    caller: Caller,
    body: Body,
) -> Result<Response> {
    caller.require_submitter()?;
    let BucketWriteRequest { bucket, writes, returns_sizes, lease } =
        gateway.read_json(caller.tenant, body).await?;
    check_batch(&writes)?;
    let sizes = gateway.write_objects(caller.tenant, bucket, &writes, lease).await?;
    Ok(match returns_sizes {
        true => Json(sizes).into_response(),
        false => StatusCode::NO_CONTENT.into_response(),
    })
}
