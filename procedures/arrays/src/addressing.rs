//! Finds the stored elements that a row reads.
//!
//! The *tail* of an array's axes starts at the first one that varies along the row. Rows that differ
//! only in the other axes read the same *runs* of the tail, so those are cached.

use crate::host::read_input;
use crate::program::{Array, Axis};
use anyhow::Result;
use std::ops::Range;

const CACHED_PATTERN_COUNT: usize = 61;

/// An element's chunk and its index in that chunk, both in C order.
#[derive(Clone, Copy)]
pub struct Location {
    pub chunk: usize,
    pub element: usize,
    /// The number of elements in the chunk.
    pub chunk_length: usize,
}

const ORIGIN: Location = Location { chunk: 0, element: 0, chunk_length: 1 };

/// Consecutive values of a row that come from one chunk. All indexes are those of the tail.
pub struct Run {
    pub first: Location,
    pub length: usize,
    /// Contains every element of the run.
    pub extent: Range<usize>,
    pub spacing: Spacing,
}

pub enum Spacing {
    Even(isize),
    /// The elements are listed in [`Pattern::elements`], from this index on.
    Listed(usize),
}

#[derive(Default)]
pub struct Pattern {
    /// The row's length, and its start on each axis of the tail.
    key: Vec<isize>,
    pub runs: Vec<Run>,
    pub elements: Vec<usize>,
}

struct AxisIndexer<'a> {
    axis: &'a Axis,
    row_stride: isize,
    /// The first index of each chunk, and the total length.
    boundaries: Vec<usize>,
    table: Option<Vec<u32>>,
}

impl<'a> AxisIndexer<'a> {
    fn new(axis: &'a Axis, row_axis: usize) -> Result<Self> {
        let mut boundaries = vec![0];
        for length in &axis.chunk_lengths {
            boundaries.push(boundaries[boundaries.len() - 1] + length);
        }
        let table = axis.table.map(read_input).transpose()?;
        let decode_table = |bytes: Vec<u8>| {
            bytes.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word)).collect()
        };
        let row_stride = axis.strides.get(row_axis).copied().unwrap_or(0);
        Ok(Self { axis, row_stride, boundaries, table: table.map(decode_table) })
    }

    /// The index at `position`, before any table lookup.
    fn compute_index(&self, position: &[usize]) -> isize {
        let terms = position.iter().zip(&self.axis.strides);
        self.axis.start + terms.map(|(index, stride)| *index as isize * stride).sum::<isize>()
    }

    /// Appends this axis to `location`. Returns the index in the chunk, and the chunk's length.
    #[inline(always)]
    fn extend_location(&self, location: &mut Location, index: isize) -> (usize, usize) {
        let index =
            self.table.as_ref().map_or(index as usize, |table| table[index as usize] as usize);
        let lengths = &self.axis.chunk_lengths;
        let chunk = match lengths.len() {
            1 => 0,
            _ => self.boundaries.partition_point(|boundary| *boundary <= index) - 1,
        };
        let local_index = index - self.boundaries[chunk];
        location.chunk = location.chunk * lengths.len() + chunk;
        location.element = location.element * lengths[chunk] + local_index;
        location.chunk_length *= lengths[chunk];
        (local_index, lengths[chunk])
    }
}

pub struct Addressing<'a> {
    head: Vec<AxisIndexer<'a>>,
    tail: Vec<AxisIndexer<'a>>,
    tail_chunk_count: usize,
    /// A direct-mapped cache.
    patterns: Vec<Pattern>,
    key: Vec<isize>,
}

impl<'a> Addressing<'a> {
    pub fn new(array: &'a Array, row_axis: usize) -> Result<Self> {
        let indexers = array.axes.iter().map(|axis| AxisIndexer::new(axis, row_axis));
        let mut head = indexers.collect::<Result<Vec<_>>>()?;
        let tail = head.split_off(head.iter().take_while(|item| item.row_stride == 0).count());
        let tail_chunk_count = tail.iter().map(|item| item.axis.chunk_lengths.len()).product();
        let patterns = (0..CACHED_PATTERN_COUNT).map(|_| Pattern::default()).collect();
        Ok(Self { head, tail, tail_chunk_count, patterns, key: Vec::new() })
    }

    /// Whether all values of a row are one element.
    pub fn is_broadcast(&self) -> bool {
        self.tail.is_empty()
    }

    /// Returns the location in the other axes, and the runs of the tail. A run's chunk is
    /// `location.chunk + first.chunk`, and its indexes count from `location.element * first.chunk_length`.
    pub fn locate_row(&mut self, position: &[usize], length: usize) -> (Location, &Pattern) {
        let mut location = ORIGIN;
        for indexer in &self.head {
            indexer.extend_location(&mut location, indexer.compute_index(position));
        }
        location.chunk *= self.tail_chunk_count;

        self.key.clear();
        self.key.push(length as isize);
        self.key.extend(self.tail.iter().map(|indexer| indexer.compute_index(position)));
        let hash = self
            .key
            .iter()
            .fold(0usize, |hash, word| hash.wrapping_mul(1021).wrapping_add_signed(*word));
        let pattern = &mut self.patterns[hash % CACHED_PATTERN_COUNT];
        if !pattern.key.iter().eq(&self.key) {
            pattern.key.clone_from(&self.key);
            pattern.runs.clear();
            pattern.elements.clear();
            let mut varying_axes = self.tail.iter().filter(|indexer| indexer.row_stride != 0);
            if varying_axes.next().is_none_or(|indexer| indexer.table.is_none())
                && varying_axes.next().is_none()
            {
                pattern.add_even_runs(&self.tail, &self.key[1..], length);
            } else {
                pattern.add_listed_runs(&self.tail, &self.key[1..], length);
            }
        }
        (location, pattern)
    }
}

impl Pattern {
    /// At most one axis varies along the row, linearly, so each chunk holds one evenly spaced run.
    fn add_even_runs(&mut self, tail: &[AxisIndexer<'_>], starts: &[isize], row_length: usize) {
        let mut done_count = 0;
        while done_count < row_length {
            let (mut first, mut step, mut length) = (ORIGIN, 0, row_length - done_count);
            for (indexer, start) in tail.iter().zip(starts) {
                let stride = indexer.row_stride;
                let (index, axis_length) =
                    indexer.extend_location(&mut first, start + done_count as isize * stride);
                step = step * axis_length as isize + stride;
                if stride != 0 {
                    let distance = if stride > 0 { axis_length - 1 - index } else { index };
                    length = length.min(distance / stride.unsigned_abs() + 1);
                }
            }
            let last_element = first.element.wrapping_add_signed((length - 1) as isize * step);
            let extent = first.element.min(last_element)..first.element.max(last_element) + 1;
            self.runs.push(Run { first, length, extent, spacing: Spacing::Even(step) });
            done_count += length;
        }
    }

    fn add_listed_runs(&mut self, tail: &[AxisIndexer<'_>], starts: &[isize], row_length: usize) {
        for index in 0..row_length {
            let mut location = ORIGIN;
            for (indexer, start) in tail.iter().zip(starts) {
                indexer.extend_location(&mut location, start + index as isize * indexer.row_stride);
            }
            let element = location.element;
            self.elements.push(element);
            match self.runs.last_mut() {
                Some(run) if run.first.chunk == location.chunk => {
                    run.length += 1;
                    run.extent = run.extent.start.min(element)..run.extent.end.max(element + 1);
                }
                _ => {
                    let (extent, spacing) = (element..element + 1, Spacing::Listed(index));
                    self.runs.push(Run { first: location, length: 1, extent, spacing });
                }
            }
        }
    }
}
