//! Expands trees into the objects that they reach, one batch for each level.

use super::{TransferMeter, estimate_length};
use crate::Missing;
use crate::state::{State, log_storage_error};
use hashfold_model::{Handle, Hash, Kind, Location, Map, Set, Tree};
use std::sync::Arc;

#[derive(Default)]
pub struct Closure {
    /// Every distinct object, roots included. An entry inherits its tree's hints.
    pub objects: Vec<Location>,
    pub trees: Map<Hash, Tree>,
    /// The trees that could not be read. Their entries are unknown.
    pub missing_trees: Vec<Handle>,
}

impl State {
    /// Fetches the trees that `roots` reach, and no blob.
    pub async fn expand_closure(
        self: &Arc<Self>,
        roots: Vec<Location>,
        meter: &TransferMeter,
    ) -> Closure {
        let mut closure = Closure::default();
        let mut known_hashes = Set::default();
        let mut level = roots;
        level.retain(|root| known_hashes.insert(root.handle.hash));
        while !level.is_empty() {
            let trees: Vec<Location> =
                level.iter().filter(|object| object.handle.kind == Kind::Tree).cloned().collect();
            closure.objects.append(&mut level);
            let decoded_trees = self.fetch_trees(&trees, meter).await;
            for (Location { handle, holders }, tree) in trees.into_iter().zip(decoded_trees) {
                let Some(tree) = tree else {
                    closure.missing_trees.push(handle);
                    continue;
                };
                let entries =
                    tree.entries().iter().filter(|entry| known_hashes.insert(entry.handle.hash));
                level.extend(
                    entries
                        .map(|entry| Location { handle: entry.handle, holders: holders.clone() }),
                );
                closure.trees.insert(handle.hash, tree);
            }
        }
        closure
    }

    pub async fn fetch_trees(
        self: &Arc<Self>,
        trees: &[Location],
        meter: &TransferMeter,
    ) -> Vec<Option<Tree>> {
        let _pins: Vec<_> = trees.iter().map(|tree| self.store.pin(tree.handle.hash)).collect();
        let fetched = self.fetch_objects(trees.to_vec(), meter).await;
        let hashes: Vec<Hash> = trees.iter().map(|tree| tree.handle.hash).collect();
        // The total of a tree's blobs is the only sign of how many entries it has.
        let size_bytes = trees
            .iter()
            .map(|tree| estimate_length(&tree.handle) + tree.handle.size.min(1 << 20))
            .sum();
        let read_trees = move |state: &Arc<Self>| {
            let read_tree = |hash| {
                Tree::decode(log_storage_error(state.store.read_object(hash))??.bytes()).ok()
            };
            hashes.iter().map(read_tree).collect()
        };
        let mut decoded_trees: Vec<Option<Tree>> = self.run_work(size_bytes, read_trees).await;
        for ((decoded, location), fetched) in decoded_trees.iter_mut().zip(trees).zip(fetched) {
            // The local copy was corrupt, and the store has dropped it.
            if decoded.is_none() && fetched.is_ok() {
                let object = self.fetch_and_read(location.clone(), meter).await;
                *decoded = object.ok().and_then(|object| Tree::decode(object.bytes()).ok());
            }
        }
        decoded_trees
    }

    pub async fn fetch_closures(
        self: &Arc<Self>,
        roots: Vec<Location>,
        meter: &TransferMeter,
    ) -> Vec<Result<(), Missing>> {
        if roots.iter().all(|root| root.handle.kind != Kind::Tree) {
            return self.fetch_objects(roots, meter).await;
        }
        let root_hashes: Vec<Hash> = roots.iter().map(|root| root.handle.hash).collect();
        let Closure { mut objects, trees, missing_trees } = self.expand_closure(roots, meter).await;
        objects.retain(|object| object.handle.kind != Kind::Tree);
        let missing_blobs =
            self.fetch_objects(objects, meter).await.into_iter().filter_map(Result::err);
        let missing = missing_blobs.chain(missing_trees.iter().map(|tree| Missing(tree.hash)));
        let mut errors: Map<Hash, Missing> = missing.map(|missing| (missing.0, missing)).collect();
        if !errors.is_empty() {
            let tree_hashes: Vec<Hash> = trees.keys().copied().collect();
            let groups = crate::objects::group_by_height(tree_hashes.iter().copied(), &trees);
            for hash in groups.into_iter().flatten().map(|index| tree_hashes[index]) {
                let mut entries = trees[&hash].entries().iter();
                if let Some(error) =
                    entries.find_map(|entry| errors.get(&entry.handle.hash).copied())
                {
                    errors.insert(hash, error);
                }
            }
        }
        root_hashes
            .iter()
            .map(|hash| errors.get(hash).map_or(Ok(()), |error| Err(*error)))
            .collect()
    }
}
