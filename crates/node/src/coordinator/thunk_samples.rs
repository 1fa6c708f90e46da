//! Replaces the samples of run-time thunks that stop with their nodes, or lose their inputs.
//!
//! A thunk is sampled by the node that awaited it, which also remembers the nodes on which its thunks
//! awaited others. The job's coordinator follows those lists, and its note in the control log lasts until
//! each node has finished. If a sample is lost, a *resampling* executes the awaiting steps and thunks
//! again, since only that finds their thunks and creates their inputs. Each of them waits for the checks
//! beneath it, so those recover from any loss as a job's steps do.

use super::Coordinator;
use super::sampling::ABANDONMENT_CHECK_INTERVAL;
use crate::rpc::{
    CALL_TIMEOUT, ClaimResampledThunks, GetThunkSampleStatus, ThunkSampleStatus, ThunkSampleSummary,
};
use crate::types::Stop;
use futures::future::join_all;
use hashfold_model::{Hash, JobId, Map, NodeIndex, Set, StepIndex};
use hashfold_scheduler::{CheckPurpose, Progress, RunContext, RunId};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

/// The node's log may not have the job yet.
const MIN_ENTRY_LIFETIME: Duration = Duration::from_secs(60);

/// Steps by the node that executed them.
type StepGroups = BTreeMap<NodeIndex, Vec<StepIndex>>;

/// An entry for each job whose thunks need more than this node's sample.
#[derive(Default)]
pub(crate) struct NestedAwaits(Mutex<BTreeMap<JobId, Entry>>);

struct Entry {
    created_at: Instant,
    summary: ThunkSampleSummary,
    /// The key of each resampled thunk's claimant, or `None` once it is checked. Executing a thunk
    /// again for each path that leads to it would take exponential time.
    claims: Map<(RunId, Hash), Option<Hash>>,
}

impl NestedAwaits {
    fn update_entry<T>(&self, job: JobId, update: impl FnOnce(&mut Entry) -> T) -> T {
        update(self.0.lock().entry(job).or_insert_with(|| Entry {
            created_at: Instant::now(),
            summary: ThunkSampleSummary::default(),
            claims: Map::default(),
        }))
    }

    /// Records where the thunks of an ended nested run awaited others.
    pub(super) fn add_awaiting_nodes(&self, progress: &Progress) {
        let nodes = progress.group_awaiting_steps().into_keys();
        if nodes.len() > 0 {
            self.update_entry(progress.context().job, |e| e.summary.awaiting_nodes.extend(nodes));
        }
    }

    /// Has the job's coordinator resample the described step with `computation_prefix`.
    pub(super) fn add_unchecked_step(&self, job: JobId, computation_prefix: u64) {
        self.update_entry(job, |entry| entry.summary.unchecked_steps.insert(computation_prefix));
    }

    fn get_summary(&self, job: JobId) -> ThunkSampleSummary {
        self.0.lock().get(&job).map(|entry| entry.summary.clone()).unwrap_or_default()
    }

    /// A claimant that is executed again, as after its node has stopped, keeps its claims.
    fn claim_thunks(&self, request: &ClaimResampledThunks) -> Vec<bool> {
        let claimant = Some(request.parent_key);
        self.update_entry(request.job, |entry| {
            let claim_thunk = |thunk: &Hash| {
                let claim = entry.claims.entry((request.resampling, *thunk)).or_insert(claimant);
                claim.take_if(|_| request.are_checked);
                *claim == claimant
            };
            request.thunks.iter().map(claim_thunk).collect()
        })
    }
}

fn list_distinct_steps<'a>(groups: impl Iterator<Item = &'a Vec<StepIndex>>) -> Vec<StepIndex> {
    BTreeSet::from_iter(groups.flatten().copied()).into_iter().collect()
}

