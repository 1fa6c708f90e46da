//! Lists and searches jobs.

use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::Query;
use crate::{Gateway, GatewayState};
use axum::{Json, extract::State};
use futures::future::join_all;
use hashfold_client::api::{ErrorCode, JobQuery, ListedJob, StateFilter};
use hashfold_control::{Control, ControlError, JobEntry};
use hashfold_model::TenantId;
use hashfold_node::{JobOptions, JobState, JobStatus};
use serde::Deserialize;
use std::cmp::Reverse;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

const DEFAULT_PAGE_LENGTH: usize = 100;
const MAX_PAGE_LENGTH: usize = 10_000;
/// A search reads this many jobs from the control log's table at once.
const SCAN_BATCH_LENGTH: usize = 1024;
/// Each costs one call to a coordinator.
const MAX_PROGRESS_COUNT: usize = 128;

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(list_jobs))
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

/// A job with its index among its tenant's jobs, if that is known.
pub type Match = (Option<u64>, JobEntry);

/// `query.search` and `query.id_prefix` are in lower case. The operator also finds a job by the ID
/// that its tenant knows.
fn is_match(caller: Caller, query: &JobQuery, entry: &JobEntry) -> bool {
    let JobStatus { state, label, submitted_at_ms, .. } = JobStatus::from_entry(entry);
    let has_prefix = |prefix: &String| {
        let ids = [caller.get_visible_id(entry), JobOptions::get_requested_id(entry)];
        ids.iter().any(|id| id.to_string().starts_with(prefix))
    };
    let has_state = |filter| match filter {
        StateFilter::Unfinished => entry.end.is_none(),
        StateFilter::Finished => entry.end.is_some(),
        StateFilter::Pending => state == JobState::Pending,
        StateFilter::Running => state == JobState::Running,
        StateFilter::Succeeded => state == JobState::Succeeded,
        StateFilter::Failed => state == JobState::Failed,
        StateFilter::Cancelled => state == JobState::Cancelled,
    };
    query.state.is_none_or(has_state)
        && query.since_ms.is_none_or(|since_ms| submitted_at_ms >= since_ms)
        && query.until_ms.is_none_or(|until_ms| submitted_at_ms < until_ms)
        && query.id_prefix.as_ref().is_none_or(has_prefix)
        && query.search.as_ref().is_none_or(|text| {
            has_prefix(text) || label.is_some_and(|label| label.to_lowercase().contains(text))
        })
}

/// Reads the tenant's jobs, newest first, until `limit` of them match.
pub(super) fn scan_jobs(
    control: &Control,
    (caller, tenant): (Caller, TenantId),
    query: &JobQuery,
    limit: usize,
) -> Result<Vec<Match>, ControlError> {
    let job_count = control.get_tenant(tenant).map_or(0, |tenant| tenant.job_count);
    let (mut end, mut skip_count) =
        (query.before.unwrap_or(u64::MAX).min(job_count), query.skip.unwrap_or(0));
    if !query.has_conditions() {
        end = end.saturating_sub(std::mem::take(&mut skip_count));
    }
    let (mut matches, mut batch_length) = (Vec::new(), limit.min(SCAN_BATCH_LENGTH));
    while end > 0 && matches.len() < limit {
        let start = end.saturating_sub(batch_length as u64);
        let jobs = control.read_jobs(tenant, start..end)?.into_iter();
        for (ordinal, entry) in jobs.filter(|(_, entry)| is_match(caller, query, entry)) {
            match skip_count.checked_sub(1) {
                Some(count) => skip_count = count,
                None => matches.push((Some(ordinal), entry)),
            }
        }
        (end, batch_length) = (start, SCAN_BATCH_LENGTH.min(2 * batch_length));
    }
    matches.truncate(limit);
    Ok(matches)
}

/// Like `scan_jobs` for every tenant that `caller` can see.
fn scan_visible_tenants(
    control: &Control,
    caller: Caller,
    mut query: JobQuery,
    limit: usize,
) -> Result<Vec<Match>, ControlError> {
    let skip_count = query.skip.take().unwrap_or(0) as usize;
    let (end, mut matches) = (skip_count.saturating_add(limit), Vec::new());
    for tenant in control.list_tenants().iter().filter(|tenant| caller.can_see_tenant(tenant.id)) {
        matches.extend(scan_jobs(control, (caller, tenant.id), &query, end)?);
        matches.sort_by_key(|(_, entry)| Reverse(entry.spec.submitted_at_ms));
        matches.truncate(end);
    }
    Ok(matches.into_iter().skip(skip_count).collect())
}

