//! Chooses the executions to check, and starts a run of checks from what another run has settled.

use super::Verification;
use crate::progress::dependencies::{Dependencies, RecordSummary};
use crate::{FinishedStep, RunContext};
use hashfold_model::{NodeIndex, Operation, StepIndex, Witness};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// All partitions of a run draw the same sample.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sampling {
    pub seed: u64,
    /// A step is sampled if its draw is below this.
    pub threshold: u64,
}

impl Verification {
    /// Each application is sampled with probability `rate`. Call it before the first plan, so that the
    /// inputs of those are kept.
    pub fn set_check_rate(&mut self, rate: f64) {
        self.sampling.threshold = (rate * u64::MAX as f64) as u64;
    }

    pub fn is_sampled(&self, dependencies: &Dependencies, step: StepIndex) -> bool {
        let draw = dependencies.hashes[step as usize].get_prefix() ^ self.sampling.seed;
        draw.wrapping_mul(0x9e37_79b9_7f4a_7c15) < self.sampling.threshold
    }

    /// The sampled applications that have settled, and that the job executed or is the first to pay for.
    pub fn sample_executed_steps(&self, dependencies: &Dependencies) -> Vec<StepIndex> {
        let is_chosen = |step: &StepIndex| {
            let state = &dependencies.steps[*step];
            self.is_sampled(dependencies, *step)
                && self.sampled_steps.contains(step)
                && state.is_settled()
                && state.cause.is_none()
                && matches!(dependencies.graph.get_operation(*step), Operation::Apply(_))
        };
        match dependencies.context.is_check && !dependencies.context.is_resumed
            || dependencies.context.is_arbitration
        {
            true => Vec::new(),
            false => dependencies.topology.order().iter().copied().filter(is_chosen).collect(),
        }
    }

    pub fn record_awaiting_step(&mut self, step: StepIndex, witness: Option<Witness>) {
        if let Some(witness) = witness.filter(|witness| !witness.is_self_contained)
            && self.sampling.threshold > 0
        {
            self.awaiting_steps.push((witness.executor, step));
        }
    }

    /// The settled steps that used run-time thunks, by the node that then sampled those.
    pub fn group_awaiting_steps(
        &self,
        dependencies: &Dependencies,
    ) -> BTreeMap<NodeIndex, Vec<StepIndex>> {
        let mut groups: BTreeMap<NodeIndex, Vec<StepIndex>> = BTreeMap::new();
        for (node, step) in self.awaiting_steps.iter().copied() {
            if dependencies.steps[step].is_settled() && dependencies.steps[step].cause.is_none() {
                groups.entry(node).or_default().push(step);
            }
        }
        groups
    }

    /// Takes the first outcome of `step` that a worker has reported.
    #[inline]
    pub fn sample_report(
        &mut self,
        dependencies: &Dependencies,
        step: StepIndex,
        finished: &FinishedStep,
    ) {
        if self.is_sampled(dependencies, step) {
            let state = &dependencies.steps[step];
            let is_candidate = finished.witness.is_some()
                || finished.is_unchecked_hit && !state.is_paid()
                || dependencies.context.is_resumed;
            self.set_sampled(step, is_candidate);
        }
        let RunContext { is_check, resampling, depth, .. } = dependencies.context;
        if !is_check || resampling.is_some() {
            // A worker's memo hit does not show whether the execution awaited thunks.
            let may_hide_thunks = depth > 0 && (finished.is_unchecked_hit || resampling.is_some());
            let hit_witness = dependencies.steps[step].witness.filter(|_| may_hide_thunks);
            self.record_awaiting_step(step, finished.witness.or(hit_witness));
        }
    }

    pub fn sample_hit(
        &mut self,
        dependencies: &Dependencies,
        step: StepIndex,
        record: &RecordSummary,
    ) {
        if self.is_sampled(dependencies, step) {
            let state = &dependencies.steps[step];
            let is_candidate = dependencies.context.is_resumed
                || !(state.is_paid() || record.is_paid || record.has_second_executor);
            self.set_sampled(step, is_candidate);
        }
        // A job pays for its own executions only when it ends.
        let RunContext { is_check, is_resumed, depth, .. } = dependencies.context;
        if (is_resumed || depth > 0 && !is_check) && (is_check || !record.is_paid) {
            self.record_awaiting_step(step, record.witness);
        }
    }

    pub fn merge_sample(&mut self, steps: Vec<StepIndex>, awaiting: Vec<(NodeIndex, StepIndex)>) {
        self.sampled_steps.extend(steps);
        self.awaiting_steps.extend(awaiting);
    }

    fn set_sampled(&mut self, step: StepIndex, is_sampled: bool) {
        match is_sampled {
            true => self.sampled_steps.insert(step),
            false => self.sampled_steps.remove(&step),
        };
    }
}
