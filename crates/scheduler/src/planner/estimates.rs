//! Guesses each step's time and result size from the sizes of the stored inputs.

use super::PlanningState;
use crate::{Topology, ValueId};
use hashfold_model::{CHUNK_BYTES, Edge, Graph, Operation, Selector, StepIndex};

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

/// The bytes that a step is expected to read.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reads {
    /// Of the inputs that have few consumers.
    pub own_bytes: u64,
    pub shared_bytes: u64,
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

    pub fn estimate_reads(
        &self,
        graph: &Graph,
        topology: &Topology,
        state: &impl PlanningState,
        step: StepIndex,
    ) -> Reads {
        let iterate_inputs = |is_shared: bool| {
            iterate_data_inputs(graph, step)
                .filter(move |(edge, value)| {
                    edge.is_readable() && topology.is_shared(*value) == is_shared
                })
                .map(|(_, value)| (value, self.estimate_size(state, value)))
        };
        let own_bytes: u64 = iterate_inputs(false).map(|(_, size)| size).sum();
        // A step usually reads the part of a large reference that matches its own data. Counting all
        // of it would make steps look equally long, whatever the sizes of their own inputs.
        let estimate_part = |(value, size): (ValueId, u64)| {
            let even_part = size / u64::from(topology.count_consumers(value));
            size.min(own_bytes.max(even_part).max(CHUNK_BYTES))
        };
        Reads { own_bytes, shared_bytes: iterate_inputs(true).map(estimate_part).sum() }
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
        let unshared = iterate_data_inputs(graph, step).filter(|(_, v)| !topology.is_shared(*v));
        let sizes = unshared.map(|(_, value)| self.estimate_size(state, value) / 4 * 3);
        let output_bytes = sizes.fold(MIN_OUTPUT_BYTES, u64::max);
        let reads = self.estimate_reads(graph, topology, state, step);
        let read_bytes = reads.own_bytes + reads.shared_bytes;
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
