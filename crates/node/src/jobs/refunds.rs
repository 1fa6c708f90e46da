//! The upgrade from a release with provisional prices. Each payment that was still provisional gets
//! a refund of the keys that were paid for before, or whose claims are unreachable or lost.

use super::Jobs;
use crate::billing::{KeyList, Payments, encode_payment};
use crate::types::JobError;
use futures::{StreamExt, stream};
use hashfold_control::{Attachment, Command, Payment, ProvisionalPayment, Refund};
use hashfold_model::{
    Hash, JobId, Map, PricedExecution, Set, StatementId, StepRecord, TenantId, wire,
};
use hashfold_scheduler::Bill;
use std::time::Duration;

const CHARGES_FORMAT_VERSION: u8 = 1;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_BATCH_PAYMENT_COUNT: u64 = 256;
const CONCURRENT_PAYMENT_COUNT: usize = 8;

/// The contents of [`ProvisionalPayment::charges`].
type ProvisionalCharges = (StatementId, Vec<(Hash, PricedExecution)>);

impl Jobs {
    /// The leader works through each tenant's queue in order. Returns once all are empty.
    pub(super) async fn refund_provisional_payments(self) {
        self.control.wait_until_ready().await;
        while let queues = self.control.list_provisional_queues()
            && !queues.is_empty()
        {
            let is_leader = self.control.get_status().leader == Some(self.index);
            for (tenant, _) in queues.into_iter().filter(|_| is_leader) {
                if let Err(error) = self.refund_queue(tenant).await {
                    tracing::debug!(?tenant, %error, "cannot refund a provisional payment yet");
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn refund_queue(&self, tenant: TenantId) -> Result<(), JobError> {
        let queue = self.control.get_provisional_queue(tenant);
        let end_index = queue.added_count.min(queue.verified_count + MAX_BATCH_PAYMENT_COUNT);
        let refunds = stream::iter(queue.verified_count..end_index)
            .map(|queue_index| self.compute_refund(tenant, queue_index));
        let mut refunds = refunds.buffered(CONCURRENT_PAYMENT_COUNT);
        let (mut commands, mut stored_hashes, mut outcome) = (Vec::new(), Vec::new(), Ok(()));
        let mut refund_counts: Map<JobId, u32> = Map::default();
        while let Some(result) = refunds.next().await {
            let (ProvisionalPayment { job, charges, .. }, amount) = match result {
                Ok(verified) => verified,
                Err(error) => {
                    outcome = Err(error);
                    break;
                }
            };
            let batch_count = refund_counts.entry(job).or_default();
            let ordinal = self.control.list_refunds(job)?.len() as u32 + *batch_count;
            *batch_count += 1;
            let queue_index = queue.verified_count + commands.len() as u64;
            commands.push(Command::Refund(Refund { tenant, queue_index, job, ordinal, amount }));
            if let Attachment::Stored(handle) = charges {
                stored_hashes.push(handle.hash);
            }
        }
        drop(refunds);
        if !commands.is_empty() {
            self.control.propose(Command::Batch(commands)).await?;
        }
        for hash in stored_hashes {
            let retention = self.retention.clone();
            self.tasks.spawn(async move { retention.discard_description(tenant, hash).await });
        }
        outcome
    }

    /// Returns the payment with the amount to refund.
    async fn compute_refund(
        &self,
        tenant: TenantId,
        queue_index: u64,
    ) -> Result<(ProvisionalPayment, Payment), JobError> {
        let create_error = |reason: &str| {
            JobError::Unavailable(format!("provisional payment {queue_index}: {reason}"))
        };
        let payment = self.control.read_provisional_payment(tenant, queue_index)?;
        let payment = payment.ok_or_else(|| create_error("it is not applied yet"))?;
        if self.control.get_job(payment.job)?.is_none_or(|entry| entry.end.is_none()) {
            return Err(create_error("its job has not ended"));
        }
        let bytes = match self.storage.load_attachment(&payment.charges).await {
            Err(_) if self.storage.is_attachment_lost(payment.job, &payment.charges).await => {
                // Any of its keys may have been paid for before.
                let mut payments = self.control.list_payments(payment.job)?;
                payments.retain(|payment| payment.is_provisional);
                let read_payment = |index| self.control.read_provisional_payment(tenant, index);
                let earlier = (0..queue_index).map(read_payment).collect::<Result<Vec<_>, _>>()?;
                let ordinal =
                    earlier.iter().flatten().filter(|other| other.job == payment.job).count();
                return Ok((payment, payments.into_iter().nth(ordinal).unwrap_or_default()));
            }
            result => result?,
        };
        let (_, executions): ProvisionalCharges =
            wire::decode_versioned(CHARGES_FORMAT_VERSION, &bytes)
                .map_err(|error| create_error(&error.to_string()))?;

        let billing = &self.coordinator.billing;
        let keys: Vec<Hash> = executions.iter().map(|(key, _)| *key).collect();
        let mut records = vec![StepRecord::default(); keys.len()];
        let indexes = billing
            .complete_records(&keys, &mut records, (0..keys.len()).collect(), |_| false)
            .await;
        let mut unknown_keys: Set<Hash> = indexes.into_iter().map(|index| keys[index]).collect();
        if let Some(losses) = billing.wait_for_losses().await {
            unknown_keys.extend(keys.iter().filter(|key| losses.is_lost(key.get_prefix())));
        }
        let (mut payments, mut refund) = (Payments::new(self, tenant), Bill::default());
        for ((key, execution), record) in executions.into_iter().zip(records) {
            if unknown_keys.contains(&key) || payments.is_paid_before(&record, &payment)? {
                refund.add_execution(execution);
            }
        }
        Ok((payment, encode_payment(refund, KeyList::Absent)))
    }
}
