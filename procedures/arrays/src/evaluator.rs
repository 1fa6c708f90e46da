//! Evaluates an expression one short row at a time, so that its intermediates stay in the cache.

use crate::chunks::RecentChunks;
use crate::grouping::{Grouping, RowTargets, Scatterer};
use crate::host::read_input;
use crate::operators::{GROUP_LENGTH, holds_for_all};
use crate::program::{Expression, Instruction, Output, Register};
use crate::reader::{Reader, Row};
use crate::reducers::{Accumulator, Destination};
use anyhow::{Result, ensure};
use std::collections::BTreeSet;
use std::io::Write;
use wide::f64x4;

const MAX_ROW_LENGTH: usize = 512;
/// A shorter row costs more in interpretation than a longer one loses by not being contiguous.
const MIN_ROW_LENGTH: usize = 16;

struct Slot<'a> {
    values: Vec<f64>,
    /// The number of the row that `values` holds.
    row_number: Option<u64>,
    reader: Option<Reader<'a>>,
    table: Vec<f64>,
    /// The result of [`list_dependencies`], or empty until it is needed.
    schedule: Vec<Register>,
    /// How many values a suspended `Choose` has copied.
    chosen_count: usize,
}

struct Evaluator<'a> {
    instructions: &'a [Instruction],
    slots: Vec<Slot<'a>>,
    recent_chunks: RecentChunks<'a>,
    row_number: u64,
    /// Registers whose schedules are to run, each with the index to resume at. Recursion would
    /// overflow the stack on a long chain of instructions.
    pending_schedules: Vec<(Register, usize)>,
}

/// Results of the first output may already be written to `stream`.
pub fn evaluate_expression(
    mut expression: Expression,
    grouping: Option<Grouping>,
    outputs: &[Output],
    stream: &mut dyn Write,
) -> Result<Vec<Accumulator>> {
    // A last axis of length 1 gives a zero-dimensional expression its row.
    expression.shape.push(1);
    let (outer_axes, row_axis) = choose_loop_order(&expression);
    let group_count = grouping.map(|Grouping { labels, sections }| {
        if let Some(labels) = labels {
            expression.results.push(expression.instructions.len());
            expression.instructions.push(Instruction::Read(labels));
        }
        sections.iter().map(|section| section.group_count).sum::<usize>()
    });
    let Expression { shape, reduced_axes, instructions, results } = &expression;
    let (result_strides, result_count) =
        compute_strides(shape, |axis| !reduced_axes.contains(&axis));
    let (sample_strides, sample_count) =
        compute_strides(shape, |axis| reduced_axes.contains(&axis));
    // A step of one of these outermost loops completes a segment of consecutive results.
    let kept_axes =
        (0..shape.len()).filter(|axis| shape[*axis] > 1 && !reduced_axes.contains(axis));
    let segment_axes: Vec<usize> = kept_axes
        .zip(&outer_axes)
        .map_while(|(kept, &outer)| (kept == outer).then_some(kept))
        .collect();
    let segment_length =
        segment_axes.last().map_or(result_count, |&axis| result_strides[axis].min(result_count));
    let total_count = result_count * group_count.unwrap_or(1);
    let create_accumulator =
        |output| Accumulator::new(output, total_count, segment_length, sample_count);
    let mut accumulators: Vec<Accumulator> = outputs.iter().map(create_accumulator).collect();
    if shape.contains(&0) {
        return Ok(accumulators);
    }

    let mut evaluator = Evaluator::new(instructions, row_axis)?;
    let mut scatterer = group_count
        .map(|count| Scatterer::new(count, result_count, result_strides[row_axis], MAX_ROW_LENGTH));
    let mut position = vec![0; shape.len()];
    loop {
        for start in (0..shape[row_axis]).step_by(MAX_ROW_LENGTH) {
            position[row_axis] = start;
            let length = MAX_ROW_LENGTH.min(shape[row_axis] - start);
            let row = Row { position: &position, length };
            let [destination, sample] =
                [&result_strides, &sample_strides].map(|strides| Destination {
                    start: position.iter().zip(strides).map(|(index, stride)| index * stride).sum(),
                    stride: strides[row_axis],
                });
            evaluator.row_number += 1;
            let targets = match (&mut scatterer, results.last()) {
                (Some(scatterer), Some(&labels)) => {
                    evaluator.compute_register(labels, &row)?;
                    scatterer.locate_row(destination, &evaluator.slots[labels].values, length)
                }
                _ => RowTargets::Even(destination),
            };
            if matches!(targets, RowTargets::None) {
                continue;
            }
            for (accumulator, &register) in accumulators.iter_mut().zip(results) {
                evaluator.compute_register(register, &row)?;
                let values = &evaluator.slots[register].values;
                match targets {
                    RowTargets::Even(destination) => {
                        accumulator.add_row(destination, sample, values, length);
                    }
                    RowTargets::Scattered(targets) => accumulator.scatter_row(targets, values)?,
                    RowTargets::None => {}
                }
            }
        }
        let Some(level) = outer_axes.iter().rposition(|&axis| position[axis] + 1 < shape[axis])
        else {
            return Ok(accumulators);
        };
        position[outer_axes[level]] += 1;
        outer_axes[level + 1..].iter().for_each(|&axis| position[axis] = 0);
        if level < segment_axes.len() {
            let mut stream = Some(&mut *stream);
            for accumulator in &mut accumulators {
                accumulator.finish_segment(stream.take().map(|stream| stream as _))?;
            }
        }
        if level == 0 {
            let readers = evaluator.slots.iter_mut().filter_map(|slot| slot.reader.as_mut());
            readers.for_each(|reader| reader.chunks.evict_unused_chunks());
        }
    }
}

