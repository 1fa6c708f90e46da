//! Builds the graph of each partition.

use super::{PartitionIndex, PartitionMap, ROOT_PARTITION, differences};
use crate::progress::Sampling;
use crate::{Topology, ValueId};
use bytes::Bytes;
use hashfold_model::{Graph, Hash, Kind, NodeIndex, NodeList, StepIndex, SubgraphEncoder};
use serde::{Deserialize, Serialize};

const NO_HOME: NodeIndex = NodeIndex::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// It has no labels or literals. See [`Self::decode_graph`].
    encoded_graph: Bytes,
    /// The global index of each local step, in ascending order.
    #[serde(with = "differences")]
    pub global_steps: Vec<StepIndex>,
    #[serde(with = "differences")]
    pub global_objects: Vec<u32>,
    pub outputs: Vec<StepIndex>,
    pub imports: Vec<Import>,
    pub exports: Vec<Export>,
    /// The imports and exports that have many consumers in the whole graph.
    pub shared_steps: Vec<StepIndex>,
    #[serde(with = "differences")]
    pub plan: Vec<PlannedStep>,
    /// The location of each object, without the hash that the graph has.
    pub(crate) object_placements: Vec<Option<(Kind, u64, NodeList)>>,
    pub literals: Vec<(u32, Bytes)>,
    /// A payment covers a step's ancestors, which may be in any partition.
    pub paid_steps: Vec<StepIndex>,
    /// Those that only a paid consumer makes free.
    pub implied_steps: Vec<StepIndex>,
    /// The unpaid steps that are known to finish, and so need no limits.
    pub unlimited_steps: Vec<StepIndex>,
    pub(crate) sampling: Sampling,
}

impl Partition {
    pub fn find_local_step(&self, global_step: StepIndex) -> Option<StepIndex> {
        self.global_steps.binary_search(&global_step).ok().map(|index| index as StepIndex)
    }

    /// Also returns the computation hash of each local step, which equals that of its global step.
    pub(crate) fn decode_graph(&self) -> (Graph, Vec<Hash>) {
        let graph = Graph::decode_without_limits(&self.encoded_graph);
        let graph = graph.expect("a part of a valid graph is valid");
        let mut imports = self.imports.iter().peekable();
        let find_hash = |step| Some(imports.next_if(|import| import.step == step)?.computation);
        let hashes = graph.complete_hashes((0..graph.step_count() as StepIndex).map(find_hash));
        (graph, hashes)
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
    let mut step_counts = vec![0; partitions.len()];
    map.0.iter().for_each(|index| step_counts[usize::from(*index)] += 1);
    for (partition, step_count) in partitions.iter_mut().zip(step_counts) {
        partition.global_steps.reserve(step_count + step_count / 8);
        partition.plan.reserve(step_count);
    }
    // For each partition, the edges from its demanded steps to imports.
    let mut demands = vec![Vec::new(); partitions.len()];
    for step in 0..step_count as StepIndex {
        let index = map.get_partition(step);
        let steps = &mut partitions[usize::from(index)].global_steps;
        for edge in graph.get_edges(step) {
            if edge.is_thunk() && map.get_partition(edge.get_target()) != index {
                steps.push(edge.get_target());
                let import = edge.get_demand().filter(|_| topology.is_demanded(step));
                demands[usize::from(index)].extend(import.map(|import| (import, step)));
            }
        }
        steps.push(step);
    }
    partitions[0].global_steps = (0..step_count as StepIndex).collect();
    let mut homes = vec![NO_HOME; step_count];
    plan.iter().for_each(|planned| homes[planned.step as usize] = planned.home);
    // The local index of each global step in its own partition.
    let mut own_steps = vec![0; step_count];
    let (mut encoder, mut global_exports) = (SubgraphEncoder::new(graph), Vec::new());
    for ((index, partition), mut demands) in
        (0..=PartitionIndex::MAX).zip(&mut partitions).zip(demands)
    {
        partition.index = index;
        let is_own = |step| map.get_partition(step) == index;
        if index != ROOT_PARTITION {
            // Only the imports are out of order, and a stable sort merges the runs between them.
            partition.global_steps.sort();
            partition.global_steps.dedup();
            let (bytes, global_objects) = encoder.encode_steps(&partition.global_steps, is_own);
            (partition.encoded_graph, partition.global_objects) = (bytes.into(), global_objects);
        }
        demands.sort_unstable();
        let mut demands = demands.chunk_by(|first, second| first.0 == second.0).peekable();
        for (step, &global) in (0..).zip(&partition.global_steps) {
            if is_own(global) {
                own_steps[global as usize] = step;
                continue;
            }
            let demand = demands.next_if(|edges| edges[0].0 == global);
            if index == ROOT_PARTITION && demand.is_none() {
                continue;
            }
            let (computation, exporter) = (hashes[global as usize], map.get_partition(global));
            let consumers =
                demand.into_iter().flatten().map(|&(_, step)| (step, homes[step as usize]));
            let consumers = Consumers::new(graph, consumers.filter(|(_, home)| *home != NO_HOME));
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
