//! Weighted statistics of `chunk - reference` for each band of a chunk, and their merge.

use crate::{Environment, read_values, write_values};
use std::io::{self, Seek, SeekFrom};

pub const BAND_COUNT: usize = 32;
pub const MAX_BAND_LENGTH: usize = 512;
const BLOCK_LENGTH: usize = 4096;

/// The rows are the count, total weight, mean and variance of each band: 1 KiB.
pub type Summary = [[f64; BAND_COUNT]; 4];

/// `cos(x)` for evenly spaced `x` from -1.5 to 1.5.
pub static WEIGHTS: [f64; MAX_BAND_LENGTH] = {
    let mut weights = [0.0; MAX_BAND_LENGTH];
    let mut index = 0;
    while index < MAX_BAND_LENGTH {
        weights[index] = compute_cosine(3.0 * index as f64 / (MAX_BAND_LENGTH - 1) as f64 - 1.5);
        index += 1;
    }
    weights
};

/// A Taylor series, because `f64::cos` differs between targets and is not `const`.
const fn compute_cosine(angle: f64) -> f64 {
    let (mut sum, mut order) = (1.0, 24.0);
    while order > 0.0 {
        sum = 1.0 - sum * angle * angle / (order * (order - 1.0));
        order -= 2.0;
    }
    sum
}

/// Sums over the values that are not NaN. Lane `i` holds the elements with index `i` modulo 4.
#[derive(Default)]
struct LaneSums {
    counts: [u32; 4],
    weights: [f64; 4],
    values: [f64; 4],
    squares: [f64; 4],
}

#[cfg(all(target_arch = "wasm32", target_feature = "simd128"))]
fn accumulate_band(chunk: &[f32], reference: &[f32]) -> LaneSums {
    use bytemuck::cast;
    use std::arch::wasm32::*;

    let zero = u64x2_splat(0);
    let (mut counts, mut weights, mut values, mut squares) =
        (zero, [zero; 2], [zero; 2], [zero; 2]);
    let quads = chunk.as_chunks::<4>().0.iter().zip(reference.as_chunks::<4>().0);
    for ((&chunk, &reference), &weight) in quads.zip(WEIGHTS.as_chunks::<4>().0) {
        let anomaly = f32x4_sub(cast(chunk), cast(reference));
        let is_valid = f32x4_eq(anomaly, anomaly);
        let anomaly = v128_and(anomaly, is_valid);
        counts = i32x4_sub(counts, is_valid);
        let halves = [
            (anomaly, i64x2_extend_low_i32x4(is_valid)),
            (i64x2_shuffle::<1, 1>(anomaly, anomaly), i64x2_extend_high_i32x4(is_valid)),
        ];
        let weight: [v128; 2] = cast(weight);
        for (half, (anomaly, is_valid)) in halves.into_iter().enumerate() {
            let anomaly = f64x2_promote_low_f32x4(anomaly);
            let weighted = f64x2_mul(anomaly, weight[half]);
            weights[half] = f64x2_add(weights[half], v128_and(weight[half], is_valid));
            values[half] = f64x2_add(values[half], weighted);
            squares[half] = f64x2_add(squares[half], f64x2_mul(weighted, anomaly));
        }
    }
    LaneSums {
        counts: cast(counts),
        weights: cast(weights),
        values: cast(values),
        squares: cast(squares),
    }
}

