//! Estimates the bytes that a step reads from each input, which move if the input is elsewhere.

use crate::{Topology, ValueId};
use hashfold_model::{CHUNK_BYTES, Graph, Selector, StepIndex};

/// The cost of a step without inputs, in bytes that a slot could process in the same time.
pub(crate) const STEP_OVERHEAD_COST: u64 = 256 << 10;

pub(crate) struct InputRead {
    pub value: ValueId,
    pub moved_bytes: u64,
    /// Every consumer's node fetches the input once, so `moved_bytes` is this step's share of it.
    pub is_shared: bool,
}

/// The bytes of the chunks that cover a range, since a holder sends only whole chunks.
fn count_covering_bytes(offset: u64, length: u64, size: u64) -> u64 {
    let end = offset.saturating_add(length).min(size);
    if offset >= end {
        return 0;
    }
    end.div_ceil(CHUNK_BYTES).saturating_mul(CHUNK_BYTES).min(size)
        - offset / CHUNK_BYTES * CHUNK_BYTES
}

/// `estimate_size` returns the size of a value, which may not exist yet.
pub(crate) fn iterate_reads<'a>(
    graph: &'a Graph,
    topology: &'a Topology,
    step: StepIndex,
    estimate_size: impl Fn(ValueId) -> u64 + 'a,
) -> impl Iterator<Item = InputRead> + 'a {
    let operation = graph.get_operation(step);
    graph.get_edges(step).iter().filter_map(move |edge| {
        let value = ValueId::from_edge(*edge)?;
        let size = estimate_size(value);
        let compute_share = || size / u64::from(topology.count_consumers(value).max(1));
        let (moved_bytes, is_shared) = match operation.get_selector() {
            Some(Selector::Range { offset, length }) => {
                (count_covering_bytes(offset, length, size), false)
            }
            Some(Selector::Path(_)) => (compute_share().max(STEP_OVERHEAD_COST), false),
            _ if !edge.is_readable() => (0, false),
            _ if topology.is_shared(value) => (compute_share(), true),
            _ => (size, false),
        };
        Some(InputRead { value, moved_bytes, is_shared })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_moves_its_covering_chunks() {
        let size = 3 * CHUNK_BYTES + 100;
        for (offset, length, expected_bytes) in [
            (10, 1, CHUNK_BYTES),
            (CHUNK_BYTES, CHUNK_BYTES, CHUNK_BYTES),
            (CHUNK_BYTES - 1, 2, 2 * CHUNK_BYTES),
            (3 * CHUNK_BYTES + 1, u64::MAX, 100),
            (10, 0, 0),
            (u64::MAX, u64::MAX, 0),
        ] {
            assert_eq!(count_covering_bytes(offset, length, size), expected_bytes, "{offset}");
        }
        assert_eq!(count_covering_bytes(10, 1, 5000), 5000);
    }
}
