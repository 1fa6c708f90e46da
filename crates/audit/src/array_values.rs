//! Compares two results of Python's lazy arrays, each a tree of tiles and `metadata.json`.

use crate::receipt::get_argument_name;
use hashfold_model::{Graph, StepIndex};
use serde::Deserialize;
use serde_json::Value;
use std::collections::BTreeMap;
use std::ops::Range;

pub const METADATA_NAME: &str = "metadata.json";
/// A tile's name continues with its index on each axis, each after a period.
const TILE_PREFIX: &str = "tile";
const MAX_DIMENSION_COUNT: usize = 32;

#[derive(Deserialize)]
struct Coordinate {
    dims: Vec<String>,
    /// Empty for a large coordinate, whose values are another entry of the tree.
    #[serde(default)]
    values: Vec<Value>,
}

#[derive(Deserialize)]
pub struct ArrayMetadata {
    pub dims: Vec<String>,
    pub shape: Vec<u32>,
    dtype: String,
    tile_lengths: Vec<Vec<u32>>,
    coords: BTreeMap<String, Coordinate>,
    /// Every field but `tile_lengths`.
    #[serde(skip)]
    untiled_fields: serde_json::Map<String, Value>,
}

/// Returns how two little-endian elements with different bytes differ. `None` if both are NaN.
type Comparator = fn([&[u8]; 2]) -> Option<ElementChange>;

enum ElementChange {
    /// The absolute difference.
    Difference(f64),
    /// Exactly one element is NaN.
    Nan,
}

fn compare_floats([first, second]: [f64; 2]) -> Option<ElementChange> {
    match (first.is_nan(), second.is_nan()) {
        (true, true) => None,
        (false, false) => Some(ElementChange::Difference((first - second).abs())),
        _ => Some(ElementChange::Nan),
    }
}

/// It subtracts before it rounds, since neighboring 64-bit integers convert to the same `f64`.
fn compare_integers([first, second]: [i128; 2]) -> Option<ElementChange> {
    Some(ElementChange::Difference(first.abs_diff(second) as f64))
}

impl ArrayMetadata {
    /// `None` unless `bytes` describe an array of numbers.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut metadata: Self = serde_json::from_slice(bytes).ok()?;
        metadata.untiled_fields = serde_json::from_slice(bytes).ok()?;
        metadata.untiled_fields.remove("tile_lengths");
        let sums = metadata
            .tile_lengths
            .iter()
            .map(|axis| axis.iter().copied().map(u64::from).sum::<u64>());
        let is_valid = sums.eq(metadata.shape.iter().copied().map(u64::from))
            && metadata.dims.len() == metadata.shape.len()
            && metadata.dims.len() <= MAX_DIMENSION_COUNT;
        (is_valid && metadata.find_comparator().is_some()).then_some(metadata)
    }

    /// With the size of an element.
    fn find_comparator(&self) -> Option<(usize, Comparator)> {
        macro_rules! create_comparator {
            ($type:ty, $compare:ident) => {
                (size_of::<$type>(), |elements| {
                    $compare(elements.map(|bytes| {
                        <$type>::from_le_bytes(bytes.try_into().expect("one element")).into()
                    }))
                })
            };
        }
        Some(match &*self.dtype {
            "float64" => create_comparator!(f64, compare_floats),
            "float32" => create_comparator!(f32, compare_floats),
            "int64" => create_comparator!(i64, compare_integers),
            "int32" => create_comparator!(i32, compare_integers),
            "int16" => create_comparator!(i16, compare_integers),
            "int8" => create_comparator!(i8, compare_integers),
            "uint64" => create_comparator!(u64, compare_integers),
            "uint32" => create_comparator!(u32, compare_integers),
            "uint16" => create_comparator!(u16, compare_integers),
            "uint8" | "bool" => create_comparator!(u8, compare_integers),
            _ => return None,
        })
    }

    fn get_labels(&self, axis: usize) -> &[Value] {
        let coordinate =
            self.coords.get(&self.dims[axis]).filter(|item| item.dims == self.dims[axis..=axis]);
        coordinate.map_or(&[], |coordinate| &coordinate.values)
    }

    /// The coordinate at `index` of `axis`, or else the index.
    pub fn format_label(&self, axis: usize, index: u32) -> String {
        match self.get_labels(axis).get(index as usize) {
            Some(Value::String(text)) => text.clone(),
            Some(value) => value.to_string(),
            None => index.to_string(),
        }
    }
}

