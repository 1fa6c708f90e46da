//! What coordinators and workers tell one another. Every message is safe to repeat.

use crate::{
    BlockStatements, Charge, DiskShortage, Epoch, PartitionIndex, RetryReason, RunStepId,
    ShippedOperation, Spending, StepAbort,
};
use bytes::Bytes;
use hashfold_model::{
    Claim, CodeOrigin, CodeVariant, DiskId, Edge, Evidence, Handle, Hash, JobId, Limits, Location,
    Map, NodeIndex, NodeList, Operation, Outcome, Priority, StatementId, StepIndex, TenantId,
    Witness, WriteCondition,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::time::Duration;

/// Names one partition of a plan, whichever node owns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId {
    /// The node that made the plan.
    pub origin: NodeIndex,
    /// Starts at a random value in each process, so a restarted node reuses none.
    pub serial: u64,
    pub partition: PartitionIndex,
}

impl RunId {
    /// The run of another partition of the same plan.
    pub fn with_partition(self, partition: PartitionIndex) -> Self {
        Self { partition, ..self }
    }
}

/// The node that coordinates a run. Workers obey the owner with the highest epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunOwner {
    pub node: NodeIndex,
    pub epoch: Epoch,
}

/// The described step to which a nested run reports its charges.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Payer {
    pub step_id: RunStepId,
    /// The owner of the step's run when the step awaited the thunks.
    pub owner: NodeIndex,
    /// Names the step in every run of the job.
    pub computation_prefix: u64,
}

/// An evaluation of awaited thunks for which other awaits of its job may wait.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RegisteredAwait {
    /// The node that knows those waits.
    pub registry: NodeIndex,
    pub key: Hash,
}

/// The limits of the steps that procedures receive unevaluated, in a graph whose limits vary.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LazyLimits {
    /// The blob that lists them.
    pub table: Handle,
    pub holder: NodeIndex,
    /// Shares have lifted some limits, so the graph alone does not determine the table.
    pub has_unlimited_steps: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunContext {
    pub job: JobId,
    pub tenant: TenantId,
    pub priority: Priority,
    /// 0 for a job's description, and one more for each enclosing await.
    pub depth: u32,
    /// Every thunk that the run evaluates is also checked.
    pub executes_twice: bool,
    /// The run repeats earlier executions. It pays nothing, returns nothing, and is sampled only
    /// if it is also resumed.
    pub is_check: bool,
    /// No client waits for the run, so its steps get only the slots that no other step needs.
    pub is_background: bool,
    /// The run, or one that encloses it, is a further execution of a faulted step.
    pub is_arbitration: bool,
    /// An earlier run of the job may have executed the steps that this one finds recorded.
    pub is_resumed: bool,
    /// The plan is divided among owners, so only a successor that has its layout may continue it.
    pub is_partitioned: bool,
    /// Set in checks that replace a lost sample of thunks. It names the node that started them.
    pub resampling: Option<RunId>,
    /// The cluster's suspects when the job's run began. No outcome of the run relies on them.
    pub suspects: Vec<DiskId>,
    /// An enclosing step has [`AssignedStep::requires_bytes`].
    pub requires_bytes: bool,
    /// An earlier run could not read the cost of a hit, so an unpaid hit counts only if its own
    /// record has its whole price, or has the run's marker.
    pub requires_whole_costs: bool,
    /// Changes when the job's earlier records may have lost their children's costs or their bytes.
    pub marker_seed: u64,
    /// The number of thunks that one node may evaluate at run time for the job.
    pub thunk_limit: u64,
    /// See `ScaleOptions::window_step_count`.
    pub window_step_count: u32,
    /// Nodes that cache the descriptions of lazy arguments.
    pub thunk_holders: NodeList,
    pub lazy_limits: Option<LazyLimits>,
    /// See `Plan::gatherers`. They take no handover, and their inputs are paced.
    pub gatherers: NodeList,
    /// The price in credits at which the job stops.
    pub budget: Option<u64>,
    /// The job's outputs count as paid, and so do the steps that they demand.
    pub is_free: bool,
    /// Set if workers claim the keys that they execute.
    pub block_statements: Option<BlockStatements>,
    /// Set in a nested run.
    pub payer: Option<Payer>,
    /// The innermost one that encloses the run, for each registry that its ancestors have used in turn.
    pub registered_awaits: Vec<RegisteredAwait>,
    /// If the run's step was moved to its data, the bytes that it found there.
    pub relocated_bytes: u64,
    /// The timeouts of the enclosing steps. Each level would otherwise repeat them for every retry.
    pub timeout_count: u8,
    /// The job's `Finish` can check it, so a worker that has it needs no barrier for an output.
    pub write_condition: Option<WriteCondition>,
}

