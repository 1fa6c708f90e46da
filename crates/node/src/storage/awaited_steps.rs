//! Finds the steps of a finished job that were evaluated through lazy edges.
//!
//! A description does not show whether a procedure awaited its thunk. The recorded costs do: they
//! name the resolved key of every execution that an answer used.

use super::Storage;
use crate::types::{JobError, resolve_step_key};
use hashfold_model::{Graph, Hash, Map, Operation, Set, StepIndex, StepRecord, rules};
use hashfold_scheduler::mark_ancestors;

const BATCH_KEY_COUNT: usize = 4096;

pub(crate) struct UsedKeys {
    /// The recorded results of the graph's steps, by computation hash.
    values: Map<Hash, Hash>,
    /// The resolved keys of the roots, and of everything that they awaited or tail-called.
    pub keys: Set<Hash>,
    /// The outcome of one of `keys` is a failure.
    pub has_failure: bool,
}

pub(super) fn create_unreachable_record_error() -> JobError {
    JobError::Unavailable("a record of a shared job's step is unreachable".into())
}

impl Storage {
    /// Adds the steps of `graph` that one of `steps` has awaited or tail-called, and their demands.
    /// Returns the others that an unreachable record may show to be among them.
    pub(super) async fn add_awaited_steps(
        &self,
        graph: &Graph,
        hashes: &[Hash],
        steps: &mut Set<Hash>,
    ) -> Set<Hash> {
        let (roots, candidates): (Vec<StepIndex>, Vec<_>) = self.run_in_place(hashes.len(), || {
            let mut is_named = Vec::from_iter(hashes.iter().map(|hash| steps.contains(hash)));
            mark_ancestors(graph, &mut is_named);
            let named = (0..hashes.len() as StepIndex).filter(|step| is_named[*step as usize]);
            named.partition(|step| steps.contains(&hashes[*step as usize]))
        });
        if candidates.is_empty() {
            return Set::default();
        }
        let (UsedKeys { values, keys, .. }, result) =
            self.find_used_keys(graph, hashes, &roots).await;
        let resolve_step = |step| resolve_step_key(graph, hashes, &values, step);
        let is_used =
            |key: Hash| keys.contains(&key) || keys.contains(&rules::compute_tail_call_key(&key));
        self.run_in_place(candidates.len(), || {
            let mut undecided_steps = Set::default();
            for step in candidates {
                // A selection is free, so no cost names it.
                let is_selection = !matches!(graph.get_operation(step), Operation::Apply(_));
                if graph.iterate_demands(step).all(|input| steps.contains(&hashes[input as usize]))
                    && (is_selection || resolve_step(step).is_some_and(is_used))
                {
                    steps.insert(hashes[step as usize]);
                } else if result.is_err() {
                    undecided_steps.insert(hashes[step as usize]);
                }
            }
            undecided_steps
        })
    }

    /// Follows the recorded costs from the finished steps `roots`. After an error, some keys may be missing.
    pub(crate) async fn find_used_keys(
        &self,
        graph: &Graph,
        hashes: &[Hash],
        roots: &[StepIndex],
    ) -> (UsedKeys, Result<(), JobError>) {
        let mut values: Map<Hash, Hash> = Map::default();
        let visiting = self.visit_step_records(hashes, |key, record| {
            let Some(evidence) = record.evidence.first() else { return false };
            values.extend(evidence.outcome.get_value().map(|value| (key, value.hash)));
            true
        });
        let mut result = visiting.await;
        let resolve_step = |step: &StepIndex| resolve_step_key(graph, hashes, &values, *step);
        let mut level: Vec<Hash> =
            self.run_in_place(roots.len(), || roots.iter().filter_map(resolve_step).collect());
        let mut used_keys = Set::from_iter(level.iter().copied());
        let mut has_failure = false;
        while !level.is_empty() {
            let keys = std::mem::take(&mut level);
            let visiting = self.visit_step_records(&keys, |_, record| {
                has_failure |=
                    record.evidence.iter().any(|item| item.outcome.get_value().is_none());
                let Some(cost) = record.cost else { return false };
                level.extend(cost.children.into_iter().filter(|key| used_keys.insert(*key)));
                true
            });
            result = result.and(visiting.await);
        }
        (UsedKeys { values, keys: used_keys, has_failure }, result)
    }

    /// `visit` returns whether its record is sufficient. Fails if an unreachable node may have more
    /// of a record that is not.
    async fn visit_step_records(
        &self,
        keys: &[Hash],
        mut visit: impl FnMut(Hash, StepRecord) -> bool,
    ) -> Result<(), JobError> {
        let mut result = Ok(());
        for keys in keys.chunks(BATCH_KEY_COUNT) {
            let records = self.replication.search_step_records(keys).await;
            for (key, (record, status)) in keys.iter().zip(records) {
                if !visit(*key, record.unwrap_or_default()) && status.is_err() {
                    result = Err(create_unreachable_record_error());
                }
            }
        }
        result
    }
}
