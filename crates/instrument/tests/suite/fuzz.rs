//! Arbitrary modules from wasm-smith, and corruptions of them.

use crate::engines::{Backend, Control};
use crate::get_seeds;
use hashfold_instrument::{
    CONTROL_MEMORY, CONTROL_MODULE, FEATURES, FUEL_EXPORT, Options, START_EXPORT, instrument_module,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use wasm_encoder::reencode::{self, Reencode};
use wasm_encoder::{
    CodeSection, ConstExpr, ExportKind, ExportSection, GlobalSection, GlobalType, ValType,
};
use wasmparser::{Operator, Parser, Validator, WasmFeatures};
use wasmtime::{Extern, Instance, Linker, Module, Store, Trap, Val};

const FUEL_LIMIT: i64 = 200_000;
const OUTPUT_FEATURES: WasmFeatures =
    FEATURES.union(WasmFeatures::THREADS).union(WasmFeatures::MULTI_MEMORY);

fn generate_module(random: &mut Xoshiro256PlusPlus, max_imports: usize) -> Vec<u8> {
    let config = wasm_smith::Config {
        gc_enabled: false,
        memory64_enabled: false,
        relaxed_simd_enabled: false,
        threads_enabled: false,
        exceptions_enabled: random.random(),
        disallow_traps: random.random_ratio(3, 4),
        generate_custom_sections: max_imports > 0,
        export_everything: true,
        max_imports,
        min_types: 1,
        min_globals: 1,
        min_funcs: 3,
        max_funcs: 6,
        max_instructions: 400,
        max_memory32_bytes: 4 << 16,
        memory_max_size_required: true,
        max_table_elements: 100,
        table_max_size_required: true,
        ..Default::default()
    };
    let mut entropy = vec![0; 16 << 10];
    // wasm-smith fails if the entropy leads it to a module that cannot meet the minimums.
    loop {
        random.fill(&mut entropy[..]);
        let mut source = arbitrary::Unstructured::new(&entropy);
        if let Ok(module) = wasm_smith::Module::new(config.clone(), &mut source) {
            return module.to_bytes();
        }
    }
}

#[test]
fn any_input_yields_an_error_or_a_valid_module() {
    get_seeds(500).for_each(|seed| {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let original = generate_module(&mut random, 5);
        for mutation_count in 0..24 {
            let mut wasm = original.clone();
            for _ in 0..mutation_count % 4 {
                let index = random.random_range(0..wasm.len());
                match random.random_range(0..8) {
                    0 => wasm.truncate(index + 1),
                    1 => wasm.insert(index, random.random()),
                    2 => wasm[index] = random.random(),
                    _ => wasm[index] ^= 1 << random.random_range(0..8),
                }
            }
            let is_valid = Validator::new_with_features(FEATURES).validate_all(&wasm).is_ok();
            let result =
                instrument_module(&wasm, &Options { allows_reuse: true, ..Options::default() });
            assert_eq!(result.is_ok(), is_valid, "seed {seed}: {:?}", result.err());
            if let Ok(output) = result {
                let validation =
                    Validator::new_with_features(OUTPUT_FEATURES).validate_all(&output);
                assert!(validation.is_ok(), "seed {seed}: {:?}", validation.err());
            }
        }
    });
}

/// An independent statement of the fuel rule: adds each instruction's cost to a global just before
/// the instruction. The module must have a global section, an export section and no imports.
#[derive(Default)]
struct ReferenceMeter {
    /// The next global holds the length operand of a bulk instruction.
    fuel_global: u32,
}

impl Reencode for ReferenceMeter {
    type Error = std::convert::Infallible;

    fn parse_global_section(
        &mut self,
        globals: &mut GlobalSection,
        section: wasmparser::GlobalSectionReader<'_>,
    ) -> Result<(), reencode::Error> {
        self.fuel_global = section.count();
        reencode::utils::parse_global_section(self, globals, section)?;
        let get_type = |val_type| GlobalType { val_type, mutable: true, shared: false };
        globals.global(get_type(ValType::I64), &ConstExpr::i64_const(0));
        globals.global(get_type(ValType::I32), &ConstExpr::i32_const(0));
        Ok(())
    }

    fn parse_export_section(
        &mut self,
        exports: &mut ExportSection,
        section: wasmparser::ExportSectionReader<'_>,
    ) -> Result<(), reencode::Error> {
        exports.export(FUEL_EXPORT, ExportKind::Global, self.fuel_global);
        reencode::utils::parse_export_section(self, exports, section)
    }

    fn parse_function_body(
        &mut self,
        code: &mut CodeSection,
        body: wasmparser::FunctionBody<'_>,
    ) -> Result<(), reencode::Error> {
        use Operator::*;
        let (fuel, length) = (self.fuel_global, self.fuel_global + 1);
        let mut function = self.new_function_with_parsed_locals(&body)?;
        for operator in body.get_operators_reader()? {
            let operator = operator?;
            let mut sink = function.instructions();
            let unit_length = match operator {
                MemoryCopy { .. } | MemoryFill { .. } | MemoryInit { .. } => Some(8),
                TableCopy { .. } | TableFill { .. } | TableInit { .. } => Some(1),
                _ => None,
            };
            if let Some(unit_length) = unit_length {
                sink.global_set(length).global_get(length).global_get(length);
                sink.i32_const(unit_length).i32_div_u().i64_extend_i32_u();
                sink.global_get(fuel).i64_add().global_set(fuel);
            }
            if !matches!(operator, Nop | Block { .. } | Loop { .. } | TryTable { .. } | Else | End)
            {
                sink.i64_const(1).global_get(fuel).i64_add().global_set(fuel);
            }
            function.instruction(&self.instruction(operator)?);
        }
        code.function(&function);
        Ok(())
    }
}

#[derive(Debug, PartialEq)]
struct Call {
    /// The error is `None` for an uncaught exception.
    results: Result<Vec<String>, Option<Trap>>,
    /// The exported globals and the hash of the memory, after the call.
    state: Vec<String>,
}

struct Subject {
    store: Store<()>,
    instance: Instance,
}

impl Subject {
    /// Returns `None` if instantiation traps.
    fn instantiate(backend: Backend, wasm: &[u8]) -> Option<Self> {
        let engine = backend.get_engine();
        let mut store = Store::new(engine, ());
        let mut linker = Linker::new(engine);
        let control = Control::new(backend, FUEL_LIMIT);
        linker.define(&store, CONTROL_MODULE, CONTROL_MEMORY, control.memory).unwrap();
        let instance = linker.instantiate(&mut store, &Module::new(engine, wasm).unwrap()).ok()?;
        Some(Self { store, instance })
    }

    fn list_exports(&mut self) -> Vec<(String, Extern)> {
        let exports = self.instance.exports(&mut self.store);
        let mut exports: Vec<_> = exports
            .filter(|export| ![FUEL_EXPORT, START_EXPORT].contains(&export.name()))
            .map(|export| (export.name().to_owned(), export.into_extern()))
            .collect();
        exports.sort_by(|left, right| left.0.cmp(&right.0));
        exports
    }

    fn get_fuel(&mut self) -> i64 {
        let global = self.instance.get_global(&mut self.store, FUEL_EXPORT).unwrap();
        global.get(&mut self.store).unwrap_i64()
    }

    fn call_function(&mut self, name: &str) -> Option<Call> {
        let function = self.instance.get_func(&mut self.store, name)?;
        let signature = function.ty(&self.store);
        let arguments: Vec<Val> = signature.params().map(create_argument).collect();
        let mut results = vec![Val::I32(0); signature.results().len()];
        let results = match function.call(&mut self.store, &arguments, &mut results) {
            Ok(()) => Ok(results.iter().map(format_value).collect()),
            Err(error) => Err(error.downcast_ref::<Trap>().copied()),
        };
        self.store.take_pending_exception();
        let exports = self.list_exports();
        let format_export = |(_, export)| match export {
            Extern::Global(global) => Some(format_value(&global.get(&mut self.store))),
            Extern::Memory(memory) => Some(blake3::hash(memory.data(&self.store)).to_string()),
            _ => None,
        };
        Some(Call { results, state: exports.into_iter().filter_map(format_export).collect() })
    }
}

/// Float arguments are signaling NaNs.
fn create_argument(value_type: wasmtime::ValType) -> Val {
    match value_type {
        wasmtime::ValType::F32 => Val::F32(0xff80_1234),
        wasmtime::ValType::F64 => Val::F64(0xfff0_0000_0000_1234),
        wasmtime::ValType::V128 => Val::V128(0xfff00000_7f801234_ff800001_00000000.into()),
        other => other.default_value().unwrap(),
    }
}

fn format_value(value: &Val) -> String {
    match value.ref_() {
        Some(reference) => format!("null: {}", reference.is_null()),
        None => format!("{value:?}"),
    }
}

/// Returns the number of calls that it compared.
fn compare_with_reference(seed: u64) -> usize {
    let wasm = generate_module(&mut Xoshiro256PlusPlus::seed_from_u64(seed), 0);
    let mut reference = wasm_encoder::Module::new();
    ReferenceMeter::default().parse_core_module(&mut reference, Parser::new(0), &wasm).unwrap();
    let reference = reference.finish();

    let instrumented = Backend::Cranelift.instrument_module(&wasm);
    let Some(mut actual) = Subject::instantiate(Backend::Cranelift, &instrumented) else {
        assert!(Subject::instantiate(Backend::Reference, &reference).is_none(), "seed {seed}");
        return 0;
    };
    // The reference has no limit, so it runs only what terminated in the instrumented module.
    let is_comparable = |call: &Call, subject: &mut Subject| {
        subject.get_fuel() <= FUEL_LIMIT && call.results != Err(Some(Trap::StackOverflow))
    };
    let start = actual.call_function(START_EXPORT);
    if start.is_some_and(|call| call.results.is_err() || !is_comparable(&call, &mut actual)) {
        return 0;
    }
    let mut expected = Subject::instantiate(Backend::Reference, &reference).unwrap();
    let mut call_count = 0;
    let mut prepaid_fuel = 0;
    for (name, _) in actual.list_exports() {
        let Some(call) = actual.call_function(&name) else { continue };
        if !is_comparable(&call, &mut actual) {
            break;
        }
        let expected_call = expected.call_function(&name).unwrap();
        if expected_call.results == Err(Some(Trap::StackOverflow)) {
            break;
        }
        assert_eq!(call, expected_call, "seed {seed}");
        let excess_fuel = actual.get_fuel() - expected.get_fuel() - prepaid_fuel;
        match call.results {
            Ok(_) | Err(None) => assert_eq!(excess_fuel, 0, "seed {seed}"),
            Err(Some(_)) => assert!(excess_fuel >= 0, "seed {seed}"),
        }
        prepaid_fuel += excess_fuel;
        call_count += 1;
    }
    call_count
}

#[test]
fn arbitrary_modules_keep_their_behavior_and_match_the_reference_fuel() {
    let call_count: usize = get_seeds(300).map(compare_with_reference).sum();
    println!("compared {call_count} calls");
    assert!(call_count >= get_seeds(300).count(), "too few calls terminate: {call_count}");
}
