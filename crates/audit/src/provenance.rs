//! Which stored objects the steps of a graph use.
//!
//! The answers come from the description, so they err toward more: a step uses every argument that
//! it names, whether or not its procedure read it. A path selection from a stored tree is resolved,
//! so its consumers use only the selected entry, and the trees on its path but not their other entries.

use crate::receipt::get_argument_name;
use hashfold_model::{Edge, Graph, Handle, Hash, Kind, Label, Map, Selector, Set, StepIndex, Tree};

/// The objects that graphs name, and the trees that they reach.
#[derive(Default)]
pub struct StoredObjects {
    pub handles: Map<Hash, Handle>,
    pub trees: Map<Hash, Tree>,
}

impl StoredObjects {
    /// `object` and every tree that reaches it.
    fn find_containers(&self, object: Hash) -> Set<Hash> {
        let mut parents = Map::<Hash, Vec<Hash>>::default();
        for (parent, tree) in &self.trees {
            let handles = tree.entries().iter().map(|entry| entry.handle);
            for child in handles.filter(|child| child.kind == Kind::Tree || child.hash == object) {
                parents.entry(child.hash).or_default().push(*parent);
            }
        }
        let (mut containers, mut pending) = (Set::default(), vec![object]);
        while let Some(hash) = pending.pop() {
            containers.insert(hash);
            pending.extend(parents.remove(&hash).unwrap_or_default());
        }
        containers
    }
}

/// A stored object, and the first step that uses it.
#[derive(Debug, PartialEq, Eq)]
pub struct Source<'a> {
    pub object: Handle,
    pub step: StepIndex,
    /// As in [`crate::ReceiptArgument::name`].
    pub argument: &'a str,
}

pub struct Provenance<'a> {
    graph: &'a Graph,
    objects: &'a StoredObjects,
    /// For each step that selects a path from a stored tree, the entry.
    selected_entries: Vec<Option<Handle>>,
}

impl<'a> Provenance<'a> {
    /// An object that `objects` lacks is ignored.
    pub fn new(graph: &'a Graph, objects: &'a StoredObjects) -> Self {
        let mut provenance = Self { graph, objects, selected_entries: Vec::new() };
        for step in 0..graph.step_count() as StepIndex {
            let entry = provenance.select_entry(step);
            provenance.selected_entries.push(entry);
        }
        provenance
    }

    fn select_entry(&self, step: StepIndex) -> Option<Handle> {
        self.follow_path(step, |_| {})
    }

    /// Returns the entry that `step` selects from a stored tree. `visit_tree` gets each tree on its path.
    fn follow_path(&self, step: StepIndex, mut visit_tree: impl FnMut(Hash)) -> Option<Handle> {
        let Selector::Path(path) = self.graph.get_operation(step).get_selector()? else {
            return None;
        };
        let root = self.find_stored_object(self.graph.get_edges(step)[0])?;
        path.split('/').try_fold(root, |tree, name| {
            visit_tree(tree.hash);
            self.objects.trees.get(&tree.hash)?.find_entry(name)
        })
    }

    fn find_stored_object(&self, edge: Edge) -> Option<Handle> {
        let index = edge.get_target() as usize;
        if edge.is_thunk() {
            return self.selected_entries[index];
        }
        self.objects.handles.get(&self.graph.objects()[index]).copied()
    }

    /// The distinct sources of the graph's last step, of which all other steps are ancestors.
    pub fn list_sources(&self) -> Vec<Source<'a>> {
        if let Some(Some(object)) = self.selected_entries.last() {
            let step = self.selected_entries.len() as StepIndex - 1;
            return vec![Source { object: *object, step, argument: "source" }];
        }
        let (mut sources, mut listed_hashes) = (Vec::new(), Set::default());
        for (step, _) in (0..).zip(&self.selected_entries).filter(|(_, entry)| entry.is_none()) {
            for (index, edge) in self.graph.get_edges(step).iter().enumerate() {
                if let Some(object) = self.find_stored_object(*edge)
                    && listed_hashes.insert(object.hash)
                {
                    let argument = get_argument_name(self.graph.get_operation(step), index);
                    sources.push(Source { object, step, argument });
                }
            }
        }
        sources
    }

    /// The outputs that depend on `object`, on a tree that reaches it, or on an entry that is selected through it.
    pub fn list_dependent_outputs(&self, object: Hash) -> Vec<Label<&'a str>> {
        let containers = self.objects.find_containers(object);
        let mut selects_through_object = vec![false; self.selected_entries.len()];
        let mut is_dependent: Vec<bool> = Vec::with_capacity(self.selected_entries.len());
        for (step, entry) in (0..).zip(&self.selected_entries) {
            let uses_edge = |edge: &Edge| match edge.get_target() as usize {
                index if edge.is_thunk() => is_dependent[index],
                index => containers.contains(&self.graph.objects()[index]),
            };
            is_dependent.push(match entry {
                Some(entry) => {
                    let source = self.graph.get_edges(step)[0];
                    let mut is_on_path =
                        source.is_thunk() && selects_through_object[source.get_target() as usize];
                    self.follow_path(step, |tree| is_on_path |= tree == object);
                    selects_through_object[step as usize] = is_on_path;
                    is_on_path || containers.contains(&entry.hash)
                }
                None => self.graph.get_edges(step).iter().any(uses_edge),
            });
        }
        let labels = self.graph.labels().iter();
        labels.filter(|label| label.is_output && is_dependent[label.step as usize]).collect()
    }
}
