//! Rewrites a WebAssembly module so that its results and its fuel are equal on every engine.
//!
//! [`instrument_module`] validates the module against [`FEATURES`], canonicalizes the NaNs that
//! it can observe, and injects a fuel counter. The guest cannot refer to the added global, locals
//! and memory, because it is validated before they exist.
//!
//! # Contract with the host
//!
//! - The first eight bytes of the one-page [`ControlMemory`] are the fuel limit, a little-endian
//!   `i64`. Another thread cancels the execution by storing [`CANCELLED_LIMIT`] there.
//! - If the export [`START_EXPORT`] exists, the host calls it before any other.
//! - The global [`FUEL_EXPORT`] is the fuel consumed so far, whenever the host has control.
//! - The module executes `unreachable` soon after the counter exceeds the limit, but may finish
//!   first. The execution is out of fuel if and only if the final counter exceeds the limit.
//! - If any globals are exported after [`FUEL_EXPORT`], they and the guest's memory are all the state
//!   that an execution can change. The host may then restore those, and use the instance again.

mod fuel;
mod function;
mod module;
mod nan;
mod reuse;

use wasmparser::WasmFeatures;

pub use module::instrument_module;

/// Changes whenever the output for some module does. It is part of a compiled artifact's key.
///
/// The sizes that version 1 gives with the default options decide [`Error::FunctionTooLarge`], which
/// is a memoized outcome. A later rewrite must reject exactly the same modules.
pub const REWRITE_VERSION: u32 = 3;

/// The proposals that a procedure may use in semantics version 1.
pub const FEATURES: WasmFeatures = WasmFeatures::WASM2
    .union(WasmFeatures::TAIL_CALL)
    .union(WasmFeatures::EXTENDED_CONST)
    .union(WasmFeatures::EXCEPTIONS);

/// The module name of the added import.
pub const CONTROL_MODULE: &str = "hashfold:instrument";
/// The field name of the added import, a memory whose minimum and maximum are one page.
pub const CONTROL_MEMORY: &str = "control";
/// The added export: a mutable `i64` global that counts up from 0.
pub const FUEL_EXPORT: &str = "hashfold:fuel";
/// Replaces the start section, so that the counter is readable if the start function traps.
pub const START_EXPORT: &str = "hashfold:start";
/// A limit that every counter value exceeds.
pub const CANCELLED_LIMIT: i64 = -1;

/// Where the control memory comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControlMemory {
    /// The host provides a shared memory as [`CONTROL_MODULE`].[`CONTROL_MEMORY`].
    SharedImport,
    /// The same, but unshared and read with plain loads, for an engine without the threads
    /// proposal. A compiler may eliminate such loads, so cancellation is unreliable.
    UnsharedImport,
    /// The module defines an unshared memory, which is its first export. Wasmtime maps data
    /// segments copy-on-write only if a module imports no memory. The function bodies are those of
    /// `SharedImport`. The guest must import no memory.
    Export,
}

/// No option changes the fuel that an execution consumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// If false, the engine must canonicalize NaNs itself.
    pub canonicalizes_nans: bool,
    pub control_memory: ControlMemory,
    /// Exports the mutable globals of a module whose instances can be reused.
    pub allows_reuse: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            canonicalizes_nans: true,
            control_memory: ControlMemory::SharedImport,
            allows_reuse: false,
        }
    }
}

/// Why a module is rejected. It depends only on the module's bytes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the procedure is a WebAssembly component; build a core module for wasm32-wasip1")]
    Component,
    #[error(
        "the procedure is not a WebAssembly module: it does not start with the bytes 00 61 73 6d"
    )]
    NotWebAssembly,
    /// Malformed, ill-typed, or outside [`FEATURES`].
    #[error("invalid or unsupported WebAssembly: {0}")]
    Invalid(String),
    #[error("the module imports or exports the reserved name {0:?}")]
    ReservedName(String),
    #[error(
        "function {function_index} has {quantity} = {value} after instrumentation; \
         the maximum is {maximum}"
    )]
    FunctionTooLarge { function_index: u32, quantity: &'static str, value: usize, maximum: usize },
}

impl From<wasmparser::BinaryReaderError> for Error {
    fn from(error: wasmparser::BinaryReaderError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<wasm_encoder::reencode::Error> for Error {
    fn from(error: wasm_encoder::reencode::Error) -> Self {
        Self::Invalid(error.to_string())
    }
}
