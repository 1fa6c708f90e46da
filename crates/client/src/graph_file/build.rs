//! Converts a parsed file to a [`Graph`].
//!
//! Objects and operations are merged by value, so two steps have the same computation hash exactly
//! if their indexes are equal. That merges identical steps without computing any of their hashes.

use super::block::Definition;
use super::parallel::{BLOCK_LENGTH, find_first_occurrences, map_blocks, map_indexes};
use super::{DataLine, GraphFile, GraphFileError, LineIndex, Retention};
use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashfold_model::{
    Edge, Graph, GraphTables, Hash, Kind, Label, Labels, Limits, Map, Operation, Step, StepIndex,
};
use rayon::prelude::*;
use std::hash::BuildHasher;

const UNASSIGNED: u32 = u32::MAX;

impl GraphFile<'_> {
    /// Every `file` line must have been resolved.
    pub fn into_graph(self, retention: Retention) -> Result<Graph, GraphFileError> {
        Ok(self.into_graph_with_lines(retention)?.0)
    }

    /// Like [`Self::into_graph`], with the lines that are no step.
    pub fn into_graph_with_lines(
        mut self,
        retention: Retention,
    ) -> Result<(Graph, Vec<DataLine>), GraphFileError> {
        if let Some(file) = self.list_files().first() {
            return Err(self.create_error(file.line, r#"a "file" line must be uploaded first"#));
        }
        let (operations, operation_indexes) = self.merge_operations();
        let mut tables = GraphTables { operations, ..GraphTables::default() };
        let mut table_indexes = self.merge_objects(&mut tables);
        let edge_count = self.arguments.iter().map(Vec::len).sum();
        let mut merger = StepMerger::new(tables, self.step_count(), edge_count);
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
        let (step_lines, data_lines): (Vec<_>, Vec<_>) =
            (0..self.line_count() as LineIndex).partition(|line| self.is_step(*line as usize));
        let create_label = |line: &LineIndex| {
            let line = *line as usize;
            let is_output = retention == Retention::All || self.is_output[line];
            Label { name: &self.get_line(line).name, step: table_indexes[line], is_output }
        };
        let labels: Vec<Labels> = map_blocks(step_lines.len(), 4 * BLOCK_LENGTH, |indexes| {
            step_lines[indexes].iter().map(create_label).collect()
        });
        merger.tables.labels = Labels::concatenate(&labels);
        let describe_line = |line: usize| DataLine {
            offset: self.source.line_offsets[line],
            object: Some(table_indexes[line]).filter(|index| *index != UNASSIGNED),
        };
        let data_lines = data_lines.into_iter().map(|line| describe_line(line as usize)).collect();
        if self.blocks.len() > 1 {
            self.blocks.into_par_iter().for_each(drop);
        }
        let graph = Graph::from_tables(merger.tables);
        let graph = graph.map_err(|error| GraphFileError::File(error.to_string()))?;
        Ok((graph, data_lines))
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
    /// For each object and then each step, the first step that names it.
    first_consumers: Vec<StepIndex>,
    hasher: RandomState,
    /// The steps that are no first consumer. Most steps are one, and avoid this table's cache misses.
    /// Each has half of its hash, so that growing the table reads no step.
    other_steps: HashTable<(StepIndex, u32)>,
    limits_indexes: Map<Limits, u32>,
}

fn get_step_key(tables: &GraphTables, step: StepIndex) -> (u32, &[Edge]) {
    let start = step.checked_sub(1).map_or(0, |previous| tables.steps[previous as usize].edge_end);
    let Step { operation, edge_end, .. } = tables.steps[step as usize];
    (operation, &tables.edges[start as usize..edge_end as usize])
}

impl StepMerger {
    fn new(mut tables: GraphTables, step_count: usize, edge_count: usize) -> Self {
        tables.steps.reserve(step_count);
        tables.edges.reserve(edge_count);
        Self {
            first_consumers: vec![UNASSIGNED; tables.objects.len() + step_count],
            tables,
            hasher: RandomState::default(),
            other_steps: HashTable::new(),
            limits_indexes: Map::default(),
        }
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
        let step = self.find_or_register_step(operation, edge_start);
        if let Some(previous) = self.tables.steps.get(step as usize) {
            let limits = limits.combine_maximum(self.tables.limits[previous.limits as usize]);
            self.tables.steps[step as usize].limits = self.intern_limits(limits);
            self.tables.edges.truncate(edge_start);
        } else {
            let (limits, edge_end) = (self.intern_limits(limits), self.tables.edges.len() as u32);
            self.tables.steps.push(Step { operation, limits, edge_end });
        }
        step
    }

    /// Returns the step with `operation` and the edges from `edge_start`, or else the next index.
    fn find_or_register_step(&mut self, operation: u32, edge_start: usize) -> StepIndex {
        let tables = &self.tables;
        let (key, next_step) =
            ((operation, &tables.edges[edge_start..]), tables.steps.len() as u32);
        // An identical step names the same targets, so none has a later first consumer than it.
        let first_consumers = key.1.iter().map(|edge| {
            let offset = if edge.is_thunk() { tables.objects.len() } else { 0 };
            let consumer = &mut self.first_consumers[offset + edge.get_target() as usize];
            *consumer = next_step.min(*consumer);
            *consumer
        });
        if let Some(step) = first_consumers.max()
            && (step == next_step || get_step_key(tables, step) == key)
        {
            return step;
        }
        let hash = self.hasher.hash_one(key) as u32;
        let widen_hash = |hash: u32| u64::from(hash) << 32 | u64::from(hash);
        let entry = self.other_steps.entry(
            widen_hash(hash),
            |(step, other_hash)| *other_hash == hash && get_step_key(tables, *step) == key,
            |(_, hash)| widen_hash(*hash),
        );
        entry.or_insert((next_step, hash)).get().0
    }

    fn intern_limits(&mut self, limits: Limits) -> u32 {
        let last_index = self.tables.steps.last().map(|step| step.limits);
        if let Some(index) =
            last_index.filter(|index| self.tables.limits[*index as usize] == limits)
        {
            return index;
        }
        *self.limits_indexes.entry(limits).or_insert_with(|| {
            self.tables.limits.push(limits);
            self.tables.limits.len() as u32 - 1
        })
    }
}
