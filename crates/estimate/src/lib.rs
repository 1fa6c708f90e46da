//! Predicts what a graph's steps cost. `journal/price-estimates.md` has the errors.
//!
//! A step of the array kernels is priced from its program, and any other from the tenant's earlier
//! steps. Each prediction includes the size of the result, which is an input of later predictions.

mod history;
mod kernels;

pub use history::{History, Signature};
pub use kernels::{Terms, count_terms};

use hashfold_model::{
    Edge, FUEL_PER_CREDIT, Graph, Hash, Map, Operation, Selector, Set, StepIndex, Usage,
};

/// What one slot executes.
const CREDITS_PER_SECOND: f64 = 8000.0;
/// The time that an execution occupies a slot, apart from its work.
const SECONDS_PER_EXECUTION: f64 = 0.0002;
/// The time from a step's end to the start of its consumer.
const SECONDS_PER_LEVEL: f64 = 0.0005;
/// The time to accept a job, and to make its outputs durable.
const SECONDS_PER_JOB: f64 = 0.02;
/// A longer program is parsed once, with the input size of the first step that has it.
const MAX_REPARSED_PROGRAM_BYTES: usize = 4096;
/// A shorter one is parsed once for all input sizes that are equal in their leading bits, since
/// millions of steps may run it on chunks of different compressed sizes.
const SIGNIFICANT_SIZE_BITS: u32 = 10;

/// The cost of a step, with the thunks that it awaits or tail-calls.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StepCost {
    pub execution_count: f64,
    /// The credits for fuel and bytes, before they are rounded down.
    pub work: f64,
    pub result_bytes: f64,
}

/// A byte costs nearly as much as a unit of fuel.
fn compute_work(usage: &Usage) -> f64 {
    (usage.fuel as f64 + usage.input_bytes as f64 + usage.output_bytes as f64)
        / FUEL_PER_CREDIT as f64
}

impl StepCost {
    pub fn add_executions(&mut self, count: f64, usage: &Usage) {
        self.execution_count += count;
        self.work += count * compute_work(usage);
    }

    fn compute_price(&self) -> f64 {
        self.execution_count * (1.0 + (self.work / self.execution_count.max(1.0)).floor())
    }

    fn compute_seconds(&self) -> f64 {
        self.execution_count * SECONDS_PER_EXECUTION + self.work / CREDITS_PER_SECOND
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Prediction {
    pub price: u64,
    pub duration_ms: u64,
    /// Steps of a procedure without a history. Each counts as one execution without work.
    pub unpriced_step_count: u64,
}

/// `None` if the step is no application, or another step computes its module.
pub fn find_module(graph: &Graph, step: StepIndex) -> Option<Hash> {
    match (graph.get_operation(step), graph.get_edges(step).first()?) {
        (Operation::Apply(_), Edge::Object(index)) => Some(graph.objects()[*index as usize]),
        _ => None,
    }
}

/// A graph, with what is known about its values.
pub struct SizedGraph<'a> {
    graph: &'a Graph,
    object_sizes: Vec<f64>,
    result_sizes: Vec<f64>,
    object_consumer_counts: Vec<u32>,
    step_consumer_counts: Vec<u32>,
}

impl<'a> SizedGraph<'a> {
    /// The sizes are by index. An unknown one counts as 0.
    pub fn new(
        graph: &'a Graph,
        object_sizes: impl IntoIterator<Item = Option<u64>>,
        result_sizes: impl IntoIterator<Item = Option<u64>>,
    ) -> Self {
        let convert_size = |size: Option<u64>| size.unwrap_or(0) as f64;
        let object_sizes = object_sizes.into_iter().map(convert_size).collect();
        let result_sizes = result_sizes.into_iter().map(convert_size).collect();
        let mut object_consumer_counts = vec![0u32; graph.objects().len()];
        let mut step_consumer_counts = vec![0u32; graph.step_count()];
        for edge in graph.get_all_edges() {
            let counts = if edge.is_thunk() {
                &mut step_consumer_counts
            } else {
                &mut object_consumer_counts
            };
            counts[edge.get_target() as usize] += 1;
        }
        Self { graph, object_sizes, result_sizes, object_consumer_counts, step_consumer_counts }
    }

