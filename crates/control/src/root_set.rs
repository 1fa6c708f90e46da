//! Names for a tenant's roots, and compact sets of them.

use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The codes of tree roots start here, and those of jobs at 0.
const FIRST_TREE_CODE: u64 = 1 << 62;
const FIRST_REF_CODE: u64 = 1 << 63;

/// A reason to keep objects. Each kind is numbered from 0 within its tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Root {
    Job(u64),
    /// The trees of one upload request.
    Trees(u64),
    /// One version of a ref.
    Ref(u64),
}

impl Root {
    fn encode(self) -> u64 {
        match self {
            Self::Job(ordinal) => ordinal,
            Self::Trees(ordinal) => FIRST_TREE_CODE + ordinal,
            Self::Ref(ordinal) => FIRST_REF_CODE + ordinal,
        }
    }

    fn decode(code: u64) -> Self {
        match code {
            ..FIRST_TREE_CODE => Self::Job(code),
            FIRST_TREE_CODE..FIRST_REF_CODE => Self::Trees(code - FIRST_TREE_CODE),
            FIRST_REF_CODE.. => Self::Ref(code - FIRST_REF_CODE),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootSet {
    /// Sorted, not empty, and separated by gaps.
    ranges: Vec<Range<u64>>,
}

impl RootSet {
    /// The first `job_count` jobs and `tree_root_count` tree roots.
    pub fn from_counts(job_count: u64, tree_root_count: u64) -> Self {
        Self::from_ranges(vec![0..job_count, FIRST_TREE_CODE..FIRST_TREE_CODE + tree_root_count])
    }

    /// Adds the first `count` versions of refs.
    pub fn with_refs(mut self, count: u64) -> Self {
        self.ranges.push(FIRST_REF_CODE..FIRST_REF_CODE + count);
        Self::from_ranges(self.ranges)
    }

    fn from_ranges(mut ranges: Vec<Range<u64>>) -> Self {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, previous| {
            let is_joined = next.start <= previous.end;
            if is_joined {
                previous.end = previous.end.max(next.end);
            }
            is_joined
        });
        Self { ranges }
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    pub fn count_roots(&self) -> usize {
        self.ranges.iter().map(|range| (range.end - range.start) as usize).sum()
    }

    pub fn contains(&self, root: Root) -> bool {
        let code = root.encode();
        let index = self.ranges.partition_point(|range| range.end <= code);
        self.ranges.get(index).is_some_and(|range| range.contains(&code))
    }

    /// Jobs, tree roots and then refs, each oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Root> + Send + use<> {
        self.ranges.clone().into_iter().flatten().map(Root::decode)
    }

    pub fn add_roots(&mut self, other: &Self) {
        *self = Self::from_ranges([&self.ranges[..], &other.ranges].concat());
    }

    pub fn subtract_roots(&self, other: &Self) -> Self {
        let mut ranges = Vec::new();
        for Range { mut start, end } in self.ranges.iter().cloned() {
            let first_index = other.ranges.partition_point(|range| range.end <= start);
            for removed in other.ranges[first_index..].iter().take_while(|r| r.start < end) {
                ranges.push(start..removed.start);
                start = removed.end;
            }
            ranges.push(start..end);
        }
        Self::from_ranges(ranges)
    }

    /// Fills the narrowest gaps until at most `max_count` ranges remain. `max_count` is at least the
    /// number of kinds, so the gaps between the kinds stay.
    pub(crate) fn limit_ranges(&mut self, max_count: usize) {
        let mut gaps: Vec<_> =
            self.ranges.windows(2).map(|pair| pair[0].end..pair[1].start).collect();
        gaps.sort_by_key(|gap| gap.end - gap.start);
        gaps.truncate(self.ranges.len().saturating_sub(max_count));
        self.add_roots(&Self { ranges: gaps });
    }
}

impl FromIterator<Root> for RootSet {
    fn from_iter<I: IntoIterator<Item = Root>>(roots: I) -> Self {
        Self::from_ranges(roots.into_iter().map(Root::encode).map(|code| code..code + 1).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_set(bits: u32) -> RootSet {
        let create_root = |bit| if bit < 5 { Root::Job(bit) } else { Root::Trees(bit - 5) };
        (0..7).filter(|bit| bits >> bit & 1 == 1).map(create_root).collect()
    }

    #[test]
    fn operations_agree_with_bit_masks() {
        assert_eq!(RootSet::from_counts(5, 2), create_set(127));
        for (first, second) in
            (0..128).flat_map(|first| (0..128).map(move |second| (first, second)))
        {
            let (mut union, other) = (create_set(first), create_set(second));
            assert_eq!(union.subtract_roots(&other), create_set(first & !second));
            assert_eq!(other.iter().all(|root| union.contains(root)), second & !first == 0);
            union.add_roots(&other);
            assert_eq!(union, create_set(first | second));
        }
    }

    #[test]
    fn limiting_the_ranges_only_adds_roots_between_others() {
        for bits in 0..128 {
            let mut limited = create_set(bits);
            limited.limit_ranges(2);
            assert!(limited.ranges.len() <= 2);
            assert!(create_set(bits).subtract_roots(&limited).is_empty());
            assert!(limited.subtract_roots(&create_set(127)).is_empty());
        }
    }
}
