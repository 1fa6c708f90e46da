//! Turns records, reports and faults into settled outcomes and errors.

use super::{CheckPurpose, Progress, StepError};
use crate::{Charge, FinishedStep, Spending, StepReport, StepResult, ValueId};
use hashfold_model::{
    Argument, Edge, Evidence, Graph, Hash, Location, NodeIndex, NodeList, Operation, Origin,
    Outcome, Selector, StepIndex, StepRecord, rules,
};
use smallvec::{SmallVec, smallvec};

/// If the compiler fails on this many nodes, the cause is the module and not a machine.
const MAX_COMPILER_FAILURE_COUNT: usize = 3;

impl Progress {
    /// Uses the record under the step's computation hash. Call it in ascending step order.
    ///
    /// With `requires_ancestors`, a hit counts only if its demands are hits too, so that every
    /// key that it depends on can be compared with the faults.
    pub fn apply_record(&mut self, step: StepIndex, record: &StepRecord, requires_ancestors: bool) {
        let state = &mut self.steps[step as usize];
        state.has_origin |= record.find_origin(self.context.tenant).is_some();
        let Some(Evidence { outcome, node }) = record.get_sole_evidence() else { return };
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
            state.is_unconfirmed = !state.is_published;
            self.set_outcome(step, outcome, smallvec![node]);
            self.settle_step(step, false);
        }
    }

    /// Uses an outcome that was returned to the tenant before. Call it before `apply_record`.
    pub fn apply_publication(&mut self, step: StepIndex, outcome: Outcome) {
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

    fn set_outcome(&mut self, step: StepIndex, outcome: Outcome, holders: NodeList) {
        let state = &mut self.steps[step as usize];
        match outcome {
            Outcome::Value(handle) => state.value = Some(Location { handle, holders }),
            Outcome::Failure(failure) => state.failure = Some(failure),
        }
        state.is_lost = false;
    }

    pub(super) fn handle_step_report(&mut self, node: NodeIndex, report: StepReport) {
        let StepReport { step, result } = report;
        let Some(state) = self.steps.get(step as usize) else { return };
        let is_assignee = state.worker == Some(node);
        match result {
            StepResult::Finished(finished) => self.handle_finished_step(node, step, finished),
            StepResult::Disagreement { key_prefix, location } => {
                self.record_disagreement(step, key_prefix, &location);
            }
            StepResult::Faulted => self.fail_step(step, StepError::DeterminismFault),
            _ if !is_assignee => {}
            StepResult::Aborted(message, spending) => {
                self.add_spending(step, spending);
                self.fail_step(step, StepError::Aborted(message));
            }
            StepResult::TimedOut => {
                let state = &mut self.steps[step as usize];
                state.timeout_count = state.timeout_count.saturating_add(1);
                // With every node excluded, a check could run on the step's own executor.
                if state.check.is_none() {
                    self.exclusions.entry(step).or_default().push(node);
                }
                self.unassign_step(step, Some(node));
                self.needs_replanning = true;
            }
            StepResult::Missing(missing) => self.handle_missing_input(node, step, missing),
            StepResult::Unable => self.retry_on_other_node(step, node),
            StepResult::CompilerFailure(message) => {
                let nodes = self.compiler_failures.entry(step).or_default();
                nodes.insert(node);
                if nodes.len() >= MAX_COMPILER_FAILURE_COUNT.min(self.capacities.len()) {
                    self.fail_step(step, StepError::Aborted(message));
                } else {
                    self.retry_on_other_node(step, node);
                }
            }
        }
    }

    fn retry_on_other_node(&mut self, step: StepIndex, failed_node: NodeIndex) {
        let exclusions = self.exclusions.entry(step).or_default();
        if !exclusions.contains(&failed_node) {
            exclusions.push(failed_node);
        }
        self.unassign_step(step, Some(failed_node));
        self.needs_replanning = true;
    }

    /// Accounts for executions on behalf of `step` that no report of its outcome will list.
    pub fn add_spending(&mut self, step: StepIndex, spending: Spending) {
        if self.steps.get(step as usize).is_some_and(|state| !state.is_paid) {
            self.ledger.add_spending(spending);
        }
    }

    fn handle_finished_step(&mut self, node: NodeIndex, step: StepIndex, finished: FinishedStep) {
        let FinishedStep { key_prefix, outcome, holders, executor, .. } = finished;
        if finished.duration_us > 0 {
            self.record_duration(step, node, finished.duration_us);
        }
        let state = &mut self.steps[step as usize];
        if !state.is_paid {
            finished.charges.iter().for_each(|charge| self.ledger.add_charge(*charge));
            state.is_charged |= !finished.charges.is_empty();
        }
        let is_assignee = state.worker == Some(node);
        if state.check.is_some() && is_assignee {
            self.unassign_step(step, Some(node));
            let expected_prefix = self.compute_resolved_key(step).map(|key| key.get_prefix());
            if finished.was_executed && expected_prefix == Some(key_prefix) {
                self.check_outcomes.insert(step, (node, outcome));
                self.end_check(step);
                // The record under the resolved key may have been lost since the first execution.
                self.record_disagreement_of_outcome(step, Evidence { outcome, node });
            } else {
                self.needs_replanning = true;
            }
        }

        let state = &mut self.steps[step as usize];
        match state.get_outcome() {
            Some(known) if known != outcome => {
                if self.compute_resolved_key(step).map(|key| key.get_prefix()) == Some(key_prefix) {
                    self.record_disagreement_of_outcome(step, Evidence { outcome, node: executor });
                }
                if self.steps[step as usize].worker == Some(node) {
                    self.unassign_step(step, Some(node));
                    self.needs_replanning = true;
                }
                return;
            }
            Some(_) if !state.is_lost => {
                if is_assignee {
                    self.unassign_step(step, Some(node));
                }
                return;
            }
            Some(_) => {}
            None => {
                (state.key_prefix, state.executor) = (key_prefix, Some(executor));
                state.is_persisted = finished.is_durable;
                let own_charge = finished.charges.iter().find(|c| c.key_prefix == key_prefix);
                let has_demands = self.graph.iterate_demands(step).next().is_some();
                if let Some(charge) = own_charge.filter(|_| has_demands) {
                    self.usages.insert(step, charge.usage);
                }
                if !finished.diagnostic.is_empty() {
                    self.diagnostics.insert(step, finished.diagnostic);
                }
            }
        }
        if self.steps[step as usize].check.is_none() {
            self.unassign_step(step, Some(node));
        }
        self.set_outcome(step, outcome, holders);
        if matches!(outcome, Outcome::Value(_)) {
            self.announce_value(step, is_assignee.then_some(node));
        }
        let state = &self.steps[step as usize];
        if state.is_settled {
            self.queue_persistence(step);
        } else if state.unsettled_input_count == 0 && self.confirm_key(step) {
            self.settle_step(step, true);
        }
    }

    /// Discards the step's outcome if it came from other values than its demands settled on.
    fn confirm_key(&mut self, step: StepIndex) -> bool {
        let expected_prefix = self.compute_resolved_key(step).map(|key| key.get_prefix());
        let state = &mut self.steps[step as usize];
        let is_confirmed = expected_prefix == Some(state.key_prefix);
        if !is_confirmed {
            (state.value, state.failure, state.is_persisted) = (None, None, false);
            self.needs_replanning = true;
        }
        is_confirmed
    }

    /// Settles `first` and the reported steps that waited for it. `is_new` is false for a hit.
    fn settle_step(&mut self, first: StepIndex, is_new: bool) {
        let topology = self.topology.clone();
        let mut stack: SmallVec<[(StepIndex, bool); 8]> = smallvec![(first, is_new)];
        while let Some((step, is_new)) = stack.pop() {
            let state = &mut self.steps[step as usize];
            if std::mem::replace(&mut state.is_settled, true) {
                continue;
            }
            self.settled_count += 1;
            let failure = state.failure;
            self.steps[step as usize].has_origin |= is_new;
            // The worker already recorded a step without demands, since its two keys are equal.
            if is_new && self.graph.iterate_demands(step).next().is_some() {
                self.queue_computation_record(step);
            }
            if let Some(failure) = failure {
                let diagnostic = self.get_diagnostic(step).to_owned();
                self.errors.entry(step).or_insert(StepError::Failure { failure, diagnostic });
                self.block_consumers(step, step);
                continue;
            }
            self.queue_persistence(step);
            for consumer in topology.get_consumers(step) {
                let state = &mut self.steps[*consumer as usize];
                state.unsettled_input_count -= 1;
                let is_waiting = !state.is_settled && state.get_outcome().is_some();
                if state.unsettled_input_count == 0 && is_waiting && self.confirm_key(*consumer) {
                    stack.push((*consumer, true));
                }
            }
        }
    }

    fn create_origins(&self) -> SmallVec<[Origin; 1]> {
        let origin = Origin { tenant: self.context.tenant, job: self.context.job };
        (self.context.depth == 0).then_some(origin).into_iter().collect()
    }

    pub(super) fn queue_computation_record(&mut self, step: StepIndex) {
        let state = &mut self.steps[step as usize];
        (state.has_origin, state.is_unconfirmed) = (true, false);
        let evidence = state.get_outcome().zip(state.executor);
        let usage = self.usages.remove(&step);
        let record = StepRecord {
            evidence: evidence
                .map(|(outcome, node)| Evidence { outcome, node })
                .into_iter()
                .collect(),
            usage: usage.unwrap_or_default(),
            claims: usage.map(|_| self.context.job).into_iter().collect(),
            origins: self.create_origins(),
            parents: Vec::new(),
            diagnostic: self.get_diagnostic(step).to_owned(),
        };
        self.new_records.push((self.hashes[step as usize], record));
    }

    fn record_disagreement(&mut self, step: StepIndex, key_prefix: u64, location: &Location) {
        if self.compute_resolved_key(step).map(|key| key.get_prefix()) == Some(key_prefix)
            && let Some(node) = location.holders.first()
        {
            let evidence = Evidence { outcome: Outcome::Value(location.handle), node: *node };
            self.record_disagreement_of_outcome(step, evidence);
        }
    }

    /// Records both outcomes if `other` differs from the settled one, which raises a fault (I6).
    fn record_disagreement_of_outcome(&mut self, step: StepIndex, other: Evidence) {
        let state = &self.steps[step as usize];
        let Some(outcome) = state.get_outcome().filter(|known| *known != other.outcome) else {
            return;
        };
        if state.is_settled {
            let known = Evidence { outcome, node: state.executor.unwrap_or(self.local_node) };
            let (evidence, origins) = (smallvec![known, other], self.create_origins());
            let record = StepRecord { evidence, origins, ..StepRecord::default() };
            self.new_records.push((self.hashes[step as usize], record));
        }
    }

    /// Records whose ancestors are acknowledged. They must be written before a publication.
    pub fn take_records(&mut self) -> Vec<(Hash, StepRecord)> {
        std::mem::take(&mut self.new_records)
    }

    /// Queues records that let the tenant find the steps that were never settled.
    pub fn queue_remaining_origins(&mut self) {
        let record = StepRecord { origins: self.create_origins(), ..StepRecord::default() };
        for (state, hash) in self.steps.iter_mut().zip(self.hashes.iter()) {
            if !std::mem::replace(&mut state.has_origin, true) {
                self.new_records.push((*hash, record.clone()));
            }
        }
    }

    fn queue_persistence(&mut self, step: StepIndex) {
        let state = &self.steps[step as usize];
        if state.is_output && !state.is_persisted && state.value.is_some() {
            // A published output counted as failed while it was lost and an ancestor had an error.
            if state.cause.is_some() {
                self.output_cursor = 0;
            }
            self.unpersisted_outputs.push(step);
        }
    }

    /// Settled outputs to make durable. Pass each to `handle_persistence` afterwards.
    pub fn take_unpersisted_outputs(&mut self) -> Vec<StepIndex> {
        let mut steps = std::mem::take(&mut self.unpersisted_outputs);
        // A lost value is queued again when it has been recomputed.
        steps.retain(|step| !self.steps[*step as usize].is_lost);
        steps
    }

    /// Queues every durable output again, after some of its holders may have failed.
    pub fn reconfirm_outputs(&mut self) {
        self.output_cursor = 0;
        for step in &self.outputs {
            let state = &mut self.steps[*step as usize];
            if std::mem::take(&mut state.is_persisted) {
                self.unpersisted_outputs.push(*step);
                // A lost output is skipped there, and queued when it has been recomputed.
                self.needs_replanning |= state.is_lost;
            }
        }
    }

    /// `missing` is the object that could not be found, if any.
    pub fn handle_persistence(&mut self, step: StepIndex, missing: Option<Hash>) {
        match missing {
            None => self.steps[step as usize].is_persisted = true,
            Some(hash) => {
                self.missing_objects.insert(hash);
                self.mark_value_lost(step, false);
            }
        }
    }

    fn fail_step(&mut self, step: StepIndex, error: StepError) {
        if self.errors.get(&step) == Some(&StepError::DeterminismFault) {
            return;
        }
        self.errors.insert(step, error);
        self.block_step(step, step);
        self.block_consumers(step, step);
    }

    pub(super) fn block_step(&mut self, step: StepIndex, cause: StepIndex) {
        self.steps[step as usize].cause = Some(cause);
        self.unassign_step(step, None);
        self.end_check(step);
    }

    /// A fault also overrides settled outcomes and other errors.
    pub(super) fn block_consumers(&mut self, first: StepIndex, cause: StepIndex) {
        let topology = self.topology.clone();
        let is_fault = self.errors[&cause] == StepError::DeterminismFault;
        let mut stack = topology.get_consumers(first).to_vec();
        while let Some(step) = stack.pop() {
            let state = &self.steps[step as usize];
            let is_unaffected = match state.cause {
                Some(known) => !is_fault || self.errors[&known] == StepError::DeterminismFault,
                None => !is_fault && state.is_settled && state.worker.is_none(),
            };
            if !is_unaffected {
                self.block_step(step, cause);
                stack.extend_from_slice(topology.get_consumers(step));
            }
        }
    }

    /// Fails every step for which `is_faulted` holds for one of its two keys.
    pub fn apply_faults(&mut self, is_faulted: impl Fn(&Hash) -> bool) {
        for step in self.topology.clone().order() {
            if is_faulted(&self.hashes[*step as usize])
                || self.compute_resolved_key(*step).is_some_and(|key| is_faulted(&key))
            {
                self.fail_step(*step, StepError::DeterminismFault);
            }
        }
    }

    /// Executes `step` again on a node other than its executor and `excluded`, if one exists.
    /// Returns false for a step that is not settled, or whose arguments are unknown.
    pub fn request_check(
        &mut self,
        step: StepIndex,
        purpose: CheckPurpose,
        excluded: &[NodeIndex],
    ) -> bool {
        let state = &mut self.steps[step as usize];
        if !state.is_settled || state.cause.is_some() {
            return false;
        }
        let nodes = excluded.iter().copied().chain(state.executor);
        self.exclusions.insert(step, nodes.collect());
        if state.check.replace(purpose).is_none() {
            self.pending_check_count += 1;
        }
        state.move_count = 0;
        self.unassign_step(step, None);
        self.needs_replanning = true;
        true
    }

    /// Checks every settled, demanded step that has no check yet, and returns whether there is one.
    /// Checks may settle more steps, as their inputs, so call it until it returns false.
    pub fn request_all_checks(&mut self) -> bool {
        let mut is_requested = false;
        for step in self.topology.clone().order() {
            is_requested |= !self.check_outcomes.contains_key(step)
                && self.request_check(*step, CheckPurpose::Requested, &[]);
        }
        is_requested
    }

    /// The applications that this run paid for, each chosen with probability `rate`.
    pub fn sample_executed_steps(&self, rate: f64) -> Vec<StepIndex> {
        let threshold = (rate * u64::MAX as f64) as u64;
        let is_chosen = |step: &StepIndex| {
            let draw = self.hashes[*step as usize].get_prefix() ^ self.seed;
            self.is_charged(*step)
                && matches!(self.graph.get_operation(*step), Operation::Apply(_))
                && draw.wrapping_mul(0x9e37_79b9_7f4a_7c15) < threshold
        };
        self.topology.order().iter().copied().filter(is_chosen).collect()
    }

    fn end_check(&mut self, step: StepIndex) {
        if self.steps[step as usize].check.take().is_some() {
            self.pending_check_count -= 1;
            self.exclusions.remove(&step);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PlacementPolicy, RunContext};
    use hashfold_model::{GraphBuilder, JobId, Limits, Object, TenantId, Usage};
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
