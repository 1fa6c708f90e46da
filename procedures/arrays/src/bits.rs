//! Reads unsigned integers that are packed without padding, the most significant bit first.

use anyhow::{Result, ensure};

/// With an offset of 7 bits, such an integer still fits in one 64-bit word.
const MAX_WIDTH: usize = 57;

pub struct BitReader<'a> {
    bytes: &'a [u8],
    bit_offset: u64,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, bit_offset: 0 }
    }

    /// The next `count` integers of `width` bits each. Fails if the bytes end before them.
    pub fn read_integers(
        &mut self,
        width: usize,
        count: usize,
    ) -> Result<impl Iterator<Item = u64> + use<'a>> {
        ensure!(width <= MAX_WIDTH, "a value has {width} bits, expected at most {MAX_WIDTH}");
        let (bytes, start) = (self.bytes, self.bit_offset);
        self.bit_offset += width as u64 * count as u64;
        let size = self.bit_offset.div_ceil(8);
        ensure!(size <= bytes.len() as u64, "it has {} bytes of data, not {size}", bytes.len());
        Ok((0..count as u64).map(move |index| {
            let offset = start + index * width as u64;
            let rest = &bytes[(offset / 8) as usize..];
            let word = rest.first_chunk().copied().unwrap_or_else(|| {
                let mut padded = [0; 8];
                padded[..rest.len()].copy_from_slice(rest);
                padded
            });
            // Two shifts, because `width` may be 0.
            u64::from_be_bytes(word) << (offset % 8) >> 1 >> (63 - width)
        }))
    }

    #[cfg(feature = "extended")]
    pub fn read_integer(&mut self, width: usize) -> Result<u64> {
        Ok(self.read_integers(width, 1)?.sum())
    }

    /// Skips the rest of a partly read byte.
    #[cfg(feature = "extended")]
    pub fn skip_padding(&mut self) {
        self.bit_offset = self.bit_offset.next_multiple_of(8);
    }
}
