//! The steps of a tile of a reduction: one for each block along the reduced axes, and a tree of
//! merges that combines them.

use super::Planner;
use super::blobs::Chunk;
use super::boundaries::{Boundaries, count_block_elements, flatten_coordinates, visit_product};
use super::descriptions::GroupRecord;
use super::expressions::Id;
use super::grouping::Grouping;
use super::indexes::Numbers;
use super::lowering::{Indexes, Lowering};
use super::program::Program;
use crate::definitions::text::{push_integer, push_integers, push_list};
use crate::definitions::{Detail, LINE_HOLE, LineIndex, StringId};
use pyo3::prelude::*;
use std::ops::Range;
use std::rc::Rc;

/// Reductions that share their steps. A step's result is the concatenation of their tiles.
pub struct Group {
    /// The boundaries of each one's tiles, and the size of its elements.
    pub members: Vec<(Vec<Boundaries>, u64)>,
    results: Vec<Id>,
    /// Of the blocks.
    pub boundaries: Vec<Boundaries>,
    pub axes: Vec<usize>,
    overlap: Option<i64>,
    outputs: String,
    is_extended: bool,
    pub label: String,
    label_id: StringId,
    output_names: Option<String>,
    grouping: Option<Grouping>,
}

/// A step whose result holds the partial reductions of a tile's results from `start` to `stop`.
#[derive(Clone, Copy)]
pub struct Partial {
    pub line: LineIndex,
    pub start: u64,
    pub stop: u64,
}

/// As in `python/hashfold/arrays/planning/results.py`.
pub fn name_tile(coordinates: &[i64]) -> String {
    let mut name = String::from("tile");
    for index in coordinates {
        name.push('.');
        push_integer(&mut name, *index);
    }
    name
}

impl Group {
    /// On each axis, the blocks that the tile at `coordinates` combines.
    pub fn list_block_ranges(&self, coordinates: &[i64]) -> Vec<Range<i64>> {
        let select_blocks = |(axis, index): (usize, &i64)| match self.axes.contains(&axis) {
            true => 0..self.boundaries[axis].count_blocks(),
            false => *index..index + 1,
        };
        coordinates.iter().enumerate().map(select_blocks).collect()
    }

