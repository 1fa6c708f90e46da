//! Splits a job's first plan, starts the owners, and follows their status.

use super::inputs::InputRequests;
use super::totals::PartitionTotals;
use super::{PartitionEvent, Partitions};
use crate::coordinator::driver::{Event, RunDriver};
use crate::rpc::CALL_TIMEOUT;
use crate::rpc::partitions::{
    Directive, PartitionSpec, PartitionStart, PartitionStatus, PollPartition, StartPartition,
};
use futures::future::{BoxFuture, FutureExt, Shared, join_all, ready};
use hashfold_model::NodeIndex;
use hashfold_scheduler::{
    Epoch, Manifest, Partition, PartitionIndex, PartitionLayout, ROOT_PARTITION, RunId, RunOwner,
};
use hashfold_transport::Rpc;
use std::{sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// Settlement takes a message between owners for each crossing of a path, one after another. A plan is
/// split only if it has at most this many for each `ScaleOptions::min_partitioned_step_count` steps.
const CROSSINGS_PER_MIN_STEP_COUNT: usize = 16;

/// A partition may have tens of megabytes, and the root sends all of them at once.
pub(super) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);
/// The root's successor continues the partitions only if one of these owners survives.
const LAYOUT_COPY_COUNT: PartitionIndex = 3;

/// A slow owner delays `Start` by at most this long.
const START_WAIT_TIMEOUT: Duration = Duration::from_millis(250);

/// Why the job must be resumed from its records.
#[derive(Clone, Copy, Debug)]
pub(crate) enum PartitionFailure {
    /// Too many owners have been lost, or one while the job was ending.
    LostOwner,
    /// Lost values depend on one another across many partitions, at a round trip for each.
    DeepRecomputation,
    /// See `Ledger::lacks_cost`.
    MissingCost,
    /// Only a run of the whole graph can choose the steps that the budget pays for.
    ExceededBudget,
}

pub(super) struct RemotePartition {
    /// Kept for the owner's successor.
    pub description: Arc<Partition>,
    /// Yields whether the owner has received the partition.
    start: Shared<BoxFuture<'static, bool>>,
    /// As of its last reply to the current directive.
    is_complete: bool,
    pub totals: PartitionTotals,
}

impl RemotePartition {
    pub fn has_started(&self) -> bool {
        self.start.peek() == Some(&true)
    }

    /// For an owner that an earlier root has started.
    pub fn from_running(description: Partition) -> Self {
        Self {
            description: description.into(),
            start: ready(true).boxed().shared(),
            is_complete: false,
            totals: PartitionTotals::new(true),
        }
    }
}

#[derive(Default)]
pub(super) struct Root {
    layout: Arc<PartitionLayout>,
    pub replacement_count: usize,
    /// The replacements of successors that never received their partition.
    pub unstarted_successor_count: usize,
    pub has_merged_answers: bool,
    /// From partition 1.
    pub remote_partitions: Vec<RemotePartition>,
    pub directive: Directive,
    pub input_requests: InputRequests,
    /// Set while the partitions are in the state that the proposed `Finish` pays for.
    pub manifest_sender: Option<oneshot::Sender<Arc<Manifest>>>,
    /// Of the accepted seals: the lowest claim baseline, and the lowest confirmed view.
    pub baseline_log_index: Option<u64>,
    pub confirmed_view_version: Option<u64>,
}

impl Root {
    pub fn new(layout: Arc<PartitionLayout>, root_epoch: Epoch) -> Self {
        Self {
            layout,
            directive: Directive { root_epoch, ..Directive::default() },
            ..Self::default()
        }
    }
}

impl RunDriver {
    pub(in crate::coordinator) fn is_root(&self) -> bool {
        self.partitions.as_ref().is_some_and(|partitions| partitions.root.is_some())
    }

    pub(super) fn find_root(&mut self) -> Option<&mut Root> {
        self.partitions.as_mut()?.root.as_mut()
    }

    pub(super) fn root(&self) -> &Root {
        self.partitions().root.as_ref().expect("the driver is a root")
    }

    pub(super) fn root_mut(&mut self) -> &mut Root {
        self.find_root().expect("the driver is a root")
    }

    /// The caller must then drop the driver, which makes no further progress.
    pub fn wait_for_partition_failure(&self) -> impl Future<Output = PartitionFailure> + use<> {
        let failure = self.partition_failure.clone();
        async move { *failure.wait().await }
    }

    pub(super) fn fail_partitions(&self, failure: PartitionFailure) {
        self.partition_failure.set(failure).ok();
    }

