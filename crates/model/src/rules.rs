//! The evaluation rules, shared by the cluster's workers and the single-process evaluator.

use crate::{
    Abort, Argument, CodeVariant, Completion, Engine, Execution, Failure, Handle, Hash, Host, Kind,
    Limit, Limits, Object, Operation, Outcome, Request, Selector, Tree, TreeEntry, Usage, Value,
    abbreviate_diagnostic, quote_name,
};
use bytes::Bytes;

const TAIL_CALL_DOMAIN: &[u8; 32] = b"hashfold/tail-call/1............";

impl Value {
    /// Substitutes `handle`, the argument's object or the value of its demand.
    ///
    /// # Panics
    /// If `argument` is lazy, since a lazy argument has no handle.
    pub fn substitute<T>(argument: Argument<T>, handle: Handle) -> Self {
        match argument {
            Argument::Object(_) | Argument::Strict(_) => Self::Object(handle),
            Argument::Reference(_) | Argument::Shallow(_) => Self::Reference(handle),
            Argument::Lazy(_) => panic!("a lazy argument is not substituted"),
        }
    }

    pub fn get_handle(&self) -> Option<Handle> {
        match self {
            Self::Object(handle) | Self::Reference(handle) => Some(*handle),
            Self::Thunk(_) => None,
        }
    }

    pub fn to_argument(&self) -> Argument {
        match self {
            Self::Object(handle) => Argument::Object(handle.hash),
            Self::Reference(handle) => Argument::Reference(handle.hash),
            Self::Thunk(hash) => Argument::Lazy(*hash),
        }
    }
}

/// The argument that names `hash`, the target's value, in place of a demand.
pub fn resolve_argument<T>(argument: Argument<T>, hash: Hash) -> Argument {
    match argument {
        Argument::Object(_) | Argument::Strict(_) => Argument::Object(hash),
        Argument::Reference(_) | Argument::Shallow(_) => Argument::Reference(hash),
        Argument::Lazy(_) => Argument::Lazy(hash),
    }
}

/// The resolved key is the computation hash of the thunk with values in place of its demands.
/// For a thunk without demands, the two keys are equal.
pub fn compute_resolved_key(operation: &Operation, values: &[Value], buffer: &mut Vec<u8>) -> Hash {
    operation.compute_hash(values.iter().map(Value::to_argument), buffer)
}

/// The key under which the thunk that an application returned is recorded.
pub fn compute_tail_call_key(resolved_key: &Hash) -> Hash {
    blake3::keyed_hash(TAIL_CALL_DOMAIN, &resolved_key.0).into()
}

/// One evaluation step of a thunk whose demands are resolved. The fields are as in [`Request`].
pub struct Reduction<'a> {
    pub operation: &'a Operation,
    pub values: &'a [Value],
    pub limits: Limits,
    pub cancellation_group: u64,
    pub code: CodeVariant,
}

pub fn reduce(reduction: &Reduction<'_>, engine: &dyn Engine, host: &mut dyn Host) -> Execution {
    let &Reduction { operation, values, limits, cancellation_group, code } = reduction;
    let mut handles = values.iter().filter_map(Value::get_handle);
    let mut take_source = || handles.next().expect("a validated selection has one reference");
    let result = match operation {
        Operation::Apply(application) => {
            let request =
                Request { application, arguments: values, limits, cancellation_group, code };
            let execution = engine.execute(&request, host);
            let diagnostic = abbreviate_diagnostic(&execution.diagnostic).into_owned();
            return Execution { diagnostic, ..execution };
        }
        Operation::SelectPath(path)
        | Operation::SaltedSelect { selector: Selector::Path(path), .. } => {
            select_path(take_source(), path, host)
        }
        Operation::SelectRange { offset, length }
        | Operation::SaltedSelect { selector: Selector::Range { offset, length }, .. } => {
            select_range(take_source(), *offset, *length, limits, host)
        }
        Operation::Collect(names) => collect_entries(names, handles, host),
    };
    let (result, diagnostic) = match result {
        Ok(handle) => (Ok(Outcome::Value(handle)), String::new()),
        Err(Stop::Failure(failure, message)) => (Ok(Outcome::Failure(failure)), message),
        Err(Stop::Abort(abort)) => (Err(abort), String::new()),
    };
    Execution { result: result.map(Completion::Outcome), usage: Usage::default(), diagnostic }
}

enum Stop {
    Failure(Failure, String),
    Abort(Abort),
}

impl From<Abort> for Stop {
    fn from(abort: Abort) -> Self {
        Self::Abort(abort)
    }
}

fn select_path(mut handle: Handle, path: &str, host: &mut dyn Host) -> Result<Handle, Stop> {
    for name in path.split('/') {
        if handle.kind != Kind::Tree {
            let (path, name) = (quote_name(path), quote_name(name));
            let message = format!("path {path}: the parent of {name} is a blob, not a tree");
            return Err(Stop::Failure(Failure::WrongKind, message));
        }
        handle = host.read_tree(&handle)?.find_entry(name).ok_or_else(|| {
            let (path, name) = (quote_name(path), quote_name(name));
            Stop::Failure(Failure::MissingEntry, format!("path {path}: no entry {name}"))
        })?;
    }
    Ok(handle)
}

fn select_range(
    blob: Handle,
    offset: u64,
    length: u64,
    limits: Limits,
    host: &mut dyn Host,
) -> Result<Handle, Stop> {
    if blob.kind != Kind::Blob {
        return Err(Stop::Failure(Failure::WrongKind, "a tree has no byte range".into()));
    }
    if offset.checked_add(length).is_none_or(|end| end > blob.size) {
        let message = format!("offset {offset} and length {length} exceed size {}", blob.size);
        return Err(Stop::Failure(Failure::RangePastEnd, message));
    }
    if length == blob.size {
        return Ok(blob);
    }
    if length > limits.output_bytes {
        return Err(Abort::Limit(Limit::OutputBytes(limits.output_bytes)).into());
    }
    if length > crate::UNRESERVED_MEMORY_BYTES {
        host.reserve_memory(length)?;
    }
    let bytes = read_range(&blob, offset, length, host)?;
    store_object(Object::from_blob(bytes), host)
}

/// Copies `length` bytes of `blob` from `offset`. The range must lie within the blob.
pub fn read_range(
    blob: &Handle,
    offset: u64,
    length: u64,
    host: &mut dyn Host,
) -> Result<Bytes, Abort> {
    let mut bytes = Vec::with_capacity(length as usize);
    while (bytes.len() as u64) < length {
        let remaining = length - bytes.len() as u64;
        let chunk = host.read_blob(blob, offset + bytes.len() as u64, remaining)?;
        bytes.extend_from_slice(&chunk[..chunk.len().min(remaining as usize)]);
    }
    Ok(bytes.into())
}

fn collect_entries(
    names: &[String],
    handles: impl Iterator<Item = Handle>,
    host: &mut dyn Host,
) -> Result<Handle, Stop> {
    let entries =
        names.iter().zip(handles).map(|(name, handle)| TreeEntry { name: name.clone(), handle });
    let tree = Tree::new(entries.collect())
        .map_err(|error| Stop::Failure(Failure::WrongKind, error.to_string()))?;
    store_object(Object::from_tree(&tree), host)
}

fn store_object(object: Object, host: &mut dyn Host) -> Result<Handle, Stop> {
    let handle = object.handle();
    host.store_object(object)?;
    Ok(handle)
}
