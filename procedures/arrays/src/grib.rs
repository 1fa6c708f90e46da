//! Decodes GRIB2 fields to the `f32` values that cfgrib returns.
//!
//! The `grib` crate is not used: it scales in `f32`, and does not expose the packed integers.
//! Offsets in this file count from 0, and those of the WMO's templates from 1.

use crate::bits::BitReader;
use anyhow::{Context, Result, bail, ensure};
use std::io::Cursor;

/// The size and the number that start each section.
const SECTION_HEADER_SIZE: usize = 5;
const OWN_BITMAP: u8 = 0;
/// The field has the last bitmap that its message has defined.
const PREVIOUS_BITMAP: u8 = 254;
const NO_BITMAP: u8 = 255;

/// The sections 5 to 7 of one field.
struct Field<'a> {
    /// With the section's header.
    representation: &'a [u8],
    bitmap: Option<&'a [u8]>,
    data: &'a [u8],
}

/// Returns the little-endian values of the last field in `sections`, which are consecutive sections
/// of one message. Missing values are NaN.
pub fn decode_field(sections: &[u8], point_count: usize) -> Result<Vec<u8>> {
    let field = find_last_field(sections)?;
    let is_present = |bitmap| BitReader::new(bitmap).read_integers(1, point_count);
    let expected_count = match field.bitmap {
        Some(bitmap) => is_present(bitmap)?.sum::<u64>() as usize,
        None => point_count,
    };
    let value_count = field.read_unsigned(5, 4)?;
    ensure!(value_count == expected_count, "it has {value_count} values, not {expected_count}");
    let mut values =
        if value_count == 0 { Vec::new() } else { field.unpack_values(value_count)? };
    ensure!(values.len() == value_count, "it packs {} values, not {value_count}", values.len());
    if let Some(bitmap) = field.bitmap {
        let mut present_values = values.into_iter();
        let find_value = |bit| if bit == 1 { present_values.next() } else { None };
        values = is_present(bitmap)?.map(find_value).map(|x| x.unwrap_or(f32::NAN)).collect();
    }
    Ok(bytemuck::cast_slice(&values).to_vec())
}

fn find_last_field(mut sections: &[u8]) -> Result<Field<'_>> {
    let (mut representation, mut defined_bitmap, mut bitmap) = (None, None, None);
    loop {
        let size = u32::from_be_bytes(*sections.first_chunk().context("it has no data section")?);
        let section = sections.split_off(..size as usize).context("a section is truncated")?;
        match section.get(SECTION_HEADER_SIZE - 1..).context("a section has no header")? {
            [5, ..] => representation = Some(section),
            [6, OWN_BITMAP, bits @ ..] => (defined_bitmap, bitmap) = (Some(bits), Some(bits)),
            [6, PREVIOUS_BITMAP, ..] => bitmap = Some(defined_bitmap.context("it has no bitmap")?),
            [6, NO_BITMAP, ..] => bitmap = None,
            [6, ..] => bail!("a predefined bitmap is not supported"),
            [7, data @ ..] if sections.is_empty() => {
                let representation = representation.context("it has no section 5")?;
                return Ok(Field { representation, bitmap, data });
            }
            _ => {}
        }
    }
}

/// GRIB2 stores a signed integer as a sign bit and a magnitude.
fn read_signed(reader: &mut BitReader<'_>, width: usize) -> Result<i64> {
    let is_negative = reader.read_integer(width.min(1))? == 1;
    let magnitude = reader.read_integer(width.saturating_sub(1))? as i64;
    Ok(if is_negative { -magnitude } else { magnitude })
}

/// It rounds after each factor, as `codes_power` in ecCodes does.
fn compute_power(base: f64, exponent: i64) -> f64 {
    (0..exponent.abs()).fold(1.0, |power, _| if exponent < 0 { power / base } else { power * base })
}

