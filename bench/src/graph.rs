//! A workload's graph, independent of Hashfold's own types.
//!
//! A *partition* is a range of inputs and a range of steps that use only those inputs, each other
//! and the shared inputs. Partitions are uploaded and checked independently, on any host. The
//! shared inputs precede all partitions, and the *final steps*, which may use anything, follow them.

use crate::source::Source;
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operand {
    Input(usize),
    Step(usize),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// The kernel's name and parameters, separated by spaces.
    Kernel(String),
    /// A kernel whose result is a directory.
    DirectoryKernel(String),
    /// An entry of the directory in operand 0.
    Select(usize),
    /// A byte range of the blob in operand 0.
    SelectRange { offset: usize, length: usize },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// The input that holds a kernel's WebAssembly module.
    pub module: usize,
    pub action: Action,
    pub operands: Vec<Operand>,
    pub is_output: bool,
}

impl Step {
    /// The module and the kernel's name, or `None` for a selection.
    pub fn get_kernel(&self) -> Option<(usize, &str)> {
        let (Action::Kernel(arguments) | Action::DirectoryKernel(arguments)) = &self.action else {
            return None;
        };
        Some((self.module, arguments.split(' ').next()?))
    }

    /// The indexes of the steps among the operands.
    pub fn iterate_dependencies(&self) -> impl Iterator<Item = usize> {
        self.operands.iter().filter_map(|operand| match *operand {
            Operand::Step(index) => Some(index),
            Operand::Input(_) => None,
        })
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Partition {
    pub inputs: Range<usize>,
    pub steps: Range<usize>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Graph {
    pub inputs: Vec<Source>,
    pub steps: Vec<Step>,
    /// The modules are the first shared inputs.
    pub module_count: usize,
    pub shared_input_count: usize,
    pub partitions: Vec<Partition>,
    /// Whether an upload describes the steps that read its inputs.
    pub is_uploaded_with_steps: bool,
}

impl Default for Graph {
    fn default() -> Self {
        Self::new(vec![Source::Module])
    }
}

impl Graph {
    pub fn new(modules: Vec<Source>) -> Self {
        let (module_count, shared_input_count) = (modules.len(), modules.len());
        Self {
            inputs: modules,
            steps: vec![],
            module_count,
            shared_input_count,
            partitions: vec![],
            is_uploaded_with_steps: true,
        }
    }

    pub fn add_shared_input(&mut self, source: Source) -> Operand {
        assert_eq!(self.shared_input_count, self.inputs.len(), "shared inputs come first");
        self.shared_input_count += 1;
        self.add_input(source)
    }

    pub fn add_input(&mut self, source: Source) -> Operand {
        self.inputs.push(source);
        Operand::Input(self.inputs.len() - 1)
    }

    pub fn add_step(&mut self, action: Action, operands: Vec<Operand>) -> Operand {
        self.add_module_step(0, action, operands)
    }

    pub fn add_module_step(
        &mut self,
        module: usize,
        action: Action,
        operands: Vec<Operand>,
    ) -> Operand {
        self.steps.push(Step { module, action, operands, is_output: false });
        Operand::Step(self.steps.len() - 1)
    }

    pub fn add_kernel(&mut self, arguments: impl Into<String>, operands: &[Operand]) -> Operand {
        self.add_step(Action::Kernel(arguments.into()), operands.to_vec())
    }

    /// Adds a kernel whose one parameter is its operand count.
    pub fn add_variadic_kernel(&mut self, name: &str, operands: &[Operand]) -> Operand {
        self.add_kernel(format!("{name} {}", operands.len()), operands)
    }

    /// Adds `level_count` levels of a tree, depth first so that the checker frees values early.
    pub fn add_reduction(
        &mut self,
        name: &str,
        leaves: &[Operand],
        fan_in: usize,
        level_count: u32,
    ) -> Operand {
        let Some(lower_level_count) = level_count.checked_sub(1) else {
            assert_eq!(leaves.len(), 1, "too few levels for the leaves");
            return leaves[0];
        };
        let children: Vec<Operand> = leaves
            .chunks(fan_in.pow(lower_level_count))
            .map(|group| self.add_reduction(name, group, fan_in, lower_level_count))
            .collect();
        self.add_variadic_kernel(name, &children)
    }

    pub fn mark_last_step_as_output(&mut self) {
        self.steps.last_mut().expect("the graph has a step").is_output = true;
    }

    /// Makes a partition of everything added since the previous one.
    pub fn end_partition(&mut self) {
        let first_input =
            self.partitions.last().map_or(self.shared_input_count, |last| last.inputs.end);
        let (inputs, steps) = (first_input..self.inputs.len(), self.get_final_steps());
        self.partitions.push(Partition { inputs, steps });
    }

    /// For a selection from the kernel `split` of an input: that input, the part and the part count.
    pub fn find_input_part(&self, index: usize) -> Option<(usize, usize, usize)> {
        let Step { action: Action::Select(part_index), operands, .. } = &self.steps[index] else {
            return None;
        };
        let [Operand::Step(directory)] = operands[..] else { return None };
        let Step { action: Action::DirectoryKernel(arguments), operands, .. } =
            &self.steps[directory]
        else {
            return None;
        };
        let [Operand::Input(input)] = operands[..] else { return None };
        Some((input, *part_index, arguments.strip_prefix("split ")?.parse().ok()?))
    }

    pub fn get_final_steps(&self) -> Range<usize> {
        self.partitions.last().map_or(0, |last| last.steps.end)..self.steps.len()
    }
}

/// The number of levels that reduce `leaf_count` leaves to one.
pub fn count_levels(leaf_count: usize, fan_in: usize) -> u32 {
    (leaf_count.max(1) - 1).checked_ilog(fan_in).map_or(0, |level| level + 1)
}

/// One night's graph, and what differs from the previous night. On the first night, all of it does.
pub struct Night {
    pub graph: Graph,
    pub is_input_changed: Vec<bool>,
    /// Whether a step depends on a changed input.
    pub is_step_changed: Vec<bool>,
}

impl Night {
    /// `previous` must have the same shape as `graph`.
    pub fn new(graph: Graph, previous: Option<&Graph>) -> Self {
        let is_input_changed: Vec<bool> = (0..graph.inputs.len())
            .map(|index| previous.is_none_or(|old| old.inputs[index] != graph.inputs[index]))
            .collect();
        let mut is_step_changed: Vec<bool> = Vec::with_capacity(graph.steps.len());
        for step in &graph.steps {
            is_step_changed.push(step.operands.iter().any(|operand| match *operand {
                Operand::Input(index) => is_input_changed[index],
                Operand::Step(index) => is_step_changed[index],
            }));
        }
        Self { graph, is_input_changed, is_step_changed }
    }

    pub fn sum_changed_input_sizes(&self) -> u64 {
        let inputs = self.graph.inputs.iter().zip(&self.is_input_changed);
        inputs.filter(|(_, is_changed)| **is_changed).map(|(source, _)| source.get_size()).sum()
    }

    pub fn count_changed_steps(&self) -> u64 {
        self.is_step_changed.iter().filter(|is_changed| **is_changed).count() as u64
    }

    /// The most executions that this night may need.
    pub fn count_changed_kernels(&self) -> u64 {
        let steps = self.graph.steps.iter().zip(&self.is_step_changed);
        steps.filter(|(step, is_changed)| **is_changed && step.get_kernel().is_some()).count()
            as u64
    }
}
