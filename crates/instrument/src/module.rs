//! Validates a module and rewrites its sections.
//!
//! Function, table, tag and global indices keep their values. The control memory takes memory
//! index 0, which moves the guest's memory to index 1.

use crate::function::rewrite_function;
use crate::reuse::{EXPORT_PREFIX, list_mutable_globals};
use crate::{
    CONTROL_MEMORY, CONTROL_MODULE, ControlMemory, Error, FEATURES, FUEL_EXPORT, Options,
    START_EXPORT,
};
use std::collections::BTreeSet;
use std::convert::Infallible;
use wasm_encoder::reencode::{self, Reencode};
use wasm_encoder::{
    CodeSection, ConstExpr, DataSection, ExportKind, ExportSection, GlobalSection, GlobalType,
    ImportSection, MemorySection, MemoryType, Module, RawSection, SectionId, ValType,
};
use wasmparser::{
    FuncToValidate, FunctionBody, Parser, Payload, ValidPayload, Validator, ValidatorResources,
};

pub(crate) const CONTROL_MEMORY_INDEX: u32 = 0;

/// Sections in the order that the binary format requires. The start section is never written.
const SECTION_ORDER: [SectionId; 12] = [
    SectionId::Type,
    SectionId::Import,
    SectionId::Function,
    SectionId::Table,
    SectionId::Memory,
    SectionId::Tag,
    SectionId::Global,
    SectionId::Export,
    SectionId::Element,
    SectionId::DataCount,
    SectionId::Code,
    SectionId::Data,
];

/// Re-encodes items with the guest's memory index incremented.
pub(crate) struct MemoryRenumbering;

impl Reencode for MemoryRenumbering {
    type Error = Infallible;

    fn memory_index(&mut self, memory: u32) -> Result<u32, reencode::Error> {
        Ok(memory + 1)
    }
}

/// A module that is valid, except that its function bodies are not yet checked.
#[derive(Default)]
struct ParsedModule<'a> {
    sections: Vec<Payload<'a>>,
    functions: Vec<(FuncToValidate<ValidatorResources>, FunctionBody<'a>)>,
    start_function: Option<u32>,
    global_count: u32,
}

/// Returns the instrumented form of `wasm`, without custom sections. Time and memory are linear
/// in the size of `wasm`.
pub fn instrument_module(wasm: &[u8], options: &Options) -> Result<Vec<u8>, Error> {
    let parsed = parse_module(wasm)?;
    let fuel_global = parsed.global_count;
    let mut imports = ImportSection::new();
    let mut memories = MemorySection::new();
    let mut globals = GlobalSection::new();
    let mut exports = ExportSection::new();
    let mut code = CodeSection::new();
    let mut data = DataSection::new();

    let control_type = MemoryType {
        minimum: 1,
        maximum: Some(1),
        memory64: false,
        shared: options.control_memory == ControlMemory::SharedImport,
        page_size_log2: None,
    };
    if options.control_memory == ControlMemory::Export {
        memories.memory(control_type);
        exports.export(
            &find_unused_export_name(&parsed)?,
            ExportKind::Memory,
            CONTROL_MEMORY_INDEX,
        );
    } else {
        imports.import(CONTROL_MODULE, CONTROL_MEMORY, control_type);
    }
    for section in &parsed.sections {
        match section {
            Payload::ImportSection(reader) => {
                MemoryRenumbering.parse_import_section(&mut imports, reader.clone())?
            }
            Payload::MemorySection(reader) => {
                MemoryRenumbering.parse_memory_section(&mut memories, reader.clone())?
            }
            Payload::GlobalSection(reader) => {
                MemoryRenumbering.parse_global_section(&mut globals, reader.clone())?
            }
            Payload::ExportSection(reader) => {
                MemoryRenumbering.parse_export_section(&mut exports, reader.clone())?
            }
            Payload::DataSection(reader) => {
                MemoryRenumbering.parse_data_section(&mut data, reader.clone())?
            }
            _ => {}
        }
    }
    let counter_type = GlobalType { val_type: ValType::I64, mutable: true, shared: false };
    globals.global(counter_type, &ConstExpr::i64_const(0));
    exports.export(FUEL_EXPORT, ExportKind::Global, fuel_global);
    if let Some(function_index) = parsed.start_function {
        exports.export(START_EXPORT, ExportKind::Func, function_index);
    }
    let mut mutable_globals =
        list_mutable_globals(&parsed.sections)?.filter(|_| options.allows_reuse);
    for (function, body) in &parsed.functions {
        let (function, prevents_reuse) = rewrite_function(function, body, fuel_global, options)?;
        code.function(&function);
        mutable_globals.take_if(|_| prevents_reuse);
    }
    for index in
        mutable_globals.into_iter().flat_map(|indexes| indexes.into_iter().chain([fuel_global]))
    {
        exports.export(&format!("{EXPORT_PREFIX}global:{index}"), ExportKind::Global, index);
    }

    let mut output = Module::new();
    for section_id in SECTION_ORDER {
        let mut originals = parsed.sections.iter().filter_map(Payload::as_section);
        match (section_id, originals.find(|(id, _)| *id == section_id as u8)) {
            (SectionId::Import, _) => output.section(&imports),
            (SectionId::Memory, _) => output.section(&memories),
            (SectionId::Global, _) => output.section(&globals),
            (SectionId::Export, _) => output.section(&exports),
            (_, None) => continue,
            (SectionId::Code, _) => output.section(&code),
            (SectionId::Data, _) => output.section(&data),
            (_, Some((id, range))) => output.section(&RawSection { id, data: &wasm[range] }),
        };
    }
    Ok(output.finish())
}