/// The steps that yield the tiles of `step`. Empty unless it also has an array's metadata.
pub fn list_tile_steps(graph: &Graph, step: StepIndex) -> Vec<StepIndex> {
    let (mut tile_steps, mut has_metadata) = (Vec::new(), false);
    for (index, edge) in graph.get_edges(step).iter().enumerate() {
        let path = get_argument_name(graph.get_operation(step), index);
        let name = path.rsplit('/').next().unwrap_or(path);
        let mut components = name.split('.');
        if name == METADATA_NAME {
            has_metadata = true;
        } else if components.next() == Some(TILE_PREFIX)
            && components.all(|index| index.parse::<u32>().is_ok())
        {
            tile_steps.extend(edge.is_thunk().then(|| edge.get_target()));
        }
    }
    if has_metadata { tile_steps } else { Vec::new() }
}

/// A range of one axis that lies within one tile of each array.
#[derive(Clone)]
struct Segment {
    range: Range<u32>,
    /// The index and the range of each array's tile.
    tiles: [(usize, Range<u32>); 2],
}

fn list_segments(lengths: [&[u32]; 2]) -> Vec<Segment> {
    let (mut segments, mut tiles) = (Vec::new(), [(0, 0..0), (0, 0..0)]);
    while let (Some(first), Some(second)) = (lengths[0].get(tiles[0].0), lengths[1].get(tiles[1].0))
    {
        tiles[0].1.end = tiles[0].1.start + first;
        tiles[1].1.end = tiles[1].1.start + second;
        let range = tiles[0].1.start.max(tiles[1].1.start)..tiles[0].1.end.min(tiles[1].1.end);
        let end = range.end;
        segments.extend((!range.is_empty()).then(|| Segment { range, tiles: tiles.clone() }));
        for (index, tile) in tiles.iter_mut().filter(|(_, tile)| tile.end == end) {
            (*index, tile.start) = (*index + 1, end);
        }
    }
    segments
}

/// The part that one tile of each array has in common.
pub struct Overlap(Vec<Segment>);

impl Overlap {
    pub fn get_tile_names(&self) -> [String; 2] {
        let append_index = |side: usize| {
            move |name, segment: &Segment| format!("{name}.{}", segment.tiles[side].0)
        };
        [0, 1].map(|side| self.0.iter().fold(TILE_PREFIX.to_owned(), append_index(side)))
    }

    /// Whether both tiles cover the same elements.
    pub fn is_aligned(&self) -> bool {
        self.0.iter().all(|segment| segment.tiles[0].1 == segment.tiles[1].1)
    }
}

/// The differences among the elements that both arrays have.
pub struct ArrayComparison {
    pub arrays: [ArrayMetadata; 2],
    pub changed_count: u64,
    /// The changed elements that are NaN in one array. `max_difference` is over the others.
    pub nan_change_count: u64,
    pub max_difference: f64,
    /// For each axis, the first and the last index of a changed element. Empty without any.
    pub bounds: Vec<(u32, u32)>,
}

impl ArrayComparison {
    /// `None` unless equal indexes mean the same in both, as after an append.
    pub fn new(arrays: [ArrayMetadata; 2]) -> Option<Self> {
        let [first, second] = &arrays;
        let has_same_labels =
            |axis| first.get_labels(axis).iter().zip(second.get_labels(axis)).all(|(a, b)| a == b);
        let is_comparable = first.dims == second.dims
            && first.dtype == second.dtype
            && (0..first.dims.len()).all(has_same_labels);
        is_comparable.then_some(Self {
            arrays,
            changed_count: 0,
            nan_change_count: 0,
            max_difference: 0.0,
            bounds: Vec::new(),
        })
    }

    /// Whether the arrays differ at most in their tiling. Call it after every overlap was compared.
    pub fn is_equal(&self) -> bool {
        self.changed_count == 0 && self.arrays[0].untiled_fields == self.arrays[1].untiled_fields
    }

    pub fn iterate_overlaps(&self) -> impl Iterator<Item = Overlap> + Send + use<> {
        let [first, second] = &self.arrays;
        let pairs = first.tile_lengths.iter().zip(&second.tile_lengths);
        let axes = Vec::from_iter(pairs.map(|(first, second)| list_segments([first, second])));
        let count = axes.iter().fold(1, |count: usize, axis| count.saturating_mul(axis.len()));
        (0..count).map(move |mut number| {
            let select_segment = |axis: &Vec<Segment>| {
                let index = number % axis.len();
                number /= axis.len();
                axis[index].clone()
            };
            Overlap(axes.iter().map(select_segment).collect())
        })
    }

