//! Feeds a job's [`Ledger`], and prepares the settlement that its `Finish` needs.

use super::driver::{Event, RunDriver, RunGoal};
use crate::billing::Payments;
use hashfold_control::{Settlement, StatementState};
use hashfold_model::{Kind, wire};
use hashfold_scheduler::Ledger;

const MAX_READ_COUNT: u32 = 4;

impl RunDriver {
    pub(super) fn open_ledger(&mut self) {
        let context = self.progress.context();
        let fields = (context.job, self.node.index, self.node.runs.create_serial());
        let seed = Kind::Blob.hash_bytes(&wire::encode(&fields));
        *self.progress.ledger_mut() = Ledger::new(context.budget, seed);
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
            let (node, context) = (self.node.clone(), self.progress.context());
            // A replica that lacks a payment would stop the job before its budget is spent.
            let (tenant, is_exact) = (context.tenant, context.budget.is_some());
            self.spawn_event(async move {
                Event::CostsRead(node.read_costs(tenant, keys, is_exact).await)
            });
        }
    }

    /// Repeats the claims that a concurrent job may have paid for since they were made.
    pub(super) fn renew_statements(&mut self) {
        let mut payments = Payments::new(&self.node, self.progress.context().tenant);
        // After an error the control log rejects the settlement, and this is called again.
        let mut get_state = |statement| payments.get_state(statement).ok().flatten();
        self.progress.ledger_mut().renew_statements(|statement, rivals| {
            get_state(statement).is_some()
                || rivals.iter().any(|rival| get_state(*rival) == Some(StatementState::Settled))
        });
    }

    /// Call it after `flush_records`. The ledger's totals are the price of this settlement.
    pub fn seal_settlement(&mut self) -> Settlement {
        let (statements, rivals) = self.progress.ledger_mut().seal_statements();
        Settlement { job: self.progress.context().job, statements, rivals }
    }
}
