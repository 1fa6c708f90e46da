//! The benchmark's kernels, compiled both to WebAssembly and into the native checker.
//!
//! The two builds give identical bytes: the kernels use only correctly rounded operations in a
//! fixed order, and store no NaN that arithmetic produced. Arrays are little-endian. Inputs are
//! streamed through small buffers, because the sandbox resets every page that an execution writes.

pub mod audit;
mod elementary;
pub mod statistics;

use bytemuck::Pod;
use std::io::{self, Read, Seek};

/// The files of one step.
pub trait Environment {
    type Input: Read + Seek;

    fn open_input(&mut self, index: usize) -> io::Result<Self::Input>;
    /// Appends to the result blob.
    fn write_output(&mut self, bytes: &[u8]) -> io::Result<()>;
    /// Adds a file to the result directory. Indexes are consecutive from 0.
    fn write_entry(&mut self, index: usize, bytes: &[u8]) -> io::Result<()>;
}

/// `arguments` holds a kernel's name followed by its integer parameters.
///
/// Kernels are never inlined here: together, their buffers would overflow the 64 KiB stack.
pub fn run_kernel<'a>(
    mut arguments: impl Iterator<Item = &'a str>,
    environment: &mut impl Environment,
) -> io::Result<()> {
    let name = arguments.next().unwrap_or_default();
    let parameters: Vec<u32> =
        arguments.map(str::parse).collect::<Result<_, _>>().map_err(io::Error::other)?;
    let parameters: Vec<usize> = parameters.into_iter().map(|value| value as usize).collect();
    match (name, parameters.as_slice()) {
        ("leaf", &[slice, band_length]) => {
            statistics::summarize_chunk(environment, slice, band_length)
        }
        ("merge", &[input_count]) => statistics::merge_summaries(environment, input_count),
        ("decode", []) => audit::decode_snapshot(environment),
        ("regrid", &[offset, pass_count]) => audit::regrid_field(environment, offset, pass_count),
        ("climatology", &[input_count]) => audit::compute_climatology(environment, input_count),
        ("anomaly", []) => audit::compute_anomaly(environment),
        ("regions", &[offset]) => audit::compute_regional_means(environment, offset),
        ("trend", &[input_count]) => audit::compute_trend(environment, input_count),
        ("project", []) => audit::project_climatology(environment),
        ("increment", []) => elementary::increment_counter(environment),
        ("sum", &[input_count]) => elementary::write_sum(environment, input_count),
        ("total", &[input_count]) => elementary::write_mean_of_sum(environment, input_count),
        ("element", &[index]) => elementary::read_element(environment, index),
        ("split", &[part_count]) => elementary::split_array(environment, part_count),
        _ => Err(io::Error::other("unknown kernel name or wrong parameter count")),
    }
}

fn read_values<T: Pod>(input: &mut impl Read, values: &mut [T]) -> io::Result<()> {
    input.read_exact(bytemuck::cast_slice_mut(values))
}

fn write_values<T: Pod>(environment: &mut impl Environment, values: &[T]) -> io::Result<()> {
    environment.write_output(bytemuck::cast_slice(values))
}

/// Returns the number of `T` in `input`, and rewinds it.
fn count_values<T>(input: &mut impl Seek) -> io::Result<usize> {
    let size = input.seek(io::SeekFrom::End(0))?;
    input.rewind()?;
    Ok((size / size_of::<T>() as u64) as usize)
}

/// The lengths of the blocks that cover `total_length` items.
fn iterate_block_lengths(total_length: usize, block_length: usize) -> impl Iterator<Item = usize> {
    (0..total_length).step_by(block_length).map(move |start| block_length.min(total_length - start))
}
