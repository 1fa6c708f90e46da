//! Estimates how many bytes of an upload belong on one home.
//!
//! Each further home of a series receives the values that the series shares, and each further home of
//! one step's inputs sends those. Handovers spread long steps that were kept together, whereas nothing
//! joins inputs that were stored apart (journal/series-placement.md).

use super::PlanningState;
use super::estimates::{Estimates, Reads};
use crate::Topology;
use hashfold_model::{Graph, StepIndex};

/// A slot reads this many bytes in the time in which its node receives one.
const READ_BYTES_PER_RECEIVED_BYTE: u64 = 8;
/// Bounds the delay of a graph that has the cluster to itself to the time of reading this much.
const MAX_BYTES_PER_SLOT: u64 = 256 << 20;

/// The input bytes below which a home with `slot_count` slots would wait longer for other homes
/// than it computes.
pub fn estimate_home_bytes(
    graph: &Graph,
    topology: &Topology,
    state: &impl PlanningState,
    slot_count: u32,
) -> u64 {
    let estimates = Estimates::new(graph, topology, state, topology.order());
    let slot_count = u64::from(slot_count.max(1));
    let estimate_for_step = |step: &StepIndex| {
        let Reads { own_bytes, shared_bytes } =
            estimates.estimate_reads(graph, topology, state, *step);
        own_bytes.max(shared_bytes.saturating_mul(READ_BYTES_PER_RECEIVED_BYTE * slot_count))
    };
    // A selection runs beside its source, and reads only its own part.
    let steps = topology.order().iter().filter(|step| estimates.get(**step).source.is_none());
    let home_bytes = steps.map(estimate_for_step).max().unwrap_or(0);
    home_bytes.min(MAX_BYTES_PER_SLOT * slot_count)
}
