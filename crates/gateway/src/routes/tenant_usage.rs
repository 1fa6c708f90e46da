//! Exports the usage of all tenants.

use super::job_list::scan_jobs;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::Query;
use crate::{Gateway, GatewayState};
use axum::{Json, extract::State};
use futures::{StreamExt, TryStreamExt};
use hashfold_client::api::{JobQuery, TenantUsage, UsagePeriod};
use hashfold_control::{Control, ControlError, JobTotals, Tenant};
use hashfold_model::TenantId;
use utoipa_axum::{router::OpenApiRouter, routes};

const PAGE_LENGTH: usize = 1024;
/// Measuring a tenant's stored bytes calls every node.
const CONCURRENT_TENANT_COUNT: usize = 8;

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(list_tenant_usage))
}

/// The number and the totals of the finished jobs that were submitted in `period`.
fn sum_finished_jobs(
    control: &Control,
    reader: (Caller, TenantId),
    UsagePeriod { since_ms, until_ms }: UsagePeriod,
) -> Result<(u64, JobTotals), ControlError> {
    let mut query = JobQuery { since_ms, until_ms, ..JobQuery::default() };
    let (mut job_count, mut totals) = (0, JobTotals::default());
    loop {
        let page = scan_jobs(control, reader, &query, PAGE_LENGTH)?;
        for end in page.iter().filter_map(|(_, entry)| entry.end.as_ref()) {
            job_count += 1;
            totals.add_totals(&end.totals);
        }
        query.before = page.get(PAGE_LENGTH - 1).and_then(|(ordinal, _)| *ordinal);
        if query.before.is_none() {
            return Ok((job_count, totals));
        }
    }
}

async fn measure_usage(
    gateway: &GatewayState,
    caller: Caller,
    Tenant { id, name, .. }: Tenant,
    period: UsagePeriod,
) -> Result<TenantUsage> {
    let control = gateway.node.control().clone();
    let (job_count, JobTotals { execution_count, price, .. }) =
        gateway.run_blocking(move || sum_finished_jobs(&control, (caller, id), period)).await?;
    let stored_bytes = gateway.node.replication().measure_stored_bytes(id).await;
    let stored_bytes = stored_bytes.map_err(ApiError::from_unavailability)?;
    Ok(TenantUsage { tenant: name, job_count, execution_count, price, stored_bytes })
}

/// Get the usage and stored bytes of the caller's tenant, or of all tenants for the operator
#[utoipa::path(
    get, path = "/v1/usage/tenants", params(UsagePeriod),
    responses((status = 200, body = Vec<TenantUsage>))
)]
async fn list_tenant_usage(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(period): Query<UsagePeriod>,
) -> Result<Json<Vec<TenantUsage>>> {
    gateway.node.control().wait_for_read_barrier().await?;
    let mut tenants = gateway.node.control().list_tenants();
    tenants.retain(|tenant| caller.can_see_tenant(tenant.id));
    let measurements = futures::stream::iter(tenants)
        .map(|tenant| measure_usage(&gateway, caller, tenant, period));
    Ok(Json(measurements.buffered(CONCURRENT_TENANT_COUNT).try_collect().await?))
}
