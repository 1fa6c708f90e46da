//! Counts the resources that host calls use.
//!
//! Every charge is a function of the procedure's calls, never of how the `Host` chunks or caches
//! data. The rates are part of the semantics version, because fuel sets the price.

use hashfold_model::{Abort, Limit, Limits};

/// The fuel for a host call, and for each path component, directory entry or list item in it.
pub const OPERATION_FUEL: u64 = 100;
const BYTES_PER_FUEL: u64 = 8;

/// A pool of host memory. Each has its own limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Account {
    /// Standard output, files that are created under `/out`, and objects of the handle ABI.
    Result,
    /// All other files.
    Temporary,
    /// Inodes, directory entries and handles.
    Metadata,
}

#[derive(Clone, Copy, Default)]
struct Balance {
    current_bytes: u64,
    peak_bytes: u64,
}

pub struct Meter {
    limits: Limits,
    pub fuel: u64,
    pub input_bytes: u64,
    balances: [Balance; 3],
}

impl Meter {
    pub fn new(limits: Limits) -> Self {
        Self { limits, fuel: 0, input_bytes: 0, balances: Default::default() }
    }

    pub fn charge_fuel(&mut self, fuel: u64) -> Result<(), Abort> {
        self.fuel = self.fuel.saturating_add(fuel);
        if self.fuel > self.limits.fuel {
            return Err(Abort::Limit(Limit::Fuel(self.limits.fuel)));
        }
        Ok(())
    }

    pub fn charge_copy(&mut self, byte_count: u64) -> Result<(), Abort> {
        self.charge_fuel(byte_count / BYTES_PER_FUEL)
    }

    pub fn allocate_bytes(&mut self, account: Account, byte_count: u64) -> Result<(), Abort> {
        let total_bytes = self.balances[account as usize].current_bytes.saturating_add(byte_count);
        self.record_peak(account, total_bytes)?;
        self.balances[account as usize].current_bytes = total_bytes;
        Ok(())
    }

    pub fn release_bytes(&mut self, account: Account, byte_count: u64) {
        self.balances[account as usize].current_bytes -= byte_count;
    }

    /// Checks `total_bytes` against the account's limit, and raises its peak.
    pub fn record_peak(&mut self, account: Account, total_bytes: u64) -> Result<(), Abort> {
        let Limits { memory_bytes, output_bytes, .. } = self.limits;
        let (limit_bytes, limit) = match account {
            Account::Metadata => (memory_bytes, Limit::MemoryBytes(memory_bytes)),
            Account::Result | Account::Temporary => {
                (output_bytes, Limit::OutputBytes(output_bytes))
            }
        };
        if total_bytes > limit_bytes {
            return Err(Abort::Limit(limit));
        }
        let balance = &mut self.balances[account as usize];
        balance.peak_bytes = balance.peak_bytes.max(total_bytes);
        Ok(())
    }

    pub fn get_current_bytes(&self, account: Account) -> u64 {
        self.balances[account as usize].current_bytes
    }

    pub fn get_peak_bytes(&self, account: Account) -> u64 {
        self.balances[account as usize].peak_bytes
    }
}

/// Makes room for `length` bytes in total. Exhausted host memory is an abort, not a crash.
pub fn reserve_buffer(buffer: &mut Vec<u8>, length: u64) -> Result<(), Abort> {
    let additional = usize::try_from(length).unwrap_or(usize::MAX).saturating_sub(buffer.len());
    buffer
        .try_reserve(additional)
        .map_err(|error| Abort::Transient(format!("cannot allocate {length} bytes: {error}")))
}
