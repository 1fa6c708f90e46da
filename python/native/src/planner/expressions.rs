//! The planner's copy of the expressions. Each is imported from Python when a block first needs it.

use super::Planner;
use super::boundaries::Boundaries;
use super::descriptions::{
    ConstantRecord, ElementwiseRecord, EncodingRecord, Key, Object, ReadRecord,
};
use super::indexes::Index;
use crate::definitions::{LineIndex, StringId};
use foldhash::HashMap;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use std::cell::OnceCell;
use std::num::NonZeroU32;
use std::rc::Rc;

pub type Id = u32;

/// The values of the parameters in one part of a series, as an index into `Section::arguments`.
pub type Binding = Option<NonZeroU32>;

/// Numbers Python objects by identity, and holds the value that is imported for each.
pub struct Registry<'py, T> {
    ids: HashMap<usize, Id>,
    entries: Vec<(Object<'py>, Option<Rc<T>>)>,
}

impl<T> Default for Registry<'_, T> {
    fn default() -> Self {
        Self { ids: HashMap::default(), entries: Vec::new() }
    }
}

impl<'py, T> Registry<'py, T> {
    pub fn register_object(&mut self, object: Object<'py>) -> Id {
        *self.ids.entry(object.as_ptr().addr()).or_insert_with(|| {
            self.entries.push((object, None));
            self.entries.len() as Id - 1
        })
    }

    pub fn get_object(&self, id: Id) -> &Object<'py> {
        &self.entries[id as usize].0
    }

    pub fn find_value(&self, id: Id) -> Option<Rc<T>> {
        self.entries[id as usize].1.clone()
    }

    pub fn set_value(&mut self, id: Id, value: T) -> Rc<T> {
        self.entries[id as usize].1.insert(Rc::new(value)).clone()
    }
}

/// The instruction that combines an elementwise expression's operands.
pub enum Operator {
    /// A cast that changes no value.
    Identity,
    Apply(StringId),
    Cast(StringId),
    LookUp(StringId, PyBackedBytes, OnceCell<LineIndex>),
}

pub struct Operand {
    pub expression: Id,
    /// If the operand is broadcast, whether each of its axes has length 1.
    pub unit_axes: Option<Vec<bool>>,
}

pub struct Constant {
    /// Of each element in `contents`.
    pub positions: Index,
    pub contents: PyBackedBytes,
    pub encoding: Rc<EncodingRecord>,
}

pub enum ChunkFinder<'py> {
    Function(Object<'py>),
    Parameter(usize),
}

pub enum ChunkSource<'py> {
    Files { finder: ChunkFinder<'py>, variable: StringId },
    Group { group: Id, member: usize },
    Call { call: Id, output: usize },
}

pub struct Read<'py> {
    pub encoding: EncodingRecord,
    pub boundaries: Vec<Boundaries>,
    pub casts_to_bool: bool,
    pub source: ChunkSource<'py>,
}

pub enum Expression<'py> {
    Elementwise {
        operands: Vec<Operand>,
        operator: Operator,
    },
    View {
        operand: Id,
        keys: Vec<Index>,
    },
    Constant(Constant),
    /// The index of a parameter.
    Scalar(usize),
    Concatenation {
        axis: usize,
        offsets: Boundaries,
    },
    Read(Read<'py>),
}

impl<'py> Planner<'py> {
    #[inline]
    pub(super) fn get_expression(&mut self, id: Id) -> PyResult<Rc<Expression<'py>>> {
        if let Some(expression) = self.section.expressions.find_value(id) {
            return Ok(expression);
        }
        let expression = self.import_expression(id)?;
        Ok(self.section.expressions.set_value(id, expression))
    }

    /// A part of the concatenation `id`, and its binding if that is a series.
    pub(super) fn get_part(&mut self, id: Id, index: i64) -> PyResult<(Id, Binding)> {
        if let Some(part) = self.section.parts.get(&(id, index)) {
            return Ok(*part);
        }
        let object = self.section.expressions.get_object(id);
        let (part, arguments): (Object, Option<Object>) =
            object.call_method1(pyo3::intern!(object.py(), "get_part"), (index,))?.extract()?;
        let binding = arguments.and_then(|arguments| {
            self.section.arguments.push(arguments);
            NonZeroU32::new(self.section.arguments.len() as u32)
        });
        let part = (self.section.expressions.register_object(part), binding);
        self.section.parts.insert((id, index), part);
        Ok(part)
    }

    pub(super) fn get_argument(&self, binding: Binding, parameter: usize) -> PyResult<Object<'py>> {
        let number = binding.expect("only a part of a series has parameters");
        self.section.arguments[number.get() as usize - 1].get_item(parameter)
    }

    #[inline(never)]
    fn import_expression(&mut self, id: Id) -> PyResult<Expression<'py>> {
        let object = self.section.expressions.get_object(id);
        let (kind, record): (String, Object) =
            self.describer.call_method1("describe_expression", (object,))?.extract()?;
        Ok(match &*kind {
            "elementwise" => self.import_elementwise(record.extract()?),
            "view" => {
                let (operand, keys): (Object, Vec<Key>) = record.extract()?;
                let operand = self.section.expressions.register_object(operand);
                Expression::View { operand, keys: keys.into_iter().map(|key| key.0).collect() }
            }
            "constant" => {
                let ConstantRecord { shape, contents, encoding } = record.extract()?;
                let (positions, encoding) = (Index::from_shape(&shape), Rc::new(encoding));
                Expression::Constant(Constant { positions, contents, encoding })
            }
            "scalar" => Expression::Scalar(record.extract()?),
            "concatenation" => {
                let (axis, offsets) = record.extract()?;
                Expression::Concatenation { axis, offsets }
            }
            "read" => Expression::Read(self.import_read(record.extract()?)?),
            _ => return Err(PyTypeError::new_err(format!("unknown kind of expression {kind:?}"))),
        })
    }

    fn import_elementwise(&mut self, record: ElementwiseRecord<'py>) -> Expression<'py> {
        let operator = match (record.instruction, record.table) {
            (None, _) => Operator::Identity,
            (Some((_, name)), Some(table)) => {
                Operator::LookUp(self.intern(&name), table, OnceCell::new())
            }
            (Some((kind, name)), None) if kind == "cast" => Operator::Cast(self.intern(&name)),
            (Some((_, name)), None) => Operator::Apply(self.intern(&name)),
        };
        let import_operand = |(object, unit_axes)| Operand {
            expression: self.section.expressions.register_object(object),
            unit_axes,
        };
        let operands = record.operands.into_iter().map(import_operand).collect();
        Expression::Elementwise { operands, operator }
    }

    fn import_read(&mut self, record: ReadRecord<'py>) -> PyResult<Read<'py>> {
        let ReadRecord { encoding, boundaries, casts_to_bool, chunks: (kind, fields) } = record;
        let source = match &*kind {
            "group" => {
                let (group, member) = fields.extract()?;
                ChunkSource::Group { group: self.section.groups.register_object(group), member }
            }
            "call" => {
                let (call, output) = fields.extract()?;
                ChunkSource::Call { call: self.section.calls.register_object(call), output }
            }
            _ => {
                let (finder, variable): (Object, String) = fields.extract()?;
                let finder = match &*kind {
                    "parameter" => ChunkFinder::Parameter(finder.extract()?),
                    _ => ChunkFinder::Function(finder),
                };
                ChunkSource::Files { finder, variable: self.intern(&variable) }
            }
        };
        Ok(Read { encoding, boundaries, casts_to_bool, source })
    }
}
