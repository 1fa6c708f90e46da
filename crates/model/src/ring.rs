//! The placement ring, which depends only on the members' indexes.

use crate::{NodeIndex, Position};
use std::sync::{Arc, Mutex, PoisonError, Weak};

/// Bounds the number of peers with which a node shares keys, and the imbalance to about 12%.
pub(crate) const POSITIONS_PER_NODE: u64 = 64;

/// Most views differ only in liveness, and the ring of 3,000 nodes takes 4 MB.
static LATEST_RING: Mutex<Weak<Ring>> = Mutex::new(Weak::new());

#[derive(Debug)]
pub(crate) struct Ring {
    nodes: Vec<NodeIndex>,
    /// Sorted positions, each with an index into `nodes`.
    pub points: Vec<(Position, u32)>,
    /// For each of as many equal ranges as there are points, the number of points before it.
    bucket_starts: Vec<u32>,
}

/// The `ordinal`-th ring position of `node`, from the SplitMix64 finalizer.
pub(crate) fn compute_position(node: NodeIndex, ordinal: u64) -> Position {
    let mut value = (u64::from(node) << 32 | ordinal).wrapping_add(1);
    value = value.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

fn compute_bucket(position: Position, bucket_count: usize) -> usize {
    ((u128::from(position) * bucket_count as u128) >> Position::BITS) as usize
}

impl Default for Ring {
    fn default() -> Self {
        Self::new(Vec::new())
    }
}

impl Ring {
    fn new(nodes: Vec<NodeIndex>) -> Self {
        let mut points = Vec::with_capacity(nodes.len() * POSITIONS_PER_NODE as usize);
        for (offset, node) in (0..).zip(&nodes) {
            points.extend((0..POSITIONS_PER_NODE).map(|n| (compute_position(*node, n), offset)));
        }
        points.sort_unstable();
        let mut bucket_starts = Vec::with_capacity(points.len() + 1);
        for (index, (position, _)) in (0..).zip(&points) {
            bucket_starts.resize(compute_bucket(*position, points.len()) + 1, index);
        }
        bucket_starts.resize(points.len() + 1, points.len() as u32);
        Self { nodes, points, bucket_starts }
    }

    /// Returns the latest ring of this process if it has the same `nodes`.
    pub fn find_or_create(nodes: Vec<NodeIndex>) -> Arc<Self> {
        let lock_latest = || LATEST_RING.lock().unwrap_or_else(PoisonError::into_inner);
        let latest = lock_latest().upgrade().filter(|ring| ring.nodes == nodes);
        latest.unwrap_or_else(|| {
            let ring = Arc::new(Self::new(nodes));
            *lock_latest() = Arc::downgrade(&ring);
            ring
        })
    }

    /// Takes constant time. A binary search would miss the cache for each key of a large batch.
    pub fn count_points_before(&self, position: Position) -> usize {
        let start = self.bucket_starts[compute_bucket(position, self.points.len())] as usize;
        start + self.points[start..].iter().take_while(|(point, _)| *point < position).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_search_agrees_with_binary_search() {
        for node_count in [0, 1, 7, 300] {
            let ring = Ring::new((0..node_count).collect());
            let neighbors =
                ring.points.iter().flat_map(|(point, _)| [point - 1, *point, point + 1]);
            for position in neighbors.chain([0, Position::MAX]) {
                let expected = ring.points.partition_point(|(point, _)| *point < position);
                assert_eq!(ring.count_points_before(position), expected, "position = {position}");
            }
        }
    }
}
