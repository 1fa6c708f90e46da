//! Reads what step records and the control log say about a tenant's payments, for a [`Ledger`].
//!
//! [`Ledger`]: hashfold_scheduler::Ledger

use crate::component::{Component, deref_to_services};
use crate::services::Services;
use crate::storage::Storage;
use hashfold_control::{ControlError, Payment, ProvisionalPayment, StatementState};
use hashfold_model::wire::{self, DecodeError};
use hashfold_model::{
    Claim, Hash, JobId, Limits, Map, PricedExecution, REPLICA_COUNT, Set, StatementId, StepRecord,
    TenantId, Value,
};
use hashfold_replication::{Effort, PREVIOUS_VIEW_RETENTION, Unavailable};
use hashfold_scheduler::{Bill, RecordedCost, RunContext, Standing};
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::Instant;

const CHARGES_FORMAT_VERSION: u8 = 1;
const ITEMS_FORMAT_VERSION: u8 = 1;
/// With more claims of one tenant, a paid key's claims are replaced by a single one.
const MAX_PAID_CLAIM_COUNT: usize = 4;
/// Long enough for the control log to mark unreachable nodes down.
const PARTITION_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// One tenant's payments, as this node's control log has them. It caches, so it is short-lived.
pub(crate) struct Payments<'a> {
    services: &'a Services,
    tenant: TenantId,
    statements: Map<StatementId, Option<StatementState>>,
    has_paid: Map<JobId, bool>,
}

impl<'a> Payments<'a> {
    pub fn new(services: &'a Services, tenant: TenantId) -> Self {
        Self { services, tenant, statements: Map::default(), has_paid: Map::default() }
    }

    pub fn get_state(&mut self, id: StatementId) -> Result<Option<StatementState>, ControlError> {
        if let Some(state) = self.statements.get(&id) {
            return Ok(*state);
        }
        let state = self.services.control.get_statement_state(self.tenant, id)?;
        self.statements.insert(id, state);
        Ok(state)
    }

    fn get_standing(&mut self, record: &StepRecord) -> Result<Standing, ControlError> {
        let (mut standing, tenant) = (Standing::default(), self.tenant);
        for claim in iterate_claims(record, tenant) {
            match self.get_state(claim.statement)? {
                Some(StatementState::Settled { .. }) => standing.is_paid = true,
                Some(StatementState::Void) => {}
                None => standing.rivals.push(claim.statement),
            }
        }
        standing.is_paid |= self.has_version_1_payer(record, None)?;
        Ok(standing)
    }

    /// A job that was running at the upgrade claims its steps like any other.
    fn has_version_1_payer(
        &mut self,
        record: &StepRecord,
        excluded_job: Option<JobId>,
    ) -> Result<bool, ControlError> {
        let (mut is_paid, tenant) = (false, self.tenant);
        for job in record.version_1_payers.iter().filter(|job| Some(**job) != excluded_job) {
            if !self.has_paid.contains_key(job) {
                let entry = self.services.control.get_job(*job)?;
                self.has_paid.insert(
                    *job,
                    entry.is_some_and(|e| e.spec.tenant == tenant && e.end.is_some()),
                );
            }
            is_paid |= self.has_paid[job];
        }
        Ok(is_paid)
    }

    /// Whether a claim in `record` was settled before `payment`.
    pub fn is_paid_before(
        &mut self,
        record: &StepRecord,
        payment: &ProvisionalPayment,
    ) -> Result<bool, ControlError> {
        let tenant = self.tenant;
        for claim in iterate_claims(record, tenant) {
            if let Some(StatementState::Settled { serial }) = self.get_state(claim.statement)?
                && serial < payment.serial
            {
                return Ok(true);
            }
        }
        self.has_version_1_payer(record, Some(payment.job))
    }

    /// False is safe: the claim that follows finds the payment.
    pub fn is_paid(&mut self, record: &StepRecord) -> bool {
        self.get_standing(record).is_ok_and(|standing| standing.is_paid)
    }
}

/// The tenant's claims, without its markers.
fn iterate_claims(record: &StepRecord, tenant: TenantId) -> impl Iterator<Item = &Claim> {
    record.claims.iter().filter(move |claim| claim.tenant == tenant && !claim.statement.is_marker())
}

pub(crate) fn create_claim_record(tenant: TenantId, statement: StatementId) -> StepRecord {
    StepRecord { claims: [Claim { tenant, statement }].into(), ..StepRecord::default() }
}

