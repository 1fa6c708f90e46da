//! The steps of reductions by label. See `python/hashfold/arrays/expressions/grouping.py`.

use super::Planner;
use super::boundaries::{count_block_elements, flatten_coordinates, visit_product};
use super::descriptions::GroupingRecord;
use super::indexes::Index;
use super::lowering::Indexes;
use super::program::{Program, Values};
use super::reductions::{Group, Partial};
use crate::definitions::text::{push_integer, push_list};
use crate::definitions::{Detail, INTEGER_HOLE, LINE_HOLE, LineIndex, StringId};
use foldhash::HashMap;
use pyo3::prelude::*;
use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

/// The groups from `start` to `stop`, which the blocks with `block_id` write for `tile`.
struct Section {
    block_id: i64,
    tile: i64,
    start: i64,
    stop: i64,
    is_final: bool,
}

pub struct Grouping {
    /// The axes along which blocks differ in their groups. A block's ID is its flat index on them.
    label_axes: Vec<usize>,
    /// `None` if the steps compute the labels.
    labels: Option<Index>,
    count: i64,
    /// Sorted by block ID, then by tile.
    sections: Vec<Section>,
    /// Indexes into `sections`, sorted by tile, then by block ID.
    tile_order: Vec<usize>,
    /// The steps that write several sections, by the flat index of their block.
    shared_steps: RefCell<HashMap<u64, LineIndex>>,
    /// By block ID.
    local_labels: RefCell<HashMap<i64, Option<Rc<Values>>>>,
}

impl Grouping {
    pub fn new(record: GroupingRecord) -> Self {
        let create_section = |index: usize| Section {
            block_id: record.sections.block_ids.0[index],
            tile: record.sections.tiles.0[index],
            start: record.sections.starts.0[index],
            stop: record.sections.stops.0[index],
            is_final: record.sections.is_final.0[index] != 0,
        };
        let sections = Vec::from_iter((0..record.sections.tiles.0.len()).map(create_section));
        let mut tile_order = Vec::from_iter(0..sections.len());
        tile_order.sort_by_key(|index| sections[*index].tile);
        let GroupingRecord { label_axes, labels, group_count: count, .. } = record;
        let (labels, (shared_steps, local_labels)) = (labels.map(|key| key.0), Default::default());
        Self { label_axes, labels, count, sections, tile_order, shared_steps, local_labels }
    }

    /// The range of `sections` that the blocks with `block_id` write.
    fn find_sections(&self, block_id: i64) -> Range<usize> {
        let start = self.sections.partition_point(|section| section.block_id < block_id);
        let own_sections =
            self.sections[start..].iter().take_while(|item| item.block_id == block_id);
        start..start + own_sections.count()
    }

    /// Numbers the groups of `sections` from 0, and gives `labels` of no group the next number.
    fn renumber_labels(&self, sections: &[Section], labels: &Index) -> Index {
        let (mut shifts, mut local_count) = (Vec::new(), 0);
        for Section { start, stop, .. } in sections {
            shifts.push((*start, start - local_count));
            local_count += stop - start;
        }
        shifts.push((self.count, self.count - local_count));
        let mut values = labels.list_values(&labels.pattern.shape);
        for value in &mut values {
            *value -= shifts[shifts.partition_point(|(start, _)| start <= value) - 1].1;
        }
        Index::from_values(&labels.pattern.shape, values)
    }
}

