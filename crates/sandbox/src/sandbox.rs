//! The implementation of [`Engine`]: prepares modules through the caches, and runs them in slots.

use crate::artifact::{create_artifact, import_artifact, split_artifact};
use crate::artifact_cache::ArtifactCache;
use crate::compiler::{MAX_MODULE_BYTES, Rejection, compile_module, compute_artifact_key};
use crate::execution::{Command, report_termination};
use crate::module_cache::{ModuleCache, ModuleKey};
use crate::process::Termination;
use crate::runtime::{RUNTIME_COUNT, Runtime, RuntimeKind};
use crate::slots::Slots;
use crate::{Backend, CompilerProcess, HOST_STACK_BYTES, MemoryAllocator, SandboxOptions};
use bytes::Bytes;
use hashfold_model::CompilationPriority::{self, Background, Foreground};
use hashfold_model::{
    Abort, CodeCache, CodeOrigin, CodeVariant, Engine, Execution, Failure, Handle, Hash, Host,
    Kind, NodeIndex, Request, SEMANTICS_VERSION, Usage, rules,
};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use wasmtime::Module;

const MAIN_RUNTIME: RuntimeKind =
    RuntimeKind { uses_winch: false, uses_pool: false, is_fallback: false };
/// See `MemoryAllocator::ByModuleSize`.
const LARGE_MODULE_BYTES: u64 = 4 << 20;
/// At 12 GiB of address space each, more instances would exhaust the 128 TiB of a process.
const MAX_INSTANCE_COUNT: u32 = 4096;

#[derive(Debug, thiserror::Error)]
pub enum SandboxError {
    #[error("instance_count is {0}, expected 1 to {MAX_INSTANCE_COUNT}")]
    InstanceCount(u32),
    #[error("cannot create cache_directory {0:?}: {1}")]
    CacheDirectory(PathBuf, std::io::Error),
    #[error("cannot start the WebAssembly engine: {0}")]
    Engine(String),
}

/// A rejection is cached too, or every step of the module would repeat its compilation.
type PreparedModule = Result<(Command, CodeOrigin), Rejection>;

pub struct Sandbox {
    options: SandboxOptions,
    /// Each starts when it is first used.
    runtimes: [OnceLock<Result<Runtime, String>>; RUNTIME_COUNT],
    modules: ModuleCache<PreparedModule>,
    artifacts: Option<ArtifactCache>,
    compiler_process: Option<CompilerProcess>,
    slots: Slots,
}

impl Sandbox {
    pub fn new(options: SandboxOptions) -> Result<Self, SandboxError> {
        if !(1..=MAX_INSTANCE_COUNT).contains(&options.instance_count) {
            return Err(SandboxError::InstanceCount(options.instance_count));
        }
        let artifacts = options.cache_directory.as_ref().map(|directory| {
            ArtifactCache::open(
                directory.clone(),
                options.disk_cache_bytes,
                options.disk_reserve_bytes,
            )
            .map_err(|error| SandboxError::CacheDirectory(directory.clone(), error))
        });
        let sandbox = Self {
            runtimes: Default::default(),
            modules: ModuleCache::new(options.module_cache_bytes),
            artifacts: artifacts.transpose()?,
            compiler_process: None,
            slots: Slots::new(options.instance_count),
            options,
        };
        sandbox
            .get_runtime(MAIN_RUNTIME)
            .map_err(|error| SandboxError::Engine(error.to_string()))?;
        Ok(sandbox)
    }

    /// Without one, modules are compiled in this process, with no limit of time or memory.
    pub fn with_compiler_process(self, process: CompilerProcess) -> Self {
        Self { compiler_process: Some(process), ..self }
    }

    fn get_runtime(&self, kind: RuntimeKind) -> Result<&Runtime, Abort> {
        let runtime = self.runtimes[kind.get_index()].get_or_init(|| {
            Runtime::new(kind, &self.options).map_err(|error| format!("{error:#}"))
        });
        runtime.as_ref().map_err(|message| Abort::Transient(message.clone()))
    }

    fn select_runtime(&self, module: &Handle, key: ModuleKey) -> RuntimeKind {
        let ModuleKey { uses_winch, is_fallback, .. } = key;
        let uses_pool = match self.options.memory_allocator {
            MemoryAllocator::ByModuleSize => module.size >= LARGE_MODULE_BYTES,
            allocator => allocator == MemoryAllocator::Pooled,
        };
        // Each pool reserves terabytes of address space.
        RuntimeKind { uses_winch, uses_pool: uses_pool && !is_fallback, is_fallback }
    }

