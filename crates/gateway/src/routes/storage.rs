//! Routes that measure and delete what a tenant stores.

use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::{Path, Query};
use crate::{Gateway, GatewayState};
use axum::{Json, body::Body, extract::State};
use hashfold_client::api::{DeletionRecord, DeletionState, ErrorCode, StorageRecord, binary};
use hashfold_model::Hash;
use hashfold_replication::DeletionStatus;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(get_storage))
        .routes(routes!(delete_object))
        .routes(routes!(delete_objects))
}

/// Get the total size of the tenant's distinct blobs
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
}

fn create_record((hash, status): (Hash, DeletionStatus)) -> DeletionRecord {
    let (status, reason) = match status {
        DeletionStatus::Deleted => (DeletionState::Deleted, None),
        DeletionStatus::NotFound => (DeletionState::NotFound, None),
        DeletionStatus::Result => (DeletionState::Kept, Some("a job returned it".into())),
        DeletionStatus::UsedByJob => (
            DeletionState::Kept,
            Some("an unfinished job or a returned result depends on it".into()),
        ),
        DeletionStatus::EntryOf(tree) => {
            (DeletionState::Kept, Some(format!("tree {tree} contains it")))
        }
    };
    DeletionRecord { hash, status, reason }
}

impl GatewayState {
    async fn delete_uploads(
        &self,
        caller: Caller,
        hashes: Vec<Hash>,
        is_recursive: bool,
    ) -> Result<Vec<DeletionRecord>> {
        let plan = self.node.delete_uploads(caller.tenant, hashes, is_recursive).await;
        let plan = plan.map_err(|error| ApiError::from_job_error(error, "the tenant"))?;
        Ok(plan.statuses.into_iter().map(create_record).collect())
    }
}

/// Delete an upload unless a returned result, an unfinished job or a tree depends on it
#[utoipa::path(
    delete, path = "/v1/objects/{hash}", params(("hash" = String, Path), DeletionParameters),
    responses((status = 200, body = Vec<DeletionRecord>, description = "The object, then its entries"))
)]
async fn delete_object(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(hash): Path<Hash>,
    Query(DeletionParameters { recursive }): Query<DeletionParameters>,
) -> Result<Json<Vec<DeletionRecord>>> {
    caller.require_submitter()?;
    let records = gateway.delete_uploads(caller, vec![hash], recursive).await?;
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
    Query(DeletionParameters { recursive }): Query<DeletionParameters>,
    body: Body,
) -> Result<Json<Vec<DeletionRecord>>> {
    caller.require_submitter()?;
    let hashes = gateway.read_hashes(body, binary::MAX_HASH_COUNT).await?;
    gateway.delete_uploads(caller, hashes, recursive).await.map(Json)
}
