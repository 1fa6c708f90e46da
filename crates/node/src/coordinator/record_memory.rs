//! Bounds the step records that a node's runs read or write at once.
//!
//! A resumed job settles all its steps together, and each record in transit takes several times the
//! memory of its step.

use tokio::sync::{Semaphore, SemaphorePermit};

/// A record with its messages and the replies of three replicas.
const TRANSIT_BYTES_PER_RECORD: u64 = 4 << 10;
/// Records in transit may take one part in this many of the memory for graphs.
const GRAPH_MEMORY_DIVISOR: u64 = 8;
/// A smaller batch never waits, so that a large job delays no small one.
const MIN_COUNTED_RECORD_COUNT: usize = 256;

pub(super) struct RecordMemory {
    permits: Semaphore,
    pub max_record_count: usize,
}

impl RecordMemory {
    pub fn new(graph_memory_bytes: u64) -> Self {
        let record_count = graph_memory_bytes / GRAPH_MEMORY_DIVISOR / TRANSIT_BYTES_PER_RECORD;
        let max_record_count = record_count.clamp(1, u32::MAX.into()) as usize;
        Self { permits: Semaphore::new(max_record_count), max_record_count }
    }

    /// A batch above `max_record_count` runs alone.
    pub async fn reserve_records(&self, record_count: usize) -> Option<SemaphorePermit<'_>> {
        if record_count < MIN_COUNTED_RECORD_COUNT {
            return None;
        }
        self.permits.acquire_many(record_count.min(self.max_record_count) as u32).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn large_batches_wait_for_one_another_and_small_ones_do_not() {
        let memory = RecordMemory::new(1000 * GRAPH_MEMORY_DIVISOR * TRANSIT_BYTES_PER_RECORD);
        let reserve = |record_count| memory.reserve_records(record_count).now_or_never();
        let permits = [reserve(500), reserve(500), reserve(MIN_COUNTED_RECORD_COUNT - 1)];
        assert!(permits.iter().all(Option::is_some));
        assert!(reserve(MIN_COUNTED_RECORD_COUNT).is_none());
        drop(permits);
        assert!(reserve(8192).is_some());
    }
}
