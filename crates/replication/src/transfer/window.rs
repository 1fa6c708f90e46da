//! Bounds the chunks that all downloads of a node have requested, by the rate at which they arrive.
//!
//! Further requests would only queue on the node's link, where heartbeats and probes wait behind
//! them, so that a busy node seems down. The window applies only to requests ahead of need.

use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::Instant;

/// The window of a link that has been idle.
const MIN_CHUNK_COUNT: usize = 8;
/// The window grows by the chunks that have arrived within this time.
const MAX_QUEUEING_TIME: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct ChunkWindow {
    requested_count: usize,
    /// Oldest first.
    arrival_times: VecDeque<Instant>,
}

impl ChunkWindow {
    /// `exempt_count` of the requests do not count.
    pub fn has_room(&mut self, exempt_count: usize) -> bool {
        let is_expired = |time: &mut Instant| time.elapsed() > MAX_QUEUEING_TIME;
        while self.arrival_times.pop_front_if(is_expired).is_some() {}
        self.requested_count < MIN_CHUNK_COUNT + exempt_count + self.arrival_times.len()
    }

    /// Succeeds also in a full window.
    pub fn add_request(&mut self) {
        self.requested_count += 1;
    }

    pub fn remove_request(&mut self, has_arrived: bool) {
        self.requested_count -= 1;
        self.arrival_times.extend(has_arrived.then(Instant::now));
    }
}
