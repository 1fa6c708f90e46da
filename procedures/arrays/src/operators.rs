//! Elementwise operators, named and defined as in NumPy. Booleans are 0 and 1.
//!
//! Each operator is its own loop over a row, which the compiler vectorizes. The transcendental
//! functions are compiled into the module, so they give the same bits on every machine.

use anyhow::{Result, bail};
use serde::Deserialize;
use wide::f64x4;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operator {
    Absolute,
    Add,
    Arccos,
    Arccosh,
    Arcsin,
    Arcsinh,
    Arctan,
    Arctan2,
    Arctanh,
    BitwiseAnd,
    BitwiseOr,
    BitwiseXor,
    Cbrt,
    Ceil,
    Copysign,
    Cos,
    Cosh,
    Divide,
    Equal,
    Erf,
    Erfc,
    Exp,
    Exp2,
    Expm1,
    Floor,
    FloorDivide,
    Fmax,
    Fmin,
    Fmod,
    Greater,
    GreaterEqual,
    Hypot,
    Isfinite,
    Isinf,
    Isnan,
    Less,
    LessEqual,
    Log,
    Log10,
    Log1p,
    Log2,
    LogicalAnd,
    LogicalNot,
    LogicalOr,
    LogicalXor,
    Maximum,
    Minimum,
    Multiply,
    /// The exact product minus the rounded one. NumPy has no such operator.
    MultiplyError,
    Negative,
    NotEqual,
    Power,
    Remainder,
    Rint,
    Sign,
    Sin,
    Sinh,
    Sqrt,
    Subtract,
    Tan,
    Tanh,
    Trunc,
    Where,
}

/// Rows are padded to a multiple of this, since the WebAssembly back end does not unroll loops.
pub const GROUP_LENGTH: usize = 16;

/// Whether the lane mask that `predicate` returns is set for all `values`.
#[inline(always)]
pub fn holds_for_all(values: &[f64], predicate: impl Fn(f64x4) -> f64x4) -> bool {
    let Some(last_group) = values.last_chunk::<GROUP_LENGTH>() else {
        return values.iter().all(|value| predicate(f64x4::splat(*value)).all());
    };
    let test_group = |group: &[f64; GROUP_LENGTH]| {
        let [a, b, c, d]: [f64x4; 4] = bytemuck::cast(*group);
        (predicate(a) & predicate(b)) & (predicate(c) & predicate(d))
    };
    values
        .as_chunks()
        .0
        .iter()
        .fold(test_group(last_group), |mask, group| mask & test_group(group))
        .all()
}

/// For functions that the compiler does not vectorize. The rows consist of whole groups.
#[inline(always)]
pub fn map_vectors<const N: usize>(
    values: &mut [f64],
    operands: [&[f64]; N],
    function: impl Fn([f64x4; N]) -> f64x4,
) {
    let groups = values.as_chunks_mut::<GROUP_LENGTH>().0;
    let operands = operands.map(|operand| &operand.as_chunks::<GROUP_LENGTH>().0[..groups.len()]);
    for (index, group) in groups.iter_mut().enumerate() {
        for (quad_index, quad) in group.as_chunks_mut::<4>().0.iter_mut().enumerate() {
            let load_quad = |operand: usize| {
                f64x4::from_array(operands[operand][index].as_chunks().0[quad_index])
            };
            *quad = function(std::array::from_fn(load_quad)).to_array();
        }
    }
}

#[inline(always)]
fn map_groups<const N: usize>(
    values: &mut [f64],
    operands: [&[f64]; N],
    function: impl Fn([f64; N]) -> f64,
) {
    let groups = values.as_chunks_mut::<GROUP_LENGTH>().0;
    let operands = operands.map(|operand| &operand.as_chunks::<GROUP_LENGTH>().0[..groups.len()]);
    for (index, group) in groups.iter_mut().enumerate() {
        for (lane, value) in group.iter_mut().enumerate() {
            *value = function(operands.map(|operand| operand[index][lane]));
        }
    }
}

#[inline(always)]
fn map_unary(values: &mut [f64], operand: &[f64], function: impl Fn(f64) -> f64) {
    map_groups(values, [operand], |[x]| function(x));
}

