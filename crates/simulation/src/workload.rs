//! Random graphs, with the results that the single-process evaluator gives them.

mod fixed;

pub use fixed::SLOW_STEP_FUEL_MS;

use crate::dataset::Upload;
use crate::engine::{AWAIT, COMBINE, CONSTANT, FAIL, FakeEngine, SPLIT, TAIL_CALL, generate_blob};
use crate::random::Random;
use hashfold_evaluator::{Evaluator, EvaluatorOptions, Objects};
use hashfold_model::{
    Application, Argument, Edge, Graph, GraphBuilder, Handle, Hash, Kind, Label, Limits, Operation,
    Set, StepIndex, Tree,
};
use hashfold_oracle::Charge;
use hashfold_store::CHUNK_BYTES;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Enough bytes that two different outputs never collide.
const MIN_BLOB_BYTES: u64 = 24;

pub struct Workload {
    pub graph: Graph,
    pub inputs: Vec<Upload>,
    pub steps: Vec<ExpectedStep>,
    /// The entries of every tree among the inputs and the results.
    pub trees: BTreeMap<Hash, Vec<Hash>>,
}

pub struct ExpectedStep {
    pub computation: Hash,
    /// `None` if the step fails.
    pub result: Option<Handle>,
    /// Whether the step's own execution produces its result, and can corrupt it.
    pub is_corruptible: bool,
    /// The step's own execution, and those of the thunks that it creates. No two steps share one.
    pub charges: Vec<Charge>,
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
    inputs: Vec<Upload>,
    sources: Vec<Source>,
    large_blob_probability: f64,
    max_fuel_ms: u64,
}

impl Generator {
    fn draw_size(&mut self) -> u64 {
        let is_large = self.random.draw_bool(self.large_blob_probability);
        MIN_BLOB_BYTES + self.random.draw_magnitude(8192) + u64::from(is_large) * CHUNK_BYTES
    }

    fn add_new_input(&mut self, version: u64) {
        let mut create_blob = || {
            let seed = [self.random.draw_seed(), version].map(u64::to_le_bytes);
            generate_blob(seed.as_flattened(), self.draw_size() as usize)
        };
        let blobs = [create_blob(), create_blob()];
        match self.random.draw_count(0..8) {
            0 => self.add_upload(Upload::from_entries(&blobs.map(Upload::from_blob))),
            1 if blobs[0].handle().size < 1000 => {
                let edge = Argument::Object(self.builder.add_literal(blobs[0].bytes().clone()));
                self.sources.push(Source { edge, is_tree: false });
            }
            _ => self.add_upload(Upload::from_blob(blobs[0].clone())),
        }
    }

    fn add_upload(&mut self, upload: Upload) {
        let Handle { hash, kind, .. } = upload.get_handle();
        let edge = Argument::Object(self.builder.add_object(hash));
        self.sources.push(Source { edge, is_tree: kind == Kind::Tree });
        self.inputs.push(upload);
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
    /// `variation` decides which inputs differ from other workloads of `shape_seed`. The inputs are
    /// from `dataset`, unless that is empty.
    pub fn generate(
        shape_seed: u64,
        max_step_count: u64,
        dataset: &[Upload],
        variation: &mut Random,
    ) -> Self {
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
            inputs: vec![Upload::from_blob(module.clone())],
            sources: Vec::new(),
        };
        let module = generator.builder.add_object(module.handle().hash);
        let change_probability = variation.choose_value([0.0, 0.2, 1.0]);
        let output_probability = variation.choose_value([0.0, 0.2, 0.2, 1.0]);
        for index in 0..step_count {
            if index == 0 || generator.random.draw_bool(0.4) {
                let is_changed = variation.draw_bool(change_probability);
                let version = if is_changed { variation.draw_seed() } else { 0 };
                match Random::new(shape_seed ^ index ^ version).choose_item(dataset) {
                    Some(upload) => generator.add_upload(upload),
                    None => generator.add_new_input(version),
                }
            }
            let is_output = index + 1 == step_count || variation.draw_bool(output_probability);
            generator.add_step(module, format!("step-{index}"), is_output);
        }
        Self::evaluate_graph(generator.builder.finish().0, generator.inputs)
    }

