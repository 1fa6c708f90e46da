//! Ranges of the placement ring, and sets of them.

use crate::Position;
use serde::{Deserialize, Serialize};

/// The first and the last position.
pub type HashRange = (Position, Position);

/// The ranges are sorted, and neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashRangeSet(Vec<HashRange>);

impl FromIterator<HashRange> for HashRangeSet {
    fn from_iter<I: IntoIterator<Item = HashRange>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort();
        ranges.dedup_by(|next, previous| {
            let is_connected = next.0 <= previous.1.saturating_add(1);
            if is_connected {
                previous.1 = previous.1.max(next.1);
            }
            is_connected
        });
        Self(ranges)
    }
}

impl HashRangeSet {
    pub fn create_full() -> Self {
        Self(vec![(0, Position::MAX)])
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = HashRange> {
        self.0.iter().copied()
    }

    pub fn contains(&self, position: Position) -> bool {
        self.overlaps((position, position))
    }

    pub fn overlaps(&self, range: HashRange) -> bool {
        self.iterate_overlaps(range).next().is_some()
    }

    pub fn covers(&self, range: HashRange) -> bool {
        self.iterate_overlaps(range).next() == Some(range)
    }

    fn iterate_overlaps(&self, (first, last): HashRange) -> impl Iterator<Item = HashRange> {
        let ranges = &self.0[self.0.partition_point(|range| range.1 < first)..];
        let overlapping = ranges.iter().take_while(move |range| range.0 <= last);
        overlapping.map(move |range| (range.0.max(first), range.1.min(last)))
    }

    pub fn union(&self, other: &Self) -> Self {
        self.iter().chain(other.iter()).collect()
    }

    pub fn intersection(&self, other: &Self) -> Self {
        Self(self.iter().flat_map(|range| other.iterate_overlaps(range)).collect())
    }

    pub fn difference(&self, other: &Self) -> Self {
        let mut gaps = Vec::new();
        for (first, last) in self.iter() {
            let mut start = Some(first);
            for overlap in other.iterate_overlaps((first, last)) {
                let gap_start = start.filter(|start| *start < overlap.0);
                gaps.extend(gap_start.map(|start| (start, overlap.0 - 1)));
                start = overlap.1.checked_add(1);
            }
            gaps.extend(start.filter(|start| *start <= last).map(|start| (start, last)));
        }
        Self(gaps)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bit `n` of `mask` selects the `n`-th of six ranges that divide the ring.
    fn create_set(mask: u32) -> HashRangeSet {
        let max = Position::MAX;
        let ranges = [(0, 0), (1, 1), (2, 9), (10, max - 2), (max - 1, max - 1), (max, max)];
        (0..6).rev().filter(|bit| mask >> bit & 1 == 1).map(|bit| ranges[bit]).collect()
    }

    #[test]
    fn set_operations_agree_with_those_on_bits() {
        assert_eq!(create_set(63), HashRangeSet::create_full());
        for (left, right) in (0..64).flat_map(|left| (0..64).map(move |right| (left, right))) {
            let (left_set, right_set) = (create_set(left), create_set(right));
            assert_eq!(left_set.union(&right_set), create_set(left | right));
            assert_eq!(left_set.intersection(&right_set), create_set(left & right));
            assert_eq!(left_set.difference(&right_set), create_set(left & !right));
            assert_eq!(right_set.iter().any(|range| left_set.overlaps(range)), left & right != 0);
        }
    }
}
