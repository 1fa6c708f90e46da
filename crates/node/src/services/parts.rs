//! Reads a large batch of records in parallel parts.

use super::Services;
use futures::future::{BoxFuture, FutureExt, pending};
use hashfold_model::Hash;
use std::sync::Arc;
use tokio::sync::Semaphore;

/// Each part of a lookup contacts every node, so a larger cluster has fewer parts.
const PART_LENGTH_PER_NODE: usize = 1024;
const CONCURRENT_PART_COUNT: usize = 4;
/// A record with the longest diagnostic, in a reply and decoded.
const MAX_RECORD_BYTES: u64 = 32 << 10;
/// The parts of one batch may take one part in this many of the memory for graphs.
const GRAPH_MEMORY_DIVISOR: u64 = 4;

/// The results of a batch's parts, each with the index of its key.
pub(crate) type PendingParts<R> = Vec<BoxFuture<'static, Vec<(u32, R)>>>;

/// A node that stops must not take a part's absent results for its answers.
pub(super) fn wait_for_part<T: Send + 'static>(
    result: impl Future<Output = Option<T>> + Send + 'static,
) -> BoxFuture<'static, T> {
    async { if let Some(results) = result.await { results } else { pending().await } }.boxed()
}

impl Services {
    /// Spawns `read` for the `indexes` in each of several ranges of `keys`, with those keys in
    /// ascending order, so that a replica reads each block of its table once. Parts run on several
    /// threads, and reuse the buffers of earlier ones: new pages cost more than the lookups.
    pub(crate) fn start_parts<R: Send + 'static, F: Future<Output = Vec<(u32, R)>> + Send>(
        &self,
        keys: &Arc<Vec<Hash>>,
        indexes: Vec<u32>,
        read: impl FnOnce(Services, Vec<u32>, Vec<Hash>) -> F + Clone + Send + 'static,
    ) -> PendingParts<R> {
        let max_record_count =
            (self.options.graph_memory_bytes / GRAPH_MEMORY_DIVISOR / MAX_RECORD_BYTES) as usize;
        let part_length = (PART_LENGTH_PER_NODE * self.view.borrow().members().len())
            .min(max_record_count / CONCURRENT_PART_COUNT)
            .max(PART_LENGTH_PER_NODE);
        let part_count = indexes.len().div_ceil(part_length);
        let mut parts = vec![Vec::new(); part_count];
        for index in indexes {
            parts[keys[index as usize].select_range(part_count)].push(index);
        }
        let permits = Arc::new(Semaphore::new(CONCURRENT_PART_COUNT));
        let start_part = |mut indexes: Vec<u32>| {
            let (services, permits, keys, read) =
                (self.clone(), permits.clone(), keys.clone(), read.clone());
            let result = self.tasks.spawn_with_result(async move {
                let _permit = permits.acquire().await;
                indexes.sort_by_cached_key(|index| keys[*index as usize].get_prefix());
                let keys = indexes.iter().map(|index| keys[*index as usize]).collect();
                read(services, indexes, keys).await
            });
            wait_for_part(result)
        };
        parts.into_iter().map(start_part).collect()
    }
}
