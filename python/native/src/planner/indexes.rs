//! Index arrays, which say which element each position of a block needs.
//!
//! An array is its first element plus a *pattern* of offsets. Blocks of one shape differ only in
//! that first element, so they share patterns, and most operations take constant time.

use crate::definitions::text::push_integers;
use foldhash::fast::FixedState;
use smallvec::SmallVec;
use std::hash::{BuildHasher, Hash, Hasher};
use std::rc::Rc;

/// One number for each axis.
pub type Numbers = SmallVec<[i64; 6]>;

#[derive(PartialEq, Eq, Hash)]
enum Offsets {
    /// `position . strides`. An axis of length 1 has stride 0.
    Affine(Numbers),
    /// In C order. It is never affine, so equal arrays have equal representations.
    Table(Vec<i64>),
}

/// A nonempty array whose first element is 0.
pub struct Pattern {
    pub shape: Numbers,
    offsets: Offsets,
    minimum: i64,
    maximum: i64,
    /// Whether it is affine, and contains every integer from `minimum` to `maximum`.
    pub is_dense: bool,
    /// The strides of an affine pattern, in JSON.
    pub strides_text: Option<String>,
    hash: u64,
}

impl PartialEq for Pattern {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash && self.shape == other.shape && self.offsets == other.offsets
    }
}

impl Eq for Pattern {}

impl Hash for Pattern {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(self.hash);
    }
}

/// Strides in C order, in elements, with 0 for an axis of length 1.
pub fn compute_strides(shape: &[i64]) -> Numbers {
    let compute_stride = |axis: usize| shape[axis + 1..].iter().product::<i64>();
    (0..shape.len()).map(|axis| if shape[axis] > 1 { compute_stride(axis) } else { 0 }).collect()
}

/// Calls `visit` with `position . strides` for each position of `shape`, in C order.
fn visit_offsets(shape: &[i64], strides: &[i64], start: i64, visit: &mut impl FnMut(i64)) {
    match (shape, strides) {
        ([length], [stride]) => (0..*length).for_each(|index| visit(start + index * stride)),
        ([length, shape @ ..], [stride, strides @ ..]) => (0..*length)
            .for_each(|index| visit_offsets(shape, strides, start + index * stride, visit)),
        _ => visit(start),
    }
}

impl Pattern {
    pub fn from_strides(shape: &[i64], strides: &[i64]) -> Rc<Self> {
        let pairs = shape.iter().zip(strides);
        let strides: Numbers =
            pairs.map(|(length, stride)| *stride * i64::from(*length > 1)).collect();
        let spans = || shape.iter().zip(&strides).map(|(length, stride)| (length - 1) * stride);
        let minimum = spans().filter(|span| *span < 0).sum();
        let maximum = spans().filter(|span| *span > 0).sum();
        let mut axes: SmallVec<[_; 6]> =
            strides.iter().map(|stride| stride.abs()).zip(shape).collect();
        axes.sort_unstable();
        let extend_range = |covered: i64, (stride, length): &(i64, &i64)| {
            (*stride <= covered).then(|| covered + stride * (**length - 1))
        };
        let is_dense = axes.iter().try_fold(1, extend_range).is_some();
        let mut text = String::new();
        push_integers(&mut text, &strides);
        let (offsets, strides_text) = (Offsets::Affine(strides), Some(text));
        let hash = FixedState::default().hash_one((shape, &offsets));
        Rc::new(Self {
            shape: shape.into(),
            offsets,
            minimum,
            maximum,
            is_dense,
            strides_text,
            hash,
        })
    }

    pub fn count_elements(&self) -> usize {
        self.shape.iter().product::<i64>() as usize
    }

    pub fn get_strides(&self) -> Option<&[i64]> {
        match &self.offsets {
            Offsets::Affine(strides) => Some(strides),
            Offsets::Table(_) => None,
        }
    }

    /// The memory that it takes beyond its fixed size.
    pub fn count_table_bytes(&self) -> usize {
        match &self.offsets {
            Offsets::Affine(_) => 0,
            Offsets::Table(offsets) => size_of_val(&offsets[..]),
        }
    }
}

/// It has no axes, or as many as the iteration space, over which it broadcasts.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Index {
    pub start: i64,
    pub pattern: Rc<Pattern>,
}

impl Index {
    /// `values` are in C order, and not empty.
    pub fn from_values(shape: &[i64], mut values: Vec<i64>) -> Self {
        let start = values[0];
        values.iter_mut().for_each(|value| *value -= start);
        let strides: Numbers =
            compute_strides(shape).iter().map(|step| values[*step as usize]).collect();
        let (mut remaining, mut is_affine) = (values.iter(), true);
        visit_offsets(shape, &strides, 0, &mut |offset| {
            is_affine &= remaining.next() == Some(&offset)
        });
        if is_affine {
            return Self { start, pattern: Pattern::from_strides(shape, &strides) };
        }
        let (minimum, maximum) =
            values.iter().fold((0, 0), |(low, high), value| (low.min(*value), high.max(*value)));
        let offsets = Offsets::Table(values);
        let hash = FixedState::default().hash_one((shape, &offsets));
        let (shape, is_dense, strides_text) = (shape.into(), false, None);
        let pattern = Pattern { shape, offsets, minimum, maximum, is_dense, strides_text, hash };
        Self { start, pattern: Rc::new(pattern) }
    }

