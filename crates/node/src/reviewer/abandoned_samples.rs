//! Resumes the sampled checks of nodes that have stopped.

use super::Reviewer;
use crate::coordinator::ABANDONMENT_CHECK_INTERVAL;
use crate::services::BackgroundReader;
use crate::storage::Description;
use crate::types::{JobError, JobOptions, list_outputs};
use futures::future::join_all;
use hashfold_model::{JobId, Set};
use hashfold_scheduler::{CheckPurpose, RunContext};
use std::sync::atomic::Ordering::Relaxed;
use tokio::time::Instant;

impl Reviewer {
    /// Takes over the samples that a node had before it stopped.
    pub(crate) async fn resume_abandoned_samples(self) {
        // A coordinator starts its sample just after it applies `Finish`, so a job must be idle twice.
        let mut previous_idle_jobs = Set::default();
        loop {
            tokio::time::sleep(ABANDONMENT_CHECK_INTERVAL).await;
            self.coordinator.prune_nested_awaits();
            self.coordinator.arbitrations.prune_entries();
            let running_jobs = self.coordinator.samples.list_jobs();
            let mut idle_jobs = self.control.list_sampled_jobs();
            idle_jobs.retain(|job| {
                !running_jobs.contains(job)
                    && self.control.is_ready()
                    && self.coordinator.is_responsible_for_sample(*job)
            });
            for job in idle_jobs.iter().copied().filter(|job| previous_idle_jobs.contains(job)) {
                let (reviewer, registration) =
                    (self.clone(), self.coordinator.samples.register_job(job));
                self.tasks.spawn(async move {
                    match reviewer.resume_sample(job).await {
                        Ok(()) | Err(JobError::NotFound) => {
                            registration.covers_note.store(true, Relaxed);
                            reviewer.coordinator.release_sample(job, registration).await
                        }
                        Err(error) => tracing::debug!(%job, %error, "cannot resume a sample"),
                    }
                });
            }
            previous_idle_jobs = idle_jobs.into_iter().collect();
        }
    }

    async fn resume_sample(&self, job: JobId) -> Result<(), JobError> {
        let (entry, Description { graph, hashes }, _memory) =
            self.load_reviewed_job(job, BackgroundReader::IdleReview).await?;
        let context =
            self.coordinator.create_context(entry.spec.tenant, job, &JobOptions::default());
        let (outputs, context) =
            (list_outputs(&graph), RunContext { is_check: true, is_resumed: true, ..context });
        let mut progress = self.coordinator.create_progress(graph, hashes, outputs, context);
        self.coordinator.load_records(&mut progress, |_| true).await;
        // The abandoned sample may have found faults that it has not announced.
        self.fault_log.apply_faults(&self.get_faults(), &mut progress);
        self.coordinator.announce_faults(&mut progress).await;
        let steps = progress.sample_executed_steps();
        let monitoring = self.coordinator.monitor_thunk_samples(
            &progress,
            Instant::now(),
            Some(entry.coordinator),
        );
        let checks =
            self.run_in_place(progress.graph().step_count(), || progress.fork_for_checks(steps));
        drop(progress);
        let checking = self.coordinator.check_outputs(checks, CheckPurpose::Sampled);
        // Only a nested run can lack an input that another could replace.
        tokio::join!(biased; checking, join_all(monitoring)).0.ok();
        Ok(())
    }
}
