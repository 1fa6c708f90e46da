//! Divides the coordination of a large job among about √N *owners* (journal/partitions.md).
//!
//! The job's coordinator is the *root*. It plans the whole graph, and keeps the steps that need no
//! execution. Each owner drives one partition of the others, exchanges entries with its peers, and
//! returns a seal. Only the root proposes commands for the job.

mod adoption;
mod entries;
mod inputs;
mod outcomes;
mod owner;
mod registry;
mod replacement;
mod root;
mod seals;
mod totals;

pub(super) use adoption::AdoptedOwners;
pub(crate) use outcomes::PendingManifest;
pub(super) use registry::OwnedPartitions;
pub(crate) use root::PartitionFailure;

use super::Coordinator;
use super::driver::{Event, RunDriver};
use crate::rpc::partitions::{LocateInputs, LocatedInputs, PartitionStatus};
use hashfold_model::NodeIndex;
use hashfold_scheduler::{Acknowledgement, Epoch, OwnerMessage, PartitionIndex, RunId, RunOwner};
use hashfold_transport::Rpc;
use std::{collections::BTreeMap, time::Duration};
use tokio::{sync::oneshot, time::Instant};

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// An owner that is up but unreachable for this long counts as lost.
const UNREACHABLE_OWNER_TIMEOUT: Duration = Duration::from_secs(2);
/// So does a reachable one that answers no attempt of a call for this long. Its successor may succeed,
/// and otherwise the job continues without partitions.
const UNANSWERED_CALL_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) enum PartitionEvent {
    Entries(OwnerMessage, oneshot::Sender<Acknowledgement>),
    EntriesReply((PartitionIndex, RunOwner), Result<Option<Acknowledgement>, OwnerUnreachable>),
    /// For the root: the reply to the poll with `sequence`, or `None` if the owner is lost.
    Status {
        partition: PartitionIndex,
        sequence: u64,
        status: Option<PartitionStatus>,
    },
    /// For the root.
    InputRequest(LocateInputs, oneshot::Sender<LocatedInputs>),
}

pub(crate) struct OwnerUnreachable;

/// What a driver knows of the other partitions of its run.
pub(super) struct Partitions {
    /// Indexed by partition.
    owners: Vec<RunOwner>,
    /// The driver has begun a seal, and defers the workers' reports until the root continues the run.
    /// The entries between the owners therefore come to an end.
    is_stopped: bool,
    /// Some may have been replaced since.
    unreachable_peers: BTreeMap<PartitionIndex, RunOwner>,
    root: Option<root::Root>,
}

impl Partitions {
    fn new(owners: Vec<RunOwner>, root: Option<root::Root>) -> Box<Self> {
        Box::new(Self { owners, is_stopped: false, unreachable_peers: BTreeMap::new(), root })
    }
}

fn list_epochs(owners: &[RunOwner]) -> Vec<Epoch> {
    owners.iter().map(|owner| owner.epoch).collect()
}

impl Coordinator {
    pub(super) fn register_partition_handlers(&self) {
        self.register_owner_handlers();
        self.register_entry_handler();
        self.register_input_handler();
    }

    /// Repeats a call until it has a reply, or `node` counts as lost.
    async fn call_owner<R: Rpc>(
        &self,
        node: NodeIndex,
        create_request: impl Fn() -> R,
        timeout: Duration,
    ) -> Result<R::Reply, OwnerUnreachable> {
        let calling = async {
            let (mut deadline, start_time) = (None, Instant::now());
            loop {
                if let Ok(reply) = self.transport.call(node, create_request(), timeout).await {
                    return Some(reply);
                }
                let now = Instant::now();
                if now >= start_time + UNANSWERED_CALL_TIMEOUT {
                    return None;
                } else if self.transport.is_reachable(node) {
                    deadline = None;
                } else if now >= *deadline.get_or_insert(now + UNREACHABLE_OWNER_TIMEOUT) {
                    return None;
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
        };
        self.control.run_while_up(node, calling).await.flatten().ok_or(OwnerUnreachable)
    }

    /// Returns `None` unless this node's driver of `run` answers.
    async fn query_driver<T>(
        &self,
        run: RunId,
        create_event: impl FnOnce(oneshot::Sender<T>) -> PartitionEvent,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.channels.send_event(run, Event::Partition(create_event(sender)));
        receiver.await.ok()
    }
}

impl RunDriver {
    fn partitions(&self) -> &Partitions {
        self.partitions.as_ref().expect("the run is partitioned")
    }

    fn partitions_mut(&mut self) -> &mut Partitions {
        self.partitions.as_mut().expect("the run is partitioned")
    }

    /// `None` if a peer has named a partition that the run lacks.
    fn find_owner(&self, partition: PartitionIndex) -> Option<RunOwner> {
        self.partitions().owners.get(usize::from(partition)).copied()
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.partitions.as_ref().is_some_and(|partitions| partitions.is_stopped)
    }

    pub(super) fn handle_partition_event(&mut self, event: PartitionEvent) {
        match event {
            PartitionEvent::Entries(message, reply) => {
                if let Some(acknowledgement) = self.progress.handle_owner_message(message) {
                    reply.send(acknowledgement).ok();
                }
            }
            PartitionEvent::EntriesReply(peer, reply) => self.handle_entries_reply(peer, reply),
            PartitionEvent::Status { partition, sequence, status } => {
                self.handle_partition_status(partition, sequence, status)
            }
            PartitionEvent::InputRequest(request, reply) => {
                self.queue_input_request(request, reply)
            }
        }
    }

    /// Handles events and exchanges entries until `future` is ready. It assigns nothing.
    async fn serve_during<T>(&mut self, future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        loop {
            self.send_entries();
            tokio::select! {
                biased;
                output = &mut future => return output,
                Some(event) = self.receiver.recv() => self.handle_event(event, Instant::now()),
            }
        }
    }
}
