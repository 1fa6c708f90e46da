//! What clients learn about jobs. A `JobReport` is stored, so its layout is versioned.

use super::FailureKinds;
use bytes::Bytes;
use hashfold_control::{
    ControlError, EndState, JobEntry, JobSpec, JobTotals, Rejection, SpecOptions,
};
pub use hashfold_model::{Answer, AnswerStatus, JobState};
use hashfold_model::{Hash, JobId, NodeIndex, Priority, TenantId, wire};
use hashfold_replication::QuotaError;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const SETTINGS_FORMAT_VERSION: u8 = 5;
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
    #[error("{0}")]
    MonthlyLimitReached(String),
    #[error("job {0} was released or has expired")]
    Released(JobId),
    #[error("job {0} has not finished; wait for it or cancel it first")]
    Unfinished(JobId),
    /// The current state of a ref or a share does not allow the request.
    #[error("{0}")]
    Refused(String),
}

impl JobError {
    pub(crate) fn from_lost_description(job: JobId) -> Self {
        Self::Lost(format!("the graph of job {job} is lost; run it again"))
    }
}

impl From<QuotaError> for JobError {
    fn from(error: QuotaError) -> Self {
        match error {
            QuotaError::Exceeded { .. } => Self::StorageQuotaExceeded(error.to_string()),
            QuotaError::Reserved { .. } => Self::OverQuota(error.to_string()),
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
                rejection @ (Rejection::QuotaExceeded { .. }
                | Rejection::TooManyQueuedSteps { .. }
                | Rejection::MonthlyCreditsReserved),
            ) => Self::OverQuota(rejection.to_string()),
            ControlError::Rejected(rejection @ Rejection::MonthlyLimitReached { .. }) => {
                Self::MonthlyLimitReached(rejection.to_string())
            }
            ControlError::Rejected(rejection @ Rejection::LimitReached { .. }) => {
                Self::TooLarge(rejection.to_string())
            }
            ControlError::Rejected(rejection @ Rejection::StaleDivergence) => {
                Self::Refused(rejection.to_string())
            }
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
    /// Set only by the node, for the evaluation of an earlier step. No quota refuses it.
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
    pub priority: Priority,
    /// A tree that the job retains, such as its script. It affects no result.
    pub attachments: Option<Hash>,
    /// Set only by the node. Some steps were free through a share, so no later job may inherit them.
    pub has_shared_steps: bool,
    /// Set only by the node. `budget` is what the tenant's monthly limit left for the job.
    pub has_monthly_budget: bool,
    /// Set only by the node. The job evaluates shared steps for a recipient, so its tenant pays nothing.
    pub is_free: bool,
}

impl JobOptions {
    /// The ID by which the job's tenant knows it.
    pub fn get_requested_id(entry: &JobEntry) -> JobId {
        JobSettings::from_entry(entry).options.requested_id.unwrap_or(entry.id)
    }

    /// An evaluation without a budget reserves nothing: its outputs are published, and so free,
    /// or its tenant had no monthly limit.
    pub(crate) fn get_reserved_credits(&self) -> Option<u64> {
        self.budget.or(self.is_evaluation.then_some(0))
    }

    /// Whether a job with these options does what a repeated submission with `requested` asks for.
    pub(crate) fn satisfies_request(&self, requested: &Self) -> bool {
        let get_lifetime_ms = |options: &Self| options.expire_after_ms.unwrap_or(u64::MAX);
        (self.execute_twice || !requested.execute_twice)
            && (requested.budget.is_none()
                || requested.has_monthly_budget
                || requested.budget == self.budget)
            && get_lifetime_ms(self) >= get_lifetime_ms(requested)
            && (requested.attachments.is_none() || requested.attachments == self.attachments)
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
        let settings = &wire::encode_versioned(SETTINGS_FORMAT_VERSION, self);
        let options = SpecOptions {
            queued_step_count: Some(queued_step_count),
            reserved_credits: self.options.get_reserved_credits(),
            is_exempt_from_quotas: self.options.is_evaluation,
            settings,
        };
        options.encode()
    }

