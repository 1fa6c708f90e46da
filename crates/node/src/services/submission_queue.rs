//! Delays the submissions of large jobs while this node's graphs, partitions and queued steps take too
//! much memory (journal/overload.md). A waiting submission is no job yet, so refusing it drops nothing (P4).

use super::graph_memory::{AssignedMemory, GraphReservation};
use super::{MEMORY_WAIT_TIMEOUT, Services};
use crate::types::{JobError, RETRY_AFTER};
use hashfold_model::{Map, Priority, SharedLimit, TenantId, TenantWeights};
use parking_lot::Mutex;
use std::cmp::Reverse;
use tokio::time::{Instant, timeout_at};

/// The descriptions of waiting submissions may take one part in this many of the memory for graphs.
const WAITING_MEMORY_DIVISOR: u64 = 16;

#[derive(Clone, Copy)]
pub(crate) struct JobDemand {
    pub tenant: TenantId,
    pub priority: Priority,
    pub encoded_bytes: u64,
    /// What the coordinator needs.
    pub graph_bytes: u64,
    /// What the owners and workers need together.
    pub assigned_bytes: u64,
}

/// The memory of an admitted job.
pub(crate) struct JobMemory {
    pub graph: GraphReservation,
    /// Stands in for the job's partitions and queued steps until the nodes that get them count them.
    /// Otherwise all nodes could admit a burst against memory that each sees as free.
    pub unassigned: AssignedMemory,
}

/// The waiting submissions with their serials. Each tenant's first one stands for its turn.
#[derive(Default)]
pub(super) struct SubmissionQueue(Mutex<Vec<(u64, JobDemand)>>);

impl SubmissionQueue {
    /// Tenants of the largest weight take turns, each with its submission of the highest priority.
    fn find_next_serial(&self, weights: &TenantWeights) -> Option<u64> {
        let waiters = self.0.lock();
        let tenants = waiters.iter().map(|(_, demand)| demand.tenant);
        let tenant = tenants.min_by_key(|tenant| Reverse(weights.get_weight(*tenant)))?;
        let own_waiters = waiters.iter().filter(|(_, demand)| demand.tenant == tenant);
        Some(own_waiters.min_by_key(|(_, demand)| Reverse(demand.priority))?.0)
    }

    fn end_turn(&self, tenant: TenantId) {
        self.0.lock().sort_by_key(|(_, demand)| demand.tenant == tenant);
    }

    /// Returns false if the tenant's waiting descriptions would exceed its part of `limit`.
    fn insert_waiter(&self, serial: u64, demand: JobDemand, limit: SharedLimit) -> bool {
        let (mut waiters, mut used_bytes) = (self.0.lock(), Map::<TenantId, u64>::default());
        for (_, other) in waiters.iter() {
            *used_bytes.entry(other.tenant).or_default() += other.encoded_bytes;
        }
        let fits = limit.admits_whole(&used_bytes, demand.tenant, demand.encoded_bytes);
        waiters.extend(fits.then_some((serial, demand)));
        fits
    }
}

/// Leaves the queue also if the client stops waiting.
struct WaiterGuard<'a>(&'a Services, u64);

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.submission_queue.0.lock().retain(|(serial, _)| *serial != self.1);
        self.0.graph_memory.get_release_signal().notify_waiters();
    }
}

impl Services {
    /// Fails with `Overloaded` if the job's turn has not come within `MEMORY_WAIT_TIMEOUT`.
    pub(crate) async fn wait_for_job_memory(
        &self,
        demand: JobDemand,
    ) -> Result<JobMemory, JobError> {
        let queue = &self.submission_queue;
        let is_next = queue.0.lock().is_empty();
        if let Some(memory) = self.try_reserve_job(demand, is_next) {
            return Ok(memory);
        }
        let overload = || JobError::Overloaded { retry_after: RETRY_AFTER };
        let (serial, deadline) = (self.create_serial(), Instant::now() + MEMORY_WAIT_TIMEOUT);
        let capacity = self.options.graph_memory_bytes / WAITING_MEMORY_DIVISOR;
        let limit = SharedLimit { capacity, tenant_count: self.control.count_tenants() };
        if !queue.insert_waiter(serial, demand, limit) {
            return Err(overload());
        }
        let _guard = WaiterGuard(self, serial);
        self.graph_memory.count_delayed_submission();
        loop {
            let released = self.graph_memory.get_release_signal().notified();
            let is_next =
                queue.find_next_serial(&self.control.get_tenant_weights()) == Some(serial);
            if let Some(memory) = self.try_reserve_job(demand, is_next) {
                queue.end_turn(demand.tenant);
                return Ok(memory);
            }
            timeout_at(deadline, released).await.map_err(|_| overload())?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavier_tenants_go_first_and_equal_ones_take_turns_by_priority() {
        use Priority::*;
        let (queue, mut weights) = (SubmissionQueue::default(), TenantWeights::default());
        weights.set_weight(TenantId(2), 2.try_into().unwrap());
        let submissions = [(0, Normal), (0, Normal), (0, High), (1, Low), (2, Low), (1, Low)];
        for (serial, (id, priority)) in (0..).zip(submissions) {
            let (tenant, encoded_bytes, graph_bytes, assigned_bytes) = (TenantId(id), 1, 0, 0);
            let demand = JobDemand { tenant, priority, encoded_bytes, graph_bytes, assigned_bytes };
            let limit = SharedLimit { capacity: 100, tenant_count: 3 };
            assert!(queue.insert_waiter(serial, demand, limit));
        }
        let admit_next = || {
            let serial = queue.find_next_serial(&weights)?;
            queue.end_turn(TenantId(submissions[serial as usize].0));
            queue.0.lock().retain(|(other, _)| *other != serial);
            Some(serial)
        };
        assert_eq!(Vec::from_iter(std::iter::from_fn(admit_next)), [4, 2, 3, 0, 5, 1]);
    }
}
