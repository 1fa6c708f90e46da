//! Repeats a share of every run's executions on other nodes, however the run ended.
//!
//! A job with a sample notes that in the control log with its `Finish`. If its coordinator then
//! stops, the sample is drawn again from the job's records.
//!
//! A run-time thunk is sampled by the node that awaited it, and the note lasts until those nodes have
//! finished. If one stops, its awaiting steps are checked, since only executing them finds the thunks.

use super::{Coordinator, RunDriver, RunGoal};
use crate::rpc::{CALL_TIMEOUT, GetThunkSampleStatus, ThunkSampleStatus};
use futures::{FutureExt, future::join_all};
use hashfold_control::{Command, ReviewCommand};
use hashfold_model::{JobId, Map, NodeIndex, Set};
use hashfold_scheduler::{CheckPurpose, Progress, RunContext};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::time::Instant;

/// Sampled checks that find no idle slot within this time are then queued like any other step.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(600);
pub(crate) const ABANDONMENT_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The jobs whose steps or thunks this node is checking. Each sample holds a reference to its entry.
#[derive(Default)]
pub(crate) struct RunningSamples(Mutex<Map<JobId, Weak<JobChecks>>>);

/// What the running checks of one job share on this node.
#[derive(Default)]
pub(crate) struct JobChecks {
    /// Of the sampled keys. Many steps may be hits on one execution.
    key_prefixes: Mutex<Set<u64>>,
    /// They include all that the job's note in the control log stands for.
    pub(crate) covers_note: AtomicBool,
    /// Each running sample of thunks has a clone.
    thunk_sample_token: Arc<()>,
}

impl RunningSamples {
    pub(crate) fn register_job(&self, job: JobId) -> Arc<JobChecks> {
        let mut jobs = self.0.lock();
        let registration = jobs.get(&job).and_then(Weak::upgrade).unwrap_or_default();
        jobs.insert(job, Arc::downgrade(&registration));
        registration
    }

    fn contains_job(&self, job: JobId) -> bool {
        self.0.lock().get(&job).is_some_and(|registration| registration.strong_count() > 0)
    }

    fn has_thunk_sample(&self, job: JobId) -> bool {
        let checks = self.0.lock().get(&job).and_then(Weak::upgrade);
        checks.is_some_and(|checks| Arc::strong_count(&checks.thunk_sample_token) > 1)
    }

    pub(crate) fn list_jobs(&self) -> Set<JobId> {
        let mut jobs = self.0.lock();
        jobs.retain(|_, registration| registration.strong_count() > 0);
        jobs.keys().copied().collect()
    }
}

impl Coordinator {
    pub(crate) fn register_sample_handler(&self) {
        self.register(|coordinator, _, GetThunkSampleStatus { job, job_age }| async move {
            if coordinator.start_time.elapsed() < job_age {
                ThunkSampleStatus::Lost
            } else if coordinator.samples.has_thunk_sample(job) {
                ThunkSampleStatus::Running
            } else {
                ThunkSampleStatus::Finished
            }
        });
    }

    /// The command that goes with the `Finish` of the run's job, if this node has checks to do for it.
    pub(crate) fn create_sample_command(&self, progress: &Progress) -> Option<Command> {
        let job = progress.context().job;
        let has_sample = self.samples.contains_job(job)
            || !progress.sample_executed_steps().is_empty()
            || !progress.group_awaiting_steps().is_empty();
        has_sample.then_some(Command::Review(ReviewCommand::BeginSample(job)))
    }

    /// Checks a sample of an ended run in the background.
    pub(crate) fn start_sample(&self, progress: &Progress, run_start_time: Instant) {
        let (mut steps, context) = (progress.sample_executed_steps(), progress.context());
        let is_noted_job =
            || context.depth == 0 && !context.is_check && self.control.is_job_sampled(context.job);
        let monitoring = self.monitor_thunk_samples(progress, run_start_time, None);
        if steps.is_empty() && monitoring.is_none() && !is_noted_job() {
            return;
        }
        let (coordinator, job) = (self.clone(), context.job);
        let registration = self.samples.register_job(job);
        registration.covers_note.fetch_or(context.depth == 0 && !context.is_check, Relaxed);
        // A resumed sample replaces checks that may have stopped.
        steps.retain(|step| {
            registration.key_prefixes.lock().insert(progress.get_key_prefix(*step))
                || context.is_resumed
        });
        let step_count = progress.graph().step_count();
        let checks = self.run_in_place(step_count, || progress.fork_for_checks(steps));
        let token = (context.depth > 0).then(|| registration.thunk_sample_token.clone());
        self.tasks.spawn(async move {
            tokio::join!(biased; coordinator.check_outputs(checks), join_all(monitoring));
            drop(token);
            coordinator.release_sample(job, registration).await;
        });
    }

