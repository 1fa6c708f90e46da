//! Measures the sources of this node's reads, and repeats a late read at another source.
//!
//! A source is late when it has sent nothing for many times as long as the others need for such a
//! reply. A reader whose own link is saturated therefore finds none late.

use super::Download;
use crate::messages::ReadMode;
use crate::state::State;
use hashfold_model::{Hash, Map, NodeIndex, NodeList};
use std::{collections::VecDeque, time::Duration};
use tokio::time::{Instant, sleep};

const LATENESS_FACTOR: u32 = 8;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
/// Applies until another source has sent a reply of the same class.
const DEFAULT_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The time of a shorter reply is mostly latency.
const MIN_BULK_BYTES: u64 = 64 << 10;
/// Fewer bytes may fit the burst of a rate limiter, and so arrive many times faster than its rate.
const MIN_RATE_BYTES: u64 = 1 << 20;
const SAMPLE_COUNT: usize = 64;
/// A source that lost a read is ranked last for this long.
const DEMOTION_DURATION: Duration = Duration::from_secs(5);
/// A saturated cluster thus gets at most 5% more reads.
const REPLIES_PER_HEDGE: u32 = 20;
const MAX_HEDGE_BURST: u32 = 8;
/// A waiting read is examined again after this share of its age.
const CHECK_INTERVAL_DIVISOR: u32 = 16;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// A read that takes this long without being late may be delayed by the reader's own link.
const LONG_READ_TIME: Duration = Duration::from_millis(250);
/// A late read of this age is *overdue*. It also turns to a source that was slow or late before.
const OVERDUE_READ_TIME: Duration = Duration::from_secs(1);

/// The nodes to ask, last first.
pub(super) type Sources = smallvec::SmallVec<[(NodeIndex, ReadMode); 4]>;

struct Sample {
    node: NodeIndex,
    size_bytes: u64,
    /// Since the request, or since the node's previous reply if that is later.
    duration: Duration,
}

#[derive(Default)]
pub(super) struct SourceSpeeds {
    /// The latest short replies, and the latest bulk replies.
    samples: [VecDeque<Sample>; 2],
    reply_times: Map<NodeIndex, Instant>,
    demotion_times: Map<NodeIndex, Instant>,
    /// The replies that must arrive until the earlier hedges are paid for.
    hedge_debt: u32,
    report_time: Option<Instant>,
}

impl SourceSpeeds {
    pub fn record_reply(&mut self, node: NodeIndex, request_time: Instant, size_bytes: u64) {
        let duration = self.measure_silence(node, request_time);
        let samples = &mut self.samples[usize::from(size_bytes >= MIN_BULK_BYTES)];
        samples.truncate(SAMPLE_COUNT - 1);
        samples.push_front(Sample { node, size_bytes: size_bytes.max(MIN_BULK_BYTES), duration });
        self.reply_times.insert(node, Instant::now());
        self.hedge_debt = self.hedge_debt.saturating_sub(1);
    }

    fn measure_silence(&self, node: NodeIndex, request_time: Instant) -> Duration {
        self.reply_times.get(&node).map_or(request_time, |time| request_time.max(*time)).elapsed()
    }

    /// The mean time in which the sources other than `node` send `size_bytes`.
    fn predict_duration(&self, node: NodeIndex, size_bytes: u64) -> Option<Duration> {
        let samples = self.samples[usize::from(size_bytes >= MIN_BULK_BYTES)].iter();
        let others = samples.filter(|sample| sample.node != node);
        let total_bytes: u64 = others.clone().map(|sample| sample.size_bytes).sum();
        let total_time: Duration = others.map(|sample| sample.duration).sum();
        let share = size_bytes.max(MIN_BULK_BYTES) as f64 / total_bytes as f64;
        (total_bytes > 0).then(|| total_time.mul_f64(share))
    }

