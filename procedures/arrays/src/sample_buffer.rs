//! Collects rows that arrive in any order, and returns the values in C order.

use crate::reducers::Destination;
use anyhow::Result;

/// Values are returned in batches of about this many, which stay in the cache.
const BATCH_LENGTH: usize = 8192;
/// How many columns are gathered together, so that each cache line and page is visited once.
const MIN_BATCH_COLUMNS: usize = 32;
/// Below this stride, the elements of a row share cache lines anyway.
const MIN_TRANSPOSED_STRIDE: usize = 8;

pub struct SampleBuffer {
    values: Vec<f64>,
    /// A batch is a multiple of this.
    pub line_length: usize,
    /// If above 1, element `column * stride + offset` is stored at `offset * column_count + column`.
    /// Rows with that stride are then contiguous, instead of missing the cache for each element.
    stride: usize,
}

impl SampleBuffer {
    pub fn new(length: usize, line_length: usize) -> Self {
        Self { values: vec![0.0; length], line_length: line_length.max(1), stride: 1 }
    }

    /// All rows have the same stride.
    pub fn add_row(&mut self, destination: Destination, row: &[f64]) {
        let Destination { start, stride } = destination;
        if stride >= MIN_TRANSPOSED_STRIDE && stride.is_multiple_of(self.line_length) {
            self.stride = stride;
            let start = start % stride * (self.values.len() / stride) + start / stride;
            self.values[start..start + row.len()].copy_from_slice(row);
        } else if stride == 1 {
            self.values[start..start + row.len()].copy_from_slice(row);
        } else {
            destination.update_elements(&mut self.values, row, |_, value| value);
        }
    }

    pub fn visit_batches(mut self, mut visit: impl FnMut(&mut [f64]) -> Result<()>) -> Result<()> {
        let stride = self.stride;
        if stride == 1 {
            let batch_length = BATCH_LENGTH.next_multiple_of(self.line_length);
            return self.values.chunks_mut(batch_length).try_for_each(visit);
        }
        let column_count = self.values.len() / stride;
        let width = (BATCH_LENGTH / stride).max(MIN_BATCH_COLUMNS).min(column_count);
        let mut batch = vec![0.0; width * stride];
        for first_column in (0..column_count).step_by(width) {
            let columns = first_column..column_count.min(first_column + width);
            let batch = &mut batch[..columns.len() * stride];
            // Four rows at a time, because the WebAssembly back end does not unroll loops.
            let mut row_groups = self.values.chunks_exact(4 * column_count);
            for (group, offset) in row_groups.by_ref().zip((0..).step_by(4)) {
                let [a, b, c, d] =
                    [0, 1, 2, 3].map(|n| &group[n * column_count..][columns.clone()]);
                for index in 0..columns.len() {
                    let quad = [a[index], b[index], c[index], d[index]];
                    batch[index * stride + offset..][..4].copy_from_slice(&quad);
                }
            }
            for (row, start) in row_groups.remainder().chunks(column_count).zip(stride / 4 * 4..) {
                Destination { start, stride }.update_elements(
                    batch,
                    &row[columns.clone()],
                    |_, x| x,
                );
            }
            visit(batch)?;
        }
        Ok(())
    }
}