impl Field<'_> {
    fn create_reader(&self, offset: usize) -> BitReader<'_> {
        BitReader::new(self.representation.get(offset..).unwrap_or_default())
    }

    fn read_unsigned(&self, offset: usize, size: usize) -> Result<usize> {
        Ok(self.create_reader(offset).read_integer(8 * size)? as usize)
    }

    fn unpack_values(&self, count: usize) -> Result<Vec<f32>> {
        let template = self.read_unsigned(9, 2)?;
        match template {
            0 | 2 | 3 | 40..=42 => {}
            4 => return self.unpack_floats(count),
            200 => return self.unpack_runs(count),
            _ => bail!("the data representation template 5.{template} is not supported"),
        }
        let reference = f32::from_bits(self.read_unsigned(11, 4)? as u32);
        let binary_scale = compute_power(2.0, read_signed(&mut self.create_reader(15), 16)?);
        let decimal_scale = compute_power(10.0, -read_signed(&mut self.create_reader(17), 16)?);
        let scale = |x: f64| ((x * binary_scale + f64::from(reference)) * decimal_scale) as f32;
        let width = self.read_unsigned(19, 1)?;
        let is_complex = matches!(template, 2 | 3);
        // As in ecCodes, a constant field has its reference value, unscaled.
        if (if is_complex { self.read_unsigned(31, 4)? } else { width }) == 0 {
            return Ok(vec![reference; count]);
        }
        let integers = match template {
            0 => convert_integers(BitReader::new(self.data).read_integers(width, count)?),
            2 => self.unpack_groups(BitReader::new(self.data), count)?,
            3 => self.unpack_differences(count)?,
            40 => unpack_jpeg(self.data)?,
            41 => unpack_png(self.data)?,
            _ => self.unpack_ccsds(width, count)?,
        };
        Ok(integers.into_iter().map(scale).collect())
    }

    fn unpack_floats(&self, count: usize) -> Result<Vec<f32>> {
        Ok(match self.read_unsigned(11, 1)? {
            1 => {
                self.data.as_chunks().0.iter().take(count).map(|x| f32::from_be_bytes(*x)).collect()
            }
            2 => {
                let items = self.data.as_chunks().0.iter().take(count);
                items.map(|x| f64::from_be_bytes(*x) as f32).collect()
            }
            precision => bail!("the IEEE precision {precision} is not supported"),
        })
    }

    /// Complex packing. A missing value is NaN.
    fn unpack_groups(&self, mut reader: BitReader<'_>, count: usize) -> Result<Vec<f64>> {
        let (marker_count, group_count) = (self.read_unsigned(22, 1)?, self.read_unsigned(31, 4)?);
        ensure!(marker_count <= 2, "the missing value management {marker_count} is not supported");
        let mut read_list = |width_offset| {
            let items = reader.read_integers(self.read_unsigned(width_offset, 1)?, group_count)?;
            reader.skip_padding();
            anyhow::Ok(items)
        };
        let (references, widths, lengths) = (read_list(19)?, read_list(36)?, read_list(46)?);
        let (reference_width, min_width) = (self.read_unsigned(19, 1)?, self.read_unsigned(35, 1)?);
        let (min_length, length_step) = (self.read_unsigned(37, 4)?, self.read_unsigned(41, 1)?);
        let lengths = lengths
            .take(group_count - 1)
            .map(|item| item.saturating_mul(length_step as u64).saturating_add(min_length as u64))
            .chain([self.read_unsigned(42, 4)? as u64]);
        // The greatest integers of a width mark missing values.
        let is_marker = |item: u64, width: usize| item + marker_count as u64 >= 1 << width;
        let mut integers = Vec::with_capacity(count);
        for ((reference, width), length) in references.zip(widths).zip(lengths) {
            ensure!(length <= (count - integers.len()) as u64, "its groups exceed {count} values");
            let width = usize::try_from(width + min_width as u64)?;
            integers.extend(reader.read_integers(width, length as usize)?.map(|item| {
                let is_missing = match width {
                    0 => is_marker(reference, reference_width),
                    _ => is_marker(item, width),
                };
                if is_missing { f64::NAN } else { (reference + item) as f64 }
            }));
        }
        Ok(integers)
    }

    /// Complex packing with spatial differencing.
    fn unpack_differences(&self, count: usize) -> Result<Vec<f64>> {
        let (order, width) = (self.read_unsigned(47, 1)?, 8 * self.read_unsigned(48, 1)?);
        ensure!(order <= 2, "the spatial differencing of order {order} is not supported");
        let mut reader = BitReader::new(self.data);
        if order == 0 {
            return self.unpack_groups(reader, count);
        }
        let mut first_integers = reader.read_integers(width, order)?;
        let min_difference = read_signed(&mut reader, width)? as f64;
        let mut integers = self.unpack_groups(reader, count)?;
        let (mut previous, mut slope) = (0.0, 0.0);
        for item in integers.iter_mut().filter(|item| !item.is_nan()) {
            *item = match first_integers.next() {
                Some(first) => first as f64,
                None => *item + min_difference + previous + slope,
            };
            (previous, slope) = (*item, if order == 2 { *item - previous } else { 0.0 });
        }
        Ok(integers)
    }

    fn unpack_ccsds(&self, width: usize, count: usize) -> Result<Vec<f64>> {
        use rust_aec::{AecFlags, AecParams, flags_from_grib2_ccsds_flags};

        // These two flags select only the layout of the decompressed samples.
        let layout = AecFlags::DATA_3BYTE | AecFlags::MSB;
        let flags = flags_from_grib2_ccsds_flags(self.read_unsigned(21, 1)? as u8) | layout;
        let (block_size, interval) = (self.read_unsigned(22, 1)?, self.read_unsigned(23, 2)?);
        let parameters = AecParams::new(width as u8, block_size as u32, interval as u32, flags);
        let samples = rust_aec::decode(self.data, parameters, count)?;
        let mut reader = BitReader::new(&samples);
        Ok(convert_integers(reader.read_integers(width.next_multiple_of(8), count)?))
    }

    /// Run-length packing. A code above the greatest level is a digit of a repetition count.
    fn unpack_runs(&self, count: usize) -> Result<Vec<f32>> {
        let (width, max_level) = (self.read_unsigned(11, 1)?, self.read_unsigned(12, 2)? as u64);
        ensure!((1..=16).contains(&width), "a code has {width} bits, expected 1 to 16");
        let scale = compute_power(10.0, -read_signed(&mut self.create_reader(16), 8)?);
        let levels = self.create_reader(17).read_integers(16, self.read_unsigned(14, 2)?)?;
        let levels = levels.map(|level| (level as f64 * scale) as f32);
        let levels = Vec::from_iter([f32::NAN].into_iter().chain(levels));
        let (mut values, mut digit_weight) = (Vec::with_capacity(count), 1_u64);
        for code in BitReader::new(self.data).read_integers(width, self.data.len() * 8 / width)? {
            if let Some(digit) = code.checked_sub(max_level + 1) {
                let value = *values.last().context("it starts with a repetition count")?;
                let length = digit.saturating_mul(digit_weight);
                ensure!(length <= (count - values.len()) as u64, "its runs exceed {count} values");
                values.resize(values.len() + length as usize, value);
                digit_weight = digit_weight.saturating_mul((1 << width) - 1 - max_level);
            } else if values.len() < count {
                values.push(*levels.get(code as usize).context("a level has no value")?);
                digit_weight = 1;
            }
        }
        Ok(values)
    }
}

