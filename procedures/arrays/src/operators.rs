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
    Arcsin,
    Arctan,
    Arctan2,
    Ceil,
    Cos,
    Divide,
    Equal,
    Exp,
    Floor,
    FloorDivide,
    Fmax,
    Fmin,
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
    let (groups, tail) = values.as_chunks::<4>();
    let groups = groups.iter().map(|group| f64x4::from_array(*group));
    let all_lanes = f64x4::ZERO.simd_eq(f64x4::ZERO);
    groups.fold(all_lanes, |mask, group| mask & predicate(group)).all()
        && tail.iter().all(|value| predicate(f64x4::splat(*value)).all())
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

#[inline(always)]
fn encode_boolean(condition: bool) -> f64 {
    f64::from_bits(1f64.to_bits() & -i64::from(condition) as u64)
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

fn apply_where(operands: [&[f64]; 3], values: &mut [f64]) {
    let [conditions, left, right] = operands.map(|row| row.as_chunks::<GROUP_LENGTH>().0);
    let groups = values.as_chunks_mut::<GROUP_LENGTH>().0.iter_mut();
    for (((group, conditions), left), right) in groups.zip(conditions).zip(left).zip(right) {
        for (index, quad) in group.as_chunks_mut::<4>().0.iter_mut().enumerate() {
            let [condition, x, y] = [conditions, left, right]
                .map(|operand| f64x4::from_array(operand.as_chunks().0[index]));
            *quad = condition.simd_eq(f64x4::ZERO).select(y, x).to_array();
        }
    }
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
            Self::Ceil => map_unary(values, operand, f64::ceil),
            Self::Cos => map_unary(values, operand, f64::cos),
            Self::Exp => map_unary(values, operand, f64::exp),
            Self::Floor => map_unary(values, operand, f64::floor),
            Self::Isfinite => map_unary(values, operand, |x| encode_boolean(x.is_finite())),
            Self::Isinf => map_unary(values, operand, |x| encode_boolean(x.is_infinite())),
            Self::Isnan => map_unary(values, operand, |x| encode_boolean(x.is_nan())),
            Self::Log => map_unary(values, operand, f64::ln),
            Self::Log10 => map_unary(values, operand, f64::log10),
            Self::LogicalNot => map_unary(values, operand, |x| encode_boolean(x == 0.0)),
            Self::Negative => map_unary(values, operand, |x| -x),
            Self::Rint => map_unary(values, operand, f64::round_ties_even),
            Self::Sign => map_unary(values, operand, |x| if x == 0.0 { 0.0 } else { x.signum() }),
            Self::Sin => map_unary(values, operand, f64::sin),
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
        macro_rules! map_predicate {
            (|$x:ident, $y:ident| $condition:expr) => {
                map_binary(values, operands, |$x, $y| encode_boolean($condition))
            };
        }
        match self {
            Self::Add => map_binary(values, operands, |x, y| x + y),
            Self::Arctan2 => map_binary(values, operands, f64::atan2),
            Self::Divide => map_binary(values, operands, |x, y| x / y),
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
            Self::Multiply => map_binary(values, operands, |x, y| x * y),
            Self::MultiplyError => map_binary(values, operands, compute_product_error),
            Self::Power => map_binary(values, operands, f64::powf),
            Self::Remainder => map_binary(values, operands, |x, y| divide_with_remainder(x, y).1),
            Self::Subtract => map_binary(values, operands, |x, y| x - y),
            Self::Equal => map_predicate!(|x, y| x == y),
            Self::Greater => map_predicate!(|x, y| x > y),
            Self::GreaterEqual => map_predicate!(|x, y| x >= y),
            Self::Less => map_predicate!(|x, y| x < y),
            Self::LessEqual => map_predicate!(|x, y| x <= y),
            Self::LogicalAnd => map_predicate!(|x, y| (x != 0.0) & (y != 0.0)),
            Self::LogicalOr => map_predicate!(|x, y| (x != 0.0) | (y != 0.0)),
            Self::LogicalXor => map_predicate!(|x, y| (x != 0.0) ^ (y != 0.0)),
            Self::NotEqual => map_predicate!(|x, y| x != y),
            _ => bail!("{self:?} does not take two operands"),
        }
        Ok(())
    }
}
