//! Reductions by label. The results of group `g` follow all those of group `g - 1`.

use crate::operators::{GROUP_LENGTH, holds_for_all, map_vectors};
use crate::program::Array;
use crate::reducers::Destination;
use serde::Deserialize;
use wide::f64x4;

/// Adding this to an index leaves the index in the low bits.
const INDEX_OFFSET: f64 = (1u64 << 52) as f64;

/// The second argument of a grouped step.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grouping {
    /// Each position's group, or the number of groups if it has none. Without an array, the
    /// expression's last result holds the labels.
    pub labels: Option<Array>,
    /// The step's result is the only section, or a tree whose entries are named by their indexes.
    pub sections: Vec<Section>,
}

/// Consecutive groups, whose results are written together.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Section {
    pub group_count: usize,
    pub is_final: bool,
}

/// Where the values of a row belong.
pub enum RowTargets<'a> {
    None,
    Even(Destination),
    /// For [`decode_index`]. An index past the results marks a value without a group.
    Scattered(&'a [f64]),
}

#[inline(always)]
pub fn decode_index(target: f64) -> usize {
    target.to_bits() as u32 as usize
}

pub struct Scatterer {
    group_count: usize,
    /// The number of results in one group.
    group_length: usize,
    /// Each position's distance from the row's first result, plus [`INDEX_OFFSET`].
    offsets: Vec<f64>,
    targets: Vec<f64>,
}

impl Scatterer {
    pub fn new(group_count: usize, group_length: usize, stride: usize, row_length: usize) -> Self {
        let offsets = (0..row_length).map(|index| (index * stride) as f64 + INDEX_OFFSET).collect();
        Self { group_count, group_length, offsets, targets: vec![0.0; row_length] }
    }

    /// `destination` locates the row within a group. `labels` is padded to a whole row.
    pub fn locate_row(
        &mut self,
        destination: Destination,
        labels: &[f64],
        length: usize,
    ) -> RowTargets<'_> {
        let first = labels[0];
        if first == labels[length - 1]
            && holds_for_all(&labels[..length], |group| group.simd_eq(f64x4::splat(first)))
        {
            let start = destination.start + first as usize * self.group_length;
            return match (first as usize) < self.group_count {
                true => RowTargets::Even(Destination { start, ..destination }),
                false => RowTargets::None,
            };
        }
        let (start, group_length) = (destination.start as f64, self.group_length as f64);
        let targets = &mut self.targets[..length.next_multiple_of(GROUP_LENGTH)];
        map_vectors(targets, [labels, &self.offsets], |[label, offset]| {
            label * group_length + offset + start
        });
        RowTargets::Scattered(&self.targets[..length])
    }
}
