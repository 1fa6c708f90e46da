//! Builds a [`Graph`], merging identical objects, operations and steps.

use crate::graph::{GraphTables, Step, resolve_edges};
use crate::{Edge, EncodingError, Graph, Hash, Kind, Label, Limits, Map, Operation, StepIndex};
use bytes::Bytes;

#[derive(Default)]
pub struct GraphBuilder {
    tables: GraphTables,
    hashes: Vec<Hash>,
    object_indexes: Map<Hash, u32>,
    literal_indexes: Map<Hash, u32>,
    operation_indexes: Map<Operation, u32>,
    limits_indexes: Map<Limits, u32>,
    step_indexes: Map<Hash, StepIndex>,
    buffer: Vec<u8>,
}

fn append_item<T>(items: &mut Vec<T>, item: T) -> u32 {
    items.push(item);
    items.len() as u32 - 1
}

impl GraphBuilder {
    /// Returns the target for an `Object` or `Reference` edge.
    pub fn add_object(&mut self, hash: Hash) -> u32 {
        let objects = &mut self.tables.objects;
        *self.object_indexes.entry(hash).or_insert_with(|| append_item(objects, hash))
    }

    /// Like `add_object`, for a blob that travels inside the description.
    pub fn add_literal(&mut self, bytes: Bytes) -> u32 {
        let hash = Kind::Blob.hash_bytes(&bytes);
        let literals = &mut self.tables.literals;
        self.literal_indexes.entry(hash).or_insert_with(|| append_item(literals, bytes));
        self.add_object(hash)
    }

    /// Returns the index of the step. A repeated step gets the larger of each limit.
    ///
    /// # Panics
    /// If an edge's target was not returned by this builder.
    pub fn add_step(
        &mut self,
        operation: &Operation,
        edges: &[Edge],
        limits: Limits,
    ) -> Result<StepIndex, EncodingError> {
        operation.validate_arguments(edges)?;
        let operation_index = match self.operation_indexes.get(operation) {
            Some(index) => *index,
            None => {
                operation.validate_fields()?;
                let index = append_item(&mut self.tables.operations, operation.clone());
                self.operation_indexes.insert(operation.clone(), index);
                index
            }
        };
        let arguments = resolve_edges(edges, &self.tables.objects, &self.hashes);
        let hash = operation.compute_hash(arguments, &mut self.buffer);
        let new_index = self.hashes.len() as StepIndex;
        let index = *self.step_indexes.entry(hash).or_insert(new_index);
        if index == new_index {
            self.hashes.push(hash);
            self.tables.edges.extend_from_slice(edges);
            let (limits, edge_end) = (self.add_limits(limits), self.tables.edges.len() as u32);
            self.tables.steps.push(Step { operation: operation_index, limits, edge_end });
        } else {
            let earlier = self.tables.limits[self.tables.steps[index as usize].limits as usize];
            let limits = self.add_limits(limits.combine_maximum(earlier));
            self.tables.steps[index as usize].limits = limits;
        }
        Ok(index)
    }

    fn add_limits(&mut self, limits: Limits) -> u32 {
        let table = &mut self.tables.limits;
        *self.limits_indexes.entry(limits).or_insert_with(|| append_item(table, limits))
    }

    pub fn add_label(&mut self, label: Label) {
        assert!((label.step as usize) < self.hashes.len(), "label {label:?} names no step");
        self.tables.labels.push(label);
    }

    /// The computation hashes of the steps added so far.
    pub fn hashes(&self) -> &[Hash] {
        &self.hashes
    }

    /// Returns the graph and its steps' computation hashes.
    pub fn finish(self) -> (Graph, Vec<Hash>) {
        (Graph::from_valid_tables(self.tables), self.hashes)
    }
}
