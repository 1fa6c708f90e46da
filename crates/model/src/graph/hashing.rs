//! Computes the computation hashes of a graph's steps.

use super::{Graph, StepIndex};
use crate::thunk::encode_arguments;
use crate::{Hash, Kind};
use std::ops::Range;

/// Encodes each operation once, and each step into one reused buffer.
struct StepHasher<'a> {
    graph: &'a Graph,
    /// The encodings of the operations that were used so far.
    operation_bytes: Vec<u8>,
    /// For each operation, its range in `operation_bytes`. It is empty until the first use.
    operation_ranges: Vec<Range<usize>>,
    buffer: Vec<u8>,
}

impl<'a> StepHasher<'a> {
    fn new(graph: &'a Graph) -> Self {
        let operation_ranges = vec![0..0; graph.operations().len()];
        Self { graph, operation_bytes: Vec::new(), operation_ranges, buffer: Vec::new() }
    }

    /// `get_step_hash` returns the hash of each step that `step` names.
    fn hash_step(&mut self, step: StepIndex, get_step_hash: impl Fn(StepIndex) -> Hash) -> Hash {
        let graph = self.graph;
        let range = &mut self.operation_ranges[graph.get_operation_index(step) as usize];
        if range.end == 0 {
            range.start = self.operation_bytes.len();
            graph.get_operation(step).encode_into(&mut self.operation_bytes);
            range.end = self.operation_bytes.len();
        }
        self.buffer.clear();
        self.buffer.extend_from_slice(&self.operation_bytes[range.clone()]);
        let arguments = graph.get_edges(step).iter().map(|edge| {
            edge.with_target(match edge.is_thunk() {
                true => get_step_hash(edge.get_target()),
                false => graph.objects[edge.get_target() as usize],
            })
        });
        encode_arguments(&mut self.buffer, arguments);
        Kind::Thunk.hash_bytes(&self.buffer)
    }
}

impl Graph {
    /// The computation hash of every step.
    pub fn compute_hashes(&self) -> Vec<Hash> {
        self.complete_hashes(std::iter::repeat_n(None, self.step_count()))
    }

    /// Hashes the steps in `range` that name no step outside it, directly or indirectly. In depth-first
    /// order that is nearly all of them, so ranges can be hashed in parallel.
    pub fn compute_partial_hashes(
        &self,
        range: Range<StepIndex>,
    ) -> impl Iterator<Item = Option<Hash>> + use<> {
        let mut hasher = StepHasher::new(self);
        let mut hashes: Vec<Option<Hash>> = Vec::with_capacity(range.len());
        for step in range.clone() {
            let find_hash = |target: StepIndex| hashes[target.checked_sub(range.start)? as usize];
            let mut thunks = self.get_edges(step).iter().filter(|edge| edge.is_thunk());
            let is_complete = thunks.all(|edge| find_hash(edge.get_target()).is_some());
            let get_hash = |target| find_hash(target).expect("is_complete has checked the target");
            hashes.push(is_complete.then(|| hasher.hash_step(step, get_hash)));
        }
        hashes.into_iter()
    }

    /// Fills in the hashes that `partial`, which has an item for each step, lacks.
    pub fn complete_hashes(&self, partial: impl Iterator<Item = Option<Hash>>) -> Vec<Hash> {
        let mut hasher = StepHasher::new(self);
        let mut hashes: Vec<Hash> = Vec::with_capacity(self.step_count());
        for (step, known_hash) in (0..).zip(partial) {
            let get_hash = |target| hashes[target as usize];
            hashes.push(known_hash.unwrap_or_else(|| hasher.hash_step(step, get_hash)));
        }
        hashes
    }
}
