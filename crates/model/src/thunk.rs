//! Thunks: descriptions of computations, and their canonical encoding.

use crate::canonical::{Reader, write_count, write_string, write_strings};
use crate::tree::validate_order;
use crate::{EncodingError, Hash, Kind, quote_name, validate_entry_name};
use serde::{Deserialize, Serialize};

/// The version of everything that a procedure can observe. It enters every computation hash.
pub const SEMANTICS_VERSION: u8 = 1;

/// How a thunk receives an object or another thunk. `T` names the object and the thunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Argument<T = Hash> {
    /// An object with access to its bytes.
    Object(T),
    /// An object's kind and size, which cause no transfer.
    Reference(T),
    /// A thunk whose value is substituted as an `Object`.
    Strict(T),
    /// A thunk whose value is substituted as a `Reference`.
    Shallow(T),
    /// A thunk that is passed unevaluated.
    Lazy(T),
}

impl<T: Copy> Argument<T> {
    pub fn get_target(self) -> T {
        let (Self::Object(target)
        | Self::Reference(target)
        | Self::Strict(target)
        | Self::Shallow(target)
        | Self::Lazy(target)) = self;
        target
    }

    pub fn with_target<U>(self, target: U) -> Argument<U> {
        match self {
            Self::Object(_) => Argument::Object(target),
            Self::Reference(_) => Argument::Reference(target),
            Self::Strict(_) => Argument::Strict(target),
            Self::Shallow(_) => Argument::Shallow(target),
            Self::Lazy(_) => Argument::Lazy(target),
        }
    }

    pub fn is_thunk(self) -> bool {
        !matches!(self, Self::Object(_) | Self::Reference(_))
    }

    /// The thunk that must be evaluated before the enclosing one, if any.
    pub fn get_demand(self) -> Option<T> {
        matches!(self, Self::Strict(_) | Self::Shallow(_)).then(|| self.get_target())
    }

    /// Whether the enclosing thunk may read the bytes.
    pub fn is_readable(self) -> bool {
        matches!(self, Self::Object(_) | Self::Strict(_))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ResultMode {
    #[default]
    Stdout,
    Directory,
}

/// Argument 0 is the module. Argument `1 + i` is bound to `paths[i]`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Application {
    pub args: Vec<String>,
    /// Sorted by name.
    pub env: Vec<(String, String)>,
    /// Sorted absolute paths. A readable argument is mounted at its path; a reference or a lazy
    /// thunk is visible only through the handle ABI.
    pub paths: Vec<String>,
    pub salt: String,
    pub result: ResultMode,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    Apply(Application),
    /// The entry of argument 0 at a path whose components are separated by `/`.
    SelectPath(String),
    /// A byte range of argument 0.
    SelectRange {
        offset: u64,
        length: u64,
    },
    /// The tree whose entry with the `i`-th of these sorted names is argument `i`.
    Collect(Vec<String>),
    /// A selection whose hash also covers `salt`, which is not empty.
    SaltedSelect {
        selector: Selector,
        salt: String,
    },
}

/// The part of its argument that a selection yields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Selector<Path = String> {
    Path(Path),
    Range { offset: u64, length: u64 },
}

impl Operation {
    /// The canonical selection for `selector` and `salt`, which may be empty.
    pub fn from_selector(selector: Selector, salt: String) -> Self {
        match selector {
            _ if !salt.is_empty() => Self::SaltedSelect { selector, salt },
            Selector::Path(path) => Self::SelectPath(path),
            Selector::Range { offset, length } => Self::SelectRange { offset, length },
        }
    }

    /// The selector of a selection, with or without a salt.
    pub fn get_selector(&self) -> Option<Selector<&str>> {
        match self {
            Self::SelectPath(path) | Self::SaltedSelect { selector: Selector::Path(path), .. } => {
                Some(Selector::Path(path))
            }
            &(Self::SelectRange { offset, length }
            | Self::SaltedSelect { selector: Selector::Range { offset, length }, .. }) => {
                Some(Selector::Range { offset, length })
            }
            Self::Apply(_) | Self::Collect(_) => None,
        }
    }

    /// Checks that the operation is canonical and fits `arguments`.
    pub fn validate<T: Copy>(&self, arguments: &[Argument<T>]) -> Result<(), EncodingError> {
        self.validate_fields()?;
        self.validate_arguments(arguments)
    }

    /// Checks that the operation is canonical.
    pub fn validate_fields(&self) -> Result<(), EncodingError> {
        match self {
            Self::Apply(application) => application.validate_fields(),
            Self::SaltedSelect { salt, .. } if salt.is_empty() => {
                Err(EncodingError("the salt of a salted selection is empty".into()))
            }
            Self::SelectPath(path) | Self::SaltedSelect { selector: Selector::Path(path), .. } => {
                validate_components(path, path)
            }
            Self::SelectRange { .. } | Self::SaltedSelect { .. } => Ok(()),
            Self::Collect(names) => {
                validate_order(names.iter())?;
                names.iter().try_for_each(|name| validate_entry_name(name))
            }
        }
    }

