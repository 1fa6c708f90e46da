//! The program format, which `python/native/src/planner/program.rs` writes.

use crate::codecs::Codec;
use crate::element::ElementType;
use crate::lines::LineFunction;
use crate::operators::Operator;
use crate::tables::TableFunction;
use serde::Deserialize;

pub const VERSION: u32 = 2;

/// An index into [`Expression::instructions`], which names that instruction's value.
pub type Register = usize;

/// An `f64` written as a string, because JSON has no NaN or infinity.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Number(pub f64);

impl TryFrom<String> for Number {
    type Error = std::num::ParseFloatError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse().map(Self)
    }
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Program {
    pub version: u32,
    pub task: Task,
    /// The result is the concatenation of the outputs.
    pub outputs: Vec<Output>,
    /// Whether to write little-endian arrays in C order, instead of partial reductions.
    pub is_final: bool,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Task {
    Evaluate(Expression),
    /// For every output, each input holds the partial reductions of its range of `length` results.
    Merge {
        length: usize,
        ranges: Vec<(usize, usize)>,
    },
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Output {
    pub reducer: Reducer,
    pub dtype: ElementType,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Reducer {
    /// Reduces no axis.
    Copy,
    Sum {
        skips_nan: bool,
    },
    /// What rounding takes from a sum that skips no NaN: the exact sum minus the rounded one.
    SumError,
    Mean {
        skips_nan: bool,
    },
    /// This and the following skip NaN, and give NaN if there is no other value.
    Minimum,
    Maximum,
    /// This and the following reduce one axis, whose blocks are merged in order.
    First,
    /// The index of the first minimum.
    Argmin,
    Argmax,
    /// Adds a last axis for the function's results.
    Lines(LineFunction),
}

/// A function of the positions in `shape`, the *iteration space*.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expression {
    pub shape: Vec<usize>,
    pub reduced_axes: Vec<usize>,
    /// Operands precede their users.
    pub instructions: Vec<Instruction>,
    /// The value that each output reduces.
    pub results: Vec<Register>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Instruction {
    Scalar(Number),
    Read(Array),
    Apply(Operator, Vec<Register>),
    Cast(ElementType, Register),
    /// The table is an input that holds little-endian `f64` values.
    LookUp(TableFunction, usize, Register),
    /// The first value is an index into the others. Only those that a row selects are computed.
    Choose(Register, Vec<Register>),
}

/// A grid of stored chunks, and the element that each position of the iteration space reads.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Array {
    pub dtype: ElementType,
    pub is_big_endian: bool,
    /// In encoding order.
    pub codecs: Vec<Codec>,
    /// The value of every element of an absent chunk.
    pub fill_value: Number,
    /// Markers of missing data, which are exempt from the limit on 64-bit integers.
    #[serde(default)]
    pub missing_values: Vec<Number>,
    /// Marks an element that was never written, in an array whose type has no NaN. It is an error.
    pub unwritten_value: Option<Number>,
    pub axes: Vec<Axis>,
    /// In C order.
    pub chunks: Vec<Option<Chunk>>,
}

/// The index on this axis is `start + position . strides`, looked up in `table` if there is one.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Axis {
    pub chunk_lengths: Vec<usize>,
    pub start: isize,
    pub strides: Vec<isize>,
    /// An input that holds little-endian `u32` values.
    pub table: Option<usize>,
}

/// Written as a JSON array, since a step may read thousands.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Chunk {
    pub input: usize,
    pub offset: u64,
    /// With codecs, 0 stands for the rest of the input, so that equal steps share their program.
    pub size: usize,
    /// Without codecs, the byte range may be any part of the chunk, starting at this element.
    pub first_element: usize,
    /// Bit `i` is set if the writer skipped codec `i`, as HDF5 allows.
    pub skipped_codecs: u32,
}
