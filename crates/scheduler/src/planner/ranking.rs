//! Orders steps by the time at which each should start.
//!
//! In serial order few values are live, but a long path may start last and end the run. So a step
//! starts at its turn in that order, or when twice its longest remaining path is left of the run,
//! whichever is earlier.

use super::estimates::Estimates;
use crate::ValueId;
use hashfold_model::{Graph, StepIndex};

/// Allows for a path that takes longer than its estimate.
const PATH_FACTOR: u64 = 2;

pub(super) fn rank_steps(
    graph: &Graph,
    estimates: &Estimates,
    steps: &[StepIndex],
    slot_count: u64,
) -> Vec<u32> {
    let mut path_ns = vec![0; graph.step_count()];
    let (mut total_ns, mut longest_ns) = (0, 0);
    for step in steps.iter().rev() {
        let cost_ns = estimates.get(*step).cost_ns;
        let own_ns = path_ns[*step as usize] + cost_ns;
        path_ns[*step as usize] = own_ns;
        for input in graph.iterate_demands(*step) {
            path_ns[input as usize] = path_ns[input as usize].max(own_ns);
        }
        total_ns += cost_ns;
        longest_ns = longest_ns.max(own_ns);
    }
    // Both times count back from the end of the run.
    let slot_count = slot_count.max(1) as f64;
    let first_ns = (total_ns as f64 / slot_count).max((PATH_FACTOR * longest_ns) as f64);
    let scale = f64::from(u32::MAX) / first_ns;
    let mut remaining_ns = total_ns;
    let mut ranks = vec![0; graph.step_count()];
    let rank_step = |step: &StepIndex| {
        let estimate = estimates.get(*step);
        let lead_ns =
            (remaining_ns as f64 / slot_count).max((PATH_FACTOR * path_ns[*step as usize]) as f64);
        remaining_ns -= estimate.cost_ns;
        ranks[*step as usize] = match estimate.source {
            // A selection is short, and other nodes may wait for it, so it follows its source at once.
            Some(ValueId::Step(source)) if estimates.get(source).cost_ns > 0 => {
                ranks[source as usize]
            }
            _ => ((first_ns - lead_ns) * scale) as u32,
        };
        ranks[*step as usize]
    };
    steps.iter().map(rank_step).collect()
}
