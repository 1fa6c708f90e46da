//! Notices that this node is slow, so that its running steps can be copied to idle workers.
//!
//! A step's time is unknown, so a long execution shows nothing. A late timer does: the process was
//! stopped or throttled, or its machine was not running.

use std::time::Duration;

/// The timer's interval while steps run. Less lateness than this is ordinary scheduling.
pub(super) const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// One pause says nothing about the future.
const MIN_STALL_COUNT: u32 = 3;
const MIN_STALLED_TIME: Duration = Duration::from_millis(250);
/// A copy repeats the progress so far, so the node must have lost this multiple of it.
const MIN_STALLED_TIME_PER_PROGRESS: u32 = 2;

/// The stalls during one execution.
#[derive(Default)]
pub(super) struct Stalls {
    count: u32,
    time: Duration,
}

impl Stalls {
    /// Returns whether the execution, which started `elapsed` ago, is a straggler.
    pub fn add_stall(&mut self, lateness: Duration, elapsed: Duration) -> bool {
        self.count += 1;
        self.time = elapsed.min(self.time + lateness);
        self.count >= MIN_STALL_COUNT
            && self.time >= MIN_STALLED_TIME
            && self.time >= MIN_STALLED_TIME_PER_PROGRESS * (elapsed - self.time)
    }
}
