//! A node's configuration.

mod wall_clock;

pub use wall_clock::WallClock;

use crate::processor::{Processor, SimulatedProcessor};
use hashfold_control::ControlOptions;
use hashfold_model::ScaleOptions;
use hashfold_replication::ReplicationOptions;
use hashfold_scheduler::PlacementPolicy;
use std::{sync::Arc, time::Duration};

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub control: ControlOptions,
    pub replication: ReplicationOptions,
    /// The number of steps of one tenant that execute at once.
    pub slot_count: u32,
    /// The threads that are worth starting for one computation. At least 1.
    pub core_count: u32,
    pub memory_cache_bytes: u64,
    pub disk_cache_bytes: u64,
    /// Bounds the inputs that are fetched for steps that have not started.
    pub prefetch_budget_bytes: u64,
    /// The memory that all running executions share.
    pub step_memory_bytes: u64,
    /// For the graphs and awaited thunks that the node coordinates. It includes `step_memory_bytes`.
    pub graph_memory_bytes: u64,
    /// No await is aborted for lack of memory while `measure_memory_bytes` is below this.
    pub memory_pressure_bytes: u64,
    /// The process's resident anonymous memory, if it is known.
    pub measure_memory_bytes: fn() -> Option<u64>,
    /// Makes the global allocator return its free memory to the kernel.
    pub release_freed_memory: fn(),
    /// Touches the pages for this many bytes of allocations in the background.
    pub prepare_heap: fn(u64),
    /// Called by each execution thread as it starts.
    pub initialize_execution_thread: fn(),
    pub processor: Arc<dyn Processor>,
    /// The wall time after which a step's first execution is aborted and retried, at the default
    /// fuel limit. Each retry gets longer, so no value can fail a job.
    pub execution_timeout: Duration,
    /// A step that has read more than this of remote awaited values may move to the rest.
    pub relocation_threshold_bytes: u64,
    /// The share of executions that is repeated on another node, in idle slots.
    pub check_rate: f64,
    /// The number of thunks that one node may evaluate at run time for a job.
    pub thunk_limit: u64,
    /// A step that creates a longer tree or thunk is aborted, since each must fit in one message.
    pub max_encoding_bytes: u64,
    pub placement: PlacementPolicy,
    /// The coordinator of a job with this many steps keeps it in memory, as a base for the next one.
    pub min_base_step_count: usize,
    pub execution_stack_bytes: usize,
    /// The pause between two sweeps for objects that nothing needs. A write that takes longer than
    /// this from its copies to its record may have to be repeated.
    pub sweep_interval: Duration,
    /// Must differ at every start.
    pub seed: u64,
    pub clock: WallClock,
}

impl NodeOptions {
    pub fn new(control: ControlOptions) -> Self {
        Self {
            slot_count: control.descriptor.slot_count,
            seed: control.seed,
            replication: ReplicationOptions::new(control.seed),
            control,
            core_count: 4,
            memory_cache_bytes: 512 << 20,
            disk_cache_bytes: 16 << 30,
            prefetch_budget_bytes: 256 << 20,
            thunk_limit: 1_000_000,
            max_encoding_bytes: hashfold_transport::MAX_MESSAGE_BYTES as u64 - (8 << 20),
            step_memory_bytes: 16 << 30,
            graph_memory_bytes: 16 << 30,
            memory_pressure_bytes: 16 << 30,
            measure_memory_bytes: || None,
            release_freed_memory: || {},
            prepare_heap: |_| {},
            initialize_execution_thread: || {},
            processor: Arc::new(SimulatedProcessor::default()),
            execution_timeout: Duration::from_secs(3600),
            relocation_threshold_bytes: 1 << 20,
            check_rate: 0.01,
            placement: PlacementPolicy::Planned,
            min_base_step_count: hashfold_model::MIN_BASE_STEP_COUNT,
            execution_stack_bytes: 64 << 20,
            sweep_interval: Duration::from_secs(3600),
            clock: WallClock::from_unix_ms(0),
        }
    }

    pub(crate) fn scale(&self) -> &ScaleOptions {
        &self.control.tuning.scale
    }

    /// While long steps run, tenants execute beside each other on this many threads.
    pub(crate) fn count_running_threads(&self) -> u32 {
        (4 * self.slot_count + 12).min(self.slot_count + 1024)
    }

    /// Executions that wait for data or for awaited thunks keep a thread, but not their slot.
    pub(crate) fn count_spare_threads(&self) -> u32 {
        self.slot_count + 2
    }

    /// The engine must be able to hold this many instances.
    pub fn count_execution_threads(&self) -> u32 {
        self.count_running_threads() + self.count_spare_threads()
    }
}