    /// `spec` with these settings.
    pub fn update_spec(&self, spec: &JobSpec) -> JobSpec {
        let options = self.encode(spec.decode_options().queued_step_count.unwrap_or_default());
        JobSpec { options: options.into(), ..spec.clone() }
    }

    /// Whether the job started in store format 1, whose deletions left no tombstones.
    pub fn precedes_tombstones(entry: &JobEntry) -> bool {
        entry.spec.options.first() == Some(&2)
    }

    pub fn from_entry(entry: &JobEntry) -> Self {
        Self::from_spec(entry.id, &entry.spec)
    }

    /// Settings that [`Self::decode`] refuses read as those of a job that never expires, and that no
    /// other job may inherit from.
    pub fn from_spec(job: JobId, spec: &JobSpec) -> Self {
        Self::decode(job, spec).unwrap_or_else(|_| {
            let options =
                JobOptions { execute_twice: true, has_shared_steps: true, ..JobOptions::default() };
            Self { options, step_count: 0 }
        })
    }

    /// For whatever runs the job or removes its data. Defaults would drop its budget and attachments.
    pub fn decode(job: JobId, spec: &JobSpec) -> Result<Self, JobError> {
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
        let convert_version_4 = |(flags, lifetime, requested_id, step_count)| {
            let Self { options, .. } = convert_version_3((flags, lifetime, step_count));
            Self { options: JobOptions { requested_id, ..options }, step_count }
        };
        let bytes = spec.decode_options().settings;
        wire::decode_versioned(SETTINGS_FORMAT_VERSION, bytes)
            .or_else(|_| wire::decode_versioned(4, bytes).map(convert_version_4))
            .or_else(|_| wire::decode_versioned(3, bytes).map(convert_version_3))
            .or_else(|_| wire::decode_versioned(2, bytes).map(convert_version_2))
            .map_err(|_| {
                JobError::Unavailable(format!(
                    "this release cannot decode the settings of job {job}"
                ))
            })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobStatus {
    pub job: JobId,
    pub tenant: TenantId,
    pub label: Option<String>,
    pub priority: Priority,
    pub attachments: Option<Hash>,
    pub state: JobState,
    /// The control log has the job's coverage.
    pub is_accepted: bool,
    pub totals: JobTotals,
    pub finished_step_count: u64,
    pub waiting_for: Option<String>,
    /// The error of a step that has failed in a running job.
    pub step_failure: Option<String>,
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
            priority: options.priority,
            attachments: options.attachments,
            state,
            is_accepted: entry.coverage.is_some(),
            totals: entry.end.as_ref().map_or(initial_totals, |end| end.totals),
            finished_step_count: if state == JobState::Succeeded { step_count } else { 0 },
            waiting_for: None,
            step_failure: None,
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
    pub queued_us: u64,
    pub finished_step_count: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NodeTotals {
    pub node: NodeIndex,
    pub slot_count: u32,
    pub execution_count: u64,
    pub executing_us: u64,
    pub waiting_us: u64,
    pub queued_us: u64,
    pub transferred_bytes: u64,
}

/// Where a job's slot time went. Time that is not executing, waiting for data or queued behind other
/// jobs is idle.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    pub slot_count: u64,
    /// From the arrival of the description until the first assignment.
    pub planning_us: u64,
    pub duration_us: u64,
    /// The length of the first part, whose samples were lost with every node that had a copy.
    pub unknown_us: u64,
    pub samples: Vec<TimelineSample>,
    pub nodes: Vec<NodeTotals>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobReport {
    pub status: JobStatus,
    /// Empty for a cancelled job.
    pub outputs: Vec<Answer>,
    pub failure_kinds: FailureKinds,
    /// The error of a step that failed before the job was cancelled.
    pub step_failure: Option<String>,
    pub usage: Vec<ProcedureUsage>,
    pub timeline: Timeline,
}

#[derive(Clone, Debug)]
pub struct Estimate {
    /// For each step, whether the tenant's earlier jobs make executing it unnecessary.
    pub answered: Vec<bool>,
    /// For the other steps.
    pub prediction: hashfold_estimate::Prediction,
    /// The graph's objects that the tenant has not stored.
    pub missing_objects: Vec<Hash>,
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
    pub step_failure: Option<String>,
    pub timeline: Timeline,
}
