//! Feeds a job's ledger, and prepares the settlement that its `Finish` needs.

use super::driver::{Event, RunDriver, RunGoal};
use crate::billing::{Payments, ProvisionalCharges, create_payment, sum_payments};
use crate::types::JobError;
use hashfold_control::{Settlement, StatementState, Verification};
use hashfold_model::{Kind, wire};
use hashfold_scheduler::RunContext;

/// About 40,000 procedures. The items of a larger payment are only in the report.
const MAX_ITEMS_BYTES: usize = 1 << 20;
const MAX_READ_COUNT: u32 = 4;

impl RunDriver {
    pub(super) fn open_ledger(&mut self) {
        let fields =
            (self.progress.context().job, self.coordinator.index, self.coordinator.create_serial());
        let has_bill = self.goal == RunGoal::Return;
        let seed = has_bill.then(|| Kind::Blob.hash_bytes(&wire::encode(&fields)));
        let (log_index, queue) =
            self.coordinator.control.get_claim_baseline(self.progress.context().tenant);
        self.baseline_log_index = log_index;
        // The claims of a provisional payment may be on substitutes alone.
        self.progress.open_ledger(seed, queue.count_pending() > 0);
        if has_bill {
            self.renew_statements();
        }
    }

    /// Only a job has a bill. A nested run passes its charges on, and a check repeats paid steps.
    pub(super) fn post_charges(&mut self) {
        if self.goal == RunGoal::Return {
            let spending = self.progress.take_spending();
            self.progress.ledger_mut().add_spending(spending);
        }
    }

    pub(super) fn read_costs(&mut self) {
        if self.records.pending_read_count == MAX_READ_COUNT {
            return;
        }
        let keys = self.progress.ledger_mut().take_reads();
        if !keys.is_empty() {
            self.records.pending_read_count += 1;
            let (coordinator, context) = (self.coordinator.clone(), self.progress.context());
            // A replica that lacks a payment would stop the job before its budget is spent.
            let (tenant, is_exact) = (context.tenant, context.budget.is_some());
            self.spawn_event(async move {
                Event::CostsRead(coordinator.billing.read_costs(tenant, keys, is_exact).await)
            });
        }
    }

    /// Applies the job's own payments, and repeats the claims that a concurrent job may have paid
    /// for. After a storage error the control log rejects the settlement, and this is called again.
    pub(super) fn renew_statements(&mut self) {
        let context = self.progress.context();
        let own_payments = self.coordinator.control.list_payments(context.job).unwrap_or_default();
        let mut payments = Payments::new(&self.coordinator, context.tenant);
        let earlier_bill = sum_payments(&own_payments);
        self.progress
            .ledger_mut()
            .renew_statements((own_payments.len() as u32, earlier_bill), |statement| {
                Some(payments.get_state(statement).ok()?? != StatementState::Void)
            });
    }

    /// Call it after `flush_records`. The ledger's totals are the job's price once this is settled.
    pub async fn seal_settlement(&mut self) -> Result<Settlement, JobError> {
        let RunContext { job, tenant, .. } = *self.progress.context();
        let ledger = self.progress.ledger_mut();
        if ledger.is_overdrawn() {
            return Err(JobError::Unavailable("an earlier run has spent the budget".into()));
        }
        let (statements, rivals) = ledger.seal_statements();
        let mut payment = create_payment(ledger.compute_open_bill());
        if payment.items.len() > MAX_ITEMS_BYTES {
            payment.items.clear();
        }
        let (control, baseline) = (&self.coordinator.control, self.baseline_log_index);
        let has_new_holders = control.get_placement_log_index() > baseline;
        let is_outdated = has_new_holders
            || control.get_provisional_queue(tenant).inconclusive_log_index > baseline;
        let mut executions = ledger.list_inconclusive_executions();
        let is_inconclusive = has_new_holders || !executions.is_empty();
        if is_outdated {
            let charges = ledger.iterate_charges();
            executions = charges.filter_map(|(key, execution)| Some((key, execution?))).collect();
        }
        let ordinal = ledger.payment_count();
        let provisional_charges = match statements.first().filter(|_| !executions.is_empty()) {
            Some(&statement) => {
                let bytes = ProvisionalCharges { statement, executions }.encode();
                Some(
                    self.coordinator
                        .storage
                        .store_attachment(tenant, self.progress.context().job, bytes.into())
                        .await?,
                )
            }
            None => None,
        };
        let baseline_log_index = (!is_outdated).then_some(baseline);
        let verification =
            Verification { baseline_log_index, provisional_charges, is_inconclusive };
        Ok(Settlement { job, ordinal, payment, statements, rivals, verification })
    }
}
