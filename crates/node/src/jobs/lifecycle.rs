//! A job's coordinator, from its first plan to `Publish` and `Finish`.

use super::Jobs;
use super::acceptance::Acceptance;
use super::backoff::MIN_DELAYED_FAILURE_COUNT;
use super::preparation::Authorization;
use super::report::{ProgressObserver, build_report};
use super::submission::PreparedJob;
use super::supervisor::LiveJob;
use crate::billing::sum_payments;
use crate::coordinator::{PartitionFailure, RunDriver};
use crate::logging::LogError;
use crate::services::GraphReservation;
use crate::types::{AnswerStatus, JobError, JobOptions, JobSettings, StoredReport};
use hashfold_control::{
    Command, ControlError, EndState, JobEnd, JobEntry, JobTotals, Rejection, Settlement,
};
use hashfold_model::{Graph, Hash, Outcome};
use hashfold_scheduler::{Bill, Progress, RunContext, StepResolution};
use std::sync::{Arc, atomic::Ordering};
use std::{future::ready, time::Duration};
use tokio::time::Instant;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A cancelled job that cannot read its records or write its claims in this time leaves its steps
/// to a later job.
const CANCELLED_CLAIM_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a job continues to publish after its cancellation.
const CANCELLED_PUBLICATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a job's next run waits for an arbitration, so that it can avoid the faulty node.
const ARBITRATION_WAIT_TIMEOUT: Duration = Duration::from_secs(30);

/// After this many failures to finish, a job no longer relies on covering its outputs alone.
const MAX_OUTPUT_COVERAGE_ATTEMPT_COUNT: u64 = 3;
const RECORDS_WAIT: &str = "three replicas of the records of its steps";
const SEALS_WAIT: &str = "the owners of its partitions to confirm their records and results";

/// Why a job needs another run.
enum Restart {
    /// The run used a memo hit whose cost is unreachable, so it cannot be billed.
    MissingCost,
    /// Outcomes that the run may have used were doubted after it began.
    NewDoubt,
    /// A late payment of an earlier run leaves too little of the budget for the run's claims.
    LatePayment,
    /// It counts as a failure of the coordinator, since the job may be what stops the owners.
    LostPartition,
    /// The partitions together may have spent more than the budget.
    ExceededBudget,
    /// The job is cancelled, and only the records show what some workers have finished.
    MissingReports,
}

/// Runs `future` until `timeout` after the job's cancellation.
async fn run_with_cancellation_timeout<T>(
    live: &LiveJob,
    timeout: Duration,
    future: impl Future<Output = T>,
) -> Option<T> {
    let expiry = async {
        live.cancel_requested.cancelled().await;
        tokio::time::sleep(timeout).await
    };
    tokio::select! {
        biased;
        value = future => Some(value),
        () = expiry => None,
    }
}

impl Jobs {
    pub(super) async fn coordinate_job(&self, entry: JobEntry, live: &LiveJob) {
        let is_resumed = !self.prepared.lock().contains_key(&entry.id);
        if is_resumed && live.is_from_earlier_process {
            live.run_while_current(self.record_restart(&entry)).await;
            return;
        }
        let running = async {
            let mut requires_whole_costs = false;
            // A run may have settled a new suspect's outcomes, so it starts again from the records.
            loop {
                let suspect_count = self.get_faults().suspects().len();
                tokio::select! {
                                    biased;
                                    () = self.fault_log.wait_for_new_suspect(suspect_count) => {}
                                    result = self.run_job(&entry, live, requires_whole_costs) => match result {
                                        Ok(()) => return,
                                        Err(Restart::NewDoubt | Restart::LatePayment | Restart::MissingReports) => {}
                                        Err(Restart::ExceededBudget) => live.has_exceeded_budget.store(true, Ordering::Relaxed),
                Err(Restart::LostPartition) => return self.record_restart(&entry).await,
                                        Err(Restart::MissingCost) => {
                                            tracing::info!(job = %entry.id, "repeating the steps whose cost is unreachable");
                                            requires_whole_costs = true;
                                        }
                                    }
                                }
            }
        };
        let coordinating = async {
            tokio::select! {
                biased;
                () = running => {}
                () = self.maintain_timeline(entry.id, live, is_resumed) => {}
            }
        };
        live.run_while_current(coordinating).await;
        tracing::debug!(job = %entry.id, "ended");
    }

