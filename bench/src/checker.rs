//! Evaluates a graph natively, which yields the expected results and the cost of the work itself.
//!
//! A value is dropped after its last use, and inputs and their parts are generated when they are opened,
//! so memory grows only with the other live intermediates.

use crate::graph::{Action, Night, Operand, Partition};
use crate::sandboxed;
use crate::source::{Source, mix_bits};
use anyhow::{Context, Result, bail};
use benchmark_kernels::Environment;
use blake3::Hash;
use bytes::Bytes;
use hashfold_model::ResultMode;
use nix::time::ClockId;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::io::{self, Cursor};
use std::sync::OnceLock;
use std::time::Duration;

/// About this many steps of each kernel also run as WebAssembly.
const WASM_SAMPLE_COUNT: u64 = 64;
/// A WebAssembly execution needs all its operands in memory.
const MAX_SAMPLE_OPERAND_BYTES: u64 = 256 << 20;

/// One element for a blob, or the entries of a directory.
type Value = Vec<Bytes>;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StepCost {
    /// CPU time of the native kernel and of hashing its result.
    pub native_time: Duration,
    /// The same as WebAssembly, if the step is in the sample.
    pub wasm_time: Option<Duration>,
    pub operand_bytes: u64,
    pub result_bytes: u64,
}

/// The result of evaluating some of a graph's steps. Maps are keyed by step index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Evaluation {
    /// The values that steps not yet evaluated use.
    pub values: BTreeMap<usize, Value>,
    pub output_hashes: BTreeMap<usize, Hash>,
    /// Only of the night's changed kernels.
    pub costs: BTreeMap<usize, StepCost>,
}

impl Evaluation {
    /// Adds the evaluation of other steps.
    pub fn merge_evaluation(mut self, other: Self) -> Self {
        self.values.extend(other.values);
        self.output_hashes.extend(other.output_hashes);
        self.costs.extend(other.costs);
        self
    }

    pub fn sum_result_sizes(&self) -> u64 {
        self.costs.values().map(|cost| cost.result_bytes).sum()
    }
}

/// Unlike wall time, this excludes the time that other processes take on a shared machine.
pub fn read_thread_cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("the thread CPU clock exists").into()
}

pub struct Checker<'a> {
    night: &'a Night,
    time_factor: f64,
    use_counts: Vec<u32>,
    kernel_step_counts: HashMap<(usize, &'a str), u64>,
    shared_inputs: Vec<OnceLock<Bytes>>,
}

impl<'a> Checker<'a> {
    /// `time_factor` multiplies the measured times.
    pub fn new(night: &'a Night, time_factor: f64) -> Result<Self> {
        let graph = &night.graph;
        let mut use_counts = vec![0; graph.steps.len()];
        let mut kernel_step_counts = HashMap::new();
        for (index, (step, &is_changed)) in
            graph.steps.iter().zip(&night.is_step_changed).enumerate()
        {
            if graph.find_input_part(index).is_none() {
                step.iterate_dependencies().for_each(|used| use_counts[used] += 1);
            }
            if let Some(kernel) = step.get_kernel() {
                *kernel_step_counts.entry(kernel).or_default() += u64::from(is_changed);
            }
        }
        for module in &graph.inputs[..graph.module_count] {
            sandboxed::compile_module(module.generate_bytes())?;
        }
        let shared_inputs = vec![OnceLock::new(); graph.shared_input_count];
        Ok(Self { night, time_factor, use_counts, kernel_step_counts, shared_inputs })
    }

    /// Evaluates those of `partitions` that have a changed step.
    pub fn evaluate_partitions(&self, partitions: &[Partition]) -> Result<Evaluation> {
        partitions
            .par_iter()
            .filter(|partition| self.night.is_step_changed[partition.steps.clone()].contains(&true))
            .map(|partition| {
                let levels = partition.steps.clone().map(|index| vec![index]);
                self.evaluate_levels(levels, Evaluation::default())
            })
            .try_reduce(Evaluation::default, |left, right| Ok(left.merge_evaluation(right)))
    }

