//! Limits the concurrent writes of a batching loop.

use std::{sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A write costs a message for each node, so the delay grows with the cluster.
const OVERLAP_DELAY_PER_NODE: Duration = Duration::from_micros(500);
const MIN_OVERLAP_DELAY: Duration = Duration::from_millis(200);
const MAX_OVERLAPPING_WRITE_COUNT: usize = 4;

/// A batch grows while it waits for earlier writes. But a write lasts as long as its slowest replica
/// or relay takes, and consecutive writes would each wait for that node in turn. So a batch that has
/// waited too long overlaps the earlier ones.
pub(crate) struct WritePacer {
    immediate_permits: Arc<Semaphore>,
    all_permits: Arc<Semaphore>,
}

pub(crate) struct WritePermit {
    _permits: [Option<OwnedSemaphorePermit>; 2],
}

impl WritePacer {
    /// `immediate_count` writes run at once without a delay.
    pub fn new(immediate_count: usize) -> Self {
        Self {
            immediate_permits: Semaphore::new(immediate_count).into(),
            all_permits: Semaphore::new(immediate_count + MAX_OVERLAPPING_WRITE_COUNT).into(),
        }
    }

    pub async fn acquire_permit(&self, node_count: usize) -> WritePermit {
        let delay = MIN_OVERLAP_DELAY.max(OVERLAP_DELAY_PER_NODE * node_count as u32);
        let acquiring = tokio::time::timeout(delay, self.immediate_permits.clone().acquire_owned());
        let immediate_permit = acquiring.await.ok().and_then(Result::ok);
        let permit = self.all_permits.clone().acquire_owned().await.ok();
        WritePermit { _permits: [immediate_permit, permit] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::{Instant, timeout};

    #[tokio::test(start_paused = true)]
    async fn stalled_write_is_overlapped_by_a_bounded_number_of_delayed_ones() {
        let (pacer, start_time, mut permits) = (WritePacer::new(1), Instant::now(), Vec::new());
        for delay_count in 0..=MAX_OVERLAPPING_WRITE_COUNT as u32 {
            permits.push(pacer.acquire_permit(5).await);
            assert_eq!(start_time.elapsed(), delay_count * MIN_OVERLAP_DELAY);
        }
        assert!(timeout(Duration::from_secs(60), pacer.acquire_permit(5)).await.is_err());
    }
}
