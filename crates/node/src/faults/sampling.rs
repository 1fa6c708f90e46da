//! Repeats a share of every run's executions on other nodes, however the run ended.
//!
//! A job with a sample notes that in the control log with its `Finish`. If its coordinator then
//! stops, the sample is drawn again from the job's records. The steps that awaited thunks on that
//! node are then checked too, since only executing them finds those thunks.

use super::Reviewer;
use crate::coordinator::Coordinator;
use crate::coordinator::{RunDriver, RunGoal};
use crate::jobs::{Description, JobError, JobOptions, list_outputs};
use hashfold_control::{Command, ReviewCommand};
use hashfold_model::{JobId, Map, Set};
use hashfold_scheduler::{CheckPurpose, Progress, RunContext};
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::Duration;

/// Sampled checks that find no idle slot within this time are dropped.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(600);
const ABANDONMENT_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The jobs whose steps or thunks this node is checking. Each sample holds a reference to its entry.
#[derive(Default)]
pub(crate) struct RunningSamples(Mutex<Map<JobId, Weak<()>>>);

impl RunningSamples {
    fn register_job(&self, job: JobId) -> Arc<()> {
        let mut jobs = self.0.lock();
        let registration = jobs.get(&job).and_then(Weak::upgrade).unwrap_or_default();
        jobs.insert(job, Arc::downgrade(&registration));
        registration
    }

    fn contains_job(&self, job: JobId) -> bool {
        self.0.lock().get(&job).is_some_and(|registration| registration.strong_count() > 0)
    }

    fn list_jobs(&self) -> Set<JobId> {
        let mut jobs = self.0.lock();
        jobs.retain(|_, registration| registration.strong_count() > 0);
        jobs.keys().copied().collect()
    }
}

impl Coordinator {
    /// The command that goes with the `Finish` of the run's job, if this node has checks to do for it.
    pub(crate) fn create_sample_command(&self, progress: &Progress) -> Option<Command> {
        let job = progress.context().job;
        let has_sample =
            self.samples.contains_job(job) || !progress.sample_executed_steps().is_empty();
        has_sample.then_some(Command::Review(ReviewCommand::BeginSample(job)))
    }

    /// Checks a sample of an ended run in the background.
    pub(crate) fn start_sample(&self, progress: &Progress) {
        let (steps, context) = (progress.sample_executed_steps(), progress.context());
        let is_noted_job =
            || context.depth == 0 && !context.is_check && self.control.is_job_sampled(context.job);
        if steps.is_empty() && !is_noted_job() {
            return;
        }
        let step_count = progress.graph().step_count();
        let checks = self.run_in_place(step_count, || progress.fork_for_checks(steps));
        let (coordinator, job) = (self.clone(), context.job);
        let registration = self.samples.register_job(job);
        self.tasks.spawn(async move {
            coordinator.check_outputs(checks).await;
            let is_last = Arc::into_inner(registration).is_some();
            let entry = coordinator.control.get_job(job).ok().flatten();
            if is_last && entry.is_some_and(|entry| entry.coordinator == coordinator.index) {
                coordinator.end_sample(job).await;
            }
        });
    }

    async fn check_outputs(&self, progress: Progress) {
        let mut driver = RunDriver::new(self, progress, RunGoal::Evaluate);
        for step in driver.progress.outputs().to_vec() {
            driver.progress.request_check(step, CheckPurpose::Sampled, &[]);
        }
        let RunContext { tenant, job, .. } = *driver.progress.context();
        // The inputs of a released job may have been deleted, and then never return.
        let is_released = || self.control.is_job_released(tenant, job).is_ok_and(|is_set| is_set);
        let checking = driver.drive(|progress| {
            progress.has_lost_run_time_input() || progress.is_waiting_for_objects() && is_released()
        });
        tokio::time::timeout(SAMPLE_TIMEOUT, checking).await.ok();
        driver.flush_records().await;
        driver.apply_faults();
        self.announce_faults(&mut driver.progress).await;
    }

    /// If the proposal fails, the sample counts as abandoned and is repeated.
    async fn end_sample(&self, job: JobId) {
        if self.control.is_job_sampled(job) {
            self.control.propose(Command::Review(ReviewCommand::EndSample(job))).await.ok();
        }
    }
}

impl Reviewer {
    /// Takes over the samples that this node had before a restart. The leader also takes those of
    /// coordinators that are down.
    pub(crate) async fn resume_abandoned_samples(self) {
        // A coordinator starts its sample just after it applies `Finish`, so a job must be idle twice.
        let mut previous_idle_jobs = Set::default();
        loop {
            tokio::time::sleep(ABANDONMENT_CHECK_INTERVAL).await;
            let (view, running_jobs) = (self.get_view(), self.coordinator.samples.list_jobs());
            let is_leader = self.control.get_status().leader == Some(self.index);
            let mut idle_jobs = self.control.list_sampled_jobs();
            idle_jobs.retain(|job| {
                !running_jobs.contains(job)
                    && self.control.is_ready()
                    && self.control.get_job(*job).ok().flatten().is_some_and(|entry| {
                        entry.coordinator == self.index
                            || is_leader && !view.is_up(entry.coordinator)
                    })
            });
            for job in idle_jobs.iter().copied().filter(|job| previous_idle_jobs.contains(job)) {
                let (reviewer, registration) =
                    (self.clone(), self.coordinator.samples.register_job(job));
                self.tasks.spawn(async move {
                    match reviewer.resume_sample(job).await {
                        Ok(()) | Err(JobError::NotFound) => {
                            reviewer.coordinator.end_sample(job).await
                        }
                        Err(error) => tracing::debug!(%job, %error, "cannot resume a sample"),
                    }
                    drop(registration);
                });
            }
            previous_idle_jobs = idle_jobs.into_iter().collect();
        }
    }

    async fn resume_sample(&self, job: JobId) -> Result<(), JobError> {
        let (entry, Description { graph, hashes }) = self.load_reviewed_job(job).await?;
        let context =
            self.coordinator.create_context(entry.spec.tenant, job, &JobOptions::default());
        let (outputs, context) =
            (list_outputs(&graph), RunContext { is_check: true, is_resumed: true, ..context });
        let mut progress = self.coordinator.create_progress(graph, hashes, outputs, context);
        self.coordinator.load_records(&mut progress, |_| true).await;
        // The abandoned sample may have found faults that nobody has arbitrated.
        let faults = self.get_faults();
        progress.apply_faults(|key| faults.contains(key));
        self.coordinator.announce_faults(&mut progress).await;
        let mut steps = progress.sample_executed_steps();
        steps.extend(progress.list_awaiting_steps(entry.coordinator));
        steps.sort_unstable();
        steps.dedup();
        let checks =
            self.run_in_place(progress.graph().step_count(), || progress.fork_for_checks(steps));
        drop(progress);
        self.coordinator.check_outputs(checks).await;
        Ok(())
    }
}
