//! Routes that return objects. Every byte is verified before it is sent (I9).

use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::{Path, Query, create_binary_response};
use crate::memory::attach_memory;
use crate::{Gateway, GatewayState};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::response::{IntoResponse, Response};
use axum::{Json, body::Body, extract::State};
use futures::{StreamExt, TryStreamExt, future::OptionFuture};
use hashfold_client::api::{
    DownloadEntry, ErrorCode, MAX_BATCHED_BLOB_BYTES, ObjectRecord, binary,
};
use hashfold_model::{Handle, Hash, Kind, Location, Object, TenantId, Tree};
use hashfold_node::{ObjectMemory, ObjectStatus};
use hashfold_replication::{LocateError, Missing, TransferMeter};
use hashfold_store::CHUNK_BYTES;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

const MAX_BATCH_LENGTH: usize = 4096;
/// A response ends with the object that reaches this size.
const RESPONSE_BYTES: u64 = 8 << 20;
/// Verifying a chunk takes longer than sending it.
const CONCURRENT_CHUNK_COUNT: usize = 4;
/// The memory of a tree's encoding, decoded entries and JSON, for each byte of the encoding.
const TREE_MEMORY_FACTOR: u64 = 6;

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(get_object)).routes(routes!(download_objects))
}

fn is_large(handle: Handle) -> bool {
    handle.kind == Kind::Blob && handle.size > MAX_BATCHED_BLOB_BYTES
}

fn convert_status(status: ObjectStatus, hash: &Hash) -> Result<Option<Location>> {
    match status {
        ObjectStatus::Readable(location) => Ok(Some(location)),
        ObjectStatus::Absent(_) => Ok(None),
        ObjectStatus::Unreachable => Err(ApiError::from_unavailability(format!(
            "object {hash}: {}",
            LocateError::Unavailable
        ))),
        ObjectStatus::Lost => {
            let message = format!("object {hash} was never stored, or was lost with three disks");
            Err(ApiError::new(ErrorCode::Lost, message))
        }
    }
}