fn convert_integers(integers: impl Iterator<Item = u64>) -> Vec<f64> {
    integers.map(|item| item as f64).collect()
}

/// The image's depth applies, which ecCodes rounds up to bytes.
fn unpack_png(image: &[u8]) -> Result<Vec<f64>> {
    let mut reader = png::Decoder::new(Cursor::new(image)).read_info()?;
    let mut pixels = vec![0; reader.output_buffer_size().context("the PNG image is too large")?];
    let frame = reader.next_frame(&mut pixels)?;
    let depth = frame.bit_depth as usize * frame.color_type.samples();
    let mut integers = Vec::new();
    for row in pixels.chunks(frame.line_size) {
        let items = BitReader::new(row).read_integers(depth, frame.width as usize)?;
        integers.extend(items.map(|item| item as f64));
    }
    Ok(integers)
}

/// `hayro-jpeg2000` is not used: it computes in `f32`, which rounds samples of 24 bits.
fn unpack_jpeg(image: &[u8]) -> Result<Vec<f64>> {
    let image = rusty_jpx::decode_jpx(image)?;
    ensure!(!image.truncated && image.concealed.is_empty(), "the JPEG 2000 image is incomplete");
    let [component] = &image.components[..] else { bail!("the JPEG 2000 image has colors") };
    Ok(component.data.iter().copied().map(f64::from).collect())
}