/// The C-order strides of the selected axes, with 0 for the others, and their element count.
fn compute_strides(shape: &[usize], is_selected: impl Fn(usize) -> bool) -> (Vec<usize>, usize) {
    let (mut strides, mut count) = (vec![0; shape.len()], 1);
    for axis in (0..shape.len()).rev().filter(|&axis| is_selected(axis)) {
        strides[axis] = count;
        count *= shape[axis];
    }
    (strides, count)
}

/// Returns the outer axes, outermost first, and the row axis. They follow the storage order of the
/// largest array, so that its chunks are read once and sequentially.
fn choose_loop_order(expression: &Expression) -> (Vec<usize>, usize) {
    let Expression { shape, instructions, .. } = expression;
    let arrays = instructions.iter().filter_map(|instruction| match instruction {
        Instruction::Read(array) => Some(array),
        _ => None,
    });
    let largest_array = arrays.max_by_key(|array| {
        let lengths = array.axes.iter().map(|axis| axis.chunk_lengths.iter().sum::<usize>() as u64);
        lengths.product::<u64>()
    });
    let stored_axes = largest_array.map_or(&[][..], |array| &array.axes);
    let mut axes: Vec<usize> = (0..shape.len()).filter(|&axis| shape[axis] > 1).collect();
    axes.sort_by_key(|&axis| {
        stored_axes
            .iter()
            .rposition(|stored| stored.strides.get(axis).is_some_and(|stride| *stride != 0))
    });
    let row_level = (0..axes.len()).max_by_key(|&level| shape[axes[level]].min(MIN_ROW_LENGTH));
    let row_axis = row_level.map_or(0, |level| axes.remove(level));
    (axes, row_axis)
}

/// The instructions that `root` needs on every row, itself included, in an order of execution.
/// Scalars need none, and the choices of a `Choose` depend on the row.
fn list_dependencies(instructions: &[Instruction], root: Register) -> Vec<Register> {
    let (mut registers, mut unvisited) = (BTreeSet::new(), vec![root]);
    while let Some(register) = unvisited.pop() {
        let operands = match &instructions[register] {
            Instruction::Scalar(_) => continue,
            Instruction::Read(_) => &[][..],
            Instruction::Apply(_, operands) => operands,
            Instruction::Cast(_, operand)
            | Instruction::LookUp(_, _, operand)
            | Instruction::Choose(operand, _) => std::slice::from_ref(operand),
        };
        if registers.insert(register) {
            unvisited.extend(operands);
        }
    }
    registers.insert(root);
    registers.into_iter().collect()
}

