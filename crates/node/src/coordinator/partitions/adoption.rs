//! Lets a job's new root continue with the owners of its predecessor (journal/takeover.md).

use super::root::{RemotePartition, Root};
use super::{Partitions, list_epochs};
use crate::coordinator::Coordinator;
use crate::coordinator::driver::RunDriver;
use crate::rpc::takeover::AdoptOwners;
use futures::StreamExt;
use hashfold_model::StepIndex;
use hashfold_scheduler::{
    Epoch, Partition, PartitionLayout, Progress, ROOT_PARTITION, RunId, RunOwner,
};
use std::sync::Arc;

pub(in crate::coordinator) struct AdoptedOwners {
    layout: Arc<PartitionLayout>,
    /// The latest of each partition. The first is the new root.
    owners: Vec<RunOwner>,
    /// For each of `owners`, whether it has replied.
    is_live: Vec<bool>,
}

impl AdoptedOwners {
    /// Whether `step` belongs to another partition than the root's.
    pub fn is_remote(&self, step: StepIndex) -> bool {
        self.layout.map.get_partition(step) != ROOT_PARTITION
    }

    pub fn split_run(&self, progress: &mut Progress) -> Vec<Partition> {
        progress.resume_split(&self.layout, &list_epochs(&self.owners))
    }
}

impl Coordinator {
    /// Returns `None` if no owner has the layout of `run` for a graph of `step_count` steps. It then ends
    /// the owners that it has heard of.
    pub(in crate::coordinator) async fn adopt_owners(
        &self,
        run: RunId,
        epoch: Epoch,
        step_count: usize,
    ) -> Option<AdoptedOwners> {
        let root = RunOwner { node: self.index, epoch };
        // A node keeps its partition when it stops being a worker, as after a drain.
        let view = self.get_view();
        let members = view.members().iter().map(|member| member.index);
        let nodes = members.filter(|node| self.is_responsive(&view, *node)).collect();
        let replies: Vec<_> = self.call_nodes(nodes, AdoptOwners { run, root }).collect().await;
        let partitions = Vec::from_iter(replies.into_iter().flat_map(|(_, reply)| reply));
        let is_valid = |layout: &Arc<PartitionLayout>| {
            let partition_count = layout.map.count_partitions();
            layout.map.count_steps() == step_count
                && partitions.iter().all(|found| found.owners.len() == partition_count)
        };
        let layout = partitions.iter().find_map(|partition| partition.layout.clone());
        let Some(layout) = layout.filter(is_valid) else {
            partitions.iter().take(1).for_each(|found| self.end_owners(run, &found.owners));
            return None;
        };
        let find_latest_owner = |index: usize| {
            let owners = partitions.iter().map(|partition| partition.owners[index]);
            let owner = owners.max_by_key(|owner| owner.epoch).expect("an owner has replied");
            let is_live = (partitions.iter())
                .any(|found| usize::from(found.index) == index && found.owners[index] == owner);
            (owner, is_live)
        };
        let (owners, is_live) = (0..partitions[0].owners.len()).map(find_latest_owner).unzip();
        Some(AdoptedOwners { layout, owners, is_live })
    }
}

impl RunDriver {
    /// Makes the driver the root of `partitions`, and replaces the owners that have not replied.
    pub(in crate::coordinator) fn resume_partitions(
        &mut self,
        AdoptedOwners { layout, owners, is_live }: AdoptedOwners,
        partitions: Vec<Partition>,
    ) {
        tracing::trace!(target: "mechanism", "adopted owners");
        let mut root = Root::new(layout, self.epoch);
        root.directive.replaced_owners = (0..=u8::MAX).zip(owners.iter().copied()).collect();
        root.remote_partitions =
            partitions.into_iter().map(RemotePartition::from_running).collect();
        self.partitions = Some(Partitions::new(owners, Some(root)));
        for partition in self.list_remote_partitions() {
            if !is_live[usize::from(partition)] {
                self.start_successor(partition);
            }
        }
    }
}
