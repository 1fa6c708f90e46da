//! Orders runnable steps: tenants share slot time by their weights, and the jobs of a tenant that have
//! one priority share it equally. `SlotShares` decides which priorities are eligible.

use super::{RunStepId, Turn};
use crate::{ExecutionMode, JobClass, RunContext};
use hashfold_model::{JobId, TenantWeights};
use std::{collections::BTreeSet, sync::Arc};

/// Shares with more than this many others are removed when they are empty.
const RETAINED_SHARE_COUNT: usize = 32;
/// Unused time earns at most this much credit for each slot, which bounds how long it delays others.
const MAX_CREDIT_US: u64 = 100_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Account {
    pub class: JobClass,
    pub job: JobId,
    pub is_background: bool,
}

impl Account {
    pub fn new(context: &RunContext, mode: ExecutionMode) -> Self {
        let is_background = context.is_background || mode.is_background();
        Self { class: context.get_class(), job: context.job, is_background }
    }
}

struct Share {
    account: Account,
    job_us: u64,
    /// Divided by the tenant's weight, and equal in all shares of a tenant.
    tenant_us: u64,
    /// Unlike a heap, it yields its first entry without a cache miss at each level.
    turns: BTreeSet<Turn>,
}

pub(super) struct FairQueue {
    shares: Vec<Share>,
    turn_count: usize,
    max_credit_us: u64,
    pub weights: Arc<TenantWeights>,
}

impl FairQueue {
    pub fn new(slot_count: u32) -> Self {
        let max_credit_us = MAX_CREDIT_US * u64::from(slot_count);
        Self { shares: Vec::new(), turn_count: 0, max_credit_us, weights: Arc::default() }
    }

    /// Includes steps that were revoked since.
    pub fn len(&self) -> usize {
        self.turn_count
    }

    pub fn iterate_waiting_accounts(&self) -> impl Iterator<Item = Account> + '_ {
        self.shares.iter().filter(|share| !share.turns.is_empty()).map(|share| share.account)
    }

    /// Each account's first step, with the number of its steps.
    pub fn iterate_first_steps(&self) -> impl Iterator<Item = (Account, RunStepId, usize)> + '_ {
        let describe = |s: &Share| Some((s.account, s.turns.first()?.step_id, s.turns.len()));
        self.shares.iter().filter_map(describe)
    }

    pub fn push(&mut self, account: Account, turn: Turn) {
        let index = self.shares.iter().position(|share| share.account == account);
        let index = index.unwrap_or_else(|| self.add_share(account));
        self.turn_count += usize::from(self.shares[index].turns.insert(turn));
    }

    fn add_share(&mut self, account: Account) -> usize {
        if self.shares.len() > RETAINED_SHARE_COUNT {
            self.shares.retain(|share| !share.turns.is_empty());
        }
        let sibling =
            self.shares.iter().find(|share| share.account.class.tenant == account.class.tenant);
        let tenant_us = sibling.map_or(0, |share| share.tenant_us);
        self.shares.push(Share { account, job_us: 0, tenant_us, turns: BTreeSet::new() });
        self.shares.len() - 1
    }

    /// The first step of the eligible account that has used the least time.
    pub fn pop(&mut self, is_eligible: impl Fn(Account) -> bool) -> Option<RunStepId> {
        let waiting =
            self.shares.iter_mut().filter(|s| !s.turns.is_empty() && is_eligible(s.account));
        let share = waiting.min_by_key(|s| (s.account.is_background, s.tenant_us, s.job_us))?;
        let (account, turn) = (share.account, share.turns.pop_first()?);
        self.turn_count -= 1;
        self.limit_credit(account);
        Some(turn.step_id)
    }

    /// This follows the choice of `account`, so the first step of a newcomer precedes all others.
    fn limit_credit(&mut self, account: Account) {
        let is_sibling = |share: &Share| share.account.class.tenant == account.class.tenant;
        let compute_floor =
            |leader_us: Option<u64>| leader_us.unwrap_or(0).saturating_sub(self.max_credit_us);
        let tenant_floor_us = compute_floor(self.shares.iter().map(|s| s.tenant_us).max());
        let siblings = self.shares.iter().filter(|share| is_sibling(share));
        let job_floor_us = compute_floor(siblings.map(|share| share.job_us).max());
        for share in self.shares.iter_mut().filter(|share| is_sibling(share)) {
            share.tenant_us = share.tenant_us.max(tenant_floor_us);
            if share.account == account {
                share.job_us = share.job_us.max(job_floor_us);
            }
        }
    }

    pub fn add_usage(&mut self, account: Account, duration_us: u64) {
        if account.is_background {
            return;
        }
        let weight = u64::from(self.weights.get_weight(account.class.tenant));
        // The added microsecond alternates between shares whose steps are too short to measure.
        for share in self
            .shares
            .iter_mut()
            .filter(|share| share.account.class.tenant == account.class.tenant)
        {
            share.tenant_us += duration_us / weight + 1;
            if share.account == account {
                share.job_us += duration_us + 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RunId;
    use hashfold_model::{Priority, TenantId};
    use std::cmp::Reverse;

    fn create_account(tenant: u32) -> Account {
        Account {
            class: JobClass { tenant: TenantId(tenant), priority: Priority::Normal },
            job: JobId([0; 16]),
            is_background: false,
        }
    }

    /// A step's index is its tenant.
    fn push_steps(queue: &mut FairQueue, tenant: u32, step_count: u32) {
        let step_id = RunStepId { run: RunId { origin: 0, serial: 0, partition: 0 }, step: tenant };
        for rank in 0..step_count {
            queue.push(create_account(tenant), Turn { depth: Reverse(0), rank, step_id });
        }
    }

    fn execute_step(queue: &mut FairQueue, durations_us: [u64; 2]) -> u32 {
        let tenant = queue.pop(|_| true).unwrap().step;
        queue.add_usage(create_account(tenant), durations_us[tenant as usize]);
        tenant
    }

    #[test]
    fn tenants_get_equal_time_whatever_their_steps_take() {
        let mut queue = FairQueue::new(1);
        [0, 1].into_iter().for_each(|tenant| push_steps(&mut queue, tenant, 2000));
        let tenants = (0..1100).map(|_| execute_step(&mut queue, [1000, 10_000]));
        assert_eq!(tenants.filter(|tenant| *tenant == 1).count(), 100);
    }

    #[test]
    fn tenants_get_time_in_proportion_to_their_weights() {
        let mut queue = FairQueue::new(1);
        Arc::make_mut(&mut queue.weights).set_weight(TenantId(0), 20.try_into().unwrap());
        [0, 1].into_iter().for_each(|tenant| push_steps(&mut queue, tenant, 2000));
        let tenants = (0..1050).map(|_| execute_step(&mut queue, [10_000, 10_000]));
        assert_eq!(tenants.filter(|tenant| *tenant == 1).count(), 51);
    }

    #[test]
    fn time_on_an_otherwise_idle_node_delays_its_tenant_only_briefly() {
        let mut queue = FairQueue::new(1);
        push_steps(&mut queue, 0, 1);
        execute_step(&mut queue, [3_600_000_000, 0]);
        push_steps(&mut queue, 1, 2000);
        push_steps(&mut queue, 0, 1);
        let position = (0..2001).position(|_| execute_step(&mut queue, [1000, 1000]) == 0);
        assert_eq!(position, Some(100));
    }
}
