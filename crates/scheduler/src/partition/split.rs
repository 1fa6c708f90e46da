//! Builds the graph of each partition.

use super::{PartitionIndex, PartitionMap, ROOT_PARTITION};
use crate::progress::Sampling;
use crate::{Topology, ValueId};
use bytes::Bytes;
use foldhash::fast::FixedState;
use hashfold_model::{
    Graph, GraphTables, Hash, Location, NodeIndex, NodeList, Operation, Step, StepIndex,
};
use indexmap::IndexSet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedStep {
    pub step: StepIndex,
    pub home: NodeIndex,
    pub rank: u32,
}

/// The assigned consumers of a step in one partition.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Consumers {
    /// Sorted.
    pub homes: NodeList,
    pub reads_bytes: bool,
}

impl Consumers {
    /// `consumers` yields steps of `graph` with their homes.
    #[inline]
    pub(crate) fn new(
        graph: &Graph,
        consumers: impl Iterator<Item = (StepIndex, NodeIndex)>,
    ) -> Self {
        let (mut homes, mut reads_bytes) = (NodeList::new(), false);
        for (consumer, home) in consumers {
            if homes.last() != Some(&home) {
                homes.push(home);
            }
            // Only an application reads bytes, and its procedure is its one certainly readable edge.
            reads_bytes |= graph.get_edges(consumer)[0].is_readable();
        }
        homes.sort_unstable();
        homes.dedup();
        Self { homes, reads_bytes }
    }
}

/// A step of another partition that an edge names. The local graph has a placeholder without edges.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Import {
    pub step: StepIndex,
    pub computation: Hash,
    pub exporter: PartitionIndex,
    /// The homes of its planned consumers. With any, both owners start as if its outcome had been
    /// demanded.
    pub homes: NodeList,
}

/// A step that a demanded step of `importer` demands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Export {
    pub step: StepIndex,
    pub importer: PartitionIndex,
    /// Equals [`Import::step`].
    pub import_step: StepIndex,
    pub consumers: Consumers,
}

/// What an owner needs to start. Step and object indexes are local, unless they are named global.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partition {
    pub index: PartitionIndex,
    /// It has no labels or literals. Hash it only with [`Self::compute_hashes`].
    pub(crate) graph: Graph,
    /// The global index of each local step, in ascending order.
    pub global_steps: Vec<StepIndex>,
    pub global_objects: Vec<u32>,
    pub outputs: Vec<StepIndex>,
    pub imports: Vec<Import>,
    pub exports: Vec<Export>,
    /// The imports and exports that have many consumers in the whole graph.
    pub shared_steps: Vec<StepIndex>,
    pub plan: Vec<PlannedStep>,
    pub locations: Vec<(u32, Location)>,
    pub literals: Vec<(u32, Bytes)>,
    /// A payment covers a step's ancestors, which may be in any partition.
    pub paid_steps: Vec<StepIndex>,
    /// The unpaid steps that are known to finish, and so need no limits.
    pub unlimited_steps: Vec<StepIndex>,
    pub(crate) sampling: Sampling,
}

impl Partition {
    pub fn find_local_step(&self, global_step: StepIndex) -> Option<StepIndex> {
        self.global_steps.binary_search(&global_step).ok().map(|index| index as StepIndex)
    }

    /// The computation hash of each local step, which equals that of its global step.
    pub fn compute_hashes(&self) -> Vec<Hash> {
        let mut imports = self.imports.iter().peekable();
        let find_hash = |step| Some(imports.next_if(|import| import.step == step)?.computation);
        self.graph.complete_hashes((0..self.graph.step_count() as StepIndex).map(find_hash))
    }
}

