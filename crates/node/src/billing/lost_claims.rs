//! Tells a new key from one whose payment was lost with all three replicas.
//!
//! Both have no claim, in a range of the ring that was once lost. But only the second is in the
//! [`KeyList`] of a payment before the loss. A tenant's key summary replaces all lists up to some entry.

use super::key_lists::{KeyList, compute_fingerprint, expand_fingerprint};
use super::payments::decode_payment;
use super::{Billing, RETRY_DELAY};
use crate::logging::LogError;
use crate::maintenance::Losses;
use crate::types::JobError;
use futures::{StreamExt, stream};
use hashfold_control::SummarySource;
use hashfold_model::{Hash, HashRange, JobId, Map, PricedExecution, Set, TenantId, wire};
use hashfold_scheduler::Bill;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

const JOB_BATCH_SIZE: u64 = 256;
const CONCURRENT_READ_COUNT: usize = 32;
/// A job must end although lists are unreachable. Each list that is read restarts the timeout.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct PaymentIndexes(
    parking_lot::Mutex<Map<TenantId, Arc<tokio::sync::Mutex<PaymentIndex>>>>,
);

/// A superset of the keys in `lost_ranges` that a tenant has paid for through `loss_log_index`.
#[derive(Default)]
struct PaymentIndex {
    loss_log_index: u64,
    lost_ranges: Vec<HashRange>,
    /// `fingerprints` has a summary of the payments through this entry.
    summary_log_index: u64,
    listed_job_count: u64,
    /// By job and ordinal. Each may include any key of its procedures.
    unread_payments: BTreeMap<(JobId, usize), (Bill, KeyList)>,
    fingerprints: Set<u64>,
    /// Some of `fingerprints` come from stored lists that no summary replaces.
    is_unsaved: bool,
}

/// Selects those of `fingerprints` that may be of a key in the sorted `ranges`.
fn select_fingerprints(ranges: &[HashRange], fingerprints: Vec<u64>) -> impl Iterator<Item = u64> {
    fingerprints.into_iter().filter(|fingerprint| {
        let offset = ranges.partition_point(|(_, last)| compute_fingerprint(*last) < *fingerprint);
        ranges.get(offset).is_some_and(|(first, _)| compute_fingerprint(*first) <= *fingerprint)
    })
}

impl PaymentIndex {
    fn list_matches(&self, charges: Vec<(Hash, PricedExecution)>) -> Vec<Hash> {
        let mut bills = self.unread_payments.values().map(|(bill, _)| bill);
        let procedures = Set::from_iter(bills.clone().flat_map(|bill| bill.procedures.keys()));
        // A payment with too many procedures lists none.
        let has_unlisted_procedures = bills.any(|bill| bill.procedures.is_empty());
        let matches = charges.into_iter().filter(|(key, execution)| {
            has_unlisted_procedures
                || procedures.contains(&execution.procedure_prefix)
                || self.fingerprints.contains(&compute_fingerprint(key.get_prefix()))
        });
        matches.map(|(key, _)| key).collect()
    }
}

