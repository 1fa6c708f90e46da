//! How a block reads one stored axis.

use super::boundaries::Boundaries;
use super::indexes::{Index, Pattern};
use smallvec::SmallVec;
use std::rc::Rc;

#[derive(Clone, Copy)]
pub struct TouchedChunk {
    pub index: i64,
    pub length: i64,
    /// The least and the greatest index that is read, relative to the chunk.
    pub minimum: i64,
    pub maximum: i64,
}

/// The fields of `Axis` in `procedures/arrays/src/program.rs`.
#[derive(Clone)]
pub struct AxisAccess {
    pub chunks: SmallVec<[TouchedChunk; 1]>,
    pub start: i64,
    /// It is affine.
    pub pattern: Rc<Pattern>,
}

impl AxisAccess {
    /// Takes time only for each chunk. Returns `None` unless `index` is affine and skips no chunk.
    pub fn from_affine(boundaries: &Boundaries, index: &Index) -> Option<Self> {
        index.pattern.get_strides()?;
        let (minimum, maximum) = (index.get_minimum(), index.get_maximum());
        let first = boundaries.find_block(minimum);
        let first_range = boundaries.get_range(first);
        let last = match maximum < first_range.end {
            true => first,
            false => index.pattern.is_dense.then(|| boundaries.find_block(maximum))?,
        };
        let mut chunks = SmallVec::new();
        for index in first..=last {
            let range = boundaries.get_range(index);
            if !range.is_empty() {
                chunks.push(TouchedChunk {
                    index,
                    length: range.end - range.start,
                    minimum: minimum.max(range.start) - range.start,
                    maximum: maximum.min(range.end - 1) - range.start,
                });
            }
        }
        Some(Self {
            chunks,
            start: index.start - first_range.start,
            pattern: index.pattern.clone(),
        })
    }

    /// Also returns the contents of the axis's table, if it needs one.
    pub fn from_values(boundaries: &Boundaries, index: &Index) -> (Self, Option<Vec<u8>>) {
        let shape = index.find_varying_shape();
        let mut values = index.list_values(&shape);
        let mut ordered = values.clone();
        ordered.sort_unstable();
        // For each touched chunk, its start, and the total length of the skipped chunks before it.
        let (mut chunks, mut shifts) = (SmallVec::new(), Vec::new());
        let (mut remaining, mut total_length) = (&ordered[..], 0);
        while let Some(minimum) = remaining.first() {
            let index = boundaries.find_block(*minimum);
            let range = boundaries.get_range(index);
            let count = remaining.partition_point(|value| *value < range.end);
            let (minimum, maximum) = (minimum - range.start, remaining[count - 1] - range.start);
            chunks.push(TouchedChunk { index, length: range.end - range.start, minimum, maximum });
            shifts.push((range.start, range.start - total_length));
            total_length += range.end - range.start;
            remaining = &remaining[count..];
        }
        for value in &mut values {
            *value -= shifts[shifts.partition_point(|(start, _)| start <= value) - 1].1;
        }
        let compact = Index::from_values(&shape, values);
        if compact.pattern.get_strides().is_some() {
            return (Self { chunks, start: compact.start, pattern: compact.pattern }, None);
        }
        let mut table = Vec::with_capacity(4 * compact.pattern.count_elements());
        compact.visit_values(&shape, |value| table.extend((value as u32).to_le_bytes()));
        (Self { chunks, start: 0, pattern: Index::from_shape(&shape).pattern }, Some(table))
    }
}
