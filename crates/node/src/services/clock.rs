//! Sets the node's wall clock to the median of several nodes', before a decision depends on it.

use super::Services;
use crate::rpc::CALL_TIMEOUT;
use futures::{StreamExt, stream::FuturesUnordered};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::Instant;

/// With this node's own reading, these outvote two wrong clocks.
const REPLY_COUNT: usize = 4;
/// Fewer cannot outvote this node, so the next decision asks again.
const MIN_REPLY_COUNT: usize = 2;
const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(60);

/// The reply is uncorrected, so that an error cannot spread.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadClock;

impl Rpc for ReadClock {
    const METHOD: u16 = 499;
    const LANE: Lane = Lane::Small;
    type Reply = u64;
}

impl Services {
    /// Precedes each decision by [`Self::read_clock_ms`], so that one wrong clock cannot make it.
    pub async fn synchronize_clock(&self) {
        let clock = &self.options.clock;
        let mut measured_at = clock.correction.measured_at.lock().await;
        if measured_at.is_some_and(|time| time.elapsed() < SYNCHRONIZATION_INTERVAL) {
            return;
        }
        let (view, start_ms) = (self.get_view(), clock.read_uncorrected_ms());
        let measure_offset = async |node| {
            let peer_ms = self.transport.call(node, ReadClock, CALL_TIMEOUT).await.ok()?;
            // The peer has read its clock at some time during the call.
            Some(peer_ms as i64 - peer_ms.clamp(start_ms, clock.read_uncorrected_ms()) as i64)
        };
        let peers = self.sample_peers(&view).into_iter().filter(|node| view.is_up(*node));
        let calls: FuturesUnordered<_> = peers.map(measure_offset).collect();
        let mut offsets: Vec<i64> =
            calls.filter_map(std::future::ready).take(REPLY_COUNT).collect().await;
        if offsets.len() >= MIN_REPLY_COUNT {
            offsets.push(0);
            offsets.sort_unstable();
            let median = 0.clamp(offsets[(offsets.len() - 1) / 2], offsets[offsets.len() / 2]);
            clock.correction.offset_ms.store(median, Relaxed);
            *measured_at = Some(Instant::now());
        }
    }
}
