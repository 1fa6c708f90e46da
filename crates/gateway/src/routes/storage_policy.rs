//! Routes for the choice between replicas and stripes.

use crate::Gateway;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use axum::{Json, body::Body, extract::State};
use hashfold_client::api::{ErrorCode, StoragePolicyRecord};
use hashfold_control::Command;
use hashfold_model::StoragePolicy;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(get_storage_policy, set_storage_policy))
}

fn convert_policy((version, policy): (u64, StoragePolicy)) -> Json<StoragePolicyRecord> {
    let StoragePolicy { uploads, results, converts_existing, min_striped_bytes, .. } = policy;
    Json(StoragePolicyRecord { version, uploads, results, converts_existing, min_striped_bytes })
}

/// Read which blobs are striped
#[utoipa::path(
    get, path = "/v1/cluster/storage-policy",
    responses((status = 200, body = StoragePolicyRecord))
)]
async fn get_storage_policy(
    State(gateway): State<Gateway>,
    caller: Caller,
) -> Result<Json<StoragePolicyRecord>> {
    caller.require_monitor()?;
    gateway.node.control().wait_for_read_barrier().await?;
    Ok(convert_policy(gateway.node.control().get_storage_policy()))
}

/// Choose which blobs are striped
#[utoipa::path(
    put, path = "/v1/cluster/storage-policy", request_body = StoragePolicyRecord,
    responses((status = 200, body = StoragePolicyRecord))
)]
async fn set_storage_policy(
    State(gateway): State<Gateway>,
    caller: Caller,
    body: Body,
) -> Result<Json<StoragePolicyRecord>> {
    caller.require_operator()?;
    let StoragePolicyRecord { version, uploads, results, converts_existing, min_striped_bytes } =
        gateway.read_json(caller.tenant, body).await?;
    if min_striped_bytes < StoragePolicy::MIN_THRESHOLD_BYTES {
        return Err(ApiError::from_invalid_input(format!(
            "min_striped_bytes is {min_striped_bytes}, expected at least {}",
            StoragePolicy::MIN_THRESHOLD_BYTES
        )));
    }
    let policy = StoragePolicy {
        uploads,
        results,
        converts_existing,
        min_striped_bytes,
        ..Default::default()
    };
    let command = Command::SetStoragePolicy { replaced_version: version, policy };
    caller.propose_command(&gateway, command).await?;
    let control = gateway.node.control();
    control.wait_for_propagation().await;
    let (current_version, current_policy) = control.get_storage_policy();
    if current_policy != policy {
        let message = format!("version is {version}, but the storage policy has {current_version}");
        return Err(ApiError::new(ErrorCode::Conflict, message));
    }
    Ok(convert_policy((current_version, current_policy)))
}
