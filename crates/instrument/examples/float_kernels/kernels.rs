//! Climate statistics over a field with missing values, compiled both natively and to WebAssembly.
//!
//! The vector kernels use the same 128-bit operations on both targets. Every kernel returns a
//! checksum of its results, which are free of NaN payloads.

use vector::*;

pub const COLUMN_COUNT: usize = 720;
pub const ROW_COUNT: usize = 540;
pub const CELL_COUNT: usize = COLUMN_COUNT * ROW_COUNT;

pub type Kernel = fn(values: &[f32], weights: &[f32], output: &mut [f32]) -> f64;

pub const KERNELS: [(&str, Kernel); 8] = [
    ("variance", compute_variance),
    ("weighted sum", compute_weighted_sum),
    ("stencil", apply_stencil),
    ("anomaly", compute_anomaly),
    ("variance SIMD", compute_variance_simd),
    ("weighted sum SIMD", compute_weighted_sum_simd),
    ("stencil SIMD", apply_stencil_simd),
    ("polynomial SIMD", evaluate_polynomial_simd),
];

/// Runs a kernel on `3 * CELL_COUNT` floats: values, weights and output.
///
/// # Safety
///
/// `buffer` must point to that many floats, and nothing else may refer to them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn run_kernel(kernel_index: usize, buffer: *mut f32) -> f64 {
    // SAFETY: guaranteed by the caller.
    let buffer = unsafe { std::slice::from_raw_parts_mut(buffer, 3 * CELL_COUNT) };
    let (inputs, output) = buffer.split_at_mut(2 * CELL_COUNT);
    let (values, weights) = inputs.split_at(CELL_COUNT);
    KERNELS[kernel_index].1(values, weights, output)
}

fn compute_variance(values: &[f32], _: &[f32], _: &mut [f32]) -> f64 {
    let (mut count, mut sum, mut square_sum) = (0u32, 0.0, 0.0);
    for value in values.iter().filter(|value| !value.is_nan()).map(|&value| f64::from(value)) {
        count += 1;
        sum += value;
        square_sum += value * value;
    }
    (square_sum - sum * sum / f64::from(count)) / f64::from(count)
}

fn compute_weighted_sum(values: &[f32], weights: &[f32], _: &mut [f32]) -> f64 {
    let (mut sum, mut weight_sum) = (0.0, 0.0);
    for (&value, &weight) in values.iter().zip(weights).filter(|(value, _)| !value.is_nan()) {
        sum += f64::from(value) * f64::from(weight);
        weight_sum += f64::from(weight);
    }
    sum / weight_sum
}

/// Returns the north, south, west, east and center neighbors of the interior cells.
fn get_neighbors(values: &[f32]) -> [&[f32]; 5] {
    let starts = [0, 2 * COLUMN_COUNT, COLUMN_COUNT - 1, COLUMN_COUNT + 1, COLUMN_COUNT];
    starts.map(|start| &values[start..][..CELL_COUNT - 2 * COLUMN_COUNT])
}

fn sample_output(output: &[f32]) -> f64 {
    let samples = output[..CELL_COUNT - 2 * COLUMN_COUNT].iter().step_by(997);
    samples.filter(|value| !value.is_nan()).map(|&value| f64::from(value)).sum()
}

fn apply_stencil(values: &[f32], _: &[f32], output: &mut [f32]) -> f64 {
    let [north, south, west, east, center] = get_neighbors(values);
    for (i, cell) in output[..center.len()].iter_mut().enumerate() {
        *cell = (north[i] + south[i] + west[i] + east[i] + center[i]) * 0.2;
    }
    sample_output(output)
}

fn compute_anomaly(values: &[f32], weights: &[f32], output: &mut [f32]) -> f64 {
    for ((cell, value), weight) in output.iter_mut().zip(values).zip(weights) {
        *cell = (value - 280.0) / weight;
    }
    sample_output(output)
}

fn load_vectors(values: &[f32]) -> impl Iterator<Item = Vector> {
    values.as_chunks().0.iter().map(|&lanes| from_lanes(lanes))
}

fn sum_lanes(vector: Vector) -> f64 {
    to_lanes(vector).into_iter().map(f64::from).sum()
}

fn compute_variance_simd(values: &[f32], _: &[f32], _: &mut [f32]) -> f64 {
    let [mut count, mut sum, mut square_sum] = [from_lanes([0.0; 4]); 3];
    for value in load_vectors(values) {
        let present = mask_missing(value, value);
        count = add(count, mask_missing(from_lanes([1.0; 4]), value));
        sum = add(sum, present);
        square_sum = add(square_sum, multiply(present, present));
    }
    (sum_lanes(square_sum) - sum_lanes(sum) * sum_lanes(sum) / sum_lanes(count)) / sum_lanes(count)
}

