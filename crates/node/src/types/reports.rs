//! The stored format of a job's report.

use super::{Answer, AnswerStatus, JobError, NodeTotals, ProcedureUsage, Timeline, TimelineSample};
use hashfold_model::wire::{self, DecodeError};
use hashfold_model::{Hash, JobId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const REPORT_FORMAT_VERSION: u8 = 3;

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
    /// Only a cancelled job has it, since that has no outputs.
    pub step_failure: Option<String>,
    /// An earlier run of the job was abandoned.
    pub is_from_later_run: bool,
    /// The job has failed without outputs, because its description had no copy left.
    pub is_description_lost: bool,
    /// It has format version 1. The reviews of those releases did not disclose a failed output's fault.
    #[serde(skip)]
    pub precedes_disclosures: bool,
}

impl StoredReport {
    /// Fails with `Lost` if the report has no outputs because the description of `job` was lost.
    pub fn check_description(&self, job: JobId) -> Result<(), JobError> {
        match self.is_description_lost {
            true => Err(JobError::from_lost_description(job)),
            false => Ok(()),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        wire::encode_versioned(REPORT_FORMAT_VERSION, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.first() {
            Some(1) => wire::decode_versioned(1, bytes).map(migrate_version_1),
            Some(2) => wire::decode_versioned(2, bytes).map(migrate_version_2),
            _ => wire::decode_versioned(REPORT_FORMAT_VERSION, bytes),
        }
    }
}

/// The fields of a [`Timeline`], of its samples and of its nodes, without `queued_us`.
type TimelineVersion1 = (u64, u64, u64, Vec<[u64; 4]>, Vec<(u32, u32, [u64; 4])>);

fn migrate_timeline(
    (slot_count, planning_us, duration_us, samples, nodes): TimelineVersion1,
) -> Timeline {
    let migrate_sample = |[elapsed_us, executing_us, waiting_us, finished_step_count]: [u64; 4]| {
        TimelineSample { elapsed_us, executing_us, waiting_us, queued_us: 0, finished_step_count }
    };
    let migrate_totals = |(node, slot_count, totals): (u32, u32, [u64; 4])| {
        let [execution_count, executing_us, waiting_us, transferred_bytes] = totals;
        NodeTotals {
            node,
            slot_count,
            execution_count,
            executing_us,
            waiting_us,
            queued_us: 0,
            transferred_bytes,
        }
    };
    let samples = samples.into_iter().map(migrate_sample).collect();
    let nodes = nodes.into_iter().map(migrate_totals).collect();
    Timeline { slot_count, planning_us, duration_us, unknown_us: 0, samples, nodes }
}

/// Version 1 has only messages. The patterns are those of its releases, and must never change.
fn migrate_version_1(
    (usage, timeline, outputs): (Vec<ProcedureUsage>, TimelineVersion1, Vec<Answer>),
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
    let timeline = migrate_timeline(timeline);
    StoredReport {
        usage,
        timeline,
        outputs,
        failure_kinds,
        step_failure: None,
        is_from_later_run: false,
        is_description_lost: false,
        precedes_disclosures: true,
    }
}

type ReportVersion2 = (Vec<ProcedureUsage>, TimelineVersion1, Vec<Answer>, FailureKinds, bool);

fn migrate_version_2(
    (usage, timeline, outputs, failure_kinds, is_from_later_run): ReportVersion2,
) -> StoredReport {
    let timeline = migrate_timeline(timeline);
    StoredReport {
        usage,
        timeline,
        outputs,
        failure_kinds,
        is_from_later_run,
        ..Default::default()
    }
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
    fn version_2_keeps_its_timeline_and_failures() {
        let timeline = [1, 2, 3, 1, 4, 5, 6, 7, 1, 8, 9, 10, 11, 12, 13];
        let bytes = [&[2, 0][..], &timeline, &[0, 1, 32], &[7; 32], &[0, 1]].concat();
        let report = StoredReport::decode(&bytes).unwrap();
        let Timeline { duration_us, samples, nodes, .. } = &report.timeline;
        assert_eq!((*duration_us, samples[0].finished_step_count), (3, 7));
        assert_eq!((nodes[0].waiting_us, nodes[0].transferred_bytes), (12, 13));
        assert_eq!(report.failure_kinds, [(Hash([7; 32]), FailureKind::BudgetExhausted)].into());
        assert!(report.is_from_later_run && !report.precedes_disclosures);
    }

    #[test]
    fn version_1_gets_the_kind_of_each_failure_and_the_current_version_keeps_it() {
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
