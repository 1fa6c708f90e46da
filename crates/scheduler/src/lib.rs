//! Scheduling, as state machines without I/O: time and messages are arguments, and effects are
//! return values.
//!
//! A *run* is the evaluation of one graph: a job's description, or thunks that a procedure awaits.
//! The run's coordinator holds a [`Progress`], which plans the steps and settles their outcomes.
//! Each node holds one [`Queue`], which owns the steps and values of all runs on it.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod aborts;
mod bill;
mod dispatch;
mod home_ledger;
mod ledger;
mod messages;
mod partition;
mod placement;
mod planner;
mod progress;
mod queue;
mod shipped_operation;
mod slot_shares;
mod topology;
mod worker_losses;
mod worker_set;

pub use aborts::{AbortReason, RetryReason, StepAbort};
pub use bill::{Bill, ProcedureTotals, WaivedTotals};
pub use home_ledger::{HomeLedger, HomeLoad, MAX_RESERVED_HOME_COUNT, list_home_nodes};
pub use ledger::{BlockStatements, Charge, Ledger, PaymentStatus, RecordedCost, Spending};
pub use messages::{
    AssignedStep, Assignment, Binding, ExecutionMode, ExportDestination, FinishedStep, KnownValue,
    LazyLimits, LoadSignal, MissingInput, OutputDurability, Payer, Refusal, RegisteredAwait,
    RemotePin, Report, Route, RunContext, RunId, RunOwner, StepReport, StepRequest, StepResult,
    TINY_VALUE_BYTES, ValueId, WorkerStatus,
};
pub use partition::{
    Acknowledgement, Consumers, DemandLevel, Epoch, Export, Import, JobSeal, OwnerEntry,
    OwnerMessage, Partition, PartitionIndex, PartitionMap, PlannedStep, ROOT_PARTITION, Seal,
    SealRejection, combine_seals, compute_first_epoch,
};
pub use placement::{DiskShortage, WaitReason};
pub use planner::{
    PlacementPolicy, Plan, Planner, PlanningState, WorkerCapacity, estimate_home_bytes,
    may_need_gatherer,
};
pub use progress::{
    AdoptedWorker, Blocker, CheckPurpose, ComputationRecord, FaultVisibility, Inheritance,
    Manifest, PartitionLayout, PartitionOutcomes, PinHolder, Progress, RecordSummary, RunStatus,
    StepError, StepResolution, ValueRequests,
};
pub use queue::{
    Arrival, Completion, Delivery, Departure, Effects, Fetch, MAX_HANDOVER_INLINE_BYTES, Occupancy,
    ProducedValue, Queue, QueueData, QueueOptions, QueueSnapshot, ReadSite, RunStepId, Task,
};
pub use shipped_operation::ShippedOperation;
pub use slot_shares::{ClassLoad, JobClass, SlotShares};
pub use topology::{Topology, mark_ancestors};
