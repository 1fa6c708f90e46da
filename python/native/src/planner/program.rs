//! Writes the instructions of one step, in the format of `procedures/arrays/src/program.rs`.
//!
//! Whatever differs between blocks of one shape is a hole in the text, so that they share it.

use super::Planner;
use super::access::AxisAccess;
use super::blobs::{Blob, Chunk};
use super::descriptions::EncodingRecord;
use super::indexes::compute_strides;
use crate::definitions::text::{push_integer, push_integers, push_list};
use crate::definitions::{INTEGER_HOLE, LineIndex, STRING_HOLE, StringId};
use foldhash::HashMap;
use pyo3::PyResult;
use smallvec::SmallVec;
use std::rc::Rc;

/// Chunks this close together are selected as one byte range.
const MAX_GAP_BYTES: u64 = 32 << 10;
/// Selecting costs a step, so a blob is mounted whole if it is this small or mostly needed.
const MAX_UNSELECTED_BYTES: u64 = 64 << 10;

pub type Register = u32;
pub type Registers = SmallVec<[Register; 4]>;

/// Constant values that broadcast over the iteration space.
#[derive(PartialEq, Eq, Hash)]
pub struct Values {
    /// Of their little-endian bytes.
    pub line: LineIndex,
    pub shape: Vec<i64>,
    pub encoding: Rc<EncodingRecord>,
}

