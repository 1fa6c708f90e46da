//! Replaces `ref` lines by `hash` lines before a graph file is parsed. Line numbers stay the same.

use super::syntax::Fields;
use super::{BYTE_ORDER_MARK, GraphFileError, Source};
use crate::api::RefSelector;
use bytes::Bytes;
use hashfold_model::Hash;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;

const KEY: &[u8] = br#""ref""#;

struct RefLine {
    range: Range<usize>,
    name: String,
}

/// A graph file, and its `ref` lines by their selectors.
pub struct RefLines {
    bytes: Bytes,
    lines: BTreeMap<String, Vec<RefLine>>,
}

fn create_error(bytes: &[u8], line: &RefLine, message: &str) -> GraphFileError {
    let source = Source { bytes, line_offsets: vec![line.range.start as u32], has_text: true };
    source.create_error((0, format!("{:?}: {message}", line.name)))
}

/// The range, without a BOM or outer white space, of each line that contains [`KEY`].
fn find_candidate_lines(bytes: &[u8]) -> Vec<Range<usize>> {
    let find_in_block = |start: usize| {
        let block = &bytes[start..bytes.len().min(start + super::SCAN_BLOCK_BYTES + KEY.len() - 1)];
        Vec::from_iter(memchr::memmem::find_iter(block, KEY).map(|offset| start + offset))
    };
    let offsets: Vec<usize> = match bytes.len() {
        ..=super::SCAN_BLOCK_BYTES => find_in_block(0),
        size => (0..size)
            .into_par_iter()
            .step_by(super::SCAN_BLOCK_BYTES)
            .flat_map_iter(find_in_block)
            .collect(),
    };
    let (mut ranges, mut end) = (Vec::new(), 0);
    for offset in offsets {
        if offset < end {
            continue;
        }
        let start = memchr::memrchr2(b'\n', b'\r', &bytes[..offset]).map_or(0, |index| index + 1);
        end = memchr::memchr2(b'\n', b'\r', &bytes[offset..]).map_or(bytes.len(), |n| offset + n);
        let line = &bytes[start..end];
        let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line).trim_ascii_start();
        ranges.push(end - line.len()..end);
    }
    ranges
}

impl RefLines {
    /// Leaves malformed lines to the parser, which reports them.
    pub fn find(bytes: Bytes) -> Result<Self, GraphFileError> {
        let mut lines = BTreeMap::<String, Vec<RefLine>>::new();
        for range in find_candidate_lines(&bytes) {
            let text = str::from_utf8(&bytes[range.clone()]).ok();
            let fields = text.and_then(|text| serde_json::from_str::<Fields>(text).ok());
            let Some(fields) = fields.filter(|fields| fields.validate_keys().is_ok()) else {
                continue;
            };
            let Some(selector) = fields.r#ref else { continue };
            let line = RefLine { range, name: fields.name.0.into_owned() };
            RefSelector::parse(&selector)
                .map_err(|message| create_error(&bytes, &line, &message))?;
            lines.entry(selector).or_default().push(line);
        }
        Ok(Self { bytes, lines })
    }

    /// Distinct and valid, so that equal ones get one version.
    pub fn list_selectors(&self) -> Vec<String> {
        self.lines.keys().cloned().collect()
    }

    /// `hashes` has an item for each of [`Self::list_selectors`], with `None` if it was not found.
    pub fn replace_lines(self, hashes: &[Option<Hash>]) -> Result<Bytes, GraphFileError> {
        if self.lines.is_empty() {
            return Ok(self.bytes);
        }
        let mut replacements = Vec::new();
        for ((selector, lines), hash) in self.lines.iter().zip(hashes) {
            let message = format!("ref {selector} was not found");
            let hash = hash.ok_or_else(|| create_error(&self.bytes, &lines[0], &message))?;
            replacements.extend(lines.iter().map(|line| (line, hash)));
        }
        replacements.sort_by_key(|(line, _)| line.range.start);
        let (mut output, mut offset) = (Vec::with_capacity(self.bytes.len()), 0);
        for (line, hash) in replacements {
            let name = serde_json::Value::from(line.name.as_str());
            output.extend(&self.bytes[offset..line.range.start]);
            output.extend(format!(r#"{{"name": {name}, "hash": "{hash}"}}"#).bytes());
            offset = line.range.end;
        }
        output.extend(&self.bytes[offset..]);
        Ok(output.into())
    }
}
