//! Turns expressions into the instructions that evaluate them on one block.
//!
//! The block's positions are the program's iteration space. An expression is lowered together with
//! one index array for each of its axes. A program names chunks only relative to its own inputs, so
//! its text does not depend on where the block lies in the dataset.

use super::Planner;
use super::access::AxisAccess;
use super::boundaries::{Boundaries, visit_product};
use super::expressions::{Binding, ChunkSource, Constant, Expression, Id, Operator, Read};
use super::indexes::{Index, Numbers, Pattern};
use super::program::{Instruction, Program, Register, Registers, Values};
use crate::definitions::{LineIndex, StringId};
use foldhash::HashMap;
use hashbrown::HashTable;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use smallvec::SmallVec;
use std::hash::BuildHasher;
use std::ops::Range;
use std::rc::Rc;

/// The caches are emptied when they reach about this size.
const MAX_CACHE_BYTES: usize = 256 << 20;
const CACHE_ENTRY_BYTES: usize = 2048;

pub type Indexes = SmallVec<[Index; 6]>;

/// The results that do not take constant time. Most axes are read alike by every block.
#[derive(Default)]
pub struct Caches {
    /// By the number of axes, the axis and the length.
    ranges: HashMap<(usize, usize, i64), Rc<Pattern>>,
    /// By the key, and the indexes that it uses. Those of an affine key start at 0.
    gathered: HashMap<(Index, SmallVec<[Index; 2]>), Rc<Pattern>>,
    /// By the expression, its axis and the index. An access may have a table.
    accesses: HashMap<(Id, usize, Index), (AxisAccess, Option<LineIndex>)>,
    /// By the constant, and the positions in it.
    values: HashMap<(Id, Index), Rc<Values>>,
    scalars: HashMap<(Id, i64), StringId>,
    size: usize,
}

impl Caches {
    /// Call it before inserting an entry that holds `byte_count` bytes of tables.
    fn reserve_entry(&mut self, byte_count: usize) {
        if self.size > MAX_CACHE_BYTES {
            *self = Self::default();
        }
        self.size += CACHE_ENTRY_BYTES + byte_count;
    }

    /// The indexes in `range`, along `axis` of an iteration space with `ndim` axes.
    pub fn create_range(&mut self, ndim: usize, axis: usize, range: Range<i64>) -> Index {
        let length = range.end - range.start;
        let pattern = self.ranges.entry((ndim, axis, length)).or_insert_with(|| {
            let shape =
                Numbers::from_iter((0..ndim).map(|own| if own == axis { length } else { 1 }));
            Index::from_shape(&shape).pattern
        });
        Index { start: range.start, pattern: pattern.clone() }
    }

    /// [`Index::gather_values`].
    pub fn gather_values(&mut self, key: &Index, indexes: &[Index]) -> Index {
        let start = key.get_value(indexes.iter().map(|index| index.start));
        let strides = key.pattern.get_strides();
        let mut used = key.select_used(indexes);
        if let (Some((axis, index)), None) = (used.next(), used.next())
            && (strides.is_some_and(|strides| strides[axis] == 1)
                || index.pattern.count_elements() == 1)
        {
            return index.with_start(start);
        }
        let normalize =
            |index: &Index| index.with_start(if strides.is_some() { 0 } else { index.start });
        let used = key.select_used(indexes).map(|(_, index)| normalize(index)).collect();
        let cache_key = (key.clone(), used);
        if let Some(pattern) = self.gathered.get(&cache_key) {
            return Index { start, pattern: pattern.clone() };
        }
        let result = key.gather_values(indexes);
        let held_indexes = cache_key.1.iter().chain([&result]);
        self.reserve_entry(held_indexes.map(|index| index.pattern.count_table_bytes()).sum());
        self.gathered.insert(cache_key, result.pattern.clone());
        result
    }
}

/// A list of indexes in `Lowering::indexes`, and the binding of the expression that they index.
/// Equal lists have one position.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Span {
    start: u32,
    length: u32,
    binding: Binding,
}

enum Task {
    /// Pushes the expression's register.
    Visit(Id, Span),
    /// Replaces the registers of an elementwise expression's operands by its own.
    Combine(Id, Span),
    /// Likewise for this many parts of a concatenation, with the part that each position reads.
    Choose(Id, Span, usize, Index),
}

/// The state of the walk over one step's expressions.
#[derive(Default)]
pub struct Lowering {
    pub program: Program,
    /// A sum of many arrays is deeper than a thread's stack.
    tasks: Vec<Task>,
    operands: Vec<Register>,
    registers: HashMap<(Id, Span), Register>,
    indexes: Vec<Index>,
    spans: HashTable<Span>,
}

