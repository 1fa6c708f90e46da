//! Chooses the placement keys of an upload.
//!
//! Objects arrive in order of first use. A run of consecutive objects gets one key, so that a
//! step's inputs and those of neighbouring steps share holders. Each run goes to the least loaded
//! node, so that the bytes, and the steps that follow them, are spread evenly.

use crate::LocalObject;
use hashfold_model::{ClusterView, Map, NodeIndex, Position};
use std::{cmp::Reverse, collections::BinaryHeap};

/// More runs balance the load better. Fewer runs keep more of a reduction on one node.
const RUNS_PER_NODE: u64 = 16;
/// What an object costs besides its bytes.
const OBJECT_WEIGHT: u64 = 4096;
const MIN_RUN_WEIGHT: u64 = 64 << 10;
/// A node owns many positions, which differ in the other two holders.
const CANDIDATE_COUNT: u64 = 8;

fn get_weight(object: &LocalObject) -> u64 {
    object.handle.size + OBJECT_WEIGHT
}

/// Returns each run's object count and weight.
fn split_runs(objects: &[LocalObject], node_count: u64) -> Vec<(usize, u64)> {
    let node_weight = objects.iter().map(get_weight).sum::<u64>() / node_count;
    let run_weight = MIN_RUN_WEIGHT.max(node_weight / RUNS_PER_NODE);
    let mut runs: Vec<(usize, u64)> = Vec::new();
    let is_same_step = |first: &LocalObject, second: &LocalObject| {
        first.consumer.is_some() && first.consumer == second.consumer
    };
    for inputs in objects.chunk_by(is_same_step) {
        // The inputs of a step stay together unless they exceed one node's share.
        let is_divisible = inputs.iter().map(get_weight).sum::<u64>() > node_weight;
        for (index, object) in inputs.iter().enumerate() {
            let may_start_run = index == 0 || is_divisible;
            match runs.last_mut() {
                Some(run) if run.1 < run_weight || !may_start_run => {
                    *run = (run.0 + 1, run.1 + get_weight(object));
                }
                _ => runs.push((1, get_weight(object))),
            }
        }
    }
    runs
}

/// Returns a position for each of `objects`, which are blobs.
pub fn plan_positions(objects: &[LocalObject], view: &ClusterView) -> Vec<Position> {
    let holders = view.members().iter().filter(|member| member.can_hold_replicas());
    let nodes: Vec<NodeIndex> = holders.map(|member| member.index).collect();
    let (Some(first_object), 1..) = (objects.first(), nodes.len()) else {
        return objects.iter().map(|object| object.handle.hash.get_prefix()).collect();
    };
    // Separate uploads start at different nodes. The first object is often a shared procedure.
    let seed = first_object.handle.hash.get_prefix().rotate_left(1)
        ^ objects[objects.len() / 2].handle.hash.get_prefix();
    let rotation = (seed % nodes.len() as u64) as usize;
    let mut first_holder_loads: BinaryHeap<_> =
        (0..nodes.len()).map(|rank| Reverse((0, rank))).collect();
    let mut replica_loads: Map<NodeIndex, u64> = Map::default();
    let mut positions = Vec::with_capacity(objects.len());
    for (object_count, weight) in split_runs(objects, nodes.len() as u64) {
        let mut least_loaded = first_holder_loads.peek_mut().expect("there is a node");
        let Reverse((load, rank)) = &mut *least_loaded;
        *load += weight;
        let node = nodes[(*rank + rotation) % nodes.len()];
        let run_seed = objects[positions.len()].handle.hash.get_prefix();
        let (position, holders) = (0..CANDIDATE_COUNT)
            .map(|index| ClusterView::find_owned_position(node, run_seed.wrapping_add(index)))
            .map(|position| (position, view.select_holders(position)))
            .min_by_key(|(_, holders)| {
                holders.iter().filter_map(|holder| replica_loads.get(holder)).sum::<u64>()
            })
            .expect("there is a candidate");
        holders.iter().for_each(|holder| *replica_loads.entry(*holder).or_default() += weight);
        positions.resize(positions.len() + object_count, position);
    }
    positions
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Source;
    use hashfold_model::{Handle, Kind, Member};

    fn create_view(node_count: u32) -> ClusterView {
        ClusterView::new(1, (0..node_count).map(Member::new_voter).collect())
    }

    fn create_objects(count: u32, size: u64, inputs_per_step: u32) -> Vec<LocalObject> {
        let create_object = |index: u32| LocalObject {
            handle: Handle {
                kind: Kind::Blob,
                size,
                hash: Kind::Blob.hash_bytes(&index.to_le_bytes()),
            },
            source: Source::File("unused".into()),
            consumer: Some(index / inputs_per_step),
        };
        (0..count).map(create_object).collect()
    }

    fn count_replicas(positions: &[Position], view: &ClusterView) -> Vec<usize> {
        let mut counts = vec![0; view.members().len()];
        let holders = positions.iter().flat_map(|position| view.select_holders(*position));
        holders.for_each(|holder| counts[holder as usize] += 1);
        counts
    }

    #[test]
    fn inputs_of_a_step_share_holders_and_the_load_is_even() {
        for node_count in [5, 8, 50] {
            let view = create_view(node_count);
            let positions = plan_positions(&create_objects(24_000, 64 << 10, 12), &view);
            assert!(positions.chunks(12).all(|inputs| inputs.iter().all(|at| *at == inputs[0])));
            let run_count = positions.chunk_by(|first, second| first == second).count();
            assert!(run_count <= 16 * node_count as usize, "{run_count} runs");
            let counts = count_replicas(&positions, &view);
            let mean = 3 * positions.len() / node_count as usize;
            assert!(counts.iter().all(|count| count.abs_diff(mean) < mean / 7), "{counts:?}");
        }
    }

    #[test]
    fn inputs_of_a_wide_step_spread_over_all_nodes() {
        let view = create_view(100);
        let positions = plan_positions(&create_objects(2000, 64 << 20, 2000), &view);
        assert!(count_replicas(&positions, &view).iter().all(|count| (40..80).contains(count)));
    }

    #[test]
    fn an_empty_view_falls_back_to_content_hashes() {
        let objects = create_objects(1, 10, 1);
        assert_eq!(
            plan_positions(&objects, &create_view(0)),
            [objects[0].handle.hash.get_prefix()]
        );
    }
}
