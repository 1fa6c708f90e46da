//! The blobs that steps read: files, other steps' results, ranges of both, and constants.

use super::Planner;
use super::boundaries::flatten_coordinates;
use super::descriptions::Object;
use super::expressions::{Binding, ChunkFinder, ChunkSource, Id, Read};
use crate::InvalidInputError;
use crate::definitions::text::push_quoted;
use crate::definitions::{Detail, EMPTY, LineIndex, StringId};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyString, PyTuple};

const MAX_NAMED_FILES: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Blob {
    /// An index into `Planner::files`.
    File(u32),
    Result(LineIndex),
}

#[derive(Clone, Copy)]
pub struct Chunk {
    pub blob: Blob,
    pub blob_size: u64,
    pub offset: u64,
    pub size: u64,
    /// Bit `i` is set if codec `i` was not applied.
    pub skipped_codecs: u32,
}

impl Chunk {
    /// Part `index` of the result of `step`, which is the concatenation of parts of `sizes`.
    pub fn from_result(step: LineIndex, sizes: impl Iterator<Item = u64>, index: usize) -> Self {
        let blob = Blob::Result(step);
        let mut chunk = Self { blob, blob_size: 0, offset: 0, size: 0, skipped_codecs: 0 };
        for (part, size) in sizes.enumerate() {
            if part == index {
                (chunk.offset, chunk.size) = (chunk.blob_size, size);
            }
            chunk.blob_size += size;
        }
        chunk
    }
}

pub struct File<'py> {
    /// A `StoredFile`.
    pub object: Object<'py>,
    pub line: Option<LineIndex>,
    /// That of a `file` line with its path.
    definition: StringId,
    /// The variables that were last read from it, and the text that names them and the file.
    source: Option<(StringId, StringId)>,
}

fn get_path<'py>(file: &Object<'py>) -> PyResult<Bound<'py, PyString>> {
    Ok(file.getattr(intern!(file.py(), "path"))?.cast_into()?)
}

fn get_base_name(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(_, name)| name)
}

/// The file's name. The path of a Zarr chunk contains the variable's name, after that of the store.
fn shorten_path<'a>(path: &'a str, variable: &str) -> &'a str {
    let is_chunk_key = |key: &str| {
        let mut bytes = key.strip_prefix('c').unwrap_or(key).bytes();
        bytes.all(|byte| matches!(byte, b'0'..=b'9' | b'.' | b'/'))
    };
    match path.rsplit_once(&["/", variable, "/"].concat()) {
        Some((store, key)) if is_chunk_key(key) => {
            &path[store.len() - get_base_name(store).len()..]
        }
        _ => get_base_name(path),
    }
}

impl<'py> Planner<'py> {
    /// `read` is the expression `id`. Returns `None` for an absent chunk.
    pub(super) fn find_chunk(
        &mut self,
        (id, binding): (Id, Binding),
        read: &Read<'py>,
        coordinates: &[i64],
    ) -> PyResult<Option<Chunk>> {
        let finder = match read.source {
            ChunkSource::Files { ref finder, .. } => finder,
            ChunkSource::Group { group, member } => {
                return self.find_group_tile(group, member, coordinates).map(Some);
            }
            ChunkSource::Call { call, output } => {
                return self.find_call_tile(call, output, coordinates).map(Some);
            }
        };
        let flat_index = flatten_coordinates(&read.boundaries, coordinates);
        if let Some(index) = self.section.chunk_indexes.get((id, binding), flat_index) {
            return Ok(self.section.chunks[index as usize]);
        }
        let find_chunk = match finder {
            ChunkFinder::Function(function) => function.clone(),
            ChunkFinder::Parameter(parameter) => self.get_argument(binding, *parameter)?,
        };
        let chunk = self.import_chunk(&find_chunk, coordinates)?;
        self.section.chunk_indexes.get_or_insert(
            (id, binding),
            flat_index,
            self.section.chunks.len() as u32,
        );
        self.section.chunks.push(chunk);
        Ok(chunk)
    }

    #[inline(never)]
    fn import_chunk(
        &mut self,
        find_chunk: &Object<'py>,
        coordinates: &[i64],
    ) -> PyResult<Option<Chunk>> {
        let python = find_chunk.py();
        let fields: Option<(Object, u64, u64, u32)> =
            find_chunk.call1((PyTuple::new(python, coordinates)?,))?.extract()?;
        let Some((file, offset, size, skipped_codecs)) = fields else { return Ok(None) };
        let blob_size = file.getattr(intern!(python, "size"))?.extract()?;
        // The kernels would take the bytes that follow it for its contents.
        if size == 0 && offset < blob_size {
            let message = format!("the chunk at offset {offset} of {} is empty", get_path(&file)?);
            return Err(InvalidInputError::new_err(message));
        }
        let blob = Blob::File(self.register_file(file)?);
        Ok(Some(Chunk { blob, blob_size, offset, size, skipped_codecs }))
    }

