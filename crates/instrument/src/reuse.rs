//! Decides whether the host can return an instance to its initial state.

use crate::Error;
use wasmparser::{Operator, Payload, ValType};

/// The functions, globals, segments and table elements of a module. It bounds an idle instance's size.
const MAX_ITEM_COUNT: u64 = 8192;
/// An import or export counts as this many items, so the added exports exceed no limit of a validator.
const EXTERNAL_WEIGHT: u64 = 32;
pub(crate) const EXPORT_PREFIX: &str = "hashfold:";

/// Whether `operator` changes state other than the memory and the globals, or allocates on the
/// engine's heap.
pub(crate) fn changes_hidden_state(operator: &Operator<'_>) -> bool {
    use Operator::*;
    matches!(
        operator,
        TableSet { .. }
            | TableGrow { .. }
            | TableFill { .. }
            | TableCopy { .. }
            | TableInit { .. }
            | ElemDrop { .. }
            | DataDrop { .. }
            | Throw { .. }
            | ThrowRef
    )
}

/// The indexes of the mutable globals, or `None` if the sections rule out reuse.
pub(crate) fn list_mutable_globals(sections: &[Payload<'_>]) -> Result<Option<Vec<u32>>, Error> {
    let (mut indexes, mut item_count, mut is_reusable) = (Vec::new(), 0, true);
    for section in sections {
        match section {
            Payload::ImportSection(reader) => {
                for import in reader.clone().into_imports() {
                    is_reusable &= matches!(import?.ty, wasmparser::TypeRef::Func(_));
                    item_count += EXTERNAL_WEIGHT;
                }
            }
            Payload::GlobalSection(reader) => {
                for (index, global) in (0..).zip(reader.clone()) {
                    let global_type = global?.ty;
                    is_reusable &= !matches!(global_type.content_type, ValType::Ref(_));
                    indexes.extend(global_type.mutable.then_some(index));
                    item_count += 1;
                }
            }
            Payload::ExportSection(reader) => {
                for export in reader.clone() {
                    is_reusable &= !export?.name.starts_with(EXPORT_PREFIX);
                    item_count += EXTERNAL_WEIGHT;
                }
            }
            Payload::TableSection(reader) => {
                for table in reader.clone() {
                    item_count += table?.ty.initial;
                }
            }
            Payload::ElementSection(reader) => {
                for element in reader.clone() {
                    is_reusable &= !matches!(element?.kind, wasmparser::ElementKind::Passive);
                    item_count += 1;
                }
            }
            Payload::FunctionSection(reader) => item_count += u64::from(reader.count()),
            Payload::DataSection(reader) => item_count += u64::from(reader.count()),
            Payload::TagSection(_) => is_reusable = false,
            _ => {}
        }
    }
    Ok((is_reusable && item_count <= MAX_ITEM_COUNT).then_some(indexes))
}
