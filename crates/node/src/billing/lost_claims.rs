//! Tells a new key from one whose payment may have been lost with all three replicas.
//!
//! Both have no claim, in a range of the ring that was once lost. But a key can only have been paid
//! for if a job before the loss could compute it. Those jobs' graphs and payments bound that set.

use super::{Billing, RETRY_DELAY, sum_payments};
use crate::maintenance::Losses;
use crate::storage::Description;
use crate::types::JobError;
use hashfold_control::{EndState, JobEntry};
use hashfold_model::{
    Graph, Hash, JobId, Map, Operation, PricedExecution, Set, StepIndex, TenantId,
};
use hashfold_scheduler::{Bill, Topology};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

const JOB_BATCH_SIZE: u64 = 256;
/// About 36 MB for each tenant. Further jobs are known only by their procedures.
const MAX_FINGERPRINT_COUNT: usize = 3_000_000;
/// A job must end although its tenant's graphs are large or unreachable. The next job continues.
const LOADING_TIMEOUT: Duration = Duration::from_secs(5);

/// A key that a job is about to pay for.
pub(crate) struct ChargedKey {
    key: Hash,
    procedure_prefix: u64,
    /// `None` for a run-time thunk.
    operation_fingerprint: Option<u64>,
}

impl ChargedKey {
    pub fn new(key: Hash, execution: PricedExecution, operation: Option<&Operation>) -> Self {
        let operation_fingerprint = operation.map(compute_fingerprint);
        Self { key, procedure_prefix: execution.procedure_prefix, operation_fingerprint }
    }
}

fn compute_fingerprint(operation: &Operation) -> u64 {
    operation.compute_hash(std::iter::empty(), &mut Vec::new()).get_prefix()
}

#[derive(Default)]
pub(super) struct PaymentIndexes(
    parking_lot::Mutex<Map<TenantId, Arc<tokio::sync::Mutex<PaymentIndex>>>>,
);

#[derive(Clone, Default)]
struct ProcedureSet {
    prefixes: Set<u64>,
    /// A bill had too many items to list them.
    is_universal: bool,
}

impl ProcedureSet {
    fn add_bill(&mut self, bill: &Bill) {
        let items = bill.procedures.values();
        self.is_universal |=
            items.map(|item| item.execution_count).sum::<u64>() < bill.execution_count;
        self.prefixes.extend(bill.procedures.keys());
    }

    /// Adds the procedures of which `bill` may include a thunk.
    fn add_thunk_procedures(&mut self, bill: &Bill) {
        let mut added = Self::default();
        added.add_bill(bill);
        self.is_universal |= added.is_universal;
        self.prefixes.extend(added.prefixes.into_iter().filter(|prefix| {
            bill.described_counts.get(prefix) != Some(&bill.procedures[prefix].execution_count)
        }));
    }

    fn contains(&self, key: &ChargedKey) -> bool {
        self.is_universal || self.prefixes.contains(&key.procedure_prefix)
    }
}

/// A superset of the keys that a tenant has paid for through `loss_log_index`.
#[derive(Default)]
struct PaymentIndex {
    loss_log_index: u64,
    listed_job_count: u64,
    /// Jobs with a payment, whose graphs are not added yet.
    unread_jobs: Vec<(JobId, Bill)>,
    procedures: ProcedureSet,
    /// Their executions may have had any arguments.
    unconstrained_procedures: ProcedureSet,
    /// The key of each step without demands, and the operation of every other step.
    fingerprints: Set<u64>,
}

impl PaymentIndex {
    fn add_graph(&mut self, (entry, bill): (JobEntry, Bill), graph: &Graph, hashes: &[Hash]) {
        let labels = graph.labels().iter().filter(|label| label.is_output);
        let outputs: Vec<StepIndex> = labels.map(|label| label.step).collect();
        let mut application_count = 0;
        for step in Topology::new(graph, &outputs).order().iter().copied() {
            let operation @ Operation::Apply(_) = graph.get_operation(step) else { continue };
            application_count += 1;
            self.fingerprints.insert(match graph.iterate_demands(step).next() {
                None => hashes[step as usize].get_prefix(),
                Some(_) => compute_fingerprint(operation),
            });
        }
        // Each application of one complete run is an execution or a hit. Any others were thunks.
        // This also covers the payments of format version 1, which have no `described_counts`.
        let has_only_described_steps = entry.end.is_some_and(|end| {
            (end.state, entry.epoch) == (EndState::Succeeded, 0)
                && bill.execution_count + end.totals.memo_hit_count == application_count
        });
        if !has_only_described_steps {
            self.unconstrained_procedures.add_thunk_procedures(&bill);
        }
    }