    /// Equal files get one index.
    fn register_file(&mut self, object: Object<'py>) -> PyResult<u32> {
        let mut text = String::with_capacity(256) + r#""file":"#;
        push_quoted(&mut text, &get_path(&object)?.to_string_lossy());
        let (definition, next_index) = (self.intern(&text), self.files.len() as u32);
        // Files of other versions or file systems may have the same path.
        for rank in 0.. {
            let index = *self.file_indexes.get_or_insert(rank, definition.into(), next_index);
            match self.files.get(index as usize) {
                None => break,
                Some(file) if file.object.is(&object) || file.object.eq(&object)? => {
                    return Ok(index);
                }
                Some(_) => {}
            }
        }
        self.files.push(File { object, line: None, definition, source: None });
        Ok(next_index)
    }

    pub(super) fn add_blob(&mut self, blob: Blob) -> PyResult<LineIndex> {
        let file = match blob {
            Blob::Result(line) => return Ok(line),
            Blob::File(index) => &mut self.files[index as usize],
        };
        if let Some(line) = file.line {
            return Ok(line);
        }
        let label = ["file ", get_base_name(&get_path(&file.object)?.to_string_lossy())].concat();
        let mut definitions = self.definitions.borrow_mut();
        let label = definitions.strings.intern(&label);
        let name = definitions.create_name(label, Detail::None);
        Ok(*file.line.insert(definitions.push_line(name, file.definition, [])))
    }

    pub(super) fn select_range(
        &mut self,
        blob: Blob,
        offset: u64,
        size: u64,
    ) -> PyResult<LineIndex> {
        let source = self.add_blob(blob)?;
        let next_index = self.range_bounds.len() as u32;
        let bounds = *self.range_bounds.entry((offset, size)).or_insert(next_index);
        Ok(*self.ranges.entry((source, bounds)).or_insert_with(|| {
            let mut definitions = self.definitions.borrow_mut();
            let name = definitions.create_name(self.range_label, Detail::Line(source));
            definitions.push_line(name, self.range_template, [source.into(), offset, size])
        }))
    }

    pub(super) fn add_bytes(&mut self, contents: &[u8]) -> PyResult<LineIndex> {
        if let Some(line) = self.constants.get(contents) {
            return Ok(*line);
        }
        let contents = PyBytes::new(self.describer.py(), contents);
        let line = self.describer.call_method1("add_bytes", (&contents,))?.extract()?;
        self.constants.insert(contents.into(), line);
        Ok(line)
    }

    /// The text that names `variables` and the file `index`.
    fn describe_source(&mut self, index: u32, variables: &[StringId]) -> PyResult<StringId> {
        let (file, strings) =
            (&mut self.files[index as usize], &mut self.definitions.borrow_mut().strings);
        let names = match variables {
            [variable] => *variable,
            _ => strings
                .intern(&Vec::from_iter(variables.iter().map(|id| strings.get(*id))).join(", ")),
        };
        if let Some((_, source)) = file.source.filter(|(cached_names, _)| *cached_names == names) {
            return Ok(source);
        }
        let path = get_path(&file.object)?;
        let path = path.to_string_lossy();
        let text =
            [strings.get(names), " in ", shorten_path(&path, strings.get(variables[0]))].concat();
        Ok(file.source.insert((names, strings.intern(&text))).1)
    }

    /// The detail of the name of a step that reads `blobs`, and the origin of the step's data. Each
    /// file comes with the variables that are read from it, which an error then names.
    pub(super) fn describe_blobs<'a>(
        &mut self,
        blobs: impl Iterator<Item = (Blob, &'a [StringId])>,
    ) -> PyResult<(Detail, StringId)> {
        let (mut sources, mut origin) = (smallvec::SmallVec::<[StringId; 8]>::new(), EMPTY);
        for (blob, variables) in blobs {
            match blob {
                Blob::File(_) if sources.len() == MAX_NAMED_FILES => {
                    sources.push(self.intern("more files"));
                    break;
                }
                Blob::File(index) => sources.push(self.describe_source(index, variables)?),
                Blob::Result(line) if origin == EMPTY => origin = self.find_origin([line]),
                Blob::Result(_) => {}
            }
        }
        Ok(match sources[..] {
            [] => (Detail::from_origin(origin), origin),
            [source] => (Detail::Sources(source), source),
            [first, ..] => {
                let strings = &mut self.definitions.borrow_mut().strings;
                let text = Vec::from_iter(sources.iter().map(|id| strings.get(*id))).join("; ");
                (Detail::Sources(strings.intern(&text)), first)
            }
        })
    }
}
