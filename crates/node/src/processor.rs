//! What a node measures of its CPU.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Returns the CPU time of one thread. Any thread may call it.
pub type ThreadClock = Arc<dyn Fn() -> Option<Duration> + Send + Sync>;

/// Totals over all cores, which only grow.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTimes {
    /// Of all threads of the node.
    pub process: Duration,
    /// In which its host has had nothing to run.
    pub idle: Duration,
}

pub trait Processor: std::fmt::Debug + Send + Sync {
    /// The rate at which one thread would execute a fixed loop if the node had no other work. It
    /// blocks for milliseconds. A procedure's own rate would let a tenant make a node seem slow.
    fn measure_fuel_per_second(&self) -> u64;

    /// `None` if the platform does not count idle time.
    fn read_cpu_times(&self) -> Option<CpuTimes> {
        None
    }

    /// The clock of the calling thread, if the platform has one.
    fn create_thread_clock(&self) -> Option<ThreadClock> {
        None
    }
}

/// Executes one unit of fuel in a nanosecond, unless it is slowed.
#[derive(Debug, Default)]
pub struct SimulatedProcessor {
    slowdown_factor: AtomicU64,
    is_starved: AtomicBool,
}

impl SimulatedProcessor {
    pub fn set_slowdown_factor(&self, factor: u64) {
        self.slowdown_factor.store(factor, Relaxed);
    }

    /// Makes the host seem busy with other processes. That slows nothing by itself.
    pub fn set_starved(&self, is_starved: bool) {
        self.is_starved.store(is_starved, Relaxed);
    }
}

impl Processor for SimulatedProcessor {
    fn measure_fuel_per_second(&self) -> u64 {
        1_000_000_000 / self.slowdown_factor.load(Relaxed).max(1)
    }

    fn read_cpu_times(&self) -> Option<CpuTimes> {
        self.is_starved.load(Relaxed).then(CpuTimes::default)
    }
}
