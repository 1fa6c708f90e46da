//! Finds out whether this node's link is slow, once a reader has reported a late reply, or the node's
//! own reads are much slower than those of its peers.
//!
//! The reader cannot tell a slow link from one that many readers share, or from a slow disk. So the
//! source sends a probe to two peers, and allows for its own load.

use crate::state::State;
use bytes::Bytes;
use hashfold_model::{Map, NodeIndex};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// A link is slow below the reader's other sources' rate divided by this.
const SLOWNESS_FACTOR: u64 = 8;
const RECOVERY_FACTOR: u64 = 4;
/// A link that carries this share of that rate during a probe is busy, and not slow.
const BUSY_RATE_DIVISOR: f64 = 4.0;
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(100);
const PROBE_BOUNDS_BYTES: (u64, u64) = (256 << 10, 8 << 20);
const MAX_BUSY_PROBE_COUNT: usize = 3;
/// The time after an examination in which no other starts. It doubles while reports keep arriving, and
/// is short at first, since a probe passes if it precedes most of the link's queue.
const COOLDOWN_BOUNDS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(2));
/// The pause between probes of a slow link, which also doubles.
const PAUSE_BOUNDS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(16));
/// A node counts as a reader for this long after its request.
const READER_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct LinkState {
    request_times: Map<NodeIndex, Instant>,
    is_being_examined: bool,
    /// The start and the length of the latest cooldown.
    cooldown: Option<(Instant, Duration)>,
}

impl LinkState {
    pub fn record_request(&mut self, reader: NodeIndex) {
        self.request_times.insert(reader, Instant::now());
    }

    fn extend_cooldown(&mut self) -> Duration {
        let (min_length, max_length) = COOLDOWN_BOUNDS;
        let recent = self.cooldown.filter(|(start_time, _)| start_time.elapsed() < 4 * max_length);
        let length = recent.map_or(min_length, |(_, length)| max_length.min(2 * length));
        self.cooldown.insert((Instant::now(), length)).1
    }

    fn count_readers(&mut self) -> u64 {
        self.request_times.retain(|_, time| time.elapsed() < READER_LIFETIME);
        self.request_times.len() as u64
    }
}

#[derive(Serialize, Deserialize)]
struct ReportLateRead {
    /// The rate of the reader's other sources.
    bytes_per_second: u64,
}

impl Rpc for ReportLateRead {
    const METHOD: u16 = 248;
    const LANE: Lane = Lane::Small;
    type Reply = ();
}

/// The receiver echoes the bytes, which tests both directions.
#[derive(Serialize, Deserialize)]
struct ProbeLink(Bytes);

impl Rpc for ProbeLink {
    const METHOD: u16 = 249;
    const LANE: Lane = Lane::Bulk;
    type Reply = Bytes;
}

#[derive(Debug, PartialEq, Eq)]
enum ProbeResult {
    Prompt,
    Busy,
    Slow,
}

pub(super) fn register_handlers(state: &Arc<State>) {
    state.transport.register(|_, ProbeLink(bytes)| async { bytes });
    state.transport.register_weakly(state, |state, reader, request: ReportLateRead| async move {
        state.start_link_examination(reader, request.bytes_per_second)
    });
}

impl crate::Replication {
    /// The mean rate of the sources of this node's recent bulk reads.
    pub fn get_read_bytes_per_second(&self) -> Option<u64> {
        self.state.transfers.speeds.lock().estimate_rate(self.state.local_index)
    }

    /// Tells the [`SpeedMonitor`](crate::SpeedMonitor) if the link is far below `bytes_per_second`.
    pub fn start_link_examination(&self, bytes_per_second: u64) {
        self.state.start_link_examination(self.state.local_index, bytes_per_second);
    }
}

