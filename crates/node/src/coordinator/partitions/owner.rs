//! Drives one partition for as long as its root runs the job.

use super::{Partitions, list_epochs};
use crate::coordinator::Coordinator;
use crate::coordinator::channels::RunChannel;
use crate::coordinator::driver::{RunDriver, RunGoal, Turn};
use crate::rpc::partitions::{
    CollectOutcomes, Directive, EndPartition, PartitionSeal, PartitionSpec, PartitionStatus,
    PollPartition, SealPartition, StartPartition,
};
use crate::rpc::{CALL_TIMEOUT, FindEndedRuns};
use crate::services::STEP_STATE_BYTES;
use hashfold_model::{Map, NodeIndex};
use hashfold_scheduler::{PartitionOutcomes, Progress, ROOT_PARTITION, RunId, Seal};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

/// A poll is answered after this time, or when the partition becomes complete or incomplete.
const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// The owner asks this often whether the root still has the run, since `EndPartition` may be lost.
const ROOT_CHECK_INTERVAL: Duration = Duration::from_secs(3);

enum Request {
    Poll(PollPartition, oneshot::Sender<PartitionStatus>),
    Seal(SealPartition, oneshot::Sender<(Seal, PartitionSeal)>),
    Outcomes(oneshot::Sender<PartitionOutcomes>),
}

/// Removing an entry ends its partition.
#[derive(Default)]
pub(in crate::coordinator) struct OwnedPartitions(
    Mutex<Map<RunId, (mpsc::UnboundedSender<Request>, DropGuard)>>,
);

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
        self.register(|coordinator, _, EndPartition(run)| async move {
            coordinator.owned_partitions.0.lock().remove(&run);
        });
    }

    /// Returns `None` unless this node owns `run`.
    async fn query_owner<T>(
        &self,
        run: RunId,
        create_request: impl FnOnce(oneshot::Sender<T>) -> Request,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.owned_partitions.0.lock().get(&run)?.0.send(create_request(sender)).ok()?;
        receiver.await.ok()
    }

    fn start_partition(&self, spec: PartitionSpec) {
        let (run, mut partitions) = (spec.run, self.owned_partitions.0.lock());
        if partitions.contains_key(&run) {
            return;
        }
        let ((sender, requests), end) = (mpsc::unbounded_channel(), CancellationToken::new());
        partitions.insert(run, (sender, end.clone().drop_guard()));
        let (root, epoch) = (spec.owners[0].node, spec.owners[usize::from(run.partition)].epoch);
        let (coordinator, channel) = (self.clone(), self.open_channel(run, epoch));
        self.tasks.spawn(async move {
            // The root has admitted the job, so a partition waits for no memory.
            let size_bytes = STEP_STATE_BYTES * spec.partition.global_steps.len() as u64;
            let _memory = coordinator.try_reserve_graph((spec.context.tenant, 0), size_bytes);
            let is_provisional = spec.is_provisional;
            let driver = coordinator.create_partition_driver(spec, channel);
            let mut owner = Owner { driver, directive: Directive::default(), polls: Vec::new() };
            tokio::select! {
                biased;
                () = end.cancelled() => {}
                () = coordinator.wait_for_root_end(run, root) => {
                    coordinator.owned_partitions.0.lock().remove(&run);
                }
                _ = owner.serve_root(requests, is_provisional) => {}
            }
        });
    }

    fn create_partition_driver(&self, spec: PartitionSpec, channel: RunChannel) -> RunDriver {
        let PartitionSpec { owners, context, partition, first_messages, .. } = spec;
        tracing::debug!(job = %context.job, partition = partition.index, "received a partition");
        let planning = (self.index, self.options.placement, self.create_serial());
        let progress = self.run_in_place(partition.global_steps.len(), || {
            let mut progress =
                Progress::from_partition(partition, &list_epochs(&owners), context, planning);
            first_messages.into_iter().for_each(|m| _ = progress.handle_owner_message(m));
            progress
        });
        let mut driver = RunDriver::with_channel(self, progress, RunGoal::Return, channel);
        driver.partitions = Some(Partitions::new(owners, None));
        driver.update_plan();
        driver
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
}

impl Owner {
    /// Returns when `requests` is closed.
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
        loop {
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
                if self.apply_directive(request.directive, true) {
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
        if directive.sequence > self.directive.sequence {
            if directive.reconfirmation_count > self.directive.reconfirmation_count {
                self.driver.progress.reconfirm_outputs();
            }
            if !is_seal {
                self.driver.partitions_mut().is_stopped = false;
                if directive.requests_checks {
                    self.driver.progress.request_all_checks();
                }
            }
            self.directive = directive;
            self.polls.clear();
        }
        directive.sequence == self.directive.sequence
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
        PartitionStatus {
            run: self.progress.compute_status(),
            is_complete,
            has_unreachable_peer: self.partitions().has_unreachable_peer,
            has_deep_recomputation: self.progress.has_deep_recomputation(),
        }
    }
}