impl Coordinator {
    pub(crate) fn register_sample_handler(&self) {
        self.register(|coordinator, _, request| async move {
            let GetThunkSampleStatus { job, sample_age } = request;
            if coordinator.start_time.elapsed() < sample_age {
                ThunkSampleStatus::Lost
            } else if coordinator.samples.has_thunk_sample(job) {
                ThunkSampleStatus::Running
            } else {
                ThunkSampleStatus::Finished(coordinator.nested_awaits.get_summary(job))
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
            entries.retain(|job, entry| {
                entry.created_at.elapsed() < MIN_ENTRY_LIFETIME
                    || jobs.contains(job)
                    || self.control.is_job_sampled(*job)
            });
        }
    }

    /// Checks the sampled and the awaiting thunks of a complete nested run of a resampling, while the
    /// reduction with `parent_key` keeps their inputs.
    pub(super) async fn resample_thunks(
        &self,
        progress: &Progress,
        parent_key: Hash,
        purpose: CheckPurpose,
    ) -> Result<(), Stop> {
        let RunContext { job, resampling, .. } = *progress.context();
        let (groups, sample) = (progress.group_awaiting_steps(), progress.sample_executed_steps());
        let mut steps = list_distinct_steps(groups.values().chain([&sample]));
        let Some(resampling) = resampling.filter(|_| !steps.is_empty()) else { return Ok(()) };
        let claim_steps = async |steps: &[StepIndex], are_checked| {
            let thunks = steps.iter().map(|step| progress.hashes()[*step as usize]).collect();
            let request = ClaimResampledThunks { job, resampling, parent_key, thunks, are_checked };
            let call = self.transport.call(resampling.origin, request.clone(), CALL_TIMEOUT);
            call.await.unwrap_or_else(|_| self.nested_awaits.claim_thunks(&request))
        };
        let mut claims = claim_steps(&steps, false).await.into_iter();
        steps.retain(|_| claims.next() == Some(true));
        if !steps.is_empty() {
            let checks = progress.fork_for_resampling(steps.clone(), Some(resampling));
            self.check_outputs(checks, purpose).await?;
            claim_steps(&steps, true).await;
        }
        Ok(())
    }

    /// The future waits for the nodes that sample the job's thunks, and replaces the lost samples.
    pub(crate) fn monitor_thunk_samples(
        &self,
        progress: &Progress,
        run_start_time: Instant,
        stopped_node: Option<NodeIndex>,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let groups = progress.group_awaiting_steps();
        groups.first_key_value()?;
        let step_count = progress.graph().step_count();
        let fork = || progress.fork_for_checks(list_distinct_steps(groups.values()));
        let (coordinator, inputs) = (self.clone(), self.run_in_place(step_count, fork));
        let RunContext { job, is_resumed, .. } = *progress.context();
        // Only the wall clock spans the job's earlier runs.
        let entry = is_resumed.then(|| self.control.get_job(job).ok().flatten()).flatten();
        let age_ms =
            entry.map_or(0, |e| self.read_clock_ms().saturating_sub(e.spec.submitted_at_ms));
        let initial_age = Duration::from_millis(age_ms).saturating_sub(run_start_time.elapsed());
        Some(async move {
            let create_request =
                || GetThunkSampleStatus { job, sample_age: initial_age + run_start_time.elapsed() };
            let steps = coordinator
                .wait_for_thunk_samples(&groups, inputs.hashes(), stopped_node, create_request)
                .await;
            if !steps.is_empty() {
                let resampling = Some(coordinator.create_run_id());
                let fork = move || inputs.fork_for_resampling(steps, resampling);
                let checks = coordinator.run_in_place(step_count, fork);
                // Only a nested run can lack an input that another could replace.
                coordinator.check_outputs(checks, CheckPurpose::Sampled).await.ok();
            }
        })
    }

    /// Waits for the nodes of `groups`, and for those that they name. Returns the steps beneath which a
    /// sample may be lost.
    async fn wait_for_thunk_samples(
        &self,
        groups: &StepGroups,
        hashes: &[Hash],
        stopped_node: Option<NodeIndex>,
        create_request: impl Fn() -> GetThunkSampleStatus,
    ) -> Vec<StepIndex> {
        let mut pending_nodes = BTreeSet::from_iter(groups.keys().copied());
        let (mut lost_nodes, mut unchecked_prefixes) = (Set::default(), Set::default());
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
                    ThunkSampleStatus::Finished(summary) => {
                        unchecked_prefixes.extend(summary.unchecked_steps);
                        for inner_node in summary.awaiting_nodes {
                            outer_nodes.insert(node);
                            let is_new =
                                inner_nodes.insert(inner_node) && !groups.contains_key(&inner_node);
                            pending_nodes.extend(is_new.then_some(inner_node));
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
        let mut unchecked_steps = list_distinct_steps(groups.values());
        unchecked_steps.retain(|s| unchecked_prefixes.contains(&hashes[*s as usize].get_prefix()));
        let lost_groups = lost_nodes.iter().filter_map(|node| groups.get(node));
        list_distinct_steps(lost_groups.chain([&unchecked_steps]))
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
