//! A job's description: thunks in topological order, with shared operations and labels.

mod columns;
pub(crate) mod encoding;
mod hashing;
mod labels;
mod size;

pub use encoding::SubgraphEncoder;
pub use labels::{Label, Labels};
pub use size::GraphSize;

use crate::{Argument, EncodingError, Hash, Limits, Operation, SEMANTICS_VERSION, Thunk, wire};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// Steps share operations, so a short description could otherwise demand hours of hashing.
const MAX_EXPANDED_BYTES: u64 = 16 << 30;

pub type StepIndex = u32;

/// An argument whose target is an index: of an earlier step for a thunk, else of an object.
pub type Edge = Argument<u32>;

/// A step, as indexes into the tables of its graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub operation: u32,
    pub limits: u32,
    /// The end of the step's range in `Graph::edges`, which starts at the previous step's end.
    pub edge_end: u32,
}

/// The unvalidated contents of a [`Graph`], for a producer that builds the tables in bulk and
/// merges identical entries itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GraphTables {
    pub objects: Vec<Hash>,
    pub literals: Vec<Bytes>,
    pub operations: Vec<Operation>,
    pub limits: Vec<Limits>,
    pub steps: Vec<Step>,
    pub edges: Vec<Edge>,
    pub labels: Labels,
}

/// Every constructor ensures that every index is valid.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Graph {
    pub(crate) objects: Vec<Hash>,
    pub(crate) template: Arc<Template>,
}

/// Everything but the hashes of the objects. Graphs that differ only in those share it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Template {
    pub literals: Vec<Bytes>,
    pub operations: Vec<Operation>,
    pub limits: Vec<Limits>,
    pub steps: Vec<Step>,
    pub edges: Vec<Edge>,
    pub labels: Labels,
}

#[derive(Debug, thiserror::Error)]
pub enum GraphError {
    #[error(transparent)]
    Malformed(#[from] wire::DecodeError),
    #[error(transparent)]
    InvalidOperation(#[from] EncodingError),
    #[error("the graph has semantics version {0}; this release executes {SEMANTICS_VERSION}")]
    UnknownSemantics(u8),
    #[error("the graph contains an index that is out of range")]
    IndexOutOfRange,
    #[error("the steps' descriptions exceed {MAX_EXPANDED_BYTES} bytes in total")]
    TooLarge,
    #[error(
        "the graph's tables would take {size} bytes of memory; the limit for its size is {limit}"
    )]
    TooLargeDecoded { size: u64, limit: u64 },
}

impl Graph {
    pub fn from_tables(tables: GraphTables) -> Result<Self, GraphError> {
        let graph = Self::from_valid_tables(tables);
        graph.validate()?;
        Ok(graph)
    }

    pub(crate) fn from_valid_tables(tables: GraphTables) -> Self {
        let GraphTables { objects, literals, operations, limits, steps, edges, labels } = tables;
        let template = Template { literals, operations, limits, steps, edges, labels };
        Self { objects, template: Arc::new(template) }
    }

