//! Takes over a run whose workers have continued without its owner (journal/takeover.md).

use super::channels::RunChannel;
use super::partitions::AdoptedOwners;
use super::{Coordinator, RunDriver, RunGoal};
use crate::rpc::partitions::EndPartition;
use crate::rpc::takeover::{AdoptRun, FindJobRuns, FoundRun, Replay};
use crate::rpc::{CALL_TIMEOUT, EndRun};
use futures::future::OptionFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use hashfold_model::{JobId, NodeIndex, StepIndex, wire};
use hashfold_scheduler::{
    AdoptedWorker, Epoch, Progress, ROOT_PARTITION, RunContext, RunId, RunOwner, StepReport,
    StepResult, compute_first_epoch,
};
use hashfold_transport::Rpc;
use std::time::Duration;

/// Bounds the duplicate work of a run that no successor takes over.
const ORPHAN_TIMEOUT: Duration = Duration::from_secs(30);

/// What the workers of a run have replayed. Their later reports wait in `channel`.
pub(crate) struct Takeover {
    channel: RunChannel,
    replays: Vec<(NodeIndex, Replay)>,
    guard: ChannelGuard,
    /// Set for the root of a partitioned run.
    owners: Option<AdoptedOwners>,
    /// A run that adopts nothing may be divided among new owners.
    pub may_split: bool,
}

/// Closes a channel that no driver has received.
struct ChannelGuard(Option<(Coordinator, RunId, Epoch)>);

impl Drop for ChannelGuard {
    fn drop(&mut self) {
        if let Some((coordinator, id, epoch)) = self.0.take() {
            coordinator.close_channel(id, epoch);
        }
    }
}

impl Coordinator {
    /// Sends `request` to every worker, and yields the replies as they arrive.
    fn call_workers<R: Rpc + Clone>(
        &self,
        request: R,
    ) -> impl futures::Stream<Item = (NodeIndex, R::Reply)> + Unpin {
        let workers = self.list_workers(&self.get_view());
        self.call_nodes(workers.iter().map(|worker| worker.node).collect(), request)
    }

    pub(super) fn call_nodes<R: Rpc + Clone>(
        &self,
        nodes: Vec<NodeIndex>,
        request: R,
    ) -> impl futures::Stream<Item = (NodeIndex, R::Reply)> + Unpin {
        let call_node = |node| {
            let call = self.transport.call(node, request.clone(), CALL_TIMEOUT);
            async move { Some((node, self.run_while_responsive(node, call).await?.ok()?)) }
        };
        FuturesUnordered::from_iter(nodes.into_iter().map(call_node)).filter_map(std::future::ready)
    }

    /// A run that workers still execute, and whose plan the run of `context` may continue under
    /// `epoch`. It ends the other plans that it finds.
    async fn find_earlier_run(&self, context: &RunContext, epoch: Epoch) -> Option<FoundRun> {
        let mut replies = self.call_workers(FindJobRuns(context.job));
        while let Some((node, mut runs)) = replies.next().await {
            runs.retain(|run| run.owner.epoch < epoch);
            let is_usable = |run: &&FoundRun| {
                // Its workers may need a table of limits that depends on a share which has ended.
                run.context.lazy_limits.is_none_or(|limits| !limits.has_unlimited_steps)
                    && run.context.suspects == context.suspects
                    && !run.context.requires_whole_costs
            };
            let get_root_id = |run: &FoundRun| run.id.with_partition(ROOT_PARTITION);
            let latest = runs.iter().filter(is_usable).max_by_key(|run| (run.owner.epoch, run.id));
            let root_id = latest.map(get_root_id);
            for run in runs.extract_if(.., |run| Some(get_root_id(run)) != root_id) {
                self.end_found_run(node, &run, epoch);
            }
            if !runs.is_empty() {
                return runs.pop();
            }
        }
        None
    }

    /// Ends `run` on `worker` and on its owner, for the root of `root_epoch`.
    fn end_found_run(&self, worker: NodeIndex, run: &FoundRun, root_epoch: Epoch) {
        let FoundRun { id: run, owner, .. } = *run;
        if run.partition != ROOT_PARTITION {
            self.transport.send(owner.node, EndPartition { run, root_epoch });
        }
        self.transport.send(worker, EndRun { run, epoch: owner.epoch });
    }

