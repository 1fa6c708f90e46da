//! What clients sent and received, and what they expected. Times are microseconds on one clock.

pub use hashfold_client::api::JobState;
use hashfold_client::api::{OutputChange, RefRecord, WaivedUsage};
use hashfold_model::{Hash, JobId, Priority};
use hashfold_oracle::{Interval, RefKey};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// By computation hash.
    pub(crate) steps: BTreeMap<Hash, StepDefinition>,
    pub(crate) jobs: BTreeMap<JobId, JobDefinition>,
    /// The entries of each tree that is uploaded or expected as a result.
    pub(crate) trees: BTreeMap<Hash, Vec<Hash>>,
    /// Each is a node, and a time by which its process had ended.
    pub(crate) stops: Vec<(usize, u64)>,
    /// From this time on, three nodes may have been unavailable at once, so jobs may have waivers.
    #[serde(default)]
    pub(crate) outage_start_us: Option<u64>,
    /// When the cluster was replaced by a restore of its backup.
    #[serde(default)]
    pub(crate) restore_us: Option<u64>,
    /// The end of the calendar month in which the history starts.
    #[serde(default)]
    pub(crate) month_end_us: Option<u64>,
    /// In order of their end.
    pub(crate) events: Vec<Event>,
    pub(crate) audits: Vec<Audit>,
    /// From when each class of faults applies.
    pub(crate) fault_classes: BTreeMap<FaultClass, u64>,
}

