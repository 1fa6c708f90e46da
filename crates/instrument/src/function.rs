//! Validates one function body and emits it with both rewrites applied.
//!
//! Both rewrites are planned on the original instructions, so neither is charged fuel.

use crate::fuel::Meter;
use crate::module::MemoryRenumbering;
use crate::nan::{self, Canonicalizer};
use crate::reuse::changes_hidden_state;
use crate::{Error, Options};
use wasm_encoder::reencode::Reencode;
use wasm_encoder::{Function, ValType};
use wasmparser::{FuncToValidate, FuncValidator, FunctionBody, Operator, ValidatorResources};

/// Implementation limits that engines share, from the WebAssembly JavaScript interface.
const MAXIMUM_LOCAL_COUNT: usize = 50_000;
const MAXIMUM_BODY_BYTES: usize = 7_654_321;

/// Also returns whether the function changes state that the host cannot restore.
pub(crate) fn rewrite_function(
    function: &FuncToValidate<ValidatorResources>,
    body: &FunctionBody<'_>,
    fuel_global: u32,
    options: &Options,
) -> Result<(Function, bool), Error> {
    let mut validator = create_validator(function);
    validator.validate(body)?;
    let operators: Vec<Operator<'_>> =
        body.get_operators_reader()?.into_iter().collect::<Result<_, _>>()?;

    let mut locals = Vec::new();
    for declaration in body.get_locals_reader()? {
        let (count, value_type) = declaration?;
        locals.push((count, MemoryRenumbering.val_type(value_type)?));
    }
    let mut local_count = validator.len_locals();
    let mut add_local = |value_type| {
        locals.push((1, value_type));
        local_count += 1;
        local_count - 1
    };
    let mut meter = Meter::new(&operators, fuel_global, options, &mut add_local);
    let mut insertions = Vec::new();
    if options.canonicalizes_nans {
        insertions = nan::plan_insertions(&operators, body, create_validator(function))?;
    }
    let mut canonicalizer =
        (!insertions.is_empty()).then(|| Canonicalizer::new(insertions, add_local(ValType::V128)));

    let prevents_reuse = operators.iter().any(changes_hidden_state);
    let mut output = Function::new(locals);
    for (index, operator) in operators.into_iter().enumerate() {
        if let Some(canonicalizer) = &mut canonicalizer {
            canonicalizer.emit_before(index, &mut output.instructions());
        }
        meter.emit_before(index, &operator, &mut output.instructions());
        output.instruction(&MemoryRenumbering.instruction(operator)?);
    }

    let function_index = function.index;
    for (quantity, value, maximum) in [
        ("local_count", local_count as usize, MAXIMUM_LOCAL_COUNT),
        ("body_bytes", output.byte_len(), MAXIMUM_BODY_BYTES),
    ] {
        if value > maximum {
            return Err(Error::FunctionTooLarge { function_index, quantity, value, maximum });
        }
    }
    Ok((output, prevents_reuse))
}

fn create_validator(
    function: &FuncToValidate<ValidatorResources>,
) -> FuncValidator<&ValidatorResources> {
    let &FuncToValidate { ref resources, index, ty, features } = function;
    FuncToValidate { resources, index, ty, features }.into_validator(Default::default())
}

/// Returns the label that `catch` branches to, relative to the block that encloses its `try_table`.
pub(crate) fn get_catch_label(catch: &wasmparser::Catch) -> u32 {
    use wasmparser::Catch::{All, AllRef, One, OneRef};
    let (One { label, .. } | OneRef { label, .. } | All { label } | AllRef { label }) = catch;
    *label
}
