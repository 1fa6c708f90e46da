//! What coordinators and workers tell each other. Every message is safe to repeat.

use crate::{Charge, Spending, Ticket};
use bytes::Bytes;
use hashfold_model::{
    CodeOrigin, CodeVariant, DiskId, Edge, Evidence, Hash, JobId, Limits, Location, NodeIndex,
    NodeList, Operation, Outcome, StepIndex, TenantId, Witness,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId {
    pub coordinator: NodeIndex,
    /// Starts at a random value in each process, so a restarted coordinator reuses none.
    pub serial: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunContext {
    pub job: JobId,
    pub tenant: TenantId,
    /// 0 for a job's description, and one more for each enclosing await.
    pub depth: u32,
    /// Every thunk that the run evaluates is also checked.
    pub executes_twice: bool,
    /// The run repeats earlier executions. It pays nothing, returns nothing, and is sampled only
    /// if it is also resumed.
    pub is_check: bool,
    /// An earlier run of the job may have executed the steps that this one finds recorded.
    pub is_resumed: bool,
    /// The cluster's suspects when the job's run began. No outcome of the run relies on them.
    pub suspects: Vec<DiskId>,
    /// An enclosing step found recorded values missing, so a hit counts only with its bytes.
    pub distrusts_records: bool,
    /// The number of thunks that one node may evaluate at run time for the job.
    pub thunk_limit: u64,
    /// Nodes that cache the descriptions of lazy arguments.
    pub thunk_holders: NodeList,
    /// The price in credits at which the job stops.
    pub budget: Option<u64>,
    /// In a nested run, the described step to which it reports its charges.
    pub payer: Option<Ticket>,
    /// If the run's step was moved to its data, the bytes that it found there.
    pub relocated_bytes: u64,
    /// The timeouts of the enclosing steps. Each level would otherwise repeat them for every retry.
    pub timeout_count: u8,
}

impl RunContext {
    /// The context of a job's description.
    pub fn new(job: JobId, tenant: TenantId, thunk_limit: u64) -> Self {
        Self {
            job,
            tenant,
            depth: 0,
            executes_twice: false,
            is_check: false,
            is_resumed: false,
            suspects: Vec::new(),
            distrusts_records: false,
            thunk_limit,
            thunk_holders: NodeList::new(),
            budget: None,
            payer: None,
            relocated_bytes: 0,
            timeout_count: 0,
        }
    }

    /// The witness of an execution in this run.
    pub fn create_witness(
        &self,
        Evidence { outcome, node: executor }: Evidence,
        is_self_contained: bool,
        code: Option<CodeOrigin>,
    ) -> Witness {
        let (suspect_count, outcome_checksum) =
            (self.suspects.len() as u32, outcome.compute_checksum());
        Witness { suspect_count, is_self_contained, executor, code, outcome_checksum }
    }
}

/// An input of a step, by its index in the run's graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ValueId {
    Object(u32),
    Step(StepIndex),
}

impl ValueId {
    /// `None` for a lazy edge, which needs no value.
    pub fn from_edge(edge: Edge) -> Option<Self> {
        match edge {
            Edge::Object(index) | Edge::Reference(index) => Some(Self::Object(index)),
            Edge::Strict(step) | Edge::Shallow(step) => Some(Self::Step(step)),
            Edge::Lazy(_) => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KnownValue {
    pub id: ValueId,
    pub location: Location,
    /// Many steps read the value, so it is fetched early and never streamed.
    pub is_shared: bool,
    /// The prefix of the resolved key that yielded the value, if the producer sent it.
    pub key_prefix: Option<u64>,
    /// The bytes of a small blob.
    pub bytes: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExecutionMode {
    /// The outcome is unknown. The memo table may answer.
    First,
    /// The outcome is known but its bytes are lost. If `is_deep`, awaited thunks are executed too.
    Recompute { is_deep: bool },
    /// The outcome is known, and is compared with a new execution.
    Check { is_background: bool, code: CodeVariant, is_deep: bool },
}

impl ExecutionMode {
    pub fn is_background(self) -> bool {
        matches!(self, Self::Check { is_background: true, .. })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AssignedStep {
    pub step: StepIndex,
    /// A lower rank runs first.
    pub rank: u32,
    /// Indexes `Assignment::operations`.
    pub operation: u32,
    /// Indexes `Assignment::limits`.
    pub limits: u32,
    pub edges: SmallVec<[Edge; 5]>,
    /// `None` for a step without demands, whose computation hash is its resolved key.
    pub computation: Option<Hash>,
    /// The other nodes that wait for the value.
    pub consumers: NodeList,
    /// Whether one of `consumers` reads the bytes.
    pub pushes_bytes: bool,
    /// The value will be returned to the client, so it must become durable.
    pub is_returned: bool,
    /// The earlier executions that timed out. Each lengthens the timeout.
    pub timeout_count: u8,
    pub mode: ExecutionMode,
}

/// Additions to a worker's part of a run. An empty assignment asks for the worker's status.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Assignment {
    /// Steps to drop unless they have started. Applied before `steps`.
    pub revoked: Vec<StepIndex>,
    pub operations: Vec<Arc<Operation>>,
    pub limits: Vec<Limits>,
    pub values: Vec<KnownValue>,
    /// The computation hashes of the targets of lazy edges.
    pub lazy_thunks: Vec<(StepIndex, Hash)>,
    pub steps: Vec<AssignedStep>,
}

/// A step whose outcome is acknowledged under its resolved key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishedStep {
    /// Lets the coordinator confirm that the step used the recorded values of its arguments.
    pub key_prefix: u64,
    pub outcome: Outcome,
    pub holders: NodeList,
    /// The node that executed the step, which is not the reporter after a memo hit.
    pub executor: NodeIndex,
    pub was_executed: bool,
    /// `None` after a memo hit of the step itself.
    pub witness: Option<Witness>,
    /// The time in a slot of the last attempt, or 0 after a memo hit.
    pub duration_us: u64,
    /// Three nodes have synced the value.
    pub is_durable: bool,
    /// The step's executions, and the answers of its thunks unless they were reported already.
    pub charges: SmallVec<[Charge; 1]>,
    pub diagnostic: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MissingInput {
    /// The object that no node supplied: an input, or something that an input reaches.
    pub object: Hash,
    /// The inputs that may reach `object`, with the holders that were tried.
    pub inputs: Vec<(ValueId, NodeList)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every result is `Finished`")]
pub enum StepResult {
    Finished(FinishedStep),
    /// The step exceeded a limit of its job, or an awaited thunk has no outcome.
    Aborted(String, Spending),
    /// A thunk that the step awaited or tail-called has a determinism fault.
    Faulted,
    Missing(MissingInput),
    /// The machine failed to execute the step. Another one should.
    Unable,
    /// Like `Unable`, but the step is aborted once several nodes have reported it.
    CompilerFailure(String),
    /// The execution outlasted the node's wall-time timeout, and should be retried with a longer one.
    TimedOut,
    /// The worker received this value from the step's producer, and then another one.
    Disagreement {
        key_prefix: u64,
        location: Location,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepReport {
    pub step: StepIndex,
    pub result: StepResult,
}

/// A worker's state for one run. Totals are cumulative within a session.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// Changes when the worker forgets the run, such as after a restart.
    pub session: u64,
    pub sequence: u64,
    /// Steps with known arguments that have not started.
    pub queued_count: u32,
    /// Steps that execute, or whose report is not yet acknowledged.
    pub active_count: u32,
    /// Steps that await thunks.
    pub suspended_count: u32,
    /// The step that started last, if it still executes. It may have been revoked too late.
    pub running_step: Option<StepIndex>,
    pub execution_count: u64,
    pub executing_us: u64,
    /// Slot time that was unused while a step waited for data.
    pub waiting_us: u64,
    pub transferred_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub steps: Vec<StepReport>,
    pub status: WorkerStatus,
}
