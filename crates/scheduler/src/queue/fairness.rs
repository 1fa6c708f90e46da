//! Orders runnable steps: tenants share slot time equally, and so do the jobs of a tenant.

use super::{Ticket, Turn};
use crate::{ExecutionMode, RunContext};
use hashfold_model::{JobId, TenantId};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Account {
    pub tenant: TenantId,
    pub job: JobId,
    pub is_background: bool,
}

impl Account {
    pub fn new(context: &RunContext, mode: ExecutionMode) -> Self {
        Self { tenant: context.tenant, job: context.job, is_background: mode.is_background() }
    }
}

struct Share {
    account: Account,
    job_us: u64,
    /// Equal in all shares of a tenant.
    tenant_us: u64,
    tickets: BinaryHeap<Reverse<Turn>>,
}

/// Shares with more than this many others are removed when they are empty.
const RETAINED_SHARE_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct FairQueue {
    shares: Vec<Share>,
    ticket_count: usize,
}

impl FairQueue {
    /// Includes tickets of steps that were revoked since.
    pub fn len(&self) -> usize {
        self.ticket_count
    }

    pub fn has_foreground_step(&self) -> bool {
        self.shares.iter().any(|share| !share.tickets.is_empty() && !share.account.is_background)
    }

    pub fn push(&mut self, account: Account, turn: Turn) {
        let index = self.shares.iter().position(|share| share.account == account);
        let index = index.unwrap_or_else(|| self.add_share(account));
        if self.shares[index].tickets.is_empty() {
            self.discard_idle_credit(index);
        }
        self.shares[index].tickets.push(Reverse(turn));
        self.ticket_count += 1;
    }

    fn add_share(&mut self, account: Account) -> usize {
        if self.shares.len() > RETAINED_SHARE_COUNT {
            self.shares.retain(|share| !share.tickets.is_empty());
        }
        let sibling = self.shares.iter().find(|share| share.account.tenant == account.tenant);
        let tenant_us = sibling.map_or(0, |share| share.tenant_us);
        self.shares.push(Share { account, job_us: 0, tenant_us, tickets: BinaryHeap::new() });
        self.shares.len() - 1
    }

    /// Time spent without work earns no credit, or a newcomer would starve everyone else.
    fn discard_idle_credit(&mut self, index: usize) {
        let tenant = self.shares[index].account.tenant;
        let waiting =
            self.shares.iter().filter(|s| !s.tickets.is_empty() && !s.account.is_background);
        let siblings = waiting.clone().filter(|share| share.account.tenant == tenant);
        let job_floor_us = siblings.map(|share| share.job_us).min().unwrap_or(0);
        let tenant_floor_us = waiting.map(|share| share.tenant_us).min().unwrap_or(0);
        self.shares[index].job_us = self.shares[index].job_us.max(job_floor_us);
        for share in self.shares.iter_mut().filter(|share| share.account.tenant == tenant) {
            share.tenant_us = share.tenant_us.max(tenant_floor_us);
        }
    }

    pub fn pop(&mut self) -> Option<Ticket> {
        let waiting = self.shares.iter_mut().filter(|share| !share.tickets.is_empty());
        let share = waiting.min_by_key(|s| (s.account.is_background, s.tenant_us, s.job_us))?;
        self.ticket_count -= 1;
        share.tickets.pop().map(|Reverse(turn)| turn.ticket)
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
