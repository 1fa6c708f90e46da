//! Partitions of an axis, as in `python/hashfold/arrays/expressions/blocks.py`.

use super::indexes::Numbers;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use std::ops::Range;

/// The elements of a NumPy array of indexes, in C order.
pub struct Integers(pub Vec<i64>);

impl FromPyObject<'_, '_> for Integers {
    type Error = PyErr;

    fn extract(array: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        let python = array.py();
        let array =
            array.call_method1(pyo3::intern!(python, "astype"), (pyo3::intern!(python, "<i8"),))?;
        let bytes: PyBackedBytes =
            array.call_method0(pyo3::intern!(python, "tobytes"))?.extract()?;
        Ok(Self(bytes.as_chunks().0.iter().copied().map(i64::from_le_bytes).collect()))
    }
}

/// The increasing start indexes of an axis's blocks, followed by its end.
pub enum Boundaries {
    /// Only the last block may be shorter than `block_length`.
    Regular {
        block_length: i64,
        count: i64,
        end: i64,
    },
    Irregular(Vec<i64>),
}

impl FromPyObject<'_, '_> for Boundaries {
    type Error = PyErr;

    fn extract(array: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        let Integers(values) = array.extract()?;
        if let [0, block_length @ (1..), ..] = values[..]
            && let [ref starts @ .., end] = values[..]
            && (0..).zip(starts).all(|(index, start)| *start == index * block_length)
            && end <= block_length * starts.len() as i64
        {
            return Ok(Self::Regular { block_length, count: starts.len() as i64, end });
        }
        Ok(Self::Irregular(values))
    }
}

impl Boundaries {
    pub fn count_blocks(&self) -> i64 {
        match self {
            Self::Regular { count, .. } => *count,
            Self::Irregular(values) => values.len() as i64 - 1,
        }
    }

    pub fn get_range(&self, block: i64) -> Range<i64> {
        match self {
            Self::Regular { block_length, end, .. } => {
                block * block_length..*end.min(&((block + 1) * block_length))
            }
            Self::Irregular(values) => values[block as usize]..values[block as usize + 1],
        }
    }

    pub fn get_length(&self, block: i64) -> i64 {
        let range = self.get_range(block);
        range.end - range.start
    }

    pub fn find_block(&self, index: i64) -> i64 {
        match self {
            Self::Regular { block_length, .. } if index < *block_length => 0,
            Self::Regular { block_length, .. } => index / block_length,
            Self::Irregular(values) => values.partition_point(|start| *start <= index) as i64 - 1,
        }
    }
}

/// The index of the block at `coordinates` in C order.
pub fn flatten_coordinates(grid: &[Boundaries], coordinates: &[i64]) -> u64 {
    grid.iter().zip(coordinates).fold(0, |flat, (axis, index)| flat * axis.count_blocks() + index)
        as u64
}

pub fn count_block_elements(grid: &[Boundaries], coordinates: &[i64]) -> u64 {
    grid.iter().zip(coordinates).map(|(axis, index)| axis.get_length(*index) as u64).product()
}

/// Calls `visit` with each element of the Cartesian product of `ranges`, in C order.
pub fn visit_product(
    ranges: &[Range<i64>],
    mut visit: impl FnMut(&[i64]) -> PyResult<()>,
) -> PyResult<()> {
    if ranges.iter().any(Range::is_empty) {
        return Ok(());
    }
    let mut position: Numbers = ranges.iter().map(|range| range.start).collect();
    loop {
        visit(&position)?;
        let Some(axis) = (0..ranges.len()).rfind(|axis| position[*axis] + 1 < ranges[*axis].end)
        else {
            return Ok(());
        };
        position[axis] += 1;
        (axis + 1..ranges.len()).for_each(|later| position[later] = ranges[later].start);
    }
}
