//! The calls with which a successor takes over a run. Each is safe to repeat.

use bytes::Bytes;
use hashfold_model::{JobId, StepIndex, TenantId};
use hashfold_scheduler::{
    BlockStatements, PartitionIndex, PartitionLayout, QueueSnapshot, RunContext, RunId, RunOwner,
    WorkerStatus,
};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// From a job's new coordinator. The reply has the runs that it may take over.
#[derive(Clone, Serialize, Deserialize)]
pub struct FindJobRuns(pub JobId);
define_rpc!(FindJobRuns, 472, Vec<FoundRun>);

#[derive(Serialize, Deserialize)]
pub struct FoundRun {
    pub id: RunId,
    pub owner: RunOwner,
    pub context: RunContext,
}

/// The reply is `None` if the worker lacks the run, or knows a later owner.
#[derive(Clone, Serialize, Deserialize)]
pub struct AdoptRun {
    pub run: RunId,
    pub owner: RunOwner,
}
define_rpc!(AdoptRun, 473, Option<Replay>, Lane::Bulk);

#[derive(Serialize, Deserialize)]
pub struct Replay {
    pub status: WorkerStatus,
    pub snapshot: QueueSnapshot,
    pub reports: Vec<RetainedReports>,
    pub block_statements: Option<BlockStatements>,
    /// The worker's claims were written under this placement of records, or a later one.
    pub placement_log_index: u64,
}

impl Replay {
    /// The steps that the worker executes or has reported.
    pub fn iterate_own_steps(&self) -> impl Iterator<Item = StepIndex> + '_ {
        let unreported = self.snapshot.unreported_steps.iter().map(|(step, _)| step);
        unreported.chain(self.reports.iter().flat_map(|batch| &batch.steps)).copied()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RetainedReports {
    /// The finished first executions among the reports, in their order.
    pub steps: Vec<StepIndex>,
    /// Of a `Vec<StepReport>`.
    #[serde(deserialize_with = "hashfold_model::wire::deserialize_payload")]
    pub encoding: Bytes,
}

/// From a job's new root, whose `run` this is. The reply has the receiver's partitions of that plan.
#[derive(Clone, Serialize, Deserialize)]
pub struct AdoptOwners {
    pub run: RunId,
    pub root: RunOwner,
}
define_rpc!(AdoptOwners, 475, Vec<FoundPartition>, Lane::Bulk);

#[derive(Serialize, Deserialize)]
pub struct FoundPartition {
    pub index: PartitionIndex,
    /// Indexed by partition, as far as the sender knows.
    pub owners: Vec<RunOwner>,
    pub layout: Option<Arc<PartitionLayout>>,
}

/// From a coordinator that lacks the memory for a job's graph. The reply is whether the receiver has it.
#[derive(Serialize, Deserialize)]
pub struct HasGraphMemory {
    pub tenant: TenantId,
    pub size_bytes: u64,
}
define_rpc!(HasGraphMemory, 476, bool);

/// The reply is the receiver's `graph_memory_bytes`.
#[derive(Serialize, Deserialize)]
pub struct GetGraphCapacity;
define_rpc!(GetGraphCapacity, 454, u64);

/// Its lane has its own connection and thread, so a node that is only busy answers it.
#[derive(Serialize, Deserialize)]
pub struct Probe;
define_rpc!(Probe, 474, (), Lane::Urgent);
