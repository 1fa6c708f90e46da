//! Records every finished execution (I6), and builds its report once the record is acknowledged.

use super::cancellation::{GrantedOutput, ReportGuard};
use super::costs::{StepCosts, create_caller_cost};
use super::deliveries::is_pushed;
use super::execution::{Continuation, TailCall};
use super::{Arrival, State, Task, Worker, WorkerRun};
use crate::services::Hold;
use futures::future::{FutureExt, OptionFuture, join_all};
use hashfold_model::{
    Claim, Cost, Evidence, Handle, Hash, JobId, Kind, Location, NodeIndex, NodeList, Origin,
    Outcome, StepRecord, TenantId, Witness, WriteCondition, rules,
};
use hashfold_replication::{WriteBarrier, WrittenRecords};
use hashfold_scheduler::{
    Binding, Charge, ExecutionMode, FinishedStep, OutputDurability, ProducedValue, RunId,
    RunStepId, StepReport, StepResult,
};
use smallvec::smallvec;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const SMALL_OUTPUT_BYTES: u64 = 16 << 10;
/// The readers of a value count as its holders, so that it outlives its producer, if they are few.
const MAX_LISTED_READER_COUNT: usize = 2;
/// A step may make a million tail calls. Only the records of its first and last ones have its log.
const MAX_CALLER_DIAGNOSTIC_COUNT: usize = 64;

pub(super) struct CompletedStep {
    pub step_id: RunStepId,
    binding: Binding,
    /// Set if the run was still provisional when the step finished.
    pub provisional_run: Option<Arc<WorkerRun>>,
    /// `None` once the job's reports are being flushed.
    pub report_guard: Option<ReportGuard>,
    /// It has failed, or spends a budget.
    pub may_stop_run: bool,
    mode: ExecutionMode,
    /// The job that will return the value, with its tenant.
    recipient: Option<(TenantId, JobId)>,
    write_condition: Option<WriteCondition>,
    /// Set for a described step whose resolved key is its computation hash.
    origin: Option<Origin>,
    /// Written with the execution, which spares the coordinator a write to three replicas. It is
    /// cleared if the coordinator must compare the key's claims after all.
    claim: Option<Claim>,
    tenant_marker: Option<Claim>,
    /// Of the last reduction.
    run_marker: Option<Claim>,
    computation: Option<Hash>,
    /// The last reduction. Earlier ones are in `tail_calls`.
    key: Hash,
    /// Of the last reduction alone, if it was executed.
    last_witness: Option<Witness>,
    costs: StepCosts,
    hit_cost: Option<Cost>,
    /// The report has `hit_cost`. Otherwise the coordinator reads it, with the hit's executor.
    reports_hit_cost: bool,
    is_hit_paid: bool,
    tail_calls: Vec<TailCall>,
    finished: FinishedStep,
}

impl CompletedStep {
    pub fn from_execution(
        task: &Task,
        mut continuation: Continuation,
        (outcome, diagnostic): (Outcome, String),
        source: (NodeIndex, NodeList),
    ) -> Self {
        let last_witness = task.run.context.create_witness(
            Evidence { outcome, node: source.0 },
            continuation.awaited.is_empty() && !continuation.has_unknown_code,
            continuation.code,
        );
        let witness = Witness {
            is_self_contained: last_witness.is_self_contained && continuation.tail_calls.is_empty(),
            code: continuation.find_sole_code(),
            ..last_witness
        };
        let cost = continuation.take_cost();
        // Only lost bytes can cause a miss of a cost without children.
        let may_miss = !cost.children.is_empty() || task.run.context.requires_bytes;
        let run_marker = continuation.compute_run_marker(task).filter(|_| may_miss);
        let context = &task.run.context;
        let is_claimable = continuation.tail_calls.is_empty()
            && cost.children.is_empty()
            && cost.execution.is_some()
            && task.mode == ExecutionMode::First;
        let mut completed = Self::new((task, source.0), continuation, outcome, source, Some(cost));
        completed.claim = context.block_statements.filter(|_| is_claimable).map(|blocks| Claim {
            tenant: context.tenant,
            statement: blocks.select_statement(task.step_id.step),
        });
        (completed.run_marker, completed.finished.was_executed) = (run_marker, true);
        (completed.finished.witness, completed.last_witness) = (Some(witness), Some(last_witness));
        completed.finished.diagnostic = diagnostic;
        completed
    }

