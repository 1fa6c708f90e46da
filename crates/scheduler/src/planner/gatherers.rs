//! Finds the steps that need a *gatherer*: a worker that does nothing but receive their inputs.
//!
//! Such a step reads values from a large part of the cluster, so its home's link and core bound the run.
//! Other steps there would compete with the transfers, and the wide step would wait for both.

use super::estimates::Estimates;
use super::{PlacementPolicy, Planner, PlanningState};
use crate::ValueId;
use hashfold_model::{Graph, Location, Map, NodeIndex, StepIndex};

/// What receiving one input costs a step's home.
const RECEPTION_NS: u64 = 700_000;
/// A shorter reception than this fraction of a worker's share is left to handovers.
const SHARE_DIVISOR: u64 = 8;
/// The step's inputs result from at least this fraction of the run's work.
const WORK_DIVISOR: u64 = 4;
/// With fewer steps, one worker less could add a large fraction to the others' shares.
const MIN_STEPS_PER_SLOT: u64 = 16;

/// Whether a plan of `graph` for `worker_count` workers may reserve one.
pub fn may_need_gatherer(graph: &Graph, worker_count: usize) -> bool {
    graph.step_count() as u64 >= MIN_STEPS_PER_SLOT * worker_count as u64
        && (0..graph.step_count() as StepIndex)
            .any(|step| graph.get_edges(step).len() > worker_count / 2)
}

/// The planner's `fast_nodes`, with the faster half ordered by the bytes that only that node has, in
/// objects of at least `min_object_bytes`. A gatherer must read those itself, or send them.
pub(super) fn order_gatherer_candidates<S: PlanningState>(
    planner: &Planner<'_, S>,
    min_object_bytes: u64,
) -> Vec<NodeIndex> {
    let mut sole_bytes = Map::<NodeIndex, u64>::default();
    for index in 0..planner.graph.objects().len() as u32 {
        if let Some(Location { handle, holders }) =
            planner.state.find_location(ValueId::Object(index))
            && let [home] = holders[..]
            && handle.size >= min_object_bytes
        {
            let total = sole_bytes.entry(home).or_default();
            *total = total.saturating_add(handle.size);
        }
    }
    let mut nodes = planner.fast_nodes.to_vec();
    nodes[..planner.fast_nodes.len() / 2].sort_by_key(|node| sole_bytes.get(node));
    nodes
}

/// Returns those of `steps` that need a gatherer, each with the index of its gatherer.
/// Only steps of one level need different ones.
pub(super) fn list_gathering_steps<S: PlanningState>(
    planner: &Planner<'_, S>,
    estimates: &Estimates,
    steps: &[StepIndex],
) -> Vec<(StepIndex, usize)> {
    let Planner { graph, topology, state, workers, max_gatherer_count, policy, .. } = *planner;
    let slot_count: u64 = workers.iter().map(|worker| u64::from(worker.slot_count)).sum();
    if max_gatherer_count == 0
        || policy == PlacementPolicy::Random
        || (steps.len() as u64) < MIN_STEPS_PER_SLOT * slot_count
    {
        return Vec::new();
    }
    // A retried step may have no other worker.
    if !may_need_gatherer(graph, workers.len())
        || steps.iter().any(|s| !state.list_excluded_nodes(*s).is_empty())
    {
        return Vec::new();
    }
    // The cost of each step and of its ancestors, which their consumers share equally.
    let mut shares_ns = vec![0; graph.step_count()];
    let (mut total_ns, mut candidates) = (0, Vec::new());
    for step in steps.iter().copied() {
        let (mut ancestors_ns, mut input_count) = (0, 0);
        for input in graph.iterate_demands(step) {
            ancestors_ns += shares_ns[input as usize];
            input_count += u64::from(estimates.get(input).cost_ns > 0);
        }
        let cost_ns = estimates.get(step).cost_ns;
        let consumer_count = u64::from(topology.count_consumers(ValueId::Step(step)).max(1));
        shares_ns[step as usize] = (ancestors_ns + cost_ns) / consumer_count;
        total_ns += cost_ns;
        if input_count as usize > workers.len() / 2 {
            candidates.push((estimates.get(step).level, step, input_count, ancestors_ns));
        }
    }
    let share_ns = total_ns / slot_count.max(1);
    candidates.retain(|(.., input_count, ancestors_ns)| {
        RECEPTION_NS * input_count >= share_ns / SHARE_DIVISOR
            && *ancestors_ns >= total_ns / WORK_DIVISOR
    });
    candidates.sort_unstable();
    let levels = candidates.chunk_by(|first, second| first.0 == second.0);
    let levels = levels.filter(|level| level.len() <= max_gatherer_count.min(workers.len() - 1));
    levels.flat_map(|level| level.iter().map(|(_, step, ..)| *step).zip(0..)).collect()
}
