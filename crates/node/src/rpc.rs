//! The calls between coordinators and workers.

use crate::types::{GraphChanges, JobError, JobOptions, LiveStatus, Timeline};
use bytes::Bytes;
use hashfold_model::{Handle, Hash, JobId, Location, NodeIndex, StepIndex, StepRecord, TenantId};
use hashfold_replication::Grant;
use hashfold_scheduler::{
    Assignment, Epoch, KnownValue, LoadSignal, Refusal, RemotePin, Report, RunContext, RunId,
    RunOwner, RunStepId, Spending, StepRequest, WorkerStatus,
};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::{sync::Arc, time::Duration};

/// The transport fails a call to a stopped or paused peer much sooner.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);

macro_rules! define_rpc {
    ($request:ty, $method:literal, $reply:ty) => {
        define_rpc!($request, $method, $reply, Lane::Small);
    };
    ($request:ty, $method:literal, $reply:ty, $lane:expr) => {
        impl Rpc for $request {
            const METHOD: u16 = $method;
            const LANE: Lane = $lane;
            type Reply = $reply;
        }
    };
}

pub mod awaits;
pub mod delegation;
pub mod partitions;
pub mod takeover;

#[derive(Serialize, Deserialize)]
pub struct Assign {
    pub run: RunId,
    pub owner: RunOwner,
    pub context: RunContext,
    pub assignment: Assignment,
}
define_rpc!(Assign, 400, Result<WorkerStatus, Refusal>);

/// If it is lost, the coordinator sends the values once the consumer is idle.
#[derive(Serialize, Deserialize)]
pub struct Deliver {
    pub run: RunId,
    pub values: Vec<KnownValue>,
}
define_rpc!(Deliver, 401, ());

impl Deliver {
    pub fn count_bytes(&self) -> u64 {
        KnownValue::count_bytes(&self.values)
    }
}

#[derive(Serialize, Deserialize)]
pub struct DeliverBulk(pub Deliver);
define_rpc!(DeliverBulk, 460, (), Lane::Bulk);

/// To a forwarder, which replies once it has passed `message` on.
#[derive(Serialize, Deserialize)]
pub struct ForwardValues {
    pub gatherer: NodeIndex,
    pub message: Deliver,
}
define_rpc!(ForwardValues, 466, ());

/// From a forwarder to a gatherer.
#[derive(Serialize, Deserialize)]
pub struct DeliverBatch(pub Vec<Deliver>);
define_rpc!(DeliverBatch, 467, ());

/// If it is lost, the values stay live until their run ends.
#[derive(Serialize, Deserialize)]
pub struct ReleasePins(pub Vec<(RunId, u64)>);
define_rpc!(ReleasePins, 461, ());

/// Asks for a remote pin of each of `values` that the receiver has.
#[derive(Serialize, Deserialize)]
pub struct AcquirePins {
    pub run: RunId,
    pub values: Vec<(StepIndex, Handle)>,
}
define_rpc!(AcquirePins, 465, PinnedValues, Lane::Bulk);

#[derive(Default, Serialize, Deserialize)]
pub struct PinnedValues {
    pub values: Vec<PinnedValue>,
    /// The requested steps whose values a step on the sender may still read.
    pub awaited_steps: Vec<StepIndex>,
}

#[derive(Serialize, Deserialize)]
pub struct PinnedValue {
    pub step: StepIndex,
    pub remote_pin: RemotePin,
    /// The remote pin includes every object that the value reaches.
    pub has_closure: bool,
}

#[derive(Serialize, Deserialize)]
pub struct SignalLoad(pub LoadSignal);
define_rpc!(SignalLoad, 462, ());

#[derive(Serialize, Deserialize)]
pub struct RequestSteps(pub StepRequest);
define_rpc!(RequestSteps, 463, StepReply);

#[derive(Serialize, Deserialize)]
pub struct StepReply {
    pub handover: Option<Assign>,
    /// What the sender advertises now.
    pub wait: Option<Duration>,
}

/// The reply has those of the runs that have ended.
#[derive(Serialize, Deserialize)]
pub struct FindEndedRuns(pub Vec<RunId>);
define_rpc!(FindEndedRuns, 464, Vec<RunId>);

