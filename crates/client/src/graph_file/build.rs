//! Converts a parsed file to a [`Graph`].
//!
//! Objects and operations are merged by value, so two steps have the same computation hash exactly
//! if their indexes are equal. That merges identical steps without computing any of their hashes.

use super::block::Definition;
use super::parallel::{BLOCK_LENGTH, find_first_occurrences, map_indexes};
use super::{GraphFile, GraphFileError, LineIndex, Retention};
use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::{HashTable, hash_table::Entry};
use hashfold_model::{
    Edge, Graph, GraphTables, Hash, Kind, Label, Limits, Map, Operation, Step, StepIndex,
};
use std::hash::BuildHasher;

const UNASSIGNED: u32 = u32::MAX;

impl GraphFile<'_> {
    /// Every `file` line must have been resolved.
    pub fn into_graph(mut self, retention: Retention) -> Result<Graph, GraphFileError> {
        if let Some(file) = self.list_files().first() {
            return Err(self.create_error(file.line, r#"a "file" line must be uploaded first"#));
        }
        let (operations, operation_indexes) = self.merge_operations();
        let mut tables = GraphTables { operations, ..GraphTables::default() };
        let mut table_indexes = self.merge_objects(&mut tables);
        let mut merger = StepMerger::new(tables, self.step_count());
        for line in self.step_order.iter().map(|line| *line as usize) {
            let Definition::Step { operation, limits } = &self.get_line(line).definition else {
                unreachable!("step_order holds only steps");
            };
            let edges = self.get_arguments(line).iter();
            table_indexes[line] = merger.add_step(
                operation_indexes[line / BLOCK_LENGTH][*operation as usize],
                edges.map(|edge| edge.with_target(table_indexes[edge.get_target() as usize])),
                limits.as_deref().copied().unwrap_or_default(),
            );
        }
        let step_lines: Vec<_> =
            (0..self.line_count()).filter(|line| self.is_step(*line)).collect();
        merger.tables.labels = map_indexes(step_lines.len(), |index| {
            let line = step_lines[index];
            let is_output = retention == Retention::All || self.is_output[line];
            let name = self.get_line(line).name.as_ref().to_owned();
            Label { name, step: table_indexes[line], is_output }
        });
        Graph::from_tables(merger.tables).map_err(|error| GraphFileError::File(error.to_string()))
    }

    /// Returns the distinct operations, and for each block the index of each of its operations.
    fn merge_operations(&mut self) -> (Vec<Operation>, Vec<Vec<u32>>) {
        let all_operations: Vec<_> =
            self.blocks.iter().flat_map(|block| &block.operations).collect();
        let mut indexes =
            find_first_occurrences(all_operations.len(), |index| all_operations[index]);
        let (mut operations, mut block_indexes) = (Vec::new(), Vec::new());
        let mut position = 0;
        for block in &mut self.blocks {
            let block_start = position;
            for operation in std::mem::take(&mut block.operations) {
                let first_position = indexes[position] as usize;
                if first_position == position {
                    indexes[position] = operations.len() as u32;
                    operations.push(operation);
                } else {
                    indexes[position] = indexes[first_position];
                }
                position += 1;
            }
            block_indexes.push(indexes[block_start..position].to_vec());
        }
        (operations, block_indexes)
    }

    /// Adds the distinct objects that steps name to `tables`, in order of first use. Returns the
    /// object index of each line that was added.
    fn merge_objects(&self, tables: &mut GraphTables) -> Vec<u32> {
        let mut object_indexes = vec![UNASSIGNED; self.line_count()];
        let mut lines: Vec<LineIndex> = Vec::new();
        for edge in self.step_order.iter().flat_map(|line| self.get_arguments(*line as usize)) {
            let index = &mut object_indexes[edge.get_target() as usize];
            if !edge.is_thunk() && *index == UNASSIGNED {
                *index = lines.len() as u32;
                lines.push(edge.get_target());
            }
        }
        let get_definition = |index: usize| &self.get_line(lines[index] as usize).definition;
        let hashes: Vec<Hash> = map_indexes(lines.len(), |index| match get_definition(index) {
            Definition::Hash(hash) => *hash,
            Definition::Text(text) => Kind::Blob.hash_bytes(text.as_bytes()),
            _ => unreachable!("files are resolved, and an edge to a step is a thunk"),
        });
        let first_indexes = find_first_occurrences(hashes.len(), |index| hashes[index]);
        let mut is_literal = vec![false; hashes.len()];
        tables.objects.reserve(hashes.len());
        for (index, first_index) in first_indexes.into_iter().map(|at| at as usize).enumerate() {
            object_indexes[lines[index] as usize] = if first_index == index {
                tables.objects.push(hashes[index]);
                tables.objects.len() as u32 - 1
            } else {
                object_indexes[lines[first_index] as usize]
            };
            if let Definition::Text(text) = get_definition(index)
                && !std::mem::replace(&mut is_literal[first_index], true)
            {
                tables.literals.push(Bytes::copy_from_slice(text.as_bytes()));
            }
        }
        object_indexes
    }
}

/// Appends steps to `tables` unless an identical one exists.
struct StepMerger {
    tables: GraphTables,
    hasher: RandomState,
    steps: HashTable<StepIndex>,
    limits_indexes: Map<Limits, u32>,
}

fn get_step_key(tables: &GraphTables, step: StepIndex) -> (u32, &[Edge]) {
    let start = step.checked_sub(1).map_or(0, |previous| tables.steps[previous as usize].edge_end);
    let Step { operation, edge_end, .. } = tables.steps[step as usize];
    (operation, &tables.edges[start as usize..edge_end as usize])
}

impl StepMerger {
    fn new(mut tables: GraphTables, step_count: usize) -> Self {
        tables.steps.reserve(step_count);
        let steps = HashTable::with_capacity(step_count);
        Self { tables, hasher: RandomState::default(), steps, limits_indexes: Map::default() }
    }

    /// A repeated step gets the larger of each limit.
    fn add_step(
        &mut self,
        operation: u32,
        edges: impl Iterator<Item = Edge>,
        limits: Limits,
    ) -> StepIndex {
        let edge_start = self.tables.edges.len();
        self.tables.edges.extend(edges);
        let key = (operation, &self.tables.edges[edge_start..]);
        let entry = self.steps.entry(
            self.hasher.hash_one(key),
            |step| get_step_key(&self.tables, *step) == key,
            |step| self.hasher.hash_one(get_step_key(&self.tables, *step)),
        );
        match entry {
            Entry::Occupied(entry) => {
                let step = *entry.get() as usize;
                self.tables.edges.truncate(edge_start);
                let previous_limits = self.tables.limits[self.tables.steps[step].limits as usize];
                self.tables.steps[step].limits =
                    self.intern_limits(limits.combine_maximum(previous_limits));
                step as StepIndex
            }
            Entry::Vacant(entry) => {
                let step = *entry.insert(self.tables.steps.len() as StepIndex).get();
                let (limits, edge_end) =
                    (self.intern_limits(limits), self.tables.edges.len() as u32);
                self.tables.steps.push(Step { operation, limits, edge_end });
                step
            }
        }
    }

    fn intern_limits(&mut self, limits: Limits) -> u32 {
        *self.limits_indexes.entry(limits).or_insert_with(|| {
            self.tables.limits.push(limits);
            self.tables.limits.len() as u32 - 1
        })
    }
}
