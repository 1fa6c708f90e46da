//! The array kernels that the Python package runs. `argv[1]` is a [`program::Program`] in JSON,
//! or a command of [`packaging`].
//!
//! A step either evaluates a fused expression over one block of an array and reduces it, or merges
//! the partial reductions of other steps. Every value is an `f64` while it is computed, and the
//! program rounds it to its NumPy type explicitly. No final result depends on the order in which
//! elements or partial reductions are combined.
//!
//! The module's hash is part of every computation hash, so any change here, or in a dependency,
//! needs a new `KERNELS_HASH` in `python/hashfold/arrays/kernels.py`.

mod addressing;
mod blosc;
mod chunks;
mod codecs;
mod element;
mod evaluator;
mod exact_sum;
mod lines;
mod operators;
mod packaging;
mod partial;
mod positions;
mod program;
mod quantiles;
mod reader;
mod reducers;
mod sample_buffer;
mod sample_writer;

use anyhow::{Context, Result, bail, ensure};
use program::{Program, Task};
use reducers::Accumulator;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, FromRawFd};
use std::process::ExitCode;

const OUTPUT_BUFFER_BYTES: usize = 64 << 10;

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match run_command(&arguments) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("{error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run_command(arguments: &[String]) -> Result<()> {
    match arguments {
        [command] if command == "collect" => packaging::collect_arguments(),
        [command, size] if command == "check-size" => packaging::check_size(size.parse()?),
        [program] => run_program(program),
        _ => bail!("expected one program or command, not {} arguments", arguments.len()),
    }
}

fn run_program(text: &str) -> Result<()> {
    let Program { version, task, outputs, is_final } =
        serde_json::from_str(text).context("the program is invalid")?;
    ensure!(version == program::VERSION, "program version {version} is not {}", program::VERSION);

    // `Stdout` would search all bytes for line ends.
    // SAFETY: standard output stays open, and is never closed through this file.
    let file = ManuallyDrop::new(unsafe { File::from_raw_fd(std::io::stdout().as_raw_fd()) });
    let mut stdout = BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, &*file);
    let accumulators = match task {
        Task::Evaluate(expression) => {
            evaluator::evaluate_expression(expression, &outputs, &mut stdout)?
        }
        Task::Merge { length, input_count } => {
            let mut accumulators: Vec<_> =
                outputs.iter().map(|output| Accumulator::new(output, length, length, 0)).collect();
            for input in 0..input_count {
                let bytes = std::fs::read(format!("/in/{input}"))?;
                let mut partial = partial::Decoder(&bytes);
                accumulators.iter_mut().try_for_each(|item| item.merge_partial(&mut partial))?;
            }
            accumulators
        }
    };

    for (accumulator, output) in accumulators.into_iter().zip(&outputs) {
        if is_final {
            accumulator.write_results(output.dtype, &mut stdout)?;
        } else {
            let mut bytes = Vec::new();
            accumulator.encode_partial(&mut bytes)?;
            stdout.write_all(&bytes)?;
        }
    }
    Ok(stdout.flush()?)
}
