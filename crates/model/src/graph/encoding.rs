//! The binary form of a graph, in which it is submitted and stored.

use super::columns::{ColumnEncoder, ColumnSizes};
use super::size::{GraphSize, measure_tables};
use super::{Graph, GraphError, GraphTables, StepIndex, Template};
use crate::{Hash, Limits, Operation, SEMANTICS_VERSION, wire};
use bytes::Bytes;
use serde::Serialize;

/// Format 3 has the semantics version of its steps, the objects, literals, operations and limits, and
/// then the columns. Format 2 has that version and the `GraphTables`. Format 1 implies version 1.
const FORMAT_VERSION: u8 = 3;
/// The two versions.
const HEADER_BYTES: usize = 2;
/// Decoded tables may take this many times the size of the encoding. Steps with many arguments of
/// one character reach 12, and typical graphs stay below 5.
const MAX_DECODING_FACTOR: u64 = 16;
/// The bounds of that limit. Two million typical steps take under 1 GiB.
const DECODING_LIMIT_BYTES: (u64, u64) = (4 << 20, 2 << 30);
const ABSENT: u32 = u32::MAX;

/// An encoding without its header.
enum Body<'a> {
    Tables(&'a [u8]),
    Columns(&'a [u8]),
}

impl<'a> Body<'a> {
    fn from_encoding(bytes: &'a [u8]) -> Result<Self, GraphError> {
        let (semantics_version, body) = match bytes {
            [1, tables @ ..] => (1, Self::Tables(tables)),
            [2, version, tables @ ..] => (*version, Self::Tables(tables)),
            _ => {
                let (version, rest) =
                    wire::split_prefix(wire::strip_version(FORMAT_VERSION, bytes)?)?;
                (version, Self::Columns(rest))
            }
        };
        // Hashing the steps under another version would give keys that nothing has recorded.
        if semantics_version != SEMANTICS_VERSION {
            return Err(GraphError::UnknownSemantics(semantics_version));
        }
        Ok(body)
    }
}

/// `tables` are the objects, literals, operations and limits.
fn join_sections(tables: impl Serialize, object_count: usize, columns: ColumnEncoder) -> Vec<u8> {
    // Growing the output would touch twice its size, and reserved pages cost nothing.
    let mut bytes = Vec::with_capacity(2 * (33 * object_count + columns.bytes.len()));
    postcard::to_extend(&(FORMAT_VERSION, SEMANTICS_VERSION, tables, columns.sizes), &mut bytes)
        .expect("every sequence has a known length");
    bytes.extend_from_slice(&columns.bytes);
    bytes
}

impl Graph {
    pub fn encode(&self) -> Vec<u8> {
        let Template { literals, operations, limits, steps, edges, labels } = &*self.template;
        let mut columns =
            ColumnEncoder::with_capacity(4 * (steps.len() + edges.len() + 4 * labels.len()));
        for (index, step) in (0..).zip(steps) {
            columns.add_step(step.operation, step.limits, self.get_edges(index).iter().copied());
        }
        columns.add_labels(labels);
        join_sections((&self.objects, literals, operations, limits), self.objects.len(), columns)
    }

    /// Whether `bytes` have the format that [`Self::encode`] writes.
    pub fn has_current_format(bytes: &[u8]) -> bool {
        bytes.first() == Some(&FORMAT_VERSION)
    }

    /// The encoding in format 2, for clients that cannot decode columns.
    pub fn encode_tables(&self) -> Vec<u8> {
        let Template { literals, operations, limits, steps, edges, labels } = &*self.template;
        let tables = (&self.objects, literals, operations, limits, steps, edges, labels);
        wire::encode_versioned(2, &(SEMANTICS_VERSION, tables))
    }

    /// Measures a graph that is not stored yet, and fails if its tables together exceed the limit.
    /// [`Self::decode`] accepts those in formats 1 and 2, which an earlier release may have stored.
    pub fn measure_encoding(bytes: &[u8]) -> Result<GraphSize, GraphError> {
        match Body::from_encoding(bytes)? {
            Body::Tables(tables) => measure_new_tables(tables),
            Body::Columns(body) => check_total_size(GraphSize::from_columns(body)?.0),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, GraphError> {
        match Body::from_encoding(bytes)? {
            Body::Tables(tables) => check_decoded_size(tables)?,
            Body::Columns(_) => Self::check_encoding(bytes)?,
        }
        Self::decode_without_limits(bytes)
    }

    /// For a subgraph, whose operations may be a larger share of it than [`Self::decode`] allows.
    pub fn decode_without_limits(bytes: &[u8]) -> Result<Self, GraphError> {
        type Sections = (Vec<Hash>, Vec<Bytes>, Vec<Operation>, Vec<Limits>, ColumnSizes);
        Self::from_tables(match Body::from_encoding(bytes)? {
            Body::Tables(tables) => wire::decode(tables)?,
            Body::Columns(body) => {
                let ((objects, literals, operations, limits, sizes), columns): (Sections, _) =
                    wire::split_prefix(body)?;
                let (steps, edges, labels) = sizes.decode_columns(columns, &operations)?;
                GraphTables { objects, literals, operations, limits, steps, edges, labels }
            }
        })
    }

    /// Fails if [`Self::decode`] would refuse the result of [`Self::encode`] for its size.
    pub fn check_encoding(bytes: &[u8]) -> Result<(), GraphError> {
        let body = &bytes[HEADER_BYTES..];
        let (size, table_bytes) = GraphSize::from_columns(body)?;
        check_decoding_factor(table_bytes, body)?;
        check_total_size(size).map(drop)
    }
}

/// Numbers the entries of a table that one subgraph uses.
struct Renumbering {
    local_indexes: Vec<u32>,
    global_indexes: Vec<u32>,
}

impl Renumbering {
    fn new(length: usize) -> Self {
        Self { local_indexes: vec![ABSENT; length], global_indexes: Vec::new() }
    }

    #[inline]
    fn assign_index(&mut self, global_index: u32) -> u32 {
        let local_index = &mut self.local_indexes[global_index as usize];
        if *local_index == ABSENT {
            *local_index = self.global_indexes.len() as u32;
            self.global_indexes.push(global_index);
        }
        *local_index
    }

    /// Returns the global index of each local one, and starts over.
    fn take_indexes(&mut self) -> Vec<u32> {
        self.global_indexes.iter().for_each(|index| self.local_indexes[*index as usize] = ABSENT);
        std::mem::take(&mut self.global_indexes)
    }
}

/// Encodes parts of a graph without building them, each in time proportional to its size.
pub struct SubgraphEncoder<'a> {
    graph: &'a Graph,
    local_steps: Vec<StepIndex>,
    objects: Renumbering,
    /// The last entry is the placeholder.
    operations: Renumbering,
    limits: Renumbering,
}

impl<'a> SubgraphEncoder<'a> {
    pub fn new(graph: &'a Graph) -> Self {
        Self {
            graph,
            local_steps: vec![0; graph.step_count()],
            objects: Renumbering::new(graph.objects.len()),
            operations: Renumbering::new(graph.operations().len() + 1),
            limits: Renumbering::new(graph.template.limits.len()),
        }
    }

    /// Encodes the graph of the ascending `steps`, without labels and literals. Those that do not
    /// satisfy `is_kept` become empty collections, and the others must name only `steps`. Also returns
    /// the global index of each of its objects.
    pub fn encode_steps(
        &mut self,
        steps: &[StepIndex],
        is_kept: impl Fn(StepIndex) -> bool,
    ) -> (Vec<u8>, Vec<u32>) {
        let (graph, template) = (self.graph, &*self.graph.template);
        let mut columns = ColumnEncoder::with_capacity(8 * steps.len());
        for (local_step, step) in (0..).zip(steps.iter().copied()) {
            self.local_steps[step as usize] = local_step;
            let (operation, edges) = match is_kept(step) {
                true => (graph.get_operation_index(step), graph.get_edges(step)),
                false => (template.operations.len() as u32, &[][..]),
            };
            let edges = edges.iter().map(|edge| {
                edge.with_target(match edge.is_thunk() {
                    true => self.local_steps[edge.get_target() as usize],
                    false => self.objects.assign_index(edge.get_target()),
                })
            });
            let limits = self.limits.assign_index(template.steps[step as usize].limits);
            columns.add_step(self.operations.assign_index(operation), limits, edges);
        }
        let (global_objects, placeholder) =
            (self.objects.take_indexes(), Operation::Collect(Vec::new()));
        let objects = Vec::from_iter(global_objects.iter().map(|i| &graph.objects[*i as usize]));
        let get_operation = |index| template.operations.get(index as usize).unwrap_or(&placeholder);
        let operations =
            Vec::from_iter(self.operations.take_indexes().into_iter().map(get_operation));
        let get_limits = |index| template.limits[index as usize];
        let limits = Vec::from_iter(self.limits.take_indexes().into_iter().map(get_limits));
        let tables = (objects, Vec::<Bytes>::new(), operations, limits);
        (join_sections(tables, global_objects.len(), columns), global_objects)
    }
}

/// `bytes` start with the tables of a graph.
pub(crate) fn check_decoded_size(bytes: &[u8]) -> Result<(), GraphError> {
    check_decoding_factor(measure_tables(bytes)?, bytes)
}

fn check_decoding_factor(size: u64, bytes: &[u8]) -> Result<(), GraphError> {
    let (min_limit, max_limit) = DECODING_LIMIT_BYTES;
    let limit = (MAX_DECODING_FACTOR * bytes.len() as u64).clamp(min_limit, max_limit);
    if size > limit { Err(GraphError::TooLargeDecoded { size, limit }) } else { Ok(()) }
}

/// `bytes` start with `GraphTables`.
pub(crate) fn measure_new_tables(bytes: &[u8]) -> Result<GraphSize, GraphError> {
    check_total_size(GraphSize::from_tables(bytes)?)
}

fn check_total_size(size: GraphSize) -> Result<GraphSize, GraphError> {
    let (_, limit) = DECODING_LIMIT_BYTES;
    if size.decoded_bytes > limit {
        return Err(GraphError::TooLargeDecoded { size: size.decoded_bytes, limit });
    }
    Ok(size)
}
