//! The contract between an evaluator and the engine that runs one application.

use crate::{Application, CodeOrigin, Handle, Hash, NodeIndex, Object, Outcome, Tree, Usage};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{fmt, io, sync::Arc};

/// The first bytes of every core WebAssembly module: the magic number and the version.
pub const MODULE_HEADER: &[u8; 8] = b"\0asm\x01\0\0\0";

/// Limits enter no hash, so a procedure must not observe them: exceeding one aborts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub memory_bytes: u64,
    pub fuel: u64,
    /// Applies separately to the result and to temporary files.
    pub output_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self { memory_bytes: 2 << 30, fuel: 2_000_000_000_000, output_bytes: 2 << 30 }
    }
}

impl Limits {
    /// For a step that is known to finish. It also lifts the limits that a graph cannot set: those
    /// of run-time thunks, the native stack and the compiler.
    pub const UNBOUNDED: Self =
        Self { memory_bytes: u64::MAX, fuel: u64::MAX, output_bytes: u64::MAX };

    /// Only fuel shows it, because a graph may set the other limits to any value.
    pub fn is_unbounded(&self) -> bool {
        self.fuel == Self::UNBOUNDED.fuel
    }

    /// The nearest limits that a graph may ask for.
    pub fn to_bounded(self) -> Self {
        Self { fuel: self.fuel.min(Self::UNBOUNDED.fuel - 1), ..self }
    }

    pub fn combine_maximum(self, other: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes.max(other.memory_bytes),
            fuel: self.fuel.max(other.fuel),
            output_bytes: self.output_bytes.max(other.output_bytes),
        }
    }
}

/// An exceeded limit, with its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    MemoryBytes(u64),
    Fuel(u64),
    OutputBytes(u64),
    StackBytes(u64),
    /// The number of thunks that one job may evaluate at run time.
    ThunkCount(u64),
    /// The nesting of awaited thunks.
    AwaitDepth(u64),
    /// The CPU time for compiling the module.
    CompilationMilliseconds(u64),
    CompilationBytes(u64),
}

impl fmt::Display for Limit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, value) = match self {
            Self::MemoryBytes(value) => ("memory_bytes", value),
            Self::Fuel(value) => ("fuel", value),
            Self::OutputBytes(value) => ("output_bytes", value),
            Self::StackBytes(value) => ("stack_bytes", value),
            Self::ThunkCount(value) => ("thunk_count", value),
            Self::AwaitDepth(value) => ("await_depth", value),
            Self::CompilationMilliseconds(value) => ("compilation_cpu_ms", value),
            Self::CompilationBytes(value) => ("compilation_memory_bytes", value),
        };
        write!(formatter, "exceeded the limit {name} = {value}")
    }
}

/// Ends an execution without an outcome. It is never recorded or shown to the procedure.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Abort {
    #[error("{0}")]
    Limit(Limit),
    /// The host has no verified copy of the object.
    #[error("object {} is unavailable", .0.hash)]
    MissingObject(Handle),
    /// The host discards the instance at an await, and replays it when the values exist.
    #[error("the execution is suspended")]
    Suspended,
    #[error("the execution was cancelled")]
    Cancelled,
    /// The compiler rejected a valid module, or crashed. Other nodes may succeed.
    #[error("the compiler failed on the step's module: {0}")]
    CompilerFailure(String),
    /// The host has no space for the step's result, which has at least `size_bytes`.
    #[error("the disk has no space for the step's result")]
    DiskFull { size_bytes: u64 },
    /// A failure of the machine, such as exhausted memory. The execution is retried.
    #[error("{0}")]
    Transient(String),
}

impl Abort {
    /// Whether another compiler, or another version of it, may execute the same request.
    pub fn depends_on_engine(&self) -> bool {
        use Limit::{CompilationBytes, CompilationMilliseconds, StackBytes};
        matches!(
            self,
            Self::CompilerFailure(_)
                | Self::Limit(StackBytes(_) | CompilationMilliseconds(_) | CompilationBytes(_))
        )
    }
}

/// An argument after its demand, if any, was replaced by the value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    Object(Handle),
    Reference(Handle),
    Thunk(Hash),
}

impl Value {
    pub fn get_thunk(&self) -> Option<Hash> {
        match self {
            Self::Thunk(hash) => Some(*hash),
            Self::Object(_) | Self::Reference(_) => None,
        }
    }
}

/// An execution uses this much memory without [`Host::reserve_memory`].
pub const UNRESERVED_MEMORY_BYTES: u64 = 8 << 20;

/// A temporary file for what an execution writes beyond its memory. Dropping it deletes it.
///
/// A full disk is [`io::ErrorKind::StorageFull`].
pub trait SpillFile {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// The caller must verify the bytes (I9).
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Frees the bytes beyond `length`, if there are any.
    fn truncate(&self, length: u64) -> io::Result<()>;

    /// Stores the file's bytes as `blob`, which has several chunks with the concatenated
    /// `chunk_hashes`. It follows [`Host::retain_spilled_blob`].
    fn store_blob(self: Box<Self>, blob: Handle, chunk_hashes: Bytes) -> io::Result<()>;
}

