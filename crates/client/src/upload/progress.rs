//! Compares the nodes that receive an upload, to find a request that another node would end sooner.
//!
//! A request lags only if it is far later than those of other nodes, and its node also takes far fewer
//! bytes a second. So neither a uniformly slow cluster nor a node with many requests causes a reroute.

use hashfold_model::Map;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep};

/// Applies both to a request's duration and to its node's rate.
const LAG_FACTOR: f64 = 4.0;
/// A shorter delay is usually a sync or a retransmission, which another node may have too.
const MIN_LAGGING_DURATION: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Up to this size, a request's duration hardly depends on it.
const MIN_SCALED_BYTES: u64 = 1 << 20;
/// The buffers of a connection may hold this much, which counts as sent.
const MAX_BUFFERED_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub struct UploadProgress {
    /// By URL.
    nodes: Mutex<Map<String, NodeProgress>>,
}

#[derive(Default)]
struct NodeProgress {
    sent_bytes: u64,
    attempt_count: usize,
    /// The time with an open attempt, before `busy_since`.
    busy_duration: Duration,
    busy_since: Option<Instant>,
    /// The size and the duration of the last successful attempt.
    last_completion: Option<(u64, Duration)>,
}

impl NodeProgress {
    /// Returns the node's bytes a second, and the seconds that it would need for `size_bytes`.
    fn estimate_performance(&self, size_bytes: u64) -> Option<(f64, f64)> {
        let (completed_bytes, duration) = self.last_completion?;
        let scale = (size_bytes as f64 / completed_bytes.max(MIN_SCALED_BYTES) as f64).max(1.0);
        let busy_duration =
            self.busy_duration + self.busy_since.map_or(Duration::ZERO, |time| time.elapsed());
        Some((self.sent_bytes as f64 / busy_duration.as_secs_f64(), scale * duration.as_secs_f64()))
    }
}

pub struct Attempt {
    progress: Arc<UploadProgress>,
    url: String,
    size_bytes: u64,
    started_at: Instant,
    /// The node's `sent_bytes` at `started_at`.
    initial_node_bytes: u64,
    sent_bytes: AtomicU64,
    has_ended: AtomicBool,
    /// Held until the whole body is sent.
    sending_permit: Mutex<Option<OwnedSemaphorePermit>>,
}

/// Ends the attempt, whose body may stay in a blocked connection.
pub struct AttemptGuard {
    pub attempt: Arc<Attempt>,
}

impl Drop for AttemptGuard {
    fn drop(&mut self) {
        self.attempt.has_ended.store(true, Relaxed);
        self.attempt.sending_permit.lock().take();
        self.attempt.update_node(|node| {
            node.attempt_count -= 1;
            if let Some(time) = node.busy_since.take_if(|_| node.attempt_count == 0) {
                node.busy_duration += time.elapsed();
            }
        });
    }
}

impl UploadProgress {
    pub fn start_attempt(
        self: &Arc<Self>,
        url: &str,
        size_bytes: u64,
        sending_permit: Option<OwnedSemaphorePermit>,
    ) -> AttemptGuard {
        let (mut nodes, started_at) = (self.nodes.lock(), Instant::now());
        let node = nodes.entry(url.into()).or_default();
        node.attempt_count += 1;
        node.busy_since.get_or_insert(started_at);
        let attempt = Attempt {
            progress: self.clone(),
            url: url.into(),
            size_bytes,
            started_at,
            initial_node_bytes: node.sent_bytes,
            sent_bytes: 0.into(),
            has_ended: false.into(),
            sending_permit: sending_permit.into(),
        };
        AttemptGuard { attempt: Arc::new(attempt) }
    }
}

fn compute_median(mut values: Vec<f64>) -> Option<f64> {
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable_by(index, f64::total_cmp).1)
}

impl Attempt {
    fn update_node(&self, update: impl FnOnce(&mut NodeProgress)) {
        self.progress.nodes.lock().get_mut(&self.url).map(update);
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Relaxed)
    }

    pub fn record_sent_bytes(&self, byte_count: u64) {
        self.update_node(|node| node.sent_bytes += byte_count);
        if self.sent_bytes.fetch_add(byte_count, Relaxed) + byte_count == self.size_bytes {
            self.sending_permit.lock().take();
        }
    }

    pub fn record_completion(&self) {
        let completion = (self.size_bytes, self.started_at.elapsed());
        self.update_node(|node| node.last_completion = Some(completion));
    }

    pub async fn wait_until_lagging(&self) {
        sleep(MIN_LAGGING_DURATION).await;
        while self.is_lagging() != Some(true) {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// `None` until another node has completed a request.
    fn is_lagging(&self) -> Option<bool> {
        let nodes = self.progress.nodes.lock();
        let others = nodes.iter().filter(|(url, _)| **url != self.url);
        let (rates, durations) =
            others.filter_map(|(_, node)| node.estimate_performance(self.size_bytes)).unzip();
        let (usual_rate, usual_seconds) = (compute_median(rates)?, compute_median(durations)?);
        let seconds = self.started_at.elapsed().as_secs_f64();
        let rate = (nodes.get(&self.url)?.sent_bytes - self.initial_node_bytes) as f64 / seconds;
        let received_bytes = self.sent_bytes.load(Relaxed).saturating_sub(MAX_BUFFERED_BYTES);
        let remaining_seconds =
            seconds * (self.size_bytes - received_bytes) as f64 / received_bytes as f64;
        Some(
            seconds > LAG_FACTOR * usual_seconds
                && LAG_FACTOR * rate < usual_rate
                && remaining_seconds > usual_seconds,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;

    const SIZE_BYTES: u64 = 64 << 20;

    /// Each request has a node and the milliseconds that a MiB takes. Returns the indexes of those
    /// that lag.
    async fn list_lagging_requests(requests: &[(&str, u64)]) -> Vec<usize> {
        let progress = Arc::new(UploadProgress::default());
        let run_request = async |(index, (url, delay_ms)): (usize, &(&str, u64))| {
            let guard = progress.start_attempt(url, SIZE_BYTES, None);
            let send_body = async {
                for _ in 0..SIZE_BYTES >> 20 {
                    sleep(Duration::from_millis(*delay_ms)).await;
                    guard.attempt.record_sent_bytes(1 << 20);
                }
                guard.attempt.record_completion();
            };
            tokio::select! {
                biased;
                () = send_body => None,
                () = guard.attempt.wait_until_lagging() => Some(index),
            }
        };
        join_all(requests.iter().enumerate().map(run_request)).await.into_iter().flatten().collect()
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_request_of_a_much_slower_node_lags() {
        let requests = [("a", 100), ("b", 120), ("c", 300), ("d", 1000)];
        assert_eq!(list_lagging_requests(&requests).await, [3]);
    }

    #[tokio::test(start_paused = true)]
    async fn no_request_lags_if_all_nodes_are_slow() {
        let requests = [("a", 10_000), ("b", 12_000), ("c", 20_000)];
        assert_eq!(list_lagging_requests(&requests).await, [0; 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn no_request_lags_for_sharing_a_node_with_others() {
        let mut requests = vec![("a", 100), ("b", 100)];
        requests.extend([("c", 800); 8]);
        assert_eq!(list_lagging_requests(&requests).await, [0; 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_is_nearly_complete_does_not_lag() {
        assert_eq!(list_lagging_requests(&[("a", 100), ("b", 100), ("c", 420)]).await, [0; 0]);
    }
}
