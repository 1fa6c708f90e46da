//! Takes the workers' reports of single steps.

use super::{Progress, StepError};
use crate::{AbortReason, FinishedStep, RetryReason, StepAbort, StepReport, StepResult};
use hashfold_model::{Evidence, NodeIndex, Outcome, StepIndex};
use std::time::Duration;

/// If the compiler fails on this many nodes, the cause is the module and not a machine.
const MAX_COMPILER_FAILURE_COUNT: usize = 3;
/// The run may be unable to use any larger worker, such as the executor of a checked step.
const MAX_MEMORY_FAILURE_COUNT: u8 = 8;
/// In this time, a larger worker that the run can use may restart.
const MEMORY_FAILURE_TIMEOUT: Duration = Duration::from_secs(60);

impl Progress {
    pub(super) fn handle_step_report(&mut self, node: NodeIndex, report: StepReport) {
        let StepReport { step, binding, result } = report;
        if step as usize >= self.steps.len() {
            return;
        }
        // A receiver's report may arrive before that of the handover.
        let holder = if let StepResult::HandedOver(receiver) = result { receiver } else { node };
        self.dispatcher.follow_step(step, holder, binding);
        let is_assignee = self.dispatcher.find_worker(step) == Some(node);
        match result {
            StepResult::Finished(finished) => self.handle_finished_step(node, step, finished),
            StepResult::HandedOver(_) => {}
            StepResult::Disagreement { key_prefix, location } => {
                self.record_disagreement(step, key_prefix, &location);
            }
            StepResult::Faulted => self.fail_step(step, StepError::DeterminismFault),
            StepResult::DiskFull => self.handle_full_disk(node, step, is_assignee),
            StepResult::Unable(RetryReason::CompilerFailure(diagnostic)) if is_assignee => {
                let nodes = &mut self.attempts.open_attempt(step).compiler_failures;
                nodes.insert(node);
                if nodes.len() >= MAX_COMPILER_FAILURE_COUNT.min(self.dispatcher.worker_count()) {
                    self.abort_step(
                        step,
                        StepAbort { reason: AbortReason::CompilerFailure, diagnostic },
                    );
                } else {
                    self.retry_on_other_node(step, node);
                }
            }
            StepResult::Unable(_) => self.handle_unable_worker(node, step, is_assignee),
            _ if !is_assignee => {}
            StepResult::Aborted(abort, spending) => {
                self.add_spending(step, spending);
                self.abort_step(step, abort);
            }
            StepResult::TimedOut => {
                let attempt = self.attempts.open_attempt(step);
                attempt.timeout_count = attempt.timeout_count.saturating_add(1);
                attempt.excluded_nodes.push(node);
                self.dispatcher.unassign_step(step, Some(node));
                self.needs_replanning = true;
            }
            StepResult::Missing(missing) => self.handle_missing_input(node, step, missing),
            StepResult::ExceedsMemory { larger_worker, reason } => {
                self.move_to_larger_worker(step, (node, larger_worker), reason);
            }
        }
    }

    fn move_to_larger_worker(
        &mut self,
        step: StepIndex,
        (node, larger_worker): (NodeIndex, NodeIndex),
        reason: AbortReason,
    ) {
        let attempt = self.attempts.open_attempt(step);
        (attempt.preferred_worker, attempt.exceeds_small_workers) = (Some(larger_worker), true);
        let now = self.dispatcher.now;
        let (first_time, failure_count) = attempt.memory_failures.get_or_insert((now, 0));
        if self.full_disks.is_filled_by_other_data(larger_worker)
            && self.checks.allows_node(step, larger_worker)
        {
            *first_time = now;
        }
        // A worker that has returned the step once may be the only one with enough memory.
        if attempt.excluded_nodes.contains(&larger_worker)
            && larger_worker != node
            && self.checks.allows_node(step, larger_worker)
        {
            attempt.excluded_nodes.retain(|excluded| *excluded != larger_worker);
            attempt.memory_failures = None;
        } else if *failure_count >= MAX_MEMORY_FAILURE_COUNT
            && now >= *first_time + MEMORY_FAILURE_TIMEOUT
        {
            if self.checks.allows_node(step, larger_worker) {
                return self.abort_step(step, reason);
            }
            return self.abort_step(step, AbortReason::CheckMemory { executor: larger_worker });
        } else {
            *failure_count = failure_count.saturating_add(1);
            // The retries must outlast a failed call to `larger_worker`, and the survey that names it.
            if let Some(delay_count) = failure_count.checked_sub(2) {
                self.attempts.delay_step(step, now, delay_count);
            }
        }
        self.retry_on_other_node(step, node);
    }

