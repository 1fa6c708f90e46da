//! Accepts a job once its description, and either its inputs or all its outputs, survive any
//! minority (I10).

use super::Jobs;
use super::supervisor::LiveJob;
use crate::storage::{InputConfirmation, UnconfirmedInputs};
use crate::types::{Answer, JobError, StoredReport, list_stored_objects};
use futures::future::OptionFuture;
use hashfold_archive::{
    ArchiveError, CoverJob, PackingEstimate, PackingOptions, Priority, mark_output_coverage,
};
use hashfold_control::{Command, JobEntry, MembershipCommand};
use hashfold_model::{Coverage, Graph, Hash, Member};
use hashfold_scheduler::Progress;
use hashfold_transport::watch;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// A job that nobody asks to have accepted may finish first, and then needs no pack.
const ACCEPTANCE_DELAY: Duration = Duration::from_secs(3);
/// Such a job also runs this many times as long as it takes to find out what is packed.
const SURVEY_DEFERRAL_FACTOR: u32 = 8;
/// Packing beside a job takes this many times as long, so it is deferred for longer too.
const BACKGROUND_DEFERRAL_FACTOR: u32 = 4;
/// An unreachable input that no output needs blocks the inputs' coverage, but not the outputs'.
const INPUT_COVERAGE_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// What a job whose outputs are complete has chosen to cover.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CoverageTarget {
    Inputs,
    Outputs,
}

/// The acceptance of one run of a job.
pub(super) struct Acceptance {
    started_at: Instant,
    /// Set once the archive has deferred the inputs' coverage.
    estimate: watch::Sender<Option<PackingEstimate>>,
    target: watch::Sender<Option<CoverageTarget>>,
    confirmation: Option<InputConfirmation>,
}

impl Acceptance {
    pub fn start(confirmation: Option<InputConfirmation>) -> Self {
        let (estimate, target) = Default::default();
        Self { started_at: Instant::now(), estimate, target, confirmation }
    }

    /// Returns whether the submission has made the records of the job's inputs durable.
    pub async fn wait_for_confirmation(&self) -> bool {
        OptionFuture::from(self.confirmation.clone()).await == Some(true)
    }

    /// Lets the job run alone for as long as the inputs' coverage would take.
    async fn wait_for_deferral(&self, priority: Priority) {
        let Some(estimate) = *self.estimate.borrow() else { return };
        let factor = if priority == Priority::Background { BACKGROUND_DEFERRAL_FACTOR } else { 1 };
        let deadline = self.started_at + estimate.duration * factor;
        timeout_at(deadline, self.wait_for_target(CoverageTarget::Inputs)).await.ok();
    }

    /// The outputs cannot be covered, so the inputs' coverage continues beside further attempts.
    pub fn resume_input_coverage(&self) {
        self.target.send_modify(|target| *target = Some(CoverageTarget::Inputs));
    }

    async fn wait_for_target(&self, expected: CoverageTarget) {
        drop(self.target.subscribe().wait_for(|target| *target == Some(expected)).await);
    }

    /// Returns only if covering `output_bytes` is cheaper than covering the inputs.
    async fn wait_until_outputs_are_cheaper(&self, output_bytes: u64) {
        drop(self.estimate.subscribe().wait_for(Option::is_some).await);
        if self.estimate.borrow().is_some_and(|estimate| estimate.unpacked_bytes <= output_bytes) {
            self.target.send_modify(|target| *target = Some(CoverageTarget::Inputs));
            std::future::pending().await
        }
    }
}

/// `log_index` is that of the placement before `coverage` was built.
pub(super) fn create_precondition(coverage: &Coverage, log_index: u64) -> Option<Command> {
    // Replicas may have moved to a disk that was promoted since, which `coverage` does not list.
    matches!(coverage, Coverage::Replicas { .. })
        .then_some(Command::Membership(MembershipCommand::ExpectPlacement { log_index }))
}

