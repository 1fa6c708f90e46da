//! Decoders for the codecs of HDF5, Zarr and TIFF. Every stored checksum is verified.

use crate::filters::{BitFields, Conversion, Differences, reverse_odd_rows, unpack_bits};
use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Codec {
    Zlib,
    Gzip,
    Zstd,
    /// As in `numcodecs`: the decoded size, then one LZ4 block.
    Lz4,
    Blosc,
    /// The byte shuffle of elements of this size.
    Shuffle(usize),
    Fletcher32,
    Crc32c,
    /// TIFF's variant.
    Lzw,
    /// TIFF's PackBits compression.
    RunLengths,
    /// The chunk may end after this many bytes, like the last strip of a TIFF image.
    Truncation(usize),
    /// Elements of this size are big-endian.
    ByteSwap(usize),
    BitFields(BitFields),
    Conversion(Conversion),
    Differences(Differences),
    BytePlanes(Differences),
    Packbits,
    /// Every second row of this many 4-byte elements is reversed, as GRIB2 allows.
    AlternatingRows(usize),
    /// Sections of a GRIB2 message, which end with a field of this many points.
    #[cfg(feature = "extended")]
    Grib(usize),
    #[cfg(feature = "extended")]
    Parquet(crate::parquet_column::ParquetColumn),
}

const ZLIB_WINDOW_BITS: i32 = 15;
const GZIP_WINDOW_BITS: i32 = 16 + ZLIB_WINDOW_BITS;

/// Applies the inverses of `codecs`, last first, except those whose bit is set in `skipped_codecs`.
pub fn decode_chunk(
    codecs: &[Codec],
    skipped_codecs: u32,
    mut bytes: Vec<u8>,
    final_size: usize,
) -> Result<Vec<u8>> {
    for (index, codec) in codecs.iter().enumerate().rev() {
        if skipped_codecs >> index & 1 == 0 {
            // Earlier codecs may have added checksums, or expanded incompressible data.
            let max_size = codecs[..index].iter().fold(final_size, |size, codec| match codec {
                Codec::Conversion(item) => size / item.decoded.get_size() * item.stored.get_size(),
                Codec::Truncation(_)
                | Codec::ByteSwap(_)
                | Codec::BitFields(_)
                | Codec::Differences(_)
                | Codec::BytePlanes(_) => size,
                _ => size + size / 64 + 1024,
            });
            bytes =
                codec.decode_bytes(bytes, max_size).with_context(|| format!("{codec:?} failed"))?;
        }
    }
    Ok(bytes)
}

impl Codec {
    fn decode_bytes(self, mut encoded: Vec<u8>, max_size: usize) -> Result<Vec<u8>> {
        let decompress = match self {
            Self::Fletcher32 => return strip_checksum(encoded, compute_fletcher32),
            Self::Crc32c => return strip_checksum(encoded, crc32c::crc32c),
            Self::Shuffle(element_size) => {
                let mut decoded = vec![0; encoded.len()];
                unshuffle_bytes(&encoded, element_size, &mut decoded);
                return Ok(decoded);
            }
            Self::Truncation(min_size) => {
                ensure!(encoded.len() >= min_size, "it holds {} bytes", encoded.len());
                encoded.resize(max_size.max(encoded.len()), 0);
                return Ok(encoded);
            }
            Self::ByteSwap(element_size) => {
                encoded.chunks_mut(element_size).for_each(<[u8]>::reverse);
                return Ok(encoded);
            }
            Self::BitFields(fields) => return fields.decode_bytes(&encoded, max_size),
            Self::AlternatingRows(row_length) => {
                reverse_odd_rows(&mut encoded, row_length);
                return Ok(encoded);
            }
            Self::Conversion(conversion) => return conversion.decode_bytes(&encoded),
            Self::Differences(differences) => {
                differences.decode_bytes(&mut encoded);
                return Ok(encoded);
            }
            Self::BytePlanes(differences) => return differences.decode_byte_planes(encoded),
            Self::Packbits => return Ok(unpack_bits(&encoded)),
            #[cfg(feature = "extended")]
            Self::Grib(point_count) => return crate::grib::decode_field(&encoded, point_count),
            #[cfg(feature = "extended")]
            Self::Parquet(column) => return column.decode_bytes(encoded, max_size),
            Self::Zlib => decompress_zlib,
            Self::Lzw => decompress_lzw,
            Self::RunLengths => decompress_runs,
            Self::Gzip => {
                |input: &[u8], output: &mut [u8]| inflate_stream(input, output, GZIP_WINDOW_BITS)
            }
            Self::Zstd => decompress_zstd,
            Self::Lz4 => |input: &[u8], output: &mut [u8]| {
                decompress_lz4(input.get(4..).context("the size is missing")?, output)
            },
            Self::Blosc => crate::blosc::decompress_blosc,
        };
        let mut decoded = vec![0; max_size];
        let size = decompress(&encoded, &mut decoded)?;
        decoded.truncate(size);
        Ok(decoded)
    }
}

/// Like the other decompressors, returns the size written, and fails if `output` is too small.
pub fn decompress_zlib(input: &[u8], output: &mut [u8]) -> Result<usize> {
    inflate_stream(input, output, ZLIB_WINDOW_BITS)
}

