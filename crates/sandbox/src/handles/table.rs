//! The values that one execution may name.
//!
//! A procedure holds indexes into this table, never hashes, so it reaches only its arguments and
//! what it derives from them. Index 0 is the null handle, and the arguments follow in order.

use super::create_misuse_error;
use crate::meter::Account;
use crate::process::{CallResult, Resources};
use hashfold_model::{Abort, Completion, Handle, Hash, Outcome, Set, Tree, Value};
use std::sync::Arc;

pub const NULL_HANDLE: u32 = 0;
pub const PROCEDURE_HANDLE: u32 = 1;
/// What a handle or a reference costs in `Account::Metadata`.
const HANDLE_BYTES: u64 = 128;

pub struct HandleTable<'a> {
    arguments: &'a [Value],
    derived_values: Vec<Value>,
    /// The distinct objects that were placed in thunks, in order.
    references: Vec<Handle>,
    referenced_hashes: Set<Hash>,
    pub result: Option<Value>,
    /// The tree that was read last, with its hash.
    pub last_tree: Option<(Hash, Arc<Tree>)>,
}

impl<'a> HandleTable<'a> {
    pub fn new(arguments: &'a [Value]) -> Self {
        let (derived_values, references, referenced_hashes, result, last_tree) = Default::default();
        Self { arguments, derived_values, references, referenced_hashes, result, last_tree }
    }

    pub fn get(&self, handle: u32) -> CallResult<Value> {
        let value = (handle as usize).checked_sub(1).and_then(|index| {
            self.arguments
                .get(index)
                .or_else(|| self.derived_values.get(index - self.arguments.len()))
        });
        value.copied().ok_or_else(|| create_misuse_error(format!("handle {handle} does not exist")))
    }

    pub fn insert(&mut self, resources: &mut Resources<'_>, value: Value) -> Result<u32, Abort> {
        resources.allocate_bytes(Account::Metadata, HANDLE_BYTES)?;
        self.derived_values.push(value);
        u32::try_from(self.arguments.len() + self.derived_values.len())
            .map_err(|_| Abort::Transient("the execution has 2^32 handles".into()))
    }

    pub fn add_reference(
        &mut self,
        resources: &mut Resources<'_>,
        object: Handle,
    ) -> Result<(), Abort> {
        if self.referenced_hashes.insert(object.hash) {
            resources.allocate_bytes(Account::Metadata, HANDLE_BYTES)?;
            self.references.push(object);
        }
        Ok(())
    }

    pub fn references(&self) -> &[Handle] {
        &self.references
    }

    /// The completion that `set_result` chose, if it was called.
    pub fn take_completion(&mut self) -> Option<Completion> {
        Some(match self.result.take()? {
            Value::Object(handle) | Value::Reference(handle) => {
                Completion::Outcome(Outcome::Value(handle))
            }
            Value::Thunk(thunk) => {
                Completion::TailCall { thunk, references: std::mem::take(&mut self.references) }
            }
        })
    }
}