    /// `evaluation` covers every partition.
    pub fn evaluate_final_steps(&self, evaluation: Evaluation) -> Result<Evaluation> {
        let graph = &self.night.graph;
        let mut depths = vec![0; graph.steps.len()];
        let mut levels: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
        for index in graph.get_final_steps() {
            let operand_depths = graph.steps[index].iterate_dependencies().map(|used| depths[used]);
            depths[index] = 1 + operand_depths.max().unwrap_or(0);
            levels.entry(depths[index]).or_default().push(index);
        }
        self.evaluate_levels(levels.into_values(), evaluation)
    }

    /// The steps of a level are independent, and run in parallel.
    fn evaluate_levels(
        &self,
        levels: impl Iterator<Item = Vec<usize>>,
        mut evaluation: Evaluation,
    ) -> Result<Evaluation> {
        let mut remaining_use_counts = HashMap::new();
        for mut level in levels {
            level.retain(|index| self.night.graph.find_input_part(*index).is_none());
            let evaluate_step = |&index: &usize| {
                crate::check_interruption()?;
                self.evaluate_step(index, &evaluation.values)
                    .with_context(|| format!("native evaluation of step {index} failed"))
            };
            for result in level.par_iter().map(evaluate_step).collect::<Result<Vec<_>>>()? {
                let StepResult { index, value, output_hash, cost } = result;
                for used in self.night.graph.steps[index].iterate_dependencies() {
                    let count = remaining_use_counts.entry(used).or_insert(self.use_counts[used]);
                    *count -= 1;
                    if *count == 0 {
                        evaluation.values.remove(&used);
                    }
                }
                evaluation.values.extend((self.use_counts[index] > 0).then_some((index, value)));
                evaluation.output_hashes.extend(output_hash.map(|hash| (index, hash)));
                evaluation.costs.extend(cost.map(|cost| (index, cost)));
            }
        }
        Ok(evaluation)
    }

    fn evaluate_step(&self, index: usize, values: &BTreeMap<usize, Value>) -> Result<StepResult> {
        let step = &self.night.graph.steps[index];
        let create_selection =
            |bytes| Ok(StepResult { index, value: vec![bytes], output_hash: None, cost: None });
        let (arguments, result_mode) = match (&step.action, step.operands.as_slice()) {
            (Action::Kernel(arguments), _) => (arguments, ResultMode::Stdout),
            (Action::DirectoryKernel(arguments), _) => (arguments, ResultMode::Directory),
            (Action::Select(entry), [Operand::Step(directory)]) => {
                return create_selection(values[directory][*entry].clone());
            }
            (&Action::SelectRange { offset, length }, [Operand::Step(blob)]) => {
                return create_selection(values[blob][0].slice(offset..offset + length));
            }
            (_, operands) => bail!("cannot select from {operands:?}"),
        };

        let load_operand = |position: usize| match *step.operands.get(position)? {
            Operand::Step(used) => match self.night.graph.find_input_part(used) {
                Some((input, part_index, part_count)) => {
                    Some(self.night.graph.inputs[input].generate_part(part_index, part_count))
                }
                None => Some(values.get(&used)?[0].clone()),
            },
            Operand::Input(input) => Some(self.generate_input(input)),
        };
        let module = self.night.graph.inputs[step.module];
        let (value, hash, mut cost) = run_natively(module, arguments, &load_operand)?;
        let is_changed = self.night.is_step_changed[index];
        if is_changed && self.is_sampled(index) && cost.operand_bytes <= MAX_SAMPLE_OPERAND_BYTES {
            let inputs = (0..).map_while(load_operand).collect();
            let module = module.generate_bytes();
            let time = sandboxed::measure_execution(module, arguments, inputs, result_mode)?;
            cost.wasm_time = Some(time.mul_f64(self.time_factor));
        }
        cost.native_time = cost.native_time.mul_f64(self.time_factor);
        let (output_hash, cost) = (step.is_output.then_some(hash), is_changed.then_some(cost));
        let value = if self.use_counts[index] > 0 { value } else { Value::new() };
        Ok(StepResult { index, value, output_hash, cost })
    }

