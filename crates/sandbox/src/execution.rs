//! Runs one compiled command in a fresh instance, and classifies how it ended.

use crate::compiler::ENTRY_POINT;
use crate::file_system::SpillOptions;
use crate::float_mode::{FloatModeGuard, is_default_float_mode};
use crate::guest_memory::GuestMemory;
use crate::limiter::Limiter;
use crate::meter::{Account, OPERATION_FUEL};
use crate::process::{Process, Termination};
use crate::reuse::{InstanceCache, Snapshot};
use crate::runtime::{Runtime, RuntimeKind};
use crate::slots::SlotGuard;
use hashfold_instrument::{
    CONTROL_MEMORY, CONTROL_MODULE, ControlMemory, FUEL_EXPORT, START_EXPORT,
};
use hashfold_model::{
    Abort, Completion, Execution, Failure, Host, Limit, Outcome, Request, TrapKind, Usage,
};
use smallvec::SmallVec;
use std::sync::{LazyLock, OnceLock};
use wasmtime::{
    Caller, Error, Extern, Func, Global, InstancePre, Memory, Module, ModuleExport, OutOfMemory,
    Store, ThrownException, Trap,
};

/// Further slots serve executions that wait, so their instances would only take memory.
static MAX_REUSING_SLOT_COUNT: LazyLock<usize> =
    LazyLock::new(|| 2 * std::thread::available_parallelism().map_or(1, usize::from));

/// The data of a Wasmtime store.
pub struct State {
    /// `None` while the instance is idle.
    pub process: Option<Process<'static>>,
    pub limiter: Limiter,
    pub memory: Option<Memory>,
    pub fuel_counter: Option<Global>,
}

impl State {
    pub fn get_process(&mut self) -> &mut Process<'static> {
        self.process.as_mut().expect("the instance is not idle")
    }
}

/// Charges a host call, and returns what it operates on.
pub fn enter_host_call<'a>(
    caller: &'a mut Caller<'_, State>,
) -> wasmtime::Result<(GuestMemory<'a>, &'a mut Process<'static>)> {
    let (bytes, state) = match caller.data().memory {
        Some(memory) => memory.data_and_store_mut(caller),
        None => (Default::default(), caller.data_mut()),
    };
    let process = state.get_process();
    process.resources.meter.charge_fuel(OPERATION_FUEL).map_err(Error::new)?;
    Ok((GuestMemory(bytes), process))
}

/// What the host uses of an instance.
#[derive(Clone)]
pub struct Exports {
    /// The start function, if any, then the entry point.
    entry_points: SmallVec<[Func; 2]>,
    pub memory: Option<Memory>,
    fuel_counter: Option<Global>,
    /// `None` if the module imports it.
    control_memory: Option<Memory>,
}

/// A compiled WASI command.
pub struct Command {
    pub runtime_kind: RuntimeKind,
    module: Module,
    /// The start function, if any, then the entry point.
    entry_points: Vec<ModuleExport>,
    memory: Option<ModuleExport>,
    fuel_counter: ModuleExport,
    /// `None` if the module imports it.
    control_memory: Option<ModuleExport>,
    /// The module linked for each slot.
    linked_modules: Box<[OnceLock<Box<InstancePre<State>>>]>,
    instances: Option<InstanceCache>,
}

impl Command {
    /// Returns the reason if the entry point has the wrong type. With `may_reuse`, executions reuse
    /// instances if the module allows it.
    pub fn new(
        module: Module,
        runtime_kind: RuntimeKind,
        slot_count: u32,
        may_reuse: bool,
    ) -> Result<Self, String> {
        let entry_type = module.get_export(ENTRY_POINT).and_then(|export| export.func().cloned());
        if entry_type.is_none_or(|entry| entry.params().len() + entry.results().len() > 0) {
            return Err(format!("{ENTRY_POINT:?} must have no parameters and no results"));
        }
        let find_export = |name| module.get_export_index(name);
        let control_memory =
            (runtime_kind.get_control_memory() == ControlMemory::Export).then(|| {
                let export = module.exports().next().and_then(|export| find_export(export.name()));
                export.expect("instrumentation exports the control memory first")
            });
        let reusing_slot_count = (slot_count as usize).min(*MAX_REUSING_SLOT_COUNT);
        Ok(Self {
            instances: InstanceCache::new(&module, reusing_slot_count).filter(|_| may_reuse),
            runtime_kind,
            control_memory,
            entry_points: [START_EXPORT, ENTRY_POINT].into_iter().filter_map(find_export).collect(),
            memory: find_export("memory"),
            fuel_counter: find_export(FUEL_EXPORT).expect("instrumentation exports the counter"),
            linked_modules: (0..slot_count).map(|_| OnceLock::new()).collect(),
            module,
        })
    }