    fn is_late(&self, node: NodeIndex, request_time: Instant, size_bytes: u64) -> bool {
        let delay = (self.predict_duration(node, size_bytes))
            .map_or(DEFAULT_HEDGE_DELAY, |duration| {
                MIN_HEDGE_DELAY.max(LATENESS_FACTOR * duration)
            });
        self.measure_silence(node, request_time) >= delay
    }

    fn is_demoted(&self, node: NodeIndex) -> bool {
        self.demotion_times.get(&node).is_some_and(|time| time.elapsed() < DEMOTION_DURATION)
    }

    /// Returns whether the budget allows a hedge, and then charges it.
    fn reserve_hedge(&mut self) -> bool {
        let is_allowed = self.hedge_debt <= (MAX_HEDGE_BURST - 1) * REPLIES_PER_HEDGE;
        self.hedge_debt += if is_allowed { REPLIES_PER_HEDGE } else { 0 };
        is_allowed
    }

    /// The bytes a second of the sources other than `node`, if a report to it is due.
    fn take_report(&mut self, node: NodeIndex) -> Option<u64> {
        if self.report_time.is_some_and(|time| time.elapsed() < MIN_REPORT_INTERVAL) {
            return None;
        }
        self.estimate_rate(node).inspect(|_| self.report_time = Some(Instant::now()))
    }

    /// `None` until the sources other than `excluded_node` have sent `MIN_RATE_BYTES` in bulk replies.
    pub fn estimate_rate(&self, excluded_node: NodeIndex) -> Option<u64> {
        let [_, bulk_samples] = &self.samples;
        let others = bulk_samples.iter().filter(|sample| sample.node != excluded_node);
        (others.map(|sample| sample.size_bytes).sum::<u64>() >= MIN_RATE_BYTES).then_some(())?;
        let duration = self.predict_duration(excluded_node, MIN_BULK_BYTES)?;
        Some((MIN_BULK_BYTES as f64 / duration.as_secs_f64()) as u64)
    }
}

/// Returns `None` if `hedge` is ready before `read`.
pub(super) async fn run_until<T>(
    read: impl Future<Output = T>,
    hedge: impl Future<Output = ()>,
) -> Option<T> {
    tokio::select! {
        biased;
        result = read => Some(result),
        () = hedge => None,
    }
}

impl State {
    /// Returns a predicate for the nodes that are outliers or have recently lost a read.
    pub(super) fn create_slowness_predicate(&self) -> impl Fn(NodeIndex) -> bool {
        let slow_nodes = self.list_slow_nodes();
        move |node| slow_nodes.contains(&node) || self.transfers.speeds.lock().is_demoted(node)
    }

    /// Returns once a read from `source`, whose replies have `size_bytes`, should be repeated at one
    /// of the nodes from `list_alternatives`, whose argument is whether the read is overdue.
    pub(super) async fn wait_for_hedge(
        &self,
        (source, mode): (NodeIndex, ReadMode),
        size_bytes: u64,
        list_alternatives: impl Fn(bool) -> NodeList,
    ) {
        let request_time = Instant::now();
        sleep(MIN_HEDGE_DELAY).await;
        loop {
            let speeds = &self.transfers.speeds;
            let is_outlier = self.list_slow_nodes().contains(&source);
            // A forwarder may be waiting for its own source.
            let is_late = mode != ReadMode::Forwarded
                && speeds.lock().is_late(source, request_time, size_bytes);
            if is_late && !is_outlier {
                let report = speeds.lock().take_report(source);
                report.into_iter().for_each(|rate| self.report_late_read(source, rate));
            }
            if !is_late && request_time.elapsed() >= LONG_READ_TIME {
                self.options.speed_monitor.iter().for_each(|monitor| monitor.request_check());
            }
            if is_late || is_outlier {
                let is_slow = self.create_slowness_predicate();
                // Without another source to compare with, the reader's own link may be the cause.
                let is_overdue = is_late
                    && request_time.elapsed() >= OVERDUE_READ_TIME
                    && speeds.lock().predict_duration(source, size_bytes).is_some();
                let is_better = |node| {
                    node != source && self.may_answer(node) && (is_overdue || !is_slow(node))
                };
                // The other reads at a source that has lost one need no budget.
                if list_alternatives(is_overdue).into_iter().any(is_better)
                    && (is_slow(source) || speeds.lock().reserve_hedge())
                {
                    tracing::trace!(target: "mechanism", source, "hedged read");
                    speeds.lock().demotion_times.insert(source, Instant::now());
                    return;
                }
            }
            sleep(MIN_CHECK_INTERVAL.max(request_time.elapsed() / CHECK_INTERVAL_DIVISOR)).await;
        }
    }

