//! Parses a run of consecutive lines, independently of the rest of the file.

use super::MAX_LINE_BYTES;
use super::pattern::{Pattern, Patterns};
use super::syntax::{Entries, Fields, Integer, Text};
use hashfold_model::{
    Application, Argument, Hash, Limits, Operation, Selector, validate_entry_name,
};
use std::{borrow::Cow, collections::HashMap};

#[derive(Clone)]
pub enum Definition<'a> {
    File(Cow<'a, str>),
    Hash(Hash),
    Text(Cow<'a, str>),
    /// `operation` is an index into the block's operations. `None` means the default limits.
    Step {
        operation: u32,
        limits: Option<Box<Limits>>,
    },
}

#[derive(Clone)]
pub struct Line<'a> {
    pub name: Cow<'a, str>,
    pub definition: Definition<'a>,
}

/// What the sequential passes read of every line. It is apart from `Line` to fit in the cache.
#[derive(Clone, Copy)]
pub struct LineSummary {
    /// The end of the line's range in `Block::dependencies`.
    pub dependency_end: u32,
    pub is_step: bool,
    pub is_marked_output: bool,
}

/// What a step may do with an argument.
#[derive(Clone, Copy)]
pub enum Access {
    Bytes,
    Reference,
    Lazy,
}

#[derive(Clone)]
pub struct Dependency<'a> {
    pub name: Cow<'a, str>,
    pub access: Access,
}

/// A [`Dependency`] in a third of its size, since new memory is the parser's largest cost.
#[derive(Clone, Copy)]
pub struct PackedDependency {
    /// Of the name in the file. With the length `ESCAPED`, its index in `Block::escaped_names`.
    offset: u32,
    length: u32,
    pub access: Access,
}

const ESCAPED: u32 = u32::MAX;

#[derive(Clone, Default)]
pub struct Block<'a> {
    file: &'a [u8],
    pub lines: Vec<Line<'a>>,
    pub summaries: Vec<LineSummary>,
    /// The arguments of all lines, each line's in the order that its operation expects.
    pub dependencies: Vec<PackedDependency>,
    escaped_names: Vec<String>,
    /// Distinct within the block.
    pub operations: Vec<Operation>,
    pub has_files: bool,
}

impl<'a> Block<'a> {
    pub fn get_name(&self, PackedDependency { offset, length, .. }: PackedDependency) -> &[u8] {
        match length {
            ESCAPED => self.escaped_names[offset as usize].as_bytes(),
            _ => &self.file[offset as usize..][..length as usize],
        }
    }

    #[inline]
    fn add_dependency(&mut self, Dependency { name, access }: Dependency<'a>) {
        let (offset, length) = match name {
            Cow::Borrowed(name) => {
                (name.as_ptr().addr() - self.file.as_ptr().addr(), name.len() as u32)
            }
            Cow::Owned(name) => {
                self.escaped_names.push(name);
                (self.escaped_names.len() - 1, ESCAPED)
            }
        };
        self.dependencies.push(PackedDependency { offset: offset as u32, length, access });
    }

    /// Call it after adding the line's dependencies.
    fn add_line(&mut self, name: Cow<'a, str>, definition: Definition<'a>, is_marked_output: bool) {
        self.has_files |= matches!(definition, Definition::File(_));
        self.summaries.push(LineSummary {
            is_step: matches!(definition, Definition::Step { .. }),
            dependency_end: self.dependencies.len() as u32,
            is_marked_output,
        });
        self.lines.push(Line { name, definition });
    }
}

pub struct BlockParser<'a> {
    block: Block<'a>,
    patterns: Patterns<'a>,
    operation_indexes: HashMap<Operation, u32, foldhash::fast::RandomState>,
    /// Those of the line that is being parsed.
    dependencies: Vec<Dependency<'a>>,
    /// Scratch space for one line's paths and their arguments.
    bindings: Vec<(String, Dependency<'a>)>,
}