/// The source of everything that an execution reads. All bytes that it returns are verified.
///
/// A method may block the calling thread.
pub trait Host {
    /// Returns bytes of `blob` that start at `offset`, which is less than its size: at least one
    /// byte, and as many more as is convenient. `length_hint` is the caller's buffer size.
    fn read_blob(&mut self, blob: &Handle, offset: u64, length_hint: u64) -> Result<Bytes, Abort>;

    fn read_tree(&mut self, tree: &Handle) -> Result<Arc<Tree>, Abort>;

    /// Takes an object that the execution built. Entries and arguments precede their parents.
    fn store_object(&mut self, object: Object) -> Result<(), Abort>;

    /// Only an engine that is configured to spill calls it.
    fn create_spill_file(&mut self) -> io::Result<Box<dyn SpillFile>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Keeps `blob`, which a spill file is about to store, like an object of [`Self::store_object`].
    fn retain_spilled_blob(&mut self, _blob: &Handle) {}

    /// Precedes the growth of the execution's memory to `size_bytes` in all, and returns the size up
    /// to which it need not be called again.
    fn reserve_memory(&mut self, _size_bytes: u64) -> Result<u64, Abort> {
        Ok(u64::MAX)
    }

    /// Evaluates thunks that are lazy arguments or were passed to `store_object`, and returns
    /// their outcomes in the same order. `references` lists every blob and tree that the
    /// execution placed in a thunk so far; each call's list extends the previous one.
    ///
    /// The procedure observes that a thunk failed but not how, so a thunk whose argument failed may
    /// yield any `Failure`. The procedure may then read the values, and everything that they reach.
    fn await_thunks(
        &mut self,
        thunks: &[Hash],
        references: &[Handle],
    ) -> Result<Vec<Outcome>, Abort>;
}

/// Which compilation of a module an execution uses. No choice changes a correct outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CodeVariant {
    /// The code that nodes exchange.
    #[default]
    Shared,
    /// A separate compilation on this node, which never leaves it. A check must not use `Shared`.
    Private,
    /// Like `Private`, by the second compiler back end if that supports the module.
    Alternate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CompilationPriority {
    Foreground,
    /// Takes little CPU time from other work, and no foreground compilation waits for it.
    Background,
}

pub struct Request<'a> {
    pub application: &'a Application,
    /// The module, then one value for each of `application.paths`.
    pub arguments: &'a [Value],
    pub limits: Limits,
    /// Names the execution for [`Engine::cancel`]. Several executions may share a value.
    pub cancellation_group: u64,
    pub code: CodeVariant,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Completion {
    Outcome(Outcome),
    /// The application's outcome is that of `thunk`. `references` is as in [`Host::await_thunks`].
    TailCall {
        thunk: Hash,
        references: Vec<Handle>,
    },
}

#[derive(Clone, Debug)]
pub struct Execution {
    pub result: Result<Completion, Abort>,
    pub usage: Usage,
    /// After a failure or an abort: the end of standard error, or why the module is invalid.
    pub diagnostic: String,
}

/// Runs procedures. Methods block, and are called from many threads at once.
pub trait Engine: Send + Sync {
    /// Whether `execute` can start `module` without compiling it.
    fn is_prepared(&self, module: &Hash) -> bool;

    /// Compiles `module`, or loads it from the cache. An invalid module is prepared too: executing
    /// it yields `Failure::InvalidModule`.
    fn prepare(&self, module: &Handle, host: &mut dyn Host) -> Result<(), Abort>;

    /// Prepares the module if necessary, and runs it.
    fn execute(&self, request: &Request<'_>, host: &mut dyn Host) -> Execution;

    /// Aborts the group's running executions with `Abort::Cancelled`.
    fn cancel(&self, cancellation_group: u64);

    /// The engine's name, version and CPU class, for the evidence of a determinism fault.
    fn get_description(&self) -> String;

    fn get_code_cache(&self) -> Option<&dyn CodeCache> {
        None
    }
}

/// The compiled code that [`Engine::prepare`] stores and loads, so that nodes can exchange it.
///
/// Methods block.
pub trait CodeCache {
    /// Covers the module, and everything about the engine and the CPU that affects its code.
    /// `None` if this engine's code for `module` is not exchanged.
    fn compute_code_key(&self, module: &Handle) -> Option<Hash>;

    fn contains_code(&self, key: &Hash) -> bool;

    fn load_code(&self, key: &Hash) -> Option<Bytes>;

    /// # Safety
    /// `code` runs as native code. It must be the result of `load_code(key)` on a trusted engine,
    /// which is node `source`.
    unsafe fn store_code(&self, key: &Hash, code: &[u8], source: NodeIndex);

    /// Where the module's [`CodeVariant::Shared`] code came from, if this engine has it.
    fn find_code_origin(&self, module: &Handle) -> Option<CodeOrigin>;

    /// Like [`Engine::is_prepared`], for any variant.
    fn is_variant_prepared(&self, module: &Hash, code: CodeVariant) -> bool;

    /// Like [`Engine::prepare`], for any variant.
    fn prepare_variant(
        &self,
        module: &Handle,
        code: CodeVariant,
        priority: CompilationPriority,
        host: &mut dyn Host,
    ) -> Result<(), Abort>;
}
