//! Six graph shapes whose sizes, step times and structure vary with the seed.

use crate::graph::{Action, Graph, Operand};
use crate::source::{SHAPE_MODULES, Source, mix_bits, sample_uniform};
use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use serde::Serialize;

const FULL_STEP_COUNT: f64 = 200_000.0;
const FULL_DATA_BYTES: f64 = 10e9;
const FULL_LEVEL_COUNT: f64 = 1000.0;
const MIN_STEP_COUNT: usize = 20;
/// A step holds its result in memory, within the default limit of 2 GiB.
const MAX_INPUT_BYTES: u64 = 2_000_000_000;
const SUMMARY_BYTES: u64 = 1 << 10;
const MIN_VALUE_BYTES: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, ValueEnum)]
pub enum Shape {
    Pipeline,
    WideReductions,
    Stencil,
    TwoPass,
    Shuffle,
    LongSteps,
}

#[derive(Clone, Debug, Args, Serialize)]
pub struct Parameters {
    /// Multiplies the default step count and data size.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Approximate step count, with selections [default: 200000; 2000 for long-steps].
    #[arg(long)]
    steps: Option<usize>,
    /// Approximate total size of the inputs [default: 10GB].
    #[arg(long)]
    data_size: Option<ByteSize>,
    /// Mean computation of a step besides reading and writing, in units of about 1 µs
    /// [default: 150; 50000 for long-steps; 20000 for shuffle].
    #[arg(long)]
    work: Option<u32>,
}

impl Parameters {
    pub fn build_graph(&self, shape: Shape, seed: u64) -> Result<Graph> {
        let scale = self.scale;
        ensure!(scale > 0.0 && scale.is_finite(), "--scale is {scale}, not a positive number");
        let (full_step_count, work) = match shape {
            Shape::LongSteps => (FULL_STEP_COUNT / 100.0, 50_000),
            Shape::Shuffle => (FULL_STEP_COUNT, 20_000),
            _ => (FULL_STEP_COUNT, 150),
        };
        let step_count =
            self.steps.unwrap_or(MIN_STEP_COUNT.max((full_step_count * scale) as usize));
        ensure!(step_count >= MIN_STEP_COUNT, "--steps is {step_count}, below {MIN_STEP_COUNT}");
        let module_count = if shape == Shape::Pipeline { SHAPE_MODULES.len() } else { 2 };
        let mut builder = Builder {
            graph: Graph::new((0..module_count as u32).map(Source::ShapeModule).collect()),
            seed: mix_bits(seed, shape as u64),
            sample_count: 0,
            step_count,
            data_bytes: self.data_size.map_or((FULL_DATA_BYTES * scale) as u64, |size| size.0),
            mean_work: self.work.unwrap_or(work).into(),
        };
        match shape {
            Shape::Pipeline => builder.add_pipeline(),
            Shape::WideReductions => builder.add_wide_reductions(),
            Shape::Stencil => builder.add_stencil(),
            Shape::TwoPass => builder.add_two_passes(),
            Shape::Shuffle => builder.add_shuffle(),
            Shape::LongSteps => builder.add_long_steps(),
        }
        let max_bytes = builder.graph.inputs.iter().map(Source::get_size).max().unwrap_or(0);
        ensure!(
            max_bytes <= MAX_INPUT_BYTES,
            "an input has {max_bytes} bytes, above {MAX_INPUT_BYTES}; raise --steps or lower --data-size"
        );
        Ok(builder.graph)
    }
}

fn count_words(size_bytes: u64) -> usize {
    size_bytes.max(MIN_VALUE_BYTES) as usize / size_of::<u32>()
}

fn scale_size(size_bytes: u64, factor: f64) -> u64 {
    (size_bytes as f64 * factor) as u64
}

struct Builder {
    graph: Graph,
    seed: u64,
    sample_count: u64,
    step_count: usize,
    data_bytes: u64,
    mean_work: f64,
}

impl Builder {
    fn sample_range(&mut self, minimum: f64, maximum: f64) -> f64 {
        self.sample_count += 1;
        minimum + (maximum - minimum) * f64::from(sample_uniform(self.seed, self.sample_count))
    }

    /// Divides `total` into `count` Pareto-distributed parts that differ by up to `spread` times.
    fn divide_total(&mut self, total: u64, count: usize, spread: f64) -> Vec<u64> {
        let weights: Vec<f64> =
            (0..count).map(|_| self.sample_range(1.0, spread).recip()).collect();
        let weight_sum: f64 = weights.iter().sum();
        weights.iter().map(|weight| scale_size(total, weight / weight_sum)).collect()
    }

    fn describe_input(&self, size_bytes: u64) -> Source {
        let seed = mix_bits(!self.seed, self.graph.inputs.len() as u64);
        Source::Uniform { seed, length: count_words(size_bytes), minimum: 0.0, maximum: 1.0 }
    }

    fn add_input(&mut self, size_bytes: u64) -> Operand {
        self.graph.add_input(self.describe_input(size_bytes))
    }

