//! Random graphs, with the results that the single-process evaluator gives them.

use crate::checker::Checker;
use crate::engine::{
    AWAIT, COMBINE, CONSTANT, FAIL, FakeEngine, SPLIT, TAIL_CALL, create_tree, generate_blob,
};
use crate::random::Random;
use hashfold_evaluator::{Evaluator, EvaluatorOptions, Objects};
use hashfold_model::{
    Application, Argument, Edge, Graph, GraphBuilder, Handle, Hash, Label, Limits, Object,
    Operation,
};
use hashfold_store::CHUNK_BYTES;
use std::sync::Arc;

/// Enough bytes that two different outputs never collide.
const MIN_BLOB_BYTES: u64 = 24;

pub struct Workload {
    pub graph: Graph,
    pub inputs: Vec<Object>,
    pub steps: Vec<ExpectedStep>,
    /// The price of executing every step once.
    pub max_price: u64,
}

#[derive(Clone, Copy)]
pub struct ExpectedStep {
    pub computation: Hash,
    /// `None` if the step fails.
    pub result: Option<Handle>,
    /// Whether the step's own execution produces its result, and can corrupt it.
    pub is_corruptible: bool,
}

/// What a step can take as an argument.
#[derive(Clone, Copy)]
struct Source {
    edge: Edge,
    is_tree: bool,
}

impl Source {
    fn to_reference(self) -> Edge {
        match self.edge {
            Argument::Strict(step) => Argument::Shallow(step),
            edge => Argument::Reference(edge.get_target()),
        }
    }
}

struct Generator {
    /// Decides the shape. Graphs of one shape share the steps whose inputs are equal.
    random: Random,
    builder: GraphBuilder,
    inputs: Vec<Object>,
    sources: Vec<Source>,
    large_blob_probability: f64,
    max_fuel_ms: u64,
}

impl Generator {
    fn draw_size(&mut self) -> u64 {
        let is_large = self.random.draw_bool(self.large_blob_probability);
        MIN_BLOB_BYTES + self.random.draw_magnitude(8192) + u64::from(is_large) * CHUNK_BYTES
    }

    fn add_input(&mut self, version: u64) {
        let mut create_blob = || {
            let seed = [self.random.draw_seed(), version].map(u64::to_le_bytes);
            generate_blob(seed.as_flattened(), self.draw_size() as usize)
        };
        let blobs = [create_blob(), create_blob()];
        let kind = self.random.draw_count(0..8);
        let is_tree = kind == 0;
        let target = if kind == 1 && blobs[0].handle().size < 1000 {
            self.builder.add_literal(blobs[0].bytes().clone())
        } else {
            let input = if is_tree { create_tree(&blobs) } else { blobs[0].clone() };
            self.inputs.extend(blobs.into_iter().filter(|_| is_tree).chain([input.clone()]));
            self.builder.add_object(input.handle().hash)
        };
        self.sources.push(Source { edge: Argument::Object(target), is_tree });
    }

    /// Prefers recent sources, which makes chains.
    fn choose_source(&mut self) -> Source {
        let distance = self.random.draw_magnitude(self.sources.len() as u64) as usize;
        self.sources[self.sources.len() - distance]
    }

    fn create_application(&mut self, module: u32) -> (Operation, Vec<Edge>, bool) {
        let procedure = match self.random.draw_count(0..50) {
            0 => FAIL,
            1..5 => CONSTANT,
            5..10 => SPLIT,
            10..13 => TAIL_CALL,
            13..16 => AWAIT,
            _ => COMBINE,
        };
        let mut edges = vec![Argument::Object(module)];
        for _ in 0..self.random.draw_count(1..4) {
            let source = self.choose_source();
            edges.push(match (source.edge, self.random.draw_count(0..20)) {
                (_, 0) => source.to_reference(),
                (Argument::Strict(step), 1..6) if procedure == AWAIT => Argument::Lazy(step),
                (edge, _) => edge,
            });
        }
        let depth = self.random.choose_value([0, 0, 0, 1]);
        let fuel = 1_000_000 * self.random.draw_magnitude(self.max_fuel_ms);
        let application = Application {
            args: [
                procedure.into(),
                self.draw_size().to_string(),
                fuel.to_string(),
                depth.to_string(),
            ]
            .into(),
            paths: (1..edges.len()).map(|index| format!("/in/{index}")).collect(),
            salt: self.random.draw_seed().to_string(),
            ..Application::default()
        };
        (Operation::Apply(application), edges, procedure == SPLIT)
    }

