//! Bodies of the routes that show where time goes and how nodes fare.

use hashfold_model::NodeIndex;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Slot time, summed over slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SlotTime {
    pub executing_us: u64,
    /// A slot was unused while a step waited for data.
    pub waiting_us: u64,
    /// Other jobs used a slot while a step was runnable.
    pub queued_us: u64,
    pub idle_us: u64,
}

impl SlotTime {
    /// The rest of `capacity_us` is idle. `queued_us` is sampled, so it is limited to that rest.
    pub fn new(executing_us: u64, waiting_us: u64, queued_us: u64, capacity_us: u64) -> Self {
        let remaining_us = capacity_us.saturating_sub(executing_us + waiting_us);
        let queued_us = queued_us.min(remaining_us);
        Self { executing_us, waiting_us, queued_us, idle_us: remaining_us - queued_us }
    }
}

/// Where a job's slot time went since it was submitted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Timeline {
    pub slot_count: u64,
    /// From the arrival of the graph until the first assignment.
    pub planning_us: u64,
    /// 0 if the coordinator has not reported yet.
    pub duration_us: u64,
    /// The length of the first part, of which a restart of the cluster has left no record. The totals
    /// and the intervals omit it.
    pub unknown_us: u64,
    #[serde(flatten)]
    pub totals: SlotTime,
    /// Consecutive, and at most 128.
    pub intervals: Vec<TimelineInterval>,
    pub nodes: Vec<NodeTotals>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TimelineInterval {
    pub start_us: u64,
    pub end_us: u64,
    #[serde(flatten)]
    pub time: SlotTime,
    /// The total at `end_us`.
    pub finished_step_count: u64,
}

/// One node's part of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeTotals {
    #[schema(value_type = u32)]
    pub node: NodeIndex,
    pub slot_count: u32,
    pub execution_count: u64,
    #[serde(flatten)]
    pub time: SlotTime,
    pub transferred_bytes: u64,
}

/// What a node reports about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeHealth {
    #[schema(value_type = u32)]
    pub node: NodeIndex,
    pub is_ready: bool,
    /// No data awaits repair, and none is missing.
    pub is_healthy: bool,
    pub busy_slot_count: u32,
    pub runnable_step_count: u64,
    pub durable_bytes: u64,
    pub shard_count: u64,
    pub free_bytes: Option<u64>,
    /// Each holder of an object counts it.
    pub under_replicated_object_count: u64,
    pub under_replicated_record_segment_count: u64,
    pub pending_repair_count: u64,
    /// Each holder of an object's record counts it.
    pub missing_object_count: u64,
    pub lost_segment_count: u64,
    /// Since the node started.
    pub corrupt_copy_count: u64,
}

/// The shares of the stored data that cannot be read, from 0 to 1. They are estimated from the
/// members' states, so they follow a failure as soon as its nodes are marked down.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Availability {
    /// Of the replicated objects and of the records: every holder is down or has lost its disk.
    pub unavailable_replica_share: f64,
    /// The part of that whose holders have all lost their disks, until the loss is acknowledged.
    pub lost_replica_share: f64,
    /// Of the striped blobs, if there are any: too few shards are left to decode them.
    pub unavailable_stripe_share: f64,
}
