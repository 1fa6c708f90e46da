//! The workload that `peers/workload.py` also runs on Ray and Dask.

use crate::graph::{Graph, count_levels};
use crate::source::{Source, mix_bits};
use anyhow::{Result, ensure};
use benchmark_kernels::statistics::BAND_COUNT;
use bytesize::ByteSize;
use clap::Args;
use serde::Serialize;
use std::num::NonZeroUsize;

const FAN_IN: usize = 4;
/// The length of the reference, in chunks.
const SLICE_COUNT: usize = 32;
const PARTITION_LEVEL_COUNT: u32 = 4;

#[derive(Clone, Debug, Args, Serialize)]
pub struct Parameters {
    /// Approximate step count: three quarters read a chunk, and the others merge.
    #[arg(long, default_value = "200000")]
    steps: NonZeroUsize,
    /// Size of a chunk: a power of two from 1KiB to 64KiB.
    #[arg(long, default_value = "64KiB")]
    input_size: ByteSize,
}

impl Parameters {
    pub fn build_graph(&self, seed: u64) -> Result<Graph> {
        let size = self.input_size.as_u64() as usize;
        ensure!(
            size.is_power_of_two() && (1 << 10..=64 << 10).contains(&size),
            "--input-size is {size} bytes, not a power of two from 1KiB to 64KiB"
        );
        let length = size / size_of::<f32>();
        let leaf_count = (self.steps.get() * 3).div_ceil(4);
        let mut graph = Graph::default();
        let reference = graph.add_shared_input(Source::Uniform {
            seed: mix_bits(seed, 0),
            length: SLICE_COUNT * length,
            minimum: 282.0,
            maximum: 292.0,
        });

        let level_count = count_levels(leaf_count, FAN_IN);
        let lower_level_count = level_count.min(PARTITION_LEVEL_COUNT);
        let partition_length = FAN_IN.pow(lower_level_count);
        let mut summaries = Vec::new();
        for start in (0..leaf_count).step_by(partition_length) {
            let add_leaf = |index: usize| {
                let source = Source::Chunk { seed: mix_bits(seed, 1), index: index as u64, length };
                let chunk = graph.add_input(source);
                let arguments = format!("leaf {} {}", index % SLICE_COUNT, length / BAND_COUNT);
                graph.add_kernel(arguments, &[chunk, reference])
            };
            let leaves: Vec<_> =
                (start..leaf_count.min(start + partition_length)).map(add_leaf).collect();
            summaries.push(graph.add_reduction("merge", &leaves, FAN_IN, lower_level_count));
            graph.end_partition();
        }
        graph.add_reduction("merge", &summaries, FAN_IN, level_count - lower_level_count);
        graph.mark_last_step_as_output();
        Ok(graph)
    }
}
