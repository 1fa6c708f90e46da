//! The items of a job's bill. The report has them, and the control log has them without names.

use super::Jobs;
use crate::billing::sum_payments;
use crate::types::{JobError, ProcedureUsage};
use hashfold_control::JobEntry;
use hashfold_model::{Hash, Map};
use hashfold_scheduler::{Bill, ProcedureTotals};

/// A procedure that is not among `modules` is named by the prefix of its hash.
pub(super) fn itemize_bill(bill: Bill, modules: &Map<u64, Hash>) -> Vec<ProcedureUsage> {
    let create_usage = |(prefix, totals): (u64, ProcedureTotals)| ProcedureUsage {
        procedure: modules.get(&prefix).map_or_else(|| format!("{prefix:016x}"), Hash::to_string),
        execution_count: totals.execution_count,
        fuel: totals.fuel,
        input_bytes: totals.input_bytes,
        output_bytes: totals.output_bytes,
        price: totals.price,
    };
    bill.procedures.into_iter().map(create_usage).collect()
}

fn subtract_refund(items: &mut Vec<ProcedureUsage>, refund: Bill) {
    items.retain_mut(|item| {
        let prefix = item.procedure.get(..16).and_then(|hex| u64::from_str_radix(hex, 16).ok());
        if let Some(totals) = prefix.and_then(|prefix| refund.procedures.get(&prefix)) {
            item.execution_count = item.execution_count.saturating_sub(totals.execution_count);
            item.fuel = item.fuel.saturating_sub(totals.fuel);
            item.input_bytes = item.input_bytes.saturating_sub(totals.input_bytes);
            item.output_bytes = item.output_bytes.saturating_sub(totals.output_bytes);
            item.price = item.price.saturating_sub(totals.price);
        }
        item.execution_count > 0
    });
}

impl Jobs {
    /// Empty for a job that has not ended.
    pub async fn load_job_usage(&self, entry: &JobEntry) -> Result<Vec<ProcedureUsage>, JobError> {
        let items = match self.storage.load_stored_report(entry).await {
            Ok(report) => report.usage,
            Err(error) if self.control.list_payments(entry.id)?.is_empty() => return Err(error),
            Err(_) => Vec::new(),
        };
        self.complete_usage(entry, items)
    }

    /// The items of the job's payments, which may precede its refunds.
    pub(super) fn itemize_payments(
        &self,
        entry: &JobEntry,
        modules: &[Hash],
    ) -> Result<Vec<ProcedureUsage>, JobError> {
        let modules = modules.iter().map(|hash| (hash.get_prefix(), *hash)).collect();
        Ok(itemize_bill(sum_payments(&self.control.list_payments(entry.id)?), &modules))
    }

    /// Makes the `items` of a report add up to the totals of `entry`.
    pub(super) fn complete_usage(
        &self,
        entry: &JobEntry,
        mut items: Vec<ProcedureUsage>,
    ) -> Result<Vec<ProcedureUsage>, JobError> {
        let expected_count = entry.end.as_ref().map_or(0, |end| end.totals.execution_count);
        let count_executions =
            |items: &[ProcedureUsage]| items.iter().map(|item| item.execution_count).sum::<u64>();
        if items.is_empty() && expected_count > 0 {
            items = self.itemize_payments(entry, &[])?;
        }
        if count_executions(&items) > expected_count {
            // A refund may have followed the reading of `entry`.
            for refund in self.control.list_refunds(entry.id)? {
                if count_executions(&items) > expected_count {
                    subtract_refund(&mut items, sum_payments(&[refund]));
                }
            }
        }
        Ok(items)
    }
}
