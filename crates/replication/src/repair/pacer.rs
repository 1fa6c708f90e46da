//! Limits the average rate of one background task.

use super::RepairState;
use super::changes::RepairPlan;
use crate::state::State;
use std::{sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::time::{Instant, sleep_until};

/// While jobs use the node, background work runs at this fraction of its rate.
const BUSY_RATE_DIVISOR: u32 = 8;
/// The same after a loss of data, when a further failure may lose the last copy.
const URGENT_BUSY_RATE_DIVISOR: u32 = 2;
const MAX_BUSY_PAUSE: Duration = Duration::from_secs(10);

impl RepairState {
    /// Whether a job has used the node since the last call, or during the second before that.
    pub(super) fn has_foreground_work(&self) -> bool {
        // All callers share the deadline, since only one of them sees the flag.
        let (mut busy_until, now) = (self.busy_until.lock(), Instant::now());
        if self.is_busy.swap(false, Relaxed) {
            *busy_until = Some(now + Duration::from_secs(1));
        }
        busy_until.is_some_and(|time| time > now)
    }
}

pub struct Pacer {
    next_start: Instant,
    is_busy: bool,
    busy_rate_divisor: u32,
}

impl Pacer {
    pub fn new() -> Self {
        Self { next_start: Instant::now(), is_busy: false, busy_rate_divisor: BUSY_RATE_DIVISOR }
    }

    pub fn for_plan(plan: &RepairPlan) -> Self {
        let mut pacer = Self::new();
        pacer.set_urgency(plan.has_data_loss);
        pacer
    }

    pub fn set_urgency(&mut self, is_urgent: bool) {
        self.busy_rate_divisor =
            if is_urgent { URGENT_BUSY_RATE_DIVISOR } else { BUSY_RATE_DIVISOR };
    }

    /// Waits until earlier work is paid for, and charges `size_bytes` to the next call.
    pub async fn reserve_bytes(&mut self, state: &State, size_bytes: u64) {
        if self.next_start > Instant::now() {
            sleep_until(self.next_start).await;
        }
        let now = Instant::now();
        self.is_busy = state.repair.has_foreground_work();
        let divisor = if self.is_busy { self.busy_rate_divisor.into() } else { 1 };
        let bytes_per_second = (state.options.repair_bytes_per_second / divisor).max(1);
        self.next_start =
            now + Duration::from_secs_f64(size_bytes as f64 / bytes_per_second as f64);
    }

    /// Limits work that began at `started_at` to the same fraction of a busy node's time. On a slow
    /// machine, even that fraction of the rate would take half of it.
    pub fn charge_duration(&mut self, started_at: Instant) {
        if self.is_busy {
            let pause = MAX_BUSY_PAUSE.min(started_at.elapsed() * (self.busy_rate_divisor - 1));
            self.next_start = self.next_start.max(Instant::now() + pause);
        }
    }
}