/// Reserving another name would make modules invalid that semantics version 1 accepts.
fn find_unused_export_name(parsed: &ParsedModule<'_>) -> Result<String, Error> {
    let mut used_names = BTreeSet::new();
    for section in &parsed.sections {
        if let Payload::ExportSection(reader) = section {
            for export in reader.clone() {
                used_names.insert(export?.name);
            }
        }
    }
    let mut names = (0..).map(|index: u32| format!("hashfold:control:{index}"));
    Ok(names.find(|name| !used_names.contains(name.as_str())).expect("the exports are finite"))
}

fn parse_module(wasm: &[u8]) -> Result<ParsedModule<'_>, Error> {
    if Parser::is_component(wasm) {
        return Err(Error::Component);
    }
    if !wasm.starts_with(b"\0asm") {
        return Err(Error::NotWebAssembly);
    }
    let mut parser = Parser::new(0);
    parser.set_features(FEATURES);
    let mut validator = Validator::new_with_features(FEATURES);
    let mut parsed = ParsedModule::default();
    for payload in parser.parse_all(wasm) {
        let payload = payload?;
        match validator.payload(&payload)? {
            ValidPayload::Func(function, body) => parsed.functions.push((function, body)),
            ValidPayload::End(types) => parsed.global_count = types.as_ref().global_count(),
            _ => match payload {
                Payload::CustomSection(_) => {}
                Payload::StartSection { func, .. } => parsed.start_function = Some(func),
                _ => {
                    check_reserved_names(&payload)?;
                    parsed.sections.push(payload);
                }
            },
        }
    }
    Ok(parsed)
}

/// Importing the control memory would let the guest read and raise its own limit.
fn check_reserved_names(payload: &Payload<'_>) -> Result<(), Error> {
    match payload {
        Payload::ImportSection(reader) => {
            for import in reader.clone().into_imports() {
                if import?.module == CONTROL_MODULE {
                    return Err(Error::ReservedName(CONTROL_MODULE.to_owned()));
                }
            }
        }
        Payload::ExportSection(reader) => {
            for export in reader.clone() {
                let name = export?.name;
                if [FUEL_EXPORT, START_EXPORT].contains(&name) {
                    return Err(Error::ReservedName(name.to_owned()));
                }
            }
        }
        _ => {}
    }
    Ok(())
}