    /// Adds an input that only final steps read.
    fn add_partition_input(&mut self, size_bytes: u64) -> Operand {
        let input = self.add_input(size_bytes);
        self.graph.end_partition();
        input
    }

    fn sample_work(&mut self) -> u64 {
        (self.mean_work * self.sample_range(0.5, 1.5)) as u64
    }

    fn add_step_with_work(
        &mut self,
        module: usize,
        operands: &[Operand],
        result_bytes: u64,
        work: u64,
    ) -> Operand {
        let arguments = format!("mix {work} {} {}", operands.len(), count_words(result_bytes));
        self.graph.add_module_step(module, Action::Kernel(arguments), operands.to_vec())
    }

    fn add_step(&mut self, module: usize, operands: &[Operand], result_bytes: u64) -> Operand {
        let work = self.sample_work();
        self.add_step_with_work(module, operands, result_bytes, work)
    }

    /// Adds a short step of module 1 whose small result depends on all of `operands`.
    fn add_output(&mut self, operands: &[Operand]) -> Operand {
        let output = self.add_step_with_work(1, operands, SUMMARY_BYTES, 0);
        self.graph.mark_last_step_as_output();
        output
    }

    /// Every input passes through the ten modules. Each stage has its own cost and result size,
    /// one stage reads a shared table, and one also reads the result of an earlier stage.
    fn add_pipeline(&mut self) {
        let stage_count = SHAPE_MODULES.len();
        let table = self.graph.add_shared_input(self.describe_input(64 << 10));
        let size_factors: Vec<f64> =
            (0..stage_count).map(|_| self.sample_range(0.05, 0.35)).collect();
        let stage_works = self.divide_total(self.mean_work as u64 * 10, stage_count, 8.0);
        let [table_stage, join_stage] =
            [1.0, 3.0].map(|minimum| self.sample_range(minimum, 9.0) as usize);
        let batch_length = self.sample_range(16.0, 64.0) as usize;
        let sizes = self.divide_total(self.data_bytes, self.step_count / stage_count, 8.0);
        for batch in sizes.chunks(batch_length) {
            let mut results = Vec::new();
            for &size_bytes in batch {
                let mut values = vec![self.add_input(size_bytes)];
                for stage in 0..stage_count {
                    let mut operands = vec![values[stage]];
                    operands.extend((stage == table_stage).then_some(table));
                    operands.extend((stage == join_stage).then(|| values[stage - 2]));
                    let result_bytes = scale_size(size_bytes, size_factors[stage]);
                    let work = scale_size(stage_works[stage], self.sample_range(0.5, 1.5));
                    values.push(self.add_step_with_work(stage, &operands, result_bytes, work));
                }
                results.push(values[stage_count]);
            }
            self.add_output(&results);
            self.graph.end_partition();
        }
    }

    /// Groups of mapped inputs, each of which two reducers read whole.
    fn add_wide_reductions(&mut self) {
        let mean_fan_in = (2.0 * (self.step_count as f64).sqrt()) as usize;
        let group_count = self.step_count / mean_fan_in;
        let input_count = self.step_count - 2 * group_count;
        let size_factor = self.sample_range(0.4, 0.8);
        let result_bytes = scale_size(self.data_bytes / input_count as u64, size_factor);
        let mut sizes = self.divide_total(self.data_bytes, input_count, 4.0).into_iter();
        let mut totals = Vec::new();
        for fan_in in self.divide_total(input_count as u64, group_count, 4.0) {
            let map_input = |size_bytes| {
                let input = self.add_input(size_bytes);
                self.add_step(0, &[input], result_bytes)
            };
            let values: Vec<Operand> =
                sizes.by_ref().take(fan_in as usize).map(map_input).collect();
            totals.push(self.add_step(0, &values, result_bytes));
            self.add_output(&values);
            self.graph.end_partition();
        }
        self.add_output(&totals);
    }

    /// A ring of tiles. At each level, a tile reads a new input, its state, and a byte range of the
    /// state of either neighbour. The level count and the width grow with the root of the step count.
    fn add_stencil(&mut self) {
        let relative_size = self.step_count as f64 / FULL_STEP_COUNT;
        let level_count = (FULL_LEVEL_COUNT * relative_size.sqrt()) as usize;
        let level_count = level_count.min(self.step_count / 9);
        let width = (self.step_count as f64 / (3 * level_count) as f64).round() as usize;
        let size_factor = self.sample_range(0.25, 0.5);
        let mut tiles = Vec::new();
        for tile_bytes in self.divide_total(self.data_bytes, width, 2.0) {
            let input_bytes = tile_bytes / level_count as u64;
            let inputs: Vec<Operand> =
                (0..level_count).map(|_| self.add_input(input_bytes)).collect();
            self.graph.end_partition();
            tiles.push((inputs, 4 * count_words(scale_size(input_bytes, size_factor))));
        }
        let mut states: Vec<Operand> = Vec::new();
        for level in 0..level_count {
            let mut select_halos = |(&state, (_, state_bytes)): (&Operand, &(_, usize))| {
                let length = 4 * count_words(*state_bytes as u64 / 32).min(state_bytes / 8);
                [0, state_bytes - length].map(|offset| {
                    self.graph.add_step(Action::SelectRange { offset, length }, vec![state])
                })
            };
            let halos: Vec<[Operand; 2]> =
                states.iter().zip(&tiles).map(&mut select_halos).collect();
            let update_tile = |(index, (inputs, state_bytes)): (usize, &(Vec<Operand>, usize))| {
                let mut operands = vec![inputs[level]];
                if level > 0 {
                    let [left, right] = [width - 1, 1].map(|shift| halos[(index + shift) % width]);
                    operands.extend([states[index], left[1], right[0]]);
                }
                self.add_step(0, &operands, *state_bytes as u64)
            };
            states = tiles.iter().enumerate().map(update_tile).collect();
        }
        self.add_output(&states);
    }

