//! Chooses the executions to check, and starts a run of checks from what another run has settled.

use super::Progress;
use crate::RunContext;
use hashfold_model::{NodeIndex, Operation, StepIndex, Witness};
use std::collections::BTreeMap;

impl Progress {
    /// Each application is sampled with probability `rate`. Call it before the first plan, so that the
    /// inputs of those are kept.
    pub fn set_check_rate(&mut self, rate: f64) {
        self.checks.sampling_threshold = (rate * u64::MAX as f64) as u64;
    }

    pub(super) fn is_sampled(&self, step: StepIndex) -> bool {
        let draw = self.hashes[step as usize].get_prefix() ^ self.seed;
        draw.wrapping_mul(0x9e37_79b9_7f4a_7c15) < self.checks.sampling_threshold
    }

    /// The sampled applications that have settled, and that the job executed or is the first to pay for.
    pub fn sample_executed_steps(&self) -> Vec<StepIndex> {
        let is_chosen = |step: &StepIndex| {
            let state = &self.steps[*step];
            self.is_sampled(*step)
                && state.is_sampling_candidate
                && state.is_settled()
                && state.cause.is_none()
                && matches!(self.graph.get_operation(*step), Operation::Apply(_))
        };
        match self.context.is_check && !self.context.is_resumed || self.context.is_arbitration {
            true => Vec::new(),
            false => self.topology.order().iter().copied().filter(is_chosen).collect(),
        }
    }

    /// The prefix of the step's resolved key if a worker reported it, or else of its computation hash.
    pub fn get_key_prefix(&self, step: StepIndex) -> u64 {
        match self.steps[step].key_prefix {
            0 => self.hashes[step as usize].get_prefix(),
            key_prefix => key_prefix,
        }
    }

    pub fn fork_for_arbitration(&self, step: StepIndex) -> Self {
        let mut fork = self.fork_for_checks(vec![step]);
        fork.context.is_arbitration = true;
        fork
    }

    pub(super) fn record_awaiting_step(&mut self, step: StepIndex, witness: Option<Witness>) {
        if let Some(witness) = witness.filter(|witness| !witness.is_self_contained)
            && self.context.is_described()
            && self.checks.sampling_threshold > 0
        {
            self.checks.awaiting_steps.push((witness.executor, step));
        }
    }

    /// The settled steps that used run-time thunks, by the node that then sampled those.
    pub fn group_awaiting_steps(&self) -> BTreeMap<NodeIndex, Vec<StepIndex>> {
        let mut groups: BTreeMap<NodeIndex, Vec<StepIndex>> = BTreeMap::new();
        for (node, step) in self.checks.awaiting_steps.iter().copied() {
            if self.steps[step].is_settled() && self.steps[step].cause.is_none() {
                groups.entry(node).or_default().push(step);
            }
        }
        groups
    }

    /// Like [`Self::fork_for_checks`], for checks that sample their steps' thunks again.
    pub fn fork_for_resampling(&self, outputs: Vec<StepIndex>) -> Self {
        let mut fork = self.fork_for_checks(outputs);
        fork.context.is_resumed = true;
        fork
    }

    /// A run with `outputs` that knows this one's objects and settled outcomes, and has none of its
    /// unfinished work, budget or payer.
    pub fn fork_for_checks(&self, outputs: Vec<StepIndex>) -> Self {
        let RunContext { is_check, is_resumed, depth, .. } = self.context;
        let context = RunContext {
            is_check: true,
            // The checks of a resumed sample find the thunks whose own sample was lost.
            is_resumed: is_check && is_resumed && depth == 0,
            executes_twice: false,
            budget: None,
            payer: None,
            ..self.context.clone()
        };
        let planning = (self.local_node, self.policy, self.seed.wrapping_add(1));
        let mut fork =
            Self::new(self.graph.clone(), self.hashes.clone(), outputs, context, planning);
        fork.objects = self.objects.fork();
        for step in fork.topology.clone().order().iter().copied() {
            let (source, state) = (&self.steps[step], &mut fork.steps[step]);
            if let Some(outcome) = source.get_outcome()
                && source.is_settled()
                && source.cause.is_none()
            {
                let holders = source.find_value().map(|value| value.holders.clone());
                state.set_outcome(outcome, holders.unwrap_or_default());
                (state.executor, state.witness) = (source.executor, source.witness);
                fork.lift_limits(step);
                fork.settle_step(step, false);
            }
        }
        fork
    }
}
