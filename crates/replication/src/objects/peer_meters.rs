//! Measures how the peers take the data of this node's uploads, and compares this node with other senders.

use hashfold_model::{Map, NodeIndex};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::Instant;

/// An older latency says nothing about the present load.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(2);
/// Outlasts the period in which a node that was replaced as a holder receives no reports.
const REPORT_LIFETIME: Duration = Duration::from_secs(15);
const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// A sender lags if its latency exceeds this, and `LATENCY_FACTOR` times that of the other senders.
const MIN_LAGGING_LATENCY: Duration = Duration::from_millis(400);
const LATENCY_FACTOR: u32 = 4;
/// It must also send this many times less. A home that is passed over lacks its copies when the next
/// job starts, which costs more than a moderately slow upload (journal/upload-stragglers.md).
const THROUGHPUT_FACTOR: u64 = 4;

/// How fast a node sends the data of its uploads.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SendingSpeed {
    /// To a typical peer, so a few slow peers do not raise it.
    latency: Duration,
    /// The acknowledged bytes, which decay with the time constant `SAMPLE_LIFETIME`.
    recent_bytes: u64,
}

/// What one peer has acknowledged of all uploads that this node sends.
#[derive(Clone, Copy, Default)]
pub struct PeerTotals {
    pub acknowledged_bytes: u64,
    /// The time with an unanswered call.
    pub busy_duration: Duration,
}

struct PeerMeter {
    totals: PeerTotals,
    pending_count: usize,
    /// When the last call ended, or the first of the pending ones began.
    updated_at: Instant,
    /// That of the last acknowledged data, with its arrival.
    latency: Option<(Duration, Instant)>,
    recent_bytes: Option<(u64, Instant)>,
}

impl PeerMeter {
    fn read_totals(&self) -> PeerTotals {
        let busy_duration = self.totals.busy_duration + self.measure_silence().unwrap_or_default();
        PeerTotals { busy_duration, ..self.totals }
    }

    fn measure_silence(&self) -> Option<Duration> {
        (self.pending_count > 0).then(|| self.updated_at.elapsed())
    }
}

fn find_recent_value<T>(sample: Option<(T, Instant)>, lifetime: Duration) -> Option<T> {
    sample.filter(|(_, time)| time.elapsed() < lifetime).map(|(value, _)| value)
}

fn decay_bytes(sample: Option<(u64, Instant)>) -> u64 {
    let Some((size_bytes, time)) = sample else { return 0 };
    (size_bytes as f64 * (-time.elapsed().div_duration_f64(SAMPLE_LIFETIME)).exp()) as u64
}

/// The lower one of two in the middle.
fn compute_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(index).1)
}

#[derive(Default)]
pub struct PeerMeters {
    meters: Mutex<Map<NodeIndex, PeerMeter>>,
    /// The last result of [`Self::get_sending_speed`].
    sending_speed: Mutex<Option<(SendingSpeed, Instant)>>,
    /// What each sender's last data for this node has said of that sender.
    reported_speeds: Mutex<Map<NodeIndex, (SendingSpeed, Instant)>>,
}

impl PeerMeters {
    pub fn start_call(&self, node: NodeIndex) {
        let (mut meters, updated_at) = (self.meters.lock(), Instant::now());
        let totals = PeerTotals::default();
        let meter = meters.entry(node);
        let meter = meter.or_insert(PeerMeter {
            totals,
            pending_count: 0,
            updated_at,
            latency: None,
            recent_bytes: None,
        });
        if meter.pending_count == 0 {
            meter.updated_at = updated_at;
        }
        meter.pending_count += 1;
    }

    pub fn end_call(&self, node: NodeIndex, started_at: Instant, acknowledged_bytes: u64) {
        let (mut meters, now) = (self.meters.lock(), Instant::now());
        let Some(meter) = meters.get_mut(&node) else { return };
        (meter.totals, meter.updated_at) = (meter.read_totals(), now);
        meter.totals.acknowledged_bytes += acknowledged_bytes;
        meter.pending_count -= 1;
        if acknowledged_bytes > 0 {
            meter.latency = Some((now - started_at, now));
            meter.recent_bytes = Some((decay_bytes(meter.recent_bytes) + acknowledged_bytes, now));
        }
    }