impl Jobs {
    /// Keeps the job accepted while the voters change. It never returns.
    pub(super) async fn maintain_acceptance(
        &self,
        entry: &JobEntry,
        graph: &Graph,
        live: &LiveJob,
        acceptance: &Acceptance,
    ) {
        let accept_in_background = async {
            // The coverage of a resumed job may need renewal at once.
            if self.storage.find_coverage(entry.id).is_none() {
                // A short job does not even count its inputs.
                sleep(ACCEPTANCE_DELAY).await;
                let input_count = list_stored_objects(graph).count();
                let delay =
                    self.archive.estimate_survey_duration(input_count) * SURVEY_DEFERRAL_FACTOR;
                sleep(delay.saturating_sub(ACCEPTANCE_DELAY)).await;
            }
            self.accept_repeatedly(entry, graph, acceptance, Priority::Background).await;
        };
        let accepting = async {
            // Packing keeps its progress when it restarts with a higher priority.
            tokio::select! {
                biased;
                () = live.acceptance_requested.notified() => {}
                () = accept_in_background => {}
            }
            self.accept_repeatedly(entry, graph, acceptance, Priority::Awaited).await
        };
        tokio::select! {
            biased;
            () = acceptance.wait_for_target(CoverageTarget::Outputs) => {}
            () = accepting => {}
        }
        // An `Accept` that was already proposed may still commit, and then needs renewal.
        tokio::select! {
            biased;
            () = self.wait_for_accept_entry(entry) => {}
            () = acceptance.wait_for_target(CoverageTarget::Inputs) => {}
        }
        self.accept_repeatedly(entry, graph, acceptance, Priority::Awaited).await
    }

    async fn wait_for_accept_entry(&self, entry: &JobEntry) {
        let is_accepted = |job: &JobEntry| job.coverage.is_some();
        while self.storage.wait_for_job(entry.spec.tenant, entry.id, is_accepted).await.is_err() {
            sleep(MIN_RETRY_DELAY).await;
        }
    }

    /// Holds a job whose outputs are complete until its inputs are covered, unless that is impossible
    /// or costs more than [`Self::cover_outputs`].
    pub(super) async fn wait_for_input_coverage(
        &self,
        entry: &JobEntry,
        progress: &mut Progress,
        live: &LiveJob,
        acceptance: &Acceptance,
    ) {
        live.acceptance_requested.notify_one();
        live.status.lock().waiting_for = Some("the packs of its inputs".into());
        let (graph, output_bytes) = (progress.graph().clone(), progress.sum_output_bytes());
        tokio::select! {
            biased;
            () = self.wait_for_accept_entry(entry) => return,
            () = acceptance.wait_until_outputs_are_cheaper(output_bytes) => {}
            () = self.storage.wait_for_lost_input(entry.id, &graph) => {}
            () = sleep(INPUT_COVERAGE_TIMEOUT) => {}
        }
        acceptance.target.send_modify(|target| *target = Some(CoverageTarget::Outputs));
    }

    /// If the job is not accepted, covers its outputs, report and description, and returns the
    /// commands that accept it. They must share the log entry of `finish`: no unfinished job may rely
    /// on this coverage.
    pub(super) async fn cover_outputs(
        &self,
        entry: &JobEntry,
        report: &StoredReport,
        finish: &Command,
    ) -> Result<Vec<Command>, JobError> {
        // `wait_until_accepted` reports the loss of an input, which a new submission may repair.
        let has_lost_input = report.failure_kinds.values().any(|kind| kind.is_object_lost());
        let Command::Finish { end, .. } = finish else { return Ok(Vec::new()) };
        if has_lost_input || self.storage.find_coverage(entry.id).is_some() {
            return Ok(Vec::new());
        }
        let results = report.outputs.iter().filter_map(Answer::get_result);
        let hashes = Vec::from_iter(results.map(|r| r.hash).chain(end.report.find_stored_hash()));
        let (mut coverage, log_index) = self.cover_results(entry, &hashes).await?;
        mark_output_coverage(&mut coverage, self.get_closed_epoch(entry.spec.tenant));
        let precondition = create_precondition(&coverage, log_index);
        Ok(precondition.into_iter().chain([Command::Accept { job: entry.id, coverage }]).collect())
    }

