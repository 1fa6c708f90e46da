//! Takes the first steps of a large file, whose procedures can be compiled while the rest is read.

use super::{GraphFile, Retention};
use hashfold_model::{Graph, Set};
use std::{fs::File, os::unix::fs::FileExt};

/// A smaller file is submitted in about the time that its prefix would take.
pub const MIN_PREFIXED_FILE_BYTES: usize = 64 << 20;
/// About 30,000 steps.
const STEP_BYTES: usize = 4 << 20;
const SCAN_BLOCK_BYTES: usize = 256 << 10;

/// Fills `buffer` with the whole lines among the `length` bytes from `start`. There is at least one.
fn read_lines(file: &File, start: usize, length: usize, buffer: &mut Vec<u8>) -> Option<()> {
    buffer.resize(length, 0);
    file.read_exact_at(buffer, start as u64).ok()?;
    buffer.truncate(memchr::memrchr(b'\n', buffer)? + 1);
    Some(())
}

/// The graph of the block of lines with the first `procedure` line, and of the earlier lines that
/// those name. Returns `None` if one of them is invalid, is a `file` line or names a later line.
pub fn read_prefix(file: &File) -> Option<Graph> {
    let (mut buffer, mut steps, mut step_start) = (Vec::new(), Vec::new(), 0);
    loop {
        read_lines(file, step_start, SCAN_BLOCK_BYTES, &mut buffer)?;
        if memchr::memmem::find(&buffer, br#""procedure""#).is_some() {
            break;
        }
        step_start += buffer.len();
    }
    read_lines(file, step_start, STEP_BYTES, &mut steps)?;

    // A file may start with all of its inputs. A line that is wrongly left out only fails the parser.
    let is_quote = |byte: &u8| *byte == b'"';
    let strings: Set<&[u8]> = steps.split(is_quote).skip(1).step_by(2).collect();
    let (mut text, mut start) = (Vec::new(), 0);
    while start < step_start {
        read_lines(file, start, SCAN_BLOCK_BYTES.min(step_start - start), &mut buffer)?;
        let mut line_start = 0;
        for line_end in memchr::memchr_iter(b'\n', &buffer) {
            let line = &buffer[std::mem::replace(&mut line_start, line_end + 1)..=line_end];
            let name = line.split(is_quote).skip_while(|part| *part != b"name").nth(2);
            if name.is_some_and(|name| strings.contains(name)) {
                text.extend_from_slice(line);
            }
        }
        start += buffer.len();
    }
    text.extend_from_slice(&steps);
    GraphFile::parse(&text).ok()?.into_graph(Retention::Outputs).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    #[test]
    fn prefix_has_the_first_steps_of_a_file_that_starts_with_its_inputs() {
        let inputs =
            (0..50_000).map(|index| format!(r#"{{"name": "i{index}", "hash": "{index:064}"}}"#));
        let steps = (0..50_000).map(|index| {
            format!(r#"{{"name": "s{index}", "procedure": "i0", "salt": "{:099}", "inputs": ["i{index}"]}}"#, 0)
        });
        let text: String = inputs.chain(steps).map(|line| line + "\r\n").collect();
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(text.as_bytes()).unwrap();
        let hashes = read_prefix(&file).unwrap().compute_hashes();
        let graph =
            GraphFile::parse(text.as_bytes()).unwrap().into_graph(Retention::Outputs).unwrap();
        assert!((20_000..30_000).contains(&hashes.len()), "{} steps", hashes.len());
        assert!(graph.compute_hashes().starts_with(&hashes));
    }
}
