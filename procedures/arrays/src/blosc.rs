//! A decoder for the Blosc 1 container, which is Zarr v2's default codec.
//!
//! The `blusc` crate is not used: it returns wrong values, without an error, for a bit-shuffled
//! block whose element count is not a multiple of 8.

use crate::codecs::{decompress_lz4, decompress_zlib, decompress_zstd, unshuffle_bytes};
use anyhow::{Context, Result, bail, ensure};

const FORMAT_VERSION: u8 = 2;
const HEADER_SIZE: usize = 16;
const BYTE_SHUFFLE_FLAG: u8 = 0x01;
const UNCOMPRESSED_FLAG: u8 = 0x02;
const BIT_SHUFFLE_FLAG: u8 = 0x04;
const RESERVED_FLAG: u8 = 0x08;
const UNSPLIT_FLAG: u8 = 0x10;
/// A block is split into one stream for each byte of an element only within these limits.
const MAX_SPLIT_COUNT: usize = 16;
const MIN_SPLIT_SIZE: usize = 128;

fn get_range(input: &[u8], offset: usize, size: usize) -> Result<&[u8]> {
    input.get(offset..).and_then(|rest| rest.get(..size)).context("the data is truncated")
}

fn read_size(input: &[u8], offset: usize) -> Result<usize> {
    Ok(u32::from_le_bytes(get_range(input, offset, 4)?.try_into()?) as usize)
}

pub fn decompress_blosc(input: &[u8], output: &mut [u8]) -> Result<usize> {
    let &[version, _, flags, element_size] =
        input.first_chunk().context("the header is missing")?;
    let (element_size, size, block_size) =
        (usize::from(element_size), read_size(input, 4)?, read_size(input, 8)?);
    ensure!(version == FORMAT_VERSION, "format version {version} is not supported");
    ensure!(flags & RESERVED_FLAG == 0, "flags {flags:#x} are not supported");
    ensure!(size <= output.len(), "the data has {size} bytes, more than {}", output.len());
    if flags & UNCOMPRESSED_FLAG != 0 {
        output[..size].copy_from_slice(get_range(input, HEADER_SIZE, size)?);
        return Ok(size);
    }
    ensure!(element_size > 0 && block_size > 0, "the element size or the block size is 0");
    let decompress = match flags >> 5 {
        0 => decompress_blosclz,
        1 => decompress_lz4,
        3 => decompress_zlib,
        4 => decompress_zstd,
        code => bail!("compressor {code} is not supported"),
    };

    let mut buffer = vec![0; block_size.min(size)];
    for (index, block) in output[..size].chunks_mut(block_size).enumerate() {
        let is_split = flags & UNSPLIT_FLAG == 0
            && block.len() == block_size
            && element_size <= MAX_SPLIT_COUNT
            && block_size / element_size >= MIN_SPLIT_SIZE;
        let stream_size = if is_split { block_size / element_size } else { block.len() };
        let shuffled = &mut buffer[..block.len()];
        let mut offset = read_size(input, HEADER_SIZE + 4 * index)?;
        for stream in shuffled.chunks_mut(stream_size) {
            let stored = get_range(input, offset.saturating_add(4), read_size(input, offset)?)?;
            offset += 4 + stored.len();
            if stored.len() == stream.len() {
                stream.copy_from_slice(stored);
            } else {
                ensure!(decompress(stored, stream)? == stream.len(), "block {index} is too short");
            }
        }
        if flags & BYTE_SHUFFLE_FLAG != 0 && element_size > 1 {
            unshuffle_bytes(shuffled, element_size, block);
        } else if flags & BIT_SHUFFLE_FLAG != 0 {
            unshuffle_bits(shuffled, element_size, block);
        } else {
            block.copy_from_slice(shuffled);
        }
    }
    Ok(size)
}

/// Blosc 1 stores a block unchanged if its element count is not a multiple of 8.
fn unshuffle_bits(planes: &[u8], element_size: usize, output: &mut [u8]) {
    output.copy_from_slice(planes);
    let element_count = planes.len() / element_size;
    if !element_count.is_multiple_of(8) {
        return;
    }
    let plane_size = element_count / 8;
    for group in 0..plane_size {
        for byte in 0..element_size {
            let bits = std::array::from_fn(|bit| planes[(byte * 8 + bit) * plane_size + group]);
            let transposed = transpose_bits(u64::from_le_bytes(bits)).to_le_bytes();
            for (element, value) in transposed.into_iter().enumerate() {
                output[(group * 8 + element) * element_size + byte] = value;
            }
        }
    }
}

/// Transposes an 8 x 8 bit matrix (Hacker's Delight, section 7-3).
fn transpose_bits(mut matrix: u64) -> u64 {
    for (shift, mask) in
        [(7, 0x00aa_00aa_00aa_00aa), (14, 0x0000_cccc_0000_cccc), (28, 0xf0f0_f0f0)]
    {
        let difference = (matrix ^ (matrix >> shift)) & mask;
        matrix ^= difference ^ (difference << shift);
    }
    matrix
}

/// BloscLZ, a variant of FastLZ: each control byte starts a literal run or a match.
fn decompress_blosclz(input: &[u8], output: &mut [u8]) -> Result<usize> {
    const MAX_NEAR_DISTANCE: usize = 8191;
    let mut bytes = input.iter().map(|byte| usize::from(*byte));
    let mut next_control = bytes.next().map(|control| control & 31);
    let mut size = 0;
    while let Some(control) = next_control {
        let mut read_byte = || bytes.next().context("the stream is truncated");
        if control < 32 {
            for byte in output.get_mut(size..=size + control).context("the stream is too long")? {
                *byte = read_byte()? as u8;
            }
            size += control + 1;
        } else {
            let mut length = (control >> 5) + 2;
            let mut has_extension = control >> 5 == 7;
            while has_extension {
                let extension = read_byte()?;
                (length, has_extension) = (length + extension, extension == 255);
            }
            let mut distance = (control & 31) << 8 | read_byte()?;
            if distance == MAX_NEAR_DISTANCE {
                distance += read_byte()? << 8 | read_byte()?;
            }
            ensure!(distance < size && length <= output.len() - size, "a match is out of range");
            // The source may overlap the destination.
            (size..size + length).for_each(|index| output[index] = output[index - distance - 1]);
            size += length;
        }
        next_control = bytes.next();
    }
    Ok(size)
}