impl Values {
    pub fn push_array(&self, text: &mut String, input: usize) {
        let length: i64 = self.shape.iter().product();
        text.extend([&self.encoding.prefix, r#"[{"chunk_lengths":["#]);
        push_integer(text, length);
        text.push_str(r#"],"start":0,"strides":"#);
        push_integers(text, &compute_strides(&self.shape));
        text.push_str(r#","table":null}],"chunks":["#);
        push_integers(text, &[input as u64, 0, length as u64 * self.encoding.item_size, 0, 0]);
        text.extend(["]", &self.encoding.suffix]);
    }
}

/// An instruction that a program contains only once. A string is the name of a function or dtype.
#[derive(PartialEq, Eq, Hash)]
pub enum Instruction {
    Scalar(StringId),
    Apply(StringId, Registers),
    Cast(StringId, Register),
    LookUp(StringId, usize, Register),
    Choose(Register, Registers),
}

/// The byte range of a chunk that a step reads.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct ChunkEntry {
    /// An index into `Program::blobs`.
    blob: usize,
    offset: u64,
    size: u64,
    /// Of its input, offset and size in `Program::values`.
    value_index: usize,
    has_codecs: bool,
}

pub struct UsedBlob {
    pub blob: Blob,
    size: u64,
    /// Those that are read from it, if it is a file.
    pub variables: SmallVec<[StringId; 2]>,
}

#[derive(Default)]
pub struct Program {
    pub text: String,
    /// One for each hole of `text`.
    pub values: Vec<u64>,
    pub inputs: Vec<LineIndex>,
    /// Whether it needs the extended kernels.
    pub is_extended: bool,
    pub blobs: Vec<UsedBlob>,
    instruction_count: Register,
    input_indexes: HashMap<LineIndex, usize>,
    blob_indexes: HashMap<Blob, usize>,
    registers: HashMap<Instruction, Register>,
    constant_registers: HashMap<Rc<Values>, Register>,
    entries: Vec<ChunkEntry>,
}

impl Program {
    /// Keeps the allocations.
    pub fn clear(&mut self) {
        self.text.clear();
        self.values.clear();
        self.inputs.clear();
        self.blobs.clear();
        self.input_indexes.clear();
        self.blob_indexes.clear();
        self.registers.clear();
        self.constant_registers.clear();
        self.entries.clear();
        (self.is_extended, self.instruction_count) = (false, 0);
    }

    pub fn add_input(&mut self, line: LineIndex) -> usize {
        *self.input_indexes.entry(line).or_insert_with(|| {
            self.inputs.push(line);
            self.inputs.len() - 1
        })
    }

    /// Writes `opening`, which starts an instruction.
    pub fn open_instruction(&mut self, opening: &str) -> Register {
        if self.instruction_count > 0 {
            self.text.push(',');
        }
        self.text.push_str(opening);
        self.instruction_count += 1;
        self.instruction_count - 1
    }

    pub fn read_values(&mut self, values: &Rc<Values>) -> Register {
        if let Some(register) = self.constant_registers.get(values) {
            return *register;
        }
        let (input, register) = (self.add_input(values.line), self.open_instruction(r#"{"read":"#));
        values.push_array(&mut self.text, input);
        self.text.push('}');
        self.constant_registers.insert(values.clone(), register);
        register
    }

    /// Most starts and offsets are 0 in every block, so that value takes no hole.
    fn push_value(&mut self, value: u64) {
        self.text.push(if value == 0 { '0' } else { INTEGER_HOLE });
        self.values.extend((value > 0).then_some(value));
    }

    pub fn push_axis(&mut self, access: &AxisAccess, table: Option<LineIndex>) {
        self.text.push_str(r#"{"chunk_lengths":"#);
        push_list(&mut self.text, access.chunks.iter().map(|chunk| chunk.length), push_integer);
        self.text.push_str(r#","start":"#);
        self.push_value(access.start as u64);
        self.text.push_str(r#","strides":"#);
        self.text.extend(access.pattern.strides_text.as_deref());
        match table.map(|line| self.add_input(line)) {
            None => self.text.push_str(r#","table":null}"#),
            Some(input) => {
                self.text.push_str(r#","table":"#);
                push_integer(&mut self.text, input);
                self.text.push('}');
            }
        }
    }

    /// [`Planner::resolve_inputs`] sets the chunk's input, and makes its offset relative to that.
    /// A chunk without codecs is read from `first_element` on.
    pub fn push_chunk(
        &mut self,
        chunk: Chunk,
        first_element: Option<u64>,
        variable: Option<StringId>,
    ) {
        let Chunk { blob, blob_size, offset, size, skipped_codecs } = chunk;
        let blob = *self.blob_indexes.entry(blob).or_insert_with(|| {
            self.blobs.push(UsedBlob { blob, size: blob_size, variables: SmallVec::new() });
            self.blobs.len() - 1
        });
        let variables = &mut self.blobs[blob].variables;
        variables.extend(variable.filter(|variable| !variables.contains(variable)));
        let (value_index, has_codecs) = (self.values.len(), first_element.is_none());
        self.entries.push(ChunkEntry { blob, offset, size, value_index, has_codecs });
        self.text.extend(['[', INTEGER_HOLE, ',', INTEGER_HOLE, ',', INTEGER_HOLE, ',']);
        self.values.extend([0, offset, size]);
        self.push_value(first_element.unwrap_or(0));
        self.text.push(',');
        self.push_value(skipped_codecs.into());
        self.text.push(']');
    }
}

/// Removes the first entries of the sorted `entries` that one range covers, and returns them with
/// its start and stop.
fn take_range<'a>(entries: &mut &'a [ChunkEntry]) -> Option<(&'a [ChunkEntry], u64, u64)> {
    let start = entries.first()?.offset;
    let (mut stop, mut count) = (start, 0);
    while let Some(entry) = entries.get(count).filter(|entry| entry.offset <= stop + MAX_GAP_BYTES)
    {
        (stop, count) = (stop.max(entry.offset + entry.size), count + 1);
    }
    Some((entries.split_off(..count)?, start, stop))
}

impl Planner<'_> {
    pub(super) fn share_instruction(
        &self,
        program: &mut Program,
        instruction: Instruction,
    ) -> Register {
        if let Some(register) = program.registers.get(&instruction) {
            return *register;
        }
        let register = program.open_instruction("{");
        let (text, strings) = (&mut program.text, &self.definitions.borrow().strings);
        match &instruction {
            Instruction::Scalar(number) => {
                text.push_str(r#""scalar":""#);
                text.extend([STRING_HOLE, '"']);
                program.values.push((*number).into());
            }
            Instruction::Apply(function, operands) => {
                text.extend([r#""apply":[""#, strings.get(*function), r#"","#]);
                push_integers(text, operands);
            }
            Instruction::Cast(dtype, operand) => {
                text.extend([r#""cast":[""#, strings.get(*dtype), r#"","#]);
                push_integer(text, *operand);
            }
            Instruction::LookUp(function, table, operand) => {
                text.extend([r#""look_up":[""#, strings.get(*function), r#"","#]);
                push_integer(text, *table);
                text.push(',');
                push_integer(text, *operand);
            }
            Instruction::Choose(selector, operands) => {
                text.push_str(r#""choose":["#);
                push_integer(text, *selector);
                text.push(',');
                push_integers(text, operands);
            }
        }
        text.push_str(if matches!(instruction, Instruction::Scalar(_)) { "}" } else { "]}" });
        program.registers.insert(instruction, register);
        register
    }

    /// Selects the byte ranges that hold the chunks. Call it once, after the last instruction.
    pub(super) fn resolve_inputs(&mut self, program: &mut Program) -> PyResult<()> {
        let mut all_entries = std::mem::take(&mut program.entries);
        all_entries.sort_unstable();
        for entries in all_entries.chunk_by(|first, second| first.blob == second.blob) {
            let UsedBlob { blob, size, .. } = program.blobs[entries[0].blob];
            let iterate_ranges =
                |mut remaining| std::iter::from_fn(move || take_range(&mut remaining));
            let needed_size: u64 =
                iterate_ranges(entries).map(|(_, start, stop)| stop - start).sum();
            let is_whole = size <= MAX_UNSELECTED_BYTES.max(needed_size + needed_size / 4);
            for (members, start, stop) in iterate_ranges(entries) {
                let (line, start, stop) = match is_whole {
                    true => (self.add_blob(blob)?, 0, size),
                    false => (self.select_range(blob, start, stop - start)?, start, stop.min(size)),
                };
                let input = program.add_input(line) as u64;
                for entry in members {
                    program.values[entry.value_index] = input;
                    program.values[entry.value_index + 1] = entry.offset - start;
                    // Size 0 stands for the whole input. Compressed sizes would otherwise give
                    // each block its own program.
                    if entry.has_codecs
                        && (entry.offset, entry.offset + entry.size) == (start, stop)
                    {
                        program.values[entry.value_index + 2] = 0;
                    }
                }
            }
        }
        program.entries = all_entries;
        Ok(())
    }
}
