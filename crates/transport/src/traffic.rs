//! Counts one node's traffic, in total and for each method.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Every method of the product is below this. Others count only toward the totals.
const METHOD_COUNT: usize = 700;

/// Totals since the node started. Bytes are message bodies; calls to the node itself are excluded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrafficCounts {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub sent_message_count: u64,
    pub received_message_count: u64,
    /// Connections that this node opened or accepted. The simulated network has none.
    pub connection_count: u64,
    /// Writes to connections. One carries every message that was queued for its connection.
    pub write_count: u64,
}

/// The requests of one method that a node sent or served. Relayed ones count at their ends only.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MethodCounts {
    pub method: u16,
    pub request_count: u64,
    /// Of requests and replies together.
    pub bytes: u64,
}

#[derive(Default)]
pub(crate) struct Counter {
    message_count: AtomicU64,
    bytes: AtomicU64,
}

impl Counter {
    pub fn add_message(&self, size_bytes: usize) {
        self.message_count.fetch_add(1, Relaxed);
        self.bytes.fetch_add(size_bytes as u64, Relaxed);
    }
}

pub(crate) struct Traffic {
    pub sent: Counter,
    pub received: Counter,
    pub connection_count: AtomicU64,
    pub write_count: AtomicU64,
    methods: Vec<Counter>,
}

impl Traffic {
    pub fn new() -> Self {
        Self {
            sent: Counter::default(),
            received: Counter::default(),
            connection_count: AtomicU64::new(0),
            write_count: AtomicU64::new(0),
            methods: std::iter::repeat_with(Counter::default).take(METHOD_COUNT).collect(),
        }
    }

    pub fn add_request(&self, method: u16, size_bytes: usize) {
        if let Some(counter) = self.methods.get(usize::from(method)) {
            counter.add_message(size_bytes);
        }
    }

    pub fn add_reply(&self, method: u16, size_bytes: usize) {
        if let Some(counter) = self.methods.get(usize::from(method)) {
            counter.bytes.fetch_add(size_bytes as u64, Relaxed);
        }
    }

    pub fn get_totals(&self) -> TrafficCounts {
        TrafficCounts {
            sent_bytes: self.sent.bytes.load(Relaxed),
            received_bytes: self.received.bytes.load(Relaxed),
            sent_message_count: self.sent.message_count.load(Relaxed),
            received_message_count: self.received.message_count.load(Relaxed),
            connection_count: self.connection_count.load(Relaxed),
            write_count: self.write_count.load(Relaxed),
        }
    }

    pub fn list_method_counts(&self) -> Vec<MethodCounts> {
        let counts = (0..).zip(&self.methods).map(|(method, counter)| MethodCounts {
            method,
            request_count: counter.message_count.load(Relaxed),
            bytes: counter.bytes.load(Relaxed),
        });
        counts.filter(|counts| counts.request_count > 0).collect()
    }
}
