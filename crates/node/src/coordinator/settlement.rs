//! Feeds a job's ledger, and prepares the settlement that its `Finish` needs.

use super::driver::{Event, RunDriver, RunGoal};
use crate::billing::Payments;
use hashfold_control::{MAX_INLINE_BYTES, Payment, Settlement, StatementState};
use hashfold_model::{Kind, wire};
use hashfold_scheduler::Bill;

const ITEMS_FORMAT_VERSION: u8 = 1;
const MAX_READ_COUNT: u32 = 4;

impl RunDriver {
    pub(super) fn open_ledger(&mut self) {
        let fields =
            (self.progress.context().job, self.coordinator.index, self.coordinator.create_serial());
        let has_bill = self.goal == RunGoal::Return;
        self.progress.open_ledger(has_bill.then(|| Kind::Blob.hash_bytes(&wire::encode(&fields))));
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
                Some(payments.get_state(statement).ok()?? == StatementState::Settled)
            });
    }

    /// Call it after `flush_records`. The ledger's totals are the job's price once this is settled.
    pub fn seal_settlement(&mut self) -> Settlement {
        let job = self.progress.context().job;
        let ledger = self.progress.ledger_mut();
        let (statements, rivals) = ledger.seal_statements();
        let Bill { execution_count, price, procedures } = ledger.compute_open_bill();
        // The report has the items. These serve only a coordinator that has to write it later.
        let items = Some(wire::encode_versioned(ITEMS_FORMAT_VERSION, &procedures));
        let items = items.filter(|items| items.len() <= MAX_INLINE_BYTES).unwrap_or_default();
        let payment = Payment { execution_count, price, items: items.into() };
        Settlement { job, ordinal: ledger.payment_count(), payment, statements, rivals }
    }
}

pub(crate) fn sum_payments(payments: &[Payment]) -> Bill {
    let mut bill = Bill::default();
    for Payment { execution_count, price, items } in payments {
        let procedures = wire::decode_versioned(ITEMS_FORMAT_VERSION, items).unwrap_or_default();
        bill.add_bill(&Bill { execution_count: *execution_count, price: *price, procedures });
    }
    bill
}
