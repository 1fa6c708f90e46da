//! Replaces a lost owner, while its workers and the other owners continue (journal/takeover.md).

use super::PartitionFailure;
use crate::coordinator::driver::RunDriver;
use crate::rpc::partitions::PartitionStart;
use hashfold_scheduler::{PartitionIndex, ROOT_PARTITION, RunOwner};

/// The job may be what stops its owners. So a root replaces only this many, and one more for every
/// `PARTITIONS_PER_REPLACEMENT`. A further loss counts toward the job's backoff.
const MIN_REPLACEMENT_COUNT: usize = 2;
const PARTITIONS_PER_REPLACEMENT: usize = 2;

impl RunDriver {
    /// Does nothing unless `owner` is still that of `partition`.
    pub(super) fn replace_lost_owner(&mut self, partition: PartitionIndex, owner: RunOwner) {
        if self.find_owner(partition) != Some(owner) {
            return;
        }
        let is_successor = owner.epoch > self.epoch;
        let root = self.root_mut();
        // After a large loss, successors are chosen among nodes that are not yet known to be down.
        // The job cannot have stopped one that never received it.
        if is_successor
            && !root.remote_partitions[usize::from(partition) - 1].has_started()
            && root.unstarted_successor_count < 2 * root.remote_partitions.len()
        {
            root.unstarted_successor_count += 1;
        } else {
            root.replacement_count += 1;
        }
        let max_count =
            MIN_REPLACEMENT_COUNT + root.remote_partitions.len() / PARTITIONS_PER_REPLACEMENT;
        // The root cannot discard the answers that it has merged.
        if root.replacement_count > max_count || root.has_merged_answers {
            return self.fail_partitions(PartitionFailure::LostOwner);
        }
        self.start_successor(partition);
        self.continue_partitions();
    }

    pub(super) fn start_successor(&mut self, partition: PartitionIndex) {
        // Running recursions would keep reporting their charges to the lost owner.
        if self.progress.has_shared_budget() {
            return self.fail_partitions(PartitionFailure::LostOwner);
        }
        tracing::trace!(target: "mechanism", "replaced owner");
        let (index, owners) = (usize::from(partition), &self.partitions().owners);
        let description = self.root().remote_partitions[index - 1].description.clone();
        let mut workers = self.coordinator.list_workers(&self.coordinator.get_view());
        workers.retain(|worker| worker.node != owners[index].node);
        // A neighbor of the lost owner is connected to most of its workers.
        let nodes = workers.iter().map(|worker| worker.node);
        let node = nodes.min_by_key(|node| {
            let partition_count = owners.iter().filter(|owner| owner.node == *node).count();
            (partition_count, node.abs_diff(owners[index].node))
        });
        let epoch = owners[index].epoch.max(self.epoch) + 1;
        let owner = RunOwner { node: node.unwrap_or(self.coordinator.index), epoch };
        tracing::info!(job = %self.progress.context().job, partition, ?owner, "replacing an owner");
        self.set_owner(partition, owner);
        self.root_mut().directive.replaced_owners.insert(partition, owner);
        let successor = self.start_owner(description, PartitionStart::Takeover);
        let remote = &mut self.root_mut().remote_partitions[index - 1];
        remote.totals = std::mem::replace(remote, successor).totals;
        remote.totals.replace_owner();
    }

    /// Does nothing unless the epoch of `owner` is new.
    pub(super) fn set_owner(&mut self, partition: PartitionIndex, owner: RunOwner) {
        if self.find_owner(partition).is_some_and(|known| known.epoch < owner.epoch) {
            self.partitions_mut().owners[usize::from(partition)] = owner;
            self.progress.advance_epoch(partition, owner.epoch);
            if partition == ROOT_PARTITION {
                self.progress.follow_root(owner.node);
            }
        }
    }
}
