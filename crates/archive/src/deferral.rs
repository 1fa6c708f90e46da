//! Estimates what a coverage costs, so that a job can first run for as long and perhaps finish.
//!
//! Acceptance then takes at most about twice the packing time, and a shorter job packs no input.

use crate::{ArchiveError, Result, state::State};
use hashfold_model::REPLICA_COUNT;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A packer's rate until it has measured its own, while all other nodes pack too.
const INITIAL_PACKING_BYTES_PER_SECOND: u64 = 32 << 20;
/// One measurement beside a hung disk must not defer later jobs for hours.
const MIN_PACKING_BYTES_PER_SECOND: u64 = 4 << 20;
/// The duration of a smaller request shows latency rather than throughput.
const MIN_MEASURED_BYTES: u64 = 64 << 20;
/// Verifying a replica is about this many times as fast as packing it.
const VERIFICATION_SPEEDUP: u64 = 10;
/// The round trips and syncs of a coverage.
const FIXED_DURATION: Duration = Duration::from_millis(250);
/// Asking every packer about its objects takes this long for each node of a busy cluster.
const SURVEY_DURATION_PER_NODE: Duration = Duration::from_millis(5);
const MAX_SURVEY_DURATION: Duration = Duration::from_secs(2);
/// One node locates all objects and lists them for their packers, which took 9 s for a million.
const SURVEY_DURATION_PER_OBJECT: Duration = Duration::from_micros(9);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackingEstimate {
    pub unpacked_bytes: u64,
    /// That of the slowest node.
    pub duration: Duration,
}

impl PackingEstimate {
    pub fn merge(self, other: Self) -> Self {
        Self {
            unpacked_bytes: self.unpacked_bytes.saturating_add(other.unpacked_bytes),
            duration: self.duration.max(other.duration),
        }
    }
}

/// The bytes a second of this node's last large request.
pub struct PackingRate(AtomicU64);

impl Default for PackingRate {
    fn default() -> Self {
        Self(INITIAL_PACKING_BYTES_PER_SECOND.into())
    }
}

impl PackingRate {
    pub fn record_request(&self, size_bytes: u64, duration: Duration) {
        if size_bytes >= MIN_MEASURED_BYTES {
            let rate = size_bytes as f64 / duration.max(FIXED_DURATION).as_secs_f64();
            self.0.store(MIN_PACKING_BYTES_PER_SECOND.max(rate as u64), Relaxed);
        }
    }
}

fn estimate_duration(size_bytes: u64, bytes_per_second: u64) -> Duration {
    FIXED_DURATION + Duration::from_secs_f64(size_bytes as f64 / bytes_per_second as f64)
}

fn estimate_listing_duration(object_count: usize) -> Duration {
    SURVEY_DURATION_PER_OBJECT.saturating_mul(object_count.try_into().unwrap_or(u32::MAX))
}

impl State {
    /// Whether one node should pack `size_bytes` at once.
    pub fn is_packing_immediate(&self, size_bytes: u64) -> bool {
        size_bytes <= self.options.scale.max_immediate_packing_bytes as u64
    }

    pub fn estimate_survey_duration(&self, object_count: usize) -> Duration {
        let node_count = self.get_view().members().len() as u32;
        MAX_SURVEY_DURATION.min(SURVEY_DURATION_PER_NODE * node_count)
            + estimate_listing_duration(object_count)
    }

    /// Fails with `Deferred` if `object_count` objects like the median of `unpacked_sizes` are too many
    /// to pack at once. The mean would let one large object defer a job for hours.
    pub fn check_sample(&self, mut unpacked_sizes: Vec<u64>, object_count: usize) -> Result<()> {
        unpacked_sizes.sort_unstable();
        let median_bytes = unpacked_sizes.get(unpacked_sizes.len() / 2).copied().unwrap_or(0);
        let unpacked_bytes = median_bytes.saturating_mul(object_count as u64);
        let node_bytes =
            unpacked_bytes / self.get_view().members().len().clamp(1, object_count) as u64;
        let is_listing_slow =
            median_bytes > 0 && estimate_listing_duration(object_count) > FIXED_DURATION;
        if self.is_packing_immediate(node_bytes) && !is_listing_slow {
            return Ok(());
        }
        let duration = self.estimate_packing(node_bytes).duration
            + self.estimate_survey_duration(object_count);
        Err(ArchiveError::Deferred(PackingEstimate { unpacked_bytes, duration }))
    }

    pub fn estimate_packing(&self, unpacked_bytes: u64) -> PackingEstimate {
        let duration = estimate_duration(unpacked_bytes, self.packing_rate.0.load(Relaxed));
        PackingEstimate { unpacked_bytes, duration }
    }

    /// Fails with `Deferred` unless the voters should verify all replicas of `size_bytes` at once.
    pub fn check_immediate_verification(&self, size_bytes: u64, voter_count: usize) -> Result<()> {
        let node_bytes = size_bytes / voter_count.max(REPLICA_COUNT) as u64 * REPLICA_COUNT as u64;
        let equivalent_bytes = node_bytes / VERIFICATION_SPEEDUP;
        if self.is_packing_immediate(equivalent_bytes) {
            return Ok(());
        }
        let duration = estimate_duration(equivalent_bytes, INITIAL_PACKING_BYTES_PER_SECOND);
        Err(ArchiveError::Deferred(PackingEstimate { unpacked_bytes: size_bytes, duration }))
    }
}
