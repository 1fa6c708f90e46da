//! The calls between the nodes that evaluate awaited thunks and their job's registry of awaits.

use hashfold_model::{Hash, Outcome};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The thunks that an evaluation has confirmed by a second execution.
pub type CheckedOutcomes = Arc<Vec<(Hash, Outcome)>>;

/// Registers the sender's evaluation under `key`, or waits for the one that has that key.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RegisterAwait {
    pub key: Hash,
    /// The innermost registered evaluation that encloses the sender's.
    pub parent_key: Option<Hash>,
    pub serial: u64,
}
define_rpc!(RegisterAwait, 450, AwaitStatus);

#[derive(Serialize, Deserialize)]
pub enum AwaitStatus {
    Registered,
    /// Another evaluation still has the key, so the sender repeats its request.
    Running,
    Ended(CheckedOutcomes),
    /// The other evaluation waits for the sender's.
    Cyclic,
    /// The sender is marked down, so its evaluation may never proceed.
    SenderDown,
}

/// Registers the sender's evaluation with the steps that it will execute, unless others have some.
/// A sender that is marked down gets `None`.
#[derive(Clone, Serialize, Deserialize)]
pub struct RegisterSteps {
    pub evaluation: RegisterAwait,
    /// Only the evaluations with the same scope share steps.
    pub scope: u64,
    /// The prefixes of their computation hashes.
    pub steps: Vec<u64>,
    /// Whether the registry waits for those others to end before it replies.
    pub may_wait: bool,
}
define_rpc!(RegisterSteps, 455, Option<StepsStatus>);

#[derive(Serialize, Deserialize)]
pub struct StepsStatus {
    /// `None` once they are registered. Otherwise, the steps that no ended evaluation had.
    pub remaining_steps: Option<Vec<u64>>,
    /// Of the steps that ended evaluations had.
    pub checked_outcomes: Vec<(Hash, Outcome)>,
}

/// If it is lost, the registry learns of the end from [`FindEndedAwaits`].
#[derive(Serialize, Deserialize)]
pub struct EndAwait {
    pub key: Hash,
    pub serial: u64,
    pub checked_outcomes: CheckedOutcomes,
}
define_rpc!(EndAwait, 451, ());

/// Ends all waits for the evaluation with this key, and for those that enclose it.
#[derive(Serialize, Deserialize)]
pub struct UnregisterAwaits(pub Hash);
define_rpc!(UnregisterAwaits, 452, ());

/// The reply has those of the serials whose evaluations have ended.
#[derive(Serialize, Deserialize)]
pub struct FindEndedAwaits(pub Vec<u64>);
define_rpc!(FindEndedAwaits, 453, Vec<u64>);