    pub fn from_known_outcome(
        (task, local_node): (&Task, NodeIndex),
        continuation: Continuation,
        outcome: Outcome,
        source: (NodeIndex, NodeList),
    ) -> Self {
        Self::new((task, local_node), continuation, outcome, source, None)
    }

    fn new(
        (task, local_node): (&Task, NodeIndex),
        mut continuation: Continuation,
        outcome: Outcome,
        (executor, holders): (NodeIndex, NodeList),
        cost: Option<Cost>,
    ) -> Self {
        let context = &task.run.context;
        let is_described = context.is_described() && task.computation.is_none();
        let key_prefix = continuation.get_first_key().get_prefix();
        Self {
            step_id: task.step_id,
            binding: task.binding,
            provisional_run: (!task.run.confirmation.initialized()).then(|| task.run.clone()),
            report_guard: (context.allows_takeover())
                .then(|| task.run.job.unreported_steps.clone().try_read_owned().ok())
                .flatten(),
            may_stop_run: outcome.get_value().is_none() || context.budget.is_some(),
            mode: task.mode,
            recipient: task.is_returned.then_some((context.tenant, context.job)),
            write_condition: context.write_condition,
            origin: is_described.then_some(Origin::new(context.tenant, context.job, true)),
            claim: None,
            tenant_marker: context.create_tenant_marker(),
            run_marker: None,
            computation: task.computation,
            key: continuation.key,
            last_witness: None,
            hit_cost: continuation.hit_cost.take(),
            reports_hit_cost: context.requires_whole_costs,
            is_hit_paid: continuation.is_hit_paid,
            costs: StepCosts::new(&mut continuation.tail_calls, continuation.key, cost),
            finished: FinishedStep {
                key_prefix,
                outcome,
                holders,
                executor,
                // Only a first attempt takes the last reduction from the memo table. Its report may
                // arrive once the step is to be checked, and must not count as the check.
                was_executed: !continuation.tail_calls.is_empty()
                    && task.mode != ExecutionMode::First,
                witness: (!continuation.tail_calls.is_empty()).then(|| {
                    context.create_witness(Evidence { outcome, node: local_node }, false, None)
                }),
                hit_witness: None,
                is_unchecked_hit: false,
                is_check: matches!(task.mode, ExecutionMode::Check { .. }),
                durability: OutputDurability::Cached,
                charges: continuation.charges.into(),
                diagnostic: String::new(),
            },
            tail_calls: continuation.tail_calls,
        }
    }

    pub fn with_hit_witness(mut self, node: Option<NodeIndex>, is_unchecked: bool) -> Self {
        (self.finished.hit_witness, self.finished.is_unchecked_hit) = (node, is_unchecked);
        self
    }

    pub fn with_diagnostic(mut self, diagnostic: String) -> Self {
        self.finished.diagnostic = diagnostic;
        self
    }

    /// The size of the logs in the step's records.
    pub fn measure_logs(&self) -> u64 {
        let record_count = 1 + self.tail_calls.len().min(MAX_CALLER_DIAGNOSTIC_COUNT + 1);
        (record_count * self.finished.diagnostic.len()) as u64
    }

    fn create_cost(&self, position: usize) -> Option<Cost> {
        let Some(call) = self.tail_calls.get(position) else {
            return self.costs.last.clone().or_else(|| self.hit_cost.clone());
        };
        Some(create_caller_cost(&call.key))
    }

