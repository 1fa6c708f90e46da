//! Reads what step records and the control log say about a tenant's payments, for a [`Ledger`].
//!
//! [`Ledger`]: hashfold_scheduler::Ledger

mod claim_scan;
mod fuel;
mod key_lists;
mod lost_claims;
mod payments;

pub(crate) use key_lists::KeyList;
pub use payments::sum_payments;
pub(crate) use payments::{Ownership, Payments, encode_payment};

use crate::component::{Component, deref_to_services};
use crate::services::Services;
use crate::storage::Storage;
use hashfold_control::{Command, ControlError};
use hashfold_model::{Claim, Hash, Set, StatementId, StepRecord, TenantId};
use hashfold_replication::{Effort, PREVIOUS_VIEW_RETENTION, WrittenRecords};
use hashfold_scheduler::{PaymentStatus, RecordedCost};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::Instant;

/// With more claims of one tenant, a paid key's claims are replaced by a single one.
const MAX_PAID_CLAIM_COUNT: usize = 4;
/// Long enough for the control log to mark unreachable nodes down.
const PARTITION_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) fn create_claim_record(tenant: TenantId, statement: StatementId) -> StepRecord {
    StepRecord { claims: [Claim { tenant, statement }].into(), ..StepRecord::default() }
}

/// Reads the costs of steps, and who has paid for them.
pub type Billing = Component<BillingParts>;

pub struct BillingParts {
    services: Services,
    storage: Storage,
    started_before_jobs: AtomicBool,
    payment_indexes: lost_claims::PaymentIndexes,
}

deref_to_services!(BillingParts);

impl Billing {
    pub(crate) fn start(services: &Services, storage: &Storage) -> Self {
        let billing = Self::from(BillingParts {
            services: services.clone(),
            storage: storage.clone(),
            started_before_jobs: AtomicBool::new(false),
            payment_indexes: Default::default(),
        });
        billing.register(|billing, _, request| billing.scan_paid_keys(request));
        billing.tasks.spawn(billing.clone().detect_first_job());
        billing.tasks.spawn(billing.clone().summarize_earlier_payments());
        billing
    }

    /// Whether this node may have missed a recent change of the holders of records.
    fn lacks_placement_history(&self) -> bool {
        !self.started_before_jobs.load(Relaxed)
            && self.start_time.elapsed() < PREVIOUS_VIEW_RETENTION
    }

    /// No claim can precede the first job, so a node that is ready by then has missed nothing.
    async fn detect_first_job(self) {
        self.control.wait_until_ready().await;
        let has_no_job = self.control.list_tenants().iter().all(|tenant| tenant.job_count == 0);
        self.started_before_jobs.store(has_no_job, Relaxed);
    }