    pub fn execute(
        &self,
        runtime: &Runtime,
        slot: &SlotGuard<'_>,
        spill_options: Option<SpillOptions>,
        request: &Request<'_>,
        host: &mut dyn Host,
    ) -> Execution {
        let _float_mode = FloatModeGuard::new();
        let is_cancelled = || slot.is_cancelled();
        let process = Process::new(request, spill_options, host, &is_cancelled);
        // SAFETY: only the lifetime changes. The process is dropped in this function, also by a
        // panic, and host calls keep no reference outside it.
        let process = unsafe { std::mem::transmute::<Process<'_>, Process<'static>>(process) };
        let limiter = Limiter::new(request.limits.memory_bytes);
        let state = State { process: Some(process), limiter, memory: None, fuel_counter: None };
        let take_instance =
            |cache: &InstanceCache| cache.take_instance(slot.index, request.limits.memory_bytes);
        let (mut store, mut snapshot) = match self.instances.as_ref().and_then(take_instance) {
            Some((mut store, snapshot)) => {
                *store.data_mut() = state;
                (store, Some(snapshot))
            }
            None => {
                let mut store = Store::new(&runtime.engine, state);
                store.limiter(|state| state);
                (store, None)
            }
        };

        let process = store.data_mut().get_process();
        let termination = match process.mount_arguments(request.arguments) {
            Ok(()) => (self.prepare_instance(runtime, slot, &mut store, &mut snapshot))
                .and_then(|exports| run_instance(runtime, slot, request, &mut store, exports))
                .map_or_else(
                    |error| classify_error(error, runtime.kind.get_stack_bytes()),
                    |()| Termination::Exit(0),
                ),
            Err(termination) => termination,
        };
        let guest_fuel = store
            .data()
            .fuel_counter
            .map_or(0, |counter| counter.get(&mut store).unwrap_i64() as u64);
        let linear_memory_bytes = store.data().memory.map(|memory| memory.data_size(&store) as u64);
        let State { process, limiter, .. } = store.data_mut();
        let mut process = process.take().expect("the instance is not idle");

        // Instrumented code stops with `unreachable`, so these causes take precedence over a trap.
        let charge = process.resources.meter.charge_fuel(guest_fuel);
        let result = match charge.and(limiter.find_violation().map_or(Ok(()), Err)) {
            Err(abort) => Err(abort.into()),
            Ok(()) if slot.is_cancelled() => Err(Abort::Cancelled.into()),
            Ok(()) if !is_default_float_mode() => {
                Err(Abort::Transient("the float mode changed during the execution".into()).into())
            }
            Ok(()) if matches!(termination, Termination::Exit(0)) => process.store_result(),
            Ok(()) => Err(termination),
        };
        let meter = &process.resources.meter;
        // The limiter also counts the heap for exception objects, which may be the larger memory.
        let instance_bytes =
            linear_memory_bytes.unwrap_or(0).max(limiter.linear_memory_bytes) + limiter.table_bytes;
        let usage = Usage {
            fuel: meter.fuel,
            input_bytes: meter.input_bytes,
            output_bytes: meter
                .get_peak_bytes(Account::Result)
                .max(meter.get_peak_bytes(Account::Temporary)),
            memory_bytes: instance_bytes.max(meter.get_peak_bytes(Account::Metadata)),
        };
        let execution = match result {
            Ok(completion) => {
                Execution { result: Ok(completion), usage, diagnostic: String::new() }
            }
            Err(termination) => report_termination(termination, usage, process.get_log()),
        };
        if let Some((cache, snapshot)) = self.instances.as_ref().zip(snapshot) {
            cache.return_instance(slot.index, store, snapshot);
        }
        execution
    }

