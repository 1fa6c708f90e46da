//! Decoders for GRIB2 messages and Parquet column chunks. They return little-endian elements.

use crate::element::{ElementType, check_integers};
use anyhow::{Context, Result, bail, ensure};
use parquet::basic::{Compression, Repetition, Type as PhysicalType};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{BoolType, DataType, DoubleType, FloatType, Int32Type, Int64Type};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::{ColumnDescriptor, ColumnPath, Type};
use serde::Deserialize;
use std::io::Cursor;
use std::sync::Arc;

/// In a bitmap section: the field has the last bitmap that its message has defined.
const PREVIOUS_BITMAP: u8 = 254;
const NO_BITMAP: u8 = 255;
/// The size and the number that start each section of a message.
const SECTION_HEADER_SIZE: usize = 5;
const AEC_DATA_3BYTE: u8 = 2;
const AEC_DATA_MSB: u8 = 4;
/// SOC and SIZ, which start a JPEG 2000 codestream.
const JPEG_MARKERS: &[u8] = &[0xff, 0x4f, 0xff, 0x51];
/// Of `Ssiz`, which is the first component's depth minus 1.
const JPEG_DEPTH_OFFSET: usize = 42;

/// The `f32` values of one field of a message. Missing ones are NaN.
pub fn decode_grib_field(message: Vec<u8>, field_index: usize) -> Result<Vec<u8>> {
    let file = grib::from_bytes(&message[..])?;
    let read_section = |info: &grib::SectionInfo| {
        message.get(info.offset..info.offset + info.size).context("a section exceeds the message")
    };
    let mut previous_bitmap = None;
    for (_, field) in file.iter().take(field_index) {
        let bitmap = read_section(field.6.body)?;
        if !matches!(bitmap.get(5), Some(&(PREVIOUS_BITMAP | NO_BITMAP))) {
            previous_bitmap = Some(bitmap);
        }
    }
    let (_, field) = file.iter().nth(field_index).context("the message lacks the field")?;
    let mut bitmap = read_section(field.6.body)?;
    if bitmap.get(5) == Some(&PREVIOUS_BITMAP) {
        bitmap = previous_bitmap.context("the bitmap indicator is 254, but no bitmap precedes")?;
    }
    let mut representation = read_section(field.5.body)?.to_vec();
    unscale_constant_field(&mut representation);
    clear_original_type(&mut representation);
    let mut data = read_section(field.7.body)?.to_vec();
    convert_png_packing(&mut representation, &mut data)?;
    set_ccsds_layout(&mut representation);
    let value_range = find_jpeg_range(&representation, &data);
    let decoder = grib::Grib2SubmessageDecoder::new(
        field.grid_def().num_points() as usize,
        representation,
        bitmap.to_vec(),
        data,
    )?;
    let mut values: Vec<f32> = decoder.dispatch()?.collect();
    if let Some((min, max)) = value_range {
        values.iter_mut().for_each(|value| *value = value.clamp(min, max));
    }
    Ok(bytemuck::cast_slice(&values).to_vec())
}

/// Rewrites PNG packing as simple packing, whose template has the same layout. The decoder would
/// ignore the image's depth, which ecCodes rounds up to bytes, and the padding of its rows.
fn convert_png_packing(representation: &mut [u8], data: &mut Vec<u8>) -> Result<()> {
    let has_bits = representation.get(19).is_some_and(|&bit_count| bit_count > 0);
    if !(has_bits && representation.get(9..11) == Some(&[0, 41])) {
        return Ok(());
    }
    let image = data.split_off(SECTION_HEADER_SIZE.min(data.len()));
    let mut reader = png::Decoder::new(Cursor::new(image)).read_info()?;
    let mut pixels = vec![0; reader.output_buffer_size().context("the PNG image is too large")?];
    let frame = reader.next_frame(&mut pixels)?;
    let depth = frame.bit_depth as usize * frame.color_type.samples();
    ensure!(depth <= 32, "the PNG image has {depth} bits per pixel, expected at most 32");
    if depth < 8 {
        for row in pixels.chunks(frame.line_size) {
            let offsets = (0..frame.width as usize).map(|column| column * depth);
            data.extend(offsets.map(|offset| (row[offset / 8] << (offset % 8)) >> (8 - depth)));
        }
    } else {
        data.append(&mut pixels);
    }
    let size = u32::try_from(data.len())?;
    data[..4].copy_from_slice(&size.to_be_bytes());
    (representation[10], representation[19]) = (0, depth.max(8) as u8);
    Ok(())
}

/// Two flags of CCSDS packing select only the layout of the decompressed samples, which the decoder
/// always reads as big-endian and of the least size. `section` is the data representation section.
fn set_ccsds_layout(section: &mut [u8]) {
    if section.get(9..11) == Some(&[0, 42]) && section.len() > 21 {
        section[21] |= AEC_DATA_3BYTE | AEC_DATA_MSB;
    }
}

