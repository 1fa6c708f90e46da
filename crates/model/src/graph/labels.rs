//! The names of a graph's steps.

use crate::StepIndex;
use serde::de::{Deserializer, SeqAccess, Visitor};
use serde::{Deserialize, Serialize, Serializer};
use std::fmt;

/// A line of the graph file that describes a step. Several labels may name one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Label<Name = String> {
    pub name: Name,
    pub step: StepIndex,
    pub is_output: bool,
}

/// A list of labels in two allocations. Their names have less than 4 GiB together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Labels {
    pub(crate) names: String,
    /// Each has the end of its name in `names`, which starts at the end of the previous one.
    pub(crate) entries: Vec<Label<u32>>,
}

impl<Name> Label<Name> {
    pub fn with_name<Other>(&self, name: Other) -> Label<Other> {
        Label { name, step: self.step, is_output: self.is_output }
    }
}

impl Labels {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    #[inline]
    pub fn get_label(&self, index: usize) -> Label<&str> {
        let start = index.checked_sub(1).map_or(0, |previous| self.entries[previous].name);
        let entry = &self.entries[index];
        entry.with_name(&self.names[start as usize..entry.name as usize])
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Label<&str>> + ExactSizeIterator + Clone {
        (0..self.len()).map(|index| self.get_label(index))
    }

    pub fn iterate_outputs(&self) -> impl Iterator<Item = Label<&str>> + Clone {
        let outputs = self.entries.iter().enumerate().filter(|(_, entry)| entry.is_output);
        outputs.map(|(index, _)| self.get_label(index))
    }

    #[inline]
    pub fn push(&mut self, label: Label<impl AsRef<str>>) {
        self.names.push_str(label.name.as_ref());
        self.entries.push(label.with_name(self.get_name_end()));
    }

    fn get_name_end(&self) -> u32 {
        u32::try_from(self.names.len()).expect("a graph's tables are limited to 2 GiB")
    }

    pub fn concatenate(parts: &[Self]) -> Self {
        let mut labels = Self {
            names: String::with_capacity(parts.iter().map(|part| part.names.len()).sum()),
            entries: Vec::with_capacity(parts.iter().map(Self::len).sum()),
        };
        for part in parts {
            labels.names.push_str(&part.names);
            let offset = labels.get_name_end() - part.names.len() as u32;
            labels.entries.extend(part.entries.iter().map(|e| e.with_name(offset + e.name)));
        }
        labels
    }
}

impl<Name: AsRef<str>> FromIterator<Label<Name>> for Labels {
    fn from_iter<I: IntoIterator<Item = Label<Name>>>(items: I) -> Self {
        let items = items.into_iter();
        let entries = Vec::with_capacity(items.size_hint().0);
        let mut labels = Self { names: String::new(), entries };
        items.for_each(|label| labels.push(label));
        labels
    }
}

/// Like a `Vec<Label>`.
impl Serialize for Labels {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for Labels {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Labels {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence of labels")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(label) = items.next_element::<Label<&str>>()? {
            self.push(label);
        }
        Ok(self)
    }
}
