//! Refuses graphs that do not fit in this node's memory.

use super::Storage;
use crate::services::{
    GraphReservation, JobDemand, JobMemory, QUEUED_APPLICATION_BYTES, STEP_STATE_BYTES,
    estimate_graph_bytes, estimate_queue_bytes,
};
use crate::types::{JobError, RETRY_AFTER};
use hashfold_model::{GraphError, GraphSize, Priority, TenantId};
use hashfold_scheduler::Progress;

const MIN_CACHE_BYTES: u64 = 96 << 20;
const MAX_CACHED_RESULT_BYTES: u64 = 1 << 30;

impl Storage {
    /// Refuses a graph of `encoded_bytes` that would exhaust the memory of its coordinator, and
    /// then that of each successor. Returns the memory that any other needs.
    pub(crate) fn check_graph_memory(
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
    pub(crate) fn check_queue_memory(
        &self,
        progress: &Progress,
        graph_bytes: u64,
    ) -> Result<(), JobError> {
        let graph = progress.graph();
        let operations = progress.iterate_planned_steps(self.index).map(|s| graph.get_operation(s));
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

    /// Waits until the job of `description` may start beside the node's other work.
    pub(crate) async fn admit_description(
        &self,
        (tenant, priority): (TenantId, Priority),
        description: &[u8],
    ) -> Result<JobMemory, JobError> {
        let size = self.measure_description(description);
        let step_count = size.as_ref().map_or(0, |size| size.step_count);
        let graph_bytes = self.check_graph_memory(size, description.len())?;
        let is_partitioned = step_count >= self.options.scale().min_partitioned_step_count as u64;
        let step_bytes = QUEUED_APPLICATION_BYTES + STEP_STATE_BYTES * u64::from(is_partitioned);
        let (encoded_bytes, assigned_bytes) = (description.len() as u64, step_bytes * step_count);
        let demand = JobDemand { tenant, priority, encoded_bytes, graph_bytes, assigned_bytes };
        self.wait_for_job_memory(demand).await
    }

    /// Reserves the `size_bytes` that parsing a graph file takes, until the result is dropped.
    pub fn reserve_parser_memory(
        &self,
        tenant: TenantId,
        size_bytes: u64,
    ) -> Result<impl Send + use<>, JobError> {
        let limit_bytes = self.options.graph_memory_bytes;
        if size_bytes > limit_bytes {
            return Err(JobError::TooLarge(format!(
                "parsing the graph file would need about {size_bytes} bytes of memory, and node {} \
                 has {limit_bytes} for one graph; submit it with `hashfold run`, split the graph, or \
                 give the nodes more --memory",
                self.index
            )));
        }
        self.reserve_request_memory(tenant, size_bytes)
    }

    /// The client repeats a request whose graph does not fit beside the node's other graphs.
    pub(crate) fn reserve_request_memory(
        &self,
        tenant: TenantId,
        size_bytes: u64,
    ) -> Result<GraphReservation, JobError> {
        let reservation = self.try_reserve_graph((tenant, 0), size_bytes);
        reservation.ok_or(JobError::Overloaded { retry_after: RETRY_AFTER })
    }
}
