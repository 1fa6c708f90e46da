//! The limits of the steps that procedures receive unevaluated.
//!
//! A thunk's encoding has no limits, since they enter no hash. The coordinator therefore caches a
//! table beside those thunks, and the nodes that evaluate them fetch it.

use super::Coordinator;
use crate::worker::Stop;
use bytes::Bytes;
use hashfold_model::{Hash, Limits, Object};
use hashfold_replication::TransferMeter;
use hashfold_scheduler::RunContext;

const HASH_BYTES: usize = size_of::<Hash>();
/// A computation hash and three little-endian limits.
const ENTRY_BYTES: usize = HASH_BYTES + 3 * size_of::<u64>();

/// Sorted entries of one size, so that a lookup decodes only its own.
#[derive(Default)]
pub(crate) struct LazyLimits(Bytes);

impl LazyLimits {
    pub(super) fn encode_table(mut entries: Vec<(Hash, Limits)>) -> Object {
        entries.sort_unstable_by_key(|(hash, limits)| (hash.0, *limits));
        let mut bytes = Vec::with_capacity(ENTRY_BYTES * entries.len());
        for (hash, limits) in entries {
            let Limits { memory_bytes, fuel, output_bytes } = limits.to_bounded();
            bytes.extend(hash.0);
            bytes.extend([memory_bytes, fuel, output_bytes].map(u64::to_le_bytes).as_flattened());
        }
        Object::from_blob(bytes)
    }

    pub fn find_limits(&self, thunk: &Hash) -> Option<Limits> {
        let (entries, _) = self.0.as_chunks::<ENTRY_BYTES>();
        let index = entries.binary_search_by(|entry| entry[..HASH_BYTES].cmp(&thunk.0)).ok()?;
        let (fields, _) = entries[index][HASH_BYTES..].as_chunks();
        let [memory_bytes, fuel, output_bytes] = [0, 1, 2].map(|i| u64::from_le_bytes(fields[i]));
        Some(Limits { memory_bytes, fuel, output_bytes })
    }
}

impl Coordinator {
    /// The table is empty for a caller without `limits`, whose thunks are known to finish too.
    pub(crate) async fn load_lazy_limits(
        &self,
        context: &RunContext,
        limits: Limits,
        meter: &TransferMeter,
    ) -> Result<LazyLimits, Stop> {
        let Some(hash) = context.lazy_limits.filter(|_| !limits.is_unbounded()) else {
            return Ok(LazyLimits::default());
        };
        let object = self.load_cached_object(hash, &context.thunk_holders, meter).await?;
        Ok(LazyLimits(object.bytes().clone()))
    }
}
