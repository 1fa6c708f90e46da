//! The deterministic WebAssembly engine, which implements [`hashfold_model::Engine`] on Wasmtime.
//!
//! A procedure observes only its application: the imports are an in-memory WASI preview 1 and the
//! handle ABI, with no host file, clock or random source behind them. A limit or a host error ends
//! the execution with an `Abort`, and never becomes a value that the procedure could read.
//! `docs/sandbox.md` specifies what a procedure observes.

#[cfg(target_os = "linux")]
mod aliased_memory;
mod artifact;
mod artifact_cache;
mod compiler;
mod compiler_process;
mod execution;
mod file_system;
mod float_mode;
mod free_space;
mod golden;
mod guest_memory;
mod handles;
mod limiter;
mod meter;
mod module_cache;
mod options;
mod process;
mod read_ahead;
#[cfg_attr(not(target_os = "linux"), path = "reuse_unsupported.rs")]
mod reuse;
mod runtime;
mod sandbox;
mod slots;
mod wasi;

pub use compiler_process::{CompilationLimits, CompilerProcess, serve_compilation};
pub use file_system::SpillOptions;
pub use golden::{SelfTestError, run_self_test};
pub use options::{Backend, MemoryAllocator, NanCanonicalization, SandboxOptions};
pub use sandbox::{Sandbox, SandboxError};

/// Memory reservations assume that the global allocator copies no larger buffer when it grows.
pub const HUGE_BUFFER_BYTES: u64 = 128 << 20;

/// The native stack that a procedure may use. Deeper recursion is `Limit::StackBytes`.
const GUEST_STACK_BYTES: usize = 16 << 20;
/// The native stack of a step that has an outcome, and whose frames are larger with this compiler.
const FALLBACK_STACK_BYTES: usize = 64 * GUEST_STACK_BYTES;
/// The native stack for host calls that the deepest guest frame makes.
const HOST_STACK_BYTES: usize = 1 << 20;

/// The stack size for threads that execute procedures.
///
/// An execution on a thread with less stack maps a temporary one, which costs page faults.
pub const EXECUTION_STACK_BYTES: usize = GUEST_STACK_BYTES + 2 * HOST_STACK_BYTES;
