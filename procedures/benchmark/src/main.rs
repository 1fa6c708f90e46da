//! Runs a benchmark kernel on the files `/in/0`, `/in/1`, ...

use benchmark_kernels::{Environment, run_kernel};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::FromRawFd;
use std::process::ExitCode;

struct WasiEnvironment {
    output: File,
}

impl Environment for WasiEnvironment {
    type Input = File;

    fn open_input(&mut self, index: usize) -> io::Result<File> {
        File::open(format!("/in/{index}"))
    }

    fn write_output(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.output.write_all(bytes)
    }

    fn write_entry(&mut self, index: usize, bytes: &[u8]) -> io::Result<()> {
        std::fs::write(format!("/out/{index}"), bytes)
    }
}

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    // SAFETY: descriptor 1 is open, and nothing else uses it. `io::stdout` would scan the binary
    // output for newlines.
    let output = unsafe { File::from_raw_fd(1) };
    match run_kernel(arguments.iter().map(String::as_str), &mut WasiEnvironment { output }) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("benchmark {arguments:?}: {error}");
            ExitCode::FAILURE
        }
    }
}
