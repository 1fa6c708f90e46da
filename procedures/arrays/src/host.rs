//! The step's arguments, inputs and streams. The target's standard library has no system calls.

use anyhow::{Context, Result, ensure};
use hashfold_guest::{Handle, find_input};
use std::io::{self, Write};

/// Standard output or standard error, without a buffer.
pub struct Stream(wasip1::Fd);

pub const STDOUT: Stream = Stream(wasip1::FD_STDOUT);
pub const STDERR: Stream = Stream(wasip1::FD_STDERR);

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let vector = wasip1::Ciovec { buf: bytes.as_ptr(), buf_len: bytes.len() };
        // SAFETY: the vector describes `bytes`, which outlives the call.
        unsafe { wasip1::fd_write(self.0, &[vector]) }.map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Omits the program's name.
pub fn read_arguments() -> Result<Vec<String>> {
    // SAFETY: the call has no pointer arguments.
    let (count, size) = unsafe { wasip1::args_sizes_get() }?;
    let (mut pointers, mut bytes) = (vec![std::ptr::null_mut(); count], vec![0; size]);
    // SAFETY: both buffers have the sizes that the host requires.
    unsafe { wasip1::args_get(pointers.as_mut_ptr(), bytes.as_mut_ptr()) }?;
    Ok(String::from_utf8(bytes)?.split_terminator('\0').skip(1).map(String::from).collect())
}

pub fn exit_with_error(message: impl std::fmt::Display) -> ! {
    let mut stream = STDERR;
    let _ = writeln!(stream, "{message:#}");
    // SAFETY: the call has no pointer arguments.
    unsafe { wasip1::proc_exit(1) };
    unreachable!()
}

fn open_input(index: usize) -> Result<Handle> {
    find_input(&index.to_string()).with_context(|| format!("input {index} is missing"))
}

pub fn read_input(index: usize) -> Result<Vec<u8>> {
    Ok(open_input(index)?.read_to_vec())
}

pub fn read_input_range(index: usize, offset: u64, bytes: &mut [u8]) -> Result<()> {
    let size = open_input(index)?.read_at(offset, bytes);
    ensure!(size == bytes.len(), "input {index} ends after {size} of {} bytes", bytes.len());
    Ok(())
}
