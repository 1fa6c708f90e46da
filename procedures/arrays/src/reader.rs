//! Reads rows of a chunked array, decoding each chunk when a row first needs it.

use crate::codecs::decode_chunk;
use crate::program::{Array, Axis, Chunk, Number};
use anyhow::{Context, Result, ensure};
use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};

/// `length` positions of the iteration space, starting at `position`, along `axis`.
pub struct Row<'a> {
    pub position: &'a [usize],
    pub axis: usize,
    pub length: usize,
}

struct AxisIndexer<'a> {
    axis: &'a Axis,
    /// The first index of each chunk, and the total length.
    boundaries: Vec<usize>,
    table: Option<Vec<u32>>,
}

/// An element's chunk and its index in that chunk, both in C order.
#[derive(Clone, Copy, Default)]
struct Location {
    chunk: usize,
    element: usize,
}

impl<'a> AxisIndexer<'a> {
    fn new(axis: &'a Axis) -> Result<Self> {
        let mut boundaries = vec![0];
        for length in &axis.chunk_lengths {
            boundaries.push(boundaries[boundaries.len() - 1] + length);
        }
        let table = axis.table.map(|input| fs::read(format!("/in/{input}"))).transpose()?;
        let decode_table = |bytes: Vec<u8>| {
            bytes.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word)).collect()
        };
        Ok(Self { axis, boundaries, table: table.map(decode_table) })
    }

    fn get_stride(&self, row: &Row<'_>) -> isize {
        self.axis.strides.get(row.axis).copied().unwrap_or(0)
    }

    /// The index, before any table lookup, of the row's first element.
    fn compute_start(&self, row: &Row<'_>) -> isize {
        let terms = row.position.iter().zip(&self.axis.strides);
        self.axis.start + terms.map(|(index, stride)| *index as isize * stride).sum::<isize>()
    }

    /// Appends this axis to `location`. Returns the index in the chunk, and the chunk's length.
    #[inline(always)]
    fn extend_location(&self, location: &mut Location, index: isize) -> (usize, usize) {
        let index =
            self.table.as_ref().map_or(index as usize, |table| table[index as usize] as usize);
        let lengths = &self.axis.chunk_lengths;
        let chunk = match lengths.len() {
            1 => 0,
            _ => self.boundaries.partition_point(|boundary| *boundary <= index) - 1,
        };
        let local_index = index - self.boundaries[chunk];
        location.chunk = location.chunk * lengths.len() + chunk;
        location.element = location.element * lengths[chunk] + local_index;
        (local_index, lengths[chunk])
    }
}

struct DecodedChunk {
    bytes: Vec<u8>,
    is_recently_used: bool,
}

pub struct Reader<'a> {
    array: &'a Array,
    indexers: Vec<AxisIndexer<'a>>,
    decoded_chunks: Vec<Option<DecodedChunk>>,
    locations: Vec<Location>,
}

impl<'a> Reader<'a> {
    pub fn new(array: &'a Array) -> Result<Self> {
        let indexers = array.axes.iter().map(AxisIndexer::new).collect::<Result<_>>()?;
        let decoded_chunks = array.chunks.iter().map(|_| None).collect();
        Ok(Self { array, indexers, decoded_chunks, locations: Vec::new() })
    }

    /// Frees the chunks that were not read since the previous call.
    pub fn evict_unused_chunks(&mut self) {
        for entry in &mut self.decoded_chunks {
            entry.take_if(|chunk| !std::mem::take(&mut chunk.is_recently_used));
        }
    }

    pub fn read_row(&mut self, row: &Row<'_>, values: &mut [f64]) -> Result<()> {
        let mut varying_axes = self.indexers.iter().filter(|indexer| indexer.get_stride(row) != 0);
        match (varying_axes.next(), varying_axes.next()) {
            (None, _) => {
                self.read_runs(row, &mut values[..1])?;
                let value = values[0];
                values.fill(value);
            }
            (Some(indexer), None) if indexer.table.is_none() => self.read_runs(row, values)?,
            _ => self.read_scattered(row, values)?,
        }
        let Array { dtype, fill_value, missing_values, unwritten_value, .. } = self.array;
        if let Some(Number(marker)) = unwritten_value {
            ensure!(
                !values.contains(marker),
                "an integer variable without _FillValue contains NetCDF's default fill value \
                 {marker}, which marks unwritten data; open it with mask_and_scale=False, and \
                 mask that value with .where()"
            );
        }
        dtype.check_decoded(values, |value| {
            value == fill_value.0 || missing_values.iter().any(|marker| marker.0 == value)
        })
    }