fn get_indexes(indexes: &[Index], Span { start, length, .. }: Span) -> &[Index] {
    &indexes[start as usize..][..length as usize]
}

impl Lowering {
    /// Keeps the allocations.
    pub fn clear(&mut self) {
        self.program.clear();
        self.registers.clear();
        self.indexes.clear();
        self.spans.clear();
    }

    /// Returns the span of the list that was appended to `indexes` from `start` on.
    fn close_span(&mut self, start: usize) -> Span {
        let new_span = Span {
            start: start as u32,
            length: (self.indexes.len() - start) as u32,
            binding: None,
        };
        let hash_span =
            |span: &Span| self.registers.hasher().hash_one(get_indexes(&self.indexes, *span));
        let is_equal = |span: &Span| get_indexes(&self.indexes, *span) == &self.indexes[start..];
        let span =
            *self.spans.entry(hash_span(&new_span), is_equal, hash_span).or_insert(new_span).get();
        if span != new_span {
            self.indexes.truncate(start);
        }
        span
    }

    /// Adds a list of `length` indexes, which `create_index` derives from the list `span`.
    fn derive_span(
        &mut self,
        span: Span,
        length: usize,
        mut create_index: impl FnMut(usize, &[Index]) -> Index,
    ) -> Span {
        let start = self.indexes.len();
        for axis in 0..length {
            let index = create_index(axis, get_indexes(&self.indexes, span));
            self.indexes.push(index);
        }
        Span { binding: span.binding, ..self.close_span(start) }
    }

    fn push_register(&mut self, id: Id, span: Span, register: Register) {
        self.registers.insert((id, span), register);
        self.operands.push(register);
    }
}

/// The parts that `index` reads, each with its own index, and the part's rank at each position.
fn split_index(offsets: &Boundaries, index: &Index) -> (Vec<(i64, Index)>, Index) {
    let shape = &index.pattern.shape;
    let values = index.list_values(shape);
    let labels = Vec::from_iter(values.iter().map(|value| offsets.find_block(*value)));
    let mut parts = Vec::from_iter(labels.iter().zip(&values));
    parts.sort_by_key(|(part, _)| **part);
    parts.dedup_by_key(|(part, _)| **part);
    let create_piece = |(part, first_value): &(&i64, &i64)| {
        // Positions in other parts repeat an index, so they touch no further chunk.
        let select_value = |(label, value)| if label == *part { value } else { *first_value };
        let start = offsets.get_range(**part).start;
        let local = labels.iter().zip(&values).map(select_value).map(|value| value - start);
        (**part, Index::from_values(shape, local.collect()))
    };
    let ranks = labels.iter().map(|label| parts.partition_point(|(part, _)| *part < label) as i64);
    (parts.iter().map(create_piece).collect(), Index::from_values(shape, ranks.collect()))
}

impl<'py> Planner<'py> {
    /// Returns the register that holds the values of each of `roots` at `indexes`.
    pub(super) fn lower_expressions(
        &mut self,
        lowering: &mut Lowering,
        roots: &[Id],
        indexes: Indexes,
    ) -> PyResult<Registers> {
        lowering.indexes.extend(indexes);
        let span = lowering.close_span(0);
        lowering.tasks.extend(roots.iter().rev().map(|root| Task::Visit(*root, span)));
        while let Some(task) = lowering.tasks.pop() {
            let (id, span, register) = match task {
                Task::Visit(id, span) => {
                    self.visit_expression(lowering, id, span)?;
                    continue;
                }
                Task::Combine(id, span) => (id, span, self.combine_operands(lowering, id)?),
                Task::Choose(id, span, part_count, ranks) => {
                    let selector = self.add_unsigned_values(&ranks, size_of::<u32>())?;
                    let selector = lowering.program.read_values(&Rc::new(selector));
                    let parts = lowering.operands.drain(lowering.operands.len() - part_count..);
                    let instruction = Instruction::Choose(selector, parts.collect());
                    (id, span, self.share_instruction(&mut lowering.program, instruction))
                }
            };
            lowering.push_register(id, span, register);
        }
        Ok(lowering.operands.drain(..).collect())
    }

