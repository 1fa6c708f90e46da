//! Plans the tree over which one source spreads one object.
//!
//! A reader joins where it is expected to finish first. A further hop delays it by one chunk,
//! while a further child slows the parent's link for the whole object. So a long blob forms a
//! chain, and a short one a shallow tree.

use crate::messages::TreePosition;
use hashfold_model::{Hash, Map, NodeIndex, NodeList};
use hashfold_store::CHUNK_BYTES;
use smallvec::{SmallVec, smallvec};
use std::time::Duration;
use tokio::time::Instant;

const MAX_CHILD_COUNT: u8 = 3;
/// The ancestors that a reader can fall back on before it returns to the source.
const MAX_ANCESTOR_COUNT: usize = 4;
const TREES_PER_GENERATION: usize = 4096;
/// The readers in an older tree may have evicted the object.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(300);

struct Vertex {
    node: NodeIndex,
    /// An index into the tree's vertices, lower than this vertex's own.
    parent: u32,
    child_count: u8,
    /// The number of edges from the source.
    level: u32,
    /// The expected delay behind the source, in transfers of one chunk.
    delay: u32,
}

/// The source is the first vertex.
type Tree = SmallVec<[Vertex; 2]>;

/// The trees of the objects that this node served most recently.
#[derive(Default)]
pub struct BroadcastTrees {
    /// Each tree with the time of its last request.
    current: Map<Hash, (Tree, Instant)>,
    previous: Map<Hash, (Tree, Instant)>,
}

impl BroadcastTrees {
    /// A `reader` that is already in the tree keeps its position.
    pub fn add_reader(
        &mut self,
        hash: Hash,
        size_bytes: u64,
        reader: NodeIndex,
        can_forward: impl Fn(NodeIndex) -> bool,
    ) -> TreePosition {
        if self.current.len() >= TREES_PER_GENERATION {
            self.previous = std::mem::take(&mut self.current);
        }
        let now = Instant::now();
        let (tree, requested_at) = self.current.entry(hash).or_insert_with(|| {
            let source =
                Vertex { node: NodeIndex::MAX, parent: 0, child_count: 0, level: 0, delay: 0 };
            self.previous.remove(&hash).unwrap_or_else(|| (smallvec![source], now))
        });
        if now - std::mem::replace(requested_at, now) > MAX_IDLE_DURATION {
            tree.truncate(1);
            tree[0].child_count = 0;
        }
        let known_index = tree.iter().position(|vertex| vertex.node == reader);
        let mut index = known_index.unwrap_or_else(|| {
            let sibling_delay = (size_bytes.saturating_sub(1) / CHUNK_BYTES).min(1 << 20) as u32;
            let get_delay =
                |parent: &Vertex| parent.delay + 1 + u32::from(parent.child_count) * sibling_delay;
            let parent = loop {
                let candidates =
                    (0..tree.len()).filter(|index| tree[*index].child_count < MAX_CHILD_COUNT);
                match candidates.min_by_key(|index| get_delay(&tree[*index])) {
                    Some(index) if index != 0 && !can_forward(tree[index].node) => {
                        tree[index].child_count = MAX_CHILD_COUNT;
                    }
                    index => break index.unwrap_or(0),
                }
            };
            let (level, delay) = (tree[parent].level + 1, get_delay(&tree[parent]));
            tree[parent].child_count = MAX_CHILD_COUNT.min(tree[parent].child_count + 1);
            tree.push(Vertex { node: reader, parent: parent as u32, child_count: 0, level, delay });
            tree.len() - 1
        });
        let (depth, mut ancestors) = (tree[index].level - 1, NodeList::new());
        while tree[index].parent != 0 && ancestors.len() < MAX_ANCESTOR_COUNT {
            index = tree[index].parent as usize;
            ancestors.extend(Some(tree[index].node).filter(|node| can_forward(*node)));
        }
        TreePosition { depth, ancestors }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns each reader's parent.
    fn plan_tree(size_bytes: u64, reader_count: u32) -> Vec<Option<NodeIndex>> {
        let mut trees = BroadcastTrees::default();
        let mut add_reader =
            |reader| trees.add_reader(Hash::default(), size_bytes, reader, |_| true).ancestors;
        (0..reader_count).map(|reader| add_reader(reader).first().copied()).collect()
    }

    #[test]
    fn a_long_blob_forms_a_chain() {
        let expected: Vec<_> = (0..64u32).map(|reader| reader.checked_sub(1)).collect();
        assert_eq!(plan_tree(2 << 30, 64), expected);
    }

    #[test]
    fn a_short_blob_forms_a_shallow_tree_with_bounded_fan_out() {
        let parents = plan_tree(2 << 20, 1000);
        for reader in 0..1000 {
            let path = std::iter::successors(Some(reader), |node| parents[*node as usize]);
            assert!(path.count() <= 12, "reader {reader}");
            assert!(parents.iter().filter(|parent| **parent == Some(reader)).count() <= 3);
        }
        assert_eq!(parents.iter().filter(|parent| parent.is_none()).count(), 3);
    }

    #[test]
    fn a_dead_reader_gets_no_children_and_a_repeated_reader_keeps_its_parent() {
        let mut trees = BroadcastTrees::default();
        let mut add_reader =
            |reader| trees.add_reader(Hash::default(), 1 << 30, reader, |node| node != 1).ancestors;
        assert_eq!(add_reader(0)[..], []);
        assert_eq!(add_reader(1)[..], [0]);
        assert!(!add_reader(2).contains(&1));
        assert_eq!(add_reader(1)[..], [0]);
    }
}
