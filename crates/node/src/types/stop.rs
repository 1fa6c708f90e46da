//! The ways in which an execution or a nested run ends without an outcome.

use hashfold_model::Hash;
use hashfold_scheduler::{AbortReason, RetryReason, StepAbort};

/// Why a step ends here without an outcome.
#[derive(Clone, Debug)]
pub(crate) enum Stop {
    Aborted(StepAbort),
    Faulted,
    Missing(Hash),
    Unable(RetryReason),
    TimedOut,
}

impl From<AbortReason> for Stop {
    fn from(reason: AbortReason) -> Self {
        Self::Aborted(reason.into())
    }
}

impl Stop {
    /// Whether the step may be aborted without another execution.
    pub fn may_be_final(&self) -> bool {
        matches!(
            self,
            Self::Aborted(_)
                | Self::Unable(RetryReason::Memory { .. } | RetryReason::DiskSpace { .. })
        )
    }
}
