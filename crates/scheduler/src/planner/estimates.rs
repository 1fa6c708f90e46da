//! Guesses each step's time and result size from the sizes of the stored inputs.

use super::PlanningState;
use crate::{Topology, ValueId};
use hashfold_model::{Edge, Graph, Operation, Selector, StepIndex};

/// The time of an application apart from its reads, which take 1 ns a byte.
const APPLICATION_NS: u64 = 1_000_000;
/// The time of a selection or a collection.
const BUILT_IN_NS: u64 = 10_000;
const MIN_OUTPUT_BYTES: u64 = 1 << 10;
/// Keeps sums over a graph from overflowing.
const MAX_VALUE_BYTES: u64 = 1 << 36;

#[derive(Clone, Copy)]
pub(super) struct Estimate {
    pub cost_ns: u64,
    pub output_bytes: u64,
    /// The number of planned steps, other than selections, on the longest path that ends here.
    pub level: u32,
    /// For a planned selection, the value at the start of its chain of selections.
    pub source: Option<ValueId>,
}

/// Indexed by step. A step that is not planned has no cost and level 0.
pub(super) struct Estimates(Vec<Estimate>);

impl Estimates {
    pub fn new(
        graph: &Graph,
        topology: &Topology,
        state: &impl PlanningState,
        steps: &[StepIndex],
    ) -> Self {
        let unplanned =
            Estimate { cost_ns: 0, output_bytes: MIN_OUTPUT_BYTES, level: 0, source: None };
        let mut estimates = Self(vec![unplanned; graph.step_count()]);
        for step in steps {
            estimates.0[*step as usize] = estimates.estimate_step(graph, topology, state, *step);
        }
        estimates
    }

    #[inline]
    pub fn get(&self, step: StepIndex) -> &Estimate {
        &self.0[step as usize]
    }

    #[inline]
    pub fn estimate_size(&self, state: &impl PlanningState, value: ValueId) -> u64 {
        match (state.find_location(value), value) {
            (Some(location), _) => location.handle.size.min(MAX_VALUE_BYTES),
            (None, ValueId::Step(step)) => self.get(step).output_bytes,
            (None, ValueId::Object(_)) => 0,
        }
    }

    /// The value on whose holders `value` is found or can be selected.
    #[inline]
    pub fn find_source(&self, value: ValueId) -> ValueId {
        match value {
            ValueId::Step(step) => self.get(step).source.unwrap_or(value),
            ValueId::Object(_) => value,
        }
    }

    fn estimate_step(
        &self,
        graph: &Graph,
        topology: &Topology,
        state: &impl PlanningState,
        step: StepIndex,
    ) -> Estimate {
        let level = graph.iterate_demands(step).map(|input| self.get(input).level).max();
        let level = level.unwrap_or(0);
        let operation = graph.get_operation(step);
        if let Some(selector) = operation.get_selector()
            && let Some((_, value)) = iterate_data_inputs(graph, step).next()
        {
            let size = self.estimate_size(state, value);
            let output_bytes = match selector {
                Selector::Range { length, .. } => length.min(MAX_VALUE_BYTES),
                Selector::Path(_) => size / u64::from(topology.count_consumers(value).max(1)),
            };
            let source = Some(self.find_source(value));
            return Estimate { cost_ns: BUILT_IN_NS, output_bytes, level, source };
        }
        let (mut read_bytes, mut output_bytes) = (0u64, MIN_OUTPUT_BYTES);
        for (edge, value) in iterate_data_inputs(graph, step) {
            let size = self.estimate_size(state, value);
            read_bytes += if edge.is_readable() { size } else { 0 };
            if !topology.is_shared(value) {
                output_bytes = output_bytes.max(size / 4 * 3);
            }
        }
        let base_ns =
            if matches!(operation, Operation::Apply(_)) { APPLICATION_NS } else { BUILT_IN_NS };
        let cost_ns = base_ns + read_bytes.min(MAX_VALUE_BYTES);
        Estimate { cost_ns, output_bytes, level: level + 1, source: None }
    }
}

/// The step's inputs other than its module, which every node that needs it receives anyway.
#[inline]
pub(super) fn iterate_data_inputs(
    graph: &Graph,
    step: StepIndex,
) -> impl Iterator<Item = (Edge, ValueId)> + '_ {
    let module_count = usize::from(matches!(graph.get_operation(step), Operation::Apply(_)));
    let edges = graph.get_edges(step)[module_count..].iter();
    edges.filter_map(|edge| Some((*edge, ValueId::from_edge(*edge)?)))
}
