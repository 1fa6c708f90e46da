//! The kernels of a nightly climate audit.
//!
//! A *snapshot* is a [`Packing`] followed by one [`Cell`] of packed samples for each source grid
//! cell. A *field* is an `f32` array with NaN for missing values. The target grid has one cell for
//! every [`COARSENING`] source cells. A *reference* is an array of positive `f32` weights that is
//! read cyclically from a given element offset.

use crate::{Environment, count_values, iterate_block_lengths, read_values, write_values};
use std::io::{self, Read, Seek, SeekFrom};

/// Scale factor and offset, as in the CF conventions.
pub type Packing = [f64; 2];
/// One cell's sub-daily samples.
pub type Cell = [i16; 8];
/// The mean value and mean anomaly magnitude of each region.
pub type RegionalMeans = [[f64; 2]; REGION_COUNT];
/// The mean value, slope per snapshot and mean anomaly magnitude of each region.
pub type Trend = [[f64; 3]; REGION_COUNT];

pub const FILL_VALUE: i16 = i16::MIN;
pub const COARSENING: usize = 4;
/// A region is a contiguous range of the target grid.
pub const REGION_COUNT: usize = 16;
/// The length of the grid that all series are projected to: 64 KiB.
pub const COMMON_GRID_LENGTH: usize = 16384;
const BLOCK_LENGTH: usize = 1024;

/// Returns the input positioned at its first cell, its packing and its cell count.
fn open_snapshot<E: Environment>(environment: &mut E) -> io::Result<(E::Input, Packing, usize)> {
    let mut input = environment.open_input(0)?;
    // The packing has the size of one cell.
    let cell_count = count_values::<Cell>(&mut input)?.saturating_sub(1);
    let mut packing = [0.0; 2];
    read_values(&mut input, &mut packing)?;
    Ok((input, packing, cell_count))
}

/// The count, sum and sum of squares of the samples that are not fill values.
#[cfg(all(target_arch = "wasm32", target_feature = "simd128"))]
#[inline(always)]
fn sum_samples(cell: &Cell) -> (i32, i32, i64) {
    use std::arch::wasm32::*;

    let samples: v128 = bytemuck::cast(*cell);
    let is_valid = i16x8_ne(samples, i16x8_splat(FILL_VALUE));
    let samples = v128_and(samples, is_valid);
    let sums = i32x4_extadd_pairwise_i16x8(samples);
    let sums = i32x4_add(sums, i32x4_shuffle::<2, 3, 2, 3>(sums, sums));
    let squares = i32x4_dot_i16x8(samples, samples);
    let squares = i64x2_add(i64x2_extend_low_i32x4(squares), i64x2_extend_high_i32x4(squares));
    (
        i16x8_bitmask(is_valid).count_ones() as i32,
        i32x4_extract_lane::<0>(sums) + i32x4_extract_lane::<1>(sums),
        i64x2_extract_lane::<0>(squares) + i64x2_extract_lane::<1>(squares),
    )
}

#[cfg(not(all(target_arch = "wasm32", target_feature = "simd128")))]
#[inline(always)]
fn sum_samples(cell: &Cell) -> (i32, i32, i64) {
    let samples = cell.map(|sample| if sample == FILL_VALUE { 0 } else { i32::from(sample) });
    (
        cell.iter().map(|&sample| i32::from(sample != FILL_VALUE)).sum(),
        samples.iter().sum(),
        samples.iter().map(|sample| i64::from(sample * sample)).sum(),
    )
}

/// Returns the field of each cell's daily mean.
#[inline(never)]
pub(crate) fn decode_snapshot(environment: &mut impl Environment) -> io::Result<()> {
    let (mut input, [scale, offset], cell_count) = open_snapshot(environment)?;
    let scales: [f64; 9] = std::array::from_fn(|count| scale / count.max(1) as f64);
    let (mut cells, mut means) = ([[0; 8]; BLOCK_LENGTH], [0f32; BLOCK_LENGTH]);
    for length in iterate_block_lengths(cell_count, BLOCK_LENGTH) {
        read_values(&mut input, &mut cells[..length])?;
        for (mean, cell) in means.iter_mut().zip(&cells[..length]) {
            *mean = match sum_samples(cell) {
                (0, ..) => f32::NAN,
                (count, sum, _) => (f64::from(sum) * scales[count as usize] + offset) as f32,
            };
        }
        write_values(environment, &means[..length])?;
    }
    Ok(())
}

