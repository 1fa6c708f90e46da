//! How each instruction treats the bits of a NaN.

use wasmparser::Operator;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Shape {
    F32,
    F64,
    F32x4,
    F64x2,
}

impl Shape {
    pub const ALL: [Self; 4] = [Self::F32, Self::F64, Self::F32x4, Self::F64x2];
}

#[derive(Clone, Copy)]
pub(super) enum Behavior {
    /// Ignores the bits of NaN operands, and yields a NaN with unspecified bits.
    Arithmetic { operand: Shape, result: Shape },
    /// Ignores the bits of NaN operands, and yields integers.
    Ignoring(Shape),
    /// The bits of a NaN operand affect only the bits of a NaN result.
    Propagating(Shape),
    /// Has no float operand, and yields a value that no canonicalization would change.
    Canonical,
    /// May expose its operands' bits, and yields bits that must be preserved. Always a safe choice.
    Observing,
}

pub(super) fn classify_operator(operator: &Operator<'_>) -> Behavior {
    use Behavior::*;
    use Operator::*;
    use Shape::*;
    let arithmetic = |operand, result| Arithmetic { operand, result };
    match operator {
        F32Add | F32Sub | F32Mul | F32Div | F32Min | F32Max | F32Sqrt | F32Ceil | F32Floor
        | F32Trunc | F32Nearest => arithmetic(F32, F32),
        F64Add | F64Sub | F64Mul | F64Div | F64Min | F64Max | F64Sqrt | F64Ceil | F64Floor
        | F64Trunc | F64Nearest => arithmetic(F64, F64),
        F32x4Add | F32x4Sub | F32x4Mul | F32x4Div | F32x4Min | F32x4Max | F32x4Sqrt | F32x4Ceil
        | F32x4Floor | F32x4Trunc | F32x4Nearest => arithmetic(F32x4, F32x4),
        F64x2Add | F64x2Sub | F64x2Mul | F64x2Div | F64x2Min | F64x2Max | F64x2Sqrt | F64x2Ceil
        | F64x2Floor | F64x2Trunc | F64x2Nearest => arithmetic(F64x2, F64x2),
        F64PromoteF32 => arithmetic(F32, F64),
        F32DemoteF64 => arithmetic(F64, F32),
        F64x2PromoteLowF32x4 => arithmetic(F32x4, F64x2),
        F32x4DemoteF64x2Zero => arithmetic(F64x2, F32x4),

        F32Eq | F32Ne | F32Lt | F32Gt | F32Le | F32Ge | I32TruncF32S | I32TruncF32U
        | I64TruncF32S | I64TruncF32U | I32TruncSatF32S | I32TruncSatF32U | I64TruncSatF32S
        | I64TruncSatF32U => Ignoring(F32),
        F64Eq | F64Ne | F64Lt | F64Gt | F64Le | F64Ge | I32TruncF64S | I32TruncF64U
        | I64TruncF64S | I64TruncF64U | I32TruncSatF64S | I32TruncSatF64U | I64TruncSatF64S
        | I64TruncSatF64U => Ignoring(F64),
        F32x4Eq | F32x4Ne | F32x4Lt | F32x4Gt | F32x4Le | F32x4Ge | I32x4TruncSatF32x4S
        | I32x4TruncSatF32x4U => Ignoring(F32x4),
        F64x2Eq | F64x2Ne | F64x2Lt | F64x2Gt | F64x2Le | F64x2Ge => Ignoring(F64x2),
        I32x4TruncSatF64x2SZero | I32x4TruncSatF64x2UZero => Ignoring(F64x2),

        F32Neg | F32Abs => Propagating(F32),
        F64Neg | F64Abs => Propagating(F64),
        F32x4Neg | F32x4Abs | F32x4PMin | F32x4PMax => Propagating(F32x4),
        F64x2Neg | F64x2Abs | F64x2PMin | F64x2PMax => Propagating(F64x2),

        F32ConvertI32S | F32ConvertI32U | F32ConvertI64S | F32ConvertI64U | F64ConvertI32S
        | F64ConvertI32U | F64ConvertI64S | F64ConvertI64U => Canonical,
        F32Const { value } if is_canonical_f32(value.bits()) => Canonical,
        F64Const { value } if is_canonical_f64(value.bits()) => Canonical,
        V128Const { value } if is_canonical_vector(value.i128() as u128) => Canonical,
        _ => Observing,
    }
}

fn is_canonical_f32(bits: u32) -> bool {
    !f32::from_bits(bits).is_nan() || bits == super::CANONICAL_F32X4 as u32
}

fn is_canonical_f64(bits: u64) -> bool {
    !f64::from_bits(bits).is_nan() || bits == super::CANONICAL_F64X2 as u64
}

/// A vector constant has no shape, so it must be canonical in both.
fn is_canonical_vector(bits: u128) -> bool {
    (0..4).all(|lane| is_canonical_f32((bits >> (32 * lane)) as u32))
        && (0..2).all(|lane| is_canonical_f64((bits >> (64 * lane)) as u64))
}