#[inline(always)]
fn map_binary(values: &mut [f64], operands: [&[f64]; 2], function: impl Fn(f64, f64) -> f64) {
    map_groups(values, operands, |[x, y]| function(x, y));
}

/// A missing operand gives a missing result.
#[inline(always)]
fn map_integers(values: &mut [f64], operands: [&[f64]; 2], function: impl Fn(i64, i64) -> i64) {
    map_binary(values, operands, |x, y| {
        if (x + y).is_nan() { f64::NAN } else { function(x as i64, y as i64) as f64 }
    });
}

#[inline(always)]
fn map_predicate<const N: usize>(
    values: &mut [f64],
    operands: [&[f64]; N],
    predicate: impl Fn([f64x4; N]) -> f64x4,
) {
    map_vectors(values, operands, |vectors| predicate(vectors) & f64x4::ONE);
}

#[inline(always)]
fn is_true(values: f64x4) -> f64x4 {
    values.simd_ne(f64x4::ZERO)
}

/// Python's `divmod`: the quotient is rounded down, and the remainder has the divisor's sign.
fn divide_with_remainder(dividend: f64, divisor: f64) -> (f64, f64) {
    let remainder = dividend % divisor;
    if divisor == 0.0 {
        return (dividend / divisor, remainder);
    }
    let quotient = (dividend - remainder) / divisor;
    if remainder != 0.0 && (remainder < 0.0) != (divisor < 0.0) {
        ((quotient - 1.0).round(), remainder + divisor)
    } else {
        (quotient.round(), remainder.copysign(divisor))
    }
}

/// Dekker's algorithm, since WebAssembly has no deterministic fused multiply-add.
#[inline(always)]
fn compute_product_error(left: f64, right: f64) -> f64 {
    const SPLITTER: f64 = ((1 << 27) + 1) as f64;
    let split_significand = |value: f64| {
        let high = SPLITTER * value - (SPLITTER * value - value);
        (high, value - high)
    };
    let ((a, b), (c, d)) = (split_significand(left), split_significand(right));
    (a * c - left * right) + a * d + b * c + b * d
}

#[inline(never)]
fn apply_where(operands: [&[f64]; 3], values: &mut [f64]) {
    map_vectors(values, operands, |[condition, x, y]| condition.simd_eq(f64x4::ZERO).select(y, x));
}

impl Operator {
    /// The rows' length is a multiple of [`GROUP_LENGTH`].
    pub fn apply_to_row(self, operands: &[&[f64]], values: &mut [f64]) -> Result<()> {
        match (self, operands) {
            (_, &[operand]) => self.apply_unary(operand, values),
            (_, &[left, right]) => self.apply_binary([left, right], values),
            (Self::Where, &[conditions, left, right]) => {
                apply_where([conditions, left, right], values);
                Ok(())
            }
            _ => bail!("{self:?} does not take {} operands", operands.len()),
        }
    }

    #[inline(never)]
    fn apply_unary(self, operand: &[f64], values: &mut [f64]) -> Result<()> {
        match self {
            Self::Absolute => map_unary(values, operand, f64::abs),
            Self::Arccos => map_unary(values, operand, f64::acos),
            Self::Arcsin => map_unary(values, operand, f64::asin),
            Self::Arctan => map_unary(values, operand, f64::atan),
            Self::Arccosh => map_unary(values, operand, libm::acosh),
            Self::Arcsinh => map_unary(values, operand, libm::asinh),
            Self::Arctanh => map_unary(values, operand, libm::atanh),
            Self::Erf => map_unary(values, operand, libm::erf),
            Self::Erfc => map_unary(values, operand, libm::erfc),
            Self::Cbrt => map_unary(values, operand, f64::cbrt),
            Self::Ceil => map_unary(values, operand, f64::ceil),
            Self::Cos => map_unary(values, operand, f64::cos),
            Self::Cosh => map_unary(values, operand, f64::cosh),
            Self::Exp => map_unary(values, operand, f64::exp),
            Self::Exp2 => map_unary(values, operand, f64::exp2),
            Self::Expm1 => map_unary(values, operand, f64::exp_m1),
            Self::Floor => map_unary(values, operand, f64::floor),
            Self::Isfinite => {
                map_predicate(values, [operand], |[x]| x.abs().simd_lt(f64x4::splat(f64::INFINITY)))
            }
            Self::Isinf => {
                map_predicate(values, [operand], |[x]| x.abs().simd_eq(f64x4::splat(f64::INFINITY)))
            }
            Self::Isnan => map_predicate(values, [operand], |[x]| x.is_nan()),
            Self::Log => map_unary(values, operand, f64::ln),
            Self::Log10 => map_unary(values, operand, f64::log10),
            Self::Log1p => map_unary(values, operand, f64::ln_1p),
            Self::Log2 => map_unary(values, operand, f64::log2),
            Self::LogicalNot => map_predicate(values, [operand], |[x]| x.simd_eq(f64x4::ZERO)),
            Self::Negative => map_unary(values, operand, |x| -x),
            Self::Rint => map_unary(values, operand, f64::round_ties_even),
            Self::Sign => map_unary(values, operand, |x| if x == 0.0 { 0.0 } else { x.signum() }),
            Self::Sin => map_unary(values, operand, f64::sin),
            Self::Sinh => map_unary(values, operand, f64::sinh),
            Self::Sqrt => map_unary(values, operand, f64::sqrt),
            Self::Tan => map_unary(values, operand, f64::tan),
            Self::Tanh => map_unary(values, operand, f64::tanh),
            Self::Trunc => map_unary(values, operand, f64::trunc),
            _ => bail!("{self:?} does not take one operand"),
        }
        Ok(())
    }

