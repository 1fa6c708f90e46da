//! The calls between the root and the owners of a partitioned run. Each is safe to repeat. A reply of
//! `None` means that the receiver does not have the run.

use hashfold_model::{Hash, Location};
use hashfold_scheduler::{
    Acknowledgement, Epoch, OwnerMessage, Partition, PartitionIndex, PartitionLayout,
    PartitionOutcomes, RunContext, RunId, RunOwner, RunStatus, Seal,
};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Clone, Serialize, Deserialize)]
pub struct PartitionSpec {
    pub run: RunId,
    /// Indexed by partition, so the root is first.
    pub owners: Vec<RunOwner>,
    pub context: RunContext,
    pub partition: Arc<Partition>,
    /// A few owners keep it for the root's successor.
    pub layout: Option<Arc<PartitionLayout>>,
    pub start: PartitionStart,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum PartitionStart {
    First {
        /// The root's entries so far, which the first plan needs.
        messages: Vec<OwnerMessage>,
        /// The job's `Start` may not be committed until the root's next request.
        is_provisional: bool,
    },
    /// Workers may have steps and reports from an earlier owner.
    Takeover,
}

impl PartitionStart {
    pub fn is_provisional(&self) -> bool {
        matches!(self, Self::First { is_provisional: true, .. })
    }
}

#[derive(Serialize, Deserialize)]
pub struct StartPartition(pub Arc<PartitionSpec>);
define_rpc!(StartPartition, 480, (), Lane::Bulk);

/// What the root asks of every owner.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Directive {
    pub root_epoch: Epoch,
    /// The owners that may have changed since the first `PartitionSpec`.
    pub replaced_owners: BTreeMap<PartitionIndex, RunOwner>,
    /// Increases whenever the root stops or continues the partitions.
    pub sequence: u64,
    /// Every settled step must be executed a second time.
    pub requests_checks: bool,
    /// Increases whenever the durable outputs must be confirmed again.
    pub reconfirmation_count: u32,
}

/// Continues the partition. The reply waits briefly, unless `is_complete` differs from `was_complete`.
#[derive(Serialize, Deserialize)]
pub struct PollPartition {
    pub run: RunId,
    pub directive: Directive,
    pub was_complete: bool,
}
define_rpc!(PollPartition, 481, Option<PartitionStatus>);

#[derive(Clone, Serialize, Deserialize)]
pub struct PartitionStatus {
    pub run: RunStatus,
    /// The partition's outputs and checks are complete, and its settled steps are recorded.
    pub is_complete: bool,
    pub unreachable_peers: BTreeMap<PartitionIndex, RunOwner>,
    pub has_deep_recomputation: bool,
}

/// Stops the partition until a poll with a later directive.
#[derive(Serialize, Deserialize)]
pub struct SealPartition {
    pub run: RunId,
    pub directive: Directive,
    pub shared_prefixes: BTreeSet<u64>,
    /// False for a cancelled job.
    pub includes_answers: bool,
    /// The previous seals fit in the budget. See `Progress::allow_persistence`.
    pub persists_outputs: bool,
}
define_rpc!(SealPartition, 482, Option<(Seal, PartitionSeal)>, Lane::Bulk);

/// What the root needs of a sealed partition besides its `Seal`.
#[derive(Serialize, Deserialize)]
pub struct PartitionSeal {
    pub status: PartitionStatus,
    pub answers: PartitionOutcomes,
    pub has_faults: bool,
    pub baseline_log_index: Option<u64>,
    pub confirmed_view_version: u64,
}

/// Asks a sealed partition for the outcomes of all its steps.
#[derive(Serialize, Deserialize)]
pub struct CollectOutcomes(pub RunId);
define_rpc!(CollectOutcomes, 483, Option<PartitionOutcomes>, Lane::Bulk);

/// If it is lost, the owner ends the partition when it next asks the root.
#[derive(Serialize, Deserialize)]
pub struct EndPartition {
    pub run: RunId,
    /// An owner that knows a later root ignores the message.
    pub root_epoch: Epoch,
}
define_rpc!(EndPartition, 484, ());

/// `run` is the receiver's.
#[derive(Serialize, Deserialize)]
pub struct ExchangeEntries {
    pub run: RunId,
    pub message: Arc<OwnerMessage>,
}
define_rpc!(ExchangeEntries, 485, Option<Acknowledgement>);

/// From an owner to the root, whose `run` this is.
#[derive(Clone, Serialize, Deserialize)]
pub struct LocateInputs {
    pub run: RunId,
    /// The hashes that workers could not fetch.
    pub missing_hashes: Vec<Hash>,
    /// Of the whole graph's objects that steps wait for.
    pub indexes: Vec<u32>,
}
define_rpc!(LocateInputs, 486, Option<LocatedInputs>, Lane::Bulk);

#[derive(Default, Serialize, Deserialize)]
pub struct LocatedInputs {
    pub locations: Vec<(u32, Location)>,
    /// The objects that cannot be restored.
    pub lost_hashes: Vec<Hash>,
    /// Other objects are still being restored.
    pub is_restoring: bool,
}