/// The reply is false if the run has ended.
#[derive(Serialize, Deserialize)]
pub struct ReportSteps {
    pub run: RunId,
    pub report: Arc<Report>,
}
define_rpc!(ReportSteps, 402, bool);

/// If it is lost, the worker drops the run at its next report or after a timeout.
#[derive(Serialize, Deserialize)]
pub struct EndRun {
    pub run: RunId,
    /// A worker that knows a later epoch ignores the message.
    pub epoch: Epoch,
}
define_rpc!(EndRun, 403, ());

/// Stops the run's steps, and keeps its values live.
#[derive(Serialize, Deserialize)]
pub struct StopSteps(pub RunId);
define_rpc!(StopSteps, 441, ());

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Persistence {
    Durable,
    Missing(Hash),
    Unavailable,
}

#[derive(Serialize, Deserialize)]
pub struct Persist {
    pub grant: Grant,
    pub values: Vec<Location>,
}
define_rpc!(Persist, 404, Vec<Persistence>);

/// To the coordinator of the base. The reply is that of `Jobs::submit_changes`.
#[derive(Serialize, Deserialize)]
pub struct SubmitChanges {
    pub tenant: TenantId,
    pub job: JobId,
    pub changes: GraphChanges,
    pub options: JobOptions,
}
define_rpc!(SubmitChanges, 490, Result<(), JobError>, Lane::Bulk);

#[derive(Serialize, Deserialize)]
pub struct GetLiveStatus {
    pub job: JobId,
    pub includes_timeline: bool,
    /// A client waits for the job to be accepted.
    pub expedites_acceptance: bool,
}
define_rpc!(GetLiveStatus, 405, Option<LiveStatus>);

/// The receiver keeps the longest timeline of the job in memory, until the job ends.
#[derive(Serialize, Deserialize)]
pub struct SaveTimeline {
    pub job: JobId,
    pub timeline: Timeline,
}
define_rpc!(SaveTimeline, 470, ());

#[derive(Serialize, Deserialize)]
pub struct LoadTimeline(pub JobId);
define_rpc!(LoadTimeline, 471, Option<Timeline>);

/// To the writer of the sender's group. There is no reply after an error or a conflict.
#[derive(Serialize, Deserialize)]
pub struct WriteForGroup(pub Arc<Vec<(Hash, StepRecord)>>);
define_rpc!(WriteForGroup, 413, Option<WrittenBatch>);

/// From a group's writer to the cluster's, with the same reply.
#[derive(Serialize, Deserialize)]
pub struct WriteForCluster(pub Arc<Vec<(Hash, StepRecord)>>);
define_rpc!(WriteForCluster, 418, Option<WrittenBatch>);

/// Three replicas have every record of the batch.
#[derive(Serialize, Deserialize)]
pub struct WrittenBatch {
    /// The acknowledged records that have a conflicting claim or a diagnostic, with their indexes.
    pub changed_records: Vec<(usize, StepRecord)>,
    /// The replies for these records may have lacked earlier claims.
    pub displaced_indexes: Vec<usize>,
    /// These two are as in `WrittenRecords`.
    pub stray_indexes: Vec<usize>,
    pub bypassed_holders: BTreeSet<NodeIndex>,
}

/// The reply is true once three nodes have the blob, and the tenant has its grant.
#[derive(Serialize, Deserialize)]
pub struct DelegateAttachment {
    pub grant: Grant,
    #[serde(deserialize_with = "hashfold_model::wire::deserialize_payload")]
    pub bytes: Bytes,
    pub hash: Hash,
}
define_rpc!(DelegateAttachment, 411, bool, Lane::Bulk);

/// To the tenant's maintainer: no retained root seems to need these. The next sweep repeats it.
#[derive(Serialize, Deserialize)]
pub struct ReportUnusedObjects {
    pub tenant: TenantId,
    /// Each with whether it is an input.
    pub objects: Vec<(Hash, bool)>,
}
define_rpc!(ReportUnusedObjects, 412, (), Lane::Bulk);

/// From a nested run to its job's coordinator. The reply is false if the job's run has ended.
#[derive(Serialize, Deserialize)]
pub struct ReportSpending {
    pub payer: RunStepId,
    pub spending: Spending,
}
define_rpc!(ReportSpending, 421, bool);

