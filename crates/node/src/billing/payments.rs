//! Reads a tenant's payments from the control log, and decides whose memo hit a record is.

use super::{Billing, KeyList};
use crate::services::Services;
use hashfold_control::{ControlError, Payment, ProvisionalPayment, StatementState};
use hashfold_model::{Claim, JobId, Map, StatementId, StepRecord, TenantId, wire};
use hashfold_scheduler::{Bill, PaymentStatus};

/// Version 1 had no waived totals and no key list.
const ITEMS_FORMAT_VERSION: u8 = 2;
/// About 1 MiB. The items of a larger payment are only in the report.
const MAX_ITEM_COUNT: usize = 32_768;

/// What a step record is to one tenant.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ownership {
    /// A free memo hit.
    Paid,
    /// A memo hit that is charged. A job of the tenant computed it, and has not paid.
    Unpaid,
    /// Only other tenants have computed it. The tenant's jobs must run as if it did not exist.
    Foreign,
}

/// One tenant's payments, as this node's control log has them. It caches, so it is short-lived.
pub(crate) struct Payments<'a> {
    services: &'a Services,
    tenant: TenantId,
    statements: Map<StatementId, Option<StatementState>>,
    has_paid: Map<JobId, bool>,
}

impl<'a> Payments<'a> {
    pub fn new(services: &'a Services, tenant: TenantId) -> Self {
        Self { services, tenant, statements: Map::default(), has_paid: Map::default() }
    }

    /// Every lookup on behalf of a tenant decides here. After a storage error a paid record counts
    /// as unpaid, which is safe: the claim that follows finds the payment.
    pub fn get_ownership(&mut self, record: &StepRecord) -> Ownership {
        if self.get_status(record) == Ok(PaymentStatus::Paid) {
            Ownership::Paid
        } else if record.claims.iter().any(|claim| claim.tenant == self.tenant) {
            Ownership::Unpaid
        } else {
            Ownership::Foreign
        }
    }

    pub fn is_paid(&mut self, record: &StepRecord) -> bool {
        self.get_ownership(record) == Ownership::Paid
    }

    pub fn get_state(&mut self, id: StatementId) -> Result<Option<StatementState>, ControlError> {
        if let Some(state) = self.statements.get(&id) {
            return Ok(*state);
        }
        let state = self.services.control.get_statement_state(self.tenant, id)?;
        self.statements.insert(id, state);
        Ok(state)
    }

    /// Assumes that `record` has all claims of its key.
    pub(super) fn get_status(
        &mut self,
        record: &StepRecord,
    ) -> Result<PaymentStatus, ControlError> {
        let mut conflicting_claims = Vec::new();
        for claim in iterate_claims(record, self.tenant) {
            match self.get_state(claim.statement)? {
                Some(StatementState::Settled { .. }) => return Ok(PaymentStatus::Paid),
                Some(StatementState::Void) => {}
                None => conflicting_claims.push(claim.statement),
            }
        }
        Ok(match self.has_version_1_payer(record, None)? {
            true => PaymentStatus::Paid,
            false => PaymentStatus::Unpaid { conflicting_claims },
        })
    }

    /// A job that was running at the upgrade claims its steps like any other.
    fn has_version_1_payer(
        &mut self,
        record: &StepRecord,
        excluded_job: Option<JobId>,
    ) -> Result<bool, ControlError> {
        let (mut is_paid, tenant) = (false, self.tenant);
        for job in record.version_1_payers.iter().filter(|job| Some(**job) != excluded_job) {
            if !self.has_paid.contains_key(job) {
                let entry = self.services.control.get_job(*job)?;
                self.has_paid.insert(
                    *job,
                    entry.is_some_and(|e| e.spec.tenant == tenant && e.end.is_some()),
                );
            }
            is_paid |= self.has_paid[job];
        }
        Ok(is_paid)
    }

    /// Whether a claim in `record` was settled before `payment`.
    pub fn is_paid_before(
        &mut self,
        record: &StepRecord,
        payment: &ProvisionalPayment,
    ) -> Result<bool, ControlError> {
        let tenant = self.tenant;
        for claim in iterate_claims(record, tenant) {
            if let Some(StatementState::Settled { serial }) = self.get_state(claim.statement)?
                && serial < payment.serial
            {
                return Ok(true);
            }
        }
        self.has_version_1_payer(record, Some(payment.job))
    }
}

/// The tenant's claims, without its markers.
pub(super) fn iterate_claims(
    record: &StepRecord,
    tenant: TenantId,
) -> impl Iterator<Item = &Claim> {
    record.claims.iter().filter(move |claim| claim.tenant == tenant && !claim.statement.is_marker())
}

impl Billing {
    /// `key_prefixes` are those of the keys that `bill` charges.
    pub(crate) async fn create_payment(
        &self,
        owner: (TenantId, JobId),
        bill: Bill,
        key_prefixes: Vec<u64>,
    ) -> Payment {
        debug_assert!(key_prefixes.len() as u64 >= bill.execution_count);
        encode_payment(bill, self.store_key_list(owner, key_prefixes).await)
    }
}

pub(crate) fn encode_payment(bill: Bill, key_list: KeyList) -> Payment {
    let Bill { execution_count, price, waived, mut procedures } = bill;
    if procedures.len() > MAX_ITEM_COUNT {
        procedures.clear();
    }
    let items =
        wire::encode_versioned(ITEMS_FORMAT_VERSION, &(procedures, waived, key_list)).into();
    Payment { execution_count, price, items, is_provisional: false }
}

pub(super) fn decode_payment(payment: &Payment) -> (Bill, KeyList) {
    let &Payment { execution_count, price, ref items, .. } = payment;
    let decoded = match items.split_first() {
        Some((1, body)) => {
            wire::decode(body).map(|procedures| (procedures, Default::default(), KeyList::Absent))
        }
        _ => wire::decode_versioned(ITEMS_FORMAT_VERSION, items),
    };
    let (procedures, waived, key_list) = decoded.unwrap_or_default();
    (Bill { execution_count, price, waived, procedures }, key_list)
}

/// The bill that `payments` add up to.
pub fn sum_payments(payments: &[Payment]) -> Bill {
    let mut bill = Bill::default();
    payments.iter().for_each(|payment| bill.add_bill(&decode_payment(payment).0));
    bill
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_of_format_version_1_are_decoded() {
        let items = vec![1, 1, 7, 2, 30, 40, 50, 2].into();
        let bill = sum_payments(&[Payment { items, ..Payment::default() }]);
        assert_eq!((bill.procedures[&7].execution_count, bill.procedures[&7].fuel), (2, 30));
        assert_eq!(
            sum_payments(&[encode_payment(bill.clone(), KeyList::Absent)]).procedures,
            bill.procedures
        );
    }
}
