//! Routes for the continuous backup, and the delay of results by a synchronous one.

use crate::Gateway;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::Query;
use axum::extract::{Request, State};
use axum::{Json, body::Body, middleware::Next, response::Response};
use hashfold_backup::Backup;
use hashfold_client::api::{
    BackupDestination, BackupRequest, BackupStatus, ErrorCode, RestoreRecord,
};
use hashfold_control::{BackupSettings, BackupState, Command};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(get_backup_status, set_backup))
}

/// For the routes whose responses may show a result.
pub async fn wait_for_synchronous_backup(
    State(gateway): State<Gateway>,
    request: Request,
    next: Next,
) -> Result<Response> {
    let response = next.run(request).await;
    if let Some(backup) = &gateway.options.backup {
        backup.wait_for_publications().await?;
    }
    Ok(response)
}

fn get_backup(gateway: &Gateway) -> Result<&Backup> {
    let backup = gateway.options.backup.as_deref();
    backup.ok_or_else(|| ApiError::new(ErrorCode::NotFound, "this node has no backup service"))
}

fn describe_settings(gateway: &Gateway, state: &BackupState) -> Result<BackupStatus> {
    let (backup, registry) = (get_backup(gateway)?, gateway.node.control().get_loss_registry()?);
    let mut status = BackupStatus { version: state.version, ..BackupStatus::default() };
    status.restore = state.origin.as_ref().map(|origin| RestoreRecord {
        complete_through_ms: origin.complete_through_ms,
        lost_object_count: origin.lost_object_count.unwrap_or(0),
        has_lost_segments: !registry.lost_segments.is_empty(),
    });
    if let Some(settings) = &state.settings {
        let description = backup.options.decrypt_destination(&settings.destination)?;
        let BackupDestination { bucket, prefix } =
            serde_json::from_slice(&description).map_err(ApiError::from_invalid_input)?;
        status.url = Some(bucket.format_url(&prefix));
        status.is_synchronous = settings.is_synchronous;
    }
    Ok(status)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct StatusQuery {
    /// The default is true. With false, the status has only the settings and `restore`.
    wait: Option<bool>,
}

/// Wait a few seconds for the backup to become current, and read its status
#[utoipa::path(
    get, path = "/v1/backup", params(StatusQuery), responses((status = 200, body = BackupStatus))
)]
async fn get_backup_status(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(query): Query<StatusQuery>,
) -> Result<Json<BackupStatus>> {
    caller.require_monitor()?;
    let (backup, control) = (get_backup(&gateway)?, gateway.node.control());
    control.wait_for_read_barrier().await?;
    let state = control.get_backup_state();
    let mut status = describe_settings(&gateway, &state)?;
    if let Some(settings) = state.settings.as_ref().filter(|_| query.wait.unwrap_or(true)) {
        let (is_current, progress) = backup.read_progress(&settings.destination).await?;
        (status.is_current, status.error) = (is_current, progress.error);
        status.complete_through_ms = progress.complete_through_ms;
        status.lost_object_count = progress.lost_object_count;
    }
    Ok(Json(status))
}

/// Start, change or stop the backup
#[utoipa::path(
    put, path = "/v1/backup", request_body = BackupRequest,
    responses((status = 200, body = BackupStatus))
)]
async fn set_backup(
    State(gateway): State<Gateway>,
    caller: Caller,
    body: Body,
) -> Result<Json<BackupStatus>> {
    caller.require_operator()?;
    let (backup, control) = (get_backup(&gateway)?, gateway.node.control());
    let BackupRequest { version, destination, is_synchronous } =
        gateway.read_json(caller.tenant, body).await?;
    let mut settings = None;
    if let Some(destination) = destination {
        let description = serde_json::to_vec(&destination).expect("it has only string keys");
        let destination = backup.options.encrypt_destination(&description);
        backup.check_destination(&destination).await?;
        settings = Some(BackupSettings { destination, is_synchronous });
    }
    let command = Command::SetBackup { replaced_version: version, settings: settings.clone() };
    caller.propose_command(&gateway, command).await?;
    // Afterwards, no node returns a result without waiting for a synchronous backup.
    control.wait_for_propagation().await;
    let state = control.get_backup_state();
    if state.settings != settings {
        let message = format!("version is {version}, but the backup has {}", state.version);
        return Err(ApiError::new(ErrorCode::Conflict, message));
    }
    describe_settings(&gateway, &state).map(Json)
}
