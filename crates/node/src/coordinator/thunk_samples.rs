//! Replaces the samples of run-time thunks that stop with their nodes.
//!
//! A thunk is sampled by the node that awaited it, which also remembers the nodes on which its thunks
//! awaited others. The job's coordinator follows those lists, and its note in the control log lasts until
//! each node has finished. If one stops, a *resampling* executes the awaiting steps and thunks again,
//! since only that finds their thunks.

use super::Coordinator;
use super::sampling::ABANDONMENT_CHECK_INTERVAL;
use crate::rpc::{CALL_TIMEOUT, ClaimResampledThunks, GetThunkSampleStatus, ThunkSampleStatus};
use futures::future::join_all;
use hashfold_model::{Hash, JobId, NodeIndex, Set, StepIndex};
use hashfold_scheduler::{Progress, RunContext, RunId};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

/// Bounds the work for a job that uses so many nodes that one fails during each resampling.
const MAX_RESAMPLING_COUNT: usize = 3;
/// The node's log may not have the job yet.
const MIN_ENTRY_LIFETIME: Duration = Duration::from_secs(60);

/// Steps by the node that executed them.
pub(super) type StepGroups = BTreeMap<NodeIndex, Vec<StepIndex>>;

/// An entry for each job whose thunks awaited others, and for each of its resamplings.
#[derive(Default)]
pub(crate) struct NestedAwaits(Mutex<BTreeMap<(JobId, Option<RunId>), Entry>>);

struct Entry {
    created_at: Instant,
    /// Where the thunks that this node awaited have awaited others.
    awaiting_nodes: BTreeSet<NodeIndex>,
    /// Executing a thunk again for each path that leads to it would take exponential time.
    resampled_thunks: Set<Hash>,
}

impl NestedAwaits {
    fn update_entry<T>(
        &self,
        job: JobId,
        resampling: Option<RunId>,
        update: impl FnOnce(&mut Entry) -> T,
    ) -> T {
        update(self.0.lock().entry((job, resampling)).or_insert_with(|| Entry {
            created_at: Instant::now(),
            awaiting_nodes: BTreeSet::new(),
            resampled_thunks: Set::default(),
        }))
    }

    fn add_awaiting_nodes(&self, job: JobId, resampling: Option<RunId>, groups: &StepGroups) {
        self.update_entry(job, resampling, |entry| entry.awaiting_nodes.extend(groups.keys()));
    }

    fn list_awaiting_nodes(&self, job: JobId, resampling: Option<RunId>) -> BTreeSet<NodeIndex> {
        let entries = self.0.lock();
        entries.get(&(job, resampling)).map(|e| e.awaiting_nodes.clone()).unwrap_or_default()
    }

    fn claim_thunks(&self, request: &ClaimResampledThunks) -> Vec<bool> {
        self.update_entry(request.job, Some(request.resampling), |entry| {
            request.thunks.iter().map(|thunk| entry.resampled_thunks.insert(*thunk)).collect()
        })
    }
}

fn list_distinct_steps<'a>(groups: impl Iterator<Item = &'a Vec<StepIndex>>) -> Vec<StepIndex> {
    BTreeSet::from_iter(groups.flatten().copied()).into_iter().collect()
}

impl Coordinator {
    pub(crate) fn register_sample_handler(&self) {
        self.register(|coordinator, _, request| async move {
            let GetThunkSampleStatus { job, resampling, sample_age } = request;
            if coordinator.start_time.elapsed() < sample_age {
                ThunkSampleStatus::Lost
            } else if coordinator.samples.has_thunk_sample(job) {
                ThunkSampleStatus::Running
            } else {
                let awaiting_nodes = coordinator.nested_awaits.list_awaiting_nodes(job, resampling);
                ThunkSampleStatus::Finished { awaiting_nodes }
            }
        });
        self.register(|coordinator, _, request: ClaimResampledThunks| async move {
            coordinator.nested_awaits.claim_thunks(&request)
        });
    }

    /// Drops the entries of the jobs whose samples have ended.
    pub(crate) fn prune_nested_awaits(&self) {
        let mut entries = self.nested_awaits.0.lock();
        if !entries.is_empty() {
            let jobs = Set::from_iter(self.control.list_unfinished_jobs().iter().map(|e| e.id));
            entries.retain(|(job, _), entry| {
                entry.created_at.elapsed() < MIN_ENTRY_LIFETIME
                    || jobs.contains(job)
                    || self.control.is_job_sampled(*job)
            });
        }
    }

    /// Records where the thunks of an ended nested run awaited others. In a resampling, it returns a
    /// future that first executes those thunks again.
    pub(super) fn follow_awaiting_thunks(
        &self,
        progress: &Progress,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let (RunContext { job, resampling, .. }, groups) =
            (progress.context(), progress.group_awaiting_steps());
        groups.first_key_value()?;
        let (job, Some(resampling)) = (*job, *resampling) else {
            self.nested_awaits.add_awaiting_nodes(*job, None, &groups);
            return None;
        };
        let (coordinator, inputs) = (self.clone(), self.fork_awaiting_steps(progress, &groups));
        Some(async move {
            let mut steps = list_distinct_steps(groups.values());
            let thunks = steps.iter().map(|step| inputs.hashes()[*step as usize]).collect();
            let request = ClaimResampledThunks { job, resampling, thunks };
            let call = coordinator.transport.call(resampling.origin, request.clone(), CALL_TIMEOUT);
            let claims =
                call.await.unwrap_or_else(|_| coordinator.nested_awaits.claim_thunks(&request));
            let mut claims = claims.into_iter();
            steps.retain(|_| claims.next() == Some(true));
            let groups = coordinator.resample_steps(&inputs, steps, resampling).await;
            coordinator.nested_awaits.add_awaiting_nodes(job, Some(resampling), &groups);
        })
    }

