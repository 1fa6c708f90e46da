//! Estimates the memory of graphs, and keeps those that a node has at once within
//! `graph_memory_bytes`.

use super::Services;
use hashfold_model::{GraphSize, Map, Operation, SharedLimit, TenantId};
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
struct Ledger {
    reserved_bytes: Mutex<Map<Account, u64>>,
    /// The sum of the accounts of depth 0, which every await reads.
    description_bytes: AtomicU64,
    released: Notify,
}

#[derive(Default)]
pub(super) struct GraphMemory(Arc<Ledger>);

/// Counts a graph's memory until it is dropped.
pub(crate) struct GraphReservation {
    entry: Option<(Arc<Ledger>, Account)>,
    pub size_bytes: u64,
}

impl Drop for GraphReservation {
    fn drop(&mut self) {
        let Some((ledger, account)) = &self.entry else { return };
        let mut reserved_bytes = ledger.reserved_bytes.lock();
        let size_bytes = reserved_bytes.entry(*account).or_default();
        *size_bytes -= self.size_bytes;
        if *size_bytes == 0 {
            reserved_bytes.remove(account);
        }
        if account.1 == 0 {
            ledger.description_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
        }
        drop(reserved_bytes);
        ledger.released.notify_waiters();
    }
}

impl Services {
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
        let ledger = &self.graph_memory.0;
        let mut reserved_bytes = ledger.reserved_bytes.lock();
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
        is_admitted.then(|| {
            *reserved_bytes.entry((tenant, depth)).or_default() += size_bytes;
            if depth == 0 {
                ledger.description_bytes.fetch_add(size_bytes, Ordering::Relaxed);
            }
            GraphReservation { entry: Some((ledger.clone(), (tenant, depth))), size_bytes }
        })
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
        let reserved_bytes = self.get_description_bytes() + self.get_await_bytes();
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
