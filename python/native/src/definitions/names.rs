//! The names of lines, which are held in parts and written only when a graph is encoded.
//!
//! `hashfold diff` matches steps by name, so a planned name holds no position in the whole graph.
//! It says what the step computes and which file its data starts in, with a number only among equal
//! names. A step therefore keeps its name when files are appended.

use super::strings::{EMPTY, StringId};
use super::text::push_integer;
use super::{Definitions, LineIndex};

/// What follows a name's label.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Detail {
    None,
    /// ` (TEXT)`: the variables and files that the step reads.
    Sources(StringId),
    /// ` (from TEXT)`: the variable and file in which the step's data starts.
    Origin(StringId),
    /// The name of another line.
    Line(LineIndex),
}

impl Detail {
    pub fn from_origin(origin: StringId) -> Self {
        if origin == EMPTY { Self::None } else { Self::Origin(origin) }
    }

    /// The index of its variant, and its field.
    fn split_fields(self) -> (u8, u32) {
        match self {
            Self::None => (0, 0),
            Self::Sources(id) => (1, id),
            Self::Origin(id) => (2, id),
            Self::Line(line) => (3, line),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Name {
    pub label: StringId,
    pub detail: Detail,
    /// Written as ` #NUMBER`, unless it is 0.
    pub number: u32,
}

impl Name {
    pub(super) fn encode_values(self) -> [u64; 3] {
        let (variant, field) = self.detail.split_fields();
        [self.label.into(), field.into(), u64::from(self.number) << 2 | u64::from(variant)]
    }

    pub(super) fn decode_values([label, field, rest]: [u64; 3]) -> Self {
        let field = field as u32;
        let details =
            [Detail::None, Detail::Sources(field), Detail::Origin(field), Detail::Line(field)];
        Self {
            label: label as StringId,
            detail: details[rest as usize & 3],
            number: (rest >> 2) as u32,
        }
    }
}

fn ends_with_number(label: &str) -> bool {
    label.trim_end_matches(|character: char| character.is_ascii_digit()).ends_with(" #")
}

impl Definitions {
    /// Returns how many names have `label` and `detail`, including the new one.
    pub(super) fn count_name(&mut self, label: StringId, detail: Detail) -> u32 {
        let (variant, field) = detail.split_fields();
        // The newer of the two is the one that differs between consecutive names.
        let prefix = (variant, label < field, label.min(field));
        let count = self.name_counts.get_or_insert(prefix, label.max(field).into(), 0);
        *count += 1;
        *count
    }

    /// Numbers the name if that is necessary to make it unique.
    pub fn create_name(&mut self, label: StringId, detail: Detail) -> Name {
        let count = self.count_name(label, detail);
        // Without its number, the first range of `a #2` would have the name of the second of `a`.
        let is_ambiguous = count > 1
            || match detail {
                Detail::None => ends_with_number(self.strings.get(label)),
                Detail::Line(line) => self.decode_name(&self.lines[line as usize]).0.number > 0,
                Detail::Sources(_) | Detail::Origin(_) => false,
            };
        Name { label, detail, number: if is_ambiguous { count } else { 0 } }
    }

    pub fn push_name(&self, text: &mut String, name: Name) {
        text.push_str(self.strings.get(name.label));
        match name.detail {
            Detail::None => {}
            Detail::Sources(id) => text.extend([" (", self.strings.get(id), ")"]),
            Detail::Origin(id) => text.extend([" (from ", self.strings.get(id), ")"]),
            Detail::Line(line) => {
                self.push_name(text, self.decode_name(&self.lines[line as usize]).0)
            }
        }
        if name.number > 0 {
            text.push_str(" #");
            push_integer(text, name.number);
        }
    }

    pub fn format_name(&self, name: Name) -> String {
        let mut text = String::new();
        self.push_name(&mut text, name);
        text
    }
}