    /// The future waits for the nodes that sample the job's thunks, and replaces those that stop.
    pub(crate) fn monitor_thunk_samples(
        &self,
        progress: &Progress,
        run_start_time: Instant,
        mut stopped_node: Option<NodeIndex>,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let mut groups = progress.group_awaiting_steps();
        groups.first_key_value().filter(|_| progress.context().resampling.is_none())?;
        let (coordinator, inputs) = (self.clone(), self.fork_awaiting_steps(progress, &groups));
        let RunContext { job, is_resumed, .. } = *progress.context();
        // Only the wall clock spans the job's earlier runs.
        let entry = is_resumed.then(|| self.control.get_job(job).ok().flatten()).flatten();
        let age_ms =
            entry.map_or(0, |e| self.read_clock_ms().saturating_sub(e.spec.submitted_at_ms));
        let mut initial_age =
            Duration::from_millis(age_ms).saturating_sub(run_start_time.elapsed());
        Some(async move {
            let (mut resampling, mut start_time) = (None, run_start_time);
            for _ in 0..MAX_RESAMPLING_COUNT {
                let create_request = || {
                    let sample_age = initial_age + start_time.elapsed();
                    GetThunkSampleStatus { job, resampling, sample_age }
                };
                let steps = coordinator
                    .wait_for_thunk_samples(&groups, stopped_node.take(), create_request)
                    .await;
                if steps.is_empty() {
                    return;
                }
                let id = coordinator.create_run_id();
                (resampling, start_time, initial_age) = (Some(id), Instant::now(), Duration::ZERO);
                groups = coordinator.resample_steps(&inputs, steps, id).await;
            }
        })
    }

    fn fork_awaiting_steps(&self, progress: &Progress, groups: &StepGroups) -> Progress {
        let fork = || progress.fork_for_checks(list_distinct_steps(groups.values()));
        self.run_in_place(progress.graph().step_count(), fork)
    }

    async fn resample_steps(
        &self,
        inputs: &Progress,
        steps: Vec<StepIndex>,
        id: RunId,
    ) -> StepGroups {
        if steps.is_empty() {
            return StepGroups::new();
        }
        let fork = || inputs.fork_for_resampling(steps, id);
        self.check_outputs(self.run_in_place(inputs.graph().step_count(), fork)).await
    }

    /// Waits for the nodes of `groups`, and for those that they name. Returns the steps beneath which a
    /// sample may be lost.
    async fn wait_for_thunk_samples(
        &self,
        groups: &StepGroups,
        stopped_node: Option<NodeIndex>,
        create_request: impl Fn() -> GetThunkSampleStatus,
    ) -> Vec<StepIndex> {
        let mut pending_nodes = BTreeSet::from_iter(groups.keys().copied());
        let (mut finished_nodes, mut lost_nodes) = (Set::default(), Set::default());
        // The nodes that have named others, and those others.
        let (mut outer_nodes, mut inner_nodes) = (Set::default(), Set::default());
        while !pending_nodes.is_empty() {
            let (request, nodes) = (create_request(), std::mem::take(&mut pending_nodes));
            let queries =
                Vec::from_iter(nodes.iter().map(|node| self.query_thunk_sample(*node, request)));
            for (node, status) in nodes.iter().copied().zip(join_all(queries).await) {
                match status {
                    _ if stopped_node == Some(node) => _ = lost_nodes.insert(node),
                    ThunkSampleStatus::Lost => _ = lost_nodes.insert(node),
                    ThunkSampleStatus::Running => _ = pending_nodes.insert(node),
                    ThunkSampleStatus::Finished { awaiting_nodes } => {
                        // A resampling may give further thunks to a node that had finished.
                        let may_add_work =
                            finished_nodes.insert(node) && request.resampling.is_some();
                        for inner_node in awaiting_nodes {
                            outer_nodes.insert(node);
                            let is_new =
                                inner_nodes.insert(inner_node) && !groups.contains_key(&inner_node);
                            pending_nodes.extend((is_new || may_add_work).then_some(inner_node));
                        }
                    }
                }
            }
            if !pending_nodes.is_disjoint(&nodes) {
                tokio::time::sleep(ABANDONMENT_CHECK_INTERVAL).await;
            }
        }
        if !lost_nodes.is_disjoint(&inner_nodes) {
            lost_nodes.extend(outer_nodes);
        }
        list_distinct_steps(lost_nodes.iter().filter_map(|node| groups.get(node)))
    }

    async fn query_thunk_sample(
        &self,
        node: NodeIndex,
        request: GetThunkSampleStatus,
    ) -> ThunkSampleStatus {
        if !self.get_view().is_up(node) {
            return ThunkSampleStatus::Lost;
        }
        self.transport.call(node, request, CALL_TIMEOUT).await.unwrap_or(ThunkSampleStatus::Running)
    }
}
