//! The parts of the ring in which a table may have records. Repair scans only these.

use hashfold_model::{ClusterView, HashRange, Position};
use std::collections::BTreeMap;

pub struct PopulatedRanges {
    /// Each range with the `version` of its last write. Ranges may overlap.
    ranges: BTreeMap<HashRange, u64>,
    version: u64,
}

impl PopulatedRanges {
    /// The records of a reopened table may be anywhere.
    pub fn new(is_empty: bool) -> Self {
        let ranges = (!is_empty).then_some(((0, Position::MAX), 0)).into_iter().collect();
        Self { ranges, version: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// Call it after the records are in the table.
    pub fn insert(&mut self, range: HashRange) {
        self.version += 1;
        self.ranges.insert(range, self.version);
    }

    /// The ranges that were written since the table was opened.
    pub fn list_written(&self) -> Vec<HashRange> {
        self.ranges.iter().filter(|(_, version)| **version > 0).map(|(range, _)| *range).collect()
    }

    /// Replaces the ranges with the segments of `view` that they touch, and returns these in
    /// order with the current version.
    pub fn align_to_segments(&mut self, view: &ClusterView) -> (Vec<HashRange>, u64) {
        for (range, version) in std::mem::take(&mut self.ranges) {
            for segment in view.iterate_segments(range) {
                let known_version = self.ranges.entry(segment).or_default();
                *known_version = version.max(*known_version);
            }
        }
        (self.ranges.keys().copied().collect(), self.version)
    }

    /// Forgets `range` unless it was written after `version`.
    pub fn remove(&mut self, range: HashRange, version: u64) {
        if self.ranges.get(&range).is_some_and(|written| *written <= version) {
            self.ranges.remove(&range);
        }
    }
}
