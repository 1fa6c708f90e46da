//! Functions of a *line*: all samples of one result, in order. They have no partial form.

use crate::exact_sum::{RunningSum, are_sums_exact};
#[cfg(feature = "extended")]
use crate::matrices::Factors;
use crate::operators::holds_for_all;
use crate::program::Number;
use crate::quantiles::{Scratch, append_quantiles, append_weighted_quantiles};
#[cfg(feature = "extended")]
use rustfft::{FftDirection, FftPlanner, num_complex::Complex64};
use serde::Deserialize;
use std::collections::VecDeque;

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum LineFunction {
    /// `alpha` and `beta` are the plotting positions of Hyndman and Fan. NaN is skipped.
    Quantiles {
        probabilities: Vec<Number>,
        alpha: Number,
        beta: Number,
    },
    /// Values alternate with their weights.
    WeightedQuantiles {
        probabilities: Vec<Number>,
        skips_nan: bool,
    },
    CumulativeSum,
    /// Rounds after each factor, as NumPy does.
    Product {
        arithmetic: Arithmetic,
        is_cumulative: bool,
    },
    /// Replaces up to `limit` consecutive NaNs by the value before them.
    ForwardFill {
        limit: usize,
    },
    /// Values alternate with their increasing positions. NaN between two values is interpolated.
    InterpolateGaps,
    /// Multiplies each value by the previous result plus 1, which counts consecutive ones.
    RunLengths,
    /// The discrete Fourier transform, without a factor. Real parts alternate with imaginary ones.
    #[cfg(feature = "extended")]
    Fourier {
        is_inverse: bool,
    },
    /// The line is a matrix.
    #[cfg(feature = "extended")]
    Factorization {
        factors: Factors,
        column_count: usize,
    },
    /// Increasing, with NaN last.
    Sort,
    /// One result for each run of `length` samples, at a cost that does not depend on `length`.
    Window {
        length: usize,
        statistic: Statistic,
        skips_nan: bool,
    },
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Arithmetic {
    Integer,
    Single,
    Double,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Statistic {
    Sum,
    Minimum,
    Maximum,
}

impl Arithmetic {
    fn multiply_values(self, product: f64, factor: f64) -> f64 {
        match self {
            // The product may have overflowed to infinity.
            Self::Integer if factor == 0.0 && !product.is_nan() => 0.0,
            Self::Single => f64::from((product * factor) as f32),
            Self::Integer | Self::Double => product * factor,
        }
    }
}

/// Appends `update(previous result, value)` for each value.
fn append_scan(line: &[f64], start: f64, results: &mut Vec<f64>, update: impl Fn(f64, f64) -> f64) {
    let mut state = start;
    results.extend(line.iter().map(move |&value| {
        state = update(state, value);
        state
    }));
}

impl LineFunction {
    /// May overwrite `lines`.
    pub fn append_results(
        &self,
        lines: &mut [f64],
        line_length: usize,
        results: &mut Vec<f64>,
        scratch: &mut Scratch,
    ) {
        let term_count = match *self {
            #[cfg(feature = "extended")]
            Self::Fourier { is_inverse } => {
                let direction =
                    if is_inverse { FftDirection::Inverse } else { FftDirection::Forward };
                let planner = scratch.fourier_planner.get_or_insert_with(FftPlanner::new);
                let pairs = lines.as_chunks().0.iter();
                let mut numbers: Vec<_> = pairs.map(|&[re, im]| Complex64 { re, im }).collect();
                planner.plan_fft(line_length / 2, direction).process(&mut numbers);
                return results.extend(numbers.iter().flat_map(|number| [number.re, number.im]));
            }
            Self::CumulativeSum => Some(line_length),
            Self::Window { length, statistic: Statistic::Sum, skips_nan } => {
                if skips_nan && !holds_for_all(lines, |group| group.simd_eq(group)) {
                    lines
                        .iter_mut()
                        .for_each(|value| *value = if value.is_nan() { 0.0 } else { *value });
                }
                Some(length)
            }
            _ => None,
        };
        let is_exact =
            |values: &[f64]| term_count.is_some_and(|count| are_sums_exact(values, count));
        let are_all_exact = is_exact(lines);
        for line in lines.chunks(line_length) {
            self.append_line_results(line, are_all_exact || is_exact(line), results, scratch);
        }
    }

    /// With `is_exact`, plain additions of the values do not round.
    #[inline(always)]
    fn append_line_results(
        &self,
        line: &[f64],
        is_exact: bool,
        results: &mut Vec<f64>,
        scratch: &mut Scratch,
    ) {
        match *self {
            Self::Quantiles { ref probabilities, alpha, beta } => {
                append_quantiles(line, probabilities, [alpha.0, beta.0], results, scratch);
            }
            Self::WeightedQuantiles { ref probabilities, skips_nan } => {
                append_weighted_quantiles(line.as_chunks().0, probabilities, skips_nan, results);
            }
            Self::CumulativeSum if is_exact => {
                append_scan(line, 0.0, results, |sum, term| sum + term);
            }
            Self::CumulativeSum => {
                let mut sum = RunningSum::default();
                results.extend(line.iter().map(|&value| {
                    sum.add_term(value);
                    sum.round_sum()
                }));
            }
            Self::Product { arithmetic, is_cumulative } => {
                let multiply = |product, factor| arithmetic.multiply_values(product, factor);
                if is_cumulative {
                    append_scan(line, 1.0, results, multiply);
                } else {
                    results.push(line.iter().copied().fold(1.0, multiply));
                }
            }
            Self::ForwardFill { limit } => {
                let (mut last_value, mut last_index) = (f64::NAN, 0);
                results.extend(line.iter().enumerate().map(|(index, &value)| {
                    if !value.is_nan() {
                        (last_value, last_index) = (value, index);
                    }
                    if index - last_index <= limit { last_value } else { value }
                }));
            }
            #[cfg(feature = "extended")]
            Self::Fourier { .. } => unreachable!("all lines are transformed together"),
            #[cfg(feature = "extended")]
            Self::Factorization { factors, column_count } => {
                factors.append_results(line, column_count, results);
            }
            Self::Sort => {
                let start = results.len();
                results.extend(line.iter().filter(|value| !value.is_nan()));
                results[start..].sort_unstable_by(f64::total_cmp);
                results.resize(start + line.len(), f64::NAN);
            }
            Self::InterpolateGaps => append_interpolation(line.as_chunks().0, results),
            Self::RunLengths => append_scan(line, 0.0, results, |run, value| value * (run + 1.0)),
            Self::Window { length, statistic, skips_nan } => match statistic {
                Statistic::Sum => append_window_sums(line, length, is_exact, results),
                Statistic::Minimum => append_window_extrema(line, length, 1.0, skips_nan, results),
                Statistic::Maximum => append_window_extrema(line, length, -1.0, skips_nan, results),
            },
        }
    }
}

/// As `numpy.interp`, including its second attempt next to an infinity.
fn append_interpolation(points: &[[f64; 2]], results: &mut Vec<f64>) {
    let start = results.len();
    results.extend(points.iter().map(|[value, _]| value));
    let mut previous_index = None;
    for (index, &[right, right_position]) in points.iter().enumerate() {
        if right.is_nan() {
            continue;
        }
        let Some(left_index) = previous_index.replace(index) else { continue };
        let [left, left_position] = points[left_index];
        for gap_index in left_index + 1..index {
            let position = points[gap_index][1];
            let slope = (right - left) / (right_position - left_position);
            let candidates = [
                slope * (position - left_position) + left,
                slope * (position - right_position) + right,
                if left == right { left } else { f64::NAN },
            ];
            results[start + gap_index] =
                candidates.into_iter().find(|value| !value.is_nan()).unwrap_or(f64::NAN);
        }
    }
}

/// Exact arithmetic lets a term leave the sum without a trace.
fn append_window_sums(line: &[f64], length: usize, is_exact: bool, results: &mut Vec<f64>) {
    let (head, tail) = line.split_at(length - 1);
    if is_exact {
        let mut sum = head.iter().fold(0.0, |sum, term| sum + term);
        return results.extend(tail.iter().zip(line).map(move |(newest, oldest)| {
            let result = sum + newest;
            sum = result - oldest;
            result
        }));
    }
    let mut sum = RunningSum::default();
    head.iter().for_each(|term| sum.add_term(*term));
    results.extend(tail.iter().zip(line).map(|(newest, oldest)| {
        sum.add_term(*newest);
        let result = sum.round_sum();
        sum.remove_term(*oldest);
        result
    }));
}

/// The minima of `sign * value`, times `sign`.
fn append_window_extrema(
    line: &[f64],
    length: usize,
    sign: f64,
    skips_nan: bool,
    results: &mut Vec<f64>,
) {
    // The values in the window that are less than all later ones, with their indexes.
    let mut candidates = VecDeque::<(usize, f64)>::new();
    let mut nan_end = 0;
    for (index, value) in line.iter().map(|value| sign * value).enumerate() {
        if !value.is_nan() {
            while candidates.pop_back_if(|(_, candidate)| *candidate >= value).is_some() {}
            candidates.push_back((index, value));
        } else if !skips_nan {
            nan_end = index + length;
        }
        candidates.pop_front_if(|(oldest_index, _)| *oldest_index + length <= index);
        if index + 1 >= length {
            let minimum = candidates.front().filter(|_| index >= nan_end);
            results.push(minimum.map_or(f64::NAN, |(_, minimum)| sign * minimum + 0.0));
        }
    }
}
