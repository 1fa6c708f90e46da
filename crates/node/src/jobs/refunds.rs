//! Verifies provisional payments once their keys' claims can be read, and refunds what was paid twice.

use super::Jobs;
use crate::billing::{Payments, ProvisionalCharges, create_claim_record, create_payment};
use crate::types::JobError;
use futures::{StreamExt, stream};
use hashfold_control::{Attachment, Command, Payment, ProvisionalPayment, Refund};
use hashfold_model::{Hash, JobId, Map, TenantId};
use hashfold_replication::StrayWrite;
use hashfold_scheduler::Bill;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_BATCH_PAYMENT_COUNT: u64 = 256;
const CONCURRENT_PAYMENT_COUNT: usize = 8;

enum Obstacle {
    /// The claims of this key are unreachable.
    Key(Hash),
    Other(JobError),
}

impl<E: Into<JobError>> From<E> for Obstacle {
    fn from(error: E) -> Self {
        Self::Other(error.into())
    }
}

impl Jobs {
    /// The leader works through each tenant's queue in order.
    pub(super) async fn verify_provisional_payments(self) {
        // A large payment is searched again only once the key that stopped it is reachable.
        let mut blocking_keys: Map<TenantId, Hash> = Map::default();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if self.control.get_status().leader != Some(self.index) {
                continue;
            }
            for (tenant, _) in self.control.list_provisional_queues() {
                if let Some(key) = blocking_keys.get(&tenant)
                    && self.replication.search_step_record(*key, |_| false).await.is_err()
                {
                    continue;
                }
                blocking_keys.remove(&tenant);
                match self.verify_queue(tenant).await {
                    Ok(()) => {}
                    Err(Obstacle::Key(key)) => drop(blocking_keys.insert(tenant, key)),
                    Err(Obstacle::Other(error)) => {
                        tracing::debug!(?tenant, %error, "cannot verify a provisional payment yet")
                    }
                }
            }
        }
    }

    async fn verify_queue(&self, tenant: TenantId) -> Result<(), Obstacle> {
        let queue = self.control.get_provisional_queue(tenant);
        let end_index = queue.added_count.min(queue.verified_count + MAX_BATCH_PAYMENT_COUNT);
        let verifications = stream::iter(queue.verified_count..end_index)
            .map(|queue_index| self.verify_payment(tenant, queue_index));
        let mut verifications = verifications.buffered(CONCURRENT_PAYMENT_COUNT);
        let (mut commands, mut stored_hashes, mut outcome) = (Vec::new(), Vec::new(), Ok(()));
        let mut refund_counts: Map<JobId, u32> = Map::default();
        while let Some(result) = verifications.next().await {
            let (ProvisionalPayment { job, charges, .. }, amount) = match result {
                Ok(verified) => verified,
                Err(obstacle) => {
                    outcome = Err(obstacle);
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
        drop(verifications);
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
    async fn verify_payment(
        &self,
        tenant: TenantId,
        queue_index: u64,
    ) -> Result<(ProvisionalPayment, Payment), Obstacle> {
        let create_error = |reason: &str| {
            JobError::Unavailable(format!("provisional payment {queue_index}: {reason}"))
        };
        let payment = self.control.read_provisional_payment(tenant, queue_index)?;
        let payment = payment.ok_or_else(|| create_error("it is not applied yet"))?;
        if self.control.get_job(payment.job)?.is_none_or(|entry| entry.end.is_none()) {
            return Err(create_error("its job has not ended").into());
        }
        let bytes = match self.storage.load_attachment(&payment.charges).await {
            Err(_) if self.storage.is_attachment_lost(payment.job, &payment.charges).await => {
                tracing::error!(job = %payment.job, "the keys of a provisional payment are lost");
                return Ok((payment, Payment::default()));
            }
            result => result?,
        };
        let ProvisionalCharges { statement, executions } =
            ProvisionalCharges::decode(&bytes).map_err(|error| create_error(&error.to_string()))?;

        let keys: Vec<Hash> = executions.iter().map(|(key, _)| *key).collect();
        let searched_view = self.get_view();
        let results = self.replication.search_step_records(&keys).await;
        let (mut payments, mut refund) = (Payments::new(self, tenant), Bill::default());
        for ((key, execution), (record, conclusion)) in executions.into_iter().zip(results) {
            match payments.is_paid_before(&record.unwrap_or_default(), &payment)? {
                true => refund.add_execution(execution),
                false => conclusion.map_err(|_| Obstacle::Key(key))?,
            }
        }
        // Later jobs ask only the usual holders, which the payment's own claims may have missed.
        let claims = keys.iter().map(|key| (*key, create_claim_record(tenant, statement)));
        if self.replication.write_step_records(claims.collect()).await.is_err()
            || self.replication.find_recent_stray_write() == Some(StrayWrite::Unannounced)
            || !self.replication.is_view_current(&searched_view).await
        {
            return Err(create_error("the holders of its keys are changing").into());
        }
        Ok((payment, create_payment(refund)))
    }
}
