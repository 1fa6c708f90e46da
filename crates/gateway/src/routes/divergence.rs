//! Routes for the operator's decision after the control log has lost entries.

use crate::Gateway;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use axum::{Json, body::Body, extract::State, http::StatusCode};
use hashfold_client::api::{
    DisputedUpload, DivergenceAcknowledgement, DivergenceResolution, DivergenceStatus,
};
use hashfold_model::Handle;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(get_divergence)).routes(routes!(acknowledge_divergence))
}

/// List the uploads that are disputed because the control log has lost entries
#[utoipa::path(
    get, path = "/v1/cluster/divergence",
    responses((status = 200, body = DivergenceStatus))
)]
async fn get_divergence(
    State(gateway): State<Gateway>,
    caller: Caller,
) -> Result<Json<DivergenceStatus>> {
    caller.require_operator()?;
    let (listing, control) =
        (gateway.node.retention.list_disputed_uploads(), gateway.node.control());
    let (report_count, uploads) =
        listing.await.map_err(|error| ApiError::from_job_error(error, "the divergence"))?;
    let convert_upload = |(tenant, Handle { hash, size, .. })| {
        Some(DisputedUpload { tenant: control.get_tenant(tenant)?.name.clone(), hash, size })
    };
    let disputed_uploads = uploads.into_iter().filter_map(convert_upload).collect();
    Ok(Json(DivergenceStatus {
        is_open: control.has_open_divergence(),
        report_count,
        disputed_uploads,
    }))
}

/// Restore or give up the disputed uploads, and let the nodes collect removed objects again
#[utoipa::path(
    post, path = "/v1/cluster/acknowledge-divergence", request_body = DivergenceAcknowledgement,
    responses((status = 204, description = "`open_divergence_count` is 0 again"))
)]
async fn acknowledge_divergence(
    State(gateway): State<Gateway>,
    caller: Caller,
    body: Body,
) -> Result<StatusCode> {
    caller.require_operator()?;
    let DivergenceAcknowledgement { report_count, keep } =
        gateway.read_json(caller.tenant, body).await?;
    let keeps_uploads = keep == DivergenceResolution::Uploads;
    let result = gateway.node.retention.acknowledge_divergence(report_count, keeps_uploads).await;
    result.map_err(|error| ApiError::from_job_error(error, "the divergence"))?;
    gateway.node.control().wait_for_propagation().await;
    Ok(StatusCode::NO_CONTENT)
}