    /// At most one axis varies along the row, linearly, so each chunk holds one evenly spaced run.
    fn read_runs(&mut self, row: &Row<'_>, values: &mut [f64]) -> Result<()> {
        let (dtype, fill_value) = (self.array.dtype, self.array.fill_value.0);
        let mut done_count = 0;
        while done_count < values.len() {
            let (mut location, mut step) = (Location::default(), 0);
            let mut run_length = values.len() - done_count;
            for indexer in &self.indexers {
                let stride = indexer.get_stride(row);
                let index = indexer.compute_start(row) + done_count as isize * stride;
                let (local_index, length) = indexer.extend_location(&mut location, index);
                step = step * length as isize + stride;
                if stride != 0 {
                    let distance = if stride > 0 { length - 1 - local_index } else { local_index };
                    run_length = run_length.min(distance / stride.unsigned_abs() + 1);
                }
            }
            let run = &mut values[done_count..done_count + run_length];
            match self.load_chunk(location.chunk)? {
                None => run.fill(fill_value),
                Some((bytes, first_element)) if step == 1 => {
                    dtype.decode_run(
                        &bytes[(location.element - first_element) * dtype.get_size()..],
                        run,
                    );
                }
                Some((bytes, first_element)) => {
                    let start = location.element - first_element;
                    let indexes = (0..).map(|index: isize| start.wrapping_add_signed(index * step));
                    dtype.decode_scattered(bytes, indexes, run);
                }
            }
            done_count += run_length;
        }
        Ok(())
    }

    fn read_scattered(&mut self, row: &Row<'_>, mut values: &mut [f64]) -> Result<()> {
        let (dtype, fill_value) = (self.array.dtype, self.array.fill_value.0);
        let mut locations = std::mem::take(&mut self.locations);
        locations.clear();
        locations.resize(row.length, Location::default());
        for indexer in &self.indexers {
            let (start, stride) = (indexer.compute_start(row), indexer.get_stride(row));
            for (location, index) in locations.iter_mut().zip(0..) {
                indexer.extend_location(location, start + index * stride);
            }
        }
        for group in locations.chunk_by(|left, right| left.chunk == right.chunk) {
            let run = values.split_off_mut(..group.len()).expect("a value for each location");
            match self.load_chunk(group[0].chunk)? {
                None => run.fill(fill_value),
                Some((bytes, first_element)) => {
                    let indexes = group.iter().map(|location| location.element - first_element);
                    dtype.decode_scattered(bytes, indexes, run);
                }
            }
        }
        self.locations = locations;
        Ok(())
    }

    /// The little-endian elements of a chunk and the index of the first, or `None` if it is absent.
    fn load_chunk(&mut self, index: usize) -> Result<Option<(&[u8], usize)>> {
        let Some(chunk) = self.array.chunks[index] else { return Ok(None) };
        let decoded = match &mut self.decoded_chunks[index] {
            Some(decoded) => decoded,
            entry => {
                let bytes = read_chunk(self.array, index, chunk).with_context(|| {
                    let Chunk { input, offset, size, .. } = chunk;
                    format!("cannot decode the {size} bytes at offset {offset} of input {input}")
                })?;
                entry.insert(DecodedChunk { bytes, is_recently_used: true })
            }
        };
        decoded.is_recently_used = true;
        Ok(Some((&decoded.bytes, chunk.first_element)))
    }
}

fn read_chunk(array: &Array, mut index: usize, chunk: Chunk) -> Result<Vec<u8>> {
    let mut file = File::open(format!("/in/{}", chunk.input))?;
    file.seek(SeekFrom::Start(chunk.offset))?;
    let mut bytes = vec![0; chunk.size];
    file.read_exact(&mut bytes)?;

    let element_size = array.dtype.get_size();
    if !array.codecs.is_empty() {
        let mut expected_size = element_size;
        for Axis { chunk_lengths, .. } in array.axes.iter().rev() {
            expected_size *= chunk_lengths[index % chunk_lengths.len()];
            index /= chunk_lengths.len();
        }
        bytes = decode_chunk(&array.codecs, chunk.skipped_codecs, bytes, expected_size)?;
        ensure!(
            bytes.len() == expected_size,
            "it holds {} bytes, not {expected_size}",
            bytes.len()
        );
    }
    if array.is_big_endian {
        bytes.chunks_exact_mut(element_size).for_each(<[u8]>::reverse);
    }
    Ok(bytes)
}
