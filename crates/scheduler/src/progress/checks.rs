//! Starts and ends checks, in this run or in a fork of it.

use super::Progress;

use super::verification::{CheckPurpose, CheckResult};
use crate::{FinishedStep, RunContext, RunId};
use hashfold_model::{NodeIndex, StepIndex};

impl Progress {
    /// Executes `step` again on a node other than its executor and `excluded`, once one is a worker.
    /// Returns false for an import, and for a step that is not settled or whose arguments are unknown.
    pub fn request_check(
        &mut self,
        step: StepIndex,
        purpose: CheckPurpose,
        excluded: &[NodeIndex],
    ) -> bool {
        let worker_count = self.placement.dispatcher.worker_count();
        let avoided_nodes =
            self.verification.add_check(&self.dependencies, step, purpose, excluded, worker_count);
        avoided_nodes.map(|nodes| self.placement.handle_new_check(step, nodes)).is_some()
    }

    /// Checks every settled, demanded step that has no check yet, and returns whether there is one.
    /// Checks may settle more steps, as their inputs, so call it until it returns false.
    pub fn request_all_checks(&mut self) -> bool {
        let mut is_requested = false;
        for step in self.dependencies.topology.clone().order() {
            is_requested |= !self.verification.is_checked(*step)
                && self.request_check(*step, CheckPurpose::Requested, &[]);
        }
        is_requested
    }

    pub(super) fn handle_finished_check(
        &mut self,
        node: NodeIndex,
        step: StepIndex,
        finished: &FinishedStep,
    ) {
        self.placement.dispatcher.unassign_step(step, Some(node));
        match self.verification.apply_check(&mut self.dependencies, node, step, finished) {
            CheckResult::Complete => self.end_check(step),
            CheckResult::UnknownExecutor => {
                _ = self.request_check(step, CheckPurpose::Requested, &[])
            }
            CheckResult::Invalid => self.placement.request_plan(),
        }
    }

    pub(super) fn end_check(&mut self, step: StepIndex) {
        if self.verification.remove_check(step) {
            self.placement.handle_ended_check(step);
        }
    }

    pub fn fork_for_arbitration(&self, step: StepIndex) -> Self {
        let mut fork = self.fork_for_checks(vec![step]);
        fork.dependencies.context.is_arbitration = true;
        fork
    }

    /// Like [`Self::fork_for_checks`]. With `resampling`, the checks sample their steps' thunks again,
    /// at any depth.
    pub fn fork_for_resampling(&self, outputs: Vec<StepIndex>, resampling: Option<RunId>) -> Self {
        let mut fork = self.fork_for_checks(outputs);
        fork.dependencies.context.is_resumed |= resampling.is_some();
        fork.dependencies.context.resampling = resampling;
        fork
    }

    /// A run with `outputs` that knows this one's objects and settled outcomes, and has none of its
    /// unfinished work, budget or payer. A root must have merged its partitions' outcomes.
    ///
    /// # Panics
    /// For any other owner, whose graph lacks the operations of its imports.
    pub fn fork_for_checks(&self, outputs: Vec<StepIndex>) -> Self {
        assert!(self.boundary.is_none() || self.root.is_some(), "only a root has the whole graph");
        let RunContext { is_check, is_resumed, depth, .. } = self.dependencies.context;
        let context = RunContext {
            is_check: true,
            // A job may wait for the arbitration of a fault that a review has found.
            is_background: false,
            // The checks of a resumed sample find the thunks whose own sample was lost.
            is_resumed: is_check && is_resumed && depth == 0,
            resampling: None,
            executes_twice: false,
            budget: None,
            payer: None,
            ..self.dependencies.context.clone()
        };
        let planning = (
            self.dependencies.local_node,
            self.placement.policy,
            self.placement.seed.wrapping_add(1),
        );
        let mut fork = Self::new(
            self.dependencies.graph.clone(),
            self.dependencies.hashes.clone(),
            outputs,
            context,
            planning,
        );
        fork.placement.objects = self.placement.objects.fork();
        fork.dependencies.copy_outcomes(&self.dependencies);
        fork.dispatch_events();
        fork
    }
}