    /// Writes the text that follows the task.
    fn close_program(&self, program: &mut Program, is_final: bool) {
        let ending = if is_final { r#","is_final":true}"# } else { r#","is_final":false}"# };
        program.text.extend([r#"}},"outputs":"#, &self.outputs, ending]);
        program.is_extended |= self.is_extended;
    }
}

impl<'py> Planner<'py> {
    pub(super) fn get_group(&mut self, id: Id) -> PyResult<Rc<Group>> {
        self.section.groups.find_value(id).map_or_else(|| self.import_group(id), Ok)
    }

    #[inline(never)]
    fn import_group(&mut self, id: Id) -> PyResult<Rc<Group>> {
        let object = self.section.groups.get_object(id);
        let record: GroupRecord =
            self.describer.call_method1("describe_group", (object,))?.extract()?;
        let GroupRecord { members, boundaries, axes, overlap, outputs, is_extended, label, .. } =
            record;
        let expressions = &mut self.section.expressions;
        let group = Group {
            results: record
                .results
                .into_iter()
                .map(|item| expressions.register_object(item))
                .collect(),
            label_id: self.intern(&label),
            output_names: record.output_names,
            grouping: record.grouping.map(Grouping::new),
            members,
            boundaries,
            axes,
            overlap,
            outputs,
            is_extended,
            label,
        };
        Ok(self.section.groups.set_value(id, group))
    }

    pub(super) fn find_group_tile(
        &mut self,
        id: Id,
        member: usize,
        coordinates: &[i64],
    ) -> PyResult<Chunk> {
        let group = self.get_group(id)?;
        let flat_index = flatten_coordinates(&group.members[0].0, coordinates);
        let line = match self.section.tiles.get(id, flat_index) {
            Some(line) => line,
            None => {
                let line = self.add_tile_steps(&group, coordinates)?;
                *self.section.tiles.get_or_insert(id, flat_index, line)
            }
        };
        let sizes =
            group.members.iter().map(|(grid, size)| count_block_elements(grid, coordinates) * size);
        Ok(Chunk::from_result(line, sizes, member))
    }

    fn add_tile_steps(&mut self, group: &Group, coordinates: &[i64]) -> PyResult<LineIndex> {
        // The label of the last step of a tile that is an output.
        let tile_label = (group.output_names.as_ref())
            .map(|names| self.intern(&[names, " ", &name_tile(coordinates)].concat()));
        if let Some(grouping) = &group.grouping {
            return self.add_grouped_tile(group, grouping, coordinates, tile_label);
        }
        if group.axes.iter().all(|axis| group.boundaries[*axis].count_blocks() == 1) {
            return self.add_block_step(group, coordinates, true, tile_label);
        }
        let (length, mut partials) =
            (count_block_elements(&group.members[0].0, coordinates), Vec::new());
        visit_product(&group.list_block_ranges(coordinates), |block| {
            let line = self.add_block_step(group, block, false, None)?;
            partials.push(Partial { line, start: 0, stop: length });
            Ok(())
        })?;
        self.merge_partials(group, partials, length, tile_label)
    }

    #[inline(never)]
    pub(super) fn merge_partials(
        &mut self,
        group: &Group,
        mut level: Vec<Partial>,
        length: u64,
        tile_label: Option<StringId>,
    ) -> PyResult<LineIndex> {
        let mut depth = 0;
        while level.len() > self.merge_fan_in {
            depth += 1;
            let label = self.intern(&format!("merge {depth} of {}", group.label));
            let subtrees = level.chunks(self.merge_fan_in).map(|inputs| match inputs {
                [partial] => Ok(*partial),
                _ => {
                    let start = inputs.iter().fold(u64::MAX, |start, input| input.start.min(start));
                    let stop = inputs.iter().fold(0, |stop, input| input.stop.max(stop));
                    let line = self.add_merge_step(group, inputs, start..stop, false, label)?;
                    Ok(Partial { line, start, stop })
                }
            });
            level = subtrees.collect::<PyResult<_>>()?;
        }
        let label = tile_label.unwrap_or_else(|| self.intern(&format!("merge of {}", group.label)));
        self.add_merge_step(group, &level, 0..length, true, label)
    }

    fn add_merge_step(
        &mut self,
        group: &Group,
        inputs: &[Partial],
        range: Range<u64>,
        is_final: bool,
        label: StringId,
    ) -> PyResult<LineIndex> {
        let mut lowering = self.take_lowering();
        let program = &mut lowering.program;
        program.text.push_str(r#""merge":{"length":"#);
        push_integer(&mut program.text, range.end - range.start);
        program.text.push_str(r#","ranges":"#);
        push_list(&mut program.text, inputs, |text, input| {
            push_integers(text, &[input.start - range.start, input.stop - range.start])
        });
        group.close_program(program, is_final);
        program.inputs.extend(inputs.iter().map(|input| input.line));
        let origin = self.find_origin(program.inputs.iter().copied());
        self.add_kernel_step(lowering, label, (Detail::from_origin(origin), origin))
    }

    pub(super) fn add_block_step(
        &mut self,
        group: &Group,
        block: &[i64],
        is_final: bool,
        label: Option<StringId>,
    ) -> PyResult<LineIndex> {
        let (mut lowering, ndim) = (self.take_lowering(), block.len());
        let get_range = |axis: usize| {
            let range = group.boundaries[axis].get_range(block[axis]);
            range.start..range.end + group.overlap.filter(|_| axis + 1 == ndim).unwrap_or(0)
        };
        let shape: Numbers =
            (0..ndim).map(get_range).map(|range| range.end - range.start).collect();
        let text = &mut lowering.program.text;
        text.push_str(r#""evaluate":{"shape":"#);
        push_integers(text, &shape);
        text.push_str(r#","reduced_axes":"#);
        match group.overlap {
            Some(_) => push_integers(text, &[ndim - 1]),
            None => push_integers(text, &group.axes),
        }
        text.push_str(r#","instructions":["#);
        let mut registers = Default::default();
        if !shape.contains(&0) {
            let caches = &mut self.section.caches;
            let indexes: Indexes =
                (0..ndim).map(|axis| caches.create_range(ndim, axis, get_range(axis))).collect();
            registers = self.lower_expressions(&mut lowering, &group.results, indexes)?;
        }
        let program = &mut lowering.program;
        self.resolve_inputs(program)?;
        program.text.push_str(r#"],"results":"#);
        push_integers(&mut program.text, &registers);
        group.close_program(program, is_final);
        if let Some(grouping) = &group.grouping {
            self.push_sections(program, group, grouping, block)?;
        }
        let sources =
            self.describe_blobs(program.blobs.iter().map(|item| (item.blob, &item.variables[..])))?;
        self.add_kernel_step(lowering, label.unwrap_or(group.label_id), sources)
    }

    /// Returns one whose program is written up to the kind of its task.
    fn take_lowering(&mut self) -> Box<Lowering> {
        let mut lowering = self.idle_lowerings.pop().unwrap_or_default();
        lowering.program.text.push_str(r#"{"version":2,"task":{"#);
        lowering
    }

    /// The program's text is the step's arguments, one on each line.
    fn add_kernel_step(
        &mut self,
        mut lowering: Box<Lowering>,
        label: StringId,
        (detail, origin): (Detail, StringId),
    ) -> PyResult<LineIndex> {
        let Program { text, values, inputs, is_extended, .. } = &mut lowering.program;
        let module = if *is_extended { self.add_extended_kernels()? } else { self.kernels };
        let argument_length = text.len();
        push_integer(text, inputs.len());
        let template = self.templates.get(text).copied().unwrap_or_else(|| {
            let arguments = text[..argument_length].replace('\\', r"\\").replace('"', r#"\""#);
            let arguments = arguments.replace('\n', r#"",""#);
            let mut template =
                format!(r#""procedure":{LINE_HOLE},"args":["{arguments}"],"inputs":"#);
            push_list(&mut template, &*inputs, |template, _| template.push(LINE_HOLE));
            let template = self.intern(&template);
            self.templates.insert(text.clone(), template);
            template
        });
        let values = [module.into()].into_iter().chain(values.iter().copied());
        let values = values.chain(inputs.iter().map(|line| u64::from(*line)));
        let name = self.definitions.borrow_mut().create_name(label, detail);
        let line = self.add_step(name, template, values, origin)?;
        lowering.clear();
        self.idle_lowerings.push(lowering);
        Ok(line)
    }
}
