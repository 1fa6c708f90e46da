//! Finds out whether this node's host leaves it almost no CPU time.
//!
//! Such a node falls behind with its messages within half a second. Every large write of records then
//! waits for it, and so does every message that it relays. The verdict relieves the node, which then
//! shows no symptom, so it lasts for a time that grows with each repetition (journal/tail.md).

use super::Services;
use super::cpu_history::weigh_traffic;
use crate::rpc::{CALL_TIMEOUT, HostLoad, MeasureStarvation};
use futures::{StreamExt, stream::FuturesUnordered};
use std::future::ready;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A starved node gets less than one part in this many of a core, for its process and its packets.
const STARVED_CORE_DIVISOR: u32 = 6;
/// What the kernel and a tunnel spend outside the process, for each unit of [`weigh_traffic`].
const TRAFFIC_NS_PER_BYTE: u64 = 20;
/// A node that waits for its disk or its link leaves at least one part in this many of a core idle.
const WAITING_CORE_DIVISOR: u32 = 4;
/// The host of a starved process has less than one part in this many of a core idle.
const IDLE_CORE_DIVISOR: u32 = 16;
const MEASUREMENT_TIME: Duration = Duration::from_millis(200);
const PEER_MEASUREMENT_TIME: Duration = Duration::from_millis(50);
const ASKED_PEER_COUNT: usize = 3;
const HEALTHY_PEER_COUNT: usize = 2;
/// Measurements must add little to the load of a cluster that is starved as a whole.
const STARVED_CLUSTER_PAUSE: Duration = Duration::from_secs(5);
/// No node joins the outliers while they are one in this many.
const NODES_PER_OUTLIER: usize = 8;
const MIN_VERDICT_DURATION: Duration = Duration::from_secs(15);
const VERDICT_GROWTH_FACTOR: u32 = 4;
/// A verdict is also a repetition for this long after the previous one has ended.
const MAX_VERDICT_DURATION: Duration = Duration::from_secs(600);

struct CoreUsage {
    elapsed: Duration,
    /// Of the process, and of its packets outside it.
    own: Duration,
    idle: Duration,
}

/// `previous` is the duration and the end of the previous verdict.
fn compute_verdict_duration(previous: Option<(Duration, Instant)>) -> Duration {
    let recent = previous.filter(|(_, end_time)| end_time.elapsed() < MAX_VERDICT_DURATION);
    recent.map_or(MIN_VERDICT_DURATION, |(duration, _)| {
        (VERDICT_GROWTH_FACTOR * duration).min(MAX_VERDICT_DURATION)
    })
}

impl Services {
    /// Measures only while steps run.
    pub(crate) async fn monitor_starvation(self) {
        let mut previous_verdict = None;
        loop {
            self.speed.execution_signal.notified().await;
            let node_count = self.view.borrow().members().len();
            if node_count < self.options.scale().min_starvation_check_node_count {
                sleep(MEASUREMENT_TIME).await;
                continue;
            }
            if !self.is_starved_during(MEASUREMENT_TIME).await {
                continue;
            }
            // One pause says nothing about the future.
            let (is_starved, are_peers_healthy) = tokio::join!(
                biased;
                self.is_starved_during(MEASUREMENT_TIME),
                self.are_peers_healthy(),
            );
            tracing::debug!(is_starved, are_peers_healthy, "measured the host again");
            if !are_peers_healthy {
                sleep(STARVED_CLUSTER_PAUSE).await;
            } else if is_starved
                && NODES_PER_OUTLIER * self.control.get_slow_nodes().0.len() < node_count
            {
                let duration = compute_verdict_duration(previous_verdict);
                self.speed.set_host_slow(true);
                sleep(duration).await;
                self.speed.set_host_slow(false);
                previous_verdict = Some((duration, Instant::now()));
            }
        }
    }

    /// Covers the next `duration`. `None` if the platform does not count idle time.
    async fn measure_core_usage(&self, duration: Duration) -> Option<CoreUsage> {
        let read_counters = || {
            let traffic_bytes = weigh_traffic(self.transport.get_traffic_counts());
            (self.options.processor.read_cpu_times(), traffic_bytes)
        };
        let (start_time, (start, start_bytes)) = (Instant::now(), read_counters());
        sleep(duration).await;
        let (end, end_bytes) = read_counters();
        let (start, end) = start.zip(end)?;
        let traffic_time = Duration::from_nanos(TRAFFIC_NS_PER_BYTE * (end_bytes - start_bytes));
        Some(CoreUsage {
            elapsed: start_time.elapsed(),
            own: end.process.saturating_sub(start.process) + traffic_time,
            idle: end.idle.saturating_sub(start.idle),
        })
    }

    /// Whether the host has no idle time in the next `duration`, and yet gives this node little.
    async fn is_starved_during(&self, duration: Duration) -> bool {
        self.measure_core_usage(duration).await.is_some_and(|CoreUsage { elapsed, own, idle }| {
            STARVED_CORE_DIVISOR * own < elapsed && IDLE_CORE_DIVISOR * idle < elapsed
        })
    }

    /// Whether a lack of CPU time may explain late reads and syncs. A small cluster does not measure
    /// that, since there a false verdict costs less than a late one.
    pub(super) async fn is_host_saturated(&self) -> bool {
        let node_count = self.view.borrow().members().len();
        node_count >= self.options.scale().min_starvation_check_node_count
            && (self.measure_core_usage(MEASUREMENT_TIME).await)
                .is_some_and(|usage| WAITING_CORE_DIVISOR * usage.idle < usage.elapsed)
    }

    pub(crate) async fn report_starvation(self) -> HostLoad {
        let is_starved = self.is_starved_during(PEER_MEASUREMENT_TIME).await;
        HostLoad { is_starved, idle_time: self.read_idle_time() }
    }

    fn read_idle_time(&self) -> Option<Duration> {
        Some(self.options.processor.read_cpu_times()?.idle)
    }

    /// Only peers on other hosts count. The nodes of one saturated host are starved in turns.
    async fn are_peers_healthy(&self) -> bool {
        let start_idle_time = self.read_idle_time();
        let is_healthy = |load: &HostLoad| {
            !load.is_starved && !(start_idle_time..=self.read_idle_time()).contains(&load.idle_time)
        };
        let (view, slow_nodes) = (self.get_view(), self.control.get_slow_nodes());
        let mut peers = self.sample_peers(&view);
        peers.retain(|node| self.is_reachable(&view, *node) && !slow_nodes.contains(*node));
        let calls: FuturesUnordered<_> = (peers.into_iter().take(ASKED_PEER_COUNT))
            .map(|node| self.transport.call(node, MeasureStarvation, CALL_TIMEOUT))
            .collect();
        let healthy_replies = calls.filter(|reply| ready(reply.as_ref().is_ok_and(is_healthy)));
        healthy_replies.take(HEALTHY_PEER_COUNT).count().await == HEALTHY_PEER_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn verdicts_grow_only_while_they_repeat() {
        let mut previous = None;
        for (gap_s, expected_s) in [(0, 15), (1, 60), (599, 240), (1, 600), (1, 600), (600, 15)] {
            sleep(Duration::from_secs(gap_s)).await;
            let duration = compute_verdict_duration(previous);
            assert_eq!(duration.as_secs(), expected_s);
            previous = Some((duration, Instant::now()));
        }
    }
}