    /// Restores the store's instance if it has a `snapshot`, and otherwise creates one.
    fn prepare_instance(
        &self,
        runtime: &Runtime,
        slot: &SlotGuard<'_>,
        store: &mut Store<State>,
        snapshot: &mut Option<Box<Snapshot>>,
    ) -> wasmtime::Result<Exports> {
        if let Some((cache, snapshot)) = self.instances.as_ref().zip(snapshot.as_ref()) {
            return cache.restore_instance(store, snapshot);
        }
        let cell = &self.linked_modules[slot.index];
        let linked_module = match cell.get() {
            Some(linked_module) => linked_module,
            None => {
                let mut linker = runtime.linker.clone();
                if self.control_memory.is_none() {
                    let memory = slot.get_control_memory(runtime)?.clone();
                    linker.define(&*store, CONTROL_MODULE, CONTROL_MEMORY, memory)?;
                }
                let linked_module =
                    Box::new(linker.instantiate_pre(&self.module).map_err(classify_link_error)?);
                cell.get_or_init(|| linked_module)
            }
        };
        store.data_mut().limiter.expects_control_memory = self.control_memory.is_some();
        let instance = linked_module.instantiate(&mut *store)?;
        let mut get_export = |export| instance.get_module_export(&mut *store, export);
        let get_function = |export| get_export(export).and_then(Extern::into_func);
        let entry_points: Option<_> = self.entry_points.iter().map(get_function).collect();
        let mut find_memory = |export| get_export(export).and_then(Extern::into_memory);
        let exports = Exports {
            entry_points: entry_points.expect("an entry point is a function"),
            memory: self.memory.as_ref().and_then(&mut find_memory),
            control_memory: self.control_memory.as_ref().and_then(find_memory),
            fuel_counter: get_export(&self.fuel_counter).and_then(Extern::into_global),
        };
        *snapshot = self
            .instances
            .as_ref()
            .and_then(|cache| cache.create_snapshot(store, instance, &exports));
        Ok(exports)
    }
}

fn run_instance(
    runtime: &Runtime,
    slot: &SlotGuard<'_>,
    request: &Request<'_>,
    store: &mut Store<State>,
    Exports { entry_points, memory, fuel_counter, control_memory }: Exports,
) -> wasmtime::Result<()> {
    let control_memory = match control_memory {
        Some(memory) => memory.data_ptr(&*store),
        None => slot.get_control_memory(runtime)?.data().as_ptr().cast_mut().cast(),
    };
    // SAFETY: the store or the slot owns the memory, and both outlive this function.
    let _limit_guard = unsafe { slot.set_fuel_limit(control_memory, request.limits.fuel) }?;
    (store.data_mut().memory, store.data_mut().fuel_counter) = (memory, fuel_counter);
    for function in entry_points {
        // SAFETY: validation and `Command::new` checked that it has no parameter and no result.
        unsafe { function.call_unchecked(&mut *store, &mut []) }?;
    }
    Ok(())
}

/// `log` is the end of standard error.
pub fn report_termination(termination: Termination, usage: Usage, mut log: String) -> Execution {
    let result = match termination {
        Termination::Exit(status) => Ok(Failure::Exit(status)),
        Termination::Failure(failure, message) => {
            if !(log.is_empty() || log.ends_with('\n') || message.is_empty()) {
                log.push('\n');
            }
            log += &message;
            Ok(failure)
        }
        Termination::Abort(abort) => Err(abort),
    };
    let result = result.map(|failure| Completion::Outcome(Outcome::Failure(failure)));
    Execution { result, usage, diagnostic: log }
}

/// Linking fails if an import's name is unknown or its type is wrong.
fn classify_link_error(error: Error) -> Error {
    if error.is::<OutOfMemory>() {
        return error;
    }
    Error::new(Termination::Failure(Failure::InvalidModule, format!("{error:#}")))
}

/// Only the traps that the WebAssembly specification defines are outcomes.
pub fn classify_error(error: Error, stack_bytes: usize) -> Termination {
    let error = match error.downcast::<Termination>() {
        Ok(termination) => return termination,
        Err(error) => error,
    };
    if let Some(abort) = error.downcast_ref::<Abort>() {
        return abort.clone().into();
    }
    let trap_kind = match error.downcast_ref::<Trap>() {
        Some(Trap::UnreachableCodeReached) => TrapKind::Unreachable,
        Some(Trap::MemoryOutOfBounds) => TrapKind::MemoryOutOfBounds,
        Some(Trap::TableOutOfBounds) => TrapKind::TableOutOfBounds,
        Some(Trap::IndirectCallToNull | Trap::BadSignature) => TrapKind::IndirectCall,
        Some(Trap::IntegerOverflow) => TrapKind::IntegerOverflow,
        Some(Trap::IntegerDivisionByZero) => TrapKind::IntegerDivisionByZero,
        Some(Trap::BadConversionToInteger) => TrapKind::InvalidConversion,
        Some(Trap::NullReference) => TrapKind::NullReference,
        Some(Trap::StackOverflow) => {
            return Abort::Limit(Limit::StackBytes(stack_bytes as u64)).into();
        }
        None if error.is::<ThrownException>() => TrapKind::UncaughtException,
        _ => return Abort::Transient(format!("{error:#}")).into(),
    };
    Termination::Failure(Failure::Trap(trap_kind), String::new())
}
