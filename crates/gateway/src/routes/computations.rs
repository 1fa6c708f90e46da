//! Routes that take computation hashes. Auditors may use all of them.

use crate::Gateway;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::{Formats, Path, Query, create_binary_response};
use axum::response::{IntoResponse, Response};
use axum::{Json, body::Body, extract::State, http::HeaderValue};
use hashfold_client::api::binary::{MAX_HASH_COUNT, encode_value};
use hashfold_client::api::{Answer, AnswerRecord, AnswerStatus, ErrorCode};
use hashfold_model::Hash;
use hashfold_node::JobError;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

/// An answer, and its record in JSON.
const LOOKUP_BYTES_PER_HASH: u64 = 512;

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(lookup_results))
        .routes(routes!(lookup_result))
        .routes(routes!(evaluate_step))
        .routes(routes!(verify_step))
}

/// Find results that were returned before, in the order of the request
#[utoipa::path(
    post, path = "/v1/lookups",
    request_body(content((Vec<String> = "application/json"), (String = "application/vnd.hashfold.binary"))),
    responses((status = 200, body = Vec<AnswerRecord>))
)]
async fn lookup_results(
    State(gateway): State<Gateway>,
    caller: Caller,
    formats: Formats,
    body: Body,
) -> Result<Response> {
    let hashes = match formats.is_request_binary {
        true => gateway.read_hashes(caller.tenant, body, MAX_HASH_COUNT).await?,
        false => gateway.read_json(caller.tenant, body).await?,
    };
    if hashes.len() > MAX_HASH_COUNT {
        let message = format!("{} hashes exceed the limit {MAX_HASH_COUNT}", hashes.len());
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    let size_bytes = LOOKUP_BYTES_PER_HASH * hashes.len() as u64;
    gateway.node.reserve_read_memory(Hash::default(), size_bytes).await;
    let answers = gateway.node.jobs.lookup_readable_results(caller.tenant, &hashes).await;
    let answers = answers.map_err(|error| ApiError::from_job_error(error, "the lookup"))?;
    if formats.is_response_binary {
        let statuses: Vec<_> = answers.into_iter().map(|answer| answer.status).collect();
        return Ok(create_binary_response(encode_value(&statuses)));
    }
    Ok(Json(answers.iter().map(AnswerRecord::from).collect::<Vec<_>>()).into_response())
}

/// An unknown computation is an error, whichever way the node reports it.
fn create_answer_response(
    formats: Formats,
    computation: Hash,
    result: Result<Answer, JobError>,
) -> Result<Response> {
    let answer = result.and_then(|answer| match answer.status {
        AnswerStatus::NotFound => Err(JobError::NotFound),
        _ => Ok(answer),
    });
    let answer = answer.map_err(|error| {
        ApiError::from_job_error(error, format_args!("computation {computation}"))
    })?;
    Ok(formats.create_response(&answer, AnswerRecord::from))
}

/// [`create_answer_response`] for a step that was searched in the tenant's graphs.
fn create_step_response(
    formats: Formats,
    computation: Hash,
    result: Result<Answer, JobError>,
) -> Result<Response> {
    if result.as_ref().is_ok_and(|answer| answer.status == AnswerStatus::NotFound) {
        let message = format!(
            "computation {computation} was not found in the graphs of this token's tenant; \
             `hashfold hash GRAPH` prints computation hashes, which differ from result hashes"
        );
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    create_answer_response(formats, computation, result)
}

/// Find one result that was returned before
#[utoipa::path(
    get, path = "/v1/computations/{computation}", params(("computation" = String, Path)),
    responses((status = 200, body = AnswerRecord))
)]
async fn lookup_result(
    State(gateway): State<Gateway>,
    caller: Caller,
    formats: Formats,
    Path(computation): Path<Hash>,
) -> Result<Response> {
    let answers = gateway.node.jobs.lookup_readable_results(caller.tenant, &[computation]).await;
    let answer = answers.and_then(|mut answers| answers.pop().ok_or(JobError::NotFound));
    create_answer_response(formats, computation, answer)
}

/// Get the result of any step of an earlier graph
#[utoipa::path(
    post, path = "/v1/computations/{computation}/evaluate", params(("computation" = String, Path)),
    responses((status = 200, body = AnswerRecord))
)]
async fn evaluate_step(
    State(gateway): State<Gateway>,
    caller: Caller,
    formats: Formats,
    Path(computation): Path<Hash>,
) -> Result<Response> {
    gateway.write_limiter.admit_request(caller.tenant)?;
    let scope = gateway.select_step_scope(caller, computation).await?;
    let answer = gateway.node.jobs.evaluate_step(scope, computation).await;
    create_step_response(formats, computation, answer)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct VerificationParameters {
    /// Also executes every step that this one depends on.
    ancestry: Option<bool>,
}

/// Execute a step again on another node, and compare the outcomes
#[utoipa::path(
    post, path = "/v1/computations/{computation}/verify",
    params(("computation" = String, Path), VerificationParameters),
    responses((status = 200, body = AnswerRecord))
)]
async fn verify_step(
    State(gateway): State<Gateway>,
    caller: Caller,
    formats: Formats,
    Path(computation): Path<Hash>,
    Query(VerificationParameters { ancestry }): Query<VerificationParameters>,
) -> Result<Response> {
    gateway.write_limiter.admit_request(caller.tenant)?;
    let scope = gateway.select_step_scope(caller, computation).await?;
    let answer = gateway.node.jobs.verify_step(scope, computation, ancestry.unwrap_or(false)).await;
    Ok(mark_single_node_check(&gateway, create_step_response(formats, computation, answer)?))
}

/// Tells the client of a check that the cluster has no other node than the executor for it.
pub(super) fn mark_single_node_check(gateway: &Gateway, mut response: Response) -> Response {
    if gateway.node.control().subscribe_view().borrow().members().len() == 1 {
        response.headers_mut().insert("hashfold-check", HeaderValue::from_static("same-node"));
    }
    response
}
