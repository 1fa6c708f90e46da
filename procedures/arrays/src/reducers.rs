//! The state of each reducer while it receives rows or partial reductions.

use crate::exact_sum::ExactSums;
use crate::partial::{Decoder, encode_plane};
use crate::program::Reducer;
use anyhow::{Result, bail};

/// Element `i` of a row belongs to the state's element `start + i * stride`.
#[derive(Clone, Copy)]
pub struct Destination {
    pub start: usize,
    pub stride: usize,
}

impl Destination {
    #[inline(always)]
    fn update_elements(self, state: &mut [f64], row: &[f64], combine: impl Fn(f64, f64) -> f64) {
        let state = &mut state[self.start..];
        let update = |(element, value): (&mut f64, &f64)| *element = combine(*element, *value);
        match self.stride {
            0 => state[0] = row.iter().copied().fold(state[0], combine),
            1 => state.iter_mut().zip(row).for_each(update),
            stride => state.iter_mut().step_by(stride).zip(row).for_each(update),
        }
    }
}

pub enum Accumulator {
    Copy(Vec<f64>),
    Sum {
        sums: ExactSums,
        /// Present for a mean.
        counts: Option<Vec<f64>>,
        skips_nan: bool,
        returns_error: bool,
        terms: Vec<f64>,
    },
    /// Holds the minima of `sign * value`.
    Extremum {
        minima: Vec<f64>,
        sign: f64,
    },
    /// Holds all `sample_count` samples of each result.
    Quantiles {
        samples: Vec<f64>,
        sample_count: usize,
        probabilities: Vec<f64>,
    },
}

/// Adding zero turns -0 into 0, so that the order of equal values cannot matter.
fn select_minimum(minimum: f64, value: f64) -> f64 {
    if value < minimum || minimum.is_nan() { value + 0.0 } else { minimum }
}

impl Accumulator {
    /// Each of the `length` results will receive `sample_count` values in rows.
    pub fn new(reducer: &Reducer, length: usize, sample_count: usize) -> Self {
        match reducer {
            Reducer::Copy => Self::Copy(vec![0.0; length]),
            Reducer::Sum { .. } | Reducer::SumError | Reducer::Mean { .. } => Self::Sum {
                sums: ExactSums::new(length),
                counts: matches!(reducer, Reducer::Mean { .. }).then(|| vec![0.0; length]),
                skips_nan: matches!(
                    reducer,
                    Reducer::Sum { skips_nan: true } | Reducer::Mean { skips_nan: true }
                ),
                returns_error: matches!(reducer, Reducer::SumError),
                terms: Vec::new(),
            },
            Reducer::Minimum => Self::Extremum { minima: vec![f64::NAN; length], sign: 1.0 },
            Reducer::Maximum => Self::Extremum { minima: vec![f64::NAN; length], sign: -1.0 },
            Reducer::Quantiles(probabilities) => Self::Quantiles {
                samples: vec![0.0; length * sample_count],
                sample_count,
                probabilities: probabilities.iter().map(|number| number.0).collect(),
            },
        }
    }

    /// `destination` locates the row among the results, and `sample` among a result's samples.
    #[inline(never)]
    pub fn add_row(&mut self, destination: Destination, sample: Destination, row: &[f64]) {
        match self {
            Self::Copy(values) => destination.update_elements(values, row, |_, value| value),
            Self::Sum { sums, counts, skips_nan, terms, .. } => {
                let skips_nan = *skips_nan;
                let is_skipped = |value: f64| skips_nan & value.is_nan();
                if let Some(counts) = counts {
                    if destination.stride == 0 {
                        let skipped_count = row.iter().filter(|value| is_skipped(**value)).count();
                        counts[destination.start] += (row.len() - skipped_count) as f64;
                    } else {
                        let count_value =
                            |count, value| count + if is_skipped(value) { 0.0 } else { 1.0 };
                        destination.update_elements(counts, row, count_value);
                    }
                }
                if skips_nan {
                    terms.clear();
                    terms.extend(row.iter().map(|&value| if value.is_nan() { 0.0 } else { value }));
                }
                let terms = if skips_nan { terms } else { row };
                match destination {
                    Destination { start, stride: 0 } => sums.add_all(start, terms),
                    Destination { start, stride: 1 } => sums.add_elementwise(start, terms),
                    Destination { start, stride } => (start..)
                        .step_by(stride)
                        .zip(terms)
                        .for_each(|(index, term)| sums.add_term(index, *term)),
                }
            }
            Self::Extremum { minima, sign } => {
                let sign = *sign;
                let combine = |minimum, value| select_minimum(minimum, sign * value);
                destination.update_elements(minima, row, combine);
            }
            Self::Quantiles { samples, sample_count, .. } => {
                let start = destination.start * *sample_count + sample.start;
                let stride = destination.stride * *sample_count + sample.stride;
                Destination { start, stride }.update_elements(samples, row, |_, value| value);
            }
        }
    }