    /// Whether the graphs are known to differ at most in the hashes of their objects.
    pub fn shares_template(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.template, &other.template)
    }

    pub fn step_count(&self) -> usize {
        self.template.steps.len()
    }

    /// The objects that edges name, literals included.
    pub fn objects(&self) -> &[Hash] {
        &self.objects
    }

    /// Blobs that the description itself contains.
    pub fn literals(&self) -> &[Bytes] {
        &self.template.literals
    }

    pub fn operations(&self) -> &[Operation] {
        &self.template.operations
    }

    pub fn labels(&self) -> &Labels {
        &self.template.labels
    }

    /// The same steps, with `outputs` as the only outputs. Each is the output of one label.
    ///
    /// # Panics
    /// If an output is not a step.
    pub fn with_outputs(mut self, outputs: &[StepIndex]) -> Self {
        assert!(outputs.iter().all(|step| (*step as usize) < self.step_count()));
        let mut unlabelled: BTreeSet<StepIndex> = outputs.iter().copied().collect();
        let labels = &mut Arc::make_mut(&mut self.template).labels;
        for label in &mut labels.entries {
            label.is_output = unlabelled.remove(&label.step);
        }
        unlabelled
            .into_iter()
            .for_each(|step| labels.push(Label { name: "", step, is_output: true }));
        self
    }

    #[inline]
    pub fn get_operation_index(&self, step: StepIndex) -> u32 {
        self.template.steps[step as usize].operation
    }

    #[inline]
    pub fn get_operation(&self, step: StepIndex) -> &Operation {
        &self.template.operations[self.get_operation_index(step) as usize]
    }

    #[inline]
    pub fn get_limits(&self, step: StepIndex) -> Limits {
        self.template.limits[self.template.steps[step as usize].limits as usize]
    }

    #[inline]
    pub fn get_edges(&self, step: StepIndex) -> &[Edge] {
        let start =
            step.checked_sub(1).map_or(0, |index| self.template.steps[index as usize].edge_end);
        &self.template.edges[start as usize..self.template.steps[step as usize].edge_end as usize]
    }

    /// The edges of all steps.
    pub fn get_all_edges(&self) -> &[Edge] {
        &self.template.edges[..self.template.steps.last().map_or(0, |step| step.edge_end as usize)]
    }

    /// The steps whose values `step` needs. A step is repeated if it is passed twice.
    #[inline]
    pub fn iterate_demands(&self, step: StepIndex) -> impl Iterator<Item = StepIndex> + '_ {
        self.get_edges(step).iter().filter_map(|edge| edge.get_demand())
    }

    /// `hashes` holds the computation hashes of at least the steps before `step`.
    pub fn get_thunk(&self, step: StepIndex, hashes: &[Hash]) -> Thunk {
        let arguments = resolve_edges(self.get_edges(step), &self.objects, hashes).collect();
        Thunk { operation: self.get_operation(step).clone(), arguments }
    }

    /// The size of the steps' encoded operations, counting a shared one for each of its steps.
    pub fn measure_expanded_bytes(&self) -> u64 {
        let mut buffer = Vec::new();
        let sizes = Vec::from_iter(self.template.operations.iter().map(|operation| {
            buffer.clear();
            operation.encode_into(&mut buffer);
            buffer.len() as u64
        }));
        self.template.steps.iter().map(|step| sizes[step.operation as usize]).sum()
    }

    fn validate(&self) -> Result<(), GraphError> {
        self.template.operations.iter().try_for_each(Operation::validate_fields)?;
        let mut edge_start = 0;
        for (index, step) in self.template.steps.iter().enumerate() {
            let edges = self.template.edges.get(edge_start..step.edge_end as usize);
            let (Some(edges), Some(operation), Some(_)) = (
                edges,
                self.template.operations.get(step.operation as usize),
                self.template.limits.get(step.limits as usize),
            ) else {
                return Err(GraphError::IndexOutOfRange);
            };
            let get_bound = |edge: &Edge| if edge.is_thunk() { index } else { self.objects.len() };
            if edges.iter().any(|edge| edge.get_target() as usize >= get_bound(edge)) {
                return Err(GraphError::IndexOutOfRange);
            }
            operation.validate_arguments(edges)?;
            edge_start = step.edge_end as usize;
        }
        if self.template.labels.entries.iter().any(|label| label.step as usize >= self.step_count())
        {
            return Err(GraphError::IndexOutOfRange);
        }
        if self.measure_expanded_bytes() > MAX_EXPANDED_BYTES {
            return Err(GraphError::TooLarge);
        }
        Ok(())
    }
}

pub(crate) fn resolve_edges<'a>(
    edges: &'a [Edge],
    objects: &'a [Hash],
    hashes: &'a [Hash],
) -> impl ExactSizeIterator<Item = Argument> + 'a {
    edges.iter().map(move |edge| {
        let table = if edge.is_thunk() { hashes } else { objects };
        edge.with_target(table[edge.get_target() as usize])
    })
}