    fn is_sampled(&self, index: usize) -> bool {
        self.night.graph.steps[index].get_kernel().is_some_and(|kernel| {
            mix_bits(0, index as u64) % self.kernel_step_counts[&kernel] < WASM_SAMPLE_COUNT
        })
    }

    fn generate_input(&self, index: usize) -> Bytes {
        let generate_bytes = || self.night.graph.inputs[index].generate_bytes();
        let shared_input = self.shared_inputs.get(index);
        shared_input.map_or_else(generate_bytes, |cell| cell.get_or_init(generate_bytes).clone())
    }
}

struct StepResult {
    index: usize,
    value: Value,
    output_hash: Option<Hash>,
    cost: Option<StepCost>,
}

/// Returns the kernel's result, the hash of its first blob, and its cost without `load_operand`.
pub fn run_natively(
    module: Source,
    arguments: &str,
    load_operand: &dyn Fn(usize) -> Option<Bytes>,
) -> Result<(Value, Hash, StepCost)> {
    let mut environment = NativeEnvironment {
        load_operand,
        operand_bytes: 0,
        loading_time: Duration::ZERO,
        output: Vec::new(),
        entries: Vec::new(),
    };
    let initial_cpu_time = read_thread_cpu_time();
    match module {
        Source::ShapeModule(variant) => {
            shape_kernels::run_kernel(variant, arguments.split(' '), &mut environment)?
        }
        Source::Toolbox => concatenate_inputs(&mut environment)?,
        _ => benchmark_kernels::run_kernel(arguments.split(' '), &mut environment)?,
    }
    let NativeEnvironment { operand_bytes, loading_time, output, entries, .. } = environment;
    let blobs = if entries.is_empty() { vec![output.into()] } else { entries };
    let hashes: Vec<Hash> = blobs.iter().map(|blob| blake3::hash(blob)).collect();
    let native_time = read_thread_cpu_time() - initial_cpu_time - loading_time;
    let result_bytes = blobs.iter().map(|blob| blob.len() as u64).sum();
    Ok((blobs, hashes[0], StepCost { native_time, wasm_time: None, operand_bytes, result_bytes }))
}

fn concatenate_inputs(environment: &mut NativeEnvironment<'_>) -> io::Result<()> {
    let mut index = 0;
    while let Ok(input) = environment.open_input(index) {
        environment.write_output(input.get_ref())?;
        index += 1;
    }
    Ok(())
}

struct NativeEnvironment<'a> {
    load_operand: &'a dyn Fn(usize) -> Option<Bytes>,
    operand_bytes: u64,
    loading_time: Duration,
    output: Vec<u8>,
    entries: Vec<Bytes>,
}

impl Environment for NativeEnvironment<'_> {
    type Input = Cursor<Bytes>;

    fn open_input(&mut self, index: usize) -> io::Result<Self::Input> {
        let initial_cpu_time = read_thread_cpu_time();
        let bytes = (self.load_operand)(index).ok_or(io::ErrorKind::NotFound)?;
        self.loading_time += read_thread_cpu_time() - initial_cpu_time;
        self.operand_bytes += bytes.len() as u64;
        Ok(Cursor::new(bytes))
    }

    fn write_output(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.output.extend_from_slice(bytes);
        Ok(())
    }

    fn write_entry(&mut self, _index: usize, bytes: &[u8]) -> io::Result<()> {
        self.entries.push(Bytes::copy_from_slice(bytes));
        Ok(())
    }
}
