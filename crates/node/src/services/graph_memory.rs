//! Estimates the memory of graphs, partitions and queued steps, and keeps the graphs that a node has at
//! once within `graph_memory_bytes`.

use super::{JobDemand, JobMemory, Services};
use hashfold_model::{GraphSize, Map, Operation, Priority, SharedLimit, TenantId};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::sync::Notify;

// What a coordinator needs for each item of a graph, besides the decoded tables.
pub(crate) const STEP_STATE_BYTES: u64 = 768;
/// An answer, in the report and in its encodings.
const OUTPUT_STATE_BYTES: u64 = 768;
const OBJECT_STATE_BYTES: u64 = 256;
const EDGE_STATE_BYTES: u64 = 16;
// What a step adds on a node that both coordinates and executes it.
pub(crate) const QUEUED_APPLICATION_BYTES: u64 = 560;
const QUEUED_SELECTION_BYTES: u64 = 288;
/// The description of a step with a name, a few short arguments and a few inputs.
const TYPICAL_DESCRIPTION_BYTES: u64 = 360;
/// A smaller graph never waits. The limits on jobs, requests and awaits bound their sum.
const MIN_RESERVATION_BYTES: u64 = 1 << 20;

/// What the coordinator of a graph needs.
pub(crate) fn estimate_graph_bytes(size: GraphSize, encoded_bytes: usize) -> u64 {
    encoded_bytes as u64
        + size.decoded_bytes
        + OBJECT_STATE_BYTES * size.object_count
        + STEP_STATE_BYTES * size.step_count
        + EDGE_STATE_BYTES * size.edge_count
        + OUTPUT_STATE_BYTES * size.output_count
}

/// What a coordinator needs in addition to execute a step itself.
pub(crate) fn estimate_queue_bytes(operation: &Operation) -> u64 {
    match operation {
        Operation::Apply(_) => QUEUED_APPLICATION_BYTES,
        _ => QUEUED_SELECTION_BYTES,
    }
}

/// The depth is 0 for a description, and that of `RunContext` for awaited thunks.
type Account = (TenantId, u32);

#[derive(Default)]
struct MemoryUsage {
    reserved_bytes: Mutex<Map<Account, u64>>,
    /// The sum of the accounts of depth 0, which every await reads.
    description_bytes: AtomicU64,
    /// Of the partitions and steps that coordinators have given this node. It cannot refuse those.
    assigned_bytes: AtomicU64,
    delayed_submission_count: AtomicU64,
    released: Notify,
}

#[derive(Default)]
pub(super) struct GraphMemory(Arc<MemoryUsage>);

impl GraphMemory {
    pub fn get_release_signal(&self) -> &Notify {
        &self.0.released
    }

    pub fn count_delayed_submission(&self) {
        self.0.delayed_submission_count.fetch_add(1, Ordering::Relaxed);
    }
}

/// Counts the memory of a partition, or of a run's steps on a worker, until it is dropped.
pub(crate) struct AssignedMemory {
    usage: Arc<MemoryUsage>,
    size_bytes: AtomicU64,
}

impl AssignedMemory {
    pub fn add_bytes(&self, size_bytes: u64) {
        self.size_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        self.usage.assigned_bytes.fetch_add(size_bytes, Ordering::Relaxed);
    }
}

impl Drop for AssignedMemory {
    fn drop(&mut self) {
        if let size_bytes @ 1.. = *self.size_bytes.get_mut() {
            self.usage.assigned_bytes.fetch_sub(size_bytes, Ordering::Relaxed);
            self.usage.released.notify_waiters();
        }
    }
}

/// Counts a graph's memory until it is dropped.
pub(crate) struct GraphReservation {
    entry: Option<(Arc<MemoryUsage>, Account)>,
    pub size_bytes: u64,
}