impl RunContext {
    pub fn get_class(&self) -> crate::JobClass {
        crate::JobClass { tenant: self.tenant, priority: self.priority }
    }

    /// Whether the job's stored description has the run's steps.
    pub fn is_described(&self) -> bool {
        self.depth == 0
    }

    /// Whether the run is a job's own, which a successor of its owner continues.
    pub fn allows_takeover(&self) -> bool {
        self.is_described() && !self.outlives_job()
    }

    /// Whether the run may continue after its job has ended.
    pub fn outlives_job(&self) -> bool {
        self.is_check || self.is_arbitration
    }

    /// The context of a job's description.
    pub fn new(job: JobId, tenant: TenantId, thunk_limit: u64) -> Self {
        Self {
            job,
            tenant,
            priority: Priority::default(),
            depth: 0,
            executes_twice: false,
            is_check: false,
            is_background: false,
            is_arbitration: false,
            is_resumed: false,
            is_partitioned: false,
            resampling: None,
            suspects: Vec::new(),
            requires_bytes: false,
            requires_whole_costs: false,
            marker_seed: 0,
            thunk_limit,
            window_step_count: hashfold_model::ScaleOptions::default().window_step_count,
            thunk_holders: NodeList::new(),
            lazy_limits: None,
            gatherers: NodeList::new(),
            budget: None,
            is_free: false,
            block_statements: None,
            payer: None,
            registered_awaits: Vec::new(),
            relocated_bytes: 0,
            timeout_count: 0,
            write_condition: None,
        }
    }

    /// Makes a record that the run has computed a memo hit of its tenant. A check may use any record,
    /// so it writes none.
    pub fn create_tenant_marker(&self) -> Option<Claim> {
        (!self.is_check).then_some(Claim { tenant: self.tenant, statement: StatementId::EXECUTED })
    }

    /// `Some` if the run rejects some of its tenant's records. It accepts those with this marker,
    /// since a recursion that misses its own results takes exponential time.
    pub fn compute_run_marker(&self) -> Option<Claim> {
        (self.requires_bytes || self.requires_whole_costs && !self.is_check).then(|| Claim {
            tenant: self.tenant,
            statement: StatementId::create_marker(&(self.job, self.marker_seed)),
        })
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

/// A value of up to this size always travels with its bytes: asking for it would cost as much.
pub const TINY_VALUE_BYTES: u64 = 2 << 10;
/// An edge in a message, with its value's handle and holders.
pub(crate) const EDGE_BYTES: u64 = 96;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KnownValue {
    pub id: ValueId,
    pub location: Location,
    /// Many steps read the value, so it is fetched early and never streamed.
    pub is_shared: bool,
    /// Only its holders and the receiver can have the bytes, since no other node has a consumer.
    pub is_exclusive: bool,
    /// The prefix of the resolved key that yielded the value, if the producer sent it.
    pub key_prefix: Option<u64>,
    /// The bytes of a small blob.
    pub bytes: Option<Bytes>,
    pub remote_pin: Option<RemotePin>,
}

/// The holder keeps a value live until the receiver releases the remote pin.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RemotePin {
    pub holder: NodeIndex,
    /// The remote pin ends with the holder's run of this partition, which may not be the receiver's.
    pub partition: PartitionIndex,
    pub id: u64,
}

/// Counts a step's assignments, and the handovers since the last. A message about an earlier binding
/// is out of date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Binding(u32);

impl Binding {
    /// Also bounds the moves of a step whose receivers are each busy by the time that it arrives.
    const HANDOVER_MASK: u32 = 15;

    pub(crate) fn advance_by_assignment(self) -> Self {
        Self((self.0 | Self::HANDOVER_MASK) + 1)
    }

    pub(crate) fn advance_by_handover(self) -> Self {
        debug_assert!(self.allows_handover());
        Self(self.0 + 1)
    }

    pub(crate) fn is_first_assignment(self) -> bool {
        self < Self::default().advance_by_assignment().advance_by_assignment()
    }

