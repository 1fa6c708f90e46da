//! Counts the descriptions, reports and objects that clients' requests load, and what they derive from them.
//!
//! The functions that load them reserve the memory for the task's request, so no route can omit it.
//! They never fail for lack of it, since a caller could take that error for a lost object.
//! Retention and reviews have no request, and reserve the memory of each job that they load.

use super::Services;
use super::request_budget::{RequestBudget, Reservation};
use crate::types::{JobError, RETRY_AFTER};
use hashfold_model::{Hash, Map, SharedLimit, TenantId};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::{cmp::Reverse, pin::pin, time::Duration};
use tokio::{sync::Notify, time::timeout};

/// Shorter than the timeout of a typical HTTP client or proxy.
pub const MEMORY_WAIT_TIMEOUT: Duration = Duration::from_secs(10);
/// Graphs and steps free memory without waking the requests that wait.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Reads may take one part in this many of the memory that graphs and awaits leave.
const FREE_MEMORY_DIVISOR: u64 = 4;
/// A smaller load never waits.
const MIN_COUNTED_BYTES: u64 = 1 << 20;
/// A request that searches many jobs has no more of their attachments at once.
const MAX_COUNTED_LOAD_COUNT: usize = 4;
/// A background reader may take one part in this many of the memory for requests' reads.
const BACKGROUND_MEMORY_DIVISOR: u64 = 2;

/// Each has a budget of its own, since one may wait for another while it has a description loaded.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum BackgroundReader {
    Retention,
    /// A review for which a client waits.
    Review,
    /// A review or a sampled check that waits for idle slots.
    IdleReview,
    Arbitration,
    /// The run of `verify`, which lasts as long as its steps and so must not hold the reads' overdraft.
    Verification,
}

pub(super) type BackgroundBudgets = Mutex<Map<BackgroundReader, RequestBudget>>;

struct Request {
    /// With the largest loads and their hashes, largest first.
    memory: Mutex<(Reservation, Vec<(Hash, u64)>)>,
    /// The sum of the request's [`ObjectMemory`] values.
    object_bytes: AtomicU64,
    has_timeout: AtomicBool,
    timed_out: Notify,
}

tokio::task_local! {
    static REQUEST: Arc<Request>;
}

/// The memory that a request has reserved.
pub struct ReadMemory {
    _request: Arc<Request>,
}

/// Counts loaded objects toward their request. Once it is dropped, the request's later loads reuse its bytes.
pub struct ObjectMemory {
    request: Option<Arc<Request>>,
    size_bytes: u64,
}

impl Drop for ObjectMemory {
    fn drop(&mut self) {
        if let Some(request) = &self.request {
            request.object_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
        }
    }
}

async fn wait_until_reserved(budget: &RequestBudget, mut try_reserve: impl FnMut() -> Option<()>) {
    while timeout(RETRY_INTERVAL, budget.wait_for_memory(&mut try_reserve)).await.is_err() {}
}

impl Services {
    /// Runs `request` with its memory counted. It is dropped with `Overloaded` if one of its loads has
    /// waited for [`MEMORY_WAIT_TIMEOUT`]. `measure_response` is the memory that its output keeps.
    pub async fn run_request<T>(
        &self,
        tenant: TenantId,
        request: impl Future<Output = T>,
        measure_response: impl FnOnce(&T) -> u64,
    ) -> Result<(T, Option<ReadMemory>), JobError> {
        let state = Arc::new(Request {
            memory: Mutex::new((self.read_budget.create_reservation(tenant), Vec::new())),
            object_bytes: AtomicU64::new(0),
            has_timeout: AtomicBool::new(true),
            timed_out: Notify::new(),
        });
        let response = tokio::select! {
            biased;
            response = REQUEST.scope(state.clone(), request) => response,
            () = state.timed_out.notified() => {
                return Err(JobError::Overloaded { retry_after: RETRY_AFTER });
            }
        };
        let (reservation, _) = &mut *state.memory.lock();
        let memory = (!reservation.is_empty()).then(|| {
            reservation.shrink(measure_response(&response), self.compute_read_limit());
            ReadMemory { _request: state.clone() }
        });
        Ok((response, memory))
    }

    /// Makes the task's request wait for memory for as long as it takes.
    pub fn disable_memory_timeout(&self) {
        _ = REQUEST.try_with(|request| request.has_timeout.store(false, Ordering::Relaxed));
    }