    /// Every decoded field stays live until a global statistic is known. The second pass then reads
    /// it, and for some fields also the input.
    fn add_two_passes(&mut self) {
        let fan_in = self.sample_range(16.0, 64.0) as usize;
        let [size_factor, reread_share] = [(); 2].map(|()| self.sample_range(0.25, 0.5));
        let sizes = self.divide_total(self.data_bytes, self.step_count / 3, 8.0);
        let inputs: Vec<Operand> =
            sizes.iter().map(|&size| self.add_partition_input(size)).collect();
        let (mut fields, mut summaries) = (Vec::new(), Vec::new());
        for (&input, &size_bytes) in inputs.iter().zip(&sizes) {
            let field = self.add_step(0, &[input], scale_size(size_bytes, size_factor));
            summaries.push(self.add_step(1, &[field], SUMMARY_BYTES));
            fields.push(field);
        }
        while summaries.len() > 1 {
            let merge_summaries = |group| self.add_step(1, group, SUMMARY_BYTES);
            summaries = summaries.chunks(fan_in).map(merge_summaries).collect();
        }
        let mut results = Vec::new();
        for index in 0..inputs.len() {
            let mut operands = vec![fields[index], summaries[0]];
            operands.extend((self.sample_range(0.0, 1.0) < reread_share).then_some(inputs[index]));
            results.push(self.add_step(0, &operands, sizes[index] / 16));
        }
        for group in results.chunks(fan_in) {
            self.add_output(group);
        }
    }

    /// Every merge selects one entry from the directory of every split. Merges have unequal shares.
    fn add_shuffle(&mut self) {
        let aspect_ratio = self.sample_range(0.7, 1.4);
        let split_count = ((self.step_count as f64).sqrt() * aspect_ratio) as usize;
        let merge_count = (self.step_count - split_count) / (split_count + 1);
        let result_bytes = scale_size(self.data_bytes, self.sample_range(0.4, 0.6));
        let merge_sizes = self.divide_total(result_bytes, merge_count, 4.0);
        let sizes = self.divide_total(self.data_bytes, split_count, 2.0);
        let inputs: Vec<Operand> =
            sizes.iter().map(|&size| self.add_partition_input(size)).collect();
        let mut directories = Vec::new();
        for (input, size_bytes) in inputs.into_iter().zip(sizes) {
            let share = size_bytes as f64 / self.data_bytes.max(1) as f64;
            let format_length = |&size| count_words(scale_size(size, share)).to_string();
            let lengths: Vec<String> = merge_sizes.iter().map(format_length).collect();
            let arguments = format!("split {} 1 {}", self.sample_work(), lengths.join(" "));
            directories.push(self.graph.add_step(Action::DirectoryKernel(arguments), vec![input]));
        }
        let mut results = Vec::new();
        for (entry, size_bytes) in merge_sizes.into_iter().enumerate() {
            let select_entry =
                |&directory| self.graph.add_step(Action::Select(entry), vec![directory]);
            let entries: Vec<Operand> = directories.iter().map(select_entry).collect();
            results.push(self.add_step(1, &entries, size_bytes / 64));
        }
        self.add_output(&results);
    }

    /// Independent chains of up to three steps. Step times differ by up to 50 times, and are
    /// unrelated to the input sizes.
    fn add_long_steps(&mut self) {
        let total_work = self.mean_work as u64 * self.step_count as u64;
        let works = self.divide_total(total_work, self.step_count, 50.0);
        let (mut remaining_works, mut chains) = (works.as_slice(), Vec::new());
        while !remaining_works.is_empty() {
            let length = remaining_works.len().min(self.sample_range(1.0, 4.0) as usize);
            chains.extend(remaining_works.split_off(..length));
        }
        for (chain, size_bytes) in
            chains.iter().zip(self.divide_total(self.data_bytes, chains.len(), 8.0))
        {
            let mut value = self.add_input(size_bytes);
            for (index, &work) in chain.iter().enumerate() {
                let is_last = index + 1 == chain.len();
                let result_bytes = if is_last { SUMMARY_BYTES } else { size_bytes / 4 };
                value = self.add_step_with_work(index % 2, &[value], result_bytes, work);
            }
            self.graph.mark_last_step_as_output();
            self.graph.end_partition();
        }
    }
}
