//! Routes that share a job with another tenant.

use super::jobs::convert_error;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::{Path, Query};
use crate::{Gateway, GatewayState};
use axum::{Json, extract::State};
use hashfold_client::api::{ErrorCode, ShareList, ShareRecord, UnshareRecord};
use hashfold_control::Share;
use hashfold_model::{JobId, TenantId};
use hashfold_node::{JobError, JobOptions, JobStatus};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

/// The end of the year 9999, after which no date can be printed.
const MAX_EXPIRY_MS: u64 = 253_402_300_799_000;

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(list_shares)).routes(routes!(share_job, unshare_job))
}

impl GatewayState {
    /// Like [`Self::resolve_job`], also for a job that is shared with the caller. The last value is the
    /// tenant as which the caller reads the job's graph and outputs: the operator reads only its own.
    pub(super) async fn resolve_readable_job(
        &self,
        caller: Caller,
        job: JobId,
    ) -> Result<(TenantId, JobId, TenantId)> {
        let resolved = self.resolve_job(caller, job).await;
        if !resolved.as_ref().is_ok_and(|(tenant, _)| *tenant == caller.tenant) {
            match self.find_shared_jobs(caller.tenant, job).await?[..] {
                [] => {}
                [(owner, stored_id)] => return Ok((owner, stored_id, owner)),
                // Only concurrent calls of `share_job` cause this.
                _ => {
                    let message = format!("several tenants have shared a job with the ID {job}");
                    return Err(ApiError::new(ErrorCode::Conflict, message));
                }
            }
        }
        resolved.map(|(tenant, stored_id)| (tenant, stored_id, caller.tenant))
    }

    /// The owner and the stored ID of each job with the ID `job` that is shared with `recipient`.
    /// A job ID is unique only within its tenant.
    async fn find_shared_jobs(
        &self,
        recipient: TenantId,
        job: JobId,
    ) -> Result<Vec<(TenantId, JobId)>> {
        let entries = self.node.storage.list_shared_entries(recipient).await;
        let entries = entries.map_err(convert_error(job))?.into_iter();
        let matches = entries.filter(|entry| JobOptions::get_requested_id(entry) == job);
        Ok(matches.map(|entry| (entry.spec.tenant, entry.id)).collect())
    }

    /// The share, without an expiry, that a request's path names.
    async fn resolve_share(
        &self,
        caller: Caller,
        SharePath { job, name }: &SharePath,
    ) -> Result<Share> {
        let (owner, job, _) = self.resolve_readable_job(caller, *job).await?;
        self.node.control().wait_for_read_barrier().await?;
        let recipient = self.node.control().find_tenant(name).ok_or_else(|| {
            ApiError::new(ErrorCode::NotFound, format!("tenant \"{name:.80}\" was not found"))
        })?;
        Ok(Share { owner, job, recipient: recipient.id, expires_at_ms: None })
    }

    fn describe_share(
        &self,
        Share { owner, job, recipient, expires_at_ms }: Share,
    ) -> Result<ShareRecord> {
        let control = self.node.control();
        let entry = control.get_job(job)?.ok_or_else(|| convert_error(job)(JobError::NotFound))?;
        let get_name = |id| control.get_tenant(id).map(|tenant| tenant.name).unwrap_or_default();
        Ok(ShareRecord {
            job: JobOptions::get_requested_id(&entry),
            owner: get_name(owner),
            recipient: get_name(recipient),
            label: JobStatus::from_entry(&entry).label,
            expires_at_ms,
        })
    }
}

/// List the shares that the tenant gives and receives
#[utoipa::path(get, path = "/v1/shares", responses((status = 200, body = ShareList)))]
async fn list_shares(State(gateway): State<Gateway>, caller: Caller) -> Result<Json<ShareList>> {
    let shares = gateway.node.storage.read_current_shares(caller.tenant).await;
    let shares = shares.map_err(ApiError::from_unavailability)?;
    let visible = shares.iterate_owned(caller.tenant).chain(shares.iterate_received(caller.tenant));
    let records = visible.map(|share| gateway.describe_share(share));
    let revision = shares.get_revision(caller.tenant);
    Ok(Json(ShareList { revision, shares: records.collect::<Result<_>>()? }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct SharePath {
    #[param(value_type = String)]
    job: JobId,
    /// The recipient.
    name: String,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ShareParameters {
    /// Ends the share this long from now. The default is never.
    expire_after_ms: Option<u64>,
    /// From `GET /v1/shares`. The status is 409 if it has changed, so a delayed attempt has no effect.
    revision: Option<u64>,
}

/// Let another tenant read, verify and build on a finished job
#[utoipa::path(
    put, path = "/v1/jobs/{job}/shares/{name}",
    params(SharePath, ShareParameters),
    responses((status = 200, body = ShareRecord))
)]
async fn share_job(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(path): Path<SharePath>,
    Query(ShareParameters { expire_after_ms, revision }): Query<ShareParameters>,
) -> Result<Json<ShareRecord>> {
    caller.require_submitter()?;
    gateway.write_limiter.admit_request(caller.tenant)?;
    let mut share = gateway.resolve_share(caller, &path).await?;
    let (Share { owner, recipient, .. }, SharePath { job, name }) = (share, path);
    if owner != caller.tenant {
        return Err(ApiError::new(
            ErrorCode::Forbidden,
            "permission denied: only its owner can share a job",
        ));
    }
    if recipient == owner {
        return Err(ApiError::from_invalid_input(format!("tenant {name} owns the job")));
    }
    if gateway.find_shared_jobs(recipient, job).await?.iter().any(|(other, _)| *other != owner) {
        let message = format!("another tenant has shared a job with the ID {job} with {name}");
        return Err(ApiError::new(ErrorCode::Conflict, message));
    }
    gateway.node.synchronize_clock().await;
    let now_ms = gateway.node.read_clock_ms();
    share.expires_at_ms =
        expire_after_ms.map(|duration_ms| now_ms.saturating_add(duration_ms).min(MAX_EXPIRY_MS));
    gateway.node.retention.share_job(share, revision).await.map_err(convert_error(job))?;
    gateway.describe_share(share).map(Json)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct UnshareParameters {
    /// As for `PUT`.
    revision: Option<u64>,
}

/// End a share, as its owner or its recipient
#[utoipa::path(
    delete, path = "/v1/jobs/{job}/shares/{name}",
    params(SharePath, UnshareParameters),
    responses((status = 200, body = UnshareRecord))
)]
async fn unshare_job(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(path): Path<SharePath>,
    Query(UnshareParameters { revision }): Query<UnshareParameters>,
) -> Result<Json<UnshareRecord>> {
    caller.require_submitter()?;
    let share = gateway.resolve_share(caller, &path).await?;
    let (Share { owner, recipient, .. }, SharePath { job, name }) = (share, path);
    if owner != caller.tenant && recipient != caller.tenant {
        let message = "permission denied: only its owner or its recipient can end a share";
        return Err(ApiError::new(ErrorCode::Forbidden, message));
    }
    let ending = gateway
        .node
        .retention
        .unshare_job(share, revision.map(|revision| (caller.tenant, revision)));
    Ok(Json(UnshareRecord {
        job,
        recipient: name,
        was_shared: ending.await.map_err(convert_error(job))?,
    }))
}
