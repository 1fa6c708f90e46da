//! Counts each worker's time in a partition once, although its owner or the root changes.

use hashfold_model::NodeIndex;
use hashfold_scheduler::WorkerStatus;
use std::collections::BTreeMap;

type WorkerTotals = BTreeMap<NodeIndex, WorkerStatus>;

const CUMULATIVE_FIELDS: [fn(&mut WorkerStatus) -> &mut u64; 5] = [
    |status| &mut status.execution_count,
    |status| &mut status.executing_us,
    |status| &mut status.waiting_us,
    |status| &mut status.queued_us,
    |status| &mut status.transferred_bytes,
];

/// What the workers of one partition have done under this root.
pub(super) struct PartitionTotals {
    sums: WorkerTotals,
    /// The last report of the present owner. `None` until the first one of an adopted owner, whose
    /// totals so far are in the timeline of an earlier root.
    last_report: Option<WorkerTotals>,
}

impl PartitionTotals {
    pub fn new(is_adopted: bool) -> Self {
        Self { sums: WorkerTotals::new(), last_report: (!is_adopted).then(WorkerTotals::new) }
    }

    /// The successor counts from 0.
    pub fn replace_owner(&mut self) {
        self.last_report = Some(WorkerTotals::new());
    }

    /// Replaces the cumulative totals of the present owner by those under this root.
    pub fn apply_report(&mut self, report: &mut WorkerTotals) {
        let last_report = self.last_report.get_or_insert_with(|| report.clone());
        for (node, totals) in &mut *report {
            let (sum, last) =
                (self.sums.entry(*node).or_default(), last_report.entry(*node).or_default());
            for get_total in CUMULATIVE_FIELDS {
                // A report has an estimate for running steps, which the next one may lower.
                *get_total(sum) =
                    (*get_total(sum) + *get_total(totals)).saturating_sub(*get_total(last));
            }
            *last = *totals;
        }
        report.clone_from(&self.sums);
    }
}
