//! The records that `python/hashfold/arrays/planning/descriptions.py` writes and documents.

use super::boundaries::{Boundaries, Integers};
use super::indexes::Index;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;

pub type Object<'py> = Bound<'py, PyAny>;

/// A NumPy array of indexes.
pub struct Key(pub Index);

impl FromPyObject<'_, '_> for Key {
    type Error = PyErr;

    fn extract(array: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        let shape: Vec<i64> = array.getattr(pyo3::intern!(array.py(), "shape"))?.extract()?;
        Ok(Self(Index::from_values(&shape, array.extract::<Integers>()?.0)))
    }
}

#[derive(FromPyObject, PartialEq, Eq, Hash)]
pub struct EncodingRecord {
    pub prefix: String,
    pub suffix: String,
    pub item_size: u64,
    pub has_codecs: bool,
    pub is_extended: bool,
}

#[derive(FromPyObject)]
pub struct ElementwiseRecord<'py> {
    pub operands: Vec<(Object<'py>, Option<Vec<bool>>)>,
    pub instruction: Option<(String, String)>,
    pub table: Option<PyBackedBytes>,
}

#[derive(FromPyObject)]
pub struct ConstantRecord {
    pub shape: Vec<i64>,
    pub contents: PyBackedBytes,
    pub encoding: EncodingRecord,
}

#[derive(FromPyObject)]
pub struct ReadRecord<'py> {
    pub encoding: EncodingRecord,
    pub boundaries: Vec<Boundaries>,
    pub casts_to_bool: bool,
    pub chunks: (String, Object<'py>),
}

#[derive(FromPyObject)]
pub struct GroupingRecord {
    pub label_axes: Vec<usize>,
    pub labels: Option<Key>,
    pub group_count: i64,
    pub sections: SectionsRecord,
}

#[derive(FromPyObject)]
pub struct SectionsRecord {
    pub block_ids: Integers,
    pub tiles: Integers,
    pub starts: Integers,
    pub stops: Integers,
    pub is_final: Integers,
}

#[derive(FromPyObject)]
pub struct GroupRecord<'py> {
    pub members: Vec<(Vec<Boundaries>, u64)>,
    pub results: Vec<Object<'py>>,
    pub boundaries: Vec<Boundaries>,
    pub axes: Vec<usize>,
    pub overlap: Option<i64>,
    pub outputs: String,
    pub is_extended: bool,
    pub label: String,
    pub output_names: Option<String>,
    pub grouping: Option<GroupingRecord>,
}

#[derive(FromPyObject)]
pub struct LayoutRecord {
    #[pyo3(attribute("dtype"), from_py_with = get_item_size)]
    pub item_size: u64,
    pub boundaries: Vec<Boundaries>,
    pub grid_axes: Vec<Option<usize>>,
}

fn get_item_size(dtype: &Object<'_>) -> PyResult<u64> {
    dtype.getattr("itemsize")?.extract()
}

#[derive(FromPyObject)]
pub struct CallRecord<'py> {
    pub name: String,
    pub grid_ndim: usize,
    pub inputs: Vec<(Option<Object<'py>>, LayoutRecord)>,
    pub outputs: Vec<LayoutRecord>,
    pub output_names: Option<(String, usize)>,
}

#[derive(FromPyObject)]
pub struct RootRecord<'py> {
    pub expression: Object<'py>,
    pub tile_counts: Vec<i64>,
    pub tree: Option<(String, Vec<(String, PyBackedBytes)>)>,
}
