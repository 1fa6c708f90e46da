//! The state of each reducer while it receives rows or partial reductions.

use crate::element::ElementType;
use crate::exact_sum::ExactSums;
use crate::lines::LineFunction;
use crate::partial::{Decoder, encode_plane};
use crate::program::Reducer;
use crate::sample_buffer::SampleBuffer;
use anyhow::{Result, bail};
use std::io::Write;

/// Element `i` of a row belongs to the state's element `start + i * stride`.
#[derive(Clone, Copy)]
pub struct Destination {
    pub start: usize,
    pub stride: usize,
}

impl Destination {
    #[inline(always)]
    pub fn update_elements(
        self,
        state: &mut [f64],
        row: &[f64],
        combine: impl Fn(f64, f64) -> f64,
    ) {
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
    Copy(SampleBuffer),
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
    /// Holds all samples of each result.
    Lines {
        samples: SampleBuffer,
        function: LineFunction,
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
            Reducer::Copy => Self::Copy(SampleBuffer::new(length, 1)),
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
            Reducer::Lines(function) => Self::Lines {
                samples: SampleBuffer::new(length * sample_count, sample_count),
                function: function.clone(),
            },
        }
    }

    /// `destination` locates the row among the results, and `sample` among a result's samples.
    #[inline(never)]
    pub fn add_row(&mut self, destination: Destination, sample: Destination, row: &[f64]) {
        match self {
            Self::Copy(values) => values.add_row(destination, row),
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
            Self::Lines { samples, .. } => {
                let start = destination.start * samples.line_length + sample.start;
                let stride = destination.stride * samples.line_length + sample.stride;
                samples.add_row(Destination { start, stride }, row);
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
            Self::Copy(_) | Self::Lines { .. } => bail!("this reducer has no partial form"),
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
            Self::Copy(_) | Self::Lines { .. } => bail!("this reducer has no partial form"),
        }
    }

    pub fn write_results(self, dtype: ElementType, output: &mut impl Write) -> Result<()> {
        let mut bytes = Vec::new();
        let mut write_values = |values: &[f64]| {
            bytes.clear();
            dtype.encode_values(values, &mut bytes)?;
            Ok(output.write_all(&bytes)?)
        };
        let results = match self {
            Self::Copy(values) => return values.visit_batches(|batch| write_values(batch)),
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
            Self::Lines { samples, function } => {
                let (line_length, mut results) = (samples.line_length, Vec::new());
                return samples.visit_batches(|batch| {
                    results.clear();
                    for line in batch.chunks_mut(line_length) {
                        function.append_results(line, &mut results);
                    }
                    write_values(&results)
                });
            }
        };
        write_values(&results)
    }
}
