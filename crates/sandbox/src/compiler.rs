//! Validates, instruments and compiles a module.
//!
//! A module is invalid only by rules of the semantics version, because that outcome is memoized.
//! Any other error of the compiler is transient.

use crate::float_mode::reset_float_mode;
use crate::limiter::MAX_TABLE_ELEMENT_COUNT;
use crate::runtime::{MAX_TABLE_COUNT, Runtime};
use crate::{NanCanonicalization, SandboxOptions, handles, wasi};
use bytes::Bytes;
use hashfold_instrument::{ControlMemory, Options, REWRITE_VERSION, instrument_module};
use hashfold_model::{Hash, Limit, SEMANTICS_VERSION};
use serde::{Deserialize, Serialize};
use wasmparser::{ExternalKind, Parser, Payload, TypeRef};

pub const ENTRY_POINT: &str = "_start";
/// Part of the semantics version: a larger module is invalid.
pub const MAX_MODULE_BYTES: u64 = 1 << 30;
const COMPILER_STACK_BYTES: usize = 16 << 20;

/// Why a module cannot run.
#[derive(Serialize, Deserialize)]
pub enum Rejection {
    /// An outcome, which is memoized.
    Invalid(String),
    Exceeded(Limit),
    /// The compiler returned an error, or crashed.
    CompilerFailure(String),
}

/// The artifact or the rejection. The outer error is transient.
pub type Compilation = Result<Result<Bytes, Rejection>, String>;

pub fn compile_module(wasm: Bytes, runtime: &Runtime, options: &SandboxOptions) -> Compilation {
    let instrumented = match instrument_command(&wasm, runtime.kind.get_control_memory(), options) {
        Ok(instrumented) => instrumented,
        Err(reason) => return Ok(Err(Rejection::Invalid(reason))),
    };
    drop(wasm);
    match compile_artifact(&instrumented, runtime, options) {
        Ok(artifact) => Ok(Ok(artifact.into())),
        Err(error) if error.is::<rayon::ThreadPoolBuildError>() => Err(format!("{error:#}")),
        Err(error) => Ok(Err(Rejection::CompilerFailure(format!("{error:#}")))),
    }
}

/// Covers the cache's file format, the module's hash and everything that affects its code.
pub fn compute_artifact_key(
    module: &Hash,
    runtime: &Runtime,
    is_private: bool,
    options: &SandboxOptions,
) -> Hash {
    blake3::Hasher::new_derive_key("hashfold/artifact/2")
        .update(&module.0)
        .update(&runtime.fingerprint.to_le_bytes())
        .update(&REWRITE_VERSION.to_le_bytes())
        .update(&[
            SEMANTICS_VERSION,
            runtime.kind.get_index() as u8,
            options.nan_canonicalization as u8,
            is_private.into(),
        ])
        .finalize()
        .into()
}

/// Returns the instrumented module, or the reason why `wasm` is invalid.
pub fn instrument_command(
    wasm: &[u8],
    control_memory: ControlMemory,
    options: &SandboxOptions,
) -> Result<Vec<u8>, String> {
    let instrument = |canonicalizes_nans| {
        // Only an aliased memory can shrink again.
        let allows_reuse = control_memory == ControlMemory::SharedImport;
        instrument_module(wasm, &Options { canonicalizes_nans, control_memory, allows_reuse })
            .map_err(|error| error.to_string())
    };
    // Validity depends on the size after instrumentation, so the default rewrite always decides it.
    let instrumented = instrument(true)?;
    validate_command(wasm).map_err(|error| error.to_string())?;
    match options.nan_canonicalization {
        NanCanonicalization::Deferred => Ok(instrumented),
        NanCanonicalization::BuiltIn => instrument(false),
    }
}

/// Checks what can be checked before compilation. Linking checks the imports' names and types.
fn validate_command(wasm: &[u8]) -> wasmtime::Result<()> {
    let mut has_entry_point = false;
    for payload in Parser::new(0).parse_all(wasm) {
        match payload? {
            Payload::ImportSection(section) => {
                for import in section.into_imports() {
                    let import = import?;
                    wasmtime::ensure!(
                        [wasi::IMPORT_MODULE, handles::IMPORT_MODULE].contains(&import.module)
                            && matches!(import.ty, TypeRef::Func(_)),
                        "the module imports {:?} from {:?}; a procedure may import only functions \
                         from {:?} and {:?}",
                        import.name,
                        import.module,
                        wasi::IMPORT_MODULE,
                        handles::IMPORT_MODULE,
                    );
                }
            }
            Payload::TableSection(section) => {
                let count = section.count();
                wasmtime::ensure!(
                    count <= MAX_TABLE_COUNT,
                    "the module has {count} tables; the maximum is {MAX_TABLE_COUNT}"
                );
                for table in section {
                    let size = table?.ty.initial;
                    wasmtime::ensure!(
                        size <= MAX_TABLE_ELEMENT_COUNT as u64,
                        "a table has {size} elements; the maximum is {MAX_TABLE_ELEMENT_COUNT}"
                    );
                }
            }
            Payload::ExportSection(section) => {
                for export in section {
                    let export = export?;
                    has_entry_point |=
                        export.name == ENTRY_POINT && export.kind == ExternalKind::Func;
                }
            }
            _ => {}
        }
    }
    wasmtime::ensure!(
        has_entry_point,
        "the module exports no function {ENTRY_POINT:?}; a procedure is a WASI command, not a \
         library or reactor"
    );
    Ok(())
}

/// Compiles on threads of its own, which have the default float mode.
pub fn compile_artifact(
    instrumented: &[u8],
    runtime: &Runtime,
    options: &SandboxOptions,
) -> wasmtime::Result<Vec<u8>> {
    rayon::ThreadPoolBuilder::new()
        .num_threads(options.compiler_thread_count.max(1))
        .stack_size(COMPILER_STACK_BYTES)
        .thread_name(|_| "compiler".into())
        .start_handler(|_| reset_float_mode())
        .build_scoped(
            |thread| thread.run(),
            |pool| pool.install(|| runtime.engine.precompile_module(instrumented)),
        )?
}
