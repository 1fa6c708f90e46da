//! Sums up a run for its job's status and report. On a root, the sums cover every partition.

use super::{Progress, StepError, StepResolution};
use crate::{Bill, WaitReason, WorkerStatus};
use hashfold_model::{Hash, NodeIndex, Operation, StepIndex};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What keeps a run from continuing. Of several, the lowest is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Blocker {
    UnlocatedObjects { example: Hash, count: usize },
    NoWorker,
    LargerWorker,
    DiskSpace,
    Backoff,
    BlockedChecks,
    RecordReplicas,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunStatus {
    /// Only the cumulative fields are meaningful.
    pub workers: BTreeMap<NodeIndex, WorkerStatus>,
    pub finished_step_count: u64,
    pub assigned_step_count: usize,
    /// Without the job's earlier payments. Until the seals are combined, a key counts once for each
    /// partition that charges it.
    pub execution_count: u64,
    pub price: u64,
    /// Of the waived and aborted executions.
    pub unbilled_price: u64,
    /// See [`crate::Ledger::lacks_cost`].
    pub lacks_cost: bool,
    pub blocker: Option<Blocker>,
    /// One failed step, by its index in the whole graph.
    pub failure: Option<(StepIndex, StepError)>,
    /// See [`Progress::sum_output_bytes`]. Only the owner of a complete partition sets it.
    pub output_bytes: u64,
}

impl RunStatus {
    fn add_status(&mut self, other: &Self) {
        for (node, totals) in &other.workers {
            let sum = self.workers.entry(*node).or_default();
            sum.execution_count += totals.execution_count;
            sum.executing_us += totals.executing_us;
            sum.waiting_us += totals.waiting_us;
            sum.queued_us += totals.queued_us;
            sum.transferred_bytes += totals.transferred_bytes;
        }
        self.finished_step_count += other.finished_step_count;
        self.assigned_step_count += other.assigned_step_count;
        self.execution_count += other.execution_count;
        self.price = self.price.saturating_add(other.price);
        self.lacks_cost |= other.lacks_cost;
        self.blocker = self.blocker.into_iter().chain(other.blocker).min();
        self.failure = self.failure.take().or_else(|| other.failure.clone());
    }
}

impl Progress {
    pub fn compute_status(&self) -> RunStatus {
        let (ledger, earlier_bill) = (self.ledger(), self.ledger().earlier_bill());
        let mut status = RunStatus {
            workers: self.iterate_worker_totals().collect(),
            finished_step_count: self.count_finished_steps(),
            assigned_step_count: self.count_assigned_steps(),
            execution_count: ledger.execution_count() - earlier_bill.execution_count,
            price: ledger.price() - earlier_bill.price,
            unbilled_price: ledger.compute_unbilled_price(),
            lacks_cost: ledger.lacks_cost(),
            blocker: self.find_blocker(),
            failure: self.find_disclosable_failure(),
            output_bytes: 0,
        };
        let partitions = self.root.iter().flat_map(|root| &root.statuses);
        partitions.for_each(|other| status.add_status(other));
        if let Some(seal) = self.find_job_seal() {
            (status.execution_count, status.price) = (seal.bill.execution_count, seal.bill.price);
        }
        status
    }

    /// The size of the settled outputs. On a root it includes those of the complete partitions.
    pub fn sum_output_bytes(&self) -> u64 {
        let sizes = self.outputs().iter().filter_map(|step| match self.get_resolution(*step) {
            StepResolution::Settled(outcome) if !self.is_import(*step) => {
                Some(outcome.get_value()?.size)
            }
            _ => None,
        });
        let partitions = self.root.iter().flat_map(|root| &root.statuses);
        sizes.chain(partitions.map(|status| status.output_bytes)).fold(0, u64::saturating_add)
    }

    /// The tenant may see only a failure that is checked, and that the job's budget pays for.
    fn find_disclosable_failure(&self) -> Option<(StepIndex, StepError)> {
        let (step, error) = self.dependencies.steps.errors.first_key_value()?;
        let is_disclosable = match error {
            StepError::Failure { .. } => {
                self.verification.has_required_check(&self.dependencies, *step)
                    && !self.has_shared_budget()
                    && !self.is_beyond_budget(*step)
            }
            // Its log could show the value of an input.
            StepError::Aborted(_) => {
                self.context().budget.is_none() && !self.context().executes_twice
            }
            StepError::DeterminismFault => false,
        };
        is_disclosable.then(|| (self.get_global_cause(*step), error.clone()))
    }

    fn find_blocker(&self) -> Option<Blocker> {
        let unlocated = self.unlocated_objects();
        if let Some(index) = unlocated.first() {
            let example = self.graph().objects()[*index as usize];
            Some(Blocker::UnlocatedObjects { example, count: unlocated.len() })
        } else if !self.has_workers() {
            Some(Blocker::NoWorker)
        } else if self.find_wait_reason() == Some(WaitReason::LargerWorker) {
            Some(Blocker::LargerWorker)
        } else if self.find_wait_reason() == Some(WaitReason::DiskSpace) {
            Some(Blocker::DiskSpace)
        } else if self.is_backing_off() {
            Some(Blocker::Backoff)
        } else if self.has_blocked_checks() {
            Some(Blocker::BlockedChecks)
        } else if self.iterate_worker_totals().any(|(_, status)| status.has_failing_writes) {
            Some(Blocker::RecordReplicas)
        } else {
            (self.find_wait_reason() == Some(WaitReason::Worker)).then_some(Blocker::NoWorker)
        }
    }

    /// The demanded applications whose answers the tenant had paid for, in this job or earlier.
    /// The ledger must have no pending read, and a root must have its seal.
    pub fn count_memo_hits(&self) -> u64 {
        let count = match self.find_job_seal() {
            Some(seal) => seal.uncharged_step_count,
            None => self.billing.count_uncharged_steps(&self.dependencies, &self.verification),
        };
        count.saturating_sub(self.ledger().earlier_bill().execution_count)
    }

    /// The job's bill with its earlier payments, and the modules of its described steps by their
    /// prefixes. A root must have its seal.
    pub fn compute_itemized_bill(&self) -> (Bill, BTreeMap<u64, Hash>) {
        let seal = self.find_job_seal();
        let mut bill = seal.map_or_else(|| self.ledger().compute_open_bill(), |s| s.bill.clone());
        bill.add_bill(self.ledger().earlier_bill());
        let modules = seal.map_or_else(|| self.find_modules(&bill), |seal| seal.modules.clone());
        (bill, modules)
    }

    fn find_modules(&self, bill: &Bill) -> BTreeMap<u64, Hash> {
        let (graph, mut modules) = (self.graph(), BTreeMap::new());
        for step in self.demanded_steps() {
            if modules.len() == bill.procedures.len() {
                break;
            }
            if let Operation::Apply(_) = graph.get_operation(*step)
                && let Some(module) = self.find_hash(graph.get_edges(*step)[0])
                && bill.procedures.contains_key(&module.get_prefix())
            {
                modules.insert(module.get_prefix(), module);
            }
        }
        modules
    }
}
