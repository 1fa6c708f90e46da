//! Lists the outputs and the stored objects of a graph.

use hashfold_model::{Graph, Hash, Kind, Set, StepIndex};
use hashfold_scheduler::ValueId;

/// The objects that the steps of `graph` name, other than its literals, with their indexes. Any
/// other entry of its table was never authorized, and must not be protected or granted.
pub(crate) fn list_stored_objects(graph: &Graph) -> impl Iterator<Item = (u32, Hash)> {
    list_needed_objects(graph, &vec![true; graph.step_count()]).into_iter()
}

pub(crate) fn list_outputs(graph: &Graph) -> Vec<StepIndex> {
    graph.labels().iter().filter(|label| label.is_output).map(|label| label.step).collect()
}

pub(crate) fn list_needed_objects(graph: &Graph, is_needed: &[bool]) -> Vec<(u32, Hash)> {
    let mut is_object_needed = vec![false; graph.objects().len()];
    for step in (0..).zip(is_needed).filter(|(_, is_needed)| **is_needed).map(|(step, _)| step) {
        for edge in graph.get_edges(step) {
            if let Some(ValueId::Object(index)) = ValueId::from_edge(*edge) {
                is_object_needed[index as usize] = true;
            }
        }
    }
    let literals: Set<Hash> = graph.literals().iter().map(|b| Kind::Blob.hash_bytes(b)).collect();
    let objects = (0..).zip(graph.objects().iter().copied());
    objects
        .filter(|(index, hash)| is_object_needed[*index as usize] && !literals.contains(hash))
        .collect()
}