    #[inline]
    pub(crate) fn count_arguments(&self) -> usize {
        match self {
            Self::Apply(application) => 1 + application.paths.len(),
            Self::SelectPath(_) | Self::SelectRange { .. } | Self::SaltedSelect { .. } => 1,
            Self::Collect(names) => names.len(),
        }
    }

    #[inline]
    pub(crate) fn validate_arguments<T: Copy>(
        &self,
        arguments: &[Argument<T>],
    ) -> Result<(), EncodingError> {
        let expected_count = self.count_arguments();
        let is_reference = |argument: &Argument<T>| {
            matches!(argument, Argument::Reference(_) | Argument::Shallow(_))
        };
        let message = match self {
            _ if arguments.len() != expected_count => {
                format!("expected {expected_count} arguments, found {}", arguments.len())
            }
            Self::Apply(_) if arguments[0].is_readable() => return Ok(()),
            Self::Apply(_) => "the procedure must be an object or a strict thunk".into(),
            _ if arguments.iter().all(is_reference) => return Ok(()),
            _ => "a selection or collection takes only references and shallow thunks".into(),
        };
        Err(EncodingError(message))
    }

    /// An upper bound on the length of the canonical encoding, which it does not allocate.
    pub fn measure_encoding(&self) -> u64 {
        /// The version, the tags, the counts and a range.
        const FIXED_BYTES: u64 = 32;
        let measure_string = |text: &String| 4 + text.len() as u64;
        let string_bytes = match self {
            Self::Apply(Application { args, env, paths, salt, .. }) => {
                let variables = env.iter().flat_map(|(name, value)| [name, value]);
                args.iter().chain(variables).chain(paths).chain([salt]).map(measure_string).sum()
            }
            Self::SelectPath(path) => measure_string(path),
            Self::SelectRange { .. } => 0,
            Self::Collect(names) => names.iter().map(measure_string).sum(),
            Self::SaltedSelect { selector: Selector::Path(path), salt } => {
                measure_string(path) + measure_string(salt)
            }
            Self::SaltedSelect { salt, .. } => measure_string(salt),
        };
        FIXED_BYTES + string_bytes
    }

    /// Appends the part of a thunk's encoding that precedes its arguments.
    pub(crate) fn encode_into(&self, output: &mut Vec<u8>) {
        output.push(SEMANTICS_VERSION);
        match self {
            Self::Apply(application) => {
                output.push(0);
                write_strings(output, &application.args);
                write_count(output, application.env.len());
                for (name, value) in &application.env {
                    write_string(output, name);
                    write_string(output, value);
                }
                write_strings(output, &application.paths);
                write_string(output, &application.salt);
                output.push(application.result as u8);
            }
            Self::SelectPath(_) | Self::SelectRange { .. } => self.encode_selector(output),
            Self::SaltedSelect { salt, .. } => {
                output.push(4);
                write_string(output, salt);
                self.encode_selector(output);
            }
            Self::Collect(names) => {
                output.push(3);
                write_strings(output, names);
            }
        }
    }

    fn encode_selector(&self, output: &mut Vec<u8>) {
        match self.get_selector().expect("the operation is a selection") {
            Selector::Path(path) => {
                output.push(1);
                write_string(output, path);
            }
            Selector::Range { offset, length } => {
                output.push(2);
                output.extend(offset.to_le_bytes());
                output.extend(length.to_le_bytes());
            }
        }
    }

    /// The computation hash of this operation on `arguments`. `buffer` is reusable scratch space.
    pub fn compute_hash(
        &self,
        arguments: impl ExactSizeIterator<Item = Argument>,
        buffer: &mut Vec<u8>,
    ) -> Hash {
        buffer.clear();
        self.encode_into(buffer);
        encode_arguments(buffer, arguments);
        Kind::Thunk.hash_bytes(buffer)
    }
}

impl Application {
    fn validate_fields(&self) -> Result<(), EncodingError> {
        validate_order(self.env.iter().map(|(name, _)| name))?;
        validate_order(self.paths.iter())?;
        let values = self.args.iter().chain(self.env.iter().map(|(_, value)| value));
        if let Some(text) = values.into_iter().find(|text| text.contains('\0')) {
            return Err(EncodingError(format!("{} contains a NUL character", quote_name(text))));
        }
        let mut names = self.env.iter().map(|(name, _)| name);
        if let Some(name) = names.find(|name| name.is_empty() || name.contains(['=', '\0'])) {
            let name = quote_name(name);
            return Err(EncodingError(format!("invalid environment variable name {name}")));
        }
        for path in self.paths.iter().filter(|path| *path != "/") {
            let relative_path = path.strip_prefix('/').ok_or_else(|| {
                EncodingError(format!("mount path {} is not absolute", quote_name(path)))
            })?;
            validate_components(relative_path, path)?;
            if relative_path.split('/').next() == Some("out") {
                let path = quote_name(path);
                return Err(EncodingError(format!("mount path {path} is reserved for output")));
            }
        }
        Ok(())
    }
}