/// Returns the partitions of `map` in order, without what a run knows of objects and payments.
/// That of the root has no graph, since it uses the whole one, and lists only its demanded imports.
pub(crate) fn split_graph(
    (graph, hashes, topology): (&Graph, &[Hash], &Topology),
    outputs: &[StepIndex],
    plan: &[PlannedStep],
    map: &PartitionMap,
) -> Vec<Partition> {
    let step_count = graph.step_count();
    assert_eq!(map.0.len(), step_count, "`map` must have an entry for each step of `graph`");
    let mut partitions = vec![Partition::default(); map.count_partitions()];
    partitions[0].global_steps.extend(0..step_count as StepIndex);
    for step in 0..step_count as StepIndex {
        let index = map.get_partition(step);
        if index == ROOT_PARTITION {
            continue;
        }
        let targets = graph.get_edges(step).iter().filter(|edge| edge.is_thunk());
        let imports =
            targets.map(|edge| edge.get_target()).filter(|step| map.get_partition(*step) != index);
        partitions[usize::from(index)].global_steps.extend(imports.chain([step]));
    }
    let mut homes = vec![None; step_count];
    plan.iter().for_each(|planned| homes[planned.step as usize] = Some(planned.home));
    // The local index of each global step: in the current partition, and in the step's own.
    let (mut local_steps, mut own_steps) = (vec![0; step_count], vec![0; step_count]);
    let mut global_exports = Vec::new();
    for (index, partition) in (0..=PartitionIndex::MAX).zip(&mut partitions) {
        partition.index = index;
        // Only the imports are out of order, and a stable sort merges the runs between them.
        partition.global_steps.sort();
        partition.global_steps.dedup();
        let steps = &partition.global_steps;
        (0..).zip(steps).for_each(|(local, global)| local_steps[*global as usize] = local);
        let is_own = |step| map.get_partition(step) == index;
        if index != ROOT_PARTITION {
            (partition.graph, partition.global_objects) =
                build_local_graph(graph, steps, &local_steps, is_own);
        }
        // Each edge from a demanded step to an import, sorted by the import.
        let mut demands = Vec::new();
        for step in steps.iter().filter(|step| is_own(**step) && topology.is_demanded(**step)) {
            let imports = graph.iterate_demands(*step).filter(|input| !is_own(*input));
            demands.extend(imports.map(|import| (import, *step)));
        }
        demands.sort_unstable();
        let mut demands = demands.chunk_by(|first, second| first.0 == second.0).peekable();
        for (step, &global) in (0..).zip(steps) {
            if is_own(global) {
                own_steps[global as usize] = step;
                continue;
            }
            let demand = demands.next_if(|edges| edges[0].0 == global);
            if index == ROOT_PARTITION && demand.is_none() {
                continue;
            }
            let (computation, exporter) = (hashes[global as usize], map.get_partition(global));
            let find_home = |&(_, consumer)| Some((consumer, homes[consumer as usize]?));
            let consumers =
                Consumers::new(graph, demand.into_iter().flatten().filter_map(find_home));
            let homes = consumers.homes.clone();
            partition.imports.push(Import { step, computation, exporter, homes });
            partition
                .shared_steps
                .extend(topology.is_shared(ValueId::Step(global)).then_some(step));
            let export = Export { step: global, importer: index, import_step: step, consumers };
            global_exports.extend(demand.map(|_| export));
        }
    }
    let locate_step = |step| (usize::from(map.get_partition(step)), own_steps[step as usize]);
    for export in global_exports {
        let (index, step) = locate_step(export.step);
        let is_shared = topology.is_shared(ValueId::Step(export.step));
        partitions[index].shared_steps.extend(is_shared.then_some(step));
        partitions[index].exports.push(Export { step, ..export });
    }
    for planned in plan {
        let (index, step) = locate_step(planned.step);
        partitions[index].plan.push(PlannedStep { step, ..*planned });
    }
    for (index, step) in outputs.iter().copied().map(locate_step) {
        partitions[index].outputs.push(step);
    }
    partitions
}

/// Returns the graph of `global_steps`, and the global index of each of its objects.
fn build_local_graph(
    graph: &Graph,
    global_steps: &[StepIndex],
    local_steps: &[StepIndex],
    is_own: impl Fn(StepIndex) -> bool,
) -> (Graph, Vec<u32>) {
    let mut tables = GraphTables::default();
    let mut objects: IndexSet<u32, FixedState> = IndexSet::default();
    // `None` is the placeholder of the imports.
    let mut operations: IndexSet<Option<u32>, FixedState> = IndexSet::default();
    for step in global_steps.iter().copied() {
        let is_own = is_own(step);
        let (operation, is_new) =
            operations.insert_full(is_own.then(|| graph.get_operation_index(step)));
        if is_new {
            let own_operation = is_own.then(|| graph.get_operation(step).clone());
            tables.operations.push(own_operation.unwrap_or(Operation::Collect(Vec::new())));
        }
        for edge in if is_own { graph.get_edges(step) } else { &[] } {
            tables.edges.push(edge.with_target(match edge.is_thunk() {
                true => local_steps[edge.get_target() as usize],
                false => objects.insert_full(edge.get_target()).0 as u32,
            }));
        }
        if tables.limits.last() != Some(&graph.get_limits(step)) {
            tables.limits.push(graph.get_limits(step));
        }
        let (limits, edge_end) = (tables.limits.len() as u32 - 1, tables.edges.len() as u32);
        tables.steps.push(Step { operation: operation as u32, limits, edge_end });
    }
    tables.objects = objects.iter().map(|index| graph.objects()[*index as usize]).collect();
    let local_graph = Graph::from_tables(tables).expect("a part of a valid graph is valid");
    (local_graph, objects.into_iter().collect())
}