    /// The flat position of each element of an array of `shape` in C order.
    pub fn from_shape(shape: &[i64]) -> Self {
        Self { start: 0, pattern: Pattern::from_strides(shape, &compute_strides(shape)) }
    }

    pub fn with_start(&self, start: i64) -> Self {
        Self { start, pattern: self.pattern.clone() }
    }

    pub fn get_minimum(&self) -> i64 {
        self.start + self.pattern.minimum
    }

    pub fn get_maximum(&self) -> i64 {
        self.start + self.pattern.maximum
    }

    /// Calls `visit` with each element of the array broadcast to `shape`, in C order. An axis that
    /// has length 1 in `shape` is read at index 0.
    pub fn visit_values(&self, shape: &[i64], mut visit: impl FnMut(i64)) {
        let mut strides = match &self.pattern.offsets {
            Offsets::Affine(strides) => strides.clone(),
            Offsets::Table(_) => compute_strides(&self.pattern.shape),
        };
        strides.resize(shape.len(), 0);
        match &self.pattern.offsets {
            Offsets::Affine(_) => visit_offsets(shape, &strides, self.start, &mut visit),
            Offsets::Table(offsets) => visit_offsets(shape, &strides, 0, &mut |at| {
                visit(self.start + offsets[at as usize])
            }),
        }
    }

    pub fn list_values(&self, shape: &[i64]) -> Vec<i64> {
        let mut values = Vec::with_capacity(shape.iter().product::<i64>() as usize);
        self.visit_values(shape, |value| values.push(value));
        values
    }

    /// The array's shape, with length 1 on the axes along which it is constant.
    pub fn find_varying_shape(&self) -> Numbers {
        let shape = &self.pattern.shape;
        let is_varying = |axis: usize| match &self.pattern.offsets {
            Offsets::Affine(strides) => strides[axis] != 0,
            Offsets::Table(offsets) => {
                let row_length = shape[axis + 1..].iter().product::<i64>() as usize;
                let mut groups = offsets.chunks(row_length * shape[axis] as usize);
                groups.any(|rows| rows[row_length..] != rows[..rows.len() - row_length])
            }
        };
        (0..shape.len()).map(|axis| if is_varying(axis) { shape[axis] } else { 1 }).collect()
    }

    /// The element at `position`.
    pub fn get_value(&self, position: impl Iterator<Item = i64>) -> i64 {
        match &self.pattern.offsets {
            Offsets::Affine(strides) => {
                self.start + position.zip(strides).map(|(at, stride)| at * stride).sum::<i64>()
            }
            Offsets::Table(offsets) => {
                let pairs = position.zip(&self.pattern.shape);
                let flat_index = pairs.fold(0, |flat, (at, length)| match length {
                    1 => flat,
                    _ => flat * length + at,
                });
                self.start + offsets[flat_index as usize]
            }
        }
    }

    /// Those of `indexes` that [`Self::gather_values`] reads, with their axes.
    pub fn select_used<'a>(
        &self,
        indexes: &'a [Index],
    ) -> impl Iterator<Item = (usize, &'a Index)> {
        indexes.iter().enumerate().filter(|(axis, _)| self.pattern.shape[*axis] != 1)
    }

    /// NumPy's `self[indexes]`, where `self` may have been broadcast along any axis.
    pub fn gather_values(&self, indexes: &[Index]) -> Self {
        let mut shape = Numbers::new();
        for (_, index) in self.select_used(indexes) {
            shape.resize(shape.len().max(index.pattern.shape.len()), 1);
            shape
                .iter_mut()
                .zip(&index.pattern.shape)
                .for_each(|(own, other)| *own = *other.max(own));
        }
        let own_strides = match &self.pattern.offsets {
            Offsets::Affine(strides) => strides.clone(),
            Offsets::Table(_) => compute_strides(&self.pattern.shape),
        };
        let compose_strides = || {
            self.pattern.get_strides()?;
            let mut strides = Numbers::from_elem(0, shape.len());
            for (axis, index) in self.select_used(indexes) {
                let pairs = strides.iter_mut().zip(index.pattern.get_strides()?);
                pairs.for_each(|(sum, stride)| *sum += stride * own_strides[axis]);
            }
            Some(strides)
        };
        if let Some(strides) = compose_strides() {
            let start = self.get_value(indexes.iter().map(|index| index.start));
            return Self { start, pattern: Pattern::from_strides(&shape, &strides) };
        }
        let mut values = vec![0; shape.iter().product::<i64>() as usize];
        for (axis, index) in self.select_used(indexes) {
            let mut position = 0;
            index.visit_values(&shape, |value| {
                values[position] += value * own_strides[axis];
                position += 1;
            });
        }
        values.iter_mut().for_each(|value| match &self.pattern.offsets {
            Offsets::Affine(_) => *value += self.start,
            Offsets::Table(offsets) => *value = self.start + offsets[*value as usize],
        });
        Self::from_values(&shape, values)
    }
}
