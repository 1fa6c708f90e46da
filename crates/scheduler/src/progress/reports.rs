//! Passes the workers' reports, and the events that they cause, to the parts of a run.

use super::Progress;
use super::dependencies::{ReportEffect, StepEvent};
use crate::{FinishedStep, Report, RetryReason, StepReport, StepResult};
use hashfold_model::{Evidence, NodeIndex, Outcome, StepIndex};

impl Progress {
    pub fn handle_report(&mut self, node: NodeIndex, report: Report) {
        for step_report in report.steps {
            self.handle_step_report(node, step_report);
            self.dispatch_events();
        }
        self.placement.dispatcher.handle_report(node, report.status);
        if let Some(boundary) = &mut self.boundary {
            boundary.export_recomputed_values(&self.dependencies, &mut self.placement);
        }
    }

    fn handle_step_report(&mut self, node: NodeIndex, report: StepReport) {
        let StepReport { step, binding, result } = report;
        if step as usize >= self.dependencies.steps.len() {
            return;
        }
        if self.boundary.is_some() && self.dependencies.steps[step].is_import() {
            return self.handle_import_report(step, result);
        }
        // A receiver's report may arrive before that of the handover.
        let holder = if let StepResult::HandedOver(receiver) = result { receiver } else { node };
        self.placement.dispatcher.follow_step(step, holder, binding);
        let is_assignee = self.placement.dispatcher.find_worker(step) == Some(node);
        match result {
            StepResult::Finished(finished) => {
                self.handle_finished_step((node, is_assignee), step, finished)
            }
            StepResult::HandedOver(_) => {}
            StepResult::Disagreement { key_prefix, location } => {
                self.dependencies.record_disagreement(step, key_prefix, &location);
            }
            StepResult::Faulted => self.dependencies.handle_faulted_report(step),
            StepResult::Unable(reason, spending) => {
                if is_assignee && matches!(reason, RetryReason::Memory { .. }) {
                    self.billing.hold_spending(step, spending);
                }
                self.placement.handle_returned_step(
                    &mut self.dependencies,
                    &self.verification,
                    node,
                    step,
                    reason,
                );
            }
            _ if !is_assignee => {}
            // The earlier owner may have received charges of its thunks, to which no record leads.
            StepResult::Aborted(..) if self.placement.dispatcher.is_adopted(binding) => {
                self.placement.dispatcher.unassign_step(step, Some(node));
                self.placement.request_plan();
            }
            StepResult::Aborted(abort, spending) => {
                self.add_spending(step, spending);
                self.dependencies.abort_step(step, abort);
            }
            StepResult::TimedOut => self.placement.handle_timeout(node, step),
            StepResult::Missing(missing) => self.placement.handle_missing_input(
                &mut self.dependencies,
                &self.verification,
                node,
                step,
                missing,
            ),
        }
    }

    /// No worker executes an import, but one may receive two values for it.
    #[cold]
    fn handle_import_report(&mut self, step: StepIndex, result: StepResult) {
        if let StepResult::Disagreement { key_prefix, location } = result
            && let (Some(boundary), Some(&node)) = (&mut self.boundary, location.holders.first())
        {
            let evidence = Evidence { outcome: Outcome::Value(location.handle), node };
            boundary.forward_disagreement(step, Some(key_prefix), evidence);
        }
    }

    pub(super) fn handle_finished_step(
        &mut self,
        (node, is_assignee): (NodeIndex, bool),
        step: StepIndex,
        mut finished: FinishedStep,
    ) {
        if is_assignee && self.verification.is_pending(step) {
            self.handle_finished_check(node, step, &finished);
        }
        let effect = self.dependencies.apply_outcome(step, &mut finished);
        self.billing.charge_report(&self.dependencies, step, &mut finished);
        self.placement.handle_outcome(
            &self.dependencies,
            &self.verification,
            (node, is_assignee),
            step,
            effect,
        );
        if effect == ReportEffect::FirstOutcome {
            self.verification.sample_report(&self.dependencies, step, &finished);
        }
    }

    /// Passes each pending event to the parts that it concerns.
    #[inline]
    pub(super) fn dispatch_events(&mut self) {
        while let Some(event) = self.dependencies.poll_event() {
            match event {
                StepEvent::Settled(step) => {
                    if let Some(boundary) = &mut self.boundary {
                        if self.dependencies.steps[step].is_import() {
                            boundary.settled_import_count += 1;
                            continue;
                        }
                        boundary.export_outcome(&self.dependencies, &mut self.placement, step);
                    }
                    self.billing.charge_settled_step(&mut self.dependencies, step)
                }
                StepEvent::OutcomeDiscarded => self.placement.request_plan(),
                StepEvent::Failed(step) => {
                    self.billing.charge_failed_step(&self.dependencies, step);
                    // A plan may have left out the other demands of a blocked step.
                    if self.dependencies.evaluates_all_demands() {
                        self.placement.request_plan();
                    }
                }
                StepEvent::InputFailed { step, cause } => {
                    if self.placement.dispatcher.find_worker(step).is_some()
                        && self.dependencies.steps[step].cause.is_none()
                    {
                        self.dependencies.block_step(step, cause);
                        self.dependencies.block_consumers(step, cause);
                    }
                }
                StepEvent::Blocked(step) => {
                    self.placement.dispatcher.unassign_step(step, None);
                    self.end_check(step);
                    if let Some(boundary) = &mut self.boundary {
                        boundary.export_error(&self.dependencies, &mut self.placement, step);
                    }
                }
            }
        }
    }
}
