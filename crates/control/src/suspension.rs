//! Notices a system suspend. It stops the monotonic clock, so a lease would outlast it.

use parking_lot::RwLock;
use std::sync::LazyLock;
use std::time::Duration;
use tokio::time::Instant;

/// The margin for clock drift covers a shorter suspend.
const MIN_SUSPENDED_TIME: Duration = Duration::from_millis(100);

/// A lower bound of the time for which the machine was suspended since the first call.
pub(crate) fn read_suspended_time() -> Duration {
    #[cfg(target_os = "linux")]
    const CLOCK: rustix::time::ClockId = rustix::time::ClockId::Boottime;
    // Elsewhere `Instant` uses another clock, and this one includes a suspend.
    #[cfg(not(target_os = "linux"))]
    const CLOCK: rustix::time::ClockId = rustix::time::ClockId::Monotonic;
    fn read_clock() -> Duration {
        Duration::try_from(rustix::time::clock_gettime(CLOCK)).unwrap_or_default()
    }
    // Both orders of reading make a preemption lower the result.
    #[expect(clippy::disallowed_methods, reason = "the difference is constant in a simulation")]
    static ORIGIN: LazyLock<(std::time::Instant, Duration)> =
        LazyLock::new(|| (std::time::Instant::now(), read_clock()));
    let (instant, origin) = *ORIGIN;
    read_clock().saturating_sub(origin).saturating_sub(instant.elapsed())
}

pub struct SuspendDetector {
    read_suspended_time: fn() -> Duration,
    lease_duration: Duration,
    /// The suspended time that was noticed, and the latest expiry of a lease that began before that.
    last_suspend: RwLock<(Duration, Option<Instant>)>,
}

impl SuspendDetector {
    pub fn new(read_suspended_time: fn() -> Duration, lease_duration: Duration) -> Self {
        let last_suspend = RwLock::new((read_suspended_time(), None));
        Self { read_suspended_time, lease_duration, last_suspend }
    }

    /// Whether the lease that ends at `expires_at` may have begun before a suspend.
    pub fn is_lease_void(&self, expires_at: Instant) -> bool {
        let (known_time, mut void_expiry) = *self.last_suspend.read();
        let suspended_time = (self.read_suspended_time)();
        if suspended_time > known_time + MIN_SUSPENDED_TIME {
            let mut last_suspend = self.last_suspend.write();
            void_expiry = Some(Instant::now() + self.lease_duration);
            *last_suspend = (suspended_time, void_expiry);
        }
        Some(expires_at) <= void_expiry
    }
}