    fn create_module_key(&self, module: &Hash, code: CodeVariant) -> ModuleKey {
        let uses_winch =
            (code == CodeVariant::Alternate) != (self.options.backend == Backend::Winch);
        let is_private = code != CodeVariant::Shared;
        ModuleKey { module: *module, uses_winch, is_private, is_fallback: false }
    }

    fn prepare_module(
        &self,
        module: &Handle,
        key: ModuleKey,
        priority: CompilationPriority,
        host: &mut dyn Host,
    ) -> Result<Arc<PreparedModule>, Abort> {
        let mut load = || match self.load_module(module, key, priority, host) {
            Err(Abort::Transient(error)) | Ok((Err(Rejection::CompilerFailure(error)), _))
                if key.uses_winch =>
            {
                tracing::debug!(error, "using Cranelift instead of Winch");
                let key = ModuleKey { uses_winch: false, ..key };
                Ok((self.prepare_module(module, key, priority, host)?, module.size))
            }
            result => result.map(|(prepared, size_bytes)| (Arc::new(prepared), size_bytes)),
        };
        if priority == Background && self.modules.get(&key).is_none() {
            // Outside the module's load lock, for which a foreground caller would wait.
            let loaded = load();
            return self.modules.get_or_load(key, || loaded);
        }
        self.modules.get_or_load(key, load)
    }

    /// Returns the module and its size in memory.
    fn load_module(
        &self,
        module: &Handle,
        key: ModuleKey,
        priority: CompilationPriority,
        host: &mut dyn Host,
    ) -> Result<(PreparedModule, u64), Abort> {
        let reject_module = |reason: String| Ok((Err(Rejection::Invalid(reason)), 0));
        let convert_error = |error: String| {
            Abort::Transient(format!("cannot compile module {}: {error}", module.hash))
        };
        if module.kind != Kind::Blob {
            return reject_module("the procedure is a tree, expected a WebAssembly module".into());
        }
        if module.size > MAX_MODULE_BYTES {
            let size = module.size;
            return reject_module(format!(
                "the module has {size} bytes; the maximum is {MAX_MODULE_BYTES}"
            ));
        }
        let runtime_kind = self.select_runtime(module, key);
        let runtime = self.get_runtime(runtime_kind)?;
        let may_reuse = !key.is_private;
        let key = compute_artifact_key(&module.hash, runtime, key.is_private, &self.options);
        let artifact = match self.artifacts.as_ref().and_then(|cache| cache.load_artifact(&key)) {
            Some(artifact) => artifact,
            None => {
                let wasm = rules::read_range(module, 0, module.size, host)?;
                let compilation = match &self.compiler_process {
                    Some(process) => {
                        process.compile_module(wasm, runtime_kind, priority, &self.options)
                    }
                    None => compile_module(wasm, runtime, &self.options),
                };
                let artifact = match compilation.map_err(convert_error)? {
                    Ok(code) => create_artifact(&code),
                    Err(rejection) => return Ok((Err(rejection), 0)),
                };
                if let Some(cache) = &self.artifacts {
                    cache.store_artifact(&key, &artifact);
                }
                artifact
            }
        };
        let (code, origin) = split_artifact(&artifact)
            .ok_or_else(|| convert_error("the artifact is truncated".into()))?;
        // SAFETY: the artifact is the output of an engine with this configuration: either just now,
        // or earlier and with a matching checksum.
        let compiled = unsafe { Module::deserialize(&runtime.engine, code) }
            .map_err(|error| convert_error(format!("{error:#}")))?;
        let command = Command::new(compiled, runtime_kind, self.options.instance_count, may_reuse);
        Ok((
            command.map(|command| (command, origin)).map_err(Rejection::Invalid),
            artifact.len() as u64,
        ))
    }

    fn execute_with_code(
        &self,
        request: &Request<'_>,
        key: ModuleKey,
        host: &mut dyn Host,
    ) -> Execution {
        // Wasmtime assumes that the guest's stack is available, and the process crashes otherwise.
        let stack_bytes =
            RuntimeKind { is_fallback: key.is_fallback, ..MAIN_RUNTIME }.get_stack_bytes();
        stacker::maybe_grow(
            stack_bytes + HOST_STACK_BYTES,
            stack_bytes + 2 * HOST_STACK_BYTES,
            || {
                self.execute_in_slot(request, key, host).unwrap_or_else(|termination| {
                    report_termination(termination, Usage::default(), String::new())
                })
            },
        )
    }