impl State {
    fn start_link_examination(self: &Arc<Self>, reader: NodeIndex, bytes_per_second: u64) {
        if !std::mem::replace(&mut self.transfers.link.lock().is_being_examined, true) {
            self.tasks.spawn(self.clone().examine_link(reader, bytes_per_second));
        }
    }

    pub(super) fn report_late_read(&self, source: NodeIndex, bytes_per_second: u64) {
        self.transport.send(source, ReportLateRead { bytes_per_second });
    }

    async fn examine_link(self: Arc<Self>, reader: NodeIndex, bytes_per_second: u64) {
        let Some(monitor) = &self.options.speed_monitor else { return };
        let (mut result, mut pause) = (ProbeResult::Busy, PAUSE_BOUNDS.0);
        for _ in 0..MAX_BUSY_PROBE_COUNT {
            if result == ProbeResult::Busy {
                result = self.probe_link(reader, bytes_per_second, SLOWNESS_FACTOR).await;
                tracing::debug!(reader, bytes_per_second, ?result, "probed the link");
            }
        }
        if result == ProbeResult::Slow {
            monitor.set_link_slow(true);
            while result == ProbeResult::Slow {
                sleep(pause).await;
                pause = PAUSE_BOUNDS.1.min(2 * pause);
                result = self.probe_link(reader, bytes_per_second, RECOVERY_FACTOR).await;
            }
            monitor.set_link_slow(false);
        }
        let cooldown = self.transfers.link.lock().extend_cooldown();
        sleep(cooldown).await;
        self.transfers.link.lock().is_being_examined = false;
    }

    /// Tests whether the link carries `bytes_per_second / factor`.
    async fn probe_link(
        &self,
        reader: NodeIndex,
        bytes_per_second: u64,
        factor: u64,
    ) -> ProbeResult {
        let (view, slow_nodes) = (self.get_view(), self.list_slow_nodes());
        let mut peers = Vec::from_iter(view.members().iter().map(|member| member.index));
        peers.retain(|node| {
            *node != self.local_index
                && view.is_up(*node)
                && self.transport.is_reachable(*node)
                && !slow_nodes.contains(node)
        });
        peers.sort_unstable_by_key(|node| node.wrapping_sub(reader));
        let [first_peer, second_peer, ..] = peers[..] else { return ProbeResult::Prompt };

        let share_count = self.transfers.link.lock().count_readers() + 1;
        let required_rate = (bytes_per_second / factor / share_count).max(1) as f64;
        let size_bytes = ((required_rate * MIN_PROBE_TIMEOUT.as_secs_f64()) as u64)
            .clamp(PROBE_BOUNDS_BYTES.0, PROBE_BOUNDS_BYTES.1);
        let duration =
            MIN_PROBE_TIMEOUT.max(Duration::from_secs_f64(size_bytes as f64 / required_rate));
        let payload = Bytes::from(vec![0; size_bytes as usize / 2]);
        // A peer that fails says nothing about the link's speed.
        let send_probe = async |peer, delay| {
            sleep(delay).await;
            _ = self.transport.call(peer, ProbeLink(payload.clone()), 2 * duration).await;
        };
        let count_bytes = || {
            let counts = self.transport.get_traffic_counts();
            counts.sent_bytes + counts.received_bytes
        };
        let earlier_bytes = count_bytes();
        // The slow link may be the first peer's.
        let probes = async {
            tokio::select! {
                biased;
                () = send_probe(first_peer, Duration::ZERO) => {}
                () = send_probe(second_peer, duration / 4) => {}
            }
        };
        if timeout(duration + duration / 4, probes).await.is_ok() {
            return ProbeResult::Prompt;
        }
        let other_bytes = (count_bytes() - earlier_bytes).saturating_sub(2 * size_bytes);
        let busy_bytes = bytes_per_second as f64 / BUSY_RATE_DIVISOR * duration.as_secs_f64();
        if other_bytes as f64 >= busy_bytes { ProbeResult::Busy } else { ProbeResult::Slow }
    }
}
