//! Decodes Parquet column chunks to little-endian elements. Every stored checksum is verified.

use crate::element::{ElementType, check_integers};
use anyhow::{Result, bail, ensure};
use parquet::basic::{Compression, Repetition, Type as PhysicalType};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{BoolType, DataType, DoubleType, FloatType, Int32Type, Int64Type};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::{ColumnDescriptor, ColumnPath, Type};
use serde::Deserialize;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum PageCompression {
    Uncompressed,
    Snappy,
    Gzip,
    Zstd,
    Lz4,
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
            PageCompression::Lz4 => Compression::LZ4_RAW,
        };
        let size = pages.len();
        let metadata = ColumnChunkMetaData::builder(column.clone())
            .set_compression(compression)
            .set_total_compressed_size(size as i64)
            .build()?;
        let pages = Arc::new(bytes::Bytes::from(pages));
        let pages = SerializedPageReader::new(pages, &metadata, row_count, None)?;
        let (mut levels, mut values) = (Vec::new(), Vec::new());
        let mut reader = ColumnReaderImpl::<T>::new(column, Box::new(pages));
        let mut read_count = 0;
        // A call stops at a page without values, as it does at the end. Each page has some bytes.
        for _ in 0..size {
            if read_count == row_count {
                break;
            }
            let remaining_count = row_count - read_count;
            read_count +=
                reader.read_records(remaining_count, Some(&mut levels), None, &mut values)?.0;
        }
        ensure!(read_count == row_count, "it holds {read_count} rows, not {row_count}");
        let mut values = values.into_iter().map(convert);
        if values.len() == row_count {
            return Ok(values.collect());
        }
        let find_value = |level| if level == 0 { None } else { values.next() };
        Ok(levels.into_iter().map(find_value).map(|value| value.unwrap_or(f64::NAN)).collect())
    }
}
