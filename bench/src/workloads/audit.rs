//! A nightly audit of up to 2,000 series of snapshots.
//!
//! Each snapshot is decoded and regridded. The first third of a series is its baseline period,
//! whose mean is the climatology. The anomaly step then reads the packed snapshot a second time.
//! Regional means feed one trend for each series, and one step sums a 64 KiB map of every series.

use crate::graph::{Graph, Operand};
use crate::source::{Source, mix_bits, sample_uniform};
use anyhow::{Result, ensure};
use benchmark_kernels::audit::{COARSENING, Cell, REGION_COUNT};
use bytesize::ByteSize;
use clap::Args;
use serde::Serialize;
use std::num::NonZeroUsize;

const MAX_SERIES_COUNT: usize = 2000;
const STEPS_PER_SNAPSHOT: usize = 4;
const STEPS_PER_SERIES: usize = 3;
const TYPICAL_SNAPSHOT_COUNT: usize = 24;
/// Relative snapshot sizes of the series, with their cumulative shares.
const SIZE_CLASSES: [(usize, f32); 4] = [(1, 0.70), (2, 0.92), (4, 0.99), (8, 1.0)];
/// The cumulative shares of the series that use each set of regridding weights.
const GRID_SHARES: [f32; 4] = [0.6, 0.85, 0.95, 1.0];
/// One regridding step in this many is slow.
const SLOW_STEP_INTERVAL: usize = 5000;
/// The extra work of a slow step, in cells times passes: about 100 ms.
const SLOW_STEP_WORK: usize = 1 << 30;

#[derive(Clone, Debug, Args, Serialize)]
pub struct Parameters {
    /// Approximate step count; a quarter as many inputs.
    #[arg(long, default_value = "200000")]
    steps: usize,
    /// Approximate total size of the snapshots.
    #[arg(long, default_value = "5GB")]
    data_size: ByteSize,
    /// Size of the smallest snapshots, instead of --data-size. The mean is 1.5 times as large.
    #[arg(long, conflicts_with = "data_size")]
    input_size: Option<ByteSize>,
    /// Caps the largest snapshots at this multiple of the smallest, for nodes with small disks.
    #[arg(long, default_value = "8")]
    max_size_factor: NonZeroUsize,
    /// Size of the cell areas, which every series reads, and of each of 4 sets of regridding weights.
    #[arg(long, default_value = "2MiB")]
    reference_size: ByteSize,
    /// Extra passes of each regridding step. 1,000 add about 7 s of CPU time for each GB of input.
    #[arg(long, default_value_t = 0)]
    work: u32,
    /// Share of the snapshots that change for the next night, all after the baseline period.
    #[arg(long, default_value_t = 0.02)]
    pub changed_share: f32,
}

/// A shared input that consecutive series read in consecutive ranges, so that all of it is used.
struct Reference {
    operand: Operand,
    length: usize,
    offset: usize,
}

impl Reference {
    fn allocate_range(&mut self, length: usize) -> usize {
        let offset = self.offset;
        self.offset = (offset + length) % self.length;
        offset
    }
}