    /// Splits the run before `Start`, if it is large enough, and waits briefly until the owners have it.
    pub async fn start_provisional_owners(&mut self) {
        self.split_run(true);
        let Some(root) = self.find_root() else { return };
        let starts = join_all(root.remote_partitions.iter().map(|remote| remote.start.clone()));
        tokio::time::timeout(START_WAIT_TIMEOUT, starts).await.ok();
    }

    /// Lets the run be divided among owners if its first plan is large enough.
    pub fn allow_split(&mut self) {
        self.progress.hold_first_plan(self.coordinator.options.scale().min_partitioned_step_count);
    }

    /// Splits the run, or else assigns the plan that it holds. Call it before each `poll_assignment`.
    pub(in crate::coordinator) fn split_run(&mut self, is_provisional: bool) {
        let step_count = self.progress.get_held_plan().len();
        if step_count == 0 {
            return;
        }
        let range_count = (self.progress.count_workers() as f64).sqrt().ceil() as u8;
        let max_crossing_count = (step_count * CROSSINGS_PER_MIN_STEP_COUNT)
            / self.coordinator.options.scale().min_partitioned_step_count.max(1);
        let (progress, epoch) = (&mut self.progress, self.epoch);
        let partitions = self.coordinator.run_in_place(step_count, || {
            let map = progress.create_partition_map(range_count);
            let count = map.count_partitions();
            // A single owner would have all the work of the root.
            if count <= 2 || progress.count_crossings(&map) as usize > max_crossing_count {
                progress.assign_held_plan();
                return None;
            }
            Some((progress.split_run(&map, &vec![epoch; count]), progress.create_layout(map)))
        });
        let Some((partitions, layout)) = partitions else { return self.acquire_remote_pins() };
        tracing::trace!(target: "mechanism", "partitions");
        let nodes = partitions.iter().map(|partition| self.choose_owner(partition));
        let nodes = Vec::from_iter([self.coordinator.index].into_iter().chain(nodes));
        tracing::debug!(job = %self.progress.context().job, owners = ?nodes, "split the plan");
        let owners = nodes.into_iter().map(|node| RunOwner { node, epoch }).collect();
        self.partitions = Some(Partitions::new(owners, Some(Root::new(layout.into(), epoch))));
        self.start_partitions(partitions, is_provisional);
        if !is_provisional {
            self.continue_partitions();
        }
    }

    /// The home of a random step, so that concurrent jobs have different owners.
    fn choose_owner(&self, partition: &Partition) -> NodeIndex {
        let plan = &partition.plan;
        let draw = self.coordinator.create_serial().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let (head, tail) = plan.split_at(draw as usize % plan.len());
        let mut homes = tail.iter().chain(head).map(|planned| planned.home);
        homes.find(|home| *home != self.coordinator.index).unwrap_or(self.coordinator.index)
    }

    fn start_partitions(&mut self, partitions: Vec<Partition>, is_provisional: bool) {
        let mut messages =
            Vec::from_iter(std::iter::from_fn(|| self.progress.poll_owner_message()));
        for partition in partitions {
            let index = partition.index;
            // The memo hits that the partition reads. The owner applies them before any other message.
            let mut first_messages = Vec::new();
            while let Some(position) = messages.iter().position(|m| m.receiver.0 == index) {
                let message = messages.swap_remove(position);
                self.progress.handle_acknowledgement(message.create_acknowledgement());
                messages.extend(self.progress.poll_owner_message());
                first_messages.push(message);
            }
            let start = PartitionStart::First { messages: first_messages, is_provisional };
            let remote = self.start_owner(partition.into(), start);
            self.root_mut().remote_partitions.push(remote);
        }
    }

    /// Sends the partition to its current owner.
    pub(super) fn start_owner(
        &self,
        description: Arc<Partition>,
        start: PartitionStart,
    ) -> RemotePartition {
        let (index, owners) = (description.index, self.partitions().owners.clone());
        let (run, node) = (self.id.with_partition(index), owners[usize::from(index)].node);
        let layout = (index <= LAYOUT_COPY_COUNT).then(|| self.root().layout.clone());
        let (context, partition) = (self.progress.context().clone(), description.clone());
        let spec = Arc::new(PartitionSpec { run, owners, context, partition, layout, start });
        let coordinator = self.coordinator.clone();
        let starting = self.coordinator.tasks.spawn_with_result(async move {
            let create_request = || StartPartition(spec.clone());
            coordinator.call_owner(node, create_request, TRANSFER_TIMEOUT).await.is_ok()
        });
        let start = starting.map(|result| result == Some(true)).boxed().shared();
        RemotePartition {
            description,
            start,
            is_complete: false,
            totals: PartitionTotals::new(false),
        }
    }

    pub(super) fn list_remote_partitions(&self) -> Vec<PartitionIndex> {
        self.root().remote_partitions.iter().map(|remote| remote.description.index).collect()
    }