fn merge_paid_claims(
    tenant: TenantId,
    claims: &[(Hash, StatementId)],
    records: &mut [StepRecord],
    paid_keys: &Set<Hash>,
) {
    for (_, record) in claims.iter().zip(records).filter(|((key, _), _)| paid_keys.contains(key)) {
        record.merge(&create_claim_record(tenant, StatementId::PAID));
    }
}

pub(crate) fn create_payment(bill: Bill) -> Payment {
    let Bill { execution_count, price, procedures } = bill;
    let items = wire::encode_versioned(ITEMS_FORMAT_VERSION, &procedures).into();
    Payment { execution_count, price, items, is_provisional: false }
}

pub(crate) fn sum_payments(payments: &[Payment]) -> Bill {
    let mut bill = Bill::default();
    for Payment { execution_count, price, items, .. } in payments {
        let procedures = wire::decode_versioned(ITEMS_FORMAT_VERSION, items).unwrap_or_default();
        bill.add_bill(&Bill { execution_count: *execution_count, price: *price, procedures });
    }
    bill
}

/// The contents of [`ProvisionalPayment::charges`].
#[derive(Serialize, Deserialize)]
pub(crate) struct ProvisionalCharges {
    /// One of the payment's statements. It also keeps two payments from sharing a stored object.
    pub statement: StatementId,
    pub executions: Vec<(Hash, PricedExecution)>,
}

