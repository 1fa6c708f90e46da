//! Routes that submit, observe and cancel jobs.

use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::{Formats, Path, Query};
use crate::limits::Reservation;
use crate::{Gateway, GatewayState};
use axum::{Json, body::Body, extract::State, response::Response};
use bytes::Bytes;
use hashfold_client::api::{
    AnswerRecord, JobReport, JobReportRecord, JobState, JobStatus, Milestone,
};
use hashfold_client::graph_file::{GraphFile, GraphFileError, Retention};
use hashfold_control::{JobEntry, JobTotals};
use hashfold_model::{JobId, TenantId};
use hashfold_node::{self as node, JobError, JobOptions};
use serde::Deserialize;
use std::time::Duration;
use tokio::time::timeout;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

const DEFAULT_TIMEOUT_MS: u64 = 60_000;
const MAX_TIMEOUT_MS: u64 = 3_600_000;
const MAX_PAGE_LENGTH: usize = 10_000;
/// A smaller graph file is parsed without waiting for the large ones.
const SMALL_GRAPH_FILE_BYTES: usize = 256 << 10;

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(submit_job, list_jobs))
        .routes(routes!(get_job_status))
        .routes(routes!(get_job_report))
        .routes(routes!(cancel_job))
}

pub fn convert_status(
    gateway: &GatewayState,
    tenant: TenantId,
    status: node::JobStatus,
) -> JobStatus {
    let JobTotals { step_count, execution_count, memo_hit_count, transferred_bytes, price } =
        status.totals;
    JobStatus {
        job: status.job,
        state: match status.state {
            node::JobState::Pending => JobState::Pending,
            node::JobState::Running => JobState::Running,
            node::JobState::Succeeded => JobState::Succeeded,
            node::JobState::Failed => JobState::Failed,
            node::JobState::Cancelled => JobState::Cancelled,
        },
        step_count,
        finished_step_count: status.finished_step_count,
        execution_count,
        memo_hit_count,
        transferred_bytes,
        price,
        coordinator: status.coordinator,
        submitted_at_ms: status.submitted_at_ms,
        waiting_for: status.waiting_for,
        is_released: gateway.node.control().is_job_released(tenant, status.job) == Ok(true),
    }
}

pub fn convert_error(job: JobId) -> impl Fn(JobError) -> ApiError {
    move |error| ApiError::from_job_error(error, format_args!("job {job}"))
}

/// A graph that a client sent.
pub struct Submission {
    /// In the encoding of `Graph::encode`, and not yet validated.
    pub description: Bytes,
    graph_file: Option<Bytes>,
    _reservation: Reservation,
}

impl Submission {
    /// Adds the line of a JSON Lines graph to an unknown hash.
    pub async fn explain_error(
        self,
        gateway: &GatewayState,
        error: JobError,
        subject: &str,
    ) -> ApiError {
        let mut line_error = None;
        if let (JobError::UnknownObjects(hashes), Some(bytes)) = (&error, self.graph_file) {
            let hash = hashes.first().copied().unwrap_or_default();
            let find_line = move |file: GraphFile<'_>| {
                let message = format!("unknown hash {hash}: the tenant has no such object");
                Ok(file.find_hash_line(hash).map(|line| file.create_error(line, &message)))
            };
            line_error = gateway.parse_graph_file(bytes, find_line).await.ok().flatten();
        }
        let error = ApiError::from_job_error(error, subject);
        match line_error {
            Some(line_error) => error.with_message(line_error),
            None => error,
        }
    }
}

impl GatewayState {
    async fn parse_graph_file<T: Send + 'static>(
        &self,
        bytes: Bytes,
        convert: impl FnOnce(GraphFile<'_>) -> Result<T, GraphFileError> + Send + 'static,
    ) -> Result<T> {
        let permit = match bytes.len() {
            ..=SMALL_GRAPH_FILE_BYTES => None,
            _ => self.parser_permits.clone().acquire_owned().await.ok(),
        };
        let parse = move || {
            let _permit = permit;
            convert(GraphFile::parse(&bytes)?)
        };
        self.run_blocking(parse).await.map_err(ApiError::from_invalid_input)
    }

