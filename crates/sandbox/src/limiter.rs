//! Limits on linear memory and tables.
//!
//! `memory.grow` and `table.grow` return -1 only for reasons that the module itself determines.
//! Every other refusal ends the execution, so that a procedure cannot observe a limit.

use crate::execution::State;
use crate::process::Process;
use hashfold_model::{Abort, Limit};
use wasmtime::{Error, ResourceLimiter, Result};

/// Part of the semantics version: a table neither starts nor grows beyond this size.
pub const MAX_TABLE_ELEMENT_COUNT: usize = 1 << 20;
const TABLE_ELEMENT_BYTES: u64 = 8;

pub struct Limiter {
    limit_bytes: u64,
    /// The largest memory so far. Wasmtime's heap for exception objects is one too.
    pub linear_memory_bytes: u64,
    pub table_bytes: u64,
    /// The next memory to be created is the control memory, which is no part of the usage.
    pub expects_control_memory: bool,
    /// Why the host refused to reserve memory.
    refusal: Option<Abort>,
}

impl Limiter {
    pub fn new(limit_bytes: u64) -> Self {
        Self {
            limit_bytes,
            linear_memory_bytes: 0,
            table_bytes: 0,
            expects_control_memory: false,
            refusal: None,
        }
    }

    /// Wasmtime discards the limiter's error when it grows the heap for exception objects, so the
    /// caller asks again after the execution.
    pub fn find_violation(&self) -> Option<Abort> {
        let is_exceeded = self.linear_memory_bytes + self.table_bytes > self.limit_bytes;
        let violation = is_exceeded.then_some(Abort::Limit(Limit::MemoryBytes(self.limit_bytes)));
        violation.or_else(|| self.refusal.clone())
    }
}

impl State {
    /// Accounts for a reused instance as instantiation does for a new one.
    #[cfg(target_os = "linux")]
    pub fn admit_instance(&mut self, memory_bytes: u64, table_bytes: u64) -> Result<()> {
        (self.limiter.linear_memory_bytes, self.limiter.table_bytes) = (memory_bytes, table_bytes);
        self.admit_growth(memory_bytes + table_bytes).map(drop)
    }

    fn admit_growth(&mut self, growth_bytes: u64) -> Result<bool> {
        self.get_process().resources.instance_bytes += growth_bytes;
        if self.limiter.find_violation().is_none() {
            // The growth may have lowered the threshold of the files.
            let Process { file_system, resources, .. } = self.get_process();
            let result = file_system.spill_if_due(resources);
            self.limiter.refusal = result.and_then(|()| resources.reserve_memory()).err();
        }
        self.limiter.find_violation().map_or(Ok(true), |abort| Err(Error::new(abort)))
    }
}

// SAFETY: Wasmtime requires this of a limiter, but a store changes threads only without a process.
unsafe impl Send for State {}

impl ResourceLimiter for State {
    fn memory_growing(
        &mut self,
        current: usize,
        desired: usize,
        maximum: Option<usize>,
    ) -> Result<bool> {
        if std::mem::take(&mut self.limiter.expects_control_memory) {
            return Ok(true);
        }
        if maximum.is_some_and(|maximum| desired > maximum) {
            return Ok(false);
        }
        self.limiter.linear_memory_bytes = self.limiter.linear_memory_bytes.max(desired as u64);
        self.admit_growth(desired.saturating_sub(current) as u64)
    }

    fn memory_grow_failed(&mut self, error: Error) -> Result<()> {
        Err(error)
    }

    fn table_growing(
        &mut self,
        current: usize,
        desired: usize,
        maximum: Option<usize>,
    ) -> Result<bool> {
        if desired > maximum.unwrap_or(usize::MAX).min(MAX_TABLE_ELEMENT_COUNT) {
            return Ok(false);
        }
        let growth_bytes = (desired - current) as u64 * TABLE_ELEMENT_BYTES;
        self.limiter.table_bytes += growth_bytes;
        self.admit_growth(growth_bytes)
    }

    fn table_grow_failed(&mut self, error: Error) -> Result<()> {
        Err(error)
    }
}
