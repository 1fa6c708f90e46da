//! What a client learns about one computation. Stored reports and the binary API share this layout.

use crate::{Handle, Hash};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AnswerStatus {
    Ok(Handle),
    Failed(String),
    DeterminismFault(String),
    NotFound,
    /// An outcome was returned before a determinism fault, and nothing has confirmed it since.
    Unconfirmed,
}

/// The explanation of [`AnswerStatus::Unconfirmed`].
pub const UNCONFIRMED_MESSAGE: &str = "the result precedes a determinism fault, and no job has \
    confirmed it since; run its graph again";

/// The result of one output or query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub name: Option<String>,
    pub computation: Hash,
    pub status: AnswerStatus,
}

impl Answer {
    pub fn get_result(&self) -> Option<Handle> {
        match self.status {
            AnswerStatus::Ok(handle) => Some(handle),
            _ => None,
        }
    }
}
