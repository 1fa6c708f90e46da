//! A job's description: thunks in topological order, with shared operations and labels.

use crate::graph_size::{GraphSize, measure_tables};
use crate::{Argument, EncodingError, Hash, Limits, Operation, SEMANTICS_VERSION, Thunk, wire};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, ops::Range, sync::Arc};

/// Format 2 starts with the semantics version of its steps. Format 1 implies semantics version 1.
const FORMAT_VERSION: u8 = 2;
/// The two versions.
const HEADER_BYTES: usize = 2;
/// Steps share operations, so a short description could otherwise demand hours of hashing.
const MAX_EXPANDED_BYTES: u64 = 16 << 30;
/// Decoded tables may take this many times the size of the encoding. Steps with many arguments of
/// one character reach 12, and typical graphs stay below 5.
const MAX_DECODING_FACTOR: u64 = 16;
/// The bounds of that limit. Two million typical steps take under 1 GiB.
const DECODING_LIMIT_BYTES: (u64, u64) = (4 << 20, 2 << 30);

pub type StepIndex = u32;

/// An argument whose target is an index: of an earlier step for a thunk, else of an object.
pub type Edge = Argument<u32>;

/// A line of the graph file that describes a step. Several labels may name one step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub name: String,
    pub step: StepIndex,
    pub is_output: bool,
}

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
    pub labels: Vec<Label>,
}

/// Every constructor ensures that every index is valid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Graph {
    pub(crate) objects: Vec<Hash>,
    pub(crate) template: Arc<Template>,
}

/// Everything but the hashes of the objects. Graphs that differ only in those share it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Template {
    pub literals: Vec<Bytes>,
    pub operations: Vec<Operation>,
    pub limits: Vec<Limits>,
    pub steps: Vec<Step>,
    pub edges: Vec<Edge>,
    pub labels: Vec<Label>,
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

    pub fn labels(&self) -> &[Label] {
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
        for label in labels.iter_mut() {
            label.is_output = unlabelled.remove(&label.step);
        }
        let create_label = |step| Label { name: String::new(), step, is_output: true };
        labels.extend(unlabelled.into_iter().map(create_label));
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

    /// The computation hash of every step.
    pub fn compute_hashes(&self) -> Vec<Hash> {
        self.complete_hashes(std::iter::repeat_n(None, self.template.steps.len()))
    }

    /// Hashes the steps in `range` that name no step outside it, directly or indirectly. In depth-first
    /// order that is nearly all of them, so ranges can be hashed in parallel.
    pub fn compute_partial_hashes(&self, range: Range<StepIndex>) -> Vec<Option<Hash>> {
        let mut hashes: Vec<Option<Hash>> = Vec::with_capacity(range.len());
        let (mut buffer, mut arguments) = (Vec::new(), Vec::new());
        for step in range.clone() {
            let edges = self.get_edges(step);
            let resolve = |edge: &Edge| {
                let target = edge.get_target();
                let hash = if edge.is_thunk() {
                    hashes[target.checked_sub(range.start)? as usize]?
                } else {
                    self.objects[target as usize]
                };
                Some(edge.with_target(hash))
            };
            arguments.extend(edges.iter().map_while(resolve));
            let (is_complete, arguments) = (arguments.len() == edges.len(), arguments.drain(..));
            hashes.push(
                is_complete.then(|| self.get_operation(step).compute_hash(arguments, &mut buffer)),
            );
        }
        hashes
    }

    /// Fills in the hashes that `partial`, which has an item for each step, lacks.
    pub fn complete_hashes(&self, partial: impl Iterator<Item = Option<Hash>>) -> Vec<Hash> {
        let mut hashes = Vec::with_capacity(self.template.steps.len());
        let mut buffer = Vec::new();
        for (step, known) in (0..).zip(partial) {
            let arguments = resolve_edges(self.get_edges(step), &self.objects, &hashes);
            let hash = known
                .unwrap_or_else(|| self.get_operation(step).compute_hash(arguments, &mut buffer));
            hashes.push(hash);
        }
        hashes
    }

    pub fn encode(&self) -> Vec<u8> {
        // Growing the output would touch twice its size, and reserved pages cost nothing.
        let Template { steps, edges, labels, .. } = &*self.template;
        let mut bytes = Vec::with_capacity(
            33 * self.objects.len() + 10 * steps.len() + 5 * edges.len() + 32 * labels.len(),
        );
        postcard::to_extend(&(FORMAT_VERSION, SEMANTICS_VERSION, self), &mut bytes)
            .expect("every sequence has a known length");
        bytes
    }

    /// Returns the encoded tables.
    fn strip_header(bytes: &[u8]) -> Result<&[u8], GraphError> {
        let (semantics_version, tables) = match bytes {
            [1, tables @ ..] => (1, tables),
            _ => {
                let body = wire::strip_version(FORMAT_VERSION, bytes)?;
                (wire::decode_prefix(body)?, &body[1..])
            }
        };
        // Hashing the steps under another version would give keys that nothing has recorded.
        if semantics_version != SEMANTICS_VERSION {
            return Err(GraphError::UnknownSemantics(semantics_version));
        }
        Ok(tables)
    }

    /// Measures a graph that is not stored yet, and fails if its tables together exceed the limit.
    /// [`Self::decode`] accepts those, because an earlier release may have stored them.
    pub fn measure_encoding(bytes: &[u8]) -> Result<GraphSize, GraphError> {
        measure_new_tables(Self::strip_header(bytes)?)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, GraphError> {
        let bytes = Self::strip_header(bytes)?;
        check_decoded_size(bytes)?;
        let graph: Self = wire::decode(bytes)?;
        graph.validate()?;
        Ok(graph)
    }

    /// Fails if [`Self::decode`] would refuse the result of [`Self::encode`] for its size.
    pub fn check_encoding(bytes: &[u8]) -> Result<(), GraphError> {
        check_decoded_size(&bytes[HEADER_BYTES..])
    }

    fn validate(&self) -> Result<(), GraphError> {
        let mut buffer = Vec::new();
        let mut operation_sizes = Vec::with_capacity(self.template.operations.len());
        for operation in &self.template.operations {
            operation.validate_fields()?;
            buffer.clear();
            operation.encode_into(&mut buffer);
            operation_sizes.push(buffer.len() as u64);
        }
        let (mut edge_start, mut expanded_bytes) = (0, 0);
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
            expanded_bytes += operation_sizes[step.operation as usize];
        }
        if self.template.labels.iter().any(|label| label.step as usize >= self.template.steps.len())
        {
            return Err(GraphError::IndexOutOfRange);
        }
        if expanded_bytes > MAX_EXPANDED_BYTES {
            return Err(GraphError::TooLarge);
        }
        Ok(())
    }
}

/// `bytes` start with the tables of a graph.
pub(crate) fn check_decoded_size(bytes: &[u8]) -> Result<(), GraphError> {
    let (size, (min_limit, max_limit)) = (measure_tables(bytes)?, DECODING_LIMIT_BYTES);
    let limit = (MAX_DECODING_FACTOR * bytes.len() as u64).clamp(min_limit, max_limit);
    if size > limit { Err(GraphError::TooLargeDecoded { size, limit }) } else { Ok(()) }
}

/// `bytes` start with the tables of a graph.
pub(crate) fn measure_new_tables(bytes: &[u8]) -> Result<GraphSize, GraphError> {
    let (size, (_, limit)) = (GraphSize::from_tables(bytes)?, DECODING_LIMIT_BYTES);
    if size.decoded_bytes > limit {
        return Err(GraphError::TooLargeDecoded { size: size.decoded_bytes, limit });
    }
    Ok(size)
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
