//! What a worker has for one step, or what a step needs.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resources {
    pub memory_bytes: u64,
    /// The space for one result.
    pub disk_bytes: u64,
}

impl Resources {
    /// The capacity of a worker that has advertised none. Only an attempt shows whether a step fits.
    pub const UNBOUNDED: Self = Self { memory_bytes: u64::MAX, disk_bytes: u64::MAX };

    pub fn covers(self, required: Self) -> bool {
        self.memory_bytes >= required.memory_bytes && self.disk_bytes >= required.disk_bytes
    }
}