impl Billing {
    /// `None` if no record can have been lost.
    pub(crate) async fn wait_for_losses(&self) -> Option<Arc<Losses>> {
        loop {
            if let Some(losses) = self.storage.maintenance.find_losses() {
                return losses.has_any().then_some(losses);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// The keys of `charges`, which are in lost ranges, that `tenant` may have paid for before the loss.
    pub(crate) async fn list_lost_claims(
        &self,
        tenant: TenantId,
        losses: &Losses,
        charges: Vec<(Hash, PricedExecution)>,
    ) -> Vec<Hash> {
        if charges.is_empty() {
            return Vec::new();
        }
        let index = self.payment_indexes.0.lock().entry(tenant).or_default().clone();
        let deadline = Instant::now() + READ_TIMEOUT;
        let index = &mut *index.lock().await;
        let (loss_log_index, lost_ranges) =
            (losses.get_loss_log_index(), losses.list_lost_ranges());
        if index.loss_log_index < loss_log_index || index.lost_ranges != lost_ranges {
            *index = PaymentIndex { loss_log_index, lost_ranges, ..Default::default() };
        }
        // An unreachable summary must leave time for the lists that it replaces.
        let start_time = Instant::now();
        self.read_key_summary(tenant, index, losses, deadline).await;
        let deadline = deadline + start_time.elapsed();
        while let Err(error) = self.list_earlier_payments(tenant, index).await {
            tracing::warn!(%error, "cannot read the payments before a loss");
            tokio::time::sleep(RETRY_DELAY).await;
        }
        self.read_key_lists(index, losses, deadline).await;
        if index.unread_payments.is_empty() && std::mem::take(&mut index.is_unsaved) {
            let ranges = index.lost_ranges.iter().copied().collect();
            let scope = (SummarySource::KeyLists, index.loss_log_index, ranges);
            let prefixes = index.fingerprints.iter().copied().map(expand_fingerprint).collect();
            let billing = self.clone();
            self.tasks.spawn(async move {
                let result = billing.save_key_summary(tenant, scope, prefixes).await;
                result.log_error("save a summary of key lists");
            });
        }
        index.list_matches(charges)
    }

    /// Adds the first readable summary that covers the lost ranges, unless `index` is complete.
    async fn read_key_summary(
        &self,
        tenant: TenantId,
        index: &mut PaymentIndex,
        losses: &Losses,
        deadline: Instant,
    ) {
        if index.listed_job_count > 0 && index.unread_payments.is_empty() {
            return;
        }
        for source in [SummarySource::KeyLists, SummarySource::Claims] {
            let ranges = &index.lost_ranges;
            if let Ok(Some(summary)) = self.control.read_key_summary(tenant, source)
                && summary.last_log_index > index.summary_log_index
                && ranges.iter().all(|range| summary.ranges.covers(*range))
                && let Ok(list) = wire::decode(&summary.key_list)
                && let Ok(Some(fingerprints)) =
                    timeout_at(deadline, self.read_lost_keys(list, ranges, losses)).await
            {
                index.fingerprints.extend(fingerprints);
                (index.summary_log_index, index.listed_job_count) = (summary.last_log_index, 0);
                return index.unread_payments.clear();
            }
        }
    }

    /// The fingerprints of `list` in the sorted `ranges`, or `None` if it is unreadable.
    async fn read_lost_keys(
        &self,
        mut list: KeyList,
        ranges: &[HashRange],
        losses: &Losses,
    ) -> Option<Vec<u64>> {
        if let KeyList::Stored(handles) = &mut list {
            handles.sort_by_key(|handle| losses.is_lost(handle.hash.get_prefix()));
        }
        let fingerprints = self.read_key_list(&list, (ranges.first()?.0, ranges.last()?.1)).await?;
        Some(select_fingerprints(ranges, fingerprints).collect())
    }

    async fn list_earlier_payments(
        &self,
        tenant: TenantId,
        index: &mut PaymentIndex,
    ) -> Result<(), JobError> {
        let job_count = self.control.get_tenant(tenant).map_or(0, |tenant| tenant.job_count);
        while index.listed_job_count < job_count {
            let end = job_count.min(index.listed_job_count + JOB_BATCH_SIZE);
            for (_, entry) in self.control.read_jobs(tenant, index.listed_job_count..end)? {
                let payments =
                    self.control.list_payments_through(entry.id, index.loss_log_index)?;
                let summarized =
                    self.control.list_payments_through(entry.id, index.summary_log_index)?;
                for (ordinal, payment) in payments.iter().enumerate().skip(summarized.len()) {
                    if payment.execution_count > 0 {
                        index.unread_payments.insert((entry.id, ordinal), decode_payment(payment));
                    }
                }
            }
            index.listed_job_count = end;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// A payment whose list is unreadable stays in `unread_payments`, and the next job tries again.
    async fn read_key_lists(
        &self,
        index: &mut PaymentIndex,
        losses: &Losses,
        mut deadline: Instant,
    ) {
        let (ranges, mut reads) = (&index.lost_ranges, Vec::new());
        for (id, (_, list)) in &index.unread_payments {
            let (id, list) = (*id, list.clone());
            reads.push(async move { (id, self.read_lost_keys(list, ranges, losses).await) });
        }
        let mut reads = stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT);
        while let Ok(Some((id, fingerprints))) = timeout_at(deadline, reads.next()).await {
            if let Some(fingerprints) = fingerprints {
                index.fingerprints.extend(fingerprints);
                let payment = index.unread_payments.remove(&id);
                index.is_unsaved |= matches!(payment, Some((_, KeyList::Stored(_))));
                deadline = Instant::now() + READ_TIMEOUT;
            }
            tokio::task::consume_budget().await;
        }
    }
}