/// The tenant `name` if `caller` can see it, or by default the caller's.
pub(super) fn select_tenant(
    control: &Control,
    caller: Caller,
    name: Option<&str>,
) -> Result<TenantId> {
    let Some(name) = name else { return Ok(caller.tenant) };
    let tenant = control.find_tenant(name).filter(|tenant| caller.can_see_tenant(tenant.id));
    let message = || format!("tenant {name:.300?} was not found");
    Ok(tenant.ok_or_else(|| ApiError::new(ErrorCode::NotFound, message()))?.id)
}

impl GatewayState {
    /// The tenant's jobs, newest first, including every job that any node has acknowledged.
    pub(super) async fn list_entries(
        &self,
        caller: Caller,
        PageParameters { skip, limit }: PageParameters,
    ) -> Result<Vec<JobEntry>> {
        let matches =
            self.find_jobs(caller, JobQuery { skip, limit, ..JobQuery::default() }).await?;
        Ok(matches.into_iter().map(|(_, entry)| entry).collect())
    }

    pub(super) async fn find_jobs(
        &self,
        caller: Caller,
        mut query: JobQuery,
    ) -> Result<Vec<Match>> {
        let limit = query.limit.unwrap_or(DEFAULT_PAGE_LENGTH);
        if limit > MAX_PAGE_LENGTH {
            let message = format!("limit {limit} exceeds {MAX_PAGE_LENGTH}");
            return Err(ApiError::from_invalid_input(message));
        }
        for text in [&mut query.search, &mut query.id_prefix].into_iter().flatten() {
            *text = text.trim().to_lowercase();
        }
        let control = self.node.control().clone();
        control.wait_for_read_barrier().await?;
        let tenant = select_tenant(&control, caller, query.tenant.as_deref())?;
        let covers_all_tenants = query.all_tenants == Some(true);
        if !covers_all_tenants && !query.state.is_some_and(StateFilter::is_unfinished) {
            return Ok(self
                .run_blocking(move || scan_jobs(&control, (caller, tenant), &query, limit))
                .await?);
        }
        if query.before.is_some() {
            let message = "before does not apply to unfinished jobs or all_tenants; use skip";
            return Err(ApiError::from_invalid_input(message));
        }
        let lists_finished_jobs = query.state.is_some_and(|state| !state.is_unfinished());
        if covers_all_tenants
            && (query.tenant.is_some() || lists_finished_jobs && query.id_prefix.is_none())
        {
            let message = "all_tenants excludes tenant, and finds finished jobs only by id_prefix";
            return Err(ApiError::from_invalid_input(message));
        }
        if lists_finished_jobs {
            return Ok(self
                .run_blocking(move || scan_visible_tenants(&control, caller, query, limit))
                .await?);
        }
        let mut entries = control.list_unfinished_jobs();
        entries.retain(|entry| {
            let owner = entry.spec.tenant;
            (owner == tenant || covers_all_tenants && caller.can_see_tenant(owner))
                && is_match(caller, &query, entry)
        });
        entries.sort_by_key(|entry| Reverse(entry.spec.submitted_at_ms));
        let page = entries.iter().skip(query.skip.unwrap_or(0) as usize).take(limit);
        Ok(page.map(|entry| (None, JobEntry::clone(entry))).collect())
    }

    /// The status in the control log, or with `has_progress` that of the job's coordinator.
    pub(super) async fn describe_match(
        &self,
        caller: Caller,
        (ordinal, entry): &Match,
        has_progress: bool,
    ) -> ListedJob {
        let mut status = JobStatus::from_entry(entry);
        if has_progress && entry.end.is_none() {
            status =
                self.node.jobs.get_job_status(entry.spec.tenant, entry.id).await.unwrap_or(status);
        }
        let status = self.convert_status(caller.get_visible_id(entry), status);
        ListedJob { status, ordinal: *ordinal }
    }
}

/// List or search jobs, newest first
#[utoipa::path(get, path = "/v1/jobs", params(JobQuery), responses((status = 200, body = Vec<ListedJob>)))]
async fn list_jobs(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(query): Query<JobQuery>,
) -> Result<Json<Vec<ListedJob>>> {
    let progress_count = if query.progress == Some(true) { MAX_PROGRESS_COUNT } else { 0 };
    let matches = gateway.find_jobs(caller, query).await?;
    let jobs = matches.iter().enumerate();
    let jobs = jobs.map(|(index, job)| gateway.describe_match(caller, job, index < progress_count));
    Ok(Json(join_all(jobs).await))
}