    /// Ends every partition of the plan of `root_id` that a worker has.
    async fn end_plan(&self, job: JobId, root_id: RunId, root_epoch: Epoch) {
        let mut replies = self.call_workers(FindJobRuns(job));
        while let Some((node, runs)) = replies.next().await {
            let is_part = |run: &&FoundRun| run.id.with_partition(ROOT_PARTITION) == root_id;
            // A later root may have found the layout, and adopted the plan.
            let is_earlier = |run: &&FoundRun| run.owner.epoch <= root_epoch;
            for run in runs.iter().filter(is_part).filter(is_earlier) {
                self.end_found_run(node, run, root_epoch);
            }
        }
    }

    /// Makes this node the owner of `run`. A worker that the request does not reach drops the run at
    /// its next assignment.
    pub(super) async fn adopt_run(&self, run: RunId, epoch: Epoch) -> Takeover {
        tracing::trace!(target: "mechanism", "takeover");
        let takeover = self.create_takeover(run, epoch);
        let owner = RunOwner { node: self.index, epoch };
        let replies: Vec<_> = self.call_workers(AdoptRun { run, owner }).collect().await;
        let replays = replies.into_iter().filter_map(|(node, replay)| Some((node, replay?)));
        Takeover { replays: replays.collect(), ..takeover }
    }

    fn create_takeover(&self, run: RunId, epoch: Epoch) -> Takeover {
        let guard = ChannelGuard(Some((self.clone(), run, epoch)));
        Takeover {
            channel: self.open_channel(run, epoch),
            replays: Vec::new(),
            guard,
            owners: None,
            may_split: false,
        }
    }

    /// For a root of `job_epoch` that starts from the records alone.
    pub(crate) fn create_empty_takeover(&self, job_epoch: u32) -> Takeover {
        self.create_takeover(self.create_run_id(), compute_first_epoch(job_epoch))
    }

    /// For the root of `job_epoch`, once. It adopts the workers and owners of an earlier root, if any.
    ///
    /// A `RunId` keeps the layout that it had at its first assignment, so that every message and replay
    /// under it fits that layout. A successor that cannot continue the layout takes a new `RunId`.
    pub(crate) async fn adopt_job(
        &self,
        context: &RunContext,
        job_epoch: u32,
        step_count: usize,
    ) -> Takeover {
        let epoch = compute_first_epoch(job_epoch);
        let Some(found) = self.find_earlier_run(context, epoch).await else {
            return self.create_empty_takeover(job_epoch);
        };
        let (run, is_partitioned) =
            (found.id.with_partition(ROOT_PARTITION), found.context.is_partitioned);
        let adopting_owners =
            OptionFuture::from(is_partitioned.then(|| self.adopt_owners(run, epoch, step_count)));
        let (mut takeover, owners) =
            tokio::join!(biased; self.adopt_run(run, epoch), adopting_owners);
        let owners = owners.flatten();
        takeover.discard_invalid_replays(step_count, |step| {
            owners.as_ref().is_some_and(|owners| owners.is_remote(step))
        });
        if owners.is_some() || !is_partitioned && !takeover.replays.is_empty() {
            return Takeover { owners, ..takeover };
        }
        if is_partitioned {
            tracing::trace!(target: "mechanism", "takeover without a layout");
        }
        let (coordinator, job) = (self.clone(), context.job);
        self.tasks.spawn(async move { coordinator.end_plan(job, run, epoch).await });
        self.create_empty_takeover(job_epoch)
    }

    /// For the successor of an owner. `progress` is that of a new partition.
    pub(super) async fn resume_partition(
        &self,
        mut takeover: Takeover,
        mut progress: Progress,
    ) -> RunDriver {
        let step_count = progress.graph().step_count();
        takeover.discard_invalid_replays(step_count, |step| progress.is_import(step));
        let is_known = takeover.mark_known_steps(step_count);
        // The record of an import settles nothing, but predicts the resolved keys of its consumers.
        let is_needed = |step| !is_known[step as usize];
        let lookups = self.start_lookups(progress.context(), progress.hashes(), is_needed);
        self.apply_lookups(&mut progress, lookups, Some(&mut takeover)).await;
        takeover.into_driver(self, progress)
    }

    /// Returns when a run of `job` that has lost its owner or root should stop waiting for a successor.
    pub(crate) async fn wait_for_orphan_expiry(&self, job: JobId, suspect_count: usize) {
        let wait_for_job_end = async {
            let mut changes = self.control.subscribe_jobs();
            while self.control.find_unfinished_job(job).is_some() && changes.changed().await.is_ok()
            {
            }
        };
        tokio::select! {
            biased;
            () = self.fault_log.wait_for_new_suspect(suspect_count) => {}
            _ = tokio::time::timeout(ORPHAN_TIMEOUT, wait_for_job_end) => {}
        }
    }
}

