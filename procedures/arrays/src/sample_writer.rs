//! Outputs that need every sample: copies, and functions of lines.

use crate::element::ElementType;
use crate::lines::LineFunction;
use crate::quantiles::Scratch;
use crate::reducers::Destination;
use crate::sample_buffer::{Batch, SampleBuffer};
use anyhow::Result;
use std::io::Write;

/// Holds the samples of one *segment*: consecutive results that are complete before the next start.
pub struct SampleWriter {
    samples: SampleBuffer,
    segment_length: usize,
    /// `None` for a copy.
    function: Option<LineFunction>,
    dtype: ElementType,
    doubles: Vec<f64>,
    results: Vec<f64>,
    bytes: Vec<u8>,
    scratch: Scratch,
}

impl SampleWriter {
    pub fn new(
        function: Option<LineFunction>,
        dtype: ElementType,
        segment_length: usize,
        sample_count: usize,
    ) -> Self {
        let samples = SampleBuffer::new(segment_length * sample_count, sample_count);
        let (doubles, results, bytes, scratch) = Default::default();
        Self { samples, segment_length, function, dtype, doubles, results, bytes, scratch }
    }

    pub fn add_row(&mut self, destination: Destination, sample: Destination, row: &[f64]) {
        let line_length = self.samples.line_length;
        let start = destination.start % self.segment_length * line_length + sample.start;
        let stride = destination.stride * line_length + sample.stride;
        self.samples.add_row(Destination { start, stride }, row);
    }

    pub fn write_segment(&mut self, output: &mut dyn Write) -> Result<()> {
        let Self { samples, function, dtype, doubles, results, bytes, scratch, .. } = self;
        let line_length = samples.line_length;
        samples.visit_batches(|batch| {
            let mut values = match batch {
                Batch::Singles(singles) if function.is_none() && *dtype == ElementType::Float32 => {
                    return Ok(output.write_all(singles)?);
                }
                Batch::Singles(singles) => {
                    doubles.resize(singles.len() / size_of::<f32>(), 0.0);
                    ElementType::Float32.decode_run(singles, doubles);
                    &mut doubles[..]
                }
                Batch::Doubles(values) => values,
            };
            if let Some(function) = function {
                results.clear();
                function.append_results(values, line_length, results, scratch);
                values = results;
            }
            bytes.resize(values.len() * dtype.get_size(), 0);
            dtype.encode_values(values, bytes)?;
            Ok(output.write_all(bytes)?)
        })
    }
}