    pub(super) async fn read_submission(
        &self,
        body: Body,
        formats: Formats,
        retain: Option<Retention>,
    ) -> Result<Submission> {
        if formats.is_request_binary {
            let (description, _reservation) =
                self.read_body(body, self.options.max_graph_bytes).await?;
            return Ok(Submission { description, graph_file: None, _reservation });
        }
        let (bytes, _reservation) = self.read_body(body, self.options.max_graph_file_bytes).await?;
        let retention = retain.unwrap_or_default();
        let encode_graph = move |file: GraphFile<'_>| match file.step_count() {
            0 => {
                Err(GraphFileError::File(r#"the graph has no "procedure" or "select" line"#.into()))
            }
            _ => Ok(Bytes::from(file.into_graph(retention)?.encode())),
        };
        let description = self.parse_graph_file(bytes.clone(), encode_graph).await?;
        Ok(Submission { description, graph_file: Some(bytes), _reservation })
    }

    /// Returns the job's report as soon as it reaches `milestone`, or else its status at the timeout.
    async fn poll_job(
        &self,
        tenant: TenantId,
        job: JobId,
        milestone: Milestone,
        timeout_ms: Option<u64>,
    ) -> Result<JobReport, JobError> {
        let duration =
            Duration::from_millis(timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS).min(MAX_TIMEOUT_MS));
        let convert_report = |report: node::JobReport| JobReport {
            status: convert_status(self, tenant, report.status),
            small_results: self.node.find_small_results(&report.outputs),
            outputs: report.outputs,
        };
        if milestone == Milestone::Accepted {
            timeout(duration, self.node.wait_until_accepted(tenant, job))
                .await
                .unwrap_or(Ok(()))?;
        } else if let Ok(report) = timeout(duration, self.node.wait_for_report(tenant, job)).await {
            return report.map(convert_report);
        }
        let status = convert_status(self, tenant, self.node.get_job_status(tenant, job).await?);
        if milestone == Milestone::Finished && status.state.is_finished() {
            return self.node.wait_for_report(tenant, job).await.map(convert_report);
        }
        Ok(JobReport { status, outputs: Vec::new(), small_results: Vec::new() })
    }
}

fn create_report_response(formats: Formats, report: &JobReport) -> Response {
    formats.create_response(report, |JobReport { status, outputs, .. }| JobReportRecord {
        status: status.clone(),
        outputs: outputs.iter().map(AnswerRecord::from).collect(),
    })
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct SubmissionParameters {
    /// 32 random hexadecimal digits. Requests with the same ID and graph are one job.
    #[param(value_type = Option<String>)]
    job: Option<JobId>,
    /// The default is `accepted`. Outputs are returned only with `finished`.
    #[param(inline)]
    wait: Option<Milestone>,
    /// When to respond with the current state instead. The default is 60000.
    timeout_ms: Option<u64>,
    #[param(inline)]
    retain: Option<Retention>,
    /// Executes every step on two nodes before anything is returned.
    execute_twice: Option<bool>,
    /// The price in credits at which the job stops.
    budget: Option<u64>,
    /// Releases the job no sooner than this long after it finishes. The default is never.
    expire_after_ms: Option<u64>,
}

/// Submit a graph
#[utoipa::path(
    post, path = "/v1/jobs", params(SubmissionParameters),
    request_body(content((String = "application/jsonl"), (String = "application/vnd.hashfold.binary"))),
    responses((status = 200, body = JobReportRecord))
)]
async fn submit_job(
    State(gateway): State<Gateway>,
    caller: Caller,
    formats: Formats,
    Query(parameters): Query<SubmissionParameters>,
    body: Body,
) -> Result<Response> {
    caller.require_submitter()?;
    gateway.write_limiter.admit_request(caller.tenant)?;
    let SubmissionParameters {
        job,
        wait,
        timeout_ms,
        retain,
        execute_twice,
        budget,
        expire_after_ms,
    } = parameters;
    let job = job.unwrap_or_else(|| JobId(rand::random()));
    let execute_twice = execute_twice.unwrap_or(false);
    let milestone = wait.unwrap_or(Milestone::Accepted);
    let requires_acceptance = milestone == Milestone::Accepted;
    let options = JobOptions {
        execute_twice,
        budget,
        requires_acceptance,
        expire_after_ms,
        ..JobOptions::default()
    };
    let submission = gateway.read_submission(body, formats, retain).await?;
    let description = submission.description.clone();
    if let Err(error) = gateway.node.submit_job(caller.tenant, job, description, options).await {
        return Err(submission.explain_error(&gateway, error, &format!("job {job}")).await);
    }
    drop(submission);
    let report = gateway.poll_job(caller.tenant, job, milestone, timeout_ms);
    Ok(create_report_response(formats, &report.await.map_err(convert_error(job))?))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct WaitParameters {
    /// The default is `finished`.
    #[param(inline)]
    wait: Option<Milestone>,
    /// When to respond with the current state instead. The default is 60000.
    timeout_ms: Option<u64>,
}

/// Wait for a job, and get its outputs
#[utoipa::path(
    get, path = "/v1/jobs/{job}/report", params(("job" = String, Path), WaitParameters),
    responses((status = 200, body = JobReportRecord))
)]
async fn get_job_report(
    State(gateway): State<Gateway>,
    caller: Caller,
    formats: Formats,
    Path(job): Path<JobId>,
    Query(WaitParameters { wait, timeout_ms }): Query<WaitParameters>,
) -> Result<Response> {
    let report =
        gateway.poll_job(caller.tenant, job, wait.unwrap_or(Milestone::Finished), timeout_ms);
    Ok(create_report_response(formats, &report.await.map_err(convert_error(job))?))
}

