//! Routes that show where a job's time went and how the nodes fare.

use super::jobs::convert_error;
use crate::Gateway;
use crate::authentication::{Caller, identify_caller_locally};
use crate::error::Result;
use crate::extract::Path;
use axum::http::{HeaderMap, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::{Json, extract::State};
use hashfold_client::api::{
    Availability, NodeHealth, NodeTotals, SlotTime, Timeline, TimelineInterval,
};
use hashfold_control::ControlError;
use hashfold_model::JobId;
use hashfold_node::{self as node, TimelineSample};
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(get_job_timeline))
        .routes(routes!(list_node_health))
        .routes(routes!(get_availability))
}

/// These check the token themselves, and answer while the node is not ready.
pub fn create_local_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(get_metrics))
}

/// Turns cumulative samples into intervals. A report can arrive late, so whatever exceeds an
/// interval's capacity moves to the intervals before it.
fn compute_intervals(
    samples: &[TimelineSample],
    unknown_us: u64,
    slot_count: u64,
) -> Vec<TimelineInterval> {
    // A sample assumes that running steps go on, and a later one may show that they did not.
    let mut samples = samples.to_vec();
    for index in (1..samples.len()).rev() {
        samples[index - 1].executing_us =
            samples[index - 1].executing_us.min(samples[index].executing_us);
    }
    let (mut executing_us, mut waiting_us, mut queued_us) = (0, 0, 0);
    let mut intervals = Vec::with_capacity(samples.len());
    for (index, sample) in samples.iter().enumerate().rev() {
        let previous = index.checked_sub(1).map(|index| samples[index]).unwrap_or_default();
        executing_us += sample.executing_us.saturating_sub(previous.executing_us);
        waiting_us += sample.waiting_us.saturating_sub(previous.waiting_us);
        queued_us += sample.queued_us.saturating_sub(previous.queued_us);
        let (start_us, end_us) = (previous.elapsed_us.max(unknown_us), sample.elapsed_us);
        if end_us <= start_us {
            continue;
        }
        let capacity_us = (end_us - start_us) * slot_count;
        let executed_us = executing_us.min(capacity_us);
        let time = SlotTime::new(
            executed_us,
            waiting_us.min(capacity_us - executed_us),
            queued_us,
            capacity_us,
        );
        executing_us -= time.executing_us;
        waiting_us -= time.waiting_us;
        queued_us -= time.queued_us;
        let finished_step_count = sample.finished_step_count;
        intervals.push(TimelineInterval { start_us, end_us, time, finished_step_count });
    }
    intervals.reverse();
    intervals
}

fn convert_timeline(timeline: node::Timeline) -> Timeline {
    let node::Timeline { slot_count, planning_us, duration_us, unknown_us, samples, nodes } =
        timeline;
    let known_us = duration_us.saturating_sub(unknown_us);
    let nodes = nodes.iter().map(|totals| NodeTotals {
        node: totals.node,
        slot_count: totals.slot_count,
        execution_count: totals.execution_count,
        time: SlotTime::new(
            totals.executing_us,
            totals.waiting_us,
            totals.queued_us,
            known_us * u64::from(totals.slot_count),
        ),
        transferred_bytes: totals.transferred_bytes,
    });
    let nodes: Vec<_> = nodes.collect();
    let executing_us = nodes.iter().map(|node| node.time.executing_us).sum();
    let waiting_us = nodes.iter().map(|node| node.time.waiting_us).sum();
    let queued_us = nodes.iter().map(|node| node.time.queued_us).sum();
    Timeline {
        slot_count,
        planning_us,
        duration_us,
        unknown_us,
        totals: SlotTime::new(executing_us, waiting_us, queued_us, known_us * slot_count),
        intervals: compute_intervals(&samples, unknown_us, slot_count),
        nodes,
    }
}

/// Get where a job's slot time went, over time and by node
#[utoipa::path(
    get, path = "/v1/jobs/{job}/timeline", params(("job" = String, Path)),
    responses((status = 200, body = Timeline))
)]
async fn get_job_timeline(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(job): Path<JobId>,
) -> Result<Json<Timeline>> {
    let (tenant, stored_id, _) = gateway.resolve_readable_job(caller, job).await?;
    let timeline = gateway.node.jobs.get_job_timeline(tenant, stored_id).await;
    Ok(Json(convert_timeline(timeline.map_err(convert_error(job))?)))
}

/// List the load and replication state of every node that answers
#[utoipa::path(get, path = "/v1/nodes", responses((status = 200, body = Vec<NodeHealth>)))]
async fn list_node_health(
    State(gateway): State<Gateway>,
    caller: Caller,
) -> Result<Json<Vec<NodeHealth>>> {
    caller.require_monitor()?;
    Ok(Json(gateway.health_survey.list_health(&gateway.node).await))
}

/// Estimate how much of the stored data cannot be read
#[utoipa::path(get, path = "/v1/availability", responses((status = 200, body = Availability)))]
async fn get_availability(
    State(gateway): State<Gateway>,
    caller: Caller,
) -> Result<Json<Availability>> {
    caller.require_monitor()?;
    let shares = gateway.node.maintenance.estimate_unavailable_shares();
    let shares = shares.ok_or(ControlError::Unavailable)?;
    Ok(Json(Availability {
        unavailable_replica_share: shares.replicas,
        lost_replica_share: shares.lost_replicas,
        unavailable_stripe_share: shares.stripes,
    }))
}

/// Get this node's metrics, also while it is not ready
#[utoipa::path(
    get, path = "/metrics",
    responses((status = 200, body = String, content_type = "application/openmetrics-text"))
)]
async fn get_metrics(State(gateway): State<Gateway>, headers: HeaderMap) -> Result<Response> {
    identify_caller_locally(&gateway, &headers).await?.require_monitor()?;
    let media_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    let text = gateway.metrics.encode_text(&gateway.node, gateway.options.backup.as_deref());
    Ok(([(CONTENT_TYPE, media_type)], text).into_response())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_report_fills_the_intervals_before_it() {
        let samples =
            [(10, 0, 4), (20, 0, 4), (30, 25, 4)].map(|(elapsed_us, executing_us, waiting_us)| {
                TimelineSample { elapsed_us, executing_us, waiting_us, ..TimelineSample::default() }
            });
        let times = compute_intervals(&samples, 0, 1).into_iter().map(|interval| interval.time);
        let times: Vec<_> =
            times.map(|time| (time.executing_us, time.waiting_us, time.idle_us)).collect();
        assert_eq!(times, [(5, 4, 1), (10, 0, 0), (10, 0, 0)]);
    }
}