    fn add_step(&mut self, module: u32, name: String, is_output: bool) {
        let source = self.choose_source();
        let (operation, edges, is_tree) = match self.random.draw_count(0..25) {
            0..12 if source.is_tree => {
                (Operation::SelectPath("1".into()), vec![source.to_reference()], false)
            }
            0..2 => {
                let range = Operation::SelectRange { offset: 1, length: MIN_BLOB_BYTES };
                (range, vec![source.to_reference()], false)
            }
            12 => {
                let edges = vec![source.to_reference(), self.choose_source().to_reference()];
                (Operation::Collect(vec!["0".into(), "1".into()]), edges, true)
            }
            _ => self.create_application(module),
        };
        let step = self.builder.add_step(&operation, &edges, Limits::default());
        let step = step.expect("the generator builds valid steps");
        self.builder.add_label(Label { name, step, is_output });
        self.sources.push(Source { edge: Argument::Strict(step), is_tree });
    }
}

impl Workload {
    /// `variation` decides which inputs differ from other workloads of `shape_seed`.
    pub fn generate(shape_seed: u64, max_step_count: u64, variation: &mut Random) -> Self {
        let mut random = Random::new(shape_seed);
        let step_count = random.draw_magnitude(max_step_count);
        let module = generate_blob(&shape_seed.to_le_bytes(), 300);
        let mut generator = Generator {
            large_blob_probability: if random.draw_bool(0.03) {
                1.0 / step_count as f64
            } else {
                0.0
            },
            max_fuel_ms: random.choose_value([2, 30, 500]),
            random,
            builder: GraphBuilder::default(),
            inputs: vec![module.clone()],
            sources: Vec::new(),
        };
        let module = generator.builder.add_object(module.handle().hash);
        let change_probability = variation.choose_value([0.0, 0.2, 1.0]);
        let output_probability = variation.choose_value([0.0, 0.2, 0.2, 1.0]);
        for index in 0..step_count {
            if index == 0 || generator.random.draw_bool(0.4) {
                let is_changed = variation.draw_bool(change_probability);
                generator.add_input(if is_changed { variation.draw_seed() } else { 0 });
            }
            let is_output = index + 1 == step_count || variation.draw_bool(output_probability);
            generator.add_step(module, format!("step-{index}"), is_output);
        }
        let (graph, _) = generator.builder.finish();
        let (steps, max_price) = evaluate_steps(&graph, &generator.inputs);
        Self { graph, inputs: generator.inputs, steps, max_price }
    }
}

fn evaluate_steps(graph: &Graph, inputs: &[Object]) -> (Vec<ExpectedStep>, u64) {
    let mut objects = Objects::default();
    for input in inputs {
        objects.insert_object(input.clone());
    }
    let engine = Arc::new(FakeEngine::new(Checker::default(), 0.0, 0));
    let mut evaluator = Evaluator::new(engine, objects, EvaluatorOptions::default());
    let hashes = evaluator.add_graph(graph);
    let evaluate_step = |(step, computation)| ExpectedStep {
        computation,
        result: evaluator.evaluate_thunk(computation).result.ok(),
        is_corruptible: matches!(graph.get_operation(step), Operation::Apply(call) if call.args[0] == COMBINE),
    };
    let steps = (0..).zip(hashes).map(evaluate_step).collect();
    (steps, evaluator.statistics().price)
}
