//! Applies what is known before a run starts: records, publications and stored selections.

use super::Progress;
use crate::Charge;
use hashfold_model::{
    Edge, Evidence, Graph, Location, NodeList, Outcome, Selector, StepIndex, StepRecord,
};
use smallvec::smallvec;

impl Progress {
    /// Uses the record under the step's computation hash. Call it in ascending step order.
    ///
    /// With `requires_ancestors`, a hit counts only if its demands are hits too, so that every
    /// key that it depends on is compared with the faults and the suspects.
    pub fn apply_record(&mut self, step: StepIndex, record: &StepRecord, requires_ancestors: bool) {
        if !record.evidence.is_empty() {
            self.lift_limits(step);
        }
        let state = &mut self.steps[step as usize];
        state.has_origin |= (record.find_origin(self.context.tenant))
            .is_some_and(|origin| origin.is_settled() || record.evidence.is_empty());
        let Some(Evidence { outcome, node }) = record.find_hit(&self.context.suspects) else {
            return;
        };
        if !state.is_settled && requires_ancestors && state.unsettled_input_count > 0 {
            return;
        }
        if record.is_claimed_only_by(self.context.job) {
            self.restore_charge(step, record);
        }
        if !record.diagnostic.is_empty() {
            self.diagnostics.insert(step, record.diagnostic.clone());
        }
        let state = &mut self.steps[step as usize];
        if state.get_outcome().is_none_or(|known| known == outcome) {
            state.executor = Some(node);
            state.witness = record.find_trusted_witness(&self.context.suspects);
            state.is_sampling_candidate = self.context.is_resumed;
            state.is_unconfirmed = !state.is_published;
            self.set_outcome(step, outcome, smallvec![node]);
            self.settle_step(step, false);
        }
    }

    /// Uses an outcome that was returned to the tenant before. Call it before `apply_record`.
    pub fn apply_publication(&mut self, step: StepIndex, outcome: Outcome) {
        self.lift_limits(step);
        self.mark_paid(step);
        self.steps[step as usize].is_published = true;
        self.set_outcome(step, outcome, NodeList::new());
        self.settle_step(step, false);
    }

    /// The demanded selections of a path from a located object. `graph` is the run's graph.
    pub fn list_stored_selections<'a>(
        &self,
        graph: &'a Graph,
    ) -> Vec<(StepIndex, &'a str, &Location)> {
        let describe = |step: &StepIndex| match (
            graph.get_operation(*step).get_selector(),
            graph.get_edges(*step),
        ) {
            (Some(Selector::Path(path)), [Edge::Reference(index)]) => {
                Some((*step, path, self.objects[*index as usize].as_ref()?))
            }
            _ => None,
        };
        self.topology.order().iter().filter_map(describe).collect()
    }

    /// Uses the value of a selection that the coordinator resolved itself, with its true holders.
    pub fn apply_selection(&mut self, step: StepIndex, location: Location) {
        let (outcome, state) = (Outcome::Value(location.handle), &mut self.steps[step as usize]);
        if state.get_outcome().is_none_or(|known| known == outcome) {
            state.is_unconfirmed |= !state.is_settled;
            state.executor.get_or_insert(self.local_node);
            state.witness.get_or_insert(self.context.create_witness(
                Evidence { outcome, node: self.local_node },
                true,
                None,
            ));
            self.set_outcome(step, outcome, location.holders);
            self.settle_step(step, false);
        }
    }

    fn mark_paid(&mut self, step: StepIndex) {
        let mut stack = vec![step];
        while let Some(step) = stack.pop() {
            if !std::mem::replace(&mut self.steps[step as usize].is_paid, true) {
                stack.extend(self.graph.iterate_demands(step));
            }
        }
    }

    /// Notes that the tenant can already find the step by its hash.
    pub fn apply_known_origin(&mut self, step: StepIndex) {
        self.steps[step as usize].has_origin = true;
    }

    /// Counts an execution that an earlier coordinator of the job recorded. While the value of a
    /// demand is unknown, the computation hash stands for the resolved key.
    fn restore_charge(&mut self, step: StepIndex, record: &StepRecord) {
        if self.steps[step as usize].is_charged || self.steps[step as usize].is_paid {
            return;
        }
        // Under any other key, a step with the same resolved key would be charged again.
        let Some(key) = self.compute_resolved_key(step) else { return };
        let module = self.graph.get_edges(step).first().and_then(|edge| self.find_hash(*edge));
        self.steps[step as usize].is_charged = true;
        self.ledger.add_charge(Charge {
            key_prefix: key.get_prefix(),
            procedure_prefix: module.unwrap_or_default().get_prefix(),
            usage: record.usage,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FinishedStep, PlacementPolicy, RunContext};
    use hashfold_model::{GraphBuilder, JobId, Limits, Object, Operation, TenantId, Usage};
    use std::sync::Arc;

    /// A new coordinator can miss a demand's record, if its replica is unreachable.
    #[test]
    fn step_restored_before_its_demand_is_charged_once() {
        let mut builder = GraphBuilder::default();
        let module = Edge::Object(builder.add_literal("module".into()));
        let operation = Operation::Apply(Default::default());
        let first = builder.add_step(&operation, &[module], Limits::default()).unwrap();
        let second =
            builder.add_step(&operation, &[Edge::Strict(first)], Limits::default()).unwrap();
        let (graph, hashes) = builder.finish();
        let context = RunContext::new(JobId(Default::default()), TenantId(0), 0);
        let outcome = Outcome::Value(Object::from_blob("value").handle());
        let record = StepRecord {
            evidence: smallvec![Evidence { outcome, node: 0 }],
            claims: smallvec![context.job],
            ..StepRecord::default()
        };
        let (graph, hashes) = (Arc::new(graph), Arc::new(hashes));

        for is_reported in [false, true] {
            let (graph, hashes, options) =
                (graph.clone(), hashes.clone(), (0, PlacementPolicy::default(), 0));
            let mut progress = Progress::new(graph, hashes, vec![second], context.clone(), options);
            progress.apply_record(second, &record, false);
            progress.apply_record(first, &record, false);
            if is_reported {
                let key_prefix = progress.compute_resolved_key(second).unwrap().get_prefix();
                let charge = Charge { key_prefix, procedure_prefix: 0, usage: Usage::default() };
                let finished = FinishedStep {
                    is_durable: false,
                    duration_us: 0,
                    key_prefix,
                    outcome,
                    holders: smallvec![0],
                    executor: 0,
                    was_executed: true,
                    witness: None,
                    charges: smallvec![charge],
                    diagnostic: String::new(),
                };
                progress.handle_finished_step(0, second, finished);
            } else {
                progress.apply_record(second, &record, false);
            }
            assert_eq!(progress.ledger().execution_count(), 2, "is_reported = {is_reported}");
            assert_eq!(progress.ledger().price(), 2, "is_reported = {is_reported}");
        }
    }
}
