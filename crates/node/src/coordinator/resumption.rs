//! Recovers the outcomes and costs of the steps whose reports a resumed run has lost.

use super::Coordinator;
use crate::billing::{Ownership, Payments};
use crate::services::Services;
use futures::future::join_all;
use hashfold_model::{Cost, Evidence, Hash, Map, Set, StepIndex, StepRecord};
use hashfold_scheduler::{
    Charge, FinishedStep, OutputDurability, Progress, RecordSummary, RunContext,
};
use std::sync::Arc;

/// Each round of lookups passes one more step in a row that has no record under its computation hash.
const MAX_ROUND_COUNT: usize = 4;

/// The tenant's own record of a step's resolved key.
struct ResolvedRecord {
    step: StepIndex,
    key: Hash,
    is_paid: bool,
    is_job_cancelled: bool,
    record: StepRecord,
}

impl ResolvedRecord {
    /// Returns `None` unless the record has a trusted outcome and the whole price, or a price that
    /// the ledger of a cancelled job can complete.
    fn create_report(&self, context: &RunContext) -> Option<FinishedStep> {
        let Self { key, is_paid, is_job_cancelled, ref record, .. } = *self;
        let Evidence { outcome, node } = record.find_hit(&context.suspects)?;
        let cost =
            record.cost.clone().filter(|cost| is_job_cancelled || cost.children.is_empty())?;
        let cost = Some(if is_paid { Cost::default() } else { cost });
        let witness = record.find_trusted_witness(&context.suspects);
        Some(FinishedStep {
            key_prefix: key.get_prefix(),
            outcome,
            holders: [node][..].into(),
            executor: node,
            was_executed: false,
            witness: None,
            hit_witness: witness.map(|witness| witness.executor),
            is_unchecked_hit: record.witnesses.len() < 2 && !is_paid,
            is_check: false,
            durability: OutputDurability::Cached,
            charges: [Charge::Reduction { key, cost }].into(),
            diagnostic: record.diagnostic.clone(),
        })
    }

    /// What a worker writes after a memo hit of the step with `computation`.
    fn create_confirmation(&self, context: &RunContext, computation: Hash) -> (Hash, StepRecord) {
        let marker = context.create_tenant_marker().filter(|_| !self.is_paid);
        let record = StepRecord {
            claims: marker.into_iter().collect(),
            evidence: self.record.find_hit(&context.suspects).into_iter().collect(),
            parents: [computation].into_iter().collect(),
            cost: self.record.cost.clone(),
            ..StepRecord::default()
        };
        (self.key, record)
    }
}

impl Coordinator {
    /// Applies the reports that the records of resolved keys can replace, apart from the steps in
    /// `is_known`. `records` are those of computation hashes. Returns the steps whose entry in `records`
    /// must not be applied: they have a report now, or their cost is unreachable and they must execute.
    pub(super) async fn recover_reports(
        &self,
        progress: &mut Progress,
        records: &[(StepIndex, &RecordSummary)],
        is_known: &[bool],
    ) -> Set<StepIndex> {
        let (context, step_count) = (progress.context().clone(), is_known.len());
        let (mut steps, hits) = self.run_in_place(step_count, || {
            let hits = records.iter().filter_map(|(step, r)| Some((*step, r.find_outcome()?)));
            (progress.list_unpriced_consumers(), Map::from_iter(hits))
        });
        steps.retain(|step| !is_known[*step as usize]);
        let values = hits.iter().filter_map(|(step, hit)| Some((*step, hit.get_value()?.hash)));
        let (expected_values, mut excluded_steps) = (Map::from_iter(values), Set::default());
        // No worker will look up the steps that a cancelled job leaves.
        let entry = self.control.find_unfinished_job(context.job);
        let is_job_cancelled = entry.is_some_and(|entry| entry.is_cancel_requested);
        for _ in 0..if is_job_cancelled { step_count } else { MAX_ROUND_COUNT } {
            let mut keys = Vec::new();
            self.run_in_place(steps.len(), || {
                steps.retain(|step| {
                    let key = progress.predict_resolved_key(*step, &expected_values);
                    keys.extend(key.map(|key| (*step, key)));
                    key.is_none()
                })
            });
            if keys.is_empty() {
                break;
            }
            excluded_steps.extend(keys.iter().map(|(step, _)| *step));
            let mut found = self.read_resolved_records(&context, keys, is_job_cancelled).await;
            let is_recorded = |step| hits.contains_key(&step);
            self.confirm_resolved_records(progress, &mut found, is_recorded).await;
            self.run_in_place(found.len(), || {
                for resolved in found {
                    let hit = hits.get(&resolved.step);
                    match resolved.create_report(&context) {
                        Some(report) if hit.is_none_or(|outcome| *outcome == report.outcome) => {
                            progress.apply_recovered_report(resolved.step, report)
                        }
                        // The ledger can read the cost.
                        _ if resolved.is_paid || resolved.record.cost.is_some() => {
                            excluded_steps.remove(&resolved.step);
                        }
                        _ => {}
                    }
                }
            });
        }
        excluded_steps
    }

    async fn read_resolved_records(
        &self,
        context: &RunContext,
        keys: Vec<(StepIndex, Hash)>,
        is_job_cancelled: bool,
    ) -> Vec<ResolvedRecord> {
        let (hashes, tenant) = (keys.iter().map(|(_, key)| *key).collect(), context.tenant);
        let (indexes, keys) = ((0..keys.len() as u32).collect(), Arc::new(keys));
        let convert = move |services: &Services, records: Vec<(u32, StepRecord)>| {
            let mut payments = Payments::new(services, tenant);
            let records = records.into_iter().filter_map(|(index, record)| {
                let ((step, key), ownership) =
                    (keys[index as usize], payments.get_ownership(&record));
                let is_paid = ownership == Ownership::Paid;
                (ownership != Ownership::Foreign).then_some((
                    index,
                    ResolvedRecord { step, key, is_paid, is_job_cancelled, record },
                ))
            });
            records.collect()
        };
        let parts = self.start_step_reads(&Arc::new(hashes), indexes, convert);
        join_all(parts).await.into_iter().flatten().map(|(_, resolved)| resolved).collect()
    }

    /// Removes the outcomes of faulted keys. Unless a step `is_recorded` under its computation hash,
    /// one replica may have the only copy of its resolved key's record, so that is written again (I6).
    async fn confirm_resolved_records(
        &self,
        progress: &Progress,
        found: &mut [ResolvedRecord],
        is_recorded: impl Fn(StepIndex) -> bool,
    ) {
        let (context, hashes) = (progress.context(), progress.hashes());
        let mut unconfirmed = Vec::from_iter(found.iter_mut().filter(|resolved| {
            !is_recorded(resolved.step) && resolved.create_report(context).is_some()
        }));
        let create_record = |resolved: &&mut ResolvedRecord| {
            resolved.create_confirmation(context, hashes[resolved.step as usize])
        };
        let replies = self.write_records(|| unconfirmed.iter().map(create_record).collect()).await;
        for (resolved, _) in unconfirmed.iter_mut().zip(replies).filter(|(_, r)| r.has_conflict()) {
            resolved.record.evidence.clear();
        }
        let has_faults = self.get_faults().count() > 0;
        for resolved in found.iter_mut().filter(|_| has_faults) {
            let chain = [hashes[resolved.step as usize], resolved.key];
            if self.fault_log.fault_callers(chain.into_iter()).await {
                resolved.record.evidence.clear();
            }
        }
    }
}