    /// Covers `hashes` and, if possible, the job's description. Also returns the log index of the
    /// placement before that.
    pub(super) async fn cover_results(
        &self,
        entry: &JobEntry,
        hashes: &[Hash],
    ) -> Result<(Coverage, u64), JobError> {
        let mut description = entry.spec.description.find_stored_hash();
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            let log_index = self.control.get_placement_log_index();
            let hashes = hashes.iter().copied().chain(description).collect();
            match self.request_coverage(entry, hashes, Priority::Awaited, false).await {
                Ok(coverage) => return Ok((coverage, log_index)),
                Err(error) if retry_delay > MAX_RETRY_DELAY => {
                    return Err(JobError::Unavailable(format!("cannot pack the outputs: {error}")));
                }
                // The description may be lost, and the job's results do not need it.
                Err(_) if retry_delay > 4 * MIN_RETRY_DELAY => description = None,
                Err(_) => {}
            }
            sleep(retry_delay).await;
            retry_delay *= 2;
        }
    }

    /// With `Priority::Background` it returns once the job is accepted, and otherwise never.
    async fn accept_repeatedly(
        &self,
        entry: &JobEntry,
        graph: &Graph,
        acceptance: &Acceptance,
        priority: Priority,
    ) {
        let (mut views, mut retry_delay) = (self.view.clone(), MIN_RETRY_DELAY);
        loop {
            let coverage = self.storage.find_coverage(entry.id).map(|(_, coverage)| coverage);
            let is_accepted = coverage.is_some();
            if is_accepted && priority == Priority::Background {
                return;
            }
            if coverage.is_some_and(|coverage| {
                !self.lacks_replica_holder(&coverage) && !self.archive.needs_renewal(&coverage)
            }) && !self.control.list_blocking_jobs().contains(&entry.id)
            {
                retry_delay = MIN_RETRY_DELAY;
                timeout(MAX_RETRY_DELAY, views.changed()).await.ok();
                continue;
            }
            if let Err(error) = self.accept_job(entry, graph, acceptance, priority).await {
                tracing::debug!(job = %entry.id, %error, "cannot accept the job yet");
            }
            sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
    }

    /// True after a promotion in an entry before format 4, which did not extend the coverage.
    fn lacks_replica_holder(&self, coverage: &Coverage) -> bool {
        let Coverage::Replicas { disks } = coverage else { return false };
        let is_new =
            |m: &Member| m.can_hold_replicas() && !disks.contains(&(m.index, m.incarnation));
        self.get_view().members().iter().any(is_new)
    }

    async fn accept_job(
        &self,
        entry: &JobEntry,
        graph: &Graph,
        acceptance: &Acceptance,
        priority: Priority,
    ) -> Result<(), JobError> {
        let is_accepted = self.storage.find_coverage(entry.id).is_some();
        let (result, log_index) = loop {
            if !is_accepted {
                acceptance.wait_for_deferral(priority).await;
            }
            let inputs = list_stored_objects(graph).map(|(_, hash)| hash);
            let hashes = inputs.chain(entry.spec.description.find_stored_hash()).collect();
            let is_deferrable = !is_accepted && acceptance.estimate.borrow().is_none();
            let log_index = self.control.get_placement_log_index();
            match self.request_coverage(entry, hashes, priority, is_deferrable).await {
                Err(ArchiveError::Deferred(estimate)) => {
                    tracing::debug!(job = %entry.id, ?estimate, "deferred the inputs' coverage");
                    acceptance.estimate.send_modify(|known| *known = Some(estimate));
                }
                result => break (result, log_index),
            }
        };
        if let Err(ArchiveError::Missing(hash)) = result {
            self.storage.restore_job_objects(entry.id, &[hash]).await;
        }
        let coverage = result.map_err(|error| JobError::Unavailable(error.to_string()))?;
        if !is_accepted && !acceptance.wait_for_confirmation().await {
            let inputs = list_stored_objects(graph).map(|(_, hash)| hash).collect();
            if !self.storage.confirm_job_inputs(entry.spec.tenant, UnconfirmedInputs(inputs)).await
            {
                return Err(JobError::Unavailable("the record of an input is unreachable".into()));
            }
        }
        let precondition = create_precondition(&coverage, log_index);
        let commands =
            precondition.into_iter().chain([Command::Accept { job: entry.id, coverage }]);
        self.control.propose(Command::Batch(commands.collect())).await?;
        Ok(())
    }

    async fn request_coverage(
        &self,
        entry: &JobEntry,
        hashes: Vec<Hash>,
        priority: Priority,
        is_deferrable: bool,
    ) -> Result<Coverage, ArchiveError> {
        let previous_coverage = self.storage.find_coverage(entry.id).map(|(_, coverage)| coverage);
        let token = self.read_fencing_token(entry.spec.tenant, entry.id);
        let job = entry.end.is_none().then_some(entry.id);
        let options = PackingOptions { priority, is_deferrable, job };
        self.archive.cover_job(CoverJob { token, hashes, previous_coverage, options }).await
    }
}
