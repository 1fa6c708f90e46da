//! Applies what is known before a run starts: records, publications and stored selections.

use super::{Dependencies, Provenance, StepError};
use crate::RunContext;
use hashfold_model::{
    Cost, DiagnosticBudget, Evidence, Location, NodeIndex, NodeList, Outcome, StepIndex,
    StepRecord, Witness,
};
use smallvec::smallvec;

/// What a run uses of the record under a computation hash, in a third of the record's memory. Only
/// a check may be given a record that is not its tenant's own.
pub struct RecordSummary {
    pub is_paid: bool,
    pub has_evidence: bool,
    has_origin: bool,
    pub(crate) has_second_executor: bool,
    hit: Option<Evidence>,
    pub(crate) witness: Option<Witness>,
    /// A check must not let this node confirm its own outcome.
    pub(crate) doubted_executor: Option<NodeIndex>,
    pub(crate) cost: Option<Box<Cost>>,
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
        let is_doubted = |witness: &&Witness| {
            let mut suspects = context.suspects.iter().skip(witness.suspect_count as usize);
            context.is_check && suspects.any(|(node, _)| *node == witness.executor)
        };
        Self {
            is_paid,
            doubted_executor: record.witnesses.iter().find(is_doubted).map(|w| w.executor),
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

    /// Whether the record has one outcome, which relies on no suspect.
    pub fn is_hit(&self) -> bool {
        self.hit.is_some()
    }

    pub fn find_outcome(&self) -> Option<Outcome> {
        self.hit.map(|evidence| evidence.outcome)
    }
}

impl Dependencies {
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
        state.is_paid()
            || self.context.is_check
            || self.topology.is_demanded(step)
                && self.steps.count_unsettled_inputs(step) == 0
                && has_cost()
    }

    /// Returns whether the record is a hit.
    pub fn apply_record(
        &mut self,
        step: StepIndex,
        record: &RecordSummary,
        requires_ancestors: bool,
    ) -> bool {
        if self.steps[step].is_import() {
            return false;
        }
        if self.context.is_check && record.has_evidence {
            self.lift_limits(step);
        }
        let admits_hit = self.admits_hit(step, record);
        let state = &mut self.steps[step];
        if record.has_origin {
            state.record.add_origin();
        }
        let Some(Evidence { outcome, node }) = record.hit else { return false };
        if !admits_hit
            // The bytes may be lost, and the worker that looks the step up fetches them first.
            || self.context.requires_bytes && outcome.get_value().is_some() && !record.has_run_marker
            || !state.is_settled() && requires_ancestors && state.unsettled_input_count > 0
        {
            return false;
        }
        self.steps.set_diagnostic(step, &record.diagnostic);
        let state = &mut self.steps[step];
        let is_hit = state.get_outcome().is_none_or(|known| known == outcome);
        if is_hit {
            state.executor = Some(node);
            state.witness = record.witness;
            if !state.is_published() {
                state.record.mark_unconfirmed();
            }
            self.steps[step].set_outcome(outcome, smallvec![node]);
            self.settle_step(step, false);
            if let Some(cost) = &record.cost
                && !self.steps[step].is_paid()
                && !self.context.is_check
                && self.graph.iterate_demands(step).next().is_none()
            {
                self.confirm_cost(step, cost);
            }
        }
        is_hit
    }

    /// Uses an outcome that was returned to the tenant before. Call it before `apply_record`.
    pub fn apply_publication(&mut self, step: StepIndex, outcome: Outcome) {
        if self.steps[step].is_import() {
            return;
        }
        self.apply_payment(step);
        self.steps[step].provenance = Provenance::Published;
        self.steps[step].set_outcome(outcome, NodeList::new());
        self.settle_step(step, false);
    }

    /// Uses the value of a selection that the coordinator resolved itself, with its true holders.
    pub fn apply_selection(&mut self, step: StepIndex, location: Location) {
        let (outcome, state) = (Outcome::Value(location.handle), &mut self.steps[step]);
        if state.get_outcome().is_none_or(|known| known == outcome) {
            if !state.is_settled() {
                state.record.mark_unconfirmed();
                state.provenance = Provenance::Executed;
            }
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
        self.steps[step].record.add_origin();
    }

    /// Settles the demanded steps that have settled in `other`, another run of the graph. An abort
    /// of a further execution leaves the outcome valid.
    pub fn copy_outcomes(&mut self, other: &Self) {
        let is_abort = |cause| matches!(other.steps.errors[&cause], StepError::Aborted(_));
        for step in self.topology.clone().order().iter().copied() {
            let (source, state) = (&other.steps[step], &mut self.steps[step]);
            if let Some(outcome) = source.get_outcome()
                && source.is_settled()
                && source.cause.is_none_or(is_abort)
            {
                let holders = source.find_value().map(|value| value.holders.clone());
                state.set_outcome(outcome, holders.unwrap_or_default());
                (state.executor, state.witness) = (source.executor, source.witness);
                self.lift_limits(step);
                self.settle_step(step, false);
            }
        }
    }
}
