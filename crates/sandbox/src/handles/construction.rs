//! The calls of the handle ABI that create blobs, trees and thunks.
//!
//! Records consist of 32-bit fields. A string or a list is an address and a length. Lists of names
//! may be in any order, and are sorted into the canonical one.

use super::create_misuse_error;
use crate::guest_memory::{GuestMemory, read_u32};
use crate::meter::{Account, reserve_buffer};
use crate::process::{CallResult, Process};
use hashfold_model::{
    Application, Argument, Handle, Kind, Object, Operation, ResultMode, Thunk, Tree, TreeEntry,
    Value, quote_name,
};

const STRING_BYTES: usize = 8;
/// A name and a value.
const VARIABLE_BYTES: usize = 16;
/// A name and a handle.
const ENTRY_BYTES: usize = 12;
/// A path, a handle and an access mode.
const BINDING_BYTES: usize = 16;
/// The procedure, `args`, `env`, the bindings, the salt and the result mode.
const APPLICATION_BYTES: usize = 40;
/// What a list item costs in `Account::Result`, besides its strings.
const ITEM_BYTES: u64 = 64;

const ACCESS_STRICT: u32 = 0;
const ACCESS_SHALLOW: u32 = 1;
const ACCESS_LAZY: u32 = 2;

impl Process<'_> {
    pub fn create_blob(
        &mut self,
        memory: &mut GuestMemory<'_>,
        address: u32,
        length: u32,
    ) -> CallResult<u32> {
        let (bytes, mut buffer) = (memory.get_bytes(address, length)?, Vec::new());
        self.resources.meter.charge_copy(length.into())?;
        self.resources.allocate_bytes(Account::Result, length.into())?;
        reserve_buffer(&mut buffer, length.into())?;
        buffer.extend_from_slice(bytes);
        let blob = self.resources.store_buffer(buffer)?;
        self.insert_value(Value::Object(blob))
    }

    /// The tree is readable only if all its entries are.
    pub fn create_tree(
        &mut self,
        memory: &mut GuestMemory<'_>,
        entries_address: u32,
        count: u32,
    ) -> CallResult<u32> {
        let mut is_readable = true;
        let mut entries = Vec::new();
        for record in self.read_list::<ENTRY_BYTES>(memory, entries_address, count)? {
            let name = self.copy_string(memory, record, 0)?;
            let value = self.handles.get(read_u32(record, 8))?;
            let handle = value.get_handle().ok_or_else(|| {
                let name = quote_name(&name);
                create_misuse_error(format!("entry {name} is a thunk; use create_collection"))
            })?;
            is_readable &= matches!(value, Value::Object(_));
            entries.push(TreeEntry { name, handle });
        }
        let tree = Tree::new(entries).map_err(create_misuse_error)?;
        let handle = self.store_encoding(tree.get_memory_bytes(), || Object::from_tree(&tree))?;
        self.insert_value(if is_readable {
            Value::Object(handle)
        } else {
            Value::Reference(handle)
        })
    }

    pub fn create_application(
        &mut self,
        memory: &mut GuestMemory<'_>,
        description_address: u32,
    ) -> CallResult<u32> {
        let description = memory.get_bytes(description_address, APPLICATION_BYTES as u32)?;
        let get_field = |index: usize| read_u32(description, 4 * index);
        let procedure = self.bind_argument(get_field(0), ACCESS_STRICT)?;
        let mut application = Application::default();
        for record in self.read_list::<STRING_BYTES>(memory, get_field(1), get_field(2))? {
            application.args.push(self.copy_string(memory, record, 0)?);
        }
        for record in self.read_list::<VARIABLE_BYTES>(memory, get_field(3), get_field(4))? {
            let name = self.copy_string(memory, record, 0)?;
            application.env.push((name, self.copy_string(memory, record, STRING_BYTES)?));
        }
        application.env.sort_unstable();
        let mut bindings = Vec::new();
        for record in self.read_list::<BINDING_BYTES>(memory, get_field(5), get_field(6))? {
            let path = self.copy_string(memory, record, 0)?;
            bindings.push((path, self.bind_argument(read_u32(record, 8), read_u32(record, 12))?));
        }
        application.salt = self.copy_string(memory, description, 4 * 7)?;
        application.result = match get_field(9) {
            0 => ResultMode::Stdout,
            1 => ResultMode::Directory,
            mode => return Err(create_misuse_error(format!("unknown result mode {mode}"))),
        };
        let (paths, mut arguments) = sort_bindings(bindings);
        arguments.insert(0, procedure);
        self.store_thunk(Operation::Apply(Application { paths, ..application }), arguments)
    }

    pub fn create_path_selection(
        &mut self,
        memory: &mut GuestMemory<'_>,
        source: u32,
        path_address: u32,
        path_length: u32,
    ) -> CallResult<u32> {
        let path = self.read_string(memory, path_address, path_length)?;
        self.resources.allocate_bytes(Account::Result, path_length.into())?;
        let argument = self.bind_argument(source, ACCESS_SHALLOW)?;
        self.store_thunk(Operation::SelectPath(path.into()), vec![argument])
    }

    pub fn create_range_selection(
        &mut self,
        _: &mut GuestMemory<'_>,
        source: u32,
        offset: u64,
        length: u64,
    ) -> CallResult<u32> {
        let argument = self.bind_argument(source, ACCESS_SHALLOW)?;
        self.store_thunk(Operation::SelectRange { offset, length }, vec![argument])
    }

    pub fn create_collection(
        &mut self,
        memory: &mut GuestMemory<'_>,
        entries_address: u32,
        count: u32,
    ) -> CallResult<u32> {
        let mut bindings = Vec::new();
        for record in self.read_list::<ENTRY_BYTES>(memory, entries_address, count)? {
            let name = self.copy_string(memory, record, 0)?;
            bindings.push((name, self.bind_argument(read_u32(record, 8), ACCESS_SHALLOW)?));
        }
        let (names, arguments) = sort_bindings(bindings);
        self.store_thunk(Operation::Collect(names), arguments)
    }

    /// Reads a list that becomes part of a stored object.
    fn read_list<'m, const N: usize>(
        &mut self,
        memory: &'m GuestMemory<'_>,
        address: u32,
        count: u32,
    ) -> CallResult<&'m [[u8; N]]> {
        let records = memory.get_records(address, count)?;
        self.charge_list(count)?;
        self.resources.allocate_bytes(Account::Result, ITEM_BYTES * u64::from(count))?;
        Ok(records)
    }

    /// Reads the string field at `offset` of `record`, which becomes part of a stored object.
    fn copy_string(
        &mut self,
        memory: &GuestMemory<'_>,
        record: &[u8],
        offset: usize,
    ) -> CallResult<String> {
        let text =
            self.read_string(memory, read_u32(record, offset), read_u32(record, offset + 4))?;
        self.resources.allocate_bytes(Account::Result, text.len() as u64)?;
        Ok(text.into())
    }

    /// A reference may be bound with access to its bytes: the new thunk then pays for the transfer.
    fn bind_argument(&mut self, handle: u32, access: u32) -> CallResult<Argument> {
        let value = self.handles.get(handle)?;
        let hash = value.to_argument().get_target();
        let object = value.get_handle();
        if let Some(object) = object {
            self.handles.add_reference(&mut self.resources, object)?;
        }
        Ok(match (access, object.map_or(Kind::Thunk, |object| object.kind)) {
            (ACCESS_STRICT, Kind::Thunk) => Argument::Strict(hash),
            (ACCESS_SHALLOW, Kind::Thunk) => Argument::Shallow(hash),
            (ACCESS_LAZY, Kind::Thunk) => Argument::Lazy(hash),
            (ACCESS_STRICT, _) => Argument::Object(hash),
            (ACCESS_SHALLOW | ACCESS_LAZY, _) => Argument::Reference(hash),
            _ => return Err(create_misuse_error(format!("unknown access mode {access}"))),
        })
    }

    fn store_thunk(&mut self, operation: Operation, arguments: Vec<Argument>) -> CallResult<u32> {
        let thunk = Thunk::new(operation, arguments).map_err(create_misuse_error)?;
        let handle =
            self.store_encoding(thunk.measure_encoding(), || Object::from_thunk(&thunk))?;
        self.insert_value(Value::Thunk(handle.hash))
    }

    /// The meter counts an object once, but its decoded form still exists while it is encoded.
    fn store_encoding(
        &mut self,
        encoded_bytes: u64,
        encode: impl FnOnce() -> Object,
    ) -> CallResult<Handle> {
        self.resources.allocate_unmetered_bytes(encoded_bytes)?;
        let handle = self.resources.store_object(encode())?;
        self.resources.release_unmetered_bytes(encoded_bytes);
        Ok(handle)
    }
}

fn sort_bindings(mut bindings: Vec<(String, Argument)>) -> (Vec<String>, Vec<Argument>) {
    bindings.sort_unstable_by(|first, second| first.0.cmp(&second.0));
    bindings.into_iter().unzip()
}
