//! The stored format of a job's report.

use super::{Answer, AnswerStatus, ProcedureUsage, Timeline};
use hashfold_model::Hash;
use hashfold_model::wire::{self, DecodeError};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const REPORT_FORMAT_VERSION: u8 = 2;

/// Why an output of a job has [`AnswerStatus::Failed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureKind {
    BudgetExhausted,
    /// The output's own step failed or was aborted.
    OwnStep {
        is_object_lost: bool,
    },
    /// A step that the output depends on failed or was aborted.
    Ancestor {
        is_object_lost: bool,
    },
}

impl FailureKind {
    pub(crate) fn is_object_lost(self) -> bool {
        match self {
            Self::BudgetExhausted => false,
            Self::OwnStep { is_object_lost } | Self::Ancestor { is_object_lost } => is_object_lost,
        }
    }
}

/// By computation hash. A report that was lost and rebuilt has no entries.
pub type FailureKinds = BTreeMap<Hash, FailureKind>;

/// The part of a report that the control log does not hold.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredReport {
    pub usage: Vec<ProcedureUsage>,
    pub timeline: Timeline,
    pub outputs: Vec<Answer>,
    pub failure_kinds: FailureKinds,
    /// An earlier run of the job was abandoned.
    pub is_from_later_run: bool,
}

impl StoredReport {
    pub fn encode(&self) -> Vec<u8> {
        wire::encode_versioned(REPORT_FORMAT_VERSION, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.first() {
            Some(1) => wire::decode_versioned(1, bytes).map(migrate_version_1),
            _ => wire::decode_versioned(REPORT_FORMAT_VERSION, bytes),
        }
    }
}

/// Version 1 has only messages. The patterns are those of its releases, and must never change.
fn migrate_version_1(
    (usage, timeline, outputs): (Vec<ProcedureUsage>, Timeline, Vec<Answer>),
) -> StoredReport {
    let classify_failure = |answer: &Answer| {
        let AnswerStatus::Failed(message) = &answer.status else { return None };
        let is_object_lost = message.ends_with("has no copy left; upload it again");
        let kind = if message.starts_with("the job stopped at its budget") {
            FailureKind::BudgetExhausted
        } else if message.starts_with("step ") {
            FailureKind::OwnStep { is_object_lost }
        } else {
            FailureKind::Ancestor { is_object_lost }
        };
        Some((answer.computation, kind))
    };
    let failure_kinds = outputs.iter().filter_map(classify_failure).collect();
    StoredReport { usage, timeline, outputs, failure_kinds, is_from_later_run: false }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A report of version 1 with no usage, an empty timeline, and one unnamed failed output.
    fn encode_version_1(message: &str) -> Vec<u8> {
        let header = [1, 0, 0, 0, 0, 0, 0, 1, 0, 32];
        [&header[..], &[7; 32], &[1, message.len() as u8], message.as_bytes()].concat()
    }

    #[test]
    fn version_1_gets_the_kind_of_each_failure_and_version_2_keeps_it() {
        use FailureKind::*;
        for (message, expected_kind) in [
            ("the job stopped at its budget of 5 credits", BudgetExhausted),
            ("step 07 failed: exit status 3", OwnStep { is_object_lost: false }),
            (
                "step 07 failed: object 08 has no copy left; upload it again",
                OwnStep { is_object_lost: true },
            ),
            (
                "an input is missing because step 06 failed: object 08 has no copy left; upload it again",
                Ancestor { is_object_lost: true },
            ),
        ] {
            let migrated = StoredReport::decode(&encode_version_1(message)).unwrap();
            let report = StoredReport::decode(&migrated.encode()).unwrap();
            assert_eq!(report.outputs[0].status, AnswerStatus::Failed(message.into()));
            assert_eq!(report.failure_kinds, [(Hash([7; 32]), expected_kind)].into());
        }
    }
}
