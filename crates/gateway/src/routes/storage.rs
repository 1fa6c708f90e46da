//! Routes that measure, delete and release what a tenant stores.

use super::jobs::convert_error;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::{Path, Query};
use crate::{Gateway, GatewayState};
use axum::{Json, body::Body, extract::State};
use hashfold_client::api::{
    DeletionRecord, DeletionState, EpochRecord, ErrorCode, ReleaseRecord, StorageRecord, binary,
};
use hashfold_control::EpochToken;
use hashfold_model::{Hash, JobId};
use hashfold_node::DeletionStatus;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(get_storage))
        .routes(routes!(delete_object))
        .routes(routes!(delete_objects))
        .routes(routes!(get_removal_epoch))
        .routes(routes!(release_job))
}

/// Get the total size of the tenant's distinct objects
#[utoipa::path(get, path = "/v1/storage", responses((status = 200, body = StorageRecord)))]
async fn get_storage(
    State(gateway): State<Gateway>,
    caller: Caller,
) -> Result<Json<StorageRecord>> {
    let stored_bytes = gateway.node.replication().measure_stored_bytes(caller.tenant).await;
    let tenant = gateway.node.control().get_tenant(caller.tenant);
    Ok(Json(StorageRecord {
        stored_bytes: stored_bytes.map_err(ApiError::from_unavailability)?,
        quota_bytes: tenant.and_then(|tenant| tenant.quotas.storage_bytes),
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct DeletionParameters {
    /// Also delete everything that a tree reaches and nothing else needs.
    #[serde(default)]
    recursive: bool,
    /// From `GET /v1/storage/epoch`. If every attempt of a deletion passes the same one, an attempt
    /// that is delayed beyond the confirmed one cannot delete a later upload.
    epoch: Option<u64>,
}

/// Get a number that orders an upload or a deletion with the tenant's later requests
#[utoipa::path(get, path = "/v1/storage/epoch", responses((status = 200, body = EpochRecord)))]
async fn get_removal_epoch(
    State(gateway): State<Gateway>,
    caller: Caller,
) -> Result<Json<EpochRecord>> {
    let token = gateway.node.retention.issue_epoch_token(caller.tenant).await;
    Ok(Json(EpochRecord { epoch: token.map_err(ApiError::from_unavailability)?.0 }))
}

/// Give up a finished job's results and inputs
#[utoipa::path(
    post, path = "/v1/jobs/{job}/release", params(("job" = String, Path)),
    responses((status = 200, body = ReleaseRecord))
)]
async fn release_job(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(job): Path<JobId>,
) -> Result<Json<ReleaseRecord>> {
    caller.require_submitter()?;
    let (_, stored_id) = gateway.resolve_job(caller, job).await?;
    let result = gateway.node.retention.release_job(caller.tenant, stored_id).await;
    let removed_bytes = result.map_err(convert_error(job))?;
    let is_deferred = !gateway.node.control().is_job_released(caller.tenant, stored_id)?;
    Ok(Json(ReleaseRecord { job, removed_bytes, is_deferred }))
}

fn create_record(
    gateway: &GatewayState,
    caller: Caller,
    (hash, status): (Hash, DeletionStatus),
) -> DeletionRecord {
    let (status, reason) = match status {
        DeletionStatus::Deleted => (DeletionState::Deleted, None),
        DeletionStatus::NotFound => (DeletionState::NotFound, None),
        DeletionStatus::Result(job) => {
            (DeletionState::Kept, Some(format!("job {job} returned it")))
        }
        DeletionStatus::UsedByJob(job) => {
            (DeletionState::Kept, Some(format!("job {job} depends on it")))
        }
        DeletionStatus::UploadedLater => {
            (DeletionState::Kept, Some("it was uploaded again during the deletion".into()))
        }
        DeletionStatus::NamedByRef(ordinal) => {
            let reason = match gateway.node.control().read_ref_root(caller.tenant, ordinal) {
                Ok(version) => format!("ref {}@{} names it", version.name, version.number),
                Err(_) => "a ref names it".into(),
            };
            (DeletionState::Kept, Some(reason))
        }
        DeletionStatus::EntryOf(tree) => {
            (DeletionState::Kept, Some(format!("tree {tree} contains it")))
        }
    };
    let reason = reason.map(|reason| gateway.translate_job_ids(caller, &reason));
    DeletionRecord { hash, status, reason }
}

impl GatewayState {
    async fn delete_uploads(
        &self,
        caller: Caller,
        hashes: Vec<Hash>,
        DeletionParameters { recursive, epoch }: DeletionParameters,
    ) -> Result<Vec<DeletionRecord>> {
        let (retention, tenant) = (&self.node.retention, caller.tenant);
        let deleting = async {
            let max_epoch = match epoch {
                Some(token) => {
                    Some(retention.resolve_epoch_token(tenant, EpochToken(token)).await?)
                }
                None => None,
            };
            retention.delete_uploads(tenant, hashes, recursive, max_epoch).await
        };
        let statuses =
            deleting.await.map_err(|error| ApiError::from_job_error(error, "the tenant"))?;
        Ok(statuses.into_iter().map(|status| create_record(self, caller, status)).collect())
    }
}

/// Delete an upload unless a job or a tree depends on it
#[utoipa::path(
    delete, path = "/v1/objects/{hash}", params(("hash" = String, Path), DeletionParameters),
    responses((status = 200, body = Vec<DeletionRecord>, description = "The object, then its entries"))
)]
async fn delete_object(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(hash): Path<Hash>,
    Query(parameters): Query<DeletionParameters>,
) -> Result<Json<Vec<DeletionRecord>>> {
    caller.require_submitter()?;
    let records = gateway.delete_uploads(caller, vec![hash], parameters).await?;
    match records.first() {
        Some(DeletionRecord { status: DeletionState::Deleted, .. }) => Ok(Json(records)),
        Some(DeletionRecord { reason: Some(reason), .. }) => {
            Err(ApiError::new(ErrorCode::Conflict, format!("object {hash} is kept: {reason}")))
        }
        _ => Err(ApiError::new(ErrorCode::NotFound, format!("object {hash} was not found"))),
    }
}

/// Delete those of a list of uploads that can be deleted
#[utoipa::path(
    post, path = "/v1/objects/delete", params(DeletionParameters),
    request_body(content = String, content_type = "application/vnd.hashfold.binary"),
    responses((status = 200, body = Vec<DeletionRecord>))
)]
async fn delete_objects(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(parameters): Query<DeletionParameters>,
    body: Body,
) -> Result<Json<Vec<DeletionRecord>>> {
    caller.require_submitter()?;
    let hashes = gateway.read_hashes(caller.tenant, body, binary::MAX_HASH_COUNT).await?;
    gateway.delete_uploads(caller, hashes, parameters).await.map(Json)
}
