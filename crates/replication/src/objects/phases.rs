//! Reports where the upload of one blob waited, under the tracing target `upload`.

use std::{fmt::Write, time::Duration};
use tokio::time::Instant;

/// Logs its phases when it is dropped, so a failed or cancelled upload shows how far it got.
pub struct UploadPhases {
    size_bytes: u64,
    phase_start: Instant,
    durations: Vec<(&'static str, Duration)>,
    /// The holders that were passed over before the first byte.
    pub bypassed_count: usize,
    /// The holders that were given up later, because they lagged.
    pub replaced_count: usize,
}

impl UploadPhases {
    pub fn new(size_bytes: u64) -> Self {
        let (durations, bypassed_count, replaced_count) = Default::default();
        Self { size_bytes, phase_start: Instant::now(), durations, bypassed_count, replaced_count }
    }

    pub fn end_phase(&mut self, name: &'static str) {
        let start = std::mem::replace(&mut self.phase_start, Instant::now());
        self.durations.push((name, self.phase_start - start));
    }

    fn format_durations(&self) -> String {
        let mut text = String::new();
        for (name, duration) in &self.durations {
            _ = write!(text, "{name}_us={} ", duration.as_micros());
        }
        text
    }
}

impl Drop for UploadPhases {
    fn drop(&mut self) {
        let Self { size_bytes, bypassed_count, replaced_count, .. } = *self;
        let unfinished_us = self.phase_start.elapsed().as_micros() as u64;
        tracing::trace!(
            target: "upload",
            size_bytes, bypassed_count, replaced_count, unfinished_us, "{}", self.format_durations()
        );
    }
}
