//! Chooses the placement keys of an upload.
//!
//! An input of a graph goes to its *home*: the node on which the planner would run its first consumer.
//! Other objects arrive in order of first use, and go to the least loaded node a *run* at a time. A
//! run has one key, so that a step's inputs and those of neighbouring steps share all their holders.

#[cfg(test)]
mod nightly_tests;

use crate::LocalObject;
use crate::api::{HomeLoad, HomeRequest, MAX_RESERVED_HOME_COUNT};
use hashfold_model::{
    ClusterView, Graph, Hash, Location, Map, NodeIndex, NodeList, Position, ScaleOptions,
};
use hashfold_scheduler::{
    Planner, PlanningState, Topology, ValueId, WorkerCapacity, estimate_home_bytes, list_home_nodes,
};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

/// A home takes this much, or a quarter more than its share. Its further inputs form runs of that weight.
const MIN_HOME_WEIGHT: u64 = 16 << 20;
/// One upload may be a shard of a graph. On all workers, each step of its reductions would read from
/// other nodes. So an upload of up to `SHARD_BYTES` has this many homes, unless each further one
/// gets `HOME_STEP_COUNT` steps.
const MIN_HOME_COUNT: u64 = 8;
const HOME_STEP_COUNT: usize = 128;
const SHARD_BYTES: u64 = 256 << 20;
/// A node is a home of about `MIN_HOME_COUNT` shards.
const RUNS_PER_HOME: u64 = RUNS_PER_NODE / MIN_HOME_COUNT;
/// More runs balance the load better. Fewer runs keep more of a reduction on one node.
const RUNS_PER_NODE: u64 = 16;
/// But a run has this many objects, up to `MAX_LARGE_RUN_WEIGHT`, since neighbouring files are
/// usually read together, and moving a large one costs more than its step.
const MIN_RUN_OBJECT_COUNT: u64 = 16;
const MAX_LARGE_RUN_WEIGHT: u64 = 1 << 30;
/// What an object costs besides its bytes.
const OBJECT_WEIGHT: u64 = 4096;
const MIN_RUN_WEIGHT: u64 = 64 << 10;
/// A node owns many positions, which differ in the other two holders.
const CANDIDATE_COUNT: u64 = 8;

fn get_weight(object: &LocalObject) -> u64 {
    object.handle.size + OBJECT_WEIGHT
}

/// Separate uploads start at different nodes. The first object is often a shared procedure.
fn draw_seed(objects: &[LocalObject]) -> u64 {
    let get_prefix = |index: usize| objects.get(index).map_or(0, |o| o.handle.hash.get_prefix());
    get_prefix(0).rotate_left(1) ^ get_prefix(objects.len() / 2)
}

/// The positions of an upload's blobs, which start at a node that is drawn from their hashes.
pub struct UploadPlacement<'a> {
    objects: &'a [LocalObject],
    graph: Option<&'a Graph>,
    view: &'a ClusterView,
    first_node: NodeIndex,
    positions: Vec<Position>,
}

impl<'a> UploadPlacement<'a> {
    /// `graph` reads `objects`.
    pub fn new(
        objects: &'a [LocalObject],
        graph: Option<&'a Graph>,
        view: &'a ClusterView,
    ) -> Self {
        let first_node = draw_first_node(objects, view);
        let positions = plan_upload(objects, graph, view, first_node);
        Self { objects, graph, view, first_node, positions }
    }

    /// Describes the homes of the objects that are sent. Returns `None` if they are all workers.
    pub fn create_home_request(
        &self,
        is_sent: impl Fn(&LocalObject) -> bool,
    ) -> Option<HomeRequest> {
        self.graph?;
        let nodes = list_home_nodes(self.view);
        let first_index = nodes.partition_point(|node| *node < self.first_node);
        let (mut loads, mut home_count) = (vec![HomeLoad::default(); nodes.len()], 0);
        for (object, position) in self.objects.iter().zip(&self.positions) {
            let owner = self.view.find_ring_owner(*position)?;
            let Ok(index) = nodes.binary_search(&owner) else { continue };
            let offset = (index + nodes.len() - first_index) % nodes.len();
            home_count = home_count.max(offset + 1);
            if is_sent(object) {
                loads[offset].size_bytes += object.handle.size;
                loads[offset].object_count += 1;
            }
        }
        loads.truncate(home_count);
        (home_count < nodes.len() && home_count <= MAX_RESERVED_HOME_COUNT)
            .then(|| HomeRequest { seed: draw_seed(self.objects), loads })
    }

