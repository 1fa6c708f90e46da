//! The encoding of partial reductions, which only this module's own merge steps read.
//!
//! A *plane* is an array of `f64` whose length the reader knows. It is stored as one value or as
//! `f32` when that loses nothing, which is usual for counts and for sums of few `f32` terms.

use crate::element::ElementType;
use anyhow::{Context, Result, bail};

const UNIFORM_TAG: u8 = 0;
const FLOAT32_TAG: u8 = 1;
const FLOAT64_TAG: u8 = 2;
const BLOCK_LENGTH: usize = 1024;

pub fn encode_count(count: usize, bytes: &mut Vec<u8>) {
    bytes.extend((count as u32).to_le_bytes());
}

pub fn encode_bytes(contents: &[u8], bytes: &mut Vec<u8>) {
    encode_count(contents.len(), bytes);
    bytes.extend(contents);
}

/// An empty `plane` stands for zeros.
pub fn encode_plane(plane: &[f64], bytes: &mut Vec<u8>) {
    let first = plane.first().copied().unwrap_or(0.0);
    let (tag, element_type, values) =
        if plane.iter().all(|value| value.to_bits() == first.to_bits()) {
            (UNIFORM_TAG, ElementType::Float64, &[first][..])
        } else if plane.iter().all(|&value| f64::from(value as f32) == value || value.is_nan()) {
            (FLOAT32_TAG, ElementType::Float32, plane)
        } else {
            (FLOAT64_TAG, ElementType::Float64, plane)
        };
    bytes.push(tag);
    let start = bytes.len();
    bytes.resize(start + values.len() * element_type.get_size(), 0);
    element_type.encode_values(values, &mut bytes[start..]).expect("only integer types can fail");
}

pub struct Decoder<'a>(pub &'a [u8]);

impl<'a> Decoder<'a> {
    fn take_bytes(&mut self, size: usize) -> Result<&'a [u8]> {
        self.0.split_off(..size).context("a partial reduction is truncated")
    }

    pub fn decode_count(&mut self) -> Result<usize> {
        Ok(u32::from_le_bytes(self.take_bytes(4)?.try_into()?) as usize)
    }

    pub fn decode_bytes(&mut self) -> Result<&'a [u8]> {
        let size = self.decode_count()?;
        self.take_bytes(size)
    }

    /// Calls `visit` with the start index and values of consecutive blocks of the next plane.
    pub fn visit_plane(
        &mut self,
        length: usize,
        skips_zero_plane: bool,
        mut visit: impl FnMut(usize, &[f64]),
    ) -> Result<()> {
        let mut block = [0.0; BLOCK_LENGTH];
        let element_type = match self.take_bytes(1)?[0] {
            UNIFORM_TAG => {
                block.fill(f64::from_le_bytes(self.take_bytes(8)?.try_into()?));
                if skips_zero_plane && block[0] == 0.0 {
                    return Ok(());
                }
                None
            }
            FLOAT32_TAG => Some(ElementType::Float32),
            FLOAT64_TAG => Some(ElementType::Float64),
            tag => bail!("a partial reduction has the unknown plane tag {tag}"),
        };
        for start in (0..length).step_by(BLOCK_LENGTH) {
            let values = &mut block[..BLOCK_LENGTH.min(length - start)];
            if let Some(element_type) = element_type {
                element_type
                    .decode_run(self.take_bytes(values.len() * element_type.get_size())?, values);
            }
            visit(start, values);
        }
        Ok(())
    }
}