impl RunDriver {
    /// Whether the driver is a job's root, and the log has given the unfinished job to a later one.
    pub(super) fn has_later_root(&self) -> bool {
        let find_entry =
            || self.coordinator.control.find_unfinished_job(self.progress.context().job);
        self.goal == RunGoal::Return
            && self.id.partition == ROOT_PARTITION
            && find_entry().is_some_and(|entry| compute_first_epoch(entry.epoch) > self.epoch)
    }
}

impl Takeover {
    /// Whether it adopts no worker and no owner.
    pub(super) fn is_empty(&self) -> bool {
        self.replays.is_empty() && self.owners.is_none()
    }

    /// Whether the step belongs to the partition of another owner.
    pub fn is_remote(&self, step: StepIndex) -> bool {
        self.owners.as_ref().is_some_and(|owners| owners.is_remote(step))
    }

    /// Treats a worker as not adopted if its replay is of another graph or partition.
    fn discard_invalid_replays(
        &mut self,
        step_count: usize,
        is_remote: impl Fn(StepIndex) -> bool,
    ) {
        let exists = |step: StepIndex| (step as usize) < step_count;
        self.replays.retain(|(node, replay)| {
            let is_valid = replay.iterate_own_steps().all(|step| exists(step) && !is_remote(step))
                && replay.snapshot.awaited_steps.iter().copied().all(exists);
            if !is_valid {
                tracing::warn!(node, run = ?self.channel.id, "a replay has steps of another run");
            }
            is_valid
        });
    }

    /// For each step, whether another node has it or its report, so that it needs no lookup.
    pub fn mark_known_steps(&self, step_count: usize) -> Vec<bool> {
        let mut is_known =
            Vec::from_iter((0..step_count as StepIndex).map(|step| self.is_remote(step)));
        for (_, replay) in &self.replays {
            replay.iterate_own_steps().for_each(|step| is_known[step as usize] = true);
        }
        is_known
    }

    pub fn apply_reports(&mut self, progress: &mut Progress) {
        for (node, replay) in &mut self.replays {
            for batch in std::mem::take(&mut replay.reports) {
                // The steps of an undecodable batch are planned again.
                let reports: Vec<StepReport> = wire::decode(&batch.encoding).unwrap_or_default();
                let mut steps = batch.steps.into_iter().peekable();
                for report in reports {
                    let is_retained = |step: &StepIndex| {
                        *step == report.step && matches!(report.result, StepResult::Finished(_))
                    };
                    if steps.next_if(is_retained).is_some() {
                        progress.apply_replayed_report(*node, report);
                    }
                }
            }
        }
    }

    /// Call it after `apply_reports`.
    pub fn into_driver(self, coordinator: &Coordinator, mut progress: Progress) -> RunDriver {
        let Self { channel, replays, mut guard, owners, may_split } = self;
        let blocks = replays.first().and_then(|(_, replay)| replay.block_statements);
        let claim_bases = Vec::from_iter(
            replays.iter().map(|(_, r)| (r.block_statements, r.placement_log_index)),
        );
        let describe_worker =
            |(node, Replay { status, snapshot, .. })| AdoptedWorker { node, status, snapshot };
        let workers = Vec::from_iter(replays.into_iter().map(describe_worker));
        let step_count = progress.graph().step_count();
        let partitions = coordinator.run_in_place(step_count, || {
            let partitions = owners.as_ref().map(|owners| owners.split_run(&mut progress));
            progress.adopt_steps(&workers, blocks);
            partitions
        });
        let mut driver = RunDriver::with_channel(coordinator, progress, RunGoal::Return, channel);
        guard.0 = None;
        if may_split
            && driver.id.partition == ROOT_PARTITION
            && workers.is_empty()
            && owners.is_none()
        {
            driver.allow_split();
        }
        if let Some((owners, partitions)) = owners.zip(partitions) {
            driver.resume_partitions(owners, partitions);
        }
        // After a change of the members, another job may have claimed a key on other nodes than a
        // worker.
        let expected_basis = (blocks, coordinator.control.get_placement_log_index());
        if claim_bases.iter().any(|basis| *basis != expected_basis) {
            driver.progress.ledger_mut().withdraw_all_blocks();
        }
        driver
    }
}
