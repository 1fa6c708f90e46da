//! Deferred NaN canonicalization.
//!
//! In the deterministic profile of WebAssembly 3.0, an arithmetic instruction that yields a NaN
//! yields the positive canonical one, and every other instruction preserves bits. Canonicalizing
//! after each arithmetic instruction implements that, but lengthens every dependency chain. This
//! rewrite has the same observable behavior and canonicalizes only where bits can be observed.
//!
//! An arithmetic result that is not yet canonicalized is *pending*. Invariants:
//!
//! 1. A pending value is consumed only by instructions that ignore the bits of a NaN of its shape.
//! 2. A value is canonicalized only if all of its NaNs are arithmetic results of one shape. Loaded
//!    values, parameters and call results are never changed.

mod classify;
mod flow;
mod graph;

use crate::Error;
use classify::{Behavior, Shape, classify_operator};
use std::{iter::Peekable, vec};
use wasm_encoder::InstructionSink;
use wasmparser::{FuncValidator, FunctionBody, Operator, ValidatorResources};

const CANONICAL_F32X4: i128 = 0x7fc00000_7fc00000_7fc00000_7fc00000;
const CANONICAL_F64X2: i128 = 0x7ff8000000000000_7ff8000000000000;

/// A value and a position at which it can be canonicalized.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Site {
    /// The index of the instruction that follows the inserted code.
    next_index: u32,
    /// `None` is the top of the operand stack.
    local: Option<u32>,
}

impl Site {
    fn from_producer(producer_index: usize) -> Self {
        Self { next_index: producer_index as u32 + 1, local: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Insertion {
    site: Site,
    shape: Shape,
}

/// Returns the canonicalizations of a valid function, in instruction order. `validator` is unused
/// so far, and supplies the types of locals and the arities of instructions.
pub(crate) fn plan_insertions(
    operators: &[Operator<'_>],
    body: &FunctionBody<'_>,
    validator: FuncValidator<&ValidatorResources>,
) -> Result<Vec<Insertion>, Error> {
    let mut immediate_insertions = Vec::new();
    for (index, operator) in operators.iter().enumerate() {
        if let Behavior::Arithmetic { result: shape, .. } = classify_operator(operator) {
            immediate_insertions.push(Insertion { site: Site::from_producer(index), shape });
        }
    }
    if immediate_insertions.is_empty() {
        return Ok(immediate_insertions);
    }
    Ok(match flow::build_graph(operators, body, validator)? {
        Some(graph) => graph.find_insertions(),
        None => immediate_insertions,
    })
}

/// Emits the planned canonicalizations of one function.
pub(crate) struct Canonicalizer {
    insertions: Peekable<vec::IntoIter<Insertion>>,
    vector_local: u32,
}

impl Canonicalizer {
    pub fn new(insertions: Vec<Insertion>, vector_local: u32) -> Self {
        Self { insertions: insertions.into_iter().peekable(), vector_local }
    }

    /// Must be called for every instruction, in order.
    pub fn emit_before(&mut self, index: usize, sink: &mut InstructionSink) {
        while let Some(Insertion { site, shape }) =
            self.insertions.next_if(|insertion| insertion.site.next_index as usize == index)
        {
            if let Some(local) = site.local {
                sink.local_get(local);
            }
            self.emit_canonicalization(shape, sink);
            if let Some(local) = site.local {
                sink.local_set(local);
            }
        }
    }

    /// Scalars go through a vector, because a float `select` compiles to a branch, which is
    /// mispredicted on data with scattered NaNs.
    fn emit_canonicalization(&self, shape: Shape, sink: &mut InstructionSink) {
        let local = self.vector_local;
        match shape {
            Shape::F32 => {
                self.emit_canonicalization(Shape::F32x4, sink.f32x4_splat());
                sink.f32x4_extract_lane(0);
            }
            Shape::F64 => {
                self.emit_canonicalization(Shape::F64x2, sink.f64x2_splat());
                sink.f64x2_extract_lane(0);
            }
            Shape::F32x4 => {
                sink.local_tee(local).v128_const(CANONICAL_F32X4);
                sink.local_get(local).local_get(local).f32x4_eq().v128_bitselect();
            }
            Shape::F64x2 => {
                sink.local_tee(local).v128_const(CANONICAL_F64X2);
                sink.local_get(local).local_get(local).f64x2_eq().v128_bitselect();
            }
        }
    }
}