    fn get_size(&self, edge: Edge) -> f64 {
        let sizes = if edge.is_thunk() { &self.result_sizes } else { &self.object_sizes };
        sizes[edge.get_target() as usize]
    }

    fn count_consumers(&self, edge: Edge) -> u32 {
        let counts =
            if edge.is_thunk() { &self.step_consumer_counts } else { &self.object_consumer_counts };
        counts[edge.get_target() as usize]
    }

    /// Without the module.
    fn get_inputs(&self, step: StepIndex) -> &'a [Edge] {
        let is_application = matches!(self.graph.get_operation(step), Operation::Apply(_));
        &self.graph.get_edges(step)[usize::from(is_application)..]
    }

    fn sum_input_sizes(&self, step: StepIndex) -> f64 {
        self.get_inputs(step).iter().map(|edge| self.get_size(*edge)).sum()
    }

    /// The modules of those `steps` that only a [`History`] can price.
    pub fn list_history_modules(&self, steps: &[StepIndex]) -> Set<Hash> {
        (steps.iter().filter(|step| !kernels::is_kernel_step(self.graph.get_operation(**step))))
            .filter_map(|step| find_module(self.graph, *step))
            .collect()
    }

    /// Calls `predict` with each application among `steps`, which are in order, and its input size.
    /// It returns the size of the result.
    pub fn propagate_sizes(
        &mut self,
        steps: &[StepIndex],
        mut predict: impl FnMut(&Self, StepIndex, f64) -> f64,
    ) {
        for &step in steps {
            let (operation, input_bytes) =
                (self.graph.get_operation(step), self.sum_input_sizes(step));
            self.result_sizes[step as usize] = match (operation, operation.get_selector()) {
                (Operation::Apply(_), _) => predict(self, step, input_bytes),
                (_, Some(Selector::Range { length, .. })) => length as f64,
                (_, Some(Selector::Path(_))) => {
                    input_bytes / f64::from(self.count_consumers(self.get_inputs(step)[0]))
                }
                (_, None) => input_bytes,
            };
        }
    }

    /// `steps` would execute, and are in order.
    pub fn predict_job(
        mut self,
        steps: &[StepIndex],
        history: &mut History,
        slot_count: u64,
    ) -> Prediction {
        let graph = self.graph;
        let mut program_costs = Map::default();
        let mut costs = vec![StepCost::default(); graph.step_count()];
        let mut unpriced_step_count = 0;
        self.propagate_sizes(steps, |sized, step, input_bytes| {
            let operation = graph.get_operation(step);
            let is_short = kernels::measure_program(operation) <= MAX_REPARSED_PROGRAM_BYTES;
            let size_class =
                input_bytes.to_bits() >> (f64::MANTISSA_DIGITS - SIGNIFICANT_SIZE_BITS);
            let program_key = (graph.get_operation_index(step), is_short.then_some(size_class));
            let program_cost = *(program_costs.entry(program_key))
                .or_insert_with(|| kernels::predict_step(operation, input_bytes));
            let cost = program_cost.or_else(|| history.predict_step(&Signature::new(sized, step)?));
            unpriced_step_count += u64::from(cost.is_none());
            let least_cost = StepCost { execution_count: 1.0, ..StepCost::default() };
            costs[step as usize] = cost.unwrap_or(least_cost);
            costs[step as usize].result_bytes
        });
        let slot_count = slot_count.max(1) as f64;
        let mut end_seconds = vec![0.0; graph.step_count()];
        for &step in steps {
            let inputs = graph.iterate_demands(step).map(|input| end_seconds[input as usize]);
            let cost = &costs[step as usize];
            let own_seconds = cost.compute_seconds() / cost.execution_count.clamp(1.0, slot_count);
            end_seconds[step as usize] =
                inputs.fold(0.0, f64::max) + own_seconds + SECONDS_PER_LEVEL;
        }
        let busy_seconds = costs.iter().map(StepCost::compute_seconds).sum::<f64>() / slot_count;
        let seconds = SECONDS_PER_JOB + end_seconds.into_iter().fold(busy_seconds, f64::max);
        Prediction {
            price: costs.iter().map(StepCost::compute_price).sum::<f64>().round() as u64,
            duration_ms: (seconds * 1000.0) as u64,
            unpriced_step_count,
        }
    }
}