    /// Waits until the task's request, if it has one, may use `size_bytes` for the data that `hash` names.
    pub async fn reserve_read_memory(&self, hash: Hash, size_bytes: u64) {
        let request = REQUEST.try_with(Arc::clone).ok();
        let Some(request) = request.filter(|_| size_bytes >= MIN_COUNTED_BYTES) else { return };
        {
            let (_, loads) = &mut *request.memory.lock();
            if !loads.contains(&(hash, size_bytes)) {
                loads.push((hash, size_bytes));
                loads.sort_by_key(|(_, size_bytes)| Reverse(*size_bytes));
                loads.truncate(MAX_COUNTED_LOAD_COUNT);
            }
        }
        self.grow_reservation(&request, size_bytes).await;
    }

    /// Ends the reservation of the task's request, if it has one. Call it once its loads are dropped.
    pub(crate) fn release_read_memory(&self, tenant: TenantId) {
        let empty = (self.read_budget.create_reservation(tenant), Vec::new());
        _ = REQUEST.try_with(|request| *request.memory.lock() = empty);
    }

    /// Waits until the task's request, if it has one, may use `size_bytes` besides the objects that it has.
    pub async fn reserve_object_memory(&self, size_bytes: u64) -> ObjectMemory {
        let memory = ObjectMemory { request: REQUEST.try_with(Arc::clone).ok(), size_bytes };
        if let Some(request) = &memory.request {
            let earlier_bytes = request.object_bytes.fetch_add(size_bytes, Ordering::Relaxed);
            if earlier_bytes + size_bytes >= MIN_COUNTED_BYTES {
                self.grow_reservation(request, size_bytes).await;
            }
        }
        memory
    }

    /// Waits until the reservation covers all loads of `request`, of which the newest has `size_bytes`.
    async fn grow_reservation(&self, request: &Request, size_bytes: u64) {
        let try_reserve = || {
            let (limit, (reservation, loads)) =
                (self.compute_read_limit(), &mut *request.memory.lock());
            let total_bytes = loads.iter().map(|(_, size_bytes)| size_bytes).sum::<u64>()
                + request.object_bytes.load(Ordering::Relaxed);
            // A request without a timeout is not repeated, so it cannot wait for graphs to end.
            let allows_overdraft = || {
                !request.has_timeout.load(Ordering::Relaxed) || self.has_spare_memory(size_bytes)
            };
            reservation.try_grow_if(total_bytes, limit, allows_overdraft).then_some(())
        };
        let mut waiting = pin!(wait_until_reserved(&self.read_budget, try_reserve));
        if timeout(MEMORY_WAIT_TIMEOUT, &mut waiting).await.is_err() {
            if request.has_timeout.load(Ordering::Relaxed) {
                request.timed_out.notify_one();
            }
            waiting.await;
        }
    }

    /// Waits until `reader` may use `size_bytes`. One of its loads at a time may exceed the limit.
    pub(crate) async fn reserve_background_memory(
        &self,
        reader: BackgroundReader,
        tenant: TenantId,
        size_bytes: u64,
    ) -> Reservation {
        let budget = self.background_budgets.lock().entry(reader).or_default().clone();
        let mut reservation = budget.create_reservation(tenant);
        let try_reserve = || {
            let mut limit = self.compute_read_limit();
            limit.capacity /= BACKGROUND_MEMORY_DIVISOR;
            reservation.try_grow(size_bytes, limit).then_some(())
        };
        if size_bytes >= MIN_COUNTED_BYTES {
            wait_until_reserved(&budget, try_reserve).await;
        }
        reservation
    }

    /// A node without graphs always serves one request, since nothing else would free memory.
    fn has_spare_memory(&self, size_bytes: u64) -> bool {
        self.get_graph_bytes() < MIN_COUNTED_BYTES
            || (self.options.measure_memory_bytes)().is_none_or(|used_bytes| {
                used_bytes + size_bytes <= self.options.memory_pressure_bytes
            })
    }

    fn compute_read_limit(&self) -> SharedLimit {
        let reserved_bytes = self.get_graph_bytes() + self.get_await_bytes();
        let free_bytes = self.options.graph_memory_bytes.saturating_sub(reserved_bytes);
        let tenant_count = self.control.count_tenants();
        SharedLimit { capacity: free_bytes / FREE_MEMORY_DIVISOR, tenant_count }
    }
}