impl GatewayState {
    /// `None` is an object that `tenant` would have to upload, because it is absent or lost.
    pub(crate) async fn locate_objects(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Result<Vec<Option<Location>>> {
        let statuses = self.node.storage.locate_current_objects(tenant, hashes).await;
        let convert_item = |(status, hash)| match status {
            ObjectStatus::Lost => Ok(None),
            status => convert_status(status, hash),
        };
        statuses.into_iter().zip(hashes).map(convert_item).collect()
    }

    /// Like [`Self::locate_objects`], also for shared jobs' objects. One whose record may be lost is an error.
    pub(crate) async fn locate_downloads(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Result<Vec<Option<Location>>> {
        let statuses = self.node.retention.locate_readable_objects(tenant, hashes).await;
        let convert_item = |(status, hash)| match status {
            ObjectStatus::Lost if self.node.control().has_open_divergence() => Err(ApiError::new(
                ErrorCode::Lost,
                format!(
                    "object {hash} may have been uploaded in entries that the control log has lost; \
                     upload or delete it again, or ask the operator to acknowledge the divergence"
                ),
            )),
            status => convert_status(status, hash),
        };
        statuses.into_iter().zip(hashes).map(convert_item).collect()
    }

    pub(crate) async fn explain_missing_object(
        &self,
        missing @ Missing(hash): Missing,
    ) -> ApiError {
        if self.node.storage.find_lost_objects(&[hash]).await.is_empty() {
            return missing.into();
        }
        let message = format!("object {hash} has no copy left; upload or compute it again");
        ApiError::new(ErrorCode::Lost, message)
    }

    /// Returns the prefix of `locations` that ends with the object that reaches `max_bytes`. Keep the
    /// [`ObjectMemory`] for as long as the objects, or anything decoded from them.
    pub(super) async fn load_objects(
        &self,
        tenant: TenantId,
        locations: &[Location],
        max_bytes: u64,
    ) -> Result<(Vec<Object>, ObjectMemory)> {
        let store = self.node.store().clone();
        let handles: Vec<_> = locations.iter().map(|location| location.handle).collect();
        let _pins: Vec<_> = handles.iter().map(|handle| store.pin(handle.hash)).collect();
        if let Err(missing) = self.node.storage.fetch_or_restore_objects(tenant, locations).await {
            return Err(self.explain_missing_object(missing).await);
        }
        let measure_prefix = move || {
            let (mut hashes, mut byte_count, mut memory_bytes) = (Vec::new(), 0, 0);
            for handle @ Handle { kind, size, hash } in handles {
                if kind == Kind::Blob {
                    byte_count += size;
                    // Only `download_objects` keeps many small blobs, and it reserves a buffer for them.
                    memory_bytes += if is_large(handle) { size } else { 0 };
                } else {
                    let length = store.find_length(&hash).ok_or(Missing(hash))?;
                    byte_count += length;
                    memory_bytes += TREE_MEMORY_FACTOR * length;
                }
                hashes.push(hash);
                if byte_count >= max_bytes {
                    break;
                }
            }
            Ok::<_, Missing>((store, hashes, memory_bytes))
        };
        let (store, hashes, memory_bytes) = self.run_blocking(measure_prefix).await?;
        let memory = self.node.reserve_object_memory(memory_bytes).await;
        let read_object = move |hash: &Hash| -> Result<Object> {
            // A corrupt copy is dropped by the read, so that the retry fetches another.
            let object = store.read_object(hash).map_err(ApiError::from_unavailability)?;
            Ok(object.ok_or(Missing(*hash))?)
        };
        let read_objects = move || hashes.iter().map(read_object).collect::<Result<_>>();
        Ok((self.run_blocking(read_objects).await?, memory))
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct RangeParameters {
    /// The first byte of a blob to return.
    offset: Option<u64>,
    /// The most bytes to return.
    length: Option<u64>,
}

/// Get a blob's bytes, or a tree's entries as JSON
#[utoipa::path(
    get, path = "/v1/objects/{hash}", params(("hash" = String, Path), RangeParameters),
    responses((status = 200, content(
        (String = "application/octet-stream"), (Vec<ObjectRecord> = "application/json")
    )))
)]
async fn get_object(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(hash): Path<Hash>,
    Query(range): Query<RangeParameters>,
) -> Result<Response> {
    let location = gateway.locate_downloads(caller.tenant, &[hash]).await?.pop().flatten();
    let location = location.ok_or_else(|| {
        ApiError::new(ErrorCode::NotFound, format!("object {hash} was not found"))
    })?;
    if location.handle.kind == Kind::Blob {
        return stream_blob(gateway, caller.tenant, location, range).await;
    }
    let (mut objects, _memory) =
        gateway.load_objects(caller.tenant, &[location], RESPONSE_BYTES).await?;
    let tree = Tree::decode(objects.remove(0).bytes()).map_err(ApiError::from_invalid_input)?;
    let entries = tree.entries().iter();
    let records =
        entries.map(|entry| ObjectRecord { name: Some(entry.name.clone()), ..entry.handle.into() });
    Ok(Json(records.collect::<Vec<_>>()).into_response())
}

async fn stream_blob(
    gateway: Gateway,
    tenant: TenantId,
    blob: Location,
    range: RangeParameters,
) -> Result<Response> {
    let (start, size) = (range.offset.unwrap_or(0), blob.handle.size);
    if start > size {
        return Err(ApiError::from_invalid_input(format!(
            "offset {start} exceeds the size {size}"
        )));
    }
    let end = size.min(start.saturating_add(range.length.unwrap_or(size)));
    // The connection has one more chunk.
    let buffer_bytes = (end - start).min((CONCURRENT_CHUNK_COUNT as u64 + 1) * CHUNK_BYTES);
    let reservation = gateway.reserve_buffer(tenant, buffer_bytes).await?;
    let indexes = if start < end { start / CHUNK_BYTES..end.div_ceil(CHUNK_BYTES) } else { 0..0 };
    let has_later_chunks = indexes.end - indexes.start > 1;
    let mut ranges = indexes.map(move |index| {
        let offset = start.max(index * CHUNK_BYTES);
        (offset, end.min((index + 1) * CHUNK_BYTES) - offset)
    });
    // A failure after the first chunk can only close the connection.
    let (offset, length) = ranges.next().unwrap_or_default();
    let storage = &gateway.node.storage;
    let checking =
        OptionFuture::from(has_later_chunks.then(|| storage.fetch_blob_if_lost(tenant, &blob)));
    let reading = storage.read_or_restore_range(tenant, &blob, offset, length);
    let (check, first_chunk) = futures::join!(checking, reading);
    let first_chunk = match check.transpose().and(first_chunk) {
        Ok(chunk) => chunk,
        Err(missing) => return Err(gateway.explain_missing_object(missing).await),
    };
    let (replication, location) = (gateway.node.replication().clone(), blob.clone());
    let reads = futures::stream::iter(ranges).map(move |range @ (offset, length)| {
        let (replication, blob) = (replication.clone(), location.clone());
        let meter = TransferMeter::default();
        async move { replication.read_range(&blob, offset, length, &meter).await.map_err(|_| range) }
    });
    // A lost stripe can fail at any chunk. Retries are sequential, so that the blob is restored once.
    let reads = reads.buffered(CONCURRENT_CHUNK_COUNT).or_else(move |(offset, length)| {
        let (storage, blob) = (gateway.node.storage.clone(), blob.clone());
        async move { storage.read_or_restore_range(tenant, &blob, offset, length).await }
    });
    let chunks = futures::stream::iter([Ok(first_chunk)]).chain(reads);
    let headers = [
        (CONTENT_TYPE, "application/octet-stream".into()),
        (X_CONTENT_TYPE_OPTIONS, "nosniff".into()),
        (CONTENT_LENGTH, (end - start).to_string()),
    ];
    Ok(attach_memory((headers, Body::from_stream(chunks)).into_response(), reservation))
}

/// Get a prefix of a list of objects, with holders in place of large blobs
#[utoipa::path(
    post, path = "/v1/objects/download",
    request_body(content = String, content_type = "application/vnd.hashfold.binary"),
    responses((status = 200, body = String, content_type = "application/vnd.hashfold.binary"))
)]
async fn download_objects(
    State(gateway): State<Gateway>,
    caller: Caller,
    body: Body,
) -> Result<Response> {
    let hashes = gateway.read_hashes(caller.tenant, body, MAX_BATCH_LENGTH).await?;
    let locations = gateway.locate_downloads(caller.tenant, &hashes).await?;
    let mut blob_bytes = 0;
    let small_objects = locations.iter().flatten().filter(|location| !is_large(location.handle));
    let small_objects = small_objects.take_while(|Location { handle, .. }| {
        let has_room = blob_bytes < RESPONSE_BYTES;
        blob_bytes += if handle.kind == Kind::Blob { handle.size } else { 0 };
        has_room
    });
    let small_objects: Vec<_> = small_objects.cloned().collect();
    let blobs = small_objects.iter().filter(|location| location.handle.kind == Kind::Blob);
    let buffer_bytes = blobs.map(|location| location.handle.size).sum();
    let reservation = gateway.reserve_buffer(caller.tenant, buffer_bytes).await?;
    let (objects, _memory) =
        gateway.load_objects(caller.tenant, &small_objects, RESPONSE_BYTES).await?;
    let view = gateway.node.control().subscribe_view().borrow().clone();
    let mut remaining_objects = objects.iter();
    let entries = locations.iter().map_while(|location| match location {
        None => Some(DownloadEntry::NotFound),
        Some(Location { handle, holders }) if is_large(*handle) => {
            let members = holders.iter().filter_map(|holder| view.find_member(*holder));
            let endpoints =
                members.filter(|member| member.is_up).map(|member| member.endpoint.clone());
            Some(DownloadEntry::Large { size: handle.size, endpoints: endpoints.collect() })
        }
        Some(Location { handle, .. }) => {
            let length = remaining_objects.next()?.bytes().len() as u64;
            Some(DownloadEntry::Inline { kind: handle.kind, length })
        }
    });
    let payload_bytes = objects.iter().map(|object| object.bytes().len()).sum();
    let mut frame = binary::start_frame(&entries.collect::<Vec<_>>(), payload_bytes);
    objects.iter().for_each(|object| frame.extend_from_slice(object.bytes()));
    Ok(attach_memory(create_binary_response(frame.into()), reservation))
}
