//! Applies what is known before a run starts: records, publications and stored selections.

use super::Progress;
use crate::{Charge, RunContext};
use hashfold_model::{
    Claim, Cost, DiagnosticBudget, Edge, Evidence, Graph, Location, NodeList, Outcome, Selector,
    StepIndex, StepRecord, Witness,
};
use smallvec::smallvec;

/// What a run uses of the record under a computation hash, in a third of the record's memory.
pub struct RecordSummary {
    pub is_paid: bool,
    has_evidence: bool,
    has_origin: bool,
    has_second_executor: bool,
    hit: Option<Evidence>,
    witness: Option<Witness>,
    cost: Option<Box<Cost>>,
    /// Only a nested run can find a record that an enclosing run has marked.
    markers: Box<[Claim]>,
    diagnostic: Box<str>,
}

impl RecordSummary {
    pub fn new(
        record: StepRecord,
        context: &RunContext,
        is_paid: bool,
        diagnostic_budget: &DiagnosticBudget,
    ) -> Self {
        let has_evidence = !record.evidence.is_empty();
        let origin = record.find_origin(context.tenant);
        let is_marker = |claim: &Claim| context.depth > 0 && claim.statement.is_marker();
        Self {
            is_paid,
            markers: record.claims.iter().copied().filter(is_marker).collect(),
            has_evidence,
            has_second_executor: record.witnesses.len() > 1,
            // A job pays after its writes are acknowledged. Any other origin may have one replica.
            has_origin: is_paid
                && origin.is_some_and(|origin| origin.is_settled() || !has_evidence),
            hit: record.find_hit(&context.suspects),
            witness: record.find_trusted_witness(&context.suspects),
            // A nested run charges paid steps too.
            cost: record.cost.filter(|_| !is_paid || context.depth > 0).map(Box::new),
            diagnostic: diagnostic_budget.copy_diagnostic(&record.diagnostic).into(),
        }
    }
}

impl Progress {
    /// Uses the record under the step's computation hash. Call it in ascending step order.
    ///
    /// With `requires_ancestors`, a hit counts only if its demands are hits too, so that every
    /// key that it depends on is compared with the faults and the suspects.
    pub fn apply_record(
        &mut self,
        step: StepIndex,
        record: &RecordSummary,
        requires_ancestors: bool,
    ) {
        if self.context.is_check && record.has_evidence {
            self.lift_limits(step);
        }
        let limits = self.graph.get_limits(step);
        let has_marker = |limits| record.markers.contains(&self.context.compute_marker(limits));
        let is_marked = !record.markers.is_empty()
            && [limits, self.get_limits(step)].into_iter().any(has_marker);
        let admits_hit = self.admits_hit(step, record.cost.as_deref(), (is_marked, record.is_paid));
        let state = &mut self.steps[step];
        state.has_origin |= record.has_origin;
        let Some(Evidence { outcome, node }) = record.hit else { return };
        if !admits_hit
            // The bytes may be lost, and the worker that looks the step up fetches them first.
            || self.context.requires_bytes && outcome.get_value().is_some() && !is_marked
            || !state.is_settled() && requires_ancestors && state.unsettled_input_count > 0
        {
            return;
        }
        self.steps.set_diagnostic(step, &record.diagnostic);
        let state = &mut self.steps[step];
        if state.get_outcome().is_none_or(|known| known == outcome) {
            state.executor = Some(node);
            state.witness = record.witness;
            state.exceeds_limits = record.cost.as_ref().is_none_or(|cost| !cost.is_within(limits));
            state.is_sampling_candidate = self.context.is_resumed
                || !(state.is_paid || record.is_paid || record.has_second_executor);
            state.is_unconfirmed = !state.is_published;
            self.steps[step].set_outcome(outcome, smallvec![node]);
            // A job pays for its own executions only when it ends.
            if self.context.is_resumed && (self.context.is_check || !record.is_paid) {
                self.record_awaiting_step(step, record.witness);
            }
            if self.context.requires_whole_costs && !self.steps[step].is_paid {
                // Nothing is owed beneath a paid key, whose children may be unreachable.
                let cost = record.cost.as_deref().filter(|_| !record.is_paid).cloned();
                let (key, cost) =
                    (self.hashes[step as usize], cost.or(record.is_paid.then(Cost::default)));
                self.spending.charges.push(Charge::Reduction { key, cost });
            }
            self.settle_step(step, false);
            if let Some(cost) = &record.cost
                && !self.steps[step].is_paid
                && !self.context.is_check
                && self.graph.iterate_demands(step).next().is_none()
            {
                self.confirm_cost(step, cost);
            }
        }
    }

    /// Uses an outcome that was returned to the tenant before. Call it before `apply_record`.
    pub fn apply_publication(&mut self, step: StepIndex, outcome: Outcome) {
        self.apply_payment(step);
        self.steps[step].is_published = true;
        self.steps[step].set_outcome(outcome, NodeList::new());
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
                Some((*step, path, self.objects.locations[*index as usize].as_ref()?))
            }
            _ => None,
        };
        self.topology.order().iter().filter_map(describe).collect()
    }

    /// Uses the value of a selection that the coordinator resolved itself, with its true holders.
    pub fn apply_selection(&mut self, step: StepIndex, location: Location) {
        let (outcome, state) = (Outcome::Value(location.handle), &mut self.steps[step]);
        if state.get_outcome().is_none_or(|known| known == outcome) {
            state.is_unconfirmed |= !state.is_settled();
            state.was_executed = true;
            state.executor.get_or_insert(self.local_node);
            state.witness.get_or_insert(self.context.create_witness(
                Evidence { outcome, node: self.local_node },
                true,
                None,
            ));
            self.steps[step].set_outcome(outcome, location.holders);
            self.settle_step(step, false);
        }
    }

    /// Notes that the tenant can already find the step by its hash.
    pub fn apply_known_origin(&mut self, step: StepIndex) {
        self.steps[step].has_origin = true;
    }
}