impl<'a> Evaluator<'a> {
    fn new(instructions: &'a [Instruction], row_axis: usize) -> Result<Self> {
        let create_slot = |instruction: &'a Instruction| {
            let (initial_value, reader) = match instruction {
                Instruction::Scalar(number) => (number.0, None),
                Instruction::Read(array) => (0.0, Some(Reader::new(array, row_axis)?)),
                _ => (0.0, None),
            };
            let table = match instruction {
                Instruction::LookUp(_, input, _) => read_input(*input)?
                    .as_chunks()
                    .0
                    .iter()
                    .map(|x| f64::from_le_bytes(*x))
                    .collect(),
                _ => Vec::new(),
            };
            Ok(Slot {
                values: vec![initial_value; MAX_ROW_LENGTH],
                row_number: None,
                reader,
                table,
                schedule: Vec::new(),
                chosen_count: 0,
            })
        };
        let slots = instructions.iter().map(create_slot).collect::<Result<_>>()?;
        Ok(Self {
            instructions,
            slots,
            recent_chunks: RecentChunks::default(),
            row_number: 0,
            pending_schedules: Vec::new(),
        })
    }

    fn compute_register(&mut self, register: Register, row: &Row<'_>) -> Result<()> {
        self.pending_schedules.push((register, 0));
        while let Some((root, start)) = self.pending_schedules.pop() {
            let mut schedule = std::mem::take(&mut self.slots[root].schedule);
            if schedule.is_empty() {
                schedule = list_dependencies(self.instructions, root);
            }
            for (index, &register) in schedule.iter().enumerate().skip(start) {
                if self.is_computed(register) {
                    continue;
                }
                if let Some(choice) = self.execute_instruction(register, row)? {
                    self.pending_schedules.extend([(root, index), (choice, 0)]);
                    break;
                }
            }
            self.slots[root].schedule = schedule;
        }
        Ok(())
    }

    fn is_computed(&self, register: Register) -> bool {
        self.slots[register].row_number == Some(self.row_number)
    }

    /// Returns a choice that must be computed before a `Choose` can continue, if there is one.
    #[inline(always)]
    fn execute_instruction(
        &mut self,
        register: Register,
        row: &Row<'_>,
    ) -> Result<Option<Register>> {
        let mut buffer = std::mem::take(&mut self.slots[register].values);
        let values = &mut buffer[..row.length];
        match &self.instructions[register] {
            Instruction::Scalar(_) => {}
            Instruction::Read(_) => {
                let reader = self.slots[register].reader.as_mut().expect("`new` made a reader");
                reader.read_row(row, &mut buffer, &mut self.recent_chunks)?;
            }
            Instruction::Cast(element_type, operand) => {
                element_type.cast_values(&self.slots[*operand].values[..row.length], values)?;
            }
            Instruction::LookUp(function, _, operand) => {
                let table = &self.slots[register].table;
                function.apply_to_row(table, &self.slots[*operand].values, values)?;
            }
            Instruction::Apply(operator, operands) => {
                let padded_length = row.length.next_multiple_of(GROUP_LENGTH);
                let mut rows = [&[][..]; 3];
                ensure!(
                    operands.len() <= rows.len(),
                    "{operator:?} has {} operands",
                    operands.len()
                );
                for (operand_row, &operand) in rows.iter_mut().zip(operands) {
                    *operand_row = &self.slots[operand].values[..padded_length];
                }
                operator.apply_to_row(&rows[..operands.len()], &mut buffer[..padded_length])?;
            }
            Instruction::Choose(selector, choices) => {
                let mut start = std::mem::take(&mut self.slots[register].chosen_count);
                while start < row.length {
                    let selections = &self.slots[*selector].values[start..row.length];
                    let choice = choices[selections[0] as usize];
                    if !self.is_computed(choice) {
                        let slot = &mut self.slots[register];
                        (slot.values, slot.chosen_count) = (buffer, start);
                        return Ok(Some(choice));
                    }
                    let is_uniform = start == 0
                        && holds_for_all(selections, |group| {
                            group.simd_eq(f64x4::splat(selections[0]))
                        });
                    let end = match is_uniform {
                        true => row.length,
                        false => {
                            start
                                + selections
                                    .iter()
                                    .take_while(|x| **x == selections[0])
                                    .count()
                                    .max(1)
                        }
                    };
                    values[start..end].copy_from_slice(&self.slots[choice].values[start..end]);
                    start = end;
                }
            }
        }
        let slot = &mut self.slots[register];
        (slot.values, slot.row_number) = (buffer, Some(self.row_number));
        Ok(None)
    }
}
