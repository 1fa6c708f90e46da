//! Routes that submit, observe and cancel jobs.

use super::billing::convert_usage;
use super::computations::mark_single_node_check;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::{Formats, Path, Query, create_binary_response};
use crate::{Gateway, GatewayState};
use axum::response::{IntoResponse, Response};
use axum::{Json, body::Body, extract::State, http::StatusCode};
use bytes::Bytes;
use hashfold_client::api::{
    Answer, AnswerRecord, AnswerStatus, ErrorCode, JobReport, JobReportRecord, JobState, JobStatus,
    JobSummary, Milestone, binary, validate_label,
};
use hashfold_client::graph_file::{GraphFile, GraphFileError, Retention};
use hashfold_control::JobTotals;
use hashfold_model::{Hash, JobId, Priority, Set, TenantId};
use hashfold_node::{self as node, GraphChanges, JobError, JobOptions, Reservation};
use serde::Deserialize;
use std::time::Duration;
use tokio::time::timeout;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

const DEFAULT_TIMEOUT_MS: u64 = 60_000;
const MAX_TIMEOUT_MS: u64 = 3_600_000;
const MAX_PREFIX_BYTES: usize = 16 << 20;
const MAX_FAILURE_COUNT: usize = 10;
/// A smaller graph file is parsed without waiting for the large ones.
const SMALL_GRAPH_FILE_BYTES: usize = 256 << 10;

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(submit_job))
        .routes(routes!(submit_prefix))
        .routes(routes!(get_job_summary))
        .routes(routes!(get_job_status))
        .routes(routes!(get_job_report))
        .routes(routes!(cancel_job))
}

