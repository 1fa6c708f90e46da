//! The structure of the part of a graph that its outputs demand.

use crate::ValueId;
use hashfold_model::{Graph, StepIndex};

/// An input with this many consumers is expected on most of their nodes.
const SHARED_CONSUMER_COUNT: u32 = 8;
const UNDEMANDED: u32 = u32::MAX;

pub struct Topology {
    /// The demanded steps in depth-first post-order, so that intermediates are consumed early.
    order: Vec<StepIndex>,
    /// Each step's position in `order`.
    ranks: Vec<u32>,
    /// `consumers[consumer_starts[step]..consumer_starts[step + 1]]` has an entry for each edge.
    consumer_starts: Vec<u32>,
    consumers: Vec<StepIndex>,
    object_consumer_counts: Vec<u32>,
    leads_to_shared_value: Vec<bool>,
}

impl Topology {
    pub fn new(graph: &Graph, outputs: &[StepIndex]) -> Self {
        let (order, ranks) = compute_order(graph, outputs);
        let mut consumer_starts = vec![0; graph.step_count() + 1];
        let mut object_consumer_counts = vec![0; graph.objects().len()];
        for edge in order.iter().flat_map(|step| graph.get_edges(*step)) {
            match ValueId::from_edge(*edge) {
                Some(ValueId::Step(input)) => consumer_starts[input as usize] += 1,
                Some(ValueId::Object(index)) => object_consumer_counts[index as usize] += 1,
                None => {}
            }
        }
        for index in 1..consumer_starts.len() {
            consumer_starts[index] += consumer_starts[index - 1];
        }
        let mut consumers = vec![0; consumer_starts[graph.step_count()] as usize];
        let has_many_consumers = |step: usize| {
            let start = step.checked_sub(1).map_or(0, |previous| consumer_starts[previous]);
            consumer_starts[step] - start >= SHARED_CONSUMER_COUNT
        };
        let mut leads_to_shared_value: Vec<bool> =
            (0..graph.step_count()).map(has_many_consumers).collect();
        for step in order.iter().rev() {
            for input in graph.iterate_demands(*step) {
                leads_to_shared_value[input as usize] |= leads_to_shared_value[*step as usize];
                consumer_starts[input as usize] -= 1;
                consumers[consumer_starts[input as usize] as usize] = *step;
            }
        }
        Self {
            order,
            ranks,
            consumer_starts,
            consumers,
            object_consumer_counts,
            leads_to_shared_value,
        }
    }

    pub fn order(&self) -> &[StepIndex] {
        &self.order
    }

    pub fn is_demanded(&self, step: StepIndex) -> bool {
        self.ranks[step as usize] != UNDEMANDED
    }

    #[inline]
    pub fn get_rank(&self, step: StepIndex) -> u32 {
        self.ranks[step as usize]
    }

    #[inline]
    pub fn get_consumers(&self, step: StepIndex) -> &[StepIndex] {
        let starts = &self.consumer_starts[step as usize..];
        &self.consumers[starts[0] as usize..starts[1] as usize]
    }

    #[inline]
    pub fn count_consumers(&self, value: ValueId) -> u32 {
        match value {
            ValueId::Object(index) => self.object_consumer_counts[index as usize],
            ValueId::Step(step) => self.get_consumers(step).len() as u32,
        }
    }

    /// Whether the value of `step`, or of a step that depends on it, is shared.
    #[inline]
    pub fn leads_to_shared_value(&self, step: StepIndex) -> bool {
        self.leads_to_shared_value[step as usize]
    }

    #[inline]
    pub fn is_shared(&self, value: ValueId) -> bool {
        self.count_consumers(value) >= SHARED_CONSUMER_COUNT
    }
}

fn compute_order(graph: &Graph, outputs: &[StepIndex]) -> (Vec<StepIndex>, Vec<u32>) {
    let mut order = Vec::with_capacity(graph.step_count());
    let mut ranks = vec![UNDEMANDED; graph.step_count()];
    let mut stack = Vec::new();
    for output in outputs {
        if ranks[*output as usize] == UNDEMANDED {
            stack.push((*output, graph.get_edges(*output).iter()));
        }
        while let Some((step, edges)) = stack.last_mut() {
            let mut demands = edges.filter_map(|edge| edge.get_demand());
            if let Some(input) = demands.find(|input| ranks[*input as usize] == UNDEMANDED) {
                stack.push((input, graph.get_edges(input).iter()));
            } else {
                ranks[*step as usize] = order.len() as u32;
                order.push(*step);
                stack.pop();
            }
        }
    }
    (order, ranks)
}

/// Extends the marked steps to every step that their descriptions name, lazy ones included.
pub fn mark_ancestors(graph: &Graph, marks: &mut [bool]) {
    for step in (0..graph.step_count()).rev() {
        if marks[step] {
            for edge in graph.get_edges(step as StepIndex).iter().filter(|edge| edge.is_thunk()) {
                marks[edge.get_target() as usize] = true;
            }
        }
    }
}
