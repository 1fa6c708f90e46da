//! Routes for the continuous backup, and the delay of results by a synchronous one.

use crate::Gateway;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::Query;
use axum::extract::{Request, State};
use axum::{Json, body::Body, middleware::Next, response::Response};
use hashfold_backup::{Backup, PruneRequest, PruneStatus};
use hashfold_client::api::{
    BackupDestination, BackupPruneRequest, BackupPruneStatus, BackupRequest, BackupStatus,
    ErrorCode, RestoreRecord,
};
use hashfold_control::{BackupSettings, BackupState, Command};
use serde::Deserialize;
use std::time::Duration;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(get_backup_status, set_backup))
        .routes(routes!(prune_backup))
}

/// For the routes whose responses may show a result.
pub async fn wait_for_synchronous_backup(
    State(gateway): State<Gateway>,
    caller: Caller,
    request: Request,
    next: Next,
) -> Result<Response> {
    let response = next.run(request).await;
    if let Some(backup) = &gateway.options.backup {
        backup.wait_for_publications(caller.tenant).await?;
    }
    Ok(response)
}

fn get_backup(gateway: &Gateway) -> Result<&Backup> {
    let backup = gateway.options.backup.as_deref();
    backup.ok_or_else(|| ApiError::new(ErrorCode::NotFound, "this node has no backup service"))
}

fn encrypt_destination(backup: &Backup, destination: &BackupDestination) -> bytes::Bytes {
    let description = serde_json::to_vec(destination).expect("it has only string keys");
    backup.options.encrypt_destination(&description)
}

fn decrypt_destination(backup: &Backup, settings: &BackupSettings) -> Result<BackupDestination> {
    let description = backup.options.decrypt_destination(&settings.destination)?;
    serde_json::from_slice(&description).map_err(ApiError::from_invalid_input)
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
        let BackupDestination { bucket, prefix, .. } = decrypt_destination(backup, settings)?;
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
        (status.is_current, status.error) = (is_current, progress.error.map(|e| e.to_string()));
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
        let destination = encrypt_destination(backup, &destination);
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

/// Start a prune of the backup, or wait a few seconds for its end
#[utoipa::path(
    post, path = "/v1/backup/prune", request_body = BackupPruneRequest,
    responses((status = 200, body = BackupPruneStatus))
)]
async fn prune_backup(
    State(gateway): State<Gateway>,
    caller: Caller,
    body: Body,
) -> Result<Json<BackupPruneStatus>> {
    caller.require_operator()?;
    let (backup, control) = (get_backup(&gateway)?, gateway.node.control());
    let BackupPruneRequest { id, keep_ms, credentials } =
        gateway.read_json(caller.tenant, body).await?;
    control.wait_for_read_barrier().await?;
    let settings = control.get_backup_state().settings.clone().ok_or_else(|| {
        ApiError::from_invalid_input(
            "no backup runs, and only the cluster that writes a backup can prune it",
        )
    })?;
    let mut deletion_destination = decrypt_destination(backup, &settings)?;
    if credentials.is_some() {
        deletion_destination.bucket.credentials = credentials;
        deletion_destination.credentials_file = None;
    }
    let request = PruneRequest {
        id,
        keep: Duration::from_millis(keep_ms),
        destination: settings.destination,
        deletion_destination: encrypt_destination(backup, &deletion_destination),
    };
    Ok(Json(match backup.prune(request).await? {
        PruneStatus::Unfinished { delay_cause } => {
            BackupPruneStatus { error: delay_cause, ..<_>::default() }
        }
        PruneStatus::Finished { deleted_file_count } => {
            BackupPruneStatus { is_finished: true, deleted_file_count, error: None }
        }
    }))
}
