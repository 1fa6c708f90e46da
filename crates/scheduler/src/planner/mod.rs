//! Gives each step a home node and a rank before anything runs.
//!
//! A plan rests on guesses of times and sizes, so it only has to be a good start: workers correct it
//! by handing steps over (`queue/handover.rs`). No result depends on it.

mod chains;
mod estimates;
mod gatherers;
mod holders;
mod home_size;
mod placement;
mod ranking;
#[cfg(test)]
mod tests;

use crate::{Topology, ValueId};
use estimates::Estimates;
pub use gatherers::may_need_gatherer;
use hashfold_model::{Graph, Location, NodeIndex, NodeList, StepIndex};
pub use home_size::estimate_home_bytes;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PlacementPolicy {
    #[default]
    Planned,
    /// Ignores data locations. It gains nothing, and exists to measure the planner
    /// (journal/scheduling.md).
    Random,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkerCapacity {
    pub node: NodeIndex,
    pub slot_count: u32,
}

/// What the planner knows about a run.
pub trait PlanningState {
    /// The objects will be stored where their first consumers are planned, so none is fetched.
    const PRECEDES_UPLOAD: bool = false;

    /// The size and holders of a value that exists. Among equal holders, the first is preferred.
    fn find_location(&self, value: ValueId) -> Option<&Location>;

    /// The node that an earlier plan chose for a step whose value does not exist yet.
    fn find_producer(&self, _: StepIndex) -> Option<NodeIndex> {
        None
    }

    /// The nodes on which the step should not run.
    fn list_excluded_nodes(&self, _: StepIndex) -> &[NodeIndex] {
        &[]
    }
}

pub struct Planner<'a, S> {
    pub graph: &'a Graph,
    pub topology: &'a Topology,
    pub state: &'a S,
    /// Sorted by node, and not empty.
    pub workers: &'a [WorkerCapacity],
    /// Receives the first step that nothing else attracts.
    pub first_node: NodeIndex,
    pub policy: PlacementPolicy,
    /// The most workers that may be reserved for wide steps.
    pub max_gatherer_count: usize,
    /// The preferred ones, fastest first.
    pub fast_nodes: &'a [NodeIndex],
}

pub struct Plan {
    /// The home of each planned step.
    pub nodes: Vec<NodeIndex>,
    /// A lower rank runs first. A consumer's rank is never below that of its inputs.
    pub ranks: Vec<u32>,
    /// The workers that receive the inputs of wide steps, and execute little besides those.
    pub gatherers: NodeList,
}

impl<S: PlanningState> Planner<'_, S> {
    /// `steps` is a subsequence of the topology's order.
    pub fn plan_steps(&self, steps: &[StepIndex]) -> Plan {
        let estimates = Estimates::new(self.graph, self.topology, self.state, steps);
        let slot_count = self.workers.iter().map(|worker| u64::from(worker.slot_count)).sum();
        let (nodes, gatherers) = placement::place_steps(self, &estimates, steps);
        Plan {
            nodes,
            ranks: ranking::rank_steps(self.graph, &estimates, steps, slot_count),
            gatherers,
        }
    }
}
