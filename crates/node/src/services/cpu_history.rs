//! The recent measurements of this node's CPU, as a state machine without I/O.
//!
//! The kernel and any tunnel process this node's packets outside its process. On one core, that makes a
//! healthy node several times slower for as long as it is busy, which must not make it an outlier.

use hashfold_transport::TrafficCounts;
use std::time::Duration;
use tokio::time::Instant;

/// A measurement takes about 15 ms of one core.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(4);
/// Measurements that are further apart show no lasting slowness.
const MAX_MEASUREMENT_GAP: Duration = Duration::from_secs(12);
const MEASUREMENT_COUNT: usize = 3;
/// A message costs about as much CPU time as this many bytes.
const BYTES_PER_MESSAGE: u64 = 4 << 10;
const MIN_BUSY_BYTES_PER_SECOND: f64 = 1e6;
/// The slowdown that a busy link can explain.
const TRAFFIC_FACTOR: u64 = 3;

/// The CPU cost of `counts`, in bytes.
pub(super) fn weigh_traffic(counts: TrafficCounts) -> u64 {
    let message_count = counts.sent_message_count + counts.received_message_count;
    counts.sent_bytes + counts.received_bytes + BYTES_PER_MESSAGE * message_count
}

#[derive(Clone, Copy)]
pub(super) struct Measurement {
    pub fuel_per_second: u64,
    /// At its start and at its end, the time and the node's total from [`weigh_traffic`].
    pub traffic: [(Instant, u64); 2],
}

#[derive(Clone, Copy)]
pub(super) struct CpuHistory {
    pub latest: Measurement,
    /// The rates with their allowances for traffic, newest first. A missing one is `u64::MAX`.
    adjusted_rates: [u64; MEASUREMENT_COUNT],
}

impl CpuHistory {
    pub fn new(previous: Option<Self>, latest: Measurement) -> Self {
        let [start, (end_time, end_bytes)] = latest.traffic;
        let previous =
            previous.filter(|known| end_time - known.latest.traffic[1].0 <= MAX_MEASUREMENT_GAP);
        let is_busy_since = |(time, bytes): (Instant, u64)| {
            (end_bytes - bytes) as f64 > MIN_BUSY_BYTES_PER_SECOND * (end_time - time).as_secs_f64()
        };
        let is_busy = is_busy_since(start)
            || previous.is_some_and(|known| is_busy_since(known.latest.traffic[1]));
        let mut adjusted_rates =
            previous.map_or([u64::MAX; MEASUREMENT_COUNT], |known| known.adjusted_rates);
        adjusted_rates.rotate_right(1);
        adjusted_rates[0] = latest.fuel_per_second * if is_busy { TRAFFIC_FACTOR } else { 1 };
        Self { latest, adjusted_rates }
    }

    pub fn is_current(&self) -> bool {
        self.latest.traffic[1].0.elapsed() < MEASUREMENT_LIFETIME
    }

    /// The node becomes an outlier only if even this rate is low.
    pub fn compute_best_rate(&self) -> u64 {
        self.adjusted_rates.into_iter().fold(0, u64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn best_rate_is_low_only_after_consecutive_measurements_without_traffic() {
        for (count, gap_s, bytes_per_second, expected_rate) in
            [(3, 4, 0, 100), (2, 4, 0, u64::MAX), (3, 20, 0, u64::MAX), (3, 4, 2_000_000, 300)]
        {
            let start_time = Instant::now();
            let history = (0..count).fold(None, |history, index| {
                let time = start_time + Duration::from_secs(index * gap_s);
                let traffic = [(time, index * gap_s * bytes_per_second); 2];
                Some(CpuHistory::new(history, Measurement { fuel_per_second: 100, traffic }))
            });
            assert_eq!(history.unwrap().compute_best_rate(), expected_rate);
        }
    }
}
