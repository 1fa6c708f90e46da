//! What placement knows of the other partitions. It is empty in a run of a whole graph.

use crate::{DemandLevel, Plan, PlannedStep, ValueId, WorkerCapacity};
use hashfold_model::{Set, StepIndex};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct PartitionPlacement {
    /// The imports and exports, whose values have consumers outside the local topology.
    pub boundary_steps: Set<StepIndex>,
    /// The root's plan, until the first plan here.
    pub root_plan: Vec<PlannedStep>,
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

    /// `None` unless the root has given each of `steps` a home among `workers`, which are sorted.
    pub fn take_root_plan(
        &mut self,
        steps: &[StepIndex],
        workers: &[WorkerCapacity],
    ) -> Option<Plan> {
        if self.root_plan.is_empty() {
            return None;
        }
        let mut plan = std::mem::take(&mut self.root_plan);
        plan.sort_unstable_by_key(|planned| planned.step);
        let find_home = |step| {
            let index = plan.binary_search_by_key(step, |planned| planned.step).ok()?;
            let PlannedStep { home, rank, .. } = plan[index];
            workers.binary_search_by_key(&home, |worker| worker.node).ok().map(|_| (home, rank))
        };
        let (nodes, ranks) = steps.iter().map(find_home).collect::<Option<_>>()?;
        Some(Plan { nodes, ranks })
    }
}