    /// The record of the `position`-th reduction's resolved key.
    fn create_outcome_record(&self, position: usize) -> StepRecord {
        let FinishedStep { outcome, executor, ref diagnostic, .. } = self.finished;
        let is_last = position == self.tail_calls.len();
        let witness = if is_last { self.last_witness } else { self.finished.witness };
        let has_diagnostic =
            position == 0 || position + MAX_CALLER_DIAGNOSTIC_COUNT >= self.tail_calls.len();
        let parent = position.checked_sub(1).map(|index| self.tail_calls[index].key);
        let run_marker =
            self.tail_calls.get(position).map_or(self.run_marker, |call| call.run_marker);
        let tenant_marker = self.tenant_marker.filter(|_| !(is_last && self.is_hit_paid));
        StepRecord {
            claims: self.claim.or(tenant_marker).into_iter().chain(run_marker).collect(),
            evidence: smallvec![Evidence { outcome, node: executor }],
            witnesses: witness.into_iter().collect(),
            origins: self.origin.filter(|_| position == 0).into_iter().collect(),
            parents: parent.or(self.computation).into_iter().collect(),
            cost: self.create_cost(position),
            diagnostic: if has_diagnostic { diagnostic.clone() } else { String::new() },
            ..StepRecord::default()
        }
    }

    fn iterate_group_records(&self) -> impl Iterator<Item = (Hash, StepRecord)> {
        self.costs.groups.iter().map(|(key, cost)| {
            let claims = self.tenant_marker.into_iter().collect();
            (*key, StepRecord { claims, cost: Some(cost.clone()), ..StepRecord::default() })
        })
    }

    /// Appends a record for each execution: the tail calls, then the last reduction.
    fn append_execution_records(&self, node: NodeIndex, records: &mut Vec<(Hash, StepRecord)>) {
        for (call, cost) in self.tail_calls.iter().zip(&self.costs.calls) {
            let thunk = Handle { kind: Kind::Thunk, size: 0, hash: call.thunk };
            let record = StepRecord {
                claims: self.tenant_marker.into_iter().collect(),
                evidence: smallvec![Evidence { outcome: Outcome::Value(thunk), node }],
                cost: Some(cost.clone()),
                parents: [call.key].into_iter().chain(self.computation).collect(),
                ..StepRecord::default()
            };
            records.push((rules::compute_tail_call_key(&call.key), record));
        }
        records.push((self.key, self.create_outcome_record(self.tail_calls.len())));
    }

    /// Takes the acknowledged form of the execution records, each with whether it may lack earlier
    /// claims, for which the coordinator then searches. Returns whether one has a conflict.
    fn apply_replies(&mut self, records: &mut impl Iterator<Item = (StepRecord, bool)>) -> bool {
        let mut has_conflict = false;
        for (record, is_displaced) in records.take(self.tail_calls.len() + 1) {
            has_conflict |= record.has_conflict();
            self.claim.take_if(|claim| is_displaced || !record.is_sole_claim(*claim));
            if self.finished.diagnostic.is_empty() {
                self.finished.diagnostic = record.diagnostic;
            }
        }
        has_conflict
    }

    /// Adds the costs to the report, which spares the coordinator reading them.
    fn into_finished_step(mut self) -> FinishedStep {
        if self.claim.is_some()
            && let Some(Cost { execution: Some(execution), .. }) = self.costs.last
        {
            let (key, step) = (self.key, self.step_id.step);
            self.finished.charges.push(Charge::ClaimedReduction { key, execution, step });
            return self.finished;
        }
        let first = self.tail_calls.first().map(|call| call.key).zip(self.create_cost(0));
        let StepCosts { groups, last, calls } = self.costs;
        let last = last.filter(|cost| cost.execution.is_some());
        // Nothing is owed beneath a paid key, whose children may be unreachable.
        let hit_cost = if self.is_hit_paid { Some(Cost::default()) } else { self.hit_cost };
        let last = last.or(hit_cost.filter(|_| self.reports_hit_cost)).map(|c| (self.key, c));
        let call_keys = self.tail_calls.iter().map(|call| rules::compute_tail_call_key(&call.key));
        let costs = groups.into_iter().chain(last).chain(call_keys.zip(calls).rev()).chain(first);
        let charges = costs.map(|(key, cost)| Charge::Reduction { key, cost: Some(cost) });
        self.finished.charges.extend(charges);
        self.finished
    }
}