    fn list_matches(&self, keys: Vec<ChargedKey>) -> Vec<Hash> {
        let mut unconstrained_procedures = self.unconstrained_procedures.clone();
        self.unread_jobs.iter().for_each(|(_, bill)| unconstrained_procedures.add_bill(bill));
        let has_fingerprint = |key: &ChargedKey| {
            self.fingerprints.contains(&key.key.get_prefix())
                || key.operation_fingerprint.is_none_or(|value| self.fingerprints.contains(&value))
        };
        let is_match = |key: &ChargedKey| {
            unconstrained_procedures.contains(key)
                || self.procedures.contains(key) && has_fingerprint(key)
        };
        keys.into_iter().filter(is_match).map(|key| key.key).collect()
    }
}

impl Billing {
    /// `None` if no record can have been lost.
    pub(crate) async fn wait_for_losses(&self) -> Option<Arc<Losses>> {
        loop {
            if let Some(losses) = self.storage.maintenance.find_losses() {
                return losses.has_any().then_some(losses);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Those of `keys`, which are in lost ranges, that `tenant` may have paid for before the loss.
    pub(crate) async fn list_lost_claims(
        &self,
        tenant: TenantId,
        losses: &Losses,
        keys: Vec<ChargedKey>,
    ) -> Vec<Hash> {
        if keys.is_empty() {
            return Vec::new();
        }
        let index = self.payment_indexes.0.lock().entry(tenant).or_default().clone();
        let deadline = Instant::now() + LOADING_TIMEOUT;
        let index = &mut *index.lock().await;
        if index.loss_log_index < losses.get_loss_log_index() {
            *index =
                PaymentIndex { loss_log_index: losses.get_loss_log_index(), ..Default::default() };
        }
        while let Err(error) = self.list_paying_jobs(tenant, index).await {
            tracing::warn!(%error, "cannot read the payments before a loss");
            tokio::time::sleep(RETRY_DELAY).await;
        }
        timeout_at(deadline, self.read_graphs(index)).await.ok();
        index.list_matches(keys)
    }

    async fn list_paying_jobs(
        &self,
        tenant: TenantId,
        index: &mut PaymentIndex,
    ) -> Result<(), JobError> {
        let job_count = self.control.get_tenant(tenant).map_or(0, |tenant| tenant.job_count);
        while index.listed_job_count < job_count {
            let end = job_count.min(index.listed_job_count + JOB_BATCH_SIZE);
            for (_, entry) in self.control.read_jobs(tenant, index.listed_job_count..end)? {
                let bill = sum_payments(
                    &self.control.list_payments_through(entry.id, index.loss_log_index)?,
                );
                if bill.execution_count > 0 {
                    index.procedures.add_bill(&bill);
                    index.unread_jobs.push((entry.id, bill));
                }
            }
            index.listed_job_count = end;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// A job whose graph is only unreachable stays in `unread_jobs`.
    async fn read_graphs(&self, index: &mut PaymentIndex) {
        for offset in (0..index.unread_jobs.len()).rev() {
            let Ok(Some(entry)) = self.control.get_job(index.unread_jobs[offset].0) else {
                continue;
            };
            let has_capacity = index.fingerprints.len() < MAX_FINGERPRINT_COUNT;
            let loading = has_capacity.then(|| self.storage.load_any_job_graph(&entry));
            match futures::future::OptionFuture::from(loading).await {
                Some(Ok(graph)) => {
                    let Description { graph, hashes } = self.storage.hash_description(graph).await;
                    let job = (entry, index.unread_jobs.swap_remove(offset).1);
                    self.run_in_place(graph.step_count(), || index.add_graph(job, &graph, &hashes));
                }
                Some(Err(JobError::Unavailable(_))) => {}
                _ => {
                    let (_, bill) = index.unread_jobs.swap_remove(offset);
                    index.unconstrained_procedures.add_bill(&bill);
                }
            }
            tokio::task::yield_now().await;
        }
    }
}
