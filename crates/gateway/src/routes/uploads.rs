//! Routes that store objects.

use crate::authentication::{Caller, SubmittedBody};
use crate::body::{check_size, stream_body};
use crate::error::{ApiError, Result};
use crate::extract::{Query, create_binary_response};
use crate::{Gateway, GatewayState};
use axum::http::{HeaderMap, StatusCode};
use axum::{Json, body::Body, extract::State, response::Response};
use bytes::Bytes;
use futures::TryStreamExt;
use hashfold_client::api::{
    ErrorCode, HomeRecord, HomeRequest, MAX_RESERVED_HOME_COUNT, ObjectRecord, UploadEntry, binary,
};
use hashfold_model::{ClusterView, Hash, Kind, Object, Position, TenantId};
use hashfold_node::Uploader;
use hashfold_replication::{ExpectedBlob, StoreError};
use http_body::Body as _;
use serde::Deserialize;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

const LAG_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(put_blob))
        .routes(routes!(upload_objects))
        .routes(routes!(find_missing_objects))
        .routes(routes!(reserve_homes))
        .routes(routes!(protect_objects))
        .routes(routes!(distribute_modules))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct BlobParameters {
    /// If given, a body with another hash is refused.
    #[param(value_type = Option<String>)]
    hash: Option<Hash>,
    /// The size of a chunked body, so that limits and quotas are checked at once. A body of another
    /// size is refused.
    size: Option<u64>,
    /// The placement key. Blobs with the same key share holders. By default this node is one.
    #[param(value_type = Option<u64>)]
    position: Option<Position>,
    /// Stores a job's input, which the release of its last job removes, rather than an upload.
    input: Option<bool>,
    /// From `GET /v1/storage/epoch`. If every attempt passes the same one, a delayed attempt cannot
    /// undo a later deletion.
    epoch: Option<u64>,
}

/// Store the request body durably as a blob
#[utoipa::path(
    put, path = "/v1/objects", params(BlobParameters),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = 200, body = ObjectRecord))
)]
async fn put_blob(
    State(gateway): State<Gateway>,
    Query(BlobParameters { hash, size, position, input, epoch }): Query<BlobParameters>,
    headers: HeaderMap,
    SubmittedBody { tenant, body }: SubmittedBody,
) -> Result<Json<ObjectRecord>> {
    let size = size.or(body.size_hint().exact());
    check_size(size.unwrap_or(0), gateway.options.max_blob_bytes)?;
    gateway.refuse_if_lagging(&headers)?;
    let position = position.unwrap_or_else(|| {
        ClusterView::find_owned_position(gateway.node.transport().get_local_index(), rand::random())
    });
    let buffer_bytes = gateway.node.replication().estimate_stream_bytes(tenant, size);
    let _reservation = gateway.reserve_buffer(tenant, buffer_bytes).await?;
    let chunks =
        stream_body(body, size.unwrap_or(0), size.unwrap_or(gateway.options.max_blob_bytes));
    let (uploader, expected) =
        (create_uploader(tenant, input, epoch), ExpectedBlob { hash, size_bytes: size });
    let received_bytes = AtomicU64::new(0);
    let chunks =
        chunks.inspect_ok(|chunk| _ = received_bytes.fetch_add(chunk.len() as u64, Relaxed));
    // A node that gets many uploads at once finds only later that it lags.
    let watch_lag = async {
        let is_reroutable = headers.contains_key(binary::REROUTABLE_HEADER);
        while is_reroutable && received_bytes.load(Relaxed) < size.unwrap_or(0) / 2 {
            gateway.refuse_if_lagging(&headers)?;
            tokio::time::sleep(LAG_CHECK_INTERVAL).await;
        }
        std::future::pending().await
    };
    let handle = tokio::select! {
        biased;
        result = gateway.upload_blob(uploader, position, expected, chunks) => result?,
        refusal = watch_lag => return refusal,
    };
    Ok(Json(handle.into()))
}

pub(super) fn create_uploader(
    tenant: TenantId,
    input: Option<bool>,
    epoch: Option<u64>,
) -> Uploader {
    Uploader { tenant, is_input: input == Some(true), client_epoch: epoch }
}

fn decode_upload(frame: Bytes) -> Result<Vec<(Object, Position)>> {
    let (entries, mut payload) =
        binary::decode_frame::<Vec<UploadEntry>>(frame).map_err(ApiError::from_invalid_input)?;
    let decode_entry = |UploadEntry { kind, hash, length, position }| {
        if kind == Kind::Thunk {
            return Err(ApiError::from_invalid_input(format!("object {hash} is a thunk")));
        }
        let bytes =
            binary::take_bytes(&mut payload, length).map_err(ApiError::from_invalid_input)?;
        let object = Object::new(kind, bytes)
            .map_err(|error| ApiError::from_invalid_input(format!("object {hash}: {error}")))?;
        match object.handle().hash {
            actual if actual == hash => Ok((object, position)),
            actual => Err(StoreError::HashMismatch { expected: hash, actual }.into()),
        }
    };
    entries.into_iter().map(decode_entry).collect()
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct BatchParameters {
    /// Stores a job's inputs, which the release of their last job removes, rather than uploads.
    input: Option<bool>,
    /// As for `PUT /v1/objects`.
    epoch: Option<u64>,
}

/// Store a batch of blobs and trees durably
#[utoipa::path(
    post, path = "/v1/objects/upload", params(BatchParameters),
    request_body(content = String, content_type = "application/vnd.hashfold.binary"),
    responses((status = 204, description = "Every object is stored"))
)]
async fn upload_objects(
    State(gateway): State<Gateway>,
    Query(BatchParameters { input, epoch }): Query<BatchParameters>,
    headers: HeaderMap,
    SubmittedBody { tenant, body }: SubmittedBody,
) -> Result<StatusCode> {
    gateway.refuse_if_lagging(&headers)?;
    let (frame, _reservation) =
        gateway.read_body(tenant, body, gateway.options.max_batch_bytes).await?;
    let objects = gateway.run_blocking(|| decode_upload(frame)).await?;
    gateway.upload_batch(create_uploader(tenant, input, epoch), objects).await?;
    Ok(StatusCode::NO_CONTENT)
}

