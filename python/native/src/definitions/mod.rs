//! The lines of a `hashfold.Graph`, in about 40 bytes each.
//!
//! A line has a *template*, which is the text of its definition with *holes*, and one value for
//! each hole. The steps of all blocks of one shape share a template.

mod assembly;
mod names;
mod strings;
pub mod text;

use crate::InvalidInputError;
use crate::paged_map::PagedMap;
pub use names::{Detail, Name};
use pyo3::prelude::*;
use pyo3::types::PyBytes;
pub use strings::{EMPTY, StringId, Strings};
use text::{push_integer, push_quoted};

pub type LineIndex = u32;

// JSON has no control characters, so these cannot occur in a template's own text.
/// Stands for the quoted name of the line whose index is the value.
pub const LINE_HOLE: char = '\0';
pub const INTEGER_HOLE: char = '\x01';
/// Stands for the string whose ID is the value. It must need no escaping.
pub const STRING_HOLE: char = '\x02';

const MAX_VALUE_BYTES: usize = u64::BITS.div_ceil(7) as usize;

#[derive(Clone, Copy)]
struct Line {
    template: StringId,
    is_output: bool,
    /// Of the line's name, followed by the values of its holes, in `Definitions::values`.
    value_offset: usize,
}

#[pyclass]
#[derive(Clone, Default)]
pub struct Definitions {
    pub strings: Strings,
    lines: Vec<Line>,
    /// In LEB128.
    values: Vec<u8>,
    name_counts: PagedMap<(u8, bool, u32)>,
}

/// Makes room for `count` more items. An allocator keeps the memory of a smaller vector that has
/// moved, which doubled the size of a graph, so this grows in few steps until it is large.
fn reserve_items<T>(items: &mut Vec<T>, count: usize) {
    const MAX_STEP_BYTES: usize = 64 << 20;
    if items.capacity() - items.len() < count {
        items.reserve(count.max((32 * items.len()).min(MAX_STEP_BYTES / size_of::<T>())));
    }
}

fn read_value(bytes: &mut &[u8]) -> u64 {
    let length = 1 + bytes.iter().take_while(|byte| **byte >= 0x80).count();
    let digits = bytes.split_off(..length).expect("every hole has a value");
    digits.iter().rfold(0, |value, byte| value << 7 | u64::from(byte & 0x7f))
}

impl Definitions {
    pub fn push_line(
        &mut self,
        name: Name,
        template: StringId,
        values: impl IntoIterator<Item = u64>,
    ) -> LineIndex {
        reserve_items(&mut self.lines, 1);
        self.lines.push(Line { template, is_output: false, value_offset: self.values.len() });
        for mut value in name.encode_values().into_iter().chain(values) {
            reserve_items(&mut self.values, MAX_VALUE_BYTES);
            while value >= 0x80 {
                self.values.push(value as u8 | 0x80);
                value >>= 7;
            }
            self.values.push(value as u8);
        }
        self.lines.len() as LineIndex - 1
    }

    /// Also returns the bytes that start with the values of the line's holes.
    fn decode_name(&self, line: &Line) -> (Name, &[u8]) {
        let mut values = &self.values[line.value_offset..];
        (Name::decode_values(std::array::from_fn(|_| read_value(&mut values))), values)
    }

    /// The offset in the line's template, the character and the value of each hole.
    fn iterate_holes(&self, line: &Line) -> impl Iterator<Item = (usize, char, u64)> {
        let template = self.strings.get(line.template).as_bytes();
        let mut values = self.decode_name(line).1;
        let [first, second, third] = [LINE_HOLE, INTEGER_HOLE, STRING_HOLE].map(|hole| hole as u8);
        memchr::memchr3_iter(first, second, third, template)
            .map(move |offset| (offset, template[offset].into(), read_value(&mut values)))
    }

    /// Appends the line's JSON object. `push_target` fills a [`LINE_HOLE`].
    fn push_object(
        &self,
        text: &mut String,
        name: &str,
        line: &Line,
        mut push_target: impl FnMut(&mut String, usize),
    ) {
        text.push_str(r#"{"name":"#);
        push_quoted(text, name);
        text.push(',');
        let (template, mut start) = (self.strings.get(line.template), 0);
        for (offset, hole, value) in self.iterate_holes(line) {
            text.push_str(&template[start..offset]);
            match hole {
                LINE_HOLE => push_target(text, value as usize),
                INTEGER_HOLE => push_integer(text, value),
                _ => text.push_str(self.strings.get(value as StringId)),
            }
            start = offset + 1;
        }
        text.extend([&template[start..], if line.is_output { r#","output":true}"# } else { "}" }]);
    }
}

#[pymethods]
impl Definitions {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn __len__(&self) -> usize {
        self.lines.len()
    }

    fn __copy__(&self) -> Self {
        self.clone()
    }

    /// `template` has one [`LINE_HOLE`] for each of `targets`.
    fn add_line(
        &mut self,
        name: &str,
        template: &str,
        targets: Vec<LineIndex>,
    ) -> PyResult<LineIndex> {
        let label = self.strings.intern(name);
        if self.count_name(label, Detail::None) > 1 {
            let message = format!("the graph already has a node named '{name}'");
            return Err(InvalidInputError::new_err(message));
        }
        let (name, template) =
            (Name { label, detail: Detail::None, number: 0 }, self.strings.intern(template));
        Ok(self.push_line(name, template, targets.into_iter().map(u64::from)))
    }

    pub fn get_name(&self, line: LineIndex) -> String {
        self.format_name(self.decode_name(&self.lines[line as usize]).0)
    }

    /// `definition` has no holes.
    fn replace_definition(&mut self, line: LineIndex, definition: &str) {
        self.lines[line as usize].template = self.strings.intern(definition);
    }

    /// The index and definition of each line whose definition starts with `prefix`.
    fn find_lines(&self, prefix: &str) -> Vec<(LineIndex, &str)> {
        let pairs = (0..).zip(self.lines.iter().map(|line| self.strings.get(line.template)));
        pairs.filter(|(_, template)| template.starts_with(prefix)).collect()
    }

    pub fn mark_output(&mut self, line: LineIndex) {
        self.lines[line as usize].is_output = true;
    }

    fn clear_outputs(&mut self) {
        self.lines.iter_mut().for_each(|line| line.is_output = false);
    }

    /// The contents of a graph file.
    fn encode_lines<'py>(&self, python: Python<'py>) -> Bound<'py, PyBytes> {
        let (mut text, names) = (String::new(), self.list_names());
        for (index, line) in self.lines.iter().enumerate() {
            let push_target = |text: &mut String, target| push_quoted(text, names.get(target));
            self.push_object(&mut text, names.get(index), line, push_target);
            text.push('\n');
        }
        PyBytes::new(python, text.as_bytes())
    }
}
