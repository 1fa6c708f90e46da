//! Graph files: JSON Lines that describe a [`hashfold_model::Graph`]. See `docs/graph-files.md`.
//!
//! Parsing is on the critical path of every job, so blocks of lines are parsed in parallel, strings
//! are borrowed, and no computation hash is computed. Nothing recurses on the graph's depth.

mod assembly;
mod block;
mod build;
mod layout;
mod order;
mod parallel;
mod pattern;
mod prefix;
mod ref_lines;
mod syntax;

pub use assembly::LineTable;
use block::{Block, BlockParser, Definition, Line, LineSummary};
use hashfold_model::{Argument, Hash};
pub use layout::DataLine;
pub(crate) use layout::FileLayout;
use parallel::{BLOCK_LENGTH, CachedIndex, KeyIndex, map_blocks};
pub(crate) use prefix::{MIN_PREFIXED_FILE_BYTES, read_prefix};
use rayon::prelude::*;
pub use ref_lines::RefLines;
use std::io::{self, Read, Write};
use std::{fs::File, os::unix::fs::FileExt, path::Path};

pub const MAX_FILE_BYTES: usize = 2 << 30;
pub const MAX_LINE_BYTES: usize = 64 << 20;
pub const MAX_LINE_COUNT: usize = 20_000_000;
const SCAN_BLOCK_BYTES: usize = 1 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GraphFileError {
    #[error("line {line_number}: {message}")]
    Line { line_number: usize, message: String },
    #[error("{0}")]
    File(String),
}

/// Which steps a job returns.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    serde::Serialize,
    serde::Deserialize,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Retention {
    /// The steps marked `output`, or else those that nothing consumes.
    #[default]
    Outputs,
    All,
}

/// The position of a line among the non-blank lines.
pub type LineIndex = u32;

/// A line's index, and a message.
type LineError = (usize, String);

/// A `file` line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileInput<'a> {
    pub line: LineIndex,
    pub path: &'a str,
    /// The first step, in execution order, that names the file.
    pub consumer: Option<LineIndex>,
}

/// A valid graph file: its names are unique and defined, and it has no cycle.
#[derive(Clone)]
pub struct GraphFile<'a> {
    source: Source<'a>,
    /// Every block except the last has `BLOCK_LENGTH` lines.
    blocks: Vec<Block<'a>>,
    /// For each block, its dependencies with line indexes as targets.
    arguments: Vec<Vec<Argument<LineIndex>>>,
    is_output: Vec<bool>,
    /// The step lines, each after its arguments.
    step_order: Vec<LineIndex>,
}

/// The file's bytes, and the offset of each non-blank line.
#[derive(Clone)]
struct Source<'a> {
    bytes: &'a [u8],
    line_offsets: Vec<u32>,
    /// An assembled file has no bytes, and no blank lines.
    has_text: bool,
}

impl<'a> Source<'a> {
    fn new(bytes: &'a [u8]) -> Result<Self, GraphFileError> {
        if bytes.len() > MAX_FILE_BYTES {
            return Err(GraphFileError::File(describe_size_limit()));
        }
        if is_utf16(bytes) {
            return Err(GraphFileError::File("the file is UTF-16; save it as UTF-8".into()));
        }
        let find_content = |line_start: usize| {
            let line = &bytes[line_start..];
            let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line);
            let index = line.iter().position(|byte| !matches!(byte, b' ' | b'\t'))?;
            (!matches!(line[index], b'\n' | b'\r'))
                .then(|| (bytes.len() - line.len() + index) as u32)
        };
        let blocks: Vec<Vec<u32>> = map_blocks(bytes.len(), SCAN_BLOCK_BYTES, |range| {
            let first_start = (range.start == 0).then_some(0);
            let newlines = memchr::memchr2_iter(b'\n', b'\r', &bytes[range.clone()]);
            let starts = first_start.into_iter().chain(newlines.map(|end| range.start + end + 1));
            starts.filter_map(find_content).collect()
        });
        let line_count: usize = blocks.iter().map(Vec::len).sum();
        if line_count > MAX_LINE_COUNT {
            let message = format!("the file has {line_count} lines; the limit is {MAX_LINE_COUNT}");
            return Err(GraphFileError::File(message));
        }
        Ok(Self { bytes, line_offsets: blocks.concat(), has_text: true })
    }

    fn get_text(&self, line: usize) -> &'a [u8] {
        let rest = &self.bytes[self.line_offsets[line] as usize..];
        rest[..memchr::memchr2(b'\n', b'\r', rest).unwrap_or(rest.len())].trim_ascii_end()
    }

    /// Takes time in proportion to the file's size, so it is called only for errors.
    fn compute_line_number(&self, line: usize) -> usize {
        if !self.has_text {
            return line + 1;
        }
        let text = &self.bytes[..self.line_offsets[line] as usize];
        let crlf_count = memchr::memmem::find_iter(text, b"\r\n").count();
        1 + memchr::memchr2_iter(b'\n', b'\r', text).count() - crlf_count
    }

    fn create_error(&self, (line, message): LineError) -> GraphFileError {
        GraphFileError::Line { line_number: self.compute_line_number(line), message }
    }

    fn parse_blocks(&self) -> Result<Vec<Block<'a>>, GraphFileError> {
        let blocks = map_blocks(self.line_offsets.len(), BLOCK_LENGTH, |lines| {
            let mut parser = BlockParser::new(self.bytes, lines.len());
            for line in lines {
                parser.parse_line(self.get_text(line)).map_err(|message| (line, message))?;
            }
            Ok(parser.finish())
        });
        blocks.into_iter().collect::<Result<_, _>>().map_err(|error| self.create_error(error))
    }
}

