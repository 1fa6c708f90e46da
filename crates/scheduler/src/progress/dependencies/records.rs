//! Queues the records that the coordinator writes under computation hashes.

use super::{Dependencies, RecordState};
use crate::RunContext;
use hashfold_model::{
    Cost, Evidence, Hash, LatestProducer, Location, Origin, Outcome, StepIndex, StepRecord, Witness,
};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

/// A `StepRecord` under a computation hash, without the fields that all those of a run share.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ComputationRecord {
    key: Hash,
    evidence: SmallVec<[Evidence; 1]>,
    witness: Option<Witness>,
    cost: Option<Box<Cost>>,
    diagnostic: String,
    /// The run has computed the outcome, and its tenant has not paid for it.
    has_markers: bool,
    is_settled: bool,
    /// It repeats a paid hit that has the tenant's origin. It brings no new origin or cache hint, so
    /// the replicas that have the hit write nothing.
    is_repeated: bool,
}

impl ComputationRecord {
    pub fn key(&self) -> &Hash {
        &self.key
    }

    pub fn to_step_record(&self, context: &RunContext) -> (Hash, StepRecord) {
        let origin = Origin::new(context.tenant, context.job, self.is_settled);
        let repeated = self.evidence.first().filter(|_| self.is_repeated);
        let run_marker = || context.compute_run_marker().filter(|_| context.depth > 0);
        let markers = self.has_markers.then(|| [context.create_tenant_marker(), run_marker()]);
        let record = StepRecord {
            latest_producer: repeated
                .map(|hit| LatestProducer { recorded_at_ms: 0, node: hit.node }),
            claims: markers.into_iter().flatten().flatten().collect(),
            evidence: self.evidence.clone(),
            witnesses: self.witness.into_iter().collect(),
            cost: self.cost.as_deref().cloned(),
            origins: (context.is_described() && !self.is_repeated)
                .then_some(origin)
                .into_iter()
                .collect(),
            diagnostic: self.diagnostic.clone(),
            ..StepRecord::default()
        };
        (self.key, record)
    }
}

impl Dependencies {
    pub fn queue_computation_record(&mut self, step: StepIndex) {
        let state = &mut self.steps[step];
        let is_repeated = state.record == RecordState::Unconfirmed && state.is_paid();
        let is_new = !state.record.is_unconfirmed();
        state.record = RecordState::Complete;
        let state = &self.steps[step];
        let evidence = state.get_outcome().zip(state.executor).into_iter();
        let record = ComputationRecord {
            has_markers: is_new && !state.is_paid(),
            key: self.hashes[step as usize],
            evidence: evidence.map(|(outcome, node)| Evidence { outcome, node }).collect(),
            witness: state.witness,
            cost: None,
            diagnostic: self.get_diagnostic(step).to_owned(),
            is_settled: true,
            is_repeated,
        };
        self.new_records.push(record);
    }

    /// Repeats the record of a hit without demands, with its cost. One replica may have had the only
    /// copy, and an awaiting step or a consumer must not outlive the price of what it used (I7).
    pub fn confirm_cost(&mut self, step: StepIndex, cost: &Cost) {
        self.queue_computation_record(step);
        self.new_records.last_mut().expect("a record was queued").cost = Some(cost.clone().into());
    }

    pub fn record_disagreement(&mut self, step: StepIndex, key_prefix: u64, location: &Location) {
        if self.has_key_prefix(step, key_prefix)
            && let Some(node) = location.holders.first()
        {
            let evidence = Evidence { outcome: Outcome::Value(location.handle), node: *node };
            self.record_disagreement_of_outcome(step, evidence);
        }
    }

    /// Records both outcomes if `other` differs from the settled one, which raises a fault (I6).
    pub fn record_disagreement_of_outcome(&mut self, step: StepIndex, other: Evidence) {
        let state = &self.steps[step];
        let Some(outcome) = state.get_outcome().filter(|known| *known != other.outcome) else {
            return;
        };
        if state.is_settled() {
            let known = Evidence { outcome, node: state.executor.unwrap_or(self.local_node) };
            let (key, evidence) = (self.hashes[step as usize], smallvec![known, other]);
            self.new_records.push(ComputationRecord { key, evidence, ..Default::default() });
        }
    }

    /// Records whose ancestors are acknowledged. They must be written before a publication.
    pub fn take_records(&mut self) -> Vec<ComputationRecord> {
        std::mem::take(&mut self.new_records)
    }

    /// Queues records that let the tenant find the steps that this run did not execute.
    pub fn queue_remaining_origins(&mut self) {
        for (step, hash) in (0..).zip(self.hashes.iter()) {
            if !self.steps[step].record.has_origin() && !self.steps[step].is_import() {
                let state = &mut self.steps[step];
                state.record.add_origin();
                let (key, is_settled) = (*hash, state.is_settled());
                self.new_records.push(ComputationRecord { key, is_settled, ..Default::default() });
            }
        }
    }
}
