//! Minimal hosts for instrumented modules that export `run`, on each engine.

use hashfold_instrument::{
    CONTROL_MEMORY, CONTROL_MODULE, ControlMemory, FUEL_EXPORT, Options, START_EXPORT,
    instrument_module,
};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering};
use wasmtime::{Config, Engine, Linker, MemoryType, Module, SharedMemory, Store, Strategy};

pub const UNLIMITED: i64 = i64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backend {
    Cranelift,
    /// Cranelift's own NaN canonicalization instead of the rewrite.
    Reference,
    /// Neither canonicalization.
    Nondeterministic,
    Winch,
    Wasmi,
}

impl Backend {
    /// Returns the backends on which the rewrite supports a module.
    pub fn list_supporting(has_tail_calls: bool, has_exceptions: bool) -> Vec<Self> {
        let has_winch = cfg!(target_arch = "x86_64") && !has_tail_calls && !has_exceptions;
        [(Self::Cranelift, true), (Self::Wasmi, !has_exceptions), (Self::Winch, has_winch)]
            .into_iter()
            .filter_map(|(backend, is_supported)| is_supported.then_some(backend))
            .collect()
    }

    pub fn get_engine(self) -> &'static Engine {
        static PLAIN: LazyLock<Engine> = LazyLock::new(|| create_engine(Backend::Cranelift));
        static REFERENCE: LazyLock<Engine> = LazyLock::new(|| create_engine(Backend::Reference));
        static WINCH: LazyLock<Engine> = LazyLock::new(|| create_engine(Backend::Winch));
        match self {
            Self::Cranelift | Self::Nondeterministic => &PLAIN,
            Self::Reference => &REFERENCE,
            Self::Winch => &WINCH,
            Self::Wasmi => panic!("wasmi is not a Wasmtime backend"),
        }
    }

    pub fn instrument_module(self, wasm: &[u8]) -> Vec<u8> {
        let options = Options {
            canonicalizes_nans: !matches!(self, Self::Reference | Self::Nondeterministic),
            control_memory: match self {
                Self::Wasmi => ControlMemory::UnsharedImport,
                _ => ControlMemory::SharedImport,
            },
            ..Options::default()
        };
        instrument_module(wasm, &options).unwrap()
    }

    /// Calls the start function and `run`. The import `host.exit` traps.
    pub fn run_module(self, wasm: &[u8], fuel_limit: i64) -> Observation {
        if self == Self::Wasmi {
            return run_on_wasmi(&self.instrument_module(wasm), fuel_limit);
        }
        self.run_with_control(wasm, &Control::new(self, fuel_limit), || {})
    }

    /// Like `run_module`. The import `host.notify` calls `notify`.
    pub fn run_with_control(
        self,
        wasm: &[u8],
        control: &Control,
        notify: impl Fn() + Send + Sync + 'static,
    ) -> Observation {
        let engine = self.get_engine();
        let module = Module::new(engine, self.instrument_module(wasm)).unwrap();
        let mut store = Store::new(engine, ());
        let mut linker = Linker::new(engine);
        linker.define(&store, CONTROL_MODULE, CONTROL_MEMORY, control.memory.clone()).unwrap();
        linker.func_wrap("host", "exit", || Err::<(), _>(wasmtime::Error::msg("exit"))).unwrap();
        linker.func_wrap("host", "notify", notify).unwrap();
        let instance = linker.instantiate(&mut store, &module).unwrap();
        let has_trapped = [START_EXPORT, "run"].into_iter().any(|name| {
            let function = instance.get_func(&mut store, name);
            function.is_some_and(|function| function.call(&mut store, &[], &mut []).is_err())
        });
        let fuel = instance.get_global(&mut store, FUEL_EXPORT).unwrap().get(&mut store);
        let memory = instance.get_memory(&mut store, "memory");
        let memory_hash = memory.map(|memory| blake3::hash(memory.data(&store)));
        Observation { has_trapped, fuel: fuel.unwrap_i64(), memory_hash }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Observation {
    pub has_trapped: bool,
    pub fuel: i64,
    pub memory_hash: Option<blake3::Hash>,
}

pub struct Control {
    pub memory: SharedMemory,
}

impl Control {
    pub fn new(backend: Backend, fuel_limit: i64) -> Self {
        let memory = SharedMemory::new(backend.get_engine(), MemoryType::shared(1, 1)).unwrap();
        let control = Self { memory };
        control.set_limit(fuel_limit);
        control
    }

    pub fn set_limit(&self, fuel_limit: i64) {
        // SAFETY: the memory is page-aligned, outlives the call, and is only accessed atomically.
        let word = unsafe { AtomicI64::from_ptr(self.memory.data().as_ptr().cast_mut().cast()) };
        word.store(fuel_limit, Ordering::SeqCst);
    }
}

fn create_engine(backend: Backend) -> Engine {
    let mut config = Config::new();
    config.wasm_threads(true).shared_memory(true);
    match backend {
        Backend::Winch => config.strategy(Strategy::Winch),
        _ => config.wasm_exceptions(true),
    };
    config.cranelift_nan_canonicalization(backend == Backend::Reference);
    Engine::new(&config).unwrap()
}

fn run_on_wasmi(instrumented: &[u8], fuel_limit: i64) -> Observation {
    let engine = wasmi::Engine::default();
    let module = wasmi::Module::new(&engine, instrumented).unwrap();
    let mut store = wasmi::Store::new(&engine, ());
    let control = wasmi::Memory::new(&mut store, wasmi::MemoryType::new(1, Some(1))).unwrap();
    control.write(&mut store, 0, &fuel_limit.to_le_bytes()).unwrap();
    let mut linker = wasmi::Linker::new(&engine);
    linker.define(CONTROL_MODULE, CONTROL_MEMORY, control).unwrap();
    linker.func_wrap("host", "exit", || Err::<(), _>(wasmi::Error::new("exit"))).unwrap();
    let instance = linker.instantiate_and_start(&mut store, &module).unwrap();
    let has_trapped = [START_EXPORT, "run"].into_iter().any(|name| {
        let function = instance.get_func(&store, name);
        function.is_some_and(|function| function.call(&mut store, &[], &mut []).is_err())
    });
    let fuel = instance.get_global(&store, FUEL_EXPORT).unwrap().get(&store).i64().unwrap();
    let memory = instance.get_memory(&store, "memory");
    let memory_hash = memory.map(|memory| blake3::hash(memory.data(&store)));
    Observation { has_trapped, fuel, memory_hash }
}