struct Reference<T> {
    input: T,
    length: usize,
    position: usize,
}

impl<T: Read + Seek> Reference<T> {
    fn new(mut input: T, offset: usize) -> io::Result<Self> {
        let length = count_values::<f32>(&mut input)?;
        let position = offset.checked_rem(length).ok_or(io::ErrorKind::UnexpectedEof)?;
        input.seek(SeekFrom::Start(position as u64 * 4))?;
        Ok(Self { input, length, position })
    }

    fn read_weights(&mut self, mut weights: &mut [f32]) -> io::Result<()> {
        while !weights.is_empty() {
            if self.position == self.length {
                self.input.rewind()?;
                self.position = 0;
            }
            let (head, tail) = weights.split_at_mut(weights.len().min(self.length - self.position));
            read_values(&mut self.input, head)?;
            self.position += head.len();
            weights = tail;
        }
        Ok(())
    }
}

/// Maps field 0 to the target grid with the weights of reference 1. Each of `pass_count`
/// relaxation passes over the weights adds CPU time without changing the bytes read or written.
#[inline(never)]
pub(crate) fn regrid_field(
    environment: &mut impl Environment,
    offset: usize,
    pass_count: usize,
) -> io::Result<()> {
    let mut input = environment.open_input(0)?;
    let cell_count = count_values::<f32>(&mut input)?;
    let mut reference = Reference::new(environment.open_input(1)?, offset)?;
    let (mut values, mut weights) = ([0f32; BLOCK_LENGTH], [0f32; BLOCK_LENGTH]);
    let mut means = [0f32; BLOCK_LENGTH / COARSENING];
    for length in iterate_block_lengths(cell_count, BLOCK_LENGTH) {
        read_values(&mut input, &mut values[..length])?;
        reference.read_weights(&mut weights[..length])?;
        for _ in 0..pass_count {
            // The logistic map is chaotic, so every pass affects the result, and it stays in (0, 1).
            weights[..length].iter_mut().for_each(|weight| *weight *= 3.75 * (1.0 - *weight));
        }
        let groups = values[..length].as_chunks::<COARSENING>().0.iter();
        for ((values, weights), mean) in groups.zip(weights.as_chunks().0).zip(&mut means) {
            let (sum, weight) = sum_weighted(values, weights as &[f32; COARSENING]);
            *mean = if weight > 0.0 { (sum / weight) as f32 } else { f32::NAN };
        }
        write_values(environment, &means[..length / COARSENING])?;
    }
    Ok(())
}

/// The weighted sum and total weight of the values that are not NaN.
#[inline(always)]
fn sum_weighted(values: &[f32], weights: &[f32]) -> (f64, f64) {
    let pairs = values.iter().zip(weights).filter(|(value, _)| !value.is_nan());
    pairs.fold((0.0, 0.0), |(sum, total_weight), (&value, &weight)| {
        (sum + f64::from(value) * f64::from(weight), total_weight + f64::from(weight))
    })
}

/// Returns the elementwise mean of the input fields.
#[inline(never)]
pub(crate) fn compute_climatology(
    environment: &mut impl Environment,
    input_count: usize,
) -> io::Result<()> {
    let mut inputs = Vec::new();
    for index in 0..input_count.max(1) {
        inputs.push(environment.open_input(index)?);
    }
    let mut values = [0f32; BLOCK_LENGTH];
    for length in iterate_block_lengths(count_values::<f32>(&mut inputs[0])?, BLOCK_LENGTH) {
        let (mut sums, mut counts) = ([0f32; BLOCK_LENGTH], [0f32; BLOCK_LENGTH]);
        for input in &mut inputs {
            read_values(input, &mut values[..length])?;
            for ((sum, count), value) in sums.iter_mut().zip(&mut counts).zip(&values[..length]) {
                *sum += if value.is_nan() { 0.0 } else { *value };
                *count += if value.is_nan() { 0.0 } else { 1.0 };
            }
        }
        for ((value, sum), count) in values[..length].iter_mut().zip(sums).zip(counts) {
            *value = if count > 0.0 { sum / count } else { f32::NAN };
        }
        write_values(environment, &values[..length])?;
    }
    Ok(())
}

