//! The first steps that differ between two graphs, matched by their names.

use crate::receipt::{describe_operation, get_argument_name};
use hashfold_model::{Edge, Graph, Hash, Map, Set, StepIndex};
use std::collections::{BTreeMap, BTreeSet};

/// A step that differs for a reason of its own, not only because a step that it uses differs.
#[derive(Debug, PartialEq, Eq)]
pub struct Difference {
    pub name: String,
    /// The step's computation hash in each graph that has it.
    pub computations: [Option<Hash>; 2],
    /// `added`, `removed`, fields of the operation such as `args`, or names of arguments.
    pub causes: Vec<String>,
}

struct Side<'a> {
    graph: &'a Graph,
    hashes: Vec<Hash>,
    steps: Map<&'a str, StepIndex>,
}

impl<'a> Side<'a> {
    fn new(graph: &'a Graph) -> Self {
        let steps = graph.labels().iter().map(|label| (label.name, label.step)).collect();
        Self { graph, hashes: graph.compute_hashes(), steps }
    }

    fn get_arguments(&self, step: StepIndex) -> BTreeMap<&'a str, Edge> {
        let (operation, edges) = (self.graph.get_operation(step), self.graph.get_edges(step));
        edges
            .iter()
            .enumerate()
            .map(|(index, edge)| (get_argument_name(operation, index), *edge))
            .collect()
    }

    fn get_target_hash(&self, edge: Edge) -> Hash {
        let table = if edge.is_thunk() { &self.hashes } else { self.graph.objects() };
        table[edge.get_target() as usize]
    }
}

/// The differences in the order of the first graph's names, then the added steps.
pub fn find_first_differences(first: &Graph, second: &Graph) -> Vec<Difference> {
    let sides = [first, second].map(Side::new);
    let find_steps = |name: &str| sides.each_ref().map(|side| side.steps.get(name).copied());
    let matched_steps = sides[0].steps.keys().map(|name| find_steps(name)).collect();
    let added_labels = second.labels().iter().filter(|label| find_steps(label.name)[0].is_none());
    let mut differences = Vec::new();
    for label in first.labels().iter().chain(added_labels) {
        let steps = find_steps(label.name);
        let computations = [0, 1].map(|index| Some(sides[index].hashes[steps[index]? as usize]));
        let causes = match steps {
            _ if computations[0] == computations[1] => continue,
            [Some(first), Some(second)] => list_causes(&sides, [first, second], &matched_steps),
            [Some(_), None] => vec!["removed".into()],
            _ => vec!["added".into()],
        };
        if !causes.is_empty() {
            differences.push(Difference { name: label.name.to_owned(), computations, causes });
        }
    }
    differences
}

/// `matched_steps` holds the pairs of steps that have one name.
fn list_causes(
    sides: &[Side<'_>; 2],
    steps: [StepIndex; 2],
    matched_steps: &Set<[Option<StepIndex>; 2]>,
) -> Vec<String> {
    let operations =
        [0, 1].map(|index| describe_operation(sides[index].graph.get_operation(steps[index])));
    let fields =
        operations.iter().filter_map(|operation| operation.as_object()).flat_map(|map| map.keys());
    let changed_fields = fields.filter(|field| operations[0][field] != operations[1][field]);
    let mut causes: BTreeSet<&str> = changed_fields.map(String::as_str).collect();
    let arguments = [0, 1].map(|index| sides[index].get_arguments(steps[index]));
    let is_explained = |name: &str| {
        let [Some(&first), Some(&second)] = arguments.each_ref().map(|edges| edges.get(name))
        else {
            return false;
        };
        let is_same_step =
            || matched_steps.contains(&[first, second].map(|edge| Some(edge.get_target())));
        first.with_target(()) == second.with_target(())
            && (sides[0].get_target_hash(first) == sides[1].get_target_hash(second)
                || first.is_thunk() && is_same_step())
    };
    causes.extend(arguments.iter().flat_map(BTreeMap::keys).filter(|name| !is_explained(name)));
    causes.into_iter().map(String::from).collect()
}

/// For each step of `second`, the indexes of up to `max_count` of `differences` on which it depends.
pub fn trace_differences(
    second: &Graph,
    differences: &[Difference],
    max_count: usize,
) -> Vec<Vec<usize>> {
    let indexes: Map<&str, usize> = differences.iter().map(|item| &*item.name).zip(0..).collect();
    let mut origins = vec![Vec::new(); second.step_count()];
    for label in second.labels().iter() {
        origins[label.step as usize].extend(indexes.get(label.name));
    }
    for step in 0..second.step_count() {
        let edges = second.get_edges(step as StepIndex).iter().filter(|edge| edge.is_thunk());
        // The steps nearest to the inputs come first, since their names have the files.
        let inherited = edges.flat_map(|edge| &origins[edge.get_target() as usize]);
        let mut merged = Vec::new();
        for index in inherited.chain(&origins[step]) {
            if merged.len() < max_count && !merged.contains(index) {
                merged.push(*index);
            }
        }
        origins[step] = merged;
    }
    origins
}