impl State {
    /// Releases the step's consumers at once. Its record and report follow in a batch.
    /// `duration` is `None` after a memo hit.
    pub(super) fn complete_step(
        &mut self,
        mut completed: CompletedStep,
        (is_local, hold): (bool, Option<Hold>),
        duration: Option<Duration>,
    ) {
        let (step_id, finished) = (completed.step_id, &mut completed.finished);
        let handle = finished.outcome.get_value();
        let value = handle.map(|handle| ProducedValue {
            location: Location { handle, holders: finished.holders.clone() },
            arrival: Arrival { is_local, hold: hold.clone() },
            duration,
        });
        let completion = self.queue.finish_step(step_id, finished.key_prefix, value);
        if let Some(hold) = hold.filter(|hold| completion.is_transient && hold.is_pin()) {
            hold.allow_discarding();
        }
        let readers = completion.readers;
        if is_local
            && readers.len() <= MAX_LISTED_READER_COUNT
            && handle.is_some_and(|handle| is_pushed(&handle, readers.len()))
        {
            finished.holders.extend(readers);
        }
        let run = self.queue.find_attachment(step_id.run);
        if let Some((run, handle)) = run.zip(handle) {
            run.result_bytes.fetch_add(handle.size, std::sync::atomic::Ordering::Relaxed);
        }
        if let Some(run) = run
            && run.context.allows_takeover()
            && completed.mode == ExecutionMode::First
        {
            run.report_log.lock().recording_steps.insert(step_id.step, completed.binding);
        }
        self.add_to_batch(completed);
    }
}

impl Worker {
    /// Saves the coordinator a round of syncs after the report. A large output would delay the
    /// batch, so it is left to the coordinator. Returns the indexes of the steps that it has persisted.
    async fn persist_small_outputs(
        &self,
        steps: &[CompletedStep],
        confirmation: impl Future<Output = bool> + Clone,
    ) -> Vec<(usize, OutputDurability)> {
        let mut batches: BTreeMap<_, (Vec<usize>, Vec<Location>)> = BTreeMap::new();
        let is_expected =
            steps.iter().any(|step| step.recipient.and(step.write_condition).is_some());
        let own_condition = is_expected.then(|| self.read_write_condition());
        for (index, step) in steps.iter().enumerate() {
            if let (Some(recipient), Outcome::Value(handle)) =
                (step.recipient, step.finished.outcome)
                && handle.kind == Kind::Blob
                && handle.size <= SMALL_OUTPUT_BYTES
                && step.finished.holders.first() == Some(&self.index)
            {
                let is_conditional = is_expected && step.write_condition == own_condition;
                let (indexes, locations) = batches.entry((recipient, is_conditional)).or_default();
                indexes.push(index);
                locations.push(Location { handle, holders: [self.index][..].into() });
            }
        }
        let confirmation = &confirmation;
        let persist_batch = |(((tenant, job), is_conditional), (indexes, locations)): (
            _,
            (Vec<usize>, _),
        )| async move {
            let (barrier, durability) = match is_conditional {
                true => (WriteBarrier::Omitted, OutputDurability::Conditional),
                false => (WriteBarrier::Immediate, OutputDurability::Durable),
            };
            let grant = self.read_fencing_token(tenant, job).create_root_grant();
            let may_grant = confirmation
                .clone()
                .map(|is_confirmed| is_confirmed && self.may_grant_outputs(job))
                .shared();
            let persisting =
                self.replication.persist_objects_if(grant, locations, may_grant.clone(), barrier);
            let results = persisting.await;
            if may_grant.peek() == Some(&true) {
                let outputs = indexes.iter().filter_map(|index| {
                    let CompletedStep { key, computation, tail_calls, finished, .. } =
                        &steps[*index];
                    let first_key = tail_calls.first().map_or(*key, |call| call.key);
                    let keys = [computation.unwrap_or(first_key), *key];
                    Some(GrantedOutput { keys, hash: finished.outcome.get_value()?.hash })
                });
                self.add_granted_outputs(job, outputs);
            }
            indexes
                .into_iter()
                .zip(results)
                .filter_map(move |(index, result)| result.ok().map(|()| (index, durability)))
        };
        join_all(batches.into_iter().map(persist_batch)).await.into_iter().flatten().collect()
    }

