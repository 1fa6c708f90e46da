//! Drives one partition for as long as its root runs the job.

use super::registry::Registration;
use super::{Partitions, list_epochs};
use crate::coordinator::Coordinator;
use crate::coordinator::driver::{RunDriver, RunGoal, Turn};
use crate::rpc::partitions::{
    CollectOutcomes, Directive, EndPartition, PartitionSeal, PartitionSpec, PartitionStart,
    PartitionStatus, PollPartition, SealPartition, StartPartition,
};
use crate::rpc::takeover::AdoptOwners;
use crate::services::STEP_STATE_BYTES;
use hashfold_scheduler::{OwnerMessage, PartitionOutcomes, Progress, RunId, Seal};
use std::{sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

/// A poll is answered after this time, or when the partition becomes complete or incomplete.
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub(super) enum Request {
    Poll(PollPartition, oneshot::Sender<PartitionStatus>),
    Seal(SealPartition, oneshot::Sender<(Seal, PartitionSeal)>),
    Outcomes(oneshot::Sender<PartitionOutcomes>),
}

impl Request {
    pub fn find_directive(&self) -> Option<&Directive> {
        match self {
            Self::Poll(PollPartition { directive, .. }, _)
            | Self::Seal(SealPartition { directive, .. }, _) => Some(directive),
            Self::Outcomes(_) => None,
        }
    }
}

struct PendingPoll {
    was_complete: bool,
    deadline: Instant,
    reply: oneshot::Sender<PartitionStatus>,
}

struct Owner {
    driver: RunDriver,
    /// The latest that the root has sent.
    directive: Directive,
    polls: Vec<PendingPoll>,
}

impl Coordinator {
    pub(super) fn register_owner_handlers(&self) {
        self.register(|coordinator, _, StartPartition(spec)| async move {
            coordinator.start_partition(Arc::unwrap_or_clone(spec))
        });
        self.register(|coordinator, _, request: PollPartition| async move {
            coordinator.query_owner(request.run, |reply| Request::Poll(request, reply)).await
        });
        self.register(|coordinator, _, request: SealPartition| async move {
            coordinator.query_owner(request.run, |reply| Request::Seal(request, reply)).await
        });
        self.register(|coordinator, _, CollectOutcomes(run)| async move {
            coordinator.query_owner(run, Request::Outcomes).await
        });
        self.register(|coordinator, _, request: AdoptOwners| async move {
            coordinator.owned_partitions.follow_root(request)
        });
        self.register(|coordinator, _, message: EndPartition| async move {
            coordinator.owned_partitions.end_partition(message)
        });
    }

    /// Returns `None` unless this node owns `run`.
    async fn query_owner<T>(
        &self,
        run: RunId,
        create_request: impl FnOnce(oneshot::Sender<T>) -> Request,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.owned_partitions.queue_request(run, create_request(sender));
        receiver.await.ok()
    }

    fn start_partition(&self, spec: PartitionSpec) {
        let Some(Registration { requests, root }) = self.owned_partitions.register_partition(&spec)
        else {
            return;
        };
        let (run, job, coordinator) = (spec.run, spec.context.job, self.clone());
        let epoch = spec.owners[usize::from(run.partition)].epoch;
        let suspect_count = spec.context.suspects.len();
        self.tasks.spawn(async move {
            // The root has admitted the job, so a partition waits for no memory.
            let size_bytes = STEP_STATE_BYTES * spec.partition.global_steps.len() as u64;
            let _memory = coordinator.count_assigned_memory(size_bytes);
            let serving = async {
                let is_provisional = spec.start.is_provisional();
                let driver = coordinator.create_partition_driver(spec).await;
                let mut owner =
                    Owner { driver, directive: Directive::default(), polls: Vec::new() };
                owner.serve_root(requests, is_provisional).await
            };
            tokio::select! {
                biased;
                () = coordinator.wait_for_partition_end(run, (job, suspect_count), root) => {}
                _ = serving => {}
            }
            coordinator.owned_partitions.remove_partition(run, epoch);
        });
    }

    async fn create_partition_driver(&self, spec: PartitionSpec) -> RunDriver {
        let PartitionSpec { run, owners, context, partition, start, .. } = spec;
        tracing::debug!(job = %context.job, partition = partition.index, "received a partition");
        let (epoch, step_count) =
            (owners[usize::from(run.partition)].epoch, partition.global_steps.len());
        let create_progress = |messages: Vec<OwnerMessage>| {
            self.run_in_place(step_count, || {
                let planning = (self.index, self.options.placement, self.create_serial());
                let partition = Arc::unwrap_or_clone(partition);
                let mut progress =
                    Progress::from_partition(partition, &list_epochs(&owners), context, planning);
                messages.into_iter().for_each(|message| _ = progress.handle_owner_message(message));
                progress
            })
        };
        let mut driver = match start {
            PartitionStart::First { messages, .. } => {
                let channel = self.open_channel(run, epoch);
                RunDriver::with_channel(self, create_progress(messages), RunGoal::Return, channel)
            }
            PartitionStart::Takeover => {
                let building = async { create_progress(Vec::new()) };
                let (takeover, progress) =
                    tokio::join!(biased; self.adopt_run(run, epoch), building);
                self.resume_partition(takeover, progress).await
            }
        };
        driver.partitions = Some(Partitions::new(owners, None));
        driver.update_plan();
        driver
    }
}

impl Owner {
    /// Returns when `requests` is closed, or a worker knows a later owner.
    async fn serve_root(
        &mut self,
        mut requests: mpsc::UnboundedReceiver<Request>,
        is_provisional: bool,
    ) -> Option<()> {
        // The root sends its first request after `Start`.
        if is_provisional {
            let request = self.driver.assign_during(requests.recv()).await?;
            self.driver.confirm_workers();
            self.handle_request(request).await;
        }
        let mut events = Vec::new();
        while !self.driver.is_superseded {
            let request = if self.driver.is_stopped() {
                self.driver.serve_during(requests.recv()).await
            } else {
                let turn = self.driver.run_turn(&mut events, |_| false);
                self.answer_polls(turn == Turn::Complete);
                tokio::select! {
                    biased;
                    request = requests.recv() => request,
                    () = self.driver.wait_for_events(&mut events) => continue,
                }
            };
            self.handle_request(request?).await;
        }
        None
    }

    async fn handle_request(&mut self, request: Request) {
        match request {
            Request::Poll(PollPartition { directive, was_complete, .. }, reply) => {
                if self.apply_directive(directive, false) {
                    let deadline = Instant::now() + STATUS_INTERVAL;
                    self.polls.push(PendingPoll { was_complete, deadline, reply });
                }
            }
            Request::Seal(request, reply) => {
                if self.apply_directive(request.directive.clone(), true) {
                    reply.send(self.driver.seal_partition(&request).await).ok();
                }
            }
            Request::Outcomes(reply) => {
                let (coordinator, progress) = (&self.driver.coordinator, &self.driver.progress);
                let export = || progress.export_all_outcomes();
                reply.send(coordinator.run_in_place(progress.graph().step_count(), export)).ok();
            }
        }
    }

    /// Returns false if the root has sent a later directive, and so waits for no reply.
    fn apply_directive(&mut self, directive: Directive, is_seal: bool) -> bool {
        if directive.root_epoch > self.directive.root_epoch {
            self.directive = Directive::default();
        }
        let sequence = directive.sequence;
        if sequence > self.directive.sequence {
            for (partition, owner) in &directive.replaced_owners {
                self.driver.set_owner(*partition, *owner);
            }
            if directive.reconfirmation_count > self.directive.reconfirmation_count {
                self.driver.progress.reconfirm_outputs();
            }
            if !is_seal {
                self.driver.continue_partition();
                if directive.requests_checks {
                    self.driver.progress.request_all_checks();
                }
            }
            self.directive = directive;
            self.polls.clear();
        }
        sequence == self.directive.sequence
    }

    fn answer_polls(&mut self, is_complete: bool) {
        let now = Instant::now();
        let is_due =
            |poll: &mut PendingPoll| poll.was_complete != is_complete || now >= poll.deadline;
        for poll in self.polls.extract_if(.., is_due) {
            poll.reply.send(self.driver.create_partition_status(is_complete)).ok();
        }
    }
}

impl RunDriver {
    pub(super) fn create_partition_status(&self, is_complete: bool) -> PartitionStatus {
        let mut run = self.progress.compute_status();
        if is_complete {
            run.output_bytes = self.progress.sum_output_bytes();
        }
        PartitionStatus {
            run,
            is_complete,
            unreachable_peers: self.partitions().unreachable_peers.clone(),
            has_deep_recomputation: self.progress.has_deep_recomputation(),
        }
    }
}
