//! The array kernels that the Python package runs. `argv[1]` is a [`program::Program`] in JSON,
//! or a command of [`packaging`]. `argv[2]` may be a [`grouping::Grouping`].
//!
//! A step either evaluates a fused expression over one block of an array and reduces it, or merges
//! the partial reductions of other steps. Every value is an `f64` while it is computed, and the
//! program rounds it to its NumPy type explicitly. No final result depends on the order in which
//! elements or partial reductions are combined.
//!
//! The module's hash is part of every computation hash, so any change here, or in a dependency,
//! needs a new `KERNELS_HASH` in `python/hashfold/arrays/planning/kernels.py`.

#![no_main]

mod addressing;
mod bits;
mod blosc;
mod chunks;
mod codecs;
mod element;
mod evaluator;
mod exact_sum;
mod filters;
#[cfg(feature = "extended")]
mod grib;
mod grouping;
mod host;
mod lines;
#[cfg(feature = "extended")]
mod matrices;
mod operators;
mod packaging;
#[cfg(feature = "extended")]
mod parquet_column;
mod partial;
mod positions;
mod program;
mod quantiles;
mod reader;
mod reducers;
mod sample_buffer;
mod sample_writer;
mod tables;

use anyhow::{Context, Result, bail, ensure};
use grouping::{Grouping, Section};
use hashfold_guest::{create_blob, create_tree, set_result};
use program::{Output, Program, Task};
use reducers::Accumulator;
use std::io::{BufWriter, Write};

const OUTPUT_BUFFER_BYTES: usize = 64 << 10;

#[unsafe(no_mangle)]
extern "C" fn _start() {
    std::panic::set_hook(Box::new(|info| host::exit_with_error(info)));
    if let Err(error) = host::read_arguments().and_then(|arguments| run_command(&arguments)) {
        host::exit_with_error(error);
    }
}

fn run_command(arguments: &[String]) -> Result<()> {
    match arguments {
        [command] if command == "collect" => packaging::collect_arguments(),
        [command, size] if command == "check-size" => packaging::check_size(size.parse()?),
        [program] => run_program(program, None),
        [program, grouping] => {
            let grouping = serde_json::from_str(grouping).context("the grouping is invalid")?;
            run_program(program, Some(grouping))
        }
        _ => bail!("expected one program or command, not {} arguments", arguments.len()),
    }
}

fn run_program(text: &str, grouping: Option<Grouping>) -> Result<()> {
    let Program { version, task, outputs, is_final } =
        serde_json::from_str(text).context("the program is invalid")?;
    ensure!(version == program::VERSION, "program version {version} is not {}", program::VERSION);

    let mut stdout = BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, host::STDOUT);
    let sections = grouping.as_ref().map(|grouping| grouping.sections.clone()).unwrap_or_default();
    let accumulators = match task {
        Task::Evaluate(expression) => {
            evaluator::evaluate_expression(expression, grouping, &outputs, &mut stdout)?
        }
        Task::Merge { length, ranges } => {
            let mut accumulators: Vec<_> =
                outputs.iter().map(|output| Accumulator::new(output, length, length, 0)).collect();
            for (input, (start, end)) in ranges.into_iter().enumerate() {
                let bytes = host::read_input(input)?;
                let mut partial = partial::Decoder(&bytes);
                for accumulator in &mut accumulators {
                    accumulator.merge_partial(&mut partial, start..end)?;
                }
            }
            accumulators
        }
    };
    match sections[..] {
        [] => write_outputs(accumulators, &outputs, is_final, &mut stdout)?,
        [section] => write_outputs(accumulators, &outputs, section.is_final, &mut stdout)?,
        _ => write_sections(accumulators, &outputs, &sections)?,
    }
    Ok(stdout.flush()?)
}

fn write_outputs(
    accumulators: Vec<Accumulator>,
    outputs: &[Output],
    is_final: bool,
    stream: &mut dyn Write,
) -> Result<()> {
    for (accumulator, output) in accumulators.into_iter().zip(outputs) {
        if is_final {
            accumulator.write_results(output.dtype, stream)?;
        } else {
            let mut bytes = Vec::new();
            accumulator.encode_partial(&mut bytes)?;
            stream.write_all(&bytes)?;
        }
    }
    Ok(())
}

fn write_sections(
    mut accumulators: Vec<Accumulator>,
    outputs: &[Output],
    sections: &[Section],
) -> Result<()> {
    let mut group_count: usize = sections.iter().map(|section| section.group_count).sum();
    let mut entries = Vec::new();
    for (index, section) in sections.iter().enumerate().rev() {
        let tails = accumulators
            .iter_mut()
            .map(|accumulator| accumulator.split_off_groups(section.group_count, group_count))
            .collect::<Result<_>>()?;
        group_count -= section.group_count;
        let mut bytes = Vec::new();
        write_outputs(tails, outputs, section.is_final, &mut bytes)?;
        entries.push((index.to_string(), create_blob(bytes)));
    }
    set_result(create_tree(&entries));
    Ok(())
}
