//! Estimates before a job, and the bill after it.

use super::job_list::Match;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::{Formats, Query};
use crate::{Gateway, GatewayState};
use axum::{Json, body::Body, extract::State, response::Response};
use futures::StreamExt;
use hashfold_client::api::{
    Estimate, JobQuery, JobUsage, ListedJob, ProcedureUsage, StepEstimate, WaivedUsage,
};
use hashfold_client::graph_file::Retention;
use hashfold_model::{Graph, GraphError};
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
}

/// Find which steps of a graph are answered, and estimate the price of the rest
#[utoipa::path(
    post, path = "/v1/estimates", params(EstimateParameters),
    request_body(content((String = "application/jsonl"), (String = "application/vnd.hashfold.binary"))),
    responses((status = 200, body = Estimate))
)]
async fn estimate_job(
    State(gateway): State<Gateway>,
    caller: Caller,
    formats: Formats,
    Query(EstimateParameters { retain }): Query<EstimateParameters>,
    body: Body,
) -> Result<Response> {
    caller.require_submitter()?;
    let submission = gateway.read_submission(caller.tenant, body, formats, retain).await?;
    let description = submission.description.clone();
    let node::Estimate { answered, estimated_price, unpriced_step_count } =
        match gateway.node.jobs.estimate_job(caller.tenant, description.clone()).await {
            Ok(estimate) => estimate,
            Err(error) => return Err(submission.explain_error(&gateway, error, "the graph").await),
        };
    let label_steps = move || {
        let graph = Graph::decode(&description)?;
        let steps = graph.labels().iter().map(|label| StepEstimate {
            name: label.name.clone(),
            is_answered: answered[label.step as usize],
        });
        Ok::<_, GraphError>(steps.collect())
    };
    let steps = gateway.run_blocking(label_steps).await.map_err(ApiError::from_invalid_input)?;
    let estimate = Estimate { steps, estimated_price, unpriced_step_count };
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