/// Faults under which `docs/guarantees.md` promises less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FaultClass {
    /// One node computes wrong outputs.
    FaultyHardware,
    /// More than two nodes, but fewer than half, are lost for good.
    MinorityLoss,
    /// Those nodes return with empty disks, so the cluster may report unpacked data as lost.
    EmptiedMinority,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StepDefinition {
    /// `None` if the step fails.
    pub result: Option<Hash>,
    /// The step, and every step that it depends on.
    pub ancestry: Vec<Hash>,
    /// The uploads that `ancestry` names.
    pub inputs: Vec<Hash>,
    /// Known for the steps of the tenants whose bills are checked.
    pub price: Option<u64>,
    /// Every job that contains the step sets `execute_twice`.
    pub is_executed_twice: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobDefinition {
    /// Every stored object that the graph reaches.
    pub inputs: Vec<Hash>,
    pub steps: Vec<Hash>,
    pub outputs: Vec<Hash>,
    /// The computation of each output, by its name.
    pub output_names: BTreeMap<String, Hash>,
    pub budget: Option<u64>,
    pub priority: Priority,
    /// A step that alone costs more than `MAX_BASE_PRICE`.
    pub expensive_step: Option<Hash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum AuditScope {
    /// All that was acknowledged. At most two nodes may be lost.
    Everything,
    /// The accepted jobs with their inputs and outputs, the protected uploads, and all lookups. A
    /// majority must be up.
    AcceptedJobs,
}

/// An interval in which everything in `scope` from before it must be read successfully.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Audit {
    pub scope: AuditScope,
    /// Such an audit omits the created tenants, whose clients still delete what it would read.
    pub is_under_load: bool,
    pub start_us: u64,
    pub end_us: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// An index into the list of endpoints.
    pub node: usize,
    /// 0 is the tenant of the given token. The recorder creates the others.
    pub tenant: usize,
    pub start_us: u64,
    pub end_us: u64,
    pub request: Request,
    pub reply: Reply,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Milestone {
    /// As `hashfold submit`.
    Accepted,
    /// As `hashfold run`.
    Finished,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Put(Vec<Hash>),
    /// As `hashfold upload --protect`, for stored objects.
    Protect(Vec<Hash>),
    Get(Hash),
    /// `expected` is the hash of the range's bytes.
    GetRange {
        hash: Hash,
        offset: usize,
        length: usize,
        expected: Hash,
    },
    Submit(JobId, Milestone),
    Wait(JobId),
    Status(JobId),
    Cancel(JobId),
    /// As `hashfold diff --values`.
    Compare(JobId, JobId),
    Lookup(Vec<Hash>),
    Evaluate(Hash),
    /// Covers the step's ancestry.
    Verify(Hash),
    Delete {
        hashes: Vec<Hash>,
        is_recursive: bool,
    },
    Release(JobId),
    SetRef {
        name: String,
        hash: Hash,
        request_id: u64,
        if_version: Option<u64>,
    },
    GetRef(RefKey),
    DeleteRef(RefKey),
    ListRefs,
    /// With the one recipient, a tenant that stores nothing.
    Share {
        job: JobId,
        expire_after_ms: Option<u64>,
    },
    Unshare(JobId),
    /// The recipient's `Get`.
    GetShared(Hash),
    ListJobs,
    /// Lists the same bills as `ListJobs`, with their waivers.
    ListUsage,
    /// Follows the release of all jobs and the deletion of all uploads.
    MeasureStorage,
    /// The operator's request for the event's tenant. `None` removes the limit.
    SetMonthlyLimit(Option<u64>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Stored,
    Released,
    ShareChanged,
    LimitChanged,
    /// The change of each output, by its name.
    Comparison(BTreeMap<String, OutputChange>),
    Refs(Vec<RefRecord>),
    /// The objects that a deletion reports as deleted or as not found.
    Deleted(Vec<Hash>),
    Jobs(Vec<JobBill>),
    StoredBytes(u64),
    /// The hash that the client computed from the received blob or tree.
    Object(Hash),
    Job(JobSummary),
    Answers(Vec<Answer>),
    /// A connection error, a timeout, `unavailable` or `overloaded`. The effect is unknown.
    Indefinite(String),
    /// `not_found` or `unknown_objects`.
    Absent(String),
    /// `lost`. It is wrong unless three or more disks were emptied.
    Lost(String),
    /// `quota_exceeded`. Only a monthly limit may cause it.
    OverQuota(String),
    /// `conflict`. Only `if_version` may cause it.
    Conflict(String),
    /// Anything else. It is wrong for every request of the workload.
    Unexpected(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSummary {
    pub state: JobState,
    #[serde(default)]
    pub is_accepted: bool,
    pub price: u64,
    #[serde(default)]
    pub is_price_provisional: bool,
    pub coordinator: usize,
    #[serde(default)]
    pub(crate) priority: Priority,
    #[serde(default)]
    pub(crate) waiting_for: Option<String>,
    #[serde(default)]
    pub(crate) outputs: Vec<Answer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobBill {
    pub job: JobId,
    pub state: JobState,
    pub execution_count: u64,
    pub price: u64,
    #[serde(default)]
    pub waived: WaivedUsage,
}

impl JobBill {
    pub fn is_final(&self) -> bool {
        self.state.is_finished()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AnswerStatus {
    Ok,
    Failed,
    DeterminismFault,
    /// The cluster doubts the result, and cannot execute its step again.
    Unconfirmed,
    NotFound,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub computation: Hash,
    pub status: AnswerStatus,
    pub result: Option<Hash>,
    pub error: Option<String>,
}

impl Event {
    pub(crate) fn get_interval(&self) -> Interval {
        Interval { start: self.start_us, end: self.end_us }
    }

    pub fn get_answers(&self) -> &[Answer] {
        match &self.reply {
            Reply::Job(summary) => &summary.outputs,
            Reply::Answers(answers) => answers,
            _ => &[],
        }
    }

    pub fn get_job(&self) -> Option<JobId> {
        match self.request {
            Request::Submit(job, _)
            | Request::Wait(job)
            | Request::Status(job)
            | Request::Cancel(job) => Some(job),
            _ => None,
        }
    }

    /// The outputs of a finished job. A status carries none.
    pub fn get_report(&self) -> Option<(JobId, &JobSummary)> {
        match (&self.request, &self.reply) {
            (
                Request::Submit(job, Milestone::Finished) | Request::Wait(job),
                Reply::Job(summary),
            ) if summary.state.is_finished() => Some((*job, summary)),
            _ => None,
        }
    }
}

impl History {
    /// The history of each tenant, by its index.
    pub(crate) fn split_by_tenant(&self) -> Vec<Self> {
        let tenant_count = self.events.iter().map(|event| event.tenant + 1).max().unwrap_or(1);
        let select_tenant = |tenant| {
            let mut history = self.clone();
            history.events.retain(|event| event.tenant == tenant);
            history.audits.retain(|audit| tenant == 0 || !audit.is_under_load);
            history
        };
        (0..tenant_count).map(select_tenant).collect()
    }

    pub(crate) fn is_under(&self, class: FaultClass, time_us: u64) -> bool {
        self.fault_classes.get(&class).is_some_and(|start_us| *start_us <= time_us)
    }

    pub(crate) fn iterate_answers(&self) -> impl Iterator<Item = (&Event, &Answer)> {
        (self.events.iter())
            .flat_map(|event| event.get_answers().iter().map(move |answer| (event, answer)))
    }

    /// Counts of requests by kind, such as `get` and `get_indefinite`, and of notable answers.
    pub fn count_events(&self) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::new();
        let mut add_count = |name: &str| *counts.entry(name.to_owned()).or_default() += 1;
        for event in &self.events {
            let name = match event.request {
                Request::Put(_) => "put",
                Request::Protect(_) => "protect",
                Request::Get(_) => "get",
                Request::GetRange { .. } => "get_range",
                Request::Submit(_, Milestone::Accepted) => "submit",
                Request::Submit(_, Milestone::Finished) => "run",
                Request::Wait(_) => "wait",
                Request::Status(_) => "status",
                Request::Cancel(_) => "cancel",
                Request::Compare(..) => "diff",
                Request::Lookup(_) => "lookup",
                Request::Evaluate(_) => "eval",
                Request::Verify(_) => "verify",
                Request::Delete { .. } => "delete",
                Request::Release(_) => "release",
                Request::SetRef { .. } => "ref set",
                Request::GetRef(_) | Request::ListRefs => "ref get",
                Request::DeleteRef(_) => "ref delete",
                Request::Share { .. } => "share",
                Request::Unshare(_) => "unshare",
                Request::GetShared(_) => "shared get",
                Request::ListJobs => "jobs",
                Request::ListUsage => "usage",
                Request::MeasureStorage => "storage",
                Request::SetMonthlyLimit(_) => "limit",
            };
            match event.reply {
                Reply::Indefinite(_) => add_count(&format!("{name}_indefinite")),
                Reply::OverQuota(_) | Reply::Conflict(_) => add_count(&format!("{name}_refused")),
                _ => add_count(name),
            }
        }
        for (_, answer) in self.iterate_answers() {
            match answer.status {
                AnswerStatus::Ok => add_count("returned_result"),
                AnswerStatus::DeterminismFault => add_count("determinism_fault"),
                _ => {}
            }
        }
        counts
    }
}
