//! What clients learn about jobs. A `JobReport` is stored, so its layout is versioned.

use super::FailureKinds;
use bytes::Bytes;
use hashfold_control::{ControlError, EndState, JobEntry, JobSpec, JobTotals, Rejection};
pub use hashfold_model::{Answer, AnswerStatus};
use hashfold_model::{Hash, JobId, NodeIndex, TenantId, wire};
use hashfold_replication::QuotaError;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const SETTINGS_FORMAT_VERSION: u8 = 4;
pub(crate) const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum JobError {
    #[error("invalid graph: {0}")]
    InvalidGraph(String),
    #[error("{} objects that the graph names are not stored", .0.len())]
    UnknownObjects(Vec<Hash>),
    #[error("not found")]
    NotFound,
    #[error("the job identifier is already used for another graph, or with other options")]
    Conflict,
    #[error("{0}")]
    OverQuota(String),
    #[error("the cluster is overloaded; retry after {retry_after:?}")]
    Overloaded { retry_after: Duration },
    #[error("{0}")]
    Unavailable(String),
    /// Data that the request needs has no copy left, so a retry cannot succeed.
    #[error("{0}")]
    Lost(String),
    /// The request alone exceeds a limit or a quota, so a retry cannot succeed.
    #[error("{0}")]
    TooLarge(String),
    #[error("{0}")]
    StorageQuotaExceeded(String),
    #[error("job {0} was released or has expired")]
    Released(JobId),
    #[error("job {0} has not finished; wait for it or cancel it first")]
    Unfinished(JobId),
}