fn compute_weighted_sum_simd(values: &[f32], weights: &[f32], _: &mut [f32]) -> f64 {
    let [mut sum, mut weight_sum] = [from_lanes([0.0; 4]); 2];
    for (value, weight) in load_vectors(values).zip(load_vectors(weights)) {
        sum = add(sum, mask_missing(multiply(value, weight), value));
        weight_sum = add(weight_sum, mask_missing(weight, value));
    }
    sum_lanes(sum) / sum_lanes(weight_sum)
}

fn apply_stencil_simd(values: &[f32], _: &[f32], output: &mut [f32]) -> f64 {
    let [north, south, west, east, center] = get_neighbors(values).map(load_vectors);
    let neighbors = north.zip(south).zip(west).zip(east).zip(center);
    for (cells, ((((north, south), west), east), center)) in
        output.as_chunks_mut().0.iter_mut().zip(neighbors)
    {
        let sum = add(add(add(add(north, south), west), east), center);
        *cells = to_lanes(multiply(sum, from_lanes([0.2; 4])));
    }
    sample_output(output)
}

/// Horner's rule, as in approximations of saturation vapor pressure.
fn evaluate_polynomial_simd(values: &[f32], _: &[f32], output: &mut [f32]) -> f64 {
    const COEFFICIENTS: [f32; 6] = [2.0e-8, 3.0e-6, 2.7e-4, 1.4e-2, 0.44, 6.1];
    for (cells, value) in output.as_chunks_mut().0.iter_mut().zip(load_vectors(values)) {
        let celsius = add(value, from_lanes([-273.15; 4]));
        let step = |sum, coefficient| add(multiply(sum, celsius), from_lanes([coefficient; 4]));
        *cells = to_lanes(COEFFICIENTS.into_iter().fold(from_lanes([6.1e-11; 4]), step));
    }
    sample_output(output)
}

fn from_lanes(lanes: [f32; 4]) -> Vector {
    // SAFETY: both types have 16 bytes, and every bit pattern is valid for both.
    unsafe { std::mem::transmute(lanes) }
}

fn to_lanes(vector: Vector) -> [f32; 4] {
    // SAFETY: as in `from_lanes`.
    unsafe { std::mem::transmute(vector) }
}

#[cfg(target_arch = "wasm32")]
mod vector {
    pub use std::arch::wasm32::{f32x4_add as add, f32x4_mul as multiply, v128 as Vector};
    use std::arch::wasm32::{f32x4_eq, v128_and};

    /// Zeroes the lanes of `vector` in which `value` is NaN.
    pub fn mask_missing(vector: Vector, value: Vector) -> Vector {
        v128_and(vector, f32x4_eq(value, value))
    }
}

#[cfg(target_arch = "x86_64")]
mod vector {
    pub use std::arch::x86_64::__m128 as Vector;
    use std::arch::x86_64::{_mm_add_ps, _mm_and_ps, _mm_cmpord_ps, _mm_mul_ps};

    pub fn add(left: Vector, right: Vector) -> Vector {
        // SAFETY: every x86-64 processor has SSE.
        unsafe { _mm_add_ps(left, right) }
    }

    pub fn multiply(left: Vector, right: Vector) -> Vector {
        // SAFETY: as in `add`.
        unsafe { _mm_mul_ps(left, right) }
    }

    pub fn mask_missing(vector: Vector, value: Vector) -> Vector {
        // SAFETY: as in `add`.
        unsafe { _mm_and_ps(vector, _mm_cmpord_ps(value, value)) }
    }
}

/// Other targets rely on automatic vectorization.
#[cfg(not(any(target_arch = "wasm32", target_arch = "x86_64")))]
mod vector {
    use std::array::from_fn;

    #[derive(Clone, Copy)]
    pub struct Vector([f32; 4]);

    pub fn add(left: Vector, right: Vector) -> Vector {
        Vector(from_fn(|lane| left.0[lane] + right.0[lane]))
    }

    pub fn multiply(left: Vector, right: Vector) -> Vector {
        Vector(from_fn(|lane| left.0[lane] * right.0[lane]))
    }

    pub fn mask_missing(vector: Vector, value: Vector) -> Vector {
        Vector(from_fn(|lane| if value.0[lane].is_nan() { 0.0 } else { vector.0[lane] }))
    }
}
