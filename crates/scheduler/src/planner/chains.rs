//! Contracts *chains*: steps that run one after another, and that each need only what the earlier ones
//! produced. Splitting a chain moves bytes and gains no parallelism, so it is placed as a whole.

use super::estimates::{Estimates, iterate_data_inputs};
use super::{PlacementPolicy, Planner, PlanningState};
use crate::ValueId;
use hashfold_model::StepIndex;

/// A stored input of up to this size is no reason to move a step.
const NEGLIGIBLE_BYTES: u64 = 4 << 10;

/// Each vector is indexed by step.
pub(super) struct Chains {
    /// The first step of the step's chain.
    heads: Vec<StepIndex>,
    /// The next step of the chain, or 0. No step has 0 as its consumer.
    successors: Vec<StepIndex>,
    /// The number of chains on the longest path that ends here. It is 0 if the step is not planned.
    levels: Vec<u32>,
    /// For a head, the cost of its chain.
    costs_ns: Vec<u64>,
}

impl Chains {
    pub fn new<S: PlanningState>(
        planner: &Planner<'_, S>,
        estimates: &Estimates,
        steps: &[StepIndex],
    ) -> Self {
        let step_count = planner.graph.step_count();
        let mut chains = Self {
            heads: vec![0; step_count],
            successors: vec![0; step_count],
            levels: vec![0; step_count],
            costs_ns: vec![0; step_count],
        };
        for step in steps.iter().copied() {
            let estimate = estimates.get(step);
            let input_levels = planner.graph.iterate_demands(step).map(|i| chains.get_level(i));
            let mut level = input_levels.max().unwrap_or(0);
            let mut head = step;
            if let Some(predecessor) = chains.find_predecessor(planner, estimates, step, level) {
                chains.successors[predecessor as usize] = step;
                head = chains.heads[predecessor as usize];
            } else if estimate.source.is_none() {
                level += 1;
            }
            (chains.heads[step as usize], chains.levels[step as usize]) = (head, level);
            chains.costs_ns[head as usize] += estimate.cost_ns;
        }
        chains
    }

    /// The last step of the chain that `step` continues. `level` is the highest level of its inputs.
    fn find_predecessor<S: PlanningState>(
        &self,
        planner: &Planner<'_, S>,
        estimates: &Estimates,
        step: StepIndex,
        level: u32,
    ) -> Option<StepIndex> {
        let Planner { graph, topology, state, policy, .. } = *planner;
        let is_free = |step: StepIndex| {
            estimates.get(step).source.is_none() && state.list_excluded_nodes(step).is_empty()
        };
        if policy == PlacementPolicy::Random || !is_free(step) {
            return None;
        }
        let mut last: Option<StepIndex> = None;
        for (_, value) in iterate_data_inputs(graph, step) {
            match value {
                _ if topology.is_shared(value) => {}
                ValueId::Step(input) if estimates.get(input).cost_ns > 0 => {
                    let head = self.heads[input as usize];
                    if !is_free(input) || last.is_some_and(|last| self.heads[last as usize] != head)
                    {
                        return None;
                    }
                    last = last.max(Some(input));
                }
                _ if estimates.estimate_size(state, value) <= NEGLIGIBLE_BYTES => {}
                _ => return None,
            }
        }
        // A consumer of the same level could run beside this one.
        let is_later = |other: &StepIndex| {
            *other == step || estimates.get(*other).level > estimates.get(step).level
        };
        last.filter(|last| {
            self.successors[*last as usize] == 0
                && self.get_level(*last) == level
                && topology.get_consumers(*last).iter().all(is_later)
        })
    }

    pub fn is_head(&self, step: StepIndex) -> bool {
        self.heads[step as usize] == step
    }

    #[inline]
    pub fn get_level(&self, step: StepIndex) -> u32 {
        self.levels[step as usize]
    }

    #[inline]
    pub fn get_cost_ns(&self, head: StepIndex) -> u64 {
        self.costs_ns[head as usize]
    }

    pub fn iterate_steps(&self, head: StepIndex) -> impl Iterator<Item = StepIndex> + '_ {
        let find_next = |step: &StepIndex| Some(self.successors[*step as usize]).filter(|s| *s > 0);
        std::iter::successors(Some(head), find_next)
    }
}
