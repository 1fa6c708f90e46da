//! Leases, which end a write that its client has abandoned.
//!
//! A lease lasts [`BUCKET_LEASE_DURATION`] from the issue of the last token that the client has sent
//! back. The client received that token later, so it knows an upper bound of the expiry, however its
//! requests are delayed or repeated. Only the issuer's monotonic clock is read. Other nodes ask the
//! issuer, since a load balancer may send each request to another node.

use crate::GatewayState;
use crate::error::{ApiError, Result};
use hashfold_client::api::{BUCKET_LEASE_DURATION, BucketLease};
use hashfold_model::{Hash, Map};
use hashfold_transport::{Lane, Rpc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};

const QUERY_INTERVAL: Duration = Duration::from_millis(500);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// Extends the lease as far as the token allows. The reply is `None` for an expired lease, and
/// otherwise a new token with the remaining duration.
#[derive(Serialize, Deserialize)]
struct RenewLease(BucketLease);

impl Rpc for RenewLease {
    const METHOD: u16 = 520;
    const LANE: Lane = Lane::Small;
    type Reply = Option<(BucketLease, Duration)>;
}

/// The leases that this node has issued.
pub struct LeaseTable {
    created_at: Instant,
    deadlines: Mutex<Map<Hash, Instant>>,
}

impl LeaseTable {
    fn get_clock_ms(&self, now: Instant) -> u64 {
        (now - self.created_at).as_millis() as u64
    }

    fn renew_lease(&self, lease: BucketLease) -> Option<(BucketLease, Duration)> {
        let (now, mut deadlines) = (Instant::now(), self.deadlines.lock());
        let deadline = deadlines.get_mut(&lease.id).filter(|deadline| **deadline > now)?;
        let now_ms = self.get_clock_ms(now);
        let issued_at = self.created_at + Duration::from_millis(lease.issued_at_ms.min(now_ms));
        *deadline = (issued_at + BUCKET_LEASE_DURATION).max(*deadline);
        Some((BucketLease { issued_at_ms: now_ms, ..lease }, *deadline - now))
    }
}

/// The time from which a write may send no more bytes.
#[derive(Clone, Debug)]
pub struct WriteDeadline(Arc<Mutex<Instant>>);

impl WriteDeadline {
    fn get_instant(&self) -> Instant {
        *self.0.lock()
    }

    pub fn has_passed(&self) -> bool {
        self.get_instant() <= Instant::now()
    }
}

pub fn create_expiry_error() -> ApiError {
    ApiError::from_unavailability("the lease of the bucket write has expired")
}

impl GatewayState {
    pub fn issue_lease(&self) -> BucketLease {
        let transport = self.node.transport();
        let table = self.buckets.leases.get_or_init(|| {
            let table =
                Arc::new(LeaseTable { created_at: Instant::now(), deadlines: <_>::default() });
            let served_table = table.clone();
            transport.register(move |_, RenewLease(lease)| {
                std::future::ready(served_table.renew_lease(lease))
            });
            table
        });
        let (id, now, mut deadlines) =
            (Hash(rand::random()), Instant::now(), table.deadlines.lock());
        if deadlines.len() == deadlines.capacity() {
            deadlines.retain(|_, deadline| *deadline > now);
        }
        deadlines.insert(id, now + BUCKET_LEASE_DURATION);
        BucketLease { node: transport.get_local_index(), id, issued_at_ms: table.get_clock_ms(now) }
    }

    /// Returns a new token, and a lower bound of the lease's expiry.
    pub async fn renew_lease(&self, lease: BucketLease) -> Result<(BucketLease, Instant)> {
        let sent_at = Instant::now();
        let reply = self.node.transport().call(lease.node, RenewLease(lease), QUERY_TIMEOUT).await;
        let reply = reply.map_err(ApiError::from_unavailability)?;
        let (lease, remaining) = reply.ok_or_else(create_expiry_error)?;
        Ok((lease, sent_at + remaining))
    }

    pub async fn create_write_deadline(&self, lease: BucketLease) -> Result<WriteDeadline> {
        Ok(WriteDeadline(Arc::new(self.renew_lease(lease).await?.1.into())))
    }

    /// Moves `deadline` with each renewal of `lease`, and completes once it has passed.
    pub async fn wait_for_expiry(&self, lease: BucketLease, deadline: &WriteDeadline) {
        while !deadline.has_passed() {
            // A token that was already presented extends nothing.
            let query = async {
                sleep(QUERY_INTERVAL).await;
                self.renew_lease(lease).await
            };
            tokio::select! {
                Ok((_, expiry)) = query => {
                    *deadline.0.lock() = expiry.max(deadline.get_instant());
                }
                () = sleep_until(deadline.get_instant().min(Instant::now() + QUERY_TIMEOUT)) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_delayed_or_repeated_renewal_counts_from_the_issue_of_its_token() {
        let (start, id, second) = (Instant::now(), Hash::default(), Duration::from_secs(1));
        let deadlines = Map::from_iter([(id, start + BUCKET_LEASE_DURATION)]).into();
        let table = LeaseTable { created_at: start, deadlines };
        sleep(2 * second).await;
        let (token, _) = table.renew_lease(BucketLease { node: 0, id, issued_at_ms: 0 }).unwrap();
        for delay in [second, 2 * second, 3 * second] {
            sleep(second).await;
            assert_eq!(table.renew_lease(token).unwrap().1, BUCKET_LEASE_DURATION - delay);
        }
        sleep(BUCKET_LEASE_DURATION - 3 * second).await;
        assert!(table.renew_lease(BucketLease { issued_at_ms: u64::MAX, ..token }).is_none());
    }
}
