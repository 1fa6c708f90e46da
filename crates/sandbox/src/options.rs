//! The engine's configuration. No option changes an outcome or a usage figure.

use crate::SpillOptions;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Backend {
    #[default]
    Cranelift,
    /// Cranelift without optional CPU features, such as AVX and FMA.
    CraneliftBaseline,
    /// Compiles about 7 times as fast as Cranelift, to code that is 4 to 6 times as slow. A module
    /// that Winch does not support is compiled by Cranelift.
    Winch,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NanCanonicalization {
    /// The instrumentation pass canonicalizes a NaN only where its bits become observable.
    #[default]
    Deferred,
    /// The compiler canonicalizes after every operation. Float kernels take 2 to 3 times as long,
    /// so use it only as the reference of differential tests (`journal/sandbox.md`).
    BuiltIn,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum MemoryAllocator {
    /// `Pooled` for modules of at least 4 MiB, which are mostly interpreters, and `Aliased` for
    /// the others. The other variants are for tests and measurements (`journal/sandbox.md`).
    #[default]
    ByModuleSize,
    /// Memories grow without system calls, so short executions scale over threads. Compiled code
    /// reloads the memory's base address, which costs loops 2% and CPython 25% or more. On systems
    /// other than Linux, this is `Pooled`.
    Aliased,
    /// Wasmtime's pooling allocator. It maps data segments instead of copying them, but every
    /// `memory.grow` interrupts the process's other threads.
    Pooled,
}

#[derive(Clone, Debug)]
pub struct SandboxOptions {
    /// The number of concurrent executions, including those that are blocked in a `Host` call. One
    /// more is an `Abort::Transient`. Each reserves 4 GiB of address space and no memory.
    pub instance_count: u32,
    /// Stores compiled code across restarts. Processes may share it. Whoever can write to it can
    /// run native code in this process.
    pub cache_directory: Option<PathBuf>,
    /// The threads that one compilation uses. They exist only while it runs.
    pub compiler_thread_count: usize,
    /// The compiled code to keep in memory. The newest module is kept whatever its size.
    pub module_cache_bytes: u64,
    /// The compiled code to keep in `cache_directory`.
    pub disk_cache_bytes: u64,
    /// The free space that compiled code leaves on the file system of `cache_directory`.
    pub disk_reserve_bytes: u64,
    /// The pages beyond their first 8 MiB that all aliased memories together keep for reuse.
    pub resident_memory_bytes: u64,
    /// `CodeVariant::Alternate` selects Winch, or Cranelift if this is Winch.
    pub backend: Backend,
    pub nan_canonicalization: NanCanonicalization,
    pub memory_allocator: MemoryAllocator,
    /// Gives every execution the larger stack and the second back end that an unbounded one gets.
    pub always_uses_fallback: bool,
    /// Without it, every written file is in memory. With it, the host must create spill files.
    pub spill: Option<SpillOptions>,
}

impl Default for SandboxOptions {
    fn default() -> Self {
        Self {
            instance_count: 64,
            cache_directory: None,
            compiler_thread_count: 4,
            module_cache_bytes: 1 << 30,
            disk_cache_bytes: 4 << 30,
            disk_reserve_bytes: 0,
            resident_memory_bytes: 256 << 20,
            backend: Backend::default(),
            nan_canonicalization: NanCanonicalization::default(),
            memory_allocator: MemoryAllocator::default(),
            always_uses_fallback: false,
            spill: None,
        }
    }
}
