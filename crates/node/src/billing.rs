//! Reads what step records and the control log say about a tenant's payments, for a [`Ledger`].
//!
//! [`Ledger`]: hashfold_scheduler::Ledger

use crate::Services;
use crate::component::{Component, deref_to_services};
use crate::jobs::Storage;
use hashfold_control::{ControlError, StatementState};
use hashfold_model::{
    Claim, Hash, JobId, Limits, Map, REPLICA_COUNT, Set, StatementId, StepRecord, TenantId,
};
use hashfold_replication::{Effort, Unavailable};
use hashfold_scheduler::{RecordedCost, Standing};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// With more claims of one tenant, a paid key's claims are replaced by a single one.
const MAX_PAID_CLAIM_COUNT: usize = 4;
/// Long enough for the control log to mark unreachable nodes down.
const PARTITION_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Counts the keys that were billed while three possible holders of their records were unreachable
/// or had lost data. A job must end with any majority, so it cannot wait for them.
#[derive(Clone, Copy, Debug, Default)]
pub struct InexactCharges {
    /// These are free, with whatever they awaited.
    pub unread_cost_count: u64,
    /// These may be charged a second time.
    pub unread_claim_count: u64,
}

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
        for claim in record.claims.iter().filter(|claim| claim.tenant == tenant) {
            match self.get_state(claim.statement)? {
                Some(StatementState::Settled) => standing.is_paid = true,
                Some(StatementState::Void) => {}
                None => standing.rivals.push(claim.statement),
            }
        }
        // A job that was running at the upgrade claims its steps like any other.
        for job in &record.version_1_payers {
            if !self.has_paid.contains_key(job) {
                let entry = self.services.control.get_job(*job)?;
                self.has_paid.insert(
                    *job,
                    entry.is_some_and(|e| e.spec.tenant == tenant && e.end.is_some()),
                );
            }
            standing.is_paid |= self.has_paid[job];
        }
        Ok(standing)
    }

    /// False is safe: the claim that follows finds the payment.
    pub fn is_paid(&mut self, record: &StepRecord) -> bool {
        self.get_standing(record).is_ok_and(|standing| standing.is_paid)
    }
}

pub(crate) fn create_claim_record(tenant: TenantId, statement: StatementId) -> StepRecord {
    StepRecord { claims: [Claim { tenant, statement }].into(), ..StepRecord::default() }
}

/// Reads the costs of steps, and who has paid for them.
pub type Billing = Component<BillingParts>;

pub struct BillingParts {
    services: Services,
    storage: Storage,
    inexact_charges: Mutex<Map<TenantId, InexactCharges>>,
}

deref_to_services!(BillingParts);

impl Billing {
    pub(crate) fn new(services: &Services, storage: &Storage) -> Self {
        Self::from(BillingParts {
            services: services.clone(),
            storage: storage.clone(),
            inexact_charges: Mutex::default(),
        })
    }

    /// The counts since this node started, for each tenant that has any.
    pub fn list_inexact_charges(&self) -> Vec<(TenantId, InexactCharges)> {
        self.inexact_charges.lock().iter().map(|(tenant, counts)| (*tenant, *counts)).collect()
    }

