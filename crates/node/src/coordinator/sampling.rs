//! Repeats a share of every run's executions on other nodes, however the run ended.
//!
//! A job with a sample notes that in the control log with its `Finish`. If its coordinator then
//! stops, the sample is drawn again from the job's records.

use super::thunk_samples::StepGroups;
use super::{Coordinator, RunDriver, RunGoal};
use futures::{FutureExt, future::join_all};
use hashfold_control::{Command, ReviewCommand};
use hashfold_model::{JobId, Map, Set};
use hashfold_scheduler::{CheckPurpose, Progress, RunContext};
use parking_lot::Mutex;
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

    pub(super) fn has_thunk_sample(&self, job: JobId) -> bool {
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
    /// The command that goes with the `Finish` of the run's job, if this node has checks to do for it.
    pub(crate) fn create_sample_command(&self, progress: &Progress) -> Option<Command> {
        let job = progress.context().job;
        // A root learns only afterwards which of its steps are sampled.
        let has_sample = self.samples.contains_job(job)
            || progress.is_root() && progress.has_sampling()
            || !progress.sample_executed_steps().is_empty()
            || !progress.group_awaiting_steps().is_empty();
        has_sample.then_some(Command::Review(ReviewCommand::BeginSample(job)))
    }

    /// Checks a sample of an ended run in the background, and keeps values for later checks.
    pub(crate) fn start_sample(&self, progress: &Progress, run_start_time: Instant) {
        self.keep_costly_values(progress);
        let (mut steps, context) = (progress.sample_executed_steps(), progress.context());
        let is_noted_job =
            || context.depth == 0 && !context.is_check && self.control.is_job_sampled(context.job);
        let monitoring = match context.is_described() {
            true => {
                self.monitor_thunk_samples(progress, run_start_time, None).map(FutureExt::boxed)
            }
            false => self.follow_awaiting_thunks(progress).map(FutureExt::boxed),
        };
        if steps.is_empty() && monitoring.is_none() && !is_noted_job() {
            return;
        }
        let (coordinator, job) = (self.clone(), context.job);
        let registration = self.samples.register_job(job);
        registration.covers_note.fetch_or(context.depth == 0 && !context.is_check, Relaxed);
        // A resumed sample replaces checks that may have stopped. A resampling repeats each once, and
        // checks its awaiting thunks itself.
        let salt = context.resampling.map(|id| id.serial);
        let groups = salt.map(|_| progress.group_awaiting_steps()).unwrap_or_default();
        let awaiting_steps = Set::from_iter(groups.into_values().flatten());
        steps.retain(|step| {
            let prefix = progress.get_key_prefix(*step) ^ salt.unwrap_or(0);
            let is_new = registration.key_prefixes.lock().insert(prefix);
            (is_new || context.is_resumed && salt.is_none()) && !awaiting_steps.contains(step)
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

    /// Returns the outputs by the node that checked them.
    pub(crate) async fn check_outputs(&self, progress: Progress) -> StepGroups {
        let mut groups = StepGroups::new();
        if let Some(remainder) = self.run_checks(progress, CheckPurpose::Sampled, &mut groups).await
        {
            self.run_checks(remainder, CheckPurpose::Requested, &mut groups).await;
        }
        groups
    }

    /// Checks the outputs of `progress`. Returns the sampled checks that have timed out, if any.
    async fn run_checks(
        &self,
        progress: Progress,
        purpose: CheckPurpose,
        checked_steps: &mut StepGroups,
    ) -> Option<Progress> {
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
        for step in driver.progress.outputs() {
            if let Some((witness, _)) = driver.progress.find_check_outcome(*step) {
                checked_steps.entry(witness.executor).or_default().push(*step);
            }
        }
        let (progress, steps) = (&driver.progress, driver.progress.list_pending_checks());
        let fork = || progress.fork_for_checks(steps);
        is_overdue.then(|| self.run_in_place(progress.graph().step_count(), fork))
    }
}