    pub fn encode_partial(&self, bytes: &mut Vec<u8>) -> Result<()> {
        match self {
            Self::Sum { sums, counts, .. } => {
                sums.encode_partial(bytes);
                counts.iter().for_each(|counts| encode_plane(counts, bytes));
            }
            Self::Extremum { minima, .. } => encode_plane(minima, bytes),
            Self::Copy(_) | Self::Quantiles { .. } => bail!("this reducer has no partial form"),
        }
        Ok(())
    }

    pub fn merge_partial(&mut self, partial: &mut Decoder<'_>) -> Result<()> {
        fn merge_plane(
            partial: &mut Decoder<'_>,
            plane: &mut [f64],
            combine: impl Fn(f64, f64) -> f64,
        ) -> Result<()> {
            partial.visit_plane(plane.len(), false, |start, values| {
                Destination { start, stride: 1 }.update_elements(plane, values, &combine);
            })
        }
        match self {
            Self::Sum { sums, counts, .. } => {
                sums.merge_partial(partial)?;
                counts.iter_mut().try_for_each(|counts| merge_plane(partial, counts, |x, y| x + y))
            }
            Self::Extremum { minima, .. } => merge_plane(partial, minima, select_minimum),
            Self::Copy(_) | Self::Quantiles { .. } => bail!("this reducer has no partial form"),
        }
    }

    pub fn compute_results(self) -> Vec<f64> {
        match self {
            Self::Copy(values) => values,
            Self::Sum { sums, returns_error: true, .. } => sums.compute_errors(),
            Self::Sum { sums, counts, .. } => {
                let mut results = sums.round_sums();
                let counts = counts.unwrap_or_default();
                results.iter_mut().zip(counts).for_each(|(sum, count)| *sum /= count);
                results
            }
            Self::Extremum { minima, sign } => {
                minima.into_iter().map(|value| sign * value + 0.0).collect()
            }
            Self::Quantiles { mut samples, sample_count, probabilities } => {
                let mut results = Vec::new();
                for samples in samples.chunks_mut(sample_count.max(1)) {
                    // With one sign of NaN and of zero, the total order puts the NaNs last.
                    for sample in samples.iter_mut() {
                        *sample = if sample.is_nan() { f64::NAN.abs() } else { *sample + 0.0 };
                    }
                    samples.sort_unstable_by(f64::total_cmp);
                    let sorted = &samples[..samples.partition_point(|sample| !sample.is_nan())];
                    results.extend(probabilities.iter().map(|&p| interpolate_quantile(sorted, p)));
                }
                results
            }
        }
    }
}

/// NumPy's `linear` method, including its choice of the nearer end to interpolate from. Unlike
/// NumPy's, it is not NaN merely because a neighbor of the result is infinite.
fn interpolate_quantile(sorted: &[f64], probability: f64) -> f64 {
    let Some(last_index) = sorted.len().checked_sub(1) else { return f64::NAN };
    let position = last_index as f64 * probability;
    let index = (position as usize).min(last_index);
    let (lower, upper) = (sorted[index], sorted[last_index.min(index + 1)]);
    match position - index as f64 {
        0.0 => lower,
        fraction if !(upper - lower).is_finite() => lower * (1.0 - fraction) + upper * fraction,
        fraction if fraction < 0.5 => lower + (upper - lower) * fraction,
        fraction => upper - (upper - lower) * (1.0 - fraction),
    }
}