    /// Lets a running download of `hash` turn to `nodes` if its source is late.
    pub fn add_sources(&self, hash: Hash, nodes: NodeList) {
        self.add_blob_holders(&hash, &nodes);
        if let Some(entry) = self.transfers.downloads.lock().get_mut(&hash) {
            entry.added_sources = nodes;
        }
    }

    /// If every source is late, the reader's own link is slow, and each hedge queues another copy on it.
    /// So only an overdue read returns to a source that was late, and only once.
    pub(super) fn list_alternatives(&self, download: &Download, is_overdue: bool) -> NodeList {
        let downloads = self.transfers.downloads.lock();
        let added = downloads.get(&download.handle.hash).into_iter().flat_map(|e| &e.added_sources);
        let nodes = download.sources.iter().map(|(node, _)| node).chain(added).copied();
        let count_deferrals =
            |node| download.deferred_sources.iter().filter(|n| **n == node).count();
        nodes.filter(|node| count_deferrals(*node) <= usize::from(is_overdue)).collect()
    }

    /// Makes `node` the download's last source, since the others may lack the object.
    pub(super) fn defer_source(&self, download: &mut Download, node: NodeIndex) {
        let added = (self.transfers.downloads.lock().get_mut(&download.handle.hash))
            .map(|entry| std::mem::take(&mut entry.added_sources));
        let added = self.rank_sources(&added.unwrap_or_default());
        download.sources.extend(added.into_iter().rev().map(|node| (node, ReadMode::Direct)));
        download.sources.retain(|(other, _)| *other != node);
        download.sources.insert(0, (node, ReadMode::Direct));
        download.deferred_sources.push(node);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn source_is_late_only_in_comparison_with_the_others() {
        for (other_ms, size_bytes, is_expected_late) in
            [(10, 1 << 20, true), (100, 1 << 20, false), (10, 4 << 20, false), (10, 100, false)]
        {
            let (mut speeds, request_time) = (SourceSpeeds::default(), Instant::now());
            sleep(Duration::from_millis(other_ms)).await;
            speeds.record_reply(1, request_time, 1 << 20);
            sleep(Duration::from_millis(100)).await;
            assert_eq!(speeds.is_late(2, request_time, size_bytes), is_expected_late);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn burst_yields_no_rate() {
        let mut speeds = SourceSpeeds::default();
        for (size_bytes, duration_ms, expected_mb_per_second) in
            [(200_000, 2, None), (1_000_000, 98, Some(12))]
        {
            let request_time = Instant::now();
            sleep(Duration::from_millis(duration_ms)).await;
            speeds.record_reply(1, request_time, size_bytes);
            let rate = speeds.estimate_rate(0).map(|rate| (rate as f64 / 1e6).round() as u64);
            assert_eq!(rate, expected_mb_per_second, "size_bytes = {size_bytes}");
        }
        assert_eq!(speeds.estimate_rate(1), None);
    }

    #[tokio::test(start_paused = true)]
    async fn hedges_are_a_bounded_share_of_the_replies() {
        let mut speeds = SourceSpeeds::default();
        let try_hedge = |_: &u32| {
            speeds.record_reply(1, Instant::now(), 0);
            speeds.reserve_hedge()
        };
        assert_eq!((0..=1000).filter(try_hedge).count() as u32, MAX_HEDGE_BURST + 50);
    }
}
