//! Generates graphs of four shapes, with their results and a reference placement.

use crate::engine::generate_blob;
use crate::random::Random;
use hashfold_model::{
    Application, Argument, Graph, GraphBuilder, Handle, Hash, Label, Limits, Object, Operation,
};
use std::time::Duration;

/// The simulation runs one unit of fuel in a nanosecond.
const FUEL_PER_MS: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// Levels of steps that each read three neighbours of the previous level.
    Deep,
    /// Many leaves, reduced by a tree.
    Wide,
    /// Every leaf is read again, with the reduction of all leaves.
    TwoPass,
    /// About as many long, uneven steps as slots.
    LongSteps,
}

pub struct Step {
    pub producers: Vec<usize>,
    pub consumers: Vec<usize>,
    /// A step without producers reads one uploaded blob.
    pub upload: Option<Object>,
    pub duration: Duration,
    pub result: Handle,
    /// The reference placement divides the range from 0 to 1 among the slots.
    pub position: f64,
}

pub struct TimedGraph {
    pub module: Object,
    pub steps: Vec<Step>,
}

/// The result of step `index`. It does not depend on the salt, so a new salt causes early cutoffs.
pub fn compute_result(index: usize, inputs: &[Hash], size_bytes: usize) -> Object {
    let hashes = inputs.iter().flat_map(|hash| hash.0);
    generate_blob(&Vec::from_iter(hashes.chain(index.to_le_bytes())), size_bytes)
}

struct Generator<'a> {
    random: &'a mut Random,
    steps: Vec<Step>,
    mean_size_bytes: usize,
    mean_duration_ms: usize,
}

impl Generator<'_> {
    fn draw_size(&mut self) -> usize {
        self.random.draw_count(self.mean_size_bytes / 2..self.mean_size_bytes * 3 / 2)
    }

    fn add_step(&mut self, producers: Vec<usize>, position: f64) -> usize {
        let index = self.steps.len();
        let upload = (producers.is_empty())
            .then(|| generate_blob(&self.random.draw_seed().to_le_bytes(), self.draw_size()));
        let results = producers.iter().map(|producer| self.steps[*producer].result.hash);
        let inputs = Vec::from_iter(results.chain(upload.iter().map(|blob| blob.handle().hash)));
        let result = compute_result(index, &inputs, self.draw_size()).handle();
        let mean_ms = self.mean_duration_ms * if self.random.draw_bool(0.02) { 8 } else { 1 };
        let duration_ms = self.random.draw_count(mean_ms / 2..mean_ms * 3 / 2 + 1);
        let (duration, consumers) = (Duration::from_millis(duration_ms as u64), Vec::new());
        producers.iter().for_each(|producer| self.steps[*producer].consumers.push(index));
        self.steps.push(Step { producers, consumers, upload, duration, result, position });
        index
    }

    fn add_level(&mut self, width: usize, list_inputs: impl Fn(usize) -> Vec<usize>) -> Vec<usize> {
        let compute_position = |column| (column as f64 + 0.5) / width as f64;
        (0..width).map(|c| self.add_step(list_inputs(c), compute_position(c))).collect()
    }

    fn add_reduction(&mut self, mut level: Vec<usize>) -> usize {
        let fan_in = self.random.choose_value([2, 4, 16]);
        while level.len() > 1 {
            let add_reducer = |group: &[usize]| {
                self.add_step(group.into(), self.steps[group[group.len() / 2]].position)
            };
            level = level.chunks(fan_in).map(add_reducer).collect();
        }
        level[0]
    }
}

impl TimedGraph {
    pub fn generate(shape: Shape, slot_count: usize, is_short: bool, random: &mut Random) -> Self {
        let module = generate_blob(&random.draw_seed().to_le_bytes(), 300);
        let width = match shape {
            Shape::Deep | Shape::LongSteps => random.draw_count(slot_count..2 * slot_count + 1),
            Shape::Wide | Shape::TwoPass => random.draw_count(40..160),
        };
        let mut generator = Generator {
            mean_size_bytes: random.choose_value([100, 8 << 10, 8 << 10, 200 << 10]),
            mean_duration_ms: match shape {
                _ if is_short => 2,
                Shape::LongSteps => random.choose_value([200, 2000]),
                _ => random.choose_value([2, 10, 50]),
            },
            steps: Vec::new(),
            random,
        };
        let mut level = generator.add_level(width, |_| Vec::new());
        if shape == Shape::Deep {
            for _ in 0..generator.random.draw_count(8..400 / width + 9) {
                let list_neighbours =
                    |column: usize| level[column.saturating_sub(1)..width.min(column + 2)].into();
                level = generator.add_level(width, list_neighbours);
            }
        } else if shape == Shape::TwoPass {
            let total = generator.add_reduction(level.clone());
            level = generator.add_level(width, |column| vec![level[column], total]);
        }
        generator.add_reduction(level);
        Self { module, steps: generator.steps }
    }

    /// Steps that are all outputs, and read no other.
    pub fn create_independent(durations: &[Duration], random: &mut Random) -> Self {
        let module = generate_blob(&random.draw_seed().to_le_bytes(), 300);
        let mut generator =
            Generator { random, steps: Vec::new(), mean_size_bytes: 100, mean_duration_ms: 2 };
        for duration in durations {
            let index = generator.add_step(Vec::new(), 0.0);
            generator.steps[index].duration = *duration;
        }
        Self { module, steps: generator.steps }
    }

    /// Only the steps without producers get `salt`. The outputs are the steps without consumers.
    pub fn build_graph(&self, salt: &str) -> Graph {
        let mut builder = GraphBuilder::default();
        let module = Argument::Object(builder.add_object(self.module.handle().hash));
        for (index, step) in self.steps.iter().enumerate() {
            let upload = step.upload.as_ref().map(|blob| builder.add_object(blob.handle().hash));
            let demands = step.producers.iter().map(|producer| Argument::Strict(*producer as u32));
            let edges: Vec<_> =
                [module].into_iter().chain(demands).chain(upload.map(Argument::Object)).collect();
            let fuel = step.duration.as_millis() as u64 * FUEL_PER_MS;
            let application = Application {
                args: [index as u64, step.result.size, fuel].map(|value| value.to_string()).into(),
                paths: (1..edges.len()).map(|offset| format!("/in/{offset:02}")).collect(),
                salt: if upload.is_some() { salt.into() } else { String::new() },
                ..Application::default()
            };
            let limits = Limits { fuel: 2 * fuel, ..Limits::default() };
            let added = builder.add_step(&Operation::Apply(application), &edges, limits);
            let (name, is_output) = (index.to_string(), step.consumers.is_empty());
            builder.add_label(Label { name, step: added.expect("the step is valid"), is_output });
        }
        builder.finish().0
    }

    pub fn iterate_inputs<'a>(&'a self, step: &'a Step) -> impl Iterator<Item = Handle> + 'a {
        let results = step.producers.iter().map(|producer| self.steps[*producer].result);
        results.chain(step.upload.iter().map(Object::handle))
    }
}

impl Step {
    /// The formula of `docs/billing.md`, for a procedure that reports no bytes.
    pub fn compute_price(&self) -> u64 {
        1 + self.duration.as_millis() as u64
    }
}
