//! Decides which of a tenant's jobs pays for a step that several have claimed.
//!
//! Of two jobs that claim one key, at least one reads the other's claim and names its statement as
//! a rival. If the rival settles first, this job is rejected. Otherwise this job voids the rival.
//! The loser reads the claims again, and finds the key paid.

use super::{CommandError, Transaction};
use crate::record::{Record, Records, Value, derive_statement_key};
use crate::{Control, ControlError, Rejection};
use hashfold_model::{JobId, StatementId, TenantId};
use serde::{Deserialize, Serialize};

/// A statement without a state is open. The first state is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StatementState {
    Settled,
    Void,
}

/// The claims that a job's price covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    pub job: JobId,
    pub statements: Vec<StatementId>,
    /// The statements of the tenant that claim one of the same keys, and were open.
    pub rivals: Vec<StatementId>,
}

impl<R: Records> Transaction<'_, R> {
    fn find_statement(
        &self,
        tenant: TenantId,
        statement: StatementId,
    ) -> Result<Option<StatementState>, CommandError> {
        if let Some(state) = self.statements.get(&(tenant, statement)) {
            return Ok(Some(*state));
        }
        Ok(match self.records.get_record(derive_statement_key(tenant, statement))? {
            Some(Record { log_index, value: Value::Statement(state) })
                if log_index < self.log_index =>
            {
                Some(state)
            }
            _ => None,
        })
    }

    /// Returns the job's tenant.
    pub(super) fn check_settlement(
        &self,
        settlement: &Settlement,
    ) -> Result<TenantId, CommandError> {
        let rejection = || Rejection::StaleSettlement(settlement.job).into();
        let entry = self.state.unfinished_jobs.get(&settlement.job).ok_or_else(rejection)?;
        let tenant = entry.spec.tenant;
        for statement in &settlement.statements {
            if self.find_statement(tenant, *statement)?.is_some() {
                return Err(rejection());
            }
        }
        for rival in &settlement.rivals {
            if self.find_statement(tenant, *rival)? == Some(StatementState::Settled) {
                return Err(rejection());
            }
        }
        Ok(tenant)
    }

    pub(super) fn settle_statements(&mut self, settlement: Settlement) -> Result<(), CommandError> {
        let tenant = self.check_settlement(&settlement)?;
        let settled = settlement.statements.into_iter().map(|id| (id, StatementState::Settled));
        let voided = settlement.rivals.into_iter().map(|id| (id, StatementState::Void));
        for (statement, state) in settled.chain(voided) {
            if self.find_statement(tenant, statement)?.is_none() {
                let record = Record { log_index: self.log_index, value: Value::Statement(state) };
                self.records.put_record(derive_statement_key(tenant, statement), record)?;
                self.state.table_index = self.log_index;
                self.statements.insert((tenant, statement), state);
            }
        }
        Ok(())
    }
}

impl Control {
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
