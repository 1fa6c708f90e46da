//! Decides which of a tenant's jobs pays for a step that several have claimed.
//!
//! Of two jobs that claim one key, at least one reads the other's claim and names its statement as
//! a rival. If the rival settles first, this job is rejected. Otherwise this job voids the rival.
//! The loser reads the claims again, and finds the key paid.
//!
//! A job pays before it publishes, since a large publication takes several entries and is free for
//! later jobs. The payment is recorded, so that the `Finish` of any coordinator includes it.

use super::{CommandError, Transaction};
use crate::record::{Record, Records, Value, derive_payment_key, derive_statement_key};
use crate::{Control, ControlError, Rejection};
use bytes::Bytes;
use hashfold_model::{Hash, JobId, StatementId, TenantId};
use serde::{Deserialize, Serialize};

/// A statement without a state is open. The first state is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StatementState {
    Settled,
    Void,
}

/// The part of a job's bill that one settlement covers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    pub execution_count: u64,
    pub price: u64,
    /// Opaque to the control log.
    pub items: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    pub job: JobId,
    /// The number of the job's earlier payments.
    pub ordinal: u32,
    pub payment: Payment,
    pub statements: Vec<StatementId>,
    /// The statements of the tenant that claim one of the same keys, and were open.
    pub rivals: Vec<StatementId>,
}

impl Settlement {
    /// Confirms that `job` has exactly `payment_count` payments.
    pub fn create_guard(job: JobId, payment_count: u32) -> Self {
        let (payment, statements, rivals) = Default::default();
        Self { job, ordinal: payment_count, payment, statements, rivals }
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
        let Settlement { job, ordinal, payment, statements, rivals } = settlement;
        let rejection = || Rejection::StaleSettlement(job).into();
        let tenant = self.state.unfinished_jobs.get(&job).ok_or_else(rejection)?.spec.tenant;
        let [settled, void] = [StatementState::Settled, StatementState::Void].map(Value::Statement);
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
        for key in rivals.into_iter().map(|rival| derive_statement_key(tenant, rival)) {
            match self.find_settlement_record(key)? {
                None => writes.push((key, void.clone())),
                Some(state) if state == settled => return Err(rejection()),
                Some(_) => {}
            }
        }
        for (key, value) in writes {
            self.records
                .put_record(key, Record { log_index: self.log_index, value: value.clone() })?;
            self.settlement_records.insert(key, value);
        }
        self.state.table_index = self.log_index;
        Ok(())
    }
}

impl Control {
    /// The payments of `job` that this node has applied, oldest first.
    pub fn list_payments(&self, job: JobId) -> Result<Vec<Payment>, ControlError> {
        let mut payments = Vec::new();
        loop {
            let key = derive_payment_key(job, payments.len() as u32);
            match self.shared.table.read_table(|table| table.get_record(key))? {
                Some(Record { value: Value::Payment(payment), .. }) => payments.push(payment),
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
            return Ok(Some(StatementState::Settled));
        }
        let key = derive_statement_key(tenant, statement);
        let record = self.shared.table.read_table(|table| table.get_record(key))?;
        Ok(record.and_then(|record| match record.value {
            Value::Statement(state) => Some(state),
            _ => None,
        }))
    }
}
