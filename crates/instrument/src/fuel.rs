//! The fuel rule of semantics version 1, and the code that applies it.
//!
//! A function is divided into segments, each ending at a branch, a label or a call. A segment is
//! charged in full on entry, so only a trap pays for instructions that did not execute.
//!
//! Invariant: every charge is written to the fuel global at once, so it is current at any trap,
//! call or throw. A local caches it, which keeps a store-to-load dependency out of loops. The local
//! is reloaded wherever another function may have run: on entry, after calls, and at catch labels.
//!
//! The limit check contains no call, because a call in a loop makes Cranelift spill the float
//! accumulators (`journal/fuel.md`). The positions of checks do not affect the count.

use crate::function::get_catch_label;
use crate::module::CONTROL_MEMORY_INDEX;
use crate::{ControlMemory, Options};
use std::{iter::Peekable, vec};
use wasm_encoder::{BlockType, InstructionSink, MemArg, ValType};
use wasmparser::Operator;

/// A bulk memory instruction costs one more unit for each whole 8 bytes.
const BYTES_PER_UNIT_LOG2: i64 = 3;

/// A function without calls and with at most this many instructions needs no check on entry: it
/// adds a bounded delay to its caller's next check.
const MAXIMUM_UNCHECKED_LENGTH: usize = 1000;

fn get_cost(operator: &Operator<'_>) -> i64 {
    use Operator::*;
    match operator {
        Nop | Block { .. } | Loop { .. } | TryTable { .. } | Else | End => 0,
        _ => 1,
    }
}

/// For a bulk instruction, returns the right shift that converts its length operand to fuel.
fn get_length_shift(operator: &Operator<'_>) -> Option<i64> {
    use Operator::*;
    match operator {
        MemoryCopy { .. } | MemoryFill { .. } | MemoryInit { .. } => Some(BYTES_PER_UNIT_LOG2),
        TableCopy { .. } | TableFill { .. } | TableInit { .. } => Some(0),
        _ => None,
    }
}

fn is_call(operator: &Operator<'_>) -> bool {
    use Operator::*;
    matches!(
        operator,
        Call { .. } | CallIndirect { .. } | ReturnCall { .. } | ReturnCallIndirect { .. }
    )
}

fn ends_segment(operator: &Operator<'_>) -> bool {
    use Operator::*;
    is_call(operator)
        || matches!(operator, Loop { .. } | If { .. } | Else | End)
        || matches!(operator, Br { .. } | BrIf { .. } | BrTable { .. } | Return)
        || matches!(operator, Unreachable | Throw { .. } | ThrowRef)
}

#[derive(Default)]
struct Segment {
    start_index: usize,
    cost: i64,
    reloads_counter: bool,
    checks_limit: bool,
}

#[derive(Default)]
struct Label {
    /// For a loop, the segment that its label starts.
    header_segment: Option<usize>,
    is_catch_target: bool,
}

fn split_segments(operators: &[Operator<'_>]) -> Vec<Segment> {
    let checks_limit = operators.len() > MAXIMUM_UNCHECKED_LENGTH || operators.iter().any(is_call);
    let mut segments = Vec::new();
    let mut current = Segment { reloads_counter: true, checks_limit, ..Segment::default() };
    let mut labels = vec![Label::default()];
    for (index, operator) in operators.iter().enumerate() {
        current.cost += get_cost(operator);
        if ends_segment(operator) {
            let next = Segment { start_index: index + 1, ..Segment::default() };
            segments.push(std::mem::replace(&mut current, next));
        }
        match operator {
            Operator::Call { .. } | Operator::CallIndirect { .. } => current.reloads_counter = true,
            Operator::Block { .. } | Operator::If { .. } => labels.push(Label::default()),
            Operator::Loop { .. } => {
                current.checks_limit = true;
                labels.push(Label { header_segment: Some(segments.len()), ..Label::default() });
            }
            Operator::TryTable { try_table } => {
                for catch in &try_table.catches {
                    let label_index = labels.len() - 1 - get_catch_label(catch) as usize;
                    labels[label_index].is_catch_target = true;
                }
                labels.push(Label::default());
            }
            Operator::End => {
                let label = labels.pop().expect("a validated body has balanced blocks");
                let target = label.header_segment.map_or(&mut current, |i| &mut segments[i]);
                target.reloads_counter |= label.is_catch_target;
            }
            _ => {}
        }
    }
    segments
}

/// Emits the charges of one function.
pub(crate) struct Meter {
    segments: Peekable<vec::IntoIter<Segment>>,
    fuel_global: u32,
    counter_local: u32,
    /// Exists if the function has a bulk instruction.
    length_local: Option<u32>,
    uses_atomic_load: bool,
}

impl Meter {
    pub fn new(
        operators: &[Operator<'_>],
        fuel_global: u32,
        options: &Options,
        add_local: &mut impl FnMut(ValType) -> u32,
    ) -> Self {
        let has_bulk_instruction = operators.iter().any(|item| get_length_shift(item).is_some());
        Self {
            segments: split_segments(operators).into_iter().peekable(),
            fuel_global,
            counter_local: add_local(ValType::I64),
            length_local: has_bulk_instruction.then(|| add_local(ValType::I32)),
            uses_atomic_load: options.control_memory != ControlMemory::UnsharedImport,
        }
    }

    /// Must be called for every instruction, in order.
    pub fn emit_before(&mut self, index: usize, operator: &Operator, sink: &mut InstructionSink) {
        if let Some(segment) = self.segments.next_if(|segment| segment.start_index == index) {
            self.emit_segment_charge(&segment, sink);
        }
        if let (Some(shift), Some(length_local)) = (get_length_shift(operator), self.length_local) {
            sink.local_tee(length_local).local_get(length_local).i64_extend_i32_u();
            sink.i64_const(shift).i64_shr_u().local_get(self.counter_local);
            self.emit_addition(sink);
            self.emit_limit_check(sink);
        }
    }

    fn emit_segment_charge(&self, segment: &Segment, sink: &mut InstructionSink) {
        if segment.cost > 0 {
            match segment.reloads_counter {
                true => sink.global_get(self.fuel_global),
                false => sink.local_get(self.counter_local),
            };
            sink.i64_const(segment.cost);
            self.emit_addition(sink);
        } else if segment.reloads_counter {
            sink.global_get(self.fuel_global).local_set(self.counter_local);
        }
        if segment.checks_limit {
            self.emit_limit_check(sink);
        }
    }

    /// Sets the counter to the sum of the top two operands.
    fn emit_addition(&self, sink: &mut InstructionSink) {
        sink.i64_add().local_tee(self.counter_local).global_set(self.fuel_global);
    }

    fn emit_limit_check(&self, sink: &mut InstructionSink) {
        let address = MemArg { offset: 0, align: 3, memory_index: CONTROL_MEMORY_INDEX };
        sink.local_get(self.counter_local).i32_const(0);
        match self.uses_atomic_load {
            true => sink.i64_atomic_load(address),
            false => sink.i64_load(address),
        };
        sink.i64_gt_s().if_(BlockType::Empty).unreachable().end();
    }
}
