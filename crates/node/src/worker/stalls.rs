//! Finds the executions that this node delays, so that idle workers can copy them.
//!
//! A step's time is unknown, so a long execution shows nothing. Its *stalls* do: the time in which its
//! thread waits for a core, for the disk or for a small remote object, or in which the whole process is stopped.

use crate::processor::ThreadClock;
use std::time::Duration;
use tokio::time::Instant;

/// The timer's interval while steps run. Less lateness than this is ordinary scheduling.
pub(super) const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// One pause says nothing about the future.
const MIN_STALL_COUNT: u32 = 3;
const MIN_STALLED_TIME: Duration = Duration::from_millis(100);
/// A copy repeats the progress so far, so the node must have lost this multiple of it.
const MIN_STALLED_TIME_PER_PROGRESS: u32 = 2;

/// The stalls during one execution.
#[derive(Default)]
pub(super) struct Stalls {
    pub clock: Option<ThreadClock>,
    /// The time of the previous check, and the clock's value then. A short step never reads its clock.
    previous_reading: Option<(Instant, Duration)>,
    is_awaiting_chunk: bool,
    count: u32,
    time: Duration,
}

impl Stalls {
    /// Adds the stall since the previous check. `lateness` is that of the node's timer, which also
    /// shows the pauses of a virtual machine that its CPU clocks count as running.
    pub fn measure_stall(&mut self, lateness: Duration) {
        let clock = self.clock.as_ref().filter(|_| !self.is_awaiting_chunk);
        let reading = clock.and_then(|clock| Some((Instant::now(), clock()?)));
        let previous_reading = std::mem::replace(&mut self.previous_reading, reading);
        let idle_time = reading.zip(previous_reading).map(|(current, previous)| {
            (current.0 - previous.0).saturating_sub(current.1.saturating_sub(previous.1))
        });
        let pause = Some(lateness).filter(|lateness| *lateness >= STALL_CHECK_INTERVAL);
        let stall = idle_time.max(pause).unwrap_or_default();
        self.count += u32::from(stall >= STALL_CHECK_INTERVAL / 16);
        self.time += stall;
    }

    /// The work that a preemption of the execution, which started `elapsed` ago, would lose.
    pub fn compute_progress(&self, elapsed: Duration) -> Duration {
        elapsed.saturating_sub(self.time)
    }

    /// Ignores the time until the next check, in which a copy would wait as well.
    pub fn skip_interval(&mut self) {
        self.previous_reading = None;
    }

    /// A wait for a download is no stall: a copy would download the blob again from the same sources.
    /// A node whose own link is slow becomes an outlier.
    pub fn set_awaiting_chunk(&mut self, is_awaiting: bool) {
        self.is_awaiting_chunk = is_awaiting;
        self.skip_interval();
    }

    /// Whether the execution, which started `elapsed` ago, is worth a copy. On an outlier, even the
    /// time in which it runs is worth little.
    pub fn is_straggler(&self, elapsed: Duration, is_on_outlier: bool) -> bool {
        is_on_outlier && elapsed >= MIN_STALLED_TIME
            || self.count >= MIN_STALL_COUNT
                && self.time >= MIN_STALLED_TIME
                && self.time >= MIN_STALLED_TIME_PER_PROGRESS * elapsed.saturating_sub(self.time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;

    #[tokio::test(start_paused = true)]
    async fn execution_is_a_straggler_below_a_third_of_a_core() {
        for (cpu_percent, is_expected) in [(100, false), (50, false), (25, true), (0, true)] {
            let start_time = Instant::now();
            let clock: ThreadClock =
                Arc::new(move || Some(start_time.elapsed() * cpu_percent / 100));
            let mut stalls = Stalls { clock: Some(clock), ..Stalls::default() };
            for _ in 0..100 {
                tokio::time::sleep(STALL_CHECK_INTERVAL).await;
                stalls.measure_stall(Duration::ZERO);
            }
            assert_eq!(
                stalls.is_straggler(start_time.elapsed(), false),
                is_expected,
                "{cpu_percent}%"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_for_a_download_makes_no_straggler() {
        let clock: ThreadClock = Arc::new(|| Some(Duration::ZERO));
        let mut stalls = Stalls { clock: Some(clock), ..Stalls::default() };
        stalls.set_awaiting_chunk(true);
        for _ in 0..100 {
            tokio::time::sleep(STALL_CHECK_INTERVAL).await;
            stalls.measure_stall(Duration::ZERO);
        }
        assert!(!stalls.is_straggler(100 * STALL_CHECK_INTERVAL, false));
    }

    #[test]
    fn one_pause_makes_no_straggler() {
        let (mut stalls, pause) = (Stalls::default(), Duration::from_secs(1));
        for count in 1..=MIN_STALL_COUNT {
            stalls.measure_stall(pause);
            assert_eq!(stalls.is_straggler(count * pause, false), count == MIN_STALL_COUNT);
        }
    }
}
