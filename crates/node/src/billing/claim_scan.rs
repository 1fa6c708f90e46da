//! The upgrade from a release whose payments have no key lists.
//!
//! After a loss, such a payment may include any key of its procedures. So the leader lists the paid
//! keys from the claims of all nodes, once, while no claim is lost.

use super::payments::decode_payment;
use super::{Billing, KeyList, Payments};
use crate::logging::LogError;
use crate::rpc::{CALL_TIMEOUT, PaidKeyPage, ScanPaidKeys};
use crate::types::JobError;
use futures::{StreamExt, TryStreamExt, stream};
use hashfold_control::SummarySource;
use hashfold_model::{Hash, HashRangeSet, Map, NodeIndex, Set, TenantId};
use hashfold_scheduler::PaymentStatus;
use parking_lot::Mutex;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const CONCURRENT_NODE_COUNT: usize = 8;
/// A tenant's first payment is searched among this many jobs.
const MAX_SEARCHED_JOB_COUNT: u64 = 256;

impl Billing {
    /// Returns once no tenant needs a summary, or once none can be made any more.
    pub(super) async fn summarize_earlier_payments(self) {
        self.control.wait_until_ready().await;
        let mut tenants =
            Vec::from_iter(self.control.list_tenants().iter().map(|tenant| tenant.id));
        loop {
            tenants.retain(|tenant| self.needs_summary(*tenant).unwrap_or(true));
            if tenants.is_empty() || self.has_lost_claims().await {
                return;
            }
            if self.control.get_status().leader == Some(self.index) {
                self.summarize_claims(&tenants)
                    .await
                    .log_error("list the keys of earlier payments");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn has_lost_claims(&self) -> bool {
        self.wait_for_losses().await.is_some_and(|losses| !losses.list_lost_ranges().is_empty())
    }

    /// Whether the tenant has no summary, and its first payment has no key list.
    fn needs_summary(&self, tenant: TenantId) -> Result<bool, JobError> {
        if self.control.read_key_summary(tenant, SummarySource::Claims)?.is_some() {
            return Ok(false);
        }
        let job_count = self.control.get_tenant(tenant).map_or(0, |tenant| tenant.job_count);
        for ordinal in 0..job_count.min(MAX_SEARCHED_JOB_COUNT) {
            for (_, entry) in self.control.read_jobs(tenant, ordinal..ordinal + 1)? {
                let payments = self.control.list_payments(entry.id)?;
                if let Some(payment) = payments.iter().find(|payment| payment.execution_count > 0) {
                    return Ok(matches!(decode_payment(payment).1, KeyList::Absent));
                }
                // The first release logged no payments.
                if entry.end.is_some_and(|end| end.totals.execution_count > 0) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Does nothing unless every claim stays on its usual holders throughout the scan.
    async fn summarize_claims(&self, tenants: &[TenantId]) -> Result<(), JobError> {
        self.control.wait_for_read_barrier().await?;
        let last_log_index = self.control.get_status().applied_index;
        let is_placement_stable = || {
            self.control.is_stability_initialized()
                && self.get_view().stability().is_confirmed()
                && self.control.get_placement_log_index() <= last_log_index
        };
        if !is_placement_stable() || !self.control.get_bypassed_holders().is_empty() {
            return Ok(());
        }
        let (view, key_prefixes) = (self.get_view(), Mutex::default());
        let holders = view.members().iter().filter(|member| member.can_hold_replicas());
        let nodes = stream::iter(Vec::from_iter(holders.map(|member| member.index))).map(Ok);
        let scan_node = |node| self.scan_node(node, tenants, &key_prefixes);
        nodes.try_for_each_concurrent(CONCURRENT_NODE_COUNT, scan_node).await?;
        self.control.wait_for_read_barrier().await?;
        if !is_placement_stable() || self.has_lost_claims().await {
            return Ok(());
        }
        let mut key_prefixes = key_prefixes.into_inner();
        for tenant in tenants {
            let prefixes = Vec::from_iter(key_prefixes.remove(tenant).unwrap_or_default());
            let scope = (SummarySource::Claims, last_log_index, HashRangeSet::create_full());
            self.save_key_summary(*tenant, scope, prefixes).await?;
        }
        tracing::info!(tenant_count = tenants.len(), "listed the keys of earlier payments");
        Ok(())
    }

    async fn scan_node(
        &self,
        node: NodeIndex,
        tenants: &[TenantId],
        key_prefixes: &Mutex<Map<TenantId, Set<u64>>>,
    ) -> Result<(), JobError> {
        let mut next_key = Some(Hash::default());
        while let Some(start) = next_key {
            let request = ScanPaidKeys { tenants: tenants.to_vec(), start };
            let Ok(Some(page)) = self.transport.call(node, request, CALL_TIMEOUT).await else {
                return Err(JobError::Unavailable(format!("node {node} cannot scan its records")));
            };
            let mut key_prefixes = key_prefixes.lock();
            for (tenant, prefix) in page.0 {
                key_prefixes.entry(tenant).or_default().insert(prefix);
            }
            next_key = page.1;
        }
        Ok(())
    }

    pub(super) async fn scan_paid_keys(
        self,
        ScanPaidKeys { tenants, start }: ScanPaidKeys,
    ) -> Option<PaidKeyPage> {
        self.control.wait_for_read_barrier().await.ok()?;
        let (records, next_key) = self.replication.scan_step_records(start).await?;
        self.run_in_place(records.len() * tenants.len(), || {
            let mut paid_keys = Vec::new();
            for tenant in tenants {
                let mut payments = Payments::new(&self, tenant);
                for (key, record) in &records {
                    if payments.get_status(record).ok()? == PaymentStatus::Paid {
                        paid_keys.push((tenant, key.get_prefix()));
                    }
                }
            }
            Some((paid_keys, next_key))
        })
    }
}
