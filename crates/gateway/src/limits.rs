//! The stated limits on requests, and the state that enforces them.

use crate::error::{ApiError, Result};
use hashfold_client::api::ErrorCode;
use hashfold_model::{Map, TenantId};
use parking_lot::Mutex;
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
    /// The total of the request and response bodies that this node holds in memory.
    pub buffer_budget_bytes: u64,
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
}
