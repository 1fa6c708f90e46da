//! Arrays of exact sums. A result is the true sum rounded once, whatever the order of the terms.
//!
//! Each sum is the unevaluated total of two `f64`, which error-free additions update with SIMD.
//! That holds about 106 significant bits. What does not fit goes to a sparse map of big integers.

use crate::grouping::decode_index;
use crate::operators::holds_for_all;
use crate::partial::{Decoder, encode_bytes, encode_count, encode_plane};
use anyhow::{Result, ensure};
use num_bigint::{BigInt, Sign};
use std::collections::BTreeMap;
use std::ops::{Add, Range, Sub};
use wide::f64x4;

const FRACTION_BITS: u64 = f64::MANTISSA_DIGITS as u64 - 1;
const LANE_COUNT: usize = 4;

/// Invariant: sum `i` is exactly `highs[i] + lows[i] + excesses[i]`, unless it is in `non_finite`.
#[derive(Clone)]
pub struct ExactSums {
    highs: Vec<f64>,
    lows: Vec<f64>,
    /// In units of the smallest subnormal number.
    excesses: BTreeMap<usize, BigInt>,
    /// The sums of the infinite and NaN terms, which do not depend on order. Empty without any.
    non_finite: Vec<f64>,
}

/// Knuth's TwoSum: the rounded sum and its exact error. The error is NaN after an overflow.
#[inline(always)]
fn add_with_error<T: Copy + Add<Output = T> + Sub<Output = T>>(left: T, right: T) -> (T, T) {
    let sum = left + right;
    let right_part = sum - left;
    (sum, (left - (sum - right_part)) + (right - right_part))
}

/// Returns the new high and low parts, and the remainder that they cannot hold.
#[inline(always)]
fn add_to_pair<T: Copy + Add<Output = T> + Sub<Output = T>>(high: T, low: T, term: T) -> [T; 3] {
    let (high, error) = add_with_error(high, term);
    let (low, remainder) = add_with_error(low, error);
    [high, low, remainder]
}

impl ExactSums {
    pub fn new(length: usize) -> Self {
        let (highs, lows) = (vec![0.0; length], vec![0.0; length]);
        Self { highs, lows, excesses: BTreeMap::new(), non_finite: Vec::new() }
    }

    pub fn get_length(&self) -> usize {
        self.highs.len()
    }

    /// Removes the sums from `start` on, and returns them.
    pub fn split_off(&mut self, start: usize) -> Self {
        let excesses = self.excesses.split_off(&start).into_iter();
        Self {
            highs: self.highs.split_off(start),
            lows: self.lows.split_off(start),
            excesses: excesses.map(|(index, excess)| (index - start, excess)).collect(),
            non_finite: self.non_finite.split_off(start.min(self.non_finite.len())),
        }
    }

    /// Adds each term to the sum that its entry of `targets` encodes, and 1 to that sum's count.
    pub fn add_scattered(
        &mut self,
        targets: &[f64],
        terms: &[f64],
        skips_nan: bool,
        counts: Option<&mut [f64]>,
    ) {
        let counts = counts.unwrap_or_default();
        if counts.is_empty() && holds_for_all(terms, |group| group.simd_eq(f64x4::ZERO)) {
            return;
        }
        for (target, &term) in targets.iter().zip(terms) {
            let index = decode_index(*target);
            let Some(high) = self.highs.get_mut(index) else { continue };
            match add_with_error(*high, term) {
                (sum, 0.0) => *high = sum,
                _ if skips_nan && term.is_nan() => continue,
                (sum, error) => match add_with_error(self.lows[index], error) {
                    (low, 0.0) => (*high, self.lows[index]) = (sum, low),
                    _ => self.add_term(index, term),
                },
            }
            if let Some(count) = counts.get_mut(index) {
                *count += 1.0;
            }
        }
    }

    pub fn add_term(&mut self, index: usize, term: f64) {
        let [high, low, remainder] = add_to_pair(self.highs[index], self.lows[index], term);
        if remainder.is_finite() {
            (self.highs[index], self.lows[index]) = (high, low);
            if remainder != 0.0 {
                *self.excesses.entry(index).or_default() += convert_to_units(remainder);
            }
        } else if term.is_finite() {
            *self.excesses.entry(index).or_default() += convert_to_units(term);
        } else {
            self.non_finite.resize(self.highs.len(), 0.0);
            self.non_finite[index] += term;
        }
    }

