//! A second engine for the corpus: wasmi interprets the module, and shares no code with Wasmtime.
//!
//! Imports are forwarded to the production host functions, which operate on a copy of the memory.

use crate::execution::{State, classify_error, report_termination};
use crate::limiter::Limiter;
use crate::meter::Account;
use crate::process::{Process, Termination};
use crate::{handles, wasi};
use hashfold_instrument::{
    CONTROL_MEMORY, CONTROL_MODULE, ControlMemory, FUEL_EXPORT, Options, START_EXPORT,
    instrument_module,
};
use hashfold_model::{
    Abort, Engine, Execution, Failure, Handle, Hash, Host, Request, TrapKind, Usage, rules,
};
use wasmi::TrapCode;

pub struct WasmiEngine;

/// The data of the wasmi store.
struct HostState {
    store: wasmtime::Store<State>,
    /// Set by a host function that ends the execution.
    termination: Option<Termination>,
}

impl Engine for WasmiEngine {
    fn is_prepared(&self, _: &Hash) -> bool {
        true
    }

    fn prepare(&self, _: &Handle, _: &mut dyn Host) -> Result<(), Abort> {
        Ok(())
    }

    fn execute(&self, request: &Request<'_>, host: &mut dyn Host) -> Execution {
        let module = request.arguments[0].get_handle().unwrap();
        let wasm = rules::read_range(&module, 0, module.size, host).unwrap();
        let mut process = Process::new(request, None, host, &|| false);
        process.mount_arguments(request.arguments).unwrap();
        // SAFETY: only the lifetime changes, and the process is dropped in this function.
        let process = unsafe { std::mem::transmute::<Process<'_>, Process<'static>>(process) };
        let limiter = Limiter::new(u64::MAX);
        let state = State { process: Some(process), limiter, memory: None, fuel_counter: None };
        let (mut state, termination) = interpret_module(&wasm, state);

        let result = match termination {
            Termination::Exit(0) => state.get_process().store_result(),
            termination => Err(termination),
        };
        let meter = &state.get_process().resources.meter;
        let [result_bytes, temporary_bytes] =
            [Account::Result, Account::Temporary].map(|account| meter.get_peak_bytes(account));
        let usage = Usage {
            fuel: meter.fuel,
            input_bytes: meter.input_bytes,
            output_bytes: result_bytes.max(temporary_bytes),
            memory_bytes: 0,
        };
        match result {
            Ok(completion) => {
                Execution { result: Ok(completion), usage, diagnostic: String::new() }
            }
            Err(termination) => report_termination(termination, usage, String::new()),
        }
    }

    /// Executions cannot be cancelled.
    fn cancel(&self, _: u64) {}

    fn get_description(&self) -> String {
        "wasmi".into()
    }
}

