//! Executes settled steps again on other nodes.

use super::Progress;
use super::steps::StepTable;
use crate::AbortReason;
use hashfold_model::{CodeVariant, Hash, Map, NodeIndex, NodeList, Outcome, StepIndex, Witness};
use std::collections::BTreeMap;

/// One in this many sampled checks uses the second compiler back end.
const ALTERNATE_BACKEND_DIVISOR: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckPurpose {
    /// A client or an arbitration waits for the comparison.
    Requested,
    /// Runs in idle slots.
    Sampled,
    /// Tests the shared code itself, and confirms nothing.
    Reproduction,
}

impl CheckPurpose {
    pub(super) fn select_code(self, computation: &Hash) -> CodeVariant {
        match self {
            Self::Sampled if computation.get_prefix().is_multiple_of(ALTERNATE_BACKEND_DIVISOR) => {
                CodeVariant::Alternate
            }
            Self::Requested | Self::Sampled => CodeVariant::Private,
            Self::Reproduction => CodeVariant::Shared,
        }
    }
}

struct PendingCheck {
    purpose: CheckPurpose,
    /// An execution on one of these nodes confirms nothing.
    forbidden_nodes: NodeList,
}

#[derive(Default)]
pub(super) struct Checks {
    pending: BTreeMap<StepIndex, PendingCheck>,
    /// The pending checks that no worker was allowed to execute at the last plan.
    pub blocked_steps: Vec<StepIndex>,
    /// The cluster has one member, which can only repeat its own executions.
    is_single_node: bool,
    /// Of each step's latest check. One that another run made has no witness.
    pub outcomes: BTreeMap<StepIndex, (Option<Witness>, Outcome)>,
    /// A step is sampled if its draw is below this.
    pub sampling_threshold: u64,
    /// The described steps that used run-time thunks in this job, each after the node that samples those.
    pub awaiting_steps: Vec<(NodeIndex, StepIndex)>,
}

impl Checks {
    /// Whether no check is pending.
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    #[inline]
    pub fn find_purpose(&self, step: StepIndex) -> Option<CheckPurpose> {
        self.pending.get(&step).map(|check| check.purpose)
    }

    #[inline]
    pub fn is_pending(&self, step: StepIndex) -> bool {
        self.pending.contains_key(&step)
    }

    /// Whether an execution of `step` on `node` could count as its check, if one is pending.
    #[inline]
    pub fn allows_node(&self, step: StepIndex, node: NodeIndex) -> bool {
        !self.list_forbidden_nodes(step).contains(&node)
    }

    #[inline]
    pub fn list_forbidden_nodes(&self, step: StepIndex) -> &[NodeIndex] {
        let check = self.pending.get(&step).filter(|_| !self.is_single_node);
        check.map_or(&[], |check| &check.forbidden_nodes)
    }

    /// # Panics
    /// If a step with a pending check has not settled, or has an error.
    pub fn check_invariants(&self, steps: &StepTable) {
        for step in self.pending.keys() {
            assert!(steps[*step].is_settled() && steps[*step].cause.is_none(), "step {step}");
        }
    }
}

impl Progress {
    /// Executes `step` again on a node other than its executor and `excluded`, once one is a worker.
    /// Returns false for a step that is not settled, or whose arguments are unknown.
    pub fn request_check(
        &mut self,
        step: StepIndex,
        purpose: CheckPurpose,
        excluded: &[NodeIndex],
    ) -> bool {
        let state = &self.steps[step];
        if !state.is_settled() || state.cause.is_some() {
            return false;
        }
        // A check never uses shared code, so the compiler is avoided only if other nodes remain.
        let compiler = (state.witness.and_then(|witness| witness.find_remote_compiler()))
            .filter(|_| self.dispatcher.worker_count() > excluded.len() + 2);
        // After a tail call, `executor` gave only the last reduction. If it must execute the check,
        // it has another node check that reduction.
        let first_executor = state.witness.map(|witness| witness.executor).or(state.executor);
        let forbidden_nodes: NodeList = excluded.iter().copied().chain(first_executor).collect();
        let nodes = forbidden_nodes.iter().copied().chain(state.executor).chain(compiler);
        self.attempts.open_attempt(step).history.avoided_nodes = nodes.collect();
        self.checks.pending.insert(step, PendingCheck { purpose, forbidden_nodes });
        self.dispatcher.unassign_step(step, None);
        self.needs_replanning = true;
        true
    }

