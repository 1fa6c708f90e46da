//! Resolves selections from stored trees before planning.
//!
//! A stored directory's files are spread over the cluster. Only once a selection is resolved does
//! the planner know where its consumers should run.

use super::Coordinator;
use hashfold_model::{Handle, Hash, Kind, Location, Map, StepIndex, Tree};
use hashfold_replication::TransferMeter;
use hashfold_scheduler::Progress;

/// A selection, with the object that the components before `path` lead to.
struct Descent<'a> {
    step: StepIndex,
    handle: Handle,
    path: Option<&'a str>,
}

impl Coordinator {
    /// A selection that fails or cannot be read here is left to a worker, which reports why.
    pub(crate) async fn resolve_stored_selections(
        &self,
        progress: &mut Progress,
        is_resolved: impl Fn(StepIndex) -> bool,
    ) {
        let graph = progress.graph().clone();
        let mut sources: Map<Hash, Location> = Map::default();
        let mut descents = Vec::new();
        for (step, path, source) in progress.list_stored_selections(&graph) {
            if is_resolved(step) {
                continue;
            }
            descents.push(Descent { step, handle: source.handle, path: Some(path) });
            sources.entry(source.handle.hash).or_insert_with(|| source.clone());
        }
        while !descents.is_empty() {
            let trees = self.load_trees(std::mem::take(&mut sources)).await;
            descents.retain_mut(|descent| {
                let path = descent.path.unwrap_or_default();
                let (name, rest) = path.split_once('/').map_or((path, None), |(n, r)| (n, Some(r)));
                let entry = trees.get(&descent.handle.hash).and_then(|tree| tree.find_entry(name));
                descent.path = rest;
                entry.inspect(|handle| descent.handle = *handle).is_some()
            });
            let hashes: Vec<Hash> = descents.iter().map(|descent| descent.handle.hash).collect();
            let mut locations = self.replication.locate_objects(None, &hashes).await.into_iter();
            descents.retain(|descent| {
                let Some(Ok(location)) = locations.next() else { return false };
                match descent.path {
                    Some(_) => drop(sources.insert(descent.handle.hash, location)),
                    None => progress.apply_selection(descent.step, location),
                }
                descent.path.is_some()
            });
        }
    }

    async fn load_trees(&self, mut locations: Map<Hash, Location>) -> Map<Hash, Tree> {
        locations.retain(|_, location| location.handle.kind == Kind::Tree);
        let hashes: Vec<Hash> = locations.keys().copied().collect();
        let meter = TransferMeter::default();
        self.replication.fetch_objects(locations.into_values().collect(), &meter).await;
        let store = self.store.clone();
        let load_tree = move |hash: Hash| {
            Some((hash, Tree::decode(store.read_object(&hash).ok()??.bytes()).ok()?))
        };
        self.tasks.run_blocking(|| hashes.into_iter().filter_map(load_tree).collect()).await
    }
}
