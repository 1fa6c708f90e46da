//! Routes for refs. A `/` in a name is written as `%2F`.

use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::{Path, Query};
use crate::{Gateway, GatewayState};
use axum::{Json, body::Body, extract::State};
use bytes::Bytes;
use hashfold_client::api::{ErrorCode, RefRecord, RefRequest, RefSelector, validate_ref_name};
use hashfold_client::graph_file::RefLines;
use hashfold_control::RefVersion;
use hashfold_model::{Handle, Kind, TenantId};
use hashfold_node::{JobError, RefUpdate};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(list_refs))
        .routes(routes!(get_ref, set_ref))
        .routes(routes!(list_ref_versions, delete_ref_versions))
}

fn create_record(RefVersion { name, number, object, created_at_ms }: RefVersion) -> RefRecord {
    let Handle { kind, size, hash } = object;
    RefRecord { name, version: number, hash, kind, size, created_at_ms }
}

fn create_records(result: Result<Vec<RefVersion>, JobError>) -> Result<Json<Vec<RefRecord>>> {
    Ok(Json(result.map_err(convert_error)?.into_iter().map(create_record).collect()))
}

fn convert_error(error: JobError) -> ApiError {
    ApiError::from_job_error(error, "the ref")
}

fn create_not_found_error(selector: &str) -> ApiError {
    ApiError::new(ErrorCode::NotFound, format!("ref {selector} was not found"))
}

impl GatewayState {
    /// Current only after a read barrier.
    fn find_ref(&self, tenant: TenantId, selector: &str) -> Result<Option<RefVersion>> {
        let selector = RefSelector::parse(selector).map_err(ApiError::from_invalid_input)?;
        let (numbers, before_ms) = selector.get_bounds();
        let result =
            self.node.retention.find_ref_version(tenant, &selector.name, numbers, before_ms);
        result.map_err(convert_error)
    }

    /// The graph file `bytes` with a `hash` line in place of each `ref` line.
    pub(super) async fn resolve_ref_lines(&self, tenant: TenantId, bytes: Bytes) -> Result<Bytes> {
        let lines = self.run_blocking(move || RefLines::find(bytes)).await;
        let (lines, mut hashes) = (lines.map_err(ApiError::from_invalid_input)?, Vec::new());
        for selector in lines.list_selectors() {
            if hashes.is_empty() {
                self.node.control().wait_for_read_barrier().await?;
            }
            hashes.push(self.find_ref(tenant, &selector)?.map(|version| version.object.hash));
            tokio::task::consume_budget().await;
        }
        lines.replace_lines(&hashes).map_err(ApiError::from_invalid_input)
    }
}

/// List the newest version of each ref
#[utoipa::path(get, path = "/v1/refs", responses((status = 200, body = Vec<RefRecord>)))]
async fn list_refs(State(gateway): State<Gateway>, caller: Caller) -> Result<Json<Vec<RefRecord>>> {
    create_records(gateway.node.retention.list_refs(caller.tenant).await)
}

/// Get the version that NAME, NAME@VERSION or NAME@DATE selects
#[utoipa::path(
    get, path = "/v1/refs/{name}", params(("name" = String, Path)),
    responses((status = 200, body = RefRecord))
)]
async fn get_ref(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(selector): Path<String>,
) -> Result<Json<RefRecord>> {
    gateway.node.control().wait_for_read_barrier().await?;
    let version = gateway.find_ref(caller.tenant, &selector)?;
    Ok(Json(create_record(version.ok_or_else(|| create_not_found_error(&selector))?)))
}

/// Add the next version of a ref
#[utoipa::path(
    post, path = "/v1/refs/{name}", params(("name" = String, Path)), request_body = RefRequest,
    responses((status = 200, body = RefRecord))
)]
async fn set_ref(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(name): Path<String>,
    body: Body,
) -> Result<Json<RefRecord>> {
    caller.require_submitter()?;
    gateway.write_limiter.admit_request(caller.tenant)?;
    validate_ref_name(&name).map_err(ApiError::from_invalid_input)?;
    let RefRequest { hash, if_version, request_id } =
        gateway.read_json(caller.tenant, body).await?;
    let request_id = request_id.map_or_else(rand::random, |text| {
        u128::from_le_bytes(
            *Kind::Blob.hash_bytes(text.as_bytes()).0.first_chunk().expect("32 bytes"),
        )
    });
    let update = RefUpdate { name, hash, if_version, request_id };
    let version = gateway.node.retention.set_ref(caller.tenant, update).await;
    Ok(Json(create_record(version.map_err(convert_error)?)))
}

/// List the versions of a ref, newest first
#[utoipa::path(
    get, path = "/v1/refs/{name}/versions", params(("name" = String, Path)),
    responses((status = 200, body = Vec<RefRecord>))
)]
async fn list_ref_versions(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(name): Path<String>,
) -> Result<Json<Vec<RefRecord>>> {
    validate_ref_name(&name).map_err(ApiError::from_invalid_input)?;
    let records =
        create_records(gateway.node.retention.list_ref_versions(caller.tenant, &name).await)?;
    if records.is_empty() { Err(create_not_found_error(&name)) } else { Ok(records) }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct VersionRange {
    /// The oldest version to delete. The default is 1.
    first: Option<u64>,
    /// The newest version to delete. The default is the newest.
    last: Option<u64>,
}

/// Delete versions of a ref, and get those that existed
#[utoipa::path(
    delete, path = "/v1/refs/{name}/versions", params(("name" = String, Path), VersionRange),
    responses((status = 200, body = Vec<RefRecord>))
)]
async fn delete_ref_versions(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(name): Path<String>,
    Query(VersionRange { first, last }): Query<VersionRange>,
) -> Result<Json<Vec<RefRecord>>> {
    caller.require_submitter()?;
    validate_ref_name(&name).map_err(ApiError::from_invalid_input)?;
    let numbers = first.unwrap_or(1)..=last.unwrap_or(u64::MAX);
    let versions = gateway.node.retention.delete_ref_versions(caller.tenant, &name, numbers).await;
    let records = create_records(versions)?;
    let is_known = gateway.node.control().get_refs(caller.tenant).names.contains_key(&*name);
    is_known.then_some(records).ok_or_else(|| create_not_found_error(&name))
}
