//! Turns a run's progress into a live status and a final report.

use super::Jobs;
use super::supervisor::LiveJob;
use super::timeline::MAX_SAMPLE_COUNT;
use super::usage::itemize_bill;
use crate::types::{
    Answer, AnswerStatus, FailureKind, FailureKinds, JobOptions, NodeTotals, ProcedureUsage,
    StoredReport, TimelineSample, append_diagnostic, split_step_error,
};
use hashfold_control::{Command, EndState, OPERATOR_TENANT};
use hashfold_model::{
    DiagnosticBudget, Map, Outcome, SHORT_DIAGNOSTIC_BYTES, StepIndex, abbreviate_text, quote_name,
};
use hashfold_scheduler::{AbortReason, Blocker, Progress, RunStatus, StepError, StepResolution};
use std::{cell::LazyCell, time::Duration};
use tokio::time::Instant;

const INITIAL_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// A diagnostic has up to 8 KiB, so only this many answers of a report or a lookup include theirs.
pub(super) const MAX_DIAGNOSTIC_COUNT: usize = 1000;

/// Copies a run's progress to its `LiveJob` at intervals, and enforces the budget.
pub(super) struct ProgressObserver<'a> {
    jobs: &'a Jobs,
    live: &'a LiveJob,
    pub options: &'a JobOptions,
    start_time: Instant,
    next_status: Instant,
    sample_interval: Duration,
}

impl<'a> ProgressObserver<'a> {
    pub fn new(
        jobs: &'a Jobs,
        live: &'a LiveJob,
        options: &'a JobOptions,
        start_time: Instant,
    ) -> Self {
        live.status.lock().timeline.planning_us = start_time.elapsed().as_micros() as u64;
        let (next_status, sample_interval) = (Instant::now(), INITIAL_SAMPLE_INTERVAL);
        Self { jobs, live, options, start_time, next_status, sample_interval }
    }

    /// Returns whether the run must stop, since it has exceeded its budget or cannot be billed.
    pub fn observe(&mut self, progress: &mut Progress) -> bool {
        let now = Instant::now();
        if now >= self.next_status && !progress.exceeds_shared_budget() {
            self.next_status = now + self.sample_interval.min(MAX_STATUS_INTERVAL);
            self.update_status(progress);
        }
        progress.ledger().exceeds_budget() || progress.ledger().lacks_cost()
    }

    /// Like the periodic update, with the totals that take a pass over the graph.
    pub fn publish_status(&mut self, progress: &mut Progress) {
        self.update_status(progress);
        self.live.status.lock().totals.memo_hit_count = progress.count_memo_hits();
    }

    fn update_status(&mut self, progress: &mut Progress) {
        let view = self.jobs.get_view();
        // Fewer bytes move if another tenant has stored or cached the same bytes. The first
        // tenant can read that from the nodes' metrics anyway.
        let counts_transfers = progress.context().tenant == OPERATOR_TENANT;
        let create_totals = |(node, totals): (_, hashfold_scheduler::WorkerStatus)| NodeTotals {
            node,
            slot_count: view.find_member(node).map_or(0, |member| member.slot_count),
            execution_count: totals.execution_count,
            executing_us: totals.executing_us,
            waiting_us: totals.waiting_us,
            queued_us: totals.queued_us,
            transferred_bytes: if counts_transfers { totals.transferred_bytes } else { 0 },
        };
        let mut run = progress.compute_status();
        let (workers, earlier_bill) =
            (std::mem::take(&mut run.workers), progress.ledger().earlier_bill());
        let nodes: Vec<NodeTotals> = workers.into_iter().map(create_totals).collect();
        let elapsed_us = self.start_time.elapsed().as_micros() as u64;
        let sample = TimelineSample {
            elapsed_us,
            executing_us: nodes.iter().map(|node| node.executing_us).sum(),
            waiting_us: nodes.iter().map(|node| node.waiting_us).sum(),
            queued_us: nodes.iter().map(|node| node.queued_us).sum(),
            finished_step_count: run.finished_step_count,
        };
        let mut status = self.live.status.lock();
        status.finished_step_count = sample.finished_step_count;
        status.waiting_for = describe_wait(&run);
        if status.step_failure.is_none() {
            status.step_failure =
                run.failure.map(|(step, error)| describe_failure(progress, step, &error));
        }
        status.totals.execution_count = earlier_bill.execution_count + run.execution_count;
        status.totals.transferred_bytes = nodes.iter().map(|node| node.transferred_bytes).sum();
        status.totals.price = earlier_bill.price + run.price;

        let timeline = &mut status.timeline;
        let workers = view.members().iter().filter(|member| member.can_execute());
        let slot_count = workers.map(|member| u64::from(member.slot_count)).sum();
        timeline.slot_count = timeline.slot_count.max(slot_count);
        (timeline.duration_us, timeline.nodes) = (sample.elapsed_us, nodes);
        // The last sample is always current, and is kept once it is an interval from the one before.
        let interval_us = self.sample_interval.as_micros() as u64;
        if let [.., previous, last] = timeline.samples[..]
            && last.elapsed_us < previous.elapsed_us + interval_us
        {
            timeline.samples.pop();
        }
        timeline.samples.push(sample);
        if timeline.samples.len() > MAX_SAMPLE_COUNT {
            timeline.samples = timeline.samples.iter().copied().step_by(2).collect();
            self.sample_interval *= 2;
        }
    }
}

