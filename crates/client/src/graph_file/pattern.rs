//! Recognizes a line that equals an earlier one except in its names.
//!
//! Generated files repeat a few shapes of line. Two valid lines that differ only inside strings
//! without escape sequences have the same keys, so the second needs no JSON parser, and its
//! operation is neither built nor compared.

use super::block::{Definition, Dependency};
use super::syntax::InputFields;
use std::borrow::Cow;

const MAX_PATTERN_COUNT: usize = 8;
/// Each miss uses one credit and each match earns two, so lines that all differ are not slowed down.
const MAX_CREDIT_COUNT: u32 = 64;

/// A parsed line, cut at its *variables*: its name, and then its value or its dependencies.
pub struct Pattern<'a> {
    prefix: &'a str,
    /// In the order of the text: the index of each variable, and the text that follows it.
    segments: Vec<(usize, &'a str)>,
    definition: Definition<'a>,
    pub dependencies: Vec<Dependency<'a>>,
    pub is_marked_output: bool,
}

pub struct Patterns<'a> {
    /// The most recently matched first.
    patterns: Vec<Pattern<'a>>,
    credit_count: u32,
    /// The variables of the line that was matched last.
    variables: Vec<&'a str>,
}

fn find_borrowed<'a>(text: &Cow<'a, str>) -> Option<&'a str> {
    match text {
        Cow::Borrowed(text) => Some(text),
        Cow::Owned(_) => None,
    }
}

impl<'a> Pattern<'a> {
    /// The other arguments are the result of parsing `text`. Returns `None` if a variable has an
    /// escape sequence.
    pub fn new(
        text: &'a str,
        name: &Cow<'a, str>,
        definition: &Definition<'a>,
        dependencies: &[Dependency<'a>],
        is_marked_output: bool,
    ) -> Option<Self> {
        let mut variables = vec![find_borrowed(name)?];
        match definition {
            Definition::File(value) | Definition::Text(value) => {
                variables.push(find_borrowed(value)?)
            }
            Definition::Hash(_) => variables.push(InputFields::parse(text.as_bytes())?.hash?),
            Definition::Step { .. } => {
                for dependency in dependencies {
                    variables.push(find_borrowed(&dependency.name)?);
                }
            }
        }
        let get_start = |index: usize| variables[index].as_ptr().addr() - text.as_ptr().addr();
        let mut indexes: Vec<usize> = (0..variables.len()).collect();
        indexes.sort_unstable_by_key(|index| get_start(*index));
        let ends = indexes[1..].iter().map(|index| get_start(*index)).chain([text.len()]);
        let create_segment = |(index, end): (&usize, usize)| {
            (*index, &text[get_start(*index) + variables[*index].len()..end])
        };
        Some(Self {
            prefix: &text[..get_start(indexes[0])],
            segments: indexes.iter().zip(ends).map(create_segment).collect(),
            definition: definition.clone(),
            dependencies: dependencies.to_vec(),
            is_marked_output,
        })
    }

    /// Fills `variables`, and returns the line's definition if the line is valid.
    fn match_line(&self, text: &'a str, variables: &mut Vec<&'a str>) -> Option<Definition<'a>> {
        let mut rest = text.strip_prefix(self.prefix)?;
        variables.resize(self.segments.len(), "");
        for (index, suffix) in &self.segments {
            // The suffix starts with the closing quotation mark.
            let length = rest.bytes().position(|byte| matches!(byte, b'"' | b'\\' | ..b' '))?;
            variables[*index] = &rest[..length];
            rest = rest[length..].strip_prefix(suffix)?;
        }
        (rest.is_empty() && !variables[0].is_empty()).then_some(())?;
        match &self.definition {
            Definition::File(_) if variables[1].is_empty() => None,
            Definition::File(_) => Some(Definition::File(variables[1].into())),
            Definition::Hash(_) => variables[1].parse().ok().map(Definition::Hash),
            Definition::Text(_) => Some(Definition::Text(variables[1].into())),
            step @ Definition::Step { .. } => Some(step.clone()),
        }
    }
}

impl<'a> Patterns<'a> {
    pub fn new() -> Self {
        Self { patterns: Vec::new(), credit_count: MAX_CREDIT_COUNT, variables: Vec::new() }
    }

    /// Returns the pattern of `text`, with the line's variables and its definition.
    pub fn match_line(
        &mut self,
        text: &'a str,
    ) -> Option<(&Pattern<'a>, &[&'a str], Definition<'a>)> {
        let (index, definition) =
            (self.patterns.iter().enumerate()).find_map(|(index, pattern)| {
                Some((index, pattern.match_line(text, &mut self.variables)?))
            })?;
        self.patterns[..=index].rotate_right(1);
        self.credit_count = MAX_CREDIT_COUNT.min(self.credit_count + 2);
        Some((&self.patterns[0], &self.variables, definition))
    }

    /// Call it for each line that matched no pattern.
    pub fn add_pattern(&mut self, create_pattern: impl FnOnce() -> Option<Pattern<'a>>) {
        self.credit_count = self.credit_count.saturating_sub(1);
        if self.credit_count == 0 {
            self.patterns.clear();
        } else if let Some(pattern) = create_pattern() {
            self.patterns.truncate(MAX_PATTERN_COUNT - 1);
            self.patterns.insert(0, pattern);
        }
    }
}
