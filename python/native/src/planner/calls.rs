//! The steps of users' procedures. Python records them once for each shape of the blocks.

use super::Planner;
use super::blobs::Chunk;
use super::boundaries::{count_block_elements, flatten_coordinates};
use super::descriptions::{CallRecord, LayoutRecord, Object};
use super::expressions::Id;
use super::indexes::Numbers;
use super::reductions::name_tile;
use crate::definitions::{Definitions, Detail, LineIndex, Name, StringId};
use foldhash::HashMap;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyTuple;
use std::cell::RefCell;
use std::rc::Rc;

/// A recorded step's prefix of the invocation's name, its template and its targets. A negative
/// target is the complement of an index among the invocation's inputs, followed by its steps.
type RecordedStep = (String, StringId, Vec<i64>);

pub struct Call {
    name: String,
    grid_ndim: usize,
    /// An input is the tile of a group that copies it, or else a block of a NumPy array.
    inputs: Vec<(Option<Id>, LayoutRecord)>,
    outputs: Vec<LayoutRecord>,
    /// The names of the outputs that the plan returns, and the index of the first.
    output_names: Option<(String, usize)>,
    /// By the shapes of all blocks. The last step has the result.
    recordings: RefCell<HashMap<Vec<i64>, Rc<[RecordedStep]>>>,
    results: RefCell<HashMap<Numbers, LineIndex>>,
    /// By the input's index, and the flat index of its block.
    input_lines: RefCell<HashMap<(usize, u64), LineIndex>>,
}

impl LayoutRecord {
    fn find_block(&self, position: &[i64]) -> Numbers {
        self.grid_axes.iter().map(|axis| axis.map_or(0, |axis| position[axis])).collect()
    }
}

struct Invocation {
    name: Name,
    call: Py<PyAny>,
    position: Box<[i64]>,
    inputs: Box<[LineIndex]>,
}

/// Finds the call of a step that failed.
#[pyclass]
#[derive(Default)]
pub struct Invocations(Vec<Invocation>);

#[pymethods]
impl Invocations {
    fn __len__(&self) -> usize {
        self.0.len()
    }

    /// Its name, call, position and inputs.
    fn describe_invocation(
        &self,
        definitions: &Definitions,
        index: usize,
    ) -> (String, &Py<PyAny>, &[i64], &[LineIndex]) {
        let Invocation { name, call, position, inputs } = &self.0[index];
        (definitions.format_name(*name), call, position, inputs)
    }
}

impl<'py> Planner<'py> {
    #[inline(never)]
    fn import_call(&mut self, id: Id) -> PyResult<Rc<Call>> {
        let object = self.section.calls.get_object(id);
        let CallRecord { name, grid_ndim, inputs, outputs, output_names } =
            self.describer.call_method1("describe_call", (object,))?.extract()?;
        let import_input = |(group, layout): (Option<Object<'py>>, _)| {
            (group.map(|group| self.section.groups.register_object(group)), layout)
        };
        let inputs = inputs.into_iter().map(import_input).collect();
        let (recordings, results, input_lines) = Default::default();
        let call = Call {
            name,
            grid_ndim,
            inputs,
            outputs,
            output_names,
            recordings,
            results,
            input_lines,
        };
        Ok(self.section.calls.set_value(id, call))
    }

    #[inline(never)]
    pub(super) fn find_call_tile(
        &mut self,
        id: Id,
        output: usize,
        coordinates: &[i64],
    ) -> PyResult<Chunk> {
        let call = self.section.calls.find_value(id).map_or_else(|| self.import_call(id), Ok)?;
        // The position is the first along the axes that this output lacks.
        let mut position = Numbers::from_elem(0, call.grid_ndim);
        for (axis, index) in call.outputs[output].grid_axes.iter().zip(coordinates) {
            axis.inspect(|axis| position[*axis] = *index);
        }
        let earlier_result = call.results.borrow().get(&position).copied();
        let line = earlier_result.map_or_else(|| self.add_invocation(id, &call, &position), Ok)?;
        let sizes = call.outputs.iter().map(|layout| {
            count_block_elements(&layout.boundaries, &layout.find_block(&position))
                * layout.item_size
        });
        Ok(Chunk::from_result(line, sizes, output))
    }

