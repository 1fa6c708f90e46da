//! Bodies of the job, lookup and billing routes.

pub use hashfold_model::{Answer, AnswerStatus, JobState, Priority};
use hashfold_model::{Hash, JobId, Kind, NodeIndex};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa::openapi::{Object, ObjectBuilder, Type};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JobOptions {
    /// Executes every step on two nodes before anything is returned.
    pub execute_twice: bool,
    /// The price in credits at which the job stops.
    pub budget: Option<u64>,
    /// Releases the job no sooner than this long after it finishes. The default is never.
    pub expire_after: Option<std::time::Duration>,
    /// A name by which people find the job. It need not be unique.
    pub label: Option<String>,
    pub priority: Priority,
    /// From `Client::store_attachments`.
    pub attachments: Option<Hash>,
}

/// Returns the reason if `label` cannot name a job.
pub fn validate_label(label: &str) -> Result<(), String> {
    const MAX_LABEL_BYTES: usize = 200;
    if label.trim().is_empty() || label.len() > MAX_LABEL_BYTES {
        let length = label.len();
        return Err(format!(
            "label has {length} bytes, expected 1 to {MAX_LABEL_BYTES} that are not all spaces"
        ));
    }
    match label.chars().find(|character| character.is_control()) {
        Some(character) => Err(format!("label contains the control character {character:?}")),
        None => Ok(()),
    }
}

fn create_state_schema() -> Object {
    let names = JobState::ALL.map(JobState::as_str);
    ObjectBuilder::new().schema_type(Type::String).enum_values(Some(names)).build()
}

/// What a request waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Milestone {
    Accepted,
    Finished,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JobStatus {
    #[schema(value_type = String)]
    pub job: JobId,
    #[schema(schema_with = create_state_schema)]
    pub state: JobState,
    /// The job, or all of its outputs, survive the loss of any minority. A job may end without this.
    pub is_accepted: bool,
    /// The number of procedure and select lines.
    pub step_count: u64,
    pub finished_step_count: u64,
    pub execution_count: u64,
    pub memo_hit_count: u64,
    /// Object bytes moved between nodes for the job. They are counted only for the first tenant.
    pub transferred_bytes: u64,
    /// In credits.
    pub price: u64,
    /// Always false: a finished job's price is final.
    pub is_price_provisional: bool,
    #[schema(value_type = u32)]
    pub coordinator: NodeIndex,
    /// Milliseconds since the Unix epoch.
    pub submitted_at_ms: u64,
    /// What blocks an unfinished job.
    pub waiting_for: Option<String>,
    /// The job was released, or has expired.
    pub is_released: bool,
    pub finished_at_ms: Option<u64>,
    pub tenant: String,
    pub label: Option<String>,
    /// `low`, `normal` or `high`.
    #[schema(value_type = String)]
    pub priority: Priority,
    /// The tree of the files that the job carries, such as its script.
    #[schema(value_type = Option<String>)]
    pub attachments: Option<Hash>,
}

/// The JSON form of an [`Answer`].
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AnswerRecord<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<&'a str>,
    #[schema(value_type = String)]
    pub computation: Hash,
    /// `ok`, `failed`, `determinism_fault`, `unconfirmed` or `not_found`.
    pub status: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub result: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub size: Option<u64>,
    /// `blob` or `tree`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub kind: Option<Kind>,
    /// Present unless the status is `ok`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<&'a str>,
}

impl<'a> From<&'a Answer> for AnswerRecord<'a> {
    fn from(answer: &'a Answer) -> Self {
        let (status, error) = match &answer.status {
            AnswerStatus::Ok(_) => ("ok", None),
            AnswerStatus::Failed(error) => ("failed", Some(&**error)),
            AnswerStatus::DeterminismFault(error) => ("determinism_fault", Some(&**error)),
            AnswerStatus::Unconfirmed => ("unconfirmed", Some(hashfold_model::UNCONFIRMED_MESSAGE)),
            AnswerStatus::NotFound => {
                ("not_found", Some("no result of this computation was returned to the tenant"))
            }
        };
        let result = answer.get_result();
        Self {
            name: answer.name.as_deref(),
            computation: answer.computation,
            status,
            result: result.map(|handle| handle.hash),
            size: result.map(|handle| handle.size),
            kind: result.map(|handle| handle.kind),
            error,
        }
    }
}