    pub(crate) fn has_handover(self) -> bool {
        self.0 & Self::HANDOVER_MASK > 0
    }

    pub(crate) fn allows_handover(self) -> bool {
        self.0 & Self::HANDOVER_MASK < Self::HANDOVER_MASK
    }

    /// Whether handovers alone lead from `earlier` to `self`.
    pub(crate) fn is_handover_of(self, earlier: Self) -> bool {
        earlier < self && self < earlier.advance_by_assignment()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExecutionMode {
    /// The outcome is unknown. The memo table may answer.
    First,
    /// The outcome is known but its bytes are lost.
    Recompute,
    /// The outcome is known, and is compared with a new execution.
    Check { is_background: bool, code: CodeVariant },
}

impl ExecutionMode {
    pub fn is_background(self) -> bool {
        matches!(self, Self::Check { is_background: true, .. })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AssignedStep {
    pub step: StepIndex,
    pub binding: Binding,
    /// A lower rank runs first.
    pub rank: u32,
    /// Indexes `Assignment::operations`.
    pub operation: u32,
    /// Indexes `Assignment::limits`.
    pub limits: u32,
    pub edges: SmallVec<[Edge; 5]>,
    /// `None` for a step without demands, whose computation hash is its resolved key.
    pub computation: Option<Hash>,
    /// The homes of the step's consumers.
    pub destinations: NodeList,
    pub exports: Box<[ExportDestination]>,
    /// Whether a consumer reads the bytes.
    pub pushes_bytes: bool,
    /// The value has many consumers.
    pub is_shared: bool,
    /// The value is an output of the run, so it is live until the run ends.
    pub is_output: bool,
    /// The value will be returned to the client, so it must become durable.
    pub is_returned: bool,
    /// A later job is unlikely to need the value.
    pub is_transient: bool,
    /// The step may be handed to any other worker.
    pub is_movable: bool,
    /// The copy of a straggler. If it is slow too, all nodes are loaded, so it is not copied again.
    pub is_copy: bool,
    /// An object that the step or its value reaches by reference was missing, so the memo hits of its
    /// thunks count only with their bytes.
    pub requires_bytes: bool,
    /// The earlier executions that timed out. Each lengthens the timeout.
    pub timeout_count: u8,
    pub mode: ExecutionMode,
}

/// The home of a consumer in another partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportDestination {
    pub node: NodeIndex,
    pub partition: PartitionIndex,
    /// The index of the import in that partition.
    pub step: StepIndex,
}

/// Replaces the fields of the same names in a step that was assigned earlier.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Route {
    pub step: StepIndex,
    pub destinations: NodeList,
    pub exports: Box<[ExportDestination]>,
    pub pushes_bytes: bool,
}

impl KnownValue {
    /// The size of the bytes that travel with `values`.
    pub fn count_bytes(values: &[Self]) -> u64 {
        values.iter().flat_map(|value| &value.bytes).map(|bytes| bytes.len() as u64).sum()
    }
}

/// Additions to a worker's part of a run. An empty assignment asks for the worker's status.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Assignment {
    /// Steps to drop unless they have started. Applied before `steps`.
    pub revoked: Vec<StepIndex>,
    pub operations: Vec<ShippedOperation>,
    pub limits: Vec<Limits>,
    pub values: Vec<KnownValue>,
    /// The computation hashes of the targets of lazy edges.
    pub lazy_thunks: Vec<(StepIndex, Hash)>,
    pub steps: Vec<AssignedStep>,
    pub routes: Vec<Route>,
    /// Whether the coordinator has further steps for the worker. `None` in a handover.
    pub has_more_steps: Option<bool>,
    /// The job's `Start` may not be committed, so the worker must not write records yet.
    pub is_provisional: bool,
    /// The index of each operation, by its address.
    #[serde(skip)]
    operation_indexes: Map<usize, u32>,
}

impl Assignment {
    pub(crate) fn has_operation(&self, operation: &Operation) -> bool {
        self.operation_indexes.contains_key(&std::ptr::from_ref(operation).addr())
    }

