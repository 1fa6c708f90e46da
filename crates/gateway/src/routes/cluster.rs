//! Routes for the cluster's status and maintenance.

use crate::Gateway;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::{Path, Query};
use crate::health_survey::list_counters;
use axum::{Json, extract::State, http::StatusCode};
use hashfold_client::api::{
    ClusterStatus, ErrorCode, NodeCounters, StopVerdict, compute_members_digest,
};
use hashfold_control::{Command, ControlError, MembershipCommand, Rejection};
use hashfold_model::NodeIndex;
use hashfold_node::HealthReport;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(get_cluster_status))
        .routes(routes!(check_stop))
        .routes(routes!(acknowledge_loss))
        .routes(routes!(drain_node))
        .routes(routes!(remove_node))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct StatusParameters {
    /// Ask every member for its counters, and not only the answering node.
    survey: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct StopParameters {
    /// The node to stop. Without it, the verdict holds for any one node.
    node: Option<u32>,
    /// In place of `node`: the failure domain whose nodes all stop at once.
    failure_domain: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct DiskParameters {
    /// Rejects the request if the member has another incarnation, as its replacement has.
    incarnation: Option<u32>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct LossParameters {
    /// Rejects the request if a further disk was lost since the client read the members.
    members_digest: Option<u64>,
}

/// Keeps a delayed attempt of `command` from applying to the replacement of `node`.
fn guard_disk(node: NodeIndex, incarnation: Option<u32>, command: Command) -> Command {
    let expectation = |incarnation| MembershipCommand::ExpectDisk { disk: (node, incarnation) };
    let guard = incarnation.map(expectation).map(Command::Membership);
    Command::Batch(guard.into_iter().chain([command]).collect())
}

fn convert_report(node: NodeIndex, report: &HealthReport) -> NodeCounters {
    NodeCounters {
        node,
        is_ready: report.is_ready,
        is_healthy: report.is_healthy(),
        counters: list_counters(report),
        missing_objects: report.missing_hashes.clone(),
    }
}

/// List the cluster's members
#[utoipa::path(
    get, path = "/v1/cluster", params(StatusParameters),
    responses((status = 200, body = ClusterStatus))
)]
async fn get_cluster_status(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(StatusParameters { survey }): Query<StatusParameters>,
) -> Json<ClusterStatus> {
    let node = &gateway.node;
    let mut status = ClusterStatus {
        node: node.transport().get_local_index(),
        leader: node.control().get_status().leader,
        members: node.control().subscribe_view().borrow().members().to_vec(),
        removed_nodes: node.control().list_removed_members(),
        slow_nodes: node.control().get_slow_nodes(),
        health: Default::default(),
        reports: Vec::new(),
    };
    if caller.require_monitor().is_ok() {
        let mut reports = [(status.node, node.get_health_report())].into();
        if survey == Some(true) {
            let survey = node.maintenance.survey_health().await;
            (status.members, reports) = (survey.view.members().to_vec(), survey.reports);
        }
        status.health = reports.get(&status.node).map(list_counters).unwrap_or_default();
        status.reports =
            reports.iter().map(|(node, report)| convert_report(*node, report)).collect();
    }
    if !caller.is_operator() {
        status.members.iter_mut().for_each(|member| member.address.clear());
        status.reports.iter_mut().for_each(|report| report.missing_objects.clear());
    }
    Json(status)
}

/// Check whether a node or a failure domain can be lost without breaking a promise
#[utoipa::path(
    get, path = "/v1/cluster/ok-to-stop", params(StopParameters),
    responses((status = 200, body = StopVerdict))
)]
async fn check_stop(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(StopParameters { node, failure_domain }): Query<StopParameters>,
) -> Result<Json<StopVerdict>> {
    caller.require_monitor()?;
    let maintenance = &gateway.node.maintenance;
    let reasons = match failure_domain.as_deref() {
        None => maintenance.list_stop_blockers(node).await,
        Some(name) if name.is_empty() || node.is_some() => {
            return Err(ApiError::from_invalid_input(
                "failure_domain is empty, or node is set too",
            ));
        }
        Some(name) => maintenance.list_domain_stop_blockers(name).await,
    };
    let view = gateway.node.control().subscribe_view().borrow().clone();
    if let Some(node) = node.filter(|node| view.find_member(*node).is_none()) {
        return Err(ApiError::from(ControlError::from(Rejection::UnknownNode(node))));
    }
    if let Some(name) = failure_domain
        && !view.members().iter().any(|member| member.failure_domain == name)
    {
        let message = format!("no node has the failure domain {:?}", format!("{name:.200}"));
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    Ok(Json(StopVerdict { is_ok: reasons.is_empty(), reasons }))
}

/// Accept that the data of the lost ring segments is gone
#[utoipa::path(
    post, path = "/v1/cluster/acknowledge-loss", params(LossParameters),
    responses((status = 204, description = "`lost_segment_count` is 0 again"))
)]
async fn acknowledge_loss(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(LossParameters { members_digest }): Query<LossParameters>,
) -> Result<StatusCode> {
    caller.require_operator()?;
    gateway.node.control().wait_for_read_barrier().await?;
    let view = gateway.node.control().subscribe_view().borrow().clone();
    if members_digest.is_some_and(|digest| digest != compute_members_digest(view.members())) {
        return Err(ApiError::new(ErrorCode::Conflict, Rejection::StaleMembership));
    }
    gateway.node.maintenance.acknowledge_loss().await.map_err(|error| {
        ApiError::from(error)
            .with_message("the repair after the loss is not complete, or no majority is up")
    })?;
    // Afterwards, because this may need the removals that the acknowledgement permits.
    let restoration = gateway.node.storage.restore_unrecorded_objects().await;
    restoration.map_err(|error| ApiError::from_job_error(error, "the loss"))?;
    Ok(StatusCode::NO_CONTENT)
}

/// Move a node's replicas and steps to other nodes
#[utoipa::path(
    post, path = "/v1/nodes/{index}/drain", params(("index" = u32, Path), DiskParameters),
    responses((status = 202, description = "The node is draining"))
)]
async fn drain_node(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(node): Path<u32>,
    Query(DiskParameters { incarnation }): Query<DiskParameters>,
) -> Result<StatusCode> {
    caller.require_operator()?;
    caller
        .propose_command(&gateway, guard_disk(node, incarnation, Command::Drain { node }))
        .await?;
    Ok(StatusCode::ACCEPTED)
}

/// Drain a node, and then remove it from the cluster
#[utoipa::path(
    delete, path = "/v1/nodes/{index}", params(("index" = u32, Path), DiskParameters),
    responses((status = 202, description = "The node leaves once no accepted job depends on it"))
)]
async fn remove_node(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(node): Path<u32>,
    Query(DiskParameters { incarnation }): Query<DiskParameters>,
) -> Result<StatusCode> {
    caller.require_operator()?;
    caller
        .propose_command(&gateway, guard_disk(node, incarnation, Command::Remove { node }))
        .await?;
    Ok(StatusCode::ACCEPTED)
}
