//! Settles outcomes whose demands have settled on the values that they used.

use super::{Progress, StepError};
use crate::ValueId;
use hashfold_model::{Argument, Edge, Hash, StepIndex, rules};
use smallvec::{SmallVec, smallvec};

impl Progress {
    /// The hash of the object or thunk that `edge` passes, if it is known.
    pub fn find_hash(&self, edge: Edge) -> Option<Hash> {
        match ValueId::from_edge(edge) {
            Some(ValueId::Object(index)) => Some(self.graph.objects()[index as usize]),
            Some(ValueId::Step(step)) => self.find_value(step).map(|value| value.handle.hash),
            None => Some(self.hashes[edge.get_target() as usize]),
        }
    }

    /// `None` if the value of a demand is unknown.
    pub fn compute_resolved_key(&mut self, step: StepIndex) -> Option<Hash> {
        if self.graph.iterate_demands(step).next().is_none() {
            return Some(self.hashes[step as usize]);
        }
        let arguments: SmallVec<[Argument; 8]> = (self.graph.get_edges(step).iter())
            .map(|edge| Some(rules::resolve_argument(*edge, self.find_hash(*edge)?)))
            .collect::<Option<_>>()?;
        Some(self.graph.get_operation(step).compute_hash(arguments.into_iter(), &mut self.buffer))
    }

    /// Discards the step's outcome if it came from other values than its demands settled on.
    pub(super) fn confirm_key(&mut self, step: StepIndex) -> bool {
        let expected_prefix = self.compute_resolved_key(step).map(|key| key.get_prefix());
        let state = &mut self.steps[step];
        let is_confirmed = expected_prefix == Some(state.key_prefix);
        if !is_confirmed {
            state.discard_outcome();
            self.needs_replanning = true;
        }
        is_confirmed
    }

    /// Settles `first` and the reported steps that waited for it. `is_new` is false for a hit.
    pub(super) fn settle_step(&mut self, first: StepIndex, is_new: bool) {
        let topology = self.topology.clone();
        let mut stack: SmallVec<[(StepIndex, bool); 8]> = smallvec![(first, is_new)];
        while let Some((step, is_new)) = stack.pop() {
            if !self.steps.settle_outcome(step) {
                continue;
            }
            self.charge_settled_step(step);
            self.steps[step].has_origin |= is_new;
            // The worker already recorded a step without demands, since its two keys are equal.
            if is_new && self.graph.iterate_demands(step).next().is_some() {
                self.queue_computation_record(step);
            }
            if let Some(failure) = self.steps[step].find_settled_failure() {
                let diagnostic = self.get_diagnostic(step).to_owned();
                self.steps.errors.entry(step).or_insert(StepError::Failure { failure, diagnostic });
                self.block_consumers(step, step);
                continue;
            }
            self.outputs.queue_persistence(step, &self.steps);
            for consumer in topology.get_consumers(step) {
                let state = &mut self.steps[*consumer];
                state.unsettled_input_count -= 1;
                let is_waiting = state.is_reported();
                if state.unsettled_input_count == 0 && is_waiting && self.confirm_key(*consumer) {
                    stack.push((*consumer, true));
                }
            }
        }
    }
}