    /// `first_node` replaces the drawn one.
    pub fn into_positions(self, first_node: Option<NodeIndex>) -> Vec<Position> {
        match first_node.filter(|node| *node != self.first_node) {
            Some(node) => plan_upload(self.objects, self.graph, self.view, node),
            None => self.positions,
        }
    }
}

fn list_holder_nodes(view: &ClusterView) -> Vec<NodeIndex> {
    let holders = view.members().iter().filter(|member| member.can_hold_replicas());
    holders.map(|member| member.index).collect()
}

fn draw_first_node(objects: &[LocalObject], view: &ClusterView) -> NodeIndex {
    let nodes = list_holder_nodes(view);
    draw_seed(objects).checked_rem(nodes.len() as u64).map_or(0, |index| nodes[index as usize])
}

fn plan_upload(
    objects: &[LocalObject],
    graph: Option<&Graph>,
    view: &ClusterView,
    first_node: NodeIndex,
) -> Vec<Position> {
    let homes = graph.map(|graph| plan_homes(graph, objects, view, first_node));
    plan_positions(objects, &homes.unwrap_or_default(), view, first_node)
}

/// The sizes of a graph's objects, which have no holders yet.
struct UnplacedObjects(Vec<Option<Location>>);

impl PlanningState for UnplacedObjects {
    const PRECEDES_UPLOAD: bool = true;

    fn find_location(&self, value: ValueId) -> Option<&Location> {
        let ValueId::Object(index) = value else { return None };
        self.0[index as usize].as_ref()
    }
}

/// Where messages are relayed, a value that crosses nodes costs more than the parallelism gains.
fn get_min_home_count(node_count: usize) -> u64 {
    let has_grid = node_count > ScaleOptions::default().max_node_count_without_grid;
    if has_grid { MIN_HOME_COUNT / 2 } else { MIN_HOME_COUNT }
}

/// Consecutive workers, which are neighbors in the transport's grid. The result is sorted.
fn select_home_workers(
    mut workers: Vec<WorkerCapacity>,
    first_index: usize,
    (step_count, objects): (usize, &[LocalObject]),
    home_bytes: u64,
) -> Vec<WorkerCapacity> {
    let size_bytes: u64 = objects.iter().map(|object| object.handle.size).sum();
    let min_count = get_min_home_count(workers.len());
    let count = match home_bytes > SHARD_BYTES / min_count {
        true => size_bytes.div_ceil(home_bytes).max(1),
        false => size_bytes.div_ceil(SHARD_BYTES / min_count).max(min_count),
    };
    workers.rotate_left(first_index);
    workers.truncate((count as usize).max(step_count / HOME_STEP_COUNT));
    workers.sort_unstable_by_key(|worker| worker.node);
    workers
}

#[derive(Default)]
struct Homes {
    /// For the objects that few steps name.
    nodes: Map<Hash, NodeIndex>,
    /// The weight that a home takes even if its share is less.
    min_weight: u64,
}

