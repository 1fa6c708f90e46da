//! The process's exit statuses.

use hashfold_client::ClientError;
use hashfold_client::api::{Answer, AnswerStatus, ErrorCode};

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
    /// The status attached to `error` as context, or else the one that its cause implies.
    pub fn from_error(error: &anyhow::Error) -> Self {
        let default = match error.downcast_ref::<ClientError>() {
            Some(cause) if cause.is_retryable() => Self::Unavailable,
            Some(cause) if cause.get_code() == Some(ErrorCode::DeterminismFault) => {
                Self::DeterminismFault
            }
            _ => Self::InvalidInput,
        };
        error.downcast_ref().copied().unwrap_or(default)
    }

    pub fn from_answers(answers: &[Answer]) -> Self {
        let statuses = answers.iter().map(|answer| match answer.status {
            AnswerStatus::Ok(_) | AnswerStatus::NotFound => Self::Success,
            AnswerStatus::Failed(_) => Self::StepFailed,
            AnswerStatus::DeterminismFault(_) | AnswerStatus::Unconfirmed => Self::DeterminismFault,
        });
        statuses.max().unwrap_or(Self::Success)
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
