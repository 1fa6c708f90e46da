//! Formats the errors of steps for clients.

use hashfold_model::abbreviate_diagnostic;
use hashfold_scheduler::StepError;
use std::{borrow::Cow, fmt::Display};

pub(crate) const FAULT_MESSAGE: &str = "executions disagreed; `hashfold faults` lists the evidence";

pub(crate) fn append_diagnostic(summary: impl Display, diagnostic: &str) -> String {
    match diagnostic.trim_end() {
        "" => summary.to_string(),
        diagnostic => format!("{summary}: {}", abbreviate_diagnostic(diagnostic)),
    }
}

pub(crate) fn describe_step_error(error: &StepError) -> String {
    let (summary, log) = split_step_error(error);
    append_diagnostic(summary, log)
}

/// Splits the description of `error` into its summary and the step's log, which may be empty.
pub(crate) fn split_step_error(error: &StepError) -> (Cow<'_, str>, &str) {
    match error {
        StepError::Failure { failure, diagnostic } => (failure.to_string().into(), diagnostic),
        StepError::Aborted(abort) => (abort.reason.to_string().into(), &abort.diagnostic),
        StepError::DeterminismFault => (FAULT_MESSAGE.into(), ""),
    }
}
