//! What placement knows of the other partitions. It is empty in a run of a whole graph.

use super::Placement;
use crate::progress::dependencies::Dependencies;
use crate::{
    Consumers, DemandLevel, Export, ExportDestination, Plan, PlannedStep, Route, ValueId,
    WorkerCapacity,
};
use hashfold_model::{Map, NodeIndex, Set, StepIndex};
use std::{collections::BTreeMap, ops::Range};

/// With fewer workers left in its range, an owner plans on the whole cluster.
const MIN_RANGE_WORKER_COUNT: usize = 4;
/// Moving an input of this size costs more than contacting a worker outside the range.
const MIN_ATTRACTING_INPUT_BYTES: u64 = 256 << 10;

/// `workers` are sorted.
pub(super) fn contains_node(workers: &[WorkerCapacity], node: NodeIndex) -> bool {
    workers.binary_search_by_key(&node, |worker| worker.node).is_ok()
}

/// Where the value of an export goes.
#[derive(Default)]
pub(crate) struct ExportRoute {
    /// One for each importer.
    pub exports: Vec<Export>,
    /// The step's outcome came from a worker that had the route.
    pub was_delivered: bool,
}

impl ExportRoute {
    /// A recomputed value goes only to the consumers that are assigned again.
    pub fn clear_consumers(&mut self) {
        self.was_delivered = false;
        self.exports.iter_mut().for_each(|export| export.consumers = Consumers::default());
    }
}

#[derive(Default)]
pub(crate) struct PartitionPlacement {
    /// The imports and exports, whose values have consumers outside the local topology.
    pub boundary_steps: Set<StepIndex>,
    /// Those of them that have many consumers in the whole graph.
    pub shared_steps: Set<StepIndex>,
    pub export_routes: Map<StepIndex, ExportRoute>,
    /// The nodes that the root's plan has for the partition, and those between them.
    pub home_range: Range<NodeIndex>,
    /// The root's plan, until the first plan that is assigned here.
    pub root_plan: Vec<PlannedStep>,
    /// A first plan of this many steps becomes `root_plan` instead of being assigned.
    pub min_held_step_count: Option<usize>,
    /// What other partitions wait for.
    pub export_demands: BTreeMap<StepIndex, DemandLevel>,
    /// What the last plan needed of the pending and lost imports.
    pub import_demands: Vec<(StepIndex, DemandLevel)>,
}

impl PartitionPlacement {
    #[inline]
    pub fn is_boundary_value(&self, value: ValueId) -> bool {
        !self.boundary_steps.is_empty()
            && matches!(value, ValueId::Step(step) if self.is_boundary_step(step))
    }

    /// Inlining it would add instructions to each assigned step of an unpartitioned run.
    #[inline(never)]
    fn is_boundary_step(&self, step: StepIndex) -> bool {
        self.boundary_steps.contains(&step)
    }

    #[inline]
    pub fn is_shared_value(&self, value: ValueId) -> bool {
        !self.shared_steps.is_empty()
            && matches!(value, ValueId::Step(step) if self.shared_steps.contains(&step))
    }

    /// Adds the consumers in other partitions.
    #[inline]
    pub fn add_exports(&self, route: &mut Route) {
        let Some(ExportRoute { exports, .. }) = self.export_routes.get(&route.step) else { return };
        let mut destinations = Vec::new();
        for &Export { importer: partition, import_step: step, ref consumers, .. } in exports {
            let homes = consumers.homes.iter();
            destinations.extend(homes.map(|&node| ExportDestination { node, partition, step }));
            route.pushes_bytes |= consumers.reads_bytes;
        }
        route.exports = destinations.into();
    }

    /// `None` unless the root has given each of `steps` a home. A partition's homes need not be among
    /// `workers`. A whole graph is better planned anew, since it may need another gatherer.
    pub fn take_root_plan(
        &mut self,
        step_count: usize,
        steps: &[StepIndex],
        workers: &[WorkerCapacity],
    ) -> Option<Plan> {
        if self.root_plan.is_empty() {
            return None;
        }
        let (plan, mut indexes) = (std::mem::take(&mut self.root_plan), vec![u32::MAX; step_count]);
        (0..).zip(&plan).for_each(|(index, planned)| indexes[planned.step as usize] = index);
        let find_home = |step: &StepIndex| {
            let PlannedStep { home, rank, .. } = *plan.get(indexes[*step as usize] as usize)?;
            (!self.home_range.is_empty() || contains_node(workers, home)).then_some((home, rank))
        };
        let (nodes, ranks) = steps.iter().map(find_home).collect::<Option<_>>()?;
        Some(Plan { nodes, ranks, gatherers: Default::default() })
    }
}

impl Placement {
    /// Those of `workers` that may have a copy of a value. An owner asks only its range and the workers
    /// that it has heard of, since all owners would otherwise wait for the slowest node of the cluster.
    pub fn list_possible_holders(&self, workers: &[WorkerCapacity]) -> Vec<WorkerCapacity> {
        let range = &self.partition.home_range;
        let may_hold = |WorkerCapacity { node, .. }: &WorkerCapacity| {
            range.is_empty() || range.contains(node) || self.dispatcher.has_used_worker(*node)
        };
        workers.iter().copied().filter(|worker| self.plan_count > 0 && may_hold(worker)).collect()
    }

    /// The workers on which an owner plans `steps` again, so that it keeps contacting few nodes: those
    /// of its range, and the holders of large inputs that are not shared. Returns `None` if the plan needs all `workers`.
    pub(super) fn select_nearby_workers(
        &self,
        dependencies: &Dependencies,
        steps: &[StepIndex],
        workers: &[WorkerCapacity],
    ) -> Option<Vec<WorkerCapacity>> {
        let nodes = workers.iter().map(|worker| worker.node);
        let mut nodes =
            Set::from_iter(nodes.filter(|node| self.partition.home_range.contains(node)));
        if nodes.len() < MIN_RANGE_WORKER_COUNT
            || steps
                .iter()
                .any(|step| self.attempts.list_excluded_nodes(*step).len() >= nodes.len())
        {
            return None;
        }
        for edge in steps.iter().flat_map(|step| dependencies.graph.get_edges(*step)) {
            if let Some(value) = ValueId::from_edge(*edge)
                && !dependencies.topology.is_shared(value)
                && !self.partition.is_shared_value(value)
                && let Some(location) = self.find_location(dependencies, value)
                && location.handle.size >= MIN_ATTRACTING_INPUT_BYTES
            {
                nodes.extend(&location.holders);
            }
        }
        Some(workers.iter().filter(|worker| nodes.contains(&worker.node)).copied().collect())
    }
}
