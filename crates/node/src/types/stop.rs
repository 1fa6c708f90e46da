//! The ways in which an execution or a nested run ends without an outcome.

use hashfold_model::{Hash, NodeIndex};
use hashfold_scheduler::{AbortReason, RetryReason, StepAbort};

/// Why a step ends here without an outcome.
#[derive(Clone, Debug)]
pub(crate) enum Stop {
    Aborted(StepAbort),
    Faulted,
    Missing(Hash),
    Unable(RetryReason),
    ExceedsMemory { larger_worker: NodeIndex, reason: AbortReason },
    DiskFull,
    TimedOut,
}

impl From<AbortReason> for Stop {
    fn from(reason: AbortReason) -> Self {
        Self::Aborted(reason.into())
    }
}
