//! Executes a bundle's step again, and compares the result with its receipt.

use crate::object_files::ObjectFiles;
use crate::receipt::resolve_thunk;
use crate::{Bundle, Manifest, PublicKey, Receipt, SignatureError};
use hashfold_evaluator::{Cause, EvaluationError, Evaluator, EvaluatorOptions, Objects};
use hashfold_model::{
    Abort, Engine, Handle, Hash, Kind, Limit, Limits, Map, Object, Set, Thunk, Tree,
};
use std::io::{self, Write};
use std::sync::Arc;

const LIMIT_GROWTH_FACTOR: u64 = 16;

/// How far a replay raises its limits. An untrusted receipt may claim a result for an endless step.
#[derive(Clone, Copy)]
pub struct Ceilings {
    pub fuel: u64,
    pub thunk_count: u64,
}

impl Ceilings {
    /// 16 times a step's default fuel. The receipt's limit is no ceiling, since that of an earlier
    /// release may be too low.
    pub const DEFAULT: Self = Self { fuel: 32_000_000_000_000, thunk_count: 4_000_000 };
    /// The replay of a false receipt may never end.
    pub const UNLIMITED: Self = Self { fuel: u64::MAX, thunk_count: u64::MAX };
}

#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    #[error("the receipt is invalid: {0}")]
    Signature(#[from] SignatureError),
    #[error("the receipt is signed by key {found}, expected {expected}")]
    WrongKey { found: PublicKey, expected: PublicKey },
    #[error("the receipt's arguments do not fit computation {0}")]
    InconsistentReceipt(Hash),
    #[error("the bundle lacks object {0}")]
    MissingObject(Hash),
    #[error("cannot read the replay's files")]
    Read(#[source] io::Error),
    /// An exceeded limit or a failure of this machine, which says nothing about the receipt.
    #[error("the replay did not finish: {0}")]
    Aborted(Box<EvaluationError>),
    #[error(
        "the replay stopped at its own limit, and has neither confirmed nor refuted the receipt: {0}"
    )]
    LimitReached(Box<EvaluationError>),
    #[error("the receipt states result {expected}, but the replay gave {found}")]
    Mismatch { expected: Hash, found: String },
    #[error("the bundle is of a failed step, so it has no receipt that key {0} could have signed")]
    Unsigned(PublicKey),
    /// What the replay of a failed step's bundle gave. It confirms no result.
    #[error("{}", match .outcome {
        Ok(result) => format!("the step failed in the cluster, but has the result {} here", result.hash),
        Err(error) => format!("the failure was reproduced in {error}"),
    })]
    FailedStep { outcome: Result<Handle, Box<EvaluationError>> },
}

/// A replay that reproduced the receipt's result.
pub struct Replay {
    pub receipt: Receipt,
    pub signing_key: PublicKey,
    pub execution_count: u64,
    /// Has the result, and everything that it contains.
    objects: Objects,
    files: ObjectFiles,
}

impl Replay {
    /// Writes a blob of the result, one chunk at a time.
    pub fn write_blob(&mut self, blob: &Handle, writer: &mut impl Write) -> io::Result<()> {
        let mut offset = 0;
        while offset < blob.size {
            let bytes = self.objects.read_blob(blob, offset);
            let bytes = bytes.ok_or_else(|| self.create_read_error(blob.hash))?;
            writer.write_all(&bytes)?;
            offset += bytes.len() as u64;
        }
        Ok(())
    }

    /// Loads a tree of the result.
    pub fn load_tree(&mut self, hash: Hash) -> io::Result<Arc<Tree>> {
        self.objects.load_tree(&hash).ok_or_else(|| self.create_read_error(hash))
    }

    fn create_read_error(&self, hash: Hash) -> io::Error {
        let error = self.files.take_read_error();
        error.unwrap_or_else(|| io::Error::other(ReplayError::MissingObject(hash)))
    }
}

