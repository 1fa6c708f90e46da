//! NumPy's element types, and their conversions from and to `f64`.

use crate::operators::holds_for_all;
use anyhow::{Result, bail, ensure};
use half::f16;
use serde::Deserialize;
use wide::f64x4;

/// An integer of this magnitude or more may already have been rounded.
const MAX_EXACT_INTEGER: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ElementType {
    Bool,
    Int8,
    Int16,
    Int32,
    Int64,
    Uint8,
    Uint16,
    Uint32,
    Uint64,
    Float16,
    Float32,
    Float64,
}

/// Evaluates `$body` with `$name` as the Rust type that stores `$element_type`. Rust has no
/// stable 16-bit float, so that is stored as its bits.
macro_rules! with_storage_type {
    ($element_type:expr, $name:ident => $body:expr) => {
        with_storage_type!($element_type, $name => $body; Bool u8, Int8 i8, Int16 i16, Int32 i32,
            Int64 i64, Uint8 u8, Uint16 u16, Uint32 u32, Uint64 u64, Float16 u16, Float32 f32,
            Float64 f64)
    };
    ($element_type:expr, $name:ident => $body:expr; $($variant:ident $storage:ty),*) => {
        match $element_type {
            $(ElementType::$variant => {
                type $name = $storage;
                $body
            })*
        }
    };
}

#[allow(clippy::unnecessary_cast, reason = "the casts are generic over the storage type")]
impl ElementType {
    pub fn get_size(self) -> usize {
        with_storage_type!(self, Storage => size_of::<Storage>())
    }

    /// Fills `values` with consecutive little-endian elements from the start of `bytes`.
    pub fn decode_run(self, bytes: &[u8], values: &mut [f64]) {
        let done_count =
            if self == Self::Float32 { simd::promote_floats(bytes, values) } else { 0 };
        let (bytes, values) = (&bytes[done_count * size_of::<f32>()..], &mut values[done_count..]);
        with_storage_type!(self, Storage => {
            let elements = &bytes.as_chunks().0[..values.len()];
            for (value, element) in values.iter_mut().zip(elements) {
                *value = Storage::from_le_bytes(*element) as f64;
            }
        });
        self.convert_bits(values);
    }

    /// Fills `values` with the little-endian elements of `bytes` at `indexes`.
    pub fn decode_scattered(
        self,
        bytes: &[u8],
        indexes: impl Iterator<Item = usize>,
        values: &mut [f64],
    ) {
        with_storage_type!(self, Storage => {
            let elements = bytes.as_chunks().0;
            for (value, index) in values.iter_mut().zip(indexes) {
                *value = Storage::from_le_bytes(elements[index]) as f64;
            }
        });
        self.convert_bits(values);
    }

    fn convert_bits(self, values: &mut [f64]) {
        if self == Self::Float16 {
            values.iter_mut().for_each(|value| *value = f16::from_bits(*value as u16).to_f64());
        }
    }

    /// Fails on a 64-bit integer that `f64` may not hold exactly, unless it `is_marker`.
    pub fn check_decoded(self, values: &[f64], is_marker: impl Fn(f64) -> bool) -> Result<()> {
        match self {
            Self::Int64 | Self::Uint64 => {
                check_integers(values.iter().filter(|value| !is_marker(**value)))
            }
            _ => Ok(()),
        }
    }

    /// Converts like `numpy.ndarray.astype`. Integers truncate and wrap. NaN stays NaN, so that a
    /// missing value can still be masked, and never counts as a number.
    pub fn cast_values(self, sources: &[f64], values: &mut [f64]) -> Result<()> {
        let done_count =
            if self == Self::Float32 { simd::round_floats(sources, values) } else { 0 };
        let pairs = values.iter_mut().zip(sources).skip(done_count);
        match self {
            Self::Float64 => pairs.for_each(|(value, source)| *value = *source),
            Self::Float32 => pairs.for_each(|(value, source)| *value = f64::from(*source as f32)),
            Self::Float16 => pairs.for_each(|(value, source)| *value = round_to_half(*source)),
            Self::Bool => pairs.for_each(|(value, source)| *value = f64::from(*source != 0.0)),
            _ if self.holds_all(sources) => {
                pairs.for_each(|(value, source)| *value = source.trunc() + 0.0);
            }
            _ => {
                check_integers(sources.iter())?;
                with_storage_type!(self, Storage => {
                    for (value, &source) in pairs {
                        *value = if source.is_nan() { source } else { source as i64 as Storage as f64 };
                    }
                });
                check_integers(values.iter())?;
            }
        }
        Ok(())
    }

    /// Whether no value is NaN, or outside the type's range or that of exact integers.
    fn holds_all(self, values: &[f64]) -> bool {
        let (least, greatest) =
            with_storage_type!(self, Storage => (Storage::MIN as f64, Storage::MAX as f64));
        let least = f64x4::splat(least.max(1.0 - MAX_EXACT_INTEGER));
        let greatest = f64x4::splat(greatest.min(MAX_EXACT_INTEGER - 1.0));
        holds_for_all(values, |group| group.simd_ge(least) & group.simd_le(greatest))
    }