    fn visit_expression(&mut self, lowering: &mut Lowering, id: Id, span: Span) -> PyResult<()> {
        if let Some(register) = lowering.registers.get(&(id, span)) {
            lowering.operands.push(*register);
            return Ok(());
        }
        match &*self.get_expression(id)? {
            Expression::Elementwise { operands, .. } => {
                lowering.tasks.push(Task::Combine(id, span));
                for operand in operands.iter().rev() {
                    let span = operand.unit_axes.as_ref().map_or(span, |unit_axes| {
                        lowering.derive_span(span, unit_axes.len(), |axis, indexes| match unit_axes
                            [axis]
                        {
                            true => self.zero.clone(),
                            false => indexes[indexes.len() - unit_axes.len() + axis].clone(),
                        })
                    });
                    lowering.tasks.push(Task::Visit(operand.expression, span));
                }
            }
            Expression::View { operand, keys } => {
                let span = lowering.derive_span(span, keys.len(), |axis, indexes| {
                    self.section.caches.gather_values(&keys[axis], indexes)
                });
                lowering.tasks.push(Task::Visit(*operand, span));
            }
            Expression::Concatenation { axis, offsets } => {
                self.visit_concatenation(lowering, id, span, *axis, offsets)?
            }
            Expression::Constant(constant) => {
                let indexes = get_indexes(&lowering.indexes, span);
                let register = self.lower_constant(&mut lowering.program, id, constant, indexes)?;
                lowering.operands.push(register);
            }
            Expression::Scalar(parameter) => {
                let number =
                    self.intern(self.get_argument(span.binding, *parameter)?.repr()?.to_str()?);
                let register =
                    self.share_instruction(&mut lowering.program, Instruction::Scalar(number));
                lowering.operands.push(register);
            }
            Expression::Read(read) => {
                let indexes = get_indexes(&lowering.indexes, span);
                let register =
                    self.lower_read(&mut lowering.program, (id, span.binding), read, indexes)?;
                lowering.push_register(id, span, register);
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn visit_concatenation(
        &mut self,
        lowering: &mut Lowering,
        id: Id,
        span: Span,
        axis: usize,
        offsets: &Boundaries,
    ) -> PyResult<()> {
        let index = get_indexes(&lowering.indexes, span)[axis].clone();
        let mut visit_part = |lowering: &mut Lowering, part: i64, index: Index| {
            let span = lowering.derive_span(span, span.length as usize, |own_axis, indexes| {
                if own_axis == axis { index.clone() } else { indexes[own_axis].clone() }
            });
            let (part, binding) = self.get_part(id, part)?;
            lowering
                .tasks
                .push(Task::Visit(part, Span { binding: binding.or(span.binding), ..span }));
            Ok(())
        };
        let first_part = offsets.find_block(index.get_minimum());
        let range = offsets.get_range(first_part);
        if index.get_maximum() < range.end {
            return visit_part(lowering, first_part, index.with_start(index.start - range.start));
        }
        let (pieces, ranks) = split_index(offsets, &index);
        lowering.tasks.push(Task::Choose(id, span, pieces.len(), ranks));
        pieces.into_iter().rev().try_for_each(|(part, index)| visit_part(lowering, part, index))
    }

    fn combine_operands(&mut self, lowering: &mut Lowering, id: Id) -> PyResult<Register> {
        let Expression::Elementwise { operands, operator } = &*self.get_expression(id)? else {
            unreachable!("only an elementwise expression has this task");
        };
        let registers: Registers =
            lowering.operands.drain(lowering.operands.len() - operands.len()..).collect();
        let instruction = match operator {
            Operator::Identity => return Ok(registers[0]),
            Operator::Apply(function) => Instruction::Apply(*function, registers),
            Operator::Cast(dtype) => Instruction::Cast(*dtype, registers[0]),
            Operator::LookUp(function, table, line) => {
                let line = match line.get() {
                    Some(line) => *line,
                    None => self.add_bytes(table).inspect(|new_line| _ = line.set(*new_line))?,
                };
                Instruction::LookUp(*function, lowering.program.add_input(line), registers[0])
            }
        };
        Ok(self.share_instruction(&mut lowering.program, instruction))
    }

    /// Stores the elements of `values` as unsigned integers of `item_size` bytes.
    pub(super) fn add_unsigned_values(
        &mut self,
        values: &Index,
        item_size: usize,
    ) -> PyResult<Values> {
        let (shape, mut contents) = (values.pattern.shape.to_vec(), Vec::new());
        values.visit_values(&shape, |value| contents.extend(&value.to_le_bytes()[..item_size]));
        let encoding = self.unsigned_encodings[item_size.ilog2() as usize].clone();
        Ok(Values { line: self.add_bytes(&contents)?, shape, encoding })
    }

    #[inline(never)]
    fn lower_constant(
        &mut self,
        program: &mut Program,
        id: Id,
        constant: &Constant,
        indexes: &[Index],
    ) -> PyResult<Register> {
        let item_size = constant.encoding.item_size as usize;
        let get_element =
            |position: i64| &constant.contents[position as usize * item_size..][..item_size];
        if constant
            .positions
            .select_used(indexes)
            .all(|(_, index)| index.pattern.count_elements() == 1)
        {
            let position = constant.positions.get_value(indexes.iter().map(|index| index.start));
            let number = match self.section.caches.scalars.get(&(id, position)) {
                Some(number) => *number,
                None => {
                    let element = PyBytes::new(self.describer.py(), get_element(position));
                    let arguments = (self.section.expressions.get_object(id), element);
                    let text: String =
                        self.describer.call_method1("format_element", arguments)?.extract()?;
                    let number = self.intern(&text);
                    self.section.caches.scalars.insert((id, position), number);
                    number
                }
            };
            return Ok(self.share_instruction(program, Instruction::Scalar(number)));
        }
        let key = (id, self.section.caches.gather_values(&constant.positions, indexes));
        if let Some(values) = self.section.caches.values.get(&key) {
            return Ok(program.read_values(values));
        }
        let (shape, mut contents) = (key.1.pattern.shape.to_vec(), Vec::new());
        key.1.visit_values(&shape, |position| contents.extend_from_slice(get_element(position)));
        let line = self.add_bytes(&contents)?;
        let values = Rc::new(Values { line, shape, encoding: constant.encoding.clone() });
        self.section.caches.reserve_entry(key.1.pattern.count_table_bytes());
        self.section.caches.values.insert(key, values.clone());
        Ok(program.read_values(&values))
    }

    /// Also returns the access's table, if it has one.
    #[inline(never)]
    fn describe_access(
        &mut self,
        key: (Id, usize, Index),
        boundaries: &Boundaries,
    ) -> PyResult<(AxisAccess, Option<LineIndex>)> {
        if let Some(entry) = self.section.caches.accesses.get(&key) {
            return Ok(entry.clone());
        }
        let (access, table) = AxisAccess::from_values(boundaries, &key.2);
        let entry = (access, table.map(|table| self.add_bytes(&table)).transpose()?);
        let size = key.2.pattern.count_table_bytes() + size_of_val(&entry.0.chunks[..]);
        self.section.caches.reserve_entry(size);
        self.section.caches.accesses.insert(key, entry.clone());
        Ok(entry)
    }

    fn lower_read(
        &mut self,
        program: &mut Program,
        (id, binding): (Id, Binding),
        read: &Read<'py>,
        indexes: &[Index],
    ) -> PyResult<Register> {
        let register = program.open_instruction(r#"{"read":"#);
        program.is_extended |= read.encoding.is_extended;
        program.text.extend([&read.encoding.prefix, "["]);
        let mut touched_chunks = SmallVec::<[_; 6]>::new();
        for (axis, (boundaries, index)) in read.boundaries.iter().zip(indexes).enumerate() {
            let (access, table) = match AxisAccess::from_affine(boundaries, index) {
                Some(access) => (access, None),
                None => self.describe_access((id, axis, index.clone()), boundaries)?,
            };
            program.text.extend((axis > 0).then_some(','));
            program.push_axis(&access, table);
            touched_chunks.push(access.chunks);
        }
        program.text.push_str(r#"],"chunks":["#);
        let variable = match read.source {
            ChunkSource::Files { variable, .. } => Some(variable),
            _ => None,
        };
        let ranks =
            SmallVec::<[_; 6]>::from_iter(touched_chunks.iter().map(|axis| 0..axis.len() as i64));
        visit_product(&ranks, |ranks| {
            let touched = touched_chunks.iter().zip(ranks).map(|(axis, rank)| axis[*rank as usize]);
            let coordinates: Numbers = touched.clone().map(|axis| axis.index).collect();
            match self.find_chunk((id, binding), read, &coordinates)? {
                None => program.text.push_str("null"),
                Some(chunk) if read.encoding.has_codecs => {
                    program.push_chunk(chunk, None, variable)
                }
                Some(mut chunk) => {
                    let (first, last) = touched.fold((0, 0), |(first, last), axis| {
                        (first * axis.length + axis.minimum, last * axis.length + axis.maximum)
                    });
                    chunk.offset += first as u64 * read.encoding.item_size;
                    chunk.size = (last + 1 - first) as u64 * read.encoding.item_size;
                    program.push_chunk(chunk, Some(first as u64), variable);
                }
            }
            program.text.push(',');
            Ok(())
        })?;
        program.text.pop();
        program.text.extend(["]", &read.encoding.suffix, "}"]);
        Ok(match read.casts_to_bool {
            true => {
                self.share_instruction(program, Instruction::Cast(self.intern("bool"), register))
            }
            false => register,
        })
    }
}
