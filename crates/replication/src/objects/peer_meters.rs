//! Measures how the peers take the data of this node's uploads, and compares this node with other senders.

use hashfold_model::{Map, NodeIndex};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// An older latency says nothing about the present load.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(2);
const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// A sender lags if its latency exceeds this, and `LATENCY_FACTOR` times that of the other senders.
const MIN_LAGGING_LATENCY: Duration = Duration::from_millis(400);
const LATENCY_FACTOR: u32 = 2;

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

fn find_recent_latency(sample: Option<(Duration, Instant)>) -> Option<Duration> {
    sample.filter(|(_, time)| time.elapsed() < SAMPLE_LIFETIME).map(|(latency, _)| latency)
}

/// The lower one of two in the middle.
fn compute_median(latencies: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut latencies = Vec::from_iter(latencies);
    let index = latencies.len().checked_sub(1)? / 2;
    Some(*latencies.select_nth_unstable(index).1)
}

#[derive(Default)]
pub struct PeerMeters {
    meters: Mutex<Map<NodeIndex, PeerMeter>>,
    /// The last result of [`Self::get_sending_latency`].
    sending_latency: Mutex<Option<(Duration, Instant)>>,
    /// What each sender's last data for this node has said of that sender.
    reported_latencies: Mutex<Map<NodeIndex, (Duration, Instant)>>,
}

impl PeerMeters {
    pub fn start_call(&self, node: NodeIndex) {
        let (mut meters, updated_at) = (self.meters.lock(), Instant::now());
        let totals = PeerTotals::default();
        let meter = meters.entry(node);
        let meter =
            meter.or_insert(PeerMeter { totals, pending_count: 0, updated_at, latency: None });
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
        }
    }

    pub fn read_totals(&self, node: NodeIndex) -> PeerTotals {
        self.meters.lock().get(&node).map(PeerMeter::read_totals).unwrap_or_default()
    }

    /// How long the data of this node, which is `local_index`, now takes to reach a typical peer. A few
    /// slow peers do not raise it.
    pub fn get_sending_latency(&self, local_index: NodeIndex) -> Duration {
        let mut cached = self.sending_latency.lock();
        if let Some((latency, _)) = cached.filter(|(_, time)| time.elapsed() < UPDATE_INTERVAL) {
            return latency;
        }
        let meters = self.meters.lock();
        let peers = meters.iter().filter(|(node, _)| **node != local_index);
        let latencies = peers.filter_map(|(_, meter)| {
            find_recent_latency(meter.latency).max(meter.measure_silence())
        });
        cached.insert((compute_median(latencies).unwrap_or_default(), Instant::now())).0
    }

    pub fn record_sender_latency(&self, sender: NodeIndex, latency: Duration) {
        self.reported_latencies.lock().insert(sender, (latency, Instant::now()));
    }

    /// Whether this node's data takes far longer than that of the nodes from which it receives some.
    pub fn is_lagging_sender(&self, local_index: NodeIndex) -> bool {
        let latency = self.get_sending_latency(local_index);
        if latency < MIN_LAGGING_LATENCY {
            return false;
        }
        let reports = self.reported_latencies.lock();
        let others = reports.iter().filter(|(node, _)| **node != local_index);
        let usual_latency =
            compute_median(others.filter_map(|(_, report)| find_recent_latency(Some(*report))));
        usual_latency.is_some_and(|usual| latency > usual.saturating_mul(LATENCY_FACTOR))
    }
}