/// The values of the least and the greatest sample of a JPEG 2000 image. After a lossy compression,
/// the decoder can return samples outside that range, which the standard clamps.
fn find_jpeg_range(representation: &[u8], data: &[u8]) -> Option<(f32, f32)> {
    let parameters = representation.get(9..20).filter(|bytes| bytes.starts_with(&[0, 40]))?;
    let image = data.get(SECTION_HEADER_SIZE..).filter(|bytes| bytes.starts_with(JPEG_MARKERS))?;
    // The highest bit marks signed samples.
    let depth = image.get(JPEG_DEPTH_OFFSET).filter(|&&byte| byte < 32)? + 1;
    let read_exponent = |offset: usize| {
        let magnitude =
            i32::from(parameters[offset] & 0x7f) << 8 | i32::from(parameters[offset + 1]);
        if parameters[offset] & 0x80 == 0 { magnitude } else { -magnitude }
    };
    let reference = f32::from_be_bytes(parameters[2..6].try_into().ok()?);
    let unpack_sample = |sample: u32| {
        (reference + sample as f32 * 2f32.powi(read_exponent(6))) * 10f32.powi(-read_exponent(8))
    };
    let (min, max) = (unpack_sample(0), unpack_sample(u32::MAX >> (32 - depth)));
    (parameters[10] > 0 && min <= max).then_some((min, max))
}

/// The type of the original values (code table 5.1) does not affect the unpacking, but the decoder
/// accepts only 0, for floats. `section` is the data representation section.
fn clear_original_type(section: &mut [u8]) {
    if matches!(section.get(9..11), Some([0, 0 | 2 | 3 | 40..=42])) && section.len() > 20 {
        section[20] = 0;
    }
}

/// ecCodes stores a constant field's value unscaled, but the decoder would apply the decimal scale
/// factor. `section` is the data representation section.
fn unscale_constant_field(section: &mut [u8]) {
    let is_constant = match section.get(9..11) {
        Some([0, 0 | 40..=42]) => section.get(19) == Some(&0),
        Some([0, 2 | 3]) => section.get(31..35) == Some(&[0; 4]),
        _ => false,
    };
    if is_constant {
        section[17..19].fill(0);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum PageCompression {
    Uncompressed,
    Snappy,
    Gzip,
    Zstd,
}

/// A column that is not nested.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ParquetColumn {
    /// The physical type. It is unsigned if the logical type is.
    stored: ElementType,
    /// A null needs a float.
    decoded: ElementType,
    compression: PageCompression,
    is_optional: bool,
}

impl ParquetColumn {
    pub fn decode_bytes(self, pages: Vec<u8>, decoded_size: usize) -> Result<Vec<u8>> {
        let count = decoded_size / self.decoded.get_size();
        let values = match self.stored {
            ElementType::Bool => self.read_values::<BoolType>(pages, count, f64::from),
            ElementType::Int32 => self.read_values::<Int32Type>(pages, count, f64::from),
            ElementType::Uint32 => {
                self.read_values::<Int32Type>(pages, count, |x| (x as u32).into())
            }
            ElementType::Int64 => self.read_values::<Int64Type>(pages, count, |x| x as f64),
            ElementType::Uint64 => self.read_values::<Int64Type>(pages, count, |x| x as u64 as f64),
            ElementType::Float32 => self.read_values::<FloatType>(pages, count, f64::from),
            ElementType::Float64 => self.read_values::<DoubleType>(pages, count, f64::from),
            other => bail!("{other:?} is no physical type"),
        }?;
        // The conversion has rounded a large integer, and a column with nulls stays a float.
        if matches!(self.stored, ElementType::Int64 | ElementType::Uint64) {
            check_integers(values.iter())?;
        }
        let mut decoded = vec![0; decoded_size];
        self.decoded.encode_values(&values, &mut decoded)?;
        Ok(decoded)
    }

    fn read_values<T: DataType>(
        self,
        pages: Vec<u8>,
        row_count: usize,
        convert: impl Fn(T::T) -> f64,
    ) -> Result<Vec<f64>> {
        let physical_type: PhysicalType = T::get_physical_type();
        let repetition = if self.is_optional { Repetition::OPTIONAL } else { Repetition::REQUIRED };
        let leaf =
            Type::primitive_type_builder("column", physical_type).with_repetition(repetition);
        let (leaf, path) = (Arc::new(leaf.build()?), ColumnPath::from("column"));
        let column = Arc::new(ColumnDescriptor::new(leaf, self.is_optional.into(), 0, path));
        let compression = match self.compression {
            PageCompression::Uncompressed => Compression::UNCOMPRESSED,
            PageCompression::Snappy => Compression::SNAPPY,
            PageCompression::Gzip => Compression::GZIP(Default::default()),
            PageCompression::Zstd => Compression::ZSTD(Default::default()),
        };
        let metadata = ColumnChunkMetaData::builder(column.clone())
            .set_compression(compression)
            .set_total_compressed_size(pages.len() as i64)
            .build()?;
        let pages = Arc::new(bytes::Bytes::from(pages));
        let pages = SerializedPageReader::new(pages, &metadata, row_count, None)?;
        let (mut levels, mut values) = (Vec::new(), Vec::new());
        let (read_count, ..) = ColumnReaderImpl::<T>::new(column, Box::new(pages)).read_records(
            row_count,
            Some(&mut levels),
            None,
            &mut values,
        )?;
        ensure!(read_count == row_count, "it holds {read_count} rows, not {row_count}");
        let mut values = values.into_iter().map(convert);
        if values.len() == row_count {
            return Ok(values.collect());
        }
        let find_value = |level| if level == 0 { None } else { values.next() };
        Ok(levels.into_iter().map(find_value).map(|value| value.unwrap_or(f64::NAN)).collect())
    }
}
