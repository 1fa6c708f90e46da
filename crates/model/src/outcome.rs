//! Outcomes, which are memoized and compared, and usage, which sets the price.

use crate::Handle;
use serde::{Deserialize, Serialize};
use std::fmt;

/// What a computation deterministically yields. Exceeding a limit is not an outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// A blob or a tree. Under a tail-call key, the thunk that the procedure returned.
    Value(Handle),
    Failure(Failure),
}

impl Outcome {
    pub fn get_value(&self) -> Option<Handle> {
        match self {
            Self::Value(handle) => Some(*handle),
            Self::Failure(_) => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Failure {
    Exit(u32),
    Trap(TrapKind),
    /// The procedure is not a WASI command within the supported feature set.
    InvalidModule,
    /// The arguments cannot be mounted at their paths, such as a blob at `/`.
    InvalidMount,
    MissingEntry,
    RangePastEnd,
    /// A path was selected from a blob, or a byte range from a tree.
    WrongKind,
    /// `/out` is not a directory, or contains a dangling or cyclic symbolic link.
    InvalidResult,
    /// A demand of the thunk that the procedure returned has failed. If several have, an evaluator
    /// may find any of them first, so the outcome does not say how.
    FailedArgument,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TrapKind {
    Unreachable,
    MemoryOutOfBounds,
    TableOutOfBounds,
    IndirectCall,
    IntegerOverflow,
    IntegerDivisionByZero,
    InvalidConversion,
    NullReference,
    UncaughtException,
    /// The procedure passed an invalid argument to the handle ABI.
    InvalidHandleUse,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Exit(status) => write!(formatter, "exit status {status}"),
            Self::Trap(kind) => write!(formatter, "trap: {kind}"),
            Self::InvalidModule => formatter.write_str("invalid module"),
            Self::InvalidMount => formatter.write_str("invalid mount"),
            Self::InvalidResult => formatter.write_str("invalid result directory"),
            Self::FailedArgument => formatter.write_str("an argument of a tail call failed"),
            Self::MissingEntry => formatter.write_str("the selected entry does not exist"),
            Self::RangePastEnd => formatter.write_str("the selected range is past the end"),
            Self::WrongKind => formatter.write_str("the selection does not fit the object's kind"),
        }
    }
}

impl fmt::Display for TrapKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Unreachable => "unreachable instruction",
            Self::MemoryOutOfBounds => "memory access out of bounds",
            Self::TableOutOfBounds => "table access out of bounds",
            Self::IndirectCall => "invalid indirect call",
            Self::IntegerOverflow => "integer overflow",
            Self::IntegerDivisionByZero => "integer division by zero",
            Self::InvalidConversion => "invalid conversion to integer",
            Self::NullReference => "null reference",
            Self::UncaughtException => "uncaught exception",
            Self::InvalidHandleUse => "invalid use of the handle ABI",
        })
    }
}

/// The resources of one execution. Every field is a function of the resolved application.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Usage {
    pub fuel: u64,
    /// The bytes that the procedure read from its inputs.
    pub input_bytes: u64,
    /// The peak of the bytes that count toward `Limits::output_bytes`.
    pub output_bytes: u64,
    /// The peak of the bytes that count toward `Limits::memory_bytes`.
    pub memory_bytes: u64,
}

pub const FUEL_PER_CREDIT: u64 = 1_000_000;
const BYTES_PER_CREDIT: u64 = 1 << 20;

impl Usage {
    /// The price of the execution in credits.
    pub fn compute_price(&self) -> u64 {
        let byte_count = self.input_bytes.saturating_add(self.output_bytes);
        1 + self.fuel / FUEL_PER_CREDIT + byte_count / BYTES_PER_CREDIT
    }
}