impl LiveJob {
    /// Makes a `Finish` command also record how far the job got, unless it succeeded.
    pub(super) fn add_progress(&self, finish: Command) -> Command {
        match &finish {
            Command::Finish { job, end } if end.state != EndState::Succeeded => {
                let finished_step_count = self.status.lock().finished_step_count;
                let progress = Command::RecordProgress { job: *job, finished_step_count };
                Command::Batch(vec![progress, finish])
            }
            _ => finish,
        }
    }
}

fn format_step(progress: &Progress, step: StepIndex, name: Option<&str>) -> String {
    match name {
        Some(name) => format!("step {}", quote_name(name)),
        None => format!("step {}", progress.hashes()[step as usize]),
    }
}

fn describe_failure(progress: &Progress, step: StepIndex, error: &StepError) -> String {
    let label = progress.graph().labels().iter().find(|label| label.step == step);
    let step = format_step(progress, step, label.map(|label| label.name));
    let (summary, log) = split_step_error(error);
    append_diagnostic(format!("{step} failed: {summary}"), log)
}

fn describe_wait(status: &RunStatus) -> Option<String> {
    let description = match status.blocker {
        Some(Blocker::UnlocatedObjects { example, count }) => {
            return Some(format!("a reachable copy of {count} inputs, such as {example}"));
        }
        Some(Blocker::NoWorker) => "a node that can execute steps",
        Some(Blocker::LargerWorker) => "a node with enough memory and disk for one of its steps",
        Some(Blocker::DiskSpace) => "free disk space on a node that can execute steps",
        Some(Blocker::Backoff) => {
            "the end of a delay, since several workers have failed with one of its steps"
        }
        Some(Blocker::BlockedChecks) => {
            "another node than their executor to execute its steps again"
        }
        Some(Blocker::RecordReplicas) => {
            "three reachable nodes with disk space for the records of its steps"
        }
        None if status.assigned_step_count == 0 => "three replicas of its results",
        None => return None,
    };
    Some(description.into())
}

pub(super) fn build_report(
    progress: &mut Progress,
    live: &LiveJob,
    options: &JobOptions,
) -> StoredReport {
    let timeline = live.build_timeline();
    let outputs = list_answers(progress, options);
    let failure_kinds: FailureKinds = (progress.outputs().iter().zip(&outputs))
        .filter(|(_, answer)| matches!(answer.status, AnswerStatus::Failed(_)))
        .map(|(step, answer)| (answer.computation, classify_failure(progress, *step)))
        .collect();
    let (usage, is_from_later_run) = (list_usage(progress), live.has_earlier_run());
    StoredReport {
        usage,
        timeline,
        outputs,
        failure_kinds,
        step_failure: None,
        is_description_lost: false,
        is_from_later_run,
        precedes_disclosures: false,
    }
}

fn classify_failure(progress: &Progress, output: StepIndex) -> FailureKind {
    match progress.get_resolution(output) {
        resolution if is_withheld(progress, output, &resolution) => FailureKind::BudgetExhausted,
        StepResolution::Error { cause, error } => {
            let is_object_lost = matches!(error, StepError::Aborted(abort)
                if matches!(abort.reason, AbortReason::ObjectLost(_)));
            match progress.get_global_cause(cause) == output {
                true => FailureKind::OwnStep { is_object_lost },
                false => FailureKind::Ancestor { is_object_lost },
            }
        }
        StepResolution::Settled(Outcome::Failure(_)) => {
            FailureKind::OwnStep { is_object_lost: false }
        }
        StepResolution::Settled(Outcome::Value(_)) | StepResolution::Pending => {
            FailureKind::BudgetExhausted
        }
    }
}

