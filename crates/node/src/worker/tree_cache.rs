//! Large trees in decoded form, so that many steps on one tree do not each verify and decode it.

use hashfold_model::{Hash, Tree};
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};

/// A smaller tree decodes in a few microseconds.
const MIN_ENTRY_COUNT: usize = 100;
const MAX_TREE_COUNT: usize = 64;
/// About 50 MB. The most recent tree is kept whatever its size.
const MAX_TOTAL_ENTRY_COUNT: usize = 400_000;

/// The most recently used tree is first.
#[derive(Default)]
pub(super) struct TreeCache(Mutex<VecDeque<(Hash, Arc<Tree>)>>);

impl TreeCache {
    pub fn get_or_load(
        &self,
        hash: Hash,
        load: impl FnOnce() -> Option<Tree>,
    ) -> Option<Arc<Tree>> {
        let mut trees = self.0.lock();
        if let Some(index) = trees.iter().position(|(key, _)| *key == hash) {
            let entry = trees.remove(index)?;
            return Some(trees.push_front_mut(entry).1.clone());
        }
        drop(trees);
        let tree = Arc::new(load()?);
        if tree.entries().len() >= MIN_ENTRY_COUNT {
            self.insert_tree(hash, tree.clone());
        }
        Some(tree)
    }

    fn insert_tree(&self, hash: Hash, tree: Arc<Tree>) {
        let mut trees = self.0.lock();
        let (mut tree_count, mut entry_count) = (1, tree.entries().len());
        trees.retain(|(key, tree)| {
            if *key == hash {
                return false;
            }
            tree_count += 1;
            entry_count += tree.entries().len();
            tree_count <= MAX_TREE_COUNT && entry_count <= MAX_TOTAL_ENTRY_COUNT
        });
        trees.push_front((hash, tree));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hashfold_model::{Object, TreeEntry};

    /// Returns whether the tree was cached.
    fn use_tree(cache: &TreeCache, key: u8, entry_count: usize) -> bool {
        let (handle, mut is_cached) = (Object::from_blob("").handle(), true);
        let tree = cache.get_or_load(Hash([key; 32]), || {
            is_cached = false;
            let entries =
                (0..entry_count).map(|index| TreeEntry { name: index.to_string(), handle });
            Tree::new(entries.collect()).ok()
        });
        assert_eq!(tree.unwrap().entries().len(), entry_count);
        is_cached
    }

    #[test]
    fn least_recently_used_tree_is_evicted() {
        let (cache, entry_count) = (TreeCache::default(), MAX_TOTAL_ENTRY_COUNT / 2);
        let found = [1, 2, 1, 3, 1, 2].map(|key| use_tree(&cache, key, entry_count));
        assert_eq!(found, [false, false, true, false, true, false]);
    }
}