/// Without `expected_key`, the signature shows only that the receipt is intact, not who issued it.
pub fn replay_bundle(
    Bundle { manifest, objects }: Bundle,
    expected_key: Option<PublicKey>,
    engine: Arc<dyn Engine>,
    ceilings: Ceilings,
) -> Result<Replay, ReplayError> {
    let files = ObjectFiles::new(objects);
    let result = replay_manifest(&manifest, files.clone(), expected_key, engine, ceilings);
    result.map_err(|error| files.take_read_error().map_or(error, ReplayError::Read))
}

fn replay_manifest(
    manifest: &Manifest,
    files: ObjectFiles,
    expected_key: Option<PublicKey>,
    engine: Arc<dyn Engine>,
    ceilings: Ceilings,
) -> Result<Replay, ReplayError> {
    let (envelope, covers_ancestry) = match (manifest, expected_key) {
        (Manifest::Result { receipt, covers_ancestry }, _) => (receipt, *covers_ancestry),
        (Manifest::Failure { .. }, Some(key)) => return Err(ReplayError::Unsigned(key)),
        (Manifest::Failure { failed_computation, limits }, None) => {
            // The limits do not rise, because one of them may be the cause.
            let mut evaluator =
                create_evaluator(engine, Objects::with_source(files), *limits, ceilings);
            let outcome = evaluator.evaluate_thunk(*failed_computation).result.map_err(Box::new);
            let missing_hash = outcome.as_ref().err().and_then(|error| find_missing_object(error));
            return Err(missing_hash
                .map_or(ReplayError::FailedStep { outcome }, ReplayError::MissingObject));
        }
    };
    let (receipt, signing_key) = Receipt::from_envelope(envelope)?;
    if let Some(expected) = expected_key.filter(|expected| *expected != signing_key) {
        return Err(ReplayError::WrongKey { found: signing_key, expected });
    }
    let mut store = Objects::with_source(files.clone());
    let resolved_thunk = load_resolved_thunk(&mut store, &receipt)?;
    store.insert_object(resolved_thunk);
    let mut evaluator = create_evaluator(engine, store, receipt.limits, ceilings);
    if covers_ancestry {
        for argument in &receipt.arguments {
            if let (Some(computation), Some(expected)) = (argument.computation, argument.hash) {
                confirm_result(&mut evaluator, computation, expected, ceilings)?;
            }
        }
    }
    let (key, expected) = (receipt.resolved_key, receipt.result);
    if confirm_result(&mut evaluator, key, expected.hash, ceilings)? != expected {
        return Err(ReplayError::InconsistentReceipt(receipt.computation));
    }
    let mut objects = std::mem::take(evaluator.objects_mut());
    check_closure(&mut objects, receipt.result.hash)?;
    let execution_count = evaluator.statistics().execution_count;
    Ok(Replay { receipt, signing_key, execution_count, objects, files })
}

fn create_evaluator(
    engine: Arc<dyn Engine>,
    store: Objects,
    limits: Limits,
    ceilings: Ceilings,
) -> Evaluator {
    let limits = Limits { fuel: limits.fuel.min(ceilings.fuel), ..limits };
    Evaluator::new(engine, store, EvaluatorOptions { limits, ..Default::default() })
}

fn find_missing_object(error: &EvaluationError) -> Option<Hash> {
    match error.cause {
        Cause::UnknownObject(hash) | Cause::Abort(Abort::MissingObject(Handle { hash, .. })) => {
            Some(hash)
        }
        _ => None,
    }
}

fn check_closure(store: &mut Objects, root: Hash) -> Result<(), ReplayError> {
    let (mut visited, mut pending) = (Set::default(), vec![root]);
    while let Some(hash) = pending.pop() {
        let handle = store.find_handle(&hash).ok_or(ReplayError::MissingObject(hash))?;
        if handle.kind == Kind::Tree && visited.insert(hash) {
            let tree = store.load_tree(&hash).ok_or(ReplayError::MissingObject(hash))?;
            pending.extend(tree.entries().iter().map(|entry| entry.handle.hash));
        }
    }
    Ok(())
}

