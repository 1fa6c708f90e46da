//! Copies the outcomes of a partition's steps from its owner to the root.

use super::Progress;
use super::dependencies::{Availability, Durability, StepError};
use hashfold_model::{NodeIndex, NodeList, Outcome, StepIndex, Witness};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Step indexes are global.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PartitionOutcomes {
    settled_steps: Vec<SettledStep>,
    /// Each with its cause, which is in `errors`.
    blocked_steps: Vec<(StepIndex, StepIndex)>,
    errors: BTreeMap<StepIndex, StepError>,
    sampled_steps: Vec<StepIndex>,
    /// See [`Progress::group_awaiting_steps`].
    awaiting_steps: Vec<(NodeIndex, StepIndex)>,
}

#[derive(Debug, Serialize, Deserialize)]
struct SettledStep {
    step: StepIndex,
    outcome: Outcome,
    holders: NodeList,
    executor: Option<NodeIndex>,
    witness: Option<Witness>,
    key_prefix: u64,
    is_lost: bool,
    /// It is an output that may be returned.
    is_returnable: bool,
    /// Empty unless `outcome` is a failure.
    diagnostic: String,
}

impl Progress {
    /// For an owner: what the job's report needs.
    pub fn export_output_outcomes(&self) -> PartitionOutcomes {
        self.export_outcomes(self.outputs().iter().copied())
    }

    /// For an owner: what samples, arbitrations and manifests need.
    pub fn export_all_outcomes(&self) -> PartitionOutcomes {
        let steps = 0..self.graph().step_count() as StepIndex;
        let own_steps = steps.filter(|step| !self.dependencies.steps[*step].is_import());
        let get_global_step = |step| self.boundary().get_global_step(step);
        let awaiting_steps = self.group_awaiting_steps().into_iter().flat_map(|(node, steps)| {
            steps.into_iter().map(move |step| (node, get_global_step(step)))
        });
        PartitionOutcomes {
            sampled_steps: self.sample_executed_steps().into_iter().map(get_global_step).collect(),
            awaiting_steps: awaiting_steps.collect(),
            ..self.export_outcomes(own_steps)
        }
    }

    fn export_outcomes(&self, steps: impl Iterator<Item = StepIndex>) -> PartitionOutcomes {
        let (boundary, mut outcomes) = (self.boundary(), PartitionOutcomes::default());
        let table = &self.dependencies.steps;
        for local_step in steps {
            let (state, step) = (&table[local_step], boundary.get_global_step(local_step));
            if let Some(local_cause) = state.cause {
                let cause = boundary.get_global_cause(local_cause);
                outcomes.blocked_steps.push((step, cause));
                // Two imports may have one cause, of which only the later entry has the fault.
                let error = &table.errors[&local_cause];
                if *error == StepError::DeterminismFault || !outcomes.errors.contains_key(&cause) {
                    outcomes.errors.insert(cause, error.clone());
                }
            }
            let Some(outcome) = state.get_outcome().filter(|_| state.is_settled()) else {
                continue;
            };
            outcomes.settled_steps.push(SettledStep {
                step,
                outcome,
                holders: state.find_value().map(|value| value.holders.clone()).unwrap_or_default(),
                executor: state.executor,
                witness: state.witness,
                key_prefix: state.key_prefix,
                is_lost: state.is_lost(),
                is_returnable: state.is_output()
                    && state.is_persisted()
                    && self.is_output_returnable(local_step),
                diagnostic: (state.find_settled_failure())
                    .map_or_else(String::new, |_| table.get_diagnostic(local_step).to_owned()),
            });
        }
        outcomes
    }

    /// For the root, while the partitions are stopped and no entry is in transit.
    pub fn merge_outcomes(&mut self, outcomes: PartitionOutcomes) {
        for settled in outcomes.settled_steps {
            let SettledStep { step, outcome, holders, executor, diagnostic, .. } = settled;
            let dependencies = &mut self.dependencies;
            if dependencies.steps[step].is_pending() {
                dependencies.apply_import(step, (outcome, holders), executor, &diagnostic).ok();
                if settled.is_lost {
                    dependencies.steps[step].availability = Availability::Lost;
                }
            }
            let state = &mut dependencies.steps[step];
            (state.witness, state.key_prefix) = (settled.witness, settled.key_prefix);
            state.durability =
                if settled.is_returnable { Durability::Durable } else { Durability::Cached };
            self.dispatch_events();
        }
        let table = &mut self.dependencies.steps;
        for (cause, error) in outcomes.errors {
            if error == StepError::DeterminismFault || !table.errors.contains_key(&cause) {
                table.errors.insert(cause, error);
            }
        }
        for (step, cause) in outcomes.blocked_steps {
            table[step].cause = Some(cause);
        }
        self.verification.merge_sample(outcomes.sampled_steps, outcomes.awaiting_steps);
    }
}
