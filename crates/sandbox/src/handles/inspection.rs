//! The calls of the handle ABI that read arguments, objects and the values of thunks.

use super::create_misuse_error;
use super::table::{NULL_HANDLE, PROCEDURE_HANDLE};
use crate::guest_memory::{GuestMemory, copy_prefix};
use crate::meter::OPERATION_FUEL;
use crate::process::{CallResult, Process};
use crate::read_ahead::ReadAhead;
use hashfold_model::{Abort, Handle, Kind, Map, Outcome, Tree, Value};
use std::{collections::hash_map::Entry, sync::Arc};

/// The copies of an awaited thunk's hash and outcome, here and in the host.
const AWAITED_THUNK_BYTES: u64 = 256;

impl Process<'_> {
    pub fn get_procedure(&mut self, _: &mut GuestMemory<'_>) -> CallResult<u32> {
        Ok(PROCEDURE_HANDLE)
    }

    pub fn find_argument(
        &mut self,
        memory: &mut GuestMemory<'_>,
        path_address: u32,
        path_length: u32,
    ) -> CallResult<u32> {
        let path = self.read_string(memory, path_address, path_length)?;
        let index =
            self.application.paths.binary_search_by(|candidate| candidate.as_str().cmp(path));
        Ok(index.map_or(NULL_HANDLE, |index| PROCEDURE_HANDLE + 1 + index as u32))
    }

    pub fn get_argument_count(&mut self, _: &mut GuestMemory<'_>) -> CallResult<u32> {
        Ok(self.application.paths.len() as u32)
    }

    pub fn get_argument_path(
        &mut self,
        memory: &mut GuestMemory<'_>,
        index: u32,
        buffer_address: u32,
        capacity: u32,
    ) -> CallResult<u32> {
        let path = get_item(&self.application.paths, index)?;
        self.write_string(memory, path, buffer_address, capacity)
    }

    pub fn get_kind(&mut self, _: &mut GuestMemory<'_>, handle: u32) -> CallResult<u32> {
        Ok(self.handles.get(handle)?.get_handle().map_or(Kind::Thunk, |object| object.kind) as u32)
    }

    pub fn is_readable(&mut self, _: &mut GuestMemory<'_>, handle: u32) -> CallResult<u32> {
        Ok(matches!(self.handles.get(handle)?, Value::Object(_)).into())
    }

    pub fn get_size(&mut self, _: &mut GuestMemory<'_>, handle: u32) -> CallResult<u64> {
        Ok(self.handles.get(handle)?.get_handle().map_or(0, |object| object.size))
    }

    pub fn get_hash(
        &mut self,
        memory: &mut GuestMemory<'_>,
        handle: u32,
        result_address: u32,
    ) -> CallResult {
        let hash = self.handles.get(handle)?.to_argument().get_target();
        Ok(memory.write_bytes(result_address, &hash.0)?)
    }

    fn get_readable_object(&self, handle: u32, expected_kind: Kind) -> CallResult<Handle> {
        let found = match self.handles.get(handle)? {
            Value::Object(object) if object.kind == expected_kind => return Ok(object),
            Value::Object(object) => format!("{:?}", object.kind),
            Value::Reference(_) => "reference".into(),
            Value::Thunk(_) => "thunk".into(),
        };
        let message =
            format!("handle {handle} is a {found}, expected a readable {expected_kind:?}");
        Err(create_misuse_error(message.to_lowercase()))
    }

    pub fn read_blob(
        &mut self,
        memory: &mut GuestMemory<'_>,
        handle: u32,
        offset: u64,
        buffer_address: u32,
        capacity: u32,
    ) -> CallResult<u32> {
        let blob = self.get_readable_object(handle, Kind::Blob)?;
        let buffer = memory.get_bytes_mut(buffer_address, capacity)?;
        Ok(self.resources.read_blob(&blob, offset, buffer, &mut ReadAhead::default())? as u32)
    }

    fn read_tree(&mut self, handle: u32) -> CallResult<Arc<Tree>> {
        let object = self.get_readable_object(handle, Kind::Tree)?;
        // A loop over the entries must not make the host decode the tree for each of them.
        if let Some((_, tree)) =
            self.handles.last_tree.as_ref().filter(|(hash, _)| *hash == object.hash)
        {
            return Ok(tree.clone());
        }
        let tree = self.resources.host.read_tree(&object)?;
        self.handles.last_tree = Some((object.hash, tree.clone()));
        Ok(tree)
    }

    pub fn get_entry_count(&mut self, _: &mut GuestMemory<'_>, handle: u32) -> CallResult<u32> {
        Ok(self.read_tree(handle)?.entries().len() as u32)
    }

    pub fn get_entry_name(
        &mut self,
        memory: &mut GuestMemory<'_>,
        handle: u32,
        index: u32,
        buffer_address: u32,
        capacity: u32,
    ) -> CallResult<u32> {
        let tree = self.read_tree(handle)?;
        self.write_string(memory, &get_item(tree.entries(), index)?.name, buffer_address, capacity)
    }

    pub fn find_entry(
        &mut self,
        memory: &mut GuestMemory<'_>,
        handle: u32,
        name_address: u32,
        name_length: u32,
    ) -> CallResult<u32> {
        let name = self.read_string(memory, name_address, name_length)?;
        match self.read_tree(handle)?.find_entry(name) {
            Some(object) => self.insert_value(Value::Object(object)),
            None => Ok(NULL_HANDLE),
        }
    }

    /// Replaces each thunk by its readable value, or by the null handle if it failed. Neither the
    /// results nor the charges depend on whether the host had to wait.
    pub fn await_handles(
        &mut self,
        memory: &mut GuestMemory<'_>,
        handles_address: u32,
        count: u32,
        results_address: u32,
    ) -> CallResult {
        let records = memory.get_records(handles_address, count)?;
        memory.get_records::<4>(results_address, count)?;
        self.charge_list(count)?;
        // The results may overlap the handles.
        let list_bytes = size_of_val(records) as u64;
        self.resources.allocate_unmetered_bytes(list_bytes)?;
        let mut handles = records.to_vec();
        let (mut thunks, mut thunk_indexes) = (Vec::new(), Map::default());
        for handle in &handles {
            if let Value::Thunk(hash) = self.handles.get(u32::from_le_bytes(*handle))?
                && let Entry::Vacant(entry) = thunk_indexes.entry(hash)
            {
                self.resources.allocate_unmetered_bytes(AWAITED_THUNK_BYTES)?;
                entry.insert(thunks.len());
                thunks.push(hash);
            }
        }
        if !thunks.is_empty() {
            let outcomes = self.resources.host.await_thunks(&thunks, self.handles.references())?;
            if outcomes.len() != thunks.len() {
                let message =
                    format!("got {} outcomes for {} thunks", outcomes.len(), thunks.len());
                return Err(Abort::Transient(message).into());
            }
            for handle in &mut handles {
                if let Value::Thunk(hash) = self.handles.get(u32::from_le_bytes(*handle))? {
                    *handle = u32::to_le_bytes(match outcomes[thunk_indexes[&hash]] {
                        Outcome::Value(object) => self.insert_value(Value::Object(object))?,
                        Outcome::Failure(_) => NULL_HANDLE,
                    });
                }
            }
        }
        let thunk_bytes = AWAITED_THUNK_BYTES * thunks.len() as u64;
        self.resources.release_unmetered_bytes(list_bytes + thunk_bytes);
        Ok(memory.write_bytes(results_address, handles.as_flattened())?)
    }

    pub fn set_result(&mut self, _: &mut GuestMemory<'_>, handle: u32) -> CallResult {
        self.handles.result = Some(self.handles.get(handle)?);
        Ok(())
    }

    pub(super) fn insert_value(&mut self, value: Value) -> CallResult<u32> {
        Ok(self.handles.insert(&mut self.resources, value)?)
    }

    pub(super) fn charge_list(&mut self, item_count: u32) -> Result<(), Abort> {
        self.resources.meter.charge_fuel(OPERATION_FUEL * u64::from(item_count))
    }

    /// Copies as much of `text` as fits, and returns its full length.
    fn write_string(
        &mut self,
        memory: &mut GuestMemory<'_>,
        text: &str,
        buffer_address: u32,
        capacity: u32,
    ) -> CallResult<u32> {
        let count = copy_prefix(memory.get_bytes_mut(buffer_address, capacity)?, text.as_bytes());
        self.resources.meter.charge_copy(count as u64)?;
        Ok(text.len() as u32)
    }
}

fn get_item<T>(items: &[T], index: u32) -> CallResult<&T> {
    items.get(index as usize).ok_or_else(|| {
        create_misuse_error(format!("index {index} is out of range for count {}", items.len()))
    })
}
