//! Lists the partitions that this node owns, and fences their roots' requests by epoch.

use super::owner::Request;
use crate::coordinator::Coordinator;
use crate::rpc::partitions::{Directive, EndPartition, PartitionSpec};
use crate::rpc::takeover::{AdoptOwners, FoundPartition};
use crate::rpc::{CALL_TIMEOUT, FindEndedRuns};
use hashfold_model::{JobId, NodeIndex};
use hashfold_scheduler::{Epoch, PartitionLayout, ROOT_PARTITION, RunId, RunOwner};
use hashfold_transport::watch;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// The owner asks this often whether the root still has the run, since `EndPartition` may be lost.
const ROOT_CHECK_INTERVAL: Duration = Duration::from_secs(3);

/// Removing an entry ends its partition.
#[derive(Default)]
pub(in crate::coordinator) struct OwnedPartitions(Mutex<BTreeMap<RunId, OwnedPartition>>);

struct OwnedPartition {
    requests: mpsc::UnboundedSender<Request>,
    root: watch::Sender<RunOwner>,
    /// As of the last queued directive.
    owners: Vec<RunOwner>,
    layout: Option<Arc<PartitionLayout>>,
    /// The job's `Start` is known to be committed.
    is_confirmed: bool,
}

pub(super) struct Registration {
    pub requests: mpsc::UnboundedReceiver<Request>,
    /// It is closed when the partition must end.
    pub root: watch::Receiver<RunOwner>,
}

impl OwnedPartitions {
    /// Returns `None` if this node has the partition with the same epoch, or a later one, or if
    /// `spec` names no owner for it.
    pub(super) fn register_partition(&self, spec: &PartitionSpec) -> Option<Registration> {
        let (index, mut partitions) = (usize::from(spec.run.partition), self.0.lock());
        let (known, owner) = (partitions.get(&spec.run), spec.owners.get(index)?);
        if known.is_some_and(|known| known.owners[index].epoch >= owner.epoch) {
            return None;
        }
        let (request_sender, requests) = mpsc::unbounded_channel();
        let (root_sender, root) = watch::channel(spec.owners[0]);
        let partition = OwnedPartition {
            requests: request_sender,
            root: root_sender,
            owners: spec.owners.clone(),
            layout: spec.layout.clone(),
            is_confirmed: !spec.start.is_provisional(),
        };
        partitions.insert(spec.run, partition);
        Some(Registration { requests, root })
    }

    /// Removes the partition, unless this node has received it again since `epoch`.
    pub(super) fn remove_partition(&self, run: RunId, epoch: Epoch) {
        let mut partitions = self.0.lock();
        let known = partitions.get(&run);
        if known.is_some_and(|known| known.owners[usize::from(run.partition)].epoch == epoch) {
            partitions.remove(&run);
        }
    }

    pub(super) fn end_partition(&self, EndPartition { run, root_epoch }: EndPartition) {
        let mut partitions = self.0.lock();
        if partitions.get(&run).is_some_and(|known| known.owners[0].epoch <= root_epoch) {
            partitions.remove(&run);
        }
    }

    /// Drops `request` unless this node owns `run` for the root that has sent it.
    pub(super) fn queue_request(&self, run: RunId, request: Request) {
        let mut partitions = self.0.lock();
        let Some(partition) = partitions.get_mut(&run) else { return };
        if let Some(Directive { root_epoch, replaced_owners, .. }) = request.find_directive() {
            if *root_epoch != partition.owners[0].epoch {
                return;
            }
            for (index, owner) in replaced_owners {
                let Some(known_owner) = partition.owners.get_mut(usize::from(*index)) else {
                    return;
                };
                *known_owner = std::cmp::max_by_key(*known_owner, *owner, |owner| owner.epoch);
            }
            partition.is_confirmed = true;
        }
        partition.requests.send(request).ok();
    }

    pub(super) fn follow_root(
        &self,
        AdoptOwners { run, root }: AdoptOwners,
    ) -> Vec<FoundPartition> {
        let mut partitions = self.0.lock();
        let siblings = partitions.range_mut(run..=run.with_partition(u8::MAX));
        let follow_root = |(id, partition): (&RunId, &mut OwnedPartition)| {
            partition.owners[0] = root;
            partition.root.send_replace(root);
            let (owners, layout) = (partition.owners.clone(), partition.layout.clone());
            FoundPartition { index: id.partition, owners, layout }
        };
        siblings.filter(|(_, known)| known.owners[0].epoch <= root.epoch).map(follow_root).collect()
    }

    fn is_confirmed(&self, run: RunId) -> bool {
        self.0.lock().get(&run).is_some_and(|partition| partition.is_confirmed)
    }
}

impl Coordinator {
    /// Returns once the partition is removed, or has lost its root and no successor has come.
    pub(super) async fn wait_for_partition_end(
        &self,
        run: RunId,
        (job, suspect_count): (JobId, usize),
        mut roots: watch::Receiver<RunOwner>,
    ) {
        loop {
            let root = roots.borrow_and_update().node;
            let wait_for_expiry = async {
                self.wait_for_root_end(run, root).await;
                if self.owned_partitions.is_confirmed(run) && !self.control.is_cut_off() {
                    self.wait_for_orphan_expiry(job, suspect_count).await;
                }
            };
            tokio::select! {
                biased;
                change = roots.changed() => if change.is_err() { return },
                () = wait_for_expiry => return,
            }
        }
    }

    /// It also returns once this node is cut off, and so cannot write records.
    async fn wait_for_root_end(&self, run: RunId, root: NodeIndex) {
        let create_request = || FindEndedRuns(vec![run.with_partition(ROOT_PARTITION)]);
        while self
            .control
            .run_while_up(root, tokio::time::sleep(ROOT_CHECK_INTERVAL))
            .await
            .is_some()
            && !self.control.is_cut_off()
            && let Ok(ended_runs) = self.call_owner(root, create_request, CALL_TIMEOUT).await
            && ended_runs.is_empty()
        {}
    }

    /// `owners` begins with the root.
    pub(super) fn end_owners(&self, id: RunId, owners: &[RunOwner]) {
        for (partition, owner) in (0..=u8::MAX).zip(owners).skip(1) {
            let (run, root_epoch) = (id.with_partition(partition), owners[0].epoch);
            self.transport.send(owner.node, EndPartition { run, root_epoch });
        }
    }
}