/// Returns, on the target grid, the root mean square difference between the samples of snapshot 0
/// and climatology 1.
#[inline(never)]
pub(crate) fn compute_anomaly(environment: &mut impl Environment) -> io::Result<()> {
    let (mut input, [scale, offset], cell_count) = open_snapshot(environment)?;
    let mut climatology = environment.open_input(1)?;
    let mut cells = [[0; 8]; BLOCK_LENGTH];
    let mut field = [0f32; BLOCK_LENGTH / COARSENING];
    for length in iterate_block_lengths(cell_count, BLOCK_LENGTH) {
        let field = &mut field[..length / COARSENING];
        read_values(&mut input, &mut cells[..length])?;
        read_values(&mut climatology, field)?;
        for (value, group) in field.iter_mut().zip(cells.as_chunks::<COARSENING>().0) {
            let (count, sum, squares) =
                group.iter().map(sum_samples).fold((0, 0, 0), |left, right| {
                    (left.0 + right.0, left.1 + right.1, left.2 + right.2)
                });
            let bias = offset - f64::from(*value);
            let sum_of_squares = scale * (scale * squares as f64 + 2.0 * bias * f64::from(sum));
            let mean_square = sum_of_squares / f64::from(count) + bias * bias;
            *value = if mean_square >= 0.0 { mean_square.sqrt() as f32 } else { f32::NAN };
        }
        write_values(environment, field)?;
    }
    Ok(())
}

/// Returns the [`RegionalMeans`] of fields 0 and 1, with the cell areas of reference 2.
#[inline(never)]
pub(crate) fn compute_regional_means(
    environment: &mut impl Environment,
    offset: usize,
) -> io::Result<()> {
    let mut fields = [environment.open_input(0)?, environment.open_input(1)?];
    let mut areas = Reference::new(environment.open_input(2)?, offset)?;
    let region_length = count_values::<f32>(&mut fields[0])? / REGION_COUNT;
    let (mut values, mut weights) = ([0f32; BLOCK_LENGTH], [0f32; BLOCK_LENGTH]);
    let mut means: RegionalMeans = Default::default();
    for region_means in &mut means {
        let mut totals = [(0.0, 0.0); 2];
        for length in iterate_block_lengths(region_length, BLOCK_LENGTH) {
            areas.read_weights(&mut weights[..length])?;
            for (field, total) in fields.iter_mut().zip(&mut totals) {
                read_values(field, &mut values[..length])?;
                let (sum, weight) = sum_weighted(&values[..length], &weights);
                *total = (total.0 + sum, total.1 + weight);
            }
        }
        *region_means = totals.map(|(sum, weight)| if weight > 0.0 { sum / weight } else { 0.0 });
    }
    write_values(environment, &means)
}

/// Returns the least-squares [`Trend`] of consecutive [`RegionalMeans`].
#[inline(never)]
pub(crate) fn compute_trend(
    environment: &mut impl Environment,
    input_count: usize,
) -> io::Result<()> {
    let count = input_count as f64;
    let time_variation = (count * (count * count - 1.0) / 12.0).max(f64::MIN_POSITIVE);
    let mut trend: Trend = Default::default();
    for index in 0..input_count {
        let mut means: RegionalMeans = Default::default();
        read_values(&mut environment.open_input(index)?, &mut means)?;
        let time = index as f64 - (count - 1.0) / 2.0;
        for ([mean, slope, magnitude], [value, anomaly]) in trend.iter_mut().zip(means) {
            *mean += value / count;
            *slope += value * time / time_variation;
            *magnitude += anomaly / count;
        }
    }
    write_values(environment, &trend)
}

/// Samples climatology 0 on the common grid, and extrapolates it by ten snapshots of trend 1.
#[inline(never)]
pub(crate) fn project_climatology(environment: &mut impl Environment) -> io::Result<()> {
    let mut climatology = environment.open_input(0)?;
    let mut trend: Trend = Default::default();
    read_values(&mut environment.open_input(1)?, &mut trend)?;
    let region_length = count_values::<f32>(&mut climatology)? / REGION_COUNT;
    let mut samples = [0f32; COMMON_GRID_LENGTH / REGION_COUNT];
    let sample_count = region_length.clamp(1, samples.len());
    for (region, [mean, slope, _]) in trend.into_iter().enumerate() {
        climatology.seek(SeekFrom::Start((region * region_length * 4) as u64))?;
        read_values(&mut climatology, &mut samples[..sample_count])?;
        for sample in &mut samples[..sample_count] {
            *sample = if sample.is_nan() { mean as f32 } else { *sample } + (10.0 * slope) as f32;
        }
        for index in sample_count..samples.len() {
            samples[index] = samples[index - sample_count];
        }
        write_values(environment, &samples)?;
    }
    Ok(())
}
