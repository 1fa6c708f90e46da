//! Records how far a table's log is synced, in a second file, so that an old copy of the log is detected.
//!
//! The marker is written after each commit and is never synced. It can therefore lag after a power
//! loss, but it is never ahead of the log.

use crate::Result;
use crate::disk::{DiskFile, append_checksum, read_u64, strip_checksum};
use crate::error::ignore_corruption;
use parking_lot::Mutex;
use std::sync::Arc;

const MARKER_BYTES: usize = 3 * 8;

/// Only grows, since a flush that shortens the log increments `flush_count`.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogPosition {
    pub flush_count: u64,
    pub length_bytes: u64,
}

pub struct PositionMarker {
    file: Arc<dyn DiskFile>,
    position: Mutex<LogPosition>,
}

/// An empty or damaged marker has the lowest position.
pub fn read_position(file: &dyn DiskFile) -> Result<LogPosition> {
    let mut bytes = Vec::new();
    ignore_corruption(file.read_at(0, MARKER_BYTES, &mut bytes))?;
    let decode =
        |body| LogPosition { flush_count: read_u64(body, 0), length_bytes: read_u64(body, 8) };
    Ok(bytes.get(..MARKER_BYTES).and_then(strip_checksum).map(decode).unwrap_or_default())
}

impl PositionMarker {
    /// The log must be durable through `position`.
    pub fn new(file: Arc<dyn DiskFile>, position: LogPosition) -> Self {
        let marker = Self { file, position: Mutex::default() };
        marker.advance_position(|_| position);
        marker
    }

    pub fn record_commit(&self, length_bytes: u64) {
        self.advance_position(|old| LogPosition { length_bytes, ..old });
    }

    pub fn record_flush(&self, flush_count: u64) {
        self.advance_position(|_| LogPosition { flush_count, length_bytes: 0 });
    }

    fn advance_position(&self, update: impl FnOnce(LogPosition) -> LogPosition) {
        let mut position = self.position.lock();
        let new_position = update(*position);
        if new_position <= *position {
            return;
        }
        *position = new_position;
        let mut bytes =
            [position.flush_count, position.length_bytes].map(u64::to_le_bytes).concat();
        append_checksum(&mut bytes, 0);
        // The commit is durable, so a full disk must not fail it.
        if let Err(error) = self.file.write_at(0, &bytes) {
            tracing::debug!(%error, "the position marker lags behind its log");
        }
    }
}