    /// Returns false if one of `tiles` lacks the size that its metadata states.
    pub fn compare_tiles(&mut self, Overlap(segments): &Overlap, tiles: [&[u8]; 2]) -> bool {
        let (size, compare) = self.arrays[0].find_comparator().expect("the metadata is valid");
        let has_size = |side: usize| {
            segments
                .iter()
                .try_fold(size, |size, segment| size.checked_mul(segment.tiles[side].1.len()))
                == Some(tiles[side].len())
        };
        if !has_size(0) || !has_size(1) {
            return false;
        }
        let mut indexes = Vec::from_iter(segments.iter().map(|segment| segment.range.start));
        loop {
            let [first, second] = [0, 1].map(|side| {
                let ranges = segments.iter().map(|segment| &segment.tiles[side].1).zip(&indexes);
                let offset = ranges.fold(0, |offset, (range, index)| {
                    offset * range.len() + (index - range.start) as usize
                });
                &tiles[side][offset * size..][..size]
            });
            if first != second
                && let Some(change) = compare([first, second])
            {
                self.record_change(&indexes, change);
            }
            let Some(axis) =
                (0..indexes.len()).rfind(|axis| indexes[*axis] + 1 < segments[*axis].range.end)
            else {
                return true;
            };
            indexes[axis] += 1;
            (axis + 1..indexes.len()).for_each(|axis| indexes[axis] = segments[axis].range.start);
        }
    }

    fn record_change(&mut self, indexes: &[u32], change: ElementChange) {
        if self.changed_count == 0 {
            self.bounds = indexes.iter().map(|index| (*index, *index)).collect();
        }
        self.changed_count += 1;
        match change {
            // JSON has no infinity.
            ElementChange::Difference(difference) => {
                self.max_difference = self.max_difference.max(difference).min(f64::MAX)
            }
            ElementChange::Nan => self.nan_change_count += 1,
        }
        for ((first, last), index) in self.bounds.iter_mut().zip(indexes) {
            (*first, *last) = (*index.min(first), *index.max(last));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    fn create_metadata(tile_lengths: [&[u32]; 2], years: &[u32]) -> ArrayMetadata {
        let shape = tile_lengths.map(|axis| axis.iter().sum::<u32>());
        let coords = json!({"year": {"dims": ["year"], "values": years}});
        let metadata = json!({"dims": ["year", "x"], "shape": shape, "dtype": "uint8", "tile_lengths": tile_lengths, "coords": coords});
        ArrayMetadata::decode(metadata.to_string().as_bytes()).unwrap()
    }

    #[test]
    fn arrays_with_other_tiles_are_compared_where_both_have_elements() {
        let create_first = || create_metadata([&[2], &[2, 1]], &[2008, 2009]);
        assert!(
            ArrayComparison::new([create_first(), create_metadata([&[2], &[3]], &[2009, 2010])])
                .is_none()
        );
        let second = create_metadata([&[1, 2], &[3]], &[2008, 2009, 2010]);
        let mut comparison = ArrayComparison::new([create_first(), second]).unwrap();
        let tiles = [
            BTreeMap::from([("tile.0.0", &[1, 2, 4, 5][..]), ("tile.0.1", &[3, 6])]),
            BTreeMap::from([("tile.0.0", &[1, 2, 3][..]), ("tile.1.0", &[4, 9, 7, 0, 0, 0])]),
        ];
        for overlap in comparison.iterate_overlaps() {
            let names = overlap.get_tile_names();
            assert!(
                comparison.compare_tiles(&overlap, [0, 1].map(|side| tiles[side][&*names[side]]))
            );
        }
        assert_eq!((comparison.changed_count, comparison.max_difference), (2, 4.0));
        assert_eq!(comparison.bounds, [(1, 1), (1, 2)]);
    }

    /// Returns `changed_count`, `nan_change_count` and `max_difference` for two arrays of one tile.
    fn compare_elements(dtype: &str, elements: [&[[u8; 8]]; 2]) -> (u64, u64, f64) {
        let length = elements[0].len();
        let metadata = json!({"dims": ["x"], "shape": [length], "dtype": dtype, "tile_lengths": [[length]], "coords": {}});
        let arrays =
            [(); 2].map(|()| ArrayMetadata::decode(metadata.to_string().as_bytes()).unwrap());
        let mut comparison = ArrayComparison::new(arrays).unwrap();
        let overlap = comparison.iterate_overlaps().next().unwrap();
        assert!(comparison.compare_tiles(&overlap, elements.map(<[_]>::as_flattened)));
        (comparison.changed_count, comparison.nan_change_count, comparison.max_difference)
    }

    #[test]
    fn large_integers_are_subtracted_exactly() {
        let [first, second] = [1i64 << 60, (1 << 60) + 3].map(|value| [value.to_le_bytes()]);
        assert_eq!(compare_elements("int64", [&first, &second]), (1, 0, 3.0));
    }

    #[test]
    fn elements_that_are_nan_in_one_array_are_counted() {
        let first = [f64::NAN, f64::NAN, 1.0, 2.0].map(f64::to_le_bytes);
        let second = [-f64::NAN, 7.0, f64::NAN, 2.5].map(f64::to_le_bytes);
        assert_eq!(compare_elements("float64", [&first, &second]), (3, 2, 0.5));
    }
}
