//! The steps, edges and labels of format 3, as differences from their predecessors.
//!
//! Every integer is LEB128, as in postcard.
//!
//! - A step is twice its operation's code, plus 1 if the index of its limits follows. Otherwise it has
//!   the limits of the previous step, or the first ones. The code is 0 for the operation after the
//!   highest one so far, and else the index plus 1. The operation implies the number of edges.
//! - An edge is 8 times a value, plus a tag. For a thunk, the value is the number of steps between the
//!   two. For an object, it is the index, or with [`RELATIVE_TAG_OFFSET`] the distance from the
//!   object after the highest one so far.
//! - A label is twice the zigzag difference from the previous label's step, plus 1 for an output.
//!   One byte counts the bytes that its name shares with the previous one. The rest of the name
//!   follows with its length.

use super::{Edge, GraphError, Label, Labels, Step, StepIndex};
use crate::Operation;
use crate::thunk::encode_argument;
use crate::wire::DecodeError;
use serde::{Deserialize, Serialize};

const RELATIVE_TAG_OFFSET: u64 = 5;

/// It precedes the columns, so that a node can refuse a graph without reading them.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ColumnSizes {
    pub step_count: u32,
    pub edge_count: u32,
    pub label_count: u32,
    pub output_count: u32,
    pub name_bytes: u32,
}

/// What the next step is encoded against.
#[derive(Default)]
struct Cursor {
    next_operation: u32,
    next_object: u32,
    limits: u32,
}

#[derive(Default)]
pub(super) struct ColumnEncoder {
    pub sizes: ColumnSizes,
    pub bytes: Vec<u8>,
    cursor: Cursor,
}

impl ColumnEncoder {
    pub fn with_capacity(capacity_bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(capacity_bytes), ..Self::default() }
    }

    #[inline]
    fn write_integer(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.bytes.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.bytes.push(value as u8);
    }

    #[inline]
    pub fn add_step(&mut self, operation: u32, limits: u32, edges: impl Iterator<Item = Edge>) {
        let is_new = operation == self.cursor.next_operation;
        let code = if is_new { 0 } else { u64::from(operation) + 1 };
        self.cursor.next_operation = self.cursor.next_operation.max(operation + 1);
        let has_other_limits = std::mem::replace(&mut self.cursor.limits, limits) != limits;
        self.write_integer(code << 1 | u64::from(has_other_limits));
        if has_other_limits {
            self.write_integer(limits.into());
        }
        for edge in edges {
            let (target, tag) = (edge.get_target(), u64::from(encode_argument(edge)));
            let (value, tag) = if edge.is_thunk() {
                (self.sizes.step_count - 1 - target, tag)
            } else {
                let distance = self.cursor.next_object.checked_sub(target);
                self.cursor.next_object = self.cursor.next_object.max(target + 1);
                let distance = distance.filter(|distance| *distance < target);
                distance.map_or((target, tag), |distance| (distance, tag + RELATIVE_TAG_OFFSET))
            };
            self.write_integer(u64::from(value) << 3 | tag);
            self.sizes.edge_count += 1;
        }
        self.sizes.step_count += 1;
    }

    /// Call it once, after the last step.
    pub fn add_labels(&mut self, labels: &Labels) {
        let (mut previous_name, mut previous_step, mut start): (&[u8], i64, usize) = (&[], 0, 0);
        for &Label { name: end, step, is_output } in &labels.entries {
            let name = &labels.names.as_bytes()[start..end as usize];
            let difference = i64::from(step) - previous_step;
            let zigzag = (difference << 1 ^ difference >> 63) as u64;
            self.write_integer(zigzag << 1 | u64::from(is_output));
            let pairs = name.iter().zip(previous_name).take(u8::MAX.into());
            let shared_length = pairs.take_while(|(own, previous)| own == previous).count();
            self.bytes.push(shared_length as u8);
            self.write_integer((name.len() - shared_length) as u64);
            self.bytes.extend_from_slice(&name[shared_length..]);
            self.sizes.output_count += u32::from(is_output);
            (previous_name, previous_step, start) = (name, step.into(), end as usize);
        }
        self.sizes.label_count = labels.len() as u32;
        self.sizes.name_bytes = labels.names.len() as u32;
    }
}

/// The unread part of the columns. Its methods return `None` for malformed bytes.
struct ColumnDecoder<'a>(&'a [u8]);

