//! Why a step has no outcome. Behaviour depends on these types, and only clients read their text.

use crate::DiskShortage;
use hashfold_model::{Hash, Limit, NodeIndex};
use serde::{Deserialize, Serialize};

/// Why a run gives up a step. An abort is never memoized (I2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AbortReason {
    #[error("{0}")]
    Limit(Limit),
    #[error("the job stopped at its budget of {budget} credits")]
    BudgetExhausted { budget: u64 },
    #[error("object {0} has no copy left; upload it again")]
    ObjectLost(Hash),
    #[error("the compiler failed on the step's module")]
    CompilerFailure,
    #[error(
        "the step's arguments and inputs take {size_bytes} bytes to describe; the limit is \
         {limit_bytes}"
    )]
    OversizedStep { size_bytes: u64, limit_bytes: u64 },
    #[error(
        "the step needs more than the {limit_bytes} bytes of memory that node {node} has for all \
         its steps, and no other node that could execute it has enough; split the step, or give \
         the nodes more --memory"
    )]
    StepMemory { node: NodeIndex, limit_bytes: u64 },
    #[error(
        "only node {executor}, which executed the step, has the memory for it, and a check needs \
         another node; give a second node as much --memory"
    )]
    CheckMemory { executor: NodeIndex },
    #[error(
        "the thunks that the step awaits or returns have more than the {limit_bytes} bytes that \
         node {node} can evaluate at once; pass large arguments as blobs, or give the nodes more \
         --memory"
    )]
    ThunkMemory { node: NodeIndex, limit_bytes: u64 },
    #[error(
        "the job's awaits need more than their share of the {limit_bytes} bytes of memory that \
         node {node} has for all awaits; check that each recursion has a base case, await fewer \
         thunks at once, or give the nodes more --memory"
    )]
    AwaitMemory { node: NodeIndex, limit_bytes: u64 },
    #[error(
        "the job's live intermediate results exceed the free disk space of every node that could \
         execute the step; split the job, or free disk space"
    )]
    DiskSpace,
    #[error("only the step's own executor is available to execute it again")]
    NoOtherExecutor,
    #[error(
        "the step creates a directory or a thunk whose encoding has {size_bytes} bytes; the limit is \
         {limit_bytes}, so divide it into subdirectories or several thunks"
    )]
    OversizedEncoding { size_bytes: u64, limit_bytes: u64 },
}

impl AbortReason {
    /// Whether the step may succeed once other nodes are up, or have free memory or disk space.
    pub fn is_shortage(&self) -> bool {
        matches!(
            self,
            Self::StepMemory { .. }
                | Self::CheckMemory { .. }
                | Self::ThunkMemory { .. }
                | Self::AwaitMemory { .. }
                | Self::DiskSpace
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepAbort {
    pub reason: AbortReason,
    /// The log of the step or of the compiler. It may be empty.
    pub diagnostic: String,
}

impl From<AbortReason> for StepAbort {
    fn from(reason: AbortReason) -> Self {
        Self { reason, diagnostic: String::new() }
    }
}

/// Why one worker did not execute a step. Another worker, or a later attempt, may succeed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RetryReason {
    /// The execution, or the evaluation of its thunks, was cancelled.
    Cancelled,
    /// The machine failed, as in an allocation or a write to a file.
    MachineError,
    /// Another tenant has reserved the worker's memory.
    MemoryContention,
    /// The worker keeps losing the objects that it fetches for the step.
    RepeatedFetches,
    /// With the compiler's log.
    CompilerFailure(String),
    /// The step asked for more than the worker has for all its steps.
    Memory { required_bytes: u64 },
    /// The worker has no space for a result of at least `required_bytes`.
    DiskSpace { required_bytes: u64, shortage: DiskShortage },
}