/// Whether `bytes` start with a UTF-16 byte order mark, or with two ASCII characters in UTF-16.
pub fn is_utf16(bytes: &[u8]) -> bool {
    matches!(
        bytes,
        [0xff, 0xfe, ..]
            | [0xfe, 0xff, ..]
            | [1..=127, 0, 1..=127, 0, ..]
            | [0, 1..=127, 0, 1..=127, ..]
    )
}

fn describe_size_limit() -> String {
    format!("the file exceeds the limit of {MAX_FILE_BYTES} bytes")
}

/// Reads a graph file, in parallel if it is large. `path` may be a pipe.
pub fn read_graph_file(path: &Path) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    let size = file.metadata()?.len() as usize;
    if size > MAX_FILE_BYTES {
        return Err(io::Error::other(describe_size_limit()));
    }
    if size <= SCAN_BLOCK_BYTES {
        return read_graph_stream(file);
    }
    let mut bytes = vec![0; size];
    bytes.par_chunks_mut(SCAN_BLOCK_BYTES).enumerate().try_for_each(|(index, block)| {
        file.read_exact_at(block, (index * SCAN_BLOCK_BYTES) as u64)
    })?;
    Ok(bytes)
}

/// Reads from the current offset of `stream`. The parser refuses a result that exceeds its limit.
pub fn read_graph_stream(stream: File) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    stream.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    Ok(bytes)
}

impl<'a> GraphFile<'a> {
    /// The memory for parsing `bytes` and encoding their graph. The factors are measured.
    pub fn estimate_memory_bytes(bytes: &[u8]) -> u64 {
        const BYTES_PER_LINE: usize = 256;
        const BYTES_PER_STRING: usize = 28;
        let count_bytes = |byte| memchr::memchr_iter(byte, bytes).count();
        let line_count = count_bytes(b'\n').max(count_bytes(b'\r'));
        // A quote inside a text follows a backslash.
        let string_count =
            count_bytes(b'"').saturating_sub(memchr::memmem::find_iter(bytes, b"\\\"").count()) / 2;
        (2 * bytes.len() + BYTES_PER_LINE * line_count + BYTES_PER_STRING * string_count) as u64
    }

    pub fn parse(bytes: &'a [u8]) -> Result<Self, GraphFileError> {
        let source = Source::new(bytes)?;
        let blocks = source.parse_blocks()?;
        let (arguments, is_output, step_order) = Default::default();
        let mut file = Self { source, blocks, arguments, is_output, step_order };
        file.arguments = file.resolve_names().map_err(|error| file.source.create_error(error))?;
        file.blocks.iter_mut().for_each(|block| block.dependencies = Vec::new());
        file.finish_analysis()
    }

    /// Call it once the arguments are resolved.
    fn finish_analysis(mut self) -> Result<Self, GraphFileError> {
        self.is_output = self.find_outputs();
        self.step_order = self.order_steps()?;
        Ok(self)
    }

    /// The number of `procedure` and `select` lines.
    pub fn step_count(&self) -> usize {
        self.step_order.len()
    }

    fn line_count(&self) -> usize {
        self.source.line_offsets.len()
    }