impl GatewayState {
    /// `job` is the ID by which the caller knows the job.
    pub(super) fn convert_status(&self, job: JobId, status: node::JobStatus) -> JobStatus {
        let JobTotals { step_count, execution_count, memo_hit_count, transferred_bytes, price } =
            status.totals;
        let control = self.node.control();
        let recorded_step_count = match status.state {
            JobState::Failed | JobState::Cancelled => {
                control.get_finished_step_count(status.job).unwrap_or_default()
            }
            _ => None,
        };
        JobStatus {
            job,
            state: status.state,
            is_accepted: status.is_accepted,
            step_count,
            finished_step_count: recorded_step_count.unwrap_or(status.finished_step_count),
            execution_count,
            memo_hit_count,
            transferred_bytes,
            price,
            is_price_provisional: false,
            coordinator: status.coordinator,
            submitted_at_ms: status.submitted_at_ms,
            waiting_for: status.waiting_for,
            finished_at_ms: status.finished_at_ms,
            is_released: control.is_job_released(status.tenant, status.job) == Ok(true),
            tenant: control.get_tenant(status.tenant).map(|tenant| tenant.name).unwrap_or_default(),
            label: status.label,
            priority: status.priority,
            attachments: status.attachments,
        }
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
    tenant: TenantId,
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
            line_error =
                gateway.parse_graph_file(self.tenant, bytes, find_line).await.ok().flatten();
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
        tenant: TenantId,
        bytes: Bytes,
        convert: impl FnOnce(GraphFile<'_>) -> Result<T, GraphFileError> + Send + 'static,
    ) -> Result<T> {
        let permit = match bytes.len() {
            ..=SMALL_GRAPH_FILE_BYTES => None,
            _ => self.parser_permits.clone().acquire_owned().await.ok(),
        };
        let storage = self.node.storage.clone();
        let parse = move || {
            let _permit = permit;
            let _memory = storage
                .reserve_parser_memory(tenant, GraphFile::estimate_memory_bytes(&bytes))
                .map_err(|error| ApiError::from_job_error(error, "the graph"))?;
            GraphFile::parse(&bytes).and_then(convert).map_err(ApiError::from_invalid_input)
        };
        self.run_blocking(parse).await
    }

    pub(super) async fn read_submission(
        &self,
        tenant: TenantId,
        body: Body,
        formats: Formats,
        retain: Option<Retention>,
    ) -> Result<Submission> {
        let body = self.read_graph_body(tenant, body, formats).await?;
        self.convert_submission(tenant, body, formats, retain).await
    }

    pub(super) async fn read_graph_body(
        &self,
        tenant: TenantId,
        body: Body,
        formats: Formats,
    ) -> Result<(Bytes, Reservation)> {
        let limit_bytes = match formats.is_request_binary {
            true => self.options.max_graph_bytes,
            false => self.options.max_graph_file_bytes,
        };
        self.read_body(tenant, body, limit_bytes).await
    }

    pub(super) async fn convert_submission(
        &self,
        tenant: TenantId,
        (bytes, _reservation): (Bytes, Reservation),
        formats: Formats,
        retain: Option<Retention>,
    ) -> Result<Submission> {
        if formats.is_request_binary {
            return Ok(Submission { description: bytes, graph_file: None, tenant, _reservation });
        }
        let bytes = self.resolve_ref_lines(tenant, bytes).await?;
        let retention = retain.unwrap_or_default();
        let encode_graph = move |file: GraphFile<'_>| match file.step_count() {
            0 => {
                Err(GraphFileError::File(r#"the graph has no "procedure" or "select" line"#.into()))
            }
            _ => Ok(Bytes::from(file.into_graph(retention)?.encode())),
        };
        let description = self.parse_graph_file(tenant, bytes.clone(), encode_graph).await?;
        Ok(Submission { description, graph_file: Some(bytes), tenant, _reservation })
    }

    /// Answers an auditor from the tenant's publications. No job is created, so nothing is executed,
    /// stored, kept or charged.
    async fn answer_graph(&self, tenant: TenantId, description: Bytes) -> Result<JobReport> {
        let result = self.node.jobs.lookup_outputs(tenant, description).await;
        let (step_count, outputs) =
            result.map_err(|error| ApiError::from_job_error(error, "the graph"))?;
        if let Some(output) = outputs.iter().find(|answer| answer.status == AnswerStatus::NotFound)
        {
            let message = format!(
                "permission denied: output {:?} has no memoized result for the tenant, and \
                 computing it needs a submitter or admin token",
                output.name.as_deref().unwrap_or_default()
            );
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        let is_success = outputs.iter().all(|answer| answer.get_result().is_some());
        let now_ms = self.node.read_clock_ms();
        let job = JobId([0; 16]);
        let status = node::JobStatus {
            job,
            tenant,
            label: None,
            priority: Priority::default(),
            attachments: None,
            state: if is_success { JobState::Succeeded } else { JobState::Failed },
            is_accepted: false,
            totals: JobTotals {
                step_count,
                memo_hit_count: outputs.len() as u64,
                ..JobTotals::default()
            },
            finished_step_count: step_count,
            waiting_for: None,
            step_failure: None,
            coordinator: self.node.transport().get_local_index(),
            submitted_at_ms: now_ms,
            finished_at_ms: Some(now_ms),
        };
        Ok(JobReport {
            status: self.convert_status(job, status),
            small_results: self.node.jobs.find_small_results(&outputs),
            outputs,
        })
    }

    /// Returns the job's `report` as soon as it reaches `milestone`, or else its status at the timeout.
    async fn poll_job(
        &self,
        tenant: TenantId,
        (visible_id, job): (JobId, JobId),
        milestone: Milestone,
        timeout_ms: Option<u64>,
        report: impl Future<Output = Result<node::JobReport, JobError>>,
    ) -> Result<JobReport, JobError> {
        let duration =
            Duration::from_millis(timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS).min(MAX_TIMEOUT_MS));
        let convert_report = |report: node::JobReport| JobReport {
            status: self.convert_status(visible_id, report.status),
            small_results: self.node.jobs.find_small_results(&report.outputs),
            outputs: report.outputs,
        };
        if milestone == Milestone::Accepted {
            timeout(duration, self.node.jobs.wait_until_accepted(tenant, job))
                .await
                .unwrap_or(Ok(()))?;
        } else if let Ok(report) = timeout(duration, report).await {
            return report.map(convert_report);
        }
        let status = self.node.jobs.get_job_status(tenant, job).await?;
        let status = self.convert_status(visible_id, status);
        if milestone == Milestone::Finished && status.state.is_finished() {
            return self.node.jobs.wait_for_report(tenant, job).await.map(convert_report);
        }
        Ok(JobReport { status, outputs: Vec::new(), small_results: Vec::new() })
    }
}

fn create_report_response(formats: Formats, report: &JobReport) -> Response {
    if formats.is_response_binary && formats.reply_version == 1 {
        return create_binary_response(binary::encode_version_1_report(report));
    }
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
    /// A name of up to 200 bytes by which the job is found.
    label: Option<String>,
    /// The job's precedence among its tenant's jobs: `low`, `normal` (the default) or `high`.
    #[param(value_type = Option<String>)]
    priority: Option<Priority>,
    /// The hash of a stored tree that the job retains, such as its script. It enters no other hash.
    #[param(value_type = Option<String>)]
    attachments: Option<Hash>,
    /// For clients of this release: the binary body is the graph's difference from this job's.
    /// After `not_found`, send the whole graph.
    #[param(value_type = Option<String>)]
    base: Option<JobId>,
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
    gateway.write_limiter.admit_request(caller.tenant)?;
    let SubmissionParameters {
        job,
        wait,
        timeout_ms,
        retain,
        execute_twice,
        budget,
        expire_after_ms,
        label,
        priority,
        attachments,
        base,
    } = parameters;
    label.as_deref().map(validate_label).transpose().map_err(ApiError::from_invalid_input)?;
    let job = job.unwrap_or_else(|| JobId(rand::random()));
    let execute_twice = execute_twice.unwrap_or(false);
    let milestone = wait.unwrap_or(Milestone::Accepted);
    let requires_acceptance = milestone == Milestone::Accepted;
    let options = JobOptions {
        execute_twice,
        budget,
        requires_acceptance,
        expire_after_ms,
        label,
        priority: priority.unwrap_or_default(),
        attachments,
        ..JobOptions::default()
    };
    if requires_acceptance || execute_twice {
        caller.require_submitter()?;
    }
    if base.is_some() && !formats.is_request_binary {
        return Err(ApiError::from_invalid_input("the parameter `base` needs a binary body"));
    }
    if base.is_some() && !caller.can_submit() {
        return Err(ApiError::new(ErrorCode::NotFound, "an auditor's graph has no base"));
    }
    let submission = gateway.read_submission(caller.tenant, body, formats, retain).await?;
    let description = submission.description.clone();
    if !caller.can_submit() {
        let report = gateway.answer_graph(caller.tenant, description).await?;
        return Ok(create_report_response(formats, &report));
    }
    let (jobs, max_description_bytes) = (&gateway.node.jobs, gateway.options.max_graph_bytes);
    let stored_base = match base {
        Some(base) => Some(gateway.resolve_job(caller, base).await?.1),
        None => None,
    };
    let submit = |stored_id| {
        let requested_id = (stored_id != job).then_some(job);
        let options = JobOptions { requested_id, ..options.clone() };
        let description = description.clone();
        async move {
            let Some(base) = stored_base else {
                return jobs.submit_job(caller.tenant, stored_id, description, options).await;
            };
            let changes = GraphChanges { base, delta: description, max_description_bytes };
            jobs.submit_changes(caller.tenant, stored_id, changes, options).await
        }
    };
    let stored_id = match gateway.submit_under_stored_id(caller, job, submit).await? {
        Ok(stored_id) => stored_id,
        Err(error) => {
            let job = base.filter(|_| matches!(error, JobError::NotFound)).unwrap_or(job);
            return Err(submission.explain_error(&gateway, error, &format!("job {job}")).await);
        }
    };
    drop((submission, description));
    // Status 429 would say that no job exists.
    gateway.node.disable_memory_timeout();
    let report = gateway.node.jobs.wait_for_submitted_job(caller.tenant, stored_id);
    let report = gateway.poll_job(caller.tenant, (job, stored_id), milestone, timeout_ms, report);
    let response = create_report_response(formats, &report.await.map_err(convert_error(job))?);
    Ok(if execute_twice { mark_single_node_check(&gateway, response) } else { response })
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct PrefixParameters {
    /// The size of the graph file, for which the node prepares its memory. The body may then be empty.
    file_bytes: Option<u64>,
}

/// Compile the procedures of the first steps of a graph that is about to be submitted
#[utoipa::path(
    post, path = "/v1/jobs/{job}/prefix", params(("job" = String, Path), PrefixParameters),
    request_body(content((String = "application/vnd.hashfold.binary"))),
    responses((status = 204))
)]
async fn submit_prefix(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(job): Path<JobId>,
    Query(PrefixParameters { file_bytes }): Query<PrefixParameters>,
    body: Body,
) -> Result<StatusCode> {
    caller.require_submitter()?;
    gateway.write_limiter.admit_request(caller.tenant)?;
    let (description, _reservation) =
        gateway.read_body(caller.tenant, body, MAX_PREFIX_BYTES).await?;
    file_bytes.inspect(|size_bytes| gateway.node.expect_graph_file(*size_bytes));
    if file_bytes.is_none() || !description.is_empty() {
        gateway.node.start_prefix(caller.tenant, &description).map_err(convert_error(job))?;
    }
    Ok(StatusCode::NO_CONTENT)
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
    let (_, stored_id, reader) = gateway.resolve_readable_job(caller, job).await?;
    let milestone = wait.unwrap_or(Milestone::Finished);
    let report = gateway.node.jobs.wait_for_report(reader, stored_id);
    let report = gateway.poll_job(reader, (job, stored_id), milestone, timeout_ms, report);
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
    let (tenant, stored_id, _) = gateway.resolve_readable_job(caller, job).await?;
    let status = gateway.node.jobs.get_job_status(tenant, stored_id).await;
    Ok(Json(gateway.convert_status(job, status.map_err(convert_error(job))?)))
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
    let (tenant, stored_id) = gateway.resolve_job(caller, job).await?;
    gateway.node.jobs.cancel_job(tenant, stored_id).await.map_err(convert_error(job))?;
    get_job_status(State(gateway), caller, Path(job)).await
}

/// Faults come first, then the budget, and then the outputs whose own steps failed.
fn select_failures<'a>(outputs: &'a [Answer], kinds: &node::FailureKinds) -> Vec<AnswerRecord<'a>> {
    let mut failures: Vec<_> =
        outputs.iter().filter(|answer| answer.get_result().is_none()).collect();
    failures.sort_by_key(|answer| match (&answer.status, kinds.get(&answer.computation)) {
        (AnswerStatus::DeterminismFault(_), _) => 0,
        (AnswerStatus::Failed(_), Some(node::FailureKind::BudgetExhausted)) => 1,
        (AnswerStatus::Failed(_), Some(node::FailureKind::OwnStep { .. })) => 2,
        _ => 3,
    });
    // Many outputs can repeat one step's error, but the error of a fault may name no step.
    let mut errors = Set::default();
    failures.retain(|answer| match &answer.status {
        AnswerStatus::Failed(error) => errors.len() < MAX_FAILURE_COUNT && errors.insert(error),
        _ => true,
    });
    failures.into_iter().take(MAX_FAILURE_COUNT).map(AnswerRecord::from).collect()
}

/// Get a job's status, and once it is finished its bill and why it failed
#[utoipa::path(
    get, path = "/v1/jobs/{job}/summary", params(("job" = String, Path)),
    responses((status = 200, body = JobSummary))
)]
async fn get_job_summary(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(job): Path<JobId>,
) -> Result<Response> {
    let (tenant, stored_id, _) = gateway.resolve_readable_job(caller, job).await?;
    let status =
        gateway.node.jobs.get_job_status(tenant, stored_id).await.map_err(convert_error(job))?;
    let (mut outputs, mut usage, mut failure_kinds) = Default::default();
    let mut step_failure = status.step_failure.clone();
    if status.finished_at_ms.is_some() {
        let report = gateway.node.jobs.poll_report(tenant, stored_id).await;
        node::JobReport { outputs, usage, failure_kinds, step_failure, .. } =
            report.map_err(convert_error(job))?;
    }
    let summary = JobSummary {
        status: gateway.convert_status(job, status),
        procedures: convert_usage(usage),
        failed_output_count: outputs.iter().filter(|answer| answer.get_result().is_none()).count()
            as u64,
        failures: select_failures(&outputs, &failure_kinds),
        step_failure,
    };
    Ok(Json(summary).into_response())
}
