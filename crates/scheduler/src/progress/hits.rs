//! Applies what is known before a run starts: records, publications and stored selections.

use super::Progress;
use crate::{Charge, RunContext};
use hashfold_model::{
    Cost, DiagnosticBudget, Edge, Evidence, Graph, Location, NodeList, Outcome, Selector,
    StepIndex, StepRecord, Witness,
};
use smallvec::smallvec;

/// What a run uses of the record under a computation hash, in a third of the record's memory. Only
/// a check may be given a record that is not its tenant's own.
pub struct RecordSummary {
    pub is_paid: bool,
    has_evidence: bool,
    has_origin: bool,
    has_second_executor: bool,
    hit: Option<Evidence>,
    witness: Option<Witness>,
    cost: Option<Box<Cost>>,
    /// Only a nested run can find a record that an enclosing run has marked.
    has_run_marker: bool,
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
        let run_marker = context.compute_run_marker().filter(|_| context.depth > 0);
        Self {
            is_paid,
            has_run_marker: run_marker.is_some_and(|marker| record.claims.contains(&marker)),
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
    /// An unpaid answer is a hit only if its demands are, so that its resolved key leads to its price.
    fn admits_hit(&self, step: StepIndex, record: &RecordSummary) -> bool {
        let state = &self.steps[step];
        let has_cost = || {
            let may_read_costs = !self.context.requires_whole_costs || record.has_run_marker;
            match (self.graph.iterate_demands(step).next(), &record.cost) {
                (Some(_), _) => may_read_costs,
                (None, Some(cost)) => may_read_costs || record.is_paid || cost.children.is_empty(),
                (None, None) => false,
            }
        };
        state.is_paid
            || self.context.is_check
            || self.topology.is_demanded(step) && state.unsettled_input_count == 0 && has_cost()
    }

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
        let admits_hit = self.admits_hit(step, record);
        let state = &mut self.steps[step];
        state.has_origin |= record.has_origin;
        let Some(Evidence { outcome, node }) = record.hit else { return };
        if !admits_hit
            // The bytes may be lost, and the worker that looks the step up fetches them first.
            || self.context.requires_bytes && outcome.get_value().is_some() && !record.has_run_marker
            || !state.is_settled() && requires_ancestors && state.unsettled_input_count > 0
        {
            return;
        }
        self.steps.set_diagnostic(step, &record.diagnostic);
        let state = &mut self.steps[step];
        if state.get_outcome().is_none_or(|known| known == outcome) {
            state.executor = Some(node);
            state.witness = record.witness;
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