impl ProvisionalCharges {
    pub fn encode(&self) -> Vec<u8> {
        wire::encode_versioned(CHARGES_FORMAT_VERSION, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        wire::decode_versioned(CHARGES_FORMAT_VERSION, bytes)
    }
}

/// Reads the costs of steps, and who has paid for them.
pub type Billing = Component<BillingParts>;

pub struct BillingParts {
    services: Services,
    storage: Storage,
    started_before_jobs: AtomicBool,
}

deref_to_services!(BillingParts);

impl Billing {
    pub(crate) fn start(services: &Services, storage: &Storage) -> Self {
        let billing = Self::from(BillingParts {
            services: services.clone(),
            storage: storage.clone(),
            started_before_jobs: AtomicBool::new(false),
        });
        billing.tasks.spawn(billing.clone().detect_first_job());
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

    /// Whether `record` may answer a reduction of the run. An answer beyond `limits` would reveal
    /// that another tenant has computed it, and one without a cost could not be billed.
    pub(crate) fn is_usable_hit(
        &self,
        context: &RunContext,
        record: &StepRecord,
        (limits, values): (Limits, &[Value]),
        is_paid: bool,
    ) -> bool {
        record.cost.as_ref().is_some_and(|cost| {
            let has_lazy_argument = || values.iter().any(|value| value.get_thunk().is_some());
            is_paid
                || (!context.requires_whole_costs || cost.children.is_empty())
                    && context.is_within_limits(cost, limits, has_lazy_argument)
                || record.claims.contains(&context.compute_marker(limits))
        })
    }

    /// Merges all replicas if `is_exact`, and otherwise only for a key whose first has no cost.
    pub(crate) async fn read_costs(
        &self,
        tenant: TenantId,
        keys: Vec<Hash>,
        is_exact: bool,
    ) -> Vec<RecordedCost> {
        let mut records = match is_exact {
            true => vec![None; keys.len()],
            false => self.replication.read_step_records(&keys, Effort::Fast).await,
        };
        let lacks_cost = |index: &usize| records[*index].as_ref().is_none_or(|r| r.cost.is_none());
        let indexes: Vec<usize> = (0..keys.len()).filter(lacks_cost).collect();
        let missed_keys: Vec<Hash> = indexes.iter().map(|index| keys[*index]).collect();
        let found =
            self.search_through_partition(&missed_keys, |record| record.cost.is_some()).await;
        indexes.into_iter().zip(found).for_each(|(index, (record, _))| records[index] = record);

        let mut payments = Payments::new(self, tenant);
        let describe = |(key, record): (Hash, Option<StepRecord>)| {
            let record = record.unwrap_or_default();
            let executor = record.evidence.first().map(|evidence| evidence.node);
            RecordedCost { key, is_paid: payments.is_paid(&record), executor, cost: record.cost }
        };
        keys.into_iter().zip(records).map(describe).collect()
    }

    /// `records` are what the write of `claims` has just returned. Returns the standing of each key
    /// that is paid, has a rival or is inconclusive.
    pub(crate) async fn list_standings(
        &self,
        context: &RunContext,
        claims: &[(Hash, StatementId)],
        mut records: Vec<StepRecord>,
    ) -> Vec<(Hash, Standing)> {
        let inconclusive_keys = self.add_displaced_claims(context, claims, &mut records).await;
        loop {
            match self.compute_standings(context.tenant, claims, &records, &inconclusive_keys) {
                Ok(standings) => return standings,
                Err(error) => tracing::warn!(%error, "cannot read the state of a statement"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// After failures, partitions or joins, a write may share no replica with another one. Returns
    /// the keys for which a search does not make up for that.
    async fn add_displaced_claims(
        &self,
        context: &RunContext,
        claims: &[(Hash, StatementId)],
        records: &mut [StepRecord],
    ) -> Set<Hash> {
        let lost_keys = self
            .storage
            .find_steps_with_lost_claims(context.tenant, claims.iter().map(|(key, _)| key))
            .await;
        merge_paid_claims(context.tenant, claims, records, &lost_keys);
        let (tenant, is_stray) =
            (context.tenant, self.replication.find_recent_stray_write().is_some());
        let indexes = match context.searches_all_claims {
            true => (0..claims.len()).collect(),
            false => self.list_displaced_claims(claims.iter().map(|(key, _)| key)),
        };
        let keys: Vec<Hash> = indexes.iter().map(|index| claims[*index].0).collect();
        if keys.is_empty() || !is_stray && self.has_single_job(tenant).await {
            return Set::default();
        }
        let results =
            self.search_through_partition(&keys, |_| !self.storage.has_three_nodes_down()).await;
        let mut unreachable_keys = Set::default();
        for (index, (found, conclusion)) in indexes.into_iter().zip(results) {
            records[index].merge(&found.unwrap_or_default());
            unreachable_keys.extend(conclusion.err().map(|_| claims[index].0));
        }
        // This spares most refunds, and so keeps a provisional price close to the final one.
        if !unreachable_keys.is_empty() {
            let paid_keys = self.storage.find_paid_steps(tenant, unreachable_keys.clone()).await;
            merge_paid_claims(tenant, claims, records, &paid_keys);
        }
        if is_stray { keys.into_iter().collect() } else { unreachable_keys }
    }

    /// If so, any other job reads the claims after this one has written its own.
    async fn has_single_job(&self, tenant: TenantId) -> bool {
        let is_single = || self.control.get_tenant(tenant).is_some_and(|t| t.job_count == 1);
        is_single() && self.control.wait_for_read_barrier().await.is_ok() && is_single()
    }

    /// Repeats a search while it is inconclusive for a record that is not `is_sufficient`, unless
    /// three nodes are marked down. This node may be cut off, or the others may be starting.
    async fn search_through_partition(
        &self,
        keys: &[Hash],
        is_sufficient: impl Fn(&StepRecord) -> bool,
    ) -> Vec<(Option<StepRecord>, Result<(), Unavailable>)> {
        let deadline = Instant::now() + PARTITION_TIMEOUT;
        loop {
            let results = self.replication.search_step_records(keys).await;
            let is_final = results.iter().all(|(record, conclusion)| {
                conclusion.is_ok() || record.as_ref().is_some_and(&is_sufficient)
            });
            let view = self.get_view();
            let down_count =
                view.members().iter().filter(|m| !m.is_up && !view.is_stable(m.index)).count();
            if is_final || down_count >= REPLICA_COUNT || Instant::now() >= deadline {
                return results;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    fn compute_standings(
        &self,
        tenant: TenantId,
        claims: &[(Hash, StatementId)],
        records: &[StepRecord],
        inconclusive_keys: &Set<Hash>,
    ) -> Result<Vec<(Hash, Standing)>, ControlError> {
        let mut payments = Payments::new(self, tenant);
        let (mut standings, mut compactions) = (Vec::new(), Vec::new());
        for ((key, statement), record) in claims.iter().zip(records) {
            let mut standing = payments.get_standing(record)?;
            standing.rivals.retain(|rival| rival != statement);
            standing.is_inconclusive = inconclusive_keys.contains(key);
            let claim_count = iterate_claims(record, tenant).count();
            if standing.is_paid && claim_count > MAX_PAID_CLAIM_COUNT {
                compactions.push((*key, create_claim_record(tenant, StatementId::PAID)));
            }
            if standing.is_paid || standing.is_inconclusive || !standing.rivals.is_empty() {
                standings.push((*key, standing));
            }
        }
        if !compactions.is_empty() {
            let node = self.clone();
            // If this fails, the next job that claims the key repeats it.
            self.tasks.spawn(async move {
                // A refund depends on the order of the claims, which the single one does not show.
                if node.control.wait_for_read_barrier().await.is_ok()
                    && node.control.get_provisional_queue(tenant).count_pending() == 0
                {
                    node.replication.write_step_records(compactions).await.ok();
                }
            });
        }
        Ok(standings)
    }
}
