//! The state of each reducer while it receives rows or partial reductions.

use crate::element::ElementType;
use crate::exact_sum::ExactSums;
use crate::grouping::decode_index;
use crate::operators::{GROUP_LENGTH, holds_for_all, map_vectors};
use crate::partial::{Decoder, encode_plane};
use crate::positions::Positions;
use crate::program::{Output, Reducer};
use crate::sample_writer::SampleWriter;
use anyhow::{Result, bail};
use std::io::Write;
use std::ops::Range;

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
            1 => {
                let (groups, tail) = row.as_chunks::<GROUP_LENGTH>();
                let (state_groups, state_tail) = state[..row.len()].as_chunks_mut::<GROUP_LENGTH>();
                for (elements, group) in state_groups.iter_mut().zip(groups) {
                    *elements = std::array::from_fn(|lane| combine(elements[lane], group[lane]));
                }
                state_tail.iter_mut().zip(tail).for_each(update);
            }
            stride => state.iter_mut().step_by(stride).zip(row).for_each(update),
        }
    }
}

pub enum Accumulator {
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
    First(Vec<f64>),
    Position(Positions),
    Samples {
        writer: Box<SampleWriter>,
        /// The results of finished segments that could not be written yet.
        deferred_bytes: Vec<u8>,
    },
}

/// Adding zero turns -0 into 0, so that the order of equal values cannot matter.
fn select_minimum(minimum: f64, value: f64) -> f64 {
    if value < minimum || minimum.is_nan() { value + 0.0 } else { minimum }
}

fn select_first(first: f64, value: f64) -> f64 {
    if first.is_nan() { value } else { first }
}

impl Accumulator {
    /// Each of the `length` results will receive `sample_count` values in rows, and
    /// [`Self::finish_segment`] is called between each `segment_length` results and the next.
    pub fn new(output: &Output, length: usize, segment_length: usize, sample_count: usize) -> Self {
        let Output { reducer, dtype } = output;
        let collect_samples = |function| Self::Samples {
            writer: Box::new(SampleWriter::new(function, *dtype, segment_length, sample_count)),
            deferred_bytes: Vec::new(),
        };
        match reducer {
            Reducer::Copy => collect_samples(None),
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
            Reducer::Lines(function) => collect_samples(Some(function.clone())),
            Reducer::First => Self::First(vec![f64::NAN; length]),
            Reducer::Argmin => Self::Position(Positions::new(1.0, length, sample_count)),
            Reducer::Argmax => Self::Position(Positions::new(-1.0, length, sample_count)),
        }
    }