    #[inline(never)]
    fn apply_binary(self, operands: [&[f64]; 2], values: &mut [f64]) -> Result<()> {
        match self {
            Self::Add => map_vectors(values, operands, |[x, y]| x + y),
            Self::Arctan2 => map_binary(values, operands, f64::atan2),
            Self::BitwiseAnd => map_integers(values, operands, |x, y| x & y),
            Self::BitwiseOr => map_integers(values, operands, |x, y| x | y),
            Self::BitwiseXor => map_integers(values, operands, |x, y| x ^ y),
            Self::Copysign => map_binary(values, operands, f64::copysign),
            Self::Fmod => map_binary(values, operands, |x, y| x % y),
            Self::Divide => map_vectors(values, operands, |[x, y]| x / y),
            Self::FloorDivide => map_binary(values, operands, |x, y| divide_with_remainder(x, y).0),
            Self::Fmax => {
                map_binary(values, operands, |x, y| if x >= y || y.is_nan() { x } else { y })
            }
            Self::Fmin => {
                map_binary(values, operands, |x, y| if x <= y || y.is_nan() { x } else { y })
            }
            Self::Hypot => map_binary(values, operands, f64::hypot),
            Self::Maximum => {
                map_binary(values, operands, |x, y| if x >= y || x.is_nan() { x } else { y })
            }
            Self::Minimum => {
                map_binary(values, operands, |x, y| if x <= y || x.is_nan() { x } else { y })
            }
            Self::Multiply => map_vectors(values, operands, |[x, y]| x * y),
            Self::MultiplyError => map_binary(values, operands, compute_product_error),
            Self::Power => map_binary(values, operands, f64::powf),
            Self::Remainder => map_binary(values, operands, |x, y| divide_with_remainder(x, y).1),
            Self::Subtract => map_vectors(values, operands, |[x, y]| x - y),
            Self::Equal => map_predicate(values, operands, |[x, y]| x.simd_eq(y)),
            Self::Greater => map_predicate(values, operands, |[x, y]| x.simd_gt(y)),
            Self::GreaterEqual => map_predicate(values, operands, |[x, y]| x.simd_ge(y)),
            Self::Less => map_predicate(values, operands, |[x, y]| x.simd_lt(y)),
            Self::LessEqual => map_predicate(values, operands, |[x, y]| x.simd_le(y)),
            Self::LogicalAnd => map_predicate(values, operands, |[x, y]| is_true(x) & is_true(y)),
            Self::LogicalOr => map_predicate(values, operands, |[x, y]| is_true(x) | is_true(y)),
            Self::LogicalXor => map_predicate(values, operands, |[x, y]| is_true(x) ^ is_true(y)),
            Self::NotEqual => map_predicate(values, operands, |[x, y]| x.simd_ne(y)),
            _ => bail!("{self:?} does not take two operands"),
        }
        Ok(())
    }
}