    /// Without the step's record, `checker` may have been its executor, so another node must follow.
    pub(super) fn repeat_check_of_unknown_executor(&mut self, step: StepIndex, checker: NodeIndex) {
        if self.context.executes_twice
            && !self.checks.is_single_node
            && self.steps[step].executor.is_none()
        {
            self.steps[step].executor = Some(checker);
            self.checks.outcomes.remove(&step);
            self.request_check(step, CheckPurpose::Requested, &[]);
        }
    }

    /// Whether the step was executed twice, if the job asks for that.
    pub(super) fn has_required_check(&self, step: StepIndex) -> bool {
        !self.context.executes_twice
            || self.checks.is_empty() && self.checks.outcomes.contains_key(&step)
    }

    pub fn list_pending_checks(&self) -> Vec<StepIndex> {
        self.checks.pending.keys().copied().collect()
    }

    /// Checks every settled, demanded step that has no check yet, and returns whether there is one.
    /// Checks may settle more steps, as their inputs, so call it until it returns false.
    pub fn request_all_checks(&mut self) -> bool {
        let mut is_requested = false;
        for step in self.topology.clone().order() {
            is_requested |= !self.checks.outcomes.contains_key(step)
                && self.request_check(*step, CheckPurpose::Requested, &[]);
        }
        is_requested
    }

    /// Spares the checks of steps that have settled on the outcome that another run has checked,
    /// with all their ancestors. `outcomes` maps computation hashes.
    pub fn apply_checked_outcomes(&mut self, outcomes: &Map<Hash, Outcome>) {
        for step in self.topology.order() {
            let state = &self.steps[*step];
            if let Some(outcome) = outcomes.get(&self.hashes[*step as usize])
                && state.is_settled()
                && state.get_outcome() == Some(*outcome)
            {
                self.checks.outcomes.entry(*step).or_insert((None, *outcome));
            }
        }
    }

    /// The computation hash of each step whose check gave its settled outcome, with that outcome.
    pub fn iterate_checked_outcomes(&self) -> impl Iterator<Item = (Hash, Outcome)> + '_ {
        self.checks.outcomes.iter().filter_map(|(step, (_, outcome))| {
            let is_confirmed = self.steps[*step].get_outcome() == Some(*outcome);
            is_confirmed.then_some((self.hashes[*step as usize], *outcome))
        })
    }

    /// The execution and outcome of the step's latest check in this run.
    pub fn find_check_outcome(&self, step: StepIndex) -> Option<(Witness, Outcome)> {
        let (witness, outcome) = *self.checks.outcomes.get(&step)?;
        Some((witness?, outcome))
    }

    /// Whether a nested run lacks an object that only the step that awaited it could replace.
    pub fn has_lost_run_time_input(&self) -> bool {
        self.context.depth > 0
            && (self.find_irreplaceable_object().is_some() || !self.objects.unlocated.is_empty())
    }

    pub fn set_single_node(&mut self, is_single_node: bool) {
        self.checks.is_single_node = is_single_node;
    }

    /// Whether a check waits for a node other than the step's executor.
    pub fn has_blocked_checks(&self) -> bool {
        self.checks.blocked_steps.iter().any(|step| self.checks.is_pending(*step))
    }

    /// Aborts each blocked check that none of `candidates` is allowed to execute either.
    pub fn abort_blocked_checks(&mut self, candidates: &[NodeIndex]) {
        for step in self.checks.blocked_steps.clone() {
            if !candidates.iter().any(|node| self.checks.allows_node(step, *node))
                && self.is_check_blocked(step)
            {
                self.abort_step(step, AbortReason::NoOtherExecutor);
            }
        }
    }

    pub(super) fn is_check_blocked(&self, step: StepIndex) -> bool {
        let mut workers = self.dispatcher.worker_set.iterate_nodes();
        self.checks.is_pending(step) && !workers.any(|node| self.checks.allows_node(step, node))
    }

    pub(super) fn end_check(&mut self, step: StepIndex) {
        if self.checks.pending.remove(&step).is_some() {
            self.attempts.open_attempt(step).history.avoided_nodes.clear();
        }
    }
}
