//! Takes the workers' reports of single steps.

use super::{Progress, StepError};
use crate::{FinishedStep, StepReport, StepResult};
use hashfold_model::{Evidence, NodeIndex, Outcome, StepIndex};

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
            StepResult::Unable(reason, spending) => {
                self.handle_returned_step(node, step, reason, spending)
            }
            _ if !is_assignee => {}
            StepResult::Aborted(abort, spending) => {
                self.add_spending(step, spending);
                self.abort_step(step, abort);
            }
            StepResult::TimedOut => {
                let attempt = self.attempts.open_attempt(step);
                attempt.timeout_count = attempt.timeout_count.saturating_add(1);
                attempt.history.avoid_node(node);
                self.dispatcher.unassign_step(step, Some(node));
                self.needs_replanning = true;
            }
            StepResult::Missing(missing) => self.handle_missing_input(node, step, missing),
        }
    }

    pub(super) fn handle_finished_step(
        &mut self,
        node: NodeIndex,
        step: StepIndex,
        finished: FinishedStep,
    ) {
        let FinishedStep { key_prefix, outcome, holders, executor, .. } = finished;
        self.steps[step].is_report_due = false;
        self.attempts.record_success(step);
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
