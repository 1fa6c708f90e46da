//! Limits on linear memory and tables.
//!
//! `memory.grow` and `table.grow` return -1 only for reasons that the module itself determines.
//! Every other refusal ends the execution, so that a procedure cannot observe a limit.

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
}

impl Limiter {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, linear_memory_bytes: 0, table_bytes: 0 }
    }

    /// Wasmtime discards the limiter's error when it grows the heap for exception objects, so the
    /// caller asks again after the execution.
    pub fn find_violation(&self) -> Option<Abort> {
        let is_exceeded = self.linear_memory_bytes + self.table_bytes > self.limit_bytes;
        is_exceeded.then_some(Abort::Limit(Limit::MemoryBytes(self.limit_bytes)))
    }

    fn check_limit(&self) -> Result<bool> {
        self.find_violation().map_or(Ok(true), |abort| Err(Error::new(abort)))
    }
}

impl ResourceLimiter for Limiter {
    fn memory_growing(&mut self, _: usize, desired: usize, maximum: Option<usize>) -> Result<bool> {
        if maximum.is_some_and(|maximum| desired > maximum) {
            return Ok(false);
        }
        self.linear_memory_bytes = self.linear_memory_bytes.max(desired as u64);
        self.check_limit()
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
        self.table_bytes += (desired - current) as u64 * TABLE_ELEMENT_BYTES;
        self.check_limit()
    }

    fn table_grow_failed(&mut self, error: Error) -> Result<()> {
        Err(error)
    }
}
