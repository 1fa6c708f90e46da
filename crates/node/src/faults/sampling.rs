//! Repeats a share of every run's executions on other nodes, however the run ended.
//!
//! A job with a sample notes that in the control log with its `Finish`. If its coordinator then
//! stops, the sample is drawn again from the job's records.

use crate::Node;
use crate::coordinator::{RunDriver, RunGoal};
use crate::jobs::{Description, JobError, JobOptions, list_outputs};
use hashfold_control::{Command, ReviewCommand};
use hashfold_model::{JobId, Map, Set, StepIndex};
use hashfold_scheduler::{CheckPurpose, Progress, RunContext};
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::Duration;

/// Sampled checks that find no idle slot within this time are dropped.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(600);
const ABANDONMENT_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The jobs whose own steps this node is checking. Each sample holds a reference to its entry.
#[derive(Default)]
pub(crate) struct RunningSamples(Mutex<Map<JobId, Weak<()>>>);

impl RunningSamples {
    fn register_job(&self, job: JobId) -> Arc<()> {
        let mut jobs = self.0.lock();
        let registration = jobs.get(&job).and_then(Weak::upgrade).unwrap_or_default();
        jobs.insert(job, Arc::downgrade(&registration));
        registration
    }

    fn list_jobs(&self) -> Set<JobId> {
        let mut jobs = self.0.lock();
        jobs.retain(|_, registration| registration.strong_count() > 0);
        jobs.keys().copied().collect()
    }
}

impl Node {
    fn draw_sample(&self, progress: &Progress) -> Vec<StepIndex> {
        let has_other_node = self.view.borrow().members().len() > 1;
        progress.sample_executed_steps(if has_other_node { self.options.check_rate } else { 0.0 })
    }

    /// The command that goes with the `Finish` of the run's job, if the run has a sample.
    pub(crate) fn create_sample_command(&self, progress: &Progress) -> Option<Command> {
        let command = Command::Review(ReviewCommand::BeginSample(progress.context().job));
        (!self.draw_sample(progress).is_empty()).then_some(command)
    }

    /// Checks a sample of an ended run in the background. Returns whether it has one.
    pub(crate) fn start_sample(&self, progress: &Progress) -> bool {
        let steps = self.draw_sample(progress);
        if steps.is_empty() {
            return false;
        }
        let RunContext { job, depth, .. } = *progress.context();
        let registration = (depth == 0).then(|| self.samples.register_job(job));
        let step_count = progress.graph().step_count();
        let checks = self.run_in_place(step_count, || progress.fork_for_checks(steps));
        let node = self.clone();
        self.tasks.spawn(async move {
            node.check_outputs(checks).await;
            if registration.as_ref().is_some_and(|sample| Arc::strong_count(sample) == 1) {
                node.end_sample(job).await;
            }
        });
        true
    }

    async fn check_outputs(&self, progress: Progress) {
        let mut driver = RunDriver::new(self, progress, RunGoal::Evaluate);
        for step in driver.progress.outputs().to_vec() {
            driver.progress.request_check(step, CheckPurpose::Sampled, &[]);
        }
        let checking = driver.drive(|progress| progress.has_lost_run_time_input());
        tokio::time::timeout(SAMPLE_TIMEOUT, checking).await.ok();
        driver.flush_records().await;
        driver.apply_faults();
        self.announce_faults(&mut driver.progress).await;
    }

    /// If the proposal fails, the sample counts as abandoned and is repeated.
    async fn end_sample(&self, job: JobId) {
        if self.control.list_sampled_jobs().contains(&job) {
            self.control.propose(Command::Review(ReviewCommand::EndSample(job))).await.ok();
        }
    }

    /// Takes over the samples that this node had before a restart. The leader also takes those of
    /// coordinators that are down.
    pub(crate) async fn resume_abandoned_samples(self) {
        // A coordinator starts its sample just after it applies `Finish`, so a job must be idle twice.
        let mut previous_idle_jobs = Set::default();
        loop {
            tokio::time::sleep(ABANDONMENT_CHECK_INTERVAL).await;
            let (view, running_jobs) = (self.get_view(), self.samples.list_jobs());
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
                let (node, registration) = (self.clone(), self.samples.register_job(job));
                self.tasks.spawn(async move {
                    match node.load_finished_run(job).await {
                        Ok(progress) => {
                            drop(registration);
                            if !node.start_sample(&progress) {
                                node.end_sample(job).await;
                            }
                        }
                        Err(JobError::NotFound) => node.end_sample(job).await,
                        Err(error) => tracing::debug!(%job, %error, "cannot resume a sample"),
                    }
                });
            }
            previous_idle_jobs = idle_jobs.into_iter().collect();
        }
    }

    async fn load_finished_run(&self, job: JobId) -> Result<Progress, JobError> {
        let (entry, Description { graph, hashes }) = self.load_reviewed_job(job).await?;
        let context = self.create_context(entry.spec.tenant, job, &JobOptions::default());
        let (outputs, context) = (list_outputs(&graph), RunContext { is_resumed: true, ..context });
        let mut progress = self.create_progress(graph, hashes, outputs, context);
        self.load_records(&mut progress, |_| true).await;
        // The abandoned sample may have found faults that nobody has arbitrated.
        let faults = self.get_faults();
        progress.apply_faults(|key| faults.contains(key));
        self.announce_faults(&mut progress).await;
        Ok(progress)
    }
}