/// [`JobReportRecord`] is its JSON form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobReport {
    #[serde(with = "super::binary::embedded_json")]
    pub status: JobStatus,
    /// In the order of the graph's labels. Empty until the job is finished.
    pub outputs: Vec<Answer>,
    /// The bytes of the small results that the answering node had in memory, in no order.
    pub small_results: Vec<bytes::Bytes>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct JobReportRecord<'a> {
    #[serde(flatten)]
    pub status: JobStatus,
    /// Empty until the job is finished.
    pub outputs: Vec<AnswerRecord<'a>>,
}

/// A job's bill and failures. Its size does not grow with the number of outputs.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct JobSummary<'a> {
    #[serde(flatten)]
    pub status: JobStatus,
    pub procedures: Vec<ProcedureUsage>,
    /// The outputs that failed or have a determinism fault.
    pub failed_output_count: u64,
    /// Up to 10 of those outputs which are the faults and then one for each distinct error.
    pub failures: Vec<AnswerRecord<'a>>,
    /// The error of one failed step of a running or cancelled job, which has no outputs.
    pub step_failure: Option<String>,
}

/// What a graph would cost if it were submitted now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Estimate {
    pub steps: Vec<StepEstimate>,
    /// In credits, for the steps that would execute. One of unknown cost counts as 1.
    pub estimated_price: u64,
    /// The steps that would execute and whose cost is unknown.
    pub unpriced_step_count: u64,
    /// On an idle cluster, after the upload.
    pub estimated_duration_ms: u64,
    /// The sum of the sizes that the request gave for `missing_objects`.
    pub upload_bytes: u64,
    /// The graph's objects that the tenant has not stored.
    #[schema(value_type = Vec<String>)]
    pub missing_objects: Vec<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StepEstimate {
    pub name: String,
    /// The step would not execute.
    pub is_answered: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WaivedUsage {
    pub execution_count: u64,
    pub price: u64,
}

/// One job's part of the bill.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JobUsage {
    #[serde(flatten)]
    pub status: JobStatus,
    pub procedures: Vec<ProcedureUsage>,
    /// Why `procedures` is incomplete, if it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub procedures_error: Option<String>,
    /// Present if the job was not charged for some executions, since their records were unreachable or lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waived: Option<WaivedUsage>,
    /// As in [`super::ListedJob`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ordinal: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProcedureUsage {
    /// The hash of the module, or its first 16 digits if the module was computed.
    pub procedure: String,
    pub execution_count: u64,
    pub fuel: u64,
    pub input_bytes: u64,
    pub output_bytes: u64,
    pub price: u64,
}

/// A step whose executions disagreed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FaultRecord {
    /// The faulted memo key: a computation hash or a resolved key.
    #[schema(value_type = String)]
    pub computation: Hash,
    /// The conflicting outcomes. None of them is a result.
    pub evidence: Vec<EvidenceRecord>,
    pub engines: Vec<String>,
    /// The tenant's outputs that are the step or depend on it.
    pub affected_outputs: Vec<AffectedOutput>,
    /// Replaces `affected_outputs` if the operator asks for another tenant, whose outputs are private.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub affected_jobs: Vec<JobId>,
    /// The jobs whose graphs are released or unreachable, so that some of their outputs may be missing above.
    pub unsearched_job_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EvidenceRecord {
    #[schema(value_type = u32)]
    pub node: NodeIndex,
    /// The hash of a value, or the description of a failure.
    pub outcome: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AffectedOutput {
    #[schema(value_type = String)]
    pub job: JobId,
    pub name: String,
    #[schema(value_type = String)]
    pub computation: Hash,
}