impl ColumnDecoder<'_> {
    /// Reads up to 35 bits.
    #[inline]
    fn read_integer(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in [0, 7, 14, 21, 28] {
            let byte = *self.0.split_off_first()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    fn read_steps(
        &mut self,
        sizes: ColumnSizes,
        operations: &[Operation],
    ) -> Option<(Vec<Step>, Vec<Edge>)> {
        let mut steps = Vec::with_capacity(sizes.step_count as usize);
        let mut edges = Vec::with_capacity(sizes.edge_count as usize);
        let mut cursor = Cursor::default();
        for step in 0..sizes.step_count {
            let code = self.read_integer()?;
            let operation = (code >> 1).checked_sub(1).unwrap_or(cursor.next_operation.into());
            let edge_end = edges.len() + operations.get(operation as usize)?.count_arguments();
            (edge_end <= sizes.edge_count as usize).then_some(())?;
            cursor.next_operation = cursor.next_operation.max(operation as u32 + 1);
            if code & 1 == 1 {
                cursor.limits = self.read_integer()?.try_into().ok()?;
            }
            for _ in edges.len()..edge_end {
                edges.push(self.read_edge(step, &mut cursor)?);
            }
            let (operation, edge_end) = (operation as u32, edge_end as u32);
            steps.push(Step { operation, limits: cursor.limits, edge_end });
        }
        (edges.len() == sizes.edge_count as usize).then_some((steps, edges))
    }

    #[inline]
    fn read_edge(&mut self, step: StepIndex, cursor: &mut Cursor) -> Option<Edge> {
        let code = self.read_integer()?;
        let value = (code >> 3) as u32;
        let find_step = || step.checked_sub(value)?.checked_sub(1);
        let edge = match code & 7 {
            0 => Edge::Object(value),
            1 => Edge::Reference(value),
            2 => return find_step().map(Edge::Strict),
            3 => return find_step().map(Edge::Shallow),
            4 => return find_step().map(Edge::Lazy),
            5 => Edge::Object(cursor.next_object.checked_sub(value)?),
            6 => Edge::Reference(cursor.next_object.checked_sub(value)?),
            _ => return None,
        };
        cursor.next_object = cursor.next_object.max(edge.get_target().checked_add(1)?);
        Some(edge)
    }

    fn read_labels(&mut self, sizes: ColumnSizes) -> Option<Labels> {
        let mut names = Vec::with_capacity(sizes.name_bytes as usize);
        let mut entries = Vec::with_capacity(sizes.label_count as usize);
        let (mut previous_start, mut step, mut output_count): (usize, StepIndex, u32) = (0, 0, 0);
        for _ in 0..sizes.label_count {
            let code = self.read_integer()?;
            let (zigzag, is_output) = ((code >> 1) as i64, code & 1 == 1);
            step = (i64::from(step) + (zigzag >> 1 ^ -(zigzag & 1))).try_into().ok()?;
            let (start, shared_length) = (names.len(), usize::from(*self.0.split_off_first()?));
            let length = self.read_integer()? as usize;
            let (suffix, end) = (self.0.split_off(..length)?, start + shared_length + length);
            (previous_start + shared_length <= start && end <= sizes.name_bytes as usize)
                .then_some(())?;
            names.extend_from_within(previous_start..previous_start + shared_length);
            names.extend_from_slice(suffix);
            entries.push(Label { name: end as u32, step, is_output });
            previous_start = start;
            output_count += u32::from(is_output);
        }
        let names = String::from_utf8(names).ok()?;
        let is_valid = (names.len(), output_count)
            == (sizes.name_bytes as usize, sizes.output_count)
            && entries.iter().all(|entry| names.is_char_boundary(entry.name as usize));
        is_valid.then_some(Labels { names, entries })
    }
}

impl ColumnSizes {
    /// Fails if `columns` are too short for these sizes, which bounds the memory of their decoding.
    pub fn check_length(self, columns: &[u8]) -> Result<Self, DecodeError> {
        let [step_count, edge_count, label_count, name_bytes] =
            [self.step_count, self.edge_count, self.label_count, self.name_bytes].map(u64::from);
        let unshared_bytes = name_bytes.saturating_sub(label_count * u64::from(u8::MAX));
        match step_count + edge_count + 3 * label_count + unshared_bytes <= columns.len() as u64 {
            true => Ok(self),
            false => Err(DecodeError::new("the steps or labels are truncated")),
        }
    }

    /// The indexes are not validated yet.
    pub fn decode_columns(
        self,
        columns: &[u8],
        operations: &[Operation],
    ) -> Result<(Vec<Step>, Vec<Edge>, Labels), GraphError> {
        let (sizes, mut decoder) = (self.check_length(columns)?, ColumnDecoder(columns));
        let (steps, edges) = (decoder.read_steps(sizes, operations))
            .ok_or_else(|| DecodeError::new("a step or an edge is invalid"))?;
        let labels = decoder.read_labels(sizes).filter(|_| decoder.0.is_empty());
        Ok((steps, edges, labels.ok_or_else(|| DecodeError::new("a label is invalid"))?))
    }
}