impl Drop for GraphReservation {
    fn drop(&mut self) {
        let Some((usage, account)) = &self.entry else { return };
        let mut reserved_bytes = usage.reserved_bytes.lock();
        let size_bytes = reserved_bytes.entry(*account).or_default();
        *size_bytes -= self.size_bytes;
        if *size_bytes == 0 {
            reserved_bytes.remove(account);
        }
        if account.1 == 0 {
            usage.description_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
        }
        drop(reserved_bytes);
        usage.released.notify_waiters();
    }
}

impl GraphReservation {
    /// `reserved_bytes` is the locked table of `usage`.
    fn new(
        usage: &Arc<MemoryUsage>,
        reserved_bytes: &mut Map<Account, u64>,
        account: Account,
        size_bytes: u64,
    ) -> Self {
        *reserved_bytes.entry(account).or_default() += size_bytes;
        if account.1 == 0 {
            usage.description_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        }
        Self { entry: Some((usage.clone(), account)), size_bytes }
    }
}

impl Services {
    pub(crate) fn count_assigned_memory(&self, size_bytes: u64) -> AssignedMemory {
        let memory = AssignedMemory { usage: self.graph_memory.0.clone(), size_bytes: 0.into() };
        memory.add_bytes(size_bytes);
        memory
    }