    /// Adds `terms[i]` to sum `start + i`.
    pub fn add_elementwise(&mut self, start: usize, terms: &[f64]) {
        // Sums of `f32` terms rarely round, so the low parts are seldom needed.
        let mut done_count = 0;
        let highs = self.highs[start..].as_chunks_mut::<{ 2 * LANE_COUNT }>().0;
        for (high, group) in highs.iter_mut().zip(terms.as_chunks::<{ 2 * LANE_COUNT }>().0) {
            let [[a, b], [c, d]]: [[f64x4; 2]; 2] = bytemuck::cast([*high, *group]);
            let (first, second) = (add_with_error(a, c), add_with_error(b, d));
            if !(first.1.simd_eq(f64x4::ZERO) & second.1.simd_eq(f64x4::ZERO)).all() {
                break;
            }
            *high = bytemuck::cast([first.0, second.0]);
            done_count += group.len();
        }
        let (start, terms) = (start + done_count, &terms[done_count..]);
        let (groups, tail) = terms.as_chunks::<LANE_COUNT>();
        for (group, index) in groups.iter().zip((start..).step_by(LANE_COUNT)) {
            let [highs, lows] = [&mut self.highs, &mut self.lows]
                .map(|plane| plane[index..].first_chunk_mut().expect("the row is in range"));
            let [high, low, remainder] = add_to_pair(
                f64x4::from_array(*highs),
                f64x4::from_array(*lows),
                f64x4::from_array(*group),
            );
            if remainder.simd_eq(f64x4::ZERO).all() {
                (*highs, *lows) = (high.to_array(), low.to_array());
            } else {
                group.iter().zip(index..).for_each(|(term, index)| self.add_term(index, *term));
            }
        }
        let tail_start = start + terms.len() - tail.len();
        tail.iter().zip(tail_start..).for_each(|(term, index)| self.add_term(index, *term));
    }

    /// Adds all of `terms` to sum `index`.
    pub fn add_all(&mut self, index: usize, terms: &[f64]) {
        let (groups, tail) = terms.as_chunks::<LANE_COUNT>();
        let (mut high, mut low) = (f64x4::ZERO, f64x4::ZERO);
        let mut is_exact = high.simd_eq(low);
        for group in groups {
            let remainder;
            [high, low, remainder] = add_to_pair(high, low, f64x4::from_array(*group));
            is_exact &= remainder.simd_eq(f64x4::ZERO);
        }
        let lanes = [high.to_array(), low.to_array()];
        let head = if is_exact.all() { lanes.as_flattened() } else { groups.as_flattened() };
        head.iter().chain(tail).for_each(|term| self.add_term(index, *term));
    }

    pub fn round_sums(self) -> Vec<f64> {
        let Self { highs: mut sums, mut lows, excesses, non_finite } = self;
        for (index, excess) in excesses {
            let total = excess + convert_to_units(sums[index]) + convert_to_units(lows[index]);
            (sums[index], lows[index]) = (round_units(&total), 0.0);
        }
        sums.iter_mut().zip(lows).for_each(|(sum, low)| *sum += low);
        for (sum, special) in sums.iter_mut().zip(non_finite).filter(|(_, special)| *special != 0.0)
        {
            *sum = special;
        }
        sums
    }

    /// Each exact sum minus its rounded value, itself rounded. NaN if that value is not finite.
    pub fn compute_errors(mut self) -> Vec<f64> {
        let negated_sums: Vec<f64> = self.clone().round_sums().iter().map(|sum| -sum).collect();
        self.add_elementwise(0, &negated_sums);
        self.round_sums()
    }

    pub fn encode_partial(&self, bytes: &mut Vec<u8>) {
        for plane in [&self.highs, &self.lows, &self.non_finite] {
            encode_plane(plane, bytes);
        }
        encode_count(self.excesses.len(), bytes);
        for (index, excess) in &self.excesses {
            encode_count(*index, bytes);
            encode_bytes(&excess.to_signed_bytes_le(), bytes);
        }
    }

    pub fn merge_partial(&mut self, partial: &mut Decoder<'_>, range: Range<usize>) -> Result<()> {
        let length = range.len();
        for _ in 0..3 {
            partial.visit_plane(length, true, |start, terms| {
                self.add_elementwise(range.start + start, terms)
            })?;
        }
        for _ in 0..partial.decode_count()? {
            let index = partial.decode_count()?;
            ensure!(index < length, "a partial sum has index {index}, but the length is {length}");
            let excess = BigInt::from_signed_bytes_le(partial.decode_bytes()?);
            *self.excesses.entry(range.start + index).or_default() += excess;
        }
        Ok(())
    }
}