    fn execute_in_slot(
        &self,
        request: &Request<'_>,
        key: ModuleKey,
        host: &mut dyn Host,
    ) -> Result<Execution, Termination> {
        let slot = self.slots.acquire_slot(request.cancellation_group)?;
        match &*self.prepare_module(&get_module(request), key, Foreground, host)? {
            Ok((command, _)) => {
                let runtime = self.get_runtime(command.runtime_kind)?;
                Ok(command.execute(runtime, &slot, self.options.spill, request, host))
            }
            Err(Rejection::Invalid(reason)) => {
                Err(Termination::Failure(Failure::InvalidModule, reason.clone()))
            }
            Err(Rejection::Exceeded(limit)) => Err(Abort::Limit(*limit).into()),
            Err(Rejection::CompilerFailure(message)) => {
                Err(Abort::CompilerFailure(message.clone()).into())
            }
        }
    }
}

fn get_module(request: &Request<'_>) -> Handle {
    request.arguments[0].get_handle().expect("a validated procedure is an object")
}

impl Engine for Sandbox {
    fn is_prepared(&self, module: &Hash) -> bool {
        self.is_variant_prepared(module, CodeVariant::Shared)
    }

    fn prepare(&self, module: &Handle, host: &mut dyn Host) -> Result<(), Abort> {
        self.prepare_variant(module, CodeVariant::Shared, Foreground, host)
    }

    /// An unbounded step ran before, maybe on a compiler that needed less stack, time or memory.
    fn execute(&self, request: &Request<'_>, host: &mut dyn Host) -> Execution {
        let key = self.create_module_key(&get_module(request).hash, request.code);
        let mut execution = self.execute_with_code(request, key, host);
        for uses_winch in [key.uses_winch, !key.uses_winch] {
            if (request.limits.is_unbounded() || self.options.always_uses_fallback)
                && execution.result.as_ref().is_err_and(Abort::depends_on_engine)
            {
                let key = ModuleKey { uses_winch, is_private: true, is_fallback: true, ..key };
                execution = self.execute_with_code(request, key, host);
            }
        }
        execution
    }

    fn cancel(&self, cancellation_group: u64) {
        self.slots.cancel_group(cancellation_group);
    }

    fn get_description(&self) -> String {
        let fingerprint = self.get_runtime(MAIN_RUNTIME).map_or(0, |runtime| runtime.fingerprint);
        format!(
            "hashfold {} semantics {SEMANTICS_VERSION} wasmtime {} {:?} {} {fingerprint:016x}",
            env!("CARGO_PKG_VERSION"),
            wasmtime::ModuleVersionStrategy::WasmtimeVersion.as_str(),
            self.options.backend,
            target_lexicon::HOST,
        )
    }

    fn get_code_cache(&self) -> Option<&dyn CodeCache> {
        Some(self)
    }
}

impl CodeCache for Sandbox {
    /// Winch's code is not exchanged, since a node that uses it checks the others.
    fn compute_code_key(&self, module: &Handle) -> Option<Hash> {
        if self.artifacts.is_none() || self.options.backend == Backend::Winch {
            return None;
        }
        let key = self.create_module_key(&module.hash, CodeVariant::Shared);
        let runtime = self.get_runtime(self.select_runtime(module, key)).ok()?;
        Some(compute_artifact_key(&module.hash, runtime, false, &self.options))
    }

    fn contains_code(&self, key: &Hash) -> bool {
        self.artifacts.as_ref().is_some_and(|cache| cache.contains_artifact(key))
    }

    fn load_code(&self, key: &Hash) -> Option<Bytes> {
        self.artifacts.as_ref()?.load_artifact(key).map(Bytes::from)
    }

    unsafe fn store_code(&self, key: &Hash, code: &[u8], source: NodeIndex) {
        if let Some((cache, artifact)) = self.artifacts.as_ref().zip(import_artifact(code, source))
        {
            cache.store_artifact(key, &artifact);
        }
    }

    fn find_code_origin(&self, module: &Handle) -> Option<CodeOrigin> {
        match self.modules.get(&self.create_module_key(&module.hash, CodeVariant::Shared)) {
            Some(prepared) => prepared.as_ref().as_ref().ok().map(|(_, origin)| *origin),
            None => Some(split_artifact(&self.load_code(&self.compute_code_key(module)?)?)?.1),
        }
    }

    fn is_variant_prepared(&self, module: &Hash, code: CodeVariant) -> bool {
        self.modules.get(&self.create_module_key(module, code)).is_some()
    }

    fn prepare_variant(
        &self,
        module: &Handle,
        code: CodeVariant,
        priority: CompilationPriority,
        host: &mut dyn Host,
    ) -> Result<(), Abort> {
        self.prepare_module(module, self.create_module_key(&module.hash, code), priority, host)
            .map(drop)
    }
}
