//! Collects rows that arrive in any order, and returns the values in C order.

use crate::element::{ElementType, narrow_floats};
use crate::reducers::Destination;
use anyhow::Result;
use wide::f32x4;

/// Values are returned in batches of about this many, which stay in the cache.
const BATCH_LENGTH: usize = 8192;
/// How many columns are gathered together, so that each cache line and page is visited once.
const MIN_BATCH_COLUMNS: usize = 32;
/// Below this stride, the elements of a row share cache lines anyway.
const MIN_TRANSPOSED_STRIDE: usize = 8;
/// A buffer of this length exceeds the cache, so it holds `f32` for as long as that loses nothing.
const MIN_NARROWED_LENGTH: usize = 1 << 17;

pub enum Batch<'a> {
    /// Little-endian `f32`.
    Singles(&'a [u8]),
    Doubles(&'a mut [f64]),
}

enum Storage {
    /// The values, and the row that is being added.
    Singles(Plane<f32>, Vec<f32>),
    Doubles(Plane<f64>),
}

pub struct SampleBuffer {
    storage: Storage,
    /// A batch is a multiple of this.
    pub line_length: usize,
}

impl SampleBuffer {
    pub fn new(length: usize, line_length: usize) -> Self {
        let storage = match length {
            MIN_NARROWED_LENGTH.. => Storage::Singles(Plane::new(length), Vec::new()),
            _ => Storage::Doubles(Plane::new(length)),
        };
        Self { storage, line_length: line_length.max(1) }
    }

    /// All rows have the same stride.
    pub fn add_row(&mut self, destination: Destination, row: &[f64]) {
        match &mut self.storage {
            Storage::Singles(plane, singles) => {
                singles.resize(row.len(), 0.0);
                if narrow_floats(row, singles) {
                    return plane.add_row(destination, singles, self.line_length);
                }
                let mut doubles = Plane { stride: plane.stride, ..Plane::new(plane.values.len()) };
                ElementType::Float32
                    .decode_run(bytemuck::cast_slice(&plane.values), &mut doubles.values);
                self.storage = Storage::Doubles(doubles);
                self.add_row(destination, row);
            }
            Storage::Doubles(plane) => plane.add_row(destination, row, self.line_length),
        }
    }

    /// Afterwards the buffer can be filled again.
    pub fn visit_batches(&mut self, mut visit: impl FnMut(Batch<'_>) -> Result<()>) -> Result<()> {
        match &mut self.storage {
            Storage::Singles(plane, _) => plane.visit_batches(self.line_length, |batch| {
                visit(Batch::Singles(bytemuck::cast_slice(batch)))
            }),
            Storage::Doubles(plane) => {
                plane.visit_batches(self.line_length, |batch| visit(Batch::Doubles(batch)))
            }
        }
    }
}

trait Sample: Copy + Default {
    fn transpose_square(rows: [[Self; 4]; 4]) -> [[Self; 4]; 4];
}

impl Sample for f32 {
    #[inline(always)]
    fn transpose_square(rows: [[Self; 4]; 4]) -> [[Self; 4]; 4] {
        bytemuck::cast(f32x4::transpose(bytemuck::cast(rows)))
    }
}

impl Sample for f64 {
    #[inline(always)]
    fn transpose_square([a, b, c, d]: [[Self; 4]; 4]) -> [[Self; 4]; 4] {
        std::array::from_fn(|column| [a[column], b[column], c[column], d[column]])
    }
}

struct Plane<T> {
    values: Vec<T>,
    /// If above 1, element `column * stride + offset` is stored at `offset * column_count + column`.
    /// Rows with that stride are then contiguous, instead of missing the cache for each element.
    stride: usize,
    batch: Vec<T>,
}

impl<T: Sample> Plane<T> {
    fn new(length: usize) -> Self {
        Self { values: vec![T::default(); length], stride: 1, batch: Vec::new() }
    }

    fn add_row(
        &mut self,
        Destination { start, stride }: Destination,
        row: &[T],
        line_length: usize,
    ) {
        if stride >= MIN_TRANSPOSED_STRIDE && stride.is_multiple_of(line_length) {
            self.stride = stride;
            let start = start % stride * (self.values.len() / stride) + start / stride;
            self.values[start..start + row.len()].copy_from_slice(row);
        } else if stride <= 1 {
            self.values[start..start + row.len()].copy_from_slice(row);
        } else {
            let elements = self.values[start..].iter_mut().step_by(stride);
            elements.zip(row).for_each(|(element, value)| *element = *value);
        }
    }

    fn visit_batches(
        &mut self,
        line_length: usize,
        mut visit: impl FnMut(&mut [T]) -> Result<()>,
    ) -> Result<()> {
        let stride = self.stride;
        if stride == 1 {
            return self
                .values
                .chunks_mut(BATCH_LENGTH.next_multiple_of(line_length))
                .try_for_each(visit);
        }
        let column_count = self.values.len() / stride;
        let width =
            (BATCH_LENGTH / stride).max(MIN_BATCH_COLUMNS).next_multiple_of(4).min(column_count);
        self.batch.resize(width * stride, T::default());
        for first_column in (0..column_count).step_by(width) {
            let columns = first_column..column_count.min(first_column + width);
            let batch = &mut self.batch[..columns.len() * stride];
            // The last four rows may overlap the previous ones.
            for offset in (0..stride).step_by(4).map(|offset| offset.min(stride - 4)) {
                let get_row = |index: usize| {
                    self.values[(offset + index) * column_count..][columns.clone()].as_chunks::<4>()
                };
                let [a, b, c, d] = [get_row(0), get_row(1), get_row(2), get_row(3)];
                let mut start = offset;
                let mut append_quad = |quad: [T; 4]| {
                    *batch[start..].first_chunk_mut().expect("the column is in range") = quad;
                    start += stride;
                };
                for index in 0..a.0.len() {
                    let quads =
                        T::transpose_square([a.0[index], b.0[index], c.0[index], d.0[index]]);
                    quads.into_iter().for_each(&mut append_quad);
                }
                (0..a.1.len()).for_each(|index| {
                    append_quad([a.1[index], b.1[index], c.1[index], d.1[index]])
                });
            }
            visit(batch)?;
        }
        Ok(())
    }
}