/// Returns `state` with the guest's fuel charged.
fn interpret_module(wasm: &[u8], state: State) -> (State, Termination) {
    // wasmi canonicalizes NaNs itself, so the result does not depend on the NaN rewrite.
    let options = Options {
        canonicalizes_nans: false,
        control_memory: ControlMemory::UnsharedImport,
        allows_reuse: false,
    };
    let engine = wasmi::Engine::default();
    let module = wasmi::Module::new(&engine, instrument_module(wasm, &options).unwrap()).unwrap();

    let mut host_store = wasmtime::Store::new(&wasmtime::Engine::default(), state);
    let memory = wasmtime::Memory::new(&mut host_store, wasmtime::MemoryType::new(0, None));
    host_store.data_mut().memory = Some(memory.unwrap());
    let mut host_linker = wasmtime::Linker::new(host_store.engine());
    wasi::define_imports(&mut host_linker).unwrap();
    handles::define_imports(&mut host_linker).unwrap();

    let mut linker = wasmi::Linker::new(&engine);
    for import in module.imports() {
        let Some(signature) = import.ty().func() else { continue };
        let definition = host_linker.get(&mut host_store, import.module(), import.name());
        let function = definition.unwrap().into_func().unwrap();
        let forward = move |caller: wasmi::Caller<'_, _>, arguments: &[_], results: &mut [_]| {
            forward_call(function, caller, arguments, results)
        };
        linker.func_new(import.module(), import.name(), signature.clone(), forward).unwrap();
    }
    let mut store = wasmi::Store::new(&engine, HostState { store: host_store, termination: None });
    let control = wasmi::Memory::new(&mut store, wasmi::MemoryType::new(1, Some(1))).unwrap();
    control.write(&mut store, 0, &i64::MAX.to_le_bytes()).unwrap();
    linker.define(CONTROL_MODULE, CONTROL_MEMORY, control).unwrap();

    let instance = linker.instantiate_and_start(&mut store, &module).unwrap();
    let result = [START_EXPORT, "_start"].into_iter().try_for_each(|name| {
        let function = instance.get_func(&store, name);
        function.map_or(Ok(()), |function| function.call(&mut store, &[], &mut []))
    });
    let fuel = instance.get_global(&store, FUEL_EXPORT).unwrap().get(&store).i64().unwrap();
    let HostState { store: host_store, termination } = store.into_data();
    let mut state = host_store.into_data();
    state.get_process().resources.meter.charge_fuel(fuel as u64).unwrap();
    let termination = termination.or(result.err().map(|error| convert_trap(&error)));
    (state, termination.unwrap_or(Termination::Exit(0)))
}

fn forward_call(
    function: wasmtime::Func,
    mut caller: wasmi::Caller<'_, HostState>,
    arguments: &[wasmi::Val],
    results: &mut [wasmi::Val],
) -> Result<(), wasmi::Error> {
    let memory = caller.get_export("memory").unwrap().into_memory().unwrap();
    let (bytes, HostState { store, termination }) = memory.data_and_store_mut(&mut caller);
    let copy = store.data().memory.unwrap();
    let added_page_count = (bytes.len() - copy.data_size(&*store)) >> 16;
    copy.grow(&mut *store, added_page_count as u64).unwrap();
    copy.data_mut(&mut *store).copy_from_slice(bytes);

    let convert_argument = |value: &wasmi::Val| match value.i32() {
        Some(value) => wasmtime::Val::I32(value),
        None => wasmtime::Val::I64(value.i64().unwrap()),
    };
    let arguments: Vec<_> = arguments.iter().map(convert_argument).collect();
    let mut host_results = vec![wasmtime::Val::I32(0); results.len()];
    if let Err(error) = function.call(&mut *store, &arguments, &mut host_results) {
        *termination = Some(classify_error(error, crate::GUEST_STACK_BYTES));
        return Err(wasmi::Error::new("a host function ended the execution"));
    }
    bytes.copy_from_slice(copy.data(&*store));
    for (result, value) in results.iter_mut().zip(host_results) {
        *result = value.i32().map_or_else(|| wasmi::Val::I64(value.unwrap_i64()), wasmi::Val::I32);
    }
    Ok(())
}

fn convert_trap(error: &wasmi::Error) -> Termination {
    let kind = match error.as_trap_code() {
        Some(TrapCode::UnreachableCodeReached) => TrapKind::Unreachable,
        Some(TrapCode::MemoryOutOfBounds) => TrapKind::MemoryOutOfBounds,
        Some(TrapCode::TableOutOfBounds) => TrapKind::TableOutOfBounds,
        Some(TrapCode::IndirectCallToNull | TrapCode::BadSignature) => TrapKind::IndirectCall,
        Some(TrapCode::IntegerOverflow) => TrapKind::IntegerOverflow,
        Some(TrapCode::IntegerDivisionByZero) => TrapKind::IntegerDivisionByZero,
        Some(TrapCode::BadConversionToInteger) => TrapKind::InvalidConversion,
        _ => return Abort::Transient(error.to_string()).into(),
    };
    Termination::Failure(Failure::Trap(kind), String::new())
}