impl Parameters {
    pub fn build_graph(&self, seed: u64, is_next_night: bool) -> Result<Graph> {
        let Self { steps, changed_share, reference_size, .. } = *self;
        ensure!(steps >= 16, "--steps is {steps}, but the smallest audit has 16");
        ensure!(
            (0.0..=0.5).contains(&changed_share),
            "--changed-share is {changed_share}, not in 0..=0.5"
        );
        ensure!(
            (4..4 << 30).contains(&reference_size.as_u64()),
            "--reference-size is {reference_size}, not from 4 B to 4 GiB"
        );
        let typical_step_count = TYPICAL_SNAPSHOT_COUNT * STEPS_PER_SNAPSHOT + STEPS_PER_SERIES;
        let series_count = (steps / typical_step_count).clamp(1, MAX_SERIES_COUNT);
        let snapshot_count = (steps - 1 - series_count * STEPS_PER_SERIES) / STEPS_PER_SNAPSHOT;
        let [size_seed, grid_seed, data_seed, revision_seed, reference_seed] =
            std::array::from_fn(|index| mix_bits(seed, index as u64));

        // Snapshots are numbered consecutively across the series.
        let find_first_snapshot = |series: usize| snapshot_count * series / series_count;
        let get_snapshots = |series| find_first_snapshot(series)..find_first_snapshot(series + 1);
        let get_size_factor = |series: usize| {
            let sample = sample_uniform(size_seed, series as u64);
            let class = SIZE_CLASSES.partition_point(|(_, share)| *share <= sample);
            SIZE_CLASSES[class].0.min(self.max_size_factor.get())
        };
        let unit_count: usize = (0..series_count)
            .map(|series| get_size_factor(series) * get_snapshots(series).len())
            .sum();
        let unit_size = self
            .input_size
            .map_or(self.data_size.as_u64() / unit_count as u64, |size| size.as_u64());
        let unit_cell_count = (unit_size as usize / size_of::<Cell>())
            .max(1)
            .next_multiple_of(COARSENING * REGION_COUNT);

        let mut graph = Graph::default();
        let [mut areas, mut grids @ ..]: [Reference; 5] = std::array::from_fn(|index| {
            let length = reference_size.as_u64() as usize / size_of::<f32>();
            let seed = mix_bits(reference_seed, index as u64);
            let source = Source::Uniform { seed, length, minimum: 0.25, maximum: 0.9 };
            Reference { operand: graph.add_shared_input(source), length, offset: 0 }
        });

        // Error diffusion changes the requested share exactly, evenly over the eligible snapshots.
        let mut change_credit = 0.5;
        let mut maps = Vec::new();
        for series in 0..series_count {
            let cell_count = unit_cell_count * get_size_factor(series);
            let grid_sample = sample_uniform(grid_seed, series as u64);
            let grid = &mut grids[GRID_SHARES.partition_point(|share| *share <= grid_sample)];
            let grid_offset = grid.allocate_range(cell_count);
            let baseline_length = get_snapshots(series).len().div_ceil(3);

            let mut snapshots = Vec::new();
            for (time, number) in get_snapshots(series).enumerate() {
                change_credit += changed_share;
                let is_changed = is_next_night && time >= baseline_length && change_credit >= 1.0;
                change_credit -= f32::from(is_changed);
                let seed =
                    mix_bits(if is_changed { revision_seed } else { data_seed }, number as u64);
                let packed =
                    graph.add_input(Source::Snapshot { seed, time: time as u32, cell_count });
                let decoded = graph.add_kernel("decode", &[packed]);
                let is_slow = (number + SLOW_STEP_INTERVAL / 2).is_multiple_of(SLOW_STEP_INTERVAL);
                let pass_count =
                    self.work as usize + usize::from(is_slow) * SLOW_STEP_WORK / cell_count;
                let arguments = format!("regrid {grid_offset} {pass_count}");
                snapshots.push((packed, graph.add_kernel(arguments, &[decoded, grid.operand])));
            }
            let area_offset = areas.allocate_range(cell_count / COARSENING);
            maps.push(add_analysis(
                &mut graph,
                &snapshots,
                baseline_length,
                areas.operand,
                area_offset,
            ));
            graph.end_partition();
        }
        graph.add_variadic_kernel("sum", &maps);
        graph.mark_last_step_as_output();
        Ok(graph)
    }
}

/// `snapshots` holds each packed input with its regridded field. Returns the series' map.
fn add_analysis(
    graph: &mut Graph,
    snapshots: &[(Operand, Operand)],
    baseline_length: usize,
    areas: Operand,
    area_offset: usize,
) -> Operand {
    let baseline: Vec<Operand> = snapshots[..baseline_length].iter().map(|pair| pair.1).collect();
    let climatology = graph.add_variadic_kernel("climatology", &baseline);
    let add_regional_means = |&(packed, field): &(Operand, Operand)| {
        let anomaly = graph.add_kernel("anomaly", &[packed, climatology]);
        graph.add_kernel(format!("regions {area_offset}"), &[field, anomaly, areas])
    };
    let regional_means: Vec<Operand> = snapshots.iter().map(add_regional_means).collect();
    let trend = graph.add_variadic_kernel("trend", &regional_means);
    graph.mark_last_step_as_output();
    graph.add_kernel("project", &[climatology, trend])
}
