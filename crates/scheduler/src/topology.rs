//! The structure of the part of a graph that its outputs demand.

use crate::ValueId;
use hashfold_model::{Graph, StepIndex};

/// A value with this many consumers is expected on most of their nodes.
const SHARED_CONSUMER_COUNT: u32 = 8;

pub struct Topology {
    /// The demanded steps in serial order: see `compute_serial_order`.
    order: Vec<StepIndex>,
    is_demanded: Vec<bool>,
    /// `consumers[consumer_starts[step]..consumer_starts[step + 1]]` has an entry for each edge.
    consumer_starts: Vec<u32>,
    consumers: Vec<StepIndex>,
    object_consumer_counts: Vec<u32>,
}

impl Topology {
    pub fn new(graph: &Graph, outputs: &[StepIndex]) -> Self {
        let step_count = graph.step_count();
        let mut is_demanded = vec![false; step_count];
        outputs.iter().for_each(|output| is_demanded[*output as usize] = true);
        let mut consumer_starts = vec![0; step_count + 1];
        let mut object_consumer_counts = vec![0; graph.objects().len()];
        let mut demand_counts = vec![0; step_count];
        for step in (0..step_count).rev() {
            if !is_demanded[step] {
                continue;
            }
            for edge in graph.get_edges(step as StepIndex) {
                match ValueId::from_edge(*edge) {
                    Some(ValueId::Step(input)) => {
                        is_demanded[input as usize] = true;
                        consumer_starts[input as usize] += 1;
                        demand_counts[step] += 1;
                    }
                    Some(ValueId::Object(index)) => object_consumer_counts[index as usize] += 1,
                    None => {}
                }
            }
        }
        for index in 1..consumer_starts.len() {
            consumer_starts[index] += consumer_starts[index - 1];
        }
        let mut consumers = vec![0; consumer_starts[step_count] as usize];
        for step in (0..step_count as StepIndex).rev().filter(|step| is_demanded[*step as usize]) {
            for input in graph.iterate_demands(step) {
                consumer_starts[input as usize] -= 1;
                consumers[consumer_starts[input as usize] as usize] = step;
            }
        }
        let mut topology = Self {
            order: Vec::new(),
            is_demanded,
            consumer_starts,
            consumers,
            object_consumer_counts,
        };
        topology.order = topology.compute_serial_order(graph, outputs, demand_counts);
        topology
    }

    /// The order in which one slot would keep few values live: depth first, taking a consumer as
    /// soon as it is ready. The many consumers of a shared value wait for their turn instead, since
    /// running them frees nothing.
    fn compute_serial_order(
        &self,
        graph: &Graph,
        outputs: &[StepIndex],
        mut pending_counts: Vec<u32>,
    ) -> Vec<StepIndex> {
        let mut order = Vec::with_capacity(graph.step_count());
        let mut is_ordered = vec![false; graph.step_count()];
        let (mut path, mut ready) = (Vec::new(), Vec::new());
        for output in outputs {
            path.push((*output, graph.get_edges(*output).iter()));
            while let Some((step, edges)) = path.last_mut() {
                let mut demands = edges.filter_map(|edge| edge.get_demand());
                if let Some(input) = demands.find(|input| !is_ordered[*input as usize]) {
                    path.push((input, graph.get_edges(input).iter()));
                    continue;
                }
                ready.extend(Some(*step).filter(|step| !is_ordered[*step as usize]));
                path.pop();
                while let Some(step) = ready.pop() {
                    is_ordered[step as usize] = true;
                    order.push(step);
                    for consumer in self.get_consumers(step).iter().rev() {
                        pending_counts[*consumer as usize] -= 1;
                        let is_unshared = |input| !self.is_shared(ValueId::Step(input));
                        if pending_counts[*consumer as usize] == 0
                            && graph.iterate_demands(*consumer).any(is_unshared)
                        {
                            ready.push(*consumer);
                        }
                    }
                }
            }
        }
        order
    }

    /// Keeps the steps that satisfy `is_kept`, their edges, and the targets of those.
    pub(crate) fn restrict_to_steps(&self, is_kept: impl Fn(StepIndex) -> bool) -> Self {
        let (mut consumer_starts, mut consumers) = (vec![0], Vec::new());
        let mut is_demanded = self.is_demanded.clone();
        for (step, is_demanded) in (0..).zip(&mut is_demanded) {
            let start = consumers.len();
            consumers.extend(self.get_consumers(step).iter().filter(|step| is_kept(**step)));
            consumer_starts.push(consumers.len() as u32);
            *is_demanded &= is_kept(step) || consumers.len() > start;
        }
        let order = self.order.iter().copied().filter(|step| is_demanded[*step as usize]).collect();
        let object_consumer_counts = self.object_consumer_counts.clone();
        Self { order, is_demanded, consumer_starts, consumers, object_consumer_counts }
    }

    pub fn order(&self) -> &[StepIndex] {
        &self.order
    }

    pub fn is_demanded(&self, step: StepIndex) -> bool {
        self.is_demanded[step as usize]
    }

    #[inline]
    pub fn get_consumers(&self, step: StepIndex) -> &[StepIndex] {
        let starts = &self.consumer_starts[step as usize..];
        &self.consumers[starts[0] as usize..starts[1] as usize]
    }

    /// A few consumers, whose nodes may have a copy of the value. Adjacent ones often share a node.
    pub fn sample_consumers(&self, step: StepIndex) -> impl Iterator<Item = &StepIndex> {
        const MAX_SAMPLE_COUNT: usize = 8;
        let consumers = self.get_consumers(step);
        consumers.iter().step_by(consumers.len().div_ceil(MAX_SAMPLE_COUNT).max(1))
    }

    #[inline]
    pub fn count_consumers(&self, value: ValueId) -> u32 {
        match value {
            ValueId::Object(index) => self.object_consumer_counts[index as usize],
            ValueId::Step(step) => self.get_consumers(step).len() as u32,
        }
    }

    #[inline]
    pub fn is_shared(&self, value: ValueId) -> bool {
        self.count_consumers(value) >= SHARED_CONSUMER_COUNT
    }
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