    /// Sets the step's indexes, listing each operation once.
    pub(crate) fn add_step(
        &mut self,
        step: AssignedStep,
        operation: ShippedOperation,
        limits: Limits,
    ) {
        let entry =
            self.operation_indexes.entry(std::ptr::from_ref::<Operation>(&operation).addr());
        let add_operation = || {
            self.operations.push(operation);
            self.operations.len() as u32 - 1
        };
        let operation = *entry.or_insert_with(add_operation);
        if self.limits.last() != Some(&limits) {
            self.limits.push(limits);
        }
        self.steps.push(AssignedStep { operation, limits: self.limits.len() as u32 - 1, ..step });
    }
}

/// Why a worker does not take an assignment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// It has no slots, is suspect, or has not replied.
    Unavailable,
    /// Its disk refuses results.
    DiskFull(DiskShortage),
    /// It knows a later owner of the run.
    Superseded,
}

/// What workers tell one another about their load. A lost signal only delays a handover.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LoadSignal {
    /// The sender has steps that will wait this long for a slot.
    Advertisement(Duration),
    /// It no longer has any. With `awaits_subscription`, it advertises again once it has one.
    Retraction { awaits_subscription: bool },
    /// The sender is idle, and would make this request.
    Subscription(StepRequest),
}

/// What an idle worker tells a busy one when it asks for steps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepRequest {
    pub idle_slot_count: u32,
    pub max_step_count: u32,
    /// The rate at which the idle worker receives inputs.
    pub bytes_per_second: u64,
    /// Otherwise it asks only for steps whose missing inputs are cheap to send.
    pub accepts_any_transfer: bool,
    /// It has recently had a straggler, so it gets steps only from other slow workers, and no copy.
    pub is_slow: bool,
    /// The hash prefixes of large shared inputs that it has fetched.
    pub shared_inputs: Vec<u64>,
}

/// What a worker has done for a value that its job returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputDurability {
    Cached,
    /// It is durable if the [`RunContext::write_condition`] of the run's first owner still holds.
    Conditional,
    /// Three nodes have synced the value and its record.
    Durable,
}

/// A step whose outcome is acknowledged under its resolved key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishedStep {
    /// Lets the coordinator confirm that the step used the recorded values of its arguments.
    pub key_prefix: u64,
    pub outcome: Outcome,
    /// The first holder keeps the value live. The others were sent its bytes.
    pub holders: NodeList,
    /// The node that executed the step, which is not the reporter after a memo hit.
    pub executor: NodeIndex,
    pub was_executed: bool,
    /// `None` after a memo hit of the step itself.
    pub witness: Option<Witness>,
    /// After such a hit, a node that executed the step's first reduction.
    pub hit_witness: Option<NodeIndex>,
    /// It was a hit on an execution that the tenant has not paid for, and no second node has made.
    pub is_unchecked_hit: bool,
    /// The step had [`ExecutionMode::Check`], and so used the code that the check asked for.
    pub is_check: bool,
    pub durability: OutputDurability,
    /// The step's executions, and the answers of its thunks unless they were reported already.
    pub charges: SmallVec<[Charge; 1]>,
    pub diagnostic: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MissingInput {
    /// The object that no node supplied: an input, or something that an input reaches.
    pub object: Hash,
    /// The inputs that may reach `object`, and the others that are missing.
    pub inputs: Vec<ValueId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StepResult {
    Finished(FinishedStep),
    /// The step now belongs to this worker. It has not started, or is a straggler.
    HandedOver(NodeIndex),
    /// The step exceeded a limit of its job, or an awaited thunk has no outcome.
    Aborted(StepAbort, Spending),
    /// A thunk that the step awaited or tail-called has a determinism fault.
    Faulted,
    Missing(MissingInput),
    /// The spending counts only if the step is then aborted for lack of memory.
    Unable(RetryReason, Spending),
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
    pub binding: Binding,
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
    /// All steps that need nothing from the coordinator to finish.
    pub pending_count: u32,
    /// Steps that occupy a slot.
    pub running_count: u32,
    /// The worker lacks the memory for more than a window of further steps.
    pub is_full: bool,
    /// The worker finds no three replicas for the records of its finished steps.
    pub has_failing_writes: bool,
    pub execution_count: u64,
    /// Includes the time so far of the steps that have not ended.
    pub executing_us: u64,
    /// Slot time that was unused while a step waited for data.
    pub waiting_us: u64,
    /// Slot time that other jobs used while a step was runnable.
    pub queued_us: u64,
    pub transferred_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub steps: Vec<StepReport>,
    pub status: WorkerStatus,
}
