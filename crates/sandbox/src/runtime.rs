//! One configured Wasmtime engine, with its memory allocator and the imports.

use crate::execution::State;
use crate::limiter::MAX_TABLE_ELEMENT_COUNT;
use crate::{
    Backend, FALLBACK_STACK_BYTES, GUEST_STACK_BYTES, NanCanonicalization, SandboxOptions, handles,
    wasi,
};
use hashfold_instrument::ControlMemory;
use serde::{Deserialize, Serialize};
use std::hash::{DefaultHasher, Hash, Hasher};
use wasmtime::{
    Collector, Config, Enabled, Engine, Linker, PoolingAllocationConfig, Result, Strategy,
    WasmBacktraceDetails, WasmFeatures,
};

/// Part of the semantics version: a module with more tables is invalid.
pub const MAX_TABLE_COUNT: u32 = 8;
/// Up to this much of a slot's written memory is zeroed in place and reused, which is several
/// times as fast as faulting in new pages.
const RESIDENT_MEMORY_BYTES: usize = 4 << 20;
/// The unused slots that keep their memory. Half are control memories, and each of the others has a
/// module's data segments mapped already.
const WARM_SLOT_COUNT: u32 = 24;

pub const RUNTIME_COUNT: usize = 8;

/// The settings that differ between the runtimes of one sandbox.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RuntimeKind {
    pub uses_winch: bool,
    pub uses_pool: bool,
    /// Has a larger stack and higher compilation limits, for steps that an engine executed before.
    pub is_fallback: bool,
}

impl RuntimeKind {
    pub fn get_index(self) -> usize {
        4 * usize::from(self.is_fallback)
            + 2 * usize::from(self.uses_winch)
            + usize::from(self.uses_pool)
    }

    /// An aliased memory is never copy-on-write, so an import saves it a second memory.
    pub fn get_control_memory(self) -> ControlMemory {
        if self.uses_pool { ControlMemory::Export } else { ControlMemory::SharedImport }
    }

    pub fn get_stack_bytes(self) -> usize {
        if self.is_fallback { FALLBACK_STACK_BYTES } else { GUEST_STACK_BYTES }
    }
}

pub struct Runtime {
    pub kind: RuntimeKind,
    pub engine: Engine,
    pub linker: Linker<State>,
    /// Identifies the Wasmtime version, the target CPU and all settings that affect compiled code.
    pub fingerprint: u64,
}

impl Runtime {
    pub fn new(kind: RuntimeKind, options: &SandboxOptions) -> Result<Self> {
        let engine = Engine::new(&create_config(kind, options)?)?;
        let mut linker = Linker::new(&engine);
        wasi::define_imports(&mut linker)?;
        handles::define_imports(&mut linker)?;
        let mut hasher = DefaultHasher::new();
        engine.precompile_compatibility_hash().hash(&mut hasher);
        Ok(Self { kind, engine, linker, fingerprint: hasher.finish() })
    }
}

fn create_config(kind: RuntimeKind, options: &SandboxOptions) -> Result<Config> {
    let mut config = Config::new();
    // Instrumentation has validated the procedure against the allowlist. The code that it adds
    // needs threads and multiple memories.
    let mut features = WasmFeatures::WASM2
        | WasmFeatures::EXTENDED_CONST
        | WasmFeatures::MULTI_MEMORY
        | WasmFeatures::THREADS;
    if kind.uses_winch {
        features -= WasmFeatures::GC_TYPES;
        config.strategy(Strategy::Winch);
    } else {
        features |= WasmFeatures::EXCEPTIONS | WasmFeatures::TAIL_CALL;
        config.collector(Collector::DeferredReferenceCounting);
    }
    if options.backend == Backend::CraneliftBaseline && !kind.uses_winch {
        // An explicit target disables the detection of CPU features.
        config.target(&target_lexicon::HOST.to_string())?;
    }
    config
        .wasm_features(WasmFeatures::all() - features, false)
        .wasm_features(features, true)
        .shared_memory(true)
        .cranelift_nan_canonicalization(
            options.nan_canonicalization == NanCanonicalization::BuiltIn,
        )
        .max_wasm_stack(kind.get_stack_bytes())
        .async_stack_size(kind.get_stack_bytes() + crate::HOST_STACK_BYTES)
        .wasm_backtrace_max_frames(None)
        .wasm_backtrace_details(WasmBacktraceDetails::Disable)
        .generate_address_map(false)
        .native_unwind_info(false);
    #[cfg(target_os = "linux")]
    if !kind.uses_pool {
        // The other runtimes serve only checks and recomputations.
        let resident_bytes =
            if kind.uses_winch || kind.is_fallback { 0 } else { options.resident_memory_bytes };
        crate::aliased_memory::configure_memories(&mut config, resident_bytes as usize);
        return Ok(config);
    }
    config.allocation_strategy(create_pool_config(options.instance_count));
    Ok(config)
}

fn create_pool_config(instance_count: u32) -> PoolingAllocationConfig {
    let mut pool = PoolingAllocationConfig::new();
    pool.total_core_instances(instance_count)
        .total_gc_heaps(instance_count)
        // The guest's memory, the control memory, and the heap for exception objects.
        .max_memories_per_module(2)
        .total_memories(3 * instance_count + WARM_SLOT_COUNT)
        .total_tables(MAX_TABLE_COUNT * instance_count)
        .max_tables_per_module(MAX_TABLE_COUNT)
        .table_elements(MAX_TABLE_ELEMENT_COUNT)
        .max_memory_size(1 << 32)
        .max_core_instance_size(1 << 30)
        .max_unused_warm_slots(WARM_SLOT_COUNT)
        .linear_memory_keep_resident(RESIDENT_MEMORY_BYTES)
        .table_keep_resident(256 << 10)
        .pagemap_scan(Enabled::Auto);
    pool
}