impl<'a> BlockParser<'a> {
    /// The lines are parts of `file`.
    pub fn new(file: &'a [u8], line_count: usize) -> Self {
        let (lines, summaries) = (Vec::with_capacity(line_count), Vec::with_capacity(line_count));
        let block = Block { file, lines, summaries, ..Block::default() };
        Self {
            block,
            patterns: Patterns::new(),
            operation_indexes: HashMap::default(),
            dependencies: Vec::new(),
            bindings: Vec::new(),
        }
    }

    pub fn finish(mut self) -> Block<'a> {
        let mut operations: Vec<_> = self.operation_indexes.into_iter().collect();
        operations.sort_unstable_by_key(|(_, index)| *index);
        self.block.operations = operations.into_iter().map(|(operation, _)| operation).collect();
        self.block.dependencies.shrink_to_fit();
        self.block
    }

    /// After an error, the parser must be discarded.
    pub fn parse_line(&mut self, bytes: &'a [u8]) -> Result<(), String> {
        if bytes.len() > MAX_LINE_BYTES {
            return Err(format!("{} bytes exceed the limit {MAX_LINE_BYTES}", bytes.len()));
        }
        let text =
            str::from_utf8(bytes).map_err(|error| format!("the text is not UTF-8: {error}"))?;
        if let Some((pattern, variables, definition)) = self.patterns.match_line(text) {
            for (Dependency { access, .. }, name) in
                pattern.dependencies.iter().zip(&variables[1..])
            {
                self.block.add_dependency(Dependency { name: (*name).into(), access: *access });
            }
            self.block.add_line(variables[0].into(), definition, pattern.is_marked_output);
            return Ok(());
        }
        let mut fields = Fields::parse(text)?;
        if fields.name.0.is_empty() {
            return Err(r#"the key "name" is empty"#.into());
        }
        let definition = self
            .parse_definition(&mut fields)
            .map_err(|message| format!("{:?}: {message}", fields.name.0))?;
        let (Text(name), is_marked_output) = (fields.name, fields.output == Some(true));
        let dependencies = &self.dependencies;
        self.patterns
            .add_pattern(|| Pattern::new(text, &name, &definition, dependencies, is_marked_output));
        self.dependencies.drain(..).for_each(|dependency| self.block.add_dependency(dependency));
        self.block.add_line(name, definition, is_marked_output);
        Ok(())
    }

    fn parse_definition(&mut self, fields: &mut Fields<'a>) -> Result<Definition<'a>, String> {
        fields.validate_keys()?;
        if let Some(hash) = fields.hash {
            return Ok(Definition::Hash(hash));
        }
        if let Some(selector) = &fields.r#ref {
            return Err(format!(
                "only a cluster can resolve ref {selector:.200}; `hashfold upload` writes its hash"
            ));
        }
        if let Some(Text(text)) = fields.text.take() {
            return Ok(Definition::Text(text));
        }
        if let Some(Text(path)) = fields.file.take() {
            if path.is_empty() {
                return Err(r#"the key "file" is empty"#.into());
            }
            return Ok(Definition::File(path));
        }
        let operation = if let Some(Text(name)) = fields.procedure.take() {
            self.dependencies.push(Dependency { name, access: Access::Bytes });
            Operation::Apply(self.parse_application(fields)?)
        } else {
            let Text(name) = fields.select.take().expect("one key defines the line");
            self.dependencies.push(Dependency { name, access: Access::Reference });
            let selector = match (fields.path.take(), fields.offset, fields.length) {
                (Some(path), None, None) => Selector::Path(normalize_path(path)),
                (None, Some(Integer(offset)), Some(Integer(length))) => {
                    Selector::Range { offset, length }
                }
                _ => return Err(r#""select" needs either "path", or "offset" and "length""#.into()),
            };
            Operation::from_selector(selector, fields.salt.take().unwrap_or_default())
        };
        let operation = self.intern_operation(operation)?;
        let limits = fields.limits.as_ref().map(|limits| Box::new(limits.to_limits()));
        Ok(Definition::Step { operation, limits })
    }

    fn intern_operation(&mut self, operation: Operation) -> Result<u32, String> {
        use std::collections::hash_map::Entry;
        let next_index = self.operation_indexes.len() as u32;
        match self.operation_indexes.entry(operation) {
            Entry::Occupied(entry) => Ok(*entry.get()),
            Entry::Vacant(entry) => {
                entry.key().validate_fields().map_err(|error| error.0)?;
                Ok(*entry.insert(next_index))
            }
        }
    }

    fn parse_application(&mut self, fields: &mut Fields<'a>) -> Result<Application, String> {
        self.bind_inputs("inputs", fields.inputs.take(), Access::Bytes)?;
        self.bind_inputs("references", fields.references.take(), Access::Reference)?;
        self.bind_inputs("thunks", fields.thunks.take(), Access::Lazy)?;
        for (Text(path), Text(name)) in require_map("mounts", fields.mounts.take())? {
            let path = path.strip_suffix('/').filter(|path| !path.is_empty()).unwrap_or(&path);
            self.bindings.push((path.into(), Dependency { name, access: Access::Bytes }));
        }
        if let Some(path) = sort_and_find_duplicate(&mut self.bindings) {
            return Err(format!("duplicate key: the path {path:?} is bound twice"));
        }
        let mut paths = Vec::with_capacity(self.bindings.len());
        for (path, dependency) in self.bindings.drain(..) {
            paths.push(path);
            self.dependencies.push(dependency);
        }
        let env = require_map("env", fields.env.take())?.into_iter();
        let mut env: Vec<_> = env.map(|(name, value)| (name.0.into(), value.0.into())).collect();
        if let Some(name) = sort_and_find_duplicate(&mut env) {
            return Err(format!(r#"duplicate key {name:?} in "env""#));
        }
        Ok(Application {
            args: fields.args.take().unwrap_or_default(),
            env,
            paths,
            salt: fields.salt.take().unwrap_or_default(),
            result: fields.result.unwrap_or_default(),
        })
    }

    /// Binds each of `entries` at `/in/KEY`. `field` is their key in the line.
    fn bind_inputs(
        &mut self,
        field: &str,
        entries: Option<Entries<'a>>,
        access: Access,
    ) -> Result<(), String> {
        let mut bind_input = |key: &str, Text(name)| {
            self.bindings.push((["/in/", key].concat(), Dependency { name, access }));
        };
        match entries {
            None => {}
            Some(Entries::List(names)) => {
                for (index, name) in names.into_iter().enumerate() {
                    bind_input(itoa::Buffer::new().format(index), name);
                }
            }
            Some(Entries::Map(entries)) => {
                for (Text(key), name) in entries {
                    validate_entry_name(&key).map_err(|error| format!("in {field:?}: {error}"))?;
                    bind_input(&key, name);
                }
            }
        }
        Ok(())
    }
}

/// Removes empty and `.` components, as in `./a` and `a/`. A path without others stays invalid.
fn normalize_path(path: String) -> String {
    let is_name = |component: &&str| !matches!(*component, "" | ".");
    match path.split('/').filter(is_name).collect::<Vec<_>>() {
        names if names.is_empty() => path,
        names => names.join("/"),
    }
}

fn require_map<'a>(
    field: &str,
    entries: Option<Entries<'a>>,
) -> Result<Vec<(Text<'a>, Text<'a>)>, String> {
    match entries {
        None => Ok(Vec::new()),
        Some(Entries::Map(entries)) => Ok(entries),
        Some(Entries::List(_)) => Err(format!("the key {field:?} must be a map, not a list")),
    }
}

fn sort_and_find_duplicate<T>(entries: &mut [(String, T)]) -> Option<&str> {
    entries.sort_unstable_by(|first, second| first.0.cmp(&second.0));
    entries.windows(2).find(|pair| pair[0].0 == pair[1].0).map(|pair| &*pair[0].0)
}

impl Access {
    /// The argument for the line `target`, or `None` if a stored object is passed lazily.
    pub fn create_argument(self, target: u32, is_step: bool) -> Option<Argument<u32>> {
        match (self, is_step) {
            (Self::Bytes, false) => Some(Argument::Object(target)),
            (Self::Bytes, true) => Some(Argument::Strict(target)),
            (Self::Reference, false) => Some(Argument::Reference(target)),
            (Self::Reference, true) => Some(Argument::Shallow(target)),
            (Self::Lazy, true) => Some(Argument::Lazy(target)),
            (Self::Lazy, false) => None,
        }
    }
}
