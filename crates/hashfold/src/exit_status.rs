//! The process's exit statuses.

/// Ordered by precedence: a command with several results exits with the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ExitStatus {
    Success = 0,
    StepFailed = 1,
    InvalidInput = 2,
    DeterminismFault = 3,
    /// Safe to retry. Attach it to an error with `.context(ExitStatus::Unavailable)`.
    Unavailable = 4,
}

impl ExitStatus {
    /// The status attached to `error` as context, or else `InvalidInput`.
    pub fn from_error(error: &anyhow::Error) -> Self {
        error.downcast_ref().copied().unwrap_or(Self::InvalidInput)
    }
}

impl std::fmt::Display for ExitStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Success => "success",
            Self::StepFailed => "a step failed",
            Self::InvalidInput => "invalid input",
            Self::DeterminismFault => "determinism fault",
            Self::Unavailable => "unavailable",
        })
    }
}
