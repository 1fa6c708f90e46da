//! The provisional payments of earlier releases, and the refunds that make them final.
//!
//! Those releases charged a key whose claims were unreachable, and queued the payment for a `Refund`.
//! Nothing adds to a queue any more. This module replays their entries, and drains what they left.
//!
//! A refund is a row of its own. Rewriting the job's row would change what a replay reads.

use super::{CommandError, Transaction};
use crate::record::{Record, Records, Value, derive_provisional_key, derive_refund_key};
use crate::{Attachment, Control, ControlError, JobEntry, JobTotals, Payment, Rejection};
use hashfold_model::{JobId, TenantId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The counters of one tenant's queue of provisional payments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvisionalQueue {
    /// The last entry with a payment that had `is_inconclusive`.
    pub inconclusive_log_index: u64,
    pub added_count: u64,
    pub verified_count: u64,
}

impl ProvisionalQueue {
    pub fn count_pending(&self) -> u64 {
        self.added_count - self.verified_count
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvisionalPayment {
    pub job: JobId,
    /// The serial of the payment's statements.
    pub serial: u64,
    /// The keys to verify. Opaque to the control log.
    pub charges: Attachment,
}

/// Removes the first payment of a tenant's queue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refund {
    pub tenant: TenantId,
    pub queue_index: u64,
    pub job: JobId,
    /// The number of the job's earlier refunds.
    pub ordinal: u32,
    /// What was paid twice. It may be empty.
    pub amount: Payment,
}

fn subtract_refund(totals: &mut JobTotals, refund: &Payment) {
    totals.execution_count = totals.execution_count.saturating_sub(refund.execution_count);
    totals.price = totals.price.saturating_sub(refund.price);
}

impl<R: Records> Transaction<'_, R> {
    pub(super) fn enqueue_payment(
        &mut self,
        tenant: TenantId,
        payment: ProvisionalPayment,
        is_inconclusive: bool,
    ) -> Result<(), CommandError> {
        let queue = Arc::make_mut(&mut self.state.provisional_queues).entry(tenant).or_default();
        let index = queue.added_count;
        queue.added_count += 1;
        if is_inconclusive {
            queue.inconclusive_log_index = self.log_index;
        }
        let record = Record { log_index: self.log_index, value: Value::Provisional(payment) };
        Ok(self.records.put_record(derive_provisional_key(tenant, index), record)?)
    }

    pub(super) fn apply_refund(&mut self, refund: Refund) -> Result<(), CommandError> {
        let Refund { tenant, queue_index, job, ordinal, amount } = refund;
        let queue = self.state.get_provisional_queue(tenant);
        if queue.count_pending() == 0
            || queue.verified_count != queue_index
            || self.state.unfinished_jobs.contains_key(&job)
        {
            return Err(Rejection::StaleSettlement(job).into());
        }
        subtract_refund(&mut self.state.edit_tenant(tenant)?.totals, &amount);
        if self.format_version >= 6 {
            self.state.refunded_price += amount.price;
        }
        let queues = Arc::make_mut(&mut self.state.provisional_queues);
        queues.entry(tenant).or_default().verified_count += 1;
        let record = Record { log_index: self.log_index, value: Value::Payment(amount) };
        self.records.put_record(derive_refund_key(job, ordinal), record)?;
        self.state.table_index = self.log_index;
        Ok(())
    }
}

impl super::State {
    pub fn get_provisional_queue(&self, tenant: TenantId) -> ProvisionalQueue {
        self.provisional_queues.get(&tenant).copied().unwrap_or_default()
    }
}

impl Control {
    /// The price of all finished jobs. A refund does not lower it, unless an earlier release made it.
    pub fn sum_charged_credits(&self) -> u64 {
        let state = self.shared.state.borrow();
        let prices = state.tenants.iter().map(|tenant| tenant.totals.price);
        prices.fold(state.refunded_price, u64::saturating_add)
    }

    /// The last entry that changed which disks may hold a record.
    pub fn get_placement_log_index(&self) -> u64 {
        self.shared.state.borrow().placement_log_index
    }

    pub fn get_provisional_queue(&self, tenant: TenantId) -> ProvisionalQueue {
        self.shared.state.borrow().get_provisional_queue(tenant)
    }

    /// The queues that have a pending payment.
    pub fn list_provisional_queues(&self) -> Vec<(TenantId, ProvisionalQueue)> {
        let queues = self.shared.state.borrow().provisional_queues.clone();
        let pending = queues.iter().filter(|(_, queue)| queue.count_pending() > 0);
        pending.map(|(tenant, queue)| (*tenant, *queue)).collect()
    }

    pub fn read_provisional_payment(
        &self,
        tenant: TenantId,
        queue_index: u64,
    ) -> Result<Option<ProvisionalPayment>, ControlError> {
        let key = derive_provisional_key(tenant, queue_index);
        let record = self.shared.table.read_table(|table| table.get_record(key))?;
        Ok(record.and_then(|record| match record.value {
            Value::Provisional(payment) => Some(payment),
            _ => None,
        }))
    }

    /// One refund for each of the job's provisional payments that is verified, oldest first.
    pub fn list_refunds(&self, job: JobId) -> Result<Vec<Payment>, ControlError> {
        self.read_payment_rows(u64::MAX, |ordinal| derive_refund_key(job, ordinal))
    }

    /// Subtracts the refunds from the totals of a finished job. `log_index` is that of its `Finish`.
    pub(crate) fn apply_refunds(
        &self,
        entry: &mut JobEntry,
        log_index: u64,
    ) -> Result<(), ControlError> {
        // The table may be ahead of the state, which then lacks the job's own payment.
        let is_unaffected = {
            let state = self.shared.state.borrow();
            log_index <= state.position.index
                && state.get_provisional_queue(entry.spec.tenant).added_count == 0
        };
        let Some(end) = entry.end.as_mut().filter(|_| !is_unaffected) else { return Ok(()) };
        let refunds = self.list_refunds(entry.id)?;
        refunds.iter().for_each(|refund| subtract_refund(&mut end.totals, refund));
        Ok(())
    }
}