    fn exclude_node(&mut self, step: StepIndex, failed_node: NodeIndex) {
        let exclusions = &mut self.attempts.open_attempt(step).excluded_nodes;
        if !exclusions.contains(&failed_node) {
            exclusions.push(failed_node);
        }
    }

    pub(super) fn retry_on_other_node(&mut self, step: StepIndex, failed_node: NodeIndex) {
        self.exclude_node(step, failed_node);
        self.dispatcher.unassign_step(step, Some(failed_node));
        self.needs_replanning = true;
    }

    pub(super) fn handle_finished_step(
        &mut self,
        node: NodeIndex,
        step: StepIndex,
        finished: FinishedStep,
    ) {
        let FinishedStep { key_prefix, outcome, holders, executor, .. } = finished;
        self.steps[step].is_report_due = false;
        if !self.steps[step].is_paid {
            self.spending.charges.extend(finished.charges);
        }
        let is_assignee = self.dispatcher.find_worker(step) == Some(node);
        if self.checks.is_pending(step) && is_assignee {
            self.dispatcher.unassign_step(step, Some(node));
            let expected_prefix = self.compute_resolved_key(step).map(|key| key.get_prefix());
            if finished.is_check
                && finished.was_executed
                && self.checks.allows_node(step, node)
                && expected_prefix == Some(key_prefix)
            {
                self.checks.outcomes.insert(step, (finished.witness, outcome));
                self.end_check(step);
                // The record under the resolved key may have been lost since the first execution.
                self.record_disagreement_of_outcome(step, Evidence { outcome, node });
                self.repeat_check_of_unknown_executor(step, node);
            } else {
                self.needs_replanning = true;
            }
        }

        let state = &mut self.steps[step];
        match state.get_outcome() {
            Some(known) if known != outcome => {
                if self.compute_resolved_key(step).map(|key| key.get_prefix()) == Some(key_prefix) {
                    self.record_disagreement_of_outcome(step, Evidence { outcome, node: executor });
                }
                if self.dispatcher.find_worker(step) == Some(node) {
                    self.dispatcher.unassign_step(step, Some(node));
                    self.needs_replanning = true;
                }
                return;
            }
            Some(_) if !state.is_lost() => {
                if is_assignee {
                    self.dispatcher.unassign_step(step, Some(node));
                }
                return;
            }
            Some(_) => {}
            None => {
                (state.key_prefix, state.executor) = (key_prefix, Some(executor));
                state.is_persisted = finished.is_durable;
                state.is_sampling_candidate = finished.witness.is_some()
                    || finished.is_unchecked_hit && !state.is_paid
                    || self.context.is_resumed;
                let evidence = Evidence { outcome, node: finished.hit_witness.unwrap_or(executor) };
                let hit_witness = self.context.create_witness(evidence, false, None);
                state.witness = finished.witness.or(Some(hit_witness));
                state.was_executed = finished.was_executed;
                state.exceeds_limits = finished.exceeds_limits || state.has_lifted_limits;
                if !self.context.is_check {
                    self.record_awaiting_step(step, finished.witness);
                }
                self.steps.set_diagnostic(step, &finished.diagnostic);
            }
        }
        if !self.checks.is_pending(step) {
            self.dispatcher.unassign_step(step, Some(node));
        }
        self.steps[step].set_outcome(outcome, holders);
        self.survey.discard_answer(step);
        if matches!(outcome, Outcome::Value(_)) {
            self.announce_value(step, is_assignee);
        }
        let state = &self.steps[step];
        if state.is_settled() {
            self.outputs.queue_persistence(step, &self.steps);
        } else if state.unsettled_input_count == 0 && self.confirm_key(step) {
            self.settle_step(step, true);
        }
    }
}