/// Whether plain additions are exact for any `term_count` of `values`, as is usual for `f32` data.
///
/// That holds if all are multiples of one power of two, and no sum exceeds 2^53 times it.
pub fn are_sums_exact(values: &[f64], term_count: usize) -> bool {
    let (groups, tail) = values.as_chunks::<LANE_COUNT>();
    let magnitudes = groups.iter().map(|group| f64x4::from_array(*group).abs());
    let maxima = magnitudes.fold(f64x4::ZERO, f64x4::fast_max).to_array();
    let maximum = maxima.iter().chain(tail).fold(0.0, |maximum, value| value.abs().max(maximum));
    // Adding this rounds a value to a multiple of such a power. NaN and overflow fail the test.
    let offset = f64x4::splat(4.0 * maximum * term_count as f64);
    holds_for_all(values, |group| ((group.abs() + offset) - offset).simd_eq(group.abs()))
}

/// One exact sum from which terms can also be removed. It is `high + low + excess`.
#[derive(Default)]
pub struct RunningSum {
    high: f64,
    low: f64,
    excess: Option<BigInt>,
    /// How many terms are NaN, positive infinity and negative infinity.
    non_finite_counts: [i32; 3],
    has_non_finite: bool,
}

impl RunningSum {
    #[inline(always)]
    pub fn add_term(&mut self, term: f64) {
        self.update_sum(term, term, 1);
    }

    #[inline(always)]
    pub fn remove_term(&mut self, term: f64) {
        self.update_sum(term, -term, -1);
    }

    #[inline(always)]
    fn update_sum(&mut self, term: f64, change: f64, count: i32) {
        // Sums of `f32` terms rarely round.
        match add_with_error(self.high, change) {
            (high, 0.0) => self.high = high,
            _ => self.update_inexact_sum(term, change, count),
        }
    }

    fn update_inexact_sum(&mut self, term: f64, change: f64, count: i32) {
        let [high, low, remainder] = add_to_pair(self.high, self.low, change);
        if remainder == 0.0 {
            (self.high, self.low) = (high, low);
        } else if term.is_finite() {
            *self.excess.get_or_insert_default() += convert_to_units(change);
        } else {
            self.non_finite_counts[usize::from(term > 0.0) + 2 * usize::from(term < 0.0)] += count;
            self.has_non_finite = self.non_finite_counts != [0; 3];
        }
    }

    #[inline(always)]
    pub fn round_sum(&mut self) -> f64 {
        if self.has_non_finite {
            return match self.non_finite_counts {
                [0, _, 0] => f64::INFINITY,
                [0, 0, _] => f64::NEG_INFINITY,
                _ => f64::NAN,
            };
        }
        if self.excess.is_some() { self.round_with_excess() } else { self.high + self.low }
    }

    /// Moves what fits back into the pair, so one extreme term does not slow all later results.
    fn round_with_excess(&mut self) -> f64 {
        let mut rest = self.excess.take().unwrap_or_default()
            + convert_to_units(self.high)
            + convert_to_units(self.low);
        let sum = round_units(&rest);
        for part in [&mut self.high, &mut self.low] {
            *part = if sum.is_finite() { round_units(&rest) } else { 0.0 };
            rest -= convert_to_units(*part);
        }
        self.excess = (rest.sign() != Sign::NoSign).then_some(rest);
        sum
    }
}

/// `value` must be finite.
fn convert_to_units(value: f64) -> BigInt {
    let bits = value.abs().to_bits();
    let shift = (bits >> FRACTION_BITS).saturating_sub(1);
    let significand = (bits - (shift << FRACTION_BITS)) as i64;
    BigInt::from(if value < 0.0 { -significand } else { significand }) << shift
}

/// Rounds to nearest, with ties to even.
fn round_units(units: &BigInt) -> f64 {
    let magnitude = units.magnitude();
    let shift = magnitude.bits().saturating_sub(FRACTION_BITS + 1);
    let significand = (magnitude >> shift).iter_u64_digits().next().unwrap_or(0);
    let rounds_up = shift > 0
        && magnitude.bit(shift - 1)
        && (significand % 2 == 1 || magnitude.trailing_zeros() < Some(shift - 1));
    // The significand's leading bit, and any carry out of it, increment the exponent field.
    let bits = (shift << FRACTION_BITS) + significand + u64::from(rounds_up);
    let value = f64::from_bits(bits.min(f64::INFINITY.to_bits()));
    if units.sign() == Sign::Minus { -value } else { value }
}
