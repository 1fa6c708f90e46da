//! Settles outcomes whose demands have settled on the values that they used.

use super::{DeferredFault, Dependencies, Durability, Provenance, StepError, StepEvent};
use crate::OutputDurability;
use crate::{FinishedStep, ValueId};
use hashfold_model::{Argument, Edge, Evidence, Hash, StepIndex, rules};
use smallvec::{SmallVec, smallvec};

/// How a reported outcome relates to what the run knew.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReportEffect {
    FirstOutcome,
    /// The known outcome, whose lost value exists again.
    Recomputation,
    Duplicate,
    /// It differs from the known outcome, which stays.
    Conflict,
}

impl Dependencies {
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
    pub fn confirm_key(&mut self, step: StepIndex) -> bool {
        let expected_prefix = self.compute_resolved_key(step).map(|key| key.get_prefix());
        let state = &mut self.steps[step];
        let is_confirmed = expected_prefix == Some(state.key_prefix);
        if !is_confirmed {
            state.discard_outcome();
            self.events.push_back(StepEvent::OutcomeDiscarded);
        }
        is_confirmed
    }

    /// Settles `first` and the reported steps that waited for it. `is_new` is false for a hit.
    pub fn settle_step(&mut self, first: StepIndex, is_new: bool) {
        let mut stack: SmallVec<[(StepIndex, bool); 8]> = smallvec![(first, is_new)];
        while let Some((step, is_new)) = stack.pop() {
            if !self.steps.settle_outcome(step) {
                continue;
            }
            if self.deferred_faults.contains_key(&step) {
                self.apply_deferred_fault(step);
            }
            self.events.push_back(StepEvent::Settled(step));
            if is_new {
                self.steps[step].record.add_origin();
            }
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
            for index in 0..self.topology.get_consumers(step).len() {
                let consumer = self.topology.get_consumers(step)[index];
                let state = &mut self.steps[consumer];
                state.unsettled_input_count -= 1;
                if state.unsettled_input_count > 0 {
                    continue;
                }
                if state.is_reported() && self.confirm_key(consumer) {
                    stack.push((consumer, true));
                } else if self.deferred_faults.get(&consumer) == Some(&DeferredFault::Reported) {
                    self.apply_deferred_fault(consumer);
                }
            }
        }
    }

    pub fn has_key_prefix(&mut self, step: StepIndex, key_prefix: u64) -> bool {
        self.compute_resolved_key(step).map(|key| key.get_prefix()) == Some(key_prefix)
    }

    /// Like [`Self::compute_resolved_key`], and keeps the prefix, which no worker may have reported.
    pub fn resolve_hit_key(&mut self, step: StepIndex) -> Option<Hash> {
        let key = self.compute_resolved_key(step)?;
        self.steps[step].key_prefix = key.get_prefix();
        Some(key)
    }

    /// Takes the holders of `finished`, and settles what its outcome allows.
    #[inline]
    pub fn apply_outcome(&mut self, step: StepIndex, finished: &mut FinishedStep) -> ReportEffect {
        let FinishedStep { key_prefix, outcome, executor, .. } = *finished;
        let state = &mut self.steps[step];
        let effect = match state.get_outcome() {
            Some(known) if known != outcome => {
                if self.has_key_prefix(step, key_prefix) {
                    self.record_disagreement_of_outcome(step, Evidence { outcome, node: executor });
                }
                return ReportEffect::Conflict;
            }
            Some(_) if !state.is_lost() => return ReportEffect::Duplicate,
            Some(_) => ReportEffect::Recomputation,
            None => {
                (state.key_prefix, state.executor) = (key_prefix, Some(executor));
                state.durability = match (finished.durability, self.context.write_condition) {
                    (OutputDurability::Durable, _) => Durability::Durable,
                    (OutputDurability::Conditional, Some(condition)) => {
                        self.outputs.write_condition = Some(condition);
                        Durability::Durable
                    }
                    _ => Durability::Cached,
                };
                state.provenance =
                    if finished.was_executed { Provenance::Executed } else { Provenance::Memoized };
                let evidence = Evidence { outcome, node: finished.hit_witness.unwrap_or(executor) };
                state.witness = finished
                    .witness
                    .or_else(|| Some(self.context.create_witness(evidence, false, None)));
                self.steps.set_diagnostic(step, &finished.diagnostic);
                ReportEffect::FirstOutcome
            }
        };
        let state = &mut self.steps[step];
        state.set_outcome(outcome, std::mem::take(&mut finished.holders));
        if state.is_settled() {
            self.outputs.queue_persistence(step, &self.steps);
        } else if state.unsettled_input_count == 0 && self.confirm_key(step) {
            self.settle_step(step, true);
        }
        effect
    }

    /// The prefix of the step's resolved key if a worker reported it, or else of its computation hash.
    pub fn get_key_prefix(&self, step: StepIndex) -> u64 {
        match self.steps[step].key_prefix {
            0 => self.hashes[step as usize].get_prefix(),
            key_prefix => key_prefix,
        }
    }
}