    /// The memory of the node's descriptions, partitions and assigned steps.
    pub(crate) fn get_graph_bytes(&self) -> u64 {
        self.get_description_bytes() + self.graph_memory.0.assigned_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn get_delayed_submission_count(&self) -> u64 {
        self.graph_memory.0.delayed_submission_count.load(Ordering::Relaxed)
    }

    fn compute_admission_bytes(&self) -> u64 {
        self.options.graph_memory_bytes / self.options.scale().admission_memory_divisor
    }

    /// Whether coordinators should send this node their steps in windows.
    pub(crate) fn is_graph_memory_full(&self) -> bool {
        self.get_graph_bytes() > 2 * self.compute_admission_bytes()
    }

    /// Admits a new job that keeps its tenant within its share. The submission that `is_next` also
    /// starts if it fits, or if it would be the only one above a share: assigned steps alone never
    /// stop a node's submissions, since they may be endless.
    pub(super) fn try_reserve_job(&self, demand: JobDemand, is_next: bool) -> Option<JobMemory> {
        let JobDemand { tenant, priority, graph_bytes, assigned_bytes, .. } = demand;
        let (limit_bytes, size_bytes) =
            (self.compute_admission_bytes(), graph_bytes + assigned_bytes);
        if size_bytes < MIN_RESERVATION_BYTES.min(limit_bytes / 4) {
            let graph = GraphReservation { entry: None, size_bytes: graph_bytes };
            return Some(JobMemory { graph, unassigned: self.count_assigned_memory(0) });
        }
        let weights = self.control.get_tenant_weights();
        let tenant_count = weights.sum_weights(self.control.count_tenants());
        let unit_bytes = SharedLimit { capacity: 2 * limit_bytes, tenant_count }.compute_share();
        let compute_share = |tenant| unit_bytes * u64::from(weights.get_weight(tenant));
        let usage = &self.graph_memory.0;
        let mut reserved_bytes = usage.reserved_bytes.lock();
        let own_bytes = reserved_bytes.get(&(tenant, 0)).copied().unwrap_or(0);
        let total_bytes = self.get_graph_bytes() + size_bytes;
        // A weight gives a claim to the memory of running steps too. A priority takes nothing from
        // other tenants' submissions.
        let exempt_bytes = match (weights.get_weight(tenant), priority) {
            (2.., _) => limit_bytes,
            (_, Priority::High) => own_bytes.min(limit_bytes),
            _ => 0,
        };
        let is_within_share = |((tenant, depth), bytes): (&Account, &u64)| {
            *depth > 0 || *bytes <= compute_share(*tenant)
        };
        let is_admitted = own_bytes + size_bytes <= compute_share(tenant)
            || is_next
                && (total_bytes <= limit_bytes + exempt_bytes
                    || own_bytes == 0 && reserved_bytes.iter().all(is_within_share));
        is_admitted.then(|| JobMemory {
            graph: GraphReservation::new(usage, &mut reserved_bytes, (tenant, 0), graph_bytes),
            unassigned: self.count_assigned_memory(assigned_bytes),
        })
    }

    /// Returns `None` if the graph must wait for others to end.
    ///
    /// Awaited thunks wait only for those of their tenant that are nested at least as deeply. Any
    /// other run may be waiting for them.
    pub(crate) fn try_reserve_graph(
        &self,
        (tenant, depth): Account,
        size_bytes: u64,
    ) -> Option<GraphReservation> {
        if size_bytes < MIN_RESERVATION_BYTES {
            return Some(GraphReservation { entry: None, size_bytes });
        }
        let capacity = self.options.graph_memory_bytes;
        let limit = SharedLimit { capacity, tenant_count: self.control.count_tenants() };
        let usage = &self.graph_memory.0;
        let mut reserved_bytes = usage.reserved_bytes.lock();
        let sum_accounts = |is_counted: &dyn Fn(&Account) -> bool| -> u64 {
            reserved_bytes.iter().filter(|(key, _)| is_counted(key)).map(|(_, bytes)| bytes).sum()
        };
        // Large awaits leave half of their memory to those of their thunks, which cannot wait.
        let free_bytes = capacity.saturating_sub(self.get_description_bytes());
        let usable_bytes = if depth == 0 { free_bytes } else { free_bytes / 2 };
        let fits = sum_accounts(&|key| key.1 > 0) + size_bytes <= usable_bytes;
        let is_admitted = fits
            || match depth {
                0 => {
                    let own_bytes = sum_accounts(&|(other, _)| *other == tenant);
                    let share_bytes = limit.compute_share();
                    let is_within_share = |(other, _): &Account| {
                        sum_accounts(&|(tenant, _)| tenant == other) <= share_bytes
                    };
                    own_bytes + size_bytes <= share_bytes
                        || own_bytes == 0 && reserved_bytes.keys().all(is_within_share)
                }
                _ => sum_accounts(&|key| key.0 == tenant && key.1 >= depth) == 0,
            };
        is_admitted
            .then(|| GraphReservation::new(usage, &mut reserved_bytes, (tenant, depth), size_bytes))
    }

    pub(crate) async fn reserve_graph(
        &self,
        account: Account,
        size_bytes: u64,
    ) -> GraphReservation {
        loop {
            let released = self.graph_memory.0.released.notified();
            match self.try_reserve_graph(account, size_bytes) {
                Some(reservation) => return reservation,
                None => released.await,
            }
        }
    }

    pub(super) fn get_description_bytes(&self) -> u64 {
        self.graph_memory.0.description_bytes.load(Ordering::Relaxed)
    }

    /// The part of `step_memory_bytes` that graphs and awaits leave.
    pub(crate) fn compute_free_step_bytes(&self) -> u64 {
        let reserved_bytes = self.get_graph_bytes() + self.get_await_bytes();
        let (step_bytes, graph_bytes) =
            (self.options.step_memory_bytes, self.options.graph_memory_bytes);
        step_bytes.min(graph_bytes.max(step_bytes).saturating_sub(reserved_bytes))
    }

    /// Whether this node could run out of memory if it executed the `step_count` steps of a run that
    /// it coordinates. A plan may put all of them on one worker.
    pub(crate) fn lacks_queue_memory(&self, step_count: usize) -> bool {
        let step_bytes = TYPICAL_DESCRIPTION_BYTES + STEP_STATE_BYTES + QUEUED_APPLICATION_BYTES;
        step_bytes * step_count as u64 > self.options.graph_memory_bytes.max(MIN_RESERVATION_BYTES)
    }
}
