//! The raw imports. `include/hashfold.h` documents them.

use crate::{Access, Handle};

/// A string or a list.
#[repr(C)]
pub struct Slice<T> {
    address: *const T,
    length: usize,
}

impl<T> From<&[T]> for Slice<T> {
    fn from(items: &[T]) -> Self {
        Self { address: items.as_ptr(), length: items.len() }
    }
}

impl From<&str> for Slice<u8> {
    fn from(text: &str) -> Self {
        text.as_bytes().into()
    }
}

#[repr(C)]
pub struct Entry {
    pub name: Slice<u8>,
    pub handle: Handle,
}

#[repr(C)]
pub struct Binding {
    pub path: Slice<u8>,
    pub handle: Handle,
    pub access: Access,
}

#[repr(C)]
pub struct Application {
    pub procedure: Handle,
    pub args: Slice<Slice<u8>>,
    pub env: Slice<[Slice<u8>; 2]>,
    pub bindings: Slice<Binding>,
    pub salt: Slice<u8>,
    pub result_mode: u32,
}

#[link(wasm_import_module = "hashfold")]
unsafe extern "C" {
    pub safe fn get_procedure() -> Handle;
    pub safe fn find_argument(path: *const u8, length: usize) -> Option<Handle>;
    pub safe fn get_argument_count() -> usize;
    pub fn get_argument_path(index: usize, buffer: *mut u8, capacity: usize) -> usize;
    pub safe fn get_kind(handle: Handle) -> u32;
    pub safe fn is_readable(handle: Handle) -> u32;
    pub safe fn get_size(handle: Handle) -> u64;
    pub safe fn get_hash(handle: Handle, result: &mut [u8; 32]);
    pub fn read_blob(handle: Handle, offset: u64, buffer: *mut u8, capacity: usize) -> usize;
    pub safe fn get_entry_count(handle: Handle) -> usize;
    pub fn get_entry_name(handle: Handle, index: usize, buffer: *mut u8, capacity: usize) -> usize;
    pub safe fn find_entry(handle: Handle, name: *const u8, length: usize) -> Option<Handle>;
    pub safe fn create_blob(bytes: *const u8, length: usize) -> Handle;
    pub safe fn create_tree(entries: *const Entry, count: usize) -> Handle;
    pub safe fn create_application(description: &Application) -> Handle;
    pub safe fn create_path_selection(source: Handle, path: *const u8, length: usize) -> Handle;
    pub safe fn create_range_selection(source: Handle, offset: u64, length: u64) -> Handle;
    pub safe fn create_collection(entries: *const Entry, count: usize) -> Handle;
    pub fn await_handles(handles: *const Handle, count: usize, results: *mut Option<Handle>);
    pub safe fn set_result(handle: Handle);
}