    fn evaluate_graph(graph: Graph, inputs: Vec<Upload>) -> Self {
        let mut objects = Objects::default();
        for object in inputs.iter().flat_map(|input| &input.0) {
            objects.insert_object(object.clone());
        }
        let engine = Arc::new(FakeEngine::create_reference());
        let mut evaluator = Evaluator::new(engine.clone(), objects, EvaluatorOptions::default());
        let hashes = evaluator.add_graph(&graph);
        // In the graph's order, so that each evaluation executes nothing of another step.
        let evaluate_step = |(step, computation)| ExpectedStep {
            computation,
            result: evaluator.evaluate_thunk(computation).result.ok(),
            is_corruptible: matches!(graph.get_operation(step), Operation::Apply(call) if call.args[0] == COMBINE),
            charges: engine.take_charges(),
        };
        let steps: Vec<_> = (0..).zip(hashes).map(evaluate_step).collect();
        let mut handles = Vec::from_iter(steps.iter().filter_map(|step| step.result));
        handles.extend(inputs.iter().map(Upload::get_handle));
        let mut trees = BTreeMap::new();
        while let Some(handle) = handles.pop() {
            if handle.kind == Kind::Tree && !trees.contains_key(&handle.hash) {
                let tree: Arc<Tree> =
                    evaluator.objects_mut().load_tree(&handle.hash).expect("it is a tree");
                handles.extend(tree.entries().iter().map(|entry| entry.handle));
                trees.insert(
                    handle.hash,
                    tree.entries().iter().map(|entry| entry.handle.hash).collect(),
                );
            }
        }
        Self { graph, inputs, steps, trees }
    }

    /// The same steps, each of which may use only `fuel`.
    pub fn create_limited_graph(&self, fuel: u64) -> Graph {
        let (graph, mut builder) = (&self.graph, GraphBuilder::default());
        graph.objects().iter().for_each(|hash| _ = builder.add_object(*hash));
        graph.literals().iter().for_each(|bytes| _ = builder.add_literal(bytes.clone()));
        for step in 0..graph.step_count() as StepIndex {
            let limits = Limits { fuel, ..Limits::default() };
            let added = builder.add_step(graph.get_operation(step), graph.get_edges(step), limits);
            assert_eq!(added.ok(), Some(step));
        }
        graph
            .labels()
            .iter()
            .for_each(|label| builder.add_label(label.with_name(label.name.into())));
        builder.finish().0
    }

    pub fn get_step(&self, step: StepIndex) -> &ExpectedStep {
        &self.steps[step as usize]
    }

    /// `steps`, and the steps that they name directly or not. It enters only steps that
    /// `is_included` accepts.
    fn collect_ancestry(
        &self,
        steps: &[StepIndex],
        is_included: impl Fn(&ExpectedStep) -> bool,
    ) -> BTreeSet<StepIndex> {
        let (mut ancestry, mut stack) = (BTreeSet::new(), steps.to_vec());
        while let Some(step) = stack.pop() {
            if is_included(self.get_step(step)) && ancestry.insert(step) {
                let edges = self.graph.get_edges(step).iter().filter(|edge| edge.is_thunk());
                stack.extend(edges.map(|edge| edge.get_target()));
            }
        }
        ancestry
    }

    /// The steps that the evaluation of `steps` may demand.
    pub fn list_ancestry(&self, steps: &[StepIndex]) -> BTreeSet<StepIndex> {
        self.collect_ancestry(steps, |_| true)
    }

    /// The steps without which `step` has no answer. A step with a failed argument may be answered
    /// before its other arguments are.
    pub fn list_necessary_steps(&self, step: StepIndex) -> BTreeSet<StepIndex> {
        self.collect_ancestry(&[step], |step| step.result.is_some() || !step.charges.is_empty())
    }

    pub fn list_charges(&self, steps: &BTreeSet<StepIndex>) -> Vec<Charge> {
        steps.iter().flat_map(|step| self.get_step(*step).charges.iter().copied()).collect()
    }

    /// The uploaded objects that `steps` name.
    pub fn list_inputs(&self, steps: &BTreeSet<StepIndex>) -> Vec<Hash> {
        let edges = steps.iter().flat_map(|step| self.graph.get_edges(*step));
        let objects = edges.filter(|edge| !edge.is_thunk()).map(|edge| edge.get_target() as usize);
        let named: Set<Hash> = objects.map(|index| self.graph.objects()[index]).collect();
        let inputs = self.inputs.iter().map(|input| input.get_handle().hash);
        inputs.filter(|hash| named.contains(hash)).collect()
    }

    /// Every input and every result.
    pub fn list_objects(&self) -> Vec<Hash> {
        let results = self.steps.iter().filter_map(|step| step.result);
        self.inputs
            .iter()
            .map(Upload::get_handle)
            .chain(results)
            .map(|handle| handle.hash)
            .collect()
    }
}

pub fn list_outputs(graph: &Graph) -> Vec<StepIndex> {
    graph.labels().iterate_outputs().map(|label| label.step).collect()
}
