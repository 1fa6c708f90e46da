//! Reads a list of hashes, one a line, each optionally followed by a name.

use anyhow::{Context, Result, bail, ensure};
use hashfold_client::graph_file::is_utf16;
use hashfold_model::Hash;
use std::io::{BufRead, BufReader, Read};

const BUFFER_BYTES: usize = 2 << 20;
const MAX_LINE_BYTES: usize = 1 << 20;

/// Returns batches of whatever has arrived, so that a producer can wait for each answer.
pub(super) struct HashReader<R> {
    reader: BufReader<R>,
    line_number: usize,
    /// The last line ended with CR, so an LF that follows is part of that line end.
    is_after_carriage_return: bool,
}

fn is_line_end(byte: &u8) -> bool {
    matches!(byte, b'\n' | b'\r')
}

impl<R: Read> HashReader<R> {
    pub fn new(input: R) -> Self {
        let reader = BufReader::with_capacity(BUFFER_BYTES, input);
        Self { reader, line_number: 0, is_after_carriage_return: false }
    }

    /// Returns an empty batch at the end of the input.
    pub fn read_batch(&mut self) -> Result<Vec<Hash>> {
        let (mut hashes, mut line) = (Vec::new(), Vec::new());
        while hashes.is_empty() || self.reader.buffer().iter().any(is_line_end) {
            let line_number = self.line_number + 1;
            let describe_line = || format!("line {line_number}");
            if !self.read_line(&mut line).with_context(describe_line)? {
                break;
            }
            hashes.extend(parse_line(&line).with_context(describe_line)?);
        }
        Ok(hashes)
    }

    /// Replaces `line`, and returns false at the end of the input.
    fn read_line(&mut self, line: &mut Vec<u8>) -> Result<bool> {
        line.clear();
        loop {
            let buffer = self.reader.fill_buf()?;
            if buffer.is_empty() {
                return Ok(!line.is_empty());
            }
            let length = buffer.iter().position(is_line_end).unwrap_or(buffer.len());
            line.extend_from_slice(&buffer[..length]);
            ensure!(line.len() <= MAX_LINE_BYTES, "it exceeds the limit of {MAX_LINE_BYTES} bytes");
            let line_end = buffer.get(length).copied();
            self.reader.consume(length + usize::from(line_end.is_some()));
            let Some(line_end) = line_end else { continue };
            let is_crlf = self.is_after_carriage_return && line.is_empty() && line_end == b'\n';
            self.is_after_carriage_return = line_end == b'\r';
            self.line_number += usize::from(!is_crlf);
            return Ok(true);
        }
    }
}

fn parse_line(line: &[u8]) -> Result<Option<Hash>> {
    ensure!(!is_utf16(line), "the text is UTF-16; save it as UTF-8");
    let line = String::from_utf8_lossy(line);
    let line = line.trim_start_matches('\u{feff}').trim();
    let Some(word) = line.split_whitespace().next() else { return Ok(None) };
    let (hash, rest) = (word.parse()?, &line[word.len()..]);
    let is_hash = |text: &&str| text.len() == word.len() && text.parse::<Hash>().is_ok();
    let mut others = rest.split(|character: char| !character.is_ascii_hexdigit()).filter(is_hash);
    // `hash` prints two spaces and then a name, which may contain a hash.
    if let Some(other) = others.nth(rest.starts_with("  ").into()) {
        bail!("it has several hashes, such as {hash} and {other}; put each on its own line");
    }
    Ok(Some(hash))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `template` has `A`, `B` and `C` in place of hashes.
    fn expand_template(template: &str) -> String {
        let [a, b, c] = ["1", "2", "3"].map(|digit| digit.repeat(64));
        template.replace('A', &a).replace('B', &b).replace('C', &c)
    }

    fn read_hashes(input: impl Read) -> Result<Vec<Hash>, String> {
        let (mut reader, mut hashes) = (HashReader::new(input), Vec::new());
        loop {
            match reader.read_batch().map_err(|error| format!("{error:#}"))? {
                batch if batch.is_empty() => return Ok(hashes),
                batch => hashes.extend(batch),
            }
        }
    }

    #[test]
    fn every_line_end_gives_all_hashes_wherever_a_read_ends() {
        let expected = [0x11, 0x22, 0x33].map(|byte| Hash([byte; 32]));
        for template in ["A\nB\nC", "A\rB\rC\r", "\u{feff}A  x y\r\n\r\n B  A\r\r\nC\tz\n\n"] {
            let text = expand_template(template);
            for (head, tail) in (0..text.len()).map(|index| text.as_bytes().split_at(index)) {
                assert_eq!(read_hashes(head.chain(tail)).unwrap(), expected, "{template:?}");
            }
        }
    }

    #[test]
    fn error_names_its_line_and_cause() {
        for (template, expected) in [
            ("A\r\n\r\nxyz", "line 3"),
            ("A\r\rxyz", "line 3"),
            ("A B", "several hashes"),
            ("A\tB\tC", "several hashes"),
            ("A  B  C", "several hashes"),
            ("A\u{2028}B", "several hashes"),
        ] {
            let message = read_hashes(expand_template(template).as_bytes()).unwrap_err();
            assert!(message.contains(expected), "{template:?}: {message}");
        }
        for template in ["\u{feff}A\r\nB", "A\r\nB"] {
            for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
                let text = expand_template(template);
                let bytes: Vec<u8> = text.encode_utf16().flat_map(encode_unit).collect();
                assert!(read_hashes(&bytes[..]).unwrap_err().contains("UTF-16"), "{template:?}");
            }
        }
    }
}
