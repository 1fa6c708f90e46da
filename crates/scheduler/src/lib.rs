//! Scheduling, as state machines without I/O: time and messages are arguments, and effects are
//! return values.
//!
//! A *run* is the evaluation of one graph: a job's description, or thunks that a procedure awaits.
//! The run's coordinator holds a [`Progress`], which plans and corrects the placement of steps.
//! Each node holds one [`Queue`], which orders the steps of all runs assigned to it.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod bill;
mod inputs;
mod ledger;
mod messages;
mod planner;
mod progress;
mod queue;
mod topology;

pub use bill::{Bill, ProcedureTotals};
pub use ledger::{Charge, Ledger, RecordedCost, Spending, Standing};
pub use messages::{
    AssignedStep, Assignment, ExecutionMode, FinishedStep, KnownValue, MissingInput, Report,
    RunContext, RunId, StepReport, StepResult, ValueId, WorkerStatus,
};
pub use planner::{PlacementPolicy, WorkerCapacity};
pub use progress::{CheckPurpose, ComputationRecord, Progress, StepError, StepResolution};
pub use queue::{
    Delivery, Effects, Fetch, Queue, QueueOptions, RemainingWork, Speculation, Task, Ticket,
};
pub use topology::{Topology, mark_ancestors};
