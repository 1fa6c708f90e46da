//! The methods of [`Progress`] for the root of a partitioned run.
//!
//! The root keeps its run of the whole graph, so its local step indexes are the global ones. The steps
//! of the other partitions become imports, whose outcomes it learns when it needs them.

use super::Progress;
use super::dependencies::Precedent;
use super::status::RunStatus;
use crate::partition::split_graph;
use crate::{
    Epoch, JobSeal, Partition, PartitionIndex, PartitionMap, PlannedStep, ROOT_PARTITION, Topology,
};
use hashfold_model::{Location, StepIndex};
use std::sync::Arc;

pub(super) struct RootState {
    whole_topology: Arc<Topology>,
    /// Indexed by partition. The root's own entry is empty.
    pub statuses: Vec<RunStatus>,
    /// The accepted seals, while every partition is stopped.
    pub seal: Option<JobSeal>,
}

/// For the run of the whole graph, before its first assignment.
impl Progress {
    /// Makes `update_plan` hold back a first plan of `min_step_count` steps or more, for
    /// [`Self::split_run`] or [`Self::assign_held_plan`]. A nested run needs one list of its keys,
    /// so it holds none, and neither does a check or a run with exempt keys.
    pub fn hold_first_plan(&mut self, min_step_count: usize) {
        let may_split = self.is_splittable() && self.billing.exempt_keys.is_empty();
        self.placement.partition.min_held_step_count = may_split.then_some(min_step_count);
    }

    /// The steps of the held plan, in the planner's order.
    pub fn get_held_plan(&self) -> &[PlannedStep] {
        let partition = &self.placement.partition;
        partition.min_held_step_count.map_or(&[], |_| &partition.root_plan)
    }

    /// Assigns the held plan, or a new one if that has become invalid.
    pub fn assign_held_plan(&mut self) {
        self.placement.end_holding(false);
        self.update_plan();
    }

    /// See [`PartitionMap::from_plan`].
    pub fn create_partition_map(&self, range_count: u8) -> PartitionMap {
        let plan = self.get_held_plan().iter().filter(|planned| self.is_movable(planned.step));
        PartitionMap::from_plan(self.graph().step_count(), plan, range_count)
    }

    /// The most edges between different partitions of `map` on any path of the graph.
    pub fn count_crossings(&self, map: &PartitionMap) -> u32 {
        let (graph, mut counts) = (&**self.graph(), vec![0; self.graph().step_count()]);
        for step in 0..counts.len() as StepIndex {
            let is_crossing = |input| map.get_partition(input) != map.get_partition(step);
            let count_path = |input| counts[input as usize] + u32::from(is_crossing(input));
            counts[step as usize] = graph.iterate_demands(step).map(count_path).fold(0, u32::max);
        }
        counts.into_iter().fold(0, u32::max)
    }

    fn is_splittable(&self) -> bool {
        let context = self.context();
        context.depth == 0 && !context.is_check
    }

    #[inline]
    fn is_movable(&self, step: StepIndex) -> bool {
        let state = &self.dependencies.steps[step];
        state.is_pending() && state.cause.is_none()
    }

    /// Makes this run that of [`ROOT_PARTITION`], and returns the other partitions of `map`, in order.
    /// `epochs` has the current epoch of each partition.
    ///
    /// # Panics
    /// If `map` is of another graph, or takes a step with an outcome from the root.
    pub fn split_run(&mut self, map: &PartitionMap, epochs: &[Epoch]) -> Vec<Partition> {
        assert!(self.is_splittable(), "the run cannot be split");
        let mut plan = std::mem::take(&mut self.placement.partition.root_plan);
        for planned in plan.iter().filter(|p| map.get_partition(p.step) == ROOT_PARTITION) {
            self.dependencies.steps[planned.step].rank = planned.rank;
        }
        self.placement.end_holding(!plan.is_empty());
        plan.retain(|planned| self.is_movable(planned.step));
        let description = (&**self.graph(), &self.hashes()[..], &*self.dependencies.topology);
        let mut partitions = split_graph(description, self.outputs(), &plan, map);
        let own_partition = partitions.remove(0);
        partitions.iter_mut().for_each(|partition| self.add_known_state(partition));
        self.restrict_to_root(own_partition, map, epochs);
        partitions
    }

    fn add_known_state(&self, partition: &mut Partition) {
        let objects = &self.placement.objects;
        partition.sampling = self.verification.sampling;
        partition.object_placements.reserve(partition.global_objects.len());
        for (index, global) in (0..).zip(&partition.global_objects) {
            let location = objects.locations[*global as usize].as_ref();
            let describe = |l: &Location| (l.handle.kind, l.handle.size, l.holders.clone());
            partition.object_placements.push(location.map(describe));
            let literal = objects.literals.get(global);
            partition.literals.extend(literal.map(|bytes| (index, bytes.clone())));
        }
        for (step, global) in (0..).zip(&partition.global_steps) {
            match self.dependencies.steps[*global].precedent {
                Precedent::None => {}
                Precedent::Finished => partition.unlimited_steps.push(step),
                Precedent::Implied => partition.implied_steps.push(step),
                Precedent::Paid => partition.paid_steps.push(step),
            }
        }
    }

    fn restrict_to_root(&mut self, mut partition: Partition, map: &PartitionMap, epochs: &[Epoch]) {
        let is_own = |step| map.get_partition(step) == ROOT_PARTITION;
        let dependencies = &mut self.dependencies;
        for step in (0..dependencies.steps.len() as StepIndex).filter(|step| !is_own(*step)) {
            let is_pending = dependencies.steps[step].is_pending();
            assert!(is_pending, "a step with an outcome must stay with the root");
            dependencies.steps.mark_import(step);
        }
        let topology = dependencies.topology.restrict_to_steps(is_own).into();
        let whole_topology = std::mem::replace(&mut dependencies.topology, topology);
        dependencies.inherited = None;
        let statuses = vec![RunStatus::default(); epochs.len()];
        self.root = Some(Box::new(RootState { whole_topology, statuses, seal: None }));
        self.open_boundary(&mut partition, epochs);
        let boundary = self.boundary.as_mut().expect("the boundary is open");
        boundary.export_known_steps(&mut self.dependencies, &mut self.placement);
    }
}

/// For the root after [`Self::split_run`].
impl Progress {
    fn root_mut(&mut self) -> &mut RootState {
        self.root.as_mut().expect("the run has not been split")
    }

    pub fn set_partition_status(&mut self, partition: PartitionIndex, status: RunStatus) {
        self.root_mut().statuses[usize::from(partition)] = status;
    }

    /// The run's totals are those of `seal`, until the partitions continue and it is set to `None`.
    pub fn set_job_seal(&mut self, seal: Option<JobSeal>) {
        self.root_mut().seal = seal;
    }

    pub fn is_root(&self) -> bool {
        self.root.is_some()
    }

    /// `None` also for a run that is not split.
    pub fn find_job_seal(&self) -> Option<&JobSeal> {
        self.root.as_ref()?.seal.as_ref()
    }

    /// Lets samples and manifests cover every merged step. The run cannot continue afterwards.
    pub fn restore_whole_topology(&mut self) {
        self.dependencies.topology = self.root_mut().whole_topology.clone();
    }
}
