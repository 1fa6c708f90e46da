//! Feeds a job's ledger, and prepares the settlement that its `Finish` needs.

use super::Coordinator;
use super::driver::{Event, RunDriver, RunGoal};
use super::records::BATCH_SIZE;
use crate::billing::{Payments, sum_payments};
use crate::types::JobError;
use hashfold_control::{Settlement, StatementState, Verification};
use hashfold_model::{ClusterView, Hash, Kind, wire};
use hashfold_scheduler::{Bill, PaymentStatus};
use std::{sync::Arc, time::Duration};

const MAX_READ_COUNT: u32 = 4;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The placement of records in which a job has compared its claims with those of other jobs.
pub(super) struct ClaimBaseline {
    placement_log_index: u64,
    view: Arc<ClusterView>,
    /// A read barrier has followed the claims, so no later change of the placement concerns them.
    is_confirmed: bool,
}

impl ClaimBaseline {
    pub fn new(coordinator: &Coordinator) -> Self {
        let placement_log_index = coordinator.control.get_placement_log_index();
        Self { placement_log_index, view: coordinator.get_view(), is_confirmed: false }
    }
}

fn has_equal_holders(views: [&ClusterView; 2], key: &Hash) -> bool {
    let [first, second] = views.map(|view| {
        let get_disk = |node| (node, view.find_member(node).map(|member| member.incarnation));
        view.select_holders(key.get_prefix()).into_iter().map(get_disk)
    });
    first.eq(second)
}

impl RunDriver {
    pub(super) fn open_ledger(&mut self) {
        let fields =
            (self.progress.context().job, self.coordinator.index, self.coordinator.create_serial());
        let has_bill = self.goal == RunGoal::Return;
        let seed = has_bill.then(|| Kind::Blob.hash_bytes(&wire::encode(&fields)));
        self.progress.open_ledger(seed);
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
        let max_record_count = self.coordinator.record_memory.max_record_count;
        let max_key_count = BATCH_SIZE.max(max_record_count / MAX_READ_COUNT as usize);
        while self.records.pending_read_count < MAX_READ_COUNT {
            let keys = self.progress.ledger_mut().take_reads(max_key_count);
            if keys.is_empty() {
                return;
            }
            self.records.pending_read_count += 1;
            let (coordinator, context) = (self.coordinator.clone(), self.progress.context());
            // A replica that lacks a payment would stop the job before its budget is spent.
            let (tenant, is_exact) = (context.tenant, context.budget.is_some());
            self.spawn_event(async move {
                let _memory = coordinator.record_memory.reserve_records(keys.len()).await;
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

    /// After a change of the members, a concurrent job may have claimed a key on other nodes than
    /// this job did. Call it once every claim is acknowledged.
    pub(super) async fn repeat_moved_claims(&mut self) {
        let (control, baseline) = (&self.coordinator.control, &mut self.claim_baseline);
        if control.get_placement_log_index() == baseline.placement_log_index {
            return;
        }
        while control.wait_for_read_barrier().await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        let view = self.coordinator.get_view();
        let has_moved = |key: &Hash| !has_equal_holders([&baseline.view, &view], key);
        let step_count = self.progress.graph().step_count();
        let ledger = self.progress.ledger_mut();
        self.coordinator.run_in_place(step_count, || ledger.repeat_moved_claims(has_moved));
        (baseline.view, baseline.is_confirmed) = (view, true);
    }

    /// Waives the charged keys for which a payment may have been lost with all its replicas.
    pub(super) async fn waive_lost_claims(&mut self) {
        let (billing, progress) = (&self.coordinator.billing, &self.progress);
        let Some(losses) = billing.wait_for_losses().await else { return };
        let charges = self.coordinator.run_in_place(progress.graph().step_count(), || {
            let charges = progress.ledger().iterate_executions();
            charges.filter(|(key, _)| losses.is_lost(key.get_prefix())).collect()
        });
        let keys = billing.list_lost_claims(progress.context().tenant, &losses, charges).await;
        let statuses = keys.into_iter().map(|key| (key, PaymentStatus::Unknown));
        self.progress.ledger_mut().handle_statuses(statuses.collect());
    }

    /// The open bill, and the prefixes of its keys.
    fn compute_payment_bill(&self) -> (Bill, Vec<u64>) {
        let ledger = self.progress.ledger();
        self.coordinator.run_in_place(self.progress.graph().step_count(), || {
            let key_prefixes = ledger.iterate_executions().map(|(key, _)| key.get_prefix());
            (ledger.compute_open_bill(), key_prefixes.collect())
        })
    }

    /// The earliest placement in which unconfirmed claims were compared, in any sealed partition.
    pub(super) fn find_baseline_log_index(&self) -> Option<u64> {
        let ClaimBaseline { placement_log_index, is_confirmed, .. } = self.claim_baseline;
        let own_index = (!is_confirmed).then_some(placement_log_index);
        own_index.into_iter().chain(self.find_sealed_baseline()).min()
    }

    /// Call it after `flush_records` and `seal_partitions`.
    /// The ledger's totals are the job's price once this is settled.
    /// The future stores the payment's key list.
    pub fn seal_settlement(
        &mut self,
    ) -> Result<impl Future<Output = Settlement> + use<>, JobError> {
        let (tenant, job) = (self.progress.context().tenant, self.progress.context().job);
        assert!(self.records.is_empty(), "I4: job {job} would end with unacknowledged records");
        let ledger = self.progress.ledger_mut();
        if ledger.is_overdrawn() {
            return Err(JobError::Unavailable("an earlier run has spent the budget".into()));
        }
        let (ordinal, own_statements) = (ledger.payment_count(), ledger.seal_statements());
        let ((statements, conflicting_claims), (bill, key_prefixes)) =
            match self.progress.find_job_seal().cloned() {
                Some(seal) => {
                    ((seal.statements, seal.conflicting_claims), (seal.bill, seal.key_prefixes))
                }
                None => (own_statements, self.compute_payment_bill()),
            };
        let (billing, baseline_log_index) =
            (self.coordinator.billing.clone(), self.find_baseline_log_index());
        let verification = Verification { baseline_log_index, ..Verification::default() };
        Ok(async move {
            let payment = billing.create_payment((tenant, job), bill, key_prefixes).await;
            Settlement { job, ordinal, payment, statements, conflicting_claims, verification }
        })
    }
}