fn list_usage(progress: &mut Progress) -> Vec<ProcedureUsage> {
    let (bill, modules) = progress.compute_itemized_bill();
    itemize_bill(bill, &Map::from_iter(modules))
}

/// Whether the budget stopped `step`, or does not pay for the outcome that its answer would show.
/// Both get one message, since only the second means that the memo table had the outcome.
fn is_withheld(progress: &Progress, step: StepIndex, resolution: &StepResolution) -> bool {
    match resolution {
        StepResolution::Settled(_) => progress.is_beyond_budget(step),
        StepResolution::Error { cause, error: StepError::Failure { .. } } => {
            progress.is_beyond_budget(*cause)
        }
        // The step's log could show the value of an input.
        StepResolution::Error { cause, error: StepError::Aborted(abort) } => {
            matches!(abort.reason, AbortReason::BudgetExhausted { .. })
                || progress.has_withheld_input(*cause)
        }
        StepResolution::Error { .. } | StepResolution::Pending => false,
    }
}

/// The first step that was executed or found, and that the budget does not pay for.
fn find_step_beyond_budget(progress: &Progress) -> Option<StepIndex> {
    let mut steps = progress.demanded_steps().iter().copied();
    steps.find(|step| is_withheld(progress, *step, &progress.get_resolution(*step)))
}

/// One answer for each output label, in the order of `Progress::outputs`.
fn list_answers(progress: &Progress, options: &JobOptions) -> Vec<Answer> {
    let labels = progress.graph().labels();
    let names: LazyCell<Map<StepIndex, &str>, _> =
        LazyCell::new(|| labels.iter().rev().map(|label| (label.step, label.name)).collect());
    let name_step = |step: StepIndex| format_step(progress, step, names.get(&step).copied());
    let (budget, mut diagnostic_count) = (DiagnosticBudget::default(), 0);
    let mut describe_error = |step: StepIndex, cause: StepIndex, summary: &str, log: &str| {
        let summary = format!("{} failed: {summary}", name_step(cause));
        diagnostic_count += usize::from(cause == step && !log.is_empty());
        budget.copy_diagnostic(&if cause != step {
            // Thousands of outputs may depend on one failed step.
            let message = append_diagnostic(summary, log);
            let message = abbreviate_text(&message, SHORT_DIAGNOSTIC_BYTES);
            format!("an input is missing because {message}")
        } else if diagnostic_count <= MAX_DIAGNOSTIC_COUNT {
            append_diagnostic(summary, log)
        } else {
            summary
        })
    };
    let budget_message = LazyCell::new(|| {
        let reason = AbortReason::BudgetExhausted { budget: options.budget.unwrap_or_default() };
        let origin =
            if options.has_monthly_budget { " (the rest of the monthly limit)" } else { "" };
        let summary = format!("{reason}{origin}");
        match find_step_beyond_budget(progress) {
            Some(step) => format!("{summary}, which does not cover {}", name_step(step)),
            None => summary,
        }
    });
    let mut determine_status = |step: StepIndex| match progress.get_resolution(step) {
        resolution if is_withheld(progress, step, &resolution) => {
            AnswerStatus::Failed(budget_message.clone())
        }
        StepResolution::Error { cause, error } => {
            let (summary, log) = split_step_error(error);
            let message = describe_error(step, progress.get_global_cause(cause), &summary, log);
            match error {
                StepError::DeterminismFault => AnswerStatus::DeterminismFault(message),
                _ => AnswerStatus::Failed(message),
            }
        }
        StepResolution::Settled(Outcome::Failure(failure)) => {
            let log = progress.get_diagnostic(step);
            AnswerStatus::Failed(describe_error(step, step, &failure.to_string(), log))
        }
        StepResolution::Settled(Outcome::Value(handle)) if progress.is_output_returnable(step) => {
            AnswerStatus::Ok(handle)
        }
        // Only the budget stops a job before its outputs are complete.
        _ => AnswerStatus::Failed(budget_message.clone()),
    };
    let create_answer = |label: hashfold_model::Label<&str>| Answer {
        name: Some(label.name.to_owned()),
        computation: progress.hashes()[label.step as usize],
        status: determine_status(label.step),
    };
    labels.iterate_outputs().map(create_answer).collect()
}
