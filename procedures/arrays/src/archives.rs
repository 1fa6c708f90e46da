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
use std::sync::Arc;

/// In a bitmap section: the field has the last bitmap that its message has defined.
const PREVIOUS_BITMAP: u8 = 254;
const NO_BITMAP: u8 = 255;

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
    let decoder = grib::Grib2SubmessageDecoder::new(
        field.grid_def().num_points() as usize,
        representation,
        bitmap.to_vec(),
        read_section(field.7.body)?.to_vec(),
    )?;
    let values: Vec<f32> = decoder.dispatch()?.collect();
    Ok(bytemuck::cast_slice(&values).to_vec())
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
