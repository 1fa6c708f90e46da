//! Expands array expressions into the steps of a graph. See `docs/internals/array-planning.md`.
//!
//! Planning is driven by demand: a tile gets steps only when an output, or another tile, reads it.
//! Python describes each expression and each stored chunk once, and runs for no block or step.

mod access;
mod blobs;
mod boundaries;
mod calls;
mod descriptions;
mod expressions;
mod grouping;
mod indexes;
mod lowering;
mod program;
mod reductions;

use crate::definitions::text::push_quoted;
use crate::definitions::{
    Definitions, Detail, EMPTY, INTEGER_HOLE, LINE_HOLE, LineIndex, Name, StringId,
};
use crate::paged_map::PagedMap;
use blobs::{Chunk, File};
use boundaries::visit_product;
use calls::Call;
pub use calls::Invocations;
use descriptions::{EncodingRecord, Object, RootRecord};
use expressions::{Binding, Expression, Id, Registry};
use foldhash::HashMap;
use indexes::Index;
use lowering::{Caches, Lowering};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::{PyBytes, PyList};
use reductions::{Group, name_tile};
use std::rc::Rc;

/// After this many steps, signal handlers and other threads may run.
const STEPS_BETWEEN_SIGNAL_CHECKS: u32 = 1 << 14;

/// The state for some of the roots, which get the steps that they would get alone.
#[derive(Default)]
struct Section<'py> {
    expressions: Registry<'py, Expression<'py>>,
    groups: Registry<'py, Group>,
    calls: Registry<'py, Call>,
    /// By the concatenation, and the part's index.
    parts: HashMap<(Id, i64), (Id, Binding)>,
    /// For each part of a series, a list of the values of its parameters.
    arguments: Vec<Object<'py>>,
    /// The last step of each tile, by its group and flat index.
    tiles: PagedMap<Id>,
    chunks: Vec<Option<Chunk>>,
    /// Into `chunks`, by the stored array and the chunk's flat index.
    chunk_indexes: PagedMap<(Id, Binding)>,
    caches: Caches,
}

struct Planner<'py> {
    definitions: Bound<'py, Definitions>,
    /// A `Describer` of the current section.
    describer: Object<'py>,
    section: Section<'py>,
    merge_fan_in: usize,
    /// For items of 1, 2, 4 and 8 bytes.
    unsigned_encodings: Vec<Rc<EncodingRecord>>,
    /// The index of a broadcast axis.
    zero: Index,
    kernels: LineIndex,
    extended_kernels: Option<LineIndex>,
    files: Vec<File<'py>>,
    /// Into `files`, by the file's rank among those with its definition, and that definition.
    file_indexes: PagedMap<u32>,
    constants: HashMap<Constant, LineIndex>,
    /// Numbers the distinct offsets and sizes of selections.
    range_bounds: HashMap<(u64, u64), u32>,
    /// By the source, and the number of the bounds.
    ranges: HashMap<(LineIndex, u32), LineIndex>,
    range_label: StringId,
    range_template: StringId,
    /// By a step's arguments, followed by its number of inputs.
    templates: HashMap<String, StringId>,
    /// For each line, the text that names the variable and file in which its data starts.
    origins: Vec<StringId>,
    invocations: Invocations,
    #[expect(clippy::vec_box, reason = "a step takes one, and moving it would cost more")]
    idle_lowerings: Vec<Box<Lowering>>,
    step_count: u32,
}

/// The contents of a blob, which are shared with the `Graph`.
#[derive(PartialEq, Eq, Hash)]
struct Constant(PyBackedBytes);

impl std::borrow::Borrow<[u8]> for Constant {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

impl From<Bound<'_, PyBytes>> for Constant {
    fn from(contents: Bound<'_, PyBytes>) -> Self {
        Self(contents.into())
    }
}

/// The line, offset and size of each tile in C order as little-endian `u64`, and the tree's line.
type RootOutputs<'py> = (Bound<'py, PyBytes>, Option<LineIndex>);

impl<'py> Planner<'py> {
    fn new(
        definitions: Bound<'py, Definitions>,
        kernels: LineIndex,
        merge_fan_in: usize,
        unsigned_encodings: Vec<EncodingRecord>,
    ) -> Self {
        let intern = |text: &str| definitions.borrow_mut().strings.intern(text);
        Self {
            kernels,
            merge_fan_in,
            unsigned_encodings: unsigned_encodings.into_iter().map(Rc::new).collect(),
            zero: Index::from_shape(&[]),
            range_label: intern("range of "),
            range_template: intern(&format!(
                r#""select":{LINE_HOLE},"offset":{INTEGER_HOLE},"length":{INTEGER_HOLE}"#
            )),
            describer: definitions.py().None().into_bound(definitions.py()),
            definitions,
            section: Default::default(),
            extended_kernels: None,
            files: Default::default(),
            file_indexes: Default::default(),
            constants: Default::default(),
            range_bounds: Default::default(),
            ranges: Default::default(),
            templates: Default::default(),
            origins: Default::default(),
            invocations: Default::default(),
            idle_lowerings: Default::default(),
            step_count: 0,
        }
    }

    fn intern(&self, text: &str) -> StringId {
        self.definitions.borrow_mut().strings.intern(text)
    }

    fn add_extended_kernels(&mut self) -> PyResult<LineIndex> {
        if let Some(line) = self.extended_kernels {
            return Ok(line);
        }
        let line = self.describer.call_method0("add_extended_kernels")?.extract()?;
        Ok(*self.extended_kernels.insert(line))
    }