impl GatewayState {
    fn refuse_if_lagging(&self, headers: &HeaderMap) -> Result<()> {
        if headers.contains_key(binary::REROUTABLE_HEADER) && self.node.replication().is_lagging() {
            let message =
                "the node stores uploads far more slowly than its peers; use another node";
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }

    pub(super) async fn read_hashes(
        &self,
        tenant: TenantId,
        body: Body,
        max_count: usize,
    ) -> Result<Vec<Hash>> {
        let (bytes, _reservation) =
            self.read_body(tenant, body, max_count * size_of::<Hash>()).await?;
        binary::decode_hashes(&bytes).map_err(ApiError::from_invalid_input)
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct QueryParameters {
    /// Counts an object as stored only once three live nodes confirm it, and copies it if needed.
    confirm: Option<bool>,
    /// Counts the inputs of jobs as stored too.
    input: Option<bool>,
}

/// Find which of a list of objects the tenant should upload
#[utoipa::path(
    post, path = "/v1/objects/missing", params(QueryParameters),
    request_body(content = String, content_type = "application/vnd.hashfold.binary"),
    responses((status = 200, body = String, content_type = "application/vnd.hashfold.binary"))
)]
async fn find_missing_objects(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(QueryParameters { confirm, input }): Query<QueryParameters>,
    body: Body,
) -> Result<Response> {
    // An auditor's client asks this before it reruns a graph with `file` lines.
    if confirm == Some(true) {
        caller.require_submitter()?;
    }
    let mut hashes = gateway.read_hashes(caller.tenant, body, binary::MAX_HASH_COUNT).await?;
    let finding = gateway.node.retention.find_uploaded_objects(
        create_uploader(caller.tenant, input, None),
        &hashes,
        confirm == Some(true),
    );
    let stored_hashes = finding.await.map_err(ApiError::from_unavailability)?;
    hashes.retain(|hash| !stored_hashes.contains(hash));
    Ok(create_binary_response(binary::encode_hashes(&hashes)))
}

/// Choose the first holders of an upload, so that separate uploads load the nodes evenly
#[utoipa::path(
    post, path = "/v1/objects/homes", request_body = HomeRequest,
    responses((status = 200, body = HomeRecord))
)]
async fn reserve_homes(
    State(gateway): State<Gateway>,
    SubmittedBody { tenant, body }: SubmittedBody,
) -> Result<Json<HomeRecord>> {
    let HomeRequest { seed, loads } = gateway.read_json(tenant, body).await?;
    if loads.len() > MAX_RESERVED_HOME_COUNT {
        return Err(ApiError::from_invalid_input(format!(
            "loads has {} entries, expected at most {MAX_RESERVED_HOME_COUNT}",
            loads.len()
        )));
    }
    Ok(Json(HomeRecord { first_node: gateway.node.reserve_homes(tenant, seed, loads).await }))
}

/// Wait until a list of stored objects would survive the loss of any minority of nodes
#[utoipa::path(
    post, path = "/v1/objects/protect",
    request_body(content = String, content_type = "application/vnd.hashfold.binary"),
    responses((status = 204, description = "A job on these objects is accepted without delay"))
)]
async fn protect_objects(gateway: State<Gateway>, request: SubmittedBody) -> Result<StatusCode> {
    let hashes = gateway
        .read_hashes(
            request.tenant,
            request.body,
            gateway.options.max_batch_bytes / size_of::<Hash>(),
        )
        .await?;
    let results = gateway.locate_objects(request.tenant, &hashes).await?;
    let (mut locations, mut unknown_hashes) = (Vec::new(), Vec::new());
    for (hash, result) in hashes.into_iter().zip(results) {
        match result {
            Some(location) => locations.push(location),
            None => unknown_hashes.push(hash),
        }
    }
    if !unknown_hashes.is_empty() {
        return Err(ApiError::from_unknown_objects(&unknown_hashes));
    }
    let result = gateway.node.archive().protect_objects(request.tenant, locations).await;
    result.map(|()| StatusCode::NO_CONTENT).map_err(ApiError::from_unavailability)
}

/// Wait until the workers have the compiled code of a list of stored modules
#[utoipa::path(
    post, path = "/v1/modules/distribute",
    request_body(content = String, content_type = "application/vnd.hashfold.binary"),
    responses((status = 204, description = "A job starts these modules without compiling them"))
)]
async fn distribute_modules(gateway: State<Gateway>, request: SubmittedBody) -> Result<StatusCode> {
    let hashes =
        gateway.read_hashes(request.tenant, request.body, binary::MAX_MODULE_COUNT).await?;
    gateway.node.distribute_modules(request.tenant, &hashes).await;
    Ok(StatusCode::NO_CONTENT)
}
