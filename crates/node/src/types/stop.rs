//! The ways in which an execution or a nested run ends without an outcome.

use hashfold_model::{Hash, NodeIndex};

/// Why a step ends here without an outcome.
#[derive(Clone, Debug)]
pub(crate) enum Stop {
    Aborted(String),
    Faulted,
    Missing(Hash),
    Unable,
    CompilerFailure(String),
    ExceedsMemory { larger_worker: NodeIndex, message: String },
    DiskFull,
    TimedOut,
}