/// The reply is the cached blob of the module's code.
#[derive(Clone, Serialize, Deserialize)]
pub struct Compile {
    pub tenant: TenantId,
    pub module: Location,
    pub code_key: Hash,
}
define_rpc!(Compile, 420, Result<Handle, CompileError>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum CompileError {
    /// The module is invalid, exceeds a limit, or makes the compiler fail.
    Rejected,
    /// Another node may succeed, as when this one's code has another key.
    Unavailable,
}

/// Like [`Compile`], for the receiver's own code key and before a job needs the code.
#[derive(Serialize, Deserialize)]
pub struct Precompile {
    pub tenant: TenantId,
    pub module: Location,
    /// A client waits for the compilation.
    pub is_awaited: bool,
}
define_rpc!(Precompile, 422, Result<(), CompileError>);

/// The receiver fetches the modules and their code.
#[derive(Serialize, Deserialize)]
pub struct LoadModules {
    pub tenant: TenantId,
    pub modules: Vec<Location>,
}
define_rpc!(LoadModules, 423, ());

/// Asks for the sampled checks of the thunks that a job's steps have awaited on the receiver.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct GetThunkSampleStatus {
    pub job: JobId,
    /// The time since the job began.
    pub sample_age: Duration,
}
define_rpc!(GetThunkSampleStatus, 447, ThunkSampleStatus);

#[derive(Serialize, Deserialize)]
pub enum ThunkSampleStatus {
    Running,
    Finished(ThunkSampleSummary),
    /// The receiver's process is younger than `sample_age`.
    Lost,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ThunkSampleSummary {
    /// The nodes on which those thunks awaited others.
    pub awaiting_nodes: BTreeSet<NodeIndex>,
    /// The computation prefixes of the described steps beneath which a check has lost its input.
    pub unchecked_steps: BTreeSet<u64>,
}

/// To the node that started `resampling`. The reply tells for each thunk whether the reduction with
/// `parent_key` must check it: no other has claimed it, and it is not checked yet.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClaimResampledThunks {
    pub job: JobId,
    pub resampling: RunId,
    pub parent_key: Hash,
    pub thunks: Vec<Hash>,
    /// The claimant has checked them.
    pub are_checked: bool,
}
define_rpc!(ClaimResampledThunks, 448, Vec<bool>);

/// The reply means that the receiver has applied every cancellation, and so grants no further output
/// of a cancelled job.
#[derive(Clone, Serialize, Deserialize)]
pub struct ApplyCancellations;
define_rpc!(ApplyCancellations, 428, ());

/// The receiver replies once it has reported the steps of `job` that it has finished so far.
#[derive(Clone, Serialize, Deserialize)]
pub struct FlushReports {
    pub job: JobId,
    /// It has started, in every partition.
    pub run: RunId,
}
define_rpc!(FlushReports, 429, ());

#[derive(Serialize, Deserialize)]
pub struct GetSpeed {
    pub measures_cpu: bool,
}
define_rpc!(GetSpeed, 439, Speed);

/// Asks whether the receiver's host leaves it almost no CPU time.
#[derive(Serialize, Deserialize)]
pub struct MeasureStarvation;
define_rpc!(MeasureStarvation, 438, HostLoad);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct HostLoad {
    pub is_starved: bool,
    /// The host's total, which every node on that host reads alike.
    pub idle_time: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Speed {
    /// `None` unless it was requested.
    pub fuel_per_second: Option<u64>,
    /// The time of a disk read beyond what the disk's load explains.
    pub read_delay: Duration,
    pub sync_delay: Duration,
    /// The rate of each source of the node's reads, if it has made any.
    pub read_bytes_per_second: Option<u64>,
}

/// Scans a page of the receiver's step records. The reply has the prefix of each key that one of
/// `tenants` has paid for, and the start of the next page. It is `None` if any may be missing.
#[derive(Clone, Serialize, Deserialize)]
pub struct ScanPaidKeys {
    pub tenants: Vec<TenantId>,
    pub start: Hash,
}
pub type PaidKeyPage = (Vec<(TenantId, u64)>, Option<Hash>);
define_rpc!(ScanPaidKeys, 479, Option<PaidKeyPage>, Lane::Bulk);
