//! Workloads with trivial kernels, which each isolate one graph shape.

use crate::graph::{Action, Graph, Operand, count_levels};
use crate::source::{Source, mix_bits};
use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use serde::Serialize;
use std::num::NonZeroUsize;

const COUNTER_SIZE: u64 = 8;
const FIELD_SIZE: u64 = 4 << 10;

fn describe_array(seed: u64, index: usize, size: u64) -> Source {
    let length = (size as usize / size_of::<f32>()).max(1);
    Source::Uniform { seed: mix_bits(seed, index as u64), length, minimum: 0.0, maximum: 1.0 }
}

/// Each array is its own partition, so any shard can upload it.
fn add_arrays(graph: &mut Graph, seed: u64, count: usize, size: u64) -> Vec<Operand> {
    let add_array = |index| {
        let array = graph.add_input(describe_array(seed, index, size));
        graph.end_partition();
        array
    };
    (0..count).map(add_array).collect()
}

/// `step_count` steps for each of `modules`.
pub fn build_independent_steps(seed: u64, modules: &[Source], step_count: usize) -> Graph {
    let mut graph = Graph::new(modules.to_vec());
    for index in 0..step_count * modules.len() {
        let module = index % modules.len();
        let arguments = if modules[module] == Source::Module { "increment" } else { "mix 0 1 2" };
        let counter = graph.add_input(describe_array(seed, index, COUNTER_SIZE));
        graph.add_module_step(module, Action::Kernel(arguments.into()), vec![counter]);
        graph.mark_last_step_as_output();
        graph.end_partition();
    }
    graph
}

#[derive(Clone, Debug, Args, Serialize)]
pub struct ChainParameters {
    #[arg(long, default_value = "500")]
    steps: NonZeroUsize,
}

impl ChainParameters {
    pub fn build_graph(&self, seed: u64) -> Graph {
        let mut graph = Graph::default();
        let mut counter = graph.add_shared_input(describe_array(seed, 0, COUNTER_SIZE));
        for _ in 0..self.steps.get() {
            counter = graph.add_kernel("increment", &[counter]);
        }
        graph.mark_last_step_as_output();
        graph
    }
}

#[derive(Clone, Debug, Args, Serialize)]
pub struct ReduceParameters {
    #[arg(long, default_value = "2000")]
    inputs: NonZeroUsize,
    #[arg(long, default_value = "64KiB")]
    input_size: ByteSize,
    /// Fan-in of a fixed-shape tree. Without it, one step reads every input.
    #[arg(long)]
    fan_in: Option<usize>,
}

impl ReduceParameters {
    pub fn build_graph(&self, seed: u64) -> Result<Graph> {
        let mut graph = Graph::default();
        let mut arrays = add_arrays(&mut graph, seed, self.inputs.get(), self.input_size.as_u64());
        if let Some(fan_in) = self.fan_in {
            ensure!(fan_in >= 2, "--fan-in is {fan_in}, but must be at least 2");
            let level_count = count_levels(arrays.len(), fan_in);
            arrays = vec![graph.add_reduction("sum", &arrays, fan_in, level_count)];
        }
        graph.add_variadic_kernel("total", &arrays);
        graph.mark_last_step_as_output();
        Ok(graph)
    }
}

#[derive(Clone, Debug, Args, Serialize)]
pub struct BroadcastParameters {
    #[arg(long, default_value = "2000")]
    steps: NonZeroUsize,
    #[arg(long, default_value = "256MiB")]
    input_size: ByteSize,
    /// Makes each step regrid 4 KiB with its own range of the input, in this many passes. A million
    /// take about 0.4 s. Without it, the input's holders finish before other nodes have a copy.
    #[arg(long)]
    work: Option<u32>,
    /// Makes each step read the whole input.
    #[arg(long, conflicts_with = "work")]
    read_all: bool,
}

impl BroadcastParameters {
    pub fn build_graph(&self, seed: u64) -> Graph {
        let mut graph = Graph::default();
        let array = graph.add_shared_input(describe_array(seed, 0, self.input_size.as_u64()));
        let stride = self.input_size.as_u64() as usize / size_of::<f32>() / self.steps.get();
        let field = (self.work.is_some() || self.read_all)
            .then(|| graph.add_shared_input(describe_array(seed, 1, FIELD_SIZE)));
        for index in 0..self.steps.get() {
            match (field, self.work) {
                (Some(field), Some(work)) => {
                    graph.add_kernel(format!("regrid {} {work}", index * stride), &[field, array])
                }
                (Some(weights), None) => {
                    graph.add_kernel(format!("regions {index}"), &[array, array, weights])
                }
                (None, _) => graph.add_kernel(format!("element {index}"), &[array]),
            };
            graph.mark_last_step_as_output();
            graph.end_partition();
        }
        graph
    }
}

#[derive(Clone, Debug, Args, Serialize)]
pub struct AllToAllParameters {
    #[arg(long, default_value = "500")]
    splits: NonZeroUsize,
    #[arg(long, default_value = "100")]
    merges: NonZeroUsize,
    /// Size of the entry that one merge selects from one split.
    #[arg(long, default_value = "4KiB")]
    entry_size: ByteSize,
    /// Makes a merge concatenate its entries instead of adding them, so that the outputs are as
    /// large as the inputs.
    #[arg(long)]
    concatenate: bool,
}

impl AllToAllParameters {
    pub fn build_graph(&self, seed: u64) -> Graph {
        let toolbox = self.concatenate.then_some(Source::Toolbox);
        let mut graph = Graph::new([Source::Module].into_iter().chain(toolbox).collect());
        let merge_count = self.merges.get();
        let input_size = self.entry_size.as_u64().max(1).next_multiple_of(4) * merge_count as u64;
        let split = Action::DirectoryKernel(format!("split {merge_count}"));
        let add_split = |index| {
            let array = graph.add_input(describe_array(seed, index, input_size));
            let directory = graph.add_step(split.clone(), vec![array]);
            graph.end_partition();
            directory
        };
        let directories: Vec<Operand> = (0..self.splits.get()).map(add_split).collect();
        for entry in 0..merge_count {
            let select_entry = |&directory| graph.add_step(Action::Select(entry), vec![directory]);
            let entries: Vec<Operand> = directories.iter().map(select_entry).collect();
            match self.concatenate {
                true => graph.add_module_step(1, Action::Kernel("concatenate".into()), entries),
                false => graph.add_variadic_kernel("sum", &entries),
            };
            graph.mark_last_step_as_output();
        }
        graph
    }
}