/// Get a job's state and counters
#[utoipa::path(
    get, path = "/v1/jobs/{job}", params(("job" = String, Path)),
    responses((status = 200, body = JobStatus))
)]
async fn get_job_status(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(job): Path<JobId>,
) -> Result<Json<JobStatus>> {
    let status = gateway.node.get_job_status(caller.tenant, job).await;
    Ok(Json(convert_status(&gateway, caller.tenant, status.map_err(convert_error(job))?)))
}

/// Stop a job, and get its final status
#[utoipa::path(
    post, path = "/v1/jobs/{job}/cancel", params(("job" = String, Path)),
    responses((status = 200, body = JobStatus))
)]
async fn cancel_job(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(job): Path<JobId>,
) -> Result<Json<JobStatus>> {
    caller.require_submitter()?;
    gateway.node.cancel_job(caller.tenant, job).await.map_err(convert_error(job))?;
    get_job_status(State(gateway), caller, Path(job)).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageParameters {
    /// The number of newer jobs to omit.
    pub skip: Option<u64>,
    /// The default is 100, and the maximum 10000.
    pub limit: Option<usize>,
}

impl GatewayState {
    /// The tenant's jobs, newest first, including every job that any node has acknowledged.
    pub(super) async fn list_entries(
        &self,
        tenant: TenantId,
        page: PageParameters,
    ) -> Result<Vec<JobEntry>> {
        let limit = page.limit.unwrap_or(100);
        if limit > MAX_PAGE_LENGTH {
            return Err(ApiError::from_invalid_input(format!(
                "limit {limit} exceeds {MAX_PAGE_LENGTH}"
            )));
        }
        let control = self.node.control();
        control.wait_for_read_barrier().await?;
        Ok(control.list_jobs(tenant, page.skip.unwrap_or(0), limit)?)
    }
}

/// List the tenant's jobs, newest first; counters are those of finished jobs only
#[utoipa::path(get, path = "/v1/jobs", params(PageParameters), responses((status = 200, body = Vec<JobStatus>)))]
async fn list_jobs(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(page): Query<PageParameters>,
) -> Result<Json<Vec<JobStatus>>> {
    let entries = gateway.list_entries(caller.tenant, page).await?;
    let statuses = entries.iter().map(node::JobStatus::from_entry);
    Ok(Json(statuses.map(|status| convert_status(&gateway, caller.tenant, status)).collect()))
}
