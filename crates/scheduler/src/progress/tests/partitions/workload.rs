//! Graphs of mock procedures, and their serial evaluation.

use crate::progress::tests::{create_handle, create_workers};
use crate::{PlacementPolicy, Progress, RunContext};
use hashfold_model::{
    Application, Edge, Failure, Graph, GraphBuilder, Hash, JobId, Limits, Location, Operation,
    Outcome, PricedExecution, StepIndex, TenantId, Usage, rules,
};
use rand::{RngExt, rngs::StdRng};
use std::sync::Arc;

pub const WORKER_COUNT: u32 = 6;

pub fn price_key(key: Hash) -> PricedExecution {
    let usage = Usage { fuel: key.get_prefix() % 1_000_000_000, ..Usage::default() };
    PricedExecution { procedure_prefix: 1, usage }
}

pub struct Workload {
    pub graph: Arc<Graph>,
    pub hashes: Arc<Vec<Hash>>,
    pub outputs: Vec<StepIndex>,
    pub context: RunContext,
    pub has_failures: bool,
    /// Few values make many steps share a resolved key.
    value_count: u64,
    /// An earlier job has returned their outcomes, and their bytes are gone.
    pub published_steps: Vec<StepIndex>,
}

impl Workload {
    /// Each step has a procedure and its edges to earlier steps.
    pub fn new(steps: &[(u32, Vec<Edge>)], outputs: &[StepIndex]) -> Self {
        let (mut builder, mut indexes) = (GraphBuilder::default(), Vec::new());
        for (procedure, inputs) in steps {
            let module = builder.add_object(create_handle(&format!("module {procedure}"), 0).hash);
            let paths = (0..inputs.len()).map(|index| format!("/in/{index}")).collect();
            let operation = Operation::Apply(Application { paths, ..Application::default() });
            let inputs = inputs.iter().map(|e| e.with_target(indexes[e.get_target() as usize]));
            let edges = Vec::from_iter([Edge::Object(module)].into_iter().chain(inputs));
            let limits = Limits { fuel: 1000 + u64::from(*procedure), ..Limits::default() };
            indexes.push(builder.add_step(&operation, &edges, limits).unwrap());
        }
        let mut outputs = Vec::from_iter(outputs.iter().map(|step| indexes[*step as usize]));
        outputs.sort_unstable();
        outputs.dedup();
        let (graph, hashes) = builder.finish();
        Self {
            graph: graph.into(),
            hashes: hashes.into(),
            outputs,
            context: RunContext::new(JobId(Default::default()), TenantId(0), 0),
            has_failures: false,
            value_count: u64::MAX,
            published_steps: Vec::new(),
        }
    }

    /// The last step is the only output.
    pub fn create_chain(step_count: u32) -> Self {
        let create_step = |step: u32| (step, Vec::from_iter(step.checked_sub(1).map(Edge::Strict)));
        Self::new(&Vec::from_iter((0..step_count).map(create_step)), &[step_count - 1])
    }

    pub fn generate(random: &mut StdRng) -> Self {
        let step_count = random.random_range(1..60);
        let mut steps = Vec::new();
        for step in 0..step_count {
            let mut edges = Vec::new();
            for _ in 0..random.random_range(0..4).min(step) {
                let kinds = [Edge::Strict, Edge::Strict, Edge::Strict, Edge::Shallow, Edge::Lazy];
                edges
                    .push(kinds[random.random_range(0..kinds.len())](random.random_range(0..step)));
            }
            steps.push((random.random_range(0..if edges.is_empty() { 50 } else { 2 }), edges));
        }
        let outputs =
            (0..step_count).filter(|step| step + 1 == step_count || random.random_bool(0.3));
        let mut workload = Self::new(&steps, &Vec::from_iter(outputs));
        workload.has_failures = random.random_bool(0.5);
        workload.value_count = if random.random_bool(0.75) { 3 } else { u64::MAX };
        workload
    }

    pub fn execute_key(&self, key: Hash) -> Outcome {
        match key.get_prefix() {
            prefix if self.has_failures && prefix % 13 == 0 => {
                Outcome::Failure(Failure::Exit(prefix as u32))
            }
            prefix => {
                Outcome::Value(create_handle(&format!("value {}", prefix % self.value_count), 8))
            }
        }
    }

    /// The resolved key and outcome of each step, or `None` if it depends on a failure.
    pub fn evaluate_steps(&self) -> Vec<Option<(Hash, Outcome)>> {
        let mut answers: Vec<Option<(Hash, Outcome)>> = Vec::new();
        for step in 0..self.graph.step_count() as StepIndex {
            let find_value = |input: StepIndex| Some(answers[input as usize]?.1.get_value()?.hash);
            let key = resolve_key(&self.graph, &self.hashes, step, find_value);
            answers.push(key.map(|key| (key, self.execute_key(key))));
        }
        answers
    }

    /// The run of the whole graph, after its first plan.
    pub fn plan_run(&self) -> Progress {
        let (graph, hashes) = (self.graph.clone(), self.hashes.clone());
        let planning = (0, PlacementPolicy::Random, 0);
        let mut run =
            Progress::new(graph, hashes, self.outputs.clone(), self.context.clone(), planning);
        for (index, hash) in (0..).zip(self.graph.objects()) {
            let handle = hashfold_model::Handle { hash: *hash, ..create_handle("", 100) };
            run.set_object(index, Location { handle, holders: Default::default() });
        }
        let answers = self.evaluate_steps();
        for step in &self.published_steps {
            run.apply_publication(*step, answers[*step as usize].unwrap().1);
        }
        run.set_workers(create_workers(WORKER_COUNT));
        run.hold_first_plan(1);
        run.update_plan();
        run
    }
}

pub fn resolve_key(
    graph: &Graph,
    hashes: &[Hash],
    step: StepIndex,
    find_value: impl Fn(StepIndex) -> Option<Hash>,
) -> Option<Hash> {
    let mut arguments = Vec::new();
    for edge in graph.get_edges(step) {
        let hash = match *edge {
            Edge::Object(index) | Edge::Reference(index) => graph.objects()[index as usize],
            Edge::Strict(input) | Edge::Shallow(input) => find_value(input)?,
            Edge::Lazy(target) => hashes[target as usize],
        };
        arguments.push(rules::resolve_argument(*edge, hash));
    }
    Some(graph.get_operation(step).compute_hash(arguments.into_iter(), &mut Vec::new()))
}
