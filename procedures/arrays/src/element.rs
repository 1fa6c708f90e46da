//! NumPy's element types, and their conversions from and to `f64`.

use crate::operators::holds_for_all;
use anyhow::{Result, bail, ensure};
use half::f16;
use serde::Deserialize;
use wide::{f64x4, u64x2};

/// An integer of this magnitude or more may already have been rounded.
const MAX_EXACT_INTEGER: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// Adding this to an integer of at most 32 bits leaves its two's complement in the low bits.
const INTEGER_OFFSET: f64 = (3u64 << 51) as f64;
const SIMD_LENGTH: usize = 8;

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
        if self == Self::Float32 && values.len() >= SIMD_LENGTH {
            let singles = &bytes.as_chunks::<4>().0[..values.len()];
            return map_overlapping_groups(singles, values, simd::promote_group);
        }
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
        if self == Self::Float32 && values.len() >= SIMD_LENGTH {
            map_overlapping_groups(sources, values, simd::round_group);
            return Ok(());
        }
        let pairs = values.iter_mut().zip(sources);
        match self {
            Self::Float64 => pairs.for_each(|(value, source)| *value = *source),
            Self::Float32 => pairs.for_each(|(value, source)| *value = f64::from(*source as f32)),
            Self::Float16 => pairs.for_each(|(value, source)| *value = round_to_half(*source)),
            Self::Bool => pairs.for_each(|(value, source)| *value = f64::from(*source != 0.0)),
            _ if sources.len() >= SIMD_LENGTH && self.holds_all(sources) => {
                map_overlapping_groups(sources, values, |group| {
                    let halves: [f64x4; 2] = bytemuck::cast(*group);
                    bytemuck::cast([halves[0].trunc() + 0.0, halves[1].trunc() + 0.0])
                });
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

    /// Fills `bytes` with the little-endian elements.
    pub fn encode_values(self, values: &[f64], bytes: &mut [u8]) -> Result<()> {
        const BLOCK_LENGTH: usize = 1024;
        if self == Self::Float32 && values.len() >= SIMD_LENGTH {
            map_overlapping_groups(values, bytes.as_chunks_mut().0, simd::demote_group);
            return Ok(());
        } else if self == Self::Float64 {
            bytes.copy_from_slice(bytemuck::cast_slice(values));
            return Ok(());
        }
        let mut buffer = [0.0; BLOCK_LENGTH];
        for (byte_block, block) in
            bytes.chunks_mut(BLOCK_LENGTH * self.get_size()).zip(values.chunks(BLOCK_LENGTH))
        {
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
                let pairs = byte_block.as_chunks_mut().0.iter_mut().zip(&buffer);
                // A saturating conversion takes several branches.
                if matches!(self, Self::Int64 | Self::Uint64 | Self::Float32) {
                    pairs.for_each(|(element, value)| *element = (*value as Storage).to_le_bytes());
                } else {
                    pairs.for_each(|(element, value)| {
                        *element = ((value + INTEGER_OFFSET).to_bits() as Storage).to_le_bytes();
                    });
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

pub fn check_integers<'a>(mut values: impl Iterator<Item = &'a f64>) -> Result<()> {
    if let Some(value) = values.find(|value| value.abs() >= MAX_EXACT_INTEGER) {
        bail!("the integer {value} is too large: magnitudes must be below 2^53");
    }
    Ok(())
}

/// Covers the slices, which have one length of at least a group, without a scalar remainder.
#[inline(always)]
fn map_overlapping_groups<S, T>(
    sources: &[S],
    targets: &mut [T],
    mut convert: impl FnMut(&[S; SIMD_LENGTH]) -> [T; SIMD_LENGTH],
) {
    for (target, source) in targets.as_chunks_mut().0.iter_mut().zip(sources.as_chunks().0) {
        *target = convert(source);
    }
    if let Some((target, source)) = targets.last_chunk_mut().zip(sources.last_chunk()) {
        *target = convert(source);
    }
}

/// Rounds `values` to `singles`, and returns whether that preserves every bit.
pub fn narrow_floats(values: &[f64], singles: &mut [f32]) -> bool {
    if values.len() < SIMD_LENGTH {
        singles.iter_mut().zip(values).for_each(|(single, value)| *single = *value as f32);
        return singles
            .iter()
            .zip(values)
            .all(|(single, value)| f64::from(*single).to_bits() == value.to_bits());
    }
    let mut differences = u64x2::ZERO;
    map_overlapping_groups(values, bytemuck::cast_slice_mut(singles), |group| {
        let singles = simd::demote_group(group);
        let [old, new]: [[u64x2; 4]; 2] = bytemuck::cast([*group, simd::promote_group(&singles)]);
        differences |=
            (old[0] ^ new[0]) | (old[1] ^ new[1]) | (old[2] ^ new[2]) | (old[3] ^ new[3]);
        singles
    });
    differences.to_array() == [0; 2]
}

/// Conversions between `f64` and little-endian `f32`, which the compiler does not vectorize well.
#[cfg(all(target_arch = "wasm32", target_feature = "simd128"))]
mod simd {
    use super::SIMD_LENGTH;
    use bytemuck::cast;
    use std::arch::wasm32::*;

    #[inline(always)]
    fn store_pair(floats: v128) -> [f64; 2] {
        let doubles = f64x2_promote_low_f32x4(floats);
        [f64x2_extract_lane::<0>(doubles), f64x2_extract_lane::<1>(doubles)]
    }

    #[inline(always)]
    fn demote_pairs(group: &[f64; SIMD_LENGTH]) -> [v128; 4] {
        std::array::from_fn(|pair| {
            f32x4_demote_f64x2_zero(f64x2(group[2 * pair], group[2 * pair + 1]))
        })
    }

    #[inline(always)]
    pub fn promote_group(group: &[[u8; 4]; SIMD_LENGTH]) -> [f64; SIMD_LENGTH] {
        let words: [u64; 4] = cast(*group);
        cast::<[[f64; 2]; 4], _>(std::array::from_fn(|pair| store_pair(u64x2(words[pair], 0))))
    }

    #[inline(always)]
    pub fn round_group(group: &[f64; SIMD_LENGTH]) -> [f64; SIMD_LENGTH] {
        let [a, b, c, d] = demote_pairs(group);
        cast([store_pair(a), store_pair(b), store_pair(c), store_pair(d)])
    }

    #[inline(always)]
    pub fn demote_group(group: &[f64; SIMD_LENGTH]) -> [[u8; 4]; SIMD_LENGTH] {
        let [a, b, c, d] = demote_pairs(group);
        cast([u64x2_shuffle::<0, 2>(a, b), u64x2_shuffle::<0, 2>(c, d)])
    }
}

#[cfg(not(all(target_arch = "wasm32", target_feature = "simd128")))]
mod simd {
    use super::SIMD_LENGTH;

    pub fn promote_group(group: &[[u8; 4]; SIMD_LENGTH]) -> [f64; SIMD_LENGTH] {
        group.map(|bytes| f32::from_le_bytes(bytes).into())
    }

    pub fn round_group(group: &[f64; SIMD_LENGTH]) -> [f64; SIMD_LENGTH] {
        promote_group(&demote_group(group))
    }

    pub fn demote_group(group: &[f64; SIMD_LENGTH]) -> [[u8; 4]; SIMD_LENGTH] {
        group.map(|value| (value as f32).to_le_bytes())
    }
}
