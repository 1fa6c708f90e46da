//! Repeats a share of every run's executions on other nodes, however the run ended.
//!
//! A job with a sample notes that in the control log with its `Finish`. If its coordinator then
//! stops, the sample is drawn again from the job's records.

use super::{Coordinator, RunDriver, RunGoal};
use crate::types::Stop;
use futures::{FutureExt, future::join_all};
use hashfold_control::{Command, ReviewCommand};
use hashfold_model::{JobId, Map, Set, StepIndex, TenantId};
use hashfold_scheduler::{
    AbortReason, CheckPurpose, Progress, RunContext, StepError, StepResolution,
};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::time::Instant;

/// Sampled checks that find no idle slot within this time are then queued like any other step.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(600);
/// A check that lacks memory or disk space is repeated this often, and then for as long as a worker is down.
const MAX_SHORTAGE_RETRY_COUNT: u32 = 3;
const SHORTAGE_RETRY_DELAY: Duration = Duration::from_secs(30);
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
        // It has checked its thunks before it ended.
        if progress.context().resampling.is_some() {
            return;
        }
        let (mut steps, context) = (progress.sample_executed_steps(), progress.context());
        let is_noted_job =
            || context.depth == 0 && !context.is_check && self.control.is_job_sampled(context.job);
        let monitoring = match context.is_described() {
            true => self.monitor_thunk_samples(progress, run_start_time, None),
            false => {
                self.nested_awaits.add_awaiting_nodes(progress);
                None
            }
        };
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
        let payer = context.payer;
        self.tasks.spawn(async move {
            let checking = coordinator.check_outputs(checks, CheckPurpose::Sampled);
            if let (Err(_), _) = tokio::join!(biased; checking, join_all(monitoring))
                && let Some(payer) = payer
            {
                coordinator.nested_awaits.add_unchecked_step(job, payer.computation_prefix);
            }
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
        progress.has_lost_run_time_input()
            || progress.is_waiting_for_objects() && self.is_job_released(tenant, job)
    }

    fn is_job_released(&self, tenant: TenantId, job: JobId) -> bool {
        self.control.is_job_released(tenant, job).is_ok_and(|is_set| is_set)
    }

    /// Checks each output of `progress`, and repeats the checks that cannot run for now. It fails if
    /// it is a nested run, and lacks an input.
    pub(crate) async fn check_outputs(
        &self,
        mut progress: Progress,
        mut purpose: CheckPurpose,
    ) -> Result<(), Stop> {
        let mut retry_count = 0;
        loop {
            let (driver, is_overdue) = self.run_checks(progress, purpose).await;
            let ended = &driver.progress;
            let RunContext { tenant, job, resampling, .. } = *ended.context();
            if let Some(object) = ended.find_irreplaceable_object().or(ended.find_missing_input())
                && ended.has_lost_run_time_input()
            {
                return Err(Stop::Missing(object));
            }
            let is_retried = (retry_count < MAX_SHORTAGE_RETRY_COUNT
                || !self.list_stopped_executors().is_empty())
                && !self.is_job_released(tenant, job);
            let mut steps = if is_overdue { ended.list_pending_checks() } else { Vec::new() };
            for (step, reason) in list_aborted_checks(ended) {
                match reason.is_shortage() && is_retried {
                    true => steps.push(step),
                    false => tracing::warn!(%job, step, %reason, "cannot check a sampled step"),
                }
            }
            if steps.is_empty() {
                return Ok(());
            }
            let fork = || ended.fork_for_resampling(steps, resampling);
            progress = self.run_in_place(ended.graph().step_count(), fork);
            drop(driver);
            if is_overdue {
                purpose = CheckPurpose::Requested;
            } else {
                tokio::time::sleep(SHORTAGE_RETRY_DELAY).await;
                retry_count += 1;
            }
        }
    }

    /// Returns the ended run, and whether its sampled checks have timed out.
    async fn run_checks(&self, progress: Progress, purpose: CheckPurpose) -> (RunDriver, bool) {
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
        (driver, is_overdue)
    }
}

fn list_aborted_checks(progress: &Progress) -> Vec<(StepIndex, AbortReason)> {
    let find_reason = |step: &StepIndex| match progress.get_resolution(*step) {
        StepResolution::Error { error: StepError::Aborted(abort), .. } => {
            Some((*step, abort.reason))
        }
        _ => None,
    };
    let unchecked =
        progress.outputs().iter().filter(|s| progress.find_check_outcome(**s).is_none());
    unchecked.filter_map(find_reason).collect()
}