    /// The future yields `None` if the owner is lost.
    pub(super) fn call_partition<T, R: Rpc<Reply = Option<T>>, F: Fn(RunId) -> R>(
        &self,
        partition: PartitionIndex,
        create_request: F,
        timeout: Duration,
    ) -> impl Future<Output = Option<T>> + use<T, R, F> {
        let (coordinator, run) = (self.coordinator.clone(), self.id.with_partition(partition));
        let node = self.partitions().owners[usize::from(partition)].node;
        let start = self.root().remote_partitions[usize::from(partition) - 1].start.clone();
        async move {
            let call = coordinator.call_owner(node, move || create_request(run), timeout);
            let call_after_start = async {
                start.await.then_some(())?;
                call.await.ok()?
            };
            coordinator.run_while_responsive(node, call_after_start).await?
        }
    }

    /// Sends a new directive, so that only later replies count.
    pub(in crate::coordinator) fn continue_partitions(&mut self) {
        if !self.is_root() {
            return;
        }
        self.advance_directive();
        self.continue_partition();
        if self.root().directive.requests_checks {
            self.progress.request_all_checks();
        }
        self.list_remote_partitions()
            .into_iter()
            .for_each(|index| self.poll_partition(index, false));
    }

    pub(super) fn advance_directive(&mut self) -> u64 {
        self.progress.set_job_seal(None);
        let root = self.root_mut();
        root.remote_partitions.iter_mut().for_each(|remote| remote.is_complete = false);
        root.manifest_sender = None;
        root.directive.sequence += 1;
        root.directive.sequence
    }

    fn poll_partition(&self, partition: PartitionIndex, was_complete: bool) {
        let directive @ Directive { sequence, .. } = self.root().directive.clone();
        let create_request =
            move |run| PollPartition { run, directive: directive.clone(), was_complete };
        let call = self.call_partition(partition, create_request, CALL_TIMEOUT);
        self.spawn_event(call.map(move |status| {
            Event::Partition(PartitionEvent::Status { partition, sequence, status })
        }));
    }

    pub(super) fn handle_partition_status(
        &mut self,
        partition: PartitionIndex,
        sequence: u64,
        status: Option<PartitionStatus>,
    ) {
        if sequence != self.root().directive.sequence {
            return;
        }
        let (root, owner) =
            (self.partitions().owners[0], self.partitions().owners[usize::from(partition)]);
        let Some(mut status) = status else { return self.replace_lost_owner(partition, owner) };
        self.poll_partition(partition, status.is_complete);
        let reported_peers = std::mem::take(&mut status.unreachable_peers);
        let own_peers = std::mem::take(&mut self.partitions_mut().unreachable_peers);
        self.apply_partition_status(partition, status);
        for (peer_partition, peer) in reported_peers.into_iter().chain(own_peers) {
            if peer_partition != ROOT_PARTITION {
                self.replace_lost_owner(peer_partition, peer);
            } else if peer == root {
                self.replace_lost_owner(partition, owner);
            }
        }
    }

    pub(super) fn apply_partition_status(
        &mut self,
        partition: PartitionIndex,
        mut status: PartitionStatus,
    ) {
        if status.run.lacks_cost {
            self.fail_partitions(PartitionFailure::MissingCost);
        } else if status.has_deep_recomputation || self.progress.has_deep_recomputation() {
            self.fail_partitions(PartitionFailure::DeepRecomputation);
        }
        let remote = &mut self.root_mut().remote_partitions[usize::from(partition) - 1];
        remote.is_complete = status.is_complete;
        remote.totals.apply_report(&mut status.run.workers);
        self.progress.set_partition_status(partition, status.run);
        if self.progress.exceeds_shared_budget() {
            self.fail_partitions(PartitionFailure::ExceededBudget);
        }
    }

    /// True for any driver but a root.
    pub(in crate::coordinator) fn are_partitions_complete(&self) -> bool {
        !self.is_root() || self.root().remote_partitions.iter().all(|remote| remote.is_complete)
    }

    /// Like `Progress::request_all_checks`, for every partition.
    pub fn request_all_checks(&mut self) -> bool {
        match self.find_root() {
            // A seal shows whether the checks have settled further steps.
            Some(root) => !std::mem::replace(&mut root.directive.requests_checks, true),
            None => self.progress.request_all_checks(),
        }
    }

    /// Like `Progress::reconfirm_outputs`, for every partition.
    pub fn request_reconfirmation(&mut self) {
        self.progress.reconfirm_outputs();
        if let Some(root) = self.find_root() {
            root.directive.reconfirmation_count += 1;
        }
    }
}
