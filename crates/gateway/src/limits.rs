//! The stated limits on requests, and the state that enforces them.

use crate::error::{ApiError, Result};
use hashfold_client::api::ErrorCode;
use hashfold_model::{Map, SharedLimit, TenantId};
use parking_lot::Mutex;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// `docs/http-api.md` lists the defaults.
#[derive(Clone, Debug)]
pub struct GatewayOptions {
    /// A binary graph. Two million steps take 100 to 350 MB.
    pub max_graph_bytes: usize,
    /// A JSON Lines graph, which needs several times its size to parse.
    pub max_graph_file_bytes: usize,
    /// A batch of objects or hashes, and thereby the encoding of one tree.
    pub max_batch_bytes: usize,
    pub max_blob_bytes: u64,
    /// The total of the request bodies that this node holds in memory.
    pub buffer_budget_bytes: usize,
    /// The jobs, evaluations and tokens that one tenant may create through this node.
    pub max_submissions_per_second: u32,
    /// The S3 servers that this node may contact for a tenant.
    pub bucket_endpoints: Vec<crate::BucketEndpoint>,
    pub backup: Option<Arc<hashfold_backup::Backup>>,
}

impl Default for GatewayOptions {
    fn default() -> Self {
        Self {
            max_graph_bytes: 512 << 20,
            max_graph_file_bytes: 128 << 20,
            max_batch_bytes: 256 << 20,
            max_blob_bytes: 1 << 40,
            buffer_budget_bytes: 1 << 30,
            max_submissions_per_second: 5000,
            bucket_endpoints: Vec::new(),
            backup: None,
        }
    }
}

/// The memory for request bodies, of which each tenant has a share.
#[derive(Clone)]
pub struct BufferBudget {
    capacity_bytes: u64,
    used_bytes: Arc<Mutex<Map<TenantId, u64>>>,
}

/// Returns its bytes to the budget when it is dropped.
pub struct Reservation {
    budget: BufferBudget,
    tenant: TenantId,
    reserved_bytes: u64,
}

impl BufferBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes: capacity_bytes as u64, used_bytes: Arc::default() }
    }

    pub fn create_reservation(&self, tenant: TenantId) -> Reservation {
        Reservation { budget: self.clone(), tenant, reserved_bytes: 0 }
    }
}

impl Reservation {
    /// Refuses instead of waiting, since partly received bodies could wait for each other forever.
    pub fn add_bytes(&mut self, byte_count: u64, tenant_count: u64) -> Result<()> {
        let limit = SharedLimit { capacity: self.budget.capacity_bytes, tenant_count };
        let mut used_bytes = self.budget.used_bytes.lock();
        if !limit.admits(&used_bytes, self.tenant, byte_count) {
            let message = "the node's memory for the tenant's request bodies is in use";
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        *used_bytes.entry(self.tenant).or_default() += byte_count;
        self.reserved_bytes += byte_count;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.reserved_bytes > 0
            && let Entry::Occupied(mut entry) = self.budget.used_bytes.lock().entry(self.tenant)
        {
            *entry.get_mut() -= self.reserved_bytes;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

/// The generic cell rate algorithm, with a burst of one second's requests.
pub struct RateLimiter {
    requests_per_second: u32,
    /// When each tenant's allowance is full again.
    refill_times: Mutex<Map<TenantId, Instant>>,
}

impl RateLimiter {
    pub fn new(requests_per_second: u32) -> Self {
        Self { requests_per_second: requests_per_second.max(1), refill_times: Mutex::default() }
    }

    pub fn admit_request(&self, tenant: TenantId) -> Result<()> {
        const PERIOD: Duration = Duration::from_secs(1);
        let now = Instant::now();
        let mut refill_times = self.refill_times.lock();
        let refill_time = refill_times.entry(tenant).or_insert(now);
        let next_refill_time = now.max(*refill_time) + PERIOD / self.requests_per_second;
        if next_refill_time > now + PERIOD {
            let limit = self.requests_per_second;
            let message = format!("the tenant exceeded the limit of {limit} submissions a second");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        *refill_time = next_refill_time;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_rate_limit_applies_to_each_tenant_and_refills() {
        let limiter = RateLimiter::new(10);
        let count_admitted =
            |id| (0..50).filter(|_| limiter.admit_request(TenantId(id)).is_ok()).count();
        assert_eq!((count_admitted(1), count_admitted(2)), (10, 10));
        tokio::time::advance(Duration::from_millis(300)).await;
        assert_eq!(count_admitted(1), 3);
        tokio::time::advance(Duration::from_secs(60)).await;
        assert_eq!(count_admitted(1), 10);
    }

    #[test]
    fn a_tenant_cannot_take_the_share_of_another_and_a_dropped_reservation_returns_its_bytes() {
        let budget = BufferBudget::new(800);
        let [mut first, mut second, mut other] =
            [1, 1, 2].map(|id| budget.create_reservation(TenantId(id)));
        assert!(first.add_bytes(700, 2).is_ok());
        assert!(second.add_bytes(1, 2).is_err());
        assert!(other.add_bytes(100, 2).is_ok());
        assert!(other.add_bytes(1, 2).is_err());
        drop(first);
        assert!(second.add_bytes(700, 2).is_ok());
    }
}
