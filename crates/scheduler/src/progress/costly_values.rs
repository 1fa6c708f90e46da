//! Selects the small values that spare a later recomputation many steps.

use super::Progress;
use super::dependencies::Provenance;
use hashfold_model::{Hash, Kind, NodeIndex, StepIndex};
use std::collections::BTreeMap;

/// With a value kept after this many steps of a chain, repeating one step takes 2.5 on average.
const MIN_STEP_COUNT: u32 = 4;
/// Shared ancestors are counted once for each path, so greater counts mean little.
const MAX_STEP_COUNT: u32 = 256;
const MAX_BYTES_PER_STEP: u64 = 4 << 10;
/// Nearly every review needs such a value, so it does not rely on selected ancestors, which a worker
/// may have discarded already.
const MIN_SHARED_CONSUMER_COUNT: usize = 8;

impl Progress {
    /// The costly blobs that this run produced, each with the number of steps that would recompute it
    /// from the other ones. They are listed under their producer and under one reader.
    pub fn select_costly_values(&self) -> BTreeMap<NodeIndex, Vec<(Hash, u32)>> {
        let (steps, topology) = (&self.dependencies.steps, &self.dependencies.topology);
        // The second list ignores the values that are selected.
        let mut step_counts = vec![1u32; steps.len()];
        let mut ancestor_counts = step_counts.clone();
        let mut values = BTreeMap::<NodeIndex, Vec<(Hash, u32)>>::new();
        for step in self.dependencies.list_uninherited_steps().iter().copied() {
            let state = &steps[step];
            // A root does not learn which steps its partitions have executed.
            if state.is_paid() && state.provenance != Provenance::Executed {
                continue;
            }
            let sum_counts = |counts: &[u32]| {
                let inputs = self.graph().iterate_demands(step);
                inputs.fold(1, |sum, input| MAX_STEP_COUNT.min(sum + counts[input as usize]))
            };
            ancestor_counts[step as usize] = sum_counts(&ancestor_counts);
            let step_count = match topology.get_consumers(step).len() >= MIN_SHARED_CONSUMER_COUNT {
                true => ancestor_counts[step as usize],
                false => sum_counts(&step_counts),
            };
            step_counts[step as usize] = if state.is_persisted() { 0 } else { step_count };
            if step_counts[step as usize] >= MIN_STEP_COUNT
                && let Some(handle) = state.find_value().map(|value| value.handle)
                && handle.kind == Kind::Blob
                && handle.size <= MAX_BYTES_PER_STEP * u64::from(step_count)
            {
                step_counts[step as usize] = 0;
                let find_reader = |step: &StepIndex| {
                    steps[*step].executor.filter(|node| Some(*node) != state.executor)
                };
                let mut consumers = topology.sample_consumers(step);
                for node in state.executor.into_iter().chain(consumers.find_map(find_reader)) {
                    values.entry(node).or_default().push((handle.hash, step_count));
                }
            }
        }
        values
    }
}
