//! Seeded input data. A source is a description, so no input has to stay in memory or on disk.

use benchmark_kernels::audit::{Cell, FILL_VALUE, Packing};
use bytes::Bytes;
use std::sync::LazyLock;

const MODULE: &[u8] = include_bytes!("../../procedures/modules/benchmark.wasm");
const TOOLBOX: &[u8] = include_bytes!("../../procedures/modules/toolbox.wasm");

macro_rules! include_shape_modules {
    ($($variant:literal)*) => {
        [$(include_bytes!(concat!("../../procedures/modules/shape_", $variant, ".wasm"))),*]
    };
}

pub const SHAPE_MODULES: [&[u8]; 10] = include_shape_modules!(0 1 2 3 4 5 6 7 8 9);

/// Normal samples with mean 288 and standard deviation 10, of which 1% are NaN.
static SAMPLES: LazyLock<Vec<f32>> = LazyLock::new(|| {
    let create_sample = |index| match mix_bits(1, index) % 100 {
        0 => f32::NAN,
        _ => 288.0 + 10.0 * sample_normal(2, index),
    };
    (0..1 << 18).map(create_sample).collect()
});

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    Module,
    /// The example module, whose operation `concatenate` is the only one that a workload uses.
    Toolbox,
    /// The module of this variant of the shapes' kernel.
    ShapeModule(u32),
    /// `f32` values, uniform from `minimum` to `maximum`.
    Uniform {
        seed: u64,
        length: usize,
        minimum: f32,
        maximum: f32,
    },
    /// `f32` temperatures for the `statistics` workload.
    Chunk {
        seed: u64,
        index: u64,
        length: usize,
    },
    /// A packed snapshot for the `audit` workload.
    Snapshot {
        seed: u64,
        time: u32,
        cell_count: usize,
    },
}

/// SplitMix64 as a counter-based generator.
pub fn mix_bits(seed: u64, counter: u64) -> u64 {
    let state = seed.wrapping_add(counter.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let state = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let state = (state ^ (state >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    state ^ (state >> 31)
}

/// A value in `0.0..1.0`.
pub fn sample_uniform(seed: u64, counter: u64) -> f32 {
    (mix_bits(seed, counter) >> 40) as f32 / (1 << 24) as f32
}

/// The Irwin-Hall approximation, which needs no target-dependent functions.
fn sample_normal(seed: u64, counter: u64) -> f32 {
    (0..12).map(|term| sample_uniform(seed, counter * 12 + term)).sum::<f32>() - 6.0
}

/// Keeps the alignment of its elements, which `Vec<u8>` cannot take over.
struct Array<T>(Vec<T>);

impl<T: bytemuck::Pod> AsRef<[u8]> for Array<T> {
    fn as_ref(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}

fn collect_bytes<T: bytemuck::Pod + Send>(values: impl Iterator<Item = T>) -> Bytes {
    Bytes::from_owner(Array(values.collect()))
}

impl Source {
    pub fn get_size(&self) -> u64 {
        (match *self {
            Self::Module | Self::Toolbox | Self::ShapeModule(_) => self.generate_bytes().len(),
            Self::Uniform { length, .. } | Self::Chunk { length, .. } => length * size_of::<f32>(),
            Self::Snapshot { cell_count, .. } => {
                size_of::<Packing>() + cell_count * size_of::<Cell>()
            }
        }) as u64
    }

    /// One of `part_count` equal parts of a `Uniform` source, as the kernel `split` writes it.
    pub fn generate_part(&self, part_index: usize, part_count: usize) -> Bytes {
        let Self::Uniform { seed, length, minimum, maximum } = *self else {
            panic!("{self:?} cannot be generated in parts");
        };
        let [start, end] = [part_index, part_index + 1].map(|index| length / part_count * index);
        let generate_value = |index| minimum + (maximum - minimum) * sample_uniform(seed, index);
        collect_bytes((start as u64..end as u64).map(generate_value))
    }

    pub fn generate_bytes(&self) -> Bytes {
        match *self {
            Self::Module => Bytes::from_static(MODULE),
            Self::ShapeModule(variant) => Bytes::from_static(SHAPE_MODULES[variant as usize]),
            Self::Toolbox => Bytes::from_static(TOOLBOX),
            Self::Uniform { .. } => self.generate_part(0, 1),
            Self::Chunk { seed, index, length } => {
                let start = (seed % 65521 + index * 7919) as usize % (SAMPLES.len() - length);
                let shift = index as f32 * 1e-5 + sample_uniform(seed, 0);
                collect_bytes(SAMPLES[start..start + length].iter().map(|sample| sample + shift))
            }
            Self::Snapshot { seed, time, cell_count } => generate_snapshot(seed, time, cell_count),
        }
    }
}

/// Noise of about 8 K around a warming mean. One cell in 64 has a missing sample.
fn generate_snapshot(seed: u64, time: u32, cell_count: usize) -> Bytes {
    let packing: Packing =
        [0.002 + 0.0001 * f64::from(sample_uniform(!seed, 0)), 288.0 + 0.01 * f64::from(time)];
    let cells = (0..cell_count as u64).map(|index| {
        let bits = [mix_bits(seed, 2 * index), mix_bits(seed, 2 * index + 1)];
        let mut cell = bytemuck::cast::<_, Cell>(bits).map(|sample| sample >> 3);
        cell[0] = if bits[0].is_multiple_of(64) { FILL_VALUE } else { cell[0] };
        cell
    });
    collect_bytes(std::iter::once(bytemuck::cast(packing)).chain(cells))
}