    pub fn read_totals(&self, node: NodeIndex) -> PeerTotals {
        self.meters.lock().get(&node).map(PeerMeter::read_totals).unwrap_or_default()
    }

    /// That of this node, which is `local_index`.
    pub fn get_sending_speed(&self, local_index: NodeIndex) -> SendingSpeed {
        let mut cached = self.sending_speed.lock();
        if let Some((speed, _)) = cached.filter(|(_, time)| time.elapsed() < UPDATE_INTERVAL) {
            return speed;
        }
        let meters = self.meters.lock();
        let peers = meters.iter().filter(|(node, _)| **node != local_index).map(|(_, meter)| meter);
        let find_latency = |meter: &PeerMeter| {
            find_recent_value(meter.latency, SAMPLE_LIFETIME).max(meter.measure_silence())
        };
        let speed = SendingSpeed {
            latency: compute_median(peers.clone().filter_map(find_latency)).unwrap_or_default(),
            recent_bytes: peers.map(|meter| decay_bytes(meter.recent_bytes)).sum(),
        };
        cached.insert((speed, Instant::now())).0
    }

    pub fn record_sender_speed(&self, sender: NodeIndex, speed: SendingSpeed) {
        self.reported_speeds.lock().insert(sender, (speed, Instant::now()));
    }

    /// Whether this node's data takes far longer than that of the nodes from which it receives some,
    /// although it sends less. A node that merely has many uploads sends more.
    pub fn is_lagging_sender(&self, local_index: NodeIndex) -> bool {
        let SendingSpeed { latency, recent_bytes } = self.get_sending_speed(local_index);
        if latency < MIN_LAGGING_LATENCY {
            return false;
        }
        let reports = self.reported_speeds.lock();
        let others = reports.iter().filter(|(node, _)| **node != local_index);
        let speeds =
            others.filter_map(|(_, report)| find_recent_value(Some(*report), REPORT_LIFETIME));
        let usual_latency = compute_median(speeds.clone().map(|speed| speed.latency));
        usual_latency.is_some_and(|usual| latency > usual.saturating_mul(LATENCY_FACTOR))
            && Some(recent_bytes.saturating_mul(THROUGHPUT_FACTOR))
                < compute_median(speeds.map(|speed| speed.recent_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;

    /// Node 0 sends `size_bytes` to a peer for each of `latencies_ms`, and the other senders report 300 ms
    /// and 100 MB.
    async fn is_lagging_after(latencies_ms: [u64; 3], size_bytes: u64) -> bool {
        let meters = PeerMeters::default();
        let speed = SendingSpeed { latency: Duration::from_millis(300), recent_bytes: 100_000_000 };
        (1..4).for_each(|sender| meters.record_sender_speed(sender, speed));
        let send_data = async |(node, latency_ms)| {
            let started_at = Instant::now();
            meters.start_call(node);
            tokio::time::sleep(Duration::from_millis(latency_ms)).await;
            meters.end_call(node, started_at, size_bytes);
        };
        join_all((1..).zip(latencies_ms).map(send_data)).await;
        meters.is_lagging_sender(0)
    }

    #[tokio::test(start_paused = true)]
    async fn a_sender_lags_only_if_it_is_late_to_most_peers_and_sends_less_than_others() {
        assert!(is_lagging_after([1400, 1500, 1600], 3_000_000).await);
        assert!(!is_lagging_after([1400, 1500, 1600], 15_000_000).await);
        assert!(!is_lagging_after([900, 1000, 1100], 3_000_000).await);
        assert!(!is_lagging_after([100, 100, 1500], 3_000_000).await);
    }
}
