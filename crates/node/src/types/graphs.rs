//! Lists the outputs and the stored objects of a graph.

use hashfold_model::{Edge, Graph, Hash, Kind, Map, Set, StepIndex, rules};
use hashfold_scheduler::ValueId;

/// The objects that the steps of `graph` name, other than its literals, with their indexes. Any
/// other entry of its table was never authorized, and must not be protected or granted.
pub(crate) fn list_stored_objects(graph: &Graph) -> impl Iterator<Item = (u32, Hash)> {
    select_named_objects(graph, graph.get_all_edges().iter())
}

pub(crate) fn list_outputs(graph: &Graph) -> Vec<StepIndex> {
    graph.labels().iterate_outputs().map(|label| label.step).collect()
}

pub(crate) fn list_needed_objects(graph: &Graph, is_needed: &[bool]) -> Vec<(u32, Hash)> {
    let steps = (0..).zip(is_needed).filter(|(_, is_needed)| **is_needed);
    select_named_objects(graph, steps.flat_map(|(step, _)| graph.get_edges(step))).collect()
}

fn select_named_objects<'a>(
    graph: &'a Graph,
    edges: impl Iterator<Item = &'a Edge>,
) -> impl Iterator<Item = (u32, Hash)> {
    let mut is_named = vec![false; graph.objects().len()];
    edges.for_each(|edge| {
        if let Some(ValueId::Object(index)) = ValueId::from_edge(*edge) {
            is_named[index as usize] = true;
        }
    });
    let literals: Set<Hash> = graph.literals().iter().map(|b| Kind::Blob.hash_bytes(b)).collect();
    let objects = (0..).zip(graph.objects().iter().copied());
    objects.filter(move |(index, hash)| is_named[*index as usize] && !literals.contains(hash))
}

/// `values` has results by computation hash. Returns `None` if it lacks a demand of `step`.
pub(crate) fn resolve_step_key(
    graph: &Graph,
    hashes: &[Hash],
    values: &Map<Hash, Hash>,
    step: StepIndex,
) -> Option<Hash> {
    let resolve_edge = |edge: &Edge| {
        let target = edge.get_target() as usize;
        let hash = match edge {
            Edge::Object(_) | Edge::Reference(_) => graph.objects()[target],
            Edge::Strict(_) | Edge::Shallow(_) => *values.get(&hashes[target])?,
            Edge::Lazy(_) => hashes[target],
        };
        Some(rules::resolve_argument(*edge, hash))
    };
    let arguments: Vec<_> =
        graph.get_edges(step).iter().map(resolve_edge).collect::<Option<_>>()?;
    Some(graph.get_operation(step).compute_hash(arguments.into_iter(), &mut Vec::new()))
}