    /// With `provisional_run`, only the copies of outputs precede its confirmation. Without one, the
    /// executions are still recorded (I6), but with no origin or grant, and are not reported.
    pub(super) async fn record_batch(
        &self,
        mut steps: Vec<CompletedStep>,
        provisional_run: Option<&WorkerRun>,
    ) -> Vec<(RunId, StepReport)> {
        let waiting = OptionFuture::from(provisional_run.map(WorkerRun::wait_for_confirmation));
        let confirmation = waiting.map(|result| result.unwrap_or(true)).shared();
        let write_execution_records = async {
            let is_confirmed = confirmation.clone().await;
            let create_groups = || steps.iter().flat_map(CompletedStep::iterate_group_records);
            self.write_records(|| create_groups().collect()).await;
            let create_records = || {
                let mut records = Vec::with_capacity(steps.len());
                steps
                    .iter()
                    .for_each(|step| step.append_execution_records(self.index, &mut records));
                if !is_confirmed {
                    records.iter_mut().for_each(|(_, record)| record.origins.clear());
                }
                records
            };
            self.coordinator.write_through_group(create_records).await
        };
        let persist_outputs = self.persist_small_outputs(&steps, confirmation.clone());
        let ((WrittenRecords { records, .. }, displaced_indexes), persisted_outputs) =
            tokio::join!(biased; write_execution_records, persist_outputs);
        if !confirmation.await {
            return Vec::new();
        }
        for (index, durability) in persisted_outputs {
            steps[index].finished.durability = durability;
        }
        let mut is_displaced = vec![false; records.len()];
        displaced_indexes.into_iter().for_each(|index| is_displaced[index] = true);
        let mut records = records.into_iter().zip(is_displaced);
        let mut conflicts: Vec<bool> =
            steps.iter_mut().map(|s| s.apply_replies(&mut records)).collect();

        // A key that reached its outcome through tail calls follows their records (I7).
        let chains = || steps.iter().enumerate().filter(|(index, _)| !conflicts[*index]);
        let callers: Vec<(usize, usize)> = chains()
            .flat_map(|(index, step)| (0..step.tail_calls.len()).map(move |call| (index, call)))
            .collect();
        let create_record = |(index, call): &(usize, usize)| {
            (steps[*index].tail_calls[*call].key, steps[*index].create_outcome_record(*call))
        };
        let records = self.write_records(|| callers.iter().map(create_record).collect()).await;
        for ((index, _), record) in callers.iter().zip(records) {
            conflicts[*index] |= record.has_conflict();
        }

        // A reduction may have been a hit on a key that is faulted without a conflict of its own.
        let has_faults = self.get_faults().count() > 0;
        for (index, step) in steps.iter().enumerate().filter(|_| has_faults) {
            let callers = step.tail_calls.iter().map(|call| call.key);
            let chain = step.computation.into_iter().chain(callers).chain([step.key]);
            conflicts[index] |= self.fault_log.fault_callers(chain).await;
        }

        let create_report = |(step, has_conflict): (CompletedStep, bool)| {
            let CompletedStep { step_id, binding, .. } = step;
            // The coordinator compares a check's outcome itself, and may need it to find a suspect.
            let result = if has_conflict && !matches!(step.mode, ExecutionMode::Check { .. }) {
                StepResult::Faulted
            } else {
                StepResult::Finished(step.into_finished_step())
            };
            (step_id.run, StepReport { step: step_id.step, binding, result })
        };
        steps.into_iter().zip(conflicts).map(create_report).collect()
    }
}