    /// Whether `record` may answer a reduction of `tenant`. An answer beyond `limits` would reveal
    /// that another tenant has computed it, and one without a cost could not be billed.
    pub(crate) fn is_usable_hit(
        &self,
        tenant: TenantId,
        record: &StepRecord,
        limits: Limits,
    ) -> bool {
        record.cost.as_ref().is_some_and(|cost| {
            cost.is_within(limits) || Payments::new(self, tenant).is_paid(record)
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
        for (index, (record, conclusion)) in indexes.into_iter().zip(found) {
            if conclusion.is_err() && record.as_ref().is_none_or(|record| record.cost.is_none()) {
                self.inexact_charges.lock().entry(tenant).or_default().unread_cost_count += 1;
            }
            records[index] = record;
        }

        let mut payments = Payments::new(self, tenant);
        let describe = |(key, record): (Hash, Option<StepRecord>)| {
            let record = record.unwrap_or_default();
            if record.cost.is_none() {
                tracing::warn!(%key, ?tenant, "no reachable record has the cost, so the key is not charged");
            }
            let executor = record.evidence.first().map(|evidence| evidence.node);
            RecordedCost { key, is_paid: payments.is_paid(&record), executor, cost: record.cost }
        };
        keys.into_iter().zip(records).map(describe).collect()
    }

    /// `records` are what the write of `claims` returned. Returns the standing of each key
    /// that is paid or has a rival.
    pub(crate) async fn list_standings(
        &self,
        tenant: TenantId,
        claims: &[(Hash, StatementId)],
        mut records: Vec<StepRecord>,
    ) -> Vec<(Hash, Standing)> {
        self.add_displaced_claims(tenant, claims, &mut records).await;
        loop {
            match self.compute_standings(tenant, claims, &records) {
                Ok(standings) => return standings,
                Err(error) => tracing::warn!(%error, "cannot read the state of a statement"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// After failures, partitions or joins, a write may share no replica with an earlier one.
    async fn add_displaced_claims(
        &self,
        tenant: TenantId,
        claims: &[(Hash, StatementId)],
        records: &mut [StepRecord],
    ) {
        if self.control.get_tenant(tenant).is_some_and(|tenant| tenant.job_count == 1) {
            return;
        }
        let indexes = self.replication.list_displaced_records(claims.iter().map(|(key, _)| key));
        let keys: Vec<Hash> = indexes.iter().map(|index| claims[*index].0).collect();
        let results =
            self.search_through_partition(&keys, |_| !self.storage.has_three_nodes_down()).await;
        let mut doubtful_keys = Set::default();
        for (index, (found, conclusion)) in indexes.into_iter().zip(results) {
            records[index].merge(&found.unwrap_or_default());
            doubtful_keys.extend(conclusion.err().map(|_| claims[index].0));
        }
        if !doubtful_keys.is_empty() {
            let doubtful_count = doubtful_keys.len();
            let paid_keys = self.storage.find_paid_steps(tenant, doubtful_keys).await;
            let key_count = (doubtful_count - paid_keys.len()) as u64;
            if key_count > 0 {
                tracing::warn!(?tenant, key_count, "earlier claims may be unreachable");
                self.inexact_charges.lock().entry(tenant).or_default().unread_claim_count +=
                    key_count;
            }
            for (_, record) in
                claims.iter().zip(records).filter(|((key, _), _)| paid_keys.contains(key))
            {
                record.merge(&create_claim_record(tenant, StatementId::PAID));
            }
        }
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
            let down_count = self.get_view().members().iter().filter(|m| !m.is_up).count();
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
    ) -> Result<Vec<(Hash, Standing)>, ControlError> {
        let mut payments = Payments::new(self, tenant);
        let (mut standings, mut compactions) = (Vec::new(), Vec::new());
        for ((key, statement), record) in claims.iter().zip(records) {
            let mut standing = payments.get_standing(record)?;
            standing.rivals.retain(|rival| rival != statement);
            let claim_count = record.claims.iter().filter(|claim| claim.tenant == tenant).count();
            if standing.is_paid && claim_count > MAX_PAID_CLAIM_COUNT {
                compactions.push((*key, create_claim_record(tenant, StatementId::PAID)));
            }
            if standing.is_paid || !standing.rivals.is_empty() {
                standings.push((*key, standing));
            }
        }
        if !compactions.is_empty() {
            let replication = self.replication.clone();
            // If the write fails, the next job that claims the key repeats it.
            self.tasks
                .spawn(async move { drop(replication.write_step_records(compactions).await) });
        }
        Ok(standings)
    }
}
