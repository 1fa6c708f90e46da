//! The index of each result's first minimum. Samples and partial reductions arrive in order.

use crate::partial::{Decoder, encode_plane};
use crate::reducers::Destination;
use anyhow::Result;
use wide::f64x4;

pub struct Positions {
    /// Of `sign * value`. NaN until there is another value.
    minima: Vec<f64>,
    indexes: Vec<f64>,
    sign: f64,
    /// The number of samples of each result.
    sample_count: f64,
}

impl Positions {
    pub fn new(sign: f64, length: usize, sample_count: usize) -> Self {
        let (minima, indexes) = (vec![f64::NAN; length], vec![0.0; length]);
        Self { minima, indexes, sign, sample_count: sample_count as f64 }
    }

    fn add_sample(&mut self, result: usize, value: f64, index: f64) {
        if value < self.minima[result] || self.minima[result].is_nan() {
            (self.minima[result], self.indexes[result]) = (value, index);
        }
    }

    pub fn add_row(&mut self, destination: Destination, sample: Destination, row: &[f64]) {
        let Destination { start, stride } = destination;
        let groups = if stride == 1 { row.as_chunks::<4>().0 } else { &[] };
        let [minima, indexes] = [&mut self.minima, &mut self.indexes]
            .map(|plane| plane[start..].as_chunks_mut::<4>().0);
        for ((minimum, index), group) in minima.iter_mut().zip(indexes).zip(groups) {
            let (old, new) = (f64x4::from_array(*minimum), f64x4::from_array(*group) * self.sign);
            let is_replaced = new.simd_lt(old) | old.is_nan();
            *minimum = is_replaced.select(new, old).to_array();
            *index = is_replaced
                .select(f64x4::splat(sample.start as f64), f64x4::from_array(*index))
                .to_array();
        }
        for (offset, value) in row.iter().enumerate().skip(groups.len() * 4) {
            let index = sample.start + offset * sample.stride;
            self.add_sample(start + offset * stride, self.sign * value, index as f64);
        }
    }

    pub fn encode_partial(&self, bytes: &mut Vec<u8>) {
        encode_plane(&[self.sample_count], bytes);
        encode_plane(&self.minima, bytes);
        encode_plane(&self.indexes, bytes);
    }

    pub fn merge_partial(&mut self, partial: &mut Decoder<'_>) -> Result<()> {
        let (offset, length) = (self.sample_count, self.minima.len());
        partial.visit_plane(1, false, |_, counts| self.sample_count += counts[0])?;
        let mut minima = Vec::with_capacity(length);
        partial.visit_plane(length, false, |_, values| minima.extend(values))?;
        partial.visit_plane(length, false, |start, indexes| {
            for (result, index) in (start..).zip(indexes) {
                self.add_sample(result, minima[result], offset + index);
            }
        })
    }

    /// NumPy skips NaN by replacing it with infinity. A result without another value is NaN.
    pub fn into_indexes(self) -> Vec<f64> {
        let select_index = |(minimum, index): (f64, f64)| match minimum {
            f64::INFINITY => 0.0,
            _ if minimum.is_nan() => f64::NAN,
            _ => index,
        };
        self.minima.into_iter().zip(self.indexes).map(select_index).collect()
    }
}
