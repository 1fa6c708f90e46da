//! Decides which of a tenant's jobs pays for a step that several have claimed.
//!
//! Of two jobs that claim one key, at least one reads the other's claim and lists its statement as
//! conflicting. If that statement settles first, this job is rejected. Otherwise this job voids it.
//! The loser reads the claims again, and finds the key paid.
//!
//! A job pays before it publishes, since a large publication takes several entries and is free for
//! later jobs. The payment is recorded, so that the `Finish` of any coordinator includes it.

use super::{CommandError, Transaction};
use crate::record::{Record, Records, Value, derive_payment_key, derive_statement_key};
use crate::{Attachment, Control, ControlError, ProvisionalPayment, Rejection};
use bytes::Bytes;
use hashfold_model::{Hash, JobId, StatementId, TenantId};
use serde::{Deserialize, Serialize};

/// A statement without a state is open. The first state is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StatementState {
    /// `serial` orders the settlements of the cluster, and starts at 1.
    Settled {
        serial: u64,
    },
    Void,
}

/// The part of a job's bill that one settlement covers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    pub execution_count: u64,
    pub price: u64,
    /// Opaque to the control log.
    pub items: Bytes,
    /// Only a payment of an earlier release has it. A [`crate::Refund`] follows.
    pub is_provisional: bool,
}

/// Why no other job pays for a settlement's keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verification {
    /// [`Control::get_placement_log_index`] before the job's first claim. The settlement is rejected
    /// if that has changed, since two jobs may then have missed each other's claims. `None` if the
    /// job has repeated the claims whose holders changed.
    pub baseline_log_index: Option<u64>,
    /// Only earlier releases set it, to [`ProvisionalPayment::charges`].
    pub provisional_charges: Option<Attachment>,
    /// Only earlier releases set it, to reject the tenant's concurrent settlements.
    pub is_inconclusive: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    pub job: JobId,
    /// The number of the job's earlier payments.
    pub ordinal: u32,
    pub payment: Payment,
    pub statements: Vec<StatementId>,
    /// The statements of the tenant that claim one of the same keys, and were open.
    pub conflicting_claims: Vec<StatementId>,
    pub verification: Verification,
}

impl Settlement {
    /// Confirms that `job` has exactly `payment_count` payments.
    pub fn create_guard(job: JobId, payment_count: u32) -> Self {
        let (payment, statements, conflicting_claims, verification) = Default::default();
        Self { job, ordinal: payment_count, payment, statements, conflicting_claims, verification }
    }

    /// The guard for the state after this settlement.
    pub fn create_next_guard(&self) -> Self {
        Self::create_guard(self.job, self.ordinal + u32::from(!self.statements.is_empty()))
    }
}

impl<R: Records> Transaction<'_, R> {
    fn find_settlement_record(&self, key: Hash) -> Result<Option<Value>, CommandError> {
        if let Some(value) = self.settlement_records.get(&key) {
            return Ok(Some(value.clone()));
        }
        let record = self.records.get_record(key)?;
        Ok(record.filter(|record| record.log_index < self.log_index).map(|record| record.value))
    }

    pub(super) fn settle_statements(&mut self, settlement: Settlement) -> Result<(), CommandError> {
        let Settlement { job, ordinal, mut payment, statements, conflicting_claims, verification } =
            settlement;
        let rejection = || Rejection::StaleSettlement(job).into();
        let tenant = self.state.unfinished_jobs.get(&job).ok_or_else(rejection)?.spec.tenant;
        let serial = self.state.settlement_count + 1;
        let [settled, void] =
            [StatementState::Settled { serial }, StatementState::Void].map(Value::Statement);
        payment.is_provisional = verification.provisional_charges.is_some();
        let mut writes = vec![(derive_payment_key(job, ordinal), Value::Payment(payment))];
        writes.extend(
            statements.iter().map(|id| (derive_statement_key(tenant, *id), settled.clone())),
        );
        for (key, _) in &writes {
            if self.find_settlement_record(*key)?.is_some() {
                return Err(rejection());
            }
        }
        if statements.is_empty() {
            return Ok(());
        }
        let mut min_log_index = self.state.placement_log_index;
        if self.format_version < 6 {
            let queue = self.state.get_provisional_queue(tenant);
            min_log_index = min_log_index.max(queue.inconclusive_log_index);
        }
        if verification.baseline_log_index.is_some_and(|index| index < min_log_index) {
            return Err(rejection());
        }
        for key in conflicting_claims.into_iter().map(|id| derive_statement_key(tenant, id)) {
            match self.find_settlement_record(key)? {
                None => writes.push((key, void.clone())),
                Some(state) if state == void => {}
                Some(_) => return Err(rejection()),
            }
        }
        for (key, value) in writes {
            self.records
                .put_record(key, Record { log_index: self.log_index, value: value.clone() })?;
            self.settlement_records.insert(key, value);
        }
        if let Some(charges) = verification.provisional_charges {
            let payment = ProvisionalPayment { job, serial, charges };
            self.enqueue_payment(tenant, payment, verification.is_inconclusive)?;
        }
        (self.state.settlement_count, self.state.table_index) = (serial, self.log_index);
        Ok(())
    }
}

impl Control {
    /// The payments of `job` that this node has applied, oldest first.
    pub fn list_payments(&self, job: JobId) -> Result<Vec<Payment>, ControlError> {
        self.list_payments_through(job, u64::MAX)
    }

    /// Like [`Self::list_payments`], without those of entries after `last_log_index`.
    pub fn list_payments_through(
        &self,
        job: JobId,
        last_log_index: u64,
    ) -> Result<Vec<Payment>, ControlError> {
        self.read_payment_rows(last_log_index, |ordinal| derive_payment_key(job, ordinal))
    }

    pub(super) fn read_payment_rows(
        &self,
        last_log_index: u64,
        derive_key: impl Fn(u32) -> Hash,
    ) -> Result<Vec<Payment>, ControlError> {
        let mut payments = Vec::new();
        loop {
            let key = derive_key(payments.len() as u32);
            match self.shared.table.read_table(|table| table.get_record(key))? {
                Some(Record { value: Value::Payment(payment), log_index })
                    if log_index <= last_log_index =>
                {
                    payments.push(payment)
                }
                _ => return Ok(payments),
            }
        }
    }

    /// `None` if the statement is open as far as this node knows.
    pub fn get_statement_state(
        &self,
        tenant: TenantId,
        statement: StatementId,
    ) -> Result<Option<StatementState>, ControlError> {
        if statement == StatementId::PAID {
            return Ok(Some(StatementState::Settled { serial: 0 }));
        }
        let key = derive_statement_key(tenant, statement);
        let record = self.shared.table.read_table(|table| table.get_record(key))?;
        Ok(record.and_then(|record| match record.value {
            Value::Statement(state) => Some(state),
            _ => None,
        }))
    }
}
