//! Bounds the chunks that all transfers of a node have requested, by the rate at which they arrive.
//!
//! Further requests would only queue on the node's link, where heartbeats and probes wait behind
//! them, so that a busy node seems down. The window applies only to requests ahead of need. Each
//! transfer may always have one, so that a stalled source or forwarder blocks no other.

use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// The window of a link that has been idle.
const MIN_CHUNK_COUNT: usize = 8;
/// The window grows by the chunks that have arrived within this time.
const MAX_QUEUEING_TIME: Duration = Duration::from_millis(100);

#[derive(Default)]
struct WindowState {
    requested_count: usize,
    /// Oldest first.
    arrival_times: VecDeque<Instant>,
}

impl WindowState {
    fn count_recent_arrivals(&mut self) -> usize {
        let is_expired = |time: &mut Instant| time.elapsed() > MAX_QUEUEING_TIME;
        while self.arrival_times.pop_front_if(is_expired).is_some() {}
        self.arrival_times.len()
    }
}

#[derive(Default)]
pub struct ChunkWindow(Arc<Mutex<WindowState>>);

/// Counts as a requested chunk until it is dropped.
pub struct ChunkPermit(Arc<Mutex<WindowState>>);

impl ChunkWindow {
    pub fn has_room(&self) -> bool {
        let mut state = self.0.lock();
        state.requested_count < MIN_CHUNK_COUNT + state.count_recent_arrivals()
    }

    /// Succeeds also in a full window.
    pub fn add_request(&self) -> ChunkPermit {
        self.0.lock().requested_count += 1;
        ChunkPermit(self.0.clone())
    }
}

impl ChunkPermit {
    pub fn record_arrival(self) {
        let mut state = self.0.lock();
        state.count_recent_arrivals();
        state.arrival_times.push_back(Instant::now());
    }
}

impl Drop for ChunkPermit {
    fn drop(&mut self) {
        self.0.lock().requested_count -= 1;
    }
}