    fn add_call_input(
        &mut self,
        id: Id,
        call: &Call,
        index: usize,
        position: &[i64],
    ) -> PyResult<LineIndex> {
        let (group, layout) = &call.inputs[index];
        let block = layout.find_block(position);
        let key = (index, flatten_coordinates(&layout.boundaries, &block));
        if let Some(line) = call.input_lines.borrow().get(&key) {
            return Ok(*line);
        }
        let line = if let Some(group) = group {
            let group = self.get_group(*group)?;
            self.add_block_step(&group, &block, true, None)?
        } else {
            let position = PyTuple::new(self.describer.py(), position)?;
            let arguments = (self.section.calls.get_object(id), index, position);
            let contents = self.describer.call_method1("encode_input_block", arguments)?;
            self.add_bytes(&contents.extract::<PyBackedBytes>()?)?
        };
        call.input_lines.borrow_mut().insert(key, line);
        Ok(line)
    }

    fn get_recording(
        &mut self,
        id: Id,
        call: &Call,
        position: &[i64],
    ) -> PyResult<Rc<[RecordedStep]>> {
        let mut lengths = Vec::new();
        for layout in call.inputs.iter().map(|(_, layout)| layout).chain(&call.outputs) {
            let pairs = layout.boundaries.iter().zip(layout.find_block(position));
            lengths.extend(pairs.map(|(axis, index)| axis.get_length(index)));
        }
        if let Some(recording) = call.recordings.borrow().get(&lengths) {
            return Ok(recording.clone());
        }
        let arguments =
            (self.section.calls.get_object(id), PyTuple::new(self.describer.py(), position)?);
        let steps: Vec<(String, String, Vec<i64>)> =
            self.describer.call_method1("record_invocation", arguments)?.extract()?;
        let steps = steps
            .into_iter()
            .map(|(prefix, template, targets)| (prefix, self.intern(&template), targets));
        Ok(call.recordings.borrow_mut().entry(lengths).or_insert(steps.collect()).clone())
    }

    fn add_invocation(&mut self, id: Id, call: &Call, position: &[i64]) -> PyResult<LineIndex> {
        let inputs =
            (0..call.inputs.len()).map(|index| self.add_call_input(id, call, index, position));
        let mut lines = inputs.collect::<PyResult<Vec<_>>>()?;
        let label = match &call.output_names {
            None => call.name.clone(),
            Some((names, output)) => {
                format!(
                    "{names} {} by {}",
                    name_tile(&call.outputs[*output].find_block(position)),
                    call.name
                )
            }
        };
        let (label_id, origin) = (self.intern(&label), self.find_origin(lines.iter().copied()));
        let name = self.definitions.borrow_mut().create_name(label_id, Detail::from_origin(origin));
        let object = self.section.calls.get_object(id).clone().unbind();
        let invocation =
            Invocation { name, call: object, position: position.into(), inputs: lines[..].into() };
        self.invocations.0.push(invocation);
        for (prefix, template, targets) in &*self.get_recording(id, call, position)? {
            let name = Name { label: self.intern(&[&**prefix, &label].concat()), ..name };
            let resolve_target = |target: &i64| {
                u64::try_from(*target).unwrap_or_else(|_| lines[!*target as usize].into())
            };
            let line =
                self.add_step(name, *template, targets.iter().map(resolve_target), origin)?;
            lines.push(line);
        }
        let result = lines[lines.len() - 1];
        call.results.borrow_mut().insert(position.into(), result);
        Ok(result)
    }
}
