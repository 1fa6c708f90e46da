//! A synthetic kernel whose CPU time and result size are parameters, so that any graph can be built
//! from it. Every input byte affects the result. Each variant has its own constants and module.

use benchmark_kernels::Environment;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::fd::FromRawFd;

const BLOCK_LENGTH: usize = 4096;
/// A round has a latency of 5 cycles, so one unit of work takes about 1 µs at 3 GHz.
const ROUNDS_PER_WORK_UNIT: u64 = 600;

/// `arguments` is `mix WORK INPUT_COUNT LENGTH`, which writes `LENGTH` 32-bit words, or
/// `split WORK INPUT_COUNT LENGTH...`, which writes one directory entry for each `LENGTH`.
pub fn run_kernel<'a>(
    variant: u32,
    mut arguments: impl Iterator<Item = &'a str>,
    environment: &mut impl Environment,
) -> io::Result<()> {
    let name = arguments.next().unwrap_or_default();
    let parameters: Vec<usize> =
        arguments.map(str::parse).collect::<Result<_, _>>().map_err(io::Error::other)?;
    let ("mix" | "split", [work, input_count, lengths @ ..]) = (name, parameters.as_slice()) else {
        return Err(io::Error::other("expected `mix` or `split`, WORK, INPUT_COUNT and LENGTH"));
    };
    let mut state = State {
        words: vec![0; lengths.iter().sum()],
        position: 0,
        multiplier: 0x9e37_79b1 + 0x0101_0102 * variant,
    };
    if state.words.is_empty() {
        return Err(io::Error::other("the sum of LENGTH is 0"));
    }
    let mut buffer = [0u32; BLOCK_LENGTH];
    for index in 0..*input_count {
        let mut input = environment.open_input(index)?;
        let length = input.seek(SeekFrom::End(0))? as usize / size_of::<u32>();
        input.rewind()?;
        for start in (0..length).step_by(BLOCK_LENGTH) {
            let block = &mut buffer[..BLOCK_LENGTH.min(length - start)];
            input.read_exact(bytemuck::cast_slice_mut(block))?;
            state.absorb_block(block);
        }
    }
    state.perform_work(*work as u64);

    let mut words = state.words.as_slice();
    for (index, &length) in lengths.iter().enumerate() {
        let bytes = bytemuck::cast_slice(words.split_off(..length).expect("the lengths add up"));
        match name {
            "mix" => environment.write_output(bytes)?,
            _ => environment.write_entry(index, bytes)?,
        }
    }
    Ok(())
}

struct State {
    words: Vec<u32>,
    /// The index of the word that absorbs the next input word.
    position: usize,
    /// Odd, so that each update of a word is a bijection.
    multiplier: u32,
}

// These methods are not inlined, so that the checker's optimization level does not affect them.
impl State {
    #[inline(never)]
    fn absorb_block(&mut self, mut block: &[u32]) {
        let multiplier = self.multiplier;
        while !block.is_empty() {
            let words = &mut self.words[self.position..];
            let length = words.len().min(block.len());
            for (word, value) in words.iter_mut().zip(block) {
                *word = (*word ^ (*word >> 15) ^ value).wrapping_mul(multiplier);
            }
            block = &block[length..];
            self.position = (self.position + length) % self.words.len();
        }
    }

    /// Runs a chain of dependent operations on a digest of the words, and adds it to every word.
    #[inline(never)]
    fn perform_work(&mut self, work: u64) {
        let sum = self.words.iter().fold(0u32, |sum, word| sum.wrapping_add(*word));
        let parity = self.words.iter().fold(0, |parity, word| parity ^ word);
        let mut digest = (u64::from(sum) << 32) | u64::from(parity);
        for _ in 0..=work * ROUNDS_PER_WORK_UNIT / 8 {
            // Unrolled, so that fuel metering takes a negligible share.
            for _ in 0..8 {
                digest = (digest ^ (digest >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            }
        }
        let (mut offset, stride) = (digest as u32, (digest >> 32) as u32 | 1);
        for word in &mut self.words {
            *word = word.wrapping_add(offset);
            offset = offset.wrapping_add(stride);
        }
    }
}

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

/// The `main` function of the module for `variant`, which reads `/in/0`, `/in/1`, ...
pub fn run_command(variant: u32) -> io::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    // SAFETY: descriptor 1 is open, and nothing else uses it. `io::stdout` would scan the binary
    // output for newlines.
    let output = unsafe { File::from_raw_fd(1) };
    run_kernel(variant, arguments.iter().map(String::as_str), &mut WasiEnvironment { output })
}
