//! Estimates before a job, and the bill after it.

use super::job_list::Match;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::{Formats, Query, create_binary_response};
use crate::{Gateway, GatewayState};
use axum::{Json, body::Body, extract::State, response::Response};
use bytes::Bytes;
use futures::StreamExt;
use hashfold_client::api::binary;
use hashfold_client::api::{
    Estimate, JobQuery, JobUsage, ListedJob, ProcedureUsage, StepEstimate, WaivedUsage,
};
use hashfold_client::graph_file::Retention;
use hashfold_model::{Graph, GraphError, Hash, Map};
use hashfold_node as node;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

const CONCURRENT_REPORT_COUNT: usize = 8;

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(estimate_job)).routes(routes!(get_usage))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct EstimateParameters {
    #[param(inline)]
    retain: Option<Retention>,
    /// The number of lines `HASH BYTES` that precede the graph, for objects that may be missing.
    size_count: Option<usize>,
}

/// Removes the first `count` lines from `body`.
fn split_off_sizes(body: &mut Bytes, count: usize) -> Result<Map<Hash, u64>> {
    let mut split_off_line = || {
        let line = body.split_to(body.iter().position(|byte| *byte == b'\n')? + 1);
        let (hash, size) = str::from_utf8(&line).ok()?.trim().split_once(' ')?;
        Some((hash.parse().ok()?, size.trim().parse().ok()?))
    };
    let create_error = |number| {
        let message = format!("size_count is {count}, but line {number} is not `HASH BYTES`");
        ApiError::from_invalid_input(message)
    };
    (1..=count).map(|number| split_off_line().ok_or_else(|| create_error(number))).collect()
}

/// Find which steps of a graph are answered, and estimate the price and time of the rest
#[utoipa::path(
    post, path = "/v1/estimates", params(EstimateParameters),
    request_body(content((String = "application/jsonl"), (String = "application/vnd.hashfold.binary"))),
    responses((status = 200, body = Estimate))
)]
async fn estimate_job(
    State(gateway): State<Gateway>,
    caller: Caller,
    formats: Formats,
    Query(EstimateParameters { retain, size_count }): Query<EstimateParameters>,
    body: Body,
) -> Result<Response> {
    caller.require_submitter()?;
    let mut body = gateway.read_graph_body(caller.tenant, body, formats).await?;
    let sizes = split_off_sizes(&mut body.0, size_count.unwrap_or(0))?;
    let submission = gateway.convert_submission(caller.tenant, body, formats, retain).await?;
    let description = submission.description.clone();
    let node::Estimate { answered, prediction, missing_objects } =
        match gateway.node.jobs.estimate_job(caller.tenant, description.clone(), &sizes).await {
            Ok(estimate) => estimate,
            Err(error) => return Err(submission.explain_error(&gateway, error, "the graph").await),
        };
    let label_steps = move || {
        let graph = Graph::decode(&description)?;
        let steps = graph.labels().iter().map(|label| StepEstimate {
            name: label.name.to_owned(),
            is_answered: answered[label.step as usize],
        });
        Ok::<_, GraphError>(steps.collect())
    };
    let steps = gateway.run_blocking(label_steps).await.map_err(ApiError::from_invalid_input)?;
    let missing_sizes = missing_objects.iter().filter_map(|hash| sizes.get(hash).copied());
    let estimate = Estimate {
        steps,
        estimated_price: prediction.price,
        unpriced_step_count: prediction.unpriced_step_count,
        estimated_duration_ms: prediction.duration_ms,
        upload_bytes: missing_sizes.fold(0, u64::saturating_add),
        missing_objects,
    };
    if formats.is_response_binary && formats.reply_version == 1 {
        return Ok(create_binary_response(binary::encode_version_1_estimate(&estimate)));
    }
    Ok(formats.create_response(&estimate, |estimate| estimate))
}

/// The totals are in the control log, so a job whose report is unreachable only lacks its items.
async fn load_usage(
    gateway: &GatewayState,
    caller: Caller,
    job: Match,
    has_progress: bool,
) -> JobUsage {
    let ListedJob { status, ordinal } = gateway.describe_match(caller, &job, has_progress).await;
    let (_, entry) = job;
    let (items, procedures_error) = match gateway.node.jobs.load_job_usage(&entry).await {
        _ if entry.end.is_none() => (Vec::new(), Some("the job has not ended".into())),
        Ok(items) => {
            let itemized_price: u64 = items.iter().map(|item| item.price).sum();
            let error = || format!("its report lists {itemized_price} of {} credits", status.price);
            (items, (itemized_price != status.price).then(error))
        }
        Err(error) => (Vec::new(), (status.price > 0).then(|| error.to_string())),
    };
    let payments = gateway.node.control().list_payments(entry.id).unwrap_or_default();
    let totals = node::sum_payments(&payments).waived;
    let waived = (totals.execution_count > 0)
        .then_some(WaivedUsage { execution_count: totals.execution_count, price: totals.price });
    JobUsage { status, procedures: convert_usage(items), procedures_error, waived, ordinal }
}

pub fn convert_usage(items: Vec<node::ProcedureUsage>) -> Vec<ProcedureUsage> {
    let procedures = items.into_iter().map(|item| ProcedureUsage {
        procedure: item.procedure,
        execution_count: item.execution_count,
        fuel: item.fuel,
        input_bytes: item.input_bytes,
        output_bytes: item.output_bytes,
        price: item.price,
    });
    procedures.collect()
}

/// Get one page of the tenant's bill, newest job first
#[utoipa::path(get, path = "/v1/usage", params(JobQuery), responses((status = 200, body = Vec<JobUsage>)))]
async fn get_usage(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(query): Query<JobQuery>,
) -> Result<Json<Vec<JobUsage>>> {
    let has_progress = query.progress == Some(true);
    let jobs = gateway.find_jobs(caller, query).await?;
    let loads =
        futures::stream::iter(jobs).map(|job| load_usage(&gateway, caller, job, has_progress));
    Ok(Json(loads.buffered(CONCURRENT_REPORT_COUNT).collect().await))
}