    /// The future waits for the nodes that sample the run's thunks, and replaces those that stop.
    pub(crate) fn monitor_thunk_samples(
        &self,
        progress: &Progress,
        run_start_time: Instant,
        stopped_node: Option<NodeIndex>,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let groups = progress.group_awaiting_steps();
        let steps = BTreeSet::from_iter(groups.values().flatten().copied());
        steps.first()?;
        let step_count = progress.graph().step_count();
        let fork = || progress.fork_for_resampling(steps.into_iter().collect());
        let (coordinator, inputs) = (self.clone(), self.run_in_place(step_count, fork));
        let RunContext { job, is_resumed, .. } = *progress.context();
        // Only the wall clock spans the job's earlier runs.
        let entry = is_resumed.then(|| self.control.get_job(job).ok().flatten()).flatten();
        let age_ms =
            entry.map_or(0, |e| self.read_clock_ms().saturating_sub(e.spec.submitted_at_ms));
        let initial_age = Duration::from_millis(age_ms).saturating_sub(run_start_time.elapsed());
        let get_job_age = move || initial_age + run_start_time.elapsed();
        Some(async move {
            let mut groups = groups;
            loop {
                let queries =
                    groups.keys().map(|n| coordinator.query_thunk_sample(*n, job, get_job_age()));
                let statuses = join_all(Vec::from_iter(queries)).await;
                let mut lost_steps = BTreeSet::new();
                for ((node, steps), status) in std::mem::take(&mut groups).into_iter().zip(statuses)
                {
                    match status {
                        _ if stopped_node == Some(node) => lost_steps.extend(steps),
                        ThunkSampleStatus::Running => _ = groups.insert(node, steps),
                        ThunkSampleStatus::Finished => {}
                        ThunkSampleStatus::Lost => lost_steps.extend(steps),
                    }
                }
                if !lost_steps.is_empty() {
                    let fork = || inputs.fork_for_resampling(lost_steps.into_iter().collect());
                    coordinator.check_outputs(coordinator.run_in_place(step_count, fork)).await;
                }
                if groups.is_empty() {
                    return;
                }
                tokio::time::sleep(ABANDONMENT_CHECK_INTERVAL).await;
            }
        })
    }

    async fn query_thunk_sample(
        &self,
        node: NodeIndex,
        job: JobId,
        job_age: Duration,
    ) -> ThunkSampleStatus {
        if !self.get_view().is_up(node) {
            return ThunkSampleStatus::Lost;
        }
        let call = self.transport.call(node, GetThunkSampleStatus { job, job_age }, CALL_TIMEOUT);
        call.await.unwrap_or(ThunkSampleStatus::Running)
    }

    /// Notes the job in the control log, so that its faults are arbitrated even if this node stops.
    pub(crate) async fn begin_resumable_checks(&self, context: &RunContext) {
        let RunContext { job, is_resumed, is_arbitration, .. } = *context;
        // These descend from a noted job, which they would have resumed without end.
        if !is_resumed
            && !is_arbitration
            && !self.control.is_job_sampled(job)
            && self.control.get_job(job).is_ok_and(|entry| entry.is_some())
        {
            self.samples.register_job(job).covers_note.store(true, Relaxed);
            self.control.propose(Command::Review(ReviewCommand::BeginSample(job))).await.ok();
        }
    }

    /// Ends the job's note in the control log with the last of its checks on the responsible node.
    /// If the proposal fails, the sample counts as abandoned and is repeated.
    pub(crate) async fn release_sample(&self, job: JobId, registration: Arc<JobChecks>) {
        if Arc::into_inner(registration).is_some_and(|checks| checks.covers_note.into_inner())
            && self.control.is_job_sampled(job)
            && self.is_responsible_for_sample(job)
        {
            self.control.propose(Command::Review(ReviewCommand::EndSample(job))).await.ok();
        }
    }

    /// The leader takes the samples of coordinators that are down.
    pub(crate) fn is_responsible_for_sample(&self, job: JobId) -> bool {
        self.control.get_job(job).ok().flatten().is_some_and(|entry| {
            entry.coordinator == self.index
                || self.control.get_status().leader == Some(self.index)
                    && !self.get_view().is_up(entry.coordinator)
        })
    }

    /// The inputs of a released job may have been deleted, and then never return.
    pub(crate) fn lacks_input_for_good(&self, progress: &Progress) -> bool {
        let RunContext { tenant, job, .. } = *progress.context();
        let is_released = || self.control.is_job_released(tenant, job).is_ok_and(|is_set| is_set);
        progress.has_lost_run_time_input() || progress.is_waiting_for_objects() && is_released()
    }

    pub(crate) async fn check_outputs(&self, progress: Progress) {
        if let Some(remainder) = self.run_checks(progress, CheckPurpose::Sampled).await {
            self.run_checks(remainder, CheckPurpose::Requested).await;
        }
    }

    /// Checks the outputs of `progress`. Returns the sampled checks that have timed out, if any.
    async fn run_checks(&self, progress: Progress, purpose: CheckPurpose) -> Option<Progress> {
        let mut driver = RunDriver::new(self, progress, RunGoal::Evaluate);
        for step in driver.progress.outputs().to_vec() {
            driver.progress.request_check(step, purpose, &[]);
        }
        let checking = driver.drive(|progress| self.lacks_input_for_good(progress));
        let is_overdue = match purpose {
            CheckPurpose::Sampled => tokio::time::timeout(SAMPLE_TIMEOUT, checking).await.is_err(),
            _ => checking.map(|_| false).await,
        };
        driver.flush_records().await;
        driver.apply_faults();
        self.announce_faults(&mut driver.progress).await;
        let (progress, steps) = (&driver.progress, driver.progress.list_pending_checks());
        let fork = || progress.fork_for_checks(steps);
        is_overdue.then(|| self.run_in_place(progress.graph().step_count(), fork))
    }
}
