//! The wall clock that a node starts with.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use tokio::{sync::Mutex, time::Instant};

/// A reading of the wall clock and its instant. A start can take hours, so the two must stay together.
#[derive(Clone, Debug)]
pub struct WallClock {
    unix_ms: u64,
    instant: Instant,
    pub(crate) correction: Arc<Correction>,
}

#[derive(Debug, Default)]
pub(crate) struct Correction {
    pub offset_ms: AtomicI64,
    pub measured_at: Mutex<Option<Instant>>,
}

impl WallClock {
    /// `unix_ms` is the present time, in milliseconds since the Unix epoch.
    pub fn from_unix_ms(unix_ms: u64) -> Self {
        Self { unix_ms, instant: Instant::now(), correction: Arc::default() }
    }

    pub(crate) fn read_uncorrected_ms(&self) -> u64 {
        self.unix_ms + self.instant.elapsed().as_millis() as u64
    }

    pub(crate) fn read_unix_ms(&self) -> u64 {
        self.read_uncorrected_ms().saturating_add_signed(self.correction.offset_ms.load(Relaxed))
    }
}
