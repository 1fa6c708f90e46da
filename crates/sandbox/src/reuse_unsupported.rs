//! Replaces `reuse.rs` on systems without aliased memories, where every execution has a new instance.

use crate::execution::{Exports, State};
use wasmtime::{Instance, Module, Store};

pub enum Snapshot {}

pub enum InstanceCache {}

impl InstanceCache {
    pub fn new(_: &Module, _: usize) -> Option<Self> {
        None
    }

    pub fn create_snapshot(
        &self,
        _: &mut Store<State>,
        _: Instance,
        _: &Exports,
    ) -> Option<Box<Snapshot>> {
        match *self {}
    }

    pub fn take_instance(&self, _: usize, _: u64) -> Option<(Store<State>, Box<Snapshot>)> {
        match *self {}
    }

    pub fn restore_instance(
        &self,
        _: &mut Store<State>,
        _: &Snapshot,
    ) -> wasmtime::Result<Exports> {
        match *self {}
    }

    pub fn return_instance(&self, _: usize, _: Store<State>, _: Box<Snapshot>) {
        match *self {}
    }
}