fn plan_homes(
    graph: &Graph,
    objects: &[LocalObject],
    view: &ClusterView,
    first_node: NodeIndex,
) -> Homes {
    let members = list_home_nodes(view).into_iter().filter_map(|node| view.find_member(node));
    let workers: Vec<_> =
        members.map(|m| WorkerCapacity { node: m.index, slot_count: m.slot_count }).collect();
    let Some(slot_count) = workers.iter().map(|worker| worker.slot_count).min() else {
        return Homes::default();
    };
    let handles: Map<Hash, _> = objects.iter().map(|o| (o.handle.hash, o.handle)).collect();
    let describe = |hash| Some(Location { handle: *handles.get(hash)?, holders: NodeList::new() });
    let state = UnplacedObjects(graph.objects().iter().map(describe).collect());
    let outputs = graph.labels().iterate_outputs().map(|label| label.step);
    let topology = Topology::new(graph, &outputs.collect::<Vec<_>>());
    let first_index = workers.partition_point(|worker| worker.node < first_node);
    let home_bytes = estimate_home_bytes(graph, &topology, &state, slot_count);
    let mut homes = Homes { nodes: Map::default(), min_weight: home_bytes };
    let planner = Planner {
        graph,
        topology: &topology,
        state: &state,
        workers: &select_home_workers(
            workers,
            first_index,
            (topology.order().len(), objects),
            home_bytes,
        ),
        first_node,
        policy: Default::default(),
        max_gatherer_count: 0,
        fast_nodes: &[],
    };
    for (step, node) in topology.order().iter().zip(planner.plan_steps(topology.order()).nodes) {
        for value in graph.get_edges(*step).iter().filter_map(|edge| ValueId::from_edge(*edge)) {
            if let Some(location) =
                state.find_location(value).filter(|_| !topology.is_shared(value))
            {
                homes.nodes.entry(location.handle.hash).or_insert(node);
            }
        }
    }
    homes
}

/// Splits `indexes` into runs, each with its weight.
fn split_runs<'a>(
    objects: &[LocalObject],
    mut indexes: &'a [usize],
    (run_weight, node_weight): (u64, u64),
) -> Vec<(&'a [usize], u64)> {
    let mut runs: Vec<(usize, u64)> = Vec::new();
    let is_same_step = |first: &usize, second: &usize| {
        objects[*first].consumer.is_some() && objects[*first].consumer == objects[*second].consumer
    };
    for inputs in indexes.chunk_by(is_same_step) {
        let weights = inputs.iter().map(|index| get_weight(&objects[*index]));
        // The inputs of a step stay together unless they exceed one node's share.
        let is_divisible = weights.clone().sum::<u64>() > node_weight;
        for (offset, weight) in weights.enumerate() {
            let may_start_run = offset == 0 || is_divisible;
            match runs.last_mut() {
                Some(run) if run.1 < run_weight || !may_start_run => {
                    *run = (run.0 + 1, run.1 + weight)
                }
                _ => runs.push((1, weight)),
            }
        }
    }
    let take_run = |(count, weight)| Some((indexes.split_off(..count)?, weight));
    runs.into_iter().filter_map(take_run).collect()
}

