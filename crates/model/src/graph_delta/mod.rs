//! The difference between a graph and an earlier one, its *base*.
//!
//! A delta names no computation hash. Applying it shows which steps equal one of the base, so the
//! receiver derives every hash from descriptions that it has read itself (I1).

mod comparison;

use crate::graph::encoding::{check_decoded_size, measure_new_tables};
use crate::{Edge, Graph, GraphError, GraphSize, GraphTables, Hash, Label, Step, StepIndex, wire};
use serde::{Deserialize, Serialize};

/// A smaller graph is sent whole in about the time that comparing it would take.
pub const MIN_BASE_STEP_COUNT: usize = 1024;
const FORMAT_VERSION: u8 = 1;
/// The index of an entry that the other graph lacks.
const ABSENT: u32 = u32::MAX;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GraphDelta {
    /// The entries that the base lacks. Their indexes refer to the new graph, except for `edge_end`.
    /// It comes first, where `check_decoded_size` expects tables.
    additions: GraphTables,
    layout: Layout,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Layout {
    /// The added objects replace those at these indexes, and nothing else changes.
    Rebinding(Vec<u32>),
    /// A copied step names only copied entries, so it is the same computation as in the base.
    Splicing(Box<TableRuns>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct TableRuns {
    objects: Vec<Run>,
    literals: Vec<Run>,
    operations: Vec<Run>,
    limits: Vec<Run>,
    steps: Vec<Run>,
    labels: Vec<Run>,
}

/// Consecutive entries of a table: the next additions, and then a range of the base's table.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Run {
    added_count: u32,
    base_start: u32,
    copied_count: u32,
}

/// For each step of a graph, the step of the base that is the same computation, if any.
#[derive(Debug)]
pub struct StepOrigins(Vec<StepIndex>);

impl StepOrigins {
    #[inline]
    pub fn find_origin(&self, step: StepIndex) -> Option<StepIndex> {
        Some(self.0[step as usize]).filter(|origin| *origin != ABSENT)
    }

    /// The computation hashes of `graph`. It hashes only the steps without an origin.
    pub fn derive_hashes(&self, graph: &Graph, base_hashes: &[Hash]) -> Vec<Hash> {
        let known = self.0.iter().map(|origin| base_hashes.get(*origin as usize).copied());
        graph.complete_hashes(known)
    }
}

impl GraphDelta {
    /// Gives new hashes to the objects at the given indexes.
    pub fn from_bindings(bindings: impl IntoIterator<Item = (u32, Hash)>) -> Self {
        let (indexes, objects) = bindings.into_iter().unzip();
        let additions = GraphTables { objects, ..GraphTables::default() };
        Self { additions, layout: Layout::Rebinding(indexes) }
    }

    pub fn encode(&self) -> Vec<u8> {
        wire::encode_versioned(FORMAT_VERSION, self)
    }

    /// Measures the additions. `decoded_bytes` also has an upper bound for the layout.
    pub fn measure_encoding(bytes: &[u8]) -> Result<GraphSize, GraphError> {
        let size = measure_new_tables(wire::strip_version(FORMAT_VERSION, bytes)?)?;
        let layout_bytes = (size_of::<u32>() * bytes.len()) as u64;
        Ok(GraphSize { decoded_bytes: size.decoded_bytes + layout_bytes, ..size })
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, GraphError> {
        let bytes = wire::strip_version(FORMAT_VERSION, bytes)?;
        check_decoded_size(bytes)?;
        Ok(wire::decode(bytes)?)
    }

    pub fn apply(self, base: &Graph) -> Result<(Graph, StepOrigins), GraphError> {
        match self.layout {
            Layout::Rebinding(indexes) => rebind_objects(base, &indexes, self.additions.objects),
            Layout::Splicing(runs) => {
                let spliced = splice_tables(base, &runs, self.additions);
                let (tables, origins) = spliced.ok_or(GraphError::IndexOutOfRange)?;
                Ok((Graph::from_tables(tables)?, StepOrigins(origins)))
            }
        }
    }
}

fn rebind_objects(
    base: &Graph,
    indexes: &[u32],
    hashes: Vec<Hash>,
) -> Result<(Graph, StepOrigins), GraphError> {
    let (mut graph, mut is_changed) = (base.clone(), vec![false; base.objects.len()]);
    for (index, hash) in indexes.iter().zip(hashes) {
        *graph.objects.get_mut(*index as usize).ok_or(GraphError::IndexOutOfRange)? = hash;
        is_changed[*index as usize] = true;
    }
    let mut origins = Vec::with_capacity(graph.step_count());
    for step in 0..graph.step_count() as StepIndex {
        let has_changed = |edge: &Edge| match edge.get_target() as usize {
            target if edge.is_thunk() => origins[target] == ABSENT,
            target => is_changed[target],
        };
        origins.push(if graph.get_edges(step).iter().any(has_changed) { ABSENT } else { step });
    }
    Ok((graph, StepOrigins(origins)))
}

/// Where the entries of one table come from, and where those of the base go.
struct Mapping {
    origins: Vec<u32>,
    destinations: Vec<u32>,
}

impl Mapping {
    /// Fails if an entry is copied twice, so a short delta cannot describe a huge graph.
    fn from_runs(runs: &[Run], base_count: usize, added_count: usize) -> Option<Self> {
        let run_total: u64 = runs.iter().map(|run| u64::from(run.added_count)).sum();
        (run_total == added_count as u64).then_some(())?;
        let mut origins = Vec::with_capacity(base_count + added_count);
        let mut destinations = vec![ABSENT; base_count];
        for run in runs {
            origins.resize(origins.len() + run.added_count as usize, ABSENT);
            for origin in run.base_start..run.base_start.checked_add(run.copied_count)? {
                let destination = destinations.get_mut(origin as usize)?;
                (std::mem::replace(destination, origins.len() as u32) == ABSENT).then_some(())?;
                origins.push(origin);
            }
        }
        Some(Self { origins, destinations })
    }
}

/// Returns the new table, and the index in it of each entry of `base`. An entry that is not copied
/// gets `ABSENT`, which the validation of the graph refuses as an index.
fn splice_table<T: Clone>(
    runs: &[Run],
    base: &[T],
    additions: Vec<T>,
) -> Option<(Vec<T>, Vec<u32>)> {
    let Mapping { origins, destinations } = Mapping::from_runs(runs, base.len(), additions.len())?;
    let mut additions = additions.into_iter();
    let take_entry = |origin: &u32| match base.get(*origin as usize) {
        Some(entry) => entry.clone(),
        None => additions.next().expect("the mapping has counted the additions"),
    };
    Some((origins.iter().map(take_entry).collect(), destinations))
}

fn splice_tables(
    base: &Graph,
    runs: &TableRuns,
    additions: GraphTables,
) -> Option<(GraphTables, Vec<StepIndex>)> {
    let template = &*base.template;
    let (objects, object_indexes) = splice_table(&runs.objects, &base.objects, additions.objects)?;
    let (literals, _) = splice_table(&runs.literals, &template.literals, additions.literals)?;
    let (operations, operation_indexes) =
        splice_table(&runs.operations, &template.operations, additions.operations)?;
    let (limits, limits_indexes) = splice_table(&runs.limits, &template.limits, additions.limits)?;
    let Mapping { origins, destinations: step_indexes } =
        Mapping::from_runs(&runs.steps, base.step_count(), additions.steps.len())?;

    let mut steps = Vec::with_capacity(origins.len());
    let mut edges = Vec::with_capacity(template.edges.len() + additions.edges.len());
    let (mut added_steps, mut added_edge_start) = (additions.steps.into_iter(), 0);
    for origin in &origins {
        let (operation, limits) = if let Some(step) = template.steps.get(*origin as usize) {
            let copied_edges = base.get_edges(*origin).iter();
            edges.extend(copied_edges.map(|edge| map_edge(*edge, &object_indexes, &step_indexes)));
            (operation_indexes[step.operation as usize], limits_indexes[step.limits as usize])
        } else {
            let step = added_steps.next()?;
            let start = std::mem::replace(&mut added_edge_start, step.edge_end as usize);
            edges.extend_from_slice(additions.edges.get(start..added_edge_start)?);
            (step.operation, step.limits)
        };
        steps.push(Step { operation, limits, edge_end: u32::try_from(edges.len()).ok()? });
    }
    let Mapping { origins: label_origins, .. } =
        Mapping::from_runs(&runs.labels, template.labels.len(), additions.labels.len())?;
    let mut added_labels = additions.labels.iter();
    let take_label = |origin: u32| {
        if origin == ABSENT {
            return added_labels.next().expect("the mapping has counted the additions");
        }
        let label = template.labels.get_label(origin as usize);
        Label { step: step_indexes[label.step as usize], ..label }
    };
    let labels = label_origins.into_iter().map(take_label).collect();
    Some((GraphTables { objects, literals, operations, limits, steps, edges, labels }, origins))
}

fn map_edge(edge: Edge, object_indexes: &[u32], step_indexes: &[u32]) -> Edge {
    let indexes = if edge.is_thunk() { step_indexes } else { object_indexes };
    edge.with_target(indexes[edge.get_target() as usize])
}