    fn get_line(&self, line: usize) -> &Line<'a> {
        &self.blocks[line / BLOCK_LENGTH].lines[line % BLOCK_LENGTH]
    }

    fn iterate_lines(&self) -> impl Iterator<Item = &Line<'a>> {
        self.blocks.iter().flat_map(|block| &block.lines)
    }

    fn get_summary(&self, line: usize) -> LineSummary {
        self.blocks[line / BLOCK_LENGTH].summaries[line % BLOCK_LENGTH]
    }

    fn is_step(&self, line: usize) -> bool {
        self.get_summary(line).is_step
    }

    fn get_arguments(&self, line: usize) -> &[Argument<LineIndex>] {
        let is_first = line.is_multiple_of(BLOCK_LENGTH);
        let start = if is_first { 0 } else { self.get_summary(line - 1).dependency_end };
        let end = self.get_summary(line).dependency_end;
        &self.arguments[line / BLOCK_LENGTH][start as usize..end as usize]
    }

    /// Fails if a name is not unique.
    fn index_names<'s>(&'s self) -> Result<KeyIndex<impl Fn(usize) -> &'s [u8] + Sync>, LineError> {
        let names = KeyIndex::new(self.line_count(), |line| self.get_line(line).name.as_bytes());
        if let Some(&(line, first_line)) = names.duplicates.iter().min() {
            let name = &self.get_line(line as usize).name;
            let line_number = self.source.compute_line_number(first_line as usize);
            let message = format!("duplicate name {name:?}, first defined on line {line_number}");
            return Err((line as usize, message));
        }
        Ok(names)
    }

    fn resolve_names(&self) -> Result<Vec<Vec<Argument<LineIndex>>>, LineError> {
        let names = self.index_names()?;
        let blocks = map_blocks(self.line_count(), BLOCK_LENGTH, |lines| {
            let block = &self.blocks[lines.start / BLOCK_LENGTH];
            let (dependencies, mut names) =
                (&block.dependencies, CachedIndex::new(&names, lines.len()));
            let mut arguments = Vec::with_capacity(dependencies.len());
            for line in lines {
                let (step_name, end) =
                    (&self.get_line(line).name, self.get_summary(line).dependency_end);
                names.insert_index(line);
                for dependency in &dependencies[arguments.len()..end as usize] {
                    let name = block.get_name(*dependency);
                    let format_name = || format!("{:?}", String::from_utf8_lossy(name));
                    let target = names.find_key(name).ok_or_else(|| {
                        (line, format!("{step_name:?}: unknown name {}", format_name()))
                    })?;
                    let is_step = self.is_step(target as usize);
                    let argument = dependency.access.create_argument(target, is_step);
                    arguments.push(argument.ok_or_else(|| {
                        (
                            line,
                            format!(
                                r#"{step_name:?}: {} in "thunks" is not a step"#,
                                format_name()
                            ),
                        )
                    })?);
                }
            }
            Ok(arguments)
        });
        blocks.into_iter().collect()
    }

    /// An error about `line`, with its number and name.
    pub fn create_error(&self, line: LineIndex, message: &str) -> GraphFileError {
        let name = &self.get_line(line as usize).name;
        self.source.create_error((line as usize, format!("{name:?}: {message}")))
    }

    /// The first `hash` line that names `hash`.
    pub fn find_hash_line(&self, hash: Hash) -> Option<LineIndex> {
        let is_match =
            |line: &Line| matches!(line.definition, Definition::Hash(own) if own == hash);
        self.iterate_lines().position(is_match).map(|line| line as LineIndex)
    }

    /// The objects of the `hash` lines that a step names, in execution order, with repetitions.
    pub fn list_consumed_hashes(&self) -> Vec<Hash> {
        let arguments = self.step_order.iter().flat_map(|step| self.get_arguments(*step as usize));
        let lines = arguments.map(|argument| self.get_line(argument.get_target() as usize));
        let get_hash = |line: &Line| match line.definition {
            Definition::Hash(hash) => Some(hash),
            _ => None,
        };
        lines.filter_map(get_hash).collect()
    }

    /// The `file` lines, ordered by first consumer, then those that no step names.
    pub fn list_files(&self) -> Vec<FileInput<'_>> {
        if self.blocks.iter().all(|block| !block.has_files) {
            return Vec::new();
        }
        let consumed_lines = self.step_order.iter().flat_map(|step| {
            let arguments = self.get_arguments(*step as usize).iter();
            arguments.map(|argument| (argument.get_target(), Some(*step)))
        });
        let all_lines = (0..self.line_count() as LineIndex).map(|line| (line, None));
        let mut is_listed = vec![false; self.line_count()];
        let mut files = Vec::new();
        for (line, consumer) in consumed_lines.chain(all_lines) {
            if let Definition::File(path) = &self.get_line(line as usize).definition
                && !std::mem::replace(&mut is_listed[line as usize], true)
            {
                files.push(FileInput { line, path, consumer });
            }
        }
        files
    }

    /// Replaces the `file` line `line` by a `hash` line.
    pub fn resolve_file(&mut self, line: LineIndex, hash: Hash) {
        let line = line as usize;
        let line = &mut self.blocks[line / BLOCK_LENGTH].lines[line % BLOCK_LENGTH];
        assert!(matches!(line.definition, Definition::File(_)), "{} is no file line", line.name);
        line.definition = Definition::Hash(hash);
    }

    /// Writes the non-blank lines, with a `hash` line in place of each resolved `file` line.
    pub fn write_lines(&self, output: &mut impl Write) -> io::Result<()> {
        for (index, line) in self.iterate_lines().enumerate() {
            if let Definition::Hash(hash) = line.definition {
                output.write_all(br#"{"name": "#)?;
                serde_json::to_writer(&mut *output, &line.name)?;
                writeln!(output, r#", "hash": "{hash}"}}"#)?;
            } else {
                output.write_all(self.source.get_text(index))?;
                output.write_all(b"\n")?;
            }
        }
        Ok(())
    }
}
