//! Decoders for the filters that transform elements: those of numcodecs, TIFF and GRIB2.

use crate::bits::BitReader;
use crate::element::ElementType;
use crate::program::Number;
use anyhow::{Result, ensure};
use serde::Deserialize;

/// Elements of type `stored` stand for `stored / scale + offset` in the type `decoded`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Conversion {
    pub stored: ElementType,
    pub decoded: ElementType,
    /// The scale and the offset.
    packing: Option<(Number, Number)>,
}

impl Conversion {
    pub fn decode_bytes(self, encoded: &[u8]) -> Result<Vec<u8>> {
        let mut values = vec![0.0; encoded.len() / self.stored.get_size()];
        self.stored.decode_run(encoded, &mut values);
        if let Some((Number(scale), Number(offset))) = self.packing {
            values.iter_mut().for_each(|value| *value = *value / scale + offset);
        }
        let mut decoded = vec![0; values.len() * self.decoded.get_size()];
        self.decoded.encode_values(&values, &mut decoded)?;
        Ok(decoded)
    }
}

/// Each element is stored as its difference from the one `distance` elements earlier in its row.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Differences {
    dtype: ElementType,
    distance: usize,
    row_length: usize,
}

fn accumulate_elements<const SIZE: usize>(
    row: &mut [u8],
    distance: usize,
    add: impl Fn([u8; SIZE], [u8; SIZE]) -> [u8; SIZE],
) {
    let elements = row.as_chunks_mut().0;
    for index in distance..elements.len() {
        elements[index] = add(elements[index - distance], elements[index]);
    }
}

impl Differences {
    pub fn decode_bytes(self, bytes: &mut [u8]) {
        macro_rules! accumulate {
            ($row:expr, $type:ty, $add:expr) => {
                accumulate_elements($row, self.distance, |left, right| {
                    $add(<$type>::from_le_bytes(left), <$type>::from_le_bytes(right)).to_le_bytes()
                })
            };
        }
        for row in bytes.chunks_mut(self.row_length * self.dtype.get_size()) {
            match (self.dtype, self.dtype.get_size()) {
                (ElementType::Float32, _) => accumulate!(row, f32, |x: f32, y| x + y),
                (ElementType::Float64, _) => accumulate!(row, f64, |x: f64, y| x + y),
                (_, 1) => accumulate!(row, u8, u8::wrapping_add),
                (_, 2) => accumulate!(row, u16, u16::wrapping_add),
                (_, 4) => accumulate!(row, u32, u32::wrapping_add),
                _ => accumulate!(row, u64, u64::wrapping_add),
            }
        }
    }

    /// TIFF's predictor 3: a row holds the elements' byte planes, the most significant first, and
    /// the differences are those of bytes.
    pub fn decode_byte_planes(self, mut bytes: Vec<u8>) -> Result<Vec<u8>> {
        let size = self.dtype.get_size();
        let row_size = self.row_length * size;
        ensure!(bytes.len().is_multiple_of(row_size), "the data ends within a row");
        Self { dtype: ElementType::Uint8, row_length: row_size, ..self }.decode_bytes(&mut bytes);
        let mut decoded = vec![0; bytes.len()];
        for (planes, row) in bytes.chunks(row_size).zip(decoded.chunks_mut(row_size)) {
            crate::codecs::unshuffle_bytes(planes, size, row);
            row.chunks_mut(size).for_each(<[u8]>::reverse);
        }
        Ok(decoded)
    }
}

/// As in numcodecs, the first byte is the number of unused bits at the end.
pub fn unpack_bits(encoded: &[u8]) -> Vec<u8> {
    let Some((unused_count, bytes)) = encoded.split_first() else { return Vec::new() };
    let bits = bytes.iter().flat_map(|byte| (0..8).rev().map(move |bit| byte >> bit & 1));
    bits.take((8 * bytes.len()).saturating_sub(usize::from(*unused_count))).collect()
}

/// Unsigned elements of `element_size` bytes are stored in `width` bits. Each row starts at a byte.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BitFields {
    width: usize,
    element_size: usize,
    row_length: usize,
}

impl BitFields {
    /// Decodes the whole rows that fit in `max_size` bytes.
    pub fn decode_bytes(self, encoded: &[u8], max_size: usize) -> Result<Vec<u8>> {
        let rows = encoded.chunks_exact((self.row_length * self.width).div_ceil(8));
        let mut decoded = Vec::with_capacity(max_size);
        for row in rows.take(max_size / (self.row_length * self.element_size)) {
            for element in BitReader::new(row).read_integers(self.width, self.row_length)? {
                decoded.extend(element.to_le_bytes().into_iter().take(self.element_size));
            }
        }
        Ok(decoded)
    }
}

pub fn reverse_odd_rows(bytes: &mut [u8], row_length: usize) {
    let rows = bytes.as_chunks_mut::<4>().0.chunks_mut(row_length);
    rows.skip(1).step_by(2).for_each(<[_]>::reverse);
}
