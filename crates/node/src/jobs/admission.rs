//! Decides whether a job may start: by its tenant's quotas, and by its share of the cluster's limits.

use super::JobError;
use super::Jobs;
use super::Storage;
use super::types::JobSettings;
use crate::services::{
    GraphReservation, STEP_STATE_BYTES, estimate_graph_bytes, estimate_queue_bytes,
};
use hashfold_control::{ControlError, JobEntry};
use hashfold_model::{GraphError, GraphSize, JobId, SharedLimit, TenantId};
use hashfold_scheduler::Progress;
use std::time::Duration;

/// Bounds a coordinator's memory. A single job is limited only by `check_graph_memory`.
const MAX_COORDINATED_STEP_COUNT: u64 = 4_000_000;
pub(super) const RETRY_AFTER: Duration = Duration::from_secs(1);
const MIN_CACHE_BYTES: u64 = 96 << 20;
const MAX_CACHED_RESULT_BYTES: u64 = 1 << 30;

impl Storage {
    /// Refuses a graph of `encoded_bytes` that would exhaust the memory of its coordinator, and
    /// then that of each successor. Returns the memory that any other needs.
    pub(super) fn check_graph_memory(
        &self,
        size: Result<GraphSize, GraphError>,
        encoded_bytes: usize,
    ) -> Result<u64, JobError> {
        let size = size.map_err(JobError::from_graph_error)?;
        let required_bytes = estimate_graph_bytes(size, encoded_bytes);
        self.check_required_memory(required_bytes, size.step_count, size.output_count)?;
        Ok(required_bytes)
    }

    /// Refuses a planned job whose coordinator has `graph_bytes` for it, but lacks the memory for the
    /// steps that it would execute itself.
    pub(super) fn check_queue_memory(
        &self,
        progress: &Progress,
        graph_bytes: u64,
    ) -> Result<(), JobError> {
        let graph = progress.graph();
        let operations =
            progress.iterate_assigned_steps(self.index).map(|s| graph.get_operation(s));
        // The estimates include the steps' cached results, for which a large cache has room.
        let cache_bytes = (self.options.memory_cache_bytes / 4 * 3).min(MAX_CACHED_RESULT_BYTES);
        let cache_bytes = cache_bytes.saturating_sub(MIN_CACHE_BYTES);
        let queue_bytes = operations.map(estimate_queue_bytes).sum::<u64>();
        let required_bytes = graph_bytes + queue_bytes.saturating_sub(cache_bytes);
        let (step_count, output_count) = (graph.step_count(), progress.outputs().len());
        self.check_required_memory(required_bytes, step_count as u64, output_count as u64)
    }

    fn check_required_memory(
        &self,
        required_bytes: u64,
        step_count: u64,
        output_count: u64,
    ) -> Result<(), JobError> {
        let limit_bytes = self.options.graph_memory_bytes;
        if required_bytes > limit_bytes {
            return Err(JobError::TooLarge(format!(
                "the graph, with {step_count} steps and {output_count} outputs, would need about \
                 {required_bytes} bytes of memory, and node {} has {limit_bytes} for one graph; \
                 split the graph, or give the nodes more --memory",
                self.index
            )));
        }
        Ok(())
    }

    /// The client repeats a request whose graph does not fit beside the node's other graphs.
    pub(super) fn reserve_request_memory(
        &self,
        tenant: TenantId,
        size_bytes: u64,
    ) -> Result<GraphReservation, JobError> {
        let reservation = self.try_reserve_graph((tenant, 0), size_bytes);
        reservation.ok_or(JobError::Overloaded { retry_after: RETRY_AFTER })
    }
}

/// Counts a submission's steps toward the node's limit until the control log does.
pub(super) struct Admission<'a> {
    jobs: &'a Jobs,
    tenant: TenantId,
    step_count: u64,
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        let mut step_counts = self.jobs.admitted_step_counts.lock();
        let step_count = step_counts.entry(self.tenant).or_default();
        *step_count -= self.step_count;
        if *step_count == 0 {
            step_counts.remove(&self.tenant);
        }
    }
}

impl Jobs {
    pub(super) fn admit_job(
        &self,
        tenant: TenantId,
        step_count: u64,
    ) -> Result<Admission<'_>, JobError> {
        let mut local_step_counts = {
            let mut step_counts = self.admitted_step_counts.lock();
            let earlier_counts = step_counts.clone();
            *step_counts.entry(tenant).or_default() += step_count;
            earlier_counts
        };
        let admission = Admission { jobs: self, tenant, step_count };
        for entry in self.control.list_unfinished_jobs() {
            if entry.coordinator == self.index {
                *local_step_counts.entry(entry.spec.tenant).or_default() +=
                    count_queued_steps(&entry);
            }
        }
        let tenant_count = self.control.count_tenants();
        let capacity =
            MAX_COORDINATED_STEP_COUNT.min(self.options.graph_memory_bytes / STEP_STATE_BYTES);
        let step_limit = SharedLimit { capacity, tenant_count };
        if !step_limit.admits_whole(&local_step_counts, tenant, step_count) {
            return Err(JobError::Overloaded { retry_after: RETRY_AFTER });
        }
        Ok(admission)
    }

    /// The log enforces these limits, but by then the job has stored its description and may have
    /// executed.
    pub(super) async fn check_job_quota(
        &self,
        tenant: TenantId,
        job: JobId,
        step_count: u64,
    ) -> Result<(), JobError> {
        let check_limits = || {
            let Some(tenant) = self.control.get_tenant(tenant) else { return Ok(()) };
            if let Some(quota) = tenant.quotas.queued_step_count.filter(|n| step_count > *n) {
                return Err(JobError::TooLarge(format!(
                    "the job has {step_count} steps; the quota queued_step_count is {quota}"
                )));
            }
            let jobs = self.control.list_unfinished_jobs();
            let jobs = jobs.iter().map(|entry| (&**entry, count_queued_steps(entry)));
            (tenant.check_job_limits(Some(step_count), jobs, self.control.count_tenants()))
                .map_err(|rejection| ControlError::Rejected(rejection).into())
        };
        if check_limits().is_ok() {
            return Ok(());
        }
        // This node may not know yet that a job has finished, or that `job` has started.
        self.control.wait_for_read_barrier().await?;
        let result = check_limits();
        if self.control.get_job(job)?.is_some() { Ok(()) } else { result }
    }
}

/// A job that started before its options had this count has only its labels.
fn count_queued_steps(entry: &JobEntry) -> u64 {
    entry.spec.decode_options().0.unwrap_or_else(|| JobSettings::from_entry(entry).step_count)
}