impl From<QuotaError> for JobError {
    fn from(error: QuotaError) -> Self {
        match error {
            QuotaError::Exceeded { .. } => Self::StorageQuotaExceeded(error.to_string()),
            QuotaError::Unavailable => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<ControlError> for JobError {
    fn from(error: ControlError) -> Self {
        match error {
            ControlError::Rejected(Rejection::JobConflict(_)) => Self::Conflict,
            ControlError::Rejected(Rejection::UnknownJob(_)) => Self::NotFound,
            ControlError::Rejected(
                rejection
                @ (Rejection::QuotaExceeded { .. } | Rejection::TooManyQueuedSteps { .. }),
            ) => Self::OverQuota(rejection.to_string()),
            ControlError::Rejected(Rejection::TooManyJobs) => {
                Self::Overloaded { retry_after: RETRY_AFTER }
            }
            error => Self::Unavailable(error.to_string()),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobOptions {
    /// Every step runs on two nodes before anything is returned.
    pub execute_twice: bool,
    /// The job stops once its price exceeds this, and is charged no more.
    pub budget: Option<u64>,
    /// Set only by the node, for the evaluation of an earlier step. No storage quota refuses it.
    pub is_evaluation: bool,
    /// The job is accepted before it finishes, so that its results outlast a minority too.
    pub requires_acceptance: bool,
    /// The job is released no sooner than this long after it finishes.
    pub expire_after_ms: Option<u64>,
    /// Set only by the node. The job evaluates a step of this one, and is released with it.
    pub parent: Option<JobId>,
    /// The submitter's name for the job. It affects no result.
    pub label: Option<String>,
    /// Set only by the node. The job's inputs were granted after the removals through this epoch.
    pub removal_epoch: u64,
    /// The ID that the submitter chose, if another job had it and this one got a derived ID.
    pub requested_id: Option<JobId>,
}

impl JobOptions {
    /// The ID by which the job's tenant knows it.
    pub fn get_requested_id(entry: &JobEntry) -> JobId {
        JobSettings::from_entry(entry).options.requested_id.unwrap_or(entry.id)
    }

    /// Whether a job with these options does what a repeated submission with `requested` asks for.
    pub(crate) fn satisfies_request(&self, requested: &Self) -> bool {
        let get_lifetime_ms = |options: &Self| options.expire_after_ms.unwrap_or(u64::MAX);
        (self.execute_twice || !requested.execute_twice)
            && (requested.budget.is_none() || requested.budget == self.budget)
            && get_lifetime_ms(self) >= get_lifetime_ms(requested)
            && self.requested_id == requested.requested_id
    }
}

/// The contents of `JobSpec::options`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct JobSettings {
    pub options: JobOptions,
    pub step_count: u64,
}

impl JobSettings {
    pub fn encode(&self, queued_step_count: u64) -> Vec<u8> {
        let settings = wire::encode_versioned(SETTINGS_FORMAT_VERSION, self);
        JobSpec::encode_options(queued_step_count, &settings)
    }

    /// Whether the job started in store format 1, whose deletions left no tombstones.
    pub fn precedes_tombstones(entry: &JobEntry) -> bool {
        entry.spec.options.first() == Some(&2)
    }

    pub fn from_entry(entry: &JobEntry) -> Self {
        Self::from_spec(entry.id, &entry.spec)
    }

    pub fn from_spec(job: JobId, spec: &JobSpec) -> Self {
        let convert_version_2 =
            |(execute_twice, budget, is_evaluation, requires_acceptance, step_count)| {
                let options = JobOptions {
                    execute_twice,
                    budget,
                    is_evaluation,
                    requires_acceptance,
                    ..JobOptions::default()
                };
                Self { options, step_count }
            };
        let convert_version_3 = |(
            (execute_twice, budget, is_evaluation, requires_acceptance),
            (expire_after_ms, parent, label, removal_epoch),
            step_count,
        )| {
            let flags = (execute_twice, budget, is_evaluation, requires_acceptance, step_count);
            let Self { options, .. } = convert_version_2(flags);
            let options = JobOptions { expire_after_ms, parent, label, removal_epoch, ..options };
            Self { options, step_count }
        };
        let (_, bytes) = spec.decode_options();
        wire::decode_versioned(SETTINGS_FORMAT_VERSION, bytes)
            .or_else(|_| wire::decode_versioned(3, bytes).map(convert_version_3))
            .or_else(|_| wire::decode_versioned(2, bytes).map(convert_version_2))
            // Defaults would drop the job's budget and its checks.
            .unwrap_or_else(|error| panic!("the settings of job {job} are invalid: {error}"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    /// Started, but not yet accepted.
    Pending,
    Running,
    Succeeded,
    Failed,
    Cancelled,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobStatus {
    pub job: JobId,
    pub tenant: TenantId,
    pub label: Option<String>,
    pub state: JobState,
    pub totals: JobTotals,
    pub finished_step_count: u64,
    pub waiting_for: Option<String>,
    pub coordinator: NodeIndex,
    pub submitted_at_ms: u64,
    pub finished_at_ms: Option<u64>,
}

impl JobStatus {
    /// The status that the control log holds, without a running job's progress.
    pub fn from_entry(entry: &JobEntry) -> Self {
        let state = match &entry.end {
            None if entry.coverage.is_none() => JobState::Pending,
            None => JobState::Running,
            Some(end) => match end.state {
                EndState::Succeeded => JobState::Succeeded,
                EndState::Failed => JobState::Failed,
                EndState::Cancelled => JobState::Cancelled,
            },
        };
        let JobSettings { options, step_count } = JobSettings::from_entry(entry);
        let initial_totals = JobTotals { step_count, ..JobTotals::default() };
        Self {
            job: entry.id,
            tenant: entry.spec.tenant,
            label: options.label,
            state,
            totals: entry.end.as_ref().map_or(initial_totals, |end| end.totals),
            finished_step_count: if state == JobState::Succeeded { step_count } else { 0 },
            waiting_for: None,
            coordinator: entry.coordinator,
            submitted_at_ms: entry.spec.submitted_at_ms,
            finished_at_ms: entry.end.as_ref().map(|end| end.finished_at_ms),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcedureUsage {
    /// The module's hash in hexadecimal, or its first 16 digits if it was chosen at run time.
    pub procedure: String,
    pub execution_count: u64,
    pub fuel: u64,
    pub input_bytes: u64,
    pub output_bytes: u64,
    pub price: u64,
}

/// Totals over all workers since the job was submitted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TimelineSample {
    pub elapsed_us: u64,
    pub executing_us: u64,
    pub waiting_us: u64,
    pub finished_step_count: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NodeTotals {
    pub node: NodeIndex,
    pub slot_count: u32,
    pub execution_count: u64,
    pub executing_us: u64,
    pub waiting_us: u64,
    pub transferred_bytes: u64,
}

/// Where a job's slot time went. Time that is neither executing nor waiting for data is idle.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    pub slot_count: u64,
    /// From the arrival of the description until the first assignment.
    pub planning_us: u64,
    pub duration_us: u64,
    pub samples: Vec<TimelineSample>,
    pub nodes: Vec<NodeTotals>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobReport {
    pub status: JobStatus,
    /// Empty for a cancelled job.
    pub outputs: Vec<Answer>,
    pub failure_kinds: FailureKinds,
    pub usage: Vec<ProcedureUsage>,
    pub timeline: Timeline,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Estimate {
    /// For each step, whether the tenant's earlier jobs make executing it unnecessary.
    pub answered: Vec<bool>,
    /// The mean price of each procedure in the tenant's recent jobs, summed over the other steps.
    pub estimated_price: u64,
    /// Steps whose procedure has no recent price. They count as the minimum price.
    pub unpriced_step_count: u64,
}

/// A graph as a delta from the graph of an earlier job.
#[derive(Clone, Serialize, Deserialize)]
pub struct GraphChanges {
    pub base: JobId,
    /// In the encoding of `GraphDelta::encode`.
    pub delta: Bytes,
    /// Bounds the encoding of the new graph, which a series of deltas could otherwise grow at will.
    pub max_description_bytes: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LiveStatus {
    pub totals: JobTotals,
    pub finished_step_count: u64,
    pub waiting_for: Option<String>,
    pub timeline: Timeline,
}