fn inflate_stream(input: &[u8], output: &mut [u8], window_bits: i32) -> Result<usize> {
    let (decoded, code) =
        zlib_rs::decompress_slice(output, input, zlib_rs::InflateConfig { window_bits });
    ensure!(code == zlib_rs::ReturnCode::Ok, "the stream is invalid ({code:?})");
    Ok(decoded.len())
}

pub fn decompress_lz4(input: &[u8], output: &mut [u8]) -> Result<usize> {
    lz4_flex::block::decompress_into(input, output).map_err(|error| anyhow!("{error}"))
}

pub fn decompress_zstd(input: &[u8], output: &mut [u8]) -> Result<usize> {
    zstd_safe::decompress(output, input).map_err(|code| anyhow!(zstd_safe::get_error_name(code)))
}

fn decompress_lzw(mut input: &[u8], output: &mut [u8]) -> Result<usize> {
    let mut decoder = weezl::decode::Decoder::with_tiff_size_switch(weezl::BitOrder::Msb, 8);
    let mut size = 0;
    loop {
        let result = decoder.decode_bytes(input, &mut output[size..]);
        (input, size) = (&input[result.consumed_in..], size + result.consumed_out);
        if size == output.len() || !matches!(result.status?, weezl::LzwStatus::Ok) {
            return Ok(size);
        }
    }
}

fn decompress_runs(mut input: &[u8], output: &mut [u8]) -> Result<usize> {
    let mut size = 0;
    while let Some(&header) = input.split_off_first().filter(|_| size < output.len()) {
        let (stored_size, length) = match usize::from(header) {
            128 => continue,
            header @ ..128 => (header + 1, header + 1),
            header => (1, 257 - header),
        };
        let stored = input.split_off(..stored_size).context("a run is truncated")?;
        let run = output.get_mut(size..size + length).context("a run exceeds the chunk")?;
        run.iter_mut().zip(stored.iter().cycle()).for_each(|(target, byte)| *target = *byte);
        size += length;
    }
    Ok(size)
}

fn strip_checksum(mut bytes: Vec<u8>, compute_checksum: fn(&[u8]) -> u32) -> Result<Vec<u8>> {
    let (contents, stored) = bytes.split_last_chunk().context("the checksum is missing")?;
    let (stored, computed) = (u32::from_le_bytes(*stored), compute_checksum(contents));
    ensure!(
        stored == computed,
        "the stored checksum is {stored:#x}, but the data has {computed:#x}"
    );
    bytes.truncate(contents.len());
    Ok(bytes)
}

/// HDF5's variant: big-endian 16-bit words, with end-around carry.
fn compute_fletcher32(bytes: &[u8]) -> u32 {
    let fold_carry = |sum: u32| (sum & 0xffff) + (sum >> 16);
    let (mut first, mut second) = (0, 0);
    // 360 words cannot overflow 32 bits.
    for block in bytes.chunks(2 * 360) {
        for word in block.chunks(2) {
            first += u32::from(u16::from_be_bytes([word[0], word.get(1).copied().unwrap_or(0)]));
            second += first;
        }
        (first, second) = (fold_carry(first), fold_carry(second));
    }
    fold_carry(second) << 16 | fold_carry(first)
}

/// `planes` holds every element's first byte, then every second byte, and so on. Bytes after the
/// last whole element are stored unchanged.
pub fn unshuffle_bytes(planes: &[u8], element_size: usize, output: &mut [u8]) {
    let element_size = element_size.max(1);
    let element_count = planes.len() / element_size;
    let done_count = match element_size {
        2 => interleave_planes::<2>(planes, output),
        4 => interleave_planes::<4>(planes, output),
        8 => interleave_planes::<8>(planes, output),
        _ => 0,
    };
    for element in done_count..element_count {
        for byte in 0..element_size {
            output[element * element_size + byte] = planes[byte * element_count + element];
        }
    }
    let whole_size = element_count * element_size;
    output[whole_size..].copy_from_slice(&planes[whole_size..]);
}

/// Unshuffles groups of 16 elements with SIMD, and returns how many elements that covers.
fn interleave_planes<const SIZE: usize>(planes: &[u8], output: &mut [u8]) -> usize {
    use wide::u8x16;

    let element_count = planes.len() / SIZE;
    let planes: [&[[u8; 16]]; SIZE] =
        std::array::from_fn(|plane| planes[plane * element_count..][..element_count].as_chunks().0);
    let groups = output.as_chunks_mut::<16>().0.as_chunks_mut::<SIZE>().0;
    for (index, group) in groups.iter_mut().enumerate() {
        let mut vectors = planes.map(|plane| u8x16::from_array(plane[index]));
        // Each round is a perfect shuffle, and log2(SIZE) of them transpose the bytes.
        for _ in 0..SIZE.ilog2() {
            vectors = std::array::from_fn(|target| {
                let (left, right) = (vectors[target / 2], vectors[target / 2 + SIZE / 2]);
                match target % 2 {
                    0 => u8x16::interleave_low(left, right),
                    _ => u8x16::interleave_high(left, right),
                }
            });
        }
        *group = vectors.map(u8x16::to_array);
    }
    groups.len() * 16
}
