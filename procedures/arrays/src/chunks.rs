//! Loads and decodes the chunks of an array when rows first need them.

use crate::codecs::decode_chunk;
use crate::host::{read_input, read_input_range};
use crate::program::{Array, Axis, Chunk};
use anyhow::{Context, Result, ensure};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

/// An uncompressed chunk that is read forward is loaded in windows, which stay in the CPU's cache.
const WINDOW_BYTES: usize = 64 << 10;
const MAX_RECENT_CHUNK_COUNT: usize = 8;
const MAX_RECENT_BYTES: usize = 16 << 20;

/// The chunks that any array decompressed last. A difference or an interpolation reads one variable
/// through several instructions.
#[derive(Default)]
pub struct RecentChunks<'a>(VecDeque<(&'a Array, Chunk, Rc<Vec<u8>>)>);

impl<'a> RecentChunks<'a> {
    fn load_chunk(&mut self, array: &'a Array, chunk: Chunk, size: usize) -> Result<Rc<Vec<u8>>> {
        let get_format = |array: &'a Array| (array.dtype, array.is_big_endian, &array.codecs);
        for (other_array, other_chunk, bytes) in &self.0 {
            if (*other_chunk, get_format(other_array), bytes.len())
                == (chunk, get_format(array), size)
            {
                return Ok(bytes.clone());
            }
        }
        let mut bytes = vec![0; chunk.size];
        if chunk.size == 0 {
            bytes = read_input(chunk.input)?;
            bytes.drain(..bytes.len().min(chunk.offset.try_into()?));
        } else {
            read_bytes(chunk, 0, &mut bytes)?;
        }
        bytes = decode_chunk(&array.codecs, chunk.skipped_codecs, bytes, size)?;
        ensure!(bytes.len() == size, "it holds {} bytes, not {size}", bytes.len());
        convert_byte_order(array, &mut bytes);
        while self.0.len() >= MAX_RECENT_CHUNK_COUNT
            || self.0.iter().map(|(_, _, bytes)| bytes.len()).sum::<usize>() > MAX_RECENT_BYTES
        {
            self.0.pop_front();
        }
        let bytes = Rc::new(bytes);
        self.0.push_back((array, chunk, bytes.clone()));
        Ok(bytes)
    }
}

struct LoadedChunk {
    /// The little-endian form of `elements`.
    bytes: Rc<Vec<u8>>,
    elements: Range<usize>,
    is_recently_used: bool,
}

pub struct Chunks<'a> {
    array: &'a Array,
    loaded_chunks: Vec<Option<LoadedChunk>>,
}

impl<'a> Chunks<'a> {
    pub fn new(array: &'a Array) -> Self {
        Self { array, loaded_chunks: array.chunks.iter().map(|_| None).collect() }
    }

    /// Frees the chunks that were not read since the previous call.
    pub fn evict_unused_chunks(&mut self) {
        for entry in &mut self.loaded_chunks {
            entry.take_if(|chunk| !std::mem::take(&mut chunk.is_recently_used));
        }
    }

    /// Bytes that include `elements`, and the index of their first element. `None` if the chunk is absent.
    #[inline(always)]
    pub fn load_elements(
        &mut self,
        index: usize,
        elements: Range<usize>,
        recent_chunks: &mut RecentChunks<'a>,
    ) -> Result<Option<(&[u8], usize)>> {
        let entry = &mut self.loaded_chunks[index];
        if entry.as_ref().is_none_or(|loaded| {
            elements.start < loaded.elements.start || elements.end > loaded.elements.end
        }) {
            *entry = load_chunk(self.array, index, elements, entry.take(), recent_chunks)?;
        }
        Ok(entry.as_mut().map(|loaded| {
            loaded.is_recently_used = true;
            (&loaded.bytes[..], loaded.elements.start)
        }))
    }
}

#[inline(never)]
fn load_chunk<'a>(
    array: &'a Array,
    mut index: usize,
    elements: Range<usize>,
    previous: Option<LoadedChunk>,
    recent_chunks: &mut RecentChunks<'a>,
) -> Result<Option<LoadedChunk>> {
    let Some(chunk) = array.chunks[index] else { return Ok(None) };
    let result = if array.codecs.is_empty() {
        load_window(array, chunk, elements, previous)
    } else {
        let mut length = 1;
        for Axis { chunk_lengths, .. } in array.axes.iter().rev() {
            length *= chunk_lengths[index % chunk_lengths.len()];
            index /= chunk_lengths.len();
        }
        let bytes = recent_chunks.load_chunk(array, chunk, length * array.dtype.get_size());
        bytes.map(|bytes| LoadedChunk { bytes, elements: 0..length, is_recently_used: true })
    };
    result.map(Some).with_context(|| {
        let Chunk { input, offset, size, .. } = chunk;
        let bytes = if size == 0 { "the bytes".into() } else { format!("the {size} bytes") };
        format!("cannot decode {bytes} at offset {offset} of input {input}")
    })
}

/// Loads the whole chunk unless `elements` are few and follow the `previous` window's start.
fn load_window(
    array: &Array,
    chunk: Chunk,
    elements: Range<usize>,
    previous: Option<LoadedChunk>,
) -> Result<LoadedChunk> {
    let element_size = array.dtype.get_size();
    let window_length = WINDOW_BYTES / element_size;
    let mut loaded = chunk.first_element..chunk.first_element + chunk.size / element_size;
    ensure!(
        loaded.start <= elements.start && elements.end <= loaded.end,
        "it lacks the elements {elements:?}"
    );
    let is_forward = previous.as_ref().is_none_or(|window| window.elements.start < elements.start);
    if is_forward && elements.len() <= window_length / 2 && loaded.len() > window_length {
        loaded = elements.start..loaded.end.min(elements.start + window_length);
    }
    let mut bytes = previous.map(|window| Rc::unwrap_or_clone(window.bytes)).unwrap_or_default();
    bytes.resize(loaded.len() * element_size, 0);
    read_bytes(chunk, (loaded.start - chunk.first_element) * element_size, &mut bytes)?;
    convert_byte_order(array, &mut bytes);
    Ok(LoadedChunk { bytes: Rc::new(bytes), elements: loaded, is_recently_used: true })
}

fn read_bytes(chunk: Chunk, offset: usize, bytes: &mut [u8]) -> Result<()> {
    read_input_range(chunk.input, chunk.offset + offset as u64, bytes)
}

fn convert_byte_order(array: &Array, bytes: &mut [u8]) {
    if array.is_big_endian {
        bytes.chunks_exact_mut(array.dtype.get_size()).for_each(<[u8]>::reverse);
    }
}
