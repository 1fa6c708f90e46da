//! Kernels that do almost no work, for the workloads that measure scheduling and transfers.

use crate::{Environment, count_values, read_values, write_values};
use std::io::{self, Seek, SeekFrom};

const BLOCK_LENGTH: usize = 4096;
const ELEMENT_STRIDE: u64 = 8191;

#[inline(never)]
pub fn increment_counter(environment: &mut impl Environment) -> io::Result<()> {
    let mut counter = [0u64];
    read_values(&mut environment.open_input(0)?, &mut counter)?;
    write_values(environment, &[counter[0].wrapping_add(1)])
}

/// The elementwise sum of `f32` arrays, which are read one after another.
fn sum_arrays(environment: &mut impl Environment, input_count: usize) -> io::Result<Vec<f32>> {
    let mut totals = Vec::new();
    let mut buffer = [0f32; BLOCK_LENGTH];
    for index in 0..input_count {
        let mut input = environment.open_input(index)?;
        if index == 0 {
            totals.resize(count_values::<f32>(&mut input)?, 0.0);
        }
        for block in totals.chunks_mut(BLOCK_LENGTH) {
            read_values(&mut input, &mut buffer[..block.len()])?;
            block.iter_mut().zip(&buffer).for_each(|(total, value)| *total += value);
        }
    }
    Ok(totals)
}

#[inline(never)]
pub fn write_sum(environment: &mut impl Environment, input_count: usize) -> io::Result<()> {
    let totals = sum_arrays(environment, input_count)?;
    write_values(environment, &totals)
}

#[inline(never)]
pub fn write_mean_of_sum(environment: &mut impl Environment, input_count: usize) -> io::Result<()> {
    let totals = sum_arrays(environment, input_count)?;
    let sum: f64 = totals.iter().map(|&total| f64::from(total)).sum();
    write_values(environment, &[sum / totals.len() as f64])
}

#[inline(never)]
pub fn read_element(environment: &mut impl Environment, index: usize) -> io::Result<()> {
    let mut input = environment.open_input(0)?;
    let length = count_values::<f32>(&mut input)?.max(1) as u64;
    input.seek(SeekFrom::Start(index as u64 * ELEMENT_STRIDE % length * 4))?;
    let mut element = [0f32];
    read_values(&mut input, &mut element)?;
    write_values(environment, &[f64::from(element[0]) + index as f64])
}

#[inline(never)]
pub fn split_array(environment: &mut impl Environment, part_count: usize) -> io::Result<()> {
    let mut input = environment.open_input(0)?;
    let mut part = vec![0f32; count_values::<f32>(&mut input)? / part_count.max(1)];
    for index in 0..part_count {
        read_values(&mut input, &mut part)?;
        environment.write_entry(index, bytemuck::cast_slice(&part))?;
    }
    Ok(())
}
