//! The limits of the steps that procedures receive unevaluated.
//!
//! A thunk's encoding has no limits, since they enter no hash. The coordinator therefore caches a
//! table beside those thunks, and each node that evaluates them loads it once.

use super::{Coordinator, NestedRequest, ThunkCache};
use crate::types::Stop;
use bytes::Bytes;
use hashfold_model::{Handle, Hash, Limits, Location, Map, Object, Set, Thunk};
use hashfold_replication::TransferMeter;
use hashfold_scheduler::LazyLimits;
use std::sync::{Arc, atomic::Ordering};

const HASH_BYTES: usize = size_of::<Hash>();
/// A computation hash and three little-endian limits.
const ENTRY_BYTES: usize = HASH_BYTES + 3 * size_of::<u64>();

/// Sorted entries of one size, so that a lookup decodes only its own.
#[derive(Clone)]
pub(crate) struct LimitsTable(Bytes);

impl LimitsTable {
    fn find_limits(&self, thunk: &Hash) -> Option<Limits> {
        let (entries, _) = self.0.as_chunks::<ENTRY_BYTES>();
        let index = entries.binary_search_by(|entry| entry[..HASH_BYTES].cmp(&thunk.0)).ok()?;
        let (fields, _) = entries[index][HASH_BYTES..].as_chunks();
        let [memory_bytes, fuel, output_bytes] = [0, 1, 2].map(|i| u64::from_le_bytes(fields[i]));
        Some(Limits { memory_bytes, fuel, output_bytes })
    }
}

/// What decides the limits of the thunks that a reduction awaits or returns.
pub(crate) struct ThunkLimits {
    /// The reduction's own limits, which the thunks that it creates inherit.
    pub inherited: Limits,
    /// Its lazy arguments, if they may have limits of their own.
    pub received_thunks: Option<Arc<Set<Hash>>>,
    pub created_thunks: Option<Arc<Set<Hash>>>,
}

impl ThunkLimits {
    /// The limits of a received thunk or its ancestor, if it is a step of the graph. If the reduction
    /// has created an equal thunk, they run once with the larger of each limit.
    pub fn find_described_limits(&self, table: &LimitsTable, thunk: &Hash) -> Option<Limits> {
        let limits = table.find_limits(thunk)?;
        let is_created = self.created_thunks.as_ref().is_some_and(|thunks| thunks.contains(thunk));
        Some(if is_created { limits.combine_maximum(self.inherited) } else { limits })
    }
}

impl Coordinator {
    /// The limits of the graph's steps among the received thunks and their ancestors. A created
    /// thunk has those of its creator, even if it equals a step that the creator did not receive.
    pub(super) async fn load_described_limits(
        &self,
        request: &NestedRequest,
        thunks: &Map<Hash, Thunk>,
    ) -> Result<Map<Hash, Limits>, Stop> {
        let mut described_limits = Map::default();
        let (Some(received), Some(lazy_limits)) =
            (&request.limits.received_thunks, request.context.lazy_limits)
        else {
            return Ok(described_limits);
        };
        let table = self.load_limits_table(lazy_limits, &request.cache, &request.meter).await?;
        let mut stack: Vec<Hash> =
            thunks.keys().copied().filter(|h| received.contains(h)).collect();
        let mut visited: Set<Hash> = stack.iter().copied().collect();
        while let Some(hash) = stack.pop() {
            described_limits.extend(
                request.limits.find_described_limits(&table, &hash).map(|limits| (hash, limits)),
            );
            let named = thunks[&hash].arguments.iter().filter(|argument| argument.is_thunk());
            stack.extend(named.map(|a| a.get_target()).filter(|target| visited.insert(*target)));
        }
        Ok(described_limits)
    }

    pub(crate) fn count_limits_table_loads(&self) -> u64 {
        self.limits_table_load_count.load(Ordering::Relaxed)
    }

    /// `entries` has the computation hash and the limits of each lazy step.
    pub(super) fn cache_limits_table(&self, mut entries: Vec<(Hash, Limits)>) -> Handle {
        entries.sort_unstable_by_key(|(hash, _)| hash.0);
        let mut bytes = Vec::with_capacity(ENTRY_BYTES * entries.len());
        for (hash, limits) in entries {
            let Limits { memory_bytes, fuel, output_bytes } = limits;
            bytes.extend(hash.0);
            bytes.extend([memory_bytes, fuel, output_bytes].map(u64::to_le_bytes).as_flattened());
        }
        let object = Object::from_blob(bytes);
        let table = object.handle();
        self.store.insert_cached(object);
        table
    }

    pub(crate) async fn load_limits_table(
        &self,
        LazyLimits { table: handle, holder, .. }: LazyLimits,
        cache: &ThunkCache,
        meter: &TransferMeter,
    ) -> Result<LimitsTable, Stop> {
        let mut tables = cache.limits_tables.lock().await;
        if let Some(table) = tables.get(&handle.hash) {
            return Ok(table.clone());
        }
        self.limits_table_load_count.fetch_add(1, Ordering::Relaxed);
        let _pin = self.store.pin(handle.hash);
        let location = Location { handle, holders: [holder][..].into() };
        self.replication.fetch_objects(vec![location], meter).await;
        let reading = || self.store.read_object(&handle.hash).ok().flatten();
        let object = self.run_in_place(handle.size as usize / ENTRY_BYTES, reading);
        let table = LimitsTable(object.ok_or(Stop::Missing(handle.hash))?.bytes().clone());
        tables.insert(handle.hash, table.clone());
        Ok(table)
    }
}