    /// The indexes of the `keys` whose write may have returned only some of their claims.
    pub(crate) fn list_displaced_claims<'a>(
        &self,
        keys: impl ExactSizeIterator<Item = &'a Hash>,
    ) -> Vec<usize> {
        match self.lacks_placement_history() {
            true => (0..keys.len()).collect(),
            false => self.replication.list_displaced_records(keys),
        }
    }

    /// Merges all replicas if `is_exact`, and otherwise only for a key whose first has no cost.
    pub(crate) async fn read_costs(
        &self,
        tenant: TenantId,
        keys: Vec<Hash>,
        is_exact: bool,
    ) -> Vec<(Hash, RecordedCost)> {
        let mut records = vec![StepRecord::default(); keys.len()];
        if !is_exact {
            let found = self.replication.read_step_records(&keys, Effort::Fast).await;
            records = found.into_iter().map(Option::unwrap_or_default).collect();
        }
        let mut payments = Payments::new(self, tenant);
        let mut has_cost = |record: &StepRecord| {
            record.cost.is_some() && payments.get_ownership(record) != Ownership::Foreign
        };
        let indexes = (0..keys.len()).filter(|index| !has_cost(&records[*index])).collect();
        self.complete_records(&keys, &mut records, indexes, has_cost).await;

        let mut payments = Payments::new(self, tenant);
        let get_cost = |record: StepRecord| match (payments.get_ownership(&record), record.cost) {
            (Ownership::Paid, _) => RecordedCost::Paid,
            (Ownership::Unpaid, Some(cost)) => RecordedCost::Unpaid(cost),
            _ => RecordedCost::Unreachable,
        };
        keys.into_iter().zip(records.into_iter().map(get_cost)).collect()
    }

    /// `written` is the reply to a write that begins with `claims`, and `indexes` has its displaced
    /// records. Returns the status of each key, unless it is unpaid and has no conflicting claim.
    pub(crate) async fn list_statuses(
        &self,
        tenant: TenantId,
        claims: &[(Hash, StatementId)],
        (mut written, mut indexes): (WrittenRecords, Vec<usize>),
    ) -> Vec<(Hash, PaymentStatus)> {
        if claims.is_empty() {
            return Vec::new();
        }
        let keys: Vec<Hash> = claims.iter().map(|(key, _)| *key).collect();
        indexes.retain(|index| *index < claims.len());
        let mut unknown_indexes = self.repeat_stray_claims(tenant, claims, &mut written).await;
        if !indexes.is_empty() && !self.has_single_job(tenant).await {
            let indexes = self.read_displaced_claims(&keys, &mut written, indexes).await;
            let mut payments = Payments::new(self, tenant);
            let is_paid = |record: &StepRecord| payments.is_paid(record);
            unknown_indexes
                .extend(self.complete_records(&keys, &mut written.records, indexes, is_paid).await);
        }
        let unknown_keys = unknown_indexes.into_iter().map(|index| keys[index]).collect();
        loop {
            match self.compute_statuses(tenant, claims, &written.records, &unknown_keys) {
                Ok(statuses) => return statuses,
                Err(error) => tracing::warn!(%error, "cannot read the state of a statement"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Merges the claims of the `keys` at `indexes` into `written`. Returns the indexes that need a search.
    async fn read_displaced_claims(
        &self,
        keys: &[Hash],
        written: &mut WrittenRecords,
        indexes: Vec<usize>,
    ) -> Vec<usize> {
        let keys: Vec<Hash> = indexes.iter().map(|index| keys[*index]).collect();
        let (late_nodes, get_list) =
            (&written.bypassed_holders, || self.control.get_bypassed_holders());
        let results = self.replication.read_claim_records(&keys, late_nodes, get_list).await;
        let open_indexes =
            indexes.into_iter().zip(results).filter_map(|(index, (found, status))| {
                written.records[index].merge(&found.unwrap_or_default());
                status.is_err().then_some(index)
            });
        open_indexes.collect()
    }

    /// A concurrent job could miss a stray claim, and pay too. Returns the indexes that stay stray.
    async fn repeat_stray_claims(
        &self,
        tenant: TenantId,
        claims: &[(Hash, StatementId)],
        written: &mut WrittenRecords,
    ) -> Vec<usize> {
        self.record_bypassed_holders(written).await;
        let mut indexes = std::mem::take(&mut written.stray_indexes);
        indexes.retain(|index| *index < claims.len());
        let mut deadline = Instant::now() + PARTITION_TIMEOUT;
        while !indexes.is_empty() && self.wait_for_retry(&mut deadline).await {
            let create_record =
                |index: &usize| (claims[*index].0, create_claim_record(tenant, claims[*index].1));
            let reply =
                self.write_claim_records(|| indexes.iter().map(create_record).collect()).await;
            self.record_bypassed_holders(&reply).await;
            for (index, record) in indexes.iter().zip(&reply.records) {
                written.records[*index].merge(record);
            }
            indexes = reply.stray_indexes.iter().map(|offset| indexes[*offset]).collect();
        }
        indexes
    }

    /// Keeps other jobs from taking the answer of a holder that lacks a claim as complete.
    async fn record_bypassed_holders(&self, written: &WrittenRecords) {
        let list_live_holders = || {
            let view = self.get_view();
            Vec::from_iter(written.bypassed_holders.iter().copied().filter(|n| view.is_up(*n)))
        };
        let record_holders = async || {
            self.control.wait_for_read_barrier().await?;
            let mut nodes = list_live_holders();
            nodes.retain(|node| !self.control.is_bypass_recorded(*node));
            match nodes.is_empty() {
                true => Ok(()),
                false => {
                    self.control.propose(Command::RecordBypassedHolders(nodes)).await.map(drop)
                }
            }
        };
        while !list_live_holders().is_empty() && record_holders().await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// If so, any other job reads the claims after this one has written its own.
    async fn has_single_job(&self, tenant: TenantId) -> bool {
        let is_single = || self.control.get_tenant(tenant).is_some_and(|t| t.job_count == 1);
        is_single() && self.control.wait_for_read_barrier().await.is_ok() && is_single()
    }

    /// Merges every replica into the `records` at `indexes`. Returns the indexes of those that are
    /// not `is_sufficient`, and of which unreachable nodes may have more.
    pub(crate) async fn complete_records(
        &self,
        keys: &[Hash],
        records: &mut [StepRecord],
        mut indexes: Vec<usize>,
        mut is_sufficient: impl FnMut(&StepRecord) -> bool,
    ) -> Vec<usize> {
        let mut deadline = Instant::now() + PARTITION_TIMEOUT;
        loop {
            let searched_keys: Vec<Hash> = indexes.iter().map(|index| keys[*index]).collect();
            let get_list = || self.control.get_bypassed_holders();
            let results = self.replication.search_claim_records(&searched_keys, get_list).await;
            for (index, (found, status)) in std::mem::take(&mut indexes).into_iter().zip(results) {
                records[index].merge(&found.unwrap_or_default());
                indexes
                    .extend((status.is_err() && !is_sufficient(&records[index])).then_some(index));
            }
            let bypassed_holders = get_list();
            // Unless the holders are marked down, they may be starting, or this node is cut off.
            let is_unreachable = |index: &usize| {
                self.replication.are_claims_unreachable(&keys[*index], &bypassed_holders)
            };
            if indexes.iter().all(is_unreachable) || !self.wait_for_retry(&mut deadline).await {
                return indexes;
            }
        }
    }

    /// Returns false at `deadline`, which starts again if this node itself was cut off.
    async fn wait_for_retry(&self, deadline: &mut Instant) -> bool {
        tokio::time::sleep(RETRY_DELAY).await;
        if !self.control.get_status().is_ready {
            self.control.wait_until_ready().await;
            *deadline = Instant::now() + PARTITION_TIMEOUT;
        }
        Instant::now() < *deadline
    }

    fn compute_statuses(
        &self,
        tenant: TenantId,
        claims: &[(Hash, StatementId)],
        records: &[StepRecord],
        unknown_keys: &Set<Hash>,
    ) -> Result<Vec<(Hash, PaymentStatus)>, ControlError> {
        let mut payments = Payments::new(self, tenant);
        let (mut statuses, mut compactions) = (Vec::new(), Vec::new());
        for ((key, statement), record) in claims.iter().zip(records) {
            match payments.get_status(record)? {
                PaymentStatus::Paid => {
                    statuses.push((*key, PaymentStatus::Paid));
                    if payments::iterate_claims(record, tenant).count() > MAX_PAID_CLAIM_COUNT {
                        compactions.push((*key, create_claim_record(tenant, StatementId::PAID)));
                    }
                }
                PaymentStatus::Unpaid { mut conflicting_claims } if !unknown_keys.contains(key) => {
                    conflicting_claims.retain(|other| other != statement);
                    if !conflicting_claims.is_empty() {
                        statuses.push((*key, PaymentStatus::Unpaid { conflicting_claims }));
                    }
                }
                _ => statuses.push((*key, PaymentStatus::Unknown)),
            }
        }
        if !compactions.is_empty() {
            let replication = self.replication.clone();
            // If this fails, the next job that claims the key repeats it.
            self.tasks
                .spawn(async move { drop(replication.write_step_records(compactions).await) });
        }
        Ok(statuses)
    }
}