    async fn run_job(
        &self,
        entry: &JobEntry,
        live: &LiveJob,
        requires_whole_costs: bool,
    ) -> Result<(), Restart> {
        let Ok(JobSettings { options, step_count }) = JobSettings::decode(entry.id, &entry.spec)
        else {
            live.status.lock().waiting_for = Some("a release that can decode its settings".into());
            live.cancel_requested.cancelled().await;
            self.finish_unbilled_job(entry, live, None).await;
            return Ok(());
        };
        live.status.lock().totals.step_count = step_count;
        let preparing = self.obtain_prepared_job(entry, &options, live, requires_whole_costs);
        // A cancelled job is prepared too, since only the records show which steps it must pay for.
        let Some(Some(PreparedJob {
            memory: _memory,
            mut driver,
            start_time,
            verified_trees,
            confirmation,
        })) = run_with_cancellation_timeout(live, CANCELLED_CLAIM_TIMEOUT, preparing).await
        else {
            self.finish_unbilled_job(entry, live, None).await;
            return Ok(());
        };
        tracing::debug!(job = %entry.id, "started");
        let driver = &mut driver;
        let graph = driver.progress.graph().clone();
        let partition_failure = driver.wait_for_partition_failure();
        let mut observer = ProgressObserver::new(self, live, &options, start_time);
        let acceptance = Acceptance::start(confirmation);
        let running = async {
            let driving = async {
                self.drive_job(driver, &options, &mut observer).await;
                if options.requires_acceptance && !driver.progress.ledger().lacks_cost() {
                    self.wait_for_input_coverage(entry, &mut driver.progress, live, &acceptance)
                        .await;
                }
                let is_confirmed = acceptance.wait_for_confirmation().await;
                if !is_confirmed && self.storage.find_coverage(entry.id).is_none() {
                    self.storage.confirm_few_inputs(entry.spec.tenant, &graph).await;
                }
                is_confirmed
            };
            if let Some(is_confirmed) = live.cancel_requested.run_until_cancelled(driving).await {
                // A later job confirms no input that its base has verified.
                let trees = verified_trees.as_deref().filter(|_| is_confirmed);
                let finishing =
                    self.retry_finish(entry, live, driver, &mut observer, trees, &acceptance);
                let timeout = CANCELLED_PUBLICATION_TIMEOUT;
                if let Some(result) = run_with_cancellation_timeout(live, timeout, finishing).await
                {
                    return result;
                }
            }
            self.finish_cancelled_job(entry, live, driver, &mut observer).await
        };
        tokio::select! {
            biased;
            result = running => result,
            failure = partition_failure => {
                tracing::info!(job = %entry.id, ?failure, "resuming a partitioned job");
                Err(match failure {
                    PartitionFailure::MissingCost => Restart::MissingCost,
                    PartitionFailure::ExceededBudget => Restart::ExceededBudget, _ => Restart::LostPartition,
                })
            }
            () = self.maintain_acceptance(entry, &graph, live, &acceptance) => Ok(()),
        }
    }