#[cfg(not(all(target_arch = "wasm32", target_feature = "simd128")))]
fn accumulate_band(chunk: &[f32], reference: &[f32]) -> LaneSums {
    let mut sums = LaneSums::default();
    let quads = chunk.as_chunks::<4>().0.iter().zip(reference.as_chunks::<4>().0);
    for ((chunk, reference), weight) in quads.zip(WEIGHTS.as_chunks::<4>().0) {
        for lane in 0..4 {
            let anomaly = chunk[lane] - reference[lane];
            // Masks instead of branches, so that the compiler vectorizes the lanes.
            let mask = -i32::from(!anomaly.is_nan());
            let anomaly = f64::from(f32::from_bits(anomaly.to_bits() & mask as u32));
            let weighted = anomaly * weight[lane];
            sums.counts[lane] = sums.counts[lane].wrapping_sub(mask as u32);
            sums.weights[lane] += f64::from_bits(weight[lane].to_bits() & i64::from(mask) as u64);
            sums.values[lane] += weighted;
            sums.squares[lane] += weighted * anomaly;
        }
    }
    sums
}

fn set_band(summary: &mut Summary, band: usize, column: [f64; 4]) {
    summary.iter_mut().zip(column).for_each(|(row, value)| row[band] = value);
}

/// Input 0 is the chunk. Input 1 is the reference, of which only the chunk-sized `slice` is read.
#[inline(never)]
pub(crate) fn summarize_chunk(
    environment: &mut impl Environment,
    slice: usize,
    band_length: usize,
) -> io::Result<()> {
    if !band_length.is_power_of_two() || !(4..=MAX_BAND_LENGTH).contains(&band_length) {
        return Err(io::Error::other("the band length is not a power of two from 4 to 512"));
    }
    let chunk_length = BAND_COUNT * band_length;
    let (mut chunk, mut reference) = (environment.open_input(0)?, environment.open_input(1)?);
    reference.seek(SeekFrom::Start(slice as u64 * chunk_length as u64 * 4))?;

    let block_length = BLOCK_LENGTH.min(chunk_length);
    let mut buffers = [[0f32; BLOCK_LENGTH]; 2];
    let [chunk_block, reference_block] = buffers.each_mut().map(|block| &mut block[..block_length]);
    let mut summary: Summary = [[0.0; BAND_COUNT]; 4];
    for band in 0..BAND_COUNT {
        let start = band * band_length % block_length;
        if start == 0 {
            read_values(&mut chunk, chunk_block)?;
            read_values(&mut reference, reference_block)?;
        }
        let range = start..start + band_length;
        let sums = accumulate_band(&chunk_block[range.clone()], &reference_block[range]);
        let weight: f64 = sums.weights.iter().sum();
        if weight > 0.0 {
            let mean = sums.values.iter().sum::<f64>() / weight;
            let count = f64::from(sums.counts.iter().sum::<u32>());
            let variance = sums.squares.iter().sum::<f64>() / weight - mean * mean;
            set_band(&mut summary, band, [count, weight, mean, variance]);
        }
    }
    write_values(environment, &summary)
}

#[inline(never)]
pub(crate) fn merge_summaries(
    environment: &mut impl Environment,
    input_count: usize,
) -> io::Result<()> {
    let mut parts: Vec<Summary> = vec![[[0.0; BAND_COUNT]; 4]; input_count];
    for (index, part) in parts.iter_mut().enumerate() {
        read_values(&mut environment.open_input(index)?, part)?;
    }
    let mut merged: Summary = [[0.0; BAND_COUNT]; 4];
    for band in 0..BAND_COUNT {
        let iterate_parts = || parts.iter().map(|part| part.each_ref().map(|row| row[band]));
        let total_weight: f64 = iterate_parts().map(|[_, weight, ..]| weight).sum();
        if total_weight > 0.0 {
            let sum: f64 = iterate_parts().map(|[_, weight, mean, _]| weight * mean).sum();
            let total_mean = sum / total_weight;
            let deviations = iterate_parts().map(|[_, weight, mean, variance]| {
                weight * (variance + (mean - total_mean) * (mean - total_mean))
            });
            let count = iterate_parts().map(|[count, ..]| count).sum();
            let variance = deviations.sum::<f64>() / total_weight;
            set_band(&mut merged, band, [count, total_weight, total_mean, variance]);
        }
    }
    write_values(environment, &merged)
}
