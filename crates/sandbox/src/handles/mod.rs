//! The handle ABI: the import module `hashfold`. `crates/guest/include/hashfold.h` declares it.
//!
//! Each import is the method of `Process` that has the import's name. An invalid argument is the
//! deterministic failure `TrapKind::InvalidHandleUse`, with a diagnostic.

mod construction;
mod inspection;
mod table;

pub use table::HandleTable;

use crate::execution::{State, enter_host_call};
use crate::process::{CallError, Termination};
use hashfold_model::{Failure, TrapKind};
use wasmtime::{Caller, Error, Linker, Result};

pub const IMPORT_MODULE: &str = "hashfold";
const MISUSE: Failure = Failure::Trap(TrapKind::InvalidHandleUse);

fn create_misuse_error(message: impl ToString) -> CallError {
    Termination::Failure(MISUSE, message.to_string()).into()
}

fn convert_error(import_name: &str, error: CallError) -> Error {
    Error::new(match error {
        CallError::Errno(_) => error.into_termination(MISUSE, import_name),
        CallError::Termination(termination) => match *termination {
            Termination::Failure(failure, message) => {
                Termination::Failure(failure, format!("{import_name}: {message}"))
            }
            termination => termination,
        },
    })
}

macro_rules! define_imports {
    ($linker:ident; $($name:ident($($parameter:ident: $type:ty),*);)*) => {$(
        $linker.func_wrap(
            IMPORT_MODULE,
            stringify!($name),
            |mut caller: Caller<'_, State>, $($parameter: $type),*| {
                let (mut memory, process) = enter_host_call(&mut caller)?;
                let result = process.$name(&mut memory, $($parameter),*);
                result.map_err(|error| convert_error(stringify!($name), error))
            },
        )?;
    )*};
}

pub fn define_imports(linker: &mut Linker<State>) -> Result<()> {
    define_imports! { linker;
        get_procedure();
        find_argument(path: u32, length: u32);
        get_argument_count();
        get_argument_path(index: u32, buffer: u32, capacity: u32);
        get_kind(handle: u32);
        is_readable(handle: u32);
        get_size(handle: u32);
        get_hash(handle: u32, result: u32);
        read_blob(handle: u32, offset: u64, buffer: u32, capacity: u32);
        get_entry_count(handle: u32);
        get_entry_name(handle: u32, index: u32, buffer: u32, capacity: u32);
        find_entry(handle: u32, name: u32, length: u32);
        create_blob(bytes: u32, length: u32);
        create_tree(entries: u32, count: u32);
        create_application(description: u32);
        create_path_selection(source: u32, path: u32, length: u32);
        create_range_selection(source: u32, offset: u64, length: u64);
        create_collection(entries: u32, count: u32);
        await_handles(handles: u32, count: u32, results: u32);
        set_result(handle: u32);
    }
    Ok(())
}
