//! Evaluates a graph natively, which yields the expected results and the cost of the work itself.
//!
//! A value is dropped after its last use, and inputs are generated when they are opened, so memory
//! does not grow with the data size.

use crate::graph::{Action, Night, Operand, Partition};
use anyhow::{Context, Result, bail};
use benchmark_kernels::{Environment, run_kernel};
use blake3::Hash;
use bytes::Bytes;
use nix::time::ClockId;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::io::{self, Cursor};
use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Value {
    /// One element for a blob, or the entries of a directory.
    blobs: Vec<Bytes>,
    /// When the value is ready, given unlimited cores and free transfers.
    finish_time: Duration,
}

/// The result of evaluating some of a graph's steps. Costs count only the night's changed steps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Evaluation {
    /// The values that steps not yet evaluated use, by step index.
    pub values: BTreeMap<usize, Value>,
    /// By step index.
    pub output_hashes: BTreeMap<usize, Hash>,
    /// CPU time of the kernels and of hashing their results.
    pub cpu_time: Duration,
    pub critical_path: Duration,
    /// The most bytes that one step mounts.
    pub max_operand_bytes: u64,
}

impl Evaluation {
    /// Adds the evaluation of other steps.
    pub fn merge_evaluation(mut self, other: Self) -> Self {
        self.values.extend(other.values);
        self.output_hashes.extend(other.output_hashes);
        self.cpu_time += other.cpu_time;
        self.critical_path = self.critical_path.max(other.critical_path);
        self.max_operand_bytes = self.max_operand_bytes.max(other.max_operand_bytes);
        self
    }

    /// The values and hashes as a later night finds them: already computed.
    pub fn clear_costs(mut self) -> Self {
        self.values.values_mut().for_each(|value| value.finish_time = Duration::ZERO);
        Self { values: self.values, output_hashes: self.output_hashes, ..Self::default() }
    }
}

/// Unlike wall time, this excludes the time that other processes take on a shared machine.
pub fn read_thread_cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("the thread CPU clock exists").into()
}

pub struct Checker<'a> {
    night: &'a Night,
    use_counts: Vec<u32>,
    shared_inputs: Vec<OnceLock<Bytes>>,
}

impl<'a> Checker<'a> {
    pub fn new(night: &'a Night) -> Self {
        let mut use_counts = vec![0; night.graph.steps.len()];
        for operand in night.graph.steps.iter().flat_map(|step| &step.operands) {
            if let Operand::Step(index) = *operand {
                use_counts[index] += 1;
            }
        }
        let shared_inputs = vec![OnceLock::new(); night.graph.shared_input_count];
        Self { night, use_counts, shared_inputs }
    }

    /// Evaluates those of `partitions` that have a changed step.
    pub fn evaluate_partitions(&self, partitions: &[Partition]) -> Result<Evaluation> {
        partitions
            .par_iter()
            .filter(|partition| self.night.is_step_changed[partition.steps.clone()].contains(&true))
            .map(|partition| self.evaluate_steps(partition.steps.clone(), Evaluation::default()))
            .try_reduce(Evaluation::default, |left, right| Ok(left.merge_evaluation(right)))
    }

    /// `evaluation` covers every partition.
    pub fn evaluate_final_steps(&self, evaluation: Evaluation) -> Result<Evaluation> {
        self.evaluate_steps(self.night.graph.get_final_steps(), evaluation)
    }

    fn evaluate_steps(
        &self,
        steps: Range<usize>,
        mut evaluation: Evaluation,
    ) -> Result<Evaluation> {
        let mut remaining_use_counts = HashMap::new();
        for index in steps {
            crate::check_interruption()?;
            let value = self
                .evaluate_step(index, &mut evaluation)
                .with_context(|| format!("native evaluation of step {index} failed"))?;
            for operand in &self.night.graph.steps[index].operands {
                if let Operand::Step(used) = *operand {
                    let count = remaining_use_counts.entry(used).or_insert(self.use_counts[used]);
                    *count -= 1;
                    if *count == 0 {
                        evaluation.values.remove(&used);
                    }
                }
            }
            if self.use_counts[index] > 0 {
                evaluation.values.insert(index, value);
            }
        }
        Ok(evaluation)
    }

    fn evaluate_step(&self, index: usize, evaluation: &mut Evaluation) -> Result<Value> {
        let step = &self.night.graph.steps[index];
        let mut start_time = Duration::ZERO;
        for operand in &step.operands {
            if let Operand::Step(used) = operand {
                let value = evaluation.values.get(used).context("an operand has no value")?;
                start_time = start_time.max(value.finish_time);
            }
        }
        let arguments = match (&step.action, step.operands.as_slice()) {
            (Action::Kernel(arguments) | Action::DirectoryKernel(arguments), _) => arguments,
            (Action::Select(entry), [Operand::Step(directory)]) => {
                let blobs = vec![evaluation.values[directory].blobs[*entry].clone()];
                return Ok(Value { blobs, finish_time: start_time });
            }
            (Action::Select(_), operands) => bail!("cannot select from {operands:?}"),
        };

        let mut environment = NativeEnvironment {
            checker: self,
            values: &evaluation.values,
            operands: &step.operands,
            operand_bytes: 0,
            generation_time: Duration::ZERO,
            output: Vec::new(),
            entries: Vec::new(),
        };
        let initial_cpu_time = read_thread_cpu_time();
        run_kernel(arguments.split(' '), &mut environment)?;
        let NativeEnvironment { operand_bytes, generation_time, output, entries, .. } = environment;
        let blobs = if entries.is_empty() { vec![output.into()] } else { entries };
        let hashes: Vec<Hash> = blobs.iter().map(|blob| blake3::hash(blob)).collect();
        let cpu_time = read_thread_cpu_time() - initial_cpu_time - generation_time;

        if step.is_output {
            evaluation.output_hashes.insert(index, hashes[0]);
        }
        if !self.night.is_step_changed[index] {
            return Ok(Value { blobs, finish_time: Duration::ZERO });
        }
        let finish_time = start_time + cpu_time;
        evaluation.cpu_time += cpu_time;
        evaluation.critical_path = evaluation.critical_path.max(finish_time);
        evaluation.max_operand_bytes = evaluation.max_operand_bytes.max(operand_bytes);
        Ok(Value { blobs, finish_time })
    }

    fn generate_input(&self, index: usize) -> Bytes {
        let generate_bytes = || self.night.graph.inputs[index].generate_bytes();
        let shared_input = self.shared_inputs.get(index);
        shared_input.map_or_else(generate_bytes, |cell| cell.get_or_init(generate_bytes).clone())
    }
}

struct NativeEnvironment<'a> {
    checker: &'a Checker<'a>,
    values: &'a BTreeMap<usize, Value>,
    operands: &'a [Operand],
    operand_bytes: u64,
    generation_time: Duration,
    output: Vec<u8>,
    entries: Vec<Bytes>,
}

impl Environment for NativeEnvironment<'_> {
    type Input = Cursor<Bytes>;

    fn open_input(&mut self, index: usize) -> io::Result<Self::Input> {
        let bytes = match *self.operands.get(index).ok_or(io::ErrorKind::NotFound)? {
            Operand::Step(step) => self.values[&step].blobs[0].clone(),
            Operand::Input(input) => {
                let initial_cpu_time = read_thread_cpu_time();
                let bytes = self.checker.generate_input(input);
                self.generation_time += read_thread_cpu_time() - initial_cpu_time;
                bytes
            }
        };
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