    /// `destination` locates the row among the results, and `sample` among a result's samples.
    /// It has `length` values, and `buffer` pads them to whole groups.
    #[inline(never)]
    pub fn add_row(
        &mut self,
        destination: Destination,
        sample: Destination,
        buffer: &[f64],
        length: usize,
    ) {
        let row = &buffer[..length];
        match self {
            Self::Sum { sums, counts, skips_nan, terms, .. } => {
                let has_skipped_values =
                    *skips_nan && !holds_for_all(row, |group| group.simd_eq(group));
                if let Some(counts) = counts {
                    let is_counted = |value: f64| !(has_skipped_values & value.is_nan());
                    match destination {
                        Destination { start, stride: 0 } if !has_skipped_values => {
                            counts[start] += length as f64
                        }
                        Destination { start, stride: 0 } => {
                            counts[start] +=
                                row.iter().filter(|value| is_counted(**value)).count() as f64;
                        }
                        _ if !has_skipped_values => {
                            destination.update_elements(counts, row, |count, _| count + 1.0)
                        }
                        _ => destination.update_elements(counts, row, |count, value| {
                            count + if is_counted(value) { 1.0 } else { 0.0 }
                        }),
                    }
                }
                if has_skipped_values {
                    terms.resize(length.next_multiple_of(GROUP_LENGTH), 0.0);
                    map_vectors(terms, [buffer], |[value]| value & value.simd_eq(value));
                }
                let terms = if has_skipped_values { &terms[..length] } else { row };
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
            Self::First(values) => destination.update_elements(values, row, select_first),
            Self::Position(positions) => positions.add_row(destination, sample, row),
            Self::Samples { writer, .. } => writer.add_row(destination, sample, row),
        }
    }

    /// Adds each value to the result that its entry of `targets` encodes, if there is one.
    #[inline(never)]
    pub fn scatter_row(&mut self, targets: &[f64], values: &[f64]) -> Result<()> {
        let values = &values[..targets.len()];
        match self {
            Self::Sum { sums, counts, skips_nan, .. } => {
                sums.add_scattered(targets, values, *skips_nan, counts.as_deref_mut());
            }
            Self::Extremum { minima, sign } => {
                for (target, value) in targets.iter().zip(values) {
                    if let Some(minimum) = minima.get_mut(decode_index(*target)) {
                        *minimum = select_minimum(*minimum, *sign * value);
                    }
                }
            }
            _ => bail!("this reducer has no grouped form"),
        }
        Ok(())
    }

    /// Removes the last `tail_count` of its `group_count` groups, and returns them.
    pub fn split_off_groups(&mut self, tail_count: usize, group_count: usize) -> Result<Self> {
        let find_start = |length: usize| length / group_count * (group_count - tail_count);
        Ok(match self {
            &mut Self::Sum { ref mut sums, ref mut counts, skips_nan, returns_error, .. } => {
                let start = find_start(sums.get_length());
                let counts = counts.as_mut().map(|counts| counts.split_off(start));
                let (sums, terms) = (sums.split_off(start), Vec::new());
                Self::Sum { sums, counts, skips_nan, returns_error, terms }
            }
            Self::Extremum { minima, sign } => {
                Self::Extremum { minima: minima.split_off(find_start(minima.len())), sign: *sign }
            }
            _ => bail!("this reducer has no grouped form"),
        })
    }

    /// `output` is given if no earlier output remains to be written.
    pub fn finish_segment(&mut self, output: Option<&mut dyn Write>) -> Result<()> {
        match self {
            Self::Samples { writer, deferred_bytes } => {
                writer.write_segment(output.unwrap_or(deferred_bytes))
            }
            _ => Ok(()),
        }
    }

    pub fn encode_partial(&self, bytes: &mut Vec<u8>) -> Result<()> {
        match self {
            Self::Sum { sums, counts, .. } => {
                sums.encode_partial(bytes);
                counts.iter().for_each(|counts| encode_plane(counts, bytes));
            }
            Self::Extremum { minima, .. } => encode_plane(minima, bytes),
            Self::First(values) => encode_plane(values, bytes),
            Self::Position(positions) => positions.encode_partial(bytes),
            Self::Samples { .. } => bail!("this reducer has no partial form"),
        }
        Ok(())
    }

    /// `partial` holds the results in `range`. Only a grouped reducer's range may omit some.
    pub fn merge_partial(&mut self, partial: &mut Decoder<'_>, range: Range<usize>) -> Result<()> {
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
                sums.merge_partial(partial, range.clone())?;
                let counts = counts.as_mut().map(|counts| &mut counts[range]);
                counts.map_or(Ok(()), |counts| merge_plane(partial, counts, |x, y| x + y))
            }
            Self::Extremum { minima, .. } => {
                merge_plane(partial, &mut minima[range], select_minimum)
            }
            Self::First(values) => merge_plane(partial, values, select_first),
            Self::Position(positions) => positions.merge_partial(partial),
            Self::Samples { .. } => bail!("this reducer has no partial form"),
        }
    }

    pub fn write_results(self, dtype: ElementType, output: &mut dyn Write) -> Result<()> {
        let results = match self {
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
            Self::First(values) => {
                values.into_iter().map(|value| select_first(value, f64::NAN)).collect()
            }
            Self::Position(positions) => positions.into_indexes(),
            Self::Samples { mut writer, deferred_bytes } => {
                output.write_all(&deferred_bytes)?;
                return writer.write_segment(output);
            }
        };
        let mut bytes = vec![0; results.len() * dtype.get_size()];
        dtype.encode_values(&results, &mut bytes)?;
        Ok(output.write_all(&bytes)?)
    }
}
