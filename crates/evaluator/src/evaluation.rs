//! What the evaluator reports.

use hashfold_model::{Abort, Failure, Handle, Hash, Outcome, Usage, Value};

/// The evaluation of one thunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evaluation {
    /// The value, after all tail calls.
    pub result: Result<Handle, EvaluationError>,
    /// `None` if an argument has no value.
    pub resolved_key: Option<Hash>,
    /// The values that `resolved_key` covers.
    pub arguments: Vec<Value>,
    /// The thunk that the procedure returned, if any.
    pub tail_call: Option<Hash>,
    /// The usage of the resolved application alone, also if it was a memo hit.
    pub usage: Usage,
}

impl Evaluation {
    /// What a memo table records for the thunk. `None` after an abort or an argument's failure.
    pub fn get_outcome(&self) -> Option<Outcome> {
        match &self.result {
            Ok(handle) => Some(Outcome::Value(*handle)),
            Err(error) => {
                error.get_failure().filter(|_| !error.is_in_argument).map(Outcome::Failure)
            }
        }
    }
}

impl From<EvaluationError> for Evaluation {
    fn from(error: EvaluationError) -> Self {
        let (resolved_key, arguments, tail_call, usage) = Default::default();
        Self { result: Err(error), resolved_key, arguments, tail_call, usage }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    /// Deterministic, and memoized.
    #[error("{0}")]
    Failure(Failure),
    #[error(transparent)]
    Abort(#[from] Abort),
    #[error("object {0} is unknown")]
    UnknownObject(Hash),
    #[error("{0} is a thunk that is used as an object, or an object that is used as a thunk")]
    WrongKind(Hash),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("computation {computation}: {cause}{}{diagnostic}", if diagnostic.is_empty() { "" } else { "\n" })]
pub struct EvaluationError {
    /// The thunk in which the error arose.
    pub computation: Hash,
    pub cause: Cause,
    /// As in [`hashfold_model::Execution::diagnostic`].
    pub diagnostic: String,
    /// Whether the error reached the reporting thunk through an argument.
    pub is_in_argument: bool,
}

impl EvaluationError {
    pub(crate) fn new(computation: Hash, cause: impl Into<Cause>) -> Self {
        Self { computation, cause: cause.into(), diagnostic: String::new(), is_in_argument: false }
    }

    pub fn get_failure(&self) -> Option<Failure> {
        match self.cause {
            Cause::Failure(failure) => Some(failure),
            _ => None,
        }
    }
}

/// Totals since the evaluator was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// The distinct resolved applications that ran to an outcome or a tail call.
    pub execution_count: u64,
    /// The executions that were discarded at an await, and started again later.
    pub replay_count: u64,
    /// The sum of the prices of the executions in `execution_count`.
    pub price: u64,
}
