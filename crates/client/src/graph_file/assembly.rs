//! Builds a [`GraphFile`] from a table of lines, without the text of each.
//!
//! A program that generates millions of steps knows which of them differ only in their arguments.
//! Such lines share a *template*, which is parsed once for each block.

use super::block::{Block, BlockParser, Definition, Line, LineSummary};
use super::parallel::{BLOCK_LENGTH, map_blocks};
use super::{GraphFile, GraphFileError, LineError, LineIndex, MAX_FILE_BYTES, Source};
use foldhash::HashMap;
use hashfold_model::Argument;
use std::ops::Range;

/// The lines of a graph file, whose names live for `'a`.
pub trait LineTable<'a>: Sync {
    fn count_lines(&self) -> usize;

    fn get_name(&self, line: usize) -> &'a str;

    /// Whether `line` is a `procedure` or `select` line.
    fn is_step(&self, line: usize) -> bool;

    /// Appends the lines that `line` names to `targets`, and to `key` what identifies the rest of
    /// its text, apart from its own name.
    fn describe_line(&self, line: usize, key: &mut Vec<u64>, targets: &mut Vec<LineIndex>);

    /// Appends the line's JSON object, in which the name of each target is its index in `targets`.
    fn write_template(&self, line: usize, text: &mut String);
}

impl Definition<'_> {
    fn to_static(&self) -> Definition<'static> {
        match self {
            Self::File(path) => Definition::File(path.to_string().into()),
            Self::Hash(hash) => Definition::Hash(*hash),
            Self::Text(text) => Definition::Text(text.to_string().into()),
            Self::Step { operation, limits } => {
                Definition::Step { operation: *operation, limits: limits.clone() }
            }
        }
    }
}

/// `templates` has the first line of each, and its range of `text`.
fn parse_templates<'a>(
    text: &'a str,
    templates: &[(usize, Range<usize>)],
) -> Result<Block<'a>, LineError> {
    let mut parser = BlockParser::new(text.as_bytes(), templates.len());
    for (line, range) in templates {
        parser.parse_line(text[range.clone()].as_bytes()).map_err(|message| (*line, message))?;
    }
    Ok(parser.finish())
}

/// Also returns the block's arguments.
fn assemble_block<'a>(
    table: &impl LineTable<'a>,
    lines: Range<usize>,
) -> Result<(Block<'a>, Vec<Argument<LineIndex>>), LineError> {
    let (mut text, mut templates, mut template_indexes) =
        (String::new(), Vec::new(), HashMap::<Vec<u64>, usize>::default());
    // For each line, the index of its template, and the start of its targets.
    let (mut instances, mut targets, mut key) = (Vec::new(), Vec::new(), Vec::new());
    for line in lines.clone() {
        let target_start = targets.len();
        key.clear();
        table.describe_line(line, &mut key, &mut targets);
        let index = template_indexes.get(&key).copied().unwrap_or_else(|| {
            let start = text.len();
            table.write_template(line, &mut text);
            templates.push((line, start..text.len()));
            template_indexes.insert(key.clone(), templates.len() - 1);
            templates.len() - 1
        });
        instances.push((index, target_start));
    }
    let parsed = parse_templates(&text, &templates)?;
    let parse_index = |dependency: &_| {
        let name = str::from_utf8(parsed.get_name(*dependency)).ok();
        name.and_then(|name| name.parse().ok()).expect("a template names its targets by index")
    };
    let target_indexes: Vec<usize> = parsed.dependencies.iter().map(parse_index).collect();
    let (mut block, mut arguments) = (Block::default(), Vec::with_capacity(targets.len()));
    block.lines.reserve_exact(lines.len());
    block.summaries.reserve_exact(lines.len());
    for (line, (index, target_start)) in lines.zip(instances) {
        let (name, summary) = (table.get_name(line), parsed.summaries[index]);
        if name.is_empty() {
            return Err((line, r#"the key "name" is empty"#.into()));
        }
        let start = index.checked_sub(1).map_or(0, |last| parsed.summaries[last].dependency_end);
        for dependency in start as usize..summary.dependency_end as usize {
            let target = targets[target_start + target_indexes[dependency]];
            let access = parsed.dependencies[dependency].access;
            let argument = access.create_argument(target, table.is_step(target as usize));
            arguments.push(argument.ok_or_else(|| {
                let target_name = table.get_name(target as usize);
                (line, format!(r#"{name:?}: {target_name:?} in "thunks" is not a step"#))
            })?);
        }
        block.summaries.push(LineSummary { dependency_end: arguments.len() as u32, ..summary });
        let definition = parsed.lines[index].definition.to_static();
        block.lines.push(Line { name: name.into(), definition });
    }
    (block.operations, block.has_files) = (parsed.operations, parsed.has_files);
    Ok((block, arguments))
}

impl<'a> GraphFile<'a> {
    /// Equals the result of parsing the lines of `table`, except that it has no text to write.
    pub fn assemble(table: &impl LineTable<'a>) -> Result<Self, GraphFileError> {
        let line_count = table.count_lines();
        let name_bytes: usize = (0..line_count).map(|line| table.get_name(line).len()).sum();
        if name_bytes > MAX_FILE_BYTES {
            return Err(GraphFileError::File(format!(
                "the names of the graph's {line_count} lines have {name_bytes} bytes; the limit \
                 is {MAX_FILE_BYTES}"
            )));
        }
        let source = Source { bytes: &[], line_offsets: vec![0; line_count], has_text: false };
        let create_error = |error| source.create_error(error);
        let results = map_blocks(line_count, BLOCK_LENGTH, |lines| assemble_block(table, lines));
        let (blocks, arguments) =
            results.into_iter().collect::<Result<_, _>>().map_err(create_error)?;
        let (is_output, step_order) = Default::default();
        let file = Self { source, blocks, arguments, is_output, step_order };
        file.index_names().map(drop).map_err(|error| file.source.create_error(error))?;
        file.finish_analysis()
    }
}