/// Returns a position for each of `objects`, which are blobs.
fn plan_positions(
    objects: &[LocalObject],
    homes: &Homes,
    view: &ClusterView,
    first_node: NodeIndex,
) -> Vec<Position> {
    let mut nodes = list_holder_nodes(view);
    let mut positions: Vec<Position> = objects.iter().map(|o| o.handle.hash.get_prefix()).collect();
    if nodes.is_empty() {
        return positions;
    }
    let first_index = nodes.partition_point(|node| *node < first_node);
    nodes.rotate_left(first_index);
    let total_weight: u64 = objects.iter().map(get_weight).sum();
    let node_weight = total_weight / nodes.len() as u64;
    let shard_home_weight = total_weight.min(SHARD_BYTES) / get_min_home_count(nodes.len());
    let home_weight =
        MIN_HOME_WEIGHT.max(node_weight.max(shard_home_weight).max(homes.min_weight) / 4 * 5);

    let mut residents: BTreeMap<NodeIndex, (Vec<usize>, u64)> = BTreeMap::new();
    let (mut others, mut overflows) = (Vec::new(), BTreeMap::<NodeIndex, Vec<usize>>::new());
    for (index, object) in objects.iter().enumerate() {
        let Some(home) = homes.nodes.get(&object.handle.hash) else {
            others.push(index);
            continue;
        };
        let (indexes, weight) = residents.entry(*home).or_default();
        if *weight < home_weight {
            indexes.push(index);
            *weight += get_weight(object);
        } else {
            overflows.entry(*home).or_default().push(index);
        }
    }
    let mut replica_loads: Map<NodeIndex, u64> = Map::default();
    let mut place_run = |node, (indexes, weight): (&[usize], u64)| {
        let run_seed = objects[indexes[0]].handle.hash.get_prefix();
        let (position, holders) = (0..CANDIDATE_COUNT)
            .map(|index| ClusterView::find_owned_position(node, run_seed.wrapping_add(index)))
            .map(|position| (position, view.select_holders(position)))
            .min_by_key(|(_, holders)| {
                holders.iter().skip(1).filter_map(|holder| replica_loads.get(holder)).sum::<u64>()
            })
            .expect("there is a candidate");
        // The first holders are balanced already.
        for holder in holders.iter().skip(1) {
            *replica_loads.entry(*holder).or_default() += weight;
        }
        indexes.iter().for_each(|index| positions[*index] = position);
    };
    let mean_weight = total_weight / objects.len().max(1) as u64;
    let long_run_weight = (MIN_RUN_OBJECT_COUNT * mean_weight).clamp(1, MAX_LARGE_RUN_WEIGHT);
    let runs_per_node = node_weight.div_ceil(long_run_weight).clamp(1, RUNS_PER_NODE);
    let run_weights = (MIN_RUN_WEIGHT.max(node_weight / RUNS_PER_NODE), node_weight);
    let unplanned_weights = (MIN_RUN_WEIGHT.max(node_weight / runs_per_node), node_weight);
    // A node's runs from all shards should be as many as those from one upload.
    let run_count =
        (RUNS_PER_NODE * residents.len() as u64 / nodes.len() as u64).max(RUNS_PER_HOME);
    for (node, (indexes, weight)) in &residents {
        let weights = (run_weights.0.max(weight / run_count), node_weight.max(weight / run_count));
        split_runs(objects, indexes, weights).into_iter().for_each(|run| place_run(*node, run));
    }
    let get_load = |node| residents.get(node).map_or(0, |(_, weight)| *weight);
    let mut loads: BinaryHeap<_> = nodes.iter().map(get_load).zip(0..).map(Reverse).collect();
    let overflow_weights = (MIN_HOME_WEIGHT.max(node_weight / RUNS_PER_NODE), node_weight);
    let overflow_runs =
        overflows.values().flat_map(|indexes| split_runs(objects, indexes, overflow_weights));
    for run in overflow_runs.chain(split_runs(objects, &others, unplanned_weights)) {
        let Reverse((load, rank)): &mut Reverse<(u64, usize)> =
            &mut loads.peek_mut().expect("there is a node");
        *load += run.1;
        place_run(nodes[*rank], run);
    }
    positions
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Source;
    use hashfold_model::{Application, Edge, GraphBuilder, Handle, Kind, Label, Member, Operation};

    fn create_view(node_count: u32) -> ClusterView {
        ClusterView::new(
            1,
            (0..node_count)
                .map(|index| Member { slot_count: 1, ..Member::new_voter(index) })
                .collect(),
        )
    }

    fn create_objects(count: u32, size: u64, inputs_per_step: u32) -> Vec<LocalObject> {
        let create_object = |index: u32| LocalObject {
            handle: Handle {
                kind: Kind::Blob,
                size,
                hash: Kind::Blob.hash_bytes(&index.to_le_bytes()),
            },
            source: Source::File("unused".into(), Default::default()),
            consumer: Some(index / inputs_per_step),
        };
        (0..count).map(create_object).collect()
    }

    fn place_objects(
        objects: &[LocalObject],
        graph: Option<&Graph>,
        view: &ClusterView,
    ) -> Vec<Position> {
        UploadPlacement::new(objects, graph, view).into_positions(None)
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
            let positions = place_objects(&create_objects(24_000, 64 << 10, 12), None, &view);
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
        let positions = place_objects(&create_objects(2000, 64 << 20, 2000), None, &view);
        assert!(count_replicas(&positions, &view).iter().all(|count| (40..80).contains(count)));
    }

    #[test]
    fn neighbouring_large_files_share_a_home_and_the_load_is_even() {
        let view = create_view(96);
        let positions = place_objects(&create_objects(2000, 64 << 20, 1), None, &view);
        let homes = Vec::from_iter(positions.iter().map(|at| view.select_holders(*at)[0]));
        let run_count = homes.chunk_by(|first, second| first == second).count();
        assert!(run_count <= 2 * 96, "{run_count} runs");
        let count_files = |node| homes.iter().filter(|home| **home == node).count();
        assert!((0..96).map(count_files).all(|count| (11..=22).contains(&count)));
    }

    #[test]
    fn inputs_beyond_the_share_of_their_home_stay_in_long_runs() {
        let (view, objects) = (create_view(100), create_objects(1000, 156 << 10, 1));
        let nodes = objects.iter().map(|object| (object.handle.hash, 7)).collect();
        let homes = Homes { nodes, min_weight: 0 };
        let positions = plan_positions(&objects, &homes, &view, draw_first_node(&objects, &view));
        let holders: Vec<_> = positions.iter().map(|at| view.select_holders(*at)[0]).collect();
        assert_eq!(holders.chunk_by(|first, second| first == second).count(), 8);
    }

    /// Each of `chain_count` chains reads a new one of `objects` at each step, and they arrive by level.
    fn create_chains(objects: &[LocalObject], chain_count: usize) -> Graph {
        let (mut builder, mut steps) = (GraphBuilder::default(), Vec::new());
        let module = Edge::Object(builder.add_literal("module".into()));
        for (index, object) in objects.iter().enumerate() {
            let mut edges = vec![module, Edge::Object(builder.add_object(object.handle.hash))];
            edges.extend(
                index.checked_sub(chain_count).map(|previous| Edge::Strict(steps[previous])),
            );
            let paths = (1..edges.len()).map(|input| format!("/in/{input}")).collect();
            let operation = Operation::Apply(Application { paths, ..Application::default() });
            steps.push(builder.add_step(&operation, &edges, Default::default()).unwrap());
            builder.add_label(Label {
                name: index.to_string(),
                step: steps[index],
                is_output: index + chain_count >= objects.len(),
            });
        }
        builder.finish().0
    }

    #[test]
    fn homes_are_few_consecutive_workers_unless_the_upload_is_large() {
        for (node_count, count, size, expected_count) in [
            (64, 240, 80 << 10, 8),
            (240, 240, 80 << 10, 4),
            (240, 240, 4 << 20, 15),
            (240, 30_720, 1, 240),
        ] {
            let (view, objects) = (create_view(node_count), create_objects(count, size, 1));
            let positions =
                place_objects(&objects, Some(&create_chains(&objects, objects.len())), &view);
            let mut holders: Vec<_> =
                positions.iter().map(|at| view.select_holders(*at)[0]).collect();
            holders.dedup();
            assert_eq!(holders.len(), expected_count, "{count} objects of {size} bytes");
            assert!(holders.is_sorted_by(|first, second| (first + 1) % node_count == *second));
        }
    }

    #[test]
    fn inputs_of_a_chain_share_their_first_holder() {
        let (view, objects) = (create_view(8), create_objects(400, 1 << 20, 1));
        let positions = place_objects(&objects, Some(&create_chains(&objects, 8)), &view);
        let mut holders: Vec<_> = positions.iter().map(|at| view.select_holders(*at)[0]).collect();
        assert_eq!(holders[8..], holders[..392]);
        holders[..8].sort_unstable();
        assert_eq!(holders[..8], [0, 1, 2, 3, 4, 5, 6, 7]);
    }

    #[test]
    fn an_empty_view_falls_back_to_content_hashes() {
        let objects = create_objects(1, 10, 1);
        assert_eq!(
            place_objects(&objects, None, &create_view(0)),
            [objects[0].handle.hash.get_prefix()]
        );
    }
}