    /// Takes the plan that this node made at submission, or rebuilds one from workers and records.
    /// Returns `None` if the description is lost.
    async fn obtain_prepared_job(
        &self,
        entry: &JobEntry,
        options: &JobOptions,
        live: &LiveJob,
        requires_whole_costs: bool,
    ) -> Option<PreparedJob> {
        // A concurrent submission with the same ID, which the log rejects, may have left its plan.
        let submitted = self.prepared.lock().remove(&entry.id);
        if let Some((spec, preparation)) = submitted
            && spec == entry.spec
            && let Some(prepared) = preparation.into_job().await
            && self.knows_all_suspects(&prepared.driver.progress)
        {
            return Some(prepared);
        }
        self.wait_for_backoff(entry, live).await;
        let start_time = Instant::now();
        self.begin_later_run(entry, live);
        loop {
            let context = self.coordinator.create_context(entry.spec.tenant, entry.id, options);
            let marker_seed = if requires_whole_costs { self.create_serial() } else { 0 };
            let context =
                RunContext { is_resumed: true, requires_whole_costs, marker_seed, ..context };
            let preparing = async {
                let (graph, memory) = self.load_resumed_graph(entry, live).await?;
                let step_count = graph.step_count();
                let adopting = async {
                    match entry.epoch == 0 || live.has_taken_over.swap(true, Ordering::Relaxed) {
                        true => self.coordinator.create_empty_takeover(entry.epoch),
                        false => {
                            self.coordinator.adopt_job(&context, entry.epoch, step_count).await
                        }
                    }
                };
                let (mut takeover, description) =
                    tokio::join!(biased; adopting, self.storage.hash_description(graph));
                // One node can finish a job whose owners keep failing, or cannot reach one another.
                takeover.may_split = self.count_failures(entry) < MIN_DELAYED_FAILURE_COUNT
                    && !live.has_exceeded_budget.load(Ordering::Relaxed);
                let authorization = Authorization::NeededObjects;
                let (planning, _) = self
                    .prepare_job(
                        description.graph,
                        ready(description.hashes),
                        context,
                        None,
                        Some(takeover),
                        authorization,
                    )
                    .await?;
                Ok(PreparedJob {
                    driver: planning.await,
                    start_time,
                    verified_trees: None,
                    confirmation: None,
                    memory,
                })
            };
            match preparing.await {
                Ok(prepared) => return Some(prepared),
                // The job was never accepted, and has no output that could be reported as failed.
                Err(JobError::Lost(_)) => {
                    tracing::error!(job = %entry.id, "failing a job whose description is lost");
                    return None;
                }
                Err(error) => {
                    live.status.lock().waiting_for = Some(format!("its description: {error}"))
                }
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Waits until the graph fits beside the node's other graphs, and decodes it. The job may move to
    /// another node meanwhile.
    async fn load_resumed_graph(
        &self,
        entry: &JobEntry,
        live: &LiveJob,
    ) -> Result<(Arc<Graph>, GraphReservation), JobError> {
        let bytes = self.storage.load_job_encoding(entry).await?;
        let (account, size_bytes) =
            ((entry.spec.tenant, 0), self.storage.estimate_description_bytes(&bytes));
        self.move_to_larger_node(entry, size_bytes).await;
        if let Some(memory) = self.try_reserve_graph(account, size_bytes) {
            return Ok((self.storage.decode_admitted_description(&bytes)?, memory));
        }
        drop(bytes);
        live.status.lock().waiting_for =
            Some(format!("other jobs on node {} to free memory for its graph", self.index));
        let memory = tokio::select! {
            biased;
            memory = self.reserve_graph(account, size_bytes) => memory,
            never = self.move_to_free_memory(entry, size_bytes) => match never {},
        };
        live.status.lock().waiting_for = None;
        Ok((self.storage.load_any_job_graph(entry).await?, memory))
    }

    fn knows_all_suspects(&self, progress: &Progress) -> bool {
        progress.context().suspects == self.get_faults().suspects()
    }

    async fn drive_job(
        &self,
        driver: &mut RunDriver,
        options: &JobOptions,
        observer: &mut ProgressObserver<'_>,
    ) {
        while driver.drive(|progress| observer.observe(progress)).await
            && options.execute_twice
            && driver.request_all_checks()
        {}
    }

    async fn retry_finish(
        &self,
        entry: &JobEntry,
        live: &LiveJob,
        driver: &mut RunDriver,
        observer: &mut ProgressObserver<'_>,
        verified_trees: Option<&[Hash]>,
        acceptance: &Acceptance,
    ) -> Result<(), Restart> {
        let mut failure_count = 0;
        while let Err(error) = self.finish_job(entry, live, driver, observer, verified_trees).await
        {
            if driver.progress.ledger().lacks_cost() {
                return Err(Restart::MissingCost);
            }
            if !self.knows_all_suspects(&driver.progress) {
                return Err(Restart::NewDoubt);
            }
            if driver.progress.ledger().is_overdrawn() {
                return Err(Restart::LatePayment);
            }
            tracing::debug!(job = %entry.id, %error, "cannot finish the job yet");
            live.status.lock().waiting_for = Some(format!("publication: {error}"));
            failure_count += 1;
            if failure_count == MAX_OUTPUT_COVERAGE_ATTEMPT_COUNT {
                acceptance.resume_input_coverage();
            }
            self.wait_for_finish_retry().await;
        }
        Ok(())
    }

    async fn finish_job(
        &self,
        entry: &JobEntry,
        live: &LiveJob,
        driver: &mut RunDriver,
        observer: &mut ProgressObserver<'_>,
        verified_trees: Option<&[Hash]>,
    ) -> Result<(), JobError> {
        let tenant = entry.spec.tenant;
        let ledger = driver.progress.ledger();
        match ledger.lacks_cost() || ledger.exceeds_budget() {
            true => tracing::debug!(job = %entry.id, "the ledger has stopped the run"),
            false => tracing::debug!(job = %entry.id, "the outputs are durable"),
        }
        self.prefetch_small_results(&driver.progress);
        driver.progress.queue_remaining_origins();
        live.describe_wait(RECORDS_WAIT, driver.flush_records()).await;
        loop {
            if driver.progress.ledger().lacks_cost() {
                return Err(JobError::Unavailable("the cost of a step is unreachable".into()));
            }
            let last_fault_count =
                live.describe_wait(SEALS_WAIT, driver.seal_partitions(true)).await;
            if driver.progress.is_root() {
                self.prefetch_small_results(&driver.progress);
            }
            let arbitration = self.coordinator.announce_faults(&mut driver.progress).await;
            if !self.knows_all_suspects(&driver.progress) {
                if let Some(arbitration) = arbitration {
                    tokio::time::timeout(ARBITRATION_WAIT_TIMEOUT, arbitration).await.ok();
                }
                return Err(JobError::Unavailable("earlier outcomes are doubted".into()));
            }
            if driver.apply_faults() != last_fault_count {
                continue;
            }
            // A report that arrived since the run ended may have made an output incomplete.
            let is_stopped = observer.observe(&mut driver.progress);
            if is_stopped {
                driver.flush_outputs().await;
            }
            if driver.reconfirm_outputs() || !is_stopped && !driver.progress.is_finished() {
                driver.drive(|progress| observer.observe(progress)).await;
                driver.flush_records().await;
                continue;
            }
            let settlement = driver.seal_settlement()?;
            let progress = &mut driver.progress;
            observer.publish_status(progress);
            let report = build_report(progress, live, observer.options);
            let is_success = report.outputs.iter().all(|a| matches!(a.status, AnswerStatus::Ok(_)));
            let state = if is_success { EndState::Succeeded } else { EndState::Failed };
            if !is_success && live.has_earlier_run() {
                self.retention.remove_unreturned_outputs(entry, &report.outputs).await;
            }
            let totals = live.status.lock().totals;
            let finish = self.create_finish_command(entry, state, totals, &report);
            let (settlement, finish) = tokio::join!(biased; settlement, finish);
            let finish = finish?;
            self.fault_log.record_reported_faults(tenant, &report.outputs).await?;
            let mut ending = live.add_progress(finish.clone());
            if observer.options.requires_acceptance {
                let covering = self.cover_outputs(entry, &report, &finish);
                let covering = live.describe_wait("the packs of its outputs", covering).await;
                // An output of any partition may have been lost or removed since it was stored.
                let mut commands = covering.inspect_err(|_| driver.request_reconfirmation())?;
                commands.push(ending);
                ending = Command::Batch(commands);
            }
            let progress = &mut driver.progress;
            let entries = list_new_publications(progress, &report);
            tracing::debug!(job = %entry.id, "publishing");
            let publish = Command::Publish { tenant, last_fault_count, entries };
            let guard = Command::Settle(settlement.create_next_guard());
            // A fault that this run has not seen stops the batch, and the loop applies it.
            // `guard` also stops each part of a large `Publish` once the job has ended.
            let commands = (progress.get_write_condition().map(Command::ExpectWriteCondition))
                .into_iter()
                .chain([Command::Settle(settlement), guard.clone(), publish])
                .chain(self.coordinator.create_sample_command(progress));
            let commands = commands.chain([guard, ending]).collect();
            let proposing = self.retention.propose_results(tenant, &report.outputs, commands);
            // The job's end cancels this task, so the base is saved during the commit.
            let saving = async { self.save_base(driver, verified_trees, finish, last_fault_count) };
            let result = match tokio::join!(biased; proposing, saving).0 {
                Ok(result) => result,
                // A removal took an object before this job was its root, or may have.
                Err(error) => {
                    driver.request_reconfirmation();
                    if !matches!(error, JobError::UnknownObjects(_)) {
                        return Err(error);
                    }
                    driver.drive(|progress| observer.observe(progress)).await;
                    driver.flush_records().await;
                    continue;
                }
            };
            match result {
                Ok(applied) if applied.faulted_keys.is_empty() => return Ok(()),
                Ok(_) => {}
                Err(ControlError::Rejected(Rejection::StaleSettlement(_))) => {
                    driver.flush_records().await
                }
                Err(ControlError::Rejected(Rejection::StaleWriteCondition)) => {
                    tracing::trace!(target: "mechanism", "stale write condition");
                    driver.request_reconfirmation();
                    driver.drive(|progress| observer.observe(progress)).await;
                    driver.flush_records().await
                }
                Err(_) if driver.apply_faults() != last_fault_count => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Each attempt stores a new report, so a node that cannot reach the control log makes none.
    async fn wait_for_finish_retry(&self) {
        loop {
            tokio::time::sleep(RETRY_DELAY).await;
            if self.control.wait_for_read_barrier().await.is_ok() {
                return;
            }
        }
    }

    async fn create_finish_command(
        &self,
        entry: &JobEntry,
        state: EndState,
        totals: JobTotals,
        report: &StoredReport,
    ) -> Result<Command, JobError> {
        let report = self.storage.store_report(entry, report.encode().into()).await?;
        let end = JobEnd { state, totals, report, finished_at_ms: self.read_clock_ms() };
        Ok(Command::Finish { job: entry.id, end })
    }

    /// Charges the answers that the job has obtained so far.
    async fn finish_cancelled_job(
        &self,
        entry: &JobEntry,
        live: &LiveJob,
        driver: &mut RunDriver,
        observer: &mut ProgressObserver<'_>,
    ) -> Result<(), Restart> {
        let is_last_run =
            live.lacks_reports.load(Ordering::Relaxed) || driver.collect_reports().await;
        let sample = self.coordinator.create_sample_command(&driver.progress);
        let flush_claims = async |driver: &mut RunDriver| match driver.progress.is_root() {
            true => _ = driver.seal_partitions(false).await,
            false => driver.flush_records().await,
        };
        while tokio::time::timeout(CANCELLED_CLAIM_TIMEOUT, flush_claims(driver)).await.is_ok()
            && !driver.progress.ledger().lacks_cost()
            && let Ok(settlement) = driver.seal_settlement()
        {
            let settle = Command::Settle(settlement.await);
            if !is_last_run {
                // The next run would not find the thunks that unfinished steps have awaited.
                let commands = sample.iter().cloned().chain([settle]).collect();
                if self.control.propose(Command::Batch(commands)).await.is_ok() {
                    live.lacks_reports.store(true, Ordering::Relaxed);
                    return Err(Restart::MissingReports);
                }
                self.wait_for_finish_retry().await;
                continue;
            }
            if live.has_earlier_run() {
                self.retention.remove_unreturned_outputs(entry, &[]).await;
            }
            observer.publish_status(&mut driver.progress);
            let report = build_report(&mut driver.progress, live, observer.options);
            let step_failure = live.status.lock().step_failure.clone();
            let report = StoredReport { outputs: Vec::new(), step_failure, ..report };
            let totals = live.status.lock().totals;
            let state = EndState::Cancelled;
            let finish = match self.create_finish_command(entry, state, totals, &report).await {
                // An empty report is inline, so the job ends even if no node can store an object.
                Err(_) => {
                    self.create_finish_command(entry, state, totals, &Default::default()).await
                }
                finish => finish,
            };
            if let Ok(finish) = finish
                && let commands =
                    sample.iter().cloned().chain([settle, live.add_progress(finish)]).collect()
                && let Ok(Ok(_)) =
                    self.retention.propose_results(entry.spec.tenant, &[], commands).await
            {
                return Ok(());
            }
            self.wait_for_finish_retry().await;
        }
        self.finish_unbilled_job(entry, live, sample).await;
        Ok(())
    }

    /// Ends a job that is cancelled, or else has lost its description. It makes no further payment, so
    /// its open claims never count.
    async fn finish_unbilled_job(&self, entry: &JobEntry, live: &LiveJob, sample: Option<Command>) {
        let is_description_lost = !live.cancel_requested.is_cancelled();
        let state = if is_description_lost { EndState::Failed } else { EndState::Cancelled };
        let report = StoredReport { is_description_lost, ..StoredReport::default() };
        self.retention.remove_unreturned_outputs(entry, &[]).await;
        loop {
            let payments = self
                .control
                .list_payments(entry.id)
                .log_error("list the payments of a job")
                .unwrap_or_default();
            let guard = Command::Settle(Settlement::create_guard(entry.id, payments.len() as u32));
            let Bill { execution_count, price, .. } = sum_payments(&payments);
            let totals = JobTotals { execution_count, price, ..live.status.lock().totals };
            let command = self.create_finish_command(entry, state, totals, &report).await;
            if let Ok(command) = command
                && let commands =
                    sample.iter().cloned().chain([guard, live.add_progress(command)]).collect()
                && self.control.propose(Command::Batch(commands)).await.is_ok()
            {
                return;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

/// The outcomes that `report` shows and that the tenant has not been given before.
fn list_new_publications(progress: &Progress, report: &StoredReport) -> Vec<(Hash, Outcome)> {
    let outputs = progress.outputs().iter().zip(&report.outputs);
    let publish =
        |(step, answer): (&u32, &crate::types::Answer)| match progress.get_resolution(*step) {
            StepResolution::Settled(outcome) if !progress.is_published(*step) => {
                let is_shown = outcome.get_value().is_none() && !progress.is_beyond_budget(*step)
                    || matches!(answer.status, AnswerStatus::Ok(_));
                is_shown.then_some((answer.computation, outcome))
            }
            _ => None,
        };
    outputs.filter_map(publish).collect()
}