    /// The first origin that any of `lines` has, or else [`EMPTY`].
    fn find_origin(&self, lines: impl IntoIterator<Item = LineIndex>) -> StringId {
        let mut origins = lines.into_iter().filter_map(|line| self.origins.get(line as usize));
        *origins.find(|origin| **origin != EMPTY).unwrap_or(&EMPTY)
    }

    fn add_step(
        &mut self,
        name: Name,
        template: StringId,
        values: impl IntoIterator<Item = u64>,
        origin: StringId,
    ) -> PyResult<LineIndex> {
        let line = self.definitions.borrow_mut().push_line(name, template, values);
        self.origins.resize(line as usize, EMPTY);
        self.origins.push(origin);
        self.step_count += 1;
        if self.step_count.is_multiple_of(STEPS_BETWEEN_SIGNAL_CHECKS) {
            self.describer.py().detach(|| {});
            self.describer.py().check_signals()?;
        }
        Ok(line)
    }

    fn add_root(&mut self, root: RootRecord<'py>) -> PyResult<RootOutputs<'py>> {
        let id = self.section.expressions.register_object(root.expression);
        let Expression::Read(read) = &*self.get_expression(id)? else {
            unreachable!("a root is tiled");
        };
        let ranges = Vec::from_iter(root.tile_counts.iter().map(|count| 0..*count));
        let (mut tiles, mut fields) = (Vec::new(), Vec::new());
        visit_product(&ranges, |coordinates| {
            let tile = self.find_chunk((id, None), read, coordinates)?.expect("no tile is absent");
            let line = self.add_blob(tile.blob)?;
            self.definitions.borrow_mut().mark_output(line);
            fields
                .extend([line.into(), tile.offset, tile.size].map(u64::to_le_bytes).as_flattened());
            tiles.push(tile);
            Ok(())
        })?;
        let tree = root.tree.map(|(name, entries)| self.add_tree(&name, &entries, &ranges, tiles));
        Ok((PyBytes::new(self.describer.py(), &fields), tree.transpose()?))
    }

    /// Adds the step that collects `entries` and `tiles`, whose coordinates span `ranges`.
    fn add_tree(
        &mut self,
        name: &str,
        entries: &[(String, PyBackedBytes)],
        ranges: &[std::ops::Range<i64>],
        tiles: Vec<Chunk>,
    ) -> PyResult<LineIndex> {
        let mut template = format!(r#""procedure":{LINE_HOLE},"args":["collect"],"references":{{"#);
        let mut targets = vec![self.kernels];
        let mut add_entry = |name: &str, line: LineIndex| {
            push_quoted(&mut template, name);
            template.extend([':', LINE_HOLE, ',']);
            targets.push(line);
        };
        for (name, contents) in entries {
            add_entry(name, self.add_bytes(contents)?);
        }
        let mut tiles = tiles.into_iter();
        visit_product(ranges, |coordinates| {
            let Chunk { blob, blob_size, offset, size, .. } =
                tiles.next().expect("a position has a tile");
            let line = if size < blob_size {
                self.select_range(blob, offset, size)
            } else {
                self.add_blob(blob)
            };
            add_entry(&name_tile(coordinates), line?);
            Ok(())
        })?;
        template.pop();
        let (label, template) = (self.intern(name), self.intern(&(template + r#"},"inputs":[]"#)));
        let name = self.definitions.borrow_mut().create_name(label, Detail::None);
        let line = self.add_step(name, template, targets.into_iter().map(u64::from), EMPTY)?;
        self.definitions.borrow_mut().mark_output(line);
        Ok(line)
    }
}

/// The outputs of each root, the files that steps read with their lines, and the calls.
type PlanRecord<'py> = (Vec<RootOutputs<'py>>, Bound<'py, PyList>, Vec<LineIndex>, Invocations);

/// Adds the steps for the roots of each of `describers` to `definitions`.
///
/// It recurses once for each level of steps that read other steps' tiles.
#[pyfunction]
pub fn plan_steps<'py>(
    definitions: Bound<'py, Definitions>,
    describers: Vec<Object<'py>>,
    kernels: LineIndex,
    merge_fan_in: usize,
    unsigned_encodings: Vec<EncodingRecord>,
) -> PyResult<PlanRecord<'py>> {
    let (python, mut outputs) = (definitions.py(), Vec::new());
    let mut planner = Planner::new(definitions, kernels, merge_fan_in, unsigned_encodings);
    for describer in describers {
        let roots: Vec<RootRecord> = describer.call_method0("describe_roots")?.extract()?;
        (planner.describer, planner.section) = (describer, Section::default());
        for root in roots {
            outputs.push(planner.add_root(root)?);
        }
    }
    let (files, lines): (Vec<_>, _) =
        planner.files.into_iter().filter_map(|file| Some((file.object, file.line?))).unzip();
    Ok((outputs, PyList::new(python, files)?, lines, planner.invocations))
}

/// Calls `function` on a new thread whose stack has `stack_bytes`, and waits for its result.
///
/// The `stacker` crate would switch the current thread's stack, whose bounds Python 3.14 checks.
#[pyfunction]
pub fn call_with_stack(
    python: Python<'_>,
    stack_bytes: usize,
    function: Py<PyAny>,
) -> PyResult<Py<PyAny>> {
    let builder = std::thread::Builder::new().stack_size(stack_bytes);
    let thread = builder.spawn(move || Python::attach(|python| function.call0(python)))?;
    python.detach(|| thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