impl Planner<'_> {
    pub(super) fn add_grouped_tile(
        &mut self,
        group: &Group,
        grouping: &Grouping,
        coordinates: &[i64],
        tile_label: Option<StringId>,
    ) -> PyResult<LineIndex> {
        let (tile, tile_grid) = (coordinates[0], &group.members[0].0);
        let group_length = count_block_elements(&tile_grid[1..], &coordinates[1..]);
        let first_group = tile_grid[0].get_range(tile).start;
        let first =
            grouping.tile_order.partition_point(|index| grouping.sections[*index].tile < tile);
        let (mut ranges, mut partials) = (group.list_block_ranges(coordinates), Vec::new());
        for index in &grouping.tile_order[first..] {
            let section = &grouping.sections[*index];
            if section.tile != tile {
                break;
            }
            let mut block_id = section.block_id;
            for axis in grouping.label_axes.iter().rev() {
                let block_count = group.boundaries[*axis].count_blocks();
                ranges[*axis] = block_id % block_count..block_id % block_count + 1;
                block_id /= block_count;
            }
            let [start, stop] = [section.start, section.stop]
                .map(|bound| (bound - first_group) as u64 * group_length);
            let siblings = grouping.find_sections(section.block_id);
            visit_product(&ranges, |block| {
                let line = match siblings.len() {
                    1 => self.add_block_step(
                        group,
                        block,
                        section.is_final,
                        tile_label.filter(|_| section.is_final),
                    ),
                    _ => self.select_section(group, grouping, block, index - siblings.start),
                }?;
                partials.push(Partial { line, start, stop });
                Ok(())
            })?;
            if section.is_final {
                return Ok(partials[0].line);
            }
        }
        self.merge_partials(
            group,
            partials,
            count_block_elements(tile_grid, coordinates),
            tile_label,
        )
    }

    /// For a block whose step writes a directory of sections.
    fn select_section(
        &mut self,
        group: &Group,
        grouping: &Grouping,
        block: &[i64],
        index: usize,
    ) -> PyResult<LineIndex> {
        let key = flatten_coordinates(&group.boundaries, block);
        let earlier_step = grouping.shared_steps.borrow().get(&key).copied();
        let step =
            earlier_step.map_or_else(|| self.add_block_step(group, block, false, None), Ok)?;
        grouping.shared_steps.borrow_mut().insert(key, step);
        let (label, origin) =
            (self.intern(&["section of ", &group.label].concat()), self.find_origin([step]));
        let name = self.definitions.borrow_mut().create_name(label, Detail::from_origin(origin));
        let template = self.intern(&format!(r#""select":{LINE_HOLE},"path":"{INTEGER_HOLE}""#));
        self.add_step(name, template, [step.into(), index as u64], origin)
    }

    /// Appends the argument that describes the sections of `block`, unless all its positions are of
    /// one group.
    #[inline(never)]
    pub(super) fn push_sections(
        &mut self,
        program: &mut Program,
        group: &Group,
        grouping: &Grouping,
        block: &[i64],
    ) -> PyResult<()> {
        let add_axis =
            |id, axis: &usize| id * group.boundaries[*axis].count_blocks() + block[*axis];
        let block_id = grouping.label_axes.iter().fold(0, add_axis);
        let get_sections = || &grouping.sections[grouping.find_sections(block_id)];
        let mut local_labels = None;
        if let Some(labels) = &grouping.labels {
            let caches = &mut self.section.caches;
            let create_range = |axis: usize| {
                let is_label_axis = grouping.label_axes.contains(&axis);
                let range = if is_label_axis {
                    group.boundaries[axis].get_range(block[axis])
                } else {
                    0..1
                };
                caches.create_range(block.len(), axis, range)
            };
            // A block has a section, so one with a single label is in that label's group.
            if grouping
                .label_axes
                .iter()
                .all(|axis| group.boundaries[*axis].get_length(block[*axis]) == 1)
                && let [section] = get_sections()
                && section.stop - section.start == 1
            {
                return Ok(());
            }
            local_labels = match grouping.local_labels.borrow_mut().entry(block_id) {
                std::collections::hash_map::Entry::Occupied(entry) => entry.get().clone(),
                std::collections::hash_map::Entry::Vacant(entry) => {
                    let indexes: Indexes = (0..block.len()).map(create_range).collect();
                    entry
                        .insert(self.add_local_labels(
                            grouping,
                            get_sections(),
                            labels,
                            &indexes,
                        )?)
                        .clone()
                }
            };
            if local_labels.is_none() {
                return Ok(());
            }
        }
        let text = &mut program.text;
        text.push_str("\n{\"sections\":");
        push_list(text, get_sections(), |text, section| {
            text.push_str(r#"{"group_count":"#);
            push_integer(text, section.stop - section.start);
            text.push_str(if section.is_final {
                r#","is_final":true}"#
            } else {
                r#","is_final":false}"#
            });
        });
        if let Some(values) = local_labels {
            text.push_str(r#","labels":"#);
            values.push_array(text, program.inputs.len());
            program.inputs.push(values.line);
        }
        text.push('}');
        Ok(())
    }

    /// Returns `None` if all of `labels[indexes]` are of the only group of `sections`.
    fn add_local_labels(
        &mut self,
        grouping: &Grouping,
        sections: &[Section],
        labels: &Index,
        indexes: &[Index],
    ) -> PyResult<Option<Rc<Values>>> {
        let labels = grouping.renumber_labels(sections, &labels.gather_values(indexes));
        let local_count: i64 = sections.iter().map(|section| section.stop - section.start).sum();
        if local_count == 1 && labels.get_maximum() == 0 {
            return Ok(None);
        }
        let item_size = (local_count.ilog2() as usize / 8 + 1).next_power_of_two();
        let mut values = self.add_unsigned_values(&labels, item_size)?;
        // Labels that vary along no axis were gathered as a scalar.
        values.shape.resize(indexes.len(), 1);
        Ok(Some(Rc::new(values)))
    }
}
