//! Executes settled steps again on other nodes. Only sampled, checked and awaiting steps have state here.

use crate::FinishedStep;
use crate::progress::dependencies::{Dependencies, StepTable};
use hashfold_model::{
    CodeVariant, Evidence, Hash, Map, NodeIndex, NodeList, Outcome, Set, StepIndex, Witness,
};
mod sampling;

pub(crate) use sampling::Sampling;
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

pub(super) enum CheckResult {
    Complete,
    /// Without the step's record, the checker may have been its executor, so another node must follow.
    UnknownExecutor,
    /// The execution does not count as the check.
    Invalid,
}

struct PendingCheck {
    purpose: CheckPurpose,
    /// An execution on one of these nodes confirms nothing.
    forbidden_nodes: NodeList,
}

#[derive(Default)]
pub(super) struct Verification {
    pending: BTreeMap<StepIndex, PendingCheck>,
    /// The cluster has one member, which can only repeat its own executions.
    is_single_node: bool,
    /// Of each step's latest check. One that another run made has no witness.
    outcomes: BTreeMap<StepIndex, (Option<Witness>, Outcome)>,
    pub sampling: Sampling,
    /// The sampled steps that this run executed, or that a stopped run may not have checked.
    sampled_steps: Set<StepIndex>,
    /// The steps that used run-time thunks in this job, each after the node that samples those.
    awaiting_steps: Vec<(NodeIndex, StepIndex)>,
}

impl Verification {
    pub fn new(seed: u64) -> Self {
        Self { sampling: Sampling { seed, threshold: 0 }, ..Self::default() }
    }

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

    /// Returns the nodes that the check should avoid, or `None` if `step` cannot be checked.
    pub fn add_check(
        &mut self,
        dependencies: &Dependencies,
        step: StepIndex,
        purpose: CheckPurpose,
        excluded: &[NodeIndex],
        worker_count: usize,
    ) -> Option<NodeList> {
        let state = &dependencies.steps[step];
        if !state.is_checkable() {
            return None;
        }
        // A check never uses shared code, so the compiler is avoided only if other nodes remain.
        let compiler = (state.witness.and_then(|witness| witness.find_remote_compiler()))
            .filter(|_| worker_count > excluded.len() + 2);
        // After a tail call, `executor` gave only the last reduction. If it must execute the check,
        // it has another node check that reduction.
        let first_executor = state.witness.map(|witness| witness.executor).or(state.executor);
        let forbidden_nodes: NodeList = excluded.iter().copied().chain(first_executor).collect();
        let nodes = forbidden_nodes.iter().copied().chain(state.executor).chain(compiler);
        let avoided_nodes = nodes.collect();
        self.pending.insert(step, PendingCheck { purpose, forbidden_nodes });
        Some(avoided_nodes)
    }

    /// Whether the step was executed twice, if the job asks for that.
    pub fn has_required_check(&self, dependencies: &Dependencies, step: StepIndex) -> bool {
        !dependencies.context.executes_twice || self.is_empty() && self.outcomes.contains_key(&step)
    }

    pub fn list_pending_checks(&self) -> Vec<StepIndex> {
        self.pending.keys().copied().collect()
    }

    /// Spares the checks of steps that have settled on the outcome that another run has checked,
    /// with all their ancestors. `outcomes` maps computation hashes.
    pub fn apply_checked_outcomes(
        &mut self,
        dependencies: &Dependencies,
        outcomes: &Map<Hash, Outcome>,
    ) {
        for step in dependencies.topology.order() {
            let state = &dependencies.steps[*step];
            if let Some(outcome) = outcomes.get(&dependencies.hashes[*step as usize])
                && state.is_settled()
                && state.get_outcome() == Some(*outcome)
            {
                self.outcomes.entry(*step).or_insert((None, *outcome));
            }
        }
    }

    /// The computation hash of each step whose check gave its settled outcome, with that outcome.
    pub fn iterate_checked_outcomes(
        &self,
        dependencies: &Dependencies,
    ) -> impl Iterator<Item = (Hash, Outcome)> {
        self.outcomes.iter().filter_map(|(step, (_, outcome))| {
            let is_confirmed = dependencies.steps[*step].get_outcome() == Some(*outcome);
            is_confirmed.then_some((dependencies.hashes[*step as usize], *outcome))
        })
    }

    /// The execution and outcome of the step's latest check in this run.
    pub fn find_check_outcome(&self, step: StepIndex) -> Option<(Witness, Outcome)> {
        let (witness, outcome) = *self.outcomes.get(&step)?;
        Some((witness?, outcome))
    }

    pub fn set_single_node(&mut self, is_single_node: bool) {
        self.is_single_node = is_single_node;
    }

    /// Returns whether one was pending.
    pub fn remove_check(&mut self, step: StepIndex) -> bool {
        self.pending.remove(&step).is_some()
    }

    pub fn is_checked(&self, step: StepIndex) -> bool {
        self.outcomes.contains_key(&step)
    }

    /// `node` was assigned the pending check of `step`.
    pub fn apply_check(
        &mut self,
        dependencies: &mut Dependencies,
        node: NodeIndex,
        step: StepIndex,
        finished: &FinishedStep,
    ) -> CheckResult {
        if !(finished.is_check
            && finished.was_executed
            && self.allows_node(step, node)
            && dependencies.has_key_prefix(step, finished.key_prefix))
        {
            return CheckResult::Invalid;
        }
        // The record under the resolved key may have been lost since the first execution.
        dependencies
            .record_disagreement_of_outcome(step, Evidence { outcome: finished.outcome, node });
        if dependencies.context.executes_twice
            && !self.is_single_node
            && dependencies.steps[step].executor.is_none()
        {
            dependencies.steps[step].executor = Some(node);
            self.outcomes.remove(&step);
            return CheckResult::UnknownExecutor;
        }
        self.outcomes.insert(step, (finished.witness, finished.outcome));
        CheckResult::Complete
    }
}
