//! Formats the errors of steps for clients.

use hashfold_model::{Limit, abbreviate_diagnostic};
use hashfold_scheduler::StepError;
use std::{borrow::Cow, fmt::Display};

/// Starts the error of each output that the budget withholds.
pub const BUDGET_STOP_PREFIX: &str = "the job stopped at its budget";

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

pub(crate) fn describe_budget_stop(budget: Option<u64>) -> String {
    format!("{BUDGET_STOP_PREFIX} of {} credits", budget.unwrap_or_default())
}

/// Splits the description of `error` into its summary and the step's log, which may be empty.
pub(crate) fn split_step_error(error: &StepError) -> (Cow<'_, str>, &str) {
    match error {
        StepError::Failure { failure, diagnostic } => (failure.to_string().into(), diagnostic),
        StepError::Aborted(message) => {
            let parts = message.split_once(": ");
            let parts = parts.filter(|_| message.starts_with(Limit::MESSAGE_PREFIX));
            let (summary, log) = parts.unwrap_or((message, ""));
            (summary.into(), log)
        }
        StepError::DeterminismFault => (FAULT_MESSAGE.into(), ""),
    }
}
