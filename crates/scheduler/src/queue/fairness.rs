//! Orders runnable steps: tenants share slot time equally, and so do the jobs of a tenant.

use super::{Ticket, Turn};
use crate::{ExecutionMode, RunContext};
use hashfold_model::{JobId, TenantId};
use std::collections::BTreeSet;

/// Shares with more than this many others are removed when they are empty.
const RETAINED_SHARE_COUNT: usize = 32;
/// Unused time earns at most this much credit for each slot, which bounds how long it delays others.
const MAX_CREDIT_US: u64 = 100_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Account {
    pub tenant: TenantId,
    pub job: JobId,
    pub is_background: bool,
}

impl Account {
    pub fn new(context: &RunContext, mode: ExecutionMode) -> Self {
        let is_background = context.is_background || mode.is_background();
        Self { tenant: context.tenant, job: context.job, is_background }
    }
}

struct Share {
    account: Account,
    job_us: u64,
    /// Equal in all shares of a tenant.
    tenant_us: u64,
    /// Unlike a heap, it yields its first entry without a cache miss at each level.
    tickets: BTreeSet<Turn>,
}

pub(super) struct FairQueue {
    shares: Vec<Share>,
    ticket_count: usize,
    max_credit_us: u64,
}

impl FairQueue {
    pub fn new(slot_count: u32) -> Self {
        let max_credit_us = MAX_CREDIT_US * u64::from(slot_count);
        Self { shares: Vec::new(), ticket_count: 0, max_credit_us }
    }

    /// Includes tickets of steps that were revoked since.
    pub fn len(&self) -> usize {
        self.ticket_count
    }

    pub fn iterate_waiting_accounts(&self) -> impl Iterator<Item = Account> + '_ {
        self.shares.iter().filter(|share| !share.tickets.is_empty()).map(|share| share.account)
    }

    pub fn push(&mut self, account: Account, turn: Turn) {
        let index = self.shares.iter().position(|share| share.account == account);
        let index = index.unwrap_or_else(|| self.add_share(account));
        self.ticket_count += usize::from(self.shares[index].tickets.insert(turn));
    }

    fn add_share(&mut self, account: Account) -> usize {
        if self.shares.len() > RETAINED_SHARE_COUNT {
            self.shares.retain(|share| !share.tickets.is_empty());
        }
        let sibling = self.shares.iter().find(|share| share.account.tenant == account.tenant);
        let tenant_us = sibling.map_or(0, |share| share.tenant_us);
        self.shares.push(Share { account, job_us: 0, tenant_us, tickets: BTreeSet::new() });
        self.shares.len() - 1
    }

    /// The first ticket of the eligible account that has used the least time.
    pub fn pop(&mut self, is_eligible: impl Fn(Account) -> bool) -> Option<Ticket> {
        let waiting =
            self.shares.iter_mut().filter(|s| !s.tickets.is_empty() && is_eligible(s.account));
        let share = waiting.min_by_key(|s| (s.account.is_background, s.tenant_us, s.job_us))?;
        let (account, turn) = (share.account, share.tickets.pop_first()?);
        self.ticket_count -= 1;
        self.limit_credit(account);
        Some(turn.ticket)
    }

    /// This follows the choice of `account`, so the first step of a newcomer precedes all others.
    fn limit_credit(&mut self, account: Account) {
        let is_sibling = |share: &Share| share.account.tenant == account.tenant;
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
        // The added microsecond alternates between shares whose steps are too short to measure.
        for share in self.shares.iter_mut().filter(|share| share.account.tenant == account.tenant) {
            share.tenant_us += duration_us + 1;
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
    use std::cmp::Reverse;

    fn create_account(tenant: u32) -> Account {
        Account { tenant: TenantId(tenant), job: JobId([0; 16]), is_background: false }
    }

    /// A ticket's step is its tenant.
    fn push_steps(queue: &mut FairQueue, tenant: u32, step_count: u32) {
        let ticket = Ticket { run: RunId { origin: 0, serial: 0, partition: 0 }, step: tenant };
        for rank in 0..step_count {
            queue.push(create_account(tenant), Turn { depth: Reverse(0), rank, ticket });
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