    pub fn encode_values(self, values: &[f64], bytes: &mut Vec<u8>) -> Result<()> {
        const BLOCK_LENGTH: usize = 1024;
        let start = bytes.len();
        bytes.resize(start + values.len() * self.get_size(), 0);
        let byte_blocks = bytes[start..].chunks_mut(BLOCK_LENGTH * self.get_size());
        let mut buffer = [0.0; BLOCK_LENGTH];
        for (byte_block, block) in byte_blocks.zip(values.chunks(BLOCK_LENGTH)) {
            if self == Self::Float32 {
                let (groups, tail) = block.as_chunks::<8>();
                let (byte_groups, tail_bytes) = byte_block.as_chunks_mut::<32>();
                for (bytes, group) in byte_groups.iter_mut().zip(groups) {
                    bytes.copy_from_slice(group.map(|x| (x as f32).to_le_bytes()).as_flattened());
                }
                for (bytes, value) in tail_bytes.as_chunks_mut().0.iter_mut().zip(tail) {
                    *bytes = (*value as f32).to_le_bytes();
                }
                continue;
            }
            self.cast_values(block, &mut buffer[..block.len()])?;
            match self {
                Self::Float16 => buffer[..block.len()]
                    .iter_mut()
                    .for_each(|value| *value = f16::from_f64(*value).to_bits().into()),
                Self::Bool | Self::Float32 | Self::Float64 => {}
                _ => ensure!(
                    holds_for_all(block, |group| group.simd_eq(group)),
                    "a missing value was converted to an integer; call fillna before astype"
                ),
            }
            with_storage_type!(self, Storage => {
                for (element, value) in byte_block.as_chunks_mut().0.iter_mut().zip(&buffer) {
                    *element = (*value as Storage).to_le_bytes();
                }
            });
        }
        Ok(())
    }
}

/// Rounds to a multiple of the result's unit first, because `f16::from_f64` ignores low-order bits.
fn round_to_half(value: f64) -> f64 {
    let power_of_two = f64::from_bits(value.to_bits() & f64::INFINITY.to_bits());
    let (least, greatest) = (f16::MIN_POSITIVE.to_f64(), 2f64.powi(f16::MAX_EXP));
    let unit = power_of_two.clamp(least, greatest) * f16::EPSILON.to_f64();
    f16::from_f64((value / unit).round_ties_even() * unit).to_f64()
}

fn check_integers<'a>(mut values: impl Iterator<Item = &'a f64>) -> Result<()> {
    if let Some(value) = values.find(|value| value.abs() >= MAX_EXACT_INTEGER) {
        bail!("the integer {value} is too large: magnitudes must be below 2^53");
    }
    Ok(())
}

/// `f32` conversions, which the compiler does not vectorize well. Each function handles whole groups
/// from the start of `values`, and returns how many values that is.
#[cfg(all(target_arch = "wasm32", target_feature = "simd128"))]
mod simd {
    use crate::operators::GROUP_LENGTH;
    use std::arch::wasm32::*;

    fn store_pair(pair: &mut [f64; 2], floats: v128) {
        let doubles = f64x2_promote_low_f32x4(floats);
        *pair = [f64x2_extract_lane::<0>(doubles), f64x2_extract_lane::<1>(doubles)];
    }

    pub fn promote_floats(bytes: &[u8], values: &mut [f64]) -> usize {
        let groups = values.as_chunks_mut::<GROUP_LENGTH>().0;
        let sources = &bytes.as_chunks::<{ 4 * GROUP_LENGTH }>().0[..groups.len()];
        for (group, source) in groups.iter_mut().zip(sources) {
            for (pair, word) in group.as_chunks_mut().0.iter_mut().zip(source.as_chunks().0) {
                store_pair(pair, u64x2(u64::from_le_bytes(*word), 0));
            }
        }
        groups.len() * GROUP_LENGTH
    }

    pub fn round_floats(sources: &[f64], values: &mut [f64]) -> usize {
        let groups = values.as_chunks_mut::<GROUP_LENGTH>().0;
        for (group, source) in groups.iter_mut().zip(sources.as_chunks::<GROUP_LENGTH>().0) {
            for (pair, &[x, y]) in group.as_chunks_mut().0.iter_mut().zip(source.as_chunks().0) {
                store_pair(pair, f32x4_demote_f64x2_zero(f64x2(x, y)));
            }
        }
        groups.len() * GROUP_LENGTH
    }
}

#[cfg(not(all(target_arch = "wasm32", target_feature = "simd128")))]
mod simd {
    pub fn promote_floats(_bytes: &[u8], _values: &mut [f64]) -> usize {
        0
    }

    pub fn round_floats(_sources: &[f64], _values: &mut [f64]) -> usize {
        0
    }
}