/// Also checks everything that the receipt says about the step against the step's own description.
fn load_resolved_thunk(store: &mut Objects, receipt: &Receipt) -> Result<Object, ReplayError> {
    let computation = receipt.computation;
    let object = store.load_object(&computation).ok_or(ReplayError::MissingObject(computation))?;
    let thunk = Thunk::decode(object.bytes()).ok().filter(|thunk| {
        let values = receipt.arguments.iter();
        let values: Map<_, _> =
            values.filter_map(|value| value.computation.zip(value.hash)).collect();
        let get_value = |hash: &Hash| Handle {
            hash: *values.get(hash).unwrap_or(&receipt.result.hash),
            ..receipt.result
        };
        Receipt::new(thunk, get_value, receipt.limits, receipt.issued_at_ms) == *receipt
    });
    let thunk = thunk.ok_or(ReplayError::InconsistentReceipt(computation))?;
    Ok(Object::from_thunk(&resolve_thunk(&thunk, &receipt.arguments)))
}

/// The receipt's limits may be too low, because its job may have taken outcomes from the memo table.
///
/// They rise gradually: a thunk with a failed argument may have another one that never finishes.
fn evaluate_with_rising_limits(
    evaluator: &mut Evaluator,
    thunk: Hash,
    ceilings: Ceilings,
) -> Result<Handle, EvaluationError> {
    loop {
        let result = evaluator.evaluate_thunk(thunk).result;
        let Err(EvaluationError { cause: Cause::Abort(abort), .. }) = &result else {
            return result;
        };
        if !raise_limits(evaluator.options_mut(), abort, ceilings) {
            return result;
        }
    }
}

/// Returns whether another attempt may avoid `abort`.
fn raise_limits(options: &mut EvaluatorOptions, abort: &Abort, ceilings: Ceilings) -> bool {
    let raise = |limit: &mut u64, ceiling: u64| {
        let raised = (*limit).max(1).saturating_mul(LIMIT_GROWTH_FACTOR).min(ceiling);
        std::mem::replace(limit, raised) < raised
    };
    let Abort::Limit(limit) = abort else { return false };
    match limit {
        Limit::Fuel(_) => raise(&mut options.limits.fuel, ceilings.fuel),
        Limit::MemoryBytes(_) => raise(&mut options.limits.memory_bytes, u64::MAX),
        Limit::OutputBytes(_) => raise(&mut options.limits.output_bytes, u64::MAX),
        Limit::ThunkCount(_) => raise(&mut options.max_thunk_count, ceilings.thunk_count),
        Limit::AwaitDepth(_) => raise(&mut options.max_await_depth, u64::MAX),
        Limit::StackBytes(_) | Limit::CompilationMilliseconds(_) | Limit::CompilationBytes(_) => {
            false
        }
    }
}

fn confirm_result(
    evaluator: &mut Evaluator,
    thunk: Hash,
    expected: Hash,
    ceilings: Ceilings,
) -> Result<Handle, ReplayError> {
    let found = match evaluate_with_rising_limits(evaluator, thunk, ceilings) {
        Ok(handle) if handle.hash == expected => return Ok(handle),
        Ok(handle) => handle.hash.to_string(),
        Err(error) => match (find_missing_object(&error), &error.cause) {
            (Some(hash), _) => return Err(ReplayError::MissingObject(hash)),
            (_, Cause::Failure(_)) => format!("a failure in {error}"),
            (_, Cause::Abort(Abort::Limit(Limit::Fuel(_) | Limit::ThunkCount(_)))) => {
                return Err(ReplayError::LimitReached(Box::new(error)));
            }
            _ => return Err(ReplayError::Aborted(Box::new(error))),
        },
    };
    Err(ReplayError::Mismatch { expected, found })
}