/// Checks the `/`-separated names of `relative_path`. An error quotes `path`.
fn validate_components(relative_path: &str, path: &str) -> Result<(), EncodingError> {
    let result = relative_path.split('/').try_for_each(validate_entry_name);
    result.map_err(|error| EncodingError(format!("path {}: {error}", quote_name(path))))
}

/// Its tag and its hash.
const ENCODED_ARGUMENT_BYTES: usize = 33;

/// The tag of `argument`.
#[inline]
pub(crate) fn encode_argument<T>(argument: Argument<T>) -> u8 {
    match argument {
        Argument::Object(_) => 0,
        Argument::Reference(_) => 1,
        Argument::Strict(_) => 2,
        Argument::Shallow(_) => 3,
        Argument::Lazy(_) => 4,
    }
}

#[inline]
pub(crate) fn encode_arguments(
    output: &mut Vec<u8>,
    arguments: impl ExactSizeIterator<Item = Argument>,
) {
    write_count(output, arguments.len());
    for argument in arguments {
        output.push(encode_argument(argument));
        output.extend_from_slice(&argument.get_target().0);
    }
}

/// An unevaluated computation. Build it with [`Thunk::new`] unless the fields are known to be valid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Thunk {
    pub operation: Operation,
    pub arguments: Vec<Argument>,
}

impl Thunk {
    pub fn new(operation: Operation, arguments: Vec<Argument>) -> Result<Self, EncodingError> {
        operation.validate(&arguments)?;
        Ok(Self { operation, arguments })
    }

    pub fn compute_hash(&self) -> Hash {
        Kind::Thunk.hash_bytes(&self.encode())
    }

    /// An upper bound on the length of [`Self::encode`].
    pub fn measure_encoding(&self) -> u64 {
        self.operation.measure_encoding() + (ENCODED_ARGUMENT_BYTES * self.arguments.len()) as u64
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(self.measure_encoding() as usize);
        self.operation.encode_into(&mut output);
        encode_arguments(&mut output, self.arguments.iter().copied());
        output
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, EncodingError> {
        let mut reader = Reader(bytes);
        let version = reader.read_u8()?;
        if version != SEMANTICS_VERSION {
            return Err(EncodingError(format!("unknown semantics version {version}")));
        }
        let operation = decode_operation(&mut reader)?;
        let arguments =
            reader.read_list(|reader| match (reader.read_u8()?, reader.read_hash()?) {
                (0, hash) => Ok(Argument::Object(hash)),
                (1, hash) => Ok(Argument::Reference(hash)),
                (2, hash) => Ok(Argument::Strict(hash)),
                (3, hash) => Ok(Argument::Shallow(hash)),
                (4, hash) => Ok(Argument::Lazy(hash)),
                (tag, _) => Err(EncodingError(format!("unknown argument tag {tag}"))),
            })?;
        reader.expect_end()?;
        Self::new(operation, arguments)
    }
}

fn decode_operation(reader: &mut Reader<'_>) -> Result<Operation, EncodingError> {
    Ok(match reader.read_u8()? {
        0 => Operation::Apply(Application {
            args: reader.read_list(Reader::read_string)?,
            env: reader.read_list(|reader| Ok((reader.read_string()?, reader.read_string()?)))?,
            paths: reader.read_list(Reader::read_string)?,
            salt: reader.read_string()?,
            result: match reader.read_u8()? {
                0 => ResultMode::Stdout,
                1 => ResultMode::Directory,
                tag => return Err(EncodingError(format!("unknown result mode {tag}"))),
            },
        }),
        3 => Operation::Collect(reader.read_list(Reader::read_string)?),
        4 => {
            let (salt, tag) = (reader.read_string()?, reader.read_u8()?);
            Operation::SaltedSelect { selector: decode_selector(tag, reader)?, salt }
        }
        tag => Operation::from_selector(decode_selector(tag, reader)?, String::new()),
    })
}

fn decode_selector(tag: u8, reader: &mut Reader<'_>) -> Result<Selector, EncodingError> {
    match tag {
        1 => Ok(Selector::Path(reader.read_string()?)),
        2 => Ok(Selector::Range { offset: reader.read_u64()?, length: reader.read_u64()? }),
        _ => Err(EncodingError(format!("unknown operation tag {tag}"))),
    }
}
